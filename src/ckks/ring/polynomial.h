// Ring elements in NTT form, and the arithmetic from which the client builds keys and ciphertexts.
//
// These functions do not validate shapes at run time: a violated requirement aborts the process.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "ckks/ring/checksum.h"
#include "ckks/ring/context.h"
#include "ckks/ring/memory_pool.h"

namespace keylease::ckks {

inline constexpr size_t kSeedSize = 32;

// One limb per prime, each holding N residues in [0, prime) in SEAL's NTT order. Move-only.
class Polynomial {
 public:
  Polynomial() = default;
  // The residues are uninitialized. `limb_size` is the ring degree, except in compact plaintexts.
  Polynomial(size_t limb_size, size_t limb_count, Basis basis);

  // Copies at most `max_limb_count` data limbs, and the special limb.
  Polynomial Clone(size_t max_limb_count = kMaxLimbCount) const;

  size_t GetLimbSize() const { return limb_size_; }
  // Data limbs only.
  size_t GetLimbCount() const { return limbs_.size() - (basis_ == Basis::kQP ? 1 : 0); }
  // Includes the special limb of the basis QP, whose index is GetLimbCount().
  size_t GetTotalLimbCount() const { return limbs_.size(); }
  Basis GetBasis() const { return basis_; }
  size_t GetByteCount() const { return limbs_.size() * limb_size_ * sizeof(uint64_t); }

  std::span<uint64_t> GetLimb(size_t limb_index) {
    return {limbs_[limb_index].GetData(), limb_size_};
  }
  std::span<const uint64_t> GetLimb(size_t limb_index) const {
    return {limbs_[limb_index].GetData(), limb_size_};
  }
  // The limb with the prime that `limb_index` has in a polynomial of `limb_count` data limbs.
  const uint64_t* GetMatchingLimb(size_t limb_index, size_t limb_count) const {
    return (limb_index == limb_count ? limbs_.back() : limbs_[limb_index]).GetData();
  }
  // Whether this has a limb for each prime of the given shape.
  bool Covers(size_t limb_count, Basis basis) const {
    return GetLimbCount() >= limb_count && (basis == Basis::kQ || basis_ == Basis::kQP);
  }

  Checksum ComputeChecksum() const;

  // Frees the limbs outside the given shape. Requires Covers(limb_count, basis).
  void Truncate(size_t limb_count, Basis basis);
  // Overwrites the residues with zeros. Call it before a secret polynomial is destroyed.
  void Wipe();

 private:
  std::vector<Block> limbs_;
  size_t limb_size_ = 0;
  Basis basis_ = Basis::kQ;
};

// The polynomial with these N coefficients, each of magnitude below 2^62.
Polynomial TransformCoefficients(const Context& context, std::span<const int64_t> coefficients,
                                 size_t limb_count, Basis basis);

// The N coefficients modulo one limb's prime, in (-prime / 2, prime / 2).
std::vector<int64_t> GetCenteredCoefficients(const Context& context, const Polynomial& polynomial,
                                             size_t limb_index);

// The uniform polynomial that a public seed of kSeedSize bytes stands for. Each digit and limb has
// its own AES-CTR stream, so the result on fewer limbs is a truncation. Ciphertexts use digit
// 0.
Polynomial ExpandSeed(const Context& context, std::string_view seed, size_t digit_index,
                      size_t limb_count, Basis basis);

// These keep the shape of `target`, which each other operand must cover.
void AddPolynomial(const Context& context, const Polynomial& operand, Polynomial& target);
void SubtractPolynomial(const Context& context, const Polynomial& operand, Polynomial& target);
void MultiplyPolynomial(const Context& context, const Polynomial& operand, Polynomial& target);
void NegatePolynomial(const Context& context, Polynomial& target);
// target += left * right.
void AddProduct(const Context& context, const Polynomial& left, const Polynomial& right,
                Polynomial& target);
// Adds P * `source` to limb `digit_index` of `target` only. Digit j of the key from s' to s is
// (b, a) over QP with b = -(a s + e), followed by AddGadgetTerm(context, s', j, b).
void AddGadgetTerm(const Context& context, const Polynomial& source, size_t digit_index,
                   Polynomial& target);

// Returns polynomial(X^galois_element), for an odd element below 2N.
Polynomial ApplyAutomorphism(const Context& context, const Polynomial& polynomial,
                             uint32_t galois_element);

}  // namespace keylease::ckks
