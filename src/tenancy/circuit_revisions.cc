#include "tenancy/circuit_revisions.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease {
namespace {

// Buckets remember deleted names too, in constant space.
constexpr int kBucketCount = 64;

int GetBucketIndex(const std::string& name) {
  return static_cast<uint8_t>(ComputeDigest(name).front()) % kBucketCount;
}

}  // namespace

void RecordCircuitChange(v1::TenantRecord& tenant, const std::string& name) {
  tenant.set_circuit_revision(tenant.circuit_revision() + 1);
  tenant.mutable_name_revisions()->Resize(kBucketCount, 0);
  tenant.set_name_revisions(GetBucketIndex(name), tenant.circuit_revision());
}

absl::Status CheckCircuitUnchanged(const v1::TenantRecord& tenant, const std::string& name,
                                   std::optional<uint64_t> seen_revision) {
  if (!seen_revision || tenant.name_revisions_size() != kBucketCount ||
      tenant.name_revisions(GetBucketIndex(name)) <= *seen_revision) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("circuit {} may have changed since seen_circuit_revision {}",
                               QuoteText(name), *seen_revision));
}

}  // namespace keylease
