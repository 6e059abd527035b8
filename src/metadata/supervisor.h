// Runs one etcd member so that an old, empty or damaged disk loses no confirmed write.
#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "keylease/v1/metadata.grpc.pb.h"
#include "metadata/etcd_client.h"
#include "metadata/etcd_process.h"
#include "metadata/member_check.h"
#include "net/grpc/rpc.h"

namespace keylease::metadata {

// Any disk may have been rolled back while its etcd was stopped, and stock etcd would vote with it.
// So a stopped member starts again only in one of two ways:
//
//  - Rejoin. If the others have a quorum, it removes itself, is added as a new learner, erases its
//    directory, catches up and is promoted.
//  - Restart. If all three are stopped, their logs are compared (restart_plan.h). The members of
//    the plan start, and the others rejoin.
//
// Supervisors only read each other's state. Two reads with the same stop tokens prove that all
// three were stopped at once. The first member to start publishes its plan, and another follows it
// only while its own token is the one in the plan. A running member stops only if it lacks a
// quorum and both other supervisors answer, so a partition by itself stops nothing.
//
// A running member checks its database (member_check.h). A rejoining member copies etcd's leader,
// and so waits until the leader is intact. A damaged member hands over the leadership, and rejoins
// once the other two have a quorum without it.
//
// Thread-safe.
class Supervisor {
 public:
  // `config` must name three metadata nodes, this one included.
  Supervisor(v1::NodeConfig config, const TlsContext& tls);

  // Starts supervising. The destructor stops etcd.
  void Start();

  v1::MemberState GetState(bool read_log) const;
  void FillStatus(v1::NodeStatus& status) const;
  void PermitBootstrap();
  absl::Status RequestForcedRecovery();

 private:
  using Clock = std::chrono::steady_clock;

  struct Peer {
    v1::NodeDescription description;
    std::unique_ptr<v1::Supervisor::Stub> supervisor;
    EtcdClient etcd;
  };

  // One execution of etcd.
  struct EtcdRun {
    std::unique_ptr<EtcdProcess> process;
    EtcdStartMode mode;
    // Since when a quorum has been missing with both peers reachable.
    Clock::time_point stall_start_time;
    MemberCheck check;
    Clock::time_point next_check_time;
    // The result of the last check. DATA_LOSS is final.
    absl::Status check_status = absl::UnavailableError("the database has not been checked yet");
    bool is_access_restricted = false;
    bool had_quorum = false;
    // For kJoin: the member to promote once it has applied `catch_up_index`.
    uint64_t learner_id = 0;
    uint64_t catch_up_index = 0;

    bool IsLearner() const { return mode == EtcdStartMode::kJoin && !had_quorum; }
  };

  void Run(const std::stop_token& stop_token);
  // These return why the member does not serve.
  absl::Status SuperviseStoppedMember();
  absl::Status SuperviseRunningMember();
  absl::Status HandleMissingQuorum();
  absl::Status HandleQuorum();
  absl::Status CheckDatabase();
  absl::Status HandleDamage();

  bool IsQuorumImpossible(const std::vector<v1::MemberState>& peer_states) const;
  absl::Status Rejoin(const Peer& peer);
  absl::Status MaybePromote(const Peer& peer);
  absl::Status MaybeRestartCluster(const std::vector<v1::MemberState>& peer_states);
  absl::Status FollowPlan(const v1::RestartPlan& plan);
  absl::Status StartEtcd(EtcdStartMode mode, const std::vector<v1::NodeDescription>& members);
  void StopEtcd(std::string_view reason);
  // Reads the log and, if it differs from the published one, publishes it with a new stop token.
  void PublishLog();
  void WithdrawLog();

  // Returns the states of the peers that answer.
  std::vector<v1::MemberState> FetchPeerStates() const;
  // Returns the peers whose state satisfies `predicate`.
  std::vector<const Peer*> SelectPeers(const std::vector<v1::MemberState>& peer_states,
                                       bool (*predicate)(const v1::MemberState&)) const;

  const v1::NodeConfig config_;
  const std::vector<v1::NodeDescription> members_;
  const EtcdClient local_etcd_;
  std::vector<Peer> peers_;
  std::atomic<bool> forced_recovery_requested_ = false;

  // Only the supervising thread uses these. The counts are since the last successful check.
  std::optional<EtcdRun> run_;
  int stall_count_ = 0;
  int crash_count_ = 0;
  // The disk has proved unusable, and only a rejoin replaces it.
  std::atomic<bool> is_disk_damaged_ = false;

  // Guards the members below.
  mutable std::mutex mutex_;
  v1::MemberState state_;
  absl::Status status_ = absl::UnavailableError("starting");
  double etcd_cpu_seconds_ = 0;

  std::jthread thread_;
};

}  // namespace keylease::metadata
