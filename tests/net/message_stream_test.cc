#include "net/grpc/message_stream.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/status.h"
#include "keylease/v1/coordinator.grpc.pb.h"
#include "tests/support/test_authority.h"

namespace keylease {
namespace {

using GatewayStream = ClientStream<v1::CoordinatorToGateway, v1::GatewayToCoordinator>;

// Answers each request with an empty response of its identifier.
class EchoService final : public v1::Coordinator::CallbackService {
  using Stream = ServerStream<v1::GatewayToCoordinator, v1::CoordinatorToGateway>;

  Stream::Reactor* AttachGateway(grpc::CallbackServerContext* context) override {
    return Stream::Accept(context, [](const std::shared_ptr<Stream>& stream) {
      const auto echo = [stream](const v1::GatewayToCoordinator& incoming) {
        stream->Send([&](v1::CoordinatorToGateway& outgoing) {
          for (const auto& request : incoming.requests()) {
            outgoing.add_responses()->set_id(request.id());
          }
        });
      };
      return Stream::Handlers{echo, [](const absl::Status& /*status*/) {}};
    });
  }
};

class MessageStreamTest : public testing::Test {
 protected:
  ~MessageStreamTest() override { StopServer(*server_); }

  // Sends `request_count` requests of 1 MiB at once, and then an empty one. Returns when all are
  // answered or the stream has ended.
  absl::Status SendBurst(const ServerOptions& options, size_t request_count) {
    const std::string address = test::PickLoopbackAddress();
    server_ = authority_.IssueContext(Role::kCoordinator, "coordinator")
                  .StartServer(address, {&service_}, options)
                  .value();
    const auto stub = v1::Coordinator::NewStub(authority_.IssueContext(Role::kGateway, "gateway")
                                                   .CreateChannel(address, Role::kCoordinator));
    absl::Status status;
    std::shared_ptr<GatewayStream> stream;
    const auto on_message = [&](const v1::CoordinatorToGateway& message) {
      for (const auto& response : message.responses()) answered_ids_.push_back(response.id());
      if (answered_ids_.size() > request_count) stream->Close();
    };
    stream = GatewayStream::Open(
        [&](auto* context, auto* reactor) { stub->async()->AttachGateway(context, reactor); },
        {on_message, [&](const absl::Status& end_status) { status = end_status; }});
    stream->Send([&](v1::GatewayToCoordinator& message) {
      for (size_t id = 0; id < request_count; ++id) {
        v1::TenantRequest& request = *message.add_requests();
        request.set_id(id);
        request.mutable_tenant()->resize(1 << 20, 'x');
      }
    });
    stream->Send([&](auto& message) { message.add_requests()->set_id(request_count); });
    stream->WaitUntilClosed();
    return answered_ids_.size() > request_count ? absl::OkStatus() : status;
  }

  const test::TestAuthority authority_{};
  EchoService service_;
  std::unique_ptr<grpc::Server> server_;
  std::vector<uint64_t> answered_ids_;
};

TEST_F(MessageStreamTest, ABurstAboveTheMessageLimitArrivesInOrder) {
  constexpr size_t kRequestCount = (kMaxMessageBytes >> 20) + 8;
  ASSERT_EQ(SendBurst({}, kRequestCount), absl::OkStatus());
  std::vector<uint64_t> expected_ids(kRequestCount + 1);
  std::iota(expected_ids.begin(), expected_ids.end(), 0);
  EXPECT_EQ(answered_ids_, expected_ids);
}

TEST_F(MessageStreamTest, ACallAboveTheServersBufferLimitEndsAsUnavailable) {
  const absl::Status status = SendBurst({.max_buffered_bytes = 4 << 20}, 30);
  EXPECT_TRUE(HasErrorCode(status, ErrorCode::kUnavailable)) << status;
}

}  // namespace
}  // namespace keylease
