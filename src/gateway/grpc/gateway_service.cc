#include "gateway/grpc/gateway_service.h"

#include <grpcpp/generic/async_generic_service.h>

#include <map>

#include "base/metrics.h"
#include "gateway/access.h"
#include "gateway/audit_handlers.h"
#include "gateway/catalog_handlers.h"
#include "gateway/circuit_handlers.h"
#include "gateway/grpc/authorization.h"
#include "gateway/grpc/job_stream.h"
#include "gateway/grpc/raw_call.h"
#include "gateway/grpc/request_parser.h"
#include "gateway/job_handlers.h"
#include "gateway/key_handlers.h"
#include "gateway/limits/fair_executor.h"
#include "gateway/seal_fingerprints.h"
#include "gateway/study_handlers.h"
#include "gateway/submission_handlers.h"
#include "gateway/wire_format.h"
#include "net/grpc/rpc.h"

namespace keylease::gateway {
namespace {

using Message = google::protobuf::Message;
using SerializedResponse = absl::StatusOr<grpc::ByteBuffer>;

// Charged besides the request, which also bounds the number of open calls. A call about circuits or
// keys may hold a tenant's record, its manifest and the listing of its keys.
constexpr uint64_t kDefinitionCallBytes = 8 << 20;
constexpr uint64_t kJobCallBytes = 32 << 10;
// As long as one attempt of the client library.
constexpr std::chrono::seconds kDefaultTransferTimeout{600};
constexpr std::chrono::seconds kPendingPartReportInterval{1};

void CountCall(const absl::Status& status) {
  static auto& call_count = GetCounter("gateway_calls_total", "Finished tenant calls");
  call_count.Increment();
  if (status.ok()) return;
  GetCounter("gateway_errors_total", "Failed tenant calls",
             {{"code", std::string(GetErrorCodeName(GetErrorCode(status)))}})
      .Increment();
}

// `charged_bytes` is the charge for the largest request of the call so far.
template <typename Request>
Task<absl::StatusOr<std::optional<Request>>> ReadRequest(RawCall& raw_call, Call& call,
                                                         uint64_t& charged_bytes) {
  KL_CO_ASSIGN_OR_RETURN(const auto buffer, co_await raw_call.ReadMessage());
  if (buffer == nullptr) co_return std::nullopt;
  KL_CO_ASSIGN_OR_RETURN(const uint64_t byte_count, GetParsedSize(*Request::descriptor(), *buffer));
  if (byte_count > charged_bytes) {
    KL_CO_RETURN_IF_ERROR(call.ChargeBytes(byte_count - charged_bytes));
    charged_bytes = byte_count;
  }
  const auto parse = [buffer,
                      charges = call.GetCharges()]() -> absl::StatusOr<std::optional<Request>> {
    return ParseRequest<Request>(*buffer);
  };
  co_return co_await ProcessBytes(call.backend.GetRuntime(), byte_count, parse);
}

grpc::Slice MakeSlice(Buffer content) {
  auto* const owner = new Buffer(std::move(content));
  return {const_cast<char*>(owner->GetView().data()), owner->GetSize(),
          [](void* buffer) { delete static_cast<Buffer*>(buffer); }, owner};
}

// A field may follow the others on the wire, so the attachment is a slice of its own.
grpc::ByteBuffer SerializeResponse(const Message& response, const Call::Attachment& attachment) {
  std::string bytes = response.SerializeAsString();
  if (!attachment.content.IsEmpty()) {
    AppendBytesFieldPrefix(attachment.field_number, attachment.content.GetSize(), bytes);
  }
  const std::array slices = {MakeSlice(Buffer(std::move(bytes))), MakeSlice(attachment.content)};
  return {slices.data(), attachment.content.IsEmpty() ? size_t{1} : size_t{2}};
}

class GatewayService final : public grpc::Service, public grpc::CallbackGenericService {
 public:
  GatewayService(Backend& backend, ConnectionLimiter& connections)
      : backend_(backend),
        connections_(connections),
        transfer_timeout_(GetTransferTimeout(backend.GetSettings())) {
    AddRawMethod("Ping", RespondToPing);
    AddTenantMethod("GetTenant", GetTenant, kDefinitionCallBytes);
    AddTenantMethod("RegisterCircuit", RegisterCircuit, kDefinitionCallBytes);
    AddTenantMethod("GetCircuit", GetCircuit, kDefinitionCallBytes);
    AddTenantMethod("GetPlan", GetPlan, kDefinitionCallBytes);
    AddTenantMethod("DeleteCircuit", DeleteCircuit, kDefinitionCallBytes);
    AddTenantMethod("PublishModel", PublishModel, kDefinitionCallBytes);
    AddTenantMethod("WithdrawModel", WithdrawModel, kDefinitionCallBytes);
    AddTenantMethod("ListCatalog", ListCatalog, kDefinitionCallBytes);
    AddTenantMethod("SubscribeCircuit", SubscribeCircuit, kDefinitionCallBytes);
    AddTenantMethod("SelectModelKeys", SelectModelKeys, kDefinitionCallBytes);
    AddTenantMethod("ListAuditEvents", ListAuditEvents, kDefinitionCallBytes);
    AddTenantMethod("BeginKeyUpload", BeginKeyUpload, kDefinitionCallBytes);
    AddTenantMethod("UploadKey", UploadKey, kDefinitionCallBytes);
    AddTenantMethod("CommitKeys", CommitKeys, kDefinitionCallBytes);
    AddTenantMethod("PrepareKeys", PrepareKeys, kDefinitionCallBytes);
    AddTenantMethod("PutPublicKey", PutPublicKey, kDefinitionCallBytes);
    AddTenantMethod("GetPublicKey", GetPublicKey, kDefinitionCallBytes);
    AddTenantMethod("ListSealFingerprints", ListSealFingerprints, kDefinitionCallBytes);
    AddTenantMethod("PutStudyMessage", PutStudyMessage, kDefinitionCallBytes);
    AddTenantMethod("ListStudyMessages", ListStudyMessages, kDefinitionCallBytes);
    AddTenantMethod("ReadStudyPayloads", ReadStudyPayloads, kDefinitionCallBytes);
    AddTenantMethod("DeleteStudy", DeleteStudy, kDefinitionCallBytes);
    AddTenantMethod("UploadJobPart", UploadJobPart, kJobCallBytes, CheckInputCapacity);
    Method& upload_part = methods_.at(GetMethodPath("UploadJobPart")).method;
    upload_part = std::bind_front(RunPartUpload, std::move(upload_part));
    AddTenantMethod("SubmitJob", SubmitJob, kJobCallBytes, CheckInputCapacity);
    AddTenantMethod("GetJob", GetJob, kJobCallBytes);
    AddTenantMethod("GetResultPart", GetResultPart, kJobCallBytes);
    AddTenantMethod("CancelJob", CancelJob, kJobCallBytes);
    AddTenantMethod("DeleteJobs", DeleteJobs, kJobCallBytes);
    AddTenantMethod("ListJobs", ListJobs, kJobCallBytes);
    AddRawMethod("StreamJobs", std::bind_front(ServeJobStream, std::cref(streamed_methods_),
                                               std::ref(executor_)));
  }

  // ConnectionLimiter must also count the call of an unknown method, which holds memory until the
  // client takes the response.
  RawReactor* CreateReactor(grpc::GenericCallbackServerContext* context) override {
    const auto known = methods_.find(context->method());
    const MethodEntry& entry = known != methods_.end() ? known->second : unknown_method_;
    return StartCall(entry.access, entry.queue_type, entry.method, context);
  }

 private:
  using QueueType = FairExecutor::QueueType;
  using Method = std::function<Task<SerializedResponse>(RawCall&, Call&)>;
  struct MethodEntry {
    MethodAccess access;
    QueueType queue_type;
    Method method;
  };
  // Runs before the request is received. An error ends the call. Only submissions have one.
  using HeaderCheck = absl::Status (*)(Call&);

  // The handler of a request stream also takes a RequestReader.
  template <typename Request, typename Response, typename... Reader>
  using Handler = Task<absl::StatusOr<Response>> (*)(Call&, Request, Reader...);

  // It neither reads the request nor uses a quota.
  static Task<SerializedResponse> RespondToPing(RawCall& /*raw_call*/, Call& call) {
    KL_CO_RETURN_IF_ERROR(call.backend.CheckLinks(call.caller.name));
    co_await call.backend.GetLimits().ConfirmRevocation(call.caller);
    v1::PingResponse response;
    const auto& addresses = call.backend.GetCoordinator().GetGatewayAddresses();
    response.mutable_gateway_addresses()->Assign(addresses.begin(), addresses.end());
    co_return SerializeResponse(response, {});
  }

  static Task<SerializedResponse> RefuseUnknownMethod(RawCall& /*raw_call*/, Call& /*call*/) {
    co_return absl::UnimplementedError("the gateway has no such method");
  }

  static absl::Status AdmitCall(Call& call, uint64_t call_bytes, HeaderCheck check) {
    absl::Status status = call.backend.GetLimits().AdmitCall(call.caller);
    if (status.ok()) status = call.ChargeBytes(call_bytes);
    if (check == nullptr) return status;
    if (status.ok()) status = check(call);
    // The call may be a step of an upload, which its client will repeat.
    if (IsRetryable(status)) call.backend.ReportPendingPart(call.caller);
    return status;
  }

  // Never finishes.
  static Task<SerializedResponse> ReportPendingPartPeriodically(Call& call) {
    while (true) {
      co_await call.backend.GetRuntime().Sleep(kPendingPartReportInterval);
      if (!call.lacks_part) call.backend.ReportPendingPart(call.caller);
    }
  }

  // The coordinator learns a part's job only once the part has arrived and left the queue.
  static Task<SerializedResponse> RunPartUpload(const Method& method, RawCall& raw_call,
                                                Call& call) {
    co_return co_await WhenAny(call.backend.GetRuntime(), method(raw_call, call),
                               ReportPendingPartPeriodically(call));
  }

  static std::string GetMethodPath(const char* name) {
    return std::string("/keylease.v1.Gateway/") + name;
  }

  template <typename Request, typename Response>
  static Task<SerializedResponse> RunStreamedHandler(Handler<Request, Response> handle,
                                                     MethodAccess access, uint64_t call_bytes,
                                                     HeaderCheck check, Call& call,
                                                     Message& request) {
    absl::StatusOr<Response> response;
    absl::Status status = CheckAccess(access, call.caller).status();
    if (status.ok()) status = AdmitCall(call, call_bytes + request.SpaceUsedLong(), check);
    if (status.ok()) {
      response = co_await handle(call, std::move(static_cast<Request&>(request)));
      status = response.status();
    }
    status = call.AttributeToOutage(std::move(status));
    CountCall(status);
    KL_CO_RETURN_IF_ERROR(status);
    co_return SerializeResponse(*response, call.attachment);
  }

  template <typename Request, typename Response, typename... Reader>
  static Task<SerializedResponse> RunHandler(Handler<Request, Response, Reader...> handle,
                                             uint64_t call_bytes, HeaderCheck check,
                                             RawCall& raw_call, Call& call) {
    KL_CO_RETURN_IF_ERROR(AdmitCall(call, call_bytes, check));
    uint64_t request_bytes = 0;
    const auto read_request = [&] { return ReadRequest<Request>(raw_call, call, request_bytes); };
    KL_CO_ASSIGN_OR_RETURN(std::optional<Request> request, co_await read_request());
    if (!request)
      co_return MakeError(ErrorCode::kInvalidArgument, "the call has no request message");
    KL_CO_ASSIGN_OR_RETURN(const Response response,
                           co_await handle(call, *std::move(request), Reader(read_request)...));
    co_return SerializeResponse(response, call.attachment);
  }

  template <typename Request, typename Response, typename... Reader>
  void AddTenantMethod(const char* name,
                       Task<absl::StatusOr<Response>> (*handle)(Call&, Request, Reader...),
                       uint64_t call_bytes, HeaderCheck check = nullptr) {
    AddRawMethod(
        name, std::bind_front(RunHandler<Request, Response, Reader...>, handle, call_bytes, check),
        check != nullptr ? QueueType::kSubmissions : QueueType::kOtherCalls);
    if constexpr (sizeof...(Reader) == 0) {
      streamed_methods_[Request::descriptor()] = std::bind_front(
          RunStreamedHandler<Request, Response>, handle, GetMethodAccess(name), call_bytes, check);
    }
  }

  static Task<SerializedResponse> FailOnCancellation(RawCall& raw_call) {
    co_return co_await raw_call.WaitForCancellation();
  }

  static Task<SerializedResponse> FailOnRefusal(Call& call) {
    co_return co_await call.backend.GetLimits().WaitUntilRefused(call.caller);
  }

  // Never finishes. A client may delay its reading of the response for the transfer timeout.
  static Task<void> CancelOnRefusal(RawCall& raw_call, Call& call) {
    co_await IgnoreResult(FailOnRefusal(call));
    raw_call.Cancel();
    co_await WaitUntilCancelled();
  }

  // Runs `method` for as long as the caller is authorized, and sends its response. Returns an error
  // instead of sending it, so that the call's memory is released without the client's help.
  Task<absl::Status> RunAuthorizedMethod(const Method& method, RawCall& raw_call, Identity caller) {
    Runtime& runtime = backend_.GetRuntime();
    Call call(backend_, std::move(caller));
    KL_CO_RETURN_IF_ERROR(backend_.GetLimits().CheckCertificate(call.caller));
    SerializedResponse response = co_await WhenAny(runtime, FailOnCancellation(raw_call),
                                                   FailOnRefusal(call), method(raw_call, call));
    KL_CO_RETURN_IF_ERROR(call.AttributeToOutage(response.status()));
    KL_CO_RETURN_IF_ERROR(CheckAuthorization(raw_call, call));
    CountCall(absl::OkStatus());
    co_await WhenAny(runtime, raw_call.Respond(*std::move(response)),
                     CancelOnRefusal(raw_call, call));
    co_return absl::OkStatus();
  }

  Task<void> ServeCall(const Method& method, std::shared_ptr<RawCall> raw_call,
                       absl::StatusOr<Identity> caller, std::string peer_address) {
    ConnectionLimiter::OpenCall open_call =
        connections_.BeginCall(peer_address, caller.ok() ? caller->name : "");
    raw_call->SetOpenCall(open_call);
    absl::Status status = caller.status();
    if (status.ok()) status = co_await RunAuthorizedMethod(method, *raw_call, *std::move(caller));
    if (status.ok()) co_return;
    CountCall(status);
    co_await raw_call->Respond(std::move(status));
  }

  void AddRawMethod(const char* name, Method method,
                    QueueType queue_type = QueueType::kOtherCalls) {
    methods_[GetMethodPath(name)] = {GetMethodAccess(name), queue_type, std::move(method)};
  }

  // Runs on a thread of gRPC.
  RawReactor* StartCall(MethodAccess access, QueueType queue_type, const Method& method,
                        grpc::CallbackServerContext* context) {
    absl::StatusOr<Identity> caller = Authorize(*context, {Role::kTenant, Role::kOperator});
    const std::string tenant = caller.ok() ? caller->name : "";
    if (caller.ok()) caller = CheckAccess(access, *std::move(caller));
    const std::shared_ptr<RawCall> raw_call =
        RawCall::Create(backend_.GetRuntime(), executor_.GetQueue(tenant, QueueType::kTransfers),
                        *context, transfer_timeout_);
    std::string peer_address = ConvertGrpcPeerAddress(context->peer());
    connections_.AnnounceCall(peer_address);
    executor_.GetQueue(tenant, queue_type)
        .Post([this, call = ServeCall(method, raw_call, std::move(caller),
                                      std::move(peer_address))]() mutable {
          calls_.Spawn(std::move(call));
        });
    return raw_call.get();
  }

  Backend& backend_;
  ConnectionLimiter& connections_;
  const Duration transfer_timeout_;
  const MethodEntry unknown_method_ = {{.allows_submit = true, .allows_operator = true},
                                       QueueType::kOtherCalls,
                                       RefuseUnknownMethod};
  // By path. Only the constructor changes it.
  std::map<std::string, MethodEntry> methods_;
  // StreamedRequest names those that a client can use.
  StreamedMethods streamed_methods_;
  FairExecutor executor_{backend_.GetRuntime()};
  TaskGroup calls_;
};

}  // namespace

Duration GetTransferTimeout(const v1::ClusterSettings& settings) {
  return settings.transfer_timeout_s() != 0 ? std::chrono::seconds(settings.transfer_timeout_s())
                                            : kDefaultTransferTimeout;
}

std::unique_ptr<grpc::Service> CreateGatewayService(Backend& backend,
                                                    ConnectionLimiter& connections) {
  return std::make_unique<GatewayService>(backend, connections);
}

}  // namespace keylease::gateway
