// Keylease's own client and evaluator as a benchmark library.
#pragma once

#include <memory>

#include "bench/engine/library.h"
#include "ckks/keys/resident_key.h"

namespace keylease::bench {

enum class KeyKind { kHybrid, kChain };

// The data primes of `chain`, and as many special primes as its ring degree allows at 128-bit
// security. An insecure set gets as many as `full`, which it models.
ckks::Parameters WidenPool(const ckks::Parameters& chain);

enum class SwitchUse { kRotation, kRelinearization };

// The fastest hybrid shape in `pool` for a key switch on `limb_count` limbs. A rotation adds at
// most the noise of a chain key, and a relinearization at most that of the rescale that follows it.
ckks::KeySwitchShape SelectBenchmarkShape(const ckks::Parameters& pool, size_t limb_count,
                                          SwitchUse use);

// With hybrid keys, the library works in WidenPool(chain).
std::unique_ptr<Library> CreateKeyleaseLibrary(
    const ckks::Parameters& chain, KeyKind key_kind, ckks::KeyStorage key_storage,
    ckks::InstructionSet instruction_set = ckks::GetDefaultInstructionSet());

// Loads and binds all of `key`. Throws on failure.
ckks::BoundKey LoadKey(std::shared_ptr<const ckks::Context> context,
                       const v1::GenerationIdentity& identity, const ckks::SerializedKey& key,
                       ckks::KeyStorage key_storage);

void ThrowIfError(const absl::Status& status);

// The scale at which every library encodes: the power of two next to the rescaling primes.
int GetScaleBits(const ckks::Parameters& parameters);

}  // namespace keylease::bench
