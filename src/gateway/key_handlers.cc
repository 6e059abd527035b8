#include "gateway/key_handlers.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <string>

#include "base/byte_size.h"
#include "base/format_version.h"
#include "base/generation_identity.h"
#include "base/object_names.h"
#include "ckks/keys/key_format.h"
#include "gateway/circuit_handlers.h"

namespace keylease::gateway {
namespace {

constexpr size_t kMaxKeyCount = 4096;
// Includes keys that no commit lists.
constexpr size_t kMaxUploadedKeyCount = 2 * kMaxKeyCount;

// By key digest.
using Entries = std::map<std::string, v1::ManifestEntry>;

struct Upload {
  ckks::Parameters parameters;
  v1::TenantRecord tenant;
};

absl::Status MakeKeyCountError(size_t key_count) {
  return MakeError(ErrorCode::kLimitExceeded,
                   fmt::format("{} keys exceed the limit of {} per generation; generate a new "
                               "generation with fewer keys",
                               key_count, kMaxKeyCount));
}

// Objects of a secret key are refused once they have been collected.
absl::Status ExplainDeletion(const absl::Status& status, const v1::GenerationIdentity& identity) {
  if (!HasErrorCode(status, ErrorCode::kDeleted)) return status;
  return MakeError(ErrorCode::kGenerationConflict,
                   fmt::format("the upload of {} has expired or was replaced; run `keylease keys "
                               "generate` again",
                               DescribeGeneration(identity)));
}

// Records the upload in etcd first, so that its objects are collected if it is abandoned.
absl::StatusOr<Upload> OpenUpload(Backend& backend, const Identity& caller,
                                  const v1::GenerationIdentity& identity,
                                  const v1::ParameterSet& parameter_set) {
  KL_RETURN_IF_ERROR(ValidateIdentity(caller, identity));
  KL_ASSIGN_OR_RETURN(ckks::Parameters parameters, ckks::Parameters::FromProto(parameter_set));
  if (parameters.GetDigest() != identity.parameters_digest()) {
    return MakeError(ErrorCode::kKeyMismatch,
                     "the identity's parameters_digest is not the digest of the parameters");
  }
  if (!parameters.IsSecure() && !backend.GetSettings().allow_insecure_parameters()) {
    return MakeError(ErrorCode::kInsecureParameters,
                     fmt::format("parameter set {} is below 128-bit security; use small, medium or "
                                 "full, or a test cluster with --allow-insecure-parameters",
                                 parameters.GetName()));
  }
  v1::TenantRequest request;
  *request.mutable_begin_key_upload() = identity;
  KL_ASSIGN_OR_RETURN(const auto response, backend.GetCells().Call(caller, std::move(request)));
  return Upload{std::move(parameters), response.tenant()};
}

absl::StatusOr<Entries> ListUploadedKeys(Backend& backend, const v1::TenantRecord& tenant,
                                         const v1::GenerationIdentity& identity) {
  store::ListRequest request{
      .prefix = GetManifestEntryPrefix(tenant.name(), identity.secret_key_id()),
      .include_content = true};
  Entries entries;
  while (entries.size() <= kMaxUploadedKeyCount) {
    KL_ASSIGN_OR_RETURN(const auto objects, backend.GetStores().List(tenant.home_group(), request));
    for (const store::Object& object : objects) {
      KL_ASSIGN_OR_RETURN(const auto record, ParseVersioned<v1::Manifest, kManifestVersion>(
                                                 "key record", object.content));
      for (const v1::ManifestEntry& entry : record.keys()) entries[entry.key_digest()] = entry;
      request.start_after = object.reference.name();
    }
    if (objects.size() < request.limit) return entries;
  }
  return MakeKeyCountError(entries.size());
}

// Committed keys count too, because an extension adds to the objects of its generation.
absl::Status CheckKeyQuota(Backend& backend, const v1::TenantRecord& tenant,
                           const v1::GenerationIdentity& identity, const v1::ManifestEntry& key) {
  KL_ASSIGN_OR_RETURN(const Entries entries, ListUploadedKeys(backend, tenant, identity));
  if (entries.contains(key.key_digest())) return absl::OkStatus();
  if (entries.size() >= kMaxUploadedKeyCount) return MakeKeyCountError(entries.size() + 1);
  uint64_t byte_count = key.object().size();
  for (const auto& entry : entries) byte_count += entry.second.object().size();
  const v1::TenantSettings& settings = tenant.settings();
  if (!settings.has_key_quota_bytes() || byte_count <= settings.key_quota_bytes()) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kLimitExceeded,
                   fmt::format("the keys of {} would hold {}, above the tenant's key quota of {}; "
                               "generate fewer keys, or ask an operator to raise the quota",
                               DescribeGeneration(identity), FormatByteSize(byte_count),
                               FormatByteSize(settings.key_quota_bytes())));
}

absl::StatusOr<std::string> ReceiveKey(const v1::UploadKeyRequest& request,
                                       const MessageReader& read_next,
                                       ckks::KeyValidator& validator) {
  std::string bytes;
  bytes.reserve(request.entry().object().size());
  for (bool has_message = true; has_message;) {
    KL_RETURN_IF_ERROR(validator.Update(request.data()));
    bytes += request.data();
    KL_ASSIGN_OR_RETURN(has_message, read_next());
  }
  KL_RETURN_IF_ERROR(validator.Finish());
  return bytes;
}

// Returns the current manifest of `identity`, or an empty one for a new generation.
absl::StatusOr<v1::Manifest> LoadBaseManifest(Backend& backend, const Upload& upload,
                                              const v1::GenerationIdentity& identity) {
  if (IsSameGeneration(identity, upload.tenant.current().identity())) {
    KL_ASSIGN_OR_RETURN(const auto current,
                        backend.LoadManifest(upload.tenant.current().manifest()));
    return *current;
  }
  v1::Manifest manifest;
  manifest.set_format_version(kManifestVersion);
  *manifest.mutable_identity() = identity;
  *manifest.mutable_parameters() = upload.parameters.ToProto();
  return manifest;
}

absl::Status AddKeys(const v1::CommitKeysRequest& request, const Entries& uploaded_keys,
                     v1::Manifest& manifest) {
  std::set<std::string> listed_digests;
  for (const v1::ManifestEntry& entry : manifest.keys()) listed_digests.insert(entry.key_digest());
  for (const std::string& digest : request.key_digests()) {
    if (!listed_digests.insert(digest).second) continue;
    const auto entry = uploaded_keys.find(digest);
    if (entry == uploaded_keys.end()) {
      return MakeError(ErrorCode::kMissingKey, fmt::format("key {} has not been uploaded for {}",
                                                           EncodeHex(digest.substr(0, kDigestSize)),
                                                           DescribeGeneration(request.identity())));
    }
    *manifest.add_keys() = entry->second;
  }
  return listed_digests.size() > kMaxKeyCount ? MakeKeyCountError(listed_digests.size())
                                              : absl::OkStatus();
}

}  // namespace

absl::Status BeginKeyUpload(const CallContext& call, const v1::BeginKeyUploadRequest& request,
                            v1::BeginKeyUploadResponse& response) {
  KL_ASSIGN_OR_RETURN(const Upload upload, OpenUpload(call.backend, call.caller, request.identity(),
                                                      request.parameters()));
  KL_ASSIGN_OR_RETURN(const Entries entries,
                      ListUploadedKeys(call.backend, upload.tenant, request.identity()));
  for (const auto& entry : entries) *response.add_uploaded_keys() = entry.second;
  return absl::OkStatus();
}

absl::Status UploadKey(const CallContext& call, const v1::UploadKeyRequest& request,
                       const MessageReader& read_next, v1::ManifestEntry& response) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): `read_next` replaces `request`.
  const v1::GenerationIdentity identity = request.identity();
  response = request.entry();
  const uint64_t size = response.object().size();
  if (size > store::kMaxObjectSize) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("a key of {} exceeds the limit of {}", FormatByteSize(size),
                                 FormatByteSize(store::kMaxObjectSize)));
  }
  KL_RETURN_IF_ERROR(call.charge_bytes(size));
  KL_ASSIGN_OR_RETURN(const Upload upload,
                      OpenUpload(call.backend, call.caller, identity, request.parameters()));
  KL_ASSIGN_OR_RETURN(
      ckks::KeyValidator validator,
      ckks::KeyValidator::Create(ckks::Context::Get(upload.parameters), identity, response));
  KL_RETURN_IF_ERROR(CheckKeyQuota(call.backend, upload.tenant, identity, response));
  KL_ASSIGN_OR_RETURN(std::string bytes, ReceiveKey(request, read_next, validator));

  store::StoreClient& stores = call.backend.GetStores();
  const std::string& digest = response.key_digest();
  const std::string name = GetKeyName(call.caller.name, identity.secret_key_id(), digest);
  const auto object = stores.Put(stores.ChooseGroup(name), name, std::move(bytes));
  KL_RETURN_IF_ERROR(ExplainDeletion(object.status(), identity));
  response.DiscardUnknownFields();
  *response.mutable_object() = *object;

  // A manifest of this one key proves to any gateway that it was validated and stored.
  v1::Manifest record;
  record.set_format_version(kManifestVersion);
  *record.add_keys() = response;
  const absl::Status status =
      stores
          .Put(upload.tenant.home_group(),
               GetManifestEntryPrefix(call.caller.name, identity.secret_key_id()) +
                   EncodeHex(digest),
               record.SerializeAsString())
          .status();
  // An earlier upload of this key may have gone to another group.
  if (HasErrorCode(status, ErrorCode::kAlreadyExists)) return absl::OkStatus();
  return ExplainDeletion(status, identity);
}

absl::Status CommitKeys(const CallContext& call, const v1::CommitKeysRequest& request,
                        v1::CommitKeysResponse& response) {
  const v1::GenerationIdentity& identity = request.identity();
  KL_ASSIGN_OR_RETURN(const Upload upload,
                      OpenUpload(call.backend, call.caller, identity, request.parameters()));
  v1::Manifest& manifest = *response.mutable_manifest();
  KL_ASSIGN_OR_RETURN(manifest, LoadBaseManifest(call.backend, upload, identity));
  KL_ASSIGN_OR_RETURN(const Entries entries,
                      ListUploadedKeys(call.backend, upload.tenant, identity));
  if (absl::Status status = AddKeys(request, entries, manifest); !status.ok()) {
    // Keys are also missing if another upload has won since OpenUpload and these were collected.
    KL_RETURN_IF_ERROR(
        OpenUpload(call.backend, call.caller, identity, request.parameters()).status());
    return status;
  }

  const std::string bytes = manifest.SerializeAsString();
  const auto object = call.backend.GetStores().Put(
      upload.tenant.home_group(),
      GetManifestName(call.caller.name, identity.secret_key_id(), ComputeDigest(bytes)), bytes);
  KL_RETURN_IF_ERROR(ExplainDeletion(object.status(), identity));

  v1::TenantRequest commit_request;
  v1::TenantRequest::CommitManifest& commit = *commit_request.mutable_commit_manifest();
  *commit.mutable_generation()->mutable_identity() = identity;
  *commit.mutable_generation()->mutable_manifest() = *object;
  commit.set_immediate(request.immediate());
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                      call.backend.GetCells().ReadTenant(call.caller));
  if (tenant.circuit_revision() != upload.tenant.circuit_revision()) {
    return MakeError(ErrorCode::kUnavailable, "the circuits or keys changed during the commit");
  }
  KL_RETURN_IF_ERROR(CheckCircuits(call, tenant, commit));
  return call.backend.GetCells().Call(call.caller, std::move(commit_request)).status();
}

}  // namespace keylease::gateway
