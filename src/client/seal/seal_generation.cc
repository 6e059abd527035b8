#include "client/seal/seal_generation.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "ckks/keys/key_summation.h"
#include "client/seal/fingerprint_file.h"
#include "client/seal/seal_format.h"
#include "plan/plan.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {
namespace {

const Keyring& GetKeyring(const Client& client) { return client.GetKeyService().GetKeyring(); }

absl::StatusOr<FingerprintFile> LoadFingerprint(const Client& client,
                                                const v1::GenerationIdentity& identity) {
  const std::filesystem::path path = GetKeyring(client).GetSealFingerprintPath(identity);
  absl::StatusOr<FingerprintFile> fingerprint = ReadFingerprintFile(path);
  if (HasErrorCode(fingerprint.status(), ErrorCode::kNotFound)) {
    if (GetKeyring(client).LoadGeneration(identity).ok()) {
      return MakeError(ErrorCode::kMissingKey,
                       fmt::format("the secret of {} is in this home's secrets/, not in SEAL; to "
                                   "use it, set seal_secret to None or to a mapping without this "
                                   "generation, or else import a new generation from SEAL",
                                   DescribeGeneration(identity)));
    }
    return MakeError(
        ErrorCode::kMissingKey,
        fmt::format("{} was not imported from SEAL on this machine; import the keys, "
                    "or copy {} from the machine that did. If its secret is not in SEAL, "
                    "omit the generation from seal_secret",
                    DescribeGeneration(identity), QuoteText(path.string())));
  }
  return fingerprint;
}

absl::Status CheckGenerationSecret(const Client& client, const v1::GenerationIdentity& identity,
                                   const SealCipher& cipher) {
  KL_ASSIGN_OR_RETURN(const FingerprintFile fingerprint, LoadFingerprint(client, identity));
  return AddContext(cipher.CheckFingerprint(fingerprint.ciphertext), DescribeGeneration(identity));
}

absl::Status MakeReusedSecretError(const v1::GenerationIdentity& identity) {
  return MakeError(ErrorCode::kKeyMismatch,
                   fmt::format("the SEAL decryptor holds the secret key of {}; create a new "
                               "secret key for a new generation, or extend the current one",
                               DescribeGeneration(identity)));
}

// Returns the prepared generation if `options` repeat its preparation.
absl::StatusOr<std::optional<v1::GenerationIdentity>> FindRepeatedPreparation(
    const Client& client, const ckks::Parameters& parameters, const KeyOptions& options) {
  if (!options.prepare || options.immediate || options.discard_prepared) return std::nullopt;
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, client.GetKeyService().GetTenant());
  const v1::GenerationIdentity& identity = tenant.prepared().identity();
  if (identity.parameters_digest() != parameters.GetDigest() ||
      !GetKeyring(client).HasSealFingerprint(identity)) {
    return std::nullopt;
  }
  return identity;
}

absl::StatusOr<v1::Manifest> GetExtendedManifest(Client& client,
                                                 const ckks::Parameters& parameters) {
  KL_ASSIGN_OR_RETURN(v1::Manifest manifest, client.GetKeyService().GetManifest());
  if (manifest.identity().parameters_digest() == parameters.GetDigest()) return manifest;
  return MakeError(ErrorCode::kKeyMismatch,
                   fmt::format("{} has other parameters than those given, so it cannot be extended",
                               DescribeGeneration(manifest.identity())));
}

absl::StatusOr<v1::BeginKeyUploadResponse> OpenUpload(Client& client,
                                                      const v1::GenerationIdentity& identity,
                                                      const ckks::Parameters& parameters) {
  v1::BeginKeyUploadRequest request;
  *request.mutable_identity() = identity;
  *request.mutable_parameters() = parameters.ToProto();
  return client.GetGatewayPool().Call(&GatewayPool::Calls::BeginKeyUpload, request);
}

// Returns the identifier of an interrupted import of this secret for `next`, or else a new one. A
// generation with a retired secret would protect nothing, and would reset its noise budget.
absl::StatusOr<std::string> ChooseSecretKeyId(Client& client, const ckks::Parameters& parameters,
                                              const SealCipher& cipher,
                                              const v1::GenerationIdentity& next) {
  KL_ASSIGN_OR_RETURN(
      const std::vector<v1::GenerationIdentity> listed_identities,
      client.GetKeyService().FindSealGenerations([&](const v1::SealFingerprint& fingerprint) {
        return fingerprint.identity().parameters_digest() == parameters.GetDigest() &&
               cipher.CheckFingerprint(fingerprint.ciphertext()).ok();
      }));
  for (const v1::GenerationIdentity& identity : listed_identities) {
    if (identity.generation() < next.generation()) return MakeReusedSecretError(identity);
  }
  std::string secret_key_id = GenerateRandomBytes(kSecretKeyIdSize);
  KL_ASSIGN_OR_RETURN(const auto identities, GetKeyring(client).ListSealGenerations());
  for (const v1::GenerationIdentity& identity : identities) {
    if (!CheckGenerationSecret(client, identity, cipher).ok()) continue;
    // A commit may have been sent. It has had no effect if this cluster has received the upload,
    // and has not reached its generation. Otherwise the file may be from another cluster.
    bool is_unused = GetKeyring(client).GetHistory().IsPending(identity.secret_key_id());
    if (identity.generation() == next.generation()) {
      v1::GenerationIdentity candidate = next;
      candidate.set_secret_key_id(identity.secret_key_id());
      const auto upload = OpenUpload(client, candidate, parameters);
      // The service refuses the identifier of an abandoned upload that it has collected.
      if (!HasErrorCode(upload.status(), ErrorCode::kGenerationConflict)) {
        KL_RETURN_IF_ERROR(upload.status());
        secret_key_id = identity.secret_key_id();
      }
      is_unused |= !listed_identities.empty() || (upload.ok() && !upload->uploaded_keys().empty());
    }
    if (!is_unused) return MakeReusedSecretError(identity);
  }
  return secret_key_id;
}

absl::StatusOr<v1::GenerationIdentity> ChooseIdentity(Client& client,
                                                      const ckks::Parameters& parameters,
                                                      const SealCipher& cipher,
                                                      const SealImportOptions& options) {
  if (options.extend) {
    KL_ASSIGN_OR_RETURN(const v1::Manifest manifest, GetExtendedManifest(client, parameters));
    KL_RETURN_IF_ERROR(CheckGenerationSecret(client, manifest.identity(), cipher));
    return manifest.identity();
  }
  KL_ASSIGN_OR_RETURN(const auto prepared,
                      FindRepeatedPreparation(client, parameters, options.key_options));
  if (prepared && CheckGenerationSecret(client, *prepared, cipher).ok()) return *prepared;
  KL_ASSIGN_OR_RETURN(v1::GenerationIdentity identity,
                      client.GetKeyService().GetNextIdentity(parameters, options.key_options));
  KL_ASSIGN_OR_RETURN(*identity.mutable_secret_key_id(),
                      ChooseSecretKeyId(client, parameters, cipher, identity));
  return identity;
}

absl::Status SaveFingerprint(const Client& client, const v1::GenerationIdentity& identity,
                             const SealCipher& cipher) {
  // The file of a repeated import may be on other hosts and in backups already.
  if (GetKeyring(client).HasSealFingerprint(identity)) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const std::string fingerprint, cipher.CreateFingerprint());
  KL_RETURN_IF_ERROR(cipher.CheckFingerprint(fingerprint));
  const std::filesystem::path path = GetKeyring(client).GetSealFingerprintPath(identity);
  KL_RETURN_IF_ERROR(GetKeyring(client).GetHistory().MarkPending(identity.secret_key_id()));
  return WriteFingerprintFile(path, {fingerprint, SecretSeed::Generate()});
}

// The keys to read from SEAL, each deep enough for every key that is summed from it.
absl::StatusOr<std::vector<v1::KeySlice>> ListChainSlices(const ckks::Parameters& parameters,
                                                          std::span<const v1::KeySlice> slices) {
  std::vector<v1::KeySlice> chain_slices;
  for (const v1::KeySlice& slice : slices) {
    KL_RETURN_IF_ERROR(ckks::ValidateKeySlice(parameters, slice));
    plan::MergeKey(ckks::GetChainSlice(parameters, slice), chain_slices);
  }
  return chain_slices;
}

absl::StatusOr<const ckks::SerializedKey*> FindImportedKey(
    const std::vector<ckks::SerializedKey>& keys, const v1::KeySlice& slice) {
  const auto key = std::find_if(keys.begin(), keys.end(), [&](const ckks::SerializedKey& other) {
    return ckks::IsSameKey(other.entry.slice(), slice);
  });
  if (key != keys.end()) return &*key;
  return MakeError(ErrorCode::kMissingKey,
                   fmt::format("the SEAL keys lack the {}; create every required key in SEAL",
                               ckks::DescribeKeySlice(slice)));
}

struct SealKeySelection {
  std::vector<v1::KeySlice> ListAllSlices() const {
    std::vector<v1::KeySlice> slices = required_slices;
    for (const auto& version_slices : scorer_slices) plan::MergeKeys(version_slices, slices);
    return slices;
  }

  // Omits the versions for which `keys` lack a key, so that a scorer cannot block a rotation.
  std::vector<v1::KeySlice> ListUploadSlices(const ckks::Parameters& parameters,
                                             const std::vector<ckks::SerializedKey>& keys) const {
    const auto is_imported = [&](const v1::KeySlice& slice) {
      return FindImportedKey(keys, ckks::GetChainSlice(parameters, slice)).ok();
    };
    std::vector<v1::KeySlice> slices = required_slices;
    for (const auto& version_slices : scorer_slices) {
      if (std::ranges::all_of(version_slices, is_imported)) plan::MergeKeys(version_slices, slices);
    }
    return slices;
  }

  std::vector<v1::KeySlice> required_slices;
  // For each circuit version that has a scorer, the keys that it needs besides.
  std::vector<std::vector<v1::KeySlice>> scorer_slices;
  std::vector<std::string> skipped_circuit_errors;
};

absl::StatusOr<SealKeySelection> SelectSealKeys(Client& client, const ckks::Parameters& parameters,
                                                bool extend) {
  v1::Manifest manifest;
  if (extend) {
    KL_ASSIGN_OR_RETURN(manifest, GetExtendedManifest(client, parameters));
  }
  KL_ASSIGN_OR_RETURN(KeySelection selection, client.GetKeyService().SelectKeys(
                                                  parameters, plan::GetManifestKeys(manifest)));
  for (const v1::KeySlice& slice : selection.slices) {
    if (slice.role() != v1::KEY_ROLE_SWITCH) continue;
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("a registered circuit switches to target {}, but SEAL cannot "
                                 "generate switch keys; register it again without switch_key",
                                 QuoteText(slice.target())));
  }
  std::vector<v1::KeySlice> available_keys = plan::GetManifestKeys(manifest);
  plan::MergeKeys(selection.slices, available_keys);
  SealKeySelection seal_selection{
      .required_slices = std::move(selection.slices),
      .skipped_circuit_errors = std::move(selection.skipped_circuit_errors)};
  KL_RETURN_IF_ERROR(client.GetLeaseRenewer().RenewLeases());
  KL_ASSIGN_OR_RETURN(seal_selection.scorer_slices,
                      client.GetKeyService().SelectLeasedKeys(parameters, available_keys));
  return seal_selection;
}

}  // namespace

absl::StatusOr<std::vector<v1::KeySlice>> ListRequiredSealKeys(Client& client,
                                                               const ckks::Parameters& parameters,
                                                               bool extend) {
  KL_ASSIGN_OR_RETURN(const SealKeySelection selection, SelectSealKeys(client, parameters, extend));
  return selection.ListAllSlices();
}

absl::StatusOr<uint64_t> GetImportGeneration(Client& client, const ckks::Parameters& parameters,
                                             const SealImportOptions& options) {
  if (options.extend) {
    KL_ASSIGN_OR_RETURN(const v1::Manifest manifest, client.GetKeyService().GetManifest());
    return manifest.identity().generation();
  }
  KL_ASSIGN_OR_RETURN(auto identity,
                      FindRepeatedPreparation(client, parameters, options.key_options));
  if (!identity) {
    KL_ASSIGN_OR_RETURN(identity,
                        client.GetKeyService().GetNextIdentity(parameters, options.key_options));
  }
  return identity->generation();
}

absl::StatusOr<KeyReport> ImportSealGeneration(Client& client, const ckks::Parameters& parameters,
                                               std::span<const std::string_view> serialized_keys,
                                               SealCallbacks callbacks,
                                               const SealImportOptions& options) {
  const std::shared_ptr<const ckks::Context> context = ckks::Context::Get(parameters);
  const SealCipher cipher(context, std::move(callbacks));
  KL_ASSIGN_OR_RETURN(const v1::GenerationIdentity identity,
                      ChooseIdentity(client, parameters, cipher, options));
  KL_ASSIGN_OR_RETURN(const SealKeySelection selection,
                      options.key_options.slices
                          ? SealKeySelection{*options.key_options.slices}
                          : SelectSealKeys(client, parameters, options.extend));
  KL_ASSIGN_OR_RETURN(std::vector<v1::KeySlice> chain_slices,
                      ListChainSlices(parameters, selection.ListAllSlices()));
  std::vector<ckks::SerializedKey> keys;
  for (const std::string_view bytes : serialized_keys) {
    KL_ASSIGN_OR_RETURN(auto imported_keys, ImportSealKeys(context, identity, chain_slices, bytes));
    std::move(imported_keys.begin(), imported_keys.end(), std::back_inserter(keys));
  }
  const std::vector<v1::KeySlice> slices = selection.ListUploadSlices(parameters, keys);
  KL_ASSIGN_OR_RETURN(chain_slices, ListChainSlices(parameters, slices));
  if (!options.extend) KL_RETURN_IF_ERROR(SaveFingerprint(client, identity, cipher));
  for (const v1::KeySlice& slice : chain_slices) {
    KL_ASSIGN_OR_RETURN(const ckks::SerializedKey* key, FindImportedKey(keys, slice));
    KL_RETURN_IF_ERROR(cipher.CheckKey(identity, *key));
  }
  const KeyFactory get_key = [&](const v1::KeySlice& slice) -> absl::StatusOr<ckks::SerializedKey> {
    KL_ASSIGN_OR_RETURN(const ckks::SerializedKey* key,
                        FindImportedKey(keys, ckks::GetChainSlice(parameters, slice)));
    if (!slice.has_shape() && slice.limb_count() == key->entry.slice().limb_count()) return *key;
    return ckks::SumChainKey(context, identity, *key, slice);
  };
  // An extension that only scorers need reports a limit that it exceeds.
  const bool has_required_slices = !options.extend || !selection.required_slices.empty();
  absl::StatusOr<KeyReport> report = client.GetKeyService().InstallWithinLimits(
      identity, parameters, has_required_slices ? selection.required_slices : slices, slices,
      get_key, options.key_options);
  // The service has refused the commit for lack of a circuit's keys, so the secret is still unused.
  if (!options.extend && !options.key_options.prepare &&
      HasErrorCode(report.status(), ErrorCode::kMissingKey)) {
    KL_RETURN_IF_ERROR(GetKeyring(client).GetHistory().MarkPending(identity.secret_key_id()));
  }
  if (report.ok()) report->skipped_circuit_errors = selection.skipped_circuit_errors;
  return report;
}

absl::StatusOr<std::shared_ptr<const SealCipher>> OpenSealCipher(
    const Client& client, std::shared_ptr<const ckks::Context> context,
    const v1::GenerationIdentity& identity, SealCallbacks callbacks) {
  KL_ASSIGN_OR_RETURN(FingerprintFile fingerprint, LoadFingerprint(client, identity));
  if (!fingerprint.seed) {
    KL_ASSIGN_OR_RETURN(fingerprint.seed, LoadNoiseSeed(client.GetHomeDirectory()));
  }
  auto cipher = std::make_shared<const SealCipher>(std::move(context), std::move(callbacks),
                                                   *fingerprint.seed);
  KL_RETURN_IF_ERROR(
      AddContext(cipher->CheckFingerprint(fingerprint.ciphertext), DescribeGeneration(identity)));
  return cipher;
}

}  // namespace keylease::client
