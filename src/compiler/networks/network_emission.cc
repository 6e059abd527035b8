#include "compiler/networks/network_emission.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "compiler/bootstrap/bootstrap_emission.h"
#include "compiler/networks/activation_emission.h"
#include "plan/basis.h"

namespace keylease::compiler {
namespace {

using ckks::PrimeSet;

// By block.
struct BlockValues {
  std::vector<uint32_t> results;
  // As the later layers read them. For the input, that is after its rescale.
  std::map<size_t, uint32_t> refreshed;
};

// A block that a layer reads, and a baby step.
using BabyStep = std::pair<size_t, size_t>;
// The diagonals of one result, by baby step and giant step. The giant step will rotate each back.
using Diagonals = std::map<BabyStep, std::map<size_t, std::vector<double>>>;

class LayerEmitter {
 public:
  LayerEmitter(const NeuralNetwork& network, const NetworkDesign& design, size_t index,
               const NetworkKeyShapes& keys, BlockValues& blocks, Program& program)
      : design_(design),
        layout_(*design.layout),
        layer_(network.layers[index]),
        matrix_(layout_.matrices[index]),
        entry_(design.layers[index]),
        node_(index + 1),
        keys_(keys),
        parameters_(keys.GetParameters()),
        primes_(PrimeSet::MakePrefix(entry_.level)),
        blocks_(blocks),
        program_(program),
        writer_(parameters_, node_, program),
        rotator_(keys, layout_.period, entry_.level, writer_) {}

  // Appends the layer's blocks.
  void Run() && {
    EmitOperands();
    std::vector<uint32_t> values;
    for (size_t block = matrix_.first_block; values.size() < matrix_.block_count; ++block) {
      values.push_back(EmitBias(block, EmitGiantSteps(EmitProducts(MakeDiagonals(block)))));
    }
    for (size_t index = 0; entry_.activation && index < values.size(); index += 2) {
      EmitActivation(*entry_.activation, keys_, layout_.period, node_,
                     std::span(values).subspan(index, std::min<size_t>(values.size() - index, 2)),
                     program_);
    }
    blocks_.results.insert(blocks_.results.end(), values.begin(), values.end());
  }

 private:
  uint32_t AddConstant(std::span<const double> values, double scale, PrimeSet primes) {
    v1::PlanConstant& constant = program_.constants.emplace_back();
    constant.mutable_values()->Add(values.begin(), values.end());
    constant.set_repeat_count(parameters_.GetSlotCount() / layout_.period);
    constant.set_scale(scale);
    plan::SetBasis(parameters_, {primes}, constant);
    constant.set_memory_bytes(
        ckks::GetPlaintextBytes(parameters_, parameters_.GetSlotCount(), {primes}));
    return program_.constants.size() - 1;
  }

  void EmitOperands() {
    for (const auto& [index, block] : entry_.operands) {
      const bool is_refreshed = layout_.IsInput(index) ? node_ > 1 : block.refresh != nullptr;
      if (is_refreshed && !blocks_.refreshed.contains(index)) EmitRefresh(index, block);
      rotations_[{index, 0}] = is_refreshed ? blocks_.refreshed.at(index) : blocks_.results[index];
    }
  }

  // Takes the next block along, if the same bootstrap serves it.
  void EmitRefresh(size_t index, const UnitBlock& block) {
    std::vector<uint32_t> values = {blocks_.results[index]};
    if (layout_.IsInput(index)) {
      const uint32_t multiple =
          writer_.EmitSum({{values[0], kInputMultiplier}}, writer_.GetBasis(values[0]),
                          design_.input_scale * kInputMultiplier);
      values = {writer_.EmitDivision(multiple, PrimeSet::MakePrefix(design_.input_level - 1),
                                     block.scale)};
    } else {
      const auto next = entry_.operands.find(index + 1);
      if (next != entry_.operands.end() && next->second.refresh == block.refresh &&
          !blocks_.refreshed.contains(index + 1)) {
        values.push_back(blocks_.results[index + 1]);
      }
      values = EmitBootstrap(parameters_, block.refresh->bootstraps[values.size() - 1], values,
                             node_, program_);
    }
    for (const uint32_t value : values) blocks_.refreshed[index++] = value;
  }

  uint32_t EmitBabyStep(size_t block, size_t step) {
    if (const auto found = rotations_.find({block, step}); found != rotations_.end()) {
      return found->second;
    }
    const size_t bit = step & -step;
    const uint32_t rotation = rotator_.EmitRotation(EmitBabyStep(block, step - bit), bit);
    return rotations_[{block, step}] =
               writer_.EmitDivision(rotation, primes_, writer_.GetScale(rotation));
  }

  Diagonals MakeDiagonals(size_t block) const {
    Diagonals diagonals;
    for (size_t row = 0; row < layer_.GetWidth(); ++row) {
      if (layout_.slots[layer_.first_unit + row].block != block) continue;
      for (const auto [unit, weight] : layer_.rows[row].weights) {
        const auto [offset, position] =
            layout_.LocateWeight(matrix_, layer_.first_unit + row, unit);
        const size_t baby_step = offset % matrix_.baby_count;
        const size_t giant_step = offset - baby_step;
        std::vector<double>& weights =
            diagonals[{layout_.slots[unit].block, baby_step}][giant_step];
        weights.resize(layout_.period);
        weights[(position + giant_step) % layout_.period] = weight;
      }
    }
    // Constant rows still need a ciphertext.
    if (diagonals.empty()) diagonals[{entry_.operands.begin()->first, 0}][0].resize(layout_.period);
    return diagonals;
  }

  // Returns the sums by giant step.
  std::map<size_t, uint32_t> EmitProducts(const Diagonals& diagonals) {
    std::map<size_t, uint32_t> sums;
    for (const auto& [baby_step, giant_diagonals] : diagonals) {
      const auto [block, step] = baby_step;
      HoistedOperation operation{EmitBabyStep(block, step)};
      // The sums that have begun come first.
      std::vector<size_t> giant_steps;
      for (const auto& [giant_step, weights] : giant_diagonals) giant_steps.push_back(giant_step);
      std::ranges::stable_partition(giant_steps,
                                    [&](size_t giant) { return sums.contains(giant); });
      const double scale = entry_.sum_scale / entry_.operands.at(block).scale;
      for (const size_t giant_step : giant_steps) {
        if (sums.contains(giant_step)) operation.addends.push_back(sums.at(giant_step));
        operation.terms.push_back({0, operation.terms.size(),
                                   AddConstant(giant_diagonals.at(giant_step), scale, primes_)});
      }
      operation.scales.assign(giant_steps.size(), entry_.sum_scale);
      const std::vector<uint32_t> results = writer_.EmitPlaintextProducts(primes_, operation);
      for (size_t index = 0; index < results.size(); ++index) {
        sums[giant_steps[index]] = results[index];
      }
    }
    return sums;
  }

  // By Horner's rule. Returns the real part of the sum, divided.
  uint32_t EmitGiantSteps(const std::map<size_t, uint32_t>& sums) {
    auto [last_step, sum] = std::pair<size_t, uint32_t>(*sums.rbegin());
    for (const auto& [step, addend] : sums | std::views::reverse | std::views::drop(1)) {
      sum = rotator_.EmitRotation(sum, std::exchange(last_step, step) - step, addend);
    }
    if (last_step > 0) sum = rotator_.EmitRotation(sum, last_step);
    return writer_.EmitDivision(
        rotator_.EmitRealSum(sum, matrix_.result_period, 2 * entry_.sum_scale),
        PrimeSet::MakePrefix(entry_.result_level), entry_.result_scale);
  }

  uint32_t EmitBias(size_t block, uint32_t value) {
    std::vector<double> bias(layout_.period);
    for (size_t row = 0; row < layer_.GetWidth(); ++row) {
      const UnitSlot& slot = layout_.slots[layer_.first_unit + row];
      for (size_t position = slot.position; slot.block == block && position < bias.size();
           position += matrix_.result_period) {
        bias[position] = layer_.rows[row].bias;
      }
    }
    const ckks::Basis basis = writer_.GetBasis(value);
    return writer_.EmitSum({{value}}, basis, entry_.result_scale, 0,
                           AddConstant(bias, entry_.result_scale, basis.data));
  }

  const NetworkDesign& design_;
  const NetworkLayout& layout_;
  const NetworkLayer& layer_;
  const MatrixLayout& matrix_;
  const LayerDesign& entry_;
  const NodeId node_;
  const NetworkKeyShapes& keys_;
  const ckks::Parameters& parameters_;
  const PrimeSet primes_;
  BlockValues& blocks_;
  Program& program_;
  InstructionWriter writer_;
  PositionRotator rotator_;
  std::map<BabyStep, uint32_t> rotations_;
};

}  // namespace

Program EmitNetwork(const NeuralNetwork& network, const NetworkDesign& design,
                    const NetworkKeyShapes& keys) {
  Program program;
  program.input_block_count = design.layout->input_block_count;
  program.values.assign(
      program.input_block_count,
      plan::MakeValue(keys.GetParameters(),
                      {.basis = {PrimeSet::MakePrefix(design.input_level)}, .is_seeded = true},
                      design.input_scale));
  BlockValues blocks{std::vector<uint32_t>(program.input_block_count)};
  std::iota(blocks.results.begin(), blocks.results.end(), 0);
  for (size_t index = 0; index < network.layers.size(); ++index) {
    LayerEmitter(network, design, index, keys, blocks, program).Run();
  }
  // The bias is in normalized units, so only a copy takes those of the circuit.
  InstructionWriter writer(keys.GetParameters(), network.layers.size(), program);
  const uint32_t output = blocks.results.back();
  program.outputs = {writer.EmitSum({{output}}, writer.GetBasis(output),
                                    writer.GetScale(output) / network.output_factor)};
  return program;
}

}  // namespace keylease::compiler
