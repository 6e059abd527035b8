// The cluster version names the messages and stored formats that a cluster's nodes may write.
//
//   1  release b65e0cf8 and all before it
//   2  release 0.5.0
//
// A release that adds a format raises `newest_version`, and writes that format only once
// Runtime::GetClusterVersion has reached that value. Until `cluster upgrade` commits it, the nodes
// of the previous release can therefore read everything, and the operator can go back.
#pragma once

#include <cstdint>

#include "absl/status/status.h"

namespace keylease {

// Of a cluster whose metadata has no version.
inline constexpr uint32_t kFirstClusterVersion = 1;

struct SupportedVersions {
  // The program reads the data of this version and of all earlier ones.
  uint32_t newest_version = 0;
  // The program writes the formats of this version in any cluster, so its peers must read them.
  uint32_t min_peer_version = 0;
};

// Of this program.
SupportedVersions GetSupportedVersions();

// Returns FAILED_PRECONDITION if this program is too old for a cluster of `cluster_version`.
absl::Status CheckClusterVersion(uint32_t cluster_version);

}  // namespace keylease
