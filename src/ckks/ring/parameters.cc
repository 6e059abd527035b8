#include "ckks/ring/parameters.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <mutex>

#include "base/digest.h"
#include "base/identifiers.h"
#include "ckks/errors.h"
#include "ckks/ring/catalog.h"
#include "ckks/ring/modulus.h"

namespace keylease::ckks {
namespace {

constexpr uint64_t kGaloisGenerator = 3;

absl::Status ValidateShape(size_t ring_degree, RingType ring_type, size_t prime_count) {
  const size_t max_degree = ring_type == RingType::kReal ? kMaxRealRingDegree : kMaxRingDegree;
  if (!std::has_single_bit(ring_degree) || ring_degree < kMinRingDegree ||
      ring_degree > max_degree) {
    return MakeArgumentError("ring_degree {} is not a power of two from {} to {}", ring_degree,
                             kMinRingDegree, max_degree);
  }
  if (prime_count < 2 || prime_count > kMaxLimbCount + 1) {
    return MakeArgumentError(
        "the parameters have {} primes, but need 1 to {} data primes and one special prime",
        prime_count, kMaxLimbCount);
  }
  return absl::OkStatus();
}

absl::Status ValidateBitCount(int bit_count) {
  if (bit_count >= kMinPrimeBits && bit_count <= kMaxPrimeBits) return absl::OkStatus();
  return MakeArgumentError("a prime has {} bits, but each must have {} to {}", bit_count,
                           kMinPrimeBits, kMaxPrimeBits);
}

absl::Status ValidatePrimes(size_t root_order, const std::vector<uint64_t>& primes) {
  for (const uint64_t prime : primes) {
    KL_RETURN_IF_ERROR(ValidateBitCount(std::bit_width(prime)));
    if (prime % root_order != 1 || !Modulus(prime).IsPrime()) {
      return MakeArgumentError("{} is not a prime congruent to 1 modulo {}, the ring's root order",
                               prime, root_order);
    }
    if (std::count(primes.begin(), primes.end(), prime) > 1) {
      return MakeArgumentError("prime {} occurs more than once in the parameters", prime);
    }
  }
  return absl::OkStatus();
}

// Of the primes with one bit size, the last in the list is the largest.
absl::StatusOr<std::vector<uint64_t>> SelectPrimes(size_t ring_degree, RingType ring_type,
                                                   const std::vector<int>& bit_sizes) {
  std::vector<uint64_t> primes(bit_sizes.size());
  std::map<int, uint64_t> candidates;
  for (size_t index = primes.size(); index-- > 0;) {
    const int bit_count = bit_sizes[index];
    KL_RETURN_IF_ERROR(ValidateBitCount(bit_count));
    uint64_t& candidate = candidates.emplace(bit_count, (1ULL << bit_count) + 1).first->second;
    do {
      candidate -= GetRootOrder(ring_degree, ring_type);
      if (candidate >> (bit_count - 1) == 0) {
        return MakeArgumentError("ring_degree {} has too few primes of {} bits", ring_degree,
                                 bit_count);
      }
    } while (!Modulus(candidate).IsPrime());
    primes[index] = candidate;
  }
  return primes;
}

// Selects them at the first use of each set, because the search takes up to a millisecond.
const std::vector<uint64_t>& GetBuiltInPrimes(const BuiltInSet& set) {
  static std::mutex& mutex = *new std::mutex;
  static auto& primes_by_set = *new std::map<const BuiltInSet*, std::vector<uint64_t>>;
  const std::lock_guard lock(mutex);
  std::vector<uint64_t>& primes = primes_by_set[&set];
  if (primes.empty()) primes = SelectPrimes(set.ring_degree, set.ring_type, set.bit_sizes).value();
  return primes;
}

const BuiltInSet* FindBuiltInSet(size_t ring_degree, RingType ring_type,
                                 const std::vector<uint64_t>& primes) {
  for (const BuiltInSet& set : GetBuiltInSets()) {
    if (set.ring_degree == ring_degree && set.ring_type == ring_type &&
        set.bit_sizes.size() == primes.size() && GetBuiltInPrimes(set) == primes) {
      return &set;
    }
  }
  return nullptr;
}

}  // namespace

Parameters::Parameters(size_t ring_degree, RingType ring_type, std::vector<uint64_t> primes)
    : ring_degree_(ring_degree),
      ring_type_(ring_type),
      primes_(primes),
      built_in_set_(FindBuiltInSet(ring_degree, ring_type, primes)) {
  static_assert(std::endian::native == std::endian::little, "all formats are little-endian");
  primes.insert(primes.begin(), ring_degree | uint64_t{IsRealRing()} << 32);
  digest_ = ComputeDigest(
      {reinterpret_cast<const char*>(primes.data()), primes.size() * sizeof(uint64_t)});
}

absl::StatusOr<Parameters> Parameters::FromName(std::string_view name) {
  for (const BuiltInSet& set : GetBuiltInSets()) {
    if (set.name == name) return Parameters(set.ring_degree, set.ring_type, GetBuiltInPrimes(set));
  }
  return MakeArgumentError(
      "unknown parameter set {}; use auto, small, medium, full, or model-N with N a power of two "
      "from {} "
      "to {}",
      QuoteText(name), kMinRingDegree, kMaxModelRingDegree);
}

absl::StatusOr<Parameters> Parameters::FromProto(const v1::ParameterSet& proto) {
  const RingType ring_type = ckks::GetRingType(proto);
  KL_RETURN_IF_ERROR(ValidateShape(proto.ring_degree(), ring_type, proto.data_primes_size() + 1));
  std::vector<uint64_t> primes(proto.data_primes().begin(), proto.data_primes().end());
  primes.push_back(proto.special_prime());
  // The primality tests would otherwise cost more than a small job.
  if (FindBuiltInSet(proto.ring_degree(), ring_type, primes) == nullptr) {
    KL_RETURN_IF_ERROR(ValidatePrimes(ckks::GetRootOrder(proto.ring_degree(), ring_type), primes));
  }
  return Parameters(proto.ring_degree(), ring_type, std::move(primes));
}

absl::StatusOr<Parameters> Parameters::FromBitSizes(size_t ring_degree,
                                                    const std::vector<int>& bit_sizes,
                                                    RingType ring_type) {
  KL_RETURN_IF_ERROR(ValidateShape(ring_degree, ring_type, bit_sizes.size()));
  KL_ASSIGN_OR_RETURN(std::vector<uint64_t> primes,
                      SelectPrimes(ring_degree, ring_type, bit_sizes));
  return Parameters(ring_degree, ring_type, std::move(primes));
}

v1::ParameterSet Parameters::ToProto() const {
  v1::ParameterSet proto;
  proto.set_name(GetName());
  proto.set_ring_degree(ring_degree_);
  proto.set_is_real_ring(IsRealRing());
  proto.mutable_data_primes()->Add(primes_.begin(), primes_.end() - 1);
  proto.set_special_prime(GetSpecialPrime());
  return proto;
}

const std::string& Parameters::GetName() const {
  static const std::string& custom_name = *new std::string("custom");
  return IsBuiltIn() ? built_in_set_->name : custom_name;
}

bool Parameters::IsCatalogPool() const { return IsBuiltIn() && built_in_set_->is_catalog_pool; }

bool Parameters::IsSecure() const {
  static const auto& max_bit_counts = *new std::map<size_t, int>{
      {2048, 54}, {4096, 109}, {8192, 218}, {16384, 438}, {32768, 881}, {65536, 1747}};
  const auto limit = max_bit_counts.find(ring_degree_);
  return limit != max_bit_counts.end() && GetModulusBits(GetPool()) <= limit->second;
}

double Parameters::GetModulusBits(PrimeSet primes) const {
  double bit_count = 0;
  for (const size_t index : primes) bit_count += std::log2(primes_[index]);
  return bit_count;
}

uint64_t Parameters::ReduceProduct(PrimeSet primes, size_t prime_index) const {
  const Modulus modulus(primes_[prime_index]);
  uint64_t product = 1;
  for (const size_t index : primes) product = modulus.Multiply(product, primes_[index]);
  return product;
}

size_t Parameters::GetPackedBytes(PrimeSet primes) const {
  size_t bit_count = 0;
  for (const size_t index : primes) bit_count += std::bit_width(primes_[index]);
  return ring_degree_ / 8 * bit_count;
}

absl::Status Parameters::ValidateBasis(const Basis& basis) const {
  if (!basis.data.IsEmpty() && (basis.data & basis.special).IsEmpty() &&
      GetPool().Contains(basis.GetPrimes())) {
    return absl::OkStatus();
  }
  return MakeArgumentError(
      "the basis of {} has no data prime, repeats a prime, or is outside the {} primes of "
      "parameter set {}",
      DescribeBasis(basis), primes_.size(), GetName());
}

absl::Status Parameters::ValidateLimbCount(size_t limb_count) const {
  if (limb_count >= 1 && limb_count <= GetMaxLimbCount()) return absl::OkStatus();
  return MakeArgumentError("limb_count {} is outside 1 to {}, the range of parameter set {}",
                           limb_count, GetMaxLimbCount(), GetName());
}

uint32_t Parameters::GetGaloisElement(int64_t steps) const {
  // The slot count divides 2^64, so the unsigned remainder is also right for negative steps.
  const uint64_t exponent = static_cast<uint64_t>(steps) % GetSlotCount();
  return Modulus(GetRootOrder()).Exponentiate(kGaloisGenerator, exponent);
}

absl::StatusOr<int64_t> Parameters::GetRotationSteps(uint32_t galois_element) const {
  // 3^(2^bit) is 1 + 2^(bit + 2) modulo 2^(bit + 3) for bit > 0, which fixes one bit at a time.
  int64_t steps = galois_element % 8 == kGaloisGenerator ? 1 : 0;
  for (size_t bit_value = 2; bit_value < GetSlotCount(); bit_value *= 2) {
    if ((GetGaloisElement(steps) ^ galois_element) & (4 * bit_value)) steps += bit_value;
  }
  if (GetGaloisElement(steps) == galois_element) return steps;
  return MakeArgumentError("galois_element {} is not a rotation at ring_degree {}", galois_element,
                           ring_degree_);
}

}  // namespace keylease::ckks
