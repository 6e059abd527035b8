#include "deployment/topology/topology.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <sched.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/strip.h"
#include "base/byte_size.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "net/node.h"

namespace keylease::deployment {
namespace {

constexpr uint32_t kMaxPort = 65535;
constexpr uint32_t kMaxThreadCount = 1024;

absl::Status MakeTopologyError(std::string_view message) {
  return MakeError(ErrorCode::kInvalidArgument, message);
}

bool IsIpAddress(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

// The roles have ten ports each, from 7400.
uint32_t GetFirstPort(const v1::TopologyNode& node) {
  if (node.port() != 0) return node.port();
  return 7400 + 10 * static_cast<uint32_t>(ParseRole(node.role()).value_or(Role::kGateway));
}

absl::Status CheckPlacement(const v1::TopologyNode& node, Role role) {
  static const std::regex kHostName("[A-Za-z0-9][A-Za-z0-9.-]{0,252}");
  if (!IsIpAddress(node.host()) && !std::regex_match(node.host(), kHostName)) {
    return MakeTopologyError(
        fmt::format("host {} is not a host name or an IP address", QuoteText(node.host())));
  }
  if (!node.listen_host().empty() && !IsIpAddress(node.listen_host())) {
    return MakeTopologyError(
        fmt::format("listen_host {} is not an IP address", QuoteText(node.listen_host())));
  }
  // Debian's build of CivetWeb, which serves the metrics port, has no IPv6.
  const std::string& bind_host = node.listen_host().empty() ? node.host() : node.listen_host();
  if (bind_host.find(':') != std::string::npos) {
    return MakeTopologyError(fmt::format(
        "a node cannot listen on the IPv6 address {}; use a host name or an IPv4 address",
        QuoteText(bind_host)));
  }
  const uint32_t max_port = kMaxPort + 1 - GetPortCount(role);
  if (node.port() > max_port) {
    return MakeTopologyError(fmt::format("port {} exceeds {}", node.port(), max_port));
  }
  for (const uint32_t cpu : node.cpus()) {
    if (cpu >= CPU_SETSIZE) {
      return MakeTopologyError(fmt::format("CPU {} exceeds {}", cpu, CPU_SETSIZE - 1));
    }
  }
  if ((role != Role::kWorker && node.has_resources()) ||
      (role != Role::kStore &&
       (node.store_group() != 0 || (node.spare() && role != Role::kMetadata)))) {
    return MakeTopologyError(
        "resources is only for workers, store_group only for stores, and spare only for stores and "
        "metadata nodes");
  }
  if (role != Role::kCoordinator && node.shard() != 0) {
    return MakeTopologyError("shard is only for coordinators");
  }
  return absl::OkStatus();
}

absl::Status CheckZoneName(const std::string& zone) {
  static const std::regex kZoneName("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  if (std::regex_match(zone, kZoneName)) return absl::OkStatus();
  return MakeTopologyError(
      fmt::format("zone {} must have 1 to 63 letters, digits, '.', '_' and '-', and start with a "
                  "letter or digit",
                  QuoteText(zone)));
}

absl::Status DescribeResources(const v1::WorkerResources& resources, v1::NodeDescription& node) {
  if (resources.key_budget().empty()) {
    return MakeTopologyError("key_budget is missing; set it in worker_defaults or resources");
  }
  KL_ASSIGN_OR_RETURN(const uint64_t key_bytes, ParseByteSize(resources.key_budget()));
  if (key_bytes == 0) return MakeTopologyError("key_budget is 0, but must be positive");
  node.set_key_budget_bytes(key_bytes);
  if (!resources.workspace_budget().empty()) {
    KL_ASSIGN_OR_RETURN(const uint64_t bytes, ParseByteSize(resources.workspace_budget()));
    node.set_workspace_budget_bytes(bytes);
  }
  if (resources.thread_count() > kMaxThreadCount) {
    return MakeTopologyError(
        fmt::format("thread_count {} exceeds {}", resources.thread_count(), kMaxThreadCount));
  }
  node.set_thread_count(resources.thread_count());
  return absl::OkStatus();
}

absl::StatusOr<v1::NodeDescription> DescribeNode(const v1::Topology& topology,
                                                 const v1::TopologyNode& entry) {
  KL_RETURN_IF_ERROR(ValidateName("node name", entry.name()));
  const Role role = ParseRole(entry.role()).value_or(Role::kTenant);
  if (!IsServerRole(role)) {
    return MakeTopologyError(fmt::format(
        "role {} is not gateway, coordinator, worker, store or metadata", QuoteText(entry.role())));
  }
  KL_RETURN_IF_ERROR(CheckPlacement(entry, role));
  if (!entry.zone().empty()) KL_RETURN_IF_ERROR(CheckZoneName(entry.zone()));
  v1::NodeDescription node;
  node.set_name(entry.name());
  node.set_role(entry.role());
  const uint32_t port = GetFirstPort(entry);
  node.set_address(FormatAddress(entry.host(), port));
  node.set_metrics_address(FormatAddress(entry.host(), port + 1));
  node.set_store_group(entry.store_group());
  node.set_is_spare(entry.spare());
  node.set_zone(entry.zone());
  *node.mutable_cpus() = entry.cpus();
  if (role == Role::kCoordinator || role == Role::kWorker)
    node.set_cell(GetShardName(entry.shard()));
  if (role == Role::kMetadata) {
    node.set_etcd_client_address(FormatAddress(entry.host(), port + 2));
    node.set_etcd_peer_address(FormatAddress(entry.host(), port + 3));
  }
  if (role == Role::kWorker) {
    v1::WorkerResources resources = topology.worker_defaults();
    resources.MergeFrom(entry.resources());
    KL_RETURN_IF_ERROR(DescribeResources(resources, node));
  }
  return node;
}

absl::Status CheckUniqueness(const v1::Topology& topology) {
  std::set<std::string> names;
  std::map<std::string, std::string> names_by_address;
  for (const v1::TopologyNode& node : topology.nodes()) {
    if (!names.insert(node.name()).second) {
      return MakeTopologyError(fmt::format("two nodes are named {}", node.name()));
    }
    for (uint32_t offset = 0; offset < GetPortCount(*ParseRole(node.role())); ++offset) {
      const auto [entry, is_new] = names_by_address.emplace(
          FormatAddress(node.host(), GetFirstPort(node) + offset), node.name());
      if (!is_new) {
        return MakeTopologyError(fmt::format("nodes {} and {} both use {}; give one another port",
                                             entry->second, node.name(), entry->first));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status CheckNodeCounts(const v1::Topology& topology) {
  std::map<Role, uint32_t> counts;
  std::map<uint32_t, uint32_t> group_sizes;
  std::set<uint32_t> shards;
  for (const v1::TopologyNode& node : topology.nodes()) {
    const Role role = *ParseRole(node.role());
    if (!node.spare()) ++counts[role];
    if (role == Role::kCoordinator) shards.insert(node.shard());
    if (role == Role::kStore) group_sizes[node.store_group()] += node.spare() ? 0 : 1;
  }
  for (const Role role : {Role::kGateway, Role::kCoordinator, Role::kWorker, Role::kStore}) {
    if (counts[role] == 0) {
      return MakeTopologyError(fmt::format("the cluster needs at least one {}", GetRoleName(role)));
    }
  }
  if (counts[Role::kMetadata] != 3 && counts[Role::kMetadata] != 5) {
    return MakeTopologyError(fmt::format("the cluster has {} metadata nodes, but needs 3 or 5",
                                         counts[Role::kMetadata]));
  }
  if (!shards.contains(0)) return MakeTopologyError("shard 0 has no coordinator");
  const auto& successors = topology.store_group_successors();
  for (const auto& [group, successor] : successors) {
    if (!group_sizes.try_emplace(group, kReplicaCount).second || group == 0) {
      return MakeTopologyError(fmt::format(
          "store group {} is decommissioned; remove its stores, or give new ones the next unused "
          "number",
          group));
    }
  }
  for (uint32_t group = 0; group < group_sizes.size(); ++group) {
    if (group_sizes[group] != kReplicaCount) {
      return MakeTopologyError(fmt::format(
          "store group {} has {} stores, but needs {}{}", group, group_sizes[group], kReplicaCount,
          group > 0 && group_sizes[group] == 0
              ? ", or an entry in store_group_successors if it is decommissioned"
              : ""));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<v1::Topology> ReadTopology(const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(const std::string json, ReadFile(path, kMaxTopologyBytes));
  // The parser allocates hundreds of bytes for each object or array, of which a node has three.
  constexpr ptrdiff_t kMaxBracketCount = ptrdiff_t{4} * kMaxNodeCount;
  const ptrdiff_t bracket_count = std::ranges::count(json, '{') + std::ranges::count(json, '[');
  if (bracket_count > kMaxBracketCount) {
    return MakeError(
        ErrorCode::kLimitExceeded,
        fmt::format("{} has {} objects and arrays, but a topology has at most {} nodes",
                    QuoteText(path.string()), bracket_count, kMaxNodeCount));
  }
  v1::Topology topology;
  const auto status = google::protobuf::util::JsonStringToMessage(json, &topology);
  if (status.ok()) return topology;
  return MakeTopologyError(fmt::format("{} is not a valid Topology: {:.1000}",
                                       QuoteText(path.string()), status.message().ToString()));
}

uint32_t GetPortCount(Role role) { return role == Role::kMetadata ? 4 : 2; }

std::string NormalizeHost(const std::string& host) {
  in6_addr address{};
  if (inet_pton(AF_INET6, host.c_str(), &address) == 1 ||
      inet_pton(AF_INET6, ("::ffff:" + host).c_str(), &address) == 1) {
    return {reinterpret_cast<const char*>(&address), sizeof(address)};
  }
  return absl::AsciiStrToLower(absl::StripSuffix(host, "."));
}

std::string FormatAddress(const std::string& host, uint32_t port) {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

absl::StatusOr<std::vector<v1::NodeDescription>> DescribeNodes(const v1::Topology& topology) {
  KL_RETURN_IF_ERROR(
      CheckFormatVersion("the topology", topology.format_version(), kTopologyVersion));
  if (static_cast<uint32_t>(topology.nodes_size()) > kMaxNodeCount) {
    return MakeTopologyError(fmt::format("the topology has {} nodes, but the limit is {}",
                                         topology.nodes_size(), kMaxNodeCount));
  }
  // The path is written into systemd units without quoting.
  if (!std::regex_match(topology.data_root(), std::regex("(/[A-Za-z0-9._/-]{1,1000})?"))) {
    return MakeTopologyError(
        fmt::format("data_root {} is not an absolute path of letters, digits, '.', '_' and '-'",
                    QuoteText(topology.data_root())));
  }
  std::vector<v1::NodeDescription> nodes;
  for (const v1::TopologyNode& entry : topology.nodes()) {
    absl::StatusOr<v1::NodeDescription> node = DescribeNode(topology, entry);
    if (!node.ok()) return AddContext(node.status(), "node " + QuoteText(entry.name()));
    nodes.push_back(*std::move(node));
  }
  KL_RETURN_IF_ERROR(CheckUniqueness(topology));
  KL_RETURN_IF_ERROR(CheckNodeCounts(topology));
  return nodes;
}

absl::Status CheckReplicaHosts(const v1::Topology& topology,
                               const std::set<std::string>& exempt_names) {
  std::set<std::string> hosts;
  for (const v1::TopologyNode& node : topology.nodes()) hosts.insert(NormalizeHost(node.host()));
  if (hosts.size() == 1) return absl::OkStatus();
  std::map<std::tuple<Role, uint32_t, std::string>, std::string> replica_names;
  for (const v1::TopologyNode& node : topology.nodes()) {
    const Role role = *ParseRole(node.role());
    if (role != Role::kStore && role != Role::kMetadata) continue;
    const auto [replica, is_new] = replica_names.try_emplace(
        {role, node.store_group(), NormalizeHost(node.host())}, node.name());
    if (!is_new &&
        !(exempt_names.contains(node.name()) && exempt_names.contains(replica->second))) {
      return MakeTopologyError(
          fmt::format("{} and {} replicate the same data but share the host {}, whose failure "
                      "could then lose acknowledged writes; put each on its own host",
                      replica->second, node.name(), node.host()));
    }
  }
  return absl::OkStatus();
}

std::string GetListenAddress(const v1::TopologyNode& node) {
  const std::string default_host = IsIpAddress(node.host()) ? node.host() : "0.0.0.0";
  return FormatAddress(node.listen_host().empty() ? default_host : node.listen_host(),
                       GetFirstPort(node));
}

}  // namespace keylease::deployment
