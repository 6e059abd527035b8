// Removes a store group or a shard from a running cluster, and then its nodes from the directory.
// The cluster serves at every step, and repeating an interrupted call finishes it.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace keylease::deployment {

struct DecommissionReport {
  // Those of a local cluster have been stopped, and its stores erased.
  std::vector<std::string> removed_names;
  // These three are for a store group.
  uint32_t successor = 0;
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
  // For a shard.
  uint64_t moved_tenant_count = 0;
};

// Both fail once they have made no progress for `timeout`.

// The default `successor` is the group with the most free space.
absl::StatusOr<DecommissionReport> DecommissionStoreGroup(const std::filesystem::path& path,
                                                          uint32_t index,
                                                          std::optional<uint32_t> successor,
                                                          std::chrono::seconds timeout);
absl::StatusOr<DecommissionReport> DecommissionShard(const std::filesystem::path& path,
                                                     uint32_t index, std::chrono::seconds timeout);

}  // namespace keylease::deployment
