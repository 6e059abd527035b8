#include "compiler/analysis/job_cost.h"

#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::compiler {

double EstimateJobMicroseconds(const v1::Plan& plan, uint64_t record_count,
                               double byte_microseconds) {
  record_count = GetPlannedRecordCount(record_count);
  const ckks::Parameters parameters = ckks::Parameters::FromProto(plan.parameters()).value();
  double microseconds = byte_microseconds * (plan::GetInputBytes(parameters, plan, record_count) +
                                             plan::GetResultBytes(parameters, plan, record_count));
  for (const v1::Stage& stage : plan.stages()) {
    microseconds +=
        stage.cost_us() * (stage.is_per_batch() ? 1 : plan::GetChunkCount(plan, record_count));
  }
  return microseconds;
}

}  // namespace keylease::compiler
