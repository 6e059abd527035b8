// How stopped members publish their logs, and agree on a restart.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/supervisor_peers.h"

namespace keylease::metadata {

// Whether `member` is to start under `plan`, with the log that it publishes.
bool IsPlanFor(const v1::RestartPlan& plan, const v1::MemberState& member);

// Supervisors only read each other's state. Two reads with the same stop tokens prove that those
// members were stopped at once. If the etcd with the most recent log keeps failing to start, the
// others copy the end of that log, so that they can restart without it. They do the same while one
// of five members is absent. Not thread-safe.
class RestartPlanner {
 public:
  // The references must outlive the object. It sets `stop_token` and the logs of `state`.
  RestartPlanner(Runtime& runtime, const v1::NodeConfig& config, DiskProbe& disk,
                 SupervisorPeers& peers, v1::MemberState& state)
      : runtime_(runtime), config_(config), disk_(disk), peers_(peers), state_(state) {}

  Task<absl::StatusOr<v1::LogSummary>> ReadLog();
  Task<absl::StatusOr<v1::LogEntries>> ReadEntries(v1::ReadLogEntriesRequest request);

  // The remaining methods require a stopped etcd.
  // Reads the log and, if it differs from the published one, publishes it with a new stop token.
  // An unreadable log may be the last one with a confirmed write, so its node gets no stop token,
  // like one that is down. That ends if the log is superseded, or if its reads have reported damage
  // for 30 s, which makes this the one corrupt disk that the guarantees allow.
  Task<absl::Status> PublishLog(bool is_disk_damaged);
  // Whether no log is published, or an unreadable one may have become readable.
  bool ShouldReadLog() const { return state_.stop_token().empty() || is_log_unreadable_; }
  void WithdrawLog();
  // Tries to commit an entry through a peer that has a quorum. This member cannot acknowledge it,
  // so the commit proves that its log is superseded until its etcd starts.
  Task<void> SupersedeLog(MemberStates peer_states);
  // For a start of etcd, which has read or erased the log.
  void ClearLogFindings();
  // Whether a restart may have omitted the log without proof that it is superseded.
  bool WasLogAbandoned() const { return was_log_abandoned_; }
  // Why the last PublishLog could publish nothing, if so.
  const absl::Status& GetLogError() const { return log_error_; }
  Task<void> CopyLogsOfFailingPeers(const MemberStates& peer_states);
  // `own_state` is the present one, with a published log. Returns a plan that starts this member,
  // or why it waits.
  Task<absl::StatusOr<v1::RestartPlan>> ChoosePlan(MemberStates peer_states,
                                                   v1::MemberState own_state);
  // Fails unless the members that `plan` omits still have their tokens. Call it after WithdrawLog,
  // so that they can choose no other plan afterwards.
  Task<absl::Status> ConfirmOmissions(const v1::RestartPlan& plan);

 private:
  // Only the thread of the one read in progress writes it, also after the read has been abandoned.
  struct DamageHistory {
    // Of the first of the consecutive reads that have reported damage.
    std::optional<TimePoint> start_time;
    std::atomic<bool> has_lasted = false;
  };
  // The current log and the retained one.
  using Logs = std::pair<absl::StatusOr<v1::LogSummary>, absl::StatusOr<v1::LogSummary>>;

  Task<Logs> ReadLogs(bool is_disk_damaged);
  // Makes this member's log as recent as the peer's, and logs the outcome.
  Task<void> CopyLog(const v1::MemberState& peer_state);
  Task<absl::Status> CopyEntries(const v1::MemberState& peer_state);
  // Fails while a log of an earlier release may be of another history, and sets it aside if it is
  // this member's (migration/log_comparison.h).
  Task<absl::Status> CheckLogsWithoutHistory(const MemberStates& states);

  Runtime& runtime_;
  const v1::NodeConfig& config_;
  DiskProbe& disk_;
  SupervisorPeers& peers_;
  v1::MemberState& state_;
  absl::Status log_error_;
  bool is_log_unreadable_ = false;
  // A majority without this member has every write that its log may have confirmed.
  bool is_log_superseded_ = false;
  bool was_log_abandoned_ = false;
  std::shared_ptr<DamageHistory> damage_history_ = std::make_shared<DamageHistory>();
  DiskProbe::CallHandle abandoned_read_;
  // By peer, its `failed_start_count` when this node last considered copying its entries.
  std::map<std::string, uint32_t> handled_failure_counts_;
  // Limits the copies of the most recent log, which can fail permanently.
  TimePoint next_copy_time_ = TimePoint::min();
  // The last result of CheckLogsWithoutHistory, and the logs for which it holds.
  std::vector<std::string> compared_stop_tokens_;
  absl::Status comparison_status_;
};

}  // namespace keylease::metadata
