#include "coordinator/term.h"

#include "base/digest.h"

namespace keylease::coordinator {
namespace {

void AddTenantSettings(const v1::TenantRecord& tenant, v1::CoordinatorToGateway& message) {
  v1::CoordinatorToGateway::Tenant& entry = (*message.mutable_tenants())[tenant.name()];
  entry.set_weight(tenant.settings().weight());
  entry.set_call_rate_quota(tenant.settings().call_rate_quota());
  *entry.mutable_revoked_serials() = tenant.revoked_serials();
}

}  // namespace

Term::Term(const Dependencies& dependencies, std::unique_ptr<scheduler::Scheduler> scheduler,
           CellRecords records)
    : config_(dependencies.config),
      session_(dependencies.session),
      stores_(dependencies.stores),
      upload_token_key_(dependencies.runtime.GenerateRandomBytes(kDigestSize)),
      durable_cell_(records.cell),
      dispatcher_(dependencies.runtime, session_.GetEpoch(), std::move(scheduler)),
      shard_({dependencies.runtime, session_, stores_, dispatcher_, config_.node().cell()},
             config_.settings(), std::move(records)),
      gateways_(dependencies.runtime, {.on_attach = std::bind_front(&Term::SendInitialState, this),
                                       .on_message = std::bind_front(&Term::HandleMessage, this),
                                       .on_detach = [](Gateways::Peer& /*gateway*/) {}}) {
  dispatcher_.SetCell(durable_cell_);
}

void Term::Attach(net::Connection connection) {
  if (connection.peer.role == Role::kWorker) return dispatcher_.AttachWorker(std::move(connection));
  gateways_.Attach(std::move(connection));
}

std::vector<v1::StoreGroup> Term::GetStoreGroups() const {
  return {durable_cell_.store_groups().begin(), durable_cell_.store_groups().end()};
}

void Term::SendInitialState(Gateways::Peer& gateway) {
  v1::CoordinatorToGateway& message = gateway.stream.GetOutbox();
  message.set_epoch(session_.GetEpoch());
  *message.mutable_store_groups() = durable_cell_.store_groups();
  message.set_upload_token_key(upload_token_key_);
  for (const auto& [name, tenant] : shard_.GetRegistry().GetTenants()) {
    AddTenantSettings(tenant, message);
  }
}

void Term::HandleMessage(Gateways::Peer& gateway, v1::GatewayToCoordinator& message) {
  for (v1::TenantRequest& request : *message.mutable_requests()) {
    gateway.tasks.Spawn(ServeRequest(gateway, std::move(request)));
  }
}

Task<void> Term::ServeRequest(Gateways::Peer& gateway, v1::TenantRequest request) {
  v1::TenantResponse response = co_await shard_.HandleRequest(request);
  response.set_id(request.id());
  *gateway.stream.GetOutbox().add_responses() = std::move(response);
}

Task<absl::StatusOr<v1::TenantRecord>> Term::PublishTenant(
    absl::StatusOr<v1::TenantRecord*> tenant) {
  const absl::StatusOr<v1::TenantRecord> record =
      tenant.ok() ? absl::StatusOr<v1::TenantRecord>(**tenant) : tenant.status();
  co_await session_.WaitUntilDurable();
  KL_CO_RETURN_IF_ERROR(record.status());
  dispatcher_.SetTenantWeight(record->name(), record->settings().weight());
  for (Gateways::Peer& gateway : gateways_.GetPeers()) {
    AddTenantSettings(*record, gateway.stream.GetOutbox());
  }
  co_return record;
}

Task<absl::StatusOr<v1::CellRecord>> Term::PublishCell(absl::Status change_status) {
  v1::CellRecord cell = shard_.GetRegistry().GetCell();
  co_await session_.WaitUntilDurable();
  KL_CO_RETURN_IF_ERROR(change_status);
  durable_cell_ = cell;
  stores_.SetGroups(GetStoreGroups());
  dispatcher_.SetCell(cell);
  for (Gateways::Peer& gateway : gateways_.GetPeers()) {
    *gateway.stream.GetOutbox().mutable_store_groups() = cell.store_groups();
  }
  co_return cell;
}

Task<absl::StatusOr<v1::TenantRecord>> Term::CreateTenant(v1::CreateTenantRequest request) {
  co_return co_await PublishTenant(shard_.GetRegistry().CreateTenant(request));
}

Task<absl::StatusOr<v1::TenantRecord>> Term::UpdateTenant(v1::UpdateTenantRequest request) {
  co_return co_await PublishTenant(shard_.GetRegistry().UpdateTenant(request));
}

Task<absl::StatusOr<v1::CellRecord>> Term::AddStoreGroup(v1::StoreGroup group) {
  co_return co_await PublishCell(shard_.GetRegistry().AddStoreGroup(group));
}

Task<absl::StatusOr<v1::CellRecord>> Term::SetWorkerDraining(v1::SetWorkerDrainingRequest request) {
  co_return co_await PublishCell(
      shard_.GetRegistry().SetWorkerDraining(request.worker(), request.draining()));
}

Task<absl::StatusOr<v1::GetCellResponse>> Term::GetCell(v1::GetCellRequest /*request*/) {
  v1::GetCellResponse response = shard_.DescribeCell();
  response.set_coordinator(config_.node().name());
  response.set_epoch(session_.GetEpoch());
  *response.mutable_pool() = dispatcher_.GetSnapshot();
  response.set_gateway_count(gateways_.GetPeers().size());
  co_await session_.WaitUntilDurable();
  co_return response;
}

}  // namespace keylease::coordinator
