// A key of the wrong step, tenant or generation is never used, wherever it comes from (P1).
#include <gmock/gmock.h>

#include "net/frames/frame_server.h"
#include "net/frames/socket.h"
#include "tests/worker/test_worker.h"
#include "worker/peer_client.h"

namespace keylease::test {
namespace {

std::shared_ptr<net::TlsCredentials> IssueCredentials(const TestAuthority& authority, Role role) {
  return net::TlsCredentials::Load(authority.IssueFiles(role, "test")).value();
}

// Answers every request with `payload`, or never if that is null.
class FixedPeer {
 public:
  FixedPeer(const TestAuthority& authority, const net::SharedBytes& payload)
      : server_(net::ListenOnAddress(address_).value(),
                {IssueCredentials(authority, Role::kWorker),
                 {Role::kWorker},
                 [payload](const auto& connection, const net::Frame& request) {
                   if (payload) connection->Send(request.call_id, "", payload);
                 }}) {}

  const std::string& GetAddress() const { return address_; }

 private:
  const std::string address_ = PickLoopbackAddress();
  const net::FrameServer server_;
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
    return stores_->Get(entry.object()).value();
  }

  // The right header followed by the wrong key's segments.
  std::string SpliceObjects() {
    return ReadObject(GetRightEntry()).substr(0, GetRightEntry().header_size()) +
           ReadObject(GetWrongEntry()).substr(GetWrongEntry().header_size());
  }

  v1::TaskResult RunVictimTask(TestWorker& worker) {
    return worker.RunTask(victim_.CreateTask(victim_.CreateJob(1)));
  }

  TestTenant victim_{*stores_, "west", MakeRotationCircuit(1)};
  const TestTenant impostor_{*stores_, GetParam() == WrongKey::kTenant ? "south" : "west",
                             MakeRotationCircuit(1), GetParam() == WrongKey::kTenant ? 1U : 2U};
};

TEST_P(KeyIdentityTest, InEveryReplicaFailsTheTask) {
  TestWorker& worker = StartWorker();
  const std::string right_object = ReadObject(GetRightEntry());
  const std::string spliced_object = SpliceObjects();
  std::string wrong_object = ReadObject(GetWrongEntry());
  wrong_object.resize(right_object.size());

  stores_->ReplaceContent(GetRightEntry().object(), wrong_object);
  ExpectFailure(RunVictimTask(worker), ErrorCode::kKeyMismatch);
  stores_->ReplaceContent(GetRightEntry().object(), spliced_object);
  ExpectFailure(RunVictimTask(worker), ErrorCode::kDataLoss);
  EXPECT_EQ(worker.GetStatus().resident_key_bytes(), 0);

  stores_->ReplaceContent(GetRightEntry().object(), right_object);
  RunJob(worker, victim_);
}

TEST_P(KeyIdentityTest, OnAPeerIsReplacedFromTheStores) {
  const FixedPeer wrong_peer(authority_,
                             std::make_shared<std::string>(ReadObject(GetWrongEntry())));
  const FixedPeer splicing_peer(authority_, std::make_shared<std::string>(SpliceObjects()));
  for (const FixedPeer* peer : {&wrong_peer, &splicing_peer}) {
    const TestJob job = victim_.CreateJob(kRecordCount);
    v1::Task task = victim_.CreateTask(job);
    *task.add_key_sources() = victim_.MakeKeySource(peer->GetAddress());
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
  tenant_.SetManifest(TestTenant(*stores_, "north", MakeNetworkCircuit(), 2).GetManifest());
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
    *task.add_key_sources() = tenant_.MakeKeySource(peer.GetAddress());
    const v1::TaskResult result = StartWorker().RunTask(task);
    tenant_.ExpectCorrect(job, {result});
    EXPECT_EQ(result.trace().peer_key_bytes(), tenant_.GetWireSliceBytes());
    EXPECT_EQ(result.trace().store_key_bytes() > 0, mode == v1::LEASE_MODE_WHOLE_KEYS);
  }
}

TEST_F(PeerTest, FallsBackToTheStoresIfThePeerHasStoppedOrHangs) {
  const std::string stopped_address = StartWorker().GetAddress();
  workers_.clear();
  const FixedPeer hanging_peer(authority_, nullptr);
  const TestJob job = tenant_.CreateJob(kRecordCount);
  for (const std::string& address : {stopped_address, hanging_peer.GetAddress()}) {
    v1::Task task = tenant_.CreateTask(job);
    *task.add_key_sources() = tenant_.MakeKeySource(address);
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
    worker::PeerClient client(IssueCredentials(authority_, role));
    EXPECT_EQ(client.ReadValue({worker.GetAddress()}, request).ok(), role == Role::kWorker);
  }
}

}  // namespace
}  // namespace keylease::test
