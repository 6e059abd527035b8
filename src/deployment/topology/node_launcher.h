// Starts `keyleased` processes in the background.
#pragma once

#include <chrono>
#include <filesystem>
#include <vector>

#include "deployment/cluster_directory.h"

namespace keylease::deployment {

inline constexpr std::chrono::seconds kDefaultStartTimeout{180};

struct LaunchOptions {
  // The default is the `keyleased` beside the running program, or else the one in PATH.
  std::filesystem::path daemon_path;
  // Makes the nodes exit when this process ends, however it ends. For tests and benchmarks.
  bool exit_with_caller = false;
  // How long to wait for nodes to serve.
  std::chrono::seconds timeout = kDefaultStartTimeout;
};

// Returns once every node listens or has failed. An error quotes the end of the node's log.
absl::Status LaunchNodes(const ClusterDirectory& directory,
                         const std::vector<v1::NodeDescription>& nodes,
                         const LaunchOptions& options);

// Returns the last lines of a node's log, or nothing if it cannot be read.
std::string ReadLogTail(const ClusterDirectory& directory, const std::string& node_name,
                        size_t line_count);

}  // namespace keylease::deployment
