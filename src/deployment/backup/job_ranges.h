// A snapshot has each tenant's jobs and results in ranges of job identifiers. The next snapshot
// shares the pages of each range that is unchanged in the stores, and does not read them.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "keylease/v1/backup.pb.h"
#include "keylease/v1/tenant.pb.h"
#include "store/client/object_store.h"

namespace keylease::deployment {

// The names in [first, second).
using NameRange = std::pair<std::string, std::string>;
using JobRanges = std::vector<v1::JobRange>;

NameRange GetRecordRange(const v1::JobRange& range);
NameRange GetResultRange(const v1::JobRange& range);

// Returns those of `ranges` whose digests are still those of two replicas of every group.
Task<absl::StatusOr<JobRanges>> SelectUnchangedRanges(store::ObjectStore& stores, JobRanges ranges);

// Returns ranges of about 1,000 jobs, without pages, that cover the job identifiers of `tenant`
// which are in none of `unchanged_ranges`.
Task<absl::StatusOr<JobRanges>> DivideOtherJobs(store::ObjectStore& stores, v1::TenantRecord tenant,
                                                const JobRanges& unchanged_ranges);

}  // namespace keylease::deployment
