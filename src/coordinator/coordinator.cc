#include "coordinator/coordinator.h"

#include <fmt/format.h>

#include <list>

#include "base/logging.h"
#include "base/metrics.h"
#include "coordinator/operator_service.h"
#include "coordinator/shard/takeover.h"
#include "net/node.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;

// Long enough for a standby to take over from a coordinator that has given way or cannot lead.
constexpr Duration kRetryDelay = milliseconds(500);
constexpr Duration kPermanentFailureDelay = milliseconds(5000);
// A coordinator defers its takeovers if it gives way twice within kRepeatedHandoverPeriod, the
// second time after a short term. It would otherwise win every election against a slower one.
constexpr Duration kRepeatedHandoverPeriod = std::chrono::minutes(5);
constexpr Duration kShortTermDuration = std::chrono::seconds(20);
constexpr Duration kDeferralPeriod = std::chrono::minutes(3);
// After any handover. A standby on a slow link needs this long for the takeover that it requested.
constexpr Duration kHandoverDeferralPeriod = std::chrono::seconds(5);
// Gateways and workers find a new leader within this time.
constexpr Duration kAttachPeriod = milliseconds(2500);
constexpr Duration kReachabilityInterval = milliseconds(200);
// A standby has then tried every etcd member twice.
constexpr int kMaxFailedPollCount = 6;
// Bounds the interruptions of jobs while no coordinator of the shard can write its generation log.
constexpr Duration kResignationHoldDown = std::chrono::seconds(60);
constexpr Duration kGenerationLogProbeInterval = std::chrono::seconds(2);

bool CanRunJobs(const v1::Reachability& reachability) {
  return reachability.gateways().count() > 0 && reachability.workers().count() > 0;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Coordinator>> Coordinator::Create(
    Runtime& runtime, v1::NodeConfig config, CoordinatorEnvironment environment) {
  // Refuses a misspelled policy now instead of at the election.
  KL_RETURN_IF_ERROR(CreateScheduler(config.settings(), 1).status());
  KL_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener,
                      runtime.Listen(GetBindAddress(config, config.node().address())));
  return std::unique_ptr<Coordinator>(
      new Coordinator(runtime, std::move(config), std::move(environment), std::move(listener)));
}

Coordinator::Coordinator(Runtime& runtime, v1::NodeConfig config,
                         CoordinatorEnvironment environment, std::unique_ptr<Listener> listener)
    : HostedNode(config.node()),
      runtime_(runtime),
      config_(std::move(config)),
      environment_(std::move(environment)),
      monitor_(runtime, config_,
               environment_.create_store_client(runtime_, /*is_background=*/false),
               environment_.get_sent_bytes),
      remote_scheduler_(
          config_.node().cell() == kMainShard
              ? nullptr
              : std::make_unique<RemoteSchedulerLink>(
                    runtime, GetCoordinatorEndpoints(config_, kMainShard), config_.node().cell())),
      server_(runtime, std::move(listener),
              {.allowed_roles = {Role::kGateway, Role::kWorker, Role::kCoordinator},
               .handle_request = std::bind_front(&Coordinator::ServeShardRequest, this),
               .handle_stream = std::bind_front(&Coordinator::AcceptLink, this),
               .get_status = [this] { return GetStatus(); }}) {
  tasks_.Spawn(RunElections());
}

std::vector<grpc::Service*> Coordinator::GetGrpcServices() {
  if (!operator_service_) operator_service_ = CreateOperatorService(runtime_, *this);
  return {operator_service_.get()};
}

void Coordinator::FillStatus(v1::NodeStatus& status) const {
  status.set_leader(term_ != nullptr);
  for (const absl::Status& failure : {term_failure_, etcd_failure_, generation_log_failure_}) {
    if (!failure.ok()) ReportProblem(status, std::string(failure.message()));
  }
  if (reachability_) ReportTermProblems(status);
  absl::Status failure = ledger_ ? ledger_->GetDiskFailure() : absl::OkStatus();
  if (term_ != nullptr) failure.Update(term_->GetExportFailure());
  if (status.serving() && !failure.ok()) {
    status.set_is_degraded(true);
    status.set_detail(std::string(failure.message()));
  }
}

void Coordinator::ReportTermProblems(v1::NodeStatus& status) const {
  const std::vector<Identity> peers = term_->ListResponsivePeers();
  const auto lacks_role = [&](Role role) {
    return std::ranges::count(peers, role, &Identity::role) == 0;
  };
  if (lacks_role(Role::kGateway)) ReportProblem(status, "no gateway is attached");
  if (remote_scheduler_ && !remote_scheduler_->IsResponsive()) {
    ReportProblem(status, "the main shard's leader is not attached");
  } else if (remote_scheduler_ && remote_scheduler_->LosesLargeMessages()) {
    ReportProblem(status, "large messages do not reach the main shard's leader");
  }
  if (!remote_scheduler_ && lacks_role(Role::kWorker)) {
    ReportProblem(status, "no worker is attached");
  }
  for (const uint32_t group : reachability_->unreachable_store_groups()) {
    ReportProblem(status, fmt::format("store group {} has no reachable quorum", group));
  }
}

Task<void> Coordinator::PrepareToStop() {
  is_stopping_ = true;
  if (!session_) co_return;
  session_->Close(MakeError(ErrorCode::kUnavailable, "the node is stopping"));
  while (session_) co_await runtime_.Sleep(milliseconds(1));
}

absl::Status Coordinator::HandleGenerationLogFailure(absl::Status failure) {
  const bool is_probing = !generation_log_failure_.ok();
  generation_log_failure_ =
      AddContext(failure, config_.node().name() + " cannot write its generation log");
  if (!is_probing) tasks_.Spawn(ProbeGenerationLog());
  const TimePoint now = runtime_.GetTime();
  const bool has_standby = GetCoordinatorEndpoints(config_, config_.node().cell()).size() > 1;
  if (has_standby && now >= resignation_hold_down_end_.value_or(now)) {
    resignation_hold_down_end_ = now + kResignationHoldDown;
    resigned_epoch_ = session_->GetEpoch();
    session_->Close(
        MakeError(ErrorCode::kUnavailable, std::string(generation_log_failure_.message())));
  }
  if (resigned_epoch_ != session_->GetEpoch()) return generation_log_failure_;
  // The client repeats the request at the next leader.
  return MakeError(ErrorCode::kUnavailable, std::string(generation_log_failure_.message()));
}

Task<void> Coordinator::ProbeGenerationLog() {
  while (true) {
    co_await runtime_.Sleep(kGenerationLogProbeInterval);
    const absl::Status status = co_await RunOnPool(
        runtime_, Pool::kDisk, [log = environment_.generation_log] { return log->RewriteLog(); });
    if (status.ok()) break;
  }
  generation_log_failure_ = absl::OkStatus();
}

Task<void> Coordinator::AcceptLink(net::Connection connection) {
  if (term_ != nullptr) term_->Attach(std::move(connection));
  co_return;
}

Task<net::Message> Coordinator::AnswerHeartbeat(const Identity& peer, net::Message message) {
  v1::HeartbeatResponse response;
  if (term_ != nullptr) {
    response.set_total_loop_lag_us(term_->GetLoopMonitor().GetTotalLag() /
                                   std::chrono::microseconds(1));
  }
  if (message.header == net::kEchoHeader) {
    co_return net::Message{response.SerializeAsString(), std::move(message.payload)};
  }
  v1::Heartbeat heartbeat;
  const std::string_view bytes = message.payload.GetView();
  if (heartbeat.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    const bool awaits_leader = heartbeat.awaits_leader();
    response.set_requests_echo(monitor_.GetPeers().RecordHeartbeat(
        peer, std::move(heartbeat),
        {.is_leader = term_ != nullptr,
         .is_congested = link_probe_.IsCongested(),
         .is_overloaded = term_ != nullptr && term_->GetLoopMonitor().IsOverloaded()}));
    if (awaits_leader && term_ == nullptr) {
      co_await WhenAny(runtime_, term_started_.Wait(), runtime_.Sleep(net::kHeartbeatInterval));
    }
  }
  response.set_is_standby(term_ == nullptr);
  response.set_worker_count(monitor_.GetPeers().GetWorkerCount());
  co_return net::Message{response.SerializeAsString()};
}

Task<net::Message> Coordinator::ServeShardRequest(const Identity& peer, net::Message message) {
  if (message.header == net::kHeartbeatHeader || message.header == net::kEchoHeader) {
    co_return co_await AnswerHeartbeat(peer, std::move(message));
  }
  v1::ShardRequest request;
  const std::string_view bytes = message.payload.GetView();
  const bool is_leader = term_ != nullptr;
  absl::StatusOr<v1::ShardResponse> result;
  if (peer.role != Role::kCoordinator) {
    result = MakeError(ErrorCode::kPermissionDenied, "only a coordinator may call a shard");
  } else if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    result = MakeError(ErrorCode::kUnavailable, "the coordinator cannot parse the request");
  } else if (ledger_ && (request.has_merge_ledger() || request.has_read_ledger())) {
    result = co_await ledger_->HandleRequest(std::move(request));
  } else if (!is_leader && !request.has_relay()) {
    result = MakeError(ErrorCode::kUnavailable, "the coordinator has not handled the request");
  } else if (request.has_relay()) {
    result = co_await relay_client_.RelayRequest(std::move(*request.mutable_relay()));
  } else if (request.has_probe()) {
    result.emplace();
  } else if (request.has_announce_epoch()) {
    if (request.announce_epoch() > session_->GetEpoch()) replaced_.NotifyAll();
    result.emplace();
  } else {
    result = co_await term_->RunCall(term_->HandleShardRequest(std::move(request)));
  }
  const v1::Error error = ToErrorProto(result.status());
  v1::ShardResponse response = std::move(result).value_or(v1::ShardResponse());
  *response.mutable_error() = error;
  response.set_is_leader(is_leader);
  co_return net::Message{.payload = Buffer(response.SerializeAsString())};
}

// A leader that is cut off from etcd would keep its gateways and workers until its commit timed
// out.
Task<void> Coordinator::AnnounceEpoch() {
  v1::ShardRequest request;
  request.set_announce_epoch(session_->GetEpoch());
  std::list<net::Channel> channels;
  std::vector<Task<absl::StatusOr<net::Message>>> calls;
  for (const Endpoint& endpoint : GetCoordinatorEndpoints(config_, config_.node().cell())) {
    if (endpoint.node_name == config_.node().name()) continue;
    calls.push_back(channels.emplace_back(runtime_, endpoint)
                        .Call({.payload = Buffer(request.SerializeAsString())}));
  }
  co_await WhenAll(runtime_, std::move(calls));
}

Task<absl::Status> Coordinator::WaitUntilReplaced() {
  co_await WhenAny(runtime_, IgnoreResult(session_->WaitUntilEnded()), replaced_.Wait());
  co_return absl::OkStatus();
}

Task<void> Coordinator::RunElections() {
  if (ledger_) co_await ledger_->WaitUntilLoaded();
  TimePoint giving_way_time = TimePoint::min();
  Duration deferral_period{};
  while (!is_stopping_) {
    auto session = co_await metadata::Campaign(
        runtime_, {.members = environment_.etcd_members,
                   .shard_name = config_.node().cell(),
                   .node_name = config_.node().name(),
                   .min_epoch = min_epoch_,
                   .deferral_period = std::exchange(deferral_period, {}),
                   .should_defer = [this] { return would_takeover_stop_jobs_; },
                   .probe_node = std::bind_front(&Coordinator::ProbeCoordinator, this),
                   .observe_leader = std::bind_front(&Coordinator::ObserveLeader, this)});
    absl::Status failure = session.status();
    if (session.ok()) {
      failed_poll_count_ = 0;
      etcd_failure_ = absl::OkStatus();
      session_ = *std::move(session);
      session_->SetLinkCongested(link_probe_.IsCongested());
      const TimePoint start_time = runtime_.GetTime();
      failure = co_await WhenAny(runtime_, RunTerm(), WaitUntilReplaced());
      session_->Close(failure.ok() ? MakeError(ErrorCode::kUnavailable, "another coordinator leads")
                                   : failure);
      const absl::Status reason = co_await session_->WaitUntilEnded();
      session_ = nullptr;
      LogEvent(LogLevel::kWarning, "term_lost", {{"error", reason}});
      // A successor publishes what it reaches only after it has loaded the shard.
      would_takeover_stop_jobs_ = HasErrorCode(reason, ErrorCode::kCancelled);
      if (HasErrorCode(reason, ErrorCode::kCancelled)) {
        link_probe_.RequestSample();
        deferral_period = kHandoverDeferralPeriod;
        const TimePoint now = runtime_.GetTime();
        if (now < std::exchange(giving_way_time, now) + kRepeatedHandoverPeriod &&
            now - start_time < kShortTermDuration) {
          deferral_period = kDeferralPeriod;
        }
      }
    }
    if (!failure.ok()) LogEvent(LogLevel::kError, "term_failed", {{"error", failure}});
    term_failure_ = failure;
    const bool is_transient =
        (failure.ok() || IsRetryable(failure)) && generation_log_failure_.ok();
    co_await runtime_.Sleep(is_transient ? kRetryDelay : kPermanentFailureDelay);
  }
}

Task<bool> Coordinator::ProbeCoordinator(std::string node_name) {
  const auto node = std::ranges::find(config_.peers(), node_name, &v1::NodeDescription::name);
  // Nothing is known of a coordinator that was added after this one started.
  if (node == config_.peers().end()) co_return true;
  co_return (co_await net::FetchHello(runtime_, GetEndpoint(*node))).ok();
}

bool Coordinator::ObserveLeader(const absl::StatusOr<v1::LeaderRecord>& leader) {
  failed_poll_count_ = leader.ok() ? 0 : failed_poll_count_ + 1;
  etcd_failure_ = failed_poll_count_ < kMaxFailedPollCount
                      ? absl::OkStatus()
                      : AddContext(leader.status(), "cannot read the leader record in etcd");
  if (!leader.ok()) return false;
  const std::pair commit(leader->epoch(), leader->sequence());
  // The first record that a process reads may be of a leader that has stopped.
  const auto previous_commit = std::exchange(observed_commit_, commit);
  const bool is_new_commit = previous_commit && previous_commit != commit;
  const v1::Reachability reachability = MeasureReachability(leader->reachability());
  std::optional<Advantage> advantage;
  if (leader->has_reachability() && leader->node_name() != config_.node().name()) {
    term_failure_ = absl::OkStatus();
    advantage = FindAdvantage(reachability, leader->reachability());
    if (is_new_commit) would_takeover_stop_jobs_ = CanRunJobs(leader->reachability());
  }
  if (CanRunJobs(reachability)) would_takeover_stop_jobs_ = false;
  if (!handover_timer_.ShouldRequestHandover(leader->epoch(), advantage, runtime_.GetTime())) {
    return false;
  }
  LogEvent(LogLevel::kInfo, "handover_requested",
           {{"leader", leader->node_name()}, {"advantage", advantage->name}});
  return true;
}

v1::Reachability Coordinator::MeasureReachability(const v1::Reachability& scope) {
  v1::Reachability reachability = monitor_.Measure(scope, /*is_leader=*/term_ != nullptr);
  reachability.set_lacks_scheduler(remote_scheduler_ && (!remote_scheduler_->IsResponsive() ||
                                                         remote_scheduler_->LosesLargeMessages()));
  reachability.set_lacks_generation_log(!generation_log_failure_.ok());
  return reachability;
}

Task<absl::Status> Coordinator::RunTerm() {
  static auto& leader_gauge = GetGauge("coordinator_leader", "1 while this coordinator is active");
  // A restore can remove a store group, so no client outlives its term.
  const auto stores = environment_.create_store_client(runtime_, /*is_background=*/true);
  KL_CO_ASSIGN_OR_RETURN(PartitionedRecords records,
                         co_await TakeOverShard(runtime_, config_, *session_, *stores, min_epoch_));
  Term term(
      {runtime_, config_, *session_, *stores, remote_scheduler_.get(), environment_.generation_log,
       std::bind_front(&Coordinator::HandleGenerationLogFailure, this), ledger_.get(), link_probe_},
      std::move(records));
  term_ = &term;
  term_started_.NotifyAll();
  term_failure_ = absl::OkStatus();
  leader_gauge.Set(1);
  const absl::Cleanup end_term = [this] {
    term_ = nullptr;
    reachability_.reset();
    leader_gauge.Set(0);
  };
  LogEvent(LogLevel::kInfo, "term_started", {{"epoch", session_->GetEpoch()}});
  term.Spawn(AnnounceEpoch());
  co_return co_await PublishReachability();
}

Task<absl::Status> Coordinator::PublishReachability() {
  co_await runtime_.Sleep(kAttachPeriod);
  while (true) {
    std::vector<v1::StoreGroup> groups = term_->GetStoreGroups();
    std::erase_if(groups, std::mem_fn(&v1::StoreGroup::is_merged));
    monitor_.GetStoreProbe().AddGroups(groups);
    v1::Reachability scope;
    for (const v1::StoreGroup& group : groups) scope.add_store_groups(group.index());
    *scope.mutable_draining_workers() = term_->GetDurableRecord().draining_workers();
    for (const Identity& peer : term_->ListResponsivePeers())
      monitor_.GetPeers().RecordStream(peer);
    session_->SetLinkCongested(link_probe_.IsCongested());
    session_->SetReachability(reachability_.emplace(MeasureReachability(scope)));
    co_await runtime_.Sleep(kReachabilityInterval);
  }
}

}  // namespace keylease::coordinator
