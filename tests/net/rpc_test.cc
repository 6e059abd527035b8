#include "net/grpc/rpc.h"

#include <gmock/gmock.h>
#include <openssl/crypto.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <cstdlib>
#include <fstream>
#include <future>

#include "base/file_descriptor.h"
#include "base/metrics.h"
#include "base/status.h"
#include "keylease/v1/coordinator.grpc.pb.h"
#include "net/credential_monitor.h"
#include "net/grpc/channel_sockets.h"
#include "net/grpc/unary_call.h"
#include "runtime/revoked_certificates.h"
#include "tests/support/test_authority.h"
#include "tests/support/wait_until.h"

namespace keylease {
namespace {

// Responds to operators with their own name.
class NameService final : public v1::Operator::Service {
  grpc::Status CreateTenant(grpc::ServerContext* context,
                            const v1::CreateTenantRequest* /*request*/,
                            v1::TenantRecord* response) override {
    const absl::StatusOr<Identity> caller = Authorize(*context, {Role::kOperator});
    if (caller.ok()) response->set_name(caller->name);
    return ToGrpcStatus(caller.status());
  }
};

class RpcTest : public testing::Test {
 protected:
  RpcTest() { StartServer({}); }

  void StartServer(const ServerOptions& options) {
    server_ = nullptr;
    address_ = test::PickLoopbackAddress();
    service_ = std::make_unique<NameService>();
    server_ = authority_.IssueContext(Role::kStore, "store-1")
                  .StartServer(address_, {service_.get()}, options)
                  .value();
  }

  absl::StatusOr<v1::TenantRecord> Call(const TlsContext& tls, Role server_role) const {
    return Call(tls.CreateChannel({address_, server_role, "store-1"}));
  }

  static absl::StatusOr<v1::TenantRecord> Call(const std::shared_ptr<grpc::Channel>& channel,
                                               const v1::CreateTenantRequest& request = {}) {
    return CallUnary(*v1::Operator::NewStub(channel), &v1::Operator::Stub::CreateTenant, request,
                     std::chrono::seconds(30));
  }

  test::TestAuthority authority_;
  std::string address_;
  std::unique_ptr<NameService> service_;
  std::unique_ptr<grpc::Server> server_;
};

TEST_F(RpcTest, AChannelConnectsAgainAfterItsSocketIsShutDown) {
  const auto sockets = std::make_shared<ChannelSockets>();
  auto channel = authority_.IssueContext(Role::kOperator, "operator")
                     .CreateChannel({address_, Role::kStore, "store-1"}, {.sockets = sockets});
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(test::WaitUntil([&] { return Call(channel).ok(); }));
    sockets->ShutDownAll();
    ASSERT_TRUE(test::WaitUntil([&] { return channel->GetState(false) != GRPC_CHANNEL_READY; }));
  }
  channel.reset();
  EXPECT_TRUE(test::WaitUntil([&] { return sockets.use_count() == 1; }));
}

TEST(ChannelSocketsTest, SkipsInheritedSocketsAndReusedDescriptors) {
  int descriptors[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors), 0);
  const FileDescriptor recorded(descriptors[0]);
  const FileDescriptor peer(descriptors[1]);
  const FileDescriptor duplicate(dup(recorded.Get()));
  ChannelSockets sockets;
  sockets.AddSocket(recorded.Get());

  const pid_t child_id = fork();
  if (child_id == 0) {
    sockets.ShutDownAll();
    _exit(0);
  }
  ASSERT_EQ(waitpid(child_id, nullptr, 0), child_id);
  EXPECT_EQ(send(peer.Get(), "x", 1, MSG_NOSIGNAL), 1);

  ASSERT_EQ(dup2(peer.Get(), recorded.Get()), recorded.Get());
  sockets.ShutDownAll();
  EXPECT_EQ(send(peer.Get(), "x", 1, MSG_NOSIGNAL), 1);
}

TEST_F(RpcTest, AllowsTheExpectedRole) {
  const auto status = Call(authority_.IssueContext(Role::kOperator, "root"), Role::kStore);
  ASSERT_TRUE(status.ok()) << status.status();
  EXPECT_EQ(status->name(), "root");
}

TEST_F(RpcTest, RefusesATenantNamedLikeARole) {
  const auto status = Call(authority_.IssueContext(Role::kTenant, "operator"), Role::kStore);
  EXPECT_TRUE(HasErrorCode(status.status(), ErrorCode::kPermissionDenied)) << status.status();
}

TEST_F(RpcTest, RefusesAServerOfAnotherRole) {
  const auto status = Call(authority_.IssueContext(Role::kOperator, "root"), Role::kGateway);
  EXPECT_TRUE(HasErrorCode(status.status(), ErrorCode::kUnavailable)) << status.status();
}

TEST_F(RpcTest, RefusesAnotherNodeOfTheRole) {
  const auto status = Call(authority_.IssueContext(Role::kOperator, "root")
                               .CreateChannel({address_, Role::kStore, "store-2"}));
  EXPECT_TRUE(HasErrorCode(status.status(), ErrorCode::kUnavailable)) << status.status();
  EXPECT_THAT(status.status().ToString(), testing::HasSubstr("but reached store store-1"));
}

TEST_F(RpcTest, RefusesACertificateThatExpiresOnAnOpenConnection) {
  const v1::TlsFiles files =
      authority_.IssueFiles(Role::kOperator, "root", std::chrono::seconds(5));
  const auto channel =
      TlsContext::Load(files).value().CreateChannel({address_, Role::kStore, "store-1"});
  absl::Status status = Call(channel).status();
  ASSERT_EQ(status, absl::OkStatus());
  ASSERT_TRUE(test::WaitUntil([&] { return !(status = Call(channel).status()).ok(); }));
  EXPECT_TRUE(HasErrorCode(status, ErrorCode::kPermissionDenied)) << status;
  EXPECT_THAT(status.ToString(), testing::HasSubstr("expired"));
}

TEST_F(RpcTest, RefusesACertificateThatIsRevokedOnAnOpenConnection) {
  const v1::TlsFiles files = authority_.IssueFiles(Role::kOperator, "root");
  const auto channel =
      TlsContext::Load(files).value().CreateChannel({address_, Role::kStore, "store-1"});
  ASSERT_EQ(Call(channel).status(), absl::OkStatus());
  AddRevokedSerials(std::array{ParseSerial(ReadCredentialStatus(files).serial())});
  EXPECT_THAT(Call(channel).status().ToString(), testing::HasSubstr("is revoked"));
}

TEST_F(RpcTest, AClientRefusesARevokedServer) {
  const v1::TlsFiles server_files = authority_.IssueFiles(Role::kStore, "store-1");
  address_ = test::PickLoopbackAddress();
  NameService service;
  const auto server = TlsContext::Load(server_files)->StartServer(address_, {&service}, {}).value();
  const v1::TlsFiles files = authority_.IssueFiles(Role::kOperator, "root");
  const TlsContext tls = TlsContext::Load(files).value();
  ASSERT_EQ(Call(tls, Role::kStore).status(), absl::OkStatus());
  v1::NodeCertificates nodes;
  (*nodes.mutable_nodes())["store-1"].add_revoked_serials(
      ReadCredentialStatus(server_files).serial());
  std::ofstream(GetRevocationListPath(files))
      << IssueRevocationList(CreateAuthority()->GetIdentityPem(), nodes).value();
  EXPECT_TRUE(HasErrorCode(Call(tls, Role::kStore).status(), ErrorCode::kUnavailable));
}

TEST_F(RpcTest, ReportsTheEarliestExpiryOfATenantsCertificates) {
  constexpr uint64_t kTwoDaysMs = 2 * 24 * 60 * 60 * 1000;
  const auto& expiry =
      GetGauge("tenant_certificate_expiry_unix_seconds", "", {{"tenant", "north"}});
  RecordTenantCertificate({Role::kTenant, "north", "1a"}, 5000, /*now_unix_ms=*/0);
  RecordTenantCertificate({Role::kTenant, "north", "1b"}, 9000, /*now_unix_ms=*/0);
  EXPECT_EQ(expiry.Value(), 5);
  RecordTenantCertificate({Role::kTenant, "north", "1b"}, 9000, /*now_unix_ms=*/kTwoDaysMs);
  EXPECT_EQ(expiry.Value(), 9);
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

TEST_F(RpcTest, KeepsItsCredentialsWhileTheirFileIsEmptyAndThenUsesTheNewOnes) {
  const v1::TlsFiles files = authority_.IssueFiles(Role::kOperator, "first");
  const TlsContext tls = TlsContext::Load(files).value();
  const auto get_name = [&] { return Call(tls, Role::kStore).value_or(v1::TenantRecord()).name(); };
  std::filesystem::resize_file(files.identity(), 0);
  // The files are read every 5 s.
  EXPECT_FALSE(test::WaitUntil([&] { return get_name() != "first"; }, std::chrono::seconds(7)));
  std::filesystem::rename(authority_.IssueFiles(Role::kOperator, "second").identity(),
                          files.identity());
  EXPECT_TRUE(test::WaitUntil([&] { return get_name() == "second"; }));
}

TEST_F(RpcTest, RefusesACertificateOfAnotherAuthority) {
  const test::TestAuthority other_authority;
  v1::TlsFiles files = authority_.IssueFiles(Role::kOperator, "root");
  files.set_identity(other_authority.IssueFiles(Role::kOperator, "root").identity());
  const auto status = Call(TlsContext::Load(files).value(), Role::kStore);
  EXPECT_TRUE(HasErrorCode(status.status(), ErrorCode::kUnavailable)) << status.status();
}

TEST_F(RpcTest, ACallAboveTheServersBufferLimitEndsAsUnavailable) {
  StartServer({.max_buffered_bytes = 4 << 20});
  v1::CreateTenantRequest request;
  request.mutable_name()->assign(30 << 20, 'x');
  const absl::Status status = Call(authority_.IssueContext(Role::kOperator, "root")
                                       .CreateChannel({address_, Role::kStore, "store-1"}),
                                   request)
                                  .status();
  EXPECT_TRUE(HasErrorCode(status, ErrorCode::kUnavailable)) << status;
}

TEST_F(RpcTest, ClosesAnIdleConnectionAndServesTheNextCall) {
  StartServer({.idle_timeout = std::chrono::seconds(1)});
  const auto channel = authority_.IssueContext(Role::kOperator, "root")
                           .CreateChannel({address_, Role::kStore, "store-1"});
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(Call(channel).ok());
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
        v1::Operator::NewStub(tls.CreateChannel({test::PickLoopbackAddress(), Role::kStore, ""}));
    grpc::ClientContext context;
    SetTimeout(context, std::chrono::seconds(1));
    const v1::GetShardRequest request;
    v1::GetShardResponse response;
    const auto finished = std::make_shared<std::promise<void>>();
    stub->async()->GetShard(&context, &request, &response,
                            [finished](const grpc::Status& /*status*/) { finished->set_value(); });
    finished->get_future().wait();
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
