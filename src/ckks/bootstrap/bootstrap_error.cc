// Every factor is a multiple of a unitary matrix, and the forward and inverse factors cancel across
// the modulus raise. So an error in the slots after a stage reaches one coefficient through a row
// with entries of one magnitude, on consecutive slots: the inverse of the forward factors so far,
// or the product of the inverse factors that remain.

#include "ckks/bootstrap/bootstrap_error.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "ckks/bootstrap/reduction_error.h"
#include "ckks/evaluator/evaluator.h"
#include "ckks/keys/sparse_secret.h"

namespace keylease::ckks {
namespace {

// Of one source in one slot, as everywhere in the noise model.
constexpr double kEventProbability = 0x1p-89;
// The tail factor of one product of two complex Gaussians at that probability, and of one Gaussian.
constexpr double kProductTailFactor = 32;
constexpr double kGaussianTailFactor = 7.9;
// The model's error variance of 3.3^2 over the sampler's.
constexpr double kErrorVarianceExcess = 3.3 * 3.3 / kErrorVariance;
// Errors pass through the rounded factors, and the analysis takes the exact ones. It allows this
// much more, and checks that it suffices.
constexpr double kPerturbationMargin = 0x1p-10;

// For a sum of independent products of two complex Gaussians, none of which has more than
// 1 / term_count of the variance. Given the second factors, the sum is Gaussian with a variance V
// that is a weighted sum of exponentials. Since t^2 / V + l V >= 2 t sqrt(l), it exceeds t with at
// most the probability exp(-2 t sqrt(l)) E[exp(l V)] <= exp(-2 t sqrt(l)) (1 - l / m)^-m.
double GetTailFactor(double term_count) {
  if (term_count <= 1) return kProductTailFactor;
  double factor = INFINITY;
  // Each l below m gives a valid factor.
  for (int step = 1; step < std::min(term_count, 64.0) * 4; ++step) {
    const double weight = step / 4.0;
    factor = std::min(
        factor, (-std::log(kEventProbability) - term_count * std::log1p(-weight / term_count)) /
                    (2 * std::sqrt(weight)));
  }
  return factor;
}

class ErrorAnalysis {
 public:
  ErrorAnalysis(const Parameters& parameters, const BootstrapDesign& design)
      : parameters_(parameters),
        design_(design),
        degree_(parameters.GetRingDegree()),
        rounding_variance_(degree_ * GetRoundingVariance(parameters)) {}

  BootstrapError Run() && {
    AddForwardTransform();
    AddInverseTransform();
    const ModularReduction& reduction = design_.reduction;
    // The argument is a real or an imaginary part of a coefficient, over the frequency.
    const double frequency = reduction.frequency;
    const double constant_bound = (1 + kPerturbationMargin) * constant_bound_ / frequency;
    const double variance_factor = std::pow((1 + kPerturbationMargin) / frequency, 2);
    std::vector<SlotError> errors = {
        {(1 + kPerturbationMargin) * noise_.bound / frequency + constant_bound,
         variance_factor * (noise_.variance + integer_part_variance_)}};
    const LinearStage& last = design_.inverse_stages.back();
    const double sum_scale = design_.GetArgumentSumScale();
    AddSource(rounding_variance_, sum_scale, 1, errors[0]);
    AddSource(GetKeyVariance(last.giant_shape, last.data), sum_scale, 1, errors[0]);
    AddSource(rounding_variance_, reduction.nodes[0].scale, 1, errors[0]);
    for (const ReductionNode& node : std::span(reduction.nodes).subspan(1)) {
      SlotError& error = errors.emplace_back();
      AddSource(rounding_variance_, node.scale, 1, error);
      if (!node.HasProduct()) continue;
      AddSource(
          GetKeyVariance(design_.GetRelinearizationShape(node), reduction.levels[node.level - 1]),
          node.scale * GetScaleFactor(parameters_, reduction.levels[node.level],
                                      reduction.levels[node.level - 1]),
          1, error);
    }
    const ReductionError result = BoundReductionError(parameters_, reduction, errors);
    errors.assign(errors.size(), {});
    errors[0].bound = constant_bound;
    const double propagated_constant_bound =
        BoundReductionError(parameters_, reduction, errors).propagated.bound;
    const bool is_valid = perturbation_ * std::sqrt(degree_) <= kPerturbationMargin;
    return {
        .noise_bound = is_valid ? result.propagated.bound - propagated_constant_bound : INFINITY,
        .constant_bound = propagated_constant_bound,
        .approximation_bound = result.approximation_bound,
        .variance = result.propagated.variance,
        .sparse_secret_stddev =
            result.approximation_bound +
            result.max_slope * (std::sqrt(variance_factor * integer_part_variance_ / 2) +
                                integer_part_bias_ / frequency),
        .failure_probability =
            kEventProbability * source_count_ * design_.operand_count * parameters_.GetSlotCount()};
  }

 private:
  // Of one slot, for an operand on `data`.
  double GetKeyVariance(const KeySwitchShape& shape, PrimeSet data) const {
    double variance = 0;
    for (const PrimeSet digit : shape.digits) {
      if ((digit & data).IsEmpty()) continue;
      variance += GetKeyNoiseVariance(parameters_, {{digit & data}, shape.special});
    }
    return kErrorVarianceExcess * degree_ * variance;
  }

  // `variance` is that of a weighted sum of at least `term_count` slots, at scale 1.
  void AddSource(double variance, double scale, double term_count, SlotError& error) {
    error.bound += GetTailFactor(term_count) * std::sqrt(variance) / scale;
    error.variance += variance / scale / scale;
    ++source_count_;
  }

  // Bounds the root mean square of a plaintext's error over one period. By Parseval's identity, its
  // 2 p coefficients give at most sqrt(2 p) / 2, however they are rounded.
  static double BoundDiagonalError(const LinearStage& stage) {
    return std::sqrt(stage.factor.GetPeriod() / 2.0) / stage.plaintext_scale +
           (kEncoderRelativeError + kDiagonalRelativeError) * stage.factor.GetEntryMagnitude();
  }

  // The noise of one stage, whose result reaches a coefficient through `support` slots. One slot of
  // that result has `gain` / support on it, in units of the first prime.
  void AddStageNoise(const LinearStage& stage, double support, double gain) {
    const TransformFactor& factor = stage.factor;
    const double radix = factor.GetRadix();
    const double magnitude = factor.GetEntryMagnitude();
    const double row_gain = gain * gain / support;
    // In an inverse stage, the diagonals read disjoint slots for one row. In a forward stage, those
    // that share a key switch may add up the noise of one slot.
    const double coherent_count = factor.is_inverse         ? 1
                                  : stage.links.size() == 1 ? stage.giant_count
                                                            : radix;
    const double baby_gain = row_gain * radix * magnitude * magnitude * coherent_count;
    const double key_variance =
        GetKeyVariance(stage.baby_shape, stage.is_raised ? PrimeSet{0} : stage.data);
    for (size_t link = 0; link < stage.links.size(); ++link) {
      AddSource(baby_gain * key_variance, stage.input_scale, support, noise_);
      if (link > 0) AddSource(baby_gain * rounding_variance_, stage.input_scale, support, noise_);
    }
    const double sum_scale = stage.input_scale * stage.plaintext_scale;
    for (size_t step = 1; step < stage.giant_count; ++step) {
      AddSource(row_gain * rounding_variance_, sum_scale, support, noise_);
      AddSource(row_gain * GetKeyVariance(stage.giant_shape, stage.data), sum_scale, support,
                noise_);
    }
    // The last division follows the conjugation, and counts as the argument's.
    if (&stage != &design_.inverse_stages.back()) {
      AddSource(row_gain * rounding_variance_, stage.output_scale, support, noise_);
    }
    // The norm of the rounding over that of the factor.
    perturbation_ += stage.GetDiagonalCount() * std::sqrt(factor.GetPeriod()) *
                     BoundDiagonalError(stage) / (magnitude * std::sqrt(radix));
  }

  // The relative difference between the scale that the stages give and `stated_scale`.
  double GetScaleMismatch(std::span<const LinearStage> stages, double stated_scale) const {
    long double scale = stages.front().input_scale;
    for (const LinearStage& stage : stages) {
      scale *= stage.plaintext_scale;
      for (const size_t index : stage.data - stage.kept) scale /= parameters_.GetPrime(index);
    }
    // The addend covers the rounding here and in `stated_scale`.
    return static_cast<double>(std::abs(scale / stated_scale - 1)) + 0x1p-51;
  }

  void AddForwardTransform() {
    const double ratio = design_.message_ratio;
    const double max_slot = std::numbers::sqrt2 * kMaxBootstrapOperand;
    const LinearStage& first = design_.forward_stages.front();
    if (design_.operand_count == 2) {
      AddSource(ratio * ratio * GetKeyVariance(first.baby_shape, first.data), first.input_scale, 1,
                noise_);
      AddSource(ratio * ratio * rounding_variance_, first.input_scale, 1, noise_);
    }
    for (const LinearStage& stage : design_.forward_stages) {
      AddStageNoise(stage, stage.factor.GetPeriod(), ratio);
      // By the Cauchy-Schwarz inequality over one period, in which the stage's operand has a root
      // mean square of at most sqrt(stride) max_slot.
      constant_bound_ += ratio * stage.GetDiagonalCount() * BoundDiagonalError(stage) *
                         std::sqrt(stage.factor.GetStride()) * max_slot;
    }
    const double scale = ratio * parameters_.GetPrime(0);
    constant_bound_ += ratio * max_slot * GetScaleMismatch(design_.forward_stages, scale);
    // The switch to the sparse secret. The main secret bounds the rounding under that one.
    const double slot_count = parameters_.GetSlotCount();
    const KeySwitchShape shape = GetKeyShape(parameters_, MakeToSparseSlice(parameters_));
    for (const double variance : {GetKeyVariance(shape, {0}), rounding_variance_}) {
      AddSource(ratio * ratio * variance / slot_count, scale, slot_count, noise_);
    }
  }

  void AddInverseTransform() {
    for (const LinearStage& stage : design_.inverse_stages) {
      AddStageNoise(stage, stage.factor.GetStride(), 1);
      // The rounding applies a linear functional of at most this norm to (c0 + c1 s) / q. Each part
      // of the coefficients of c0 / q and c1 / q is uniform on an interval of length 1, and no slot
      // of s exceeds its weight.
      const double norm =
          stage.factor.GetRadix() * std::sqrt(stage.GetDiagonalCount()) * BoundDiagonalError(stage);
      constant_bound_ +=
          kGaussianTailFactor * norm * (1 + kSparseSecretWeight) * std::sqrt(1 / 6.0);
      integer_part_stddev_ += norm * (1 + std::sqrt(kSparseSecretWeight)) * std::sqrt(1 / 6.0);
      // Each of two polynomials may have the event in its real or imaginary part, with either sign.
      source_count_ += 8;
    }
    integer_part_variance_ = integer_part_stddev_ * integer_part_stddev_;
    const ModularReduction& reduction = design_.reduction;
    // The offset is rounded to the scale of the sum.
    integer_part_bias_ = reduction.frequency *
                         (GetScaleMismatch(design_.inverse_stages,
                                           reduction.nodes[0].scale / (2 * reduction.frequency)) +
                          1 / design_.GetArgumentSumScale());
    constant_bound_ += integer_part_bias_;
  }

  const Parameters& parameters_;
  const BootstrapDesign& design_;
  const double degree_;
  // Of one slot at scale 1.
  const double rounding_variance_;
  // These errors are of a complex pair of coefficients of the raised ciphertext, over the first
  // prime.
  SlotError noise_;
  double constant_bound_ = 0;
  double integer_part_stddev_ = 0;
  double integer_part_variance_ = 0;
  double integer_part_bias_ = 0;
  double perturbation_ = 0;
  double source_count_ = 0;
};

}  // namespace

BootstrapError BoundBootstrapError(const Parameters& parameters, const BootstrapDesign& design) {
  return ErrorAnalysis(parameters, design).Run();
}

}  // namespace keylease::ckks
