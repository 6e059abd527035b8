// The data primes of each level of a plan. A rescale goes from one level to the next lower one.
#pragma once

#include <vector>

#include "ckks/evaluator/evaluator.h"

namespace keylease::compiler {

// Levels count from 1. A level's primes need not contain those of the level below: a rescale then
// divides by a ratio of primes, and a value cannot get there by dropping limbs.
class ModulusChain {
 public:
  ModulusChain(const ckks::Parameters& parameters, std::vector<ckks::PrimeSet> levels)
      : parameters_(&parameters), levels_(std::move(levels)) {}

  // Level i has the first i data primes, as chain keys and SEAL require.
  static ModulusChain FromPrefixes(const ckks::Parameters& parameters, size_t level_count) {
    std::vector<ckks::PrimeSet> levels(level_count);
    for (size_t index = 0; index < level_count; ++index) {
      levels[index] = ckks::PrimeSet::MakePrefix(index + 1);
    }
    return {parameters, std::move(levels)};
  }

  bool IsInCatalog() const { return parameters_->IsCatalogPool(); }
  size_t GetLevelCount() const { return levels_.size(); }
  ckks::PrimeSet GetPrimes(size_t level) const { return levels_[level - 1]; }

  // These two continue the chain with its last prime, so that a refusal can state what it needs.

  // The modulus of `level` + 1 over that of `level`. Level 0 has the modulus 1.
  double GetDivisor(size_t level) const {
    if (level >= levels_.size()) return parameters_->GetPrime(levels_.back().GetLast());
    return ckks::GetScaleFactor(*parameters_, level == 0 ? ckks::PrimeSet() : GetPrimes(level),
                                GetPrimes(level + 1));
  }
  double GetModulusBits(size_t level) const {
    const size_t last = std::min(level, levels_.size());
    return parameters_->GetModulusBits(GetPrimes(last)) +
           (level - last) * std::log2(GetDivisor(levels_.size()));
  }

  bool operator==(const ModulusChain&) const = default;

 private:
  const ckks::Parameters* parameters_;
  std::vector<ckks::PrimeSet> levels_;
};

}  // namespace keylease::compiler
