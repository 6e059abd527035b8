#include "coordinator/retention.h"

#include "base/identifiers.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kSweepInterval{10};

}  // namespace

RetentionSweeper::RetentionSweeper(TermContext& context, Registry& registry, JobTable& table,
                                   JobManager& jobs)
    : registry_(registry), table_(table), jobs_(jobs) {
  context.GetLoop().PostPeriodically(kSweepInterval, [this] { StartSweeps(); });
}

void RetentionSweeper::StartSweeps() {
  registry_.CommitCell();
  for (const auto& [name, tenant] : registry_.GetTenants()) {
    if (tenant.settings().retention_s() != 0 && sweeping_tenants_.insert(name).second) {
      SweepPage(tenant, "");
    }
  }
}

void RetentionSweeper::SweepPage(const v1::TenantRecord& tenant,
                                 const std::string& start_after_job_id) {
  table_.ListArchived(tenant, start_after_job_id,
                      [this, &tenant](const absl::StatusOr<std::vector<v1::JobRecord>>& page) {
                        if (page.ok() && DeleteExpiredJobs(tenant, *page)) {
                          return SweepPage(tenant, page->back().header().job_id());
                        }
                        sweeping_tenants_.erase(tenant.name());
                      });
}

bool RetentionSweeper::DeleteExpiredJobs(const v1::TenantRecord& tenant,
                                         const std::vector<v1::JobRecord>& page) {
  const uint64_t retention_ms = tenant.settings().retention_s() * 1000;
  if (page.empty() || retention_ms == 0) return false;
  const uint64_t now_ms = GetUnixMilliseconds();
  const uint64_t cell_time_ms = registry_.GetCellTimeMs();
  for (const v1::JobRecord& job : page) {
    // The cell time protects against a wrong wall clock, now or at the outcome. The wall clock
    // protects a record that has no cell time.
    if (job.finished_cell_time_ms() + retention_ms <= cell_time_ms &&
        job.finished_unix_ms() + retention_ms <= now_ms && !table_.IsRecent(GetJobKey(job))) {
      jobs_.DeleteJob(std::make_shared<v1::JobRecord>(job));
    }
  }
  // Pages are in order of creation, and a job finishes after its creation.
  return GetJobCreationTime(page.back().header().job_id()) + retention_ms <= now_ms;
}

}  // namespace keylease::coordinator
