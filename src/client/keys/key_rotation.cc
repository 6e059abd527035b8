// The methods of KeyService that rotate keys in two steps, and that report a host's readiness.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "client/keys/key_service.h"
#include "plan/plan.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {

using Calls = GatewayPool::Calls;

absl::StatusOr<v1::Manifest> KeyService::Prepare(const v1::CommitKeysRequest& commit,
                                                 const std::vector<v1::KeySlice>& slices,
                                                 const KeyOptions& options) const {
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  v1::Manifest manifest;
  v1::PrepareKeysRequest request;
  *manifest.mutable_identity() = *request.mutable_generation()->mutable_identity() =
      commit.identity();
  *manifest.mutable_parameters() = *request.mutable_generation()->mutable_parameters() =
      commit.parameters();
  for (const v1::KeySlice& slice : slices) *manifest.add_keys()->mutable_slice() = slice;
  // After a restore, the service may hold a prepared generation that GetTenant omits.
  KL_ASSIGN_OR_RETURN(const uint64_t newest_acknowledged,
                      keyring_.GetHistory().GetNewestAcknowledged());
  const bool is_stale = tenant.manifest().identity().generation() < newest_acknowledged;
  request.set_discard_prepared(options.discard_prepared || (is_stale && !tenant.has_prepared()));
  KL_RETURN_IF_ERROR(gateways_.Call(&Calls::PrepareKeys, std::move(request)).status());
  return manifest;
}

absl::StatusOr<KeyReport> KeyService::Activate(const ProgressCallback& progress) const {
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  const GenerationHistory& history = keyring_.GetHistory();
  const v1::GenerationIdentity& identity =
      tenant.has_prepared() ? tenant.prepared().identity() : tenant.manifest().identity();
  if (!tenant.has_prepared() && tenant.generation_acknowledged() &&
      !history.IsActivating(identity.secret_key_id())) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("tenant {} is at generation {}, and no newer one is prepared; run "
                                 "`keylease keys generate --prepare`",
                                 tenant.tenant(), tenant.manifest().identity().generation()));
  }
  if (tenant.has_prepared()) KL_RETURN_IF_ERROR(CheckHasSecret(identity));
  KL_RETURN_IF_ERROR(history.MarkActivating(identity.secret_key_id()));
  KeyReport report;
  if (tenant.has_prepared()) {
    KL_ASSIGN_OR_RETURN(report, ActivatePrepared(tenant.prepared(), progress));
  } else {
    // An interrupted activation has committed. A commit without keys waits for its acknowledgment.
    KL_ASSIGN_OR_RETURN(const auto parameters,
                        ckks::ParameterChoice::FromProto(tenant.manifest().parameters()));
    KL_ASSIGN_OR_RETURN(report, Install(identity, parameters, {}, {}, {.progress = progress}));
  }
  KL_RETURN_IF_ERROR(history.ClearActivating(identity.secret_key_id()));
  return report;
}

absl::StatusOr<KeyReport> KeyService::ActivatePrepared(const v1::PreparedGeneration& prepared,
                                                       const ProgressCallback& progress) const {
  const v1::GenerationIdentity& identity = prepared.identity();
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromProto(prepared.parameters()));
  v1::BeginKeyUploadRequest request;
  *request.mutable_identity() = identity;
  *request.mutable_parameters() = prepared.parameters();
  KL_ASSIGN_OR_RETURN(const auto upload, gateways_.Call(&Calls::BeginKeyUpload, request));
  // The circuits select the switch keys again, because a target may have been withdrawn.
  std::vector<v1::KeySlice> stored_slices;
  for (const v1::ManifestEntry& key : upload.uploaded_keys()) {
    if (key.slice().role() != v1::KEY_ROLE_SWITCH) plan::MergeKey(key.slice(), stored_slices);
  }
  const KeyOptions options{.progress = progress};
  const absl::StatusOr<SecretSeed> seed = keyring_.LoadGeneration(identity);
  // Only SEAL can add keys to its generation, and the commit fails if a circuit lacks one.
  if (!seed.ok()) return Install(identity, parameters, stored_slices, {}, options);
  return InstallGeneration(identity, parameters, *seed, options, stored_slices);
}

absl::Status KeyService::CheckHasSecret(const v1::GenerationIdentity& identity) const {
  if (keyring_.HasSealFingerprint(identity)) return absl::OkStatus();
  return keyring_.LoadGeneration(identity).status();
}

absl::StatusOr<KeyStatus> KeyService::GetStatus() const {
  KL_ASSIGN_OR_RETURN(const uint64_t newest_acknowledged,
                      keyring_.GetHistory().GetNewestAcknowledged());
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant, GetTenant());
  KeyStatus status{.manifest = tenant.manifest(),
                   .noise_budget_used_fraction = tenant.noise_budget_used_fraction()};
  if (tenant.has_prepared()) {
    status.prepared_generation = tenant.prepared().identity().generation();
    status.has_prepared_secret = CheckHasSecret(tenant.prepared().identity()).ok();
  }
  if (!tenant.has_manifest()) {
    if (!tenant.has_prepared()) return MakeNoKeysError(tenant.tenant());
    status.problem = "no generation is current; run `keylease keys activate`";
    return status;
  }
  const v1::GenerationIdentity& identity = tenant.manifest().identity();
  const absl::Status secret_status = CheckHasSecret(identity);
  status.can_decrypt = secret_status.ok();
  absl::Status encryption_status = CheckGenerationIsNewest(identity, newest_acknowledged);
  encryption_status.Update(CheckMinGeneration(identity, tenant.min_generation()));
  if (encryption_status.ok() && !status.can_decrypt) {
    const bool is_ward =
        HasErrorCode(secret_status, ErrorCode::kMissingKey) && keyring_.LoadWardConfig().ok();
    encryption_status = is_ward ? public_keys_.CheckCanEncrypt(tenant.manifest()) : secret_status;
    if (IsRetryable(encryption_status)) return encryption_status;
  }
  status.can_encrypt = encryption_status.ok();
  status.problem = std::string((status.can_encrypt ? secret_status : encryption_status).message());
  return status;
}

}  // namespace keylease::client
