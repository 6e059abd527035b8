#include "deployment/topology/local_topology.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <set>

#include "absl/algorithm/container.h"
#include "base/format_version.h"
#include "base/machine.h"
#include "base/status.h"
#include "deployment/topology/topology.h"

namespace keylease::deployment {
namespace {

constexpr uint32_t kDefaultWorkerCount = 4;
constexpr uint32_t kDefaultCoordinatorCount = 2;
constexpr uint32_t kMaxShardCount = 64;
constexpr uint64_t kMaxDefaultKeyBudgetMegabytes = 12'000;
// Linux assigns ephemeral ports from 32768.
constexpr uint32_t kFirstPort = 10'000;
constexpr uint32_t kLastBasePort = 20'000;
constexpr uint32_t kEndPort = 32'768;

bool IsPortFree(const std::string& host, uint32_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  inet_pton(AF_INET, host.c_str(), &address.sin_addr);
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool is_free =
      bind(descriptor, reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0;
  close(descriptor);
  return is_free;
}

// Hands out ports after those that the topology uses.
class PortAllocator {
 public:
  explicit PortAllocator(const v1::Topology& topology) {
    std::random_device random;
    std::uniform_int_distribution<uint32_t> octet(2, 254);
    host_ = fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
    next_port_ = topology.nodes().empty()
                     ? std::uniform_int_distribution(kFirstPort, kLastBasePort)(random)
                     : kFirstPort;
    for (const v1::TopologyNode& node : topology.nodes()) {
      host_ = node.host();
      next_port_ = std::max(next_port_, node.port() + GetPortCount(*ParseRole(node.role())));
    }
  }

  absl::Status AssignAddress(Role role, v1::TopologyNode& node) {
    for (uint32_t free_count = 0; free_count < GetPortCount(role); ++next_port_) {
      if (next_port_ >= kEndPort) {
        return MakeError(ErrorCode::kLimitExceeded,
                         fmt::format("{} has no free port below {}", host_, kEndPort));
      }
      free_count = IsPortFree(host_, next_port_) ? free_count + 1 : 0;
    }
    node.set_host(host_);
    node.set_port(next_port_ - GetPortCount(role));
    return absl::OkStatus();
  }

 private:
  std::string host_;
  uint32_t next_port_;
};

bool IsNumberedNode(const v1::TopologyNode& node, Role role) {
  return node.role() == GetRoleName(role) && !node.spare() && node.shard() == 0;
}

uint32_t CountNodes(const v1::Topology& topology, Role role) {
  return absl::c_count_if(topology.nodes(),
                          [&](const auto& node) { return IsNumberedNode(node, role); });
}

// Adds nodes of `role`, or removes the last ones. Without a `count`, only a new cluster changes.
absl::Status ResizeRole(Role role, std::optional<uint64_t> count, uint32_t default_count,
                        PortAllocator& ports, v1::Topology& topology) {
  uint32_t index = CountNodes(topology, role);
  const uint64_t target_count = count.value_or(index == 0 ? default_count : index);
  if (target_count == 0 || target_count > kMaxNodeCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("the {} count is {}, but must be from 1 to {}", GetRoleName(role),
                                 target_count, kMaxNodeCount));
  }
  for (int position = topology.nodes_size() - 1; index > target_count; --position) {
    if (!IsNumberedNode(topology.nodes(position), role)) continue;
    topology.mutable_nodes()->DeleteSubrange(position, 1);
    --index;
  }
  // The numbers of decommissioned groups are not used again.
  const uint32_t offset =
      role == Role::kStore ? kReplicaCount * topology.store_group_successors_size() : 0;
  for (index += offset; index < target_count + offset; ++index) {
    v1::TopologyNode& node = *topology.add_nodes();
    node.set_name(fmt::format("{}-{}", GetRoleName(role), index));
    node.set_role(std::string(GetRoleName(role)));
    if (role == Role::kStore) node.set_store_group(index / kReplicaCount);
    KL_RETURN_IF_ERROR(ports.AssignAddress(role, node));
  }
  return absl::OkStatus();
}

// Removes the spares of groups that no longer exist, and adds the missing ones if `adds_spares`.
absl::Status UpdateSpareStores(bool adds_spares, PortAllocator& ports, v1::Topology& topology) {
  const uint32_t group_count =
      CountNodes(topology, Role::kStore) / kReplicaCount + topology.store_group_successors_size();
  auto& nodes = *topology.mutable_nodes();
  nodes.erase(std::remove_if(nodes.begin(), nodes.end(),
                             [&](const auto& node) { return node.store_group() >= group_count; }),
              nodes.end());
  for (uint32_t group = 0; adds_spares && group < group_count; ++group) {
    const auto is_spare = [&](const auto& node) {
      return node.role() == GetRoleName(Role::kStore) && node.spare() &&
             node.store_group() == group;
    };
    if (absl::c_any_of(nodes, is_spare) || topology.store_group_successors().contains(group))
      continue;
    v1::TopologyNode& node = *nodes.Add();
    node.set_name(fmt::format("spare-store-{}", group));
    node.set_role(std::string(GetRoleName(Role::kStore)));
    node.set_store_group(group);
    node.set_spare(true);
    KL_RETURN_IF_ERROR(ports.AssignAddress(Role::kStore, node));
  }
  return absl::OkStatus();
}

absl::Status AddSpareMetadata(PortAllocator& ports, v1::Topology& topology) {
  constexpr char kName[] = "spare-metadata-0";
  if (std::ranges::count(topology.nodes(), kName, &v1::TopologyNode::name) > 0)
    return absl::OkStatus();
  v1::TopologyNode& node = *topology.add_nodes();
  node.set_name(kName);
  node.set_role(std::string(GetRoleName(Role::kMetadata)));
  node.set_spare(true);
  return ports.AssignAddress(Role::kMetadata, node);
}

absl::Status AddShards(uint32_t shard_count, PortAllocator& ports, v1::Topology& topology) {
  std::set<uint32_t> shards;
  for (const v1::TopologyNode& node : topology.nodes()) shards.insert(node.shard());
  if (shard_count < shards.size() || shard_count > kMaxShardCount) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("the shard count is {}, but must be from {}, the present count, to {}",
                    shard_count, shards.size(), kMaxShardCount));
  }
  for (uint32_t shard = 1; shards.size() < shard_count; ++shard) {
    if (!shards.insert(shard).second) continue;
    for (uint32_t index = 0; index < kDefaultCoordinatorCount; ++index) {
      v1::TopologyNode& node = *topology.add_nodes();
      node.set_name(fmt::format("shard-{}-coordinator-{}", shard, index));
      node.set_role(std::string(GetRoleName(Role::kCoordinator)));
      node.set_shard(shard);
      KL_RETURN_IF_ERROR(ports.AssignAddress(Role::kCoordinator, node));
    }
  }
  return absl::OkStatus();
}

void ApplyWorkerResources(const LocalClusterOptions& options, v1::Topology& topology) {
  v1::WorkerResources& resources = *topology.mutable_worker_defaults();
  if (resources.key_budget().empty()) {
    const uint32_t worker_count = CountNodes(topology, Role::kWorker);
    const uint64_t megabytes = GetMemoryLimitBytes() / 1'000'000 * 2 / 5 / worker_count;
    resources.set_key_budget(
        fmt::format("{}MB", std::clamp<uint64_t>(megabytes, 1, kMaxDefaultKeyBudgetMegabytes)));
    const size_t cpu_count =
        options.worker_cpus.empty() ? GetAllowedCpus().size() : options.worker_cpus.size();
    resources.set_thread_count(std::max<size_t>(1, cpu_count / worker_count));
  }
  if (options.key_budget_bytes) resources.set_key_budget(std::to_string(*options.key_budget_bytes));
  if (options.workspace_budget_bytes) {
    resources.set_workspace_budget(std::to_string(*options.workspace_budget_bytes));
  }
  if (options.worker_thread_count) resources.set_thread_count(*options.worker_thread_count);
}

void AssignCpus(const LocalClusterOptions& options, v1::Topology& topology) {
  const size_t cpus_per_worker = std::min<size_t>(
      std::max(1U, topology.worker_defaults().thread_count()), options.worker_cpus.size());
  size_t cpu_index = 0;
  for (v1::TopologyNode& node : *topology.mutable_nodes()) {
    const bool is_worker = node.role() == GetRoleName(Role::kWorker);
    if ((is_worker ? options.worker_cpus : options.service_cpus).empty()) continue;
    node.clear_cpus();
    if (!is_worker)
      node.mutable_cpus()->Add(options.service_cpus.begin(), options.service_cpus.end());
    for (size_t count = 0; is_worker && count < cpus_per_worker; ++count) {
      node.add_cpus(options.worker_cpus[cpu_index++ % options.worker_cpus.size()]);
    }
  }
}

}  // namespace

absl::StatusOr<v1::Topology> ApplyLocalOptions(v1::Topology topology,
                                               const LocalClusterOptions& options) {
  topology.set_format_version(kTopologyVersion);
  topology.mutable_settings()->MergeFrom(options.settings);
  PortAllocator ports(topology);
  std::optional<uint64_t> store_count;
  if (options.store_group_count) store_count = uint64_t{kReplicaCount} * *options.store_group_count;
  KL_RETURN_IF_ERROR(ResizeRole(Role::kMetadata, options.metadata_count, 3, ports, topology));
  if (options.has_spare_metadata) KL_RETURN_IF_ERROR(AddSpareMetadata(ports, topology));
  KL_RETURN_IF_ERROR(ResizeRole(Role::kStore, store_count, kReplicaCount, ports, topology));
  KL_RETURN_IF_ERROR(UpdateSpareStores(options.has_spare_stores, ports, topology));
  KL_RETURN_IF_ERROR(ResizeRole(Role::kCoordinator, options.coordinator_count,
                                kDefaultCoordinatorCount, ports, topology));
  if (options.shard_count) KL_RETURN_IF_ERROR(AddShards(*options.shard_count, ports, topology));
  KL_RETURN_IF_ERROR(ResizeRole(Role::kGateway, options.gateway_count, 2, ports, topology));
  KL_RETURN_IF_ERROR(
      ResizeRole(Role::kWorker, options.worker_count, kDefaultWorkerCount, ports, topology));
  ApplyWorkerResources(options, topology);
  AssignCpus(options, topology);
  return topology;
}

}  // namespace keylease::deployment
