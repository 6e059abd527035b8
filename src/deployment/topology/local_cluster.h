// Starts and stops the processes of a cluster on this machine.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "deployment/cluster_client.h"
#include "deployment/topology/local_topology.h"
#include "deployment/topology/node_launcher.h"

namespace keylease::deployment {

// Each node is a detached process group, which outlives this object. Thread-safe.
class LocalCluster {
 public:
  // Creates the cluster directory if necessary, applies `options`, starts the nodes that are not
  // running, and returns when all serve. Changing the configuration of a running node is refused.
  // If a new cluster fails to start, its nodes are stopped.
  static absl::StatusOr<std::unique_ptr<LocalCluster>> Start(const std::filesystem::path& path,
                                                             const LocalClusterOptions& options,
                                                             const LaunchOptions& launch = {});
  // Starts nothing.
  static absl::StatusOr<std::unique_ptr<LocalCluster>> Open(const std::filesystem::path& path,
                                                            const LaunchOptions& launch = {});
  LocalCluster(std::unique_ptr<ClusterClient> client, LaunchOptions launch);

  const LaunchOptions& GetLaunchOptions() const { return launch_; }
  const ClusterClient& GetClient() const { return *client_; }
  const ClusterDirectory& GetDirectory() const { return client_->GetDirectory(); }

  // Starts those of the nodes that are not running. Returns once they listen, before they serve.
  absl::Status StartNodes(const std::vector<std::string>& names) const;
  // Sends SIGTERM, and SIGKILL after a timeout. Returns once the processes have ended.
  absl::Status StopNodes(const std::vector<std::string>& names) const;
  // Sends SIGKILL, as in a crash. Returns once the processes have ended.
  absl::Status KillNodes(const std::vector<std::string>& names) const;
  // Signals the node's process group, which includes its etcd: SIGSTOP pauses, SIGCONT resumes.
  absl::Status SignalNode(const std::string& name, int signal_number) const;

  // Starts every node that is not running, and waits until all serve.
  absl::Status StartAllNodes() const;
  absl::Status StopAllNodes() const;
  absl::Status KillAllNodes() const;

  // Restarts a store with an empty data directory and waits until it has caught up. Refused
  // unless the other two stores of its group serve. Releases `lock`, which is from
  // LockClusterDirectory, before it waits.
  absl::Status ReplaceStore(const std::string& name, FileDescriptor lock) const;

 private:
  absl::Status EndNodes(const std::vector<std::string>& names, int signal_number) const;

  const std::unique_ptr<ClusterClient> client_;
  const LaunchOptions launch_;
};

}  // namespace keylease::deployment
