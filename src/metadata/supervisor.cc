#include "metadata/supervisor.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "absl/algorithm/container.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "metadata/etcd_maintenance.h"
#include "metadata/restart_plan.h"
#include "metadata/write_ahead_log.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "runtime/interruptible_sleep.h"

namespace keylease::metadata {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kServingPollInterval{200};
constexpr milliseconds kRecoveringPollInterval{50};
constexpr milliseconds kRequestTimeout{1500};
// How long a member runs without a quorum before it stops. It doubles with each such stop, in case
// a start or a snapshot transfer is only slow.
constexpr std::chrono::seconds kStallTimeout{12};
constexpr int kMaxStallDoublings = 5;
// A log on which etcd exits this many times in a row counts as a damaged disk.
constexpr int kMaxCrashCount = 3;
// A check reads the whole database, so a large one is checked less often.
constexpr std::chrono::seconds kMinCheckInterval{5};
constexpr int kCheckIntervalPerDuration = 50;
constexpr std::chrono::seconds kMaxCheckInterval{60};
constexpr size_t kStopTokenBytes = 16;
constexpr size_t kRecoveryMarkerBytes = 16;

absl::Status MakeWaitingStatus(std::string_view reason) {
  return MakeError(ErrorCode::kUnavailable, reason);
}

bool HasQuorum(const v1::MemberState& member) { return member.has_quorum(); }

bool IsIntactLeader(const v1::MemberState& member) {
  return member.has_quorum() && member.is_leader() && member.integrity() == v1::MemberState::INTACT;
}

std::vector<std::string> ListCellNames(const v1::NodeConfig& config) {
  std::set<std::string> names;
  for (const v1::NodeDescription& peer : GetPeers(config, Role::kCoordinator)) {
    names.insert(peer.cell());
  }
  return {names.begin(), names.end()};
}

bool IsPlanFor(const v1::RestartPlan& plan, const v1::MemberState& member) {
  const auto match = plan.stop_tokens().find(member.name());
  return match != plan.stop_tokens().end() && match->second == member.stop_token();
}

std::vector<std::string> GetStopTokens(const std::vector<v1::MemberState>& members) {
  std::vector<std::string> tokens;
  for (const v1::MemberState& member : members) {
    if (!member.stop_token().empty()) tokens.push_back(member.stop_token());
  }
  return tokens;
}

// A sole voter accepts this transaction, because it has one operation.
absl::Status ReplaceRecoveryMarker(const EtcdClient& member) {
  etcd::TxnRequest request;
  etcd::PutRequest& put = *request.add_success()->mutable_request_put();
  put.set_key(kRecoveryMarkerKey);
  put.set_value(GenerateRandomBytes(kRecoveryMarkerBytes));
  return member.RunTransaction(request, kRequestTimeout).status();
}

}  // namespace

Supervisor::Supervisor(v1::NodeConfig config, const TlsContext& tls)
    : config_(std::move(config)),
      members_(GetPeers(config_, Role::kMetadata)),
      local_etcd_(tls.CreateChannel(GetEtcdEndpoint(config_.node()))) {
  state_.set_name(config_.node().name());
  for (const v1::NodeDescription& member : members_) {
    if (member.name() == state_.name()) continue;
    peers_.push_back({member, v1::Supervisor::NewStub(tls.CreateChannel(GetEndpoint(member))),
                      EtcdClient(tls.CreateChannel(GetEtcdEndpoint(member)))});
  }
}

void Supervisor::Start() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) { Run(stop_token); });
}

v1::MemberState Supervisor::GetState(bool read_log) const {
  std::unique_lock lock(mutex_);
  v1::MemberState state = state_;
  lock.unlock();
  if (read_log && state.stop_token().empty() && !is_disk_damaged_) {
    auto log = ReadLogSummary(GetEtcdDirectory(config_));
    if (log.ok()) *state.mutable_log() = *std::move(log);
  }
  return state;
}

void Supervisor::FillStatus(v1::NodeStatus& status) const {
  const std::lock_guard lock(mutex_);
  status.set_serving(status_.ok());
  status.set_cpu_seconds(status.cpu_seconds() + etcd_cpu_seconds_);
  status.set_leader(state_.has_quorum() && state_.is_leader());
  status.set_detail(std::string(status_.message()));
}

void Supervisor::PermitBootstrap() {
  const std::lock_guard lock(mutex_);
  state_.set_bootstrap_permitted(!state_.running());
}

absl::Status Supervisor::RequestForcedRecovery() {
  if (HasQuorum(GetState(false)) || absl::c_any_of(FetchPeerStates(), HasQuorum)) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the metadata cluster has a quorum and needs no recovery");
  }
  KL_ASSIGN_OR_RETURN(const v1::LogSummary log, ReadLogSummary(GetEtcdDirectory(config_)));
  if (!absl::c_linear_search(log.voter_ids(), log.member_id())) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("the log of {} is not that of a voter", config_.node().name()));
  }
  forced_recovery_requested_ = true;
  return absl::OkStatus();
}

void Supervisor::Run(const std::stop_token& stop_token) {
  for (milliseconds delay{}; SleepUnlessStopped(delay, stop_token);) {
    absl::Status status;
    if (forced_recovery_requested_.exchange(false)) {
      StopEtcd("an operator forced a recovery");
      status = StartEtcd(EtcdStartMode::kSoleVoter, members_);
    } else {
      status = run_ ? SuperviseRunningMember() : SuperviseStoppedMember();
    }
    const std::lock_guard lock(mutex_);
    if (status.ok() && !state_.has_quorum()) status = MakeWaitingStatus("etcd is starting");
    if (status != status_) {
      LogEvent(LogLevel::kInfo, status.ok() ? "member_serving" : "member_recovering",
               {{"detail", status}});
    }
    delay = status.ok() ? kServingPollInterval : kRecoveringPollInterval;
    status_ = std::move(status);
    etcd_cpu_seconds_ = run_ ? run_->process->GetCpuSeconds() : 0;
  }
  StopEtcd("the node is stopping");
}

absl::Status Supervisor::SuperviseStoppedMember() {
  const std::vector<v1::MemberState> peer_states = FetchPeerStates();
  const v1::MemberState own_state = GetState(false);
  for (const v1::MemberState& peer_state : peer_states) {
    if (IsPlanFor(peer_state.plan(), own_state)) return FollowPlan(peer_state.plan());
  }
  if (absl::c_any_of(peer_states, HasQuorum)) {
    const std::vector<const Peer*> leaders = SelectPeers(peer_states, IsIntactLeader);
    if (leaders.empty()) return MakeWaitingStatus("waiting for a leader with an intact database");
    return AddContext(Rejoin(*leaders.front()), "cannot rejoin yet");
  }
  if (own_state.stop_token().empty()) PublishLog();
  return MaybeRestartCluster(peer_states);
}

absl::Status Supervisor::MaybeRestartCluster(const std::vector<v1::MemberState>& peer_states) {
  if (peer_states.size() < peers_.size()) {
    return MakeWaitingStatus(
        "waiting for the other two metadata nodes: a restarted node cannot exclude that its disk "
        "is old; if one is lost for good, run `keylease cluster recover-metadata`");
  }
  const std::vector<std::string> tokens = GetStopTokens(peer_states);
  if (tokens.size() < peers_.size() || tokens != GetStopTokens(FetchPeerStates())) {
    return MakeWaitingStatus("waiting for the other metadata nodes to reach a quorum or stop");
  }
  std::vector<v1::MemberState> states = peer_states;
  states.push_back(GetState(false));
  KL_ASSIGN_OR_RETURN(const v1::RestartPlan plan, PlanRestart(states));
  if (!IsPlanFor(plan, states.back())) {
    return MakeWaitingStatus("waiting for the members with more recent logs to start");
  }
  return FollowPlan(plan);
}

absl::Status Supervisor::FollowPlan(const v1::RestartPlan& plan) {
  PublishLog();
  if (!IsPlanFor(plan, GetState(false))) return MakeWaitingStatus("the log has changed on disk");
  EtcdStartMode mode = EtcdStartMode::kResume;
  if (plan.mode() == v1::RestartPlan::BOOTSTRAP) mode = EtcdStartMode::kBootstrap;
  if (plan.mode() == v1::RestartPlan::SOLE_VOTER) mode = EtcdStartMode::kSoleVoter;
  KL_RETURN_IF_ERROR(StartEtcd(mode, members_));
  const std::lock_guard lock(mutex_);
  *state_.mutable_plan() = plan;
  return absl::OkStatus();
}

absl::Status Supervisor::Rejoin(const Peer& peer) {
  WithdrawLog();
  const std::string peer_url = GetPeerUrl(config_.node());
  KL_ASSIGN_OR_RETURN(const etcd::MemberListResponse list, peer.etcd.ListMembers());
  for (const etcd::Member& member : list.members()) {
    if (absl::c_linear_search(member.peer_urls(), peer_url)) {
      KL_RETURN_IF_ERROR(peer.etcd.RemoveMember(member.id()));
    }
  }
  // The list may have been out of date, but a committed addition proves that the old member is
  // gone. etcd allows one learner, so two nodes never erase their directories at once.
  KL_ASSIGN_OR_RETURN(const etcd::MemberAddResponse added, peer.etcd.AddLearner(peer_url));
  KL_ASSIGN_OR_RETURN(const etcd::StatusResponse peer_status, peer.etcd.GetStatus());
  std::vector<v1::NodeDescription> members = members_;
  std::erase_if(members, [&](const v1::NodeDescription& description) {
    return absl::c_none_of(added.members(), [&](const etcd::Member& member) {
      return absl::c_linear_search(member.peer_urls(), GetPeerUrl(description));
    });
  });
  KL_RETURN_IF_ERROR(StartEtcd(EtcdStartMode::kJoin, members));
  run_->learner_id = added.member().id();
  run_->catch_up_index = peer_status.commit_index();
  return absl::OkStatus();
}

absl::Status Supervisor::SuperviseRunningMember() {
  if (run_->process->HasExited()) {
    if (!run_->check_status.ok() && run_->mode != EtcdStartMode::kJoin &&
        ++crash_count_ >= kMaxCrashCount) {
      is_disk_damaged_ = true;
    }
    StopEtcd("it exited");
    return MakeWaitingStatus("etcd has exited; its error is in the node's log");
  }
  // A learner refuses this read.
  const absl::Status probe = local_etcd_.ReadRevision(kRequestTimeout).status();
  if (probe.ok()) return HandleQuorum();
  // That is the error of every read while a CORRUPT alarm is active.
  if (HasErrorCode(probe, ErrorCode::kDataLoss)) KL_RETURN_IF_ERROR(ClearAlarms(local_etcd_));
  return HandleMissingQuorum();
}

absl::Status Supervisor::HandleQuorum() {
  static prometheus::Gauge& size_gauge =
      GetGauge("metadata_database_bytes", "Size of this member's etcd database file.");
  KL_ASSIGN_OR_RETURN(const etcd::StatusResponse status, local_etcd_.GetStatus());
  size_gauge.Set(static_cast<double>(status.database_size()));
  int voter_count = 0;
  if (run_->mode == EtcdStartMode::kSoleVoter) {
    KL_ASSIGN_OR_RETURN(const etcd::MemberListResponse list, local_etcd_.ListMembers());
    for (const etcd::Member& member : list.members()) {
      voter_count += member.is_learner() ? 0 : 1;
      // --force-new-cluster can leave a learner of the old cluster, which would block additions.
      if (member.is_learner() && !run_->had_quorum) {
        KL_RETURN_IF_ERROR(local_etcd_.RemoveMember(member.id()));
      }
    }
    // No other member joins, and so no coordinator writes, until `has_quorum` is published.
    if (!run_->had_quorum) KL_RETURN_IF_ERROR(ReplaceRecoveryMarker(local_etcd_));
  }
  run_->had_quorum = true;
  run_->stall_start_time = Clock::now();
  {
    const std::lock_guard lock(mutex_);
    state_.set_has_quorum(true);
    state_.set_member_id(status.header().member_id());
    state_.set_is_leader(status.leader() == status.header().member_id());
  }
  if (!status.errors().empty()) KL_RETURN_IF_ERROR(ClearAlarms(local_etcd_));
  if (const absl::Status check = CheckDatabase(); !check.ok()) {
    return HasErrorCode(check, ErrorCode::kDataLoss) ? HandleDamage() : check;
  }
  stall_count_ = crash_count_ = 0;
  if (!run_->is_access_restricted && GetState(false).is_leader()) {
    KL_RETURN_IF_ERROR(AddContext(RestrictAccess(local_etcd_), "cannot enable access control"));
    run_->is_access_restricted = true;
  }
  if (voter_count == 1) return MakeWaitingStatus("writes wait for a second metadata node to join");
  if (voter_count > 1) {
    // The disk has been in use without interruption, so it cannot have been rolled back.
    StopEtcd("a second voter has joined");
    return StartEtcd(EtcdStartMode::kResume, members_);
  }
  return absl::OkStatus();
}

absl::Status Supervisor::CheckDatabase() {
  static prometheus::Counter& damage_counter =
      GetCounter("metadata_damaged_total", "Times that this member's database was found damaged.");
  const Clock::time_point start_time = Clock::now();
  if (HasErrorCode(run_->check_status, ErrorCode::kDataLoss) ||
      (run_->check_status.ok() && start_time < run_->next_check_time)) {
    return run_->check_status;
  }
  std::vector<EtcdClient> peers;
  for (const Peer* peer : SelectPeers(FetchPeerStates(), HasQuorum)) peers.push_back(peer->etcd);
  const absl::Status status = run_->check.Run(peers);
  run_->next_check_time =
      Clock::now() +
      std::clamp<Clock::duration>(kCheckIntervalPerDuration * (Clock::now() - start_time),
                                  kMinCheckInterval, kMaxCheckInterval);
  const bool is_damaged = HasErrorCode(status, ErrorCode::kDataLoss);
  // A check that could not finish does not overturn an earlier result.
  if (!status.ok() && !is_damaged) return run_->check_status.ok() ? absl::OkStatus() : status;
  run_->check_status =
      is_damaged
          ? AddContext(status, fmt::format("the database of {} is damaged", config_.node().name()))
          : status;
  if (is_damaged) {
    damage_counter.Increment();
    LogEvent(LogLevel::kError, "member_damaged", {{"error", run_->check_status}});
  }
  const std::lock_guard lock(mutex_);
  state_.set_integrity(is_damaged ? v1::MemberState::DAMAGED : v1::MemberState::INTACT);
  return run_->check_status;
}

absl::Status Supervisor::HandleDamage() {
  absl::Status damage = run_->check_status;
  const v1::MemberState own_state = GetState(false);
  const std::vector<v1::MemberState> peer_states = FetchPeerStates();
  // The log has its own checksums, so the member's vote stays valid until it can be spared.
  bool is_dispensable = absl::c_count_if(peer_states, HasQuorum) == std::ssize(peers_) &&
                        absl::c_any_of(peer_states, IsIntactLeader);
  for (const v1::MemberState& peer : peer_states) {
    if (own_state.is_leader() && peer.has_quorum() && peer.integrity() == v1::MemberState::INTACT) {
      local_etcd_.TransferLeadership(peer.member_id()).IgnoreError();
      return damage;
    }
    // Two damaged members rejoin in order of name.
    if (peer.integrity() == v1::MemberState::DAMAGED && peer.name() < own_state.name()) {
      is_dispensable = false;
    }
  }
  if (is_dispensable || run_->mode == EtcdStartMode::kSoleVoter) {
    is_disk_damaged_ = true;
    StopEtcd("its database is damaged");
  }
  return damage;
}

absl::Status Supervisor::HandleMissingQuorum() {
  {
    const std::lock_guard lock(mutex_);
    state_.set_has_quorum(false);
  }
  const std::vector<v1::MemberState> peer_states = FetchPeerStates();
  const bool has_peer_quorum = absl::c_any_of(peer_states, HasQuorum);
  const std::vector<const Peer*> leaders = SelectPeers(peer_states, IsIntactLeader);
  if (peer_states.size() < peers_.size() && !has_peer_quorum) {
    run_->stall_start_time = Clock::now();
  } else if (!has_peer_quorum && IsQuorumImpossible(peer_states)) {
    StopEtcd("the running members cannot form a quorum");
  } else if (Clock::now() - run_->stall_start_time > kStallTimeout * (1 << stall_count_)) {
    stall_count_ = std::min(stall_count_ + 1, kMaxStallDoublings);
    // The peer's quorum includes this member's vote, so the member works but cannot serve reads.
    if (has_peer_quorum && !run_->had_quorum && run_->mode == EtcdStartMode::kResume &&
        absl::c_count_if(peer_states, std::mem_fn(&v1::MemberState::running)) == 1) {
      is_disk_damaged_ = true;
    }
    StopEtcd("it has not reached a quorum");
  } else if (run_->IsLearner() && !leaders.empty()) {
    return AddContext(MaybePromote(*leaders.front()), "catching up as a learner");
  }
  return MakeWaitingStatus("etcd has no quorum");
}

bool Supervisor::IsQuorumImpossible(const std::vector<v1::MemberState>& peer_states) const {
  if (run_->mode == EtcdStartMode::kSoleVoter) return false;
  // A peer whose token is in this member's plan is about to start.
  const v1::RestartPlan plan = GetState(false).plan();
  const size_t absent_count = absl::c_count_if(peer_states, [&](const v1::MemberState& state) {
    return !state.running() && !IsPlanFor(plan, state);
  });
  return run_->IsLearner() ? absent_count > 0 : absent_count == peers_.size();
}

absl::Status Supervisor::MaybePromote(const Peer& peer) {
  // etcd itself would promote a learner that has 90% of the log.
  KL_ASSIGN_OR_RETURN(const etcd::StatusResponse status, local_etcd_.GetStatus());
  if (status.applied_index() < run_->catch_up_index) return MakeWaitingStatus("applying the log");
  return peer.etcd.PromoteLearner(run_->learner_id);
}

absl::Status Supervisor::StartEtcd(EtcdStartMode mode,
                                   const std::vector<v1::NodeDescription>& members) {
  static prometheus::Counter& start_counter =
      GetCounter("metadata_etcd_starts_total", "Times that this node has started etcd.");
  WithdrawLog();
  const std::filesystem::path directory = GetEtcdDirectory(config_);
  if (mode == EtcdStartMode::kSoleVoter) KL_RETURN_IF_ERROR(CommitWholeLog(directory));
  if (mode == EtcdStartMode::kJoin) {
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    if (error) return MakeFileError("erase", directory, error.value());
    is_disk_damaged_ = false;
  }
  KL_RETURN_IF_ERROR(CreateDirectories(directory, S_IRWXU));
  KL_ASSIGN_OR_RETURN(auto process, EtcdProcess::Start(config_, mode, members));
  run_.emplace(std::move(process), mode, Clock::now(),
               MemberCheck(local_etcd_, ListCellNames(config_)));
  start_counter.Increment();
  LogEvent(LogLevel::kInfo, "etcd_started", {{"mode", GetStartModeName(mode)}});
  const std::lock_guard lock(mutex_);
  state_.set_running(true);
  state_.set_has_quorum(false);
  state_.set_bootstrap_permitted(false);
  return absl::OkStatus();
}

void Supervisor::StopEtcd(std::string_view reason) {
  if (!run_) return;
  run_.reset();
  LogEvent(LogLevel::kInfo, "etcd_stopped", {{"reason", reason}});
  const std::lock_guard lock(mutex_);
  state_.set_running(false);
  state_.set_has_quorum(false);
  state_.clear_plan();
  state_.clear_integrity();
}

void Supervisor::PublishLog() {
  absl::StatusOr<v1::LogSummary> log = ReadLogSummary(GetEtcdDirectory(config_));
  if (is_disk_damaged_) log = absl::DataLossError("the database is damaged, or etcd keeps exiting");
  if (!log.ok() && !absl::IsNotFound(log.status())) {
    LogEvent(LogLevel::kError, "etcd_log_unusable", {{"error", log.status()}});
  }
  const std::lock_guard lock(mutex_);
  const std::string bytes = log.ok() ? log->SerializeAsString() : "";
  if (!state_.stop_token().empty() && bytes == state_.log().SerializeAsString()) return;
  state_.set_stop_token(GenerateRandomBytes(kStopTokenBytes));
  state_.clear_log();
  if (log.ok()) *state_.mutable_log() = *std::move(log);
}

void Supervisor::WithdrawLog() {
  const std::lock_guard lock(mutex_);
  state_.clear_stop_token();
  state_.clear_log();
}

std::vector<v1::MemberState> Supervisor::FetchPeerStates() const {
  std::vector<v1::MemberState> states;
  for (const Peer& peer : peers_) {
    auto state =
        CallUnary(*peer.supervisor, &v1::Supervisor::Stub::GetMemberState, {}, kRequestTimeout);
    if (state.ok()) states.push_back(*std::move(state));
  }
  return states;
}

std::vector<const Supervisor::Peer*> Supervisor::SelectPeers(
    const std::vector<v1::MemberState>& peer_states,
    bool (*predicate)(const v1::MemberState&)) const {
  std::vector<const Peer*> selection;
  for (const Peer& peer : peers_) {
    for (const v1::MemberState& state : peer_states) {
      if (state.name() == peer.description.name() && predicate(state)) selection.push_back(&peer);
    }
  }
  return selection;
}

}  // namespace keylease::metadata
