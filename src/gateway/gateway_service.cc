#include "gateway/gateway_service.h"

#include "common/metrics.h"
#include "common/rpc.h"
#include "gateway/circuit_handlers.h"
#include "gateway/job_handlers.h"
#include "gateway/key_handlers.h"
#include "gateway/submission_handlers.h"
#include "keylease/v1/gateway.grpc.pb.h"

namespace keylease::gateway {
namespace {

// Charged besides the request. The first also bounds the number of threads.
constexpr uint64_t kBlockingCallBytes = 8 << 20;
constexpr uint64_t kAsyncCallBytes = 32 << 10;

// Job calls are many and wait long, so they hold no thread.
using ServiceBase =
    v1::Gateway::WithCallbackMethod_UploadJobPart<v1::Gateway::WithCallbackMethod_SubmitJob<
        v1::Gateway::WithCallbackMethod_GetJob<v1::Gateway::WithCallbackMethod_GetResultPart<
            v1::Gateway::WithCallbackMethod_CancelJob<v1::Gateway::WithCallbackMethod_DeleteJobs<
                v1::Gateway::WithCallbackMethod_ListJobs<v1::Gateway::Service>>>>>>>;

grpc::Status RecordStatus(const absl::Status& status) {
  static auto& call_count = GetCounter("gateway_calls_total", "Finished tenant calls");
  call_count.Increment();
  if (!status.ok()) {
    GetCounter("gateway_errors_total", "Failed tenant calls",
               {{"code", std::string(GetErrorCodeName(GetErrorCode(status)))}})
        .Increment();
  }
  return ToGrpcStatus(status);
}

// Holds a call's charges until its response has been sent, however slowly the client reads.
class ChargedReactor final : public grpc::ServerUnaryReactor {
 public:
  absl::Status ChargeBytes(MemoryQuota& quota, const std::string& tenant, uint64_t byte_count) {
    KL_ASSIGN_OR_RETURN(MemoryQuota::Charge charge, quota.ChargeBytes(tenant, byte_count));
    charges_.push_back(std::move(charge));
    return absl::OkStatus();
  }

 private:
  void OnDone() override { delete this; }

  std::vector<MemoryQuota::Charge> charges_;
};

class GatewayService final : public ServiceBase {
 public:
  explicit GatewayService(Backend& backend) : backend_(backend) {}

  grpc::Status GetTenant(grpc::ServerContext* context, const v1::GetTenantRequest* request,
                         v1::GetTenantResponse* response) override {
    return RecordStatus(RunBlocking(gateway::GetTenant, *context, *request, *response));
  }

  grpc::Status RegisterCircuit(grpc::ServerContext* context,
                               const v1::RegisterCircuitRequest* request,
                               v1::RegisterCircuitResponse* response) override {
    return RecordStatus(RunBlocking(gateway::RegisterCircuit, *context, *request, *response));
  }

  grpc::Status GetCircuit(grpc::ServerContext* context, const v1::GetCircuitRequest* request,
                          v1::GetCircuitResponse* response) override {
    return RecordStatus(RunBlocking(gateway::GetCircuit, *context, *request, *response));
  }

  grpc::Status GetPlan(grpc::ServerContext* context, const v1::GetPlanRequest* request,
                       v1::GetPlanResponse* response) override {
    return RecordStatus(RunBlocking(gateway::GetPlan, *context, *request, *response));
  }

  grpc::Status BeginKeyUpload(grpc::ServerContext* context,
                              const v1::BeginKeyUploadRequest* request,
                              v1::BeginKeyUploadResponse* response) override {
    return RecordStatus(RunBlocking(gateway::BeginKeyUpload, *context, *request, *response));
  }

  grpc::Status CommitKeys(grpc::ServerContext* context, const v1::CommitKeysRequest* request,
                          v1::CommitKeysResponse* response) override {
    return RecordStatus(RunBlocking(gateway::CommitKeys, *context, *request, *response));
  }

  grpc::Status UploadKey(grpc::ServerContext* context,
                         grpc::ServerReader<v1::UploadKeyRequest>* reader,
                         v1::ManifestEntry* response) override {
    return RecordStatus(RunBlocking(gateway::UploadKey, *context, *reader, *response));
  }

  grpc::ServerUnaryReactor* UploadJobPart(grpc::CallbackServerContext* context,
                                          const v1::UploadJobPartRequest* request,
                                          v1::UploadJobPartResponse* response) override {
    return StartAsync(gateway::UploadJobPart, *context, *request, *response);
  }

  grpc::ServerUnaryReactor* SubmitJob(grpc::CallbackServerContext* context,
                                      const v1::SubmitJobRequest* request,
                                      v1::JobResponse* response) override {
    return StartAsync(gateway::SubmitJob, *context, *request, *response);
  }

  grpc::ServerUnaryReactor* GetJob(grpc::CallbackServerContext* context,
                                   const v1::GetJobRequest* request,
                                   v1::JobResponse* response) override {
    return StartAsync(gateway::GetJob, *context, *request, *response);
  }

  grpc::ServerUnaryReactor* GetResultPart(grpc::CallbackServerContext* context,
                                          const v1::GetResultPartRequest* request,
                                          v1::GetResultPartResponse* response) override {
    return StartAsync(gateway::GetResultPart, *context, *request, *response);
  }

  grpc::ServerUnaryReactor* CancelJob(grpc::CallbackServerContext* context,
                                      const v1::CancelJobRequest* request,
                                      v1::JobResponse* response) override {
    return StartAsync(gateway::CancelJob, *context, *request, *response);
  }

  grpc::ServerUnaryReactor* DeleteJobs(grpc::CallbackServerContext* context,
                                       const v1::DeleteJobsRequest* request,
                                       v1::DeleteJobsResponse* response) override {
    return StartAsync(gateway::DeleteJobs, *context, *request, *response);
  }

  grpc::ServerUnaryReactor* ListJobs(grpc::CallbackServerContext* context,
                                     const v1::ListJobsRequest* request,
                                     v1::ListJobsResponse* response) override {
    return StartAsync(gateway::ListJobs, *context, *request, *response);
  }

 private:
  template <typename Handler, typename Request, typename Response>
  absl::Status RunBlocking(Handler handle, const grpc::ServerContext& context, Request& request,
                           Response& response) {
    KL_ASSIGN_OR_RETURN(const Identity caller, Authorize(context, {Role::kTenant}));
    KL_ASSIGN_OR_RETURN(const auto charge,
                        backend_.GetQuota().ChargeBytes(caller.name, kBlockingCallBytes));
    return handle(backend_, caller, request, response);
  }

  template <typename Handler, typename Request, typename Response>
  grpc::ServerUnaryReactor* StartAsync(Handler handle, grpc::CallbackServerContext& context,
                                       const Request& request, Response& response) {
    auto* const reactor = new ChargedReactor;
    const auto start = [&]() -> absl::Status {
      KL_ASSIGN_OR_RETURN(const Identity caller, Authorize(context, {Role::kTenant}));
      const Call call{
          backend_, caller,
          [reactor](const absl::Status& status) { reactor->Finish(RecordStatus(status)); },
          std::bind_front(&ChargedReactor::ChargeBytes, reactor, std::ref(backend_.GetQuota()),
                          caller.name)};
      KL_RETURN_IF_ERROR(call.charge_bytes(kAsyncCallBytes + request.ByteSizeLong()));
      return handle(call, request, response);
    };
    if (const absl::Status status = start(); !status.ok()) reactor->Finish(RecordStatus(status));
    return reactor;
  }

  Backend& backend_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateGatewayService(Backend& backend) {
  return std::make_unique<GatewayService>(backend);
}

}  // namespace keylease::gateway
