#include "coordinator/term.h"

#include "base/status.h"
#include "net/node.h"

namespace keylease::coordinator {
namespace {

void AddTenantSettings(const v1::TenantRecord& tenant, v1::CoordinatorToGateway& message) {
  (*message.mutable_call_rate_quotas())[tenant.name()] = tenant.settings().call_rate_quota();
  v1::CoordinatorToGateway::Tenant& entry = (*message.mutable_tenants())[tenant.name()];
  entry.set_weight(tenant.settings().weight());
  *entry.mutable_revoked_serials() = tenant.revoked_serials();
}

// A tenant may have 1,024 circuits, whose copy would dominate the cost of a request for one.
v1::TenantRecord CopyWithOneCircuit(v1::TenantRecord& tenant, const std::string& circuit_name) {
  v1::TenantRecord circuits;
  const auto swap_circuits = [&] {
    tenant.mutable_circuits()->swap(*circuits.mutable_circuits());
    tenant.mutable_pending_circuits()->swap(*circuits.mutable_pending_circuits());
  };
  swap_circuits();
  v1::TenantRecord copy = tenant;
  swap_circuits();
  if (const auto circuit = tenant.circuits().find(circuit_name);
      circuit != tenant.circuits().end()) {
    copy.mutable_circuits()->insert(*circuit);
  }
  return copy;
}

}  // namespace

absl::StatusOr<std::unique_ptr<scheduler::Scheduler>> CreateScheduler(
    const v1::ClusterSettings& settings, uint64_t epoch) {
  scheduler::SchedulerOptions options;
  if (!settings.policy().empty()) options.policy = settings.policy();
  options.epoch = epoch;
  options.tuning.insert(settings.tuning().begin(), settings.tuning().end());
  return scheduler::Scheduler::Create(options);
}

absl::StatusOr<std::unique_ptr<Term>> Term::Start(const v1::NodeConfig& config,
                                                  metadata::CellSession& session,
                                                  store::StoreClient& stores, ObjectCaches& caches,
                                                  CellRecords records) {
  KL_ASSIGN_OR_RETURN(auto scheduler, CreateScheduler(config.settings(), session.GetEpoch()));
  std::unique_ptr<Term> term(
      new Term(config, session, stores, caches, std::move(scheduler), records));
  KL_RETURN_IF_ERROR(term->Recover());
  term->context_.GetLoop().Start();
  return term;
}

Term::Term(const v1::NodeConfig& config, metadata::CellSession& session, store::StoreClient& stores,
           ObjectCaches& caches, std::unique_ptr<scheduler::Scheduler> scheduler,
           CellRecords& records)
    : config_(config),
      scheduler_(std::move(scheduler)),
      context_(config.node().cell(), session, stores, [this] { FinishBatch(); }),
      registry_(context_, records),
      table_(context_, records),
      dependencies_{context_,           registry_,  caches,  table_,
                    admission_numbers_, collector_, backup_, *scheduler_},
      generations_(dependencies_, registry_, jobs_, workers_,
                   std::chrono::seconds(config.settings().drain_timeout_s())),
      gateways_(context_, {std::bind_front(&Term::SendInitialGatewayState, this),
                           std::bind_front(&Term::HandleGatewayMessage, this),
                           [](const GatewayStreams::PeerPointer& /*peer*/) {}}) {}

Term::~Term() {
  context_.GetLoop().Stop();
  gateways_.CloseAll();
  workers_.GetStreams().CloseAll();
}

absl::Status Term::Recover() {
  for (auto& entry : registry_.GetTenants()) {
    KL_RETURN_IF_ERROR(PublishTenant(&entry.second).status());
  }
  jobs_.Recover();
  generations_.Recover();
  return absl::OkStatus();
}

absl::StatusOr<v1::TenantRecord> Term::PublishTenant(
    const absl::StatusOr<v1::TenantRecord*>& tenant) {
  KL_RETURN_IF_ERROR(tenant.status());
  scheduler_->SetTenant((*tenant)->name(), {.weight = (*tenant)->settings().weight()});
  for (const GatewayStreams::PeerPointer& peer : gateways_.GetPeers()) {
    AddTenantSettings(**tenant, gateways_.GetOutbox(peer));
  }
  return **tenant;
}

absl::StatusOr<v1::TenantRecord> Term::CreateTenant(const v1::CreateTenantRequest& request) {
  return PublishTenant(registry_.CreateTenant(request));
}

absl::StatusOr<v1::TenantRecord> Term::UpdateTenant(const v1::UpdateTenantRequest& request) {
  return PublishTenant(registry_.UpdateTenant(request));
}

absl::StatusOr<v1::CellRecord> Term::AddStoreGroup(const v1::StoreGroup& group) {
  KL_RETURN_IF_ERROR(registry_.AddStoreGroup(group));
  context_.RunWhenDurable([this] {
    workers_.PublishCell();
    for (const GatewayStreams::PeerPointer& peer : gateways_.GetPeers())
      SendInitialGatewayState(peer);
  });
  return registry_.GetCell();
}

absl::StatusOr<v1::CellRecord> Term::SetWorkerDraining(
    const v1::SetWorkerDrainingRequest& request) {
  KL_RETURN_IF_ERROR(registry_.SetWorkerDraining(request.worker(), request.draining()));
  workers_.PublishCell();
  return registry_.GetCell();
}

absl::StatusOr<v1::GetCellResponse> Term::GetCell(const v1::GetCellRequest& /*request*/) {
  v1::GetCellResponse response;
  response.set_coordinator(config_.node().name());
  response.set_epoch(context_.GetEpoch());
  *response.mutable_cell() = registry_.GetCell();
  for (const auto& entry : registry_.GetTenants()) *response.add_tenants() = entry.second;
  *response.mutable_pool() = scheduler_->GetSnapshot();
  response.set_gateway_count(gateways_.GetPeers().size());
  response.set_open_job_count(jobs_.CountOpenJobs());
  response.set_recent_job_count(table_.CountRecentJobs());
  response.set_busy_seconds(
      std::chrono::duration<double>(context_.GetLoop().GetBusyTime()).count());
  return response;
}

void Term::SendInitialGatewayState(const GatewayStreams::PeerPointer& peer) {
  v1::CoordinatorToGateway& message = gateways_.GetOutbox(peer);
  message.set_epoch(context_.GetEpoch());
  *message.mutable_store_groups() = registry_.GetDurableStoreGroups();
  message.set_upload_token_key(upload_token_key_);
  for (const auto& entry : registry_.GetTenants()) AddTenantSettings(entry.second, message);
}

void Term::HandleGatewayMessage(const GatewayStreams::PeerPointer& peer,
                                v1::GatewayToCoordinator& message) {
  for (v1::TenantRequest& request : *message.mutable_requests()) {
    HandleRequest(request, [this, peer, id = request.id()](v1::TenantResponse response) {
      response.set_id(id);
      *gateways_.GetOutbox(peer).add_responses() = std::move(response);
    });
  }
}

void Term::HandleRequest(v1::TenantRequest& request, Reply reply) {
  const absl::StatusOr<v1::TenantRecord*> authorized = registry_.AuthorizeTenant(request);
  if (!authorized.ok()) return context_.FailWhenDurable(std::move(reply), authorized.status());
  v1::TenantRecord& tenant = **authorized;
  switch (request.operation_case()) {
    case v1::TenantRequest::kReadTenant:
      return ReplyWithTenant(absl::OkStatus(), tenant,
                             request.read_tenant().has_circuit_name()
                                 ? std::optional(request.read_tenant().circuit_name())
                                 : std::nullopt,
                             std::move(reply));
    case v1::TenantRequest::kPutCircuit:
      return ReplyWithTenant(registry_.PutCircuit(tenant, request.put_circuit()), tenant, "",
                             std::move(reply));
    case v1::TenantRequest::kBeginKeyUpload:
      return generations_.BeginKeyUpload(
          tenant, request.begin_key_upload(),
          [this, &tenant, reply = std::move(reply)](const absl::Status& status) {
            ReplyWithTenant(status, tenant, "", reply);
          });
    case v1::TenantRequest::kCommitManifest:
      return generations_.CommitManifest(tenant, request.commit_manifest(), std::move(reply));
    case v1::TenantRequest::kAdmitJob:
      return admissions_.AdmitJob(tenant, request, std::move(reply));
    case v1::TenantRequest::kAcceptJob:
      return admissions_.AcceptJob(tenant, *request.mutable_accept_job(), std::move(reply));
    case v1::TenantRequest::kReadJob:
      return VisitJob(
          tenant, request.read_job().job_id(), std::move(reply),
          [this, wait_ms = request.read_job().wait_ms()](const JobPointer& job, Reply send) {
            jobs_.ReplyWithJob(job, wait_ms, std::move(send));
          });
    case v1::TenantRequest::kCancelJob:
      return VisitJob(tenant, request.cancel_job(), std::move(reply),
                      [this](const JobPointer& job, Reply send) {
                        jobs_.CancelJob(job);
                        jobs_.ReplyWithJob(job, 0, std::move(send));
                      });
    case v1::TenantRequest::kDeleteJob:
      return VisitJob(tenant, request.delete_job(), std::move(reply),
                      [this](const JobPointer& job, Reply send) {
                        jobs_.DeleteJob(job);
                        context_.ReplyWhenDurable(std::move(send), {});
                      });
    case v1::TenantRequest::kListJobs:
      return table_.List(tenant, request.list_jobs(), std::move(reply));
    default:
      break;
  }
  reply(MakeErrorResponse(
      MakeError(ErrorCode::kInvalidArgument, "this coordinator does not know the operation")));
}

void Term::ReplyWithTenant(const absl::Status& status, v1::TenantRecord& tenant,
                           const std::optional<std::string>& circuit_name, Reply reply) {
  if (!status.ok()) return context_.FailWhenDurable(std::move(reply), status);
  v1::TenantResponse response;
  *response.mutable_tenant() = circuit_name ? CopyWithOneCircuit(tenant, *circuit_name) : tenant;
  context_.ReplyWhenDurable(std::move(reply), std::move(response));
}

void Term::VisitJob(const v1::TenantRecord& tenant, const std::string& job_id, Reply reply,
                    std::function<void(const JobPointer&, Reply)> handle) {
  table_.Find(tenant, job_id,
              [this, reply = std::move(reply),
               handle = std::move(handle)](const absl::StatusOr<JobPointer>& job) mutable {
                if (!job.ok()) return context_.FailWhenDurable(std::move(reply), job.status());
                handle(*job, std::move(reply));
              });
}

void Term::FinishBatch() {
  const EventLoop::Clock::time_point now = EventLoop::Clock::now();
  scheduler::SchedulerOutput output = scheduler_->Advance(now);
  for (auto& command : output.commands) workers_.SendCommand(std::move(command));
  for (auto& completion : output.completions) jobs_.CompleteJob(std::move(completion));
  if (output.wake_time != scheduler::TimePoint::max() &&
      (wake_time_ <= now || output.wake_time < wake_time_)) {
    wake_time_ = output.wake_time;
    context_.GetLoop().PostAt(wake_time_, [] {});
  }
  workers_.GetStreams().Flush();
  gateways_.Flush();
}

}  // namespace keylease::coordinator
