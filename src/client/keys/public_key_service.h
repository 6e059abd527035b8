// The public keys with which wards encrypt: one per ring of a generation, signed by the tenant.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "ckks/ring/parameter_choice.h"
#include "client/bound_plan.h"
#include "client/connection/gateway_pool.h"
#include "client/keys/keyring.h"
#include "client/keys/slot_cipher.h"

namespace keylease::client {

struct PublicKeyOptions {
  // Creates the signing key if the tenant has none. Otherwise such a tenant gets no public keys.
  bool is_required = false;
  // Creates a missing signing key, or accepts one so created, although the wards have pinned
  // another.
  bool allow_new_signing_key = false;
};

// Thread-safe.
class PublicKeyService {
 public:
  PublicKeyService(GatewayPool& gateways, const Keyring& keyring)
      : gateways_(gateways), keyring_(keyring) {}

  // Uploads the public keys of `identity`, unless the service has them. Fails if another signing
  // key than this host's has signed those of the `current` generation, because every ward would
  // stop.
  absl::Status UploadKeys(const v1::GenerationIdentity& identity,
                          const ckks::ParameterChoice& parameters, const v1::Manifest& current,
                          const PublicKeyOptions& options) const;

  // Fails with MISSING_KEY if the home pins no signing key or the generation has no public key, and
  // with KEY_MISMATCH if the pinned key has not signed it.
  absl::StatusOr<std::shared_ptr<const SlotCipher>> OpenCipher(const BoundPlan& plan) const;
  // Fails as OpenCipher would for a plan of this generation. With `requires_two_copies`, success
  // also means that the keys survive the loss of a disk.
  absl::Status CheckCanEncrypt(const v1::Manifest& manifest,
                               bool requires_two_copies = false) const;

 private:
  // The unverified key. Empty if the service has none.
  absl::StatusOr<std::optional<v1::PublicKey>> FetchKey(const v1::GenerationIdentity& identity,
                                                        const ckks::Parameters& ring,
                                                        bool requires_two_copies = false) const;
  absl::StatusOr<v1::PublicKey> FetchVerifiedKey(const v1::GenerationIdentity& identity,
                                                 const ckks::Parameters& ring,
                                                 bool requires_two_copies = false) const;
  // Empty if the tenant needs no public keys.
  absl::StatusOr<std::optional<SecretSeed>> SelectSigningSeed(
      const v1::Manifest& current, const PublicKeyOptions& options) const;

  GatewayPool& gateways_;
  const Keyring& keyring_;

  // Guards the members below.
  mutable std::mutex mutex_;
  mutable v1::GenerationIdentity cached_identity_;
  // Of `cached_identity_`, by ring digest.
  mutable std::map<std::string, std::shared_ptr<const SlotCipher>> ciphers_;
};

}  // namespace keylease::client
