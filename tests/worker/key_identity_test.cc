// A key of the wrong step, tenant or generation is never used, wherever it comes from (P1).
#include <gmock/gmock.h>

#include "keylease/v1/peer.grpc.pb.h"
#include "tests/worker/test_worker.h"
#include "worker/keyset.h"

namespace keylease::test {
namespace {

// Answers every request with the pieces of one key object.
class FixedPeer final : public v1::Peer::Service {
 public:
  FixedPeer(const TestAuthority& authority, std::string object, std::vector<uint64_t> piece_offsets)
      : object_(std::move(object)),
        piece_offsets_(std::move(piece_offsets)),
        server_(
            authority.IssueContext(Role::kWorker, "peer").StartServer(address_, {this}).value()) {}
  ~FixedPeer() override { StopServer(*server_); }

  const std::string& GetAddress() const { return address_; }

  grpc::Status ReadKey(grpc::ServerContext* /*context*/, const v1::ReadKeyRequest* request,
                       grpc::ServerWriter<v1::KeyPiece>* writer) override {
    for (uint32_t index = request->first_piece(); index <= request->last_piece(); ++index) {
      v1::KeyPiece piece;
      piece.set_content(
          object_.substr(piece_offsets_[index], piece_offsets_[index + 1] - piece_offsets_[index]));
      writer->Write(piece);
    }
    return grpc::Status::OK;
  }

 private:
  const std::string object_;
  const std::vector<uint64_t> piece_offsets_;
  const std::string address_ = PickLoopbackAddress();
  const std::unique_ptr<grpc::Server> server_;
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

  static std::vector<uint64_t> GetPieceOffsets(const TestTenant& owner,
                                               const v1::ManifestEntry& entry) {
    return worker::Keyset::Parse(owner.GetManifest().SerializeAsString(), ckks::kDefaultKeyStorage)
        ->FindKey(entry.slice())
        ->key->piece_offsets;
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
  const FixedPeer wrong_peer(authority_, ReadObject(GetWrongEntry()),
                             GetPieceOffsets(GetOwner(), GetWrongEntry()));
  const FixedPeer splicing_peer(authority_, SpliceObjects(),
                                GetPieceOffsets(victim_, GetRightEntry()));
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

TEST_F(PeerTest, FallsBackToTheStoresIfThePeerHasStopped) {
  const std::string address = StartWorker().GetAddress();
  workers_.clear();
  const TestJob job = tenant_.CreateJob(kRecordCount);
  v1::Task task = tenant_.CreateTask(job);
  *task.add_key_sources() = tenant_.MakeKeySource(address);
  tenant_.ExpectCorrect(job, {StartWorker().RunTask(task)});
}

TEST_F(PeerTest, ServesOnlyWorkers) {
  TestWorker& worker = StartWorker();
  for (const Role role : {Role::kTenant, Role::kGateway, Role::kOperator}) {
    const auto stub = v1::Peer::NewStub(
        authority_.IssueContext(role, "caller").CreateChannel(worker.GetAddress(), Role::kWorker));
    grpc::ClientContext key_context;
    EXPECT_EQ(stub->ReadKey(&key_context, {})->Finish().error_code(), grpc::PERMISSION_DENIED);
    grpc::ClientContext value_context;
    EXPECT_EQ(stub->ReadValue(&value_context, {})->Finish().error_code(), grpc::PERMISSION_DENIED);
  }
}

}  // namespace
}  // namespace keylease::test
