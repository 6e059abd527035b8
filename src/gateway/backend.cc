#include "gateway/backend.h"

#include <algorithm>

#include "base/format_version.h"
#include "gateway/circuit_store.h"
#include "net/node.h"
#include "plan/plan.h"
#include "tenancy/object_names.h"

namespace keylease::gateway {
namespace {

constexpr std::chrono::milliseconds kStoreProbeInterval{500};
constexpr std::chrono::milliseconds kMinPendingPartReportInterval{500};
constexpr size_t kPlanCacheBytes = size_t{512} << 20;
constexpr size_t kManifestCacheBytes = size_t{64} << 20;
constexpr size_t kCompilationCacheBytes = size_t{32} << 20;
constexpr size_t kKeyAllowanceCacheBytes = size_t{1} << 20;

absl::StatusOr<std::shared_ptr<const LoadedPlan>> ParseLoadedPlan(std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(v1::Plan plan, plan::ParsePlan(bytes));
  KL_ASSIGN_OR_RETURN(ckks::Parameters parameters, ckks::Parameters::FromProto(plan.parameters()));
  return std::make_shared<const LoadedPlan>(LoadedPlan{std::move(plan), std::move(parameters)});
}

}  // namespace

Backend::Backend(Runtime& runtime, const v1::NodeConfig& config,
                 std::unique_ptr<store::ObjectStore> stores, std::string compiler_program)
    : runtime_(runtime),
      settings_(config.settings()),
      compiler_program_(std::move(compiler_program)),
      stores_(std::move(stores)),
      store_monitor_(runtime, *stores_, kStoreProbeInterval),
      limits_(runtime, std::bind_front(&Backend::CheckCertificateAtCoordinator, this)),
      plans_(runtime, kPlanCacheBytes),
      manifests_(runtime, kManifestCacheBytes),
      compilations_(runtime, kCompilationCacheBytes),
      key_allowances_(runtime, kKeyAllowanceCacheBytes),
      coordinator_(runtime, config, std::bind_front(&Backend::HandleUpdate, this)) {
  background_tasks_.Spawn(RunPeriodically(runtime, kStoreProbeInterval, [this] {
    coordinator_.ReportStoreState(!store_monitor_.CheckEveryGroup().ok());
  }));
}

uint64_t Backend::GetMaxWorkspaceBytes() const {
  return settings_.max_workspace_bytes() > 0 ? settings_.max_workspace_bytes()
                                             : reported_workspace_bytes_;
}

void Backend::ReportPendingPart(const Identity& caller) {
  const TimePoint now = runtime_.GetTime();
  TimePoint& report_time = pending_part_report_times_.try_emplace(caller.name, now).first->second;
  if (now < report_time) return;
  report_time = now + kMinPendingPartReportInterval;
  v1::TenantRequest request;
  request.set_tenant(caller.name);
  request.set_certificate_serial(caller.serial);
  request.set_report_pending_part(true);
  coordinator_.PostRequest(std::move(request));
}

absl::Status Backend::CheckLinks(const std::string& tenant) const {
  KL_RETURN_IF_ERROR(coordinator_.CheckLink(tenant));
  return store_monitor_.CheckEveryGroup();
}

Task<absl::StatusOr<std::shared_ptr<const LoadedPlan>>> Backend::LoadPlan(
    std::string tenant, v1::ObjectReference reference) {
  std::string name = reference.name();
  KL_CO_ASSIGN_OR_RETURN(
      auto loaded, co_await plans_.GetOrLoad(std::move(name), [this, tenant = std::move(tenant),
                                                               reference = std::move(reference)] {
        return ReadPlan(tenant, reference);
      }));
  KL_CO_RETURN_IF_ERROR(co_await catalog_.CheckNotWithdrawn(loaded->plan));
  co_return loaded;
}

std::shared_ptr<const LoadedPlan> Backend::FindPlan(const std::string& tenant,
                                                    const std::string& digest) {
  return plans_.Find(GetPlanName(tenant, digest));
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
  reported_workspace_bytes_ = std::max(reported_workspace_bytes_, message.max_workspace_bytes());
  limits_.Update(message);
  for (const v1::Placement& placement : message.placements())
    held_inputs_.HandlePlacement(placement);
}

Task<absl::Status> Backend::CheckCertificateAtCoordinator(Identity caller) {
  v1::TenantRequest request;
  request.set_tenant(caller.name);
  request.set_certificate_serial(caller.serial);
  // The response then has no circuit.
  request.mutable_read_tenant()->set_circuit_name("");
  co_return (co_await coordinator_.Call(std::move(request))).status();
}

Task<absl::StatusOr<Backend::PlanCache::Entry>> Backend::ReadPlan(std::string tenant,
                                                                  v1::ObjectReference reference) {
  // The bytes and the parsed plan exist at once.
  KL_CO_ASSIGN_OR_RETURN(const auto charge, limits_.ChargeBytes(tenant, 2 * reference.size()));
  KL_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await stores_->Get(reference));
  KL_CO_ASSIGN_OR_RETURN(auto plan, co_await RunOnPool(runtime_, Pool::kHashing, [bytes, charge] {
                           return ParseLoadedPlan(bytes.GetView());
                         }));
  KL_CO_RETURN_IF_ERROR(co_await CheckEarlierPlan(*this, tenant, plan->plan, reference, bytes));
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

}  // namespace keylease::gateway
