#include "compiler/coefficients/coefficient_planner.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "compiler/analysis/job_cost.h"
#include "compiler/coefficients/coefficient_emission.h"
#include "compiler/coefficients/coefficient_verifier.h"
#include "compiler/passes/acceptance.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/passes/result_compaction.h"

namespace keylease::compiler {
namespace {

// The shares of `max_error` for the rounding of the weights, in order of preference. Every bit that
// the weights save also shortens the inputs, and lowers their noise.
constexpr std::array kWeightErrorShares = {0.25, 0.6};
// The share of the permitted noise variance that may be spent before the results are rounded.
constexpr double kInputVarianceShare = 0.5;
// With wider primes, doubles would not hold the coefficients exactly.
constexpr int kMaxPrimeBits = 50;
// Keeps the packing factor of a constant column finite. Its weights round to zero.
constexpr double kMinRadius = 0x1p-200;
// All passes over one weight.
constexpr uint64_t kWorkPerWeight = 600;

// Returns the exponent of the least power of two that is at least `value`.
int GetCeilingExponent(double value) {
  int exponent = 0;
  return std::frexp(value, &exponent) == 0.5 ? exponent - 1 : exponent;
}

// A convolution has one factor per input, so that its rows remain shifts of each other.
std::vector<double> SelectPackingFactors(const AffineCircuit& circuit, const Blocking& blocking) {
  std::vector<double> factors = circuit.radii;
  for (size_t index = 1; blocking.is_convolution && index < circuit.first_columns.size(); ++index) {
    const auto begin = factors.begin() + circuit.first_columns[index - 1];
    const auto end = factors.begin() + circuit.first_columns[index];
    std::fill(begin, end, double{*std::max_element(begin, end)});
  }
  for (double& factor : factors) {
    factor = std::ldexp(1, -GetCeilingExponent(std::max(factor, kMinRadius)));
  }
  return factors;
}

double GetWeightError(const AffineCircuit& circuit, const CoefficientScales& scales) {
  double max_error = 0;
  for (size_t index = 0; index < circuit.outputs.size(); ++index) {
    std::vector<double> errors(circuit.outputs[index].bias.size());
    for (const MatrixEntry& entry : circuit.outputs[index].entries) {
      const double scale = scales.weight_scales[index] / scales.packing_factors[entry.column];
      errors[entry.row] += std::abs(std::rint(entry.value * scale) / scale - entry.value) *
                           circuit.radii[entry.column];
    }
    max_error = std::max(max_error, *std::max_element(errors.begin(), errors.end()));
  }
  return max_error;
}

class CoefficientPlanner {
 public:
  CoefficientPlanner(const Circuit& circuit, const AffineCircuit& affine,
                     const ckks::Parameters& parameters, const Blocking& blocking)
      : circuit_(circuit),
        affine_(affine),
        parameters_(parameters),
        blocking_(blocking),
        prime_(parameters.GetPrime(0)) {}

  std::optional<v1::Plan> Run(double max_weight_error, uint64_t record_count) const {
    const std::optional<CoefficientScales> scales = SelectScales(max_weight_error);
    if (!scales) return std::nullopt;
    v1::Plan plan = EmitCoefficientPlan(circuit_, affine_, parameters_, blocking_, *scales);
    RoundInputs(plan);
    const std::vector<OutputError> errors = Verify(plan);
    const size_t chunk_record_count = std::min<uint64_t>(record_count, plan.records_per_chunk());
    for (size_t index = 0; index < errors.size(); ++index) {
      v1::PlanOutput& output = *plan.mutable_outputs(index);
      const v1::PlanOutput& first = output.blocks(0);
      const ResultShape shape{prime_, parameters_, first.scale(), true};
      const std::optional<v1::CompactFormat> format = SelectResultFormat(
          circuit_, errors[index], shape,
          (chunk_record_count + 1 + blocking_.guard_record_count) * first.length());
      if (!format) return std::nullopt;
      DescribeOutputError(AddCompactionError(errors[index], shape, *format), output);
      for (v1::PlanOutput& block : *output.mutable_blocks()) {
        *block.mutable_compact_format() = *format;
        block.set_unrounded_error_bound(output.unrounded_error_bound());
        block.set_decryption_noise_stddev(output.decryption_noise_stddev());
      }
    }
    if (!CompleteInterface(circuit_, parameters_, plan).ok()) return std::nullopt;
    return plan;
  }

 private:
  // Takes the least weight scales that suffice. They are powers of two, so that integer weights are
  // exact, and the input scale lets the widest output fill the prime.
  std::optional<CoefficientScales> SelectScales(double max_weight_error) const {
    std::vector<double> magnitudes;
    for (const LinearMap& map : affine_.outputs) {
      double radius = 0;
      for (const RowRange& range : ListRowRanges(affine_, map)) {
        radius = std::max(radius, range.radius);
      }
      magnitudes.push_back((radius + circuit_.max_error) * (1 + 0x1p-20));
    }
    const double max_magnitude = *std::max_element(magnitudes.begin(), magnitudes.end());
    if (!std::isfinite(max_magnitude)) return std::nullopt;
    CoefficientScales scales{SelectPackingFactors(affine_, blocking_)};
    for (int bit_count = 1; bit_count < kMaxPrimeBits; ++bit_count) {
      const double weight_scale = std::ldexp(1, bit_count - std::ilogb(max_magnitude));
      scales.input_scale = prime_ / (2 * max_magnitude * weight_scale);
      scales.weight_scales.clear();
      for (const double magnitude : magnitudes) {
        scales.weight_scales.push_back(
            std::ldexp(weight_scale, std::ilogb(max_magnitude / magnitude)));
      }
      if (GetWeightError(affine_, scales) <= max_weight_error) return scales;
    }
    return std::nullopt;
  }

  std::vector<OutputError> Verify(const v1::Plan& plan) const {
    std::vector<OutputError> errors = VerifyCoefficientPlan(affine_, parameters_, plan);
    for (OutputError& output : errors) output.error.parts[kSourceModel] = circuit_.source_error;
    return errors;
  }

  static void SetInputBitCount(uint32_t bit_count, v1::Plan& plan) {
    for (v1::PlanInput& input : *plan.mutable_inputs()) {
      for (v1::PlanInput& block : *input.mutable_blocks()) {
        block.mutable_compact_format()->set_c0_bit_count(bit_count);
      }
    }
  }

  bool LeavesNoiseForResults(const v1::Plan& plan) const {
    std::vector<OutputError> errors = Verify(plan);
    return std::all_of(errors.begin(), errors.end(), [&](OutputError& output) {
      output.noise_stddev /= std::sqrt(kInputVarianceShare);
      output.noise_bound /= kInputVarianceShare;
      return IsAcceptable(circuit_, output, parameters_.GetRingDegree());
    });
  }

  // Bisects for the fewest bits.
  void RoundInputs(v1::Plan& plan) const {
    uint32_t insufficient = 0;
    uint32_t sufficient = std::bit_width(prime_);
    while (sufficient - insufficient > 1) {
      const uint32_t bit_count = (insufficient + sufficient) / 2;
      SetInputBitCount(bit_count, plan);
      (LeavesNoiseForResults(plan) ? sufficient : insufficient) = bit_count;
    }
    SetInputBitCount(sufficient, plan);
  }

  const Circuit& circuit_;
  const AffineCircuit& affine_;
  const ckks::Parameters& parameters_;
  const Blocking blocking_;
  const uint64_t prime_;
};

}  // namespace

std::optional<v1::Plan> PlanInCoefficients(const Circuit& circuit, const AffineCircuit& affine,
                                           const ckks::Parameters& parameters,
                                           const CompileOptions& options, WorkBudget& budget) {
  if (std::bit_width(parameters.GetPrime(0)) > kMaxPrimeBits) return std::nullopt;
  const std::optional<Blocking> blocking = SelectBlocking(affine, parameters, options);
  if (!blocking) return std::nullopt;
  const CoefficientPlanner planner(circuit, affine, parameters, *blocking);
  for (const double share : kWeightErrorShares) {
    for (const LinearMap& map : affine.outputs) budget.Charge(kWorkPerWeight * map.entries.size());
    if (budget.IsExhausted()) break;
    std::optional<v1::Plan> plan = planner.Run(share * (circuit.max_error - circuit.source_error),
                                               GetPlannedRecordCount(options.record_count));
    if (plan) return plan;
  }
  return std::nullopt;
}

}  // namespace keylease::compiler
