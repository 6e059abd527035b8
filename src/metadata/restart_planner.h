// How stopped members publish their logs, and agree on a restart.
#pragma once

#include <map>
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
  Task<absl::Status> PublishLog(bool is_disk_damaged);
  void WithdrawLog();
  // For a start of etcd, which has read or erased the log.
  void ClearLogError();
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
  // Fails unless each read gave a log or proved its loss. A log that is only unreadable may be the
  // last one with a confirmed write, so its node gets no stop token, like one that is down.
  absl::Status CheckLogsAreKnown(const std::vector<absl::Status>& read_statuses);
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
  // Since when every read of the log for a restart has reported a damaged file system.
  std::optional<TimePoint> log_error_start_time_;
  // By peer, its `failed_start_count` when this node last considered copying its entries.
  std::map<std::string, uint32_t> handled_failure_counts_;
  // Limits the copies of the most recent log, which can fail permanently.
  TimePoint next_copy_time_ = TimePoint::min();
  // The last result of CheckLogsWithoutHistory, and the logs for which it holds.
  std::vector<std::string> compared_stop_tokens_;
  absl::Status comparison_status_;
};

}  // namespace keylease::metadata
