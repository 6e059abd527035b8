#include "coordinator/outcome_reporter.h"

#include <map>
#include <utility>

#include "base/logging.h"
#include "base/metrics.h"
#include "runtime/await.h"

namespace keylease::coordinator {

OutcomeReporter::~OutcomeReporter() {
  Flush();
  AwaitResult<bool>([this](auto done) { loop_.Post([done] { done(true); }); });
}

void OutcomeReporter::AddOutcome(const v1::JobRecord& job) {
  const auto duration_ms = static_cast<int64_t>(job.finished_unix_ms() - job.accepted_unix_ms());
  outcomes_.push_back({job.header().identity().tenant(), job.header().job_id(), job.state(),
                       static_cast<double>(duration_ms) / 1000, job.error()});
}

void OutcomeReporter::Flush() {
  if (outcomes_.empty()) return;
  loop_.Post([outcomes = std::exchange(outcomes_, {})] {
    for (const Outcome& outcome : outcomes) ReportOutcome(outcome);
  });
}

void OutcomeReporter::ReportOutcome(const Outcome& outcome) {
  const auto get_counter = [](const char* state) {
    return &GetCounter("jobs_finished_total", "Jobs with an outcome", {{"state", state}});
  };
  static const std::map<v1::JobState, prometheus::Counter*> kCounters = {
      {v1::JOB_STATE_SUCCEEDED, get_counter("succeeded")},
      {v1::JOB_STATE_FAILED, get_counter("failed")},
      {v1::JOB_STATE_CANCELLED, get_counter("cancelled")}};
  static auto& durations =
      GetDurationHistogram("job_duration_seconds", "Time from acceptance to outcome");
  kCounters.at(outcome.state)->Increment();
  durations.Observe(outcome.duration_s);
  LogEvent(outcome.state == v1::JOB_STATE_FAILED ? LogLevel::kWarning : LogLevel::kInfo,
           "job_finished",
           {{"tenant", outcome.tenant},
            {"job_id", outcome.job_id},
            {"duration_s", outcome.duration_s},
            {"code", outcome.error.code()},
            {"error", outcome.error.message()}});
}

}  // namespace keylease::coordinator
