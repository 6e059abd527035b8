#include "coordinator/collector.h"

#include <algorithm>
#include <vector>

#include "common/logging.h"
#include "common/object_names.h"
#include "common/status.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::milliseconds kInputCollectionInterval{500};
constexpr std::chrono::milliseconds kArchivalInterval{50};
// Within this time most clients have fetched the result, and one range deletion has covered the
// inputs of many jobs.
constexpr std::chrono::seconds kArchivalDelay{2};
constexpr size_t kMaxArchivingCount = 4096;

}  // namespace

Collector::Collector(TermContext& context, Registry& registry, JobTable& table,
                     const TicketBook& tickets)
    : context_(context), registry_(registry), table_(table), tickets_(tickets) {
  context_.GetLoop().PostPeriodically(kInputCollectionInterval, [this] { CollectInputs(); });
  context_.GetLoop().PostPeriodically(kArchivalInterval, [this] { ArchiveDueJobs(); });
}

void Collector::ScheduleArchival(const JobPointer& job) {
  queue_.push_back({EventLoop::Clock::now() + kArchivalDelay, job});
}

void Collector::CollectInputs() {
  const std::string floor = tickets_.GetFloor();
  if (floor == collected_floor_ || std::exchange(is_collecting_inputs_, true)) return;
  context_.RunWhenDurable([this, floor] {
    const std::string prefix = GetCellInputPrefix(context_.GetCellName());
    context_.DeleteRangeInAllGroups(prefix, prefix + floor,
                                    context_.BindToLoop([this, floor](const absl::Status& status) {
                                      is_collecting_inputs_ = false;
                                      if (status.ok()) collected_floor_ = floor;
                                    }));
  });
}

void Collector::ArchiveDueJobs() {
  std::vector<JobPointer> due_jobs;
  const auto now = EventLoop::Clock::now();
  for (; !queue_.empty() && queue_.front().due_time <= now && archiving_count_ < kMaxArchivingCount;
       queue_.pop_front()) {
    due_jobs.push_back(std::move(queue_.front().job));
    ++archiving_count_;
  }
  for (const JobPointer& job : due_jobs) ArchiveJob(job);
}

void Collector::ArchiveJob(const JobPointer& job) {
  // The copy fixes which state is archived. A `deleted` mark in it may still be on its way to etcd.
  context_.RunWhenDurable([this, job, record = *job]() mutable {
    StatusJoin join(context_.BindToLoop(
        [this, job, was_deleted = record.deleted()](const absl::Status& status) {
          --archiving_count_;
          if (!status.ok()) {
            LogEvent(LogLevel::kDebug, "archival_postponed",
                     {{"job_id", job->header().job_id()}, {"error", status}});
          }
          if (!status.ok() || job->deleted() != was_deleted) return ScheduleArchival(job);
          table_.RemoveArchived(GetJobKey(*job));
        }));
    DeleteGarbage(record, join);
    WriteRecord(std::move(record), join);
  });
}

void Collector::DeleteGarbage(const v1::JobRecord& job, StatusJoin& join) {
  const auto delete_objects = [&](const auto& references) {
    for (const v1::ObjectReference& reference : references) {
      context_.GetStores().DeleteAsync(reference.group(), reference.name(), join.AddOperation());
    }
  };
  if (job.ticket() >= collected_floor_) delete_objects(job.inputs());
  if (job.deleted()) delete_objects(job.results());
  if (!job.has_losing_attempts()) return;

  // Deleting the ranges around the results also refuses the attempts that are still running.
  std::vector<std::string> kept_names;
  for (const v1::ObjectReference& result : job.results()) kept_names.push_back(result.name());
  std::sort(kept_names.begin(), kept_names.end());
  const std::string prefix =
      GetResultPrefix(job.header().identity().tenant(), job.header().job_id());
  std::string begin = prefix;
  for (const std::string& name : kept_names) {
    context_.DeleteRangeInAllGroups(begin, name, join.AddOperation());
    begin = store::GetNameSuccessor(name);
  }
  context_.DeleteRangeInAllGroups(begin, GetPrefixEnd(prefix), join.AddOperation());
}

void Collector::WriteRecord(v1::JobRecord job, StatusJoin& join) {
  const std::string& tenant = job.header().identity().tenant();
  const uint32_t group = registry_.GetTenants().at(tenant).home_group();
  std::string name = GetJobRecordPrefix(tenant) + job.header().job_id();
  if (job.deleted()) {
    // The tombstone keeps the identifier in use.
    return context_.GetStores().DeleteAsync(group, std::move(name), join.AddOperation());
  }
  job.clear_inputs();
  job.clear_has_losing_attempts();
  context_.GetStores().PutAsync(
      group, std::move(name), job.SerializeAsString(),
      [finish = join.AddOperation()](const absl::StatusOr<v1::ObjectReference>& reference) {
        // Another release may have serialized the same record differently.
        const bool exists = HasErrorCode(reference.status(), ErrorCode::kAlreadyExists);
        finish(exists ? absl::OkStatus() : reference.status());
      });
}

}  // namespace keylease::coordinator
