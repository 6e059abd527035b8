// The canonical embedding: the floating-point FFT between slots and real coefficients.
#pragma once

#include <complex>
#include <cstddef>
#include <span>
#include <vector>

#include "ckks/ring/memory_pool.h"
#include "ckks/ring/ring_type.h"

namespace keylease::ckks {

// A real polynomial m of degree below 2p is folded to z_k = m_k + i m_(k+p), which has the same
// values at the p roots of X^p - i. One complex FFT of size p then serves. The real ring is
// the part of the cyclotomic ring of degree 2N that has real slots. Thread-safe.
class SlotTransform {
 public:
  SlotTransform(size_t ring_degree, RingType ring_type);

  // The 2 * slot_count coefficients whose first slots are `scale` * `values`, and the rest zero.
  // `slot_count` is a power of two from 2 to the ring's. The real ring has half as many
  // coefficients, and ignores imaginary parts.
  template <typename Value>
  std::vector<double> ComputeCoefficients(std::span<const Value> values, size_t slot_count,
                                          double scale) const;
  // The inverse, at scale 1. It wipes `coefficients`, which may be a decryption.
  std::vector<std::complex<double>> ComputeSlots(std::vector<double> coefficients) const;

  // The memory of the roots.
  std::vector<const Block*> ListBlocks() const {
    return {&root_real_parts_, &root_imaginary_parts_};
  }

 private:
  template <bool IsForward>
  void RunFft(std::vector<double>& data) const;

  RingType ring_type_;
  // The factors of the NTT's binary tree, below the node of X^(N/2) - i.
  Block root_real_parts_;
  Block root_imaginary_parts_;
};

}  // namespace keylease::ckks
