#include "gateway/gateway_service.h"

#include <grpcpp/impl/codegen/server_callback_handlers.h>
#include <grpcpp/impl/service_type.h>

#include <list>

#include "gateway/call_reactor.h"
#include "gateway/circuit_handlers.h"
#include "gateway/job_handlers.h"
#include "gateway/key_handlers.h"
#include "gateway/submission_handlers.h"
#include "runtime/await.h"
#include "runtime/thread_set.h"

namespace keylease::gateway {
namespace {

// Charged besides the request. They also bound the numbers of threads and of open streams.
constexpr uint64_t kBlockingCallBytes = 8 << 20;
constexpr uint64_t kAsyncCallBytes = 32 << 10;
// As long as one attempt of the client library.
constexpr std::chrono::seconds kDefaultTransferTimeout{600};

std::chrono::seconds GetTransferTimeout(const v1::ClusterSettings& settings) {
  return settings.transfer_timeout_s() != 0 ? std::chrono::seconds(settings.transfer_timeout_s())
                                            : kDefaultTransferTimeout;
}

absl::Status RequireMessage(const absl::StatusOr<bool>& has_message) {
  KL_RETURN_IF_ERROR(has_message.status());
  if (*has_message) return absl::OkStatus();
  return MakeError(ErrorCode::kInvalidArgument, "the call has no request message");
}

// Responds without reading the request, so that the call holds no memory.
class PingReactor final : public RawReactor {
 public:
  explicit PingReactor(const grpc::CallbackServerContext& context) {
    const absl::Status status = Authorize(context, {Role::kTenant}).status();
    status.ok() ? StartWriteAndFinish(&response_, {}, grpc::Status::OK)
                : Finish(ToGrpcStatus(status));
  }

 private:
  void OnDone() override { delete this; }

  const grpc::Slice empty_slice_;
  const grpc::ByteBuffer response_{&empty_slice_, 1};
};

class GatewayService final : public grpc::Service {
 public:
  explicit GatewayService(Backend& backend)
      : backend_(backend), watchdog_(GetTransferTimeout(backend.GetSettings())) {
    AddRawMethod("Ping",
                 [](grpc::CallbackServerContext* context) { return new PingReactor(*context); });
    AddBlockingMethod("GetTenant", GetTenant);
    AddBlockingMethod("RegisterCircuit", RegisterCircuit);
    AddBlockingMethod("GetCircuit", GetCircuit);
    AddBlockingMethod("GetPlan", GetPlan);
    AddBlockingMethod("BeginKeyUpload", BeginKeyUpload);
    AddBlockingMethod("CommitKeys", CommitKeys);
    AddUploadKeyMethod();
    // Job calls are many and wait long, so they hold no thread.
    AddAsyncMethod("UploadJobPart", UploadJobPart, CheckInputQueue);
    AddAsyncMethod("SubmitJob", SubmitJob, CheckInputQueue);
    AddAsyncMethod("GetJob", GetJob);
    AddAsyncMethod("GetResultPart", GetResultPart);
    AddAsyncMethod("CancelJob", CancelJob);
    AddAsyncMethod("DeleteJobs", DeleteJobs);
    AddAsyncMethod("ListJobs", ListJobs);
  }

 private:
  template <typename Context, typename Request, typename Response>
  using Handler = absl::Status (*)(const Context&, const Request&, Response&);
  // Runs before the request is read. An error ends the call.
  using HeaderCheck = absl::Status (*)(const CallContext&);

  template <typename Request, typename Response>
  void AddAsyncMethod(const char* name, Handler<Call, Request, Response> handle,
                      HeaderCheck check = nullptr) {
    AddTenantMethod<Request, Response>(
        name, kAsyncCallBytes,
        [handle](CallReactor& reactor, auto& request, auto& response) {
          const absl::Status status = handle(Call(reactor.GetCall()), request, response);
          if (!status.ok()) reactor.FinishCall(status);
        },
        check);
  }

  template <typename Request, typename Response>
  void AddBlockingMethod(const char* name, Handler<CallContext, Request, Response> handle) {
    AddTenantMethod<Request, Response>(
        name, kBlockingCallBytes,
        [this, handle](CallReactor& reactor, auto& request, auto& response) {
          RunOnThread(reactor, [handle, &reactor, &request, &response] {
            return handle(reactor.GetCall(), request, response);
          });
        });
  }

  void AddUploadKeyMethod() {
    AddTenantMethod<v1::UploadKeyRequest, v1::ManifestEntry>(
        "UploadKey", kBlockingCallBytes,
        [this](CallReactor& reactor, auto& request, auto& response) {
          RunOnThread(reactor, [&reactor, &request, &response] {
            const auto read_next = [&reactor] {
              return AwaitResult<absl::StatusOr<bool>>(
                  [&](auto done) { reactor.ReadRequest(std::move(done)); });
            };
            return UploadKey(reactor.GetCall(), request, read_next, response);
          });
        });
  }

  // Finishes the call with the status of `handle`.
  void RunOnThread(CallReactor& reactor, std::function<absl::Status()> handle) {
    const absl::Status status =
        threads_.Start([&reactor, handle = std::move(handle)] { reactor.FinishCall(handle()); });
    if (!status.ok()) reactor.FinishCall(status);
  }

  // `start(reactor, request, response)` runs once the first message is parsed, and must not block.
  template <typename Request, typename Response, typename Start>
  void AddTenantMethod(const char* name, uint64_t call_bytes, Start start,
                       HeaderCheck check = nullptr) {
    AddRawMethod(name, [this, call_bytes, start, check](grpc::CallbackServerContext* context) {
      auto request = std::make_unique<Request>();
      auto response = std::make_unique<Response>();
      const auto start_call = [start, &typed_request = *request,
                               &typed_response = *response](CallReactor& reactor) {
        start(reactor, typed_request, typed_response);
      };
      auto* const reactor =
          new CallReactor(backend_, watchdog_, *context, std::move(request), std::move(response));
      absl::Status admission = reactor->AdmitCall(call_bytes);
      if (admission.ok() && check != nullptr) admission = check(reactor->GetCall());
      if (!admission.ok()) {
        reactor->FinishCall(admission);
        return reactor;
      }
      reactor->ReadRequest([reactor, start_call](const absl::StatusOr<bool>& has_message) {
        const absl::Status status = RequireMessage(has_message);
        status.ok() ? start_call(*reactor) : reactor->FinishCall(status);
      });
      return reactor;
    });
  }

  // Does what generated code does for a raw bidirectional callback method.
  void AddRawMethod(const char* name,
                    std::function<RawReactor*(grpc::CallbackServerContext*)> create_reactor) {
    const std::string& path = paths_.emplace_back(std::string("/keylease.v1.Gateway/") + name);
    AddMethod(new grpc::internal::RpcServiceMethod(
        path.c_str(), grpc::internal::RpcMethod::BIDI_STREAMING, nullptr));
    MarkMethodRawCallback(
        static_cast<int>(paths_.size()) - 1,
        new grpc::internal::CallbackBidiHandler<grpc::ByteBuffer, grpc::ByteBuffer>(
            std::move(create_reactor)));
  }

  Backend& backend_;
  // gRPC keeps pointers to these.
  std::list<std::string> paths_;
  TransferWatchdog watchdog_;
  ThreadSet threads_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateGatewayService(Backend& backend) {
  return std::make_unique<GatewayService>(backend);
}

}  // namespace keylease::gateway
