#include "gateway/coordinator_client.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "base/metrics.h"
#include "base/status.h"
#include "net/node.h"

namespace keylease::gateway {
namespace {

constexpr std::chrono::seconds kAttachTimeout{3};
// A gateway that has just started may follow each of a tenant's moves.
constexpr int kMaxRedirectCount = 4;

absl::Status MakeDetachedError() {
  return MakeError(ErrorCode::kUnavailable, "the gateway has no active coordinator");
}

// A shard whose coordinators are all down exports no metric itself.
void ReportShard(const std::string& name, bool is_unavailable) {
  GetGauge("gateway_shard_unavailable", "1 while the gateway has no coordinator of the shard",
           {{"shard", name}})
      .Set(is_unavailable ? 1 : 0);
}

absl::Status ParseJob(v1::TenantResponse& response) {
  if (response.serialized_job().empty()) return absl::OkStatus();
  if (!response.mutable_job()->ParseFromString(response.serialized_job())) {
    return MakeError(ErrorCode::kUnavailable, "the coordinator sent a malformed job record");
  }
  response.clear_serialized_job();
  response.mutable_job()->clear_inputs();
  return absl::OkStatus();
}

}  // namespace

void CoordinatorClient::ShardLink::FailPendingCalls() const {
  for (const auto& [id, call] : pending_calls) call.SetValue(MakeDetachedError());
}

CoordinatorClient::CoordinatorClient(Runtime& runtime, const v1::NodeConfig& config,
                                     UpdateHandler handle_update)
    : runtime_(runtime), config_(config), handle_update_(std::move(handle_update)) {
  default_route_.shard = &shards_[kMainShard];
  ConnectShard(kMainShard, GetCoordinatorEndpoints(config, kMainShard));
  ApplyDirectory({});
}

void CoordinatorClient::ConnectShard(const std::string& name, std::vector<Endpoint> coordinators) {
  ShardLink& shard = shards_[name];
  if (shard.link && shard.coordinators == coordinators) return;
  shard.FailPendingCalls();
  ReportShard(name, /*is_unavailable=*/true);
  shard.coordinators = std::move(coordinators);
  shard.link.emplace(
      runtime_, shard.coordinators,
      decltype(shard.link)::value_type::Handlers{
          .on_attach =
              [this, name] {
                ReportShard(name, /*is_unavailable=*/false);
                changed_.NotifyAll();
              },
          .on_message = std::bind_front(&CoordinatorClient::HandleMessage, this, std::ref(shard)),
          .on_detach =
              [&shard, name] {
                ReportShard(name, /*is_unavailable=*/true);
                shard.FailPendingCalls();
              },
          .describe_node = [this] { return heartbeat_; }});
}

void CoordinatorClient::ApplyDirectory(const v1::NodeDirectory& directory) {
  gateway_addresses_.assign(directory.gateway_addresses().begin(),
                            directory.gateway_addresses().end());
  // A client adopts only a list with an address that it knows.
  if (!gateway_addresses_.empty() &&
      std::ranges::count(gateway_addresses_, config_.node().address()) == 0) {
    gateway_addresses_.push_back(config_.node().address());
  }
  for (auto& [name, coordinators] : ListCoordinators(config_, directory)) {
    if (name != kMainShard) ConnectShard(name, std::move(coordinators));
  }
  for (const std::string& name : directory.removed_shards()) {
    ShardLink& shard = shards_[name];
    shard.link.reset();
    ReportShard(name, /*is_unavailable=*/false);
    shard.FailPendingCalls();
    for (auto& [tenant, route] : routes_) {
      if (route.shard == &shard) route.shard = default_route_.shard;
    }
  }
  changed_.NotifyAll();
}

bool CoordinatorClient::IsAttached() const {
  return std::ranges::any_of(shards_, [](const auto& entry) { return entry.second.IsAttached(); });
}

const CoordinatorClient::Route& CoordinatorClient::GetRoute(const std::string& tenant) const {
  const auto route = routes_.find(tenant);
  return route != routes_.end() ? route->second : default_route_;
}

bool CoordinatorClient::SetRoute(const std::string& tenant, Route route) {
  if (route.move_count < GetRoute(tenant).move_count) return false;
  routes_[tenant] = route;
  changed_.NotifyAll();
  return true;
}

absl::Status CoordinatorClient::CheckAttached(const std::string& tenant) const {
  return IsAttached(tenant) ? absl::OkStatus() : MakeDetachedError();
}

absl::Status CoordinatorClient::CheckLink(const std::string& tenant) const {
  KL_RETURN_IF_ERROR(CheckAttached(tenant));
  if (!GetRoute(tenant).shard->link->IsSuspected()) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable, "the gateway's coordinator has missed heartbeats");
}

Task<absl::Status> CoordinatorClient::WaitForCoordinator(const std::string& tenant) {
  if (!IsAttached(tenant)) {
    co_await WhenAny(runtime_, WaitUntilAttached(tenant), runtime_.Sleep(kAttachTimeout));
  }
  co_return CheckAttached(tenant);
}

Task<void> CoordinatorClient::WaitUntilAttached(const std::string& tenant) {
  while (!IsAttached(tenant)) co_await changed_.Wait();
}

Task<CoordinatorClient::Result> CoordinatorClient::Call(v1::TenantRequest request) {
  KL_CO_ASSIGN_OR_RETURN(v1::TenantResponse response, co_await SendRequest(std::move(request)));
  KL_CO_RETURN_IF_ERROR(FromErrorProto(response.error()));
  co_return response;
}

uint64_t CoordinatorClient::IssueCallId() {
  if (last_call_id_ == 0) last_call_id_ = runtime_.GenerateRandom() / 2;
  return ++last_call_id_;
}

void CoordinatorClient::PostRequest(v1::TenantRequest request) {
  v1::GatewayToCoordinator* const outbox = GetRoute(request.tenant()).shard->link->GetOutbox();
  if (outbox == nullptr) return;
  request.set_id(next_request_id_++);
  *outbox->add_requests() = std::move(request);
}

Task<CoordinatorClient::Result> CoordinatorClient::SendRequest(v1::TenantRequest request) {
  const std::string tenant = request.tenant();
  for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
    if (!IsAttached(tenant)) KL_CO_RETURN_IF_ERROR(co_await WaitForCoordinator(tenant));
    ShardLink& shard = *GetRoute(tenant).shard;
    const uint64_t request_id = next_request_id_++;
    request.set_id(request_id);
    *shard.link->GetOutbox()->add_requests() = request;
    Future<Result> future(runtime_);
    shard.pending_calls.emplace_hint(shard.pending_calls.end(), request_id, future.GetPromise());
    const absl::Cleanup remove_call = [&] { shard.pending_calls.erase(request_id); };
    Result response = co_await future;
    if (!response.ok() || !response->has_redirect()) co_return response;

    const v1::TenantLocation& location = response->redirect();
    const auto next_shard = shards_.find(location.next_shard());
    if (next_shard == shards_.end()) {
      co_return MakeError(ErrorCode::kUnavailable,
                          fmt::format("the gateway does not know the shard {} of tenant {}",
                                      location.next_shard(), tenant));
    }
    // The main shard's route leads through no removed shard.
    SetRoute(tenant, {next_shard->second.link ? &next_shard->second : default_route_.shard,
                      location.move_count()});
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      fmt::format("tenant {} is moving between shards", tenant));
}

void CoordinatorClient::HandleMessage(ShardLink& shard, v1::CoordinatorToGateway& message) {
  if (message.has_directory() && &shard == default_route_.shard)
    ApplyDirectory(message.directory());
  if (!message.upload_token_key().empty()) shard.upload_token_key = message.upload_token_key();
  auto& tenants = *message.mutable_tenants();
  for (auto tenant = tenants.begin(); tenant != tenants.end();) {
    const bool is_current = SetRoute(tenant->first, {&shard, tenant->second.move_count()});
    tenant = is_current ? std::next(tenant) : tenants.erase(tenant);
  }
  handle_update_(message);
  for (v1::TenantResponse& response : *message.mutable_responses()) {
    const auto call = shard.pending_calls.find(response.id());
    if (call == shard.pending_calls.end()) continue;
    const absl::Status status = ParseJob(response);
    call->second.SetValue(status.ok() ? Result(std::move(response)) : Result(status));
  }
}

}  // namespace keylease::gateway
