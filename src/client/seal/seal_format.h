// Conversion between Microsoft SEAL's serialized ciphertexts and keys and ours. SEAL's objects may
// be seeded and compressed. Both libraries use the same NTT order and key structure, so no residue
// changes. These functions are safe on any bytes, and fail with INVALID_INPUT.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "ckks/evaluator/ciphertext.h"
#include "ckks/keys/key_format.h"
#include "client/seal/seal_reader.h"

namespace keylease::client {

// Accepts a ciphertext of two polynomials on any data level of `parameters`.
absl::StatusOr<ckks::Ciphertext> ImportSealCiphertext(const ckks::Parameters& parameters,
                                                      std::string_view bytes);

// Requires a ciphertext on a level of the chain.
std::string ExportSealCiphertext(const ckks::Parameters& parameters,
                                 const ckks::Ciphertext& ciphertext,
                                 uint8_t minor_version = kDefaultSealMinorVersion);

// Reads serialized RelinKeys or GaloisKeys, and returns those of the chain keys `slices` that they
// contain, each cut to its slice. Nothing proves yet that the keys are what SEAL's container says;
// see SealCipher::CheckKey. A serialized SecretKey is refused with INVALID_ARGUMENT.
absl::StatusOr<std::vector<ckks::SerializedKey>> ImportSealKeys(
    const std::shared_ptr<const ckks::Context>& context, const v1::GenerationIdentity& identity,
    std::span<const v1::KeySlice> slices, std::string_view bytes);

}  // namespace keylease::client
