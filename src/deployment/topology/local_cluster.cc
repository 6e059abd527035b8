#include "deployment/topology/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/file_descriptor.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/credential_changes.h"
#include "deployment/directory_lock.h"
#include "deployment/topology/node_restart.h"
#include "deployment/topology/pid_file.h"
#include "deployment/topology/registered_groups.h"
#include "deployment/topology/topology.h"

namespace keylease::deployment {
namespace {

using Clock = std::chrono::steady_clock;
using google::protobuf::util::MessageDifferencer;

constexpr std::chrono::seconds kShutdownTimeout{15};
constexpr std::chrono::seconds kKillTimeout{60};
constexpr std::chrono::milliseconds kExitPollInterval{10};

std::vector<std::string> GetNames(const std::vector<v1::NodeDescription>& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const v1::NodeDescription& node : nodes) names.push_back(node.name());
  return names;
}

bool IsRunning(const ClusterDirectory& directory, const std::string& name) {
  return FindPidFileHolder(directory.GetPidPath(name)).has_value();
}

// A process reads its configuration only when it starts.
absl::Status CheckRunningNodesUnchanged(const ClusterDirectory& directory,
                                        const v1::Topology& topology) {
  KL_ASSIGN_OR_RETURN(const std::vector<v1::NodeDescription> nodes, DescribeNodes(topology));
  std::map<std::string, const v1::NodeDescription*> nodes_by_name;
  for (const v1::NodeDescription& node : nodes) nodes_by_name[node.name()] = &node;
  const bool has_same_settings =
      MessageDifferencer::Equivalent(directory.GetTopology().settings(), topology.settings());
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    const v1::NodeDescription* const new_node = nodes_by_name[node.name()];
    const bool is_unchanged =
        has_same_settings && new_node != nullptr && MessageDifferencer::Equals(node, *new_node);
    if (!is_unchanged && IsRunning(directory, node.name())) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       fmt::format("these options {} {}, which is running; stop it first with "
                                   "`keylease cluster down`",
                                   new_node == nullptr ? "remove" : "reconfigure", node.name()));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckLocal(const ClusterDirectory& directory) {
  if (directory.IsLocal()) return absl::OkStatus();
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("{} describes a cluster on several hosts; start and stop its nodes "
                               "there with systemctl",
                               QuoteText(directory.GetPath().string())));
}

// Returns the topology with the stores of the groups that only the metadata has.
v1::Topology AddMissingStores(const ClusterDirectory& directory) {
  v1::Topology topology = directory.GetTopology();
  for (const v1::StoreGroup& group : ListMissingGroups(directory)) {
    topology.mutable_store_group_successors()->erase(group.index());
    for (int slot = 0; slot < std::min(group.addresses_size(), group.node_names_size()); ++slot) {
      const std::pair<std::string, std::string> host_and_port =
          absl::StrSplit(group.addresses(slot), ':');
      uint32_t port = 0;
      if (!absl::SimpleAtoi(host_and_port.second, &port)) continue;
      v1::TopologyNode& node = *topology.add_nodes();
      node.set_name(group.node_names(slot));
      node.set_role(std::string(GetRoleName(Role::kStore)));
      node.set_store_group(group.index());
      node.set_host(host_and_port.first);
      node.set_port(port);
    }
  }
  return topology;
}

absl::Status ConfigureLocally(const std::filesystem::path& path,
                              const LocalClusterOptions& options) {
  if (!ClusterDirectory::Exists(path)) {
    KL_ASSIGN_OR_RETURN(const v1::Topology topology, ApplyLocalOptions({}, options));
    return ClusterDirectory::Configure(path, topology).status();
  }
  KL_ASSIGN_OR_RETURN(const ClusterDirectory directory, ClusterDirectory::Open(path));
  KL_RETURN_IF_ERROR(CheckLocal(directory));
  KL_ASSIGN_OR_RETURN(const v1::Topology topology,
                      ApplyLocalOptions(AddMissingStores(directory), options));
  KL_RETURN_IF_ERROR(CheckRunningNodesUnchanged(directory, topology));
  KL_RETURN_IF_ERROR(UpdateLocalNodeFiles(directory));
  return ClusterDirectory::Configure(path, topology).status();
}

// An added spare replaces nothing until these nodes have it in their configuration.
absl::Status RestartNodesThatLackPeers(const LocalCluster& cluster, std::chrono::seconds timeout) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  bool has_restarted = false;
  const auto lacks_peers = [&](const NodeReport& report) {
    const bool needs_restart = !ListMissingPeers(directory, report).empty();
    has_restarted |= needs_restart;
    return needs_restart;
  };
  for (const Role role : {Role::kMetadata, Role::kStore, Role::kCoordinator, Role::kGateway}) {
    KL_RETURN_IF_ERROR(RestartNodesSequentially(cluster, role, lacks_peers, timeout));
  }
  return has_restarted ? cluster.GetClient().Initialize(timeout) : absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::unique_ptr<LocalCluster>> LocalCluster::Start(
    const std::filesystem::path& path, const LocalClusterOptions& options,
    const LaunchOptions& launch) {
  // Concurrent starts of one directory run one after the other.
  KL_RETURN_IF_ERROR(CreateDirectories(path));
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.IsOpen()) return MakeFileError("open", path, errno);
  // NFS cannot lock a directory, so only the timeout is an error.
  if (absl::Status status = WaitForLock(file, path, LockMode::kExclusive, launch.timeout);
      HasErrorCode(status, ErrorCode::kDeadlineExceeded)) {
    return status;
  }

  const bool is_new = !ClusterDirectory::Exists(path);
  FileDescriptor lock;
  if (!is_new) {
    KL_ASSIGN_OR_RETURN(lock, LockClusterDirectory(path, LockMode::kExclusive, launch.timeout));
  }
  KL_RETURN_IF_ERROR(ConfigureLocally(path, options));
  KL_ASSIGN_OR_RETURN(std::unique_ptr<LocalCluster> cluster, Open(path, launch));
  absl::Status status = cluster->StartAllNodes();
  if (status.ok() && !is_new) status = RestartNodesThatLackPeers(*cluster, launch.timeout);
  if (status.ok()) return cluster;
  if (is_new) cluster->StopAllNodes().IgnoreError();
  return status;
}

absl::StatusOr<std::unique_ptr<LocalCluster>> LocalCluster::Open(const std::filesystem::path& path,
                                                                 const LaunchOptions& launch) {
  KL_ASSIGN_OR_RETURN(std::unique_ptr<ClusterClient> client, ClusterClient::Open(path));
  KL_RETURN_IF_ERROR(CheckLocal(client->GetDirectory()));
  return std::make_unique<LocalCluster>(std::move(client), launch);
}

LocalCluster::LocalCluster(std::unique_ptr<ClusterClient> client, LaunchOptions launch)
    : client_(std::move(client)), launch_(std::move(launch)) {}

absl::Status LocalCluster::StartNodes(const std::vector<std::string>& names) const {
  std::vector<v1::NodeDescription> nodes;
  for (const std::string& name : names) {
    KL_ASSIGN_OR_RETURN(v1::NodeDescription node, GetDirectory().FindNode(name));
    if (node.role() == GetRoleName(Role::kGateway)) {
      KL_RETURN_IF_ERROR(GetDirectory().CheckNoUnfinishedRestore());
    }
    if (!IsRunning(GetDirectory(), name)) nodes.push_back(std::move(node));
  }
  return LaunchNodes(GetDirectory(), nodes, launch_);
}

absl::Status LocalCluster::SignalNode(const std::string& name, int signal_number) const {
  KL_RETURN_IF_ERROR(GetDirectory().FindNode(name).status());
  const std::optional<pid_t> pid = FindPidFileHolder(GetDirectory().GetPidPath(name));
  // Only the supervisor gets SIGTERM, because it stops its etcd itself.
  if (pid && kill(signal_number == SIGTERM ? *pid : -*pid, signal_number) == 0) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("{} is not running, or belongs to another user", name));
}

absl::Status LocalCluster::EndNodes(const std::vector<std::string>& names,
                                    int signal_number) const {
  for (const std::string& name : names) KL_RETURN_IF_ERROR(GetDirectory().FindNode(name).status());
  for (const std::string& name : names) {
    // A paused process handles SIGTERM only after it resumes.
    if (SignalNode(name, signal_number).ok()) SignalNode(name, SIGCONT).IgnoreError();
  }
  const auto deadline = Clock::now() + (signal_number == SIGKILL ? kKillTimeout : kShutdownTimeout);
  for (const std::string& name : names) {
    while (IsRunning(GetDirectory(), name)) {
      if (Clock::now() >= deadline) {
        return MakeError(ErrorCode::kDeadlineExceeded,
                         fmt::format("{} is still running after signal {}", name, signal_number));
      }
      std::this_thread::sleep_for(kExitPollInterval);
    }
  }
  return absl::OkStatus();
}

absl::Status LocalCluster::StopNodes(const std::vector<std::string>& names) const {
  return EndNodes(names, SIGTERM).ok() ? absl::OkStatus() : KillNodes(names);
}

absl::Status LocalCluster::KillNodes(const std::vector<std::string>& names) const {
  return EndNodes(names, SIGKILL);
}

absl::Status LocalCluster::StartAllNodes() const {
  KL_RETURN_IF_ERROR(StartNodes(GetNames(GetDirectory().GetNodes())));
  KL_RETURN_IF_ERROR(client_->Initialize(launch_.timeout));
  // No gateway starts before a restore awaits only this.
  return GetDirectory().MarkRestoreFinished();
}

absl::Status LocalCluster::StopAllNodes() const {
  // The durable nodes stop last, so that the others do not wait for them while they stop.
  std::vector<v1::NodeDescription> nodes = GetDirectory().GetNodes();
  std::erase_if(nodes, [](const v1::NodeDescription& node) {
    return node.role() == GetRoleName(Role::kMetadata) || node.role() == GetRoleName(Role::kStore);
  });
  absl::Status status = StopNodes(GetNames(nodes));
  status.Update(StopNodes(GetNames(GetDirectory().GetNodes())));
  return status;
}

absl::Status LocalCluster::KillAllNodes() const {
  return KillNodes(GetNames(GetDirectory().GetNodes()));
}

absl::Status LocalCluster::ReplaceStore(const std::string& name, FileDescriptor lock) const {
  KL_ASSIGN_OR_RETURN(const v1::NodeDescription store, GetDirectory().FindNode(name));
  if (store.role() != GetRoleName(Role::kStore)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{} is a {} node, not a store", name, store.role()));
  }
  for (const NodeReport& peer : client_->GetNodeReports(GetDirectory().GetNodes(Role::kStore))) {
    if (peer.description.store_group() != store.store_group() || peer.description.name() == name ||
        (peer.status.serving() && !peer.status.lacks_objects())) {
      continue;
    }
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("{} is {} ({}), so erasing {} could lose data", peer.description.name(),
                    GetNodeStateName(peer.state), peer.status.detail(), name));
  }
  KL_RETURN_IF_ERROR(StopNodes({name}));
  std::error_code error;
  std::filesystem::remove_all(GetDirectory().GetDataDirectory(name), error);
  if (error) return MakeFileError("erase", GetDirectory().GetDataDirectory(name), error.value());
  KL_RETURN_IF_ERROR(StartNodes({name}));
  // The wait may depend on a `cluster up` that restarts a peer. Until this store serves, the check
  // above refuses the erasure of its peers.
  lock = FileDescriptor();
  return client_->WaitUntilServing({store}, launch_.timeout);
}

}  // namespace keylease::deployment
