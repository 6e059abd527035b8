// The dot products of a ciphertext's limbs with one random table. Any error in a limb changes its
// dot product, except with a probability of one over its prime.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "ckks/evaluator/ciphertext.h"
#include "ckks/ring/observer.h"
#include "ckks/ring/parallel_for.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// By polynomial, then by prime index. Zero for a prime that the ciphertext lacks.
using Fingerprint = std::vector<std::array<uint64_t, 64>>;

inline constexpr size_t kMaxFingerprintBytes =
    ckks::kMaxPolynomialCount * sizeof(Fingerprint::value_type) + 64;

// `table` is a LinearCheck::table. With `checks_range`, returns an empty one if a residue is not
// canonical: a dot product may ignore its upper bits, but other kernels do not.
Fingerprint ReadFingerprint(const ckks::Context& context, const ckks::ParallelFor& parallel_for,
                            const uint64_t* table, const ckks::Ciphertext& value,
                            bool checks_range);

// Whether a FingerprintDeriver can follow `instruction`.
bool CanDeriveFingerprint(const v1::Plan& plan, const v1::Instruction& instruction);

// Derives the fingerprint of a sum from the plan and from the fingerprints of its operands, so it
// reads only the sum's products. Each product must satisfy the relation of linear_check.h.
class FingerprintDeriver final : public ckks::Observer {
 public:
  // The arguments must outlive it.
  FingerprintDeriver(const ckks::Context& context, const v1::Plan& plan, const uint64_t* table);

  // The operands must then have this observer while `instruction` runs.
  void BeginInstruction(const v1::Instruction& instruction);
  // Returns an empty one if a product is wrong, or has read other operands than `fingerprints`
  // describes. That is by value index.
  Fingerprint EndInstruction(const std::vector<Fingerprint>& fingerprints) const;

  uint32_t BeginProduct(std::span<const ckks::Polynomial> left,
                        std::span<const ckks::Polynomial> right, ckks::PrimeSet primes) override;
  void ObserveProductLimb(uint32_t product, size_t prime_index,
                          const ckks::TensorProduct& limbs) override;

 private:
  struct Product {
    bool is_square = false;
    // By prime index.
    std::array<ckks::ProductSums, 64> sums{};
  };

  // Of the term before its multiplier, on `primes`.
  Fingerprint VerifyProduct(const Product& product, const Fingerprint& left,
                            const Fingerprint& right, ckks::PrimeSet primes) const;

  const ckks::Context& context_;
  const v1::Plan& plan_;
  const uint64_t* const table_;
  const ckks::Uint128 table_sum_;
  const v1::Instruction* instruction_ = nullptr;
  std::vector<Product> products_;
  uint32_t begun_product_count_ = 0;
};

}  // namespace keylease::plan
