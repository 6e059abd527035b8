// CKKS parameter sets and Galois elements, in Microsoft SEAL's conventions.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/ring/basis.h"
#include "ckks/ring/ring_type.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::ckks {

inline constexpr size_t kMinRingDegree = 256;
inline constexpr size_t kMaxRingDegree = 65536;
// The mirrored pass of its NTT counts as one more stage in the kernels' magnitude bounds.
inline constexpr size_t kMaxRealRingDegree = kMaxRingDegree / 2;
inline constexpr size_t kMaxModelRingDegree = 8192;
inline constexpr size_t kMaxLimbCount = 60;
inline constexpr int kMinPrimeBits = 20;
inline constexpr int kMaxPrimeBits = 60;

struct BuiltInSet;

// A validated ring of degree N and pool of primes. Immutable.
//
// A value may be on any primes of the pool. Chain keys, and SEAL, read the pool as a chain: the
// last prime is the special prime, and a value on `limb_count` limbs has the first `limb_count`.
class Parameters {
 public:
  // `name` is "small", "medium", "full", "model-N" with N a power of two from 256 to 8192, or the
  // name of a pool of the catalog.
  static absl::StatusOr<Parameters> FromName(std::string_view name);
  // Requires distinct primes of 20 to 60 bits, each 1 modulo GetRootOrder. The name comes from the
  // values, not from `proto`: a built-in name if they are that set's, and "custom" otherwise.
  static absl::StatusOr<Parameters> FromProto(const v1::ParameterSet& proto);
  // Selects the primes that SEAL's CoeffModulus::Create selects. The last is the special prime.
  static absl::StatusOr<Parameters> FromBitSizes(size_t ring_degree,
                                                 const std::vector<int>& bit_sizes,
                                                 RingType ring_type = RingType::kCyclotomic);

  v1::ParameterSet ToProto() const;

  const std::string& GetName() const;
  // Whether FromName knows the set, and whether GetCatalog has it.
  bool IsBuiltIn() const { return built_in_set_ != nullptr; }
  bool IsCatalogPool() const;
  size_t GetRingDegree() const { return ring_degree_; }
  RingType GetRingType() const { return ring_type_; }
  bool IsRealRing() const { return ring_type_ == RingType::kReal; }
  size_t GetRootOrder() const { return ckks::GetRootOrder(ring_degree_, ring_type_); }
  size_t GetSlotCount() const { return GetRootOrder() / 4; }
  // The powers of X that the coefficients cover: N or 2N. A slot, or a coefficient of a product, is
  // a sum of this many terms.
  size_t GetExpansionFactor() const { return GetRootOrder() / 2; }

  const std::vector<uint64_t>& GetPrimes() const { return primes_; }
  uint64_t GetPrime(size_t prime_index) const { return primes_[prime_index]; }
  PrimeSet GetPool() const { return PrimeSet::MakePrefix(primes_.size()); }
  // log2 of the product of `primes`.
  double GetModulusBits(PrimeSet primes) const;
  // The product of `primes` modulo the prime at `prime_index`.
  uint64_t ReduceProduct(PrimeSet primes, size_t prime_index) const;
  // The bytes of one bit-packed limb for each of `primes`.
  size_t GetPackedBytes(PrimeSet primes) const;
  // Returns INVALID_ARGUMENT unless `basis` has a data prime, and all of its primes are distinct
  // and in the pool.
  absl::Status ValidateBasis(const Basis& basis) const;

  // The chain. The index of its special prime is GetMaxLimbCount().
  size_t GetMaxLimbCount() const { return primes_.size() - 1; }
  std::span<const uint64_t> GetDataPrimes() const { return {primes_.data(), GetMaxLimbCount()}; }
  uint64_t GetSpecialPrime() const { return primes_.back(); }
  double GetModulusBits(size_t limb_count) const {
    return GetModulusBits(PrimeSet::MakePrefix(limb_count));
  }
  Basis GetChainBasis(size_t limb_count, bool has_special_prime = false) const {
    return {PrimeSet::MakePrefix(limb_count),
            has_special_prime ? PrimeSet{GetMaxLimbCount()} : PrimeSet()};
  }
  // Returns INVALID_ARGUMENT unless 1 <= limb_count <= GetMaxLimbCount().
  absl::Status ValidateLimbCount(size_t limb_count) const;

  // SHA-256 of the ring degree, the ring type and the primes.
  const std::string& GetDigest() const { return digest_; }

  // Whether the whole pool is within the limit of the 2018 HomomorphicEncryption.org standard for a
  // ternary secret, which SEAL also applies. Today's estimates give at least 125 bits of classical
  // security there, and at least 128 for every built-in set that passes.
  bool IsSecure() const;

  // The Galois element that moves slot i + steps to slot i, for any `steps`. This is the only
  // normalization of steps: equal rotations have equal elements, and the identity has element 1.
  uint32_t GetGaloisElement(int64_t steps) const;
  // The steps in [0, slot count) of a rotation's Galois element; an error for any other value.
  absl::StatusOr<int64_t> GetRotationSteps(uint32_t galois_element) const;
  // The real ring has no key for it.
  uint32_t GetConjugationElement() const { return GetRootOrder() - 1; }

  bool operator==(const Parameters& other) const { return digest_ == other.digest_; }

 private:
  Parameters(size_t ring_degree, RingType ring_type, std::vector<uint64_t> primes);

  size_t ring_degree_;
  RingType ring_type_;
  std::vector<uint64_t> primes_;
  // Null for a custom set.
  const BuiltInSet* built_in_set_;
  std::string digest_;
};

inline RingType GetRingType(const v1::ParameterSet& proto) {
  return proto.is_real_ring() ? RingType::kReal : RingType::kCyclotomic;
}
inline size_t GetSlotCount(const v1::ParameterSet& proto) {
  return GetRootOrder(proto.ring_degree(), GetRingType(proto)) / 4;
}

// The Galois element of a rotation by zero steps, which needs no key.
inline constexpr uint32_t kIdentityGaloisElement = 1;

}  // namespace keylease::ckks
