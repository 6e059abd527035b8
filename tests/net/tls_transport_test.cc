// Frames, gRPC and HostNode on the production runtime.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <latch>
#include <thread>

#include "base/machine.h"
#include "base/metrics.h"
#include "keylease/v1/coordinator.grpc.pb.h"
#include "net/credential_monitor.h"
#include "net/grpc/adapters.h"
#include "net/node_host.h"
#include "runtime/asio/load_detector.h"
#include "runtime/asio/socket.h"
#include "runtime/blocking.h"
#include "runtime/revoked_certificates.h"
#include "tests/net/echo_server.h"
#include "tests/support/test_authority.h"
#include "tests/support/wait_until.h"

namespace keylease::net {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;

// Serves frames, and a gRPC method that awaits a pool. An empty name makes that method wait.
class EchoNode final : public HostedNode, public v1::Operator::CallbackService {
 public:
  static Task<absl::StatusOr<std::unique_ptr<HostedNode>>> Create(v1::NodeDescription description,
                                                                  Runtime& runtime) {
    co_return std::make_unique<EchoNode>(runtime, description);
  }
  EchoNode(Runtime& runtime, const v1::NodeDescription& description)
      : HostedNode(description),
        runtime_(runtime),
        server_(runtime, runtime.Listen(description.address()).value(),
                MakeEchoOptions(runtime, request_count_)) {}

  void FillStatus(v1::NodeStatus& /*status*/) const override {}
  std::vector<grpc::Service*> GetGrpcServices() override { return {this}; }

 private:
  grpc::ServerUnaryReactor* CreateTenant(grpc::CallbackServerContext* context,
                                         const v1::CreateTenantRequest* request,
                                         v1::TenantRecord* response) override {
    return ServeUnaryCall(*context, {Role::kWorker}, runtime_, calls_,
                          CopyName(*request, *response));
  }
  Task<absl::Status> CopyName(const v1::CreateTenantRequest& request, v1::TenantRecord& response) {
    if (request.name().empty()) co_await WaitUntilCancelled();
    response.set_name(
        co_await RunOnPool(runtime_, Pool::kCompute, [name = request.name()] { return name; }));
    co_return absl::OkStatus();
  }

  Runtime& runtime_;
  int request_count_ = 0;
  TaskGroup calls_;
  Server server_;
};

// The parameter is the server's `io_thread_count`.
class TlsTransportTest : public testing::TestWithParam<size_t> {
 protected:
  TlsTransportTest() {
    config_.mutable_node()->set_name("store-0");
    config_.mutable_node()->set_address(server_.address);
    *config_.mutable_tls() = authority_.IssueFiles(Role::kStore, "store-0");
    node_ =
        HostNode(config_, {.runtime = {.io_thread_count = GetParam()}}, [this](Runtime& runtime) {
          server_runtime_ = &runtime;
          return EchoNode::Create(config_.node(), runtime);
        }).value();
  }

  static Task<absl::Status> EchoOnNewChannel(Runtime& runtime, Endpoint server, size_t size) {
    Channel channel(runtime, std::move(server));
    co_return co_await CheckEcho(channel, "plain", Buffer(std::string(size, 'p')));
  }
  absl::Status CallServer(const Endpoint& server) {
    return RunOnLoop(*runtime_, EchoOnNewChannel(*runtime_, server, 1));
  }
  absl::StatusOr<v1::TenantRecord> CallGrpc(const std::string& name, Duration timeout) {
    v1::CreateTenantRequest request;
    request.set_name(name);
    auto call = caller_.Call<v1::TenantRecord>(request, seconds(60), [&](const auto&... arguments) {
      stub_->async()->CreateTenant(arguments...);
    });
    return RunOnLoop(*runtime_, WithTimeout(*runtime_, timeout, std::move(call)));
  }

  const test::TestAuthority authority_;
  const Endpoint server_{test::PickLoopbackAddress(), Role::kStore, "store-0"};
  v1::NodeConfig config_;
  Runtime* server_runtime_ = nullptr;
  std::unique_ptr<Node> node_;
  const v1::TlsFiles client_files_ = authority_.IssueFiles(Role::kWorker, "worker");
  const std::unique_ptr<AsioRuntime> runtime_ =
      AsioRuntime::Create({TlsCredentials::Load(client_files_).value()});
  const std::unique_ptr<v1::Operator::Stub> stub_ =
      v1::Operator::NewStub(TlsContext::Load(client_files_).value().CreateChannel(server_));
  UnaryCaller caller_{*runtime_};
};

Task<absl::Status> EchoEverySizeOnNewChannel(Runtime& runtime, Endpoint server) {
  Channel channel(runtime, std::move(server));
  co_return co_await EchoEverySize(runtime, channel);
}

size_t CountThreads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

TEST_P(TlsTransportTest, MatchesConcurrentResponsesOfEverySize) {
  EXPECT_EQ(RunOnLoop(*runtime_, EchoEverySizeOnNewChannel(*runtime_, server_)), absl::OkStatus());
}

TEST_P(TlsTransportTest, RefusesAnotherNodeRoleOrAuthority) {
  EXPECT_THAT(CallServer({server_.address, Role::kStore, "store-1"}).ToString(),
              HasSubstr("expected store store-1"));
  EXPECT_THAT(CallServer({server_.address, Role::kWorker, ""}).ToString(),
              HasSubstr("but reached store store-0"));
  const auto foreign_runtime = AsioRuntime::Create(
      {TlsCredentials::Load(test::TestAuthority().IssueFiles(Role::kWorker, "worker")).value()});
  EXPECT_THAT(
      RunOnLoop(*foreign_runtime, EchoOnNewChannel(*foreign_runtime, server_, 1)).ToString(),
      HasSubstr("certificate verify failed"));
}

Task<absl::Status> EchoAcrossRevocation(Runtime& runtime, Endpoint server, v1::TlsFiles revoked) {
  Channel channel(runtime, std::move(server));
  EXPECT_EQ(co_await CheckEcho(channel, "plain", Buffer()), absl::OkStatus());
  AddRevokedSerials(std::array{ParseSerial(ReadCredentialStatus(revoked).serial())});
  co_return co_await CheckEcho(channel, "plain", Buffer());
}

TEST_P(TlsTransportTest, ARevocationEndsAnOpenConnectionAndRefusesNewOnes) {
  EXPECT_FALSE(RunOnLoop(*runtime_, EchoAcrossRevocation(*runtime_, server_, client_files_)).ok());
  EXPECT_FALSE(CallServer(server_).ok());
}

TEST_P(TlsTransportTest, ReportsARefusedConnection) {
  const std::string address = test::PickLoopbackAddress();
  EXPECT_THAT(CallServer({address, Role::kStore, "store-0"}).ToString(), HasSubstr(address));
}

// The client's half-closed socket shows whether the server has computed its part.
TEST_P(TlsTransportTest, StartsNoHandshakeForAClientThatHasLeft) {
  const auto credentials = TlsCredentials::Load(client_files_).value();
  for (const bool is_grpc : {false, true}) {
    std::latch resumed(1);
    server_runtime_->Post([&resumed] { resumed.wait(); });
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
    const FileDescriptor capture(sockets[1]);
    TlsSession session(*credentials, FileDescriptor(sockets[0]), TlsSession::Side::kClient);
    EXPECT_TRUE(session.ContinueHandshake().ok() && session.SendCiphertext().ok());
    std::string bytes(4096, '\0');
    bytes.resize(recv(capture.Get(), bytes.data(), bytes.size(), 0));
    if (is_grpc) bytes.erase(0, kPreface.size());

    const FileDescriptor client = StartConnecting(server_.address).value();
    fcntl(client.Get(), F_SETFL, 0);
    EXPECT_EQ(send(client.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
    shutdown(client.Get(), SHUT_WR);
    EXPECT_TRUE(test::WaitUntil([&] {
      int unacknowledged_count = 0;
      return ioctl(client.Get(), TIOCOUTQ, &unacknowledged_count) == 0 && unacknowledged_count == 0;
    }));
    resumed.count_down();
    EXPECT_LE(recv(client.Get(), bytes.data(), bytes.size(), 0), 0) << "is_grpc=" << is_grpc;
    CallOnLoop(*server_runtime_, [] {});
  }
}

TEST_P(TlsTransportTest, ThreadCountDoesNotDependOnConnections) {
  ASSERT_EQ(CallServer(server_), absl::OkStatus());
  const size_t thread_count = CountThreads();
  std::list<Channel> channels;
  for (int index = 0; index < 100; ++index) {
    Channel& channel = channels.emplace_back(*runtime_, server_);
    EXPECT_TRUE(RunOnLoop(*runtime_, channel.Call({"request"})).ok());
  }
  // gRPC may still be starting a few threads of its own.
  EXPECT_LT(CountThreads(), thread_count + 50);
  CallOnLoop(*runtime_, [&] { channels.clear(); });
}

TEST_P(TlsTransportTest, GrpcHandlerAwaitsAPoolAndIsCancelledWithItsCall) {
  EXPECT_EQ(CallGrpc("name", seconds(60)).value().name(), "name");
  EXPECT_TRUE(HasErrorCode(CallGrpc("", std::chrono::milliseconds(50)).status(),
                           ErrorCode::kDeadlineExceeded));
  // These timeouts expire at different points of the handler.
  for (int index = 0; index < 300; ++index) {
    CallGrpc("name", std::chrono::microseconds(5 * index)).IgnoreError();
  }
  // Returns only if every handler has ended.
  node_ = nullptr;
}

TEST_P(TlsTransportTest, AcceptsAgainAfterTheDescriptorLimitWasReached) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "the sanitizer opens a pipe to check a virtual call, and fails without one";
#endif
  auto& failure_count =
      GetCounter("accept_failures_total", "Failed attempts to accept a connection");
  const double initial_count = failure_count.Value();
  std::latch is_limited(1);
  server_runtime_->Post([&] { is_limited.wait(); });
  const FileDescriptor socket = StartConnecting(server_.address).value();
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit no_descriptors{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &no_descriptors);
  is_limited.count_down();
  const bool has_failed = test::WaitUntil([&] { return failure_count.Value() > initial_count; });
  setrlimit(RLIMIT_NOFILE, &limit);
  ASSERT_TRUE(has_failed);
  EXPECT_TRUE(CallGrpc("name", seconds(60)).ok());
}

TEST_P(TlsTransportTest, ReportsABlockedLoop) {
  std::latch is_checked(1);
  server_runtime_->Post([&] { is_checked.wait(); });
  v1::NodeStatus status;
  node_->FillStatus(status);
  is_checked.count_down();
  EXPECT_FALSE(status.serving());
  EXPECT_THAT(status.detail(), HasSubstr("event loop"));
  node_->FillStatus(status);
  EXPECT_TRUE(status.serving());
}

INSTANTIATE_TEST_SUITE_P(IoThreads, TlsTransportTest, testing::Values(0, 2));

Task<void> WriteAndClose(std::unique_ptr<Stream> stream, std::string_view text) {
  EXPECT_EQ(co_await stream->Write({&text, 1}), absl::OkStatus());
}

TEST(OffloadedStreamTest, ClosesOnItsIoLoopInTheLastIterationOfItsOwner) {
  const test::TestAuthority authority;
  const auto credentials = TlsCredentials::Load(authority.IssueFiles(Role::kStore, "node")).value();
  const std::string address = test::PickLoopbackAddress();
  const auto client = AsioRuntime::Create({credentials});
  auto server = AsioRuntime::Create({.credentials = credentials, .io_thread_count = 1});
  auto listener = CallOnLoop(*server, [&] { return server->Listen(address).value(); });
  auto client_stream = RunOnLoop(*client, client->Connect(address)).value();
  auto server_stream = RunOnLoop(*server, listener->Accept()).value();
  EXPECT_TRUE(RunOnLoop(*client, client_stream->Authenticate()).ok());
  EXPECT_TRUE(RunOnLoop(*server, server_stream->Authenticate()).ok());

  server->Post([&] {
    // Lets the runtime's destructor post the stop first. The test passes in either order.
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    listener = nullptr;
    TaskGroup().Spawn(WriteAndClose(std::move(server_stream), "last"));
  });
  server = nullptr;

  std::string text(4, '\0');
  EXPECT_EQ(RunOnLoop(*client, client_stream->Read(text)), absl::OkStatus());
  EXPECT_EQ(text, "last");
  CallOnLoop(*client, [&] { client_stream = nullptr; });
}

TEST(OffloadedStreamTest, ALoadedLoopKeepsServingAndStops) {
  constexpr std::chrono::milliseconds kInterval{20};
  const test::TestAuthority authority;
  const auto credentials = TlsCredentials::Load(authority.IssueFiles(Role::kStore, "node")).value();
  const std::string address = test::PickLoopbackAddress();
  const auto client = AsioRuntime::Create({credentials});
  const auto server = AsioRuntime::Create(
      {.credentials = credentials, .io_thread_count = 1, .loaded_wake_up_interval = kInterval});
  auto listener = CallOnLoop(*server, [&] { return server->Listen(address).value(); });
  auto client_stream = RunOnLoop(*client, client->Connect(address)).value();
  auto server_stream = RunOnLoop(*server, listener->Accept()).value();
  EXPECT_TRUE(RunOnLoop(*client, client_stream->Authenticate()).ok());
  EXPECT_TRUE(RunOnLoop(*server, server_stream->Authenticate()).ok());

  const TimePoint end_time = server->GetTime() + 3 * LoadDetector::kSampleInterval;
  for (std::string byte = "b"; server->GetTime() < end_time;) {
    const std::string_view piece = byte;
    ASSERT_EQ(RunOnLoop(*client, client_stream->Write({&piece, 1})), absl::OkStatus());
    ASSERT_EQ(RunOnLoop(*server, server_stream->Read(byte)), absl::OkStatus());
    ASSERT_EQ(byte, "b");
    CallOnLoop(*server, [&] {
      for (const Duration end = GetThreadCpuTime() + kInterval; GetThreadCpuTime() < end;) {
      }
    });
  }
  CallOnLoop(*client, [&] { client_stream = nullptr; });
  CallOnLoop(*server, [&] {
    server_stream = nullptr;
    listener = nullptr;
  });
}

// The receiver cannot tell when keys change, so this looks at the ciphertext's size.
TEST(TlsSessionTest, UpdatesItsKeyAndStaysReadable) {
  const test::TestAuthority authority;
  const auto credentials = TlsCredentials::Load(authority.IssueFiles(Role::kStore, "node")).value();
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  TlsSession client(*credentials, FileDescriptor(sockets[0]), TlsSession::Side::kClient, 3);
  TlsSession server(*credentials, FileDescriptor(sockets[1]), TlsSession::Side::kServer);
  std::array<char, 4096> bytes{};
  ASSERT_TRUE(client.SendCiphertext().ok());
  ASSERT_EQ(recv(sockets[1], bytes.data(), bytes.size(), 0), kPreface.size());
  for (int round = 0; round < 3; ++round) {
    for (TlsSession* session : {&client, &server}) {
      ASSERT_TRUE(session->ReceiveCiphertext().ok() && session->ContinueHandshake().ok() &&
                  session->SendCiphertext().ok());
    }
  }
  std::vector<ssize_t> sizes;
  for (int index = 0; index < 7; ++index) {
    ASSERT_TRUE(client.Encrypt("record").ok() && client.SendCiphertext().ok());
    sizes.push_back(recv(sockets[1], bytes.data(), bytes.size(), MSG_PEEK));
    ASSERT_TRUE(server.ReceiveCiphertext().ok());
    EXPECT_EQ(std::string_view(bytes.data(), server.Decrypt(bytes).value()), "record");
  }
  // A record has 22 bytes more than its content, and a KeyUpdate has 5 bytes of content.
  EXPECT_THAT(sizes, testing::ElementsAre(28, 28, 28, 55, 28, 28, 55));
}

}  // namespace
}  // namespace keylease::net
