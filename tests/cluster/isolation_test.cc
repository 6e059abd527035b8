// A tenant reaches only its own jobs, circuits and keys, and only through a gateway.
#include <gtest/gtest.h>

#include "deployment/authority/tenants.h"
#include "keylease/v1/coordinator.grpc.pb.h"
#include "net/frames/message_stream.h"
#include "net/node.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

class IsolationTest : public testing::Test {
 protected:
  TestCluster cluster_;
  TestTenant owner_{cluster_, "north"};
  const TestBatch batch_ = owner_.EncryptRecords(2);
};

TEST_F(IsolationTest, AnotherTenantReachesNothing) {
  ASSERT_EQ(owner_.SubmitAndVerify(batch_), absl::OkStatus());
  const auto other = client::Client::Open(cluster_.CreateTenant("south")).value();
  const auto is_not_found = HasCode(ErrorCode::kNotFound);
  EXPECT_THAT(other->GetJobService().GetStatus(batch_.GetJobId()).status(), is_not_found);
  EXPECT_THAT(other->GetJobService().Cancel(batch_.GetJobId()).status(), is_not_found);
  EXPECT_THAT(other->GetJobService().Delete({batch_.GetJobId()}), is_not_found);
  EXPECT_THAT(other->GetCircuit("risk").status(), is_not_found);
  EXPECT_THAT(other->GetJobPlan(batch_.ciphertexts.GetHeader()).status(), is_not_found);
  EXPECT_THAT(other->GetJobService().List().value(), testing::IsEmpty());
  EXPECT_THAT(other->GetJobService().Submit(batch_.CopyWithNewJobId().ciphertexts).status(),
              HasCode(ErrorCode::kPermissionDenied));
  EXPECT_EQ(owner_.VerifyResult(batch_), absl::OkStatus());
}

// Returns the error that ends the stream. The coordinator must not send a message on it.
Task<absl::Status> AttachToCoordinator(Runtime& runtime, Endpoint coordinator) {
  net::MessageStream<v1::CoordinatorToGateway, v1::GatewayToCoordinator> stream(
      runtime, (co_await net::Connect(runtime, coordinator)).value());
  co_return co_await stream.Run([&](const auto& /*message*/) {
    stream.Close(MakeError(ErrorCode::kInternal, "the coordinator sent a message"));
  });
}

TEST_F(IsolationTest, ATenantCannotCallTheCoordinator) {
  v1::TlsFiles files;
  files.set_authority_certificate(cluster_.GetScratchDirectory() / "authority.pem");
  files.set_identity(cluster_.GetScratchDirectory() / "tenant.pem");
  ASSERT_TRUE(cluster_.GetDirectory().IssueIdentity({Role::kTenant, "north"}, files).ok());
  const Endpoint coordinator = GetEndpoint(
      cluster_.GetDirectory().FindNode(cluster_.WaitForLeader(Role::kCoordinator)).value());
  const auto channel = TlsContext::Load(files).value().CreateChannel(coordinator);

  grpc::ClientContext operator_call;
  v1::GetShardResponse shard;
  EXPECT_THAT(FromGrpcStatus(v1::Operator::NewStub(channel)->GetShard(&operator_call, {}, &shard)),
              HasCode(ErrorCode::kPermissionDenied));
  const auto runtime = AsioRuntime::Create({TlsCredentials::Load(files).value()});
  EXPECT_THAT(RunOnLoop(*runtime, AttachToCoordinator(*runtime, coordinator)),
              HasCode(ErrorCode::kUnavailable));
}

TEST_F(IsolationTest, ARevokedCertificateStopsWorkingOnItsOpenConnection) {
  ASSERT_EQ(owner_.SubmitAndVerify(batch_), absl::OkStatus());
  ASSERT_TRUE(deployment::RevokeTenantCertificates(cluster_.GetClient(), "north", {}).ok());
  const auto is_denied = HasCode(ErrorCode::kPermissionDenied);
  EXPECT_THAT(owner_.VerifyResult(batch_), is_denied);
  EXPECT_THAT(owner_.SubmitAndVerify(batch_.CopyWithNewJobId()), is_denied);
  EXPECT_THAT(owner_.GenerateKeys(), is_denied);
}

}  // namespace
}  // namespace keylease::test
