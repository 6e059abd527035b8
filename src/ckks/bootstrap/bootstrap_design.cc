#include "ckks/bootstrap/bootstrap_design.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

#include "ckks/bootstrap/polynomial_error.h"
#include "ckks/bootstrap/shape_selection.h"
#include "ckks/errors.h"
#include "ckks/evaluator/evaluator.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {
namespace {

// A digit of a key switch that a division follows may exceed the special primes by the divisor's
// bits less this. Its noise then has 1 / 64 of the variance of the division's.
constexpr double kDivisorMarginBits = 5;
constexpr size_t kMaxArcsineDegree = 31;
constexpr long double kFullTurn = 2 * std::numbers::pi_v<long double>;

absl::Status ValidateSettings(const Parameters& parameters, const BootstrapSettings& settings) {
  const auto count_bits = [](const std::vector<FactorSettings>& factors) {
    int bit_count = 0;
    for (const FactorSettings& factor : factors) bit_count += factor.bit_count;
    return bit_count;
  };
  const auto is_valid = [](const FactorSettings& factor) {
    return factor.bit_count > 0 && factor.hoisted_count > 0 && factor.link_count > 0;
  };
  const int slot_bits = std::countr_zero(parameters.GetSlotCount());
  if (count_bits(settings.forward_factors) != slot_bits || settings.forward_factors.size() < 2 ||
      settings.inverse_factors.empty() || settings.raised_factor_bit_count < 1 ||
      count_bits(settings.inverse_factors) + settings.raised_factor_bit_count != slot_bits ||
      !std::ranges::all_of(settings.forward_factors, is_valid) ||
      !std::ranges::all_of(settings.inverse_factors, is_valid)) {
    return MakeArgumentError("the factors of each transform need a total bit_count of {}",
                             slot_bits);
  }
  const std::vector<size_t>& levels = settings.relinearization_levels;
  const size_t level_count = settings.reduction.GetLevelCount();
  if (settings.reduction_divisor_bits.size() != level_count || levels.empty() ||
      levels.front() != 0 || !std::ranges::is_sorted(levels) || levels.back() >= level_count) {
    return MakeArgumentError(
        "the reduction needs {} divisors, and relinearization_levels that ascend from 0",
        level_count);
  }
  return absl::OkStatus();
}

// The primes of the sine, which precedes the arcsine.
size_t GetSinePrimeCount(const BootstrapSettings& settings, const BootstrapOptions& options) {
  return options.output_prime_count
             ? *options.output_prime_count + std::bit_width(options.arcsine_degree)
             : settings.max_output_prime_count;
}

absl::Status ValidateOptions(const BootstrapSettings& settings, const BootstrapOptions& options) {
  const size_t degree = options.arcsine_degree;
  const double max_ratio = degree > 0 ? kDefaultMessageRatio : kMaxMessageRatio;
  if (degree > kMaxArcsineDegree || (degree > 0 && degree % 2 == 0) ||
      !(options.message_ratio > 0 && options.message_ratio <= max_ratio)) {
    return MakeArgumentError(
        "a bootstrap has arcsine_degree {} and message_ratio {}, but needs 0 or an odd degree up "
        "to "
        "{}, and a positive ratio up to {}",
        degree, options.message_ratio, kMaxArcsineDegree, max_ratio);
  }
  const size_t max_count = settings.max_output_prime_count - std::bit_width(degree);
  const size_t prime_count = options.output_prime_count.value_or(max_count);
  if (options.operand_count < 1 || options.operand_count > 2 || prime_count < 2 ||
      prime_count > max_count) {
    return MakeArgumentError(
        "a bootstrap has operand_count {} and output_prime_count {}, but needs 1 or 2 and 2 to {}",
        options.operand_count, prime_count, max_count);
  }
  if (!(options.amplitude >= 0.5 && options.amplitude <= 1)) {
    return MakeArgumentError("a bootstrap has amplitude {}, but needs 0.5 to 1", options.amplitude);
  }
  KL_RETURN_IF_ERROR(ValidateScale(options.input_scale));
  return ValidateScale(options.output_scale);
}

// The primes from the result of the raised factor to the most output primes.
absl::StatusOr<std::vector<PrimeSet>> AssignLevels(const Parameters& parameters,
                                                   const BootstrapSettings& settings) {
  std::vector<int> bit_counts;
  bit_counts.reserve(settings.inverse_factors.size() + settings.reduction_divisor_bits.size());
  for (const FactorSettings& factor : settings.inverse_factors) {
    bit_counts.push_back(factor.divisor_bits);
  }
  std::ranges::copy(settings.reduction_divisor_bits, std::back_inserter(bit_counts));
  PrimeSet primes = PrimeSet::MakePrefix(settings.max_output_prime_count);
  std::vector<PrimeSet> levels = {primes};
  const auto add_prime = [&](int bit_count) {
    for (const size_t index : parameters.GetPool() - primes) {
      if (static_cast<int>(std::bit_width(parameters.GetPrime(index))) != bit_count) continue;
      primes = primes | PrimeSet{index};
      return absl::OkStatus();
    }
    return MakeArgumentError("parameter set {} has too few primes of {} bits for a bootstrap",
                             parameters.GetName(), bit_count);
  };
  for (auto next = bit_counts.rbegin(); next != bit_counts.rend(); ++next) {
    const int first_part = *next > kMaxVectorPrimeBits ? *next / 2 : 0;
    if (first_part > 0) KL_RETURN_IF_ERROR(add_prime(first_part));
    KL_RETURN_IF_ERROR(add_prime(*next - first_part));
    levels.insert(levels.begin(), primes);
  }
  if ((parameters.GetPool() - primes).GetCount() < 3) {
    return MakeArgumentError("parameter set {} leaves fewer than 3 special primes for a bootstrap",
                             parameters.GetName());
  }
  return levels;
}

class Designer {
 public:
  Designer(const Parameters& parameters, const BootstrapSettings& settings,
           const BootstrapOptions& options, std::vector<PrimeSet> levels)
      : parameters_(parameters),
        settings_(settings),
        levels_(std::move(levels)),
        omitted_primes_(levels_.back() -
                        PrimeSet::MakePrefix(GetSinePrimeCount(settings, options))),
        design_{options} {}

  BootstrapDesign Run() && {
    AddForwardStages();
    AddRaisedStage();
    AddInverseStages();
    AddCosine();
    if (design_.options.arcsine_degree > 0) AddArcsine();
    SelectRelinearizationShapes();
    return std::move(design_);
  }

 private:
  double GetDivisorBits(PrimeSet data, PrimeSet kept) const {
    return parameters_.GetModulusBits(data - kept);
  }

  void AddForwardStages() {
    const size_t count = settings_.forward_factors.size();
    std::vector<PrimeSet> levels;
    for (size_t index = 0; index <= count; ++index) {
      levels.push_back(PrimeSet::MakePrefix(count + 1 - index));
    }
    // The first factor, whose plaintexts are the smallest, absorbs the options.
    const BootstrapOptions& options = design_.options;
    const double fraction = options.message_ratio / kDefaultMessageRatio;
    const std::span factors = settings_.forward_factors;
    std::vector<LinearStage>& stages = design_.forward_stages;
    AddStages(factors.first(1), std::span(levels).first(2),
              options.input_scale * options.operand_count, settings_.first_factor_scale * fraction,
              stages);
    AddStages(factors.subspan(1), std::span(levels).subspan(1), settings_.first_factor_scale,
              kDefaultMessageRatio * parameters_.GetPrime(0), stages);
    for (LinearStage& stage : std::span(stages).subspan(1)) {
      stage.input_scale *= fraction;
      stage.output_scale *= fraction;
    }
  }

  void AddRaisedStage() {
    const int bit_count = settings_.raised_factor_bit_count;
    // The division removes primes that later stages use as special primes. Two of them make the
    // rounding of the plaintexts negligible.
    const PrimeSet unused = parameters_.GetPool() - levels_.front();
    const PrimeSet data = levels_.front() | PrimeSet{unused.GetAt(1), unused.GetLast()};
    LinearStage& stage = design_.inverse_stages.emplace_back(LinearStage{
        .factor = {std::countr_zero(parameters_.GetSlotCount()) - bit_count, bit_count, true},
        .is_raised = true,
        .data = data - omitted_primes_,
        .kept = levels_.front() - omitted_primes_,
        .input_scale = static_cast<double>(parameters_.GetPrime(0)),
        .output_scale = settings_.raised_factor_scale,
        .baby_shape = {{data}, {unused.GetFirst()}}});
    stage.giant_shape = stage.baby_shape;
    stage.plaintext_scale = stage.output_scale / stage.input_scale /
                            GetScaleFactor(parameters_, stage.data, stage.kept);
    // The rotations of the later factors add up to the stride less 1.
    const int64_t input_rotation = std::exchange(rotation_, 1 - stage.factor.GetStride());
    std::vector<DiagonalTerm>& terms = stage.links.emplace_back();
    for (const int64_t offset : ListDiagonalOffsets(stage.factor, parameters_.GetSlotCount())) {
      terms.push_back({GetTransformGaloisElement(parameters_, offset + rotation_ - input_rotation),
                       0, offset, rotation_});
    }
  }

  void AddInverseStages() {
    const std::span levels = std::span(levels_).first(settings_.inverse_factors.size() + 1);
    std::vector<LinearStage>& stages = design_.inverse_stages;
    AddStages(settings_.inverse_factors, levels, settings_.raised_factor_scale,
              settings_.argument_scale / (2 * design_.GetCosineFrequency()), stages);
    for (LinearStage& stage : stages) {
      stage.data = stage.data - omitted_primes_;
      stage.kept = stage.kept - omitted_primes_;
    }
  }

  // Continues the transform of `stages`, from `scale` to `final_scale`.
  void AddStages(std::span<const FactorSettings> factors, std::span<const PrimeSet> levels,
                 double scale, double final_scale, std::vector<LinearStage>& stages) {
    const double mean_scale =
        std::pow(final_scale / scale / GetScaleFactor(parameters_, levels.front(), levels.back()),
                 1.0 / factors.size());
    for (size_t index = 0; index < factors.size(); ++index) {
      const FactorSettings& settings = factors[index];
      const TransformFactor previous = stages.empty() ? TransformFactor() : stages.back().factor;
      const bool is_inverse = previous.is_inverse;
      const int first_bit =
          previous.first_bit + (is_inverse ? -settings.bit_count : previous.bit_count);
      LinearStage& stage =
          stages.emplace_back(LinearStage{.factor = {first_bit, settings.bit_count, is_inverse},
                                          .data = levels[index],
                                          .kept = levels[index + 1],
                                          .input_scale = scale});
      const double scale_factor = GetScaleFactor(parameters_, stage.data, stage.kept);
      const bool is_last = index + 1 == factors.size();
      stage.plaintext_scale = is_last ? final_scale / scale / scale_factor
                                      : mean_scale * std::exp2(settings.relative_scale_bits);
      scale = stage.output_scale = scale * stage.plaintext_scale * scale_factor;
      AddTerms(settings, stage);
      SelectShapes(settings, /*is_conjugated=*/is_inverse && is_last, stage);
    }
  }

  void AddTerms(const FactorSettings& settings, LinearStage& stage) {
    const int64_t stride = stage.factor.GetStride();
    const std::vector<int64_t> offsets =
        ListDiagonalOffsets(stage.factor, parameters_.GetSlotCount());
    // With this rotation of the result, no diagonal has a negative offset.
    rotation_ -= offsets.front();
    const auto hoisted_count = static_cast<int64_t>(settings.hoisted_count);
    const int64_t baby_count = hoisted_count * settings.link_count + 1;
    for (int64_t index = 0; index < std::ssize(offsets); ++index) {
      const int64_t giant_index = index / baby_count;
      const size_t link_index = std::max<int64_t>(index % baby_count - 1, 0) / hoisted_count;
      const int64_t steps = (index % baby_count - link_index * hoisted_count) * stride;
      if (link_index == stage.links.size()) stage.links.emplace_back();
      stage.links[link_index].push_back(
          {steps == 0 ? 0 : GetTransformGaloisElement(parameters_, steps),
           static_cast<size_t>(giant_index), offsets[index],
           rotation_ - giant_index * baby_count * stride});
      stage.giant_count = giant_index + 1;
    }
    stage.link_element = GetTransformGaloisElement(parameters_, hoisted_count * stride);
    stage.giant_element = GetTransformGaloisElement(parameters_, baby_count * stride);
  }

  void SelectShapes(const FactorSettings& settings, bool is_conjugated, LinearStage& stage) const {
    const size_t giant_switch_count = stage.giant_count - 1 + is_conjugated;
    const std::vector<KeySwitchShape> shapes = SelectSharedShapes(
        parameters_, stage.data,
        {{settings.digit_excess_bits, stage.links.size(), settings.hoisted_count},
         {GetDivisorBits(stage.data, stage.kept) - kDivisorMarginBits, giant_switch_count, 1}});
    stage.baby_shape = shapes[0];
    stage.giant_shape = shapes[1];
  }

  // With the most output primes.
  std::span<const PrimeSet> GetCosineLevels() const {
    return std::span(levels_).subspan(settings_.inverse_factors.size());
  }

  void AddCosine() {
    const BootstrapOptions& options = design_.options;
    const ReductionSettings& reduction = settings_.reduction;
    const bool has_arcsine = options.arcsine_degree > 0;
    design_.max_sine =
        has_arcsine
            ? std::sin(kFullTurn * options.message_ratio * kMaxBootstrapOperand)
            : std::sin(kFullTurn * std::min(options.message_ratio, 0.25)) / options.amplitude;
    // The margin keeps the arcsine's argument within [-1, 1] despite that rounding.
    if (has_arcsine) design_.max_sine *= 1 + 0x1p-40;
    std::vector<PrimeSet> levels;
    for (const PrimeSet primes : GetCosineLevels()) levels.push_back(primes - omitted_primes_);
    PolynomialBuilder builder(parameters_, levels, settings_.argument_scale, reduction.baby_count);
    size_t level = reduction.GetLevelCount();
    double scale =
        (has_arcsine ? settings_.arcsine_argument_scale : options.output_scale) / design_.max_sine;
    for (size_t step = 0; step < reduction.double_angle_count; ++step) {
      scale = std::sqrt(2 * scale * builder.GetDivisor(--level));
    }
    const size_t multiple = size_t{1} << reduction.double_angle_count;
    const std::vector<double> series = ComputeChebyshevSeries(
        [&](long double square) {
          return std::cos(kFullTurn * design_.GetCosineFrequency() / multiple *
                          std::sqrt((square + 1) / 2));
        },
        reduction.degree);
    builder.AddChebyshev(builder.AddSeries(builder.AddChebyshev(0, 2), series, level, scale),
                         multiple);
    design_.cosine = std::move(builder).Finish();
    design_.cosine.nodes.back().scale *= design_.max_sine;
  }

  void AddArcsine() {
    const BootstrapOptions& options = design_.options;
    const size_t level_count = std::bit_width(options.arcsine_degree);
    std::vector<PrimeSet> levels = {design_.cosine.levels.back()};
    while (levels.size() <= level_count) {
      levels.push_back(PrimeSet::MakePrefix(levels.back().GetCount() - 1));
    }
    PolynomialBuilder builder(parameters_, levels, design_.cosine.nodes.back().scale,
                              /*baby_count=*/2);
    const TargetFunction arcsine =
        MakeArcsine(1 / (kFullTurn * options.message_ratio), design_.max_sine);
    builder.AddSeries(0, ComputeChebyshevSeries(arcsine.evaluate, options.arcsine_degree),
                      level_count, options.output_scale);
    design_.arcsine = std::move(builder).Finish();
  }

  void SelectRelinearizationShapes() {
    const std::span<const PrimeSet> levels = GetCosineLevels();
    std::vector<size_t> bounds = settings_.relinearization_levels;
    bounds.push_back(levels.size() - 1);
    for (size_t index = 0; index + 1 < bounds.size(); ++index) {
      // The last key also serves the arcsine, whose divisors are single primes.
      SwitchDemand demand{
          index + 2 == bounds.size() ? kMaxVectorPrimeBits - kDivisorMarginBits : INFINITY, 0, 1};
      for (const PolynomialNode& node : design_.cosine.nodes) {
        if (!node.HasProduct() || node.level <= bounds[index] || node.level > bounds[index + 1]) {
          continue;
        }
        ++demand.decomposition_count;
        demand.digit_excess_bits = std::min(
            demand.digit_excess_bits,
            GetDivisorBits(levels[node.level - 1], levels[node.level]) - kDivisorMarginBits);
      }
      design_.relinearization_shapes.push_back(
          SelectSharedShapes(parameters_, levels[bounds[index]], {demand})[0]);
    }
  }

  const Parameters& parameters_;
  const BootstrapSettings& settings_;
  // With the most output primes, for which the keys are chosen.
  const std::vector<PrimeSet> levels_;
  const PrimeSet omitted_primes_;
  BootstrapDesign design_;
  // Of the slots after the stages so far. It commutes with RaiseModulus.
  int64_t rotation_ = 0;
};

}  // namespace

size_t LinearStage::GetDiagonalCount() const {
  size_t count = 0;
  for (const std::vector<DiagonalTerm>& terms : links) count += terms.size();
  return count;
}

// Whatever the message, a raised coefficient is at most half a unit above the largest integer part.
double BootstrapDesign::GetCosineFrequency() const {
  const bool is_small = options.message_ratio <= kDefaultMessageRatio;
  return kMaxIntegerPart + (is_small ? kDefaultMessageRatio * kMaxBootstrapOperand : 0.5) + 0.25;
}

double BootstrapDesign::GetArgumentSumScale() const {
  const LinearStage& stage = inverse_stages.back();
  return stage.input_scale * stage.plaintext_scale * 2 * GetCosineFrequency();
}

const KeySwitchShape& BootstrapDesign::GetRelinearizationShape(PrimeSet data) const {
  return *std::find_if(
      relinearization_shapes.rbegin(), relinearization_shapes.rend(),
      [&](const KeySwitchShape& shape) { return shape.GetBasis().data.Contains(data); });
}

double BootstrapDesign::ComputeResult(double operand) const {
  return arcsine ? operand : std::sin(kFullTurn * options.message_ratio * operand) / max_sine;
}

double BootstrapDesign::GetMaxSlope() const {
  return arcsine ? 1 : kFullTurn * options.message_ratio / max_sine;
}

absl::StatusOr<BootstrapDesign> DesignBootstrap(const Parameters& parameters,
                                                const BootstrapSettings& settings,
                                                const BootstrapOptions& options) {
  KL_RETURN_IF_ERROR(ValidateKeySlice(parameters, MakeToSparseSlice(parameters)));
  KL_RETURN_IF_ERROR(ValidateSettings(parameters, settings));
  KL_RETURN_IF_ERROR(ValidateOptions(settings, options));
  KL_ASSIGN_OR_RETURN(std::vector<PrimeSet> levels, AssignLevels(parameters, settings));
  return Designer(parameters, settings, options, std::move(levels)).Run();
}

}  // namespace keylease::ckks
