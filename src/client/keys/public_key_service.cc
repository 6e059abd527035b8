#include "client/keys/public_key_service.h"

#include <fmt/format.h>

#include <ranges>
#include <span>
#include <utility>

#include "base/format_version.h"
#include "base/identifiers.h"
#include "ckks/evaluator/public_key_format.h"
#include "ckks/ring/catalog.h"
#include "client/keys/public_key_cipher.h"
#include "client/keys/ward_config.h"
#include "tenancy/generation_identity.h"
#include "tenancy/key_restrictions.h"

namespace keylease::client {
namespace {

using Calls = GatewayPool::Calls;

// The first is the smallest. Its key is uploaded last, and so shows that the service has them all.
std::span<const ckks::Parameters> ListRings(const ckks::ParameterChoice& parameters) {
  return parameters.GetFixed() != nullptr ? std::span(parameters.GetFixed(), 1)
                                          : ckks::GetCatalog();
}

absl::StatusOr<ckks::Parameters> GetFirstRing(const v1::Manifest& manifest) {
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromProto(manifest.parameters()));
  return ListRings(parameters).front();
}

}  // namespace

absl::Status PublicKeyService::UploadKeys(const v1::GenerationIdentity& identity,
                                          const ckks::ParameterChoice& parameters,
                                          const v1::Manifest& current,
                                          const PublicKeyOptions& options) const {
  KL_ASSIGN_OR_RETURN(const std::optional<SecretSeed> signing_seed,
                      SelectSigningSeed(current, options));
  if (!signing_seed) return absl::OkStatus();
  // The secret's file confirms the identity's digest, so the service cannot obtain a signed key in
  // a weaker ring.
  if (parameters.GetDigest() != identity.parameters_digest()) {
    return MakeError(ErrorCode::kKeyMismatch,
                     fmt::format("{} does not have the parameters {}", DescribeGeneration(identity),
                                 parameters.GetName()));
  }
  KL_RETURN_IF_ERROR(keyring_.SaveWardConfig(DeriveWardConfig(*signing_seed)));
  const auto stored_key =
      FetchKey(identity, ListRings(parameters).front(), /*requires_two_copies=*/true);
  if (HasErrorCode(stored_key.status(), ErrorCode::kUnavailable)) return stored_key.status();
  // If the identity has been abandoned, the upload below reports that.
  if (stored_key.value_or(std::nullopt)) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const SecretSeed seed, keyring_.LoadGeneration(identity));
  for (const ckks::Parameters& ring : ListRings(parameters) | std::views::reverse) {
    v1::PutPublicKeyRequest request;
    *request.mutable_parameters() = parameters.ToProto();
    v1::PublicKey& key = *request.mutable_key();
    key.set_format_version(ckks::kPublicKeyVersion);
    *key.mutable_identity() = identity;
    key.set_ring_digest(ring.GetDigest());
    KL_ASSIGN_OR_RETURN(*key.mutable_ciphertext(),
                        GeneratePublicKey(SecretKey(ckks::Context::Get(ring), seed)));
    SignPublicKey(*signing_seed, key);
    KL_RETURN_IF_ERROR(gateways_.Call(&Calls::PutPublicKey, std::move(request)).status());
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<SecretSeed>> PublicKeyService::SelectSigningSeed(
    const v1::Manifest& current, const PublicKeyOptions& options) const {
  std::optional<v1::PublicKey> current_key;
  if (current.has_identity()) {
    KL_ASSIGN_OR_RETURN(const ckks::Parameters ring, GetFirstRing(current));
    auto key = FetchKey(current.identity(), ring);
    // The commit reports a generation that another host has made meanwhile. An immediate rotation
    // also replaces a key that the stores cannot read.
    if (!HasErrorCode(key.status(), ErrorCode::kStaleGeneration) &&
        !(options.allow_new_signing_key && HasErrorCode(key.status(), ErrorCode::kDataLoss))) {
      KL_ASSIGN_OR_RETURN(current_key, std::move(key));
    }
  }
  const absl::StatusOr<SecretSeed> seed = keyring_.LoadSigningSeed();
  const bool is_missing = HasErrorCode(seed.status(), ErrorCode::kNotFound);
  if (!is_missing) KL_RETURN_IF_ERROR(seed.status());
  KL_ASSIGN_OR_RETURN(const v1::KeyRestrictions restrictions, keyring_.GetRestrictions());
  if (!is_missing) {
    KL_RETURN_IF_ERROR(
        CheckVerificationKey(restrictions, DeriveWardConfig(*seed).verification_key()));
  }
  // Only a key that was created to replace the pinned one may do so. Any other is an older one.
  const bool may_replace_key =
      current_key && options.allow_new_signing_key &&
      (is_missing || !CheckVerificationKey(restrictions, current_key->verification_key()).ok());
  if (current_key && !may_replace_key &&
      (is_missing || !HasValidSignature(DeriveWardConfig(*seed), *current_key))) {
    return MakeError(
        ErrorCode::kKeyMismatch,
        fmt::format("this host lacks the signing key that the wards have pinned; restore a key "
                    "backup of the host that made {}, or replace that key: remove any "
                    "secrets/signing.key, run `keylease keys generate --immediate` and create the "
                    "wards again",
                    DescribeGeneration(current.identity())));
  }
  if (!is_missing) return *seed;
  if (!options.is_required && !current_key) return std::nullopt;
  return keyring_.CreateSigningSeed(current_key ? current_key->verification_key() : "");
}

absl::StatusOr<std::shared_ptr<const SlotCipher>> PublicKeyService::OpenCipher(
    const BoundPlan& plan) const {
  const ckks::Parameters& ring = plan.context->GetParameters();
  std::unique_lock lock(mutex_);
  if (IsSameGeneration(cached_identity_, plan.identity) && ciphers_.contains(ring.GetDigest())) {
    return ciphers_.at(ring.GetDigest());
  }
  lock.unlock();
  KL_ASSIGN_OR_RETURN(const v1::PublicKey key, FetchVerifiedKey(plan.identity, ring));
  KL_ASSIGN_OR_RETURN(const auto cipher, PublicKeyCipher::Create(plan.context, key.ciphertext()));
  lock.lock();
  if (!IsSameGeneration(std::exchange(cached_identity_, plan.identity), plan.identity)) {
    ciphers_.clear();
  }
  return ciphers_[ring.GetDigest()] = cipher;
}

absl::Status PublicKeyService::CheckCanEncrypt(const v1::Manifest& manifest,
                                               bool requires_two_copies) const {
  KL_ASSIGN_OR_RETURN(const ckks::Parameters ring, GetFirstRing(manifest));
  return FetchVerifiedKey(manifest.identity(), ring, requires_two_copies).status();
}

absl::StatusOr<std::optional<v1::PublicKey>> PublicKeyService::FetchKey(
    const v1::GenerationIdentity& identity, const ckks::Parameters& ring,
    bool requires_two_copies) const {
  v1::GetPublicKeyRequest request;
  *request.mutable_identity() = identity;
  request.set_ring_digest(ring.GetDigest());
  request.set_requires_two_copies(requires_two_copies);
  const auto response = gateways_.Call(&Calls::GetPublicKey, std::move(request));
  if (HasErrorCode(response.status(), ErrorCode::kNotFound)) return std::nullopt;
  KL_RETURN_IF_ERROR(response.status());
  return ParseVersioned<v1::PublicKey, ckks::kPublicKeyVersion>("public key", response->key());
}

absl::StatusOr<v1::PublicKey> PublicKeyService::FetchVerifiedKey(
    const v1::GenerationIdentity& identity, const ckks::Parameters& ring,
    bool requires_two_copies) const {
  const absl::StatusOr<v1::WardConfig> config = keyring_.LoadWardConfig();
  if (HasErrorCode(config.status(), ErrorCode::kNotFound)) {
    return MakeError(
        ErrorCode::kMissingKey,
        fmt::format("{} has neither the secret of generation {} nor a ward.json; run "
                    "`keylease keys create-ward` on a host that has the secret",
                    QuoteText(keyring_.GetHomeDirectory().string()), identity.generation()));
  }
  KL_RETURN_IF_ERROR(config.status());
  KL_ASSIGN_OR_RETURN(std::optional<v1::PublicKey> key,
                      FetchKey(identity, ring, requires_two_copies));
  if (!key) {
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("{} has no public keys; run `keylease keys extend` on a host that "
                                 "has its secret",
                                 DescribeGeneration(identity)));
  }
  if (!HasValidSignature(*config, *key) || !IsSameGeneration(key->identity(), identity) ||
      key->ring_digest() != ring.GetDigest()) {
    return MakeError(ErrorCode::kKeyMismatch,
                     fmt::format("the signing key in ward.json has not signed the service's public "
                                 "key for {}, so nothing was encrypted; if the tenant has replaced "
                                 "its signing key, repeat `keylease keys create-ward`",
                                 DescribeGeneration(identity)));
  }
  KL_RETURN_IF_ERROR(ckks::ValidatePublicKey(ring, *key));
  return *std::move(key);
}

}  // namespace keylease::client
