#include "ckks/evaluator/operation_figures.h"

#include <algorithm>
#include <cmath>

#include "ckks/ring/remainder.h"

namespace keylease::ckks {
namespace {

// Nanoseconds per residue. See journal/decisions/hybrid-keys.md for the fit.
constexpr double kNttStageNanoseconds = 0.095;
// What the mirrored pass of the real ring costs, in stages.
constexpr double kMirrorStageCount = 1.5;
constexpr double kConversionTermNanoseconds = 0.06;
constexpr double kKeyBitNanoseconds = 0.007;
constexpr double kPassNanoseconds = 0.3;

double ConvertToMicroseconds(const Parameters& parameters, double residue_nanoseconds) {
  return residue_nanoseconds * parameters.GetRingDegree() / 1000;
}

// The inverse NTTs of a remainder, its conversion, and its forward NTTs.
double EstimateRemainderMicroseconds(const Parameters& parameters, PrimeSet divisor,
                                     PrimeSet targets) {
  const double source_count = divisor.GetCount();
  const double target_count = targets.GetCount();
  const double ntt_nanoseconds =
      kNttStageNanoseconds *
      (std::log2(parameters.GetRingDegree()) + (parameters.IsRealRing() ? kMirrorStageCount : 0));
  const double terms_per_target =
      source_count <= kMaxMixedRadixPrimeCount ? 2 * (source_count - 1) : source_count + 5;
  return ConvertToMicroseconds(
      parameters, (source_count + target_count) * ntt_nanoseconds +
                      (target_count + 1) * terms_per_target * kConversionTermNanoseconds);
}

std::vector<size_t> SortByDescendingPrime(const Parameters& parameters, PrimeSet primes) {
  std::vector<size_t> indices;
  for (const size_t index : primes) indices.push_back(index);
  std::sort(indices.begin(), indices.end(), [&](size_t left, size_t right) {
    return parameters.GetPrime(left) > parameters.GetPrime(right);
  });
  return indices;
}

// Gives each prime, from the largest, to the digit with the fewest bits.
std::vector<PrimeSet> BalanceDigits(const Parameters& parameters, PrimeSet data,
                                    size_t digit_count) {
  std::vector<PrimeSet> digits(digit_count);
  std::vector<double> bit_counts(digit_count);
  for (const size_t index : SortByDescendingPrime(parameters, data)) {
    const size_t smallest =
        std::min_element(bit_counts.begin(), bit_counts.end()) - bit_counts.begin();
    digits[smallest] = digits[smallest] | PrimeSet{index};
    bit_counts[smallest] += std::bit_width(parameters.GetPrime(index));
  }
  std::sort(digits.begin(), digits.end(),
            [](PrimeSet left, PrimeSet right) { return left.GetFirst() < right.GetFirst(); });
  return digits;
}

// Adds the fewest primes of `candidates`, which descend, that bring the noise within the limit: the
// largest ones, and last the smallest that suffices. Returns false if all of them do not.
bool AddSpecialPrimes(const Parameters& parameters, const std::vector<size_t>& candidates,
                      double max_noise_variance, KeySwitchShape& shape) {
  double missing_bits = std::log2(GetKeyNoiseVariance(parameters, shape) / max_noise_variance) / 2;
  if (!std::isfinite(missing_bits)) return missing_bits < 0;
  for (auto next = candidates.begin(); missing_bits > 0; ++next) {
    if (next == candidates.end()) return false;
    size_t index = *next;
    for (auto smaller = next + 1; smaller != candidates.end(); ++smaller) {
      if (parameters.GetModulusBits(PrimeSet{*smaller}) >= missing_bits) index = *smaller;
    }
    shape.special = shape.special | PrimeSet{index};
    missing_bits -= parameters.GetModulusBits(PrimeSet{index});
  }
  return true;
}

size_t GetLimbBytes(const Parameters& parameters) {
  return parameters.GetRingDegree() * sizeof(uint64_t);
}

// What the threads of a key switch hold: the transformed digits, a tile per digit of a seeded key,
// and each rotation's limbs, the unrotated input's too. All share the keys' permutations.
size_t GetLimbSwitcherBytes(const Parameters& parameters, size_t digit_count, size_t key_count,
                            size_t thread_count) {
  const size_t degree = parameters.GetRingDegree();
  return thread_count * ((digit_count + 2 * (key_count + 1)) * GetLimbBytes(parameters) +
                         digit_count * GetTileSize(degree) * sizeof(uint64_t)) +
         key_count * degree * sizeof(uint16_t);
}

// The rows of a basis conversion, in each thread.
size_t GetConversionBytes(PrimeSet divisor, size_t thread_count) {
  return thread_count * (2 * divisor.GetCount() + 1) * kRowSize * sizeof(uint64_t);
}

}  // namespace

double GetKeyNoiseVariance(const Parameters& parameters, const KeySwitchShape& shape) {
  const double special_bits = parameters.GetModulusBits(shape.special);
  double ratio_sum = 0;
  for (const PrimeSet digit : shape.digits) {
    const double error_count = parameters.IsCatalogPool() ? 1 : digit.GetCount();
    ratio_sum += error_count * std::exp2(2 * (parameters.GetModulusBits(digit) - special_bits));
  }
  return kErrorVariance * parameters.GetExpansionFactor() / 12 * ratio_sum;
}

double GetRoundingVariance(const Parameters& parameters) {
  return (1 + 2.0 * parameters.GetExpansionFactor() / 3) / 12;
}

double EstimateKeySwitchMicroseconds(const Parameters& parameters, const KeySwitchShape& shape,
                                     size_t key_count) {
  const PrimeSet primes = shape.GetBasis().GetPrimes();
  double microseconds = key_count * EstimatePassMicroseconds(parameters, 2 * primes.GetCount());
  for (const PrimeSet digit : shape.digits) {
    microseconds += EstimateRemainderMicroseconds(parameters, digit, primes - digit);
  }
  const double key_bits = 2.0 * key_count * shape.digits.size() * parameters.GetModulusBits(primes);
  return microseconds + ConvertToMicroseconds(parameters, key_bits * kKeyBitNanoseconds);
}

double EstimateDivisionMicroseconds(const Parameters& parameters, const Basis& basis, PrimeSet kept,
                                    size_t polynomial_count) {
  const PrimeSet primes = basis.GetPrimes() | kept;
  double microseconds =
      primes == basis.GetPrimes() ? 0 : EstimatePassMicroseconds(parameters, primes.GetCount());
  if (primes != kept) {
    microseconds += EstimateRemainderMicroseconds(parameters, primes - kept, kept) +
                    EstimatePassMicroseconds(parameters, kept.GetCount());
  }
  return polynomial_count * microseconds;
}

double EstimatePassMicroseconds(const Parameters& parameters, size_t limb_count) {
  return ConvertToMicroseconds(parameters, limb_count * kPassNanoseconds);
}

std::optional<KeySwitchShape> SelectKeySwitchShape(const Parameters& parameters, PrimeSet data,
                                                   PrimeSet kept, double max_noise_variance,
                                                   size_t key_count) {
  const std::vector<size_t> candidates =
      SortByDescendingPrime(parameters, parameters.GetPool() - data - kept);
  std::optional<KeySwitchShape> fastest;
  double fastest_microseconds = INFINITY;
  for (size_t digit_count = 1; digit_count <= data.GetCount(); ++digit_count) {
    KeySwitchShape shape{BalanceDigits(parameters, data, digit_count), kept - data};
    if (!AddSpecialPrimes(parameters, candidates, max_noise_variance, shape)) continue;
    const double microseconds = EstimateKeySwitchMicroseconds(parameters, shape, key_count) +
                                EstimateDivisionMicroseconds(parameters, shape.GetBasis(), kept, 2);
    if (microseconds >= fastest_microseconds) continue;
    fastest_microseconds = microseconds;
    fastest = std::move(shape);
  }
  return fastest;
}

size_t GetWorkspaceBytes(const Parameters& parameters, const KeySwitchShape& shape,
                         size_t key_count, size_t thread_count) {
  const Basis basis = shape.GetBasis();
  // The switched polynomial after its division, the remainders, and the largest one's coefficients.
  size_t limb_count = basis.data.GetCount();
  PrimeSet largest;
  for (const PrimeSet digit : shape.digits) {
    limb_count += CountRemainderLimbs(digit, basis.GetPrimes() - digit);
    if (digit.GetCount() > largest.GetCount()) largest = digit;
  }
  const size_t switch_bytes =
      (limb_count + largest.GetCount()) * GetLimbBytes(parameters) +
      GetConversionBytes(largest, thread_count) +
      GetLimbSwitcherBytes(parameters, shape.digits.size(), key_count,
                           std::min(thread_count, basis.GetPrimes().GetCount()));
  const size_t division_bytes =
      basis.data.GetCount() * GetLimbBytes(parameters) +
      GetDivisionWorkspaceBytes(parameters, basis, basis.data, 1, thread_count);
  return std::max(switch_bytes, division_bytes);
}

size_t GetDivisionWorkspaceBytes(const Parameters& parameters, const Basis& basis, PrimeSet kept,
                                 size_t polynomial_count, size_t thread_count) {
  const PrimeSet primes = basis.GetPrimes() | kept;
  const PrimeSet divisor = primes - kept;
  // With new primes, each polynomial is replaced by a larger one.
  const size_t lifted_count = primes == basis.GetPrimes() ? 0 : primes.GetCount();
  const size_t limb_count = polynomial_count * (lifted_count + CountRemainderLimbs(divisor, kept)) +
                            divisor.GetCount() + std::min(thread_count, kept.GetCount());
  return limb_count * GetLimbBytes(parameters) + GetConversionBytes(divisor, thread_count);
}

size_t GetWorkspaceBytes(const Parameters& parameters, size_t limb_count, size_t key_count,
                         size_t thread_count) {
  // A Decomposition and a remainder.
  return (2 * limb_count + 2) * GetLimbBytes(parameters) +
         GetLimbSwitcherBytes(parameters, limb_count, key_count,
                              std::min(thread_count, limb_count + 1));
}

}  // namespace keylease::ckks
