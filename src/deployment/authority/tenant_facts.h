// Keeps the tenants' records and the ledger in agreement.
#pragma once

#include <string>
#include <vector>

#include "deployment/authority/directory_ledger.h"
#include "deployment/cluster_client.h"

namespace keylease::deployment {

// Empty if `ledger` lacks the tenant.
const v1::Ledger::Tenant& GetTenantFacts(const v1::Ledger& ledger, const std::string& tenant_id);
// Returns the union of the facts in `ledger` and in `tenant`.
v1::Ledger::Tenant CollectTenantFacts(const v1::Ledger& ledger, const v1::TenantRecord& tenant);

// These two add to the ledger of `directory` and of the coordinators. The cluster must have
// confirmed `tenant`.
absl::Status RecordTenantFacts(const ClusterDirectory& directory, const std::string& tenant_id,
                               const v1::Ledger::Tenant& facts,
                               const ExchangeRequirement& requirement = {});
absl::Status RecordTenant(const ClusterDirectory& directory, const v1::TenantRecord& tenant,
                          const ExchangeRequirement& requirement = {});

// Raises `retention_s` and `audit_retention_s` of `tenant` to the periods in `ledger`. Otherwise a
// restore would return to a period that has since been extended, and delete the restored results.
// It lowers neither, because `ledger` may be the older of the two.
void ExtendRetention(const v1::Ledger& ledger, v1::TenantRecord& tenant);

// Returns the names of the tenants that keep a longer period than the last one in `ledger`, because
// their record has been rolled back.
std::vector<std::string> ListTenantsWithLongerRetention(const v1::Ledger& ledger,
                                                        const v1::GetShardResponse& shard);

// Returns the request that creates a tenant again, unless it exists. It starts with its
// certificates and retention periods, and above every generation that it can have had.
v1::CreateTenantRequest MakeRecreationRequest(const v1::Ledger& ledger,
                                              const std::string& tenant_id,
                                              const v1::TenantSettings& settings = {});

// Starts the tenant's deletion, or returns its progress. A tenant that a restore has lost gets the
// record that refuses its certificates.
absl::StatusOr<v1::TenantRecord> RequestDeletion(const ClusterClient& cluster,
                                                 const v1::Ledger& ledger,
                                                 const std::string& tenant_id);

// Merges the ledgers of the directory and the coordinators with the tenants' records, and makes the
// cluster apply every certificate, revocation, deletion and withdrawal. Idempotent. Every
// coordinator must respond.
absl::Status ApplyLedger(const ClusterClient& cluster);

}  // namespace keylease::deployment
