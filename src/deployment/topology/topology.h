// Validation of a topology and derivation of each node's description from it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/node.pb.h"
#include "keylease/v1/topology.pb.h"
#include "net/identity.h"

namespace keylease::deployment {

// The number of stores in a group.
inline constexpr uint32_t kReplicaCount = 3;
inline constexpr uint32_t kMaxNodeCount = 4000;
inline constexpr size_t kMaxTopologyBytes = size_t{4} << 20;

// Fails with LIMIT_EXCEEDED, before parsing, if the file is larger than any valid topology.
absl::StatusOr<v1::Topology> ReadTopology(const std::filesystem::path& path);

// The number of consecutive ports that a node of `role` uses.
uint32_t GetPortCount(Role role);

// Returns equal strings for the spellings of one host name or IP address.
std::string NormalizeHost(const std::string& host);

// Returns "host:port", with brackets around an IPv6 address.
std::string FormatAddress(const std::string& host, uint32_t port);

// Checks names, roles, ports, budgets and replica counts. Returns one description per node, in
// the order of the topology.
absl::StatusOr<std::vector<v1::NodeDescription>> DescribeNodes(const v1::Topology& topology);

// Fails if `topology` has several hosts and two metadata nodes, or two stores of a group, share
// one. The nodes in `exempt_names` already hold data, so they cannot be moved.
absl::Status CheckReplicaHosts(const v1::Topology& topology,
                               const std::set<std::string>& exempt_names);

// Returns the address that `node` binds, given its entry in the topology.
std::string GetListenAddress(const v1::TopologyNode& node);

}  // namespace keylease::deployment
