#include "gateway/key_handlers.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <string>

#include "ckks/key_format.h"
#include "common/byte_size.h"
#include "common/format_version.h"
#include "common/generation_identity.h"
#include "common/object_names.h"

namespace keylease::gateway {
namespace {

constexpr size_t kMaxKeyCount = 4096;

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
  while (entries.size() <= 2 * kMaxKeyCount) {
    KL_ASSIGN_OR_RETURN(const auto objects, backend.GetStores().List(tenant.home_group(), request));
    for (const store::Object& object : objects) {
      KL_ASSIGN_OR_RETURN(const auto record,
                          ParseVersioned<v1::Manifest>("key record", object.content));
      for (const v1::ManifestEntry& entry : record.keys()) entries[entry.key_digest()] = entry;
      request.start_after = object.reference.name();
    }
    if (objects.size() < request.limit) return entries;
  }
  return MakeKeyCountError(entries.size());
}

absl::StatusOr<std::string> ReceiveKey(grpc::ServerReader<v1::UploadKeyRequest>& reader,
                                       const v1::UploadKeyRequest& first_message,
                                       ckks::KeyValidator& validator) {
  std::string bytes;
  bytes.reserve(first_message.entry().object().size());
  v1::UploadKeyRequest message = first_message;
  do {
    KL_RETURN_IF_ERROR(validator.Update(message.data()));
    bytes += message.data();
  } while (reader.Read(&message));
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
  manifest.set_format_version(kFormatVersion);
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

absl::Status BeginKeyUpload(Backend& backend, const Identity& caller,
                            const v1::BeginKeyUploadRequest& request,
                            v1::BeginKeyUploadResponse& response) {
  KL_ASSIGN_OR_RETURN(const Upload upload,
                      OpenUpload(backend, caller, request.identity(), request.parameters()));
  KL_ASSIGN_OR_RETURN(const Entries entries,
                      ListUploadedKeys(backend, upload.tenant, request.identity()));
  for (const auto& entry : entries) *response.add_uploaded_keys() = entry.second;
  return absl::OkStatus();
}

absl::Status UploadKey(Backend& backend, const Identity& caller,
                       grpc::ServerReader<v1::UploadKeyRequest>& reader,
                       v1::ManifestEntry& response) {
  v1::UploadKeyRequest request;
  if (!reader.Read(&request)) return MakeError(ErrorCode::kInvalidArgument, "the upload is empty");
  const v1::GenerationIdentity& identity = request.identity();
  const uint64_t size = request.entry().object().size();
  if (size > store::kMaxObjectSize) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("a key of {} exceeds the limit of {}", FormatByteSize(size),
                                 FormatByteSize(store::kMaxObjectSize)));
  }
  KL_ASSIGN_OR_RETURN(const auto charge, backend.GetQuota().ChargeBytes(caller.name, size));
  KL_ASSIGN_OR_RETURN(const Upload upload,
                      OpenUpload(backend, caller, identity, request.parameters()));
  KL_ASSIGN_OR_RETURN(
      ckks::KeyValidator validator,
      ckks::KeyValidator::Create(ckks::Context::Get(upload.parameters), identity, request.entry()));
  KL_ASSIGN_OR_RETURN(std::string bytes, ReceiveKey(reader, request, validator));

  store::StoreClient& stores = backend.GetStores();
  const std::string& digest = request.entry().key_digest();
  const std::string name = GetKeyName(caller.name, identity.secret_key_id(), digest);
  const auto object = stores.Put(stores.ChooseGroup(name), name, std::move(bytes));
  KL_RETURN_IF_ERROR(ExplainDeletion(object.status(), identity));
  response = request.entry();
  response.DiscardUnknownFields();
  *response.mutable_object() = *object;

  // A manifest of this one key proves to any gateway that it was validated and stored.
  v1::Manifest record;
  record.set_format_version(kFormatVersion);
  *record.add_keys() = response;
  const absl::Status status =
      stores
          .Put(upload.tenant.home_group(),
               GetManifestEntryPrefix(caller.name, identity.secret_key_id()) + EncodeHex(digest),
               record.SerializeAsString())
          .status();
  // An earlier upload of this key may have gone to another group.
  if (HasErrorCode(status, ErrorCode::kAlreadyExists)) return absl::OkStatus();
  return ExplainDeletion(status, identity);
}

absl::Status CommitKeys(Backend& backend, const Identity& caller,
                        const v1::CommitKeysRequest& request, v1::CommitKeysResponse& response) {
  const v1::GenerationIdentity& identity = request.identity();
  KL_ASSIGN_OR_RETURN(const Upload upload,
                      OpenUpload(backend, caller, identity, request.parameters()));
  v1::Manifest& manifest = *response.mutable_manifest();
  KL_ASSIGN_OR_RETURN(manifest, LoadBaseManifest(backend, upload, identity));
  KL_ASSIGN_OR_RETURN(const Entries entries, ListUploadedKeys(backend, upload.tenant, identity));
  if (absl::Status status = AddKeys(request, entries, manifest); !status.ok()) {
    // Keys are also missing if another upload has won since OpenUpload and these were collected.
    KL_RETURN_IF_ERROR(OpenUpload(backend, caller, identity, request.parameters()).status());
    return status;
  }

  const std::string bytes = manifest.SerializeAsString();
  const auto object = backend.GetStores().Put(
      upload.tenant.home_group(),
      GetManifestName(caller.name, identity.secret_key_id(), ComputeDigest(bytes)), bytes);
  KL_RETURN_IF_ERROR(ExplainDeletion(object.status(), identity));

  v1::TenantRequest commit_request;
  v1::TenantRequest::CommitManifest& commit = *commit_request.mutable_commit_manifest();
  *commit.mutable_generation()->mutable_identity() = identity;
  *commit.mutable_generation()->mutable_manifest() = *object;
  commit.set_immediate(request.immediate());
  if (IsSameGeneration(identity, upload.tenant.current().identity())) {
    commit.set_base_manifest_digest(upload.tenant.current().manifest().digest());
  }
  return backend.GetCells().Call(caller, std::move(commit_request)).status();
}

}  // namespace keylease::gateway
