#include "coordinator/shard/tenant_eraser.h"

#include <limits>

#include "base/logging.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr uint64_t kAboveEveryGeneration = std::numeric_limits<uint64_t>::max();
// A worker that does not confirm gets the minimum generation when it next attaches.
constexpr std::chrono::seconds kWorkerTimeout{1};

// Keeps what the audit log and the usage report need.
v1::TenantRecord MakeDeletedRecord(const v1::TenantRecord& tenant) {
  v1::TenantRecord record = tenant;
  record.set_state(v1::TENANT_STATE_DELETED);
  record.clear_circuits();
  record.clear_pending_circuits();
  record.clear_collectable_circuit_objects();
  record.clear_current();
  record.clear_uploads();
  record.clear_prepared();
  record.clear_result_bytes();
  record.clear_secret_usage();
  return record;
}

}  // namespace

TenantEraser::TenantEraser(const ShardParts& parts, JobManager& jobs) : parts_(parts), jobs_(jobs) {
  for (auto& [name, tenant] : parts_.registry.GetTenants()) MaybeStartErasure(tenant);
}

void TenantEraser::MaybeStartErasure(v1::TenantRecord& tenant) {
  if (tenant.state() == v1::TENANT_STATE_ACTIVE) return;
  if (started_tenants_.insert(tenant.name()).second) tasks_.Spawn(EraseTenant(tenant));
}

Task<void> TenantEraser::EraseTenant(v1::TenantRecord& tenant) {
  const ShardContext& context = parts_.context;
  co_await EndJobs(tenant);
  co_await context.session.WaitUntilDurable();
  // Each term sends this, for a worker that has been cut off since the deletion.
  context.scheduler.SetMinimumGeneration(tenant.name(), kAboveEveryGeneration);
  if (tenant.state() == v1::TENANT_STATE_DELETED) co_return;
  co_await WhenAny(context.runtime, context.scheduler.WaitForMinimumGeneration(tenant.name()),
                   context.runtime.Sleep(kWorkerTimeout));

  // Old metadata must not bring back a tenant whose objects are gone.
  co_await parts_.backup.WaitUntilCopied(tenant);
  for (Backoff backoff(context.runtime, {});; co_await backoff.Wait()) {
    const absl::Status status = co_await DeleteObjects(tenant.name());
    if (status.ok()) break;
    LogEvent(LogLevel::kWarning, "tenant_deletion_postponed",
             {{"tenant", tenant.name()}, {"error", status}});
  }
  parts_.registry.VerifyTenant(tenant);
  tenant = MakeDeletedRecord(tenant);
  parts_.registry.CommitTenant(tenant);
  LogEvent(LogLevel::kInfo, "tenant_deleted", {{"tenant", tenant.name()}});
}

// No job is accepted and no generation is committed after the deletion.
Task<void> TenantEraser::EndJobs(const v1::TenantRecord& tenant) {
  co_await jobs_.CancelAllJobs(tenant.name());
  // The end of a drain sets a lower minimum generation.
  for (Backoff backoff(parts_.context.runtime, {}); tenant.has_retiring();) co_await backoff.Wait();
}

// The tombstones also refuse the writes that are still in progress.
Task<absl::Status> TenantEraser::DeleteObjects(const std::string& tenant) {
  for (const std::string& prefix : {GetTenantPrefix(tenant), GetTenantInputPrefix(tenant)}) {
    KL_CO_RETURN_IF_ERROR(co_await DeletePrefixInAllGroups(parts_.context, prefix));
  }
  co_return absl::OkStatus();
}

}  // namespace keylease::coordinator
