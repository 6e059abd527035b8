#include "compiler/trees/downstream_circuit.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/identifiers.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/frontend/reference.h"
#include "compiler/frontend/tree_ensemble.h"
#include "compiler/passes/circuit_builder.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/passes/splitting.h"
#include "compiler/passes/stage_builder.h"
#include "compiler/slot_planner.h"
#include "plan/basis.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::compiler {
namespace {

size_t CountMaxDependencies(const Circuit& circuit) {
  std::vector<std::set<size_t>> sources(circuit.nodes.size());
  for (size_t index = 0; index < sources.size(); ++index) {
    if (index < circuit.input_count && circuit.nodes[index].inherited_error)
      sources[index] = {index};
    for (const size_t operand : circuit.nodes[index].operands) {
      sources[index].insert(sources[operand].begin(), sources[operand].end());
    }
  }
  size_t count = 1;
  for (const size_t output : circuit.outputs) count = std::max(count, sources[output].size());
  return count;
}

}  // namespace

absl::StatusOr<DownstreamCircuit> DownstreamCircuit::Create(const Circuit& circuit) {
  DownstreamCircuit downstream(circuit);
  downstream.ReplaceTrees();
  std::optional<Circuit> columns = GetMaxLength(downstream.whole_) == 1
                                       ? downstream.whole_
                                       : SplitIntoColumns(downstream.whole_);
  if (!columns) {
    return MakeCircuitError(
        "beside a tree_ensemble, each element of the other nodes takes a ciphertext of its own, "
        "and they have too many; split the circuit");
  }
  downstream.columns_ = *std::move(columns);
  downstream.FindTreeOutputs();
  return downstream;
}

void DownstreamCircuit::ReplaceTrees() {
  const std::vector<CircuitNode>& nodes = circuit_->nodes;
  const std::vector<bool> is_used = ListUsedNodes(*circuit_);
  is_placeholder_.assign(nodes.size(), true);
  for (const size_t output : circuit_->outputs) is_placeholder_[output] = false;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index].trees || !is_used[index]) continue;
    for (const size_t operand : nodes[index].operands) is_placeholder_[operand] = false;
  }
  CircuitBuilder builder(*circuit_);
  std::vector<size_t> indices(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (index >= circuit_->input_count && (!nodes[index].trees || !is_used[index])) continue;
    CircuitNode input = nodes[index];
    if (input.trees) {
      input = ConvertTreesToInput(std::move(input));
      input.inherited_error.emplace();
    } else if (is_placeholder_[index]) {
      input = {.name = input.name, .length = 1, .minimum = {0}, .maximum = {1}};
    }
    input.preprocessing.reset();
    indices[index] = builder.AddNode(std::move(input));
    source_indices_.push_back(index);
  }
  for (size_t index = circuit_->input_count; index < nodes.size(); ++index) {
    if (nodes[index].trees || !is_used[index]) continue;
    CircuitNode node = nodes[index];
    for (size_t& operand : node.operands) operand = indices[operand];
    indices[index] = builder.AddNode(std::move(node));
  }
  whole_ = std::move(builder.GetCircuit());
  for (const size_t output : circuit_->outputs) whole_.outputs.push_back(indices[output]);
}

void DownstreamCircuit::FindTreeOutputs() {
  const std::vector<bool> is_used = ListUsedNodes(columns_);
  std::vector<ElementId> outputs;
  size_t piece_index = 0;
  for (size_t input = 0; input < whole_.input_count; ++input) {
    for (size_t element = 0; element < whole_.nodes[input].length; ++piece_index) {
      if (whole_.nodes[input].inherited_error && is_used[piece_index]) {
        outputs.push_back({source_indices_[input], element});
        input_indices_.push_back(piece_index);
      }
      element += columns_.nodes[piece_index].length;
    }
  }
  forest_ = BuildForest(*circuit_, outputs);
  max_dependency_count_ = CountMaxDependencies(columns_);
}

Circuit DownstreamCircuit::MakeCircuit(std::span<const InheritedError> errors) const {
  Circuit circuit = columns_;
  for (size_t index = 0; index < errors.size(); ++index) {
    // Outputs share comparisons, but the verifier takes inputs for uncorrelated. By the
    // Cauchy-Schwarz inequality, this factor covers any correlation.
    circuit.nodes[input_indices_[index]].inherited_error = {
        errors[index].error, errors[index].variance * max_dependency_count_};
  }
  return circuit;
}

std::vector<TreeTarget> DownstreamCircuit::ListTargets(const v1::Plan& plan) const {
  std::vector<TreeTarget> targets;
  targets.reserve(input_indices_.size());
  for (const size_t index : input_indices_) {
    targets.push_back({plan::GetPrimes(plan, plan.inputs(index)), plan.inputs(index).scale()});
  }
  return targets;
}

void DownstreamCircuit::JoinInputs(const TreeStages& stages, v1::Plan& plan) const {
  auto ports = std::exchange(*plan.mutable_inputs(), {});
  for (size_t index = 0; index < circuit_->input_count; ++index) {
    v1::PlanInput& port = *plan.add_inputs();
    DescribeInputColumns(circuit_->nodes[index], port);
    if (!is_placeholder_[index]) *port.mutable_blocks() = ports[index].blocks();
    for (const TreeInput& input : stages.inputs) {
      if (input.input_index == index) *port.add_blocks() = input.block;
    }
    if (!port.blocks().empty()) continue;
    // An input needs a ciphertext, even if nothing reads it. This one holds 0.
    *port.add_blocks() = ports[index].blocks(0);
    port.mutable_blocks(0)->add_comparisons();
  }
}

absl::StatusOr<v1::Plan> DownstreamCircuit::JoinPlans(const TreeStages& stages, v1::Plan plan,
                                                      uint64_t batch_class) const {
  const v1::Plan& trees = stages.plan;
  std::map<uint32_t, uint32_t> tree_outputs;
  for (size_t index = 0; index < input_indices_.size(); ++index) {
    tree_outputs[plan.inputs(input_indices_[index]).value_index()] = stages.output_values[index];
  }
  const uint64_t input_bytes = [&] {
    uint64_t byte_count = 0;
    for (const v1::PlanInput& input : plan.inputs()) {
      byte_count += plan.values(input.value_index()).memory_bytes();
    }
    return byte_count;
  }();
  plan = JoinBlocks(whole_, std::move(plan));
  PrependStages(trees, tree_outputs, plan);
  // The other inputs wait for the stages of the trees.
  for (int index = 0; index < trees.stages_size(); ++index) {
    plan.mutable_stages(index)->set_workspace_bytes(trees.stages(index).workspace_bytes() +
                                                    input_bytes);
  }
  JoinInputs(stages, plan);
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(plan.parameters()));
  if (!trees.stages().empty() && stages.record_capacity < parameters.GetSlotCount() &&
      !(plan.has_record_ranges() && plan::GetRecordCapacity(plan) == stages.record_capacity)) {
    // Only a plan that treats every slot alike serves any capacity.
    if (plan.is_per_batch() || plan::GetRecordCapacity(plan) != parameters.GetSlotCount()) {
      return MakeCircuitError("the nodes after {} do not fit the layout of its trees",
                              QuoteText(forest_.node_name));
    }
    plan.set_reserves_known_answer(ReservesKnownAnswer(stages.record_capacity, batch_class));
    plan.set_records_per_chunk(stages.record_capacity - plan.reserves_known_answer());
  }
  KL_RETURN_IF_ERROR(CompleteInterface(*circuit_, parameters, plan));
  return plan;
}

}  // namespace keylease::compiler
