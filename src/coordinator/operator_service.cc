#include "coordinator/operator_service.h"

#include "base/machine.h"
#include "keylease/v1/coordinator.grpc.pb.h"
#include "net/grpc/adapters.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

class OperatorService final : public v1::Operator::CallbackService {
 public:
  using Context = grpc::CallbackServerContext;
  using Reactor = grpc::ServerUnaryReactor;

  OperatorService(Runtime& runtime, Coordinator& coordinator)
      : runtime_(runtime), coordinator_(coordinator) {}

  Reactor* CreateTenant(Context* call, const v1::CreateTenantRequest* request,
                        v1::TenantRecord* response) override {
    return Serve(*call, Forward(&Term::CreateTenant, *request, *response));
  }

  Reactor* UpdateTenant(Context* call, const v1::UpdateTenantRequest* request,
                        v1::TenantRecord* response) override {
    return Serve(*call, Forward(&Term::UpdateTenant, *request, *response));
  }

  Reactor* ListTenantIds(Context* call, const v1::ListTenantIdsRequest* request,
                         v1::ListTenantIdsResponse* response) override {
    return Serve(*call, Forward(&Term::ListTenantIds, *request, *response));
  }

  Reactor* MoveTenant(Context* call, const v1::MoveTenantRequest* request,
                      v1::TenantRecord* response) override {
    return Serve(*call, Forward(&Term::MoveTenant, *request, *response));
  }
  Reactor* AddStoreGroup(Context* call, const v1::StoreGroup* request,
                         v1::ShardRecord* response) override {
    return Serve(*call, Forward(&Term::AddStoreGroup, *request, *response));
  }

  Reactor* DecommissionStoreGroup(Context* call, const v1::StoreGroup* request,
                                  v1::ShardRecord* response) override {
    return Serve(*call, Forward(&Term::DecommissionStoreGroup, *request, *response));
  }

  Reactor* PublishDirectory(Context* call, const v1::NodeDirectory* request,
                            v1::ShardRecord* response) override {
    return Serve(*call, Forward(&Term::PublishDirectory, *request, *response));
  }

  Reactor* DecommissionShard(Context* call, const v1::DecommissionShardRequest* request,
                             v1::DecommissionShardResponse* response) override {
    return Serve(*call, Forward(&Term::DecommissionShard, *request, *response));
  }

  Reactor* SetWorkerDraining(Context* call, const v1::SetWorkerDrainingRequest* request,
                             v1::ShardRecord* response) override {
    return Serve(*call, Forward(&Term::SetWorkerDraining, *request, *response));
  }

  Reactor* GetShard(Context* call, const v1::GetShardRequest* request,
                    v1::GetShardResponse* response) override {
    return Serve(*call, DescribeShard(*request, *response));
  }

  Reactor* GetGenerationLog(Context* call, const v1::GetGenerationLogRequest* /*request*/,
                            v1::GenerationLog* response) override {
    return Serve(*call, ReadGenerationLog(*response));
  }

  Reactor* ListArchivedFingerprints(Context* call,
                                    const v1::ListArchivedFingerprintsRequest* request,
                                    v1::ListSealFingerprintsResponse* response) override {
    return Serve(*call, ReadFingerprints(request->tenant(), *response));
  }

  Reactor* ArchiveFingerprint(Context* call, const v1::SealFingerprint* request,
                              v1::ArchiveFingerprintResponse* /*response*/) override {
    return Serve(
        *call,
        RunOnPool(runtime_, Pool::kDisk, [log = coordinator_.GetGenerationLog(), added = *request] {
          return log->GetFingerprintArchive().AddFingerprint(added.identity().tenant(),
                                                             added.identity(), added.ciphertext());
        }));
  }

  Reactor* MergeLedger(Context* call, const v1::Ledger* request, v1::Ledger* response) override {
    return Serve(*call, MergeIntoReplica(*request, *response));
  }

 private:
  Task<absl::Status> MergeIntoReplica(const v1::Ledger& request, v1::Ledger& response) {
    response = co_await coordinator_.GetLedgerReplica().MergeAndSave(request);
    co_return absl::OkStatus();
  }

  Task<absl::Status> ReadFingerprints(std::string tenant,
                                      v1::ListSealFingerprintsResponse& response) {
    std::vector<v1::SealFingerprint> fingerprints =
        co_await RunOnPool(runtime_, Pool::kDisk, [log = coordinator_.GetGenerationLog(), tenant] {
          return log->GetFingerprintArchive().ListFingerprints(tenant);
        });
    for (v1::SealFingerprint& fingerprint : fingerprints) {
      *response.add_fingerprints() = std::move(fingerprint);
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> ReadGenerationLog(v1::GenerationLog& response) {
    KL_CO_ASSIGN_OR_RETURN(response, co_await RunOnPool(runtime_, Pool::kDisk,
                                                        [log = coordinator_.GetGenerationLog()] {
                                                          return log->ReadOrCreate();
                                                        }));
    co_return absl::OkStatus();
  }

  Reactor* Serve(Context& call, Task<absl::Status> handler) {
    return net::ServeUnaryCall(call, {Role::kOperator}, runtime_, calls_, std::move(handler));
  }

  template <typename Request, typename Response>
  Task<absl::Status> Forward(Task<absl::StatusOr<Response>> (Term::*method)(Request),
                             const Request& request, Response& response) {
    KL_CO_ASSIGN_OR_RETURN(response, co_await coordinator_.CallTerm(method, request));
    co_return absl::OkStatus();
  }

  Task<absl::Status> DescribeShard(const v1::GetShardRequest& request,
                                   v1::GetShardResponse& response) {
    KL_CO_RETURN_IF_ERROR(co_await Forward(&Term::GetShard, request, response));
    response.set_busy_seconds(ToSeconds(GetThreadCpuTime()));
    co_return absl::OkStatus();
  }

  Runtime& runtime_;
  Coordinator& coordinator_;
  TaskGroup calls_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateOperatorService(Runtime& runtime, Coordinator& coordinator) {
  return std::make_unique<OperatorService>(runtime, coordinator);
}

}  // namespace keylease::coordinator
