// Moves finished jobs from etcd to the stores and deletes the objects that nothing references.
#pragma once

#include <chrono>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/admission_numbers.h"
#include "coordinator/job_table.h"
#include "coordinator/registry.h"
#include "coordinator/term_context.h"

namespace keylease::coordinator {

// A job's record stays in etcd until all its garbage is gone, so the next term repeats any step
// that was interrupted.
class Collector {
 public:
  Collector(TermContext& context, Registry& registry, JobTable& table,
            const AdmissionNumbers& admission_numbers);

  // Archives a recent job after a delay. Its outcome, or its `deleted` mark, must be durable.
  void ScheduleArchival(const JobPointer& job);

 private:
  struct QueuedJob {
    EventLoop::Clock::time_point due_time;
    JobPointer job;
  };
  struct Archival {
    JobPointer job;
    // The state that is archived. Only `store_loop_` uses it.
    v1::JobRecord snapshot;
    bool was_deleted;
    uint32_t home_group;
    bool is_written = false;
  };

  void CollectInputs();
  void ArchiveDueJobs();
  void WriteBatch(const std::shared_ptr<std::vector<Archival>>& batch);
  void FinishArchival(const Archival& archival);

  TermContext& context_;
  Registry& registry_;
  JobTable& table_;
  const AdmissionNumbers& admission_numbers_;
  std::deque<QueuedJob> queue_;
  size_t archiving_count_ = 0;
  // The inputs of all lower admission numbers have been deleted.
  std::string collected_watermark_;
  bool is_collecting_inputs_ = false;
  // Runs WriteBatch, whose hashing and TLS took half of the event loop's time.
  EventLoop store_loop_;
};

}  // namespace keylease::coordinator
