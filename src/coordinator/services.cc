#include "coordinator/services.h"

#include <future>

#include "keylease/v1/coordinator.grpc.pb.h"
#include "net/grpc/rpc.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kOperatorTimeout{10};

class AttachService final : public StreamService {
 public:
  explicit AttachService(const TermHolder& terms) : terms_(terms) {}

  // A standby closes the connection.
  Task<void> ServeStream(Runtime& runtime, net::Connection connection) override {
    std::optional<Task<void>> serve;
    const absl::Status status = terms_.VisitTerm([&](Term& term) {
      serve = connection.peer.role == Role::kWorker
                  ? term.GetWorkerStreams().Accept(runtime, std::move(connection))
                  : term.GetGatewayStreams().Accept(runtime, std::move(connection));
    });
    if (status.ok()) co_await *std::move(serve);
  }

 private:
  const TermHolder& terms_;
};

class OperatorService final : public v1::Operator::Service {
 public:
  explicit OperatorService(const TermHolder& terms) : terms_(terms) {}

  grpc::Status CreateTenant(grpc::ServerContext* call, const v1::CreateTenantRequest* request,
                            v1::TenantRecord* response) override {
    return ToGrpcStatus(RunOnLoop(*call, &Term::CreateTenant, *request, *response));
  }

  grpc::Status UpdateTenant(grpc::ServerContext* call, const v1::UpdateTenantRequest* request,
                            v1::TenantRecord* response) override {
    return ToGrpcStatus(RunOnLoop(*call, &Term::UpdateTenant, *request, *response));
  }

  grpc::Status AddStoreGroup(grpc::ServerContext* call, const v1::StoreGroup* request,
                             v1::CellRecord* response) override {
    return ToGrpcStatus(RunOnLoop(*call, &Term::AddStoreGroup, *request, *response));
  }

  grpc::Status SetWorkerDraining(grpc::ServerContext* call,
                                 const v1::SetWorkerDrainingRequest* request,
                                 v1::CellRecord* response) override {
    return ToGrpcStatus(RunOnLoop(*call, &Term::SetWorkerDraining, *request, *response));
  }

  grpc::Status GetCell(grpc::ServerContext* call, const v1::GetCellRequest* request,
                       v1::GetCellResponse* response) override {
    return ToGrpcStatus(RunOnLoop(*call, &Term::GetCell, *request, *response));
  }

 private:
  template <typename Request, typename Response>
  absl::Status RunOnLoop(const grpc::ServerContext& call,
                         absl::StatusOr<Response> (Term::*method)(const Request&),
                         const Request& request, Response& response) {
    KL_RETURN_IF_ERROR(Authorize(call, {Role::kOperator}).status());
    const auto promise = std::make_shared<std::promise<absl::StatusOr<Response>>>();
    KL_RETURN_IF_ERROR(terms_.VisitTerm([&](Term& term) {
      term.GetContext().GetLoop().Post([&term, method, request, promise] {
        term.GetContext().RunWhenDurable(
            [promise, result = (term.*method)(request)] { promise->set_value(result); });
      });
    }));
    auto future = promise->get_future();
    if (future.wait_for(kOperatorTimeout) != std::future_status::ready) {
      return MakeError(ErrorCode::kUnavailable, "the coordinator could not commit to etcd");
    }
    KL_ASSIGN_OR_RETURN(response, future.get());
    return absl::OkStatus();
  }

  const TermHolder& terms_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateAttachService(const TermHolder& terms) {
  return std::make_unique<AttachService>(terms);
}

std::unique_ptr<grpc::Service> CreateOperatorService(const TermHolder& terms) {
  return std::make_unique<OperatorService>(terms);
}

}  // namespace keylease::coordinator
