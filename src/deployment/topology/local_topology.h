// The topology of a cluster that runs on this machine.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/topology.pb.h"

namespace keylease::deployment {

// An unset field keeps the value of an existing cluster, and is the default for a new one.
// Nodes are named ROLE-INDEX, from 0. Store group g is store-3g to store-(3g+2).
struct LocalClusterOptions {
  std::optional<uint32_t> worker_count;       // The default is 4.
  std::optional<uint32_t> gateway_count;      // The default is 2.
  std::optional<uint32_t> coordinator_count;  // The default is 2.
  std::optional<uint32_t> store_group_count;  // The default is 1. It can only grow.
  // 3, the default, or 5. It cannot change.
  std::optional<uint32_t> metadata_count;
  // The default is 1. It can only grow. Shard s above 0 has shard-s-coordinator-0 and -1.
  std::optional<uint32_t> shard_count;
  // Adds spare-store-g to each group g that has no spare.
  bool has_spare_stores = false;
  // Adds spare-metadata-0, unless it exists.
  bool has_spare_metadata = false;
  // By default the workers share 40% of the memory, with at most 12 GB each.
  std::optional<uint64_t> key_budget_bytes;
  // The default is a third of the key budget.
  std::optional<uint64_t> workspace_budget_bytes;
  // By default the workers share the CPUs, with at least one thread each.
  std::optional<uint32_t> worker_thread_count;
  // Merged into the cluster's settings: policy, tuning, allow_insecure_parameters and so on.
  v1::ClusterSettings settings;
  // Each worker in turn is confined to the next `worker_thread_count` of these, wrapping around.
  std::vector<uint32_t> worker_cpus;
  // The nodes of all other roles, etcd included, share these.
  std::vector<uint32_t> service_cpus;
};

// Returns `topology`, which is empty for a new cluster, with `options` applied. New nodes get free
// ports below the ephemeral range, on a loopback address that is random for each cluster, so that
// neither outgoing connections nor other clusters take the ports of a stopped node.
absl::StatusOr<v1::Topology> ApplyLocalOptions(v1::Topology topology,
                                               const LocalClusterOptions& options);

}  // namespace keylease::deployment
