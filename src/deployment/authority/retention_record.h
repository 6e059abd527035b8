// The cluster directory's copy of each tenant's retention periods. Without it, a restore would
// return to a period that has since been extended, and delete the restored results.
#pragma once

#include "deployment/cluster_directory.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease::deployment {

// For settings that the cluster has confirmed.
absl::Status RecordRetention(const ClusterDirectory& directory, const v1::TenantRecord& tenant);

// For a tenant of an earlier release, which recorded no periods.
absl::Status RecordRetentionIfMissing(const ClusterDirectory& directory,
                                      const v1::TenantRecord& tenant);

// Raises `retention_s` and `audit_retention_s` of `tenant` to the recorded periods. It lowers
// neither, because the directory may be the older of the two.
absl::Status ExtendRetention(const ClusterDirectory& directory, v1::TenantRecord& tenant);

// For the creation of a tenant that a restore may have lost. Raises the periods of `request`, or
// their defaults, to the recorded ones.
absl::Status AddRecordedRetention(const ClusterDirectory& directory,
                                  v1::CreateTenantRequest& request);

}  // namespace keylease::deployment
