#include "gateway/seal_fingerprints.h"

#include <fmt/format.h>

#include "base/byte_size.h"
#include "base/format_version.h"
#include "gateway/tenant_objects.h"
#include "tenancy/generation_identity.h"
#include "tenancy/object_names.h"

namespace keylease::gateway {
namespace {

// A fingerprint has two polynomials of one limb, which take 1 MiB in the largest ring.
constexpr size_t kMaxHeaderBytes = 1024;
constexpr size_t kPageFingerprintCount = 2;

}  // namespace

Task<absl::Status> StoreSealFingerprint(Call& call, const v1::TenantRecord& tenant,
                                        const ckks::ParameterChoice& parameters,
                                        const v1::CommitKeysRequest& request) {
  const size_t size = request.seal_fingerprint().size();
  if (size == 0) co_return absl::OkStatus();
  const ckks::Parameters* ring = parameters.GetFixed();
  const size_t max_size =
      ring == nullptr ? 0 : kMaxHeaderBytes + 2 * ring->GetRingDegree() * sizeof(uint64_t);
  if (size > max_size) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        fmt::format("seal_fingerprint has {} bytes, above the limit of {} for "
                                    "parameters {}",
                                    size, max_size, parameters.GetName()));
  }
  store::ObjectStore& stores = call.backend.GetStores();
  store::ListRequest listing{.prefix = GetFingerprintPrefix(tenant.name())};
  const std::string name = listing.prefix + EncodeHex(request.identity().secret_key_id());
  uint64_t byte_count = size;
  for (bool has_next_page = true; has_next_page;) {
    KL_CO_ASSIGN_OR_RETURN(const auto objects, co_await store::ListInGroups(
                                                   stores, store::GetHomeGroups(tenant), listing));
    for (const store::Object& object : objects) {
      listing.start_after = object.reference.name();
      if (object.reference.name() != name) {
        byte_count += object.reference.size();
        continue;
      }
      // A listing also has what one store has kept of a refused write.
      const auto stored = co_await stores.StatReplicated(object.reference.group(), name);
      if (!HasErrorCode(stored.status(), ErrorCode::kNotFound)) co_return stored.status();
    }
    has_next_page = objects.size() == listing.limit;
  }
  const v1::TenantSettings& settings = tenant.settings();
  if (settings.has_key_quota_bytes() && byte_count > settings.key_quota_bytes()) {
    co_return MakeError(
        ErrorCode::kLimitExceeded,
        fmt::format("the fingerprints of SEAL secrets would hold {}, above the tenant's key quota "
                    "of {}; ask an operator to raise the quota",
                    FormatByteSize(byte_count), FormatByteSize(settings.key_quota_bytes())));
  }
  v1::SealFingerprint fingerprint;
  fingerprint.set_format_version(kSealFingerprintVersion);
  *fingerprint.mutable_identity() = request.identity();
  fingerprint.set_ciphertext(request.seal_fingerprint());
  fingerprint.DiscardUnknownFields();
  const auto object =
      co_await PutTenantObject(call.backend, tenant, name, Buffer(fingerprint.SerializeAsString()));
  if (HasErrorCode(object.status(), ErrorCode::kAlreadyExists)) co_return absl::OkStatus();
  co_return object.status();
}

Task<absl::StatusOr<v1::ListSealFingerprintsResponse>> ListSealFingerprints(
    Call& call, v1::ListSealFingerprintsRequest request) {
  const std::string& start_after = request.start_after_secret_key_id();
  if (!start_after.empty() && start_after.size() != kSecretKeyIdSize) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        fmt::format("start_after_secret_key_id has {} bytes, expected 0 or {}",
                                    start_after.size(), kSecretKeyIdSize));
  }
  v1::TenantRequest::ReadTenant without_circuits;
  without_circuits.set_circuit_name("");
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await call.ReadTenant(without_circuits));
  store::ObjectStore& stores = call.backend.GetStores();
  const std::string prefix = GetFingerprintPrefix(tenant.name());
  const store::ListRequest listing{.prefix = prefix,
                                   .start_after = prefix + EncodeHex(start_after),
                                   .limit = kPageFingerprintCount};
  KL_CO_ASSIGN_OR_RETURN(const auto objects, co_await store::ListInGroups(
                                                 stores, store::GetHomeGroups(tenant), listing));
  v1::ListSealFingerprintsResponse response;
  for (const store::Object& object : objects) {
    KL_CO_ASSIGN_OR_RETURN(const Buffer content, co_await stores.Get(object.reference));
    KL_CO_ASSIGN_OR_RETURN(*response.add_fingerprints(),
                           ParseVersioned<v1::SealFingerprint, kSealFingerprintVersion>(
                               "SEAL fingerprint", content.GetView()));
  }
  co_return response;
}

}  // namespace keylease::gateway
