// `keylease cluster decommission`.

#include <fmt/format.h>

#include "apps/keylease/cluster_options.h"
#include "apps/keylease/commands.h"
#include "base/byte_size.h"
#include "base/status.h"
#include "deployment/cluster_directory.h"
#include "deployment/decommission.h"

namespace keylease::cli {
namespace {

struct DecommissionOptions {
  std::string directory;
  std::optional<uint32_t> store_group;
  std::optional<uint32_t> successor;
  std::optional<uint32_t> shard;
  uint32_t timeout_s = 120;
};

CommandResult RunDecommission(const DecommissionOptions& options) {
  const std::chrono::seconds timeout(options.timeout_s);
  deployment::DecommissionReport report;
  CommandOutput output;
  if (options.store_group) {
    KL_ASSIGN_OR_RETURN(report,
                        deployment::DecommissionStoreGroup(options.directory, *options.store_group,
                                                           options.successor, timeout));
    output = {
        {{"store_group", *options.store_group},
         {"successor", report.successor},
         {"object_count", report.object_count},
         {"byte_count", report.byte_count}},
        fmt::format("Store group {} is decommissioned: group {} has its objects (copied: {}, {})\n",
                    *options.store_group, report.successor, report.object_count,
                    FormatByteSize(report.byte_count))};
  } else if (options.shard) {
    KL_ASSIGN_OR_RETURN(report,
                        deployment::DecommissionShard(options.directory, *options.shard, timeout));
    output = {{{"shard", *options.shard}, {"moved_tenant_count", report.moved_tenant_count}},
              fmt::format("Shard {} is decommissioned (moved tenants: {})\n", *options.shard,
                          report.moved_tenant_count)};
  } else {
    return MakeError(ErrorCode::kInvalidArgument, "give --store-group N or --shard N");
  }
  output.json["removed_nodes"] = report.removed_names;
  KL_ASSIGN_OR_RETURN(const auto directory, deployment::ClusterDirectory::Open(options.directory));
  if (!directory.IsLocal() && !report.removed_names.empty()) {
    output.text += fmt::format("Stop {}, {}and remove them from your topology file.\n",
                               fmt::join(report.removed_names, ", "),
                               options.store_group ? "erase their disks, " : "");
  }
  return output;
}

}  // namespace

void RegisterDecommissionCommand(CommandRegistry& registry) {
  auto [app, options] = registry.AddCommand(
      "cluster", "decommission", "Remove a store group or a shard while the cluster serves",
      RunDecommission);
  AddDirectoryArgument(app, options.directory);
  CLI::Option* const store_group =
      app.add_option("--store-group", options.store_group, "Move this group's objects to another");
  app.add_option("--successor", options.successor,
                 "That other group (default: the one with the most free space)")
      ->needs(store_group);
  app.add_option("--shard", options.shard, "Move this shard's tenants to the others")
      ->excludes(store_group);
  app.add_option("--timeout", options.timeout_s, "Seconds to wait without progress")
      ->capture_default_str();
}

}  // namespace keylease::cli
