// Transfers to, from and between stores over links that are far slower than the timeouts assume.

#include "base/digest.h"
#include "runtime/combinators.h"
#include "store/client/quorum_operations.h"
#include "store/client/quorum_store.h"
#include "store/client/replica_channel.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using std::chrono::seconds;

class SlowStoreLinkTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group_.RunUntilServing());
    client_->SetGroups({group_.GetDescription()});
  }

  // `content_` then takes 20 s.
  void LimitLink(const std::string& node_name, size_t slot) {
    constexpr simulation::LinkConditions kSlowLink{.bytes_per_second = 200'000};
    simulator_.SetLink(node_name, group_.GetName(slot), kSlowLink);
    simulator_.SetLink(group_.GetName(slot), node_name, kSlowLink);
  }

  void LimitPeerLinks(size_t slot) {
    for (const size_t distance : {1, 2}) {
      LimitLink(group_.GetName((slot + distance) % kReplicaCount), slot);
    }
  }

  absl::StatusOr<v1::ObjectReference> PutObject(const std::string& name) {
    return simulator_.RunTask(client_->Put(0, name, content_));
  }

  bool HasObject(size_t slot, const std::string& name) {
    ReplicaChannel channel(simulator_.AddNode("reader-" + name, Role::kGateway),
                           group_.GetDescription(), slot);
    v1::StoreRequest request;
    *request.mutable_scan()->mutable_range() = MakeRange(name);
    request.mutable_scan()->set_limit(1);
    return simulator_.RunTask(channel.Call(request)).response.page().objects_size() == 1;
  }

  // Lets the slot's limited links work for 8 s, and then blocks them until every call has failed.
  void RunUntilCallsTimeOut(size_t slot) {
    LimitPeerLinks(slot);
    simulator_.RunFor(seconds(8));
    for (const size_t distance : {1, 2}) {
      simulator_.SetLink(group_.GetName((slot + distance) % kReplicaCount), group_.GetName(slot),
                         {.is_blocked = true});
    }
    simulator_.RunFor(seconds(15));
    LimitPeerLinks(slot);
  }

  void PutObjects(const std::string& prefix, size_t object_count, size_t object_size) {
    std::vector<Task<absl::StatusOr<v1::ObjectReference>>> writes;
    writes.reserve(object_count);
    for (size_t index = 0; index < object_count; ++index) {
      writes.push_back(
          client_->Put(0, prefix + std::to_string(index), Buffer(std::string(object_size, 'c'))));
    }
    for (const auto& reference : simulator_.RunTask(WhenAll(runtime_, std::move(writes)))) {
      ASSERT_EQ(GetOutcome(reference), "OK");
    }
  }

  // Ten scan pages, each of which takes over 1 s on a limited link.
  void PutScanPages() {
    for (char letter = 'b'; letter < 'l'; ++letter) {
      PutObjects(std::string(200, letter), kMaxListLimit, 1);
    }
    simulator_.RunFor(seconds(10));
  }

  // Starts store 0, whose calls time out repeatedly. The writes exceed its bandwidth.
  void ExpectCatchUpUnderWrites() {
    simulator_.SetLink("client", group_.GetName(0), {.is_blocked = true});
    PutObjects("missed-", 50, 100'000);
    group_.StartStore(0);
    for (int round = 0; round < 20; ++round) {
      RunUntilCallsTimeOut(0);
      PutObjects("later-" + std::to_string(round) + "-", 40, 100'000);
    }
    ASSERT_TRUE(group_.GetStatus(0).serving()) << group_.GetStatus(0).detail();
    for (int index = 0; index < 50; ++index) {
      EXPECT_TRUE(HasObject(0, "missed-" + std::to_string(index)));
    }
  }

  simulation::Simulator simulator_{1};
  SimulatedGroup group_{simulator_, 0, {.check_access = AllowAllAccess}};
  Runtime& runtime_ = simulator_.AddNode("client", Role::kGateway);
  const std::unique_ptr<ObjectStore> client_ = CreateQuorumStore(runtime_);
  const Buffer content_{std::string(4'000'000, 'c')};
};

TEST_F(SlowStoreLinkTest, AnObjectThatIsDeletedDuringItsReadIsNotCorrupt) {
  const v1::ObjectReference reference = PutObject("object").value();
  Runtime& deleter_runtime = simulator_.AddNode("deleter", Role::kGateway);
  const std::unique_ptr<ObjectStore> deleter = CreateQuorumStore(deleter_runtime);
  deleter->SetGroups({group_.GetDescription()});
  simulator_.RunFor(seconds(60));
  for (size_t slot = 0; slot < kReplicaCount; ++slot) LimitLink("client", slot);
  TaskGroup tasks;
  tasks.Spawn([](Runtime& runtime, ObjectStore& store) -> Task<void> {
    co_await runtime.Sleep(seconds(8));
    EXPECT_EQ(co_await store.Delete(0, "object"), absl::OkStatus());
  }(deleter_runtime, *deleter));
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference))), "DELETED");
}

TEST_F(SlowStoreLinkTest, ARestartedStoreCatchesUp) {
  group_.CrashStore(0);
  simulator_.SetLink("client", group_.GetName(0), {.is_blocked = true});
  ASSERT_EQ(GetOutcome(PutObject("missed")), "OK");
  LimitPeerLinks(0);
  group_.StartStore(0);
  simulator_.RunFor(seconds(30));
  EXPECT_TRUE(group_.GetStatus(0).serving());
  EXPECT_TRUE(HasObject(0, "missed"));
}

TEST_F(SlowStoreLinkTest, ARefillResumesAfterATimeout) {
  PutScanPages();
  group_.ReplaceDisk(0);
  group_.StartStore(0);
  for (int round = 0; round < 20; ++round) RunUntilCallsTimeOut(0);
  ASSERT_TRUE(group_.GetStatus(0).serving()) << group_.GetStatus(0).detail();
  for (char letter = 'b'; letter < 'l'; ++letter) {
    EXPECT_TRUE(HasObject(0, std::string(200, letter) + "999"));
  }
}

TEST_F(SlowStoreLinkTest, ARefillStartsAgainAfterItsPeersRestart) {
  PutScanPages();
  group_.ReplaceDisk(0);
  group_.StartStore(0);
  RunUntilCallsTimeOut(0);
  simulator_.SetLink("client", group_.GetName(0), {.is_blocked = true});
  PutObjects("a", 1, 1);
  for (const size_t slot : {1, 2}) group_.CrashStore(slot);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_TRUE(HasObject(0, "a0"));
}

TEST_F(SlowStoreLinkTest, ATimeoutDoesNotAddLaterWritesToACatchUp) {
  group_.CrashStore(0, SimulatedGroup::Crash::kProcess);
  ExpectCatchUpUnderWrites();
}

TEST_F(SlowStoreLinkTest, ATimeoutDoesNotAddLaterWritesToARefill) {
  group_.ReplaceDisk(0);
  ExpectCatchUpUnderWrites();
}

TEST_F(SlowStoreLinkTest, ACatchUpThatProgressesReportsNoError) {
  constexpr char kExpectedDetail[] = "catching up with slot 1; catching up with slot 2";
  PutScanPages();
  group_.ReplaceDisk(0);
  LimitPeerLinks(0);
  group_.StartStore(0);
  simulator_.RunFor(seconds(2));
  EXPECT_EQ(group_.GetStatus(0).detail(), kExpectedDetail);
  RunUntilCallsTimeOut(0);
  EXPECT_NE(group_.GetStatus(0).detail(), kExpectedDetail);
  EXPECT_TRUE(simulator_.RunUntil([&] { return group_.GetStatus(0).detail() == kExpectedDetail; }));
}

TEST_F(SlowStoreLinkTest, ARunningStoreGetsItsThirdCopy) {
  simulator_.SetLink("client", group_.GetName(0), {.is_blocked = true});
  LimitPeerLinks(0);
  ASSERT_EQ(GetOutcome(PutObject("missed")), "OK");
  simulator_.RunFor(seconds(35));
  EXPECT_TRUE(HasObject(0, "missed"));
}

TEST_F(SlowStoreLinkTest, AClientWritesAndReadsALargeObject) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) LimitLink("client", slot);
  const absl::StatusOr<v1::ObjectReference> reference = PutObject("large");
  ASSERT_EQ(GetOutcome(reference), "OK");
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(*reference))), "OK");
}

TEST_F(SlowStoreLinkTest, OneSlowTransferDoesNotDelayTheReportOfALostQuorum) {
  LimitLink("client", 0);
  for (const size_t slot : {1, 2}) simulator_.PauseNode(group_.GetName(slot));
  const Duration start_time = simulator_.GetElapsedTime();
  EXPECT_EQ(GetOutcome(PutObject("large")), "UNAVAILABLE");
  EXPECT_LT(simulator_.GetElapsedTime() - start_time, seconds(12));
}

// Slow disks make each write hedge to the store on the slow link.
TEST_F(SlowStoreLinkTest, FinishedWritesDoNotAccumulateForASlowStore) {
  ReplicaGroup replicas(runtime_, group_.GetDescription());
  LimitLink("client", 0);
  for (const size_t slot : {1, 2}) {
    simulator_.SetPoolDelay(group_.GetName(slot), Pool::kDisk, seconds(1));
  }
  const std::string digest = ComputeDigest(content_.GetView());
  for (int index = 0; index < 25; ++index) {
    QuorumCall::Request request{.payload = content_};
    v1::StoredObject& object = *request.header.mutable_write()->add_changes()->mutable_put();
    object.set_name(std::to_string(index));
    object.set_size(content_.GetSize());
    object.set_digest(digest);
    ASSERT_EQ(simulator_.RunTask(WriteToQuorum(replicas, std::move(request), seconds(10))).front(),
              absl::OkStatus());
    ASSERT_LT(replicas.GetChannel(0).GetBacklog().byte_count, 40'000'000);
  }
}

}  // namespace
}  // namespace keylease::store
