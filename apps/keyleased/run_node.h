// The life of one server process.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "absl/status/status.h"

namespace keylease::daemon {

struct DaemonOptions {
  std::string role;
  std::filesystem::path config_path;
  std::filesystem::path pid_path;
  std::filesystem::path log_path;
  bool detach = false;
  pid_t watched_pid = 0;
};

// Starts the role, and stops it at SIGTERM or SIGINT. Call it before any other thread starts.
absl::Status RunNode(const DaemonOptions& options);

}  // namespace keylease::daemon
