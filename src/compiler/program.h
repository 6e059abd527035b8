// A circuit as evaluator instructions in single assignment, before it is cut into stages.
#pragma once

#include <optional>
#include <vector>

#include "compiler/passes/graph.h"
#include "compiler/passes/switch_method.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

struct ProgramInstruction {
  // Its indices refer to the program's values and constants.
  v1::Instruction instruction;
  // The graph node that it helps to compute.
  NodeId node = 0;
  // Whether its result is that node's value.
  bool completes_node = false;
  bool is_per_batch = false;
  // Per term of a combination, the real coefficient that its multiplier stands for.
  std::vector<double> coefficients;
  // Whether it only gives its operand another scale, which takes no instruction in a plan.
  bool is_alias = false;
  // Set for the instructions of a bootstrap, which are verified as a whole: its operand.
  std::optional<uint32_t> bootstrap_operand;

  std::vector<v1::KeySlice> keys;
  std::vector<uint32_t> constants;
  // See Stage.
  double cost_us = 0;
  double split_cost_us = 0;
  uint64_t scratch_bytes = 0;
};

struct Program {
  // The first are the circuit's inputs, each once per job of `dot_product_job_count`.
  std::vector<v1::PlanValue> values;
  // The values that each of those takes.
  size_t input_block_count = 1;
  // Without digests, and possibly repeated.
  std::vector<v1::PlanConstant> constants;
  // In topological order, with the per-chunk instructions first.
  std::vector<ProgramInstruction> instructions;
  // The last instructions yield these values, one each, and need no key.
  std::vector<uint32_t> outputs;
  // The size of the largest slice, or of a cubic's two. No instruction reads more.
  uint64_t max_key_bytes = 0;
  // Set if the layout has several positions: the keys that rotate the input to them.
  std::optional<SwitchMethod> position_method;
  // Set if the layout selects ranges, and the parameters have a prime for that.
  std::optional<size_t> mask_prime_index;

  size_t GetFirstOutputInstruction() const { return instructions.size() - outputs.size(); }
};

}  // namespace keylease::compiler
