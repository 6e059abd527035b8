#include "coordinator/tombstone_merger.h"

#include <algorithm>

#include "base/identifiers.h"
#include "base/logging.h"
#include "base/object_names.h"
#include "coordinator/range_deletion.h"
#include "runtime/status_join.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kPassInterval{1};
// The watermark advances in steps of this fraction of the window, and at least once a minute.
constexpr uint64_t kStepsPerWindow = 8;
constexpr uint64_t kMaxStepMs = 60'000;
constexpr size_t kPageJobCount = 256;
// Not greater than any job identifier.
constexpr char kLeastJobId[] = "0";
// A store finds the tombstone of a name by seeking the next tombstone's end. Until a compaction,
// that seek would step over every tombstone that a following range has replaced. A separate
// tombstone in front of the range, for a name that no job has, stops it.
constexpr char kSeekBarrierName[] = "-";

std::string GetMergedEnd(const v1::WatermarkRecord& record) {
  return record.merged_end().empty() ? kLeastJobId : record.merged_end();
}

}  // namespace

TombstoneMerger::TombstoneMerger(TermContext& context, Registry& registry, JobTable& table)
    : context_(context), registry_(registry), table_(table) {
  context_.GetLoop().PostPeriodically(kPassInterval, [this] { StartPass(); });
}

void TombstoneMerger::StartPass() {
  if (std::exchange(is_pass_running_, true)) return;
  for (const auto& entry : registry_.GetTenants()) unvisited_tenants_.push_back(&entry.second);
  VisitNextTenant();
}

void TombstoneMerger::VisitNextTenant() {
  while (!unvisited_tenants_.empty()) {
    const v1::TenantRecord& tenant = *unvisited_tenants_.back();
    unvisited_tenants_.pop_back();
    const v1::WatermarkRecord& record = table_.GetWatermark(tenant.name());
    const auto merge = [this, &tenant] { StartMerge(tenant); };
    if (RaiseWatermark(tenant)) return table_.SaveWatermark(tenant.name(), merge);
    if (GetMergedEnd(record) < record.watermark()) return context_.GetLoop().Post(merge);
  }
  is_pass_running_ = false;
}

bool TombstoneMerger::RaiseWatermark(const v1::TenantRecord& tenant) {
  const uint64_t window_ms = tenant.settings().submission_window_s() * 1000;
  const uint64_t now_ms = GetUnixMilliseconds();
  if (window_ms == 0 || window_ms > now_ms) return false;
  const uint64_t step_ms = std::min(window_ms / kStepsPerWindow, kMaxStepMs);
  v1::WatermarkRecord& record = table_.GetWatermark(tenant.name());
  // Without tombstones to merge nothing is refused, and a wrong clock refuses no new batch.
  const std::string watermark = std::min(
      FormatJobIdPrefix((now_ms - window_ms) / step_ms * step_ms), record.greatest_deleted_id());
  if (watermark <= record.watermark()) return false;
  record.set_watermark(watermark);
  return true;
}

void TombstoneMerger::StartMerge(const v1::TenantRecord& tenant) {
  const v1::WatermarkRecord& record = table_.GetWatermark(tenant.name());
  merge_limit_ = record.watermark();
  const JobTable::TenantJobs& recent_jobs = table_.GetRecentJobs(tenant.name());
  const auto first_unmerged = recent_jobs.lower_bound(record.merged_end());
  if (first_unmerged != recent_jobs.end()) {
    merge_limit_ = std::min(merge_limit_, first_unmerged->first);
  }
  MergeNextPage(tenant);
}

void TombstoneMerger::MergeNextPage(const v1::TenantRecord& tenant) {
  const std::string begin = GetMergedEnd(table_.GetWatermark(tenant.name()));
  if (begin >= merge_limit_) return VisitNextTenant();
  const std::string prefix = GetJobRecordPrefix(tenant.name());
  context_.GetStores().ScanAsync(
      tenant.home_group(), prefix + begin, prefix + merge_limit_, kPageJobCount,
      context_.BindToLoop([this, &tenant](const absl::StatusOr<store::ScanResult>& page) {
        page.ok() ? DeleteUnusedNames(tenant, *page) : PostponeTenant(tenant, page.status());
      }));
}

void TombstoneMerger::DeleteUnusedNames(const v1::TenantRecord& tenant,
                                        const store::ScanResult& page) {
  const std::string record_prefix = GetJobRecordPrefix(tenant.name());
  const std::string result_prefix = GetTenantResultPrefix(tenant.name());
  // A longer bound could fall between a job's record and its results.
  const std::string end = page.end.substr(record_prefix.size(), kJobIdSize);
  StatusJoin join(context_.BindToLoop([this, &tenant, end](const absl::Status& status) {
    if (!status.ok()) return PostponeTenant(tenant, status);
    table_.GetWatermark(tenant.name()).set_merged_end(end);
    table_.SaveWatermark(tenant.name());
    MergeNextPage(tenant);
  }));
  store::StoreClient& stores = context_.GetStores();
  const auto delete_names = [&](const std::string& record_begin, const std::string& result_begin,
                                const std::string& record_end, const std::string& result_end) {
    if (record_begin < record_end) {
      stores.DeleteRangeAsync(tenant.home_group(), record_begin, record_end, join.AddOperation());
    }
    if (result_begin < result_end) {
      DeleteRangeInAllGroups(stores, result_begin, result_end, join.AddOperation());
    }
  };
  const std::string record_barrier = record_prefix + kSeekBarrierName;
  const std::string result_barrier = result_prefix + kSeekBarrierName;
  delete_names(record_barrier, result_barrier, store::GetNameSuccessor(record_barrier),
               store::GetNameSuccessor(result_barrier));

  const std::string begin = GetMergedEnd(table_.GetWatermark(tenant.name()));
  std::string record_begin = record_prefix + begin;
  std::string result_begin = result_prefix + begin;
  for (const store::Object& job : page.objects) {
    const std::string& record_name = job.reference.name();
    const std::string job_id = record_name.substr(record_prefix.size());
    if (job_id >= end) break;
    const std::string results = GetResultPrefix(tenant.name(), job_id);
    delete_names(record_begin, result_begin, record_name, results);
    record_begin = store::GetNameSuccessor(record_name);
    result_begin = GetPrefixEnd(results);
  }
  delete_names(record_begin, result_begin, record_prefix + end, result_prefix + end);
}

void TombstoneMerger::PostponeTenant(const v1::TenantRecord& tenant, const absl::Status& error) {
  LogEvent(LogLevel::kWarning, "tombstone_merging_postponed",
           {{"tenant", tenant.name()}, {"error", error}});
  VisitNextTenant();
}

}  // namespace keylease::coordinator
