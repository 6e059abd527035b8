#include "compiler/coefficients/coefficient_emission.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/digest.h"
#include "ckks/evaluator/evaluator.h"
#include "compiler/passes/plan_interface.h"
#include "plan/basis.h"

namespace keylease::compiler {
namespace {

// The sum, its rotation and an addend, each with up to twice the limbs of a value.
constexpr uint64_t kTemporaryValueCount = 6;

// By input value, its integer weights in one output block, with rows and columns within the blocks.
using BlockWeights = std::map<uint32_t, std::vector<MatrixEntry>>;

class CoefficientEmitter {
 public:
  CoefficientEmitter(const AffineCircuit& affine, const ckks::Parameters& parameters,
                     const Blocking& blocking, const CoefficientScales& scales)
      : affine_(affine),
        parameters_(parameters),
        blocking_(blocking),
        scales_(scales),
        stride_(blocking.record_stride) {}

  v1::Plan Run(const Circuit& circuit) && {
    *plan_.mutable_parameters() = parameters_.ToProto();
    plan_.mutable_coefficient_layout()->set_record_stride(stride_);
    plan_.set_records_per_chunk(blocking_.GetRecordsPerChunk(parameters_.GetRingDegree()));
    plan_.set_reserves_known_answer(true);
    plan_.set_allows_public_key(circuit.allows_public_key);
    stage_.set_name(circuit.nodes[circuit.outputs.back()].name);
    for (size_t index = 0; index < circuit.input_count; ++index) AddInput(circuit.nodes[index]);
    for (const size_t index : circuit.outputs) AddOutput(circuit.nodes[index]);
    CompleteStage();
    return std::move(plan_);
  }

 private:
  template <typename Port>
  Port& AddBlock(size_t first_element, double scale, Port& port) {
    Port& block = *port.add_blocks();
    block.set_value_index(plan_.values_size());
    block.set_length(std::min<size_t>(stride_, port.length() - first_element));
    block.set_limb_count(1);
    block.set_scale(scale);
    block.mutable_compact_format();
    *plan_.add_values() = plan::MakeValue(parameters_, {kBasis}, scale);
    return block;
  }

  void AddInput(const CircuitNode& node) {
    const size_t first_column = affine_.first_columns[plan_.inputs_size()];
    first_values_.push_back(plan_.values_size());
    v1::PlanInput& input = *plan_.add_inputs();
    DescribeInputColumns(node, input);
    for (size_t element = 0; element < node.length;) {
      v1::PlanInput& block = AddBlock(element, scales_.input_scale, input);
      for (size_t index = 0; index < block.length(); ++index, ++element) {
        block.add_offsets(affine_.centers[first_column + element]);
        block.add_packing_factors(scales_.packing_factors[first_column + element]);
      }
    }
  }

  void AddOutput(const CircuitNode& node) {
    const LinearMap& map = affine_.outputs[plan_.outputs_size()];
    const double weight_scale = scales_.weight_scales[plan_.outputs_size()];
    const std::vector<RowRange> ranges = ListRowRanges(affine_, map);
    v1::PlanOutput& output = *plan_.add_outputs();
    DescribeOutputColumns(node, output);
    auto entry = map.entries.begin();
    for (size_t row = 0; row < node.length;) {
      v1::PlanOutput& block = AddBlock(row, scales_.input_scale * weight_scale, output);
      for (size_t index = 0; index < block.length(); ++index, ++row) {
        const auto [center, radius, error] = ranges[row];
        block.add_offsets(center);
        output.add_minimum(center - radius - error);
        output.add_maximum(center + radius + error);
      }
      const auto begin = entry;
      while (entry != map.entries.end() && entry->row < row) ++entry;
      AddInstruction(RoundWeights({begin, entry}, weight_scale), block.value_index());
    }
  }

  BlockWeights RoundWeights(std::span<const MatrixEntry> entries, double weight_scale) const {
    // The verifier refuses a weight of this size.
    constexpr double kMaxWeight = 0x1p62;
    BlockWeights weights;
    for (const MatrixEntry& entry : entries) {
      const double weight =
          std::round(entry.value / scales_.packing_factors[entry.column] * weight_scale);
      if (weight == 0) continue;
      const size_t input = affine_.FindInput(entry.column);
      const uint32_t element = entry.column - affine_.first_columns[input];
      weights[first_values_[input] + element / stride_].push_back(
          {entry.row % stride_, element % stride_, std::clamp(weight, -kMaxWeight, kMaxWeight)});
    }
    // An instruction needs an operand.
    if (weights.empty()) weights[0] = {MatrixEntry{}};
    return weights;
  }

  void AddInstruction(const BlockWeights& weights, uint32_t result) {
    v1::Instruction& instruction = *stage_.add_instructions();
    instruction.add_results(result);
    for (const auto& entry : weights) instruction.add_operands(entry.first);
    if (stride_ == 1) {
      AddScalarTerms(weights, *instruction.mutable_combine());
    } else if (blocking_.is_convolution) {
      AddKernels(weights, *instruction.mutable_coefficient_product());
    } else {
      AddBlockTerms(weights, *instruction.mutable_coefficient_product());
    }
    stage_.add_output_values(result);
    stage_.set_cost_us(stage_.cost_us() +
                       EstimateBlockMicroseconds(parameters_, blocking_, weights.size()));
  }

  static void AddScalarTerms(const BlockWeights& weights, v1::Instruction::Combine& combine) {
    for (const auto& [value, entries] : weights) {
      v1::Instruction::Combine::Term& term = *combine.add_terms();
      term.set_left(combine.terms_size() - 1);
      term.set_multiplier(entries.front().value);
    }
  }

  void AddKernels(const BlockWeights& weights, v1::Instruction::CoefficientProduct& product) {
    for (const auto& [value, entries] : weights) {
      v1::PlanConstant constant;
      auto& kernel = *constant.mutable_kernel()->mutable_weights();
      for (const MatrixEntry& entry : entries) {
        if (entry.row > 0) break;
        kernel.Resize(entry.column, 0);
        kernel.Add(static_cast<int64_t>(entry.value));
      }
      product.add_constants(AddConstant(std::move(constant), ""));
    }
  }

  void AddBlockTerms(const BlockWeights& weights, v1::Instruction::CoefficientProduct& product) {
    *product.mutable_key() = MakeBlockKey(parameters_, blocking_);
    if (stage_.keys().empty()) *stage_.add_keys() = product.key();
    auto& blocks = *plan_.mutable_coefficient_layout()->mutable_weight_blocks();
    const size_t first_block_index = blocks.size();
    std::vector<std::string> digests;
    for (const auto& [value, entries] : weights) {
      v1::CoefficientLayout::WeightBlock& block = *blocks.Add();
      block.mutable_weights()->Resize(stride_ * stride_, 0);
      for (const MatrixEntry& entry : entries) {
        block.set_weights(entry.row * stride_ + entry.column, static_cast<int64_t>(entry.value));
      }
      digests.push_back(ComputeDigest(block.SerializeAsString()));
    }
    for (size_t step_index = 0; step_index < stride_; ++step_index) {
      for (size_t operand = 0; operand < digests.size(); ++operand) {
        v1::PlanConstant constant;
        constant.mutable_block_term()->set_block_index(first_block_index + operand);
        constant.mutable_block_term()->set_step_index(step_index);
        product.add_constants(AddConstant(std::move(constant), digests[operand]));
      }
    }
  }

  uint32_t AddConstant(v1::PlanConstant constant, const std::string& weights_digest) {
    constant.set_scale(1);
    plan::SetBasis(parameters_, kBasis, constant);
    constant.set_memory_bytes(ckks::GetFullPlaintextBytes(parameters_, kBasis));
    constant.set_digest(
        ComputeDigest(parameters_.GetDigest() + constant.SerializeAsString() + weights_digest));
    stage_.add_constants(plan_.constants_size());
    stage_.set_constant_bytes(stage_.constant_bytes() + constant.memory_bytes());
    *plan_.add_constants() = std::move(constant);
    return plan_.constants_size() - 1;
  }

  void CompleteStage() {
    std::set<uint32_t> operands;
    for (const v1::Instruction& instruction : stage_.instructions()) {
      operands.insert(instruction.operands().begin(), instruction.operands().end());
    }
    stage_.mutable_input_values()->Add(operands.begin(), operands.end());
    uint64_t byte_count =
        (plan_.values_size() + kTemporaryValueCount) * plan_.values(0).memory_bytes();
    for (const v1::KeySlice& key : stage_.keys()) {
      const ckks::KeySwitchShape shape = ckks::GetKeyShape(parameters_, key);
      byte_count += ckks::GetWorkspaceBytes(parameters_, shape) +
                    ckks::GetDivisionWorkspaceBytes(parameters_, shape.GetBasis(), kBasis.data, 2);
    }
    stage_.set_workspace_bytes(byte_count);
    *plan_.add_stages() = std::move(stage_);
  }

  static inline const ckks::Basis kBasis{ckks::PrimeSet{0}};

  const AffineCircuit& affine_;
  const ckks::Parameters& parameters_;
  const Blocking& blocking_;
  const CoefficientScales& scales_;
  const uint32_t stride_;
  v1::Plan plan_;
  v1::Stage stage_;
  // Per input.
  std::vector<uint32_t> first_values_;
};

}  // namespace

v1::Plan EmitCoefficientPlan(const Circuit& circuit, const AffineCircuit& affine,
                             const ckks::Parameters& parameters, const Blocking& blocking,
                             const CoefficientScales& scales) {
  return CoefficientEmitter(affine, parameters, blocking, scales).Run(circuit);
}

}  // namespace keylease::compiler
