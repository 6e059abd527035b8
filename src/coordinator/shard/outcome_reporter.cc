#include "coordinator/shard/outcome_reporter.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "base/logging.h"
#include "base/metrics.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::milliseconds kFlushDelay{200};
constexpr double kBucketsPerDoubling = 8;

prometheus::Counter* GetStateCounter(const char* state) {
  return &GetCounter("jobs_finished_total", "Jobs with an outcome", {{"state", state}});
}

}  // namespace

void OutcomeReporter::AddOutcome(const v1::JobRecord& job) {
  const auto duration_ms = static_cast<int64_t>(job.finished_unix_ms() - job.accepted_unix_ms());
  unconfirmed_outcomes_.push_back(
      {GetTenantName(job), JobId(job.header().job_id()), job.state(), duration_ms, job.error()});
  responses_.RunWhenDurable([this] { ConfirmOldestOutcome(); });
}

void OutcomeReporter::ConfirmOldestOutcome() {
  const int64_t duration_ms = unconfirmed_outcomes_.front().duration_ms;
  outcomes_.push_back(std::move(unconfirmed_outcomes_.front()));
  unconfirmed_outcomes_.pop_front();
  if (outcomes_.size() == 1) tasks_.Spawn(FlushAfterDelay());
  const double doubling_count = std::log2(std::max<int64_t>(duration_ms, 1));
  ++job_counts_by_bucket_[static_cast<int>(std::ceil(doubling_count * kBucketsPerDoubling))];
}

void OutcomeReporter::DescribeDurations(v1::GetShardResponse& response) const {
  for (const auto& [index, job_count] : job_counts_by_bucket_) {
    v1::DurationBucket& bucket = *response.add_job_durations();
    bucket.set_max_duration_s(std::exp2(index / kBucketsPerDoubling) / 1000);
    bucket.set_job_count(job_count);
  }
}

Task<void> OutcomeReporter::FlushAfterDelay() {
  co_await runtime_.Sleep(kFlushDelay);
  runtime_.SubmitWork(Pool::kDisk,
                      [outcomes = std::exchange(outcomes_, {})] { ReportOutcomes(outcomes); });
}

void OutcomeReporter::ReportOutcomes(const std::vector<Outcome>& outcomes) {
  static const std::map<v1::JobState, prometheus::Counter*> kCounters = {
      {v1::JOB_STATE_SUCCEEDED, GetStateCounter("succeeded")},
      {v1::JOB_STATE_FAILED, GetStateCounter("failed")},
      {v1::JOB_STATE_CANCELLED, GetStateCounter("cancelled")}};
  static auto& durations =
      GetDurationHistogram("job_duration_seconds", "Time from acceptance to outcome");
  for (const Outcome& outcome : outcomes) {
    kCounters.at(outcome.state)->Increment();
    const double duration_s = static_cast<double>(outcome.duration_ms) / 1000;
    durations.Observe(duration_s);
    LogEvent(outcome.state == v1::JOB_STATE_FAILED ? LogLevel::kWarning : LogLevel::kInfo,
             "job_finished",
             {{"tenant", outcome.tenant},
              {"job_id", outcome.job_id.GetView()},
              {"duration_s", duration_s},
              {"code", outcome.error.code()},
              {"error", outcome.error.message()}});
  }
}

}  // namespace keylease::coordinator
