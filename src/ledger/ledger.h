// The facts that no restore, old disk or old cluster directory may undo: issued and revoked
// certificates, deleted tenants, retired generations, retention periods, targets with published
// outputs, closed studies, and withdrawn models.
//
// The cluster directory, every coordinator and every backup hold a copy. A copy only grows, and
// merging is commutative, associative and idempotent, so copies of any age can be merged in any
// order. A union cannot prove that it is complete; src/coordinator/generation_log.h does that.
#pragma once

#include <filesystem>
#include <string>

#include "absl/status/statusor.h"
#include "keylease/v1/ledger.pb.h"

namespace keylease::ledger {

// In the cluster directory, and beside each generation log.
inline constexpr char kLedgerFileName[] = "ledger";

// Each returns whether `target` has changed. `cluster_id` is neither compared nor copied.
bool MergeLedger(const v1::Ledger& source, v1::Ledger& target);
bool MergeTenantFacts(const v1::Ledger::Tenant& source, v1::Ledger::Tenant& target);
bool MergeNodeCertificates(const v1::NodeCertificates& source, v1::NodeCertificates& target);

// Returns the shortest periods that any copy has had for the `retention_revision` of `facts`.
v1::RetentionPeriods GetShortestPeriods(const v1::Ledger::Tenant& facts);

// Whether `facts` have a closure of the study, and none that includes the member.
bool IsClosedWithout(const v1::Ledger::Tenant& facts, const std::string& study_digest,
                     uint32_t member_index);

// Fails with NOT_FOUND for a missing file, and with DATA_LOSS for a corrupt one.
absl::StatusOr<v1::Ledger> ReadLedgerFile(const std::filesystem::path& path);
absl::Status WriteLedgerFile(const std::filesystem::path& path, v1::Ledger ledger);

}  // namespace keylease::ledger
