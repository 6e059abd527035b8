// Pass 6: writes the scheduled graph as instructions. Values stay over QP until a rescale or a
// product needs them over Q.
#pragma once

#include <vector>

#include "compiler/analysis/error_analysis.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// The most plaintexts that one stage reads.
inline constexpr size_t kMaxStageConstantCount = 64;

struct EmittedInstruction {
  v1::Instruction instruction;
  // The index of the circuit node.
  size_t source = 0;
  bool is_per_batch = false;
  std::vector<v1::KeySlice> keys;
  std::vector<uint32_t> constants;
  // In the units of cost_model.h. See Stage.split_cost_us.
  double cost = 0;
  double split_cost = 0;
  uint64_t scratch_bytes = 0;
};

struct Program {
  // In topological order, with the per-chunk instructions first. The first values of the plan are
  // the inputs.
  std::vector<EmittedInstruction> instructions;
  // The instructions from `first_output_instruction` on yield these values, and need no key.
  std::vector<uint32_t> outputs;
  size_t first_output_instruction = 0;
  // The size of the largest slice. No instruction reads more.
  uint64_t max_key_bytes = 0;
};

// Also fills `plan.values` and `plan.constants`.
Program EmitProgram(const Graph& graph, const Schedule& schedule,
                    const ckks::Parameters& parameters, v1::Plan& plan);

}  // namespace keylease::compiler
