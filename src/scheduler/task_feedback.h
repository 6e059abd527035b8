// What the scheduler learns from a task that has succeeded.
#pragma once

#include "scheduler/job_runner.h"

namespace keylease::scheduler {

// Corrects the compute time of the task's working sets, the speed and the transfer delay of its
// worker, and the pool's `costs`.
void UpdateEstimates(const Attempt& attempt, const v1::TaskResult& result, CostEstimator& costs);

// The time that storing `result` took, beyond what its size explains. May be negative.
double GetStoreDelaySeconds(const v1::TaskResult& result);

}  // namespace keylease::scheduler
