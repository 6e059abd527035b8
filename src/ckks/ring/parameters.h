// CKKS parameter sets and Galois elements, in Microsoft SEAL's conventions.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::ckks {

inline constexpr size_t kMinRingDegree = 256;
inline constexpr size_t kMaxRingDegree = 65536;
inline constexpr size_t kMaxLimbCount = 60;
inline constexpr int kMinPrimeBits = 20;
inline constexpr int kMaxPrimeBits = 60;

// The primes of a polynomial: Q is its leading data primes, and QP adds the special prime P.
enum class Basis { kQ, kQP };

inline size_t CountTotalLimbs(size_t limb_count, Basis basis) {
  return basis == Basis::kQP ? limb_count + 1 : limb_count;
}

// A validated ring degree N, chain of data primes and special prime. Immutable.
class Parameters {
 public:
  // `name` is "small", "medium", "full" or "model-N" with N a power of two from 256 to 8192.
  static absl::StatusOr<Parameters> FromName(std::string_view name);
  // Requires distinct primes of 20 to 60 bits, each 1 modulo 2N. The name comes from the values,
  // not from `proto`: a built-in name if they are that set's, and "custom" otherwise.
  static absl::StatusOr<Parameters> FromProto(const v1::ParameterSet& proto);
  // Selects the primes that SEAL's CoeffModulus::Create selects. The last is the special prime.
  static absl::StatusOr<Parameters> FromBitSizes(size_t ring_degree,
                                                 const std::vector<int>& bit_sizes);

  v1::ParameterSet ToProto() const;

  const std::string& GetName() const { return name_; }
  // Whether FromName knows the set.
  bool IsBuiltIn() const;
  size_t GetRingDegree() const { return ring_degree_; }
  size_t GetSlotCount() const { return ring_degree_ / 2; }
  // The number of data primes.
  size_t GetMaxLimbCount() const { return data_primes_.size(); }
  // A value on `limb_count` limbs uses the first `limb_count`. A rescale drops the last of those.
  const std::vector<uint64_t>& GetDataPrimes() const { return data_primes_; }
  uint64_t GetSpecialPrime() const { return special_prime_; }
  // The prime of a limb in a polynomial of `limb_count` data limbs. The special limb is last.
  uint64_t GetPrime(size_t limb_index, size_t limb_count) const {
    return limb_index == limb_count ? special_prime_ : data_primes_[limb_index];
  }
  // The bytes of that limb when it is bit-packed.
  size_t GetPackedLimbBytes(size_t limb_index, size_t limb_count) const;
  // log2 of the product of the first `limb_count` data primes.
  double GetModulusBits(size_t limb_count) const;
  // SHA-256 of the ring degree and the primes.
  const std::string& GetDigest() const { return digest_; }

  // Whether log2(QP) is within the HomomorphicEncryption.org limit for 128-bit classical security
  // with a ternary secret, which SEAL also applies.
  bool IsSecure() const;

  // Returns INVALID_ARGUMENT unless 1 <= limb_count <= GetMaxLimbCount().
  absl::Status ValidateLimbCount(size_t limb_count) const;

  // The Galois element that moves slot i + steps to slot i, for any `steps`. This is the only
  // normalization of steps: equal rotations have equal elements, and the identity has element 1.
  uint32_t GetGaloisElement(int64_t steps) const;
  // The steps in [0, slot count) of a rotation's Galois element; an error for any other value.
  absl::StatusOr<int64_t> GetRotationSteps(uint32_t galois_element) const;
  uint32_t GetConjugationElement() const { return 2 * ring_degree_ - 1; }

  bool operator==(const Parameters& other) const { return digest_ == other.digest_; }

 private:
  // The last of `primes` is the special prime.
  Parameters(size_t ring_degree, std::vector<uint64_t> primes);

  std::string name_;
  size_t ring_degree_;
  std::vector<uint64_t> data_primes_;
  uint64_t special_prime_;
  std::string digest_;
};

// The Galois element of a rotation by zero steps, which needs no key.
inline constexpr uint32_t kIdentityGaloisElement = 1;

}  // namespace keylease::ckks
