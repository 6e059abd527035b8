// The scheduler's state as operators see it.
#pragma once

#include "scheduler/fair_queue.h"
#include "scheduler/pool.h"

namespace keylease::scheduler {

// Describes the workers, and the tenants that have open jobs.
v1::PoolSnapshot DescribePool(const Pool& pool, const FairQueue& fair_queue);

}  // namespace keylease::scheduler
