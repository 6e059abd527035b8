#include "net/grpc/rpc.h"

#include <gmock/gmock.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <fstream>

#include "base/status.h"
#include "keylease/v1/node.grpc.pb.h"
#include "net/node.h"
#include "runtime/await.h"
#include "tests/support/test_authority.h"
#include "tests/support/wait_until.h"

namespace keylease {
namespace {

class ServingNode : public Node {
 public:
  void FillStatus(v1::NodeStatus& status) const override { status.set_serving(true); }
};

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    config_.mutable_node()->set_name("store-1");
    config_.mutable_node()->set_address(test::PickLoopbackAddress());
    server_ =
        NodeServer::Start(config_, authority_.IssueContext(Role::kStore, "store-1"), node_, {})
            .value();
  }

  absl::StatusOr<v1::NodeStatus> GetStatus(const TlsContext& tls, Role server_role) const {
    return GetStatus(tls.CreateChannel({config_.node().address(), server_role, "store-1"}));
  }

  static absl::StatusOr<v1::NodeStatus> GetStatus(const std::shared_ptr<grpc::Channel>& channel) {
    grpc::ClientContext context;
    SetTimeout(context, std::chrono::seconds(30));
    v1::NodeStatus status;
    KL_RETURN_IF_ERROR(
        FromGrpcStatus(v1::NodeService::NewStub(channel)->GetNodeStatus(&context, {}, &status)));
    return status;
  }

  test::TestAuthority authority_;
  v1::NodeConfig config_;
  ServingNode node_;
  std::unique_ptr<NodeServer> server_;
};

TEST_F(RpcTest, AllowsTheExpectedRole) {
  const auto status = GetStatus(authority_.IssueContext(Role::kOperator, "root"), Role::kStore);
  ASSERT_TRUE(status.ok()) << status.status();
  EXPECT_EQ(status->name(), "store-1");
  EXPECT_TRUE(status->serving());
}

TEST_F(RpcTest, RefusesATenantNamedLikeARole) {
  const auto status = GetStatus(authority_.IssueContext(Role::kTenant, "operator"), Role::kStore);
  EXPECT_TRUE(HasErrorCode(status.status(), ErrorCode::kPermissionDenied)) << status.status();
}

TEST_F(RpcTest, RefusesAServerOfAnotherRole) {
  const auto status = GetStatus(authority_.IssueContext(Role::kOperator, "root"), Role::kGateway);
  EXPECT_TRUE(HasErrorCode(status.status(), ErrorCode::kUnavailable)) << status.status();
}

TEST_F(RpcTest, RefusesAnotherNodeOfTheRole) {
  const auto status =
      GetStatus(authority_.IssueContext(Role::kOperator, "root")
                    .CreateChannel({config_.node().address(), Role::kStore, "store-2"}));
  EXPECT_TRUE(HasErrorCode(status.status(), ErrorCode::kUnavailable)) << status.status();
  EXPECT_THAT(status.status().ToString(), testing::HasSubstr("but reached store store-1"));
}

TEST_F(RpcTest, RefusesACertificateThatExpiresOnAnOpenConnection) {
  const v1::TlsFiles files =
      authority_.IssueFiles(Role::kOperator, "root", std::chrono::seconds(5));
  const auto channel = TlsContext::Load(files).value().CreateChannel(
      {config_.node().address(), Role::kStore, "store-1"});
  absl::Status status = GetStatus(channel).status();
  ASSERT_EQ(status, absl::OkStatus());
  ASSERT_TRUE(test::WaitUntil([&] { return !(status = GetStatus(channel).status()).ok(); }));
  EXPECT_TRUE(HasErrorCode(status, ErrorCode::kPermissionDenied)) << status;
  EXPECT_THAT(status.ToString(), testing::HasSubstr("expired"));
}

TEST_F(RpcTest, NamesAnInvalidTlsFile) {
  for (const std::string content : {"", "not PEM"}) {
    for (const bool is_identity : {true, false}) {
      const v1::TlsFiles files = authority_.IssueFiles(Role::kOperator, "root");
      const std::string& path = is_identity ? files.identity() : files.authority_certificate();
      std::ofstream(path) << content;
      EXPECT_THAT(TlsContext::Load(files).status().ToString(), testing::HasSubstr(path));
    }
  }
}

TEST_F(RpcTest, RefusesACertificateOfAnotherAuthority) {
  const test::TestAuthority other_authority;
  v1::TlsFiles files = authority_.IssueFiles(Role::kOperator, "root");
  files.set_identity(other_authority.IssueFiles(Role::kOperator, "root").identity());
  const auto status = GetStatus(TlsContext::Load(files).value(), Role::kStore);
  EXPECT_TRUE(HasErrorCode(status.status(), ErrorCode::kUnavailable)) << status.status();
}

TEST_F(RpcTest, ClosesAnIdleConnectionAndServesTheNextCall) {
  server_.reset();
  server_ = NodeServer::Start(config_, authority_.IssueContext(Role::kStore, "store-1"), node_, {},
                              {.idle_timeout = std::chrono::seconds(1)})
                .value();
  const auto channel = authority_.IssueContext(Role::kOperator, "root")
                           .CreateChannel(config_.node().address(), Role::kStore);
  for (int round = 0; round < 2; ++round) {
    grpc::ClientContext context;
    v1::NodeStatus status;
    ASSERT_TRUE(v1::NodeService::NewStub(channel)->GetNodeStatus(&context, {}, &status).ok());
    EXPECT_TRUE(test::WaitUntil([&] { return channel->GetState(false) == GRPC_CHANNEL_IDLE; }));
  }
}

bool HasCallbackThread() {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(thread.path() / "comm") >> name;
    if (name == "nexting_thread") return true;
  }
  return false;
}

// gRPC aborts at random if it frees the queue in a callback, so this checks that it never frees it.
TEST(CallbackQueueTest, OutlivesTheLastChannel) {
  const test::TestAuthority authority;
  const TlsContext tls = authority.IssueContext(Role::kOperator, "root");
  {
    const auto stub =
        v1::NodeService::NewStub(tls.CreateChannel(test::PickLoopbackAddress(), Role::kStore));
    grpc::ClientContext context;
    SetTimeout(context, std::chrono::seconds(1));
    const v1::GetNodeStatusRequest request;
    v1::NodeStatus response;
    AwaitResult<grpc::Status>([&](const auto& done) {
      stub->async()->GetNodeStatus(&context, &request, &response, done);
    });
  }
  EXPECT_TRUE(HasCallbackThread());
}

// Exit handlers run in reverse order, so this one follows any that OpenSSL registers later.
[[noreturn]] void ExitWithOpenSslState() {
  std::atexit([] { std::_Exit(OPENSSL_init_crypto(0, nullptr) == 1 ? 0 : 1); });
  test::TestAuthority().IssueContext(Role::kOperator, "root");
  std::exit(2);
}

// A crash needs a gRPC thread that is busy at that moment, so this checks the cause.
TEST(ProcessExitDeathTest, OpenSslStaysInitializedForTheThreadsOfGrpc) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(ExitWithOpenSslState(), testing::ExitedWithCode(0), "");
}

TEST(GrpcStatusTest, KeepsCodeMessageAndRetryHint) {
  const absl::Status status =
      MakeError(ErrorCode::kOverloaded, "queue is full", std::chrono::milliseconds(250));
  EXPECT_EQ(FromGrpcStatus(ToGrpcStatus(status)), status);
  EXPECT_EQ(GetRetryAfter(FromErrorProto(ToErrorProto(status))).count(), 250);
}

}  // namespace
}  // namespace keylease
