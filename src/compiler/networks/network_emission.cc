#include "compiler/networks/network_emission.h"

#include <algorithm>
#include <complex>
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
using Weights = std::vector<std::complex<double>>;
// The diagonals of one result or pair, by baby step and giant step. The giant step will rotate each
// back.
using Diagonals = std::map<BabyStep, std::map<size_t, Weights>>;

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
    while (values.size() < matrix_.block_count) {
      const bool is_pair = entry_.pairs_results && values.size() + 1 < matrix_.block_count;
      const uint32_t sum =
          EmitGiantSteps(EmitProducts(MakeDiagonals(matrix_.first_block + values.size(), is_pair)));
      for (const uint32_t part : EmitParts(sum, is_pair)) {
        const uint32_t result = writer_.EmitDivision(
            part, PrimeSet::MakePrefix(entry_.result_level), entry_.result_scale);
        values.push_back(EmitBias(matrix_.first_block + values.size(), result));
      }
    }
    for (size_t index = 0; entry_.activation && index < values.size(); index += 2) {
      EmitActivation(*entry_.activation, keys_, layout_.period, node_,
                     std::span(values).subspan(index, std::min<size_t>(values.size() - index, 2)),
                     program_);
    }
    blocks_.results.insert(blocks_.results.end(), values.begin(), values.end());
  }

 private:
  uint32_t AddConstant(const Weights& values, double scale, const ckks::Basis& basis) {
    const bool is_complex =
        std::ranges::any_of(values, [](auto value) { return value.imag() != 0; });
    v1::PlanConstant& constant = program_.constants.emplace_back();
    for (const std::complex<double> value : values) {
      constant.add_values(value.real());
      if (is_complex) constant.add_imaginary_values(value.imag());
    }
    const size_t slot_count = parameters_.GetSlotCount();
    constant.set_repeat_count(slot_count / values.size());
    constant.set_scale(scale);
    plan::SetBasis(parameters_, basis, constant);
    constant.set_memory_bytes((is_complex
                                   ? ckks::GetComplexPlaintextBytes
                                   : ckks::GetPlaintextBytes)(parameters_, slot_count, basis));
    return program_.constants.size() - 1;
  }

  void EmitOperands() {
    for (const auto& [index, block] : entry_.operands) {
      const bool is_refreshed = layout_.IsInput(index) ? node_ > 1 : block.refresh != nullptr;
      if (is_refreshed && !blocks_.refreshed.contains(index)) EmitRefresh(index, block);
      uint32_t value = is_refreshed ? blocks_.refreshed.at(index) : blocks_.results[index];
      if (entry_.pairs_results && block.activation != nullptr) {
        value = writer_.EmitDivision(rotator_.EmitRealSum(value, layout_.period, block.scale),
                                     primes_, block.scale);
      }
      rotations_[{index, 0}] = value;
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

  Diagonals MakeDiagonals(size_t block, bool is_pair) const {
    Diagonals diagonals;
    for (size_t row = 0; row < layer_.GetWidth(); ++row) {
      const size_t row_block = layout_.slots[layer_.first_unit + row].block;
      const bool is_second = is_pair && row_block == block + 1;
      if (row_block != block && !is_second) continue;
      for (const auto [unit, weight] : layer_.rows[row].weights) {
        const auto [offset, position] =
            layout_.LocateWeight(matrix_, layer_.first_unit + row, unit);
        const size_t baby_step = offset % matrix_.baby_count;
        const size_t giant_step = offset - baby_step;
        Weights& weights = diagonals[{layout_.slots[unit].block, baby_step}][giant_step];
        weights.resize(layout_.period);
        std::complex<double>& entry = weights[(position + giant_step) % layout_.period];
        is_second ? entry.imag(weight / kImaginaryFactor) : entry.real(weight);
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
                                   AddConstant(giant_diagonals.at(giant_step), scale, {primes_})});
      }
      operation.scales.assign(giant_steps.size(), entry_.sum_scale);
      const std::vector<uint32_t> results = writer_.EmitPlaintextProducts(primes_, operation);
      for (size_t index = 0; index < results.size(); ++index) {
        sums[giant_steps[index]] = results[index];
      }
    }
    return sums;
  }

  // By Horner's rule.
  uint32_t EmitGiantSteps(const std::map<size_t, uint32_t>& sums) {
    auto [last_step, sum] = std::pair<size_t, uint32_t>(*sums.rbegin());
    for (const auto& [step, addend] : sums | std::views::reverse | std::views::drop(1)) {
      sum = rotator_.EmitRotation(sum, std::exchange(last_step, step) - step, addend);
    }
    return last_step > 0 ? rotator_.EmitRotation(sum, last_step) : sum;
  }

  // The real part of `sum`, and for a pair also kImaginaryFactor times its imaginary part.
  std::vector<uint32_t> EmitParts(uint32_t sum, bool is_pair) {
    const double scale = 2 * entry_.sum_scale;
    if (!is_pair) return {rotator_.EmitRealSum(sum, matrix_.result_period, scale)};
    const SwitchMethod method = keys_.GetRotationMethod(entry_.level);
    const uint32_t one = writer_.AddImaginaryUnitPower(0, method.GetBasis());
    const auto add_imaginary = [&](double sign) {
      return AddConstant({{0, sign * kImaginaryFactor}}, 1, method.GetBasis());
    };
    const uint32_t conjugation = parameters_.GetConjugationElement();
    return writer_.EmitHoisted(method, {.input = sum,
                                        .terms = {{0, 0, one},
                                                  {conjugation, 0, one},
                                                  {0, 1, add_imaginary(-1)},
                                                  {conjugation, 1, add_imaginary(1)}},
                                        .scales = {scale, scale}});
  }

  uint32_t EmitBias(size_t block, uint32_t value) {
    Weights bias(layout_.period);
    for (size_t row = 0; row < layer_.GetWidth(); ++row) {
      const UnitSlot& slot = layout_.slots[layer_.first_unit + row];
      for (size_t position = slot.position; slot.block == block && position < bias.size();
           position += matrix_.result_period) {
        bias[position] = layer_.rows[row].bias;
      }
    }
    const ckks::Basis basis = writer_.GetBasis(value);
    return writer_.EmitSum({{value}}, basis, entry_.result_scale, 0,
                           AddConstant(bias, entry_.result_scale, {basis.data}));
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
