#include "gateway/backend.h"

#include <algorithm>

#include "base/format_version.h"
#include "base/object_names.h"
#include "net/node.h"
#include "plan/plan.h"

namespace keylease::gateway {
namespace {

constexpr size_t kPlanCacheBytes = size_t{512} << 20;
constexpr size_t kManifestCacheBytes = size_t{64} << 20;
constexpr size_t kCompilationCacheBytes = size_t{32} << 20;
constexpr size_t kKeyAllowanceCacheBytes = size_t{1} << 20;
constexpr std::chrono::seconds kStoreProbeInterval{1};
constexpr std::chrono::seconds kStoreProbeTimeout{5};
constexpr Backoff::Options kStoreProbeBackoff{.max_delay = std::chrono::milliseconds(200)};

absl::StatusOr<std::shared_ptr<const LoadedPlan>> ParseLoadedPlan(std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(v1::Plan plan, plan::ParsePlan(bytes));
  KL_ASSIGN_OR_RETURN(ckks::Parameters parameters, ckks::Parameters::FromProto(plan.parameters()));
  return std::make_shared<const LoadedPlan>(LoadedPlan{std::move(plan), std::move(parameters)});
}

std::vector<Endpoint> GetCoordinators(const v1::NodeConfig& config) {
  std::vector<Endpoint> endpoints;
  for (const auto& peer : GetPeers(config, Role::kCoordinator))
    endpoints.push_back(GetEndpoint(peer));
  return endpoints;
}

// Finishes only if a quorum of `group` responds.
Task<bool> ProbeGroup(Runtime& runtime, store::ObjectStore& stores, uint32_t group) {
  // No tenant has this name, so the listing is empty.
  const store::ListRequest request{.prefix = GetPlanName("-", ""), .limit = 1};
  for (Backoff backoff(runtime, kStoreProbeBackoff);
       !(co_await stores.List(group, request)).ok();) {
    co_await backoff.Wait();
  }
  co_return true;
}

}  // namespace

Backend::Backend(Runtime& runtime, const v1::NodeConfig& config,
                 std::unique_ptr<store::ObjectStore> stores)
    : runtime_(runtime),
      settings_(config.settings()),
      stores_(std::move(stores)),
      limits_(runtime),
      plans_(runtime, kPlanCacheBytes),
      manifests_(runtime, kManifestCacheBytes),
      compilations_(runtime, kCompilationCacheBytes),
      key_allowances_(runtime, kKeyAllowanceCacheBytes),
      coordinator_(runtime, GetCoordinators(config),
                   std::bind_front(&Backend::HandleUpdate, this)) {
  tasks_.Spawn(MonitorStores());
}

Task<absl::StatusOr<std::shared_ptr<const LoadedPlan>>> Backend::LoadPlan(
    std::string tenant, v1::ObjectReference reference) {
  std::string name = reference.name();
  return plans_.GetOrLoad(std::move(name),
                          [this, tenant = std::move(tenant), reference = std::move(reference)] {
                            return ReadPlan(tenant, reference);
                          });
}

Task<absl::StatusOr<std::shared_ptr<const v1::Manifest>>> Backend::LoadManifest(
    v1::ObjectReference reference) {
  std::string name = reference.name();
  return manifests_.GetOrLoad(std::move(name), [this, reference = std::move(reference)] {
    return ReadManifest(reference);
  });
}

void Backend::HandleUpdate(const v1::CoordinatorToGateway& message) {
  if (!message.store_groups().empty()) {
    stores_->SetGroups({message.store_groups().begin(), message.store_groups().end()});
  }
  if (!message.upload_token_key().empty()) upload_token_key_ = message.upload_token_key();
  limits_.Update(message);
}

Task<absl::StatusOr<Backend::PlanCache::Entry>> Backend::ReadPlan(std::string tenant,
                                                                  v1::ObjectReference reference) {
  // The bytes and the parsed plan exist at once.
  KL_CO_ASSIGN_OR_RETURN(const auto charge, limits_.ChargeBytes(tenant, 2 * reference.size()));
  KL_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await stores_->Get(reference));
  KL_CO_ASSIGN_OR_RETURN(auto plan, co_await RunOnPool(runtime_, Pool::kHashing, [bytes, charge] {
                           return ParseLoadedPlan(bytes.GetView());
                         }));
  co_return PlanCache::Entry{std::move(plan), bytes.GetSize()};
}

Task<absl::StatusOr<Backend::ManifestCache::Entry>> Backend::ReadManifest(
    v1::ObjectReference reference) {
  const absl::StatusOr<Buffer> bytes = co_await stores_->Get(std::move(reference));
  if (HasErrorCode(bytes.status(), ErrorCode::kDeleted)) {
    co_return MakeError(ErrorCode::kUnavailable, "the generation changed during the call");
  }
  KL_CO_RETURN_IF_ERROR(bytes.status());
  KL_CO_ASSIGN_OR_RETURN(v1::Manifest manifest, ParseVersioned<v1::Manifest, kManifestVersion>(
                                                    "manifest", bytes->GetView()));
  co_return ManifestCache::Entry{std::make_shared<const v1::Manifest>(std::move(manifest)),
                                 bytes->GetSize()};
}

// Any one group is enough, because an input goes to a group that has a quorum.
Task<void> Backend::MonitorStores() {
  while (true) {
    if (store_failure_.ok()) co_await runtime_.Sleep(kStoreProbeInterval);
    const std::vector<uint32_t> groups = stores_->GetGroupIndexes();
    if (groups.empty()) continue;
    Future<bool> is_reachable(runtime_);
    const auto set_result = [promise = is_reachable.GetPromise()](bool value) {
      promise.SetValue(value);
    };
    TaskGroup probes;
    for (const uint32_t group : groups)
      probes.Spawn(ForwardResult(ProbeGroup(runtime_, *stores_, group), set_result));
    probes.Spawn(ForwardResult(ReturnAfter(runtime_, kStoreProbeTimeout, false), set_result));
    store_failure_ = co_await is_reachable
                         ? absl::OkStatus()
                         : MakeError(ErrorCode::kUnavailable,
                                     "the gateway reaches no quorum of any store group");
  }
}

}  // namespace keylease::gateway
