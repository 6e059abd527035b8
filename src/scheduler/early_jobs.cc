#include "scheduler/early_jobs.h"

#include <algorithm>

namespace keylease::scheduler {
namespace {

// Shorter than the time after which a worker that holds a result would look stalled.
constexpr std::chrono::milliseconds kAcceptanceTimeout{500};

bool HaveSameInputs(const v1::JobRecord& left, const v1::JobRecord& right) {
  return std::equal(left.inputs().begin(), left.inputs().end(), right.inputs().begin(),
                    right.inputs().end(), [](const auto& left_input, const auto& right_input) {
                      return left_input.group() == right_input.group() &&
                             left_input.name() == right_input.name() &&
                             left_input.digest() == right_input.digest();
                    });
}

}  // namespace

template <typename Predicate>
void EarlyJobs::DropJobsIf(Predicate predicate) {
  std::erase_if(job_numbers_, [&](uint64_t job_number) {
    Job* job = runner_.FindJob(job_number);
    if (job == nullptr || job->is_accepted) return true;
    if (!predicate(*job)) return false;
    runner_.CloseJob(*job);
    return true;
  });
}

void EarlyJobs::AddJob(Job& job) {
  job.is_accepted = false;
  job_numbers_.push_back(job.number);
}

void EarlyJobs::HandleAcceptance(const v1::JobRecord& record) {
  if (job_numbers_.empty()) return;
  Job* job = runner_.FindJob(record.header().identity().tenant(), record.header().job_id());
  if (job == nullptr || job->is_accepted) return;
  if (HaveSameInputs(*job->record, record)) {
    runner_.AcceptJob(*job);
  } else {
    runner_.CloseJob(*job);
  }
}

void EarlyJobs::DropOverdueJobs(TimePoint now) {
  DropJobsIf([now](const Job& job) {
    return job.plan != nullptr && now - job.start_time > kAcceptanceTimeout;
  });
}

void EarlyJobs::DropTenantJobs(const std::string& tenant) {
  DropJobsIf([&tenant](const Job& job) { return job.GetTenant() == tenant; });
}

}  // namespace keylease::scheduler
