// `keylease cluster`: the commands that create, start, stop and change a cluster.

#include <fmt/format.h>

#include "apps/keylease/cluster_options.h"
#include "apps/keylease/commands.h"
#include "base/byte_size.h"
#include "base/status.h"
#include "deployment/authority/credential_changes.h"
#include "deployment/authority/directory_ledger.h"
#include "deployment/authority/node_certificates.h"
#include "deployment/directory_lock.h"
#include "deployment/topology/local_cluster.h"
#include "deployment/topology/topology.h"
#include "deployment/topology/zones.h"
#include "deployment/upgrade.h"

namespace keylease::cli {
namespace {

using deployment::ClusterClient;
using deployment::ClusterDirectory;
using deployment::LocalCluster;

constexpr uint32_t kDefaultTimeoutSeconds = deployment::kDefaultStartTimeout.count();

struct UpOptions {
  std::string directory;
  // Zero means that the option was not given.
  uint32_t worker_count = 0;
  uint32_t gateway_count = 0;
  uint32_t store_group_count = 0;
  uint32_t metadata_count = 0;
  uint32_t shard_count = 0;
  uint32_t worker_thread_count = 0;
  uint64_t key_budget_bytes = 0;
  uint64_t workspace_budget_bytes = 0;
  bool has_spare_stores = false;
  bool has_spare_metadata = false;
  bool allow_insecure_parameters = false;
  std::string policy;
  std::string log_level;
  uint32_t timeout_s = kDefaultTimeoutSeconds;
};

struct ClusterOptions {
  std::string directory;
  std::string topology_path;
  std::string node_name;
  std::vector<std::string> node_names;
  uint32_t timeout_s = kDefaultTimeoutSeconds;
  uint32_t validity_days = 0;
  bool accept_data_loss = false;
};

template <typename Number>
std::optional<Number> GetIfNonzero(Number value) {
  return value == 0 ? std::nullopt : std::optional(value);
}

absl::StatusOr<std::unique_ptr<LocalCluster>> OpenLocalCluster(const ClusterOptions& options) {
  return LocalCluster::Open(options.directory,
                            {.timeout = std::chrono::seconds(options.timeout_s)});
}

absl::StatusOr<FileDescriptor> LockWithTimeout(const ClusterOptions& options,
                                               deployment::LockMode mode) {
  return deployment::LockClusterDirectory(options.directory, mode,
                                          std::chrono::seconds(options.timeout_s));
}

CommandOutput DescribeCluster(const ClusterDirectory& directory, std::string_view summary) {
  const size_t worker_count = directory.GetNodes(Role::kWorker).size();
  return {{{"directory", directory.GetPath().string()},
           {"node_count", directory.GetNodes().size()},
           {"worker_count", worker_count}},
          fmt::format("{}: {} (nodes: {}, workers: {})\n", summary, directory.GetPath().string(),
                      directory.GetNodes().size(), worker_count)};
}

CommandOutput DescribeNode(const std::string& name, std::string_view summary) {
  return {{{"node", name}}, fmt::format("{} {}\n", name, summary)};
}

// `noun` is "zone" or "host".
void AddSurvivedLosses(const std::string& noun, const deployment::OutageCauses& causes,
                       CommandOutput& output) {
  if (causes.empty()) return;
  Json outages = Json::object();
  std::string lines;
  for (const auto& [name, parts] : causes) {
    if (parts.empty()) continue;
    outages[name] = parts;
    lines += fmt::format("  {} has {}\n", name, fmt::join(parts, ", and "));
  }
  output.json[noun + "_outages"] = outages;
  output.json["survives_" + noun + "_loss"] = outages.empty();
  output.text +=
      outages.empty()
          ? fmt::format("It survives the loss of any one {}.\n", noun)
          : fmt::format("It survives the loss of {} of its {} {}s, but not of these:\n{}",
                        causes.size() - outages.size(), causes.size(), noun, lines);
}

void AddStoreGroups(const ClusterDirectory& directory, CommandOutput& output) {
  std::map<uint32_t, std::vector<std::string>> names_by_group;
  for (const v1::NodeDescription& store : directory.GetNodes(Role::kStore)) {
    names_by_group[store.store_group()].push_back(store.name());
  }
  for (const auto& [group, names] : names_by_group) {
    output.json["store_groups"][std::to_string(group)] = names;
    output.text += fmt::format("Store group {}: {}\n", group, fmt::join(names, ", "));
  }
}

void AddStoresNeedingGroup(const ClusterDirectory& directory, const v1::Topology& file_topology,
                           CommandOutput& output) {
  const std::vector<std::string> names =
      deployment::ListStoresNeedingGroup(file_topology, directory.GetTopology());
  output.json["stores_needing_group"] = names;
  if (names.empty()) return;
  output.text += fmt::format(
      "Warning: without this directory, the topology file gives other groups to {}. Copy each "
      "store_group, and any store_group_successors, from {}.\n",
      fmt::join(names, ", "), (directory.GetPath() / "topology.json").string());
}

CommandResult RunUp(const UpOptions& options) {
  deployment::LocalClusterOptions cluster_options{
      .worker_count = GetIfNonzero(options.worker_count),
      .gateway_count = GetIfNonzero(options.gateway_count),
      .store_group_count = GetIfNonzero(options.store_group_count),
      .metadata_count = GetIfNonzero(options.metadata_count),
      .shard_count = GetIfNonzero(options.shard_count),
      .has_spare_stores = options.has_spare_stores,
      .has_spare_metadata = options.has_spare_metadata,
      .key_budget_bytes = GetIfNonzero(options.key_budget_bytes),
      .workspace_budget_bytes = GetIfNonzero(options.workspace_budget_bytes),
      .worker_thread_count = GetIfNonzero(options.worker_thread_count)};
  cluster_options.settings.set_allow_insecure_parameters(options.allow_insecure_parameters);
  cluster_options.settings.set_policy(options.policy);
  cluster_options.settings.set_log_level(options.log_level);
  KL_ASSIGN_OR_RETURN(const auto cluster,
                      LocalCluster::Start(options.directory, cluster_options,
                                          {.timeout = std::chrono::seconds(options.timeout_s)}));
  deployment::AnnounceClusterVersion(cluster->GetClient());
  return DescribeCluster(cluster->GetDirectory(), "Cluster is serving");
}

CommandResult RunDown(const ClusterOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, OpenLocalCluster(options));
  if (options.node_names.empty()) {
    KL_RETURN_IF_ERROR(cluster->StopAllNodes());
    return DescribeCluster(cluster->GetDirectory(), "Cluster is stopped");
  }
  KL_RETURN_IF_ERROR(cluster->StopNodes(options.node_names));
  return CommandOutput{{{"nodes", options.node_names}},
                       fmt::format("Stopped {}\n", fmt::join(options.node_names, ", "))};
}

CommandResult RunStart(const ClusterOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, OpenLocalCluster(options));
  KL_RETURN_IF_ERROR(cluster->StartNodes(options.node_names));
  return CommandOutput{{{"nodes", options.node_names}},
                       fmt::format("Started {}\n", fmt::join(options.node_names, ", "))};
}

CommandResult RunConfigure(const ClusterOptions& options) {
  KL_ASSIGN_OR_RETURN(v1::Topology topology, deployment::ReadTopology(options.topology_path));
  if (topology.data_root().empty()) topology.set_data_root("/var/lib/keylease");
  FileDescriptor lock;
  if (ClusterDirectory::Exists(options.directory)) {
    KL_ASSIGN_OR_RETURN(lock, deployment::LockClusterDirectory(options.directory));
    KL_ASSIGN_OR_RETURN(const auto previous, ClusterDirectory::Open(options.directory));
    KL_RETURN_IF_ERROR(deployment::CollectRevocations(previous, previous.GetNodes()).status());
  }
  KL_ASSIGN_OR_RETURN(const ClusterDirectory directory,
                      ClusterDirectory::Configure(options.directory, topology));
  KL_RETURN_IF_ERROR(deployment::WriteNodeRevocationLists(directory));
  if (directory.IsInitialized()) KL_RETURN_IF_ERROR(SynchronizeLedger(directory).status());
  CommandOutput output = DescribeCluster(directory, "Cluster is configured");
  AddSurvivedLosses("host", deployment::FindHostOutages(directory.GetTopology()), output);
  AddSurvivedLosses("zone", deployment::FindZoneOutages(directory.GetTopology()), output);
  AddStoreGroups(directory, output);
  AddStoresNeedingGroup(directory, topology, output);
  output.text +=
      "Copy each nodes/NAME to /etc/keylease/NAME on its host, start its systemd unit, and run "
      "`keylease cluster init`.\n";
  return output;
}

CommandResult RunInit(const ClusterOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto lock, LockWithTimeout(options, deployment::LockMode::kShared));
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_RETURN_IF_ERROR(cluster->GetDirectory().CheckNoUnfinishedRestore());
  const absl::Status status = cluster->Initialize(std::chrono::seconds(options.timeout_s));
  // A revoked certificate may be the reason why a node does not serve.
  const absl::Status revocation_status =
      deployment::RequireRevocationsOnHosts(cluster->GetDirectory());
  if (!status.ok() && !revocation_status.ok()) {
    return AddContext(status, fmt::format("{}; also", std::string(revocation_status.message())));
  }
  KL_RETURN_IF_ERROR(status);
  KL_RETURN_IF_ERROR(revocation_status);
  deployment::AnnounceClusterVersion(*cluster);
  return DescribeCluster(cluster->GetDirectory(), "Cluster is serving");
}

CommandResult RunDrain(const ClusterOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_RETURN_IF_ERROR(cluster->SetWorkerDraining(options.node_name, true));
  KL_RETURN_IF_ERROR(
      cluster->WaitUntilWorkerIdle(options.node_name, std::chrono::seconds(options.timeout_s)));
  return DescribeNode(options.node_name, "is drained; `keylease cluster undrain` reverses that");
}

CommandResult RunUndrain(const ClusterOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_RETURN_IF_ERROR(cluster->SetWorkerDraining(options.node_name, false));
  return DescribeNode(options.node_name, "gets tasks again");
}

CommandResult RunReplaceStore(const ClusterOptions& options) {
  KL_ASSIGN_OR_RETURN(auto lock, LockWithTimeout(options, deployment::LockMode::kExclusive));
  KL_ASSIGN_OR_RETURN(const auto cluster, OpenLocalCluster(options));
  KL_RETURN_IF_ERROR(cluster->ReplaceStore(options.node_name, std::move(lock)));
  return DescribeNode(options.node_name, "has caught up from an empty data directory");
}

CommandResult RunRenewCertificates(const ClusterOptions& options) {
  KL_RETURN_IF_ERROR(deployment::RenewClusterCertificates(
      options.directory, std::chrono::days(options.validity_days)));
  KL_ASSIGN_OR_RETURN(const ClusterDirectory directory, ClusterDirectory::Open(options.directory));
  CommandOutput output = DescribeCluster(directory, "Certificates are renewed");
  if (!directory.IsLocal()) {
    output.text += "Copy each nodes/NAME/identity.pem to its host. No restart is necessary.\n";
  }
  return output;
}

CommandResult RunRecoverMetadata(const ClusterOptions& options) {
  if (!options.accept_data_loss) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "this loses the confirmed writes that only the missing metadata nodes hold; "
                     "start those nodes instead, with an empty data directory if one disk is lost, "
                     "or add --accept-data-loss");
  }
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const auto recovery, cluster->ForceMetadataRecovery());
  CommandOutput output =
      DescribeNode(recovery.node_name,
                   "restarts the metadata cluster from its log. Writes resume once a second "
                   "metadata node has joined; then restart the other roles");
  output.json["omitted_nodes"] = recovery.omission_reasons;
  for (const auto& [name, reason] : recovery.omission_reasons) {
    output.text += fmt::format("The log of {} was not considered: {}\n", name, reason);
  }
  return output;
}

template <typename Options>
Command<Options> AddClusterCommand(CommandRegistry& registry, const std::string& name,
                                   const std::string& description,
                                   CommandResult (*run)(const Options&)) {
  const Command<Options> command = registry.AddCommand("cluster", name, description, run);
  AddDirectoryArgument(command.app, command.options.directory);
  return command;
}

void AddTimeoutOption(CLI::App& app, uint32_t& timeout_s) {
  app.add_option("--timeout", timeout_s, "Seconds to wait")->capture_default_str();
}

// Registers a command that acts on one node and may wait for it.
void AddNodeCommand(CommandRegistry& registry, const std::string& name,
                    const std::string& description, CommandResult (*run)(const ClusterOptions&)) {
  auto [app, options] = AddClusterCommand(registry, name, description, run);
  app.add_option("NODE", options.node_name, "The node's name")->required();
  AddTimeoutOption(app, options.timeout_s);
}

void RegisterUpCommand(CommandRegistry& registry) {
  auto [app, options] = AddClusterCommand(
      registry, "up", "Start a local cluster, or its nodes that are not running", RunUp);
  const CLI::Range count_range(1U, deployment::kMaxNodeCount);
  const CLI::Validator nonzero_size(
      [](const std::string& text) { return ParseByteSize(text).value_or(1) == 0 ? "is 0" : ""; },
      "");
  app.add_option("--workers", options.worker_count, "Number of workers (default 4)")
      ->check(count_range);
  AddByteSizeOption(app, "--key-budget", options.key_budget_bytes,
                    "Key memory per worker (default: a share of 40% of the memory)")
      ->check(nonzero_size);
  AddByteSizeOption(app, "--workspace-budget", options.workspace_budget_bytes,
                    "Other memory per worker (default: a third of the key budget)")
      ->check(nonzero_size);
  app.add_flag("--allow-insecure-parameters", options.allow_insecure_parameters,
               "Accept the model-N parameter sets, which protect nothing");
  app.add_option("--worker-threads", options.worker_thread_count,
                 "Threads per worker (default: a share of the CPUs)")
      ->check(count_range);
  app.add_option("--gateways", options.gateway_count, "Number of gateways (default 2)")
      ->check(count_range);
  app.add_option("--store-groups", options.store_group_count,
                 "Number of groups of three stores (default 1)")
      ->check(count_range);
  app.add_option("--metadata-nodes", options.metadata_count,
                 "Number of metadata nodes of a new cluster: 3 (default) or 5")
      ->check(count_range);
  app.add_option("--shards", options.shard_count,
                 "Number of shards, each with two coordinators (default 1)")
      ->check(count_range);
  app.add_flag("--spare-stores", options.has_spare_stores,
               "Give each store group a spare, which replaces a lost store");
  app.add_flag("--spare-metadata", options.has_spare_metadata,
               "Add a spare, which replaces a lost metadata node");
  app.add_option("--policy", options.policy, "Placement policy (default schedule)");
  app.add_option("--log-level", options.log_level, "Log level (default info)")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
  AddTimeoutOption(app, options.timeout_s);
}

void RegisterLifecycleCommands(CommandRegistry& registry) {
  RegisterUpCommand(registry);
  const auto down =
      AddClusterCommand(registry, "down", "Stop a local cluster and keep its data", RunDown);
  down.app.add_option("NODE", down.options.node_names, "Stop only these nodes");
  const auto start = AddClusterCommand(
      registry, "start", "Start some nodes of a local cluster without waiting for them", RunStart);
  start.app.add_option("NODE", start.options.node_names, "The nodes' names")->required();

  const auto configure = AddClusterCommand(
      registry, "configure", "Write each node's configuration, certificate and systemd unit",
      RunConfigure);
  configure.app.add_option("--topology", configure.options.topology_path, "The topology file")
      ->required();
  const auto init = AddClusterCommand(
      registry, "init", "Put a configured cluster, or its new nodes, into service", RunInit);
  AddTimeoutOption(init.app, init.options.timeout_s);
}

void RegisterMaintenanceCommands(CommandRegistry& registry) {
  AddNodeCommand(registry, "drain", "Give a worker no more tasks and wait until it is idle",
                 RunDrain);
  AddNodeCommand(registry, "undrain", "Give a drained worker tasks again", RunUndrain);
  AddNodeCommand(registry, "replace-store",
                 "Erase a local cluster's store and refill it from its group", RunReplaceStore);
  const auto renew =
      AddClusterCommand(registry, "renew-certificates",
                        "Replace the nodes' and the operator's certificates", RunRenewCertificates);
  AddValidityOption(renew.app, renew.options.validity_days);
  const auto recover = AddClusterCommand(registry, "recover-metadata",
                                         "Restart etcd although a metadata node is lost for good",
                                         RunRecoverMetadata);
  recover.app.add_flag("--accept-data-loss", recover.options.accept_data_loss,
                       "Acknowledge that confirmed writes may be lost");
}

}  // namespace

void RegisterClusterCommands(CommandRegistry& registry) {
  registry.AddGroup("cluster", "Create, inspect and maintain a cluster");
  RegisterLifecycleCommands(registry);
  RegisterClusterStatusCommands(registry);
  RegisterDashboardCommand(registry);
  RegisterBackupCommands(registry);
  RegisterMaintenanceCommands(registry);
  RegisterDecommissionCommand(registry);
  RegisterUpgradeCommand(registry);
}

}  // namespace keylease::cli
