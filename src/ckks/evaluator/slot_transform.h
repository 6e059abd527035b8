// The canonical embedding: the floating-point FFT between slots and real coefficients.
#pragma once

#include <complex>
#include <cstddef>
#include <span>
#include <vector>

#include "ckks/ring/memory_pool.h"

namespace keylease::ckks {

// A real polynomial m of degree below 2p is folded to z_k = m_k + i m_(k+p), which has the same
// values at the p roots of X^p - i. One complex FFT of size p then serves. Thread-safe.
class SlotTransform {
 public:
  explicit SlotTransform(size_t ring_degree);

  // The 2 * slot_count coefficients whose first slots are `scale` * `values`, and the rest zero.
  // `slot_count` is a power of two from 2 to half the ring degree.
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
  void RunStage(std::vector<double>& data, size_t block_count) const;

  // The factors of the NTT's binary tree, below the node of X^(N/2) - i.
  Block root_real_parts_;
  Block root_imaginary_parts_;
};

}  // namespace keylease::ckks
