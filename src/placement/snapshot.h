// The scheduler's state as operators see it.
#pragma once

#include "placement/pool.h"
#include "placement/tenant_ledger.h"

namespace keylease::placement {

// Describes the workers, and the tenants that have open jobs.
v1::PoolSnapshot DescribePool(const Pool& pool, const TenantLedger& ledger);

}  // namespace keylease::placement
