#include "compiler/passes/staging.h"

#include <map>
#include <set>

#include "base/digest.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

constexpr size_t kNone = SIZE_MAX;

// Callers that emit their own program pass a graph that only names its nodes.
size_t CountInputValues(const Circuit& circuit, const Graph& graph, const Program& program) {
  return circuit.input_count * graph.dot_product_job_count * program.input_block_count;
}

// Moves the constants to the plan, each once, and returns their new indices.
std::vector<uint32_t> MoveConstants(const ckks::Parameters& parameters, Program& program,
                                    v1::Plan& plan) {
  std::map<std::string, uint32_t> indices_by_digest;
  std::vector<uint32_t> indices;
  for (v1::PlanConstant& constant : program.constants) {
    constant.set_digest(ComputeDigest(parameters.GetDigest() + constant.SerializeAsString()));
    const auto [entry, is_new] =
        indices_by_digest.try_emplace(constant.digest(), plan.constants_size());
    if (is_new) *plan.add_constants() = std::move(constant);
    indices.push_back(entry->second);
  }
  return indices;
}

void RenumberConstants(const std::vector<uint32_t>& indices, ProgramInstruction& emitted) {
  v1::Instruction& instruction = emitted.instruction;
  for (uint32_t& constant : emitted.constants) constant = indices[constant];
  if (instruction.combine().has_constant()) {
    instruction.mutable_combine()->set_constant(indices[instruction.combine().constant()]);
  }
  if (instruction.has_coefficient_product()) {
    instruction.mutable_coefficient_product()->mutable_constants()->Assign(
        emitted.constants.begin(), emitted.constants.end());
  }
  if (!instruction.has_sum_rotations() || instruction.sum_rotations().is_unweighted()) return;
  for (auto& term : *instruction.mutable_sum_rotations()->mutable_terms()) {
    term.set_constant(indices[term.constant()]);
  }
}

// Moves the values and constants to the plan, and removes the instructions that only rename a
// value.
void MoveOperands(size_t input_count, const ckks::Parameters& parameters, Program& program,
                  v1::Plan& plan) {
  const std::vector<uint32_t> constant_indices = MoveConstants(parameters, program, plan);
  std::vector<uint32_t> indices(program.values.size());
  const auto move_value = [&](uint32_t value) {
    *plan.add_values() = std::move(program.values[value]);
    return indices[value] = plan.values_size() - 1;
  };
  for (uint32_t input = 0; input < input_count; ++input) move_value(input);
  for (ProgramInstruction& emitted : program.instructions) {
    v1::Instruction& instruction = emitted.instruction;
    for (uint32_t& operand : *instruction.mutable_operands()) operand = indices[operand];
    if (emitted.is_alias) {
      indices[instruction.results(0)] = instruction.operands(0);
      continue;
    }
    for (uint32_t& result : *instruction.mutable_results()) result = move_value(result);
    RenumberConstants(constant_indices, emitted);
  }
  std::erase_if(program.instructions, std::mem_fn(&ProgramInstruction::is_alias));
  for (uint32_t& output : program.outputs) output = indices[output];
}

// The instructions [begin, end) and what they read.
struct StageDraft {
  size_t begin = 0;
  size_t end = 0;
  size_t source = 0;
  bool is_per_batch = false;
  std::vector<v1::KeySlice> keys;
  std::set<uint32_t> constants;
};

// Whether the next instruction belongs to other work than `draft`. An instruction without a key
// that completes the draft's work stays, so that the values that leave a stage are small.
bool StartsOtherWork(const Graph& graph, const Program& program, const StageDraft& draft) {
  const ProgramInstruction& next = program.instructions[draft.end];
  if (next.is_per_batch != draft.is_per_batch) return true;
  if (draft.end >= program.GetFirstOutputInstruction()) {
    return draft.end == program.GetFirstOutputInstruction() && program.outputs.size() > 1;
  }
  if (draft.keys.empty() || graph.nodes[next.node].source == draft.source) return false;
  // Values are numbered in the order of their instructions.
  const uint32_t first_result = program.instructions[draft.begin].instruction.results(0);
  const auto& operands = next.instruction.operands();
  return !next.keys.empty() || *std::min_element(operands.begin(), operands.end()) < first_result;
}

// Appends the next instruction to `draft`, unless it must start a new stage.
bool TryExtend(const Graph& graph, const Program& program, const ckks::Parameters& parameters,
               StageDraft& draft) {
  const ProgramInstruction& next = program.instructions[draft.end];
  const bool adds_keys = !std::ranges::all_of(
      next.keys, [&](const v1::KeySlice& key) { return plan::ContainsKey(draft.keys, key); });
  std::vector<v1::KeySlice> keys;
  if (adds_keys) {
    keys = draft.keys;
    plan::MergeKeys(next.keys, keys);
  }
  if (draft.end > draft.begin &&
      (StartsOtherWork(graph, program, draft) ||
       (adds_keys && plan::GetKeyBytes(parameters, keys) > program.max_key_bytes) ||
       draft.constants.size() + next.constants.size() > kMaxStageConstantCount)) {
    return false;
  }
  if (draft.keys.empty()) draft.source = graph.nodes[next.node].source;
  draft.is_per_batch = next.is_per_batch;
  if (adds_keys) draft.keys = std::move(keys);
  draft.constants.insert(next.constants.begin(), next.constants.end());
  ++draft.end;
  return true;
}

class StageWriter {
 public:
  StageWriter(const Circuit& circuit, const Graph& graph, Program program,
              const ckks::Parameters& parameters, v1::Plan& plan)
      : circuit_(circuit),
        graph_(graph),
        program_(std::move(program)),
        parameters_(parameters),
        plan_(plan),
        producer_stages_(plan.values_size(), kNone),
        last_uses_(plan.values_size()) {
    for (size_t index = 0; index < program_.instructions.size(); ++index) {
      for (const uint32_t operand : program_.instructions[index].instruction.operands()) {
        last_uses_[operand] = index;
      }
    }
    for (const uint32_t output : program_.outputs) last_uses_[output] = kNone;
    for (size_t input = 0; input < CountInputValues(circuit, graph, program_); ++input) {
      live_bytes_ += plan.values(input).memory_bytes();
    }
  }

  void Run() {
    for (size_t begin = 0; begin < program_.instructions.size();) {
      StageDraft draft{begin, begin};
      while (draft.end < program_.instructions.size() &&
             TryExtend(graph_, program_, parameters_, draft)) {
      }
      AddStage(draft);
      begin = draft.end;
    }
  }

 private:
  void AddStage(const StageDraft& draft) {
    v1::Stage& stage = *plan_.add_stages();
    stage.set_name(circuit_.nodes[draft.source].name);
    stage.set_is_per_batch(draft.is_per_batch);
    stage.mutable_keys()->Add(draft.keys.begin(), draft.keys.end());
    for (const uint32_t constant : draft.constants) {
      stage.add_constants(constant);
      stage.set_constant_bytes(stage.constant_bytes() + plan_.constants(constant).memory_bytes());
    }
    AddDataFlow(draft, stage);
    for (size_t index = draft.begin; index < draft.end; ++index) {
      stage.set_workspace_bytes(std::max(stage.workspace_bytes(), TrackMemory(index)));
      stage.set_cost_us(stage.cost_us() + program_.instructions[index].cost_us);
      *stage.add_instructions() = std::move(program_.instructions[index].instruction);
    }
    stage.set_split_cost_us(program_.instructions[draft.begin].split_cost_us);
  }

  void AddDataFlow(const StageDraft& draft, v1::Stage& stage) {
    const size_t stage_index = plan_.stages_size() - 1;
    std::set<uint32_t> inputs;
    std::set<uint32_t> dependencies;
    for (size_t index = draft.begin; index < draft.end; ++index) {
      const v1::Instruction& instruction = program_.instructions[index].instruction;
      for (const uint32_t operand : instruction.operands()) {
        if (producer_stages_[operand] == stage_index) continue;
        inputs.insert(operand);
        if (producer_stages_[operand] != kNone) dependencies.insert(producer_stages_[operand]);
      }
      for (const uint32_t result : instruction.results()) {
        producer_stages_[result] = stage_index;
        if (last_uses_[result] >= draft.end) stage.add_output_values(result);
      }
    }
    stage.mutable_input_values()->Add(inputs.begin(), inputs.end());
    stage.mutable_dependencies()->Add(dependencies.begin(), dependencies.end());
  }

  // Returns the peak memory during one instruction, and releases the operands that it ends.
  uint64_t TrackMemory(size_t index) {
    const ProgramInstruction& emitted = program_.instructions[index];
    for (const uint32_t result : emitted.instruction.results()) {
      live_bytes_ += plan_.values(result).memory_bytes();
    }
    const uint64_t peak_bytes = live_bytes_ + emitted.scratch_bytes;
    const auto& operands = emitted.instruction.operands();
    for (const uint32_t operand : std::set(operands.begin(), operands.end())) {
      if (last_uses_[operand] == index) live_bytes_ -= plan_.values(operand).memory_bytes();
    }
    return peak_bytes;
  }

  const Circuit& circuit_;
  const Graph& graph_;
  Program program_;
  const ckks::Parameters& parameters_;
  v1::Plan& plan_;
  // Per value.
  std::vector<size_t> producer_stages_;
  std::vector<size_t> last_uses_;
  uint64_t live_bytes_ = 0;
};

}  // namespace

std::vector<uint32_t> CutStages(const Circuit& circuit, const Graph& graph, Program program,
                                const ckks::Parameters& parameters, v1::Plan& plan) {
  MoveOperands(CountInputValues(circuit, graph, program), parameters, program, plan);
  std::vector<uint32_t> outputs = program.outputs;
  StageWriter(circuit, graph, std::move(program), parameters, plan).Run();
  return outputs;
}

}  // namespace keylease::compiler
