// Hybrid keys from a chain key, without the secret. See journal/decisions/hybrid-keys.md.
#pragma once

#include <memory>

#include "ckks/keys/key_format.h"

namespace keylease::ckks {

// The shallowest chain key that has every prime of the key `slice`, which may be of either kind.
v1::KeySlice GetChainSlice(const Parameters& parameters, const v1::KeySlice& slice);

// Returns the key `slice`, without a seed: each digit is the sum of the chain key's digits for its
// primes. `chain_key` must cover GetChainSlice(slice). The result shares that key's masks, so it
// reveals nothing new.
absl::StatusOr<SerializedKey> SumChainKey(const std::shared_ptr<const Context>& context,
                                          const v1::GenerationIdentity& identity,
                                          const SerializedKey& chain_key,
                                          const v1::KeySlice& slice);

}  // namespace keylease::ckks
