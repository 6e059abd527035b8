#include "coordinator/shard/retention.h"

#include "base/identifiers.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kSweepInterval{10};

}  // namespace

RetentionSweeper::RetentionSweeper(const ShardParts& parts, JobManager& jobs)
    : parts_(parts), jobs_(jobs) {
  tasks_.Spawn(RunSweeps());
}

Task<void> RetentionSweeper::RunSweeps() {
  while (true) {
    co_await WaitForNextInterval(parts_.context, kSweepInterval);
    StartSweeps();
  }
}

void RetentionSweeper::StartSweeps() {
  for (const auto& [name, tenant] : parts_.registry.GetTenants()) {
    if (tenant.settings().retention_s() != 0 && sweeping_tenants_.insert(name).second) {
      tasks_.Spawn(SweepTenant(tenant));
    }
  }
}

Task<void> RetentionSweeper::SweepTenant(const v1::TenantRecord& tenant) {
  co_await parts_.context.session.WaitUntilCompared();
  for (std::string start_after_job_id; tenant.settings().retention_s() != 0;) {
    const auto page = co_await parts_.archive.ListArchived(tenant, start_after_job_id);
    if (!page.ok() || page->empty()) break;
    co_await DeleteExpiredJobs(tenant, *page);
    // A job finishes after the time in its identifier, unless its client's clock was ahead. So the
    // sweep skips the identifiers of the retention period, and continues with those of the future.
    start_after_job_id = page->back().header().job_id();
    const uint64_t now_ms = parts_.context.runtime.GetUnixMilliseconds();
    if (GetJobCreationTime(start_after_job_id) + tenant.settings().retention_s() * 1000 > now_ms) {
      start_after_job_id = std::max(start_after_job_id, FormatJobIdPrefix(now_ms));
    }
  }
  sweeping_tenants_.erase(tenant.name());
}

bool RetentionSweeper::HasExpired(const v1::TenantRecord& tenant, const v1::JobRecord& job) const {
  const uint64_t retention_ms = tenant.settings().retention_s() * 1000;
  // The shard time protects against a wrong wall clock, now or at the outcome. The wall clock
  // protects a record that has no shard time.
  return retention_ms != 0 &&
         job.finished_shard_time_ms() + retention_ms <= GetTenantTimeMs(parts_.context, tenant) &&
         job.finished_unix_ms() + retention_ms <= parts_.context.runtime.GetUnixMilliseconds();
}

Task<void> RetentionSweeper::DeleteExpiredJobs(const v1::TenantRecord& tenant,
                                               const std::vector<v1::JobRecord>& page) {
  std::vector<Task<void>> deletions;
  for (const v1::JobRecord& job : page) {
    if (HasExpired(tenant, job)) deletions.push_back(DeleteJob(tenant, job.header().job_id()));
  }
  if (!deletions.empty()) parts_.registry.VerifyTenant(tenant);
  co_await WhenAll(parts_.context.runtime, std::move(deletions));
}

Task<void> RetentionSweeper::DeleteJob(const v1::TenantRecord& tenant, const std::string& job_id) {
  // The tenant may have deleted the job since the listing, which has released its bytes.
  const JobLookup job = co_await parts_.archive.Find(parts_.table.GetTenant(tenant.name()), job_id);
  if (job.value_or(nullptr) == nullptr || (*job)->phase != Job::Phase::kFinished) co_return;
  const JobHandle deleted(jobs_.DeleteFinishedJob(**job, kServiceCertificate));
  while (deleted.Get() != nullptr) co_await parts_.archiver.WaitForProgress();
}

}  // namespace keylease::coordinator
