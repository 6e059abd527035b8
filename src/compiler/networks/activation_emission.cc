#include "compiler/networks/activation_emission.h"

#include "compiler/bootstrap/bootstrap_emission.h"

namespace keylease::compiler {
namespace {

using ckks::PrimeSet;

class GateEmitter {
 public:
  GateEmitter(const GateDesign& gate, const NetworkKeyShapes& keys, size_t period, NodeId node,
              Program& program)
      : gate_(gate),
        keys_(keys),
        parameters_(keys.GetParameters()),
        period_(period),
        node_(node),
        program_(program),
        writer_(parameters_, node, program) {}

  // Adds `shift` to each product.
  void Run(std::span<uint32_t> arguments, double shift) && {
    const std::vector<uint32_t> factors = EmitFactors(arguments);
    const size_t level = gate_.levels.product_level;
    for (size_t index = 0; index < arguments.size(); ++index) {
      const uint32_t factor = gate_.sums_factor ? EmitFactorSum(factors[index]) : factors[index];
      arguments[index] = writer_.EmitDivision(
          EmitProduct(factor, arguments[index], level, gate_.product_scale, shift),
          PrimeSet::MakePrefix(level - 1), gate_.result_scale);
    }
  }

 private:
  uint32_t EmitProduct(uint32_t left, uint32_t right, size_t level, double scale, double shift) {
    return writer_.EmitKeySwitch(
        writer_.EmitSum({{left, 1, right}}, {PrimeSet::MakePrefix(level)}, scale, shift),
        v1::KEY_ROLE_RELINEARIZATION, keys_.GetRelinearizationShape(level));
  }

  uint32_t EmitSquareSum(uint32_t argument) {
    const size_t level = gate_.levels.GetArgumentLevel();
    const double square_scale = kArgumentScale * kArgumentScale;
    const uint32_t square =
        writer_.EmitDivision(EmitProduct(argument, argument, level, square_scale, 0),
                             PrimeSet::MakePrefix(level), square_scale);
    const uint32_t sum =
        PositionRotator(keys_, period_, level, writer_)
            .EmitRealSum(square, 1, kArgumentScale * parameters_.GetPrime(level - 1));
    const PrimeSet primes = PrimeSet::MakePrefix(level - 1);
    return writer_.EmitSum({{writer_.EmitDivision(sum, primes, kArgumentScale)}}, {primes},
                           kArgumentScale, *gate_.square_sum_offset);
  }

  uint32_t EmitFactorSum(uint32_t factor) {
    const size_t level = gate_.levels.product_level;
    const double scale = gate_.product_scale / kArgumentScale;
    return writer_.EmitDivision(
        PositionRotator(keys_, period_, level, writer_).EmitRealSum(factor, 1, scale),
        PrimeSet::MakePrefix(level), scale);
  }

  std::vector<uint32_t> EmitFactors(std::span<const uint32_t> arguments) {
    const ShapeSelector select_shape = [&](PrimeSet primes) -> const ckks::KeySwitchShape& {
      return keys_.GetRelinearizationShape(primes.GetCount());
    };
    std::vector<uint32_t> values;
    for (const uint32_t argument : arguments) {
      values.push_back(gate_.square_sum_offset ? EmitSquareSum(argument) : argument);
    }
    for (const StepSegment& segment : gate_.segments) {
      if (!segment.bootstraps.empty()) {
        values = EmitBootstrap(parameters_, segment.bootstraps[values.size() - 1], values, node_,
                               program_);
      }
      for (const StepStage& stage : segment.stages) {
        for (uint32_t& value : values) {
          value = writer_.EmitPolynomial(stage.program, value, select_shape);
        }
      }
    }
    return values;
  }

  const GateDesign& gate_;
  const NetworkKeyShapes& keys_;
  const ckks::Parameters& parameters_;
  const size_t period_;
  const NodeId node_;
  Program& program_;
  InstructionWriter writer_;
};

}  // namespace

uint32_t PositionRotator::EmitRotation(uint32_t value, size_t step,
                                       std::optional<uint32_t> addend) {
  for (; step > 0; step &= step - 1) {
    const size_t bit = step & -step;
    HoistedOperation rotation{value, {}, {{GetElement(bit)}}, {writer_.GetScale(value)}};
    if (addend && bit == step) rotation.addends = {*addend};
    value = writer_.EmitHoisted(method_, rotation).front();
  }
  return value;
}

uint32_t PositionRotator::EmitRealSum(uint32_t value, size_t step, double scale) {
  const auto add_image = [&](uint32_t element, double sum_scale) {
    return writer_.EmitHoisted(method_, {value, {}, {{0}, {element}}, {sum_scale}}).front();
  };
  for (; step < period_; step *= 2) value = add_image(GetElement(step), writer_.GetScale(value));
  return add_image(parameters_.GetConjugationElement(), scale);
}

void EmitActivation(const CertifiedActivation& activation, const NetworkKeyShapes& keys,
                    size_t period, NodeId node, std::span<uint32_t> arguments, Program& program) {
  for (const GateDesign& gate : activation.gates) {
    // A ReLU's product lies below it, so a shift halves its largest error.
    const double shift =
        &gate == &activation.gates.back() ? 0 - activation.error.offsets.GetCenter() : 0;
    GateEmitter(gate, keys, period, node, program).Run(arguments, shift);
  }
}

}  // namespace keylease::compiler
