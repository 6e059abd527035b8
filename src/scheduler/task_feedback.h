// What the scheduler learns from a task that has succeeded.
#pragma once

#include "scheduler/job_runner.h"

namespace keylease::scheduler {

// Corrects the compute time of the task's working sets, the speed and the transfer delay of its
// worker, and the pool's `costs`.
void UpdateEstimates(const Attempt& attempt, const v1::TaskResult& result, CostEstimator& costs);

}  // namespace keylease::scheduler
