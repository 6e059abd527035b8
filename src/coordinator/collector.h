// Moves finished jobs from etcd to the stores and deletes the objects that nothing references.
#pragma once

#include <chrono>
#include <deque>
#include <string>

#include "common/status_join.h"
#include "coordinator/job_table.h"
#include "coordinator/registry.h"
#include "coordinator/term_context.h"
#include "coordinator/ticket_book.h"

namespace keylease::coordinator {

// A job's record stays in etcd until all its garbage is gone, so the next term repeats any step
// that was interrupted.
class Collector {
 public:
  Collector(TermContext& context, Registry& registry, JobTable& table, const TicketBook& tickets);

  // Archives a recent job after a delay. Its outcome, or its `deleted` mark, must be durable.
  void ScheduleArchival(const JobPointer& job);

 private:
  struct QueuedJob {
    EventLoop::Clock::time_point due_time;
    JobPointer job;
  };

  void CollectInputs();
  void ArchiveDueJobs();
  void ArchiveJob(const JobPointer& job);
  void DeleteGarbage(const v1::JobRecord& job, StatusJoin& join);
  void WriteRecord(v1::JobRecord job, StatusJoin& join);

  TermContext& context_;
  Registry& registry_;
  JobTable& table_;
  const TicketBook& tickets_;
  std::deque<QueuedJob> queue_;
  size_t archiving_count_ = 0;
  // The inputs of all lower tickets have been deleted.
  std::string collected_floor_;
  bool is_collecting_inputs_ = false;
};

}  // namespace keylease::coordinator
