#include "bench/store/benchmarks.h"
#include "keylease/v1/gateway.grpc.pb.h"
#include "net/frames/channel.h"
#include "net/frames/server.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "tests/support/test_authority.h"

namespace keylease::store {
namespace {

// As many as a net::Channel uses for one size class.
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
  for (auto& stub : stubs)
    stub = v1::Gateway::NewStub(tls.CreateChannel({address, Role::kStore, "store"}));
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

Task<net::Message> DiscardRequest(const Identity& /*peer*/, net::Message /*request*/) {
  co_return net::Message();
}

nlohmann::ordered_json MeasureFrames(const v1::TlsFiles& files, const std::string& address,
                                     const LoadOptions& options) {
  const auto credentials = TlsCredentials::Load(files).value();
  const auto server_runtime = AsioRuntime::Create({credentials});
  const auto client_runtime = AsioRuntime::Create({credentials});
  std::optional<net::Server> server;
  CallOnLoop(*server_runtime, [&] {
    server.emplace(*server_runtime, server_runtime->Listen(address).value(),
                   net::Server::Options{{Role::kStore}, DiscardRequest});
  });
  std::optional<net::Channel> channel(std::in_place, *client_runtime,
                                      Endpoint{address, Role::kStore, "store"});
  TaskGroup calls;
  const Buffer payload(GenerateRandomBytes(options.object_size));
  auto report = MeasureLoad(options, 1, [&](uint64_t /*index*/, const OperationDone& done) {
    client_runtime->Post([&, done] {
      calls.Spawn(ForwardResult(channel->Call({"", payload}),
                                [done](const auto& response) { done(response.status()); }));
    });
  });
  CallOnLoop(*client_runtime, [&] { channel.reset(); });
  CallOnLoop(*server_runtime, [&] { server.reset(); });
  return report;
}

}  // namespace

nlohmann::ordered_json MeasureTransport(const std::string& transport, const LoadOptions& options) {
  const test::TestAuthority authority;
  return (transport == "grpc" ? MeasureGrpc : MeasureFrames)(
      authority.IssueFiles(Role::kStore, "store"), test::PickLoopbackAddress(), options);
}

}  // namespace keylease::store
