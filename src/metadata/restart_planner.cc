#include "metadata/restart_planner.h"

#include <fmt/format.h>

#include "absl/algorithm/container.h"
#include "base/history.h"
#include "base/logging.h"
#include "metadata/etcd_directory.h"
#include "metadata/member_history.h"
#include "metadata/restart_plan.h"
#include "metadata/write_ahead_log.h"
#include "migration/log_comparison.h"
#include "runtime/combinators.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::milliseconds kRequestTimeout{1500};
constexpr std::chrono::seconds kMinCopyInterval{2};
constexpr size_t kStopTokenBytes = 16;
// A log whose file system reports damage for this long counts as corrupt.
constexpr std::chrono::seconds kUnreadableLogTimeout{30};

std::vector<std::string> GetStopTokens(const MemberStates& members) {
  std::vector<std::string> tokens;
  for (const v1::MemberState& member : members) {
    if (!member.stop_token().empty()) tokens.push_back(member.stop_token());
  }
  return tokens;
}

}  // namespace

bool IsPlanFor(const v1::RestartPlan& plan, const v1::MemberState& member) {
  const auto match = plan.stop_tokens().find(member.name());
  return match != plan.stop_tokens().end() && match->second == member.stop_token();
}

Task<absl::StatusOr<v1::LogSummary>> RestartPlanner::ReadLog() {
  return disk_.RunRead(
      std::bind_front(ReadOwnLogSummary, GetEtcdDirectory(config_), state_.name()));
}

Task<absl::StatusOr<v1::LogEntries>> RestartPlanner::ReadEntries(
    v1::ReadLogEntriesRequest request) {
  return disk_.RunRead(
      std::bind_front(ReadLogEntries, GetEtcdDirectory(config_), std::move(request)));
}

Task<RestartPlanner::Logs> RestartPlanner::ReadLogs(bool is_disk_damaged) {
  auto read_logs = [directory = GetEtcdDirectory(config_), name = state_.name(), is_disk_damaged,
                    names_error = peers_.GetNamesError(), history = damage_history_,
                    runtime = &runtime_]() -> absl::StatusOr<Logs> {
    const TimePoint start_time = runtime->GetTime();
    Logs logs(names_error.ok() ? ReadOwnLogSummary(directory, name) : names_error,
              absl::NotFoundError("a voter retains no log"));
    auto& [log, retained_log] = logs;
    if (is_disk_damaged) log = absl::DataLossError("the database is damaged");
    if (names_error.ok() && (!log.ok() || !IsVoterLog(*log))) {
      retained_log = ReadOwnLogSummary(GetRetainedDirectory(directory), name);
    }
    std::vector<absl::Status> errors = {log.status(), retained_log.status()};
    std::erase_if(errors, [](const auto& status) { return status.ok() || IsLogLost(status); });
    const bool is_damaged = !errors.empty() && absl::c_all_of(errors, IsFileSystemDamage);
    // One read proves nothing, however long it takes.
    history->has_lasted = is_damaged && history->start_time &&
                          runtime->GetTime() - *history->start_time >= kUnreadableLogTimeout;
    history->start_time =
        is_damaged ? std::optional(history->start_time.value_or(start_time)) : std::nullopt;
    return logs;
  };
  absl::StatusOr<Logs> logs = co_await disk_.RunSeparateRead(std::move(read_logs), abandoned_read_);
  co_return logs.ok() ? *std::move(logs) : Logs(logs.status(), logs.status());
}

Task<absl::Status> RestartPlanner::PublishLog(bool is_disk_damaged) {
  Logs logs = co_await ReadLogs(is_disk_damaged);
  auto& [log, retained_log] = logs;
  if (log.ok() && peers_.GetEtcdClusterId() == 0) {
    // The log would seem to be of another history.
    log = MakeWaitingStatus("cannot read the cluster identifier of the log");
  }
  absl::Status read_error;
  for (const absl::Status& status : {log.status(), retained_log.status()}) {
    if (!IsLogLost(status)) read_error.Update(status);
  }
  log_error_ = absl::OkStatus();
  is_log_unreadable_ = !read_error.ok();
  if (is_log_unreadable_ && !is_log_superseded_) {
    if (!damage_history_->has_lasted) {
      WithdrawLog();
      log_error_ = AddContext(
          read_error, IsFileSystemDamage(read_error)
                          ? fmt::format("remove the cause, or the log counts as corrupt after {} s",
                                        kUnreadableLogTimeout.count())
                          : "the log may be intact, so this node counts as down");
      co_return log_error_;
    }
    was_log_abandoned_ = true;
  }
  if (!log.ok() && !absl::IsNotFound(log.status()) && state_.stop_token().empty()) {
    LogEvent(LogLevel::kError, "etcd_log_unusable", {{"error", log.status()}});
  }
  const auto is_published = [](const absl::StatusOr<v1::LogSummary>& summary,
                               const v1::LogSummary& published_summary) {
    return (summary.ok() ? summary->SerializeAsString() : "") ==
           published_summary.SerializeAsString();
  };
  if (!state_.stop_token().empty() && is_published(log, state_.log()) &&
      is_published(retained_log, state_.retained_log())) {
    co_return absl::OkStatus();
  }
  WithdrawLog();
  state_.set_stop_token(runtime_.GenerateRandomBytes(kStopTokenBytes));
  if (log.ok()) *state_.mutable_log() = *std::move(log);
  if (retained_log.ok()) *state_.mutable_retained_log() = *std::move(retained_log);
  co_return absl::OkStatus();
}

Task<void> RestartPlanner::SupersedeLog(MemberStates peer_states) {
  if (is_log_superseded_) co_return;
  // There are none if this node has failed to store their names.
  if (peer_states.empty()) peer_states = co_await peers_.FetchStates();
  // A restart also relies on this node for the latest names.
  std::erase_if(peer_states, [this](const v1::MemberState& peer) {
    return peer.members().epoch() > peers_.GetNames().epoch();
  });
  // A sole voter would commit on one disk, but it refuses a transaction of two operations.
  etcd::TxnRequest request;
  request.add_success()->mutable_request_delete_range()->set_key(kCommitProbeKey);
  request.add_success()->mutable_request_delete_range()->set_key(kCommitProbeKey);
  const std::vector<EtcdClient*> members = peers_.SelectMembers(peer_states, HasQuorum);
  for (EtcdClient* member : members) {
    // A read ends with an election, whereas a transaction that was sent before it times out.
    if (!(co_await member->ReadRevision(kRequestTimeout)).ok()) continue;
    is_log_superseded_ = (co_await member->RunTransaction(request, kRequestTimeout)).ok();
    if (is_log_superseded_) co_return LogEvent(LogLevel::kInfo, "etcd_log_superseded");
  }
}

void RestartPlanner::ClearLogFindings() {
  log_error_ = absl::OkStatus();
  is_log_unreadable_ = false;
  is_log_superseded_ = false;
  was_log_abandoned_ = false;
  damage_history_ = std::make_shared<DamageHistory>();
}

void RestartPlanner::WithdrawLog() {
  state_.clear_stop_token();
  state_.clear_log();
  state_.clear_retained_log();
}

Task<void> RestartPlanner::CopyLogsOfFailingPeers(const MemberStates& peer_states) {
  for (const v1::MemberState& peer_state : peer_states) {
    uint32_t& handled_count = handled_failure_counts_[peer_state.name()];
    const uint32_t count = peer_state.failed_start_count();
    if (std::exchange(handled_count, count) == count || !IsFailingToStart(peer_state)) continue;
    co_await CopyLog(peer_state);
  }
}

Task<void> RestartPlanner::CopyLog(const v1::MemberState& peer_state) {
  const absl::Status status = co_await CopyEntries(peer_state);
  if (status.ok()) co_return;
  LogEvent(LogLevel::kWarning, "etcd_log_not_copied",
           {{"peer", peer_state.name()}, {"error", status}});
}

Task<absl::Status> RestartPlanner::CopyEntries(const v1::MemberState& peer_state) {
  if (!IsSameHistory(peer_state.history(), peers_.GetHistory().value_or(v1::History())))
    co_return absl::OkStatus();
  KL_CO_RETURN_IF_ERROR(disk_.GetStatus());
  KL_CO_ASSIGN_OR_RETURN(const v1::LogSummary log, co_await ReadLog());
  v1::ReadLogEntriesRequest request;
  request.set_after_index(log.commit_index());
  request.set_last_index(UINT64_MAX);
  KL_CO_ASSIGN_OR_RETURN(v1::LogEntries entries,
                         co_await peers_.FetchLogEntries(peer_state.name(), request));
  WithdrawLog();
  KL_CO_ASSIGN_OR_RETURN(const bool is_changed,
                         co_await disk_.RunWrite(std::bind_front(
                             AppendLogEntries, GetEtcdDirectory(config_), std::move(entries))));
  if (is_changed) LogEvent(LogLevel::kWarning, "etcd_log_copied", {{"peer", peer_state.name()}});
  co_return absl::OkStatus();
}

Task<absl::StatusOr<v1::RestartPlan>> RestartPlanner::ChoosePlan(MemberStates peer_states,
                                                                 v1::MemberState own_state) {
  if (peer_states.size() < peers_.GetRequiredCount()) {
    co_return MakeWaitingStatus(fmt::format(
        "waiting for {} metadata nodes: a restarted node cannot exclude that its disk is old; {}",
        peers_.GetCount() == peers_.GetRequiredCount() ? "the other two"
                                                       : "three of the other four",
        kReplacementAdvice));
  }
  // An absent member may be in any state, so one whose disk gives no log can count as absent.
  const auto is_unusable = [](const v1::MemberState& peer) {
    return peer.stop_token().empty() && !peer.disk_error().empty();
  };
  if (peer_states.size() - absl::c_count_if(peer_states, is_unusable) >=
      peers_.GetRequiredCount()) {
    std::erase_if(peer_states, is_unusable);
  }
  const std::vector<std::string> tokens = GetStopTokens(peer_states);
  const bool are_peers_stopped = tokens.size() == peer_states.size();
  if (are_peers_stopped) {
    KL_CO_RETURN_IF_ERROR(co_await peers_.ConfirmOwnAddress(peer_states.front().name()));
  }
  const std::string names = peers_.GetNames().SerializeAsString();
  if (!are_peers_stopped || tokens != GetStopTokens(co_await peers_.FetchStatesAndNames()) ||
      names != peers_.GetNames().SerializeAsString()) {
    co_return MakeWaitingStatus("waiting for the other metadata nodes to reach a quorum or stop");
  }
  const int absent_count = static_cast<int>(peers_.GetCount() - peer_states.size());
  MemberStates states = std::move(peer_states);
  states.push_back(std::move(own_state));
  KL_CO_ASSIGN_OR_RETURN(states,
                         RemoveLogsOfOtherHistories(std::move(states), config_.cluster_id()));
  KL_CO_RETURN_IF_ERROR(co_await CheckLogsWithoutHistory(states));
  const absl::StatusOr<v1::RestartPlan> plan = PlanRestart(states, absent_count);
  if (plan.ok() && !IsPlanFor(*plan, states.back())) {
    co_return MakeWaitingStatus("waiting for the members with more recent logs to start");
  }
  if (absl::IsUnavailable(plan.status()) && states.back().has_log() &&
      runtime_.GetTime() >= next_copy_time_) {
    const v1::MemberState newest = RankByLog(states).front();
    if (GetRecency(states.back()) < GetRecency(newest)) {
      co_await CopyLog(newest);
      next_copy_time_ = runtime_.GetTime() + kMinCopyInterval;
    }
  }
  co_return plan;
}

Task<absl::Status> RestartPlanner::ConfirmOmissions(const v1::RestartPlan& plan) {
  if (plan.omitted_tokens().empty()) co_return absl::OkStatus();
  const std::vector<std::string> tokens = GetStopTokens(co_await peers_.FetchStatesWithRelay());
  for (const auto& [name, token] : plan.omitted_tokens()) {
    if (!absl::c_linear_search(tokens, token)) {
      co_return MakeWaitingStatus("the state of " + name + " has changed since the plan");
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> RestartPlanner::CheckLogsWithoutHistory(const MemberStates& states) {
  const auto has_history = [](const v1::MemberState& state) {
    return state.has_log() && state.members().has_history();
  };
  if (absl::c_any_of(states, has_history)) co_return absl::OkStatus();
  const std::vector<std::string> tokens = GetStopTokens(states);
  if (tokens == compared_stop_tokens_) co_return comparison_status_;
  const auto foreign_name = co_await migration::FindForeignLog(
      RankByLog(states), kSoleVoterTermIncrement,
      [this](std::string name, v1::ReadLogEntriesRequest request) {
        return name == state_.name() ? ReadEntries(std::move(request))
                                     : peers_.FetchLogEntries(std::move(name), std::move(request));
      });
  absl::Status status = foreign_name.status();
  if (!status.ok() && !HasErrorCode(status, ErrorCode::kFailedPrecondition)) co_return status;
  if (status.ok() && foreign_name->has_value()) {
    if (**foreign_name == state_.name()) {
      WithdrawLog();
      KL_CO_RETURN_IF_ERROR(co_await peers_.SetDataAside());
    }
    status = MakeWaitingStatus("waiting for " + **foreign_name + " to set its log aside");
  }
  compared_stop_tokens_ = tokens;
  comparison_status_ = status;
  co_return status;
}

}  // namespace keylease::metadata
