#include "gateway/key_handlers.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "base/byte_size.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "ckks/evaluator/public_key_format.h"
#include "ckks/keys/key_format.h"
#include "ckks/ring/parameter_choice.h"
#include "gateway/circuit_handlers.h"
#include "gateway/seal_fingerprints.h"
#include "gateway/tenant_objects.h"
#include "runtime/combinators.h"
#include "tenancy/generation_identity.h"
#include "tenancy/key_restrictions.h"
#include "tenancy/object_names.h"

namespace keylease::gateway {
namespace {

constexpr size_t kMaxKeyCount = 4096;
// Includes keys that no commit lists.
constexpr size_t kMaxUploadedKeyCount = 2 * kMaxKeyCount;
// After counting the keys of an upload, a gateway accepts this fraction of the remaining quota
// without counting again. So the listings are few, and exact near the limit.
constexpr uint64_t kAllowanceDivisor = 16;
constexpr std::chrono::seconds kAllowanceDuration{10};
constexpr size_t kAllowanceEntryBytes = 256;
constexpr std::chrono::seconds kSpaceReservationDuration{1};

// By key digest.
using Entries = std::map<std::string, v1::ManifestEntry>;

struct Upload {
  ckks::ParameterChoice parameters;
  v1::TenantRecord tenant;
};

absl::Status MakeKeyCountError(size_t key_count) {
  return MakeError(ErrorCode::kLimitExceeded,
                   fmt::format("{} keys exceed the limit of {} per generation; generate a new "
                               "generation with fewer keys",
                               key_count, kMaxKeyCount));
}

std::string GetPublicKeyName(const Call& call, const v1::GenerationIdentity& identity,
                             std::string_view ring_digest) {
  return fmt::format("{}public-keys/{}",
                     GetGenerationPrefix(call.caller.name, identity.secret_key_id()),
                     EncodeHex(ring_digest));
}

// Objects of a secret key are refused once they have been collected.
absl::Status ExplainDeletion(const absl::Status& status, const v1::GenerationIdentity& identity) {
  if (!HasErrorCode(status, ErrorCode::kDeleted)) return status;
  return MakeError(ErrorCode::kGenerationConflict,
                   fmt::format("the upload of {} has expired or was replaced; run `keylease keys "
                               "generate` again",
                               DescribeGeneration(identity)));
}

// Records the upload in etcd first, so that its objects are collected if it is abandoned. Keeps
// room in the stores for `key_bytes`, for kSpaceReservationDuration and a write.
Task<absl::StatusOr<Upload>> OpenUpload(Call& call, const v1::GenerationIdentity& identity,
                                        const v1::ParameterSet& parameter_set,
                                        uint64_t key_bytes = 0) {
  KL_CO_RETURN_IF_ERROR(call.ValidateIdentity(identity));
  KL_CO_ASSIGN_OR_RETURN(auto parameters, ckks::ParameterChoice::FromProto(parameter_set));
  if (parameters.GetDigest() != identity.parameters_digest()) {
    co_return MakeError(ErrorCode::kKeyMismatch,
                        "the identity's parameters_digest is not the digest of the parameters");
  }
  if (!parameters.IsSecure() && !call.backend.GetSettings().allow_insecure_parameters()) {
    co_return MakeError(
        ErrorCode::kInsecureParameters,
        fmt::format(
            "parameter set {} is beyond the security limit of its ring degree; use auto, small, "
            "medium or full, or a test cluster with --allow-insecure-parameters",
            parameters.GetName()));
  }
  v1::TenantRequest request;
  *request.mutable_begin_key_upload() = identity;
  request.set_payload_bytes(key_bytes);
  KL_CO_ASSIGN_OR_RETURN(const auto response, co_await call.CallCoordinator(std::move(request)));
  co_return Upload{std::move(parameters), response.tenant()};
}

Task<absl::StatusOr<Entries>> ListUploadedKeys(Backend& backend, const v1::TenantRecord& tenant,
                                               const v1::GenerationIdentity& identity) {
  store::ListRequest request{
      .prefix = GetManifestEntryPrefix(tenant.name(), identity.secret_key_id()),
      .include_content = true};
  Entries entries;
  while (entries.size() <= kMaxUploadedKeyCount) {
    KL_CO_ASSIGN_OR_RETURN(
        const auto objects,
        co_await store::ListInGroups(backend.GetStores(), store::GetHomeGroups(tenant), request));
    for (const store::Object& object : objects) {
      KL_CO_ASSIGN_OR_RETURN(const auto record, ParseVersioned<v1::Manifest, kManifestVersion>(
                                                    "key record", object.content));
      for (const v1::ManifestEntry& entry : record.keys()) entries[entry.key_digest()] = entry;
      request.start_after = object.reference.name();
    }
    if (objects.size() < request.limit) co_return entries;
  }
  co_return MakeKeyCountError(entries.size());
}

// A key that is arriving. Pool work shares it with the call.
struct KeyReceiver {
  absl::Status Append(std::string_view piece) {
    KL_RETURN_IF_ERROR(validator.Update(piece));
    // The validator has refused what exceeds the key's size.
    received_size +=
        piece.copy(bytes.GetMutableSpan().data() + received_size, bytes.GetSize() - received_size);
    return absl::OkStatus();
  }

  ckks::KeyValidator validator;
  Buffer bytes;
  size_t received_size = 0;
};

Task<absl::StatusOr<Buffer>> ReceiveKey(Call& call, std::shared_ptr<KeyReceiver> receiver,
                                        std::string piece,
                                        const RequestReader<v1::UploadKeyRequest>& read_next) {
  Runtime& runtime = call.backend.GetRuntime();
  while (true) {
    const size_t size = piece.size();
    KL_CO_RETURN_IF_ERROR(co_await ProcessBytes(
        runtime, size, [receiver, piece = std::exchange(piece, {}), charges = call.GetCharges()] {
          return receiver->Append(piece);
        }));
    KL_CO_ASSIGN_OR_RETURN(std::optional<v1::UploadKeyRequest> next, co_await read_next());
    if (!next) break;
    piece = std::move(*next->mutable_data());
  }
  KL_CO_RETURN_IF_ERROR(receiver->validator.Finish());
  co_return receiver->bytes;
}

// Returns the current manifest of `identity`, or an empty one for a new generation.
Task<absl::StatusOr<v1::Manifest>> LoadBaseManifest(Backend& backend, const Upload& upload,
                                                    const v1::GenerationIdentity& identity) {
  if (IsSameGeneration(identity, upload.tenant.current().identity())) {
    KL_CO_ASSIGN_OR_RETURN(const auto current,
                           co_await backend.LoadManifest(upload.tenant.current().manifest()));
    co_return *current;
  }
  v1::Manifest manifest;
  *manifest.mutable_identity() = identity;
  *manifest.mutable_parameters() = upload.parameters.ToProto();
  co_return manifest;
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

// Returns what a commit adds to the tenant's restrictions. A first immediate commit of a generation
// withdraws the targets of the current one, whichever of them its client knows.
Task<absl::StatusOr<v1::KeyRestrictions>> CollectRestrictions(
    Backend& backend, const v1::TenantRecord& tenant, const v1::CommitKeysRequest& request) {
  KL_CO_RETURN_IF_ERROR(ValidateKeyRestrictions(request.key_restrictions()));
  v1::KeyRestrictions restrictions;
  MergeKeyRestrictions(request.key_restrictions(), restrictions);
  if (!request.immediate() || !tenant.has_current() ||
      IsSameGeneration(request.identity(), tenant.current().identity())) {
    co_return restrictions;
  }
  restrictions.set_immediate_generation(request.identity().generation());
  KL_CO_ASSIGN_OR_RETURN(const auto current,
                         co_await backend.LoadManifest(tenant.current().manifest()));
  v1::KeyRestrictions current_targets;
  for (const v1::ManifestEntry& key : current->keys()) {
    if (key.slice().role() != v1::KEY_ROLE_SWITCH) continue;
    v1::WithdrawnTarget& target = *current_targets.add_withdrawn_targets();
    target.set_name(key.slice().target());
    target.set_secret_key_id(key.target_secret_key_id());
  }
  MergeKeyRestrictions(current_targets, restrictions);
  co_return restrictions;
}

// Writes `object` again if two stores lack its content, or with `requires_two_copies` unless two
// are known to have it.
Task<absl::Status> CompleteRefusedWrite(Backend& backend, const v1::TenantRecord& tenant,
                                        const v1::ObjectReference& object,
                                        bool requires_two_copies) {
  // With one store down and one full, the copies cannot be counted, and a read must still succeed.
  constexpr std::chrono::seconds kCountTimeout{2};
  store::ObjectStore& stores = backend.GetStores();
  const auto replicated = co_await WithTimeout(
      stores.GetRuntime(), kCountTimeout, stores.StatReplicated(object.group(), object.name()));
  const bool needs_write = requires_two_copies
                               ? !replicated.ok()
                               : HasErrorCode(replicated.status(), ErrorCode::kNotFound);
  if (!needs_write) co_return absl::OkStatus();
  KL_CO_ASSIGN_OR_RETURN(Buffer content, co_await stores.Get(object));
  co_return (co_await PutTenantObject(backend, tenant, object.name(), std::move(content))).status();
}

// Several hosts can extend the current generation at once, each with a new signing key. A ward
// pins one of those, which must have signed the public keys of all rings.
Task<absl::Status> CheckSameSigner(Call& call, const v1::TenantRecord& tenant, std::string name,
                                   const v1::PublicKey& key) {
  if (!IsSameGeneration(key.identity(), tenant.current().identity())) co_return absl::OkStatus();
  KL_CO_RETURN_IF_ERROR(call.ChargeBytes(2 * key.ByteSizeLong()));
  KL_CO_ASSIGN_OR_RETURN(
      const store::Object object,
      co_await store::GetByNameInGroups(call.backend.GetStores(), store::GetHomeGroups(tenant),
                                        std::move(name)));
  KL_CO_ASSIGN_OR_RETURN(
      const auto stored_key,
      ParseVersioned<v1::PublicKey, ckks::kPublicKeyVersion>("public key", object.content));
  if (stored_key.verification_key() == key.verification_key()) co_return absl::OkStatus();
  co_return MakeError(
      ErrorCode::kKeyMismatch,
      fmt::format("another host has signed the public keys of {} with its own signing key; remove "
                  "secrets/signing.key and restore a key backup of that host, or run `keylease "
                  "keys generate --immediate`",
                  DescribeGeneration(key.identity())));
}

}  // namespace

// Committed keys count too, because an extension adds to the objects of its generation.
Task<absl::Status> CheckKeyQuota(Backend& backend, const v1::TenantRecord& tenant,
                                 const v1::GenerationIdentity& identity,
                                 const v1::ManifestEntry& key) {
  const std::string prefix = GetManifestEntryPrefix(tenant.name(), identity.secret_key_id());
  const auto set_allowance = [&](const KeyAllowance& allowance) {
    backend.GetKeyAllowances().Insert(
        prefix, {std::make_shared<KeyAllowance>(allowance), kAllowanceEntryBytes});
  };
  const TimePoint now = backend.GetRuntime().GetTime();
  const uint64_t size = key.object().size();
  if (const auto left = backend.GetKeyAllowances().Find(prefix);
      left && now < left->expiry_time && left->key_count > 0 && left->byte_count >= size) {
    set_allowance({left->key_count - 1, left->byte_count - size, left->expiry_time});
    co_return absl::OkStatus();
  }
  KL_CO_ASSIGN_OR_RETURN(const Entries entries,
                         co_await ListUploadedKeys(backend, tenant, identity));
  if (entries.contains(key.key_digest())) co_return absl::OkStatus();
  if (entries.size() >= kMaxUploadedKeyCount) co_return MakeKeyCountError(entries.size() + 1);
  uint64_t byte_count = size;
  for (const auto& entry : entries) byte_count += entry.second.object().size();
  const v1::TenantSettings& settings = tenant.settings();
  const uint64_t quota_bytes =
      settings.has_key_quota_bytes() ? settings.key_quota_bytes() : UINT64_MAX;
  if (byte_count <= quota_bytes) {
    set_allowance({(kMaxUploadedKeyCount - entries.size() - 1) / kAllowanceDivisor,
                   (quota_bytes - byte_count) / kAllowanceDivisor, now + kAllowanceDuration});
    co_return absl::OkStatus();
  }
  co_return MakeError(
      ErrorCode::kLimitExceeded,
      fmt::format("the keys of {} would hold {}, above the tenant's key quota of {}; "
                  "generate fewer keys, or ask an operator to raise the quota",
                  DescribeGeneration(identity), FormatByteSize(byte_count),
                  FormatByteSize(settings.key_quota_bytes())));
}

Task<absl::StatusOr<v1::BeginKeyUploadResponse>> BeginKeyUpload(Call& call,
                                                                v1::BeginKeyUploadRequest request) {
  KL_CO_ASSIGN_OR_RETURN(const Upload upload,
                         co_await OpenUpload(call, request.identity(), request.parameters()));
  KL_CO_ASSIGN_OR_RETURN(
      const Entries entries,
      co_await ListUploadedKeys(call.backend, upload.tenant, request.identity()));
  v1::BeginKeyUploadResponse response;
  for (const auto& entry : entries) *response.add_uploaded_keys() = entry.second;
  co_return response;
}

Task<absl::StatusOr<v1::ManifestEntry>> UploadKey(Call& call, v1::UploadKeyRequest request,
                                                  RequestReader<v1::UploadKeyRequest> read_next) {
  const v1::GenerationIdentity& identity = request.identity();
  v1::ManifestEntry response = request.entry();
  const uint64_t size = response.object().size();
  if (size > store::kMaxObjectSize) {
    co_return MakeError(ErrorCode::kLimitExceeded,
                        fmt::format("a key of {} exceeds the limit of {}", FormatByteSize(size),
                                    FormatByteSize(store::kMaxObjectSize)));
  }
  KL_CO_RETURN_IF_ERROR(call.ChargeBytes(size));
  const TimePoint start_time = call.backend.GetRuntime().GetTime();
  KL_CO_ASSIGN_OR_RETURN(const Upload upload,
                         co_await OpenUpload(call, identity, request.parameters(), size));
  KL_CO_RETURN_IF_ERROR(CheckSwitchTarget(upload.tenant.key_restrictions(), response));
  KL_CO_ASSIGN_OR_RETURN(const ckks::Parameters ring,
                         upload.parameters.GetKeyRing(response.slice()));
  // The first use of a parameter set computes its tables.
  KL_CO_ASSIGN_OR_RETURN(
      ckks::KeyValidator validator,
      co_await RunOnPool(call.backend.GetRuntime(), Pool::kHashing, [ring, identity, response] {
        return ckks::KeyValidator::Create(ckks::Context::Get(ring), identity, response);
      }));
  KL_CO_RETURN_IF_ERROR(co_await CheckKeyQuota(call.backend, upload.tenant, identity, response));
  const auto receiver =
      std::make_shared<KeyReceiver>(KeyReceiver{std::move(validator), Buffer::Allocate(size)});
  KL_CO_ASSIGN_OR_RETURN(
      Buffer bytes,
      co_await ReceiveKey(call, receiver, std::move(*request.mutable_data()), read_next));
  if (call.backend.GetRuntime().GetTime() > start_time + kSpaceReservationDuration) {
    KL_CO_RETURN_IF_ERROR(
        (co_await OpenUpload(call, identity, request.parameters(), size)).status());
  }

  store::ObjectStore& stores = call.backend.GetStores();
  const std::string& digest = response.key_digest();
  const std::string name = GetKeyName(call.caller.name, identity.secret_key_id(), digest);
  const auto object = co_await stores.PutInAnyGroup(name, std::move(bytes));
  KL_CO_RETURN_IF_ERROR(ExplainDeletion(object.status(), identity));
  response.DiscardUnknownFields();
  *response.mutable_object() = *object;

  // A manifest of this one key proves to any gateway that it was validated and stored.
  v1::Manifest record;
  *record.add_keys() = response;
  record.set_format_version(kManifestVersion);
  const absl::Status status =
      (co_await PutTenantObject(
           call.backend, upload.tenant,
           GetManifestEntryPrefix(call.caller.name, identity.secret_key_id()) + EncodeHex(digest),
           Buffer(record.SerializeAsString())))
          .status();
  // An earlier upload of this key may have gone to another group.
  if (status.ok() || HasErrorCode(status, ErrorCode::kAlreadyExists)) co_return response;
  co_return ExplainDeletion(status, identity);
}

Task<absl::StatusOr<v1::PreparedGeneration>> PrepareKeys(Call& call,
                                                         v1::PrepareKeysRequest request) {
  v1::PreparedGeneration& generation = *request.mutable_generation();
  KL_CO_ASSIGN_OR_RETURN(const Upload upload,
                         co_await OpenUpload(call, generation.identity(), generation.parameters()));
  // The tenant's record stores this message, so it keeps only validated fields.
  request.DiscardUnknownFields();
  *generation.mutable_parameters() = upload.parameters.ToProto();
  v1::TenantRequest preparation;
  *preparation.mutable_prepare_generation() = request;
  KL_CO_RETURN_IF_ERROR((co_await call.CallCoordinator(std::move(preparation))).status());
  co_return generation;
}

Task<absl::StatusOr<v1::PutPublicKeyResponse>> PutPublicKey(Call& call,
                                                            v1::PutPublicKeyRequest request) {
  request.DiscardUnknownFields();
  const v1::PublicKey& key = request.key();
  KL_CO_ASSIGN_OR_RETURN(const Upload upload,
                         co_await OpenUpload(call, key.identity(), request.parameters()));
  KL_CO_ASSIGN_OR_RETURN(const ckks::Parameters ring,
                         upload.parameters.FindRing(key.ring_digest()));
  KL_CO_RETURN_IF_ERROR(ckks::ValidatePublicKey(ring, key));
  KL_CO_RETURN_IF_ERROR(
      CheckVerificationKey(upload.tenant.key_restrictions(), key.verification_key()));
  KL_CO_RETURN_IF_ERROR(call.ChargeBytes(key.ByteSizeLong()));
  const std::string name = GetPublicKeyName(call, key.identity(), key.ring_digest());
  absl::Status status =
      (co_await PutTenantObject(call.backend, upload.tenant, name, Buffer(key.SerializeAsString())))
          .status();
  if (HasErrorCode(status, ErrorCode::kAlreadyExists)) {
    status = co_await CheckSameSigner(call, upload.tenant, name, key);
  }
  KL_CO_RETURN_IF_ERROR(ExplainDeletion(status, key.identity()));
  co_return v1::PutPublicKeyResponse();
}

Task<absl::StatusOr<v1::GetPublicKeyResponse>> GetPublicKey(Call& call,
                                                            v1::GetPublicKeyRequest request) {
  KL_CO_RETURN_IF_ERROR(call.ValidateIdentity(request.identity()));
  if (request.ring_digest().size() != kDigestSize) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        fmt::format("ring_digest has {} bytes instead of {}",
                                    request.ring_digest().size(), kDigestSize));
  }
  v1::TenantRequest::ReadTenant without_circuits;
  without_circuits.set_circuit_name("");
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await call.ReadTenant(without_circuits));
  const auto object = co_await store::StatInGroups(
      call.backend.GetStores(), store::GetHomeGroups(tenant),
      GetPublicKeyName(call, request.identity(), request.ring_digest()));
  absl::Status status = object.status();
  // A client uploads no public key that it can fetch.
  if (status.ok()) {
    status =
        co_await CompleteRefusedWrite(call.backend, tenant, *object, request.requires_two_copies());
  }
  if (status.ok()) {
    status = co_await call.AttachObject(v1::GetPublicKeyResponse::kKeyFieldNumber, *object);
  }
  if (HasErrorCode(status, ErrorCode::kDeleted)) {
    co_return MakeError(ErrorCode::kStaleGeneration,
                        DescribeGeneration(request.identity()) + " has been retired");
  }
  KL_CO_RETURN_IF_ERROR(status);
  co_return v1::GetPublicKeyResponse();
}

Task<absl::StatusOr<v1::CommitKeysResponse>> CommitKeys(Call& call, v1::CommitKeysRequest request) {
  const v1::GenerationIdentity& identity = request.identity();
  KL_CO_ASSIGN_OR_RETURN(const Upload upload,
                         co_await OpenUpload(call, identity, request.parameters()));
  v1::CommitKeysResponse response;
  v1::Manifest& manifest = *response.mutable_manifest();
  KL_CO_ASSIGN_OR_RETURN(manifest, co_await LoadBaseManifest(call.backend, upload, identity));
  KL_CO_ASSIGN_OR_RETURN(const Entries entries,
                         co_await ListUploadedKeys(call.backend, upload.tenant, identity));
  const int base_key_count = manifest.keys_size();
  if (absl::Status status = AddKeys(request, entries, manifest); !status.ok()) {
    // Keys are also missing if another upload has won since OpenUpload and these were collected.
    KL_CO_RETURN_IF_ERROR((co_await OpenUpload(call, identity, request.parameters())).status());
    co_return status;
  }
  KL_CO_ASSIGN_OR_RETURN(const v1::KeyRestrictions restrictions,
                         co_await CollectRestrictions(call.backend, upload.tenant, request));
  for (int index = base_key_count; index < manifest.keys_size(); ++index) {
    const v1::ManifestEntry& key = manifest.keys(index);
    KL_CO_RETURN_IF_ERROR(CheckSwitchTarget(upload.tenant.key_restrictions(), key));
    KL_CO_RETURN_IF_ERROR(CheckSwitchTarget(restrictions, key));
  }

  manifest.set_format_version(kManifestVersion);
  const Buffer bytes(manifest.SerializeAsString());
  const auto object = co_await PutTenantObject(
      call.backend, upload.tenant,
      GetManifestName(call.caller.name, identity.secret_key_id(), ComputeDigest(bytes.GetView())),
      bytes);
  KL_CO_RETURN_IF_ERROR(ExplainDeletion(object.status(), identity));

  v1::TenantRequest commit_request;
  v1::TenantRequest::CommitManifest& commit = *commit_request.mutable_commit_manifest();
  *commit.mutable_generation()->mutable_identity() = identity;
  *commit.mutable_generation()->mutable_manifest() = *object;
  commit.set_immediate(request.immediate());
  *commit.mutable_key_restrictions() = restrictions;
  commit.set_seal_fingerprint(request.seal_fingerprint());
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await call.ReadTenant());
  if (tenant.circuit_revision() != upload.tenant.circuit_revision()) {
    co_return MakeError(ErrorCode::kUnavailable, "the circuits or keys changed during the commit");
  }
  KL_CO_RETURN_IF_ERROR(co_await CheckCircuits(call.backend, tenant, commit));
  KL_CO_RETURN_IF_ERROR(co_await StoreSealFingerprint(call, tenant, upload.parameters, request));
  KL_CO_RETURN_IF_ERROR((co_await call.CallCoordinator(std::move(commit_request))).status());
  co_return response;
}

}  // namespace keylease::gateway
