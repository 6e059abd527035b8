#include "client/keys/key_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

#include "base/identifiers.h"
#include "client/connection/certificates.h"
#include "client/connection/upload_window.h"
#include "client/keys/home_seed.h"
#include "client/keys/key_generator.h"
#include "client/keys/lease_renewer.h"
#include "client/parallel.h"
#include "client/seal/fingerprint_file.h"
#include "net/identity.h"
#include "plan/plan.h"
#include "tenancy/generation_identity.h"
#include "tenancy/key_restrictions.h"

namespace keylease::client {
namespace {

using Calls = GatewayPool::Calls;

constexpr size_t kUploadMessageBytes = 256 << 10;
// Each holds a whole key in memory.
constexpr size_t kMaxConcurrentKeys = 16;
constexpr int kMaxReselectionCount = 3;

// Returns the slices that `stored_keys` lack, and adds the digests of the others to `commit`.
std::vector<v1::KeySlice> SkipStoredKeys(const std::vector<v1::KeySlice>& slices,
                                         const v1::BeginKeyUploadResponse& upload,
                                         v1::CommitKeysRequest& commit) {
  v1::Manifest stored_keys;
  *stored_keys.mutable_keys() = upload.uploaded_keys();
  std::vector<v1::KeySlice> missing_slices;
  for (const v1::KeySlice& slice : slices) {
    const absl::StatusOr<const v1::ManifestEntry*> entry = ckks::FindKey(stored_keys, slice);
    // A stored switch key may lead to a target that has since been replaced.
    if (entry.ok() && slice.role() != v1::KEY_ROLE_SWITCH) {
      commit.add_key_digests((*entry)->key_digest());
    } else {
      missing_slices.push_back(slice);
    }
  }
  return missing_slices;
}

std::vector<v1::KeySlice> RemoveCoveredSlices(const std::vector<v1::KeySlice>& slices,
                                              std::span<const v1::KeySlice> existing_keys) {
  std::vector<v1::KeySlice> remaining;
  for (const v1::KeySlice& slice : slices) {
    if (!plan::ContainsKey(existing_keys, slice)) plan::MergeKey(slice, remaining);
  }
  return remaining;
}

absl::Status CheckSecurity(const v1::GetTenantResponse& tenant,
                           const ckks::ParameterChoice& parameters, const KeyOptions& options) {
  if (parameters.IsSecure()) return absl::OkStatus();
  const bool has_consent =
      options.allow_insecure_parameters || parameters.GetName().starts_with("model-");
  if (has_consent && tenant.allow_insecure_parameters()) return absl::OkStatus();
  return MakeError(ErrorCode::kInsecureParameters,
                   fmt::format("parameters {} at N = {} are beyond the security limit of their "
                               "ring degree, and {}; use auto, small, "
                               "medium or full",
                               parameters.GetName(), parameters.GetFixed()->GetRingDegree(),
                               has_consent ? "this cluster does not allow that"
                                           : "allow_insecure_parameters is not set"));
}

absl::Status CheckPreparation(const v1::GetTenantResponse& tenant, const KeyOptions& options) {
  if (options.prepare && options.immediate) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "prepare and immediate exclude each other: a prepared generation leaves the "
                     "current secret in use");
  }
  if (!tenant.has_prepared() || options.immediate || options.discard_prepared) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("{} is prepared, and other hosts may have its secret; run `keylease "
                               "keys activate`, or pass --discard-prepared",
                               DescribeGeneration(tenant.prepared().identity())));
}

std::optional<Identity> ReadIdentity(const std::filesystem::path& home_directory) {
  const absl::StatusOr<CertificateInfo> certificate = ReadCertificate(home_directory);
  return certificate.ok() ? ParseIdentityUri(certificate->identity_uri) : std::nullopt;
}

// The service refuses the upload too, but only after the home has got a secret.
absl::Status CheckAdminRole(const std::filesystem::path& home_directory) {
  const std::optional<Identity> identity = ReadIdentity(home_directory);
  if (!identity || identity->tenant_role == TenantRole::kAdmin) return absl::OkStatus();
  return identity->tenant_role == TenantRole::kMember
             ? MakeMemberRoleError(identity->name, identity->serial)
             : MakeSubmitRoleError(identity->name, identity->serial);
}

}  // namespace

absl::StatusOr<std::vector<v1::KeySlice>> ListStepKeys(const ckks::ParameterChoice& parameters,
                                                       std::span<const int64_t> steps) {
  if (const ckks::Parameters* fixed = parameters.GetFixed()) return ListWholeKeys(*fixed, steps);
  return MakeError(ErrorCode::kInvalidArgument,
                   "a list of rotation steps needs a fixed parameter set, such as full; under "
                   "auto, the registered circuits determine the keys");
}

absl::StatusOr<KeyReport> KeyService::Generate(const ckks::ParameterChoice& parameters,
                                               const KeyOptions& options) const {
  KL_RETURN_IF_ERROR(CheckAdminRole(keyring_.GetHomeDirectory()));
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse previous, GetTenant());
  if (const v1::GenerationIdentity& prepared = previous.prepared().identity();
      options.prepare && !options.immediate && !options.discard_prepared &&
      prepared.parameters_digest() == parameters.GetDigest()) {
    // The secret may be on other hosts already, so a repeated preparation keeps it.
    const absl::StatusOr<SecretSeed> seed = keyring_.LoadGeneration(prepared);
    if (seed.ok()) return InstallGeneration(prepared, parameters, *seed, options);
  }
  KL_ASSIGN_OR_RETURN(v1::GenerationIdentity identity, GetNextIdentity(parameters, options));
  if (!options.leave_seal) KL_RETURN_IF_ERROR(CheckSecretIsNotInSeal(previous.manifest()));
  if (options.immediate && previous.has_manifest()) KL_RETURN_IF_ERROR(WithdrawTargets(previous));
  // Copies of the home then share the seed, which keys idempotent submissions.
  LoadHomeSeed(keyring_.GetHomeDirectory()).IgnoreError();
  // Whatever compromised the current secret may have compromised a pending one too.
  for (bool allow_resume = !options.immediate;; allow_resume = false) {
    KL_ASSIGN_OR_RETURN(
        const PendingSecret secret,
        keyring_.BeginGeneration(identity.generation(), parameters.GetDigest(), allow_resume));
    if (secret.is_resumed) {
      KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
      // Its upload has finished since GetNextIdentity, so it was not interrupted.
      if (tenant.manifest().identity().generation() >= identity.generation()) continue;
    }
    identity.set_secret_key_id(secret.seed.secret_key_id);
    absl::StatusOr<KeyReport> report =
        InstallGeneration(identity, parameters, secret.seed, options);
    // A circuit has got its keys during the upload. The keys that are stored already stay.
    for (int count = 0; count < kMaxReselectionCount && !options.slices &&
                        HasErrorCode(report.status(), ErrorCode::kMissingKey);
         ++count) {
      report = InstallGeneration(identity, parameters, secret.seed, options);
    }
    // The service refuses a secret whose abandoned upload it has collected.
    if (!secret.is_resumed || !HasErrorCode(report.status(), ErrorCode::kGenerationConflict)) {
      return report;
    }
  }
}

absl::StatusOr<KeyReport> KeyService::InstallGeneration(
    const v1::GenerationIdentity& identity, const ckks::ParameterChoice& parameters,
    const SecretSeed& seed, const KeyOptions& options,
    std::span<const v1::KeySlice> stored_slices) const {
  KL_ASSIGN_OR_RETURN(KeySelection selection,
                      options.slices ? KeySelection{RemoveCoveredSlices(*options.slices, {})}
                                     : SelectKeys(parameters, stored_slices));
  plan::MergeKeys(stored_slices, selection.slices);
  std::vector<v1::KeySlice> slices = selection.slices;
  // Nothing may delay the replacement of a compromised secret.
  if (!options.slices && !options.immediate) {
    KL_ASSIGN_OR_RETURN(const auto leased_slices, SelectLeasedKeys(parameters, slices));
    for (const auto& version_slices : leased_slices) plan::MergeKeys(version_slices, slices);
    // The leased keys can leave a registered circuit without a plan.
    if (!RemoveCoveredSlices(slices, selection.slices).empty()) {
      KL_ASSIGN_OR_RETURN(const KeySelection completion, SelectKeys(parameters, slices));
      plan::MergeKeys(completion.slices, slices);
    }
  }
  KL_ASSIGN_OR_RETURN(const KeyFactory make_key,
                      MakeKeyFactory(identity, parameters, seed, slices));
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  KL_RETURN_IF_ERROR(public_keys_.UploadKeys(
      identity, parameters, tenant.manifest(),
      {.is_required = selection.needs_public_keys, .allow_new_signing_key = options.immediate}));
  KL_ASSIGN_OR_RETURN(KeyReport report, InstallWithinLimits(identity, parameters, selection.slices,
                                                            slices, make_key, options));
  report.skipped_circuit_errors = selection.skipped_circuit_errors;
  return report;
}

absl::StatusOr<KeyReport> KeyService::InstallWithinLimits(
    const v1::GenerationIdentity& identity, const ckks::ParameterChoice& parameters,
    const std::vector<v1::KeySlice>& required_slices, const std::vector<v1::KeySlice>& slices,
    const KeyFactory& make_key, const KeyOptions& options) const {
  const auto install_keys = [&](const std::vector<v1::KeySlice>& keys, bool upload_only = false) {
    return Install(identity, parameters, keys, make_key, options, upload_only);
  };
  if (RemoveCoveredSlices(slices, required_slices).empty()) return install_keys(slices);
  // Uploaded keys count toward the quota, so the required ones go first.
  KL_ASSIGN_OR_RETURN(const KeyReport upload, install_keys(required_slices, /*upload_only=*/true));
  absl::StatusOr<KeyReport> report = install_keys(slices);
  if (HasErrorCode(report.status(), ErrorCode::kLimitExceeded) ||
      HasErrorCode(report.status(), ErrorCode::kMissingKey)) {
    report = install_keys(required_slices);
  }
  if (report.ok()) {
    report->uploaded_key_count += upload.uploaded_key_count;
    report->uploaded_byte_count += upload.uploaded_byte_count;
  }
  return report;
}

absl::StatusOr<KeyReport> KeyService::Extend(const KeyOptions& options) const {
  KL_ASSIGN_OR_RETURN(const uint64_t newest_acknowledged,
                      keyring_.GetHistory().GetNewestAcknowledged());
  KL_ASSIGN_OR_RETURN(const v1::Manifest manifest, GetManifest());
  KL_RETURN_IF_ERROR(CheckGenerationIsNewest(manifest.identity(), newest_acknowledged));
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromProto(manifest.parameters()));
  const std::vector<v1::KeySlice> existing_keys = plan::GetManifestKeys(manifest);
  KL_ASSIGN_OR_RETURN(const KeySelection selection,
                      options.slices
                          ? KeySelection{RemoveCoveredSlices(*options.slices, existing_keys)}
                          : SelectKeys(parameters, existing_keys));
  if (selection.needs_public_keys && !keyring_.HasSealFingerprint(manifest.identity())) {
    absl::Status status = public_keys_.CheckCanEncrypt(manifest, /*requires_two_copies=*/true);
    if (HasErrorCode(status, ErrorCode::kUnavailable)) return status;
    if (!status.ok()) {
      KL_RETURN_IF_ERROR(keyring_.LoadGeneration(manifest.identity()).status());
      KL_RETURN_IF_ERROR(public_keys_.UploadKeys(manifest.identity(), parameters, manifest,
                                                 {.is_required = true}));
    }
  }
  const std::vector<v1::KeySlice>& slices = selection.slices;
  if (slices.empty()) {
    KL_RETURN_IF_ERROR(PublishRestrictions());
    return KeyReport{.manifest = manifest,
                     .skipped_circuit_errors = selection.skipped_circuit_errors};
  }
  KL_ASSIGN_OR_RETURN(const SecretSeed seed, keyring_.LoadGeneration(manifest.identity()));
  KL_ASSIGN_OR_RETURN(const KeyFactory make_key,
                      MakeKeyFactory(manifest.identity(), parameters, seed, slices));
  absl::StatusOr<KeyReport> report =
      Install(manifest.identity(), parameters, slices, make_key, {.progress = options.progress});
  if (HasErrorCode(report.status(), ErrorCode::kLimitExceeded) && !options.slices) {
    const absl::StatusOr<KeySelection> required = SelectKeys(parameters, {});
    if (required.ok() && !RemoveCoveredSlices(existing_keys, required->slices).empty()) {
      return AddContext(report.status(),
                        "the generation has keys that no registered circuit needs, and `keylease "
                        "keys generate` keeps those only if they fit");
    }
  }
  if (report.ok()) report->skipped_circuit_errors = selection.skipped_circuit_errors;
  return report;
}

absl::Status KeyService::ExtendForVersion(const v1::Plan& plan) const {
  absl::Status status = [&]() -> absl::Status {
    KL_RETURN_IF_ERROR(CheckAdminRole(keyring_.GetHomeDirectory()));
    KL_ASSIGN_OR_RETURN(const v1::Manifest manifest, GetManifest());
    if (keyring_.HasSealFingerprint(manifest.identity())) {
      return MakeError(ErrorCode::kMissingKey,
                       "only SEAL can: call list_seal_steps and "
                       "import_seal_keys of the scorer's client with extend=True");
    }
    KL_RETURN_IF_ERROR(keyring_.LoadGeneration(manifest.identity()).status());
    KL_ASSIGN_OR_RETURN(const auto parameters,
                        ckks::ParameterChoice::FromProto(manifest.parameters()));
    KL_ASSIGN_OR_RETURN(
        std::vector<v1::KeySlice> slices,
        SelectVersionKeys(MakeCircuitLease(plan), parameters, plan::GetManifestKeys(manifest)));
    for (const v1::KeySlice& slice : slices) {
      if (slice.role() != v1::KEY_ROLE_SWITCH) continue;
      return MakeError(ErrorCode::kMissingKey, "only a registered version gets a key to target " +
                                                   QuoteText(slice.target()));
    }
    return Extend({.slices = std::move(slices)}).status();
  }();
  if (!HasErrorCode(status, ErrorCode::kMissingKey) &&
      !HasErrorCode(status, ErrorCode::kPermissionDenied)) {
    return status;
  }
  return MakeError(
      ErrorCode::kMissingKey,
      fmt::format("the current keys cannot run this version of circuit {}, and this "
                  "host cannot add keys ({}); if the version has been replaced, create "
                  "the scorer again, and otherwise run `keylease keys extend`",
                  QuoteText(plan.circuit_name()), std::string(status.message())));
}

absl::Status KeyService::PublishRestrictions() const {
  KL_ASSIGN_OR_RETURN(v1::GetTenantResponse tenant, GetTenant());
  const v1::Manifest& manifest = tenant.manifest();
  KL_ASSIGN_OR_RETURN(const v1::KeyRestrictions restrictions, keyring_.GetRestrictions());
  // Without a usable generation, the commit of the next one carries them.
  if (!tenant.has_manifest() ||
      !CheckMinGeneration(manifest.identity(), tenant.min_generation()).ok() ||
      !MergeKeyRestrictions(restrictions, *tenant.mutable_key_restrictions())) {
    return absl::OkStatus();
  }
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromProto(manifest.parameters()));
  return Install(manifest.identity(), parameters, {}, {}, {}).status();
}

absl::Status KeyService::AddTarget(std::string_view name) const {
  KL_RETURN_IF_ERROR(ValidateName("target name", name));
  // Updates the history. If the service is down, the target may count as older than it is.
  const absl::StatusOr<v1::GetTenantResponse> tenant = GetTenant();
  if (!IsRetryable(tenant.status())) KL_RETURN_IF_ERROR(tenant.status());
  const std::string tenant_id =
      tenant.ok() ? tenant->tenant()
                  : ReadIdentity(keyring_.GetHomeDirectory()).value_or(Identity()).name;
  KL_ASSIGN_OR_RETURN(const uint64_t generation, keyring_.GetHistory().GetNewestAcknowledged());
  return keyring_.AddTarget(name, generation, tenant_id).status();
}

absl::StatusOr<ckks::ParameterChoice> KeyService::GetDefaultParameters() const {
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  if (!tenant.has_manifest()) return ckks::ParameterChoice();
  return ckks::ParameterChoice::FromProto(tenant.manifest().parameters());
}

absl::StatusOr<v1::Manifest> KeyService::GetManifest() const {
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  if (tenant.has_manifest()) return tenant.manifest();
  return MakeNoKeysError(tenant.tenant());
}

absl::StatusOr<v1::GenerationIdentity> KeyService::GetNextIdentity(
    const ckks::ParameterChoice& parameters, const KeyOptions& options) const {
  KL_ASSIGN_OR_RETURN(const uint64_t newest_acknowledged,
                      keyring_.GetHistory().GetNewestAcknowledged());
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  KL_RETURN_IF_ERROR(CheckSecurity(tenant, parameters, options));
  KL_RETURN_IF_ERROR(CheckPreparation(tenant, options));
  v1::GenerationIdentity identity;
  identity.set_tenant(tenant.tenant());
  identity.set_generation(std::max({tenant.manifest().identity().generation() + 1,
                                    newest_acknowledged + 1, tenant.min_generation()}));
  identity.set_parameters_digest(parameters.GetDigest());
  return identity;
}

absl::StatusOr<KeyReport> KeyService::Install(const v1::GenerationIdentity& identity,
                                              const ckks::ParameterChoice& parameters,
                                              const std::vector<v1::KeySlice>& slices,
                                              const KeyFactory& make_key, const KeyOptions& options,
                                              bool upload_only) const {
  v1::BeginKeyUploadRequest begin;
  v1::CommitKeysRequest commit;
  *begin.mutable_identity() = *commit.mutable_identity() = identity;
  *begin.mutable_parameters() = *commit.mutable_parameters() = parameters.ToProto();
  commit.set_immediate(options.immediate);
  KL_ASSIGN_OR_RETURN(const auto upload, gateways_.Call(&Calls::BeginKeyUpload, begin));
  const std::vector<v1::KeySlice> missing_slices = SkipStoredKeys(slices, upload, commit);

  Progress progress{Phase::kUploadingKeys};
  std::vector<uint64_t> wire_sizes;
  for (const v1::KeySlice& slice : missing_slices) {
    KL_ASSIGN_OR_RETURN(const ckks::Parameters ring, parameters.GetKeyRing(slice));
    progress.total_count += wire_sizes.emplace_back(ckks::GetWireKeyBytes(ring, slice));
  }
  KL_RETURN_IF_ERROR(ReportProgress(options.progress, progress));
  KeyReport report{.uploaded_key_count = missing_slices.size()};
  std::vector<std::string> key_digests(missing_slices.size());
  std::mutex report_mutex;
  UploadWindow window;
  const size_t thread_count =
      std::min(kMaxConcurrentKeys, thread_count_ == 0 ? GetAvailableCpuCount() : thread_count_);
  KL_RETURN_IF_ERROR(RunInParallel(missing_slices.size(), thread_count, [&](size_t index) {
    absl::StatusOr<ckks::SerializedKey> new_key = make_key(missing_slices[index]);
    KL_RETURN_IF_ERROR(new_key.status());
    const auto key = std::make_shared<const ckks::SerializedKey>(*std::move(new_key));
    window.BeginUpload();
    const auto start = std::chrono::steady_clock::now();
    const absl::Status status = UploadKey(commit, key);
    window.EndUpload(std::chrono::steady_clock::now() - start);
    KL_RETURN_IF_ERROR(status);
    key_digests[index] = key->entry.key_digest();
    const std::lock_guard lock(report_mutex);
    report.uploaded_byte_count += key->bytes.size();
    progress.completed_count += wire_sizes[index];
    return ReportProgress(options.progress, progress);
  }));
  if (upload_only) return report;
  commit.mutable_key_digests()->Add(key_digests.begin(), key_digests.end());
  KL_ASSIGN_OR_RETURN(*commit.mutable_key_restrictions(), keyring_.GetRestrictions());
  if (keyring_.HasSealFingerprint(identity)) {
    KL_ASSIGN_OR_RETURN(const FingerprintFile fingerprint,
                        ReadFingerprintFile(keyring_.GetSealFingerprintPath(identity)));
    commit.set_seal_fingerprint(fingerprint.ciphertext);
  }
  const GenerationHistory& history = keyring_.GetHistory();
  if (options.prepare) KL_RETURN_IF_ERROR(history.ClearPending(identity.secret_key_id()));
  KL_ASSIGN_OR_RETURN(report.manifest, options.prepare ? Prepare(commit, slices, options)
                                                       : Commit(commit, options.progress));
  if (!options.prepare) {
    KL_RETURN_IF_ERROR(history.MarkAcknowledged(identity.generation(), identity.secret_key_id()));
  }
  return report;
}

absl::StatusOr<v1::GetTenantResponse> KeyService::GetTenant() const {
  KL_ASSIGN_OR_RETURN(const uint64_t newest_acknowledged,
                      keyring_.GetHistory().GetNewestAcknowledged());
  KL_ASSIGN_OR_RETURN(auto tenant, gateways_.Call(&Calls::GetTenant, v1::GetTenantRequest()));
  if (tenant.prepared().identity().generation() <= newest_acknowledged) {
    tenant.clear_prepared();
  }
  const v1::GenerationIdentity& current = tenant.manifest().identity();
  keyring_.GetHistory().MarkObserved(current.generation(), current.secret_key_id());
  return tenant;
}

absl::StatusOr<std::vector<v1::GenerationIdentity>> KeyService::FindSealGenerations(
    const std::function<bool(const v1::SealFingerprint&)>& predicate) const {
  std::vector<v1::GenerationIdentity> identities;
  v1::ListSealFingerprintsRequest request;
  while (true) {
    KL_ASSIGN_OR_RETURN(const auto page, gateways_.Call(&Calls::ListSealFingerprints, request));
    if (page.fingerprints().empty()) return identities;
    for (const v1::SealFingerprint& fingerprint : page.fingerprints()) {
      if (predicate(fingerprint)) identities.push_back(fingerprint.identity());
      request.set_start_after_secret_key_id(fingerprint.identity().secret_key_id());
    }
  }
}

absl::Status KeyService::CheckSecretIsNotInSeal(const v1::Manifest& manifest) const {
  if (!manifest.has_identity()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromProto(manifest.parameters()));
  if (parameters.GetFixed() == nullptr) return absl::OkStatus();
  // Only keys from SEAL are stored without a seed.
  const auto is_from_seal = [&](const v1::ManifestEntry& key) {
    return ckks::GetKeyEncoding(*parameters.GetFixed(), key) == ckks::KeyEncoding::kBothHalves;
  };
  if (!keyring_.HasSealFingerprint(manifest.identity()) &&
      std::ranges::none_of(manifest.keys(), is_from_seal)) {
    if (!manifest.keys().empty() || keyring_.LoadGeneration(manifest.identity()).ok()) {
      return absl::OkStatus();
    }
    KL_ASSIGN_OR_RETURN(const auto identities,
                        FindSealGenerations([&](const v1::SealFingerprint& fingerprint) {
                          return IsSameGeneration(fingerprint.identity(), manifest.identity());
                        }));
    if (identities.empty()) return absl::OkStatus();
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("the secret of {} is in SEAL, and this would replace it by a secret "
                               "in a file, which SEAL clients cannot use; import new SEAL keys "
                               "instead, or pass --leave-seal",
                               DescribeGeneration(manifest.identity())));
}

absl::StatusOr<KeyFactory> KeyService::MakeKeyFactory(
    const v1::GenerationIdentity& identity, const ckks::ParameterChoice& parameters,
    const SecretSeed& seed, const std::vector<v1::KeySlice>& slices) const {
  // By ring digest and target name, which is empty for the generation's own secret.
  std::map<std::pair<std::string, std::string>, std::shared_ptr<const SecretKey>> secrets;
  for (const v1::KeySlice& slice : slices) {
    KL_ASSIGN_OR_RETURN(const ckks::Parameters ring, parameters.GetKeyRing(slice));
    KL_RETURN_IF_ERROR(ckks::ValidateKeySlice(ring, slice));
    for (const std::string& target : {std::string(), slice.target()}) {
      std::shared_ptr<const SecretKey>& secret = secrets[{ring.GetDigest(), target}];
      if (secret) continue;
      KL_ASSIGN_OR_RETURN(const SecretSeed secret_seed,
                          target.empty() ? seed : keyring_.LoadTarget(target));
      secret = std::make_shared<SecretKey>(ckks::Context::Get(ring), secret_seed);
    }
  }
  return [identity, parameters,
          secrets](const v1::KeySlice& slice) -> absl::StatusOr<ckks::SerializedKey> {
    KL_ASSIGN_OR_RETURN(const ckks::Parameters ring, parameters.GetKeyRing(slice));
    const SecretKey* secret = secrets.at({ring.GetDigest(), ""}).get();
    const SecretKey* target =
        slice.target().empty() ? nullptr : secrets.at({ring.GetDigest(), slice.target()}).get();
    return GenerateCheckedKey(*secret, identity, slice, target);
  };
}

absl::Status KeyService::UploadKey(const v1::CommitKeysRequest& commit,
                                   const std::shared_ptr<const ckks::SerializedKey>& key) const {
  return gateways_.CallBlocking([commit, key](GatewayPool::Stub& stub, grpc::ClientContext& context,
                                              const auto& record_progress) {
    const std::string_view bytes = key->bytes;
    v1::ManifestEntry entry;
    const auto writer = stub.UploadKey(&context, &entry);
    v1::UploadKeyRequest request;
    *request.mutable_identity() = commit.identity();
    *request.mutable_parameters() = commit.parameters();
    *request.mutable_entry() = key->entry;
    for (size_t offset = 0; offset < bytes.size(); offset += kUploadMessageBytes) {
      request.mutable_data()->assign(bytes.substr(offset, kUploadMessageBytes));
      if (!writer->Write(request)) break;
      record_progress();
      request.Clear();
    }
    writer->WritesDone();
    return writer->Finish();
  });
}

absl::StatusOr<v1::Manifest> KeyService::Commit(const v1::CommitKeysRequest& request,
                                                const ProgressCallback& progress) const {
  while (true) {
    KL_RETURN_IF_ERROR(ReportProgress(progress, {Phase::kActivatingKeys}));
    KL_RETURN_IF_ERROR(keyring_.GetHistory().ClearPending(request.identity().secret_key_id()));
    const absl::StatusOr<v1::CommitKeysResponse> response =
        gateways_.Call(&Calls::CommitKeys, request);
    if (response.ok()) return response->manifest();
    if (!HasErrorCode(response.status(), ErrorCode::kUnavailable)) return response.status();
    // A drain may outlast the retry timeout. Continue while the service shows it in progress.
    KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
    if (!tenant.has_manifest() || tenant.generation_acknowledged()) {
      KL_ASSIGN_OR_RETURN(const auto last_response, gateways_.Call(&Calls::CommitKeys, request));
      return last_response.manifest();
    }
  }
}

}  // namespace keylease::client
