// `keylease cluster upgrade`.

#include <fmt/format.h>

#include "apps/keylease/cluster_options.h"
#include "apps/keylease/commands.h"
#include "base/cluster_version.h"
#include "base/status.h"
#include "deployment/directory_lock.h"
#include "deployment/upgrade.h"

namespace keylease::cli {
namespace {

struct UpgradeCommandOptions {
  std::string directory;
  uint32_t timeout_s = deployment::UpgradeOptions().timeout.count();
  std::vector<std::string> claimed_directories;
};

CommandResult RunUpgrade(const UpgradeCommandOptions& options) {
  const std::chrono::seconds timeout(options.timeout_s);
  KL_ASSIGN_OR_RETURN(const auto lock,
                      deployment::LockClusterDirectory(options.directory,
                                                       deployment::LockMode::kExclusive, timeout));
  KL_ASSIGN_OR_RETURN(const auto cluster, deployment::ClusterClient::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const uint32_t previous_version,
                      deployment::UpgradeCluster(*cluster, {timeout, options.claimed_directories}));
  const uint32_t version = GetSupportedVersions().newest_version;
  return CommandOutput{
      {{"cluster_version", version}, {"previous_cluster_version", previous_version}},
      previous_version == version
          ? fmt::format("The cluster already has version {}\n", version)
          : fmt::format("Upgraded the cluster from version {} to {}\n", previous_version, version)};
}

}  // namespace

void RegisterUpgradeCommand(CommandRegistry& registry) {
  auto [app, options] = registry.AddCommand(
      "cluster", "upgrade", "Finalize an upgrade, after which no earlier release can run",
      RunUpgrade);
  AddDirectoryArgument(app, options.directory);
  app.add_option("--claim", options.claimed_directories,
                 "A directory STORE/set-aside/NNNNNN that holds data of this cluster")
      ->allow_extra_args(false);
  app.add_option("--timeout", options.timeout_s, "Seconds to wait")->capture_default_str();
}

}  // namespace keylease::cli
