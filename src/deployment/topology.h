// Validation of a topology and derivation of each node's description from it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/node.pb.h"
#include "keylease/v1/topology.pb.h"
#include "net/identity.h"

namespace keylease::deployment {

// The cell of every coordinator and worker.
inline constexpr char kCellName[] = "main";
// The number of metadata nodes, and of stores in a group.
inline constexpr uint32_t kReplicaCount = 3;
inline constexpr uint32_t kMaxNodeCount = 4000;

// The number of consecutive ports that a node of `role` uses.
uint32_t GetPortCount(Role role);

// Returns "host:port", with brackets around an IPv6 address.
std::string FormatAddress(const std::string& host, uint32_t port);

// Checks names, roles, ports, budgets and replica counts. Returns one description per node, in
// the order of the topology.
absl::StatusOr<std::vector<v1::NodeDescription>> DescribeNodes(const v1::Topology& topology);

// Returns the address that `node` binds, given its entry in the topology.
std::string GetListenAddress(const v1::TopologyNode& node);

}  // namespace keylease::deployment
