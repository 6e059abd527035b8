// A key of the wrong step, tenant or generation is never used, wherever it comes from (P1).
#include <gmock/gmock.h>

#include "tests/worker/test_worker.h"
#include "worker/peer_client.h"

namespace keylease::test {
namespace {

// Responds to every request with `payload`, or never if that is empty.
class FixedPeer {
 public:
  FixedPeer(simulation::Simulator& simulator, const std::string& name, std::string payload)
      : payload_(std::move(payload)),
        runtime_(simulator.AddNode(name, Role::kWorker)),
        server_(runtime_, runtime_.Listen(name).value(),
                {.allowed_roles = {Role::kWorker},
                 .handle_request = [this](auto&&... /*arguments*/) { return Respond(); }}) {
    peer_.set_name(name);
    peer_.set_address(name);
  }

  const v1::Peer& GetPeer() const { return peer_; }

 private:
  Task<net::Message> Respond() {
    if (payload_.IsEmpty()) co_await WaitUntilCancelled();
    co_return net::Message{.payload = payload_};
  }

  const Buffer payload_;
  Runtime& runtime_;
  v1::Peer peer_;
  net::Server server_;
};

enum class WrongKey { kStep, kTenant, kGeneration };

// `victim_` needs one key. `impostor_` has a key of the same shape that differs in one respect.
class KeyIdentityTest : public WorkerTest, public testing::WithParamInterface<WrongKey> {
 protected:
  KeyIdentityTest() {
    if (GetParam() == WrongKey::kStep) victim_.AddRotationKey(5);
  }

  const v1::ManifestEntry& GetRightEntry() const { return victim_.GetManifest().keys(0); }
  const v1::ManifestEntry& GetWrongEntry() const {
    return *GetOwner().GetManifest().keys().rbegin();
  }
  const TestTenant& GetOwner() const { return GetParam() == WrongKey::kStep ? victim_ : impostor_; }

  std::string ReadObject(const v1::ManifestEntry& entry) {
    return stores_.GetContent(entry.object());
  }

  // The right header followed by the wrong key's segments.
  std::string SpliceObjects() {
    return ReadObject(GetRightEntry()).substr(0, GetRightEntry().header_size()) +
           ReadObject(GetWrongEntry()).substr(GetWrongEntry().header_size());
  }

  v1::TaskResult RunVictimTask(TestWorker& worker) {
    return worker.RunTask(victim_.CreateTask(victim_.CreateJob(1)));
  }

  TestTenant victim_{stores_, "west", MakeRotationCircuit(1)};
  const TestTenant impostor_{stores_, GetParam() == WrongKey::kTenant ? "south" : "west",
                             MakeRotationCircuit(1), GetParam() == WrongKey::kTenant ? 1U : 2U};
};

TEST_P(KeyIdentityTest, InEveryReplicaFailsTheTask) {
  TestWorker& worker = StartWorker();
  const std::string right_object = ReadObject(GetRightEntry());
  const std::string spliced_object = SpliceObjects();
  std::string wrong_object = ReadObject(GetWrongEntry());
  wrong_object.resize(right_object.size());

  stores_.GetContent(GetRightEntry().object()) = wrong_object;
  ExpectFailure(RunVictimTask(worker), ErrorCode::kKeyMismatch);
  stores_.GetContent(GetRightEntry().object()) = spliced_object;
  ExpectFailure(RunVictimTask(worker), ErrorCode::kDataLoss);
  EXPECT_EQ(worker.GetStatus().resident_key_bytes(), 0);

  stores_.GetContent(GetRightEntry().object()) = right_object;
  RunJob(worker, victim_);
}

TEST_P(KeyIdentityTest, OnAPeerIsReplacedFromTheStores) {
  FixedPeer wrong_peer(simulator_, "wrong", ReadObject(GetWrongEntry()));
  FixedPeer splicing_peer(simulator_, "splicing", SpliceObjects());
  for (const FixedPeer* peer : {&wrong_peer, &splicing_peer}) {
    const TestJob job = victim_.CreateJob(kRecordCount);
    v1::Task task = victim_.CreateTask(job);
    *task.add_key_sources() = victim_.MakeKeySource(peer->GetPeer());
    const v1::TaskResult result = StartWorker().RunTask(task);
    victim_.ExpectCorrect(job, {result});
    EXPECT_EQ(result.trace().peer_key_bytes(),
              peer == &wrong_peer ? 0 : GetRightEntry().header_size());
  }
}

// The manifest gives the wrong key's digest and object the right key's label.
TEST_P(KeyIdentityTest, InTheCacheOrBehindAWrongLabelIsNotBound) {
  TestWorker& warm_worker = StartWorker();
  RunJob(warm_worker, GetOwner(), v1::LEASE_MODE_WHOLE_KEYSET);
  const v1::Manifest original = victim_.GetManifest();
  v1::Manifest manifest = original;
  manifest.clear_keys();
  *manifest.add_keys() = GetWrongEntry();
  *manifest.mutable_keys(0)->mutable_slice() = GetRightEntry().slice();
  victim_.SetManifest(manifest);

  const v1::TaskResult from_cache = RunVictimTask(warm_worker);
  ExpectFailure(from_cache, ErrorCode::kKeyMismatch);
  EXPECT_EQ(from_cache.trace().store_key_bytes(), 0);
  ExpectFailure(RunVictimTask(StartWorker()), ErrorCode::kKeyMismatch);

  victim_.SetManifest(original);
  RunJob(warm_worker, victim_);
  RunJob(warm_worker, GetOwner());
}

std::string GetWrongKeyName(const testing::TestParamInfo<WrongKey>& wrong_key) {
  return std::array{"Step", "Tenant", "Generation"}[wrong_key.index];
}

INSTANTIATE_TEST_SUITE_P(WrongKeys, KeyIdentityTest,
                         testing::Values(WrongKey::kStep, WrongKey::kTenant, WrongKey::kGeneration),
                         GetWrongKeyName);

using PeerTest = WorkerTest;

TEST_F(PeerTest, RefusesAManifestOfAnotherGeneration) {
  tenant_.SetManifest(TestTenant(stores_, "north", MakeNetworkCircuit(), 2).GetManifest());
  ExpectFailure(StartWorker().RunTask(tenant_.CreateTask(tenant_.CreateJob(1))),
                ErrorCode::kKeyMismatch);
}

TEST_F(PeerTest, TakesWhatAPeerHasAndTheRestFromTheStores) {
  TestWorker& peer = StartWorker();
  RunJob(peer, tenant_);
  const TestJob job = tenant_.CreateJob(kRecordCount);
  for (const v1::LeaseMode mode : {v1::LEASE_MODE_SLICES, v1::LEASE_MODE_WHOLE_KEYS}) {
    v1::Task task = tenant_.CreateTask(job);
    task.set_lease_mode(mode);
    *task.add_key_sources() = tenant_.MakeKeySource(peer.GetPeer());
    const v1::TaskResult result = StartWorker().RunTask(task);
    tenant_.ExpectCorrect(job, {result});
    EXPECT_EQ(result.trace().peer_key_bytes(), tenant_.GetWireSliceBytes());
    EXPECT_EQ(result.trace().store_key_bytes() > 0, mode == v1::LEASE_MODE_WHOLE_KEYS);
  }
}

TEST_F(PeerTest, FallsBackToTheStoresIfThePeerHasStoppedOrHangs) {
  const v1::Peer stopped_peer = StartWorker().GetPeer();
  workers_.clear();
  FixedPeer hanging_peer(simulator_, "hanging", "");
  const TestJob job = tenant_.CreateJob(kRecordCount);
  for (const v1::Peer& peer : {stopped_peer, hanging_peer.GetPeer()}) {
    v1::Task task = tenant_.CreateTask(job);
    *task.add_key_sources() = tenant_.MakeKeySource(peer);
    tenant_.ExpectCorrect(job, {StartWorker().RunTask(task)});
  }
}

TEST_F(PeerTest, ServesOnlyWorkers) {
  TestWorker& worker = StartWorker();
  const v1::Task head = tenant_.CreateTask(tenant_.CreateJob(1), 0, 0, 1);
  worker.RunTask(head);
  v1::ReadValueRequest request;
  request.set_task_id(head.task_id());
  request.set_value_index(head.kept_values(0));
  for (const Role role : {Role::kWorker, Role::kTenant, Role::kGateway, Role::kOperator}) {
    worker::PeerClient client(simulator_.AddNode(std::string(GetRoleName(role)), role));
    EXPECT_EQ(simulator_.RunTask(client.ReadValue(worker.GetPeer(), request, 0)).ok(),
              role == Role::kWorker);
  }
}

TEST_F(PeerTest, ReadsNothingFromAnotherWorkerAtThePeersAddress) {
  TestWorker& actual = StartWorker();
  RunJob(actual, tenant_);
  v1::Peer expected = actual.GetPeer();
  expected.set_name("another-worker");
  const TestJob job = tenant_.CreateJob(kRecordCount);
  v1::Task task = tenant_.CreateTask(job);
  *task.add_key_sources() = tenant_.MakeKeySource(expected);
  const v1::TaskResult result = StartWorker().RunTask(task);
  tenant_.ExpectCorrect(job, {result});
  EXPECT_EQ(result.trace().peer_key_bytes(), 0);
}

}  // namespace
}  // namespace keylease::test
