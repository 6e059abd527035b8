// The deadline that a gateway receives with one attempt of a unary call.
#include <gtest/gtest.h>

#include <atomic>

#include "client/connection/gateway_pool.h"
#include "tests/client/test_support.h"
#include "tests/support/test_authority.h"

namespace keylease::client {
namespace {

using std::chrono::seconds;

class TimeoutRecordingGateway final : public v1::Gateway::Service {
 public:
  explicit TimeoutRecordingGateway(const TlsContext& tls)
      : server_(tls.StartServer(address_, {this}, {.keepalive_timeout = kTenantKeepaliveTimeout})
                    .value()) {}
  ~TimeoutRecordingGateway() override { StopServer(*server_); }

  const std::string& GetAddress() const { return address_; }
  seconds GetLastTimeout() const { return last_timeout_; }

  grpc::Status Ping(grpc::ServerContext* /*context*/, const v1::PingRequest* /*request*/,
                    v1::PingResponse* /*response*/) override {
    return grpc::Status::OK;
  }

  grpc::Status UploadJobPart(grpc::ServerContext* context,
                             const v1::UploadJobPartRequest* /*request*/,
                             v1::UploadJobPartResponse* /*response*/) override {
    last_timeout_ =
        std::chrono::duration_cast<seconds>(context->deadline() - std::chrono::system_clock::now());
    return grpc::Status::OK;
  }

 private:
  std::atomic<seconds> last_timeout_{};
  const std::string address_ = test::PickLoopbackAddress();
  const std::unique_ptr<grpc::Server> server_;
};

TEST(AttemptTimeoutTest, CoversTheTransferOfTheRequestOnTheSlowestLink) {
  // A gateway waits for a connection of 8 kB/s, which four parts share.
  constexpr size_t kBytesPerSecond = 2000;
  constexpr size_t kPartBytes = 3'000'000;
  const test::TestAuthority authority{};
  TimeoutRecordingGateway gateway(authority.IssueContext(Role::kGateway, "gateway"));
  const auto pool = GatewayPool::Create(authority.IssueFiles(Role::kTenant, "tenant"),
                                        {{gateway.GetAddress()}}, {})
                        .value();
  v1::UploadJobPartRequest request;
  request.set_payload(std::string(kPartBytes, 'x'));
  ASSERT_THAT(pool->Call(&GatewayPool::Calls::UploadJobPart, request), IsOk());
  EXPECT_GT(gateway.GetLastTimeout().count(), kPartBytes / kBytesPerSecond);
}

}  // namespace
}  // namespace keylease::client
