#include "plan/task_memory.h"

#include <vector>

#include "plan/ports.h"

namespace keylease::plan {
namespace {

// Exceeds the name, identity and plan digest of one value in a part.
constexpr uint64_t kValueHeaderBytes = 512;
// A ciphertext without a seed has two polynomials instead of one.
constexpr uint64_t kUnseededSizeFactor = 2;

// Where a value is produced and consumed, relative to a task.
struct ValueUse {
  bool is_circuit_input = false;
  bool is_per_batch = false;
  bool is_produced_inside = false;
  bool is_consumed_inside = false;
  bool is_consumed_outside = false;
};

std::vector<ValueUse> FindValueUses(const v1::Plan& plan, absl::Span<const uint32_t> stages) {
  std::vector<ValueUse> uses(plan.values_size());
  for (const v1::PlanInput* block : ListBlocks(plan.inputs())) {
    uses[block->value_index()].is_circuit_input = true;
  }
  for (int index = 0; index < plan.stages_size(); ++index) {
    const v1::Stage& stage = plan.stages(index);
    const bool is_inside =
        std::binary_search(stages.begin(), stages.end(), static_cast<uint32_t>(index));
    for (const uint32_t value : stage.input_values()) {
      (is_inside ? uses[value].is_consumed_inside : uses[value].is_consumed_outside) = true;
    }
    for (const uint32_t value : stage.output_values()) {
      uses[value].is_produced_inside = is_inside;
      uses[value].is_per_batch = stage.is_per_batch() || plan.values(value).is_summed_over_batch();
    }
  }
  return uses;
}

template <typename Indexes>
uint64_t SumMemoryBytes(const v1::Plan& plan, const Indexes& values) {
  uint64_t byte_count = 0;
  for (const uint32_t value : values) byte_count += plan.values(value).memory_bytes();
  return byte_count;
}

}  // namespace

uint64_t GetMaxInputPartBytes(const v1::Plan& plan, uint32_t chunk_count) {
  return kUnseededSizeFactor * chunk_count * GetChunkBytes(plan, plan.inputs()) +
         kValueHeaderBytes * ListBlocks(plan.inputs()).size();
}

TaskMemory GetTaskMemory(const v1::Plan& plan, absl::Span<const uint32_t> stages,
                         uint32_t chunk_count) {
  const std::vector<ValueUse> uses = FindValueUses(plan, stages);
  const auto get_serialized_bytes = [&](uint32_t value) {
    return (uses[value].is_per_batch ? 1 : chunk_count) * plan.values(value).wire_bytes();
  };
  TaskMemory memory;
  bool reads_input_part = false;
  // Values are parsed and serialized one at a time, and only that one exists twice.
  uint64_t copy_bytes = 0;
  for (uint32_t value = 0; value < uses.size(); ++value) {
    const ValueUse& use = uses[value];
    reads_input_part |= use.is_circuit_input && use.is_consumed_inside;
    if (plan.values(value).is_summed_over_batch()) {
      memory.value_bytes += 2 * plan.values(value).memory_bytes();
    }
    const bool crosses_cut = use.is_produced_inside
                                 ? use.is_consumed_outside
                                 : use.is_consumed_inside && !use.is_circuit_input;
    if (!crosses_cut) continue;
    (use.is_produced_inside ? memory.output_bytes : memory.value_bytes) +=
        get_serialized_bytes(value);
    copy_bytes = std::max(copy_bytes, get_serialized_bytes(value));
  }
  memory.value_bytes += copy_bytes;
  if (reads_input_part) memory.input_part_bytes = GetMaxInputPartBytes(plan, chunk_count);
  if (stages.back() + 1 == static_cast<uint32_t>(plan.stages_size())) {
    for (const v1::PlanOutput* block : ListBlocks(plan.outputs())) {
      memory.output_bytes += kTransferCopyCount * get_serialized_bytes(block->value_index());
    }
  }
  for (const uint32_t& stage : stages) {
    memory.min_step_bytes =
        std::max(memory.min_step_bytes,
                 GetStepBytes(plan, {&stage, 1}) + plan.stages(stage).constant_bytes());
  }
  return memory;
}

uint64_t GetUncutWorkspaceBytes(const v1::Plan& plan, uint32_t chunk_count) {
  uint64_t byte_count = 0;
  for (const bool is_per_batch : {false, true}) {
    std::vector<uint32_t> stages;
    for (int index = 0; index < plan.stages_size(); ++index) {
      if (plan.stages(index).is_per_batch() == is_per_batch) stages.push_back(index);
    }
    if (stages.empty()) continue;
    byte_count = std::max(
        byte_count, GetTaskMemory(plan, stages, is_per_batch ? 1 : chunk_count).GetMinBytes());
  }
  return byte_count;
}

uint64_t GetStepBytes(const v1::Plan& plan, absl::Span<const uint32_t> stages) {
  uint64_t peak_bytes = 0;
  for (const uint32_t stage : stages) {
    peak_bytes = std::max(peak_bytes, plan.stages(stage).workspace_bytes());
  }
  return peak_bytes + SumMemoryBytes(plan, plan.stages(stages.front()).input_values()) +
         SumMemoryBytes(plan, plan.stages(stages.back()).output_values());
}

}  // namespace keylease::plan
