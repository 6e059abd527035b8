#include "ckks/keys/key_layout.h"

#include "ckks/errors.h"

namespace keylease::ckks {

KeyLayout::KeyLayout(const Parameters& parameters, const v1::KeySlice& slice)
    : is_chain_(!slice.has_shape()),
      shape_(GetKeyShape(parameters, slice)),
      primes_(shape_.GetBasis().GetPrimes()) {}

std::vector<KeyEntry> KeyLayout::ListEntries(size_t segment_number) const {
  std::vector<KeyEntry> entries;
  if (is_chain_) {
    const size_t last = segment_number - 1;
    for (const size_t prime : GetPrimes(segment_number)) entries.push_back({last, prime});
    for (size_t digit = 0; digit < last; ++digit) entries.push_back({digit, last});
    return entries;
  }
  for (const size_t prime : primes_) {
    for (size_t digit = 0; digit < shape_.digits.size(); ++digit) entries.push_back({digit, prime});
  }
  return entries;
}

KeyEntryPosition KeyLayout::Locate(const KeyEntry& entry) const {
  const auto [digit, prime] = entry;
  CheckPrecondition(digit < shape_.digits.size() && primes_.Contains(prime),
                    "the key has the digit and the prime");
  if (!is_chain_) return {1, primes_.GetPosition(prime) * shape_.digits.size() + digit};
  if (shape_.special.Contains(prime)) return {digit + 1, digit + 1};
  if (prime <= digit) return {digit + 1, prime};
  return {prime + 1, prime + 2 + digit};
}

size_t KeyLayout::CountEntries(size_t segment_count) const {
  return CountDigits(segment_count) * GetPrimes(segment_count).GetCount();
}

size_t KeyLayout::GetHalfBytes(const Parameters& parameters, size_t segment_count) const {
  return CountDigits(segment_count) * parameters.GetPackedBytes(GetPrimes(segment_count));
}

size_t KeyLayout::CountDigits(size_t segment_count) const {
  return is_chain_ || segment_count == 0 ? segment_count : shape_.digits.size();
}

PrimeSet KeyLayout::GetPrimes(size_t segment_count) const {
  return is_chain_ ? PrimeSet::MakePrefix(segment_count) | shape_.special : primes_;
}

}  // namespace keylease::ckks
