// The bounds on the connection attempts and the uploads of a process.
#include <grpcpp/generic/async_generic_service.h>
#include <gtest/gtest.h>

#include <atomic>
#include <list>
#include <map>

#include "client/connection/gateway_pool.h"
#include "runtime/asio/socket.h"
#include "tests/client/test_support.h"
#include "tests/support/test_authority.h"
#include "tests/support/wait_until.h"

namespace keylease::client {
namespace {

using namespace std::chrono_literals;

// Responds to every call with an empty message. It reads no upload until ReadUploads.
class HoldingGateway final : public grpc::Service, public grpc::CallbackGenericService {
 public:
  HoldingGateway(const TlsContext& tls, const std::string& address)
      : server_(tls.StartServer(address, {this}, {.keepalive_timeout = kTenantKeepaliveTimeout})
                    .value()) {}
  ~HoldingGateway() override {
    ReadUploads();
    StopServer(*server_);
  }

  size_t GetUploadCount() const { return upload_count_; }
  // By the client's address and port.
  std::map<std::string, size_t> GetUploadCountsByPeer() {
    const std::lock_guard lock(mutex_);
    return upload_counts_by_peer_;
  }
  void ReadUploads() {
    std::unique_lock lock(mutex_);
    is_reading_ = true;
    const std::vector<Reactor*> reactors = std::exchange(held_reactors_, {});
    lock.unlock();
    for (Reactor* reactor : reactors) reactor->ReadRequest();
  }

 private:
  class Reactor final : public grpc::ServerGenericBidiReactor {
   public:
    void ReadRequest() { StartRead(&request_); }
    void OnReadDone(bool /*is_ok*/) override {
      StartWriteAndFinish(&response_, {}, grpc::Status::OK);
    }
    void OnDone() override { delete this; }

   private:
    grpc::ByteBuffer request_;
    const grpc::ByteBuffer response_{nullptr, 0};
  };

  grpc::ServerGenericBidiReactor* CreateReactor(
      grpc::GenericCallbackServerContext* context) override {
    auto* const reactor = new Reactor;
    const bool is_upload = context->method().ends_with("/UploadJobPart");
    const std::lock_guard lock(mutex_);
    if (is_upload) ++upload_counts_by_peer_[context->peer()];
    upload_count_ += is_upload ? 1 : 0;
    is_upload && !is_reading_ ? held_reactors_.push_back(reactor) : reactor->ReadRequest();
    return reactor;
  }

  std::atomic<size_t> upload_count_ = 0;
  std::mutex mutex_;
  bool is_reading_ = false;
  std::map<std::string, size_t> upload_counts_by_peer_;
  std::vector<Reactor*> held_reactors_;
  const std::unique_ptr<grpc::Server> server_;
};

class ConnectionLimitsTest : public testing::Test {
 protected:
  std::unique_ptr<GatewayPool> CreatePool(
      std::chrono::milliseconds unavailable_timeout = 5min) const {
    return GatewayPool::Create(tenant_files_, {{address_}}, {unavailable_timeout}).value();
  }

  static auto StartUploads(GatewayPool& pool, size_t count, size_t byte_count = 32 << 20) {
    v1::UploadJobPartRequest request;
    request.set_payload(std::string(byte_count, 'x'));
    std::vector<std::future<absl::StatusOr<v1::UploadJobPartResponse>>> responses(count);
    for (auto& response : responses) {
      response = pool.StartCall(&GatewayPool::Calls::UploadJobPart, request);
    }
    return responses;
  }

  const test::TestAuthority authority_{};
  const TlsContext gateway_tls_ = authority_.IssueContext(Role::kGateway, "gateway");
  const v1::TlsFiles tenant_files_ = authority_.IssueFiles(Role::kTenant, "tenant");
  const std::string address_ = test::PickLoopbackAddress();
};

TEST_F(ConnectionLimitsTest, ManyClientsStartFewHandshakesAndAllRecover) {
  std::list<std::unique_ptr<GatewayPool>> pools(150);
  for (auto& pool : pools) pool = CreatePool();
  std::vector<std::future<absl::StatusOr<v1::PingResponse>>> responses;
  {
    const FileDescriptor silent_listener = ListenOnAddress(address_).value();
    const auto start_time = std::chrono::steady_clock::now();
    for (auto& pool : pools) {
      responses.push_back(pool->StartCall(&GatewayPool::Calls::Ping, v1::PingRequest()));
    }
    std::list<FileDescriptor> sockets;
    ASSERT_TRUE(test::WaitUntil([&] {
      for (int socket = 0; (socket = accept(silent_listener.Get(), nullptr, nullptr)) >= 0;) {
        sockets.emplace_back(socket);
      }
      return !sockets.empty() && std::chrono::steady_clock::now() > start_time + 3s;
    }));
    const size_t period_count = 1 + (std::chrono::steady_clock::now() - start_time) / 1s;
    EXPECT_LE(sockets.size(), 16 * period_count);
  }
  const HoldingGateway gateway(gateway_tls_, address_);
  for (auto& response : responses) EXPECT_THAT(response.get(), IsOk());
}

TEST_F(ConnectionLimitsTest, AttemptsThroughAHungProxyDoNotBlockADirectClient) {
  const HoldingGateway gateway(gateway_tls_, address_);
  const std::string proxy_address = test::PickLoopbackAddress();
  const FileDescriptor silent_listener = ListenOnAddress(proxy_address).value();
  std::list<std::unique_ptr<GatewayPool>> pools(150);
  std::vector<std::future<absl::StatusOr<v1::PingResponse>>> responses;
  for (auto& pool : pools) {
    pool =
        GatewayPool::Create(tenant_files_, {{address_, "http://" + proxy_address}}, {5min}).value();
    responses.push_back(pool->StartCall(&GatewayPool::Calls::Ping, v1::PingRequest()));
  }
  for (int index = 0; index < 5; ++index) {
    EXPECT_THAT(CreatePool(15s)->Call(&GatewayPool::Calls::Ping, v1::PingRequest()), IsOk());
  }
  for (auto& pool : pools) pool->Shutdown();
}

TEST_F(ConnectionLimitsTest, UploadsWaitWhileEarlierOnesAreUnsent) {
  constexpr size_t kUploadCount = 12;
  HoldingGateway gateway(gateway_tls_, address_);
  const auto pool = CreatePool();
  auto responses = StartUploads(*pool, kUploadCount);
  ASSERT_TRUE(test::WaitUntil([&] { return gateway.GetUploadCount() >= 2; }));
  // A small call does not wait.
  EXPECT_THAT(pool->Call(&GatewayPool::Calls::Ping, v1::PingRequest()), IsOk());
  EXPECT_FALSE(test::WaitUntil([&] { return gateway.GetUploadCount() >= kUploadCount; }, 2s));
  gateway.ReadUploads();
  for (auto& response : responses) EXPECT_THAT(response.get(), IsOk());
}

TEST_F(ConnectionLimitsTest, ASmallJobOvertakesTheLargerUploadsThatWait) {
  constexpr size_t kUploadCount = 12;
  HoldingGateway gateway(gateway_tls_, address_);
  const auto pool = CreatePool();
  auto responses = StartUploads(*pool, kUploadCount);
  v1::SubmitJobRequest request;
  request.set_payload(std::string(1'600'000, 'x'));
  EXPECT_THAT(pool->Call(&GatewayPool::Calls::SubmitJob, request), IsOk());
  EXPECT_LT(gateway.GetUploadCount(), kUploadCount);
  gateway.ReadUploads();
  for (auto& response : responses) EXPECT_THAT(response.get(), IsOk());
}

TEST_F(ConnectionLimitsTest, LargeUploadsLeaveOneConnectionToOtherRequests) {
  HoldingGateway gateway(gateway_tls_, address_);
  const auto pool = CreatePool();
  auto responses = StartUploads(*pool, 8, 11 << 20);
  ASSERT_TRUE(test::WaitUntil([&] { return gateway.GetUploadCount() >= responses.size(); }));
  // The first upload found no backlog.
  EXPECT_THAT(gateway.GetUploadCountsByPeer(), testing::Contains(testing::Pair(testing::_, 1)));
  gateway.ReadUploads();
  for (auto& response : responses) EXPECT_THAT(response.get(), IsOk());
}

TEST(UploadQueueTest, FlowsShareTheLinkByBytesAndKeepTheirOrder) {
  UploadQueue<std::string> queue;
  for (const char* name : {"A", "B"}) queue.Add(name, "plan", 7);
  for (const char* name : {"1", "2", "3", "4", "5"}) queue.Add(name, "plan", 2);
  queue.Add("x", "other plan", 3);
  queue.AddFirst("r");
  std::string order;
  while (!queue.IsEmpty()) {
    queue.PutBack(queue.TakeFirst());
    const auto entry = queue.TakeFirst();
    queue.RecordStart(entry);
    order += entry.mapped();
    // A flow gets no credit for the time in which it was idle.
    if (entry.mapped() == "A") queue.Add("y", "other plan", 2);
  }
  EXPECT_EQ(order, "r1x23A4y5B");
}

TEST_F(ConnectionLimitsTest, StalledUploadsDoNotBlockLaterOnes) {
  HoldingGateway gateway(gateway_tls_, address_);
  const auto pool = CreatePool();
  auto responses = StartUploads(*pool, 5);
  EXPECT_TRUE(test::WaitUntil([&] { return gateway.GetUploadCount() >= responses.size(); }));
  gateway.ReadUploads();
  for (auto& response : responses) EXPECT_THAT(response.get(), IsOk());
}

TEST_F(ConnectionLimitsTest, WaitingUploadsEndWithAnOutageOrAShutdown) {
  const FileDescriptor silent_listener = ListenOnAddress(address_).value();
  const auto pool = CreatePool(/*unavailable_timeout=*/0ms);
  for (auto& response : StartUploads(*pool, 6)) {
    EXPECT_TRUE(HasErrorCode(response.get().status(), ErrorCode::kUnavailable));
  }
  const auto closed_pool = CreatePool();
  auto responses = StartUploads(*closed_pool, 6);
  closed_pool->Shutdown();
  for (auto& response : responses) {
    EXPECT_TRUE(HasErrorCode(response.get().status(), ErrorCode::kCancelled));
  }
}

}  // namespace
}  // namespace keylease::client
