// The disks of earlier releases have no common identity. The audit events of the tenants' creations
// show whether a store group is from the other side of a restore than group 0.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "deployment/backup/backup_contents.h"

namespace keylease::deployment {

// Covers the active tenants whose home group is not group 0.
struct TenantCreations {
  // By home group, the time of its oldest tenant's creation. Disks that are younger than that were
  // filled by a restore.
  std::map<uint32_t, uint64_t> first_unix_ms_by_group;
  // Describes the jobs that a tenant has from an earlier tenant with the same identifier.
  std::vector<std::string> inherited_jobs;
};

absl::StatusOr<TenantCreations> ReadTenantCreations(const BackupContents& contents);

}  // namespace keylease::deployment
