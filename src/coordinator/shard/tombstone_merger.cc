#include "coordinator/shard/tombstone_merger.h"

#include <algorithm>

#include "base/identifiers.h"
#include "base/logging.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kPassInterval{1};
// The watermark advances in steps of this fraction of the window, and at least once a minute.
constexpr uint64_t kStepsPerWindow = 8;
constexpr uint64_t kMaxStepMs = 60'000;
// A smaller correction of the clock is not worth a commit.
constexpr int64_t kClockToleranceMs = 1000;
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

TombstoneMerger::TombstoneMerger(const ShardContext& context, Registry& registry, JobTable& table,
                                 StateIndex& states)
    : context_(context), registry_(registry), table_(table), states_(states) {
  tasks_.Spawn(RunPasses());
}

Task<void> TombstoneMerger::RunPasses() {
  while (true) {
    co_await context_.runtime.Sleep(kPassInterval);
    for (const auto& [name, tenant] : registry_.GetTenants()) {
      const uint64_t window_ms = tenant.settings().submission_window_s() * 1000;
      TenantJobs& jobs = table_.GetTenant(name);
      const v1::WatermarkRecord& record = jobs.watermark;
      table_.VerifyWatermark(jobs);
      if (window_ms != 0) {
        const auto change = jobs.watermark_checksum.BeginChange();
        const uint64_t shard_time_ms = GetTenantTimeMs(context_, tenant);
        const bool has_new_offset = ObserveClock(window_ms, shard_time_ms, *change);
        if (RaiseWatermark(window_ms, shard_time_ms, *change) || has_new_offset)
          table_.SaveWatermark(jobs);
      }
      if (GetMergedEnd(record) >= record.watermark()) continue;
      co_await context_.session.WaitUntilDurable();
      if (const absl::Status status = co_await MergeTombstones(tenant); !status.ok()) {
        LogEvent(LogLevel::kWarning, "tombstone_merging_postponed",
                 {{"tenant", name}, {"error", status}});
      }
    }
  }
}

// A watermark in the future would refuse every new batch, and cannot be lowered. So the time is
// the shard time, which is never fast, plus the least offset of the wall clock over a whole window.
// It is ahead only if the wall clock has been ahead for that long.
bool TombstoneMerger::ObserveClock(uint64_t window_ms, uint64_t shard_time_ms,
                                   v1::WatermarkRecord& record) const {
  const auto offset_ms =
      static_cast<int64_t>(context_.runtime.GetUnixMilliseconds() - shard_time_ms);
  const uint64_t start_ms = record.period_start_shard_time_ms();
  if (start_ms != 0 && shard_time_ms < start_ms + window_ms) {
    if (offset_ms > record.period_clock_offset_ms() - kClockToleranceMs) return false;
  } else {
    if (start_ms != 0) record.set_previous_clock_offset_ms(record.period_clock_offset_ms());
    record.set_period_start_shard_time_ms(shard_time_ms);
  }
  record.set_period_clock_offset_ms(offset_ms);
  return true;
}

bool TombstoneMerger::RaiseWatermark(uint64_t window_ms, uint64_t shard_time_ms,
                                     v1::WatermarkRecord& record) const {
  if (!record.has_previous_clock_offset_ms()) return false;
  const uint64_t now_ms = std::min<uint64_t>(
      context_.runtime.GetUnixMilliseconds(),
      shard_time_ms + std::min(record.previous_clock_offset_ms(), record.period_clock_offset_ms()));
  if (window_ms > now_ms) return false;
  const uint64_t step_ms = std::min(window_ms / kStepsPerWindow, kMaxStepMs);
  // Without tombstones to merge, nothing is refused.
  const std::string watermark = std::min(
      FormatJobIdPrefix((now_ms - window_ms) / step_ms * step_ms), record.greatest_deleted_id());
  if (watermark <= record.watermark()) return false;
  record.set_watermark(watermark);
  return true;
}

// Requires that the tenant's watermark is durable.
Task<absl::Status> TombstoneMerger::MergeTombstones(const v1::TenantRecord& tenant) {
  TenantJobs& jobs = table_.GetTenant(tenant.name());
  const v1::WatermarkRecord& record = jobs.watermark;
  // Every job between the merged identifiers and this one is in the archive.
  std::string limit = record.watermark();
  const JobIndex& recent_jobs = jobs.recent_jobs;
  const auto first_unmerged = recent_jobs.lower_bound(record.merged_end());
  if (first_unmerged != recent_jobs.end())
    limit = std::min(limit, std::string(first_unmerged->first));

  const std::string prefix = GetJobRecordPrefix(tenant.name());
  for (std::string begin = GetMergedEnd(record); begin < limit; begin = record.merged_end()) {
    KL_CO_ASSIGN_OR_RETURN(
        const store::ScanResult page,
        co_await store::ScanInGroups(context_.stores, store::GetHomeGroups(tenant), prefix + begin,
                                     prefix + limit, kPageJobCount));
    // A longer bound could fall between a job's record and its results.
    const std::string end = page.end.substr(prefix.size(), kJobIdSize);
    KL_CO_RETURN_IF_ERROR(co_await DeleteUnusedNames(tenant, begin, end, page.objects));
    KL_CO_RETURN_IF_ERROR(co_await states_.MergeTombstones(jobs, begin, end));
    jobs.watermark_checksum.BeginChange()->set_merged_end(end);
    table_.SaveWatermark(jobs);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> TombstoneMerger::DeleteUnusedNames(const v1::TenantRecord& tenant,
                                                      const std::string& begin,
                                                      const std::string& end,
                                                      const std::vector<store::Object>& records) {
  const std::string record_prefix = GetJobRecordPrefix(tenant.name());
  const std::string result_prefix = GetTenantResultPrefix(tenant.name());
  std::vector<Task<absl::Status>> deletions;
  const auto delete_names = [&](const std::string& record_begin, const std::string& result_begin,
                                const std::string& record_end, const std::string& result_end) {
    if (record_begin < record_end) {
      deletions.push_back(DeleteRangeInHomeGroups(context_, tenant, record_begin, record_end));
    }
    if (result_begin < result_end) {
      deletions.push_back(DeleteRangeInAllGroups(context_, result_begin, result_end));
    }
  };
  const std::string record_barrier = record_prefix + kSeekBarrierName;
  const std::string result_barrier = result_prefix + kSeekBarrierName;
  delete_names(record_barrier, result_barrier, store::GetNameSuccessor(record_barrier),
               store::GetNameSuccessor(result_barrier));

  std::string record_begin = record_prefix + begin;
  std::string result_begin = result_prefix + begin;
  for (const store::Object& job : records) {
    const std::string& record_name = job.reference.name();
    const std::string job_id = record_name.substr(record_prefix.size());
    if (job_id >= end) break;
    const std::string results = GetResultPrefix(tenant.name(), job_id);
    delete_names(record_begin, result_begin, record_name, results);
    record_begin = store::GetNameSuccessor(record_name);
    result_begin = GetPrefixEnd(results);
  }
  delete_names(record_begin, result_begin, record_prefix + end, result_prefix + end);
  return WhenAllSucceed(context_.runtime, std::move(deletions));
}

}  // namespace keylease::coordinator
