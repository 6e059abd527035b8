// Deletes tenants and revokes their certificates, in the cluster and in the ledger. Both also work
// for a tenant that a restore has lost. See tenant_lookup.h for `name`.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "deployment/cluster_client.h"

namespace keylease::deployment {

// Refuses the tenant's certificates at once, and returns when its jobs, keys and circuits have left
// the stores. After DEADLINE_EXCEEDED the deletion continues, and the call may be repeated.
absl::Status DeleteTenant(const ClusterClient& cluster, const std::string& name,
                          std::chrono::seconds timeout = std::chrono::seconds(120));

// Revokes the given certificates, or if `serials` is empty all that were issued to the tenant,
// listed or not. Returns `serials`, or else the serial numbers of all its revoked certificates.
absl::StatusOr<std::vector<std::string>> RevokeTenantCertificates(const ClusterClient& cluster,
                                                                  const std::string& name,
                                                                  std::vector<std::string> serials);

}  // namespace keylease::deployment
