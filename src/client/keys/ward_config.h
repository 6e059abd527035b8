// A ward is a host that encrypts and submits without a secret key. TENANT_DIR/ward.json pins the
// tenant's signing key there, so that the service cannot substitute a public key of its own.
#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "client/keys/secret_seed.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::client {

// `signing_seed` is that of Keyring::LoadSigningSeed. The result does not reveal it.
v1::WardConfig DeriveWardConfig(const SecretSeed& signing_seed);

// Fails with NOT_FOUND if the home has no ward.json.
absl::StatusOr<v1::WardConfig> ReadWardConfig(const std::filesystem::path& home_directory);
absl::Status WriteWardConfig(const std::filesystem::path& home_directory,
                             const v1::WardConfig& config);

// The key under which wards bind row labels.
SecretSeed GetLabelKey(const v1::WardConfig& config);

// Sets `verification_key` and `signature`.
void SignPublicKey(const SecretSeed& signing_seed, v1::PublicKey& key);
// Whether the pinned signing key has signed `key`, whichever `verification_key` that names.
bool HasValidSignature(const v1::WardConfig& config, const v1::PublicKey& key);

}  // namespace keylease::client
