#include "ckks/evaluator/slot_transform.h"

#include <bit>
#include <cmath>
#include <cstring>
#include <numbers>

#include "ckks/ring/modulus.h"

namespace keylease::ckks {
namespace {

// Calls visit(slot_index, fft_index, sign) for the first `count` slots. An odd slot's root is not
// one of X^p - i, but its conjugate is, so its imaginary part has sign -1.
template <typename Visit>
void ForEachSlot(size_t slot_count, size_t count, Visit visit) {
  const size_t mask = 4 * slot_count - 1;
  const int bit_count = std::countr_zero(slot_count);
  size_t exponent = 1;
  for (size_t slot_index = 0; slot_index < count; ++slot_index) {
    visit(slot_index, ReverseBits(exponent / 4, bit_count), slot_index % 2 == 0 ? 1.0 : -1.0);
    exponent = -3 * exponent & mask;
  }
}

template <bool IsForward>
inline void RunButterflies(double* __restrict real, double* __restrict imaginary, size_t half,
                           double root_real, double root_imaginary) {
  for (size_t lower = 0, upper = half; lower < half; ++lower, ++upper) {
    const double x_real = real[lower];
    const double x_imaginary = imaginary[lower];
    if constexpr (IsForward) {
      const double y_real = real[upper] * root_real - imaginary[upper] * root_imaginary;
      const double y_imaginary = real[upper] * root_imaginary + imaginary[upper] * root_real;
      real[lower] = x_real + y_real;
      imaginary[lower] = x_imaginary + y_imaginary;
      real[upper] = x_real - y_real;
      imaginary[upper] = x_imaginary - y_imaginary;
    } else {
      const double y_real = x_real - real[upper];
      const double y_imaginary = x_imaginary - imaginary[upper];
      real[lower] = x_real + real[upper];
      imaginary[lower] = x_imaginary + imaginary[upper];
      real[upper] = y_real * root_real + y_imaginary * root_imaginary;
      imaginary[upper] = y_imaginary * root_real - y_real * root_imaginary;
    }
  }
}

// Wipes `coefficients`, and returns those of the same element in the cyclotomic ring.
std::vector<double> ExpandRealCoefficients(std::vector<double> coefficients) {
  std::vector<double> expanded(2 * coefficients.size());
  expanded[0] = coefficients[0];
  for (size_t index = 1; index < coefficients.size(); ++index) {
    expanded[index] = coefficients[index];
    expanded[expanded.size() - index] = -coefficients[index];
  }
  explicit_bzero(coefficients.data(), coefficients.size() * sizeof(double));
  return expanded;
}

}  // namespace

SlotTransform::SlotTransform(size_t ring_degree, RingType ring_type)
    : ring_type_(ring_type),
      root_real_parts_(GetRootOrder(ring_degree, ring_type) / 4 * sizeof(double)),
      root_imaginary_parts_(GetRootOrder(ring_degree, ring_type) / 4 * sizeof(double)) {
  const size_t degree = GetRootOrder(ring_degree, ring_type) / 2;
  for (size_t index = 0; index < degree / 2; ++index) {
    const size_t node = index + std::bit_floor(index);
    const long double angle =
        std::numbers::pi_v<long double> * ReverseBits(node, std::countr_zero(degree)) / degree;
    root_real_parts_.GetData<double>()[index] = std::cos(angle);
    root_imaginary_parts_.GetData<double>()[index] = std::sin(angle);
  }
}

template <bool IsForward>
void SlotTransform::RunStage(std::vector<double>& data, size_t block_count) const {
  double* real = data.data();
  double* imaginary = real + data.size() / 2;
  const auto run_blocks = [&](auto half) {
    for (size_t block = 0; block < block_count; ++block) {
      RunButterflies<IsForward>(real + 2 * half * block, imaginary + 2 * half * block, half,
                                root_real_parts_.GetData<double>()[block_count + block],
                                root_imaginary_parts_.GetData<double>()[block_count + block]);
    }
  };
  // A constant trip count removes the loop overhead from the stages with the most blocks.
  switch (const size_t half = data.size() / 4 / block_count) {
    case 1:
      return run_blocks(std::integral_constant<size_t, 1>{});
    case 2:
      return run_blocks(std::integral_constant<size_t, 2>{});
    case 4:
      return run_blocks(std::integral_constant<size_t, 4>{});
    default:
      return run_blocks(half);
  }
}

template <typename Value>
std::vector<double> SlotTransform::ComputeCoefficients(std::span<const Value> values,
                                                       size_t slot_count, double scale) const {
  std::vector<double> data(2 * slot_count);
  const double factor = scale / slot_count;
  ForEachSlot(slot_count, values.size(), [&](size_t slot_index, size_t fft_index, double sign) {
    data[fft_index] = std::real(values[slot_index]) * factor;
    data[slot_count + fft_index] = std::imag(values[slot_index]) * sign * factor;
  });
  for (size_t block_count = slot_count / 2; block_count > 0; block_count /= 2) {
    RunStage<false>(data, block_count);
  }
  if (ring_type_ == RingType::kReal) {
    // The mean of the two copies of a coefficient keeps only the real part of each slot's error.
    for (size_t index = 1; index < slot_count; ++index) {
      data[index] = (data[index] - data[2 * slot_count - index]) / 2;
    }
    data.resize(slot_count);
  }
  return data;
}

template std::vector<double> SlotTransform::ComputeCoefficients(std::span<const double>, size_t,
                                                                double) const;
template std::vector<double> SlotTransform::ComputeCoefficients(
    std::span<const std::complex<double>>, size_t, double) const;

std::vector<std::complex<double>> SlotTransform::ComputeSlots(
    std::vector<double> coefficients) const {
  const bool is_real = ring_type_ == RingType::kReal;
  if (is_real) coefficients = ExpandRealCoefficients(std::move(coefficients));
  const size_t slot_count = coefficients.size() / 2;
  for (size_t block_count = 1; block_count < slot_count; block_count *= 2) {
    RunStage<true>(coefficients, block_count);
  }
  std::vector<std::complex<double>> slots(slot_count);
  ForEachSlot(slot_count, slot_count, [&](size_t slot_index, size_t fft_index, double sign) {
    slots[slot_index] = {coefficients[fft_index],
                         is_real ? 0 : coefficients[slot_count + fft_index] * sign};
  });
  explicit_bzero(coefficients.data(), coefficients.size() * sizeof(double));
  return slots;
}

}  // namespace keylease::ckks
