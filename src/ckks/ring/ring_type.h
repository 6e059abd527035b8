// The two rings of degree N. See journal/decisions/real-ring.md.
#pragma once

#include <cstddef>

namespace keylease::ckks {

enum class RingType {
  // Z[X] / (X^N + 1), with N / 2 complex slots.
  kCyclotomic,
  // The conjugate-invariant ring Z[X + 1 / X] / (X^2N + 1), with N real slots. Coefficient 0 is
  // that of 1, and coefficient i that of X^i + X^-i.
  kReal,
};

// The order of X: 2N or 4N. Each prime is 1 modulo it, and Galois elements are its residues.
constexpr size_t GetRootOrder(size_t ring_degree, RingType ring_type) {
  return (ring_type == RingType::kReal ? 4 : 2) * ring_degree;
}

}  // namespace keylease::ckks
