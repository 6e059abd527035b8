#include "compiler/analysis/encoding_error.h"

#include "ckks/evaluator/encoder.h"
#include "compiler/analysis/chebyshev.h"
#include "compiler/analysis/noise_model.h"
#include "plan/executor.h"

namespace keylease::compiler {
namespace {

// Above this, floating-point error decides too many roundings, and the worst case is negligible.
constexpr double kMaxScaledMagnitude = 0x1p37;
constexpr uint64_t kWorkPerSlot = 50;

}  // namespace

std::vector<double> ListConstantMagnitudes(const v1::PlanConstant& constant) {
  std::vector<double> magnitudes(constant.values_size());
  for (int index = 0; index < constant.values_size(); ++index) {
    magnitudes[index] = constant.imaginary_values().empty()
                            ? std::abs(constant.values(index))
                            : std::hypot(constant.values(index), constant.imaginary_values(index));
  }
  return magnitudes;
}

std::vector<double> BoundEncodingErrors(const ckks::Parameters& parameters,
                                        const v1::PlanConstant& constant, WorkBudget& budget) {
  const double scaled_magnitude =
      constant.scale() * GetMaxMagnitude(ListConstantMagnitudes(constant));
  const size_t slot_count = std::max<size_t>(2, constant.values_size() * constant.repeat_count());
  if (!(scaled_magnitude <= kMaxScaledMagnitude) || budget.IsExhausted()) {
    return {NoiseModel(parameters).GetEncodingBound() / constant.scale()};
  }
  budget.Charge(kWorkPerSlot * slot_count);
  const std::shared_ptr<const ckks::Context> context = ckks::Context::Get(parameters);
  std::vector<double> residuals =
      ckks::ConvertSlotsToCoefficients(*context, plan::ExpandConstant(constant, slot_count));
  // The encoder may round a coefficient near a half the other way, which moves each slot by this.
  const double step = parameters.IsRealRing() ? 2 : 1;
  const double uncertainty = 2 * ckks::kEncoderRelativeError * scaled_magnitude;
  double margin = 0;
  for (double& residual : residuals) {
    residual = std::round(residual * constant.scale()) - residual * constant.scale();
    if (std::abs(residual) >= 0.5 - uncertainty) margin += step;
  }
  // Covers the error of the transform below. No slot exceeds the second term, which is the smaller
  // only for a constant whose coefficients are integers.
  margin += std::min(0x1p-20, step * SumMagnitudes(residuals));
  std::vector<double> errors;
  errors.reserve(slot_count);
  for (const std::complex<double>& error :
       ckks::ConvertCoefficientsToSlots(*context, std::move(residuals))) {
    errors.push_back((std::sqrt(std::norm(error)) + margin) / constant.scale());
  }
  return errors;
}

}  // namespace keylease::compiler
