// Deletes tenants and revokes certificates. The cluster directory records both, and the withdrawals
// of models, so that they outlast a restore from an older backup.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "deployment/cluster_client.h"

namespace keylease::deployment {

// Returns the identifier of the tenant `name`: the first that `directory` does not record as
// deleted. That tenant may not exist yet.
absl::StatusOr<std::string> FindTenantId(const ClusterDirectory& directory,
                                         const std::string& name);

// FindTenantId, after the directory has recorded the deletions of `name` that only the cluster
// knows. An old copy of the directory lacks them.
absl::StatusOr<std::string> ResolveTenantId(const ClusterClient& cluster, const std::string& name);

// Refuses the tenant's certificates at once, and returns when its jobs, keys and circuits have left
// the stores. After DEADLINE_EXCEEDED the deletion continues, and the call may be repeated.
absl::Status DeleteTenant(const ClusterClient& cluster, const std::string& name,
                          std::chrono::seconds timeout = std::chrono::seconds(120));

// Revokes the given certificates, or all that were issued to the tenant if `serials` is empty.
// Returns the revoked serial numbers.
absl::StatusOr<std::vector<std::string>> RevokeTenantCertificates(const ClusterClient& cluster,
                                                                  const std::string& name,
                                                                  std::vector<std::string> serials);

// Makes the cluster agree with every deletion, revocation and withdrawal that its directory
// records. Idempotent.
absl::Status ReapplyTenantRemovals(const ClusterClient& cluster);
// The same for the revocations of one active tenant.
absl::Status ReapplyRevocations(const ClusterClient& cluster, const v1::TenantRecord& tenant);

// Returns the request that creates the tenant unless it exists. A tenant that a restore has lost
// starts with its revocations or its deletion, and above every generation that it can have had.
v1::CreateTenantRequest MakeCreationRequest(const ClusterDirectory& directory,
                                            const std::string& tenant_id);

// For a deletion that the cluster has confirmed.
absl::Status RecordTenantDeletion(const ClusterDirectory& directory, const std::string& tenant_id);

// For a withdrawal that the cluster has confirmed.
absl::Status RecordWithdrawal(const ClusterDirectory& directory, const v1::CatalogModel& model);
// Keeps an earlier withdrawal of the same content from being applied to `model`.
void RecordPublication(const ClusterDirectory& directory, const v1::CatalogModel& model);

// The serial numbers of all certificates issued to the tenant, revoked or not.
std::vector<std::string> ListIssuedSerials(const ClusterDirectory& directory,
                                           const std::string& tenant_id);

}  // namespace keylease::deployment
