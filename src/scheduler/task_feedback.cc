#include "scheduler/task_feedback.h"

#include <algorithm>

namespace keylease::scheduler {
namespace {

// A working set's compute time is an average over about this many tasks.
constexpr uint32_t kMaxSampleCount = 10;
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
      job.record->inputs(attempt.part_index).size() + kResultCopyCount * result.result().size();
  const double delay_s = (result.trace().fetch_us() + result.trace().store_us()) / 1e6 -
                         byte_count / kMinLinkBytesPerSecond;
  double& mean_s = attempt.worker->transfer_delay_s;
  mean_s += kTransferDelaySampleWeight * (std::max(delay_s, 0.0) - mean_s);
}

}  // namespace

void UpdateEstimates(const Attempt& attempt, const v1::TaskResult& result, CostEstimator& costs) {
  // A load shares its core with transfers, and encodes constants.
  if (attempt.is_load || attempt.compute_s <= 0) return;
  const Job& job = *attempt.job;
  const v1::TaskTrace& trace = result.trace();
  Worker& worker = *attempt.worker;
  RecordTransferDelay(attempt, result);
  const double measured_s = trace.compute_us() / 1e6;
  double planned_s = 0;
  double estimated_s = 0;
  for (const uint32_t group : attempt.groups) {
    planned_s += job.plan->groups[group].chunk_s * job.parts[attempt.part_index].chunk_count;
    estimated_s +=
        job.plan->working_sets[group]->chunk_s * job.parts[attempt.part_index].chunk_count;
  }
  estimated_s *= worker.slowdown;
  // The limits keep one preempted or mismeasured task from distorting the estimate.
  const double ratio = std::clamp(measured_s / estimated_s, 0.1, 8.0);
  for (const uint32_t group : attempt.groups) {
    WorkingSet& working_set = *job.plan->working_sets[group];
    working_set.sample_count = std::min(working_set.sample_count + 1, kMaxSampleCount);
    working_set.chunk_s *= 1 + (ratio - 1) / working_set.sample_count;
  }
  costs.RecordCompute(planned_s, ratio * estimated_s);
  worker.compute_factor.RecordTask(planned_s, ratio * estimated_s);
  worker.slowdown = std::clamp(worker.compute_factor.GetFactor() / costs.GetComputeFactor(),
                               kMinSlowdown, kMaxSlowdown);
  // The remainder also has the time of other tasks in the same batch. A command and a report
  // together take no longer than the read of an input.
  const double remainder_s = ToSeconds(attempt.compute_end_time - attempt.dispatch_time) -
                             measured_s - trace.queue_us() / 1e6;
  costs.RecordDispatchDelay(std::min(remainder_s, 2 * trace.fetch_us() / 1e6));
}

}  // namespace keylease::scheduler
