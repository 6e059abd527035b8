// The jobs that compute before they are accepted.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "scheduler/job_runner.h"

namespace keylease::scheduler {

// Nothing durable refers to such a job, so it may be dropped at any time: it then starts again when
// it is accepted.
class EarlyJobs {
 public:
  explicit EarlyJobs(JobRunner& runner) : runner_(runner) {}

  void AddJob(Job& job);
  // If the job of `record` started early, lets it finish if its inputs are the accepted ones, and
  // drops it otherwise.
  void HandleAcceptance(const v1::JobRecord& record);
  // Drops the jobs whose acceptance is overdue, because their results occupy workers' memory.
  void DropOverdueJobs(TimePoint now);
  void DropTenantJobs(const std::string& tenant);

 private:
  template <typename Predicate>
  void DropJobsIf(Predicate predicate);

  JobRunner& runner_;
  // Includes jobs that were accepted or closed since the last DropJobsIf.
  std::vector<uint64_t> job_numbers_;
};

}  // namespace keylease::scheduler
