#include "metadata/supervisor.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "absl/algorithm/container.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "base/cluster_version.h"
#include "base/history.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "metadata/etcd_directory.h"
#include "metadata/etcd_maintenance.h"
#include "metadata/in_sync_service.h"
#include "metadata/member_health.h"
#include "metadata/peer_port_probe.h"
#include "metadata/roster.h"
#include "net/hosted_node.h"
#include "net/node.h"
#include "net/zone_spread.h"

namespace keylease::metadata {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kServingPollInterval{200};
constexpr milliseconds kRecoveringPollInterval{50};
constexpr milliseconds kSetAsidePollInterval{1000};
constexpr milliseconds kPeerPortPollInterval{1000};
constexpr milliseconds kRequestTimeout{1500};
// How long a member runs without a quorum before it stops. It doubles with each such stop, in case
// a start or a snapshot transfer is only slow.
constexpr std::chrono::seconds kStallTimeout{12};
constexpr int kMaxStallDoublings = 5;
// How long a voter with a slow disk lets a healthy node try to join. It doubles with each stop, in
// case the restart needs this voter.
constexpr std::chrono::seconds kObstructionTimeout{5};
// Exceeds the time in which a slow voter yields, unless it is of release 0.5.0.
constexpr std::chrono::seconds kMaxVoteKeepingDuration{30};
// A peer whose state has timed out may be running.
constexpr std::chrono::seconds kAbsentPeerTimeout{3};
// A directory is suspect once etcd has exited on it this many times without another known cause.
// With the delays below, that takes 11 s.
constexpr int kMaxCrashCount = 7;
// The delay after a failed start doubles with each further one.
constexpr milliseconds kMinRestartDelay{100};
constexpr milliseconds kMaxRestartDelay{5000};
constexpr uint32_t kMaxRestartDelayDoublings = 6;
constexpr std::chrono::seconds kNameStorageTimeout{5};
constexpr std::chrono::seconds kExitTimeout{1};
constexpr char kFaultyDiskReason[] = "its disk is slow or takes no writes";

// A member without a running etcd cannot read the database, so it reports the leader's finding.
absl::Status MakeLeaderWaitingStatus(const MemberStates& members) {
  std::string message = "waiting for a leader with an intact database";
  for (const v1::MemberState& member : members) {
    if (!member.is_leader() || member.check_error().empty()) continue;
    message += fmt::format("; {} reports: {}", member.name(), member.check_error());
  }
  return MakeWaitingStatus(message);
}

}  // namespace

Supervisor::Supervisor(Runtime& runtime, v1::NodeConfig config, const TlsContext& tls,
                       std::filesystem::path etcd_program)
    : runtime_(runtime),
      config_(std::move(config)),
      etcd_program_(std::move(etcd_program)),
      nodes_(GetPeers(config_, Role::kMetadata)),
      local_etcd_(runtime, tls, config_.node()),
      peers_(runtime, tls, config_, disk_probe_) {
  state_.set_name(config_.node().name());
  for (const v1::NodeDescription& node : nodes_) state_.add_configured_names(node.name());
  task_.Spawn(Run());
  task_.Spawn(MonitorPeers());
  task_.Spawn(leadership_.MonitorLeaderLink());
  task_.Spawn(leadership_.MonitorCommits());
  task_.Spawn(MonitorSetAsideData());
  task_.Spawn(MonitorPeerPorts());
}

v1::MemberState Supervisor::GetState() const {
  v1::MemberState state = state_;
  *state.mutable_members() = peers_.GetNames();
  if (auto history = peers_.GetHistory()) *state.mutable_history() = *std::move(history);
  peers_.DescribeRoundTrips(state);
  state.set_disk_latency_us(disk_probe_.GetLatency() / std::chrono::microseconds(1));
  state.set_is_replication_stalled(leadership_.IsReplicationStalled());
  absl::Status disk_status = disk_probe_.GetStatus();
  disk_status.Update(planner_.GetLogError());
  state.set_disk_error(std::string(disk_status.message()));
  return state;
}

MemberStates Supervisor::AddOwnState(MemberStates peer_states) const {
  peer_states.push_back(GetState());
  return peer_states;
}

std::vector<v1::NodeDescription> Supervisor::ListSlotHolders() const {
  std::vector<v1::NodeDescription> holders = nodes_;
  std::erase_if(holders,
                [&](const auto& node) { return !FindSlot(peers_.GetNames(), node.name()); });
  return holders;
}

Task<void> Supervisor::Stop() {
  task_.CancelTasks();
  co_await StopEtcd("the node is stopping");
}

Task<v1::MemberState> Supervisor::ReadStateWithLog() {
  v1::MemberState state = GetState();
  if (state.stop_token().empty() && !is_disk_damaged_) {
    absl::StatusOr<v1::LogSummary> log = co_await planner_.ReadLog();
    if (log.ok()) *state.mutable_log() = *std::move(log);
  }
  co_return state;
}

void Supervisor::FillStatus(v1::NodeStatus& status) const {
  if (!status_.ok()) {
    const absl::Status disk_status = disk_probe_.GetStatus();
    std::string detail(status_.message());
    if (!absl::StrContains(detail, disk_status.message())) {
      detail = absl::StrCat(disk_status.message(), "; ", detail);
    }
    ReportProblem(status, std::move(detail));
  } else if (!peers_.IsSpare() && !state_.has_quorum()) {
    // `status_` is still that of a spare while the node takes a slot.
    ReportProblem(status, "etcd has no quorum");
  } else if (leadership_.AreCommitsStalled()) {
    ReportProblem(status, "etcd leads, but its writes do not reach a majority");
  }
  if (status.serving() && has_set_aside_data_) status.set_detail(kSetAsideNotice);
  if (run_) status.set_cpu_seconds(status.cpu_seconds() + run_->process->GetCpuSeconds());
  status.set_leader(state_.has_quorum() && state_.is_leader());
  status.set_is_spare(peers_.IsSpare());
}

Task<net::Message> Supervisor::HandleStoreRequest(net::Message request) {
  if (state_.integrity() == v1::MemberState::INTACT) {
    co_return co_await HandleInSyncRequest(runtime_, local_etcd_, std::move(request));
  }
  co_return MakeInSyncResponse(MakeWaitingStatus(state_.name() + " has no checked database"));
}

Task<absl::Status> Supervisor::PermitBootstrap() {
  state_.set_bootstrap_permitted(!state_.running());
  co_return absl::OkStatus();
}

Task<bool> Supervisor::ProbeQuorum() {
  std::vector<EtcdClient*> members = peers_.SelectMembers(co_await peers_.FetchStates(), HasQuorum);
  if (HasQuorum(state_)) members.push_back(&local_etcd_);
  for (EtcdClient* member : members) {
    if ((co_await member->ReadRevision(kRequestTimeout)).ok()) co_return true;
  }
  co_return false;
}

Task<absl::Status> Supervisor::RequestForcedRecovery() {
  if (co_await ProbeQuorum()) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "the metadata cluster has a quorum and needs no recovery");
  }
  KL_CO_RETURN_IF_ERROR(peers_.GetNamesError());
  KL_CO_ASSIGN_OR_RETURN(const v1::LogSummary log, co_await planner_.ReadLog());
  if (peers_.IsSpare() || !IsVoterLog(log)) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        fmt::format("the log of {} is not that of a voter", config_.node().name()));
  }
  is_recovery_forced_ = true;
  co_return absl::OkStatus();
}

Task<absl::StatusOr<uint32_t>> Supervisor::RaiseClusterVersion(uint32_t version) {
  KL_CO_RETURN_IF_ERROR(CheckClusterVersion(version));
  KL_CO_ASSIGN_OR_RETURN(std::string stored,
                         co_await local_etcd_.ReadValue(kRosterKey, kRequestTimeout));
  KL_CO_ASSIGN_OR_RETURN(v1::Roster roster, ParseRoster(stored));
  const uint32_t previous_version = GetClusterVersion(roster);
  if (previous_version < version) {
    roster.set_cluster_version(version);
    RosterEditor editor(local_etcd_, nodes_);
    KL_CO_RETURN_IF_ERROR((co_await editor.ReplaceRoster(std::move(stored), roster)).status());
  }
  runtime_.RaiseClusterVersion(version);
  co_return previous_version;
}

Task<void> Supervisor::Run() {
  co_await disk_probe_.WaitForFirstResult();
  while (true) {
    absl::Status status;
    if (std::exchange(is_recovery_forced_, false)) {
      co_await StopEtcd("an operator forced a recovery");
      status = co_await StartEtcd(EtcdStartMode::kSoleVoter, ListSlotHolders());
      if (run_) run_->is_forced = true;
    } else {
      status = run_ ? co_await SuperviseRunningMember() : co_await SuperviseStoppedMember();
    }
    if (status.ok() && run_ && !state_.has_quorum()) status = MakeWaitingStatus("etcd is starting");
    SetStatus(std::move(status));
    co_await runtime_.Sleep(status_.ok() ? kServingPollInterval : kRecoveringPollInterval);
  }
}

void Supervisor::SetStatus(absl::Status status) {
  if (status != status_) {
    LogEvent(LogLevel::kInfo, status.ok() ? "member_serving" : "member_recovering",
             {{"detail", status}});
  }
  status_ = std::move(status);
}

void Supervisor::ClearDiskFindings() {
  crash_count_ = 0;
  is_disk_damaged_ = false;
  state_.clear_is_directory_suspect();
}

absl::Status Supervisor::RecordFailedStart(absl::Status error, uint32_t min_count) {
  // The plan depends on the count, so one token must not stand for two.
  planner_.WithdrawLog();
  state_.set_failed_start_count(std::max(state_.failed_start_count() + 1, min_count));
  const uint32_t doubling_count = std::min(state_.failed_start_count(), kMaxRestartDelayDoublings);
  next_start_time_ =
      runtime_.GetTime() + std::min(kMinRestartDelay * (1 << doubling_count), kMaxRestartDelay);
  start_error_ = error;
  return error;
}

absl::Status Supervisor::CheckStartDelay() const {
  return runtime_.GetTime() < next_start_time_ ? start_error_ : absl::OkStatus();
}

// Runs beside Run, which a slow disk or an unresponsive peer may hold up for seconds.
Task<void> Supervisor::MonitorPeers() {
  while (true) {
    co_await runtime_.Sleep(kServingPollInterval);
    co_await leadership_.MaybeLeaveSlowDisk();
    if (std::ssize(nodes_) == peers_.GetNames().names_size()) continue;
    co_await peers_.FetchStates();
    if (!state_.has_quorum()) peers_.RestartProgressTimers();
    const auto names = peers_.ListUnresponsiveNames(GetSpareTimeout(config_.settings()));
    state_.mutable_unresponsive_names()->Assign(names.begin(), names.end());
  }
}

Task<void> Supervisor::MonitorPeerPorts() {
  for (;; co_await runtime_.Sleep(kPeerPortPollInterval)) {
    const MemberStates members = AddOwnState(co_await peers_.FetchStates());
    std::vector<v1::NodeDescription> holders = ListSlotHolders();
    std::vector<std::string> names;
    if (!peers_.IsSpare() && std::cmp_less(absl::c_count_if(members, HasQuorum), holders.size())) {
      std::erase_if(holders, [&](const auto& node) { return node.name() == state_.name(); });
      names = co_await RunOnPool(runtime_, Pool::kCompute,
                                 std::bind_front(FindBlockedPeers, holders, members));
    }
    state_.mutable_blocked_peer_names()->Assign(names.begin(), names.end());
  }
}

Task<void> Supervisor::MonitorSetAsideData() {
  const auto path = std::filesystem::path(config_.data_directory()) / kSetAsideDirectory;
  for (;; co_await runtime_.Sleep(kSetAsidePollInterval)) {
    has_set_aside_data_ = co_await RunOnPool(runtime_, Pool::kDisk, [path] {
      std::error_code ignored;
      return std::filesystem::exists(path, ignored);
    });
  }
}

Task<absl::Status> Supervisor::SuperviseSpare(const MemberStates& peer_states) {
  if (absl::Status disk_status = disk_probe_.GetStatus(); !disk_status.ok()) {
    // The others may have names that give this node a slot, and that it cannot store.
    if (planner_.ShouldReadLog()) co_await IgnoreResult(planner_.PublishLog(is_disk_damaged_));
    co_return disk_status;
  }
  if (!planner_.GetLogError().ok()) planner_.ClearLogFindings();
  planner_.WithdrawLog();
  KL_CO_RETURN_IF_ERROR(co_await CheckDiskForJoin());
  // A member that is cut off from the others may still respond to this node.
  MemberStates survivors;
  absl::c_copy_if(peer_states, std::back_inserter(survivors), HasQuorum);
  if (survivors.empty()) co_return MakeWaitingStatus("the members have no quorum");
  // A survivor that does not know this node could not restart with it.
  const auto is_ready = [&](const v1::MemberState& peer) {
    return absl::c_linear_search(peer.configured_names(), state_.name());
  };
  absl::Status status;
  if (survivors.size() + 1 < peers_.GetRequiredCount() || !absl::c_all_of(survivors, is_ready)) {
    co_return status;
  }
  for (const std::string& lost_name : survivors.front().unresponsive_names()) {
    const auto has_lost = [&](const v1::MemberState& peer) {
      return absl::c_linear_search(peer.unresponsive_names(), lost_name);
    };
    if (!absl::c_all_of(survivors, has_lost) ||
        !KeepsZoneSpread(nodes_, peers_.GetNames().names(), lost_name, config_.node())) {
      continue;
    }
    status =
        AddContext(co_await Rejoin(survivors, lost_name), "cannot replace " + lost_name + " yet");
    if (status.ok() || !peers_.IsSpare()) break;
  }
  co_return status;
}

Task<absl::Status> Supervisor::SuperviseStoppedMember() {
  const uint64_t etcd_cluster_id = peers_.GetEtcdClusterId();
  const MemberStates peer_states = co_await peers_.FetchStatesAndHistory();
  if (peers_.GetEtcdClusterId() != etcd_cluster_id) planner_.WithdrawLog();
  // Without its stored names, a node may hold a slot although the topology makes it a spare.
  const bool are_names_known = peers_.GetNamesError().ok();
  if (peers_.IsSpare() && are_names_known) co_return co_await SuperviseSpare(peer_states);
  if (!IsFailingToStart(state_) && HasFaultyDisk(GetState(), AddOwnState(peer_states))) {
    RecordFailedStart(MakeWaitingStatus(kFaultyDiskReason), kMaxFailedStartCount).IgnoreError();
  }
  for (const v1::MemberState& peer_state : peer_states) {
    if (IsPlanFor(peer_state.plan(), state_)) co_return co_await FollowPlan(peer_state.plan());
  }
  if (IsFailingToStart(state_)) co_await planner_.SupersedeLog(peer_states);
  if (absl::c_any_of(peer_states, HasQuorum)) {
    if (co_await ShouldKeepVote(peer_states)) {
      co_return MakeWaitingStatus("waiting for the voter with a faulty disk to stop");
    }
    co_return AddContext(co_await Rejoin(peer_states, state_.name()), "cannot rejoin yet");
  }
  co_await planner_.CopyLogsOfFailingPeers(peer_states);
  if (planner_.ShouldReadLog())
    KL_CO_RETURN_IF_ERROR(co_await planner_.PublishLog(is_disk_damaged_));
  KL_CO_RETURN_IF_ERROR(peers_.GetNamesError());
  KL_CO_ASSIGN_OR_RETURN(const v1::RestartPlan plan,
                         co_await planner_.ChoosePlan(peer_states, GetState()));
  co_return co_await FollowPlan(plan);
}

Task<absl::Status> Supervisor::FollowPlan(const v1::RestartPlan& plan) {
  KL_CO_RETURN_IF_ERROR(CheckStartDelay());
  KL_CO_RETURN_IF_ERROR(co_await planner_.PublishLog(is_disk_damaged_));
  if (!IsPlanFor(plan, state_)) co_return MakeWaitingStatus("the log has changed on disk");
  EtcdStartMode mode = EtcdStartMode::kResume;
  if (plan.mode() == v1::RestartPlan::BOOTSTRAP) mode = EtcdStartMode::kBootstrap;
  if (plan.mode() == v1::RestartPlan::SOLE_VOTER) mode = EtcdStartMode::kSoleVoter;
  KL_CO_RETURN_IF_ERROR(co_await StartEtcd(mode, ListSlotHolders(), plan));
  voter_count_ = plan.voter_count() > 0 ? plan.voter_count() : peers_.GetNames().names_size();
  *state_.mutable_plan() = plan;
  co_return absl::OkStatus();
}

Task<bool> Supervisor::ShouldKeepVote(const MemberStates& peer_states) {
  if (!DoesQuorumNeedFaultyVoter(AddOwnState(peer_states))) co_return false;
  if (!vote_keeping_start_time_) vote_keeping_start_time_ = runtime_.GetTime();
  if (runtime_.GetTime() - *vote_keeping_start_time_ >= kMaxVoteKeepingDuration) co_return false;
  const absl::StatusOr<v1::LogSummary> log = co_await planner_.ReadLog();
  co_return log.ok() && IsVoterLog(*log);
}

Task<absl::Status> Supervisor::CheckDiskForJoin() {
  KL_CO_RETURN_IF_ERROR(disk_probe_.GetStatus());
  co_return co_await disk_probe_.RunRead(std::bind_front(CheckSpaceForJoin, config_));
}

Task<absl::Status> Supervisor::Rejoin(const MemberStates& peer_states, std::string replaced_name) {
  KL_CO_RETURN_IF_ERROR(CheckStartDelay());
  KL_CO_RETURN_IF_ERROR(disk_probe_.GetStatus());
  if (absl::Status status = co_await CheckDiskForJoin(); !status.ok()) {
    // The probe does not report this shortage, and a spare replaces only a node without progress.
    co_return RecordFailedStart(std::move(status));
  }
  const std::vector<EtcdClient*> leaders = peers_.SelectMembers(peer_states, IsIntactLeader);
  if (leaders.empty()) co_return MakeLeaderWaitingStatus(peer_states);
  EtcdClient& leader = *leaders.front();
  // A sole voter accepts no write until a second one joins, and only one node can join at a time.
  if (absl::c_count_if(peer_states, HasQuorum) == 1) {
    KL_CO_RETURN_IF_ERROR(co_await disk_probe_.RunRead(std::bind_front(CheckResources, config_)));
  }
  planner_.WithdrawLog();
  KL_CO_RETURN_IF_ERROR(
      co_await peers_.ConfirmOwnAddress(absl::c_find_if(peer_states, IsIntactLeader)->name()));
  KL_CO_ASSIGN_OR_RETURN(
      const RosterEditor::Admission admission,
      co_await RosterEditor(leader, nodes_).TakeSlot(config_.node(), replaced_name));
  if (absl::Status status = co_await peers_.StoreNames(admission.roster.members()); !status.ok()) {
    co_return RecordFailedStart(std::move(status));
  }
  if (admission.roster.is_renamed()) {
    KL_CO_RETURN_IF_ERROR(
        co_await WithTimeout(runtime_, kNameStorageTimeout, WaitUntilNamesAreStored()));
  }
  KL_CO_ASSIGN_OR_RETURN(const etcd::StatusResponse peer_status, co_await leader.GetStatus());
  voter_count_ = admission.members.size() - 1;
  KL_CO_RETURN_IF_ERROR(co_await StartEtcd(EtcdStartMode::kJoin, admission.members));
  run_->learner_id = admission.learner_id;
  run_->catch_up_index = peer_status.commit_index();
  co_return absl::OkStatus();
}

Task<absl::Status> Supervisor::WaitUntilNamesAreStored() {
  const auto has_names = [this](const v1::MemberState& peer) {
    return peer.members().epoch() >= peers_.GetNames().epoch();
  };
  while (std::cmp_less(absl::c_count_if(co_await peers_.FetchStates(), has_names),
                       peers_.GetRequiredCount())) {
    co_await runtime_.Sleep(kRecoveringPollInterval);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> Supervisor::SuperviseRunningMember() {
  if (run_->process->HasExited()) co_return co_await HandleExit();
  if (co_await IsObstructingPeers()) {
    yield_count_ = std::min(yield_count_ + 1, kMaxStallDoublings);
    co_await StopEtcd(kFaultyDiskReason);
    co_return RecordFailedStart(MakeWaitingStatus(kFaultyDiskReason), kMaxFailedStartCount);
  }
  // A learner refuses this read.
  const absl::StatusOr<std::string> roster =
      co_await local_etcd_.ReadValue(kRosterKey, kRequestTimeout);
  if (roster.ok()) co_return co_await HandleQuorum(*roster);
  // That is the error of every read while a CORRUPT alarm is active.
  if (HasErrorCode(roster.status(), ErrorCode::kDataLoss))
    KL_CO_RETURN_IF_ERROR(co_await ClearAlarms(local_etcd_));
  co_return co_await HandleMissingQuorum(roster.status());
}

Task<bool> Supervisor::IsObstructingPeers() {
  const bool is_disk_fast = disk_probe_.GetLatency() < kMaxLeaderDiskLatency;
  if (is_disk_fast) yield_count_ = 0;
  if (is_disk_fast || run_->IsLearner() || run_->mode == EtcdStartMode::kSoleVoter) {
    run_->obstruction_timer = {};
    co_return false;
  }
  const MemberStates members = AddOwnState(co_await peers_.FetchStates());
  co_return run_->obstruction_timer.HasLasted(
      ShouldYieldVote(members.back(), members, voter_count_),
      kObstructionTimeout * (1 << yield_count_), runtime_.GetTime());
}

Task<absl::Status> Supervisor::HandleExit() {
  const bool is_failed_start = !run_->check.GetStatus().ok();
  const bool is_joining = run_->mode == EtcdStartMode::kJoin;
  co_await StopEtcd("it exited");
  const absl::Status resources =
      co_await disk_probe_.RunRead(std::bind_front(CheckResources, config_));
  const absl::Status status =
      resources.ok() ? MakeWaitingStatus("etcd has exited; its error is in the node's log")
                     : AddContext(resources, "etcd has exited");
  if (!is_failed_start) co_return status;
  if (resources.ok() && disk_probe_.GetStatus().ok() && !is_joining &&
      ++crash_count_ >= kMaxCrashCount) {
    state_.set_is_directory_suspect(true);
  }
  co_return RecordFailedStart(status);
}

Task<absl::Status> Supervisor::HandleQuorum(std::string stored_roster) {
  static prometheus::Gauge& size_gauge =
      GetGauge("metadata_database_bytes", "Size of this member's etcd database file.");
  KL_CO_ASSIGN_OR_RETURN(const etcd::StatusResponse status, co_await local_etcd_.GetStatus());
  size_gauge.Set(static_cast<double>(status.database_size()));
  KL_CO_ASSIGN_OR_RETURN(const etcd::MemberListResponse list, co_await local_etcd_.ListMembers());
  voter_count_ = std::ranges::count(list.members(), false, &etcd::Member::is_learner);
  const bool is_sole_voter = run_->mode == EtcdStartMode::kSoleVoter;
  if (is_sole_voter) {
    for (const etcd::Member& member : list.members()) {
      // --force-new-cluster can leave a learner of the old cluster, which would block additions.
      if (member.is_learner() && !run_->had_quorum) {
        KL_CO_RETURN_IF_ERROR(co_await local_etcd_.RemoveMember(member.id()));
      }
    }
    // No other member joins, and so no coordinator writes, until `has_quorum` is published.
    if (!run_->had_quorum) {
      KL_CO_RETURN_IF_ERROR(co_await ReplaceRecoveryMarker(runtime_, local_etcd_));
      KL_CO_RETURN_IF_ERROR(co_await DeleteInSyncRecords(local_etcd_));
      KL_CO_RETURN_IF_ERROR(co_await roster_upkeep_.ResetRoster(stored_roster, run_->is_forced));
      KL_CO_ASSIGN_OR_RETURN(stored_roster,
                             co_await local_etcd_.ReadValue(kRosterKey, kRequestTimeout));
    }
  }
  peers_.SetEtcdClusterId(status.header().cluster_id());
  run_->had_quorum = true;
  run_->stall_start_time = runtime_.GetTime();
  run_->minority_timer = {};
  state_.set_has_quorum(true);
  state_.set_member_id(status.header().member_id());
  state_.set_is_leader(status.leader() == status.header().member_id());
  if (!status.errors().empty()) KL_CO_RETURN_IF_ERROR(co_await ClearAlarms(local_etcd_));
  co_await run_->check.MaybeRun();
  state_.set_integrity(run_->check.GetIntegrity());
  state_.set_check_error(std::string(run_->check.GetStatus().message()));
  if (state_.integrity() == v1::MemberState::DAMAGED) co_return co_await HandleDamage();
  KL_CO_RETURN_IF_ERROR(run_->check.GetStatus());
  stall_count_ = 0;
  state_.clear_failed_start_count();
  ClearDiskFindings();
  if (!run_->is_log_owner_written) {
    const auto write_owner =
        std::bind_front(WriteLogOwner, GetEtcdDirectory(config_), state_.name());
    run_->is_log_owner_written = (co_await disk_probe_.RunWrite(write_owner)).ok();
  }
  const v1::Roster roster = ParseRoster(stored_roster).value_or(v1::Roster());
  // The end of a vacancy is committed after the promotion, so by then two voters have every write.
  if (run_->may_have_retained_log && voter_count_ > 1 && !roster.has_vacancy()) {
    KL_CO_RETURN_IF_ERROR(co_await disk_probe_.RunWrite(
        std::bind_front(RemoveRetainedDirectory, GetEtcdDirectory(config_))));
    run_->may_have_retained_log = false;
  }
  KL_CO_RETURN_IF_ERROR(co_await roster_upkeep_.FollowRoster(
      std::move(stored_roster), run_->mode == EtcdStartMode::kBootstrap));
  if (!run_->is_access_restricted && state_.is_leader()) {
    KL_CO_RETURN_IF_ERROR(
        AddContext(co_await RestrictAccess(local_etcd_), "cannot enable access control"));
    run_->is_access_restricted = true;
  }
  if (is_sole_voter && voter_count_ > 1) {
    co_return co_await RestartSoleVoter("a second voter has joined");
  }
  if (co_await roster_upkeep_.HasVacancyExpired(roster, GetState())) {
    if (is_sole_voter) co_return co_await RestartSoleVoter("a vacancy has expired");
    // Another node may have changed the roster, and the vacancy can expire again.
    co_await IgnoreResult(RosterEditor(local_etcd_, nodes_).CancelVacancy(roster));
  }
  if (is_sole_voter) co_return MakeWaitingStatus("writes wait for a second metadata node to join");
  co_return absl::OkStatus();
}

// A request to remove the joiner could apply after its promotion, and leave one voter that accepts
// writes. A stop ends every request, and the log then shows whether there was a promotion.
Task<absl::Status> Supervisor::RestartSoleVoter(std::string_view reason) {
  // The disk has been in use without interruption, so it cannot have been rolled back.
  co_await StopEtcd(reason);
  EtcdStartMode mode = EtcdStartMode::kResume;
  if (voter_count_ == 1) {
    KL_CO_ASSIGN_OR_RETURN(const v1::LogSummary log, co_await planner_.ReadLog());
    if (log.voter_ids_size() == 1) mode = EtcdStartMode::kSoleVoter;
  }
  co_return co_await StartEtcd(mode, ListSlotHolders());
}

Task<absl::Status> Supervisor::HandleDamage() {
  absl::Status damage = run_->check.GetStatus();
  const MemberStates peer_states = co_await peers_.FetchStates();
  // The log has its own checksums, so the member's vote stays valid until it can be spared.
  bool is_dispensable =
      std::cmp_greater_equal(absl::c_count_if(peer_states, HasQuorum), peers_.GetRequiredCount()) &&
      absl::c_any_of(peer_states, IsIntactLeader);
  for (const v1::MemberState& peer : peer_states) {
    if (state_.is_leader() && peer.has_quorum() && peer.integrity() == v1::MemberState::INTACT) {
      co_await IgnoreResult(local_etcd_.TransferLeadership(peer.member_id()));
      co_return damage;
    }
    // Two damaged members rejoin in order of name.
    if (peer.integrity() == v1::MemberState::DAMAGED && peer.name() < state_.name()) {
      is_dispensable = false;
    }
  }
  if (is_dispensable || run_->mode == EtcdStartMode::kSoleVoter) {
    is_disk_damaged_ = true;
    co_await StopEtcd("its database is damaged");
  }
  co_return damage;
}

Task<absl::Status> Supervisor::HandleMissingQuorum(absl::Status read_status) {
  state_.set_has_quorum(false);
  const MemberStates peer_states = co_await peers_.FetchStatesAndNames();
  const bool has_peer_quorum = absl::c_any_of(peer_states, HasQuorum);
  const std::vector<EtcdClient*> leaders = peers_.SelectMembers(peer_states, IsIntactLeader);
  if (co_await IsLearnerCatchingUp()) run_->stall_start_time = runtime_.GetTime();
  if (peers_.IsSpare()) {
    co_await StopEtcd("a spare has taken its slot");
  } else if (peer_states.size() < peers_.GetRequiredCount() && leaders.empty()) {
    // A stopped member could neither rejoin nor restart.
    run_->stall_start_time = runtime_.GetTime();
  } else if (IsQuorumImpossible(peer_states)) {
    co_await StopEtcd("the running members cannot form a quorum");
  } else if (runtime_.GetTime() - run_->stall_start_time > kStallTimeout * (1 << stall_count_)) {
    const bool is_stop_useless = IsSlowVoterIrreplaceable(AddOwnState(peer_states));
    if (run_->had_quorum && IsRetryable(read_status) &&
        (co_await IsWorkingVoter(peer_states) || is_stop_useless)) {
      run_->stall_start_time = runtime_.GetTime();
      LogEvent(LogLevel::kWarning, "etcd_stall_tolerated", {{"error", read_status}});
      co_return MakeWaitingStatus("etcd has no quorum");
    }
    stall_count_ = std::min(stall_count_ + 1, kMaxStallDoublings);
    // The peer's quorum includes this member's vote, so the member works but cannot serve reads.
    if (has_peer_quorum && !run_->had_quorum && run_->mode == EtcdStartMode::kResume &&
        absl::c_count_if(peer_states, std::mem_fn(&v1::MemberState::running)) ==
            peers_.GetNames().names_size() / 2) {
      state_.set_is_directory_suspect(true);
    }
    // A plan that starts both ends of a cut link would stall again.
    const uint32_t min_count = peers_.IsRelaying() ? kMaxFailedStartCount : 0;
    const bool is_failed_start = !run_->had_quorum || min_count > 0;
    co_await StopEtcd("it has not reached a quorum");
    if (is_failed_start)
      co_return RecordFailedStart(MakeWaitingStatus("etcd has no quorum"), min_count);
  } else if (run_->IsLearner() && !leaders.empty()) {
    co_return AddContext(co_await MaybePromote(*leaders.front()), "catching up as a learner");
  }
  co_return MakeWaitingStatus("etcd has no quorum");
}

Task<bool> Supervisor::IsLearnerCatchingUp() {
  // A learner that is never promoted keeps receiving entries too.
  if (!run_->IsLearner() ||
      runtime_.GetTime() - run_->start_time > kStallTimeout * (1 << kMaxStallDoublings)) {
    co_return false;
  }
  const auto usage = co_await disk_probe_.RunRead([directory = GetEtcdDirectory(config_)] {
    return absl::StatusOr<DirectoryUsage>(MeasureDirectory(directory));
  });
  co_return usage.ok() &&
      std::exchange(run_->last_write_time, usage->last_write_time) != usage->last_write_time;
}

Task<bool> Supervisor::IsWorkingVoter(const MemberStates& peer_states) {
  const absl::StatusOr<etcd::StatusResponse> status = co_await local_etcd_.GetStatus();
  if (!status.ok() ||
      status->applied_index() < std::exchange(run_->stall_commit_index, status->commit_index())) {
    co_return false;
  }
  const std::vector<EtcdClient*> members = peers_.SelectMembers(peer_states, HasQuorum);
  for (EtcdClient* member : members) {
    const absl::StatusOr<etcd::MemberListResponse> list = co_await member->ListMembers();
    if (list.ok() &&
        std::ranges::count(list->members(), status->header().member_id(), &etcd::Member::id) == 0) {
      co_return false;
    }
  }
  co_return !members.empty() || status->leader() != 0;
}

bool Supervisor::IsQuorumImpossible(const MemberStates& peer_states) {
  if (run_->mode == EtcdStartMode::kSoleVoter) return false;
  // A peer whose token is in this member's plan is about to start.
  const v1::RestartPlan& plan = state_.plan();
  const size_t running_count = (run_->IsLearner() ? 0 : 1) +
                               absl::c_count_if(peer_states, [&](const v1::MemberState& state) {
                                 return state.running() || IsPlanFor(plan, state);
                               });
  const size_t quorum_size = std::max<size_t>(voter_count_ / 2 + 1, 2);
  const size_t absent_count = peers_.GetCount() - peer_states.size();
  const Duration timeout =
      running_count + absent_count < quorum_size ? Duration() : kAbsentPeerTimeout;
  return run_->minority_timer.HasLasted(
      running_count < quorum_size && absl::c_none_of(peer_states, HasQuorum), timeout,
      runtime_.GetTime());
}

Task<absl::Status> Supervisor::MaybePromote(EtcdClient& leader) {
  // etcd itself would promote a learner that has 90% of the log.
  KL_CO_ASSIGN_OR_RETURN(const etcd::StatusResponse status, co_await local_etcd_.GetStatus());
  if (status.applied_index() < run_->catch_up_index)
    co_return MakeWaitingStatus("applying the log");
  co_return co_await leader.PromoteLearner(run_->learner_id);
}

Task<absl::Status> Supervisor::StartEtcd(EtcdStartMode mode,
                                         const std::vector<v1::NodeDescription>& members,
                                         const v1::RestartPlan& plan) {
  planner_.WithdrawLog();
  state_.set_running(true);
  absl::Status status = co_await planner_.ConfirmOmissions(plan);
  if (status.ok()) {
    status = co_await LaunchProcess(mode, members, plan);
    if (!status.ok()) status = RecordFailedStart(std::move(status));
  }
  state_.set_running(status.ok());
  co_return status;
}

Task<absl::Status> Supervisor::LaunchProcess(EtcdStartMode mode,
                                             const std::vector<v1::NodeDescription>& members,
                                             const v1::RestartPlan& plan) {
  static prometheus::Counter& start_counter =
      GetCounter("metadata_etcd_starts_total", "Times that this node has started etcd.");
  // etcd's log is preallocated, so a member that the plan needs may work with little free space.
  if (mode != EtcdStartMode::kResume ||
      !HasErrorCode(disk_probe_.GetStatus(), ErrorCode::kDiskFull)) {
    KL_CO_RETURN_IF_ERROR(disk_probe_.GetStatus());
  }
  if (killed_process_ && !killed_process_->HasExited()) {
    co_return MakeWaitingStatus("the previous etcd still waits for its disk");
  }
  killed_process_.reset();
  // Beside a sole voter, PrepareDirectory retains the log.
  if (mode == EtcdStartMode::kJoin && voter_count_ > 1 && planner_.WasLogAbandoned()) {
    KL_CO_RETURN_IF_ERROR(
        co_await disk_probe_.RunWrite(std::bind_front(KeepUnreadableLog, config_)));
  }
  KL_CO_RETURN_IF_ERROR(co_await disk_probe_.RunWrite(std::bind_front(
      PrepareDirectory, GetEtcdDirectory(config_), mode, plan.min_term(), voter_count_)));
  planner_.ClearLogFindings();
  vote_keeping_start_time_.reset();
  if (mode == EtcdStartMode::kJoin) ClearDiskFindings();
  if (mode == EtcdStartMode::kBootstrap) {
    v1::MemberNames names = peers_.GetNames();
    names.clear_history();
    names.clear_etcd_cluster_id();
    peers_.SetEtcdClusterId(0);
    KL_CO_RETURN_IF_ERROR(co_await peers_.StoreNames(std::move(names)));
  }
  KL_CO_ASSIGN_OR_RETURN(auto process, EtcdProcess::Start(etcd_program_, config_, mode, members,
                                                          plan.cluster_token()));
  run_.emplace(std::move(process), mode, runtime_.GetTime(),
               MemberCheck(runtime_, config_, local_etcd_, peers_));
  start_counter.Increment();
  LogEvent(LogLevel::kInfo, "etcd_started", {{"mode", GetStartModeName(mode)}});
  state_.set_has_quorum(false);
  state_.set_bootstrap_permitted(false);
  co_return absl::OkStatus();
}

Task<void> Supervisor::StopEtcd(std::string_view reason) {
  if (!run_) co_return;
  state_.set_has_quorum(false);
  co_await WhenAny(runtime_, run_->process->Stop(runtime_), disk_probe_.WaitForHang(kExitTimeout));
  if (!run_->process->HasExited()) {
    // It can acknowledge nothing any more, so its log has every write that it has confirmed.
    run_->process->SendSignal(SIGKILL);
    killed_process_ = std::move(run_->process);
  }
  run_.reset();
  LogEvent(LogLevel::kInfo, "etcd_stopped", {{"reason", reason}});
  state_.set_running(false);
  state_.clear_plan();
  state_.clear_integrity();
  state_.clear_check_error();
  state_.clear_is_leader();
}

}  // namespace keylease::metadata
