#include "coordinator/collector.h"

#include "base/logging.h"
#include "base/object_names.h"
#include "coordinator/job_archival.h"
#include "coordinator/range_deletion.h"
#include "runtime/status_join.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::milliseconds kInputCollectionInterval{500};
constexpr std::chrono::milliseconds kArchivalInterval{50};
// Within this time most clients have fetched and deleted the result, and one range deletion has
// covered the inputs of many jobs.
constexpr std::chrono::seconds kArchivalDelay{4};
constexpr size_t kMaxArchivingCount = 4096;

}  // namespace

Collector::Collector(TermContext& context, Registry& registry, JobTable& table,
                     const AdmissionNumbers& admission_numbers)
    : context_(context), registry_(registry), table_(table), admission_numbers_(admission_numbers) {
  context_.GetLoop().PostPeriodically(kInputCollectionInterval, [this] { CollectInputs(); });
  context_.GetLoop().PostPeriodically(kArchivalInterval, [this] { ArchiveDueJobs(); });
}

void Collector::ScheduleArchival(const JobPointer& job) {
  queue_.push_back({EventLoop::Clock::now() + kArchivalDelay, job});
}

void Collector::CollectInputs() {
  const std::string low_watermark = admission_numbers_.GetLowWatermark();
  if (low_watermark == collected_watermark_ || std::exchange(is_collecting_inputs_, true)) return;
  context_.RunWhenDurable([this, low_watermark] {
    const std::string prefix = GetCellInputPrefix(context_.GetCellName());
    DeleteRangeInAllGroups(context_.GetStores(), prefix, prefix + low_watermark,
                           context_.BindToLoop([this, low_watermark](const absl::Status& status) {
                             is_collecting_inputs_ = false;
                             if (status.ok()) collected_watermark_ = low_watermark;
                           }));
  });
}

void Collector::ArchiveDueJobs() {
  const auto batch = std::make_shared<std::vector<Archival>>();
  const auto now = EventLoop::Clock::now();
  for (; !queue_.empty() && queue_.front().due_time <= now && archiving_count_ < kMaxArchivingCount;
       queue_.pop_front()) {
    const JobPointer& job = queue_.front().job;
    const uint32_t home_group = registry_.GetTenants().at(GetJobKey(*job).first).home_group();
    Archival& archival = batch->emplace_back(Archival{job, *job, job->deleted(), home_group});
    if (job->admission_number() < collected_watermark_) archival.snapshot.clear_inputs();
    if (job->deleted() && !table_.CheckWatermark(GetJobKey(*job)).ok()) {
      // Deletes the job's whole result prefix in every group, which joins the adjacent tombstones.
      archival.snapshot.clear_results();
      archival.snapshot.set_has_losing_attempts(true);
    }
    ++archiving_count_;
  }
  if (batch->empty()) return;
  // A `deleted` mark in a snapshot may still be on its way to etcd.
  context_.RunWhenDurable(
      [this, batch] { store_loop_.Post([this, batch] { WriteBatch(batch); }); });
}

void Collector::WriteBatch(const std::shared_ptr<std::vector<Archival>>& batch) {
  StatusJoin join(context_.BindToLoop([this, batch](const absl::Status& first_error) {
    if (!first_error.ok())
      LogEvent(LogLevel::kWarning, "archival_postponed", {{"error", first_error}});
    for (const Archival& archival : *batch) FinishArchival(archival);
    // Frees the records outside the event loop.
    store_loop_.Post([garbage = std::move(*batch)] {});
  }));
  for (Archival& archival : *batch) {
    ArchiveJob(context_.GetStores(), archival.home_group, std::move(archival.snapshot),
               [&archival, finish = join.AddOperation()](const absl::Status& status) {
                 archival.is_written = status.ok();
                 finish(status);
               });
  }
}

void Collector::FinishArchival(const Archival& archival) {
  --archiving_count_;
  if (archival.is_written && archival.job->deleted() == archival.was_deleted) {
    table_.RemoveArchived(GetJobKey(*archival.job));
  } else {
    ScheduleArchival(archival.job);
  }
}

}  // namespace keylease::coordinator
