// Evaluation keys in the wire format, and their check against the secret.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "ckks/keys/key_format.h"
#include "client/keys/secret_key.h"

namespace keylease::client {

// Generates the seeded key that `slice` names, with a fresh mask. `secret` is that of `identity` in
// the key's ring. `target` is the secret to which a switch key leads, and null for other roles.
// Returns INVALID_ARGUMENT for a key that would expose the sparse secret, whoever asks for it.
absl::StatusOr<ckks::SerializedKey> GenerateKey(const SecretKey& secret,
                                                const v1::GenerationIdentity& identity,
                                                const v1::KeySlice& slice,
                                                const SecretKey* target = nullptr);

// Returns KEY_MISMATCH unless every digit and limb of the seeded key encrypts what its header
// says, with an error that is neither zero nor beyond the sampler's range. The service cannot check
// this, so the client does before each upload.
absl::Status CheckKey(const SecretKey& secret, const v1::GenerationIdentity& identity,
                      const ckks::SerializedKey& key, const SecretKey* target = nullptr);

// GenerateKey and CheckKey. Also fails if the secrets or the tables that both read have changed in
// memory.
absl::StatusOr<ckks::SerializedKey> GenerateCheckedKey(const SecretKey& secret,
                                                       const v1::GenerationIdentity& identity,
                                                       const v1::KeySlice& slice,
                                                       const SecretKey* target = nullptr);

// Whole keys for relinearization and for each distinct rotation among `steps`, counted in slots.
std::vector<v1::KeySlice> ListWholeKeys(const ckks::Parameters& parameters,
                                        std::span<const int64_t> steps);

}  // namespace keylease::client
