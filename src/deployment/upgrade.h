// Reads and raises the cluster version (base/cluster_version.h).
#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "deployment/cluster_client.h"
#include "keylease/v1/hello.pb.h"

namespace keylease::deployment {

struct UpgradeOptions {
  // For each wait: until the nodes respond, until they serve, and within a step.
  std::chrono::seconds timeout{60};
  // See ClaimSetAsideDirectories.
  std::vector<std::string> claimed_directories;
};

struct ClusterVersions {
  // The highest that a node knows, or 0.
  uint32_t cluster_version = 0;
  // Of the nodes that have responded, by name.
  std::map<std::string, v1::Hello> hellos;
};

// Asks the nodes concurrently. A node that does not respond delays the call by a few seconds.
ClusterVersions ReadClusterVersions(const ClusterClient& cluster);

// Tells the running nodes the version that the metadata nodes have committed.
void AnnounceClusterVersion(const ClusterClient& cluster);

// Requires that every node serves and supports this program's newest version. Runs the steps that
// convert stored data, and then commits that version, after which no node of an earlier release can
// join. Returns the previous version. Repeating it is harmless, also after a failure.
absl::StatusOr<uint32_t> UpgradeCluster(const ClusterClient& cluster,
                                        const UpgradeOptions& options);

// New metadata has the lowest version that its creator can write. These two raise it without the
// steps of an upgrade: to this release's if every node supports that, or to that of a snapshot.
absl::Status CommitInitialVersion(const ClusterClient& cluster, std::chrono::seconds timeout);
absl::Status RestoreClusterVersion(const ClusterClient& cluster, uint32_t version,
                                   std::chrono::seconds timeout);

// Fails with FAILED_PRECONDITION if a node that responds is too old for `version`.
absl::Status CheckRunningNodesSupport(const ClusterClient& cluster, uint32_t version);

}  // namespace keylease::deployment
