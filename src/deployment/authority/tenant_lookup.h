// Finds the tenant that an operator names.
//
// Restores can leave several tenants with one name. A `name` here may therefore also be a tenant's
// identifier, or "NAME~1" for a tenant of an earlier release whose identifier is NAME.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "deployment/cluster_client.h"

namespace keylease::deployment {

struct NamedTenant {
  std::string id;
  // Absent if only the ledger has the tenant, because a restore has lost its record.
  std::optional<v1::TenantRecord> record;
};

bool IsTenantNamed(const std::string& tenant_id, const std::string& name);
// Returns the `name` that selects only this tenant.
std::string FormatUniqueName(const std::string& tenant_id);

// Returns the undeleted tenants of the cluster and of the directory's ledger, to which it adds the
// deletions that it finds.
absl::StatusOr<std::vector<NamedTenant>> ListNamedTenants(const ClusterClient& cluster,
                                                          const std::string& name);
// Fails with NOT_FOUND if `tenants` is empty, and with INVALID_ARGUMENT if there are several.
absl::StatusOr<NamedTenant> SelectOnlyTenant(std::vector<NamedTenant> tenants,
                                             const std::string& name);
// Combines the two, and returns the identifier.
absl::StatusOr<std::string> ResolveTenantId(const ClusterClient& cluster, const std::string& name);

// Returns the undeleted tenants of `ledger` that the cluster's `shard` lacks.
std::set<std::string> ListLostTenantIds(const v1::Ledger& ledger,
                                        const v1::GetShardResponse& shard);

}  // namespace keylease::deployment
