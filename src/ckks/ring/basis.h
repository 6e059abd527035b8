// Subsets of the primes of a parameter set.
#pragma once

#include <bit>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <string>

namespace keylease::ckks {

// A set of indices into Parameters::GetPrimes. Stored formats hold it as a bit mask.
class PrimeSet {
 public:
  // Visits the indices in ascending order.
  class Iterator {
   public:
    explicit Iterator(uint64_t remaining) : remaining_(remaining) {}
    size_t operator*() const { return std::countr_zero(remaining_); }
    Iterator& operator++() {
      remaining_ &= remaining_ - 1;
      return *this;
    }
    bool operator==(const Iterator&) const = default;

   private:
    uint64_t remaining_;
  };

  constexpr PrimeSet() = default;
  // Each index is below 64.
  constexpr PrimeSet(std::initializer_list<size_t> indices) {
    for (const size_t index : indices) mask_ |= uint64_t{1} << index;
  }
  static constexpr PrimeSet FromMask(uint64_t mask) {
    PrimeSet primes;
    primes.mask_ = mask;
    return primes;
  }
  // The indices below `count`. A count beyond every parameter set gives a set that none accepts.
  static constexpr PrimeSet MakePrefix(size_t count) {
    return FromMask(count < 64 ? (uint64_t{1} << count) - 1 : ~uint64_t{0});
  }

  uint64_t GetMask() const { return mask_; }
  size_t GetCount() const { return std::popcount(mask_); }
  bool IsEmpty() const { return mask_ == 0; }
  bool Contains(size_t index) const { return (mask_ >> index & 1) != 0; }
  bool Contains(PrimeSet other) const { return (other.mask_ & ~mask_) == 0; }
  // These two require a set that is not empty.
  size_t GetFirst() const { return std::countr_zero(mask_); }
  size_t GetLast() const { return std::bit_width(mask_) - 1; }
  // The number of members below `index`, and its inverse for a `position` below GetCount().
  size_t GetPosition(size_t index) const { return (*this & MakePrefix(index)).GetCount(); }
  size_t GetAt(size_t position) const;

  Iterator begin() const { return Iterator(mask_); }  // NOLINT(readability-identifier-naming)
  static Iterator end() { return Iterator(0); }       // NOLINT(readability-identifier-naming)

  // Union, intersection and difference.
  PrimeSet operator|(PrimeSet other) const { return FromMask(mask_ | other.mask_); }
  PrimeSet operator&(PrimeSet other) const { return FromMask(mask_ & other.mask_); }
  PrimeSet operator-(PrimeSet other) const { return FromMask(mask_ & ~other.mask_); }
  auto operator<=>(const PrimeSet&) const = default;

 private:
  uint64_t mask_ = 0;
};

// The primes of a value. The data primes have the product Q, and the special primes P. A ciphertext
// with special primes is "over QP": it is the result of a key switch before the division by P, so
// its message is also multiplied by P.
struct Basis {
  PrimeSet GetPrimes() const { return data | special; }
  auto operator<=>(const Basis&) const = default;

  PrimeSet data;
  PrimeSet special;
};

// For messages, as in "{0-3, 16}" and "primes {0-3} with special primes {16}".
std::string DescribePrimes(PrimeSet primes);
std::string DescribeBasis(const Basis& basis);

}  // namespace keylease::ckks
