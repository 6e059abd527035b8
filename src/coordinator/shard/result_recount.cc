#include "coordinator/shard/result_recount.h"

#include "absl/cleanup/cleanup.h"
#include "base/logging.h"
#include "runtime/backoff.h"
#include "tenancy/stored_bytes.h"

namespace keylease::coordinator {

void UpdateResultBytes(const Job& job, uint64_t previous_bytes) {
  const auto apply_change = [&](uint64_t total_bytes) {
    return total_bytes - std::min(total_bytes, previous_bytes) + job.stored_bytes;
  };
  v1::TenantRecord& tenant = *job.tenant->record;
  tenant.set_result_bytes(apply_change(tenant.result_bytes()));
  std::optional<ResultRecount>& recount = job.tenant->recount;
  if (!recount) return;
  if (job.id.GetView() <= recount->last_job_id) {
    recount->byte_count = apply_change(recount->byte_count);
  } else {
    recount->later_byte_counts[std::string(job.id)] = job.stored_bytes;
  }
}

Task<void> RecountResultBytes(const ShardContext& context, Registry& registry, JobArchive& archive,
                              TenantJobs& tenant) {
  co_await context.session.WaitUntilCompared();
  v1::TenantRecord& record = *tenant.record;
  ResultRecount& recount = tenant.recount.emplace();
  const absl::Cleanup end_recount = [&] { tenant.recount.reset(); };
  std::map<std::string, uint64_t>& later_counts = recount.later_byte_counts;
  for (const auto& [job_id, job] : tenant.recent_jobs) {
    later_counts.emplace(job_id, job->stored_bytes);
  }
  for (Backoff backoff(context.runtime, {});;) {
    const auto page = co_await archive.ListArchived(record, recount.last_job_id);
    if (record.state() != v1::TENANT_STATE_ACTIVE) {
      co_return context.session.Commit({DeletePendingRecount(record.name())});
    }
    if (IsRetryable(page.status())) {
      co_await backoff.Wait();
      continue;
    }
    if (!page.ok()) {
      // The next term repeats the recount.
      co_return LogEvent(LogLevel::kWarning, "result_bytes_not_recounted",
                         {{"tenant", record.name()}, {"error", page.status()}});
    }
    if (page->empty()) break;
    for (const v1::JobRecord& job : *page) {
      later_counts.try_emplace(job.header().job_id(), GetStoredBytes(job));
    }
    recount.last_job_id = page->back().header().job_id();
    while (!later_counts.empty() && later_counts.begin()->first <= recount.last_job_id) {
      recount.byte_count += later_counts.extract(later_counts.begin()).mapped();
    }
  }
  for (const auto& [job_id, byte_count] : later_counts) recount.byte_count += byte_count;
  if (recount.byte_count != record.result_bytes()) {
    registry.ChangeUsage(record)->set_result_bytes(recount.byte_count);
  }
  context.session.Commit({DeletePendingRecount(record.name())});
}

}  // namespace keylease::coordinator
