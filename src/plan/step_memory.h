// The memory of an executor call, from the instructions themselves. Stage.workspace_bytes is about
// twice as large, because it must hold for every release that may run a stored plan. See
// journal/decisions/shared-memory-budget.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "ckks/ring/parameters.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

class StepMemory {
 public:
  // The references must outlive it.
  StepMemory(const ckks::Parameters& parameters, const v1::Plan& plan);

  // Bounds what ExecuteStages allocates for consecutive `stages` on one chunk and one thread. That
  // includes the values that it returns and their serialization, but no input, key or constant.
  // Empty for a plan with a coefficient layout or a bootstrap.
  std::optional<uint64_t> GetExecutionBytes(std::span<const uint32_t> stages) const;

 private:
  // What `instruction` holds besides its operands and results. `key_count` includes the keys of
  // its continuations.
  uint64_t GetScratchBytes(const v1::Instruction& instruction, size_t key_count) const;

  const ckks::Parameters& parameters_;
  const v1::Plan& plan_;
  bool is_supported_ = true;
  uint64_t max_output_bytes_ = 0;
  // By value index, the last stage that reads it. UINT32_MAX for an output of the plan.
  std::vector<uint32_t> last_stages_;
};

}  // namespace keylease::plan
