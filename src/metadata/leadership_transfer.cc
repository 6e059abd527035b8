#include "metadata/leadership_transfer.h"

#include <algorithm>
#include <csignal>

#include "base/logging.h"
#include "metadata/leader_link.h"
#include "metadata/member_health.h"
#include "metadata/stored_shard.h"
#include "net/node.h"

namespace keylease::metadata {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kLinkPollInterval{500};
// A leading coordinator changes its leader record several times in this period.
constexpr std::chrono::seconds kLeaderRecordStallPeriod{3};
// How long ShouldLeadCutOffFollower must hold. The links of a node recover at different times.
constexpr std::chrono::seconds kCutConfirmationPeriod{2};
// Limits the transfers of the leadership if a link or a disk fails intermittently.
constexpr std::chrono::seconds kMinCutRequestInterval{20};
constexpr milliseconds kRequestTimeout{1500};
constexpr std::chrono::seconds kCommitPollInterval{1};
// It doubles with each pause in one period, in case an entry is only large for every link.
constexpr std::chrono::seconds kCommitTimeout{3};
constexpr int kMaxCommitTimeoutDoublings = 5;
constexpr std::chrono::minutes kPauseCountPeriod{5};
// Twice the longest election timeout.
constexpr std::chrono::seconds kPauseDuration{2};

}  // namespace

// The leader cannot decide this, because on its link even the peers' states may time out.
Task<void> LeadershipTransfer::MonitorLeaderLink() {
  // The earliest time of a request for a follower that is cut off.
  TimePoint cut_request_time;
  for (;; co_await runtime_.Sleep(kLinkPollInterval)) {
    if (!get_state_().running()) continue;
    bool is_follower_cut_off = false;
    const MemberStates peer_states = co_await peers_.FetchStates();
    const v1::MemberState state = get_state_();
    for (const std::string& leader_name : state.members().names()) {
      if (leader_name == state.name()) continue;
      // Whether the followers that `predicate` selects are a majority together with this member.
      const auto has_majority = [&](const auto& predicate) {
        return std::ranges::count_if(peer_states, [&](const v1::MemberState& peer) {
                 return peer.name() != leader_name && predicate(state, peer, leader_name);
               }) >= state.members().names_size() / 2;
      };
      if (has_majority(ShouldRequestLeadership)) {
        co_await RequestLeadership(leader_name, peer_states, "distant_leader_replaced");
      } else if (!state.is_leader() && has_majority(ShouldLeadCutOffFollower)) {
        is_follower_cut_off = true;
        // This member may be a worse leader, so only a takeover justifies the transfer.
        const bool needs_takeover = co_await HasStalledLeaderRecord();
        if (!needs_takeover || runtime_.GetTime() < cut_request_time) continue;
        cut_lead_end_time_ = runtime_.GetTime() + kMinCutRequestInterval;
        if (co_await RequestLeadership(leader_name, peer_states, "cut_off_leader_replaced")) {
          cut_request_time = runtime_.GetTime() + kMinCutRequestInterval;
        }
      }
    }
    if (!is_follower_cut_off) {
      leader_records_.clear();
      cut_request_time = std::max(cut_request_time, runtime_.GetTime() + kCutConfirmationPeriod);
    }
  }
}

// Heartbeats and reads need only small packets, so a leader that loses its large ones keeps the
// lead. etcd transfers that only to a follower with every entry. A pause causes an election
// instead, and unlike a stop it keeps the member's vote.
Task<void> LeadershipTransfer::MonitorCommits() {
  int pause_count = 0;
  for (TimePoint pause_time;; co_await runtime_.Sleep(kCommitPollInterval)) {
    is_replication_stalled_ = co_await DetectStalledReplication();
    if (runtime_.GetTime() - pause_time > kPauseCountPeriod) pause_count = 0;
    are_commits_stalled_ = co_await DetectStalledCommits(kCommitTimeout * (1 << pause_count));
    if (!are_commits_stalled_) continue;
    // The calls to a peer may fail for the same reason as the commits.
    const auto unable_count =
        std::ranges::count_if(co_await peers_.FetchStates(), [](const auto& peer) {
          return !peer.running() ||
                 std::chrono::microseconds(peer.disk_latency_us()) >= kMaxLeaderDiskLatency;
        });
    if (unable_count >= peers_.GetNames().names_size() / 2) continue;
    LogEvent(LogLevel::kWarning, "stalled_leader_paused");
    send_signal_(SIGSTOP);
    co_await runtime_.Sleep(kPauseDuration);
    send_signal_(SIGCONT);
    pause_count = std::min(pause_count + 1, kMaxCommitTimeoutDoublings);
    pause_time = runtime_.GetTime();
  }
}

Task<bool> LeadershipTransfer::DetectStalledReplication() {
  const v1::MemberState state = get_state_();
  if (!state.running() || state.has_quorum()) co_return false;
  const absl::StatusOr<etcd::StatusResponse> status = co_await local_etcd_.GetStatus();
  co_return status.ok() && status->leader() != status->header().member_id() &&
      std::exchange(commit_index_, status->commit_index()) == status->commit_index();
}

Task<bool> LeadershipTransfer::DetectStalledCommits(Duration timeout) {
  if (!get_state_().is_leader()) co_return false;
  const auto is_stalled = [this](const absl::StatusOr<etcd::StatusResponse>& status) {
    return status.ok() && status->leader() == status->header().member_id() &&
           std::exchange(commit_index_, status->commit_index()) == status->commit_index();
  };
  if (!is_stalled(co_await local_etcd_.GetStatus())) co_return false;
  etcd::TxnRequest request;
  request.add_success()->mutable_request_delete_range()->set_key(kCommitProbeKey);
  const TimePoint deadline = runtime_.GetTime() + timeout;
  // etcd has a timeout of its own.
  while (runtime_.GetTime() < deadline) {
    const auto response = co_await local_etcd_.RunTransaction(request, kCommitTimeout);
    if (!IsRetryable(response.status()) || !is_stalled(co_await local_etcd_.GetStatus()))
      co_return false;
    co_await runtime_.Sleep(kLinkPollInterval);
  }
  co_return true;
}

Task<bool> LeadershipTransfer::HasStalledLeaderRecord() {
  std::set<std::string> shards = ListShardNames(config_);
  shards.insert(kMainShard);
  for (const std::string& shard : shards) {
    const TimePoint start_time = runtime_.GetTime();
    const absl::StatusOr<std::string> content =
        co_await local_etcd_.ReadValue(GetShardPrefix(shard) + kLeaderKey, kRequestTimeout);
    if (!content.ok()) {
      leader_records_.clear();
      co_return false;
    }
    const auto known = leader_records_.find(shard);
    if (known == leader_records_.end() || known->second.content != *content) {
      leader_records_[shard] = {*content, runtime_.GetTime()};
    } else if (start_time - known->second.first_read_time >= kLeaderRecordStallPeriod) {
      co_return true;
    }
  }
  co_return false;
}

Task<bool> LeadershipTransfer::RequestLeadership(const std::string& leader_name,
                                                 const MemberStates& peer_states,
                                                 std::string_view event) {
  EtcdClient* const leader = peers_.FindMember(leader_name);
  const absl::StatusOr<etcd::StatusResponse> local = co_await local_etcd_.GetStatus();
  if (leader == nullptr || !local.ok() || local->leader() == 0 ||
      local->leader() == local->header().member_id() ||
      std::ranges::any_of(peer_states, [&](const v1::MemberState& peer) {
        return peer.name() != leader_name && peer.member_id() == local->leader();
      })) {
    co_return false;
  }
  const absl::Status status = co_await leader->TransferLeadership(local->header().member_id());
  LogEvent(LogLevel::kWarning, event, {{"peer", leader_name}, {"error", status}});
  co_return true;
}

Task<void> LeadershipTransfer::MaybeLeaveSlowDisk() {
  const v1::MemberState state = get_state_();
  const std::chrono::microseconds latency(state.disk_latency_us());
  if (!state.is_leader() || latency < kMaxLeaderDiskLatency ||
      runtime_.GetTime() < cut_lead_end_time_) {
    co_return;
  }
  for (const v1::MemberState& peer : co_await peers_.FetchStates()) {
    if (!peer.has_quorum() || peer.integrity() != v1::MemberState::INTACT ||
        std::chrono::microseconds(peer.disk_latency_us()) * kSlowDiskFactor > latency) {
      continue;
    }
    const absl::Status status = co_await local_etcd_.TransferLeadership(peer.member_id());
    co_return LogEvent(LogLevel::kWarning, "slow_leader_replaced",
                       {{"peer", peer.name()}, {"error", status}});
  }
}

}  // namespace keylease::metadata
