// Runs one etcd member so that an old, empty or damaged disk loses no confirmed write.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "metadata/disk_probe.h"
#include "metadata/etcd_process.h"
#include "metadata/leadership_transfer.h"
#include "metadata/member_check.h"
#include "metadata/member_health.h"
#include "metadata/restart_planner.h"
#include "metadata/roster_upkeep.h"
#include "metadata/supervisor_peers.h"
#include "net/frames/message.h"

namespace keylease::metadata {

// Any disk may have been rolled back while its etcd was stopped, and stock etcd would vote with it.
// So a stopped member starts again only in one of two ways:
//
//  - Rejoin. If the others have a quorum, it takes its slot again as a new learner (roster.h),
//    clears its directory (etcd_directory.h), catches up and is promoted.
//  - Restart. If all three are stopped, or four of five and the fifth does not respond, their logs
//    are compared (restart_planner.h). The members of the plan start, and the others rejoin.
//
// The first member to start publishes its plan, and another follows it
// only while its own token is the one in the plan. A running member stops only if it lacks a
// quorum and could start again. A working voter of a cluster that has a leader never stops, so
// neither a partition nor a slow link costs its vote.
//
// A running member checks its database (member_check.h). A rejoining member copies etcd's leader,
// and so waits until the leader is intact. A damaged member hands over the leadership, and rejoins
// once the others have a quorum without it.
//
// A node whose disk takes no writes publishes its log, but neither starts etcd nor claims a slot
// (member_health.h). Like one that fails to start, it is left out of a restart once another has
// that log. A voter with a slow disk stops if that lets healthy nodes restart without it.
//
// A spare rejoins in the slot of a node that has made no progress for a while, and that node
// is a spare when it returns. The members are those of the latest names that a node has stored.
//
// A process rejoins or plans a restart only if a peer reaches it at its node's address. So a host
// that returns after its replacement evicts nobody.
//
// A log or names of another history (member_history.h) take no part in any of this.
//
// Not thread-safe.
class Supervisor {
 public:
  // `config` must name three or five metadata nodes besides the spares. The destructor kills etcd.
  Supervisor(Runtime& runtime, v1::NodeConfig config, const TlsContext& tls,
             std::filesystem::path etcd_program);

  // Ends the supervision, and stops etcd in an orderly way.
  Task<void> Stop();

  v1::MemberState GetState() const;
  // Also has the log while etcd runs.
  Task<v1::MemberState> ReadStateWithLog();
  Task<absl::StatusOr<v1::LogEntries>> ReadEntries(v1::ReadLogEntriesRequest request) {
    return planner_.ReadEntries(std::move(request));
  }
  Task<absl::StatusOr<uint64_t>> IdentifyPeer(std::string name) {
    return peers_.IdentifyPeer(std::move(name));
  }
  Task<absl::StatusOr<v1::MemberState>> FetchPeerState(std::string name) {
    return peers_.FetchPeerState(std::move(name));
  }
  void FillStatus(v1::NodeStatus& status) const;
  // See in_sync_service.h.
  Task<net::Message> HandleStoreRequest(net::Message request);
  Task<absl::Status> PermitBootstrap();
  Task<absl::Status> RequestForcedRecovery();
  // Returns the previous version.
  Task<absl::StatusOr<uint32_t>> RaiseClusterVersion(uint32_t version);

 private:
  // One execution of etcd.
  struct EtcdRun {
    std::unique_ptr<EtcdProcess> process;
    EtcdStartMode mode;
    // Since when a quorum has been missing with enough peers reachable for a restart.
    TimePoint stall_start_time;
    MemberCheck check;
    TimePoint start_time = stall_start_time;
    // For a learner: when etcd last wrote a file.
    std::filesystem::file_time_type last_write_time;
    // This member's slow disk keeps a healthy node from voting.
    ConditionTimer obstruction_timer;
    // Too few members run for a quorum, if the absent ones are stopped.
    ConditionTimer minority_timer;
    bool is_access_restricted = false;
    bool is_log_owner_written = false;
    bool had_quorum = false;
    bool may_have_retained_log = true;
    // An operator has started this sole voter.
    bool is_forced = false;
    // For kJoin: the member to promote once it has applied `catch_up_index`.
    uint64_t learner_id = 0;
    uint64_t catch_up_index = 0;
    // The commit index at the last call of IsWorkingVoter.
    uint64_t stall_commit_index = 0;

    bool IsLearner() const { return mode == EtcdStartMode::kJoin && !had_quorum; }
  };

  Task<void> Run();
  void SetStatus(absl::Status status);
  // For a directory that has passed a check or has been erased.
  void ClearDiskFindings();
  // These return why the member does not serve.
  Task<absl::Status> SuperviseStoppedMember();
  Task<absl::Status> SuperviseRunningMember();
  Task<absl::Status> HandleExit();
  Task<absl::Status> HandleMissingQuorum(absl::Status read_status);
  Task<absl::Status> SuperviseSpare(const MemberStates& peer_states);
  // `stored_roster` has just been read from this member.
  Task<absl::Status> HandleQuorum(std::string stored_roster);
  Task<absl::Status> HandleDamage();
  // Ends a sole voter's vacancy, or resumes as an ordinary member if a second voter has joined.
  Task<absl::Status> RestartSoleVoter(std::string_view reason);
  // Counts `error`, delays the next start, and returns it. The count becomes at least `min_count`.
  absl::Status RecordFailedStart(absl::Status error, uint32_t min_count = 0);
  // Returns the error of the last start until the delay after it has passed.
  absl::Status CheckStartDelay() const;
  // Returns `peer_states` and this member's own.
  MemberStates AddOwnState(MemberStates peer_states) const;
  Task<bool> IsObstructingPeers();
  // Whether this is a learner that has written to its files since the last call. etcd serves no
  // request until it has caught up, and another join would start from nothing.
  Task<bool> IsLearnerCatchingUp();

  // Confirms `has_quorum` with a read, because it stays set for up to 2 s after a quorum is lost.
  Task<bool> ProbeQuorum();
  // Whether etcd applies its log and is a member of a cluster that has a leader. Only the network
  // then fails its reads, and a stop would lose its vote.
  Task<bool> IsWorkingVoter(const MemberStates& peer_states);
  bool IsQuorumImpossible(const MemberStates& peer_states);
  Task<absl::Status> CheckDiskForJoin();
  // Whether to delay a rejoin, so that a slow voter yields while this member's log can still vote.
  Task<bool> ShouldKeepVote(const MemberStates& peer_states);
  Task<absl::Status> Rejoin(const MemberStates& peer_states, std::string replaced_name);
  Task<absl::Status> WaitUntilNamesAreStored();
  Task<void> MonitorPeers();
  Task<void> MonitorPeerPorts();
  Task<void> MonitorSetAsideData();
  std::vector<v1::NodeDescription> ListSlotHolders() const;
  Task<absl::Status> MaybePromote(EtcdClient& leader);
  Task<absl::Status> FollowPlan(const v1::RestartPlan& plan);
  Task<absl::Status> StartEtcd(EtcdStartMode mode, const std::vector<v1::NodeDescription>& members,
                               const v1::RestartPlan& plan = v1::RestartPlan::default_instance());
  Task<absl::Status> LaunchProcess(EtcdStartMode mode,
                                   const std::vector<v1::NodeDescription>& members,
                                   const v1::RestartPlan& plan);
  Task<void> StopEtcd(std::string_view reason);

  Runtime& runtime_;
  const v1::NodeConfig config_;
  const std::filesystem::path etcd_program_;
  // The spares too.
  const std::vector<v1::NodeDescription> nodes_;
  EtcdClient local_etcd_;
  DiskProbe disk_probe_{runtime_, config_.data_directory()};
  SupervisorPeers peers_;
  LeadershipTransfer leadership_{runtime_,
                                 config_,
                                 local_etcd_,
                                 peers_,
                                 [this] { return GetState(); },
                                 [this](int signal_number) {
                                   if (run_) run_->process->SendSignal(signal_number);
                                 }};

  RosterUpkeep roster_upkeep_{runtime_, config_, nodes_, local_etcd_, peers_};
  v1::MemberState state_;
  RestartPlanner planner_{runtime_, config_, disk_probe_, peers_, state_};
  absl::Status status_ = absl::UnavailableError("starting");
  bool is_recovery_forced_ = false;
  bool has_set_aside_data_ = false;
  std::optional<EtcdRun> run_;
  // An etcd that was killed during a call to a hung disk. It exits once that call returns.
  std::unique_ptr<EtcdProcess> killed_process_;
  absl::Status start_error_;
  TimePoint next_start_time_ = TimePoint::min();
  // How often this member has stopped for its slow disk since that was last sound.
  int yield_count_ = 0;
  // Since when ShouldKeepVote has delayed the present rejoin.
  std::optional<TimePoint> vote_keeping_start_time_;
  // As of the start of etcd or of its last quorum.
  size_t voter_count_ = 0;
  // These three are since the last successful check of the database.
  int stall_count_ = 0;
  int crash_count_ = 0;
  // The database has failed a check, so its log takes no part in a restart.
  bool is_disk_damaged_ = false;
  TaskGroup task_;
};

}  // namespace keylease::metadata
