#include "coordinator/term.h"

#include <algorithm>

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/object_names.h"
#include "net/node.h"
#include "runtime/backoff.h"

namespace keylease::coordinator {

Term::Term(const Dependencies& dependencies, std::unique_ptr<scheduler::Scheduler> scheduler,
           CellRecords records)
    : runtime_(dependencies.runtime),
      config_(dependencies.config),
      stores_(dependencies.stores),
      upload_token_key_(runtime_.GenerateRandomBytes(kDigestSize)),
      durable_cell_(records.cell),
      cell_(runtime_, dependencies.session, stores_, config_.node().cell(), records.cell),
      dispatcher_(runtime_, cell_.GetEpoch(), std::move(scheduler)),
      gateways_(runtime_, {.on_attach = std::bind_front(&Term::SendInitialState, this),
                           .on_message = std::bind_front(&Term::HandleMessage, this),
                           .on_detach = [](Gateways::Peer& /*gateway*/) {}}),
      spares_(runtime_, {.stores = GetPeers(config_, Role::kStore),
                         .timeout = store::GetSpareTimeout(config_.settings()),
                         .term = cell_.GetEpoch(),
                         .get_groups = std::bind_front(&Term::GetStoreGroups, this),
                         .commit_group = std::bind_front(&Term::CommitStoreMembership, this)}) {
  dispatcher_.SetCell(durable_cell_);
  const bool needs_inputs_per_cell = std::ranges::any_of(records.jobs, [&](const auto& job) {
    return !HasOutcome(job) && HasInputsPerCell(config_.node().cell(), job);
  });
  if (!needs_inputs_per_cell) tasks_.Spawn(DeleteInputsPerCell());
  StartShards(dependencies, std::move(records));
  tasks_.Spawn(ForwardCompletions());
}

void Term::StartShards(const Dependencies& dependencies, CellRecords records) {
  const std::vector<std::shared_ptr<Runtime>>& runtimes = dependencies.shard_runtimes;
  std::vector<CellRecords> parts(std::max<size_t>(runtimes.size(), 1), {.cell = records.cell});
  for (auto& [name, tenant] : records.tenants) {
    *tenant.mutable_settings() = AddDefaults(tenant.settings());
    PublishTenant(tenant);
    const size_t index = shard_indexes_.size() % parts.size();
    shard_indexes_[name] = index;
    parts[index].tenants[name] = std::move(tenant);
    parts[index].watermarks.insert(records.watermarks.extract(name));
    parts[index].greatest_archived_ids.insert(records.greatest_archived_ids.extract(name));
  }
  for (v1::JobRecord& job : records.jobs) {
    parts[shard_indexes_.at(GetTenantName(job))].jobs.push_back(std::move(job));
  }
  for (size_t index = 0; index < parts.size(); ++index) {
    shards_.emplace_back(ShardHost::Dependencies{runtime_, config_, cell_, dispatcher_,
                                                 dependencies.create_store_client},
                         runtimes.empty() ? nullptr : runtimes[index].get(),
                         std::move(parts[index]));
  }
}

ShardHost& Term::FindShard(const std::string& tenant) {
  if (shards_.size() == 1) return shards_.front();
  const auto index = shard_indexes_.find(tenant);
  return shards_[index != shard_indexes_.end() ? index->second : 0];
}

Task<void> Term::ForwardCompletions() {
  while (true) {
    for (scheduler::JobCompletion& completion : co_await dispatcher_.TakeCompletions()) {
      ShardHost& host = FindShard(completion.tenant);
      host.Post([completion = std::move(completion)](Shard& shard) mutable {
        shard.CompleteJob(std::move(completion));
      });
    }
  }
}

Task<void> Term::DeleteInputsPerCell() {
  const std::string prefix = GetCellInputPrefix(config_.node().cell());
  for (const uint32_t group : stores_.GetGroupIndexes()) {
    Backoff backoff(runtime_, {});
    while (!(co_await stores_.DeleteRange(group, prefix, GetPrefixEnd(prefix))).ok()) {
      co_await backoff.Wait();
    }
  }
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
  message.set_epoch(cell_.GetEpoch());
  *message.mutable_store_groups() = durable_cell_.store_groups();
  message.set_upload_token_key(upload_token_key_);
  for (const auto& [name, settings] : gateway_settings_)
    (*message.mutable_tenants())[name] = settings;
}

void Term::HandleMessage(Gateways::Peer& gateway, v1::GatewayToCoordinator& message) {
  for (v1::TenantRequest& request : *message.mutable_requests()) {
    gateway.tasks.Spawn(ServeRequest(gateway, std::move(request)));
  }
}

Task<void> Term::ServeRequest(Gateways::Peer& gateway, v1::TenantRequest request) {
  ShardHost& host = FindShard(request.tenant());
  v1::TenantResponse response =
      co_await host.Call([request = std::move(request)](Shard& shard) mutable {
        return shard.HandleRequest(request);
      });
  *gateway.stream.GetOutbox().add_responses() = std::move(response);
}

void Term::PublishTenant(const v1::TenantRecord& tenant) {
  dispatcher_.SetTenantWeight(tenant.name(), tenant.settings().weight());
  v1::CoordinatorToGateway::Tenant& settings = gateway_settings_[tenant.name()];
  settings.set_weight(tenant.settings().weight());
  settings.set_call_rate_quota(tenant.settings().call_rate_quota());
  *settings.mutable_revoked_serials() = tenant.revoked_serials();
  for (Gateways::Peer& gateway : gateways_.GetPeers()) {
    (*gateway.stream.GetOutbox().mutable_tenants())[tenant.name()] = settings;
  }
}

Task<absl::StatusOr<v1::CellRecord>> Term::PublishCell(absl::Status change_status) {
  v1::CellRecord cell = cell_.GetCell();
  co_await cell_.WaitUntilDurable();
  KL_CO_RETURN_IF_ERROR(change_status);
  durable_cell_ = cell;
  stores_.SetGroups(GetStoreGroups());
  // A shard knows a group before any request or completion names it, since its calls are in order.
  for (ShardHost& host : shards_) {
    host.Post([groups = GetStoreGroups()](Shard& shard) { shard.SetStoreGroups(groups); });
  }
  dispatcher_.SetCell(cell);
  for (Gateways::Peer& gateway : gateways_.GetPeers()) {
    *gateway.stream.GetOutbox().mutable_store_groups() = cell.store_groups();
  }
  co_return cell;
}

Task<absl::StatusOr<v1::TenantRecord>> Term::CreateTenant(v1::CreateTenantRequest request) {
  KL_CO_RETURN_IF_ERROR(ValidateName("tenant name", request.name()));
  shard_indexes_.try_emplace(request.name(), shard_indexes_.size() % shards_.size());
  KL_CO_ASSIGN_OR_RETURN(v1::TenantRecord tenant,
                         co_await FindShard(request.name()).Call([request](Shard& shard) {
                           return shard.CreateTenant(request);
                         }));
  PublishTenant(tenant);
  co_return tenant;
}

Task<absl::StatusOr<v1::TenantRecord>> Term::UpdateTenant(v1::UpdateTenantRequest request) {
  KL_CO_ASSIGN_OR_RETURN(v1::TenantRecord tenant,
                         co_await FindShard(request.name()).Call([request](Shard& shard) {
                           return shard.UpdateTenant(request);
                         }));
  PublishTenant(tenant);
  co_return tenant;
}

Task<absl::StatusOr<v1::CellRecord>> Term::AddStoreGroup(v1::StoreGroup group) {
  co_return co_await PublishCell(cell_.AddStoreGroup(group));
}

Task<absl::Status> Term::CommitStoreMembership(v1::StoreGroup group) {
  cell_.SetStoreMembership(group);
  co_return (co_await PublishCell(absl::OkStatus())).status();
}

Task<absl::StatusOr<v1::CellRecord>> Term::SetWorkerDraining(v1::SetWorkerDrainingRequest request) {
  co_return co_await PublishCell(cell_.SetWorkerDraining(request.worker(), request.draining()));
}

Task<absl::StatusOr<v1::GetCellResponse>> Term::GetCell(v1::GetCellRequest /*request*/) {
  std::vector<Task<v1::GetCellResponse>> calls;
  calls.reserve(shards_.size());
  for (ShardHost& host : shards_) {
    calls.push_back(host.Call([](Shard& shard) { return shard.DescribeTenants(); }));
  }
  v1::GetCellResponse response;
  *response.mutable_cell() = durable_cell_;
  response.mutable_cell()->set_cell_time_ms(cell_.GetCellTimeMs());
  for (const v1::GetCellResponse& part : co_await WhenAll(runtime_, std::move(calls))) {
    response.mutable_tenants()->MergeFrom(part.tenants());
    response.set_open_job_count(response.open_job_count() + part.open_job_count());
    response.set_recent_job_count(response.recent_job_count() + part.recent_job_count());
  }
  std::sort(response.mutable_tenants()->pointer_begin(), response.mutable_tenants()->pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
  response.set_coordinator(config_.node().name());
  response.set_epoch(cell_.GetEpoch());
  *response.mutable_pool() = dispatcher_.GetSnapshot();
  response.set_gateway_count(gateways_.GetPeers().size());
  co_return response;
}

}  // namespace keylease::coordinator
