// Moves etcd's leadership away from a member whose disk or link is much worse than the others'.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "metadata/supervisor_peers.h"

namespace keylease::metadata {

// Each supervisor has one. Not thread-safe.
class LeadershipTransfer {
 public:
  // The references must outlive the object. `get_state` returns this member's present state.
  LeadershipTransfer(Runtime& runtime, const v1::NodeConfig& config, EtcdClient& local_etcd,
                     SupervisorPeers& peers, std::function<v1::MemberState()> get_state)
      : runtime_(runtime),
        config_(config),
        local_etcd_(local_etcd),
        peers_(peers),
        get_state_(std::move(get_state)) {}

  // Runs until it is cancelled.
  Task<void> MonitorLeaderLink();
  Task<void> MaybeLeaveSlowDisk();

 private:
  // Whether successive calls have read the same leader record of a shard for several seconds.
  Task<bool> HasStalledLeaderRecord();
  // Returns whether it has sent a request, which it does only if `leader_name` leads etcd.
  Task<bool> RequestLeadership(const std::string& leader_name, const MemberStates& peer_states,
                               std::string_view event);

  Runtime& runtime_;
  const v1::NodeConfig& config_;
  EtcdClient& local_etcd_;
  SupervisorPeers& peers_;
  const std::function<v1::MemberState()> get_state_;
  struct ObservedRecord {
    std::string content;
    TimePoint first_read_time;
  };
  // By shard, while followers are cut off from etcd's leader.
  std::map<std::string, ObservedRecord> leader_records_;
};

}  // namespace keylease::metadata
