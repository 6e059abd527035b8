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
  // The references must outlive the object. `get_state` returns this member's present state, and
  // `send_signal` signals its etcd, if that runs.
  LeadershipTransfer(Runtime& runtime, const v1::NodeConfig& config, EtcdClient& local_etcd,
                     SupervisorPeers& peers, std::function<v1::MemberState()> get_state,
                     std::function<void(int)> send_signal)
      : runtime_(runtime),
        config_(config),
        local_etcd_(local_etcd),
        peers_(peers),
        get_state_(std::move(get_state)),
        send_signal_(std::move(send_signal)) {}

  // These two run until they are cancelled.
  Task<void> MonitorLeaderLink();
  Task<void> MonitorCommits();
  Task<void> MaybeLeaveSlowDisk();
  // Whether this member leads etcd and commits nothing.
  bool AreCommitsStalled() const { return are_commits_stalled_; }
  // See MemberState.is_replication_stalled.
  bool IsReplicationStalled() const { return is_replication_stalled_; }

 private:
  // Whether this member lacks a quorum, and has learned of no commit since the last call.
  Task<bool> DetectStalledReplication();
  // Whether this member leads, has committed nothing since the last call, and still commits nothing
  // within `timeout` of a write.
  Task<bool> DetectStalledCommits(Duration timeout);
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
  const std::function<void(int)> send_signal_;
  // Until then this member leads for a takeover, even if its disk is slow.
  TimePoint cut_lead_end_time_ = TimePoint::min();
  uint64_t commit_index_ = 0;
  bool are_commits_stalled_ = false;
  bool is_replication_stalled_ = false;
  struct ObservedRecord {
    std::string content;
    TimePoint first_read_time;
  };
  // By shard, while followers are cut off from etcd's leader.
  std::map<std::string, ObservedRecord> leader_records_;
};

}  // namespace keylease::metadata
