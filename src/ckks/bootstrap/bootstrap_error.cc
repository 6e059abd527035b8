// Every factor is a multiple of a unitary matrix, and the forward and inverse factors cancel across
// the modulus raise. So an error in the slots after a stage reaches one coefficient through a row
// with entries of one magnitude, on consecutive slots: the inverse of the forward factors so far,
// or the product of the inverse factors that remain.

#include "ckks/bootstrap/bootstrap_error.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "ckks/bootstrap/polynomial_error.h"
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
    constexpr long double kFullTurn = 2 * std::numbers::pi_v<long double>;
    // The argument is a real or an imaginary part of a coefficient, over the frequency.
    const double gain = (1 + kPerturbationMargin) / design_.GetCosineFrequency();
    SlotError noise{gain * noise_.bound,
                    gain * gain * (noise_.variance + integer_part_stddev_ * integer_part_stddev_)};
    const LinearStage& last = design_.inverse_stages.back();
    const double sum_scale = design_.GetArgumentSumScale();
    AddSource(rounding_variance_, sum_scale, 1, noise);
    AddSource(GetKeyVariance(last.giant_shape, last.data), sum_scale, 1, noise);
    AddSource(rounding_variance_, design_.cosine.nodes.front().scale, 1, noise);
    BootstrapError error{
        .noise_bound = noise.bound,
        .constant_bound = gain * constant_bound_,
        .variance = noise.variance,
        .sparse_secret_stddev =
            gain * (integer_part_stddev_ / std::numbers::sqrt2 + integer_part_bias_)};
    error = PassThrough(
        design_.cosine,
        MakeCosine(1.0L / design_.max_sine, kFullTurn * design_.GetCosineFrequency()), error);
    // The cosine's own error differs between the integer parts, and the arcsine's does not.
    error.sparse_secret_stddev += error.approximation_bound;
    if (design_.arcsine) {
      error = PassThrough(
          *design_.arcsine,
          MakeArcsine(1 / (kFullTurn * design_.options.message_ratio), design_.max_sine), error);
    }
    if (!(perturbation_ * std::sqrt(degree_) <= kPerturbationMargin)) error.noise_bound = INFINITY;
    error.failure_probability = kEventProbability * source_count_ * design_.options.operand_count *
                                parameters_.GetSlotCount();
    return error;
  }

 private:
  // The error of a program's result, given that of its argument.
  BootstrapError PassThrough(const PolynomialProgram& program, const TargetFunction& target,
                             const BootstrapError& argument) {
    std::vector<SlotError> errors = {{argument.GetBound(), argument.variance}};
    for (const PolynomialNode& node : std::span(program.nodes).subspan(1)) {
      SlotError& error = errors.emplace_back();
      AddSource(rounding_variance_, node.scale, 1, error);
      if (!node.HasProduct()) continue;
      const PrimeSet data = program.levels[node.level - 1];
      AddSource(GetKeyVariance(design_.GetRelinearizationShape(data), data),
                node.scale * GetScaleFactor(parameters_, program.levels[node.level], data), 1,
                error);
    }
    const PolynomialError result = BoundPolynomialError(parameters_, program, target, errors);
    // Only the sum of the three bounds is certified.
    const double slope = result.max_slope;
    return {
        .noise_bound = result.propagated.bound -
                       slope * (argument.constant_bound + argument.approximation_bound),
        .constant_bound = slope * argument.constant_bound,
        .approximation_bound = slope * argument.approximation_bound + result.approximation_bound,
        .variance = result.propagated.variance,
        .sparse_secret_stddev = slope * argument.sparse_secret_stddev};
  }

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
    const double ratio = design_.options.message_ratio;
    const double max_slot = std::numbers::sqrt2 * kMaxBootstrapOperand;
    const LinearStage& first = design_.forward_stages.front();
    if (design_.options.operand_count == 2) {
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
    // The offset is rounded to the scale of the sum.
    const double stated_scale =
        design_.cosine.nodes.front().scale / (2 * design_.GetCosineFrequency());
    integer_part_bias_ =
        design_.GetCosineFrequency() * (GetScaleMismatch(design_.inverse_stages, stated_scale) +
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
  double integer_part_bias_ = 0;
  double perturbation_ = 0;
  double source_count_ = 0;
};

}  // namespace

BootstrapError BoundBootstrapError(const Parameters& parameters, const BootstrapDesign& design) {
  return ErrorAnalysis(parameters, design).Run();
}

}  // namespace keylease::ckks
