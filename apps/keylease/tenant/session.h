// What every hospital command starts with: the tenant's client and a progress bar.
#pragma once

#include <memory>
#include <string>

#include "apps/common/command_registry.h"
#include "apps/common/progress_bar.h"
#include "client/client.h"

namespace keylease::cli {

struct SessionOptions {
  std::string home;
  // Negative for the client's defaults.
  double retry_timeout_s = -1;
};

void AddSessionOptions(CLI::App& app, SessionOptions& options);
// That of --home, or else $KEYLEASE_HOME.
absl::StatusOr<std::string> GetHomeDirectory(const SessionOptions& options);
client::ClientOptions MakeClientOptions(const SessionOptions& options);

struct Session {
  static absl::StatusOr<Session> Open(const SessionOptions& options);

  std::unique_ptr<client::Client> client;
  std::shared_ptr<ProgressBar> bar = std::make_shared<ProgressBar>();
  // Draws the bar, and stops the operation after SIGINT or SIGTERM.
  client::ProgressCallback progress;
};

}  // namespace keylease::cli
