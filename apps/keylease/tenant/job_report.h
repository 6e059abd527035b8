// Descriptions of a job record.
#pragma once

#include <vector>

#include "apps/common/command_registry.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::cli {

// Identifier, circuit, state, generation, record count, times and error. `plan` may be null. It
// supplies the circuit's digest where the record lacks it.
Json DescribeJob(const v1::JobRecord& job, const v1::Plan* plan = nullptr);

CommandOutput ListJobs(const std::vector<v1::JobRecord>& jobs);

// Where each stage ran, which keys moved and where the time went. `plan` names the stages and may
// be null.
CommandOutput ExplainJob(const v1::JobRecord& job, const v1::Plan* plan);

}  // namespace keylease::cli
