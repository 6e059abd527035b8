// Prepared generations, and the public keys of wards.
#include <gtest/gtest.h>

#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using Calls = client::GatewayPool::Calls;

constexpr char kWardCircuit[] =
    R"({"name": "square", "max_error": 0.001, "encryption": "public_key",
  "inputs": [{"name": "x", "length": 1, "min": -1, "max": 1}],
  "nodes": [{"name": "y", "op": "multiply", "inputs": ["x", "x"]}], "outputs": ["y"]})";

class KeyRotationTest : public testing::Test {
 protected:
  v1::GenerationIdentity Prepare(client::KeyOptions options = {}) const {
    options.prepare = true;
    return keys_.Generate(parameters_, options).value().manifest.identity();
  }

  absl::Status BeginUpload(const v1::GenerationIdentity& identity) const {
    v1::BeginKeyUploadRequest request;
    *request.mutable_identity() = identity;
    *request.mutable_parameters() = parameters_.ToProto();
    return client_.GetGatewayPool().Call(&Calls::BeginKeyUpload, request).status();
  }

  static absl::Status EncryptOn(const fs::path& home) {
    const auto client = client::Client::Open(home).value();
    KL_ASSIGN_OR_RETURN(const client::BoundPlan plan, client->GetPlan("square"));
    const std::vector<double> values = {0.5};
    return client->Encrypt(plan, {{"x", client::MakeMatrixSource(values, 1)}}).status();
  }

  const TestCluster cluster_;
  const ckks::Parameters parameters_ = ckks::Parameters::FromName("model-256").value();
  TestTenant tenant_{cluster_, "north", kWardCircuit};
  client::Client& client_ = tenant_.GetClient();
  const client::KeyService& keys_ = client_.GetKeyService();
  const fs::path home_ = client_.GetHomeDirectory();
  const fs::path ward_ = cluster_.GetScratchDirectory() / "ward";
};

TEST_F(KeyRotationTest, APreparedGenerationOutlastsOtherUploadsAndItsCoordinator) {
  const v1::GenerationIdentity prepared = Prepare();
  // More than a tenant may have open, so the oldest are abandoned.
  for (char byte = 0; byte < 9; ++byte) {
    v1::GenerationIdentity other = prepared;
    other.set_secret_key_id(std::string(prepared.secret_key_id().size(), byte));
    ThrowIfError(BeginUpload(other));
  }
  ThrowIfError(cluster_.GetProcesses().KillNodes({cluster_.WaitForLeader(Role::kCoordinator)}));
  const TestBatch late_batch = tenant_.EncryptRecords(3);
  EXPECT_EQ(tenant_.SubmitAndVerify(late_batch.CopyWithNewJobId()), absl::OkStatus());

  const client::KeyReport report = keys_.Activate().value();
  EXPECT_EQ(report.manifest.identity().secret_key_id(), prepared.secret_key_id());
  EXPECT_EQ(report.uploaded_key_count, 0);
  EXPECT_THAT(tenant_.SubmitAndVerify(late_batch), HasCode(ErrorCode::kStaleGeneration));
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(3)), absl::OkStatus());
}

TEST_F(KeyRotationTest, TheActivationAddsTheKeysOfLaterCircuits) {
  Prepare();
  client_.RegisterCircuit(kRiskCircuit).value();
  keys_.Extend().value();
  EXPECT_GT(keys_.Activate().value().uploaded_key_count, 0);
  EXPECT_EQ(client_.GetPlan("risk").value().identity.generation(), 2);
}

TEST_F(KeyRotationTest, ADiscardedSecretNeverBecomesAGeneration) {
  const v1::GenerationIdentity first = Prepare();
  const v1::GenerationIdentity second = Prepare({.discard_prepared = true});
  EXPECT_THAT(BeginUpload(first), HasCode(ErrorCode::kGenerationConflict));
  EXPECT_NE(keys_.Generate(parameters_, {.immediate = true})->manifest.identity().secret_key_id(),
            second.secret_key_id());
  EXPECT_THAT(BeginUpload(second), HasCode(ErrorCode::kGenerationConflict));
  EXPECT_THAT(keys_.Activate().status(), HasCode(ErrorCode::kFailedPrecondition));
}

TEST_F(KeyRotationTest, AnInterruptedPreparationResumes) {
  client_.RegisterCircuit(kRiskCircuit).value();
  const auto stop_after_upload = [](const client::Progress& progress) {
    return progress.completed_count > 0 ? MakeError(ErrorCode::kCancelled, "interrupted")
                                        : absl::OkStatus();
  };
  EXPECT_THAT(
      keys_.Generate(parameters_, {.prepare = true, .progress = stop_after_upload}).status(),
      HasCode(ErrorCode::kCancelled));
  EXPECT_EQ(keys_.GetStatus()->prepared_generation, 0);
  const client::KeyReport report = keys_.Generate(parameters_, {.prepare = true}).value();
  EXPECT_LT(report.uploaded_key_count, report.manifest.keys_size());
}

TEST_F(KeyRotationTest, AfterARestoreAPreparedGenerationThatWasRetiredIsNotActivated) {
  Prepare();
  ThrowIfError(keys_.GetKeyring().GetHistory().MarkAcknowledged(3));
  EXPECT_THAT(keys_.Activate().status(), HasCode(ErrorCode::kFailedPrecondition));
  EXPECT_FALSE(keys_.GetStatus()->can_encrypt);
  EXPECT_EQ(Prepare().generation(), 4);
  EXPECT_EQ(keys_.Activate()->manifest.identity().generation(), 4);
}

TEST_F(KeyRotationTest, AWardRefusesThePublicKeysOfAnotherSigningKey) {
  ThrowIfError(keys_.CreateWard(ward_, true));
  EXPECT_EQ(EncryptOn(ward_), absl::OkStatus());
  fs::remove(home_ / "secrets/signing.key");
  EXPECT_THAT(tenant_.GenerateKeys(), HasCode(ErrorCode::kKeyMismatch));
  ThrowIfError(tenant_.GenerateKeys(true));
  EXPECT_THAT(EncryptOn(ward_), HasCode(ErrorCode::kKeyMismatch));
  ThrowIfError(keys_.CreateWard(ward_, false));
  EXPECT_EQ(EncryptOn(ward_), absl::OkStatus());
  fs::remove(ward_ / "ward.json");
  EXPECT_THAT(EncryptOn(ward_), HasCode(ErrorCode::kMissingKey));
}

TEST_F(KeyRotationTest, AWardRemembersTheNewestGeneration) {
  ThrowIfError(keys_.CreateWard(ward_, true));
  ThrowIfError(tenant_.GenerateKeys());
  ThrowIfError(EncryptOn(ward_));
  EXPECT_EQ(client::GenerationHistory(ward_).GetNewestAcknowledged().value(), 2);
}

TEST_F(KeyRotationTest, TheGatewayRefusesAPublicKeyThatIsMalformedOrOfASecondSigner) {
  v1::GetPublicKeyRequest request;
  *request.mutable_identity() = keys_.GetManifest()->identity();
  request.set_ring_digest(parameters_.GetDigest());
  client::GatewayPool& gateways = client_.GetGatewayPool();
  v1::PutPublicKeyRequest upload;
  *upload.mutable_parameters() = parameters_.ToProto();
  ASSERT_TRUE(
      upload.mutable_key()->ParseFromString(gateways.Call(&Calls::GetPublicKey, request)->key()));
  upload.mutable_key()->mutable_signature()->back() ^= 1;
  EXPECT_EQ(gateways.Call(&Calls::PutPublicKey, upload).status(), absl::OkStatus());
  upload.mutable_key()->mutable_verification_key()->back() ^= 1;
  EXPECT_THAT(gateways.Call(&Calls::PutPublicKey, upload).status(),
              HasCode(ErrorCode::kKeyMismatch));
  upload.mutable_key()->mutable_ciphertext()->push_back(0);
  EXPECT_THAT(gateways.Call(&Calls::PutPublicKey, upload).status(),
              HasCode(ErrorCode::kInvalidArgument));
  request.mutable_identity()->set_tenant("south");
  EXPECT_THAT(gateways.Call(&Calls::GetPublicKey, request).status(),
              HasCode(ErrorCode::kPermissionDenied));
}

}  // namespace
}  // namespace keylease::test
