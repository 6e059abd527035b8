#include "ckks/evaluator/encoder.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "ckks/errors.h"
#include "ckks/evaluator/slot_transform.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {
namespace {

// Every instruction set transforms and reduces integers up to this magnitude at full speed.
constexpr double kDigitBase = 0x1p49;

enum class Form { kFull, kCompact };

size_t GetTransformSize(size_t period_length) {
  return std::max(2 * period_length, kMinRingDegree);
}

// Removes the floating-point error from m(X) = m(1 / X), which holds for real slots.
void EnforceSymmetry(std::vector<double>& coefficients) {
  const size_t count = coefficients.size();
  coefficients[count / 2] = 0;
  for (size_t index = 1; index < count / 2; ++index)
    coefficients[count - index] = -coefficients[index];
}

// Rounds to nearest, for magnitudes up to 2^51, without a library call.
double RoundSmall(double value) { return value + 0x1.8p52 - 0x1.8p52; }

// Splits the rounded coefficients into signed digits in base kDigitBase, the most significant
// first, and spreads them evenly over `limb_size` positions.
std::vector<std::vector<int64_t>> SplitIntoDigits(std::vector<double>& coefficients,
                                                  double magnitude, size_t limb_size) {
  double weight = 1;
  while (magnitude / weight > kDigitBase) weight *= kDigitBase;
  const size_t stride = limb_size / coefficients.size();
  std::vector<std::vector<int64_t>> digits;
  do {
    std::vector<int64_t>& digit = digits.emplace_back(limb_size);
    const double inverse_weight = 1 / weight;
    for (size_t index = 0; index < coefficients.size(); ++index) {
      const double rounded = RoundSmall(coefficients[index] * inverse_weight);
      coefficients[index] -= rounded * weight;
      digit[index * stride] = static_cast<int64_t>(rounded);
    }
    weight /= kDigitBase;
  } while (weight >= 1);
  return digits;
}

void TransformDigits(const LimbKernels& kernels, const std::vector<std::vector<int64_t>>& digits,
                     uint64_t top_magnitude, std::span<uint64_t> limb) {
  const Modulus& modulus = kernels.GetModulus();
  const int64_t* sum = digits.front().data();
  for (size_t index = 1; index < digits.size(); ++index) {
    // Horner's rule. A canonical sum of up to 50 bits may exceed kDigitBase.
    const uint64_t magnitude = std::max<uint64_t>(kDigitBase, index > 1 ? modulus.GetValue() : 0);
    kernels.ReduceSigned(digits[index].data(), sum, modulus.ReduceDouble(kDigitBase), magnitude,
                         limb.size(), limb.data());
    sum = reinterpret_cast<const int64_t*>(limb.data());
  }
  kernels.ForwardNtt(sum, digits.size() == 1 ? top_magnitude : modulus.GetValue(), limb.size(),
                     Reduction::kCanonical, limb.data());
}

template <typename Value>
absl::StatusOr<Plaintext> EncodeSlots(const Context& context, std::span<const Value> values,
                                      size_t period_length, Form form,
                                      const EncodingOptions& options) {
  const Parameters& parameters = context.GetParameters();
  KL_RETURN_IF_ERROR(parameters.ValidateLimbCount(options.limb_count));
  KL_RETURN_IF_ERROR(ValidateScale(options.scale));
  if (values.size() > parameters.GetSlotCount()) {
    return MakeArgumentError("cannot encode {} values in {} slots", values.size(),
                             parameters.GetSlotCount());
  }
  std::vector<double> coefficients =
      context.GetSlotTransform().ComputeCoefficients(values, period_length, options.scale);
  // The bit patterns of absolute values are ordered as the values are, with NaN above all others.
  uint64_t magnitude_bits = 0;
  for (const double coefficient : coefficients) {
    magnitude_bits = std::max(magnitude_bits, std::bit_cast<uint64_t>(std::abs(coefficient)));
  }
  const double magnitude =
      std::bit_cast<double>(magnitude_bits) + 0.5 + (options.errors.empty() ? 0 : -INT8_MIN);
  const double modulus_bits = parameters.GetModulusBits(options.limb_count);
  if (!(std::log2(magnitude) + 1 < modulus_bits)) {
    return MakeArgumentError(
        "cannot encode at scale {}: a value is not finite, or the coefficient magnitude {} reaches "
        "half the modulus of {:.1f} bits at limb_count {}",
        options.scale, magnitude, modulus_bits, options.limb_count);
  }
  if (form == Form::kCompact) EnforceSymmetry(coefficients);
  const size_t transform_size = GetTransformSize(period_length);
  const size_t limb_size = form == Form::kCompact ? transform_size / 2 : transform_size;
  auto digits = SplitIntoDigits(coefficients, magnitude, transform_size);
  CheckPrecondition(options.errors.empty() || options.errors.size() == limb_size,
                    "there is one error per coefficient");
  std::transform(options.errors.begin(), options.errors.end(), digits.back().begin(),
                 digits.back().begin(), std::plus<int64_t>());
  Plaintext plaintext{Polynomial(limb_size, options.limb_count, options.basis), options.scale};
  const Block scratch(transform_size * sizeof(uint64_t));
  for (size_t index = 0; index < plaintext.polynomial.GetTotalLimbCount(); ++index) {
    uint64_t* limb = plaintext.polynomial.GetLimb(index).data();
    TransformDigits(context.GetKernels(index, options.limb_count), digits,
                    std::min(magnitude, kDigitBase),
                    {form == Form::kCompact ? scratch.GetData() : limb, transform_size});
    if (form == Form::kCompact) std::copy_n(scratch.GetData(), limb_size, limb);
  }
  plaintext.checksum = plaintext.polynomial.ComputeChecksum();
  return plaintext;
}

}  // namespace

absl::Status ValidateScale(double scale) {
  if (std::isnormal(scale) && scale > 0) return absl::OkStatus();
  return MakeArgumentError("scale {} is not a positive finite number", scale);
}

absl::StatusOr<Plaintext> Encode(const Context& context,
                                 std::span<const std::complex<double>> values,
                                 const EncodingOptions& options) {
  return EncodeSlots(context, values, context.GetParameters().GetSlotCount(), Form::kFull, options);
}

absl::StatusOr<Plaintext> Encode(const Context& context, std::span<const double> values,
                                 const EncodingOptions& options) {
  return EncodeSlots(context, values, context.GetParameters().GetSlotCount(), Form::kFull, options);
}

absl::StatusOr<Plaintext> EncodePeriodic(const Context& context, std::span<const double> period,
                                         const EncodingOptions& options) {
  if (!std::has_single_bit(period.size())) {
    return MakeArgumentError("period length {} is not a power of two", period.size());
  }
  if (period.size() > 1)
    return EncodeSlots(context, period, period.size(), Form::kCompact, options);
  const double doubled[] = {period[0], period[0]};
  return EncodePeriodic(context, doubled, options);
}

size_t GetPlaintextBytes(const Parameters& parameters, size_t period_length, size_t limb_count,
                         Basis basis) {
  return std::min(GetTransformSize(period_length), parameters.GetRingDegree()) / 2 *
         CountTotalLimbs(limb_count, basis) * sizeof(uint64_t);
}

std::vector<std::complex<double>> Decode(const Context& context, const Polynomial& polynomial,
                                         double scale) {
  const size_t degree = context.GetRingDegree();
  CheckPrecondition(polynomial.GetBasis() == Basis::kQ && polynomial.GetLimbSize() == degree,
                    "Decode takes a polynomial over Q that is not compact");
  // Garner's algorithm with centered digits: a coefficient is d0 + q0 (d1 + q1 (d2 + ...)).
  const size_t limb_count = polynomial.GetLimbCount();
  std::vector<std::vector<int64_t>> digits;
  digits.reserve(limb_count);
  std::vector<uint64_t> residues(degree);
  const std::vector<uint64_t>& primes = context.GetParameters().GetDataPrimes();
  for (size_t limb_index = 0; limb_index < limb_count; ++limb_index) {
    std::vector<int64_t> digit = GetCenteredCoefficients(context, polynomial, limb_index);
    const LimbKernels& kernels = context.GetKernels(limb_index, limb_count);
    const Modulus& modulus = kernels.GetModulus();
    const uint64_t prime = primes[limb_index];
    uint64_t weight = 1;
    for (size_t lower = 0; lower < limb_index; ++lower) {
      // The digits above a decrypted message's size are all zero, and are left empty.
      if (!digits[lower].empty()) {
        kernels.ReduceSigned(digit.data(), digits[lower].data(), modulus.Negate(weight),
                             std::max(prime, primes[lower] / 2), degree,
                             reinterpret_cast<uint64_t*>(digit.data()));
      }
      weight = modulus.Multiply(weight, primes[lower]);
    }
    if (limb_index > 0) {
      kernels.ReduceSigned(digit.data(), nullptr, 0, prime, degree, residues.data());
      kernels.Scale(residues.data(), modulus.Invert(weight), prime / 2, degree, residues.data());
      for (size_t index = 0; index < degree; ++index) digit[index] = residues[index] - prime / 2;
    }
    if (std::all_of(digit.begin(), digit.end(), [](int64_t value) { return value == 0; })) {
      digit = {};
    }
    digits.push_back(std::move(digit));
  }
  std::vector<double> coefficients(degree);
  double weight = 1 / scale;
  for (size_t limb_index = 0; limb_index < limb_count; ++limb_index) {
    for (size_t index = 0; index < digits[limb_index].size(); ++index) {
      coefficients[index] += digits[limb_index][index] * weight;
    }
    weight *= primes[limb_index];
  }
  return context.GetSlotTransform().ComputeSlots(std::move(coefficients));
}

}  // namespace keylease::ckks
