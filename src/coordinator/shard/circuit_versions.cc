#include "coordinator/shard/circuit_versions.h"

#include <fmt/format.h>

#include "absl/algorithm/container.h"
#include "base/digest.h"
#include "store/client/home_groups.h"
#include "tenancy/object_names.h"
#include "tenancy/subscriptions.h"

namespace keylease::coordinator {

absl::Status CircuitVersions::CheckVersion(const v1::TenantRecord& tenant, const std::string& name,
                                           const std::string& digest) const {
  if (tenant.circuit_deletion_count() == 0) return absl::OkStatus();
  if (!tenant.circuits().contains(name)) {
    return MakeError(ErrorCode::kNotFound,
                     fmt::format("circuit {} of tenant {} has been deleted", name, tenant.name()));
  }
  for (const auto* circuits : {&tenant.circuits(), &tenant.pending_circuits()}) {
    const auto circuit = circuits->find(name);
    if (circuit != circuits->end() && circuit->second.digest() == digest) return absl::OkStatus();
  }
  if (HasSubscribed(tenant, digest)) return absl::OkStatus();
  const auto stored = stored_versions_.find(tenant.name());
  if (stored != stored_versions_.end() &&
      stored->second.deletion_count == tenant.circuit_deletion_count() &&
      stored->second.digests.contains(digest)) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kUnavailable, "a circuit was deleted during the submission");
}

Task<absl::Status> CircuitVersions::LoadVersion(const v1::TenantRecord& tenant, std::string name,
                                                std::string digest) {
  if (absl::Status status = CheckVersion(tenant, name, digest); !IsRetryable(status)) {
    co_return status;
  }
  // An object may leave the stores, and then this list, after the listing has seen it.
  const std::set<std::string> deleted_names(tenant.collectable_circuit_objects().begin(),
                                            tenant.collectable_circuit_objects().end());
  const uint64_t deletion_count = tenant.circuit_deletion_count();
  KL_CO_ASSIGN_OR_RETURN(
      const std::vector<store::Object> objects,
      co_await store::ListInGroups(stores_, store::GetHomeGroups(tenant),
                                   {.prefix = GetCircuitName(tenant.name(), digest)}));
  if (absl::c_all_of(objects, [&](const store::Object& object) {
        return deleted_names.contains(object.reference.name());
      })) {
    co_return MakeError(
        ErrorCode::kNotFound,
        fmt::format("version {} of circuit {} has been deleted; encrypt the batch again",
                    EncodeHex(digest), name));
  }
  if (deletion_count == tenant.circuit_deletion_count()) {
    StoredVersions& stored = stored_versions_[tenant.name()];
    if (std::exchange(stored.deletion_count, deletion_count) != deletion_count) {
      stored.digests.clear();
    }
    stored.digests.insert(digest);
  }
  co_return CheckVersion(tenant, name, digest);
}

}  // namespace keylease::coordinator
