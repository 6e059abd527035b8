// Requests that the client library never sends must not exhaust a gateway or a coordinator.
#include <gtest/gtest.h>

#include <future>

#include "common/identifiers.h"
#include "common/unary_call.h"
#include "keylease/v1/gateway.grpc.pb.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

constexpr std::chrono::seconds kCallTimeout{60};

class RequestLimitsTest : public testing::Test {
 protected:
  std::unique_ptr<v1::Gateway::Stub> ConnectToGateway() const {
    v1::TlsFiles files;
    files.set_authority_certificate(cluster_.GetScratchDirectory() / "authority.pem");
    files.set_identity(cluster_.GetScratchDirectory() / "tenant.pem");
    cluster_.GetDirectory().IssueIdentity({Role::kTenant, "north"}, files).value();
    return v1::Gateway::NewStub(TlsContext::Load(files).value().CreateChannel(
        cluster_.GetDirectory().GetNodes(Role::kGateway).front().address(), Role::kGateway));
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
  const TestBatch batch_ = tenant_.EncryptRecords(2);
  const std::unique_ptr<v1::Gateway::Stub> gateway_ = ConnectToGateway();
};

TEST_F(RequestLimitsTest, APartWithExcessFieldsIsRefusedBeforeItIsParsed) {
  v1::JobPart many_values;
  v1::JobPart many_ciphertexts;
  many_ciphertexts.add_values();
  for (int count = 0; count < 100'000; ++count) {
    many_values.add_values();
    many_ciphertexts.mutable_values(0)->add_ciphertexts();
  }
  v1::SubmitJobRequest request;
  *request.mutable_header() = batch_.ciphertexts.GetHeader();
  const auto submit = [&](const std::string& payload) {
    request.set_payload(payload);
    return CallUnary(*gateway_, &v1::Gateway::Stub::SubmitJob, request, kCallTimeout).status();
  };
  EXPECT_THAT(submit(many_values.SerializeAsString()), HasCode(ErrorCode::kLimitExceeded));
  EXPECT_THAT(submit(many_ciphertexts.SerializeAsString()), HasCode(ErrorCode::kLimitExceeded));
  EXPECT_THAT(submit("\xff\xff"), HasCode(ErrorCode::kInvalidArgument));
  EXPECT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
}

TEST_F(RequestLimitsTest, AbandonedKeyUploadsDoNotGrowTheTenantRecordWithoutLimit) {
  ASSERT_EQ(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kStore)),
            absl::OkStatus());
  v1::UploadKeyRequest request;
  *request.mutable_parameters() = ckks::Parameters::FromName("model-256").value().ToProto();
  *request.mutable_identity() = batch_.ciphertexts.GetHeader().identity();
  request.mutable_identity()->set_generation(2);
  // Each call records its upload, and then fails because it has no key.
  absl::Status status;
  for (int count = 0; count < 100 && !HasErrorCode(status, ErrorCode::kOverloaded); ++count) {
    request.mutable_identity()->set_secret_key_id(GenerateRandomBytes(16));
    grpc::ClientContext context;
    v1::ManifestEntry entry;
    const auto writer = gateway_->UploadKey(&context, &entry);
    writer->WriteLast(request, {});
    status = FromGrpcStatus(writer->Finish());
  }
  EXPECT_THAT(status, HasCode(ErrorCode::kOverloaded));
}

TEST_F(RequestLimitsTest, PendingListingsAreChargedToTheTenant) {
  // Without stores, each listing stays pending until its timeout.
  ASSERT_EQ(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kStore)),
            absl::OkStatus());
  std::vector<std::future<absl::Status>> calls(200);
  for (std::future<absl::Status>& call : calls) {
    call = std::async(std::launch::async, [this] {
      return CallUnary(*gateway_, &v1::Gateway::Stub::ListJobs, {}, kCallTimeout).status();
    });
  }
  int refusal_count = 0;
  for (auto& call : calls) refusal_count += HasErrorCode(call.get(), ErrorCode::kOverloaded);
  EXPECT_GT(refusal_count, 0);
}

}  // namespace
}  // namespace keylease::test
