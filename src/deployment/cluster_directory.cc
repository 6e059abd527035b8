#include "deployment/cluster_directory.h"

#include <fmt/format.h>

#include "absl/algorithm/container.h"
#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/directory_ledger.h"
#include "deployment/authority/node_certificates.h"
#include "deployment/metadata_history.h"
#include "deployment/topology/registered_groups.h"
#include "deployment/topology/systemd_unit.h"
#include "deployment/topology/topology.h"
#include "deployment/topology/zones.h"
#include "plan/task_memory.h"

namespace keylease::deployment {
namespace {

constexpr char kTopologyFile[] = "topology.json";
constexpr char kAuthorityDirectory[] = "authority";
constexpr char kClusterIdFile[] = "cluster-id";
constexpr size_t kClusterIdBytes = 16;
constexpr char kInitializedFile[] = "initialized";
// Exists during a restore, and holds the backup's identifier.
constexpr char kRestoreFile[] = "unfinished-restore";
// The name of that file while only the start of a local cluster remains.
constexpr char kAwaitingStartFile[] = "restore-awaiting-start";
// Exists while the topology's last store groups are not registered, and holds the first one's
// index.
constexpr char kUnregisteredGroupFile[] = "first-unregistered-store-group";
// Exists from the start of a restore until it has created the metadata, and holds its restore
// epoch.
constexpr char kRestoreEpochFile[] = "restore-epoch";

bool FileExists(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::exists(path, ignored);
}

absl::Status RemoveDurably(const std::filesystem::path& path) {
  std::error_code error;
  const bool existed = std::filesystem::remove(path, error);
  if (error) return MakeFileError("remove", path, error.value());
  return existed ? SyncDirectory(path.parent_path()) : absl::OkStatus();
}

absl::Status WriteIfChanged(const std::filesystem::path& path, const std::string& content) {
  return ReadFile(path).value_or("") == content ? absl::OkStatus()
                                                : WriteFileAtomically(path, content);
}

v1::TlsFiles MakeNodeTlsFiles(const std::filesystem::path& node_directory) {
  v1::TlsFiles files;
  files.set_authority_certificate(node_directory / "authority.pem");
  files.set_identity(node_directory / "identity.pem");
  return files;
}

// Includes the decommissioned ones, so it is the index of the next group.
uint32_t CountStoreGroups(const ClusterDirectory& directory) {
  return std::ranges::count(directory.GetNodes(Role::kStore), false,
                            &v1::NodeDescription::is_spare) /
             kReplicaCount +
         directory.GetTopology().store_group_successors_size();
}

uint32_t CountRegisteredStoreGroups(const ClusterDirectory& directory) {
  const std::string text = ReadFile(directory.GetPath() / kUnregisteredGroupFile).value_or("");
  uint32_t count = 0;
  return absl::SimpleAtoi(text, &count) ? count : CountStoreGroups(directory);
}

// Returns the nodes of `role`, kMetadata or kStore, that may hold data.
std::vector<v1::NodeDescription> GetDurableNodes(const ClusterDirectory& directory, Role role) {
  std::vector<v1::NodeDescription> nodes = directory.GetNodes(role);
  const uint32_t group_count = CountRegisteredStoreGroups(directory);
  std::erase_if(nodes, [&](const auto& node) { return node.store_group() >= group_count; });
  return nodes;
}

// The addresses and order of the durable nodes are recorded in etcd.
absl::Status CheckDurableNodesKept(const ClusterDirectory& before, const ClusterDirectory& after) {
  if (before.GetTopology().data_root() != after.GetTopology().data_root()) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("data_root cannot change from {} to {}",
                                 QuoteText(before.GetTopology().data_root()),
                                 QuoteText(after.GetTopology().data_root())));
  }
  // A shard's records name the next shard of each tenant that it has had.
  for (const v1::NodeDescription& node : before.GetNodes(Role::kCoordinator)) {
    if (std::ranges::count(after.GetNodes(Role::kCoordinator), node.cell(),
                           &v1::NodeDescription::cell) == 0) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       fmt::format("{} holds records, so it must keep a coordinator until "
                                   "`keylease cluster decommission` has removed it",
                                   node.cell()));
    }
  }
  const auto count_members = [](const ClusterDirectory& directory) {
    return std::ranges::count(directory.GetNodes(Role::kMetadata), false,
                              &v1::NodeDescription::is_spare);
  };
  if (count_members(before) != count_members(after)) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("the number of metadata nodes cannot change from {} to {}; "
                                 "a restore can change it",
                                 count_members(before), count_members(after)));
  }
  for (const Role role : {Role::kMetadata, Role::kStore}) {
    const std::vector<v1::NodeDescription> old_nodes = GetDurableNodes(before, role);
    std::vector<v1::NodeDescription> new_nodes = after.GetNodes(role);
    const uint32_t group_count = CountRegisteredStoreGroups(before);
    std::erase_if(new_nodes, [&](const auto& node) {
      return node.store_group() >= group_count ||
             before.GetTopology().store_group_successors().contains(node.store_group());
    });
    for (size_t index = 0; index < old_nodes.size(); ++index) {
      const v1::NodeDescription& node = old_nodes[index];
      if (index >= new_nodes.size() || new_nodes[index].name() != node.name() ||
          new_nodes[index].address() != node.address() ||
          new_nodes[index].is_spare() != node.is_spare() ||
          new_nodes[index].store_group() != node.store_group()) {
        return MakeError(
            ErrorCode::kFailedPrecondition,
            fmt::format("{} holds data, so it must keep its name, its address {} and its position "
                        "among the {} nodes; give a replacement machine the same host name{}",
                        node.name(), node.address(), node.role(),
                        node.store_group() == 0 ? "" : ", or run `keylease cluster decommission`"));
      }
    }
  }
  return absl::OkStatus();
}

// An undone restore also undoes the decommissionings that followed it. Adds the stores that
// `topology` has again to `fixed_groups`.
void ReviveStoreGroups(const ClusterDirectory& previous, v1::Topology& topology,
                       std::map<std::string, uint32_t>& fixed_groups) {
  for (const v1::StoreGroup& group : ListMissingGroups(previous)) {
    for (const std::string& name : group.node_names()) {
      if (std::ranges::count(topology.nodes(), name, &v1::TopologyNode::name) == 0) continue;
      topology.mutable_store_group_successors()->erase(group.index());
      fixed_groups.try_emplace(name, group.index());
    }
  }
}

// The directory decides for the groups that it knows. An old copy learns the later ones' fate from
// `topology`, because their numbers would otherwise be a gap.
void MergeSuccessors(const ClusterDirectory& previous, v1::Topology& topology) {
  auto successors = previous.GetTopology().store_group_successors();
  const uint32_t known_count = CountStoreGroups(previous);
  for (const auto& [group, successor] : topology.store_group_successors()) {
    if (group >= known_count) successors[group] = successor;
  }
  *topology.mutable_store_group_successors() = std::move(successors);
}

// Under the default workspace budget, a task may also borrow from the key budget.
uint64_t GetMaxWorkspaceBytes(const std::vector<v1::NodeDescription>& nodes) {
  uint64_t byte_count = 0;
  for (const v1::NodeDescription& node : nodes) {
    if (*ParseRole(node.role()) != Role::kWorker) continue;
    const uint64_t key_bytes = node.key_budget_bytes();
    byte_count = std::max(byte_count, node.workspace_budget_bytes() > 0
                                          ? node.workspace_budget_bytes()
                                          : plan::GetDefaultWorkspaceBytes(key_bytes) + key_bytes);
  }
  return byte_count;
}

}  // namespace

bool ClusterDirectory::Exists(const std::filesystem::path& path) {
  return FileExists(path / kTopologyFile);
}

absl::StatusOr<ClusterDirectory> ClusterDirectory::Create(const std::filesystem::path& path,
                                                          const v1::Topology& topology) {
  ClusterDirectory directory;
  std::error_code error;
  directory.path_ = std::filesystem::absolute(path, error);
  if (error) return MakeFileError("use", path, error.value());
  directory.topology_ = topology;
  KL_ASSIGN_OR_RETURN(directory.nodes_, DescribeNodes(topology));
  if (FileExists(path / kClusterIdFile)) {
    KL_ASSIGN_OR_RETURN(directory.cluster_id_, ReadFile(path / kClusterIdFile));
    absl::StripAsciiWhitespace(&directory.cluster_id_);
  }
  return directory;
}

absl::StatusOr<ClusterDirectory> ClusterDirectory::Open(const std::filesystem::path& path) {
  if (!Exists(path)) {
    return MakeError(ErrorCode::kNotFound,
                     fmt::format("{} is not a cluster directory; create one with `keylease "
                                 "cluster up` or `keylease cluster configure`",
                                 QuoteText(path.string())));
  }
  KL_ASSIGN_OR_RETURN(const v1::Topology topology, ReadTopology(path / kTopologyFile));
  return Create(path, topology);
}

absl::StatusOr<ClusterDirectory> ClusterDirectory::Configure(const std::filesystem::path& path,
                                                             v1::Topology topology) {
  ClusterDirectory previous;
  if (Exists(path)) {
    KL_ASSIGN_OR_RETURN(previous, Open(path));
    MergeSuccessors(previous, topology);
  }
  const bool is_initialized = Exists(path) && previous.IsInitialized();
  std::set<std::string> durable_names;
  std::map<std::string, uint32_t> durable_groups;
  // The disks keep their groups when the operator removes the file `initialized`.
  const bool has_data = is_initialized || (Exists(path) && HasMetadataHistory(previous));
  for (const Role role : {Role::kMetadata, Role::kStore}) {
    if (!has_data) break;
    for (const v1::NodeDescription& node : GetDurableNodes(previous, role)) {
      if (is_initialized) durable_names.insert(node.name());
      durable_groups[node.name()] = node.store_group();
    }
  }
  if (Exists(path)) ReviveStoreGroups(previous, topology, durable_groups);
  topology = AssignStoreGroups(std::move(topology), durable_groups);
  KL_ASSIGN_OR_RETURN(ClusterDirectory directory, Create(path, topology));
  const std::string topology_json = FormatProtoJson(topology);
  if (topology_json.size() > kMaxTopologyBytes) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the topology has {} bytes when it is indented; the limit is {}",
                                 topology_json.size(), kMaxTopologyBytes));
  }
  if (is_initialized) KL_RETURN_IF_ERROR(CheckDurableNodesKept(previous, directory));
  KL_RETURN_IF_ERROR(CheckReplicaHosts(topology, durable_names));
  KL_RETURN_IF_ERROR(CheckZoneSpread(topology, durable_names));
  if (!Exists(path)) {
    KL_RETURN_IF_ERROR(directory.CreateAuthority());
    // An existing directory never gets one, because its older copies would then get another.
    if (directory.cluster_id_.empty()) {
      directory.cluster_id_ = EncodeHex(GenerateRandomBytes(kClusterIdBytes));
      KL_RETURN_IF_ERROR(WriteFileAtomically(path / kClusterIdFile, directory.cluster_id_ + "\n"));
    }
  }
  if (is_initialized && CountStoreGroups(directory) > CountRegisteredStoreGroups(previous)) {
    KL_RETURN_IF_ERROR(WriteIfChanged(path / kUnregisteredGroupFile,
                                      fmt::format("{}\n", CountRegisteredStoreGroups(previous))));
  }
  KL_RETURN_IF_ERROR(directory.WriteFiles(previous));
  return directory;
}

absl::Status ClusterDirectory::RemoveNodes(const Removal& removal) const {
  v1::Topology topology = topology_;
  for (const v1::TopologyNode& node : std::exchange(*topology.mutable_nodes(), {})) {
    if (!removal.Includes(node)) *topology.add_nodes() = node;
  }
  if (removal.role == Role::kStore) {
    (*topology.mutable_store_group_successors())[removal.index] = removal.successor;
  }
  KL_ASSIGN_OR_RETURN(const ClusterDirectory directory, Create(path_, topology));
  return directory.WriteFiles(*this);
}

absl::Status ClusterDirectory::WriteFiles(const ClusterDirectory& previous) const {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    KL_RETURN_IF_ERROR(WriteNodeFiles(index, previous.topology_));
  }
  KL_RETURN_IF_ERROR(WriteIfChanged(path_ / kTopologyFile, FormatProtoJson(topology_)));
  for (const v1::NodeDescription& node : previous.nodes_) {
    if (FindNode(node.name()).ok()) continue;
    // Until its first write, the ledger of an earlier release's directory is read from nodes/.
    KL_RETURN_IF_ERROR(AddToLedger(*this, {}).status());
    std::error_code ignored;
    std::filesystem::remove_all(GetConfigPath(node.name()).parent_path(), ignored);
  }
  return absl::OkStatus();
}

std::string ClusterDirectory::GetDiskClusterId() const {
  if (!cluster_id_.empty()) return cluster_id_;
  const std::string digest = ComputeDigest(GetNodes(Role::kMetadata).front().address());
  return EncodeHex(digest.substr(0, kClusterIdBytes));
}

absl::Status ClusterDirectory::CreateAuthority() const {
  KL_RETURN_IF_ERROR(CreateDirectories(path_));
  // An interrupted creation leaves the authority's directory.
  std::error_code ignored;
  if (!std::filesystem::is_empty(path_, ignored) && !FileExists(path_ / kAuthorityDirectory)) {
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("{} is neither empty nor a cluster directory; choose another",
                                 QuoteText(path_.string())));
  }
  KL_RETURN_IF_ERROR(GetAuthority().Create());
  return IssueIdentity({Role::kOperator, "operator"}, GetOperatorTlsFiles()).status();
}

absl::Status ClusterDirectory::WriteNodeFiles(size_t node_index,
                                              const v1::Topology& previous_topology) const {
  const v1::TopologyNode& entry = topology_.nodes(static_cast<int>(node_index));
  const std::filesystem::path node_directory = GetConfigPath(entry.name()).parent_path();
  KL_RETURN_IF_ERROR(CreateDirectories(node_directory));
  const bool is_unchanged = absl::c_any_of(previous_topology.nodes(), [&](const auto& node) {
    return node.name() == entry.name() && node.role() == entry.role() &&
           node.host() == entry.host();
  });
  if (!is_unchanged || !FileExists(GetNodeTlsFiles(entry.name()).identity())) {
    KL_RETURN_IF_ERROR(RenewNodeCertificate(entry.name(), kDefaultCertificateValidity).status());
  }

  v1::NodeConfig config;
  config.set_format_version(kNodeConfigVersion);
  config.set_cluster_id(cluster_id_);
  *config.mutable_node() = nodes_[node_index];
  config.set_listen_address(GetListenAddress(entry));
  // Relative paths let the directory be moved or copied to its host.
  const std::filesystem::path data_directory = GetDataDirectory(entry.name());
  config.set_data_directory(IsLocal() ? data_directory.lexically_relative(node_directory)
                                      : data_directory);
  // The log must outlast the removal of data/ before a restore.
  if (IsLocal() && *ParseRole(entry.role()) == Role::kCoordinator) {
    config.set_generation_log_directory(
        GetGenerationLogDirectory(entry.name()).lexically_relative(node_directory));
  }
  *config.mutable_tls() = MakeNodeTlsFiles("");
  *config.mutable_settings() = topology_.settings();
  if (*ParseRole(entry.role()) == Role::kGateway && config.settings().max_workspace_bytes() == 0) {
    config.mutable_settings()->set_max_workspace_bytes(GetMaxWorkspaceBytes(nodes_));
  }
  for (const v1::NodeDescription& node : nodes_) {
    const Role role = *ParseRole(node.role());
    if (role != Role::kWorker && role != Role::kGateway) *config.add_peers() = node;
  }
  KL_RETURN_IF_ERROR(WriteIfChanged(GetConfigPath(entry.name()), FormatProtoJson(config)));
  if (IsLocal()) return absl::OkStatus();
  return WriteIfChanged(node_directory / GetUnitFileName(config.node()),
                        FormatSystemdUnit(config.node(), data_directory));
}

absl::StatusOr<v1::NodeDescription> ClusterDirectory::FindNode(const std::string& name) const {
  for (const v1::NodeDescription& node : nodes_) {
    if (node.name() == name) return node;
  }
  return MakeError(ErrorCode::kNotFound,
                   fmt::format("the cluster has no node {}; `keylease cluster status` lists them",
                               QuoteText(name)));
}

std::vector<v1::NodeDescription> ClusterDirectory::GetNodes(Role role) const {
  std::vector<v1::NodeDescription> nodes;
  absl::c_copy_if(nodes_, std::back_inserter(nodes), [&](const v1::NodeDescription& node) {
    return node.role() == GetRoleName(role);
  });
  return nodes;
}

std::filesystem::path ClusterDirectory::GetConfigPath(const std::string& node_name) const {
  return path_ / "nodes" / node_name / "config.json";
}

std::filesystem::path ClusterDirectory::GetDataDirectory(const std::string& node_name) const {
  return (IsLocal() ? path_ / "data" : std::filesystem::path(topology_.data_root())) / node_name;
}

std::filesystem::path ClusterDirectory::GetLogPath(const std::string& node_name) const {
  return path_ / "logs" / (node_name + ".log");
}

std::filesystem::path ClusterDirectory::GetGenerationLogDirectory(
    const std::string& node_name) const {
  return path_ / "generation-logs" / node_name;
}

std::filesystem::path ClusterDirectory::GetPidPath(const std::string& node_name) const {
  return path_ / "run" / (node_name + ".pid");
}

std::filesystem::path ClusterDirectory::GetTenantDirectory(const std::string& tenant_id) const {
  return path_ / "tenants" / tenant_id;
}

Authority ClusterDirectory::GetAuthority() const { return Authority(path_ / kAuthorityDirectory); }

v1::TlsFiles ClusterDirectory::GetNodeTlsFiles(const std::string& node_name) const {
  return MakeNodeTlsFiles(GetConfigPath(node_name).parent_path());
}

bool ClusterDirectory::IsInitialized() const { return FileExists(path_ / kInitializedFile); }

absl::Status ClusterDirectory::MarkInitialized() const {
  return WriteFileAtomically(path_ / kInitializedFile,
                             "While this file exists, no new metadata cluster is created.\n");
}

uint64_t ClusterDirectory::ReadPendingRestoreEpoch() const {
  uint64_t restore_epoch = 0;
  return absl::SimpleAtoi(ReadFile(path_ / kRestoreEpochFile).value_or(""), &restore_epoch)
             ? restore_epoch
             : 0;
}

absl::Status ClusterDirectory::WritePendingRestoreEpoch(uint64_t restore_epoch) const {
  if (restore_epoch == 0) return RemoveDurably(path_ / kRestoreEpochFile);
  return WriteFileAtomically(path_ / kRestoreEpochFile, fmt::format("{}\n", restore_epoch));
}

absl::Status ClusterDirectory::MarkRestoreStarted(const std::string& backup_id) const {
  return WriteFileAtomically(path_ / kRestoreFile, backup_id);
}

absl::Status ClusterDirectory::MarkRestoreAwaitingStart() const {
  if (!FileExists(path_ / kRestoreFile)) return absl::OkStatus();
  std::error_code error;
  std::filesystem::rename(path_ / kRestoreFile, path_ / kAwaitingStartFile, error);
  return error ? MakeFileError("rename", path_ / kRestoreFile, error.value())
               : SyncDirectory(path_);
}

absl::Status ClusterDirectory::MarkRestoreFinished() const {
  KL_RETURN_IF_ERROR(RemoveDurably(path_ / kRestoreFile));
  return RemoveDurably(path_ / kAwaitingStartFile);
}

bool ClusterDirectory::HasUnfinishedRestore(const std::string& backup_id) const {
  return ReadFile(path_ / kRestoreFile).value_or("") == backup_id ||
         ReadFile(path_ / kAwaitingStartFile).value_or("") == backup_id;
}

absl::Status ClusterDirectory::CheckNoUnfinishedRestore() const {
  if (!FileExists(path_ / kRestoreFile)) return absl::OkStatus();
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("the cluster has an unfinished restore; stop {} and repeat `keylease "
                  "cluster restore`. To abandon it, replace the data directories and "
                  "remove {}",
                  IsLocal() ? "it" : "the gateways", QuoteText((path_ / kRestoreFile).string())));
}

absl::Status ClusterDirectory::MarkStoreGroupsRegistered() const {
  return RemoveDurably(path_ / kUnregisteredGroupFile);
}

absl::StatusOr<v1::ListedCertificate> ClusterDirectory::RenewNodeCertificate(
    const std::string& node_name, std::chrono::days validity,
    std::set<uint64_t> pending_revocation_ids) const {
  const auto node = std::ranges::find(topology_.nodes(), node_name, &v1::TopologyNode::name);
  if (node == topology_.nodes().end()) return FindNode(node_name).status();
  CertificateRequest request{*ParseRole(node->role()), node_name, {}, validity};
  request.own_revocation_ids = std::move(pending_revocation_ids);
  // etcd members verify each other's hosts, and other gRPC clients verify a gateway's.
  if (request.role == Role::kMetadata || request.role == Role::kGateway) {
    request.hosts = {node->host()};
  }
  return IssueNodeCertificate(*this, std::move(request));
}

absl::Status ClusterDirectory::RenewCertificates(std::chrono::days validity) const {
  for (const v1::TopologyNode& node : topology_.nodes()) {
    KL_RETURN_IF_ERROR(RenewNodeCertificate(node.name(), validity).status());
  }
  return IssueIdentity({Role::kOperator, "operator", {}, validity}, GetOperatorTlsFiles()).status();
}

}  // namespace keylease::deployment
