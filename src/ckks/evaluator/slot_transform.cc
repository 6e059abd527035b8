#include "ckks/evaluator/slot_transform.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numbers>
#include <utility>

#include "ckks/kernels/wide_loop.h"
#include "ckks/ring/modulus.h"

namespace keylease::ckks {
namespace {

// Calls visit(slot_index, fft_index, sign) for the first `count` slots. An odd slot's root is not
// one of X^p - i, but its conjugate is, so its imaginary part has sign -1.
template <typename Visit>
void ForEachSlot(size_t slot_count, size_t count, const Visit& visit) {
  // The indices of this many slots are computed together, in vectors.
  constexpr size_t kGroupSize = 32;
  const int bit_count = std::countr_zero(slot_count);
  uint32_t exponents[kGroupSize];
  uint32_t group_factor = 1;
  for (uint32_t& exponent : exponents) exponent = std::exchange(group_factor, -3 * group_factor);
  RunWideLoop([&]() KL_INLINE {
    for (size_t begin = 0; begin < count; begin += kGroupSize) {
      uint32_t fft_indices[kGroupSize];
      for (size_t lane = 0; lane < kGroupSize; ++lane) {
        fft_indices[lane] = ReverseBits(exponents[lane] / 4, bit_count);
        exponents[lane] *= group_factor;
      }
      for (size_t lane = 0; lane < std::min(kGroupSize, count - begin); ++lane) {
        visit(begin + lane, fft_indices[lane], lane % 2 == 0 ? 1.0 : -1.0);
      }
    }
  });
}

// The butterflies of the FFT, on separate arrays of real and imaginary parts.
template <bool IsForward>
class Fft {
 public:
  struct Arrays {
    double* real;
    double* imaginary;
  };

  explicit Fft(Arrays roots) : roots_(roots) {}

  // Runs all stages of the block at `node`, depth first, so that most stay in the L1 cache.
  void TransformBlock(Arrays data, size_t size, size_t node) const {
    const bool has_odd_stage = std::countr_zero(size) % 2 == 1;
    if (!has_odd_stage && size <= kMaxCachedSize) return TransformCachedBlock(data, size, node);
    const size_t child_count = has_odd_stage ? 2 : 4;
    const auto run_pass = [&] {
      has_odd_stage ? RunPass<2>(data, size, node, 1) : RunPass<4>(data, size, node, 1);
    };
    if (IsForward) run_pass();
    const size_t child_size = size / child_count;
    for (size_t child = 0; child < child_count; ++child) {
      TransformBlock({data.real + child * child_size, data.imaginary + child * child_size},
                     child_size, node * child_count + child);
    }
    if (!IsForward) run_pass();
  }

 private:
  struct Complex {
    double real;
    double imaginary;
  };

  static constexpr size_t kMaxCachedSize = 1024;

  // `size` is a power of four.
  void TransformCachedBlock(Arrays data, size_t size, size_t node) const {
    for (size_t step = 1; step < size; step *= 4) {
      const size_t block_count = IsForward ? step : size / step / 4;
      RunPass<4>(data, size / block_count, node * block_count, block_count);
    }
  }

  [[gnu::always_inline]] static void RunButterfly(Complex& x, Complex& y, Complex root) {
    if constexpr (IsForward) {
      const Complex product{y.real * root.real - y.imaginary * root.imaginary,
                            y.real * root.imaginary + y.imaginary * root.real};
      y = {x.real - product.real, x.imaginary - product.imaginary};
      x = {x.real + product.real, x.imaginary + product.imaginary};
    } else {
      const Complex difference{x.real - y.real, x.imaginary - y.imaginary};
      x = {x.real + y.real, x.imaginary + y.imaginary};
      y = {difference.real * root.real + difference.imaginary * root.imaginary,
           difference.imaginary * root.real - difference.real * root.imaginary};
    }
  }

  // The one or two stages between the `Radix` values from `offset`, which are `stride` apart.
  template <size_t Radix>
  [[gnu::always_inline]] static void RunStages(Arrays data, size_t offset, size_t stride,
                                               const Complex (&roots)[3]) {
    Complex values[Radix];
    Unroll<Radix>([&](auto index) KL_INLINE {
      values[index] = {data.real[offset + index * stride], data.imaginary[offset + index * stride]};
    });
    const auto run_halves = [&]() KL_INLINE {
      if constexpr (Radix == 4) {
        RunButterfly(values[0], values[1], roots[1]);
        RunButterfly(values[2], values[3], roots[2]);
      }
    };
    if (!IsForward) run_halves();
    Unroll<Radix / 2>([&](auto index) KL_INLINE {
      RunButterfly(values[index], values[Radix / 2 + index], roots[0]);
    });
    if (IsForward) run_halves();
    Unroll<Radix>([&](auto index) KL_INLINE {
      data.real[offset + index * stride] = values[index].real;
      data.imaginary[offset + index * stride] = values[index].imaginary;
    });
  }

  // Runs those stages on `block_count` consecutive blocks of `size`, from `first_node`.
  template <size_t Radix>
  void RunPass(Arrays data, size_t size, size_t first_node, size_t block_count) const {
    RunWideLoop([=, roots = roots_]() KL_INLINE {
      const auto run_block = [&](size_t block, const auto& run) KL_INLINE {
        const auto get_root = [&](size_t node) KL_INLINE {
          return Complex{roots.real[node], roots.imaginary[node]};
        };
        const size_t node = first_node + block;
        run({get_root(node), get_root(Radix == 4 ? 2 * node : node),
             get_root(Radix == 4 ? 2 * node + 1 : node)});
      };
      // The smallest blocks are vectorized together, and the others each by itself.
      if (size == Radix) {
        KL_INDEPENDENT_ITERATIONS
        for (size_t block = 0; block < block_count; ++block) {
          run_block(block, [&](const Complex(&block_roots)[3]) KL_INLINE {
            RunStages<Radix>(data, block * Radix, 1, block_roots);
          });
        }
        return;
      }
      for (size_t block = 0; block < block_count; ++block) {
        run_block(block, [&](const Complex(&block_roots)[3]) KL_INLINE {
          KL_INDEPENDENT_ITERATIONS
          for (size_t index = 0; index < size / Radix; ++index) {
            RunStages<Radix>(data, block * size + index, size / Radix, block_roots);
          }
        });
      }
    });
  }

  const Arrays roots_;
};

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
void SlotTransform::RunFft(std::vector<double>& data) const {
  const size_t size = data.size() / 2;
  Fft<IsForward>({root_real_parts_.GetData<double>(), root_imaginary_parts_.GetData<double>()})
      .TransformBlock({data.data(), data.data() + size}, size, 1);
}

template <typename Value>
std::vector<double> SlotTransform::ComputeCoefficients(std::span<const Value> values,
                                                       size_t slot_count, double scale) const {
  std::vector<double> data(2 * slot_count);
  const double factor = scale / slot_count;
  ForEachSlot(slot_count, values.size(),
              [=, parts = data.data()](size_t slot_index, size_t fft_index, double sign) KL_INLINE {
                parts[fft_index] = std::real(values[slot_index]) * factor;
                parts[slot_count + fft_index] = std::imag(values[slot_index]) * sign * factor;
              });
  RunFft<false>(data);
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
  RunFft<true>(coefficients);
  std::vector<std::complex<double>> slots(slot_count);
  ForEachSlot(slot_count, slot_count,
              [&](size_t slot_index, size_t fft_index, double sign) KL_INLINE {
                slots[slot_index] = {coefficients[fft_index],
                                     is_real ? 0 : coefficients[slot_count + fft_index] * sign};
              });
  explicit_bzero(coefficients.data(), coefficients.size() * sizeof(double));
  return slots;
}

}  // namespace keylease::ckks
