#include "worker/tasks/task_tracer.h"

#include <algorithm>
#include <ranges>

#include "base/logging.h"
#include "base/metrics.h"

namespace keylease::worker {
namespace {

// The trace is stored with the job's record, so its size is bounded.
constexpr size_t kMaxTracedKeyCount = 16;
constexpr double kJobSampleWeight = 1.0 / 256;

prometheus::Counter& GetTaskCounter(const std::string& outcome) {
  return GetCounter("worker_tasks_total", "Finished tasks", {{"outcome", outcome}});
}

prometheus::Histogram& GetPhaseHistogram(const std::string& phase) {
  return GetDurationHistogram("worker_task_seconds", "Time of one task in each phase",
                              {{"phase", phase}});
}

struct TaskMetrics {
  prometheus::Counter& succeeded = GetTaskCounter("succeeded");
  prometheus::Counter& failed = GetTaskCounter("failed");
  prometheus::Counter& single_runs =
      GetCounter("worker_single_run_tasks_total", "Tasks that ran once, under a linear check");
  prometheus::Gauge& jobs_per_task =
      GetGauge("worker_jobs_per_task", "Mean count of merged jobs, over the last few hundred jobs");
  prometheus::Histogram& queue = GetPhaseHistogram("queue");
  prometheus::Histogram& fetch = GetPhaseHistogram("fetch");
  prometheus::Histogram& compute = GetPhaseHistogram("compute");
  prometheus::Histogram& store = GetPhaseHistogram("store");
};

// Returns the duration in microseconds.
uint64_t ObserveDuration(Duration duration, prometheus::Histogram& histogram) {
  duration = std::max(duration, Duration::zero());
  histogram.Observe(ToSeconds(duration));
  return std::chrono::ceil<std::chrono::microseconds>(duration).count();
}

}  // namespace

void TaskTracer::EnterPhase(Phase phase) {
  const TimePoint now = runtime_.GetTime();
  durations_[static_cast<size_t>(phase_)] += now - phase_start_;
  phase_ = phase;
  phase_start_ = now;
}

void TaskTracer::RecordSchedule(const LoadedPlan& plan, const TaskSchedule& schedule) {
  trace_.set_ring_degree(plan.GetParameters().GetRingDegree());
  trace_.set_leased_key_count(schedule.keys.size());
  trace_.set_leased_key_bytes(SumResidentBytes(schedule.keys));
  for (const KeyRequirement& requirement : schedule.keys) {
    trace_.set_whole_key_bytes(trace_.whole_key_bytes() + requirement.key->top_level_bytes);
  }
}

void TaskTracer::RecordBatch(const TaskTracer& batch, uint32_t member_count, bool is_first) {
  static auto& batch_count = GetCounter("worker_merged_tasks_total", "Batches of merged jobs");
  static auto& job_count = GetCounter("worker_merged_jobs_total", "Jobs in those batches");
  phase_ = batch.phase_;
  phase_start_ = batch.phase_start_;
  durations_ = batch.durations_;
  compute_time_ = batch.compute_time_ / member_count;
  durations_[static_cast<size_t>(Phase::kQueue)] -= batch.compute_time_ - compute_time_;
  trace_ = batch.trace_;
  trace_.set_merged_job_count(member_count);
  job_count.Increment();
  if (!is_first) return;
  batch_count.Increment();
  *key_fetches_ = *batch.key_fetches_;
}

v1::TaskTrace TaskTracer::Finish(const v1::Task& task, const absl::Status& status) {
  static const TaskMetrics metrics;
  EnterPhase(phase_);
  trace_.set_store_key_bytes(key_fetches_->traffic.store_bytes);
  trace_.set_peer_key_bytes(key_fetches_->traffic.peer_bytes);
  trace_.set_disk_key_bytes(key_fetches_->traffic.disk_bytes);
  for (const KeyRequirement& key : key_fetches_->keys | std::views::take(kMaxTracedKeyCount)) {
    *trace_.add_fetched_keys() = key.GetSlice();
  }
  const auto [fetch_time, queue_time, store_time] = durations_;
  trace_.set_queue_us(ObserveDuration(queue_time - compute_time_, metrics.queue));
  trace_.set_fetch_us(ObserveDuration(fetch_time, metrics.fetch));
  trace_.set_compute_us(ObserveDuration(compute_time_, metrics.compute));
  trace_.set_store_us(ObserveDuration(store_time, metrics.store));
  (status.ok() ? metrics.succeeded : metrics.failed).Increment();
  if (trace_.ran_once()) metrics.single_runs.Increment();
  if (status.ok() && !task.result_name().empty()) {
    const double task_share = 1 / std::max(1.0, metrics.jobs_per_task.Value());
    const double sample = 1.0 / std::max(1U, trace_.merged_job_count());
    metrics.jobs_per_task.Set(1 / (task_share + kJobSampleWeight * (sample - task_share)));
  }
  if (!status.ok()) *trace_.mutable_error() = ToErrorProto(status);
  LogEvent(status.ok() ? LogLevel::kDebug : LogLevel::kWarning,
           status.ok() ? "task_succeeded" : "task_failed",
           {{"tenant", task.header().identity().tenant()},
            {"job_id", task.header().job_id()},
            {"part_index", task.part_index()},
            {"queue_us", trace_.queue_us()},
            {"fetch_us", trace_.fetch_us()},
            {"compute_us", trace_.compute_us()},
            {"store_us", trace_.store_us()},
            {"fetched_key_bytes", trace_.store_key_bytes() + trace_.peer_key_bytes()},
            {"error", status}});
  return std::move(trace_);
}

}  // namespace keylease::worker
