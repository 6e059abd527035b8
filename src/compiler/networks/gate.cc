#include "compiler/networks/gate.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "compiler/bootstrap/bootstrap_node.h"

namespace keylease::compiler {
namespace {

constexpr double kTransformCost = 60;
constexpr double kTransformCostPerLevel = 10;
constexpr double kCosineCost = 80;
constexpr double kCosineCostPerLevel = 7;
// The unit of costs has this many products.
constexpr double kProductsPerLevel = 1.7;

size_t SelectBabyCount(size_t depth) { return size_t{1} << depth / 2; }

}  // namespace

size_t CertifiedActivation::CountBootstraps() const {
  size_t count = 0;
  for (const GateDesign& gate : gates) count += gate.segments.size() - 1;
  return count;
}

double ActivationOption::GetCost(size_t ciphertext_count) const {
  const size_t pair_count = (ciphertext_count + 1) / 2;
  return ciphertext_count * ciphertext_cost + pair_count * pair_cost;
}

void AddBootstrapCost(size_t output_level, ActivationOption& option) {
  option.pair_cost += kTransformCost + kTransformCostPerLevel * output_level;
  option.ciphertext_cost += kCosineCost + kCosineCostPerLevel * output_level;
}

void AddSeriesCost(size_t result_level, size_t depth, ActivationOption& option) {
  const size_t baby_count = SelectBabyCount(depth);
  const size_t product_count = baby_count + (size_t{1} << depth) / baby_count + depth / 2;
  option.ciphertext_cost += product_count / kProductsPerLevel * (result_level + depth / 2.0);
}

std::vector<ActivationOption> SelectEfficientOptions(std::vector<ActivationOption> options) {
  std::ranges::stable_sort(options, {}, [](const auto& option) { return option.GetCost(1); });
  std::map<std::pair<size_t, size_t>, double> least_errors;
  std::vector<ActivationOption> efficient;
  for (ActivationOption& option : options) {
    const std::pair levels(option.gates.front().GetArgumentLevel(),
                           option.gates.back().product_level);
    double& least_error = least_errors.try_emplace(levels, INFINITY).first->second;
    if (!(option.error < least_error)) continue;
    least_error = option.error;
    efficient.push_back(std::move(option));
  }
  return efficient;
}

ckks::PolynomialProgram BuildStageProgram(const ckks::Parameters& parameters,
                                          const ChebyshevSeries& series, size_t result_level,
                                          size_t depth, double scale) {
  std::vector<ckks::PrimeSet> levels;
  for (size_t level = result_level + depth; level >= result_level; --level) {
    levels.push_back(ckks::PrimeSet::MakePrefix(level));
  }
  ckks::PolynomialBuilder builder(parameters, std::move(levels), kArgumentScale,
                                  SelectBabyCount(depth));
  builder.AddSeries(0, series, depth, scale);
  return std::move(builder).Finish();
}

std::vector<ckks::SlotError> ListNodeNoise(const NetworkKeyShapes& keys,
                                           const ckks::PolynomialProgram& program) {
  const Noise rounding = NoiseModel(keys.GetParameters()).GetRoundingNoise();
  std::vector<ckks::SlotError> errors(1);
  for (const ckks::PolynomialNode& node : std::span(program.nodes).subspan(1)) {
    const Noise key = node.HasProduct()
                          ? keys.GetRelinearizationNoise(program.levels[node.level - 1].GetCount())
                          : Noise();
    errors.push_back(
        {rounding.bound / node.scale + key.bound / node.sum_scale,
         rounding.variance / std::pow(node.scale, 2) + key.variance / std::pow(node.sum_scale, 2)});
  }
  return errors;
}

ckks::SlotError GetProductNoise(const NetworkKeyShapes& keys, const GateDesign& gate) {
  const Noise rounding = NoiseModel(keys.GetParameters()).GetRoundingNoise();
  const Noise key = keys.GetRelinearizationNoise(gate.levels.product_level);
  return {rounding.bound / gate.result_scale + key.bound / gate.product_scale,
          rounding.variance / std::pow(gate.result_scale, 2) +
              key.variance / std::pow(gate.product_scale, 2)};
}

absl::StatusOr<std::vector<ckks::BootstrapDesign>> DesignBootstraps(
    const NetworkKeyShapes& keys, ckks::BootstrapOptions options) {
  std::vector<ckks::BootstrapDesign> designs;
  for (options.operand_count = 1; options.operand_count <= 2; ++options.operand_count) {
    KL_ASSIGN_OR_RETURN(
        designs.emplace_back(),
        ckks::DesignBootstrap(keys.GetParameters(), keys.GetBootstrapSettings(), options));
  }
  return designs;
}

absl::StatusOr<std::vector<ckks::BootstrapDesign>> DesignSines(const NetworkKeyShapes& keys,
                                                               size_t level, double message_ratio,
                                                               double amplitude) {
  return DesignBootstraps(keys, {.output_prime_count = level,
                                 .message_ratio = message_ratio,
                                 .input_scale = kArgumentScale,
                                 .output_scale = kArgumentScale,
                                 .amplitude = amplitude});
}

ckks::SlotError BoundBootstrapNoise(const ckks::Parameters& parameters,
                                    std::span<const ckks::BootstrapDesign> designs) {
  ckks::SlotError noise;
  for (const ckks::BootstrapDesign& design : designs) {
    const ckks::BootstrapError error = ckks::BoundBootstrapError(parameters, design);
    noise = {std::max(noise.bound, error.GetBound()),
             std::max(noise.variance, GetWeightedVariance(parameters, error))};
  }
  return noise;
}

}  // namespace keylease::compiler
