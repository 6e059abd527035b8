// Seeded histories of real stores and clients under random faults. They check that an acknowledged
// write or deletion is never lost, undone or misreported while at most one disk is bad at a time.
//
// KEYLEASE_STORE_SEEDS=FIRST,COUNT runs other seeds, such as one that has failed.
#include <fmt/format.h>

#include <sstream>

#include "runtime/combinators.h"
#include "store/client/membership.h"
#include "store/client/quorum_store.h"
#include "store/client/replica_channel.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using simulation::Simulator;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr int kPhaseCount = 3;
constexpr int kFaultsPerPhase = 12;
constexpr int kTasksPerClient = 2;
constexpr milliseconds kSpareTimeout{200};
constexpr StoreOptions kOptions{.anti_entropy_delay = seconds(1),
                                .anti_entropy_interval = milliseconds(100),
                                .inclusion_delay = milliseconds(200),
                                .scrub_bytes_per_second = uint64_t{64} << 20,
                                .scrub_interval = seconds(1),
                                .check_access = AllowAllAccess};

// An object whose write was acknowledged.
struct ModelObject {
  enum State { kStored, kBeingDeleted, kDeleted };

  v1::ObjectReference reference;
  std::string content;
  State state = kStored;
};

class FaultHistory {
 public:
  FaultHistory(uint64_t seed, size_t spare_count, bool loses_machines = false)
      : loses_machines_(loses_machines),
        simulator_(seed),
        group_(simulator_, 0, kOptions, spare_count) {
    for (const bool is_background : {false, true}) {
      client_names_.push_back(fmt::format("client-{}", client_names_.size()));
      Runtime& runtime = simulator_.AddNode(client_names_.back(), Role::kGateway);
      clients_.push_back(
          CreateQuorumStore(runtime, {seconds(2), is_background, /*min_forwarded_size=*/3500}));
      clients_.back()->SetGroups({group_.GetDescription()});
    }
  }

  // Each phase damages one store's disk at will, and ends when the group has repaired itself.
  void Run() {
    for (int phase = 0; phase < kPhaseCount && violations_.empty(); ++phase) {
      bad_slot_ = simulator_.DrawInteger(group_.GetStoreCount());
      old_disk_ = group_.GetDisk(bad_slot_).Clone();
      group_.StartSpareManager(kSpareTimeout);
      TaskGroup load;
      for (size_t index = 0; index < kTasksPerClient * clients_.size(); ++index) {
        load.Spawn(RunOperations(*clients_[index % clients_.size()]));
      }
      for (int count = 0; count < kFaultsPerPhase; ++count) {
        // A change of membership needs about 2 s in which two holders serve.
        const bool is_long =
            group_.GetStoreCount() > kReplicaCount && simulator_.DrawInteger(2) == 0;
        if (is_long) LoseStore();
        simulator_.RunFor(milliseconds(simulator_.DrawInteger(is_long ? 2500 : 300)));
        InjectFault();
        if (loses_machines_) MaybeRestartBesideLostStore();
        // Short outages make the races between a restart and the writes in flight likely.
        if (simulator_.DrawInteger(2) == 0) RepairFaults();
      }
      load.CancelTasks();
      RepairFaults();
      CheckConvergence();
    }
  }

  const std::vector<std::string>& GetViolations() const { return violations_; }
  size_t GetRestartWithOnePeerCount() const { return restart_with_one_peer_count_; }
  size_t GetAcknowledgedCount() const { return objects_.size(); }
  bool HasMovedASlot() {
    return !std::ranges::equal(group_.GetMembership().node_names(),
                               group_.GetDescription().node_names());
  }
  uint64_t GetTraceDigest() const { return simulator_.GetTraceDigest(); }

 private:
  Task<void> RunOperations(ObjectStore& client) {
    while (true) {
      co_await checker_.Sleep(
          milliseconds(simulator_.DrawInteger(group_.GetStoreCount() > kReplicaCount ? 300 : 60)));
      if (objects_.empty() || simulator_.DrawInteger(2) == 0) {
        co_await PutNewObject(client);
        continue;
      }
      // Recent objects are the ones that may be on only two replicas.
      const size_t age = simulator_.DrawInteger(std::min<size_t>(objects_.size(), 30));
      ModelObject& object = objects_[objects_.size() - 1 - age];
      co_await (simulator_.DrawInteger(3) == 0 ? DeleteObject(client, object)
                                               : CheckObject(client, object));
    }
  }

  Task<void> PutNewObject(ObjectStore& client) {
    const std::array prefixes = {GetInputPrefix("tenant", "1", "job"),
                                 GetResultPrefix("tenant", "job"), GetJobRecordPrefix("tenant")};
    const std::string name = prefixes[simulator_.DrawInteger(3)] + std::to_string(name_count_++);
    std::string content = name;
    content.resize(simulator_.DrawInteger(2) == 0 ? 100 : 2100 + simulator_.DrawInteger(3000), 'c');
    const auto reference = co_await client.Put(0, name, Buffer(content));
    if (reference.ok()) objects_.push_back({*reference, std::move(content)});
    Expect("Put", name, reference.status(), {"OK", "DISK_FULL"});
  }

  Task<void> DeleteObject(ObjectStore& client, ModelObject& object) {
    object.state = std::max(object.state, ModelObject::kBeingDeleted);
    const absl::Status status = co_await client.Delete(0, object.reference.name());
    if (status.ok()) object.state = ModelObject::kDeleted;
    Expect("Delete", object.reference.name(), status, {"OK"});
  }

  Task<void> CheckObject(ObjectStore& client, const ModelObject& object) {
    const std::string& name = object.reference.name();
    if (object.state == ModelObject::kDeleted) {
      Expect("Stat", name, (co_await client.Stat(0, name)).status(), {"DELETED"});
      Expect("Put", name, (co_await client.Put(0, name, Buffer(object.content))).status(),
             {"DELETED", "DISK_FULL"});
      co_return;
    }
    const absl::StatusOr<Buffer> content = co_await client.Get(object.reference);
    const absl::StatusOr<Object> named = co_await client.GetByName(0, name);
    const auto listed = co_await client.List(0, {.prefix = name, .limit = 1});
    // A deletion may have started meanwhile.
    const bool is_stored = object.state == ModelObject::kStored;
    Expect("Get", name, content.status(), {"OK", is_stored ? "OK" : "DELETED"});
    Expect("GetByName", name, named.status(), {"OK", is_stored ? "OK" : "DELETED"});
    if ((content.ok() && content->GetView() != object.content) ||
        (named.ok() && named->content != object.content)) {
      violations_.push_back(name + " was read with other content");
    }
    if (is_stored && listed.ok() && (listed->empty() || listed->front().reference.name() != name)) {
      violations_.push_back(name + " was not listed");
    }
  }

  // UNAVAILABLE is always allowed.
  void Expect(std::string_view operation, const std::string& name, const absl::Status& status,
              std::initializer_list<std::string_view> outcomes) {
    const std::string outcome = GetOutcome(status);
    if (outcome == "UNAVAILABLE" || std::ranges::count(outcomes, outcome) > 0) return;
    violations_.push_back(fmt::format("{} of {} at {:.3f} s: {}", operation, name,
                                      ToSeconds(simulator_.GetElapsedTime()), status.ToString()));
  }

  void InjectFault() {
    const size_t store_count = group_.GetStoreCount();
    const size_t slot = simulator_.DrawInteger(store_count);
    const size_t other_slot = (slot + 1 + simulator_.DrawInteger(store_count - 1)) % store_count;
    const std::string& name = group_.GetName(slot);
    const std::string& client = client_names_[simulator_.DrawInteger(client_names_.size())];
    const milliseconds delay(simulator_.DrawInteger(1500));
    SimulatedDisk& bad_disk = group_.GetDisk(bad_slot_);
    const std::function<void()> faults[] = {
        [&] { group_.CrashStore(slot, SimulatedGroup::Crash::kProcess); },
        [&] { group_.CrashStore(slot); },
        [&] { CutPower(); },
        [&] { group_.StopSpareManager(); },
        [&] { simulator_.PauseNode(name); },
        [&] { simulator_.SetLink(name, group_.GetName(other_slot), {.is_blocked = true}); },
        [&] { simulator_.SetLink(name, client, {.is_blocked = true}); },
        [&] { simulator_.SetLink(client, name, {.is_blocked = true}); },
        [&] { simulator_.SetLink(client, name, {.extra_latency = delay}); },
        [&] { simulator_.RedirectAddress(name + ":7430", group_.GetName(other_slot) + ":7430"); },
        [&] { simulator_.SetPoolDelay(name, Pool::kDisk, delay / 10); },
        [&] { group_.GetDisk(slot).SetFreeBytes(simulator_.DrawInteger(2) << 29); },
        [&] { group_.GetDisk(slot).FailWritesAfter(simulator_.DrawInteger(10)); },
        [&] { RestartOnDisk(nullptr); },
        [&] { RestartOnDisk(old_disk_->Clone()); },
        [&] { bad_disk.FlipRandomBit(".segment"); },
        [&] { bad_disk.RemoveRandomFile(".segment"); },
        [&] { bad_disk.RemoveRandomFile("index/DATABASE"); },
        [&] { bad_disk.CorruptDatabases(); }};
    faults[simulator_.DrawInteger(std::size(faults))]();
  }

  // The stores that run must then have every acknowledged change without the lost one.
  void MaybeRestartBesideLostStore() {
    if (simulator_.DrawInteger(4) == 0)
      group_.GetEtcd().SetFaultPercent(simulator_.DrawInteger(30));
    if (simulator_.DrawInteger(8) == 0) group_.GetEtcd().SetQuorum(false);
    simulator_.RunFor(milliseconds(simulator_.DrawInteger(400)));
    if (simulator_.DrawInteger(2) == 0) return;
    const size_t store_count = group_.GetStoreCount();
    const size_t lost_slot =
        (bad_slot_ + 1 + simulator_.DrawInteger(store_count - 1)) % store_count;
    if (simulator_.DrawInteger(2) == 0) CutPower();
    group_.CrashStore(lost_slot);
    RestartOnDisk(old_disk_->Clone());
    RepairFaults(lost_slot);
    for (int count = 0; count < 10 && !group_.GetStatus(bad_slot_).serving(); ++count) {
      simulator_.RunFor(milliseconds(100));
    }
    const v1::NodeStatus status = group_.GetStatus(bad_slot_);
    if (!status.serving() || status.is_spare()) return;
    restart_with_one_peer_count_ +=
        FindHeldSlot(group_.GetMembership(), group_.GetName(lost_slot)) ? 1 : 0;
    simulator_.RunTask(CheckRecentObjects());
  }

  Task<void> CheckRecentObjects() {
    std::vector<Task<void>> checks;
    for (size_t age = 0; age < std::min<size_t>(objects_.size(), 20); ++age) {
      checks.push_back(CheckObject(*clients_[0], objects_[objects_.size() - 1 - age]));
    }
    co_await WhenAll(checker_, std::move(checks));
  }

  // The clients may still reach it.
  void LoseStore() {
    RepairFaults();
    for (int count = 0; count < 20 && !group_.GetStatus(bad_slot_).serving(); ++count) {
      simulator_.RunFor(milliseconds(100));
    }
    const size_t slot = simulator_.DrawInteger(group_.GetStoreCount());
    for (size_t other_slot = 0; other_slot < group_.GetStoreCount(); ++other_slot) {
      simulator_.SetLink(group_.GetName(other_slot), group_.GetName(slot), {.is_blocked = true});
    }
    simulator_.SetLink("manager-0", group_.GetName(slot), {.is_blocked = true});
    // A blocked call fails only after 5 s.
    simulator_.RunFor(milliseconds(5000));
  }

  void CutPower() {
    for (size_t slot = 0; slot < group_.GetStoreCount(); ++slot) group_.CrashStore(slot);
  }

  void RestartOnDisk(std::shared_ptr<SimulatedDisk> disk) {
    group_.ReplaceDisk(bad_slot_, std::move(disk));
    group_.StartStore(bad_slot_);
  }

  void RepairFaults(std::optional<size_t> lost_slot = std::nullopt) {
    simulator_.RepairNetwork();
    group_.GetEtcd().SetQuorum(true);
    group_.GetEtcd().SetFaultPercent(0);
    group_.StartSpareManager(kSpareTimeout);
    for (size_t slot = 0; slot < group_.GetStoreCount(); ++slot) {
      group_.GetDisk(slot).FailWritesAfter(std::nullopt);
      group_.GetDisk(slot).SetFreeBytes(SimulatedDisk::kCapacityBytes);
      if (slot != lost_slot) group_.StartStore(slot);
      simulator_.ResumeNode(group_.GetName(slot));
      simulator_.SetPoolDelay(group_.GetName(slot), Pool::kDisk, {});
    }
  }

  // After a restart that empties the payload caches, every replica must come to hold every
  // acknowledged change, with no read that would request a repair.
  void CheckConvergence() {
    CutPower();
    if (!group_.RunUntilServing()) {
      return violations_.push_back(
          fmt::format("the group does not serve: {}; {}; {}", group_.GetStatus(0).detail(),
                      group_.GetStatus(1).detail(), group_.GetStatus(2).detail()));
    }
    std::string difference;
    for (int attempt = 0; attempt < 10; ++attempt) {
      simulator_.RunFor(milliseconds(500 << attempt / 2));
      difference = simulator_.RunTask(FindDifference());
      if (difference.empty()) return;
    }
    violations_.push_back(difference);
  }

  // Returns the empty string if all replicas agree with the model.
  Task<std::string> FindDifference() {
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      ReplicaChannel channel(checker_, group_.GetMembership(), slot);
      v1::StoreRequest request;
      *request.mutable_scan()->mutable_range() = MakeRange("", GetPrefixEnd(""));
      request.mutable_scan()->set_limit(kMaxListLimit);
      request.mutable_scan()->set_include_content(true);
      std::map<std::string, std::string> contents;
      for (v1::NameRange& range = *request.mutable_scan()->mutable_range();
           range.begin() < range.end();) {
        const Reply reply = co_await channel.Call(request);
        if (!reply.status.ok()) co_return reply.status.ToString();
        for (const auto& object : reply.response.page().objects()) {
          contents[object.name()] = object.content();
        }
        range.set_begin(reply.response.page().end());
      }
      for (const ModelObject& object : objects_) {
        const std::string& name = object.reference.name();
        if (object.state == ModelObject::kDeleted && contents.contains(name)) {
          co_return fmt::format("slot {} has the deleted {}", slot, name);
        }
        if (object.state == ModelObject::kStored && contents[name] != object.content) {
          co_return fmt::format("slot {} lacks {}", slot, name);
        }
      }
    }
    co_return "";
  }

  const bool loses_machines_;
  size_t restart_with_one_peer_count_ = 0;
  Simulator simulator_;
  SimulatedGroup group_;
  Runtime& checker_ = simulator_.AddNode("checker", Role::kOperator);
  std::vector<std::string> client_names_;
  std::vector<std::unique_ptr<ObjectStore>> clients_;
  // References stay valid while it grows.
  std::deque<ModelObject> objects_;
  uint64_t name_count_ = 0;
  size_t bad_slot_ = 0;
  std::shared_ptr<SimulatedDisk> old_disk_;
  std::vector<std::string> violations_;
};

void RunHistories(uint64_t seed_count, size_t spare_count, bool loses_machines = false) {
  uint64_t first_seed = 1;
  if (const char* seeds = std::getenv("KEYLEASE_STORE_SEEDS")) {
    char comma = 0;
    std::istringstream(seeds) >> first_seed >> comma >> seed_count;
  }
  size_t acknowledged_count = 0;
  size_t moved_count = 0;
  size_t restart_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    FaultHistory history(seed, spare_count, loses_machines);
    history.Run();
    restart_count += history.GetRestartWithOnePeerCount();
    moved_count += history.HasMovedASlot() ? 1 : 0;
    EXPECT_THAT(history.GetViolations(), testing::IsEmpty()) << "seed " << seed;
    acknowledged_count += history.GetAcknowledgedCount();
  }
  // A group that never served would violate nothing.
  EXPECT_GT(acknowledged_count, 20 * seed_count);
  EXPECT_GE(moved_count, spare_count * seed_count / 4);
  if (loses_machines) {
    EXPECT_GT(restart_count, seed_count);
    fmt::print("{} restarts on an old disk served beside a lost store\n", restart_count);
  }
  fmt::print("{} histories had {} acknowledged writes; {} ended with a slot on another store\n",
             seed_count, acknowledged_count, moved_count);
}

TEST(FaultHistoryTest, AcknowledgedChangesSurviveEveryHistory) { RunHistories(300, 0); }

TEST(FaultHistoryTest, AcknowledgedChangesSurviveChangesOfMembership) { RunHistories(20, 1); }

TEST(FaultHistoryTest, AcknowledgedChangesSurviveRestartsBesideALostStore) {
  RunHistories(40, 0, /*loses_machines=*/true);
}

TEST(FaultHistoryTest, AcknowledgedChangesSurviveRestartsBesideALostStoreWithASpare) {
  RunHistories(4, 1, /*loses_machines=*/true);
}

TEST(FaultHistoryTest, HistoryDependsOnlyOnItsSeed) {
  const auto compute_digest = [](uint64_t seed) {
    FaultHistory history(seed, 1);
    history.Run();
    return history.GetTraceDigest();
  };
  EXPECT_EQ(compute_digest(7), compute_digest(7));
  EXPECT_NE(compute_digest(7), compute_digest(8));
}

}  // namespace
}  // namespace keylease::store
