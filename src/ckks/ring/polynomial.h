// Ring elements in NTT form, and the arithmetic from which the client builds keys and ciphertexts.
//
// These functions do not validate shapes at run time: a violated requirement aborts the process.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "ckks/ring/basis.h"
#include "ckks/ring/checksum.h"
#include "ckks/ring/context.h"
#include "ckks/ring/memory_pool.h"

namespace keylease::ckks {

inline constexpr size_t kSeedSize = 32;

// How a limb represents its polynomial.
enum class LimbForm { kNtt, kCoefficients };

class Observer;

// Identifies a polynomial's value to an observer, which must outlive the polynomial's last use. See
// observer.h. Clones and truncations share it. The functions of this file do not maintain it.
struct Trace {
  Observer* observer = nullptr;
  uint32_t node = 0;
};

// One limb per prime of its basis, each holding N residues in [0, prime) in SEAL's NTT order.
// Move-only.
class Polynomial {
 public:
  Polynomial() = default;
  // The residues are uninitialized. `limb_size` is the ring degree, except in compact plaintexts.
  Polynomial(size_t limb_size, const Basis& basis, BlockUse use = BlockUse::kGeneral);

  Polynomial Clone() const { return Clone(basis_, use_); }
  // Copies the limbs of `basis`, which this must cover.
  Polynomial Clone(const Basis& basis, BlockUse use) const;

  size_t GetLimbSize() const { return limb_size_; }
  const Basis& GetBasis() const { return basis_; }
  PrimeSet GetPrimes() const { return basis_.GetPrimes(); }
  BlockUse GetUse() const { return use_; }
  size_t GetByteCount() const { return limbs_.size() * limb_size_ * sizeof(uint64_t); }
  bool Covers(PrimeSet primes) const { return GetPrimes().Contains(primes); }

  // `prime_index` is an index into Parameters::GetPrimes that the basis contains.
  std::span<uint64_t> GetLimb(size_t prime_index) { return {GetData(prime_index), limb_size_}; }
  std::span<const uint64_t> GetLimb(size_t prime_index) const {
    return {GetData(prime_index), limb_size_};
  }
  // Null if the basis lacks the prime.
  const uint64_t* FindLimb(size_t prime_index) const {
    return GetPrimes().Contains(prime_index) ? GetData(prime_index) : nullptr;
  }

  Checksum ComputeChecksum() const;

  const Trace& GetTrace() const { return trace_; }
  void SetTrace(const Trace& trace) { trace_ = trace; }

  // Frees the limbs outside `basis`, which this must cover.
  void Truncate(const Basis& basis);

 private:
  uint64_t* GetData(size_t prime_index) const;

  // By ascending prime index.
  std::vector<Block> limbs_;
  size_t limb_size_ = 0;
  Basis basis_;
  BlockUse use_ = BlockUse::kGeneral;
  Trace trace_;
};

// The polynomial with these N coefficients, each of magnitude at most `magnitude` < 2^62.
Polynomial TransformCoefficients(const Context& context, std::span<const int64_t> coefficients,
                                 uint64_t magnitude, const Basis& basis,
                                 BlockUse use = BlockUse::kGeneral);

// The N coefficients modulo one prime, in (-prime / 2, prime / 2).
std::vector<int64_t> GetCenteredCoefficients(const Context& context, const Polynomial& polynomial,
                                             size_t prime_index);

// The uniform polynomial that a public seed of kSeedSize bytes stands for. Each digit and prime has
// its own AES-CTR stream, so the result on fewer primes is a truncation. Ciphertexts use digit 0.
Polynomial ExpandSeed(const Context& context, std::string_view seed, size_t digit_index,
                      const Basis& basis);

// These keep the basis of `target`, which each other operand must cover.
void AddPolynomial(const Context& context, const Polynomial& operand, Polynomial& target);
void MultiplyPolynomial(const Context& context, const Polynomial& operand, Polynomial& target);
void NegatePolynomial(const Context& context, Polynomial& target);
// target += left * right.
void AddProduct(const Context& context, const Polynomial& left, const Polynomial& right,
                Polynomial& target);

// Returns polynomial(X^galois_element), for an odd element below 2N.
Polynomial ApplyAutomorphism(const Context& context, const Polynomial& polynomial,
                             uint32_t galois_element);

}  // namespace keylease::ckks
