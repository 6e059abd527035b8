// Keeps a tenant's `result_bytes`, and computes it again after a loss of metadata.
#pragma once

#include "coordinator/shard/job_archive.h"

namespace keylease::coordinator {

// Call it when `job.stored_bytes` has changed from `previous_bytes`. The caller saves the usage.
void UpdateResultBytes(const Job& job, uint64_t previous_bytes);

// Sums the tenant's job records while the shard serves it.
Task<void> RecountResultBytes(const ShardContext& context, Registry& registry, JobArchive& archive,
                              TenantJobs& tenant);

}  // namespace keylease::coordinator
