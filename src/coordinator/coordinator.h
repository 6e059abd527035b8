// The coordinator role: a standby that leads its shard whenever it wins the election.
#pragma once

#include <grpcpp/impl/codegen/service_type.h>

#include <functional>
#include <memory>
#include <optional>

#include "coordinator/leader_choice.h"
#include "coordinator/reachability_monitor.h"
#include "coordinator/term.h"
#include "metadata/campaign.h"
#include "net/frames/server.h"
#include "net/hosted_node.h"

namespace keylease::coordinator {

// What a simulation replaces.
struct CoordinatorEnvironment {
  metadata::EtcdMembers etcd_members;
  // Each call returns a new client, which knows no store group.
  std::function<std::unique_ptr<store::ObjectStore>(Runtime&, bool is_background)>
      create_store_client;
  // Null in a simulation.
  std::shared_ptr<GenerationLog> generation_log;
  // Returns what the process has sent to other nodes so far. May be null.
  std::function<uint64_t()> get_sent_bytes;
};

class Coordinator final : public HostedNode {
 public:
  static absl::StatusOr<std::unique_ptr<Coordinator>> Create(Runtime& runtime,
                                                             v1::NodeConfig config,
                                                             CoordinatorEnvironment environment);

  void FillStatus(v1::NodeStatus& status) const override;
  // Resigns, so that a standby takes over at once.
  Task<void> PrepareToStop() override;
  std::vector<grpc::Service*> GetGrpcServices() override;

  const std::shared_ptr<GenerationLog>& GetGenerationLog() const {
    return environment_.generation_log;
  }
  // Requires a generation log.
  LedgerReplica& GetLedgerReplica() { return *ledger_; }

  // Runs one of the operator's calls of Term. Fails with UNAVAILABLE unless this node leads the
  // main shard until the call ends. See Term::RunCall.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> CallTerm(Task<absl::StatusOr<Response>> (Term::*method)(Request),
                                          std::type_identity_t<Request> request) {
    if (!term_ || remote_scheduler_) {
      co_return MakeError(ErrorCode::kUnavailable, "this coordinator does not lead the main shard");
    }
    co_return co_await term_->RunCall(((*term_).*method)(std::move(request)));
  }

 private:
  Coordinator(Runtime& runtime, v1::NodeConfig config, CoordinatorEnvironment environment,
              std::unique_ptr<Listener> listener);

  void ReportTermProblems(v1::NodeStatus& status) const;
  Task<void> RunElections();
  Task<bool> ProbeCoordinator(std::string node_name);
  bool ObserveLeader(const absl::StatusOr<v1::LeaderRecord>& leader);
  // Finishes only if the term cannot start.
  Task<absl::Status> RunTerm();
  // See ReachabilityMonitor::Measure.
  v1::Reachability MeasureReachability(const v1::Reachability& scope);
  Task<absl::Status> PublishReachability();
  Task<void> AnnounceEpoch();
  // Returns OK once the session has ended, or another coordinator has announced a later epoch.
  Task<absl::Status> WaitUntilReplaced();
  // Resigns, unless it has just done so for this reason. Returns the error for the request.
  absl::Status HandleGenerationLogFailure(absl::Status failure);
  // Clears `generation_log_failure_` once the log is writable.
  Task<void> ProbeGenerationLog();
  Task<void> AcceptLink(net::Connection connection);
  Task<net::Message> AnswerHeartbeat(const Identity& peer, net::Message message);
  Task<net::Message> ServeShardRequest(const Identity& peer, net::Message message);

  Runtime& runtime_;
  const v1::NodeConfig config_;
  const CoordinatorEnvironment environment_;
  ReachabilityMonitor monitor_;
  // Null in the main shard.
  const std::unique_ptr<RemoteSchedulerLink> remote_scheduler_;
  ShardClient relay_client_{runtime_, config_};
  LinkProbe& link_probe_ = monitor_.GetLinkProbe();
  HandoverTimer handover_timer_;
  // This standby lacks gateways or workers, and the leader had both at its last commit. A takeover
  // would then stop all jobs, so it waits longer for a late commit.
  bool would_takeover_stop_jobs_ = false;
  // The epoch and sequence number of the last leader record that was read.
  std::optional<std::pair<uint64_t, uint64_t>> observed_commit_;
  uint64_t min_epoch_ = 1;
  // Null without a generation log.
  const std::unique_ptr<LedgerReplica> ledger_ =
      environment_.generation_log ? std::make_unique<LedgerReplica>(runtime_, config_) : nullptr;
  // Why the last term could not start, and why etcd is unavailable to a standby.
  absl::Status term_failure_;
  absl::Status etcd_failure_;
  absl::Status generation_log_failure_;
  // Until then, a failure of the generation log causes no resignation.
  std::optional<TimePoint> resignation_hold_down_end_;
  // The epoch of the last term that such a failure ended.
  uint64_t resigned_epoch_ = 0;
  int failed_poll_count_ = 0;
  bool is_stopping_ = false;

  std::unique_ptr<metadata::ShardSession> session_;
  Condition replaced_{runtime_};
  Condition term_started_{runtime_};
  // RunTerm owns the term.
  Term* term_ = nullptr;
  std::optional<v1::Reachability> reachability_;

  std::unique_ptr<grpc::Service> operator_service_;
  TaskGroup tasks_;
  net::Server server_;
};

}  // namespace keylease::coordinator
