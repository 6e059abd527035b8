// Several writers of one name, beside a store that is down, old or empty.
#include <fmt/format.h>

#include <map>
#include <set>

#include "base/digest.h"
#include "runtime/combinators.h"
#include "store/client/abstention.h"
#include "store/client/group_merge.h"
#include "store/client/quorum_store.h"
#include "store/client/replica_group.h"
#include "tenancy/object_names.h"
#include "tenancy/study_messages.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr seconds kSettlingTime{30};

std::string GetSharedName(size_t index = 0) {
  return studies::GetMessageObjectName("north", fmt::format("rounds/study/{:02}/closure", index));
}

// A group whose three stores each have a writer in their zone, and an object of another tenant.
class ZonedGroup {
 public:
  explicit ZonedGroup(uint64_t seed) : simulator_(seed) {
    EXPECT_TRUE(group_.RunUntilServing() && group_.RunUntilInSync());
    for (size_t zone = 0; zone < kReplicaCount; ++zone) {
      const std::string name = fmt::format("writer-{}", zone);
      writers_.push_back(CreateQuorumStore(simulator_.AddNode(name, Role::kGateway)));
      writers_.back()->SetGroups({group_.GetDescription()});
      for (size_t slot = 0; slot < kReplicaCount; ++slot) {
        if (slot == zone) continue;
        simulator_.SetLink(name, group_.GetName(slot), {.extra_latency = milliseconds(30)});
      }
    }
    reader_->SetGroups({group_.GetDescription()});
    EXPECT_EQ(Put(other_name_, "other"), "OK");
  }

 protected:
  std::string Put(const std::string& name, const std::string& content) {
    return GetOutcome(simulator_.RunTask(reader_->Put(0, name, Buffer(std::string(content)))));
  }
  // Writer i sends the content "i". Returns their outcomes.
  std::vector<std::string> PutConcurrently(const std::string& name) {
    std::vector<Task<absl::StatusOr<v1::ObjectReference>>> writes;
    writes.reserve(kReplicaCount);
    for (size_t zone = 0; zone < kReplicaCount; ++zone) {
      writes.push_back(writers_[zone]->Put(0, name, Buffer(std::to_string(zone))));
    }
    std::vector<std::string> outcomes;
    for (const auto& result : simulator_.RunTask(WhenAll(runtime_, std::move(writes)))) {
      outcomes.push_back(GetOutcome(result));
    }
    return outcomes;
  }
  Reply Call(size_t slot, v1::StoreRequest request, const std::string& payload = "") {
    std::optional<Reply> reply;
    replicas_.Send(slot, request, Buffer(std::string(payload)),
                   [&](Reply received) { reply = std::move(received); });
    EXPECT_TRUE(simulator_.RunUntil([&] { return reply.has_value(); }));
    return std::move(reply).value_or(Reply());
  }
  // What remains of a write of release 0.5.0, which went to all stores at once.
  absl::Status PutInSlot(size_t slot, const std::string& name, const std::string& content) {
    v1::StoreRequest request;
    v1::StoredObject& object = *request.mutable_write()->add_changes()->mutable_put();
    object.set_name(name);
    object.set_size(content.size());
    object.set_digest(ComputeDigest(content));
    return Call(slot, std::move(request), content).status;
  }
  std::string ReadFromSlot(size_t slot, const std::string& name) {
    v1::StoreRequest request;
    *request.mutable_scan()->mutable_range() = MakeRange(name);
    request.mutable_scan()->set_limit(1);
    request.mutable_scan()->set_include_content(true);
    Reply reply = Call(slot, request);
    if (!reply.status.ok()) {
      // The connection was to a process that has lost its power.
      simulator_.RunFor(seconds(5));
      reply = Call(slot, request);
    }
    EXPECT_EQ(reply.status, absl::OkStatus());
    const v1::StorePage& page = reply.response.page();
    return page.objects().empty() ? "" : page.objects(0).content();
  }
  absl::StatusOr<std::string> Read(const std::string& name) {
    KL_ASSIGN_OR_RETURN(const Object object, simulator_.RunTask(reader_->GetByName(0, name)));
    return object.content;
  }
  void RunUntilSpareIsPromoted() {
    group_.StartSpareManager(seconds(10));
    ASSERT_TRUE(simulator_.RunUntil([&] {
      const v1::NodeStatus status = group_.GetStatus(kReplicaCount);
      return status.serving() && !status.is_spare();
    }));
    simulator_.RunFor(kSettlingTime);
    reader_->SetGroups({group_.GetMembership()});
  }
  // Scans all tenants as a backup does, and returns the undecided ones.
  std::vector<std::string> ExpectOtherTenantUnaffected() {
    EXPECT_EQ(simulator_.RunTask(reader_->List(0, {.prefix = GetTenantPrefix("south")}))
                  .value_or(std::vector<Object>())
                  .size(),
              1);
    const auto scan =
        simulator_.RunTask(reader_->ScanDecidedNames(0, "tenants/", GetPrefixEnd(""), true));
    EXPECT_EQ(scan.status(), absl::OkStatus());
    if (!scan.ok()) return {};
    EXPECT_EQ(scan->objects.back().reference.name(), other_name_);
    std::vector<std::string> names;
    for (const auto& [name, error] : scan->undecided_names) names.push_back(name);
    return names;
  }

  const std::string other_name_ = studies::GetMessageObjectName("south", "keys/0001/holders");
  simulation::Simulator simulator_;
  SimulatedGroup group_{simulator_, 0, {.check_access = AllowAllAccess}, /*spare_count=*/1};
  Runtime& runtime_ = simulator_.AddNode("reader", Role::kGateway);
  const std::unique_ptr<ObjectStore> reader_ = CreateQuorumStore(runtime_);
  ReplicaGroup replicas_{runtime_, group_.GetDescription()};
  std::vector<std::unique_ptr<ObjectStore>> writers_;
};

class ConflictingWritesTest : public testing::Test, protected ZonedGroup {
 protected:
  ConflictingWritesTest() : ZonedGroup(1) {}

  // Slot 2 has a version of its own, and is paused while the other two acknowledge another.
  void AcknowledgeBesideOtherVersion() {
    ASSERT_EQ(PutInSlot(2, name_, "unacknowledged"), absl::OkStatus());
    simulator_.PauseNode(group_.GetName(2));
    ASSERT_EQ(Put(name_, "acknowledged"), "OK");
  }

  const std::string name_ = GetSharedName();
};

TEST_F(ConflictingWritesTest, WritersInThreeZonesStoreOneVersion) {
  for (size_t down_slot = 0; down_slot <= kReplicaCount; ++down_slot) {
    SCOPED_TRACE(down_slot);
    if (down_slot < kReplicaCount) group_.CrashStore(down_slot);
    const std::string name = GetSharedName(down_slot);
    EXPECT_THAT(PutConcurrently(name),
                testing::UnorderedElementsAre("OK", "ALREADY_EXISTS", "ALREADY_EXISTS"));
    const std::string content = Read(name).value_or("undecided");
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (slot != down_slot) EXPECT_EQ(ReadFromSlot(slot, name), content);
    }
    ASSERT_TRUE(group_.RunUntilServing() && group_.RunUntilInSync());
  }
}

TEST_F(ConflictingWritesTest, AVersionThatTheFirstStoreCannotShareDoesNotBlockTheName) {
  for (const size_t slot : {1, 2}) {
    simulator_.SetLink(group_.GetName(0), group_.GetName(slot), {.is_blocked = true});
  }
  ASSERT_EQ(PutInSlot(0, name_, "unacknowledged"), absl::OkStatus());
  EXPECT_EQ(Put(name_, "acknowledged"), "OK");
  EXPECT_EQ(Put(name_, "acknowledged"), "OK");
  EXPECT_EQ(Put(name_, "unacknowledged"), "ALREADY_EXISTS");
}

TEST_F(ConflictingWritesTest, StoresInSyncChooseOneOfThreeVersions) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    ASSERT_EQ(PutInSlot(slot, name_, std::to_string(slot)), absl::OkStatus());
  }
  const absl::StatusOr<std::string> content = Read(name_);
  ASSERT_EQ(content.status(), absl::OkStatus());
  simulator_.RunFor(kSettlingTime);
  for (size_t slot = 0; slot < kReplicaCount; ++slot)
    EXPECT_EQ(ReadFromSlot(slot, name_), *content);
}

TEST_F(ConflictingWritesTest, TwoVersionsBesideAStoreThatIsDownAffectOnlyTheirName) {
  group_.CrashStore(0);
  for (const size_t slot : {1, 2}) {
    ASSERT_EQ(PutInSlot(slot, name_, std::to_string(slot)), absl::OkStatus());
  }
  EXPECT_THAT(ExpectOtherTenantUnaffected(), ElementsAre(name_));
  EXPECT_EQ(GetOutcome(Read(name_)), "UNAVAILABLE");
  EXPECT_THAT(std::string(Read(name_).status().message()), HasSubstr(name_));
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(GetOutcome(Read(name_)), "OK");
}

TEST_F(ConflictingWritesTest, AnEmptyStoreDoesNotOutvoteTheAcknowledgedVersion) {
  AcknowledgeBesideOtherVersion();
  group_.ReplaceDisk(1);
  simulator_.ResumeNode(group_.GetName(2));
  // The empty store reaches the unacknowledged version first.
  simulator_.SetLink(group_.GetName(0), group_.GetName(1), {.extra_latency = milliseconds(200)});
  simulator_.SetLink(group_.GetName(0), group_.GetName(2), {.extra_latency = milliseconds(200)});
  ASSERT_TRUE(group_.RunUntilServing());
  simulator_.RunFor(kSettlingTime);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    EXPECT_EQ(ReadFromSlot(slot, name_), "acknowledged");
  }
}

TEST_F(ConflictingWritesTest, AStoreWithAnUncomparedVersionIsNotInSync) {
  AcknowledgeBesideOtherVersion();
  group_.CrashStore(1);
  simulator_.ResumeNode(group_.GetName(2));
  // The restart must not forget the conflict.
  for (int start_count = 0; start_count < 2; ++start_count) {
    group_.CrashStore(2);
    group_.StartStore(2);
    simulator_.RunFor(kSettlingTime);
    ASSERT_TRUE(group_.GetStatus(2).serving());
    EXPECT_THAT(group_.GetInSyncSlots(), testing::Not(HasSubstr("2")));
  }
  ASSERT_TRUE(group_.RunUntilServing() && group_.RunUntilInSync());
  EXPECT_EQ(ReadFromSlot(2, name_), "acknowledged");
}

TEST_F(ConflictingWritesTest, ASpareTakesTheVersionOfTheSurvivorThatWasInSync) {
  AcknowledgeBesideOtherVersion();
  group_.ReplaceDisk(1);
  simulator_.ResumeNode(group_.GetName(2));
  RunUntilSpareIsPromoted();
  EXPECT_EQ(Read(name_).value_or("undecided"), "acknowledged");
  for (const size_t slot : {0, 2}) EXPECT_EQ(ReadFromSlot(slot, name_), "acknowledged");
  EXPECT_THAT(ExpectOtherTenantUnaffected(), testing::IsEmpty());
}

TEST_F(ConflictingWritesTest, KnownIssueANameStaysUndecidedBesideMetadataNodesOfRelease050) {
  group_.OmitPreviousInSyncSlots();
  AcknowledgeBesideOtherVersion();
  group_.ReplaceDisk(1);
  simulator_.ResumeNode(group_.GetName(2));
  RunUntilSpareIsPromoted();
  EXPECT_EQ(GetOutcome(Read(name_)), "DATA_LOSS");
  EXPECT_EQ(ReadFromSlot(0, name_), "acknowledged");
}

TEST_F(ConflictingWritesTest, KnownIssueANameStaysUndecidedIfNoSurvivorWasInSync) {
  AcknowledgeBesideOtherVersion();
  group_.CrashStore(1);
  simulator_.ResumeNode(group_.GetName(2));
  simulator_.RunFor(kSettlingTime);
  // A client sends this if slot 0 does not respond.
  v1::StoreRequest exclusion;
  exclusion.set_excluded_slot(0);
  ASSERT_EQ(Call(2, exclusion).status, absl::OkStatus());
  RunUntilSpareIsPromoted();
  EXPECT_EQ(ReadFromSlot(0, name_), "acknowledged");
  EXPECT_EQ(ReadFromSlot(2, name_), "unacknowledged");
  EXPECT_EQ(GetOutcome(Read(name_)), "DATA_LOSS");
  EXPECT_THAT(ExpectOtherTenantUnaffected(), ElementsAre(name_));
  EXPECT_EQ(group_.GetInSyncSlots(), "012");
  EXPECT_THAT(group_.GetStatus(0).detail(), HasSubstr(name_));
  // A decommissioning would erase both versions.
  MergeProgress progress;
  EXPECT_EQ(GetOutcome(simulator_.RunTask(MeasureMerge(*reader_, 0, 0, progress))), "DATA_LOSS");

  ASSERT_EQ(simulator_.RunTask(reader_->Delete(0, name_)), absl::OkStatus());
  simulator_.RunFor(kSettlingTime);
  EXPECT_THAT(ExpectOtherTenantUnaffected(), testing::IsEmpty());
  EXPECT_EQ(group_.GetStatus(0).detail(), "");
}

TEST_F(ConflictingWritesTest, AListingOfAcknowledgedObjectsOmitsARefusedWrite) {
  const auto count_objects = [&] {
    const ListRequest request{.prefix = name_, .requires_two_copies = true};
    return simulator_.RunTask(reader_->List(0, request)).value().size();
  };
  for (const size_t slot : {1, 2}) group_.GetDisk(slot).SetFreeBytes(0);
  ASSERT_EQ(Put(name_, "content"), "DISK_FULL");
  // The full stores record the name.
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(count_objects(), 0);
  group_.GetDisk(1).SetFreeBytes(SimulatedDisk::kCapacityBytes);
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(count_objects(), 1);
  // An acknowledged object stays listed although only one store has its content.
  group_.ReplaceDisk(1);
  group_.GetDisk(1).SetFreeBytes(0);
  ASSERT_TRUE(group_.RunUntilServing());
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(count_objects(), 1);
}

// Each round has a name with stray versions and three writers, and at most one bad disk.
class ConflictHistory : ZonedGroup {
 public:
  using ZonedGroup::ZonedGroup;

  void Run() {
    for (size_t round = 0; round < kRoundCount; ++round) RunRound(GetSharedName(round));
    simulator_.RunFor(kSettlingTime);
    const std::vector<std::string> undecided_names = ExpectOtherTenantUnaffected();
    for (size_t round = 0; round < kRoundCount; ++round) {
      const std::string name = GetSharedName(round);
      if (unrepaired_names_.contains(name)) continue;
      EXPECT_THAT(undecided_names, testing::Not(testing::Contains(name)));
      EXPECT_EQ(GetOutcome(CheckVersion(name)), "OK") << name;
    }
  }

  // A spare replaces a store that is lost after the writes.
  void RunWithSpare() {
    const std::string name = GetSharedName();
    PutStrayVersions(name);
    const size_t paused_slot = simulator_.DrawInteger(kReplicaCount);
    simulator_.PauseNode(group_.GetName(paused_slot));
    RecordWrites(name);
    CheckVersion(name).IgnoreError();
    simulator_.ResumeNode(group_.GetName(paused_slot));
    if (simulator_.DrawInteger(2) == 0) {
      simulator_.RunFor(milliseconds(simulator_.DrawInteger(3000)));
      CheckVersion(name).IgnoreError();
    }
    group_.ReplaceDisk(simulator_.DrawInteger(kReplicaCount));
    RunUntilSpareIsPromoted();
    const absl::Status status = CheckVersion(name);
    if (acknowledged_contents_.contains(name)) EXPECT_EQ(status, absl::OkStatus());
  }

 private:
  static constexpr size_t kRoundCount = 4;

  void PutStrayVersions(const std::string& name) {
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (simulator_.DrawInteger(2) == 0) continue;
      PutInSlot(slot, name, fmt::format("stray {}", slot)).IgnoreError();
    }
  }

  void RecordWrites(const std::string& name) {
    const std::vector<std::string> outcomes = PutConcurrently(name);
    for (size_t zone = 0; zone < kReplicaCount; ++zone) {
      if (outcomes[zone] == "OK") RecordContent(name, std::to_string(zone));
    }
  }

  void RunRound(const std::string& name) {
    const size_t bad_slot = simulator_.DrawInteger(kReplicaCount);
    const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(bad_slot).Clone();
    PutStrayVersions(name);
    const size_t down_slot = simulator_.DrawInteger(kReplicaCount + 1);
    if (down_slot < kReplicaCount) group_.CrashStore(down_slot);
    RecordWrites(name);
    CheckVersion(name).IgnoreError();
    ExpectOtherTenantUnaffected();
    const uint64_t fault = simulator_.DrawInteger(3);
    if (fault > 0) {
      group_.ReplaceDisk(bad_slot, fault == 1 ? old_disk : nullptr);
      // A late write reaches the store while it catches up.
      group_.StartStore(bad_slot);
      simulator_.RunFor(milliseconds(simulator_.DrawInteger(1000)));
      PutInSlot(bad_slot, name, "late").IgnoreError();
    }
    ASSERT_TRUE(group_.RunUntilServing());
    CheckVersion(name).IgnoreError();
    if (fault > 0) FindAbstentions(bad_slot);
    simulator_.RunFor(milliseconds(simulator_.DrawInteger(10'000)));
  }

  // The disk counts as lost for such a name from now on, so the next bad disk is its second.
  void FindAbstentions(size_t slot) {
    for (size_t round = 0; round < kRoundCount; ++round) {
      const std::string name = GetSharedName(round);
      if (ReadFromSlot(slot, name) != GetAbstentionContent(slot) ||
          !unrepaired_names_.insert(name).second) {
        continue;
      }
      EXPECT_FALSE(Read(name).ok());
      if (!acknowledged_contents_.contains(name)) continue;
      EXPECT_THAT(
          (std::vector{ReadFromSlot(0, name), ReadFromSlot(1, name), ReadFromSlot(2, name)}),
          testing::Contains(acknowledged_contents_[name]));
    }
  }

  absl::Status CheckVersion(const std::string& name) {
    KL_ASSIGN_OR_RETURN(const std::string content, Read(name));
    RecordContent(name, content);
    return absl::OkStatus();
  }

  void RecordContent(const std::string& name, const std::string& content) {
    EXPECT_EQ(acknowledged_contents_.try_emplace(name, content).first->second, content) << name;
  }

  // What a write or a read has confirmed, by name.
  std::map<std::string, std::string> acknowledged_contents_;
  std::set<std::string> unrepaired_names_;
};

TEST(ConflictHistoryTest, NoAcknowledgedVersionIsReplacedAndOtherTenantsAreUnaffected) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ConflictHistory(seed).Run();
  }
}

TEST(ConflictHistoryTest, AnAcknowledgedVersionOutlastsTheReplacementOfAStore) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ConflictHistory(seed).RunWithSpare();
  }
}

}  // namespace
}  // namespace keylease::store
