// Keylease's own client and evaluator as a benchmark library.
#pragma once

#include <memory>

#include "bench/engine/library.h"
#include "ckks/keys/resident_key.h"

namespace keylease::bench {

std::unique_ptr<Library> CreateKeyleaseLibrary(std::shared_ptr<const ckks::Context> context,
                                               ckks::KeyStorage key_storage);

// Loads and binds all of `key`. Throws on failure.
ckks::BoundKey LoadKey(std::shared_ptr<const ckks::Context> context,
                       const v1::GenerationIdentity& identity, const ckks::SerializedKey& key,
                       ckks::KeyStorage key_storage);

void ThrowIfError(const absl::Status& status);

// The scale at which every library encodes: the power of two next to the rescaling primes.
int GetScaleBits(const ckks::Parameters& parameters);

}  // namespace keylease::bench
