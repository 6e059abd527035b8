#include "bench/store/benchmarks.h"
#include "keylease/v1/gateway.grpc.pb.h"
#include "net/frames/frame_channel.h"
#include "net/frames/frame_server.h"
#include "net/frames/socket.h"
#include "tests/support/test_authority.h"

namespace keylease::store {
namespace {

// As many as a FrameChannel uses for one size class.
constexpr size_t kGrpcChannelCount = 4;

class DiscardingService final : public v1::Gateway::CallbackService {
  grpc::ServerUnaryReactor* UploadJobPart(grpc::CallbackServerContext* context,
                                          const v1::UploadJobPartRequest* /*request*/,
                                          v1::UploadJobPartResponse* /*response*/) override {
    grpc::ServerUnaryReactor* reactor = context->DefaultReactor();
    reactor->Finish(grpc::Status::OK);
    return reactor;
  }
};

nlohmann::ordered_json MeasureGrpc(const v1::TlsFiles& files, const std::string& address,
                                   const LoadOptions& options) {
  const TlsContext tls = TlsContext::Load(files).value();
  DiscardingService service;
  const auto server = tls.StartServer(address, {&service}).value();
  std::array<std::unique_ptr<v1::Gateway::Stub>, kGrpcChannelCount> stubs;
  for (auto& stub : stubs) stub = v1::Gateway::NewStub(tls.CreateChannel(address, Role::kStore));
  v1::UploadJobPartRequest request;
  request.set_payload(GenerateRandomBytes(options.object_size));
  return MeasureLoad(options, stubs.size(), [&](uint64_t index, const OperationDone& done) {
    const auto context = std::make_shared<grpc::ClientContext>();
    const auto response = std::make_shared<v1::UploadJobPartResponse>();
    stubs[index % stubs.size()]->async()->UploadJobPart(
        context.get(), &request, response.get(),
        [context, response, done](const grpc::Status& status) { done(FromGrpcStatus(status)); });
  });
}

nlohmann::ordered_json MeasureFrames(const v1::TlsFiles& files, const std::string& address,
                                     const LoadOptions& options) {
  const auto credentials = net::TlsCredentials::Load(files).value();
  const net::FrameServer server(
      net::ListenOnAddress(address).value(),
      {credentials, {Role::kStore}, [](const auto& connection, const net::Frame& request) {
         connection->Send(request.call_id, "", nullptr);
       }});
  net::FrameChannel channel(credentials, address, Role::kStore);
  const auto payload = std::make_shared<std::string>(GenerateRandomBytes(options.object_size));
  return MeasureLoad(options, 1, [&](uint64_t /*index*/, const OperationDone& done) {
    const absl::Status status =
        channel.Call("", payload, 0, [done](const auto& response) { done(response.status()); });
    if (!status.ok()) done(status);
  });
}

}  // namespace

nlohmann::ordered_json MeasureTransport(const std::string& transport, const LoadOptions& options) {
  const test::TestAuthority authority;
  return (transport == "grpc" ? MeasureGrpc : MeasureFrames)(
      authority.IssueFiles(Role::kStore, "store"), test::PickLoopbackAddress(), options);
}

}  // namespace keylease::store
