#include "compiler/networks/network_emission.h"

#include <algorithm>
#include <bit>
#include <map>

#include "compiler/bootstrap/bootstrap_emission.h"
#include "compiler/bootstrap/instruction_writer.h"
#include "plan/basis.h"

namespace keylease::compiler {
namespace {

using ckks::PrimeSet;

// The sums of one ciphertext of a layer in progress, one per giant step that has a diagonal.
struct GiantSums {
  std::map<size_t, size_t> indices;
  std::vector<uint32_t> values;
};

class LayerEmitter {
 public:
  // `block_values` has the value of each earlier block, by its first unit.
  LayerEmitter(const ReluNetwork& network, const NetworkDesign& design, size_t index,
               const NetworkKeyShapes& keys, std::map<size_t, uint32_t>& block_values,
               Program& program)
      : design_(design),
        layer_(network.layers[index]),
        entry_(design.layers[index]),
        node_(index + 1),
        keys_(keys),
        parameters_(keys.GetParameters()),
        method_(keys.GetRotationMethod(entry_.level)),
        primes_(PrimeSet::MakePrefix(entry_.level)),
        block_values_(block_values),
        program_(program),
        writer_(parameters_, node_, program) {}

  // Returns the layer's ciphertexts.
  std::vector<uint32_t> Run() && {
    std::vector<GiantSums> sums(CountBlocks(layer_.GetWidth(), design_.period));
    for (const UnitBlock& block : entry_.operands) EmitBabySteps(block, sums);
    std::vector<uint32_t> values;
    values.reserve(sums.size());
    for (size_t index = 0; index < sums.size(); ++index) {
      values.push_back(EmitBias(index, EmitGiantSteps(sums[index])));
    }
    for (size_t index = 0; entry_.relu && index < values.size(); index += 2) {
      EmitRelus(std::span(values).subspan(index, std::min<size_t>(values.size() - index, 2)));
    }
    return values;
  }

 private:
  size_t GetRecordCapacity() const { return parameters_.GetSlotCount() / design_.period; }

  uint32_t GetRotationElement(size_t position_count) const {
    return parameters_.GetGaloisElement(position_count * GetRecordCapacity());
  }

  uint32_t AddConstant(std::span<const double> values, double scale, PrimeSet primes) {
    v1::PlanConstant& constant = program_.constants.emplace_back();
    constant.mutable_values()->Add(values.begin(), values.end());
    constant.set_repeat_count(GetRecordCapacity());
    constant.set_scale(scale);
    plan::SetBasis(parameters_, {primes}, constant);
    constant.set_memory_bytes(
        ckks::GetPlaintextBytes(parameters_, parameters_.GetSlotCount(), {primes}));
    return program_.constants.size() - 1;
  }

  uint32_t EmitOperand(const UnitBlock& block) {
    uint32_t& value = block_values_.at(block.first_unit);
    if (writer_.GetScale(value) != block.scale) {
      value = writer_.EmitSum({{value, kInputMultiplier}}, writer_.GetBasis(value),
                              design_.input.scale * kInputMultiplier);
      value =
          writer_.EmitDivision(value, PrimeSet::MakePrefix(design_.input_level - 1), block.scale);
    }
    return value;
  }

  // The giant step will rotate it back.
  std::vector<double> MakeDiagonal(const UnitBlock& block, size_t target_index, size_t baby_step,
                                   size_t giant_step) const {
    std::vector<double> weights(design_.period);
    for (size_t position = 0; position < design_.period; ++position) {
      const size_t row = target_index * design_.period + position;
      const size_t column = (position + baby_step + giant_step) % block.period;
      if (row >= layer_.GetWidth() || column >= block.unit_count) continue;
      weights[(position + giant_step) % design_.period] =
          layer_.rows[row].weights[block.first_unit + column];
    }
    return weights;
  }

  void EmitBabySteps(const UnitBlock& block, std::vector<GiantSums>& targets) {
    std::vector<uint32_t> rotations = {EmitOperand(block)};
    for (size_t step = 0; step < std::min(design_.GetBabyCount(), block.period); ++step) {
      if (step > 0) {
        const size_t bit = size_t{1} << std::countr_zero(step);
        const HoistedOperation rotation{
            rotations[step - bit], {}, {{GetRotationElement(bit)}}, {block.scale}};
        rotations.push_back(writer_.EmitDivision(writer_.EmitHoisted(method_, rotation).front(),
                                                 primes_, block.scale));
      }
      for (size_t index = 0; index < targets.size(); ++index) {
        EmitProducts(block, rotations.back(), step, index, targets[index]);
      }
    }
  }

  void EmitProducts(const UnitBlock& block, uint32_t rotation, size_t baby_step,
                    size_t target_index, GiantSums& sums) {
    HoistedOperation operation{rotation, sums.values};
    for (size_t step = 0; step < block.period; step += design_.GetBabyCount()) {
      const std::vector<double> weights = MakeDiagonal(block, target_index, baby_step, step);
      // Every ciphertext has the sum without a giant step.
      if (GetMaxMagnitude(weights) == 0 && !sums.indices.empty()) continue;
      operation.terms.push_back({0,
                                 sums.indices.try_emplace(step, sums.indices.size()).first->second,
                                 AddConstant(weights, entry_.sum_scale / block.scale, primes_)});
    }
    if (operation.terms.empty()) return;
    operation.scales.assign(sums.indices.size(), entry_.sum_scale);
    sums.values = writer_.EmitPlaintextProducts(primes_, operation);
  }

  // By Horner's rule. Returns the real part of the sum, divided.
  uint32_t EmitGiantSteps(const GiantSums& sums) {
    auto [step, last_index] = std::pair<size_t, size_t>(*sums.indices.rbegin());
    uint32_t sum = sums.values[last_index];
    while (step > 0) {
      step -= design_.GetBabyCount();
      HoistedOperation rotation{
          sum, {}, {{GetRotationElement(design_.GetBabyCount())}}, {entry_.sum_scale}};
      if (sums.indices.contains(step)) rotation.addends = {sums.values[sums.indices.at(step)]};
      sum = writer_.EmitHoisted(method_, rotation).front();
    }
    const HoistedOperation real_part{
        sum, {}, {{0}, {parameters_.GetConjugationElement()}}, {2 * entry_.sum_scale}};
    return writer_.EmitDivision(writer_.EmitHoisted(method_, real_part).front(),
                                PrimeSet::MakePrefix(entry_.result_level), entry_.result_scale);
  }

  uint32_t EmitBias(size_t target_index, uint32_t value) {
    std::vector<double> bias(design_.period);
    for (size_t position = 0; position < bias.size(); ++position) {
      const size_t row = target_index * design_.period + position;
      if (row < layer_.GetWidth()) bias[position] = layer_.rows[row].bias;
    }
    const ckks::Basis basis = writer_.GetBasis(value);
    return writer_.EmitSum({{value}}, basis, entry_.result_scale, 0,
                           AddConstant(bias, entry_.result_scale, basis.data));
  }

  // Replaces one or two arguments by their ReLUs.
  void EmitRelus(std::span<uint32_t> arguments) {
    const auto& [design, error] = *entry_.relu;
    const ShapeSelector select_shape = [&](PrimeSet primes) -> const ckks::KeySwitchShape& {
      return keys_.GetRelinearizationShape(primes.GetCount());
    };
    std::vector<uint32_t> steps(arguments.begin(), arguments.end());
    for (const StepSegment& segment : design.segments) {
      if (!segment.bootstraps.empty()) {
        steps = EmitBootstrap(parameters_, segment.bootstraps[steps.size() - 1], steps, node_,
                              program_);
      }
      for (const StepStage& stage : segment.stages) {
        for (uint32_t& step : steps)
          step = writer_.EmitPolynomial(stage.program, step, select_shape);
      }
    }
    const PrimeSet primes = PrimeSet::MakePrefix(design.levels.product_level);
    for (size_t index = 0; index < arguments.size(); ++index) {
      // The product lies below the ReLU, so a shift halves its largest error.
      uint32_t value = writer_.EmitSum({{steps[index], 1, arguments[index]}}, {primes},
                                       design.product_scale, -error.offsets.GetCenter());
      value = writer_.EmitKeySwitch(value, v1::KEY_ROLE_RELINEARIZATION, select_shape(primes));
      arguments[index] = writer_.EmitDivision(value, PrimeSet::MakePrefix(primes.GetCount() - 1),
                                              design.result_scale);
    }
  }

  const NetworkDesign& design_;
  const NetworkLayer& layer_;
  const LayerDesign& entry_;
  const NodeId node_;
  const NetworkKeyShapes& keys_;
  const ckks::Parameters& parameters_;
  const SwitchMethod method_;
  const PrimeSet primes_;
  std::map<size_t, uint32_t>& block_values_;
  Program& program_;
  InstructionWriter writer_;
};

}  // namespace

Program EmitNetwork(const ReluNetwork& network, const NetworkDesign& design,
                    const NetworkKeyShapes& keys) {
  Program program;
  program.values.push_back(
      plan::MakeValue(keys.GetParameters(),
                      {.basis = {PrimeSet::MakePrefix(design.input_level)}, .is_seeded = true},
                      design.input.scale));
  std::map<size_t, uint32_t> block_values = {{0, 0}};
  for (size_t index = 0; index < network.layers.size(); ++index) {
    program.outputs = LayerEmitter(network, design, index, keys, block_values, program).Run();
    for (size_t block = 0; block < program.outputs.size(); ++block) {
      block_values[network.layers[index].first_unit + block * design.period] =
          program.outputs[block];
    }
  }
  // The bias is in normalized units, so only a copy takes those of the circuit.
  InstructionWriter writer(keys.GetParameters(), network.layers.size(), program);
  const uint32_t output = program.outputs.front();
  program.outputs = {writer.EmitSum({{output}}, writer.GetBasis(output),
                                    writer.GetScale(output) / network.output_factor)};
  return program;
}

}  // namespace keylease::compiler
