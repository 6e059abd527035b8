// What a member that has a quorum does with the roster.
#pragma once

#include <string>
#include <vector>

#include "metadata/supervisor_peers.h"

namespace keylease::metadata {

// `stored_roster` has just been read from the local member. Not thread-safe.
class RosterUpkeep {
 public:
  // The references must outlive the object. `nodes` are all metadata nodes.
  RosterUpkeep(Runtime& runtime, const v1::NodeConfig& config,
               const std::vector<v1::NodeDescription>& nodes, EtcdClient& local_etcd,
               SupervisorPeers& peers)
      : runtime_(runtime), config_(config), nodes_(nodes), local_etcd_(local_etcd), peers_(peers) {}

  // Ends the vacancy of the old cluster, whose members a sole voter has removed. `is_forced` means
  // that an operator has started it.
  Task<absl::Status> ResetRoster(std::string stored_roster, bool is_forced);
  // Writes the history and the cluster version if they are missing, stores the names, and continues
  // a vacancy. `is_bootstrap` means that the running etcd has created the cluster.
  Task<absl::Status> FollowRoster(std::string stored_roster, bool is_bootstrap);
  // Whether the vacancy has made no progress for some seconds and keeps a healthy node out. Only
  // etcd's leader decides that. `own_state` is this member's present state.
  Task<bool> HasVacancyExpired(const v1::Roster& roster, v1::MemberState own_state);

 private:
  Runtime& runtime_;
  const v1::NodeConfig& config_;
  const std::vector<v1::NodeDescription>& nodes_;
  EtcdClient& local_etcd_;
  SupervisorPeers& peers_;
  // The node that is filling the vacancy, and when it last made progress.
  std::string joiner_name_;
  TimePoint joiner_progress_time_;
};

}  // namespace keylease::metadata
