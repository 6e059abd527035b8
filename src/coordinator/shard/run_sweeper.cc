#include "coordinator/shard/run_sweeper.h"

#include <set>

#include "runtime/backoff.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

// By then a deposed leader and its workers have stopped. The TombstoneMerger deletes what a paused
// worker stores later.
constexpr std::chrono::seconds kSweepDelay{15};
// Exceeds the time from the start of a run to its acceptance or the deletion of its results.
constexpr uint64_t kMaxRunDurationMs = 15'000;
constexpr size_t kPageSize = 500;

}  // namespace

void RaiseProvisionalBegin(TenantJobs& tenant, uint64_t now_unix_ms) {
  if (tenant.needs_sweep) return;
  tenant.watermark_checksum.BeginChange()->set_provisional_begin_unix_ms(
      std::max(tenant.watermark.provisional_begin_unix_ms(),
               now_unix_ms - kMaxProvisionalAgeMs - kMaxRunDurationMs));
}

RunSweeper::RunSweeper(const ShardContext& context, const Registry& registry, JobTable& table,
                       JobArchive& archive)
    : context_(context), table_(table), archive_(archive) {
  for (const auto& [name, record] : registry.GetTenants()) {
    TenantJobs& tenant = table_.GetTenant(name);
    tenant.needs_sweep = tenant.watermark.provisional_begin_unix_ms() < tenant.orphan_end_ms;
    if (tenant.needs_sweep) tasks_.Spawn(SweepTenant(tenant));
  }
}

Task<void> RunSweeper::SweepTenant(TenantJobs& tenant) {
  co_await context_.runtime.Sleep(kSweepDelay);
  co_await context_.session.WaitUntilCompared();
  for (const uint32_t group : context_.stores.GetGroupIndexes()) {
    for (Backoff backoff(context_.runtime, {}); !(co_await SweepGroup(tenant, group)).ok();) {
      co_await backoff.Wait();
    }
  }
  tenant.needs_sweep = false;
  RaiseProvisionalBegin(tenant, context_.runtime.GetUnixMilliseconds());
  table_.SaveWatermark(tenant);
}

Task<absl::Status> RunSweeper::SweepGroup(TenantJobs& tenant, uint32_t group) {
  const Semaphore::Permit permit = co_await sweep_permit_.Acquire();
  const std::string prefix = GetTenantResultPrefix(tenant.GetName());
  const std::string end = prefix + FormatJobIdPrefix(tenant.orphan_end_ms);
  std::string begin = prefix + FormatJobIdPrefix(tenant.watermark.provisional_begin_unix_ms());
  while (begin < end) {
    KL_CO_ASSIGN_OR_RETURN(const store::ScanResult page,
                           co_await context_.stores.Scan(group, begin, end, kPageSize));
    begin = page.end;
    std::vector<std::string> results;
    for (const store::Object& object : page.objects) {
      if (IsHeldResult(object.reference.name())) results.push_back(object.reference.name());
    }
    KL_CO_ASSIGN_OR_RETURN(const auto orphans, co_await FindOrphans(tenant, std::move(results)));
    if (orphans.empty()) continue;
    // A deposed leader lacks the records of its successor.
    co_await context_.session.WaitUntilDurable();
    for (const std::string& name : orphans) {
      KL_CO_RETURN_IF_ERROR(co_await context_.stores.Delete(group, name));
    }
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<std::vector<std::string>>> RunSweeper::FindOrphans(
    TenantJobs& tenant, std::vector<std::string> results) {
  std::vector<std::string> orphans;
  if (results.empty()) co_return orphans;
  const auto get_job_id = [offset = GetTenantResultPrefix(tenant.GetName()).size()](
                              const std::string& name) { return name.substr(offset, kJobIdSize); };
  // One scan spares most results their lookup.
  const std::string prefix = GetJobRecordPrefix(tenant.GetName());
  const std::string end = store::GetNameSuccessor(prefix + get_job_id(results.back()));
  std::set<std::string> archived_names;
  for (std::string begin = prefix + get_job_id(results.front()); begin < end;) {
    KL_CO_ASSIGN_OR_RETURN(
        const store::ScanResult page,
        co_await store::ScanInGroups(context_.stores, store::GetHomeGroups(*tenant.record), begin,
                                     end, kPageSize));
    for (const store::Object& record : page.objects) archived_names.insert(record.reference.name());
    begin = page.end;
  }
  for (std::string& name : results) {
    const std::string job_id = get_job_id(name);
    if (archived_names.contains(prefix + job_id)) continue;
    const JobLookup job = co_await archive_.Find(tenant, job_id);
    if (!job.ok() && !HasErrorCode(job.status(), ErrorCode::kDeleted)) co_return job.status();
    // The archival of a job deletes the results that its record does not name.
    if (job.value_or(nullptr) != nullptr) continue;
    const auto admitted = tenant.admitted_jobs.find(job_id);
    if (admitted == tenant.admitted_jobs.end() ||
        IsResultOfOtherAdmission(name, admitted->second->open->record->admission_number())) {
      orphans.push_back(std::move(name));
    }
  }
  co_return orphans;
}

}  // namespace keylease::coordinator
