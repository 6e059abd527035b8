#include "scheduler/task_feedback.h"

#include <algorithm>

namespace keylease::scheduler {
namespace {

// A working set's compute time is an average over about this many tasks.
constexpr uint32_t kMaxSampleCount = 10;
// A longer task counts like one of this length. Otherwise the error of one bulk plan's estimate
// would count as its worker's speed for hundreds of tasks.
constexpr double kMaxSampleSeconds = 0.25;
constexpr double kMinSlowdown = 0.25;
constexpr double kMaxSlowdown = 16;
// Any healthy link is faster than this.
constexpr double kMinLinkBytesPerSecond = 25e6;
constexpr double kResultCopyCount = 3;
constexpr double kTransferDelaySampleWeight = 0.25;

void RecordTransferDelay(const Attempt& attempt, const v1::TaskResult& result) {
  const Job& job = *attempt.job;
  // The wait for another worker's values is not the fault of this one.
  const StageGroup& group = job.plan->groups[attempt.groups.front()];
  if (!group.inputs.empty() || group.is_per_batch) return;
  const double byte_count =
      std::max(1U, attempt.member_count) *
      (job.record->inputs(attempt.part_index).size() + kResultCopyCount * result.result().size());
  const double delay_s = (result.trace().fetch_us() + result.trace().store_us()) / 1e6 -
                         byte_count / kMinLinkBytesPerSecond;
  double& mean_s = attempt.worker->transfer_delay_s;
  mean_s += kTransferDelaySampleWeight * (std::max(delay_s, 0.0) - mean_s);
}

// The limits keep one preempted or mismeasured task from distorting the estimate.
double LimitMeasurement(double measured_s, double estimated_s) {
  return std::clamp(measured_s, 0.1 * estimated_s, 8 * estimated_s);
}

// An estimate of a plan, and the limited measurement.
struct ComputeSample {
  double planned_s = 0;
  double measured_s = 0;
};

ComputeSample UpdateGroupEstimates(const Attempt& attempt, double measured_s) {
  const BoundPlan& plan = *attempt.job->plan;
  const uint32_t chunk_count = attempt.job->parts[attempt.part_index].chunk_count;
  double planned_s = 0;
  double estimated_s = 0;
  for (const uint32_t group : attempt.groups) {
    planned_s += plan.groups[group].chunk_s * chunk_count;
    estimated_s += plan.working_sets[group]->chunk_s * chunk_count * attempt.worker->slowdown;
  }
  measured_s = LimitMeasurement(measured_s, estimated_s);
  for (const uint32_t group : attempt.groups) {
    WorkingSet& working_set = *plan.working_sets[group];
    working_set.sample_count = std::min(working_set.sample_count + 1, kMaxSampleCount);
    working_set.chunk_s *= 1 + (measured_s / estimated_s - 1) / working_set.sample_count;
    working_set.chunk_s = std::max(working_set.chunk_s, plan.groups[group].min_chunk_s);
  }
  return {planned_s, measured_s};
}

ComputeSample UpdateBatchEstimate(const Attempt& attempt, double measured_s) {
  MergedPlan& merged = attempt.job->plan->merged_plans[attempt.merged_plan_index];
  measured_s = LimitMeasurement(measured_s, attempt.compute_s);
  merged.sample_count = std::min(merged.sample_count + 1, kMaxSampleCount);
  merged.compute_factor +=
      (measured_s / attempt.worker->slowdown / attempt.planned_s - merged.compute_factor) /
      merged.sample_count;
  merged.task_s = merged.compute_factor * attempt.planned_s;
  return {attempt.planned_s, measured_s};
}

}  // namespace

double GetStoreDelaySeconds(const v1::TaskResult& result) {
  const double byte_count =
      kResultCopyCount * std::max(1U, result.trace().merged_job_count()) * result.result().size();
  return result.trace().store_us() / 1e6 - byte_count / kMinLinkBytesPerSecond;
}

void UpdateEstimates(const Attempt& attempt, const v1::TaskResult& result, CostEstimator& costs) {
  const v1::TaskTrace& trace = result.trace();
  auto& worker_ids = attempt.job->plan->working_sets[attempt.groups.front()]->checked_worker_ids;
  if (trace.ran_once()) {
    worker_ids.insert(attempt.worker->id);
  } else {
    worker_ids.erase(attempt.worker->id);
  }
  // A load shares its core with transfers, and encodes constants. A batch counts once, and only if
  // it has run as it was sent.
  if (attempt.is_load || result.task_id() != attempt.operation_id ||
      trace.merged_job_count() != attempt.member_count) {
    return;
  }
  Worker& worker = *attempt.worker;
  RecordTransferDelay(attempt, result);
  const double measured_s = trace.compute_us() / 1e6 * std::max(1U, attempt.member_count);
  const ComputeSample sample = attempt.member_count > 0 ? UpdateBatchEstimate(attempt, measured_s)
                                                        : UpdateGroupEstimates(attempt, measured_s);
  const double weight = std::min(1.0, kMaxSampleSeconds / sample.planned_s);
  const double planned_s = weight * sample.planned_s;
  costs.RecordCompute(planned_s, weight * sample.measured_s, trace.ran_once());
  worker.compute_factor.RecordTask(planned_s * costs.GetComputeFactor(trace.ran_once()),
                                   weight * sample.measured_s);
  worker.slowdown = std::clamp(worker.compute_factor.GetFactor(), kMinSlowdown, kMaxSlowdown);
  // The remainder also has the time of other tasks in the same batch. A command and a report
  // together take no longer than the read of an input.
  const double remainder_s = ToSeconds(attempt.compute_end_time - attempt.dispatch_time) -
                             measured_s - trace.queue_us() / 1e6;
  costs.RecordDispatchDelay(std::min(remainder_s, 2 * trace.fetch_us() / 1e6));
}

}  // namespace keylease::scheduler
