// What identifies an evaluation key within a generation, and the primes and digits that it has.
//
// A chain key has one digit per data prime of the chain, as in SEAL, and one segment per limb
// count. A hybrid key has the shape in its slice, and is one segment.
#pragma once

#include <string>
#include <tuple>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/ring/parameters.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::ckks {

// A key switch cuts the data primes into digits, and works modulo those and the special primes.
struct KeySwitchShape {
  Basis GetBasis() const;
  bool operator==(const KeySwitchShape&) const = default;

  // Disjoint and not empty.
  std::vector<PrimeSet> digits;
  // Disjoint from the digits. May be empty.
  PrimeSet special;
};

// For messages, as in "digits {0-2} {3-5} and special primes {6-8}".
std::string DescribeShape(const KeySwitchShape& shape);

// The slice of the hybrid key with `shape`, whose digits may be in any order.
v1::KeySlice MakeHybridSlice(const Parameters& parameters, v1::KeyRole role,
                             uint32_t galois_element, KeySwitchShape shape);
// The shape of a valid slice of either kind.
KeySwitchShape GetKeyShape(const Parameters& parameters, const v1::KeySlice& slice);

// Checks that role, Galois element, target, shape and limb count are consistent and in range, and
// that a key to the sparse secret is secure.
absl::Status ValidateKeySlice(const Parameters& parameters, const v1::KeySlice& slice);

// All of a slice but its depth, as an ordered and hashable value: the role, Galois element and
// target, and a hybrid key's parameter digest, digits and special primes.
using KeyId = std::tuple<v1::KeyRole, uint32_t, std::string, std::string, std::string, uint64_t>;
KeyId GetKeyId(const v1::KeySlice& slice);

// Whether both slices have one KeyId.
bool IsSameKey(const v1::KeySlice& left, const v1::KeySlice& right);
// Whether `held` serves where a plan names `needed`: it is the same key, and at least as deep.
bool Covers(const v1::KeySlice& held, const v1::KeySlice& needed);

// For messages, as in "rotation key with Galois element 9 on 3 limbs".
std::string DescribeKeySlice(const v1::KeySlice& slice);

// Returns the deepest entry that covers `slice`, or MISSING_KEY. The pointer refers into
// `manifest`.
absl::StatusOr<const v1::ManifestEntry*> FindKey(const v1::Manifest& manifest,
                                                 const v1::KeySlice& slice);

}  // namespace keylease::ckks
