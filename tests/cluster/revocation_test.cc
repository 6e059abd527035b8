// A revoked certificate, or one of a deleted tenant, is refused on every method and on open calls.
#include <gtest/gtest.h>

#include "client/audit_reader.h"
#include "deployment/authority/tenant_removal.h"
#include "keylease/v1/gateway.grpc.pb.h"
#include "ledger/certificate_set.h"
#include "metadata/mutation.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "tests/cluster/test_tenant.h"
#include "tests/support/wait_until.h"

namespace keylease::test {
namespace {

constexpr std::chrono::seconds kCallTimeout{60};

class RevocationTest : public testing::Test {
 protected:
  RevocationTest() { gateway_ = ConnectWithNewCertificate("tenant.pem", serial_); }

  // Returns a stub of the first gateway, and sets `serial` to that of its certificate.
  std::unique_ptr<v1::Gateway::Stub> ConnectWithNewCertificate(const std::string& file_name,
                                                               std::string& serial,
                                                               bool is_listed = true) const {
    v1::TlsFiles files;
    files.set_authority_certificate(cluster_.GetScratchDirectory() / "authority.pem");
    files.set_identity(cluster_.GetScratchDirectory() / file_name);
    serial =
        is_listed
            ? cluster_.IssueTenantIdentity("north", files)
            : cluster_.GetDirectory().IssueIdentity({Role::kTenant, "north"}, files).value().serial;
    return v1::Gateway::NewStub(TlsContext::Load(files).value().CreateChannel(
        GetEndpoint(cluster_.GetDirectory().GetNodes(Role::kGateway).front())));
  }

  // Revokes `other_count` other serial numbers, and then the certificate of `gateway_`.
  absl::Status RevokeCertificate(size_t other_count = 0) const {
    v1::UpdateTenantRequest request;
    request.set_name("north");
    for (size_t index = 0; index < other_count; ++index) {
      request.mutable_certificate_set()->add_revoked_serials(
          std::to_string(2'000'000'000'000'000 + index));
    }
    request.mutable_certificate_set()->add_revoked_serials(serial_);
    return cluster_.GetClient().UpdateTenant(request).status();
  }

  absl::Status RevokeAllCertificates() const {
    v1::UpdateTenantRequest request;
    request.set_name("north");
    request.mutable_certificate_set()->add_revoked_serials(ledger::GenerateBulkRevocation());
    return cluster_.GetClient().UpdateTenant(request).status();
  }

  void SetWorkersDraining(bool is_draining) const {
    for (const std::string& name : ListNodeNames(cluster_, Role::kWorker)) {
      ThrowIfError(cluster_.GetClient().SetWorkerDraining(name, is_draining));
    }
  }

  // Sends a call of GetJob that waits for `job_id`, and returns once a later call has a response.
  auto OpenStream(grpc::ClientContext& context, const std::string& job_id) const {
    SetTimeout(context, kCallTimeout);
    auto stream = gateway_->StreamJobs(&context);
    v1::StreamJobsRequest message;
    for (const uint32_t wait_ms : {30'000, 0}) {
      v1::StreamedRequest& request = *message.add_requests();
      request.set_call_id(message.requests_size());
      request.mutable_get_job()->set_job_id(job_id);
      request.mutable_get_job()->set_wait_ms(wait_ms);
      request.mutable_get_job()->set_include_result(true);
    }
    v1::StreamJobsResponse response;
    EXPECT_TRUE(stream->Write(message) && stream->Read(&response));
    return stream;
  }

  void ExpectNewCallsAreRefused() const {
    grpc::ClientContext context;
    SetTimeout(context, kCallTimeout);
    for (const absl::Status& status :
         {CallUnary(*gateway_, &v1::Gateway::Stub::Ping, {}, kCallTimeout).status(),
          CallUnary(*gateway_, &v1::Gateway::Stub::DeleteJobs, {}, kCallTimeout).status(),
          CallUnary(*gateway_, &v1::Gateway::Stub::RegisterCircuit, {}, kCallTimeout).status(),
          FromGrpcStatus(gateway_->StreamJobs(&context)->Finish())}) {
      EXPECT_THAT(status, HasCode(ErrorCode::kPermissionDenied));
    }
  }

  std::vector<client::TenantAuditEvent> ListEvents() const {
    return client::ListAuditEvents(tenant_.GetClient().GetGatewayPool(), {}).value().events;
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
  const TestBatch batch_ = tenant_.EncryptRecords(2);
  std::string serial_;
  std::unique_ptr<v1::Gateway::Stub> gateway_;
};

TEST_F(RevocationTest, ARevocationEndsOpenStreamsAndRefusesEveryMethod) {
  ASSERT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  grpc::ClientContext context;
  const auto stream = OpenStream(context, batch_.GetJobId());
  ASSERT_EQ(RevokeCertificate(), absl::OkStatus());
  for (v1::StreamJobsResponse response; stream->Read(&response);) response.Clear();
  EXPECT_THAT(FromGrpcStatus(stream->Finish()), HasCode(ErrorCode::kPermissionDenied));
  ExpectNewCallsAreRefused();
  EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
}

TEST_F(RevocationTest, ABulkRevocationEndsOpenStreamsAndRefusesEveryMethod) {
  ASSERT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  grpc::ClientContext context;
  const auto stream = OpenStream(context, batch_.GetJobId());
  ASSERT_EQ(RevokeAllCertificates(), absl::OkStatus());
  for (v1::StreamJobsResponse response; stream->Read(&response);) response.Clear();
  EXPECT_THAT(FromGrpcStatus(stream->Finish()), HasCode(ErrorCode::kPermissionDenied));
  ExpectNewCallsAreRefused();
}

TEST_F(RevocationTest, AnUnlistedCertificateIsRefusedFromItsFirstPing) {
  gateway_ = ConnectWithNewCertificate("unlisted.pem", serial_, /*is_listed=*/false);
  std::string other_serial;
  const auto other_stub = ConnectWithNewCertificate("other.pem", other_serial);
  // The coordinator's response follows the tenant's settings on the gateway's connection.
  ASSERT_TRUE(WaitUntil([&] {
    return !IsRetryable(
        CallUnary(*other_stub, &v1::Gateway::Stub::ListJobs, {}, kCallTimeout).status());
  }));
  absl::Status status;
  ASSERT_TRUE(WaitUntil([&] {
    status = CallUnary(*gateway_, &v1::Gateway::Stub::Ping, {}, kCallTimeout).status();
    return !IsRetryable(status);
  }));
  EXPECT_THAT(status, HasCode(ErrorCode::kPermissionDenied));
  ExpectNewCallsAreRefused();
}

TEST_F(RevocationTest, ADeletionEndsOpenStreamsAndRefusesEveryMethod) {
  ASSERT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  grpc::ClientContext context;
  const auto stream = OpenStream(context, batch_.GetJobId());
  ASSERT_EQ(deployment::DeleteTenant(cluster_.GetClient(), "north"), absl::OkStatus());
  for (v1::StreamJobsResponse response; stream->Read(&response);) response.Clear();
  EXPECT_THAT(FromGrpcStatus(stream->Finish()), HasCode(ErrorCode::kPermissionDenied));
  ExpectNewCallsAreRefused();
}

TEST_F(RevocationTest, AWaitingCallGetsNoResultAfterItsRevocation) {
  SetWorkersDraining(true);
  ASSERT_EQ(tenant_.GetJobs().Submit(batch_.ciphertexts).status(), absl::OkStatus());
  grpc::ClientContext context;
  const auto stream = OpenStream(context, batch_.GetJobId());
  ASSERT_EQ(RevokeCertificate(), absl::OkStatus());
  SetWorkersDraining(false);
  ASSERT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());

  stream->WritesDone();
  for (v1::StreamJobsResponse message; stream->Read(&message);) {
    for (const auto& response : message.responses())
      EXPECT_TRUE(response.get_job().result().empty());
  }
  EXPECT_THAT(FromGrpcStatus(stream->Finish()), HasCode(ErrorCode::kPermissionDenied));
  for (const auto& entry : ListEvents()) EXPECT_NE(entry.event.certificate(), serial_);
}

TEST_F(RevocationTest, MoreCertificatesThanOneCommitHoldsAreRevokedInOneTerm) {
  const uint64_t epoch = cluster_.GetClient().GetShard().value().epoch();
  ASSERT_EQ(RevokeCertificate(metadata::kMaxCommitMutationCount), absl::OkStatus());
  EXPECT_THAT(CallUnary(*gateway_, &v1::Gateway::Stub::ListJobs, {}, kCallTimeout).status(),
              HasCode(ErrorCode::kPermissionDenied));
  EXPECT_EQ(cluster_.GetClient().GetShard().value().epoch(), epoch);
  EXPECT_EQ(std::ranges::count(ListEvents(), v1::AUDIT_ACTION_REVOKE_CERTIFICATE,
                               [](const auto& entry) { return entry.event.action(); }),
            metadata::kMaxCommitMutationCount + 1);
}

}  // namespace
}  // namespace keylease::test
