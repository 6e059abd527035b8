// Deletes the results of the provisional runs that ended with an earlier shard.
#pragma once

#include <string>
#include <vector>

#include "coordinator/shard/job_archive.h"

namespace keylease::coordinator {

// A tenant's WatermarkRecord bounds the identifiers of such runs. Only the shard that admitted a
// job can commit its run, so a result of another admission that no record names is garbage.
class RunSweeper {
 public:
  RunSweeper(const ShardContext& context, const Registry& registry, JobTable& table,
             JobArchive& archive);

 private:
  Task<void> SweepTenant(TenantJobs& tenant);
  Task<absl::Status> SweepGroup(TenantJobs& tenant, uint32_t group);
  // Returns those of `results` whose jobs have no record. They must be in order of name.
  Task<absl::StatusOr<std::vector<std::string>>> FindOrphans(TenantJobs& tenant,
                                                             std::vector<std::string> results);

  const ShardContext& context_;
  JobTable& table_;
  JobArchive& archive_;
  // One tenant at a time, which limits the load on the stores.
  Semaphore sweep_permit_{context_.runtime, 1};
  TaskGroup tasks_;
};

// Raises `provisional_begin_unix_ms` as far as the present runs and the sweep allow.
void RaiseProvisionalBegin(TenantJobs& tenant, uint64_t now_unix_ms);

// A job whose identifier is older does not run provisionally, which keeps the swept range short.
inline constexpr uint64_t kMaxProvisionalAgeMs = 45'000;

}  // namespace keylease::coordinator
