#include "ckks/ring/basis.h"

#include <fmt/format.h>

#include <vector>

namespace keylease::ckks {

size_t PrimeSet::GetAt(size_t position) const {
  Iterator iterator = begin();
  for (; position > 0; --position) ++iterator;
  return *iterator;
}

std::string DescribePrimes(PrimeSet primes) {
  std::vector<std::string> ranges;
  while (!primes.IsEmpty()) {
    const size_t first = primes.GetFirst();
    const size_t last = first + std::countr_one(primes.GetMask() >> first) - 1;
    ranges.push_back(first == last ? fmt::to_string(first) : fmt::format("{}-{}", first, last));
    primes = primes - PrimeSet::MakePrefix(last + 1);
  }
  return fmt::format("{{{}}}", fmt::join(ranges, ", "));
}

std::string DescribeBasis(const Basis& basis) {
  std::string text = "primes " + DescribePrimes(basis.data);
  if (basis.special.IsEmpty()) return text;
  return text + " with special primes " + DescribePrimes(basis.special);
}

}  // namespace keylease::ckks
