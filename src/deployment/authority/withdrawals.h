// The withdrawals of catalog models in the ledger, by which they outlast a restore.
#pragma once

#include "deployment/cluster_client.h"

namespace keylease::deployment {

// For withdrawals that the cluster has confirmed.
absl::Status RecordWithdrawals(const ClusterDirectory& directory, const v1::ModelList& withdrawn);
// Keeps an earlier withdrawal of the same content from being applied to `model`.
absl::Status RecordPublication(const ClusterDirectory& directory, const v1::CatalogModel& model);
// Withdraws the versions in `catalog` that a withdrawal in `ledger` covers.
absl::Status ApplyWithdrawals(const ClusterClient& cluster, const v1::Ledger& ledger,
                              const v1::TenantRecord& catalog);

}  // namespace keylease::deployment
