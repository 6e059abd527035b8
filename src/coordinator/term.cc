#include "coordinator/term.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "absl/algorithm/container.h"
#include "absl/cleanup/cleanup.h"
#include "base/digest.h"
#include "base/identifiers.h"
#include "coordinator/node_directory.h"
#include "net/node.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"
#include "tenancy/tenant_id.h"

namespace keylease::coordinator {
namespace {

using TenantResult = absl::StatusOr<v1::TenantRecord>;

// Shorter than the timeout of an operator's call, so that no freeze follows an abandoned one.
constexpr std::chrono::seconds kTargetProbeTimeout{2};
// A disk that hangs for this long counts as failed.
constexpr std::chrono::seconds kGenerationLogTimeout{10};

// Sorts the tenants by name. Of one that two shards have reported during a move, keeps the later
// record.
void MergeTenants(google::protobuf::RepeatedPtrField<v1::TenantRecord>& tenants) {
  std::sort(tenants.pointer_begin(), tenants.pointer_end(),
            [](const auto* left, const auto* right) {
              return std::pair(std::string_view(left->name()), right->revision()) <
                     std::pair(std::string_view(right->name()), left->revision());
            });
  tenants.erase(std::ranges::unique(tenants, {}, &v1::TenantRecord::name).begin(), tenants.end());
}

// Otherwise the response would silently lack that shard's tenants.
absl::Status CheckShardsAreKnown(const v1::NodeConfig& config, const v1::NodeDirectory& directory,
                                 const v1::GetShardResponse& response) {
  const CoordinatorEndpoints known_shards = ListCoordinators(config, directory);
  for (const std::string& shard : response.referenced_shards()) {
    if (shard == kMainShard || known_shards.contains(shard) ||
        absl::c_linear_search(directory.removed_shards(), shard)) {
      continue;
    }
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("{} has tenants, but {} started before it was added; run "
                                 "`keylease cluster init`",
                                 shard, config.node().name()));
  }
  return absl::OkStatus();
}

void SeparateInactiveTenants(v1::GetShardResponse& response) {
  for (v1::TenantRecord& tenant : std::exchange(*response.mutable_tenants(), {})) {
    const bool is_active =
        tenant.state() == v1::TENANT_STATE_ACTIVE && tenant.name() != kCatalogTenantId;
    *(is_active ? response.add_tenants() : response.add_inactive_tenants()) = std::move(tenant);
  }
}

// By tenant.
using MoveCounts = std::map<std::string, uint32_t>;

// Returns the tenants of which `shard` has only stubs.
MoveCounts FindMissingTenants(const v1::GetShardResponse& shard) {
  MoveCounts counts;
  for (const v1::TenantRecord& stub : shard.tenant_stubs()) {
    if (shard.tenant_shards().contains(stub.name())) continue;
    uint32_t& count = counts[stub.name()];
    count = std::max(count, stub.location().move_count());
  }
  return counts;
}

}  // namespace

Term::MainParts::MainParts(Term& term)
    : dispatcher(term.runtime_, term.registry_.GetEpoch(),
                 // Coordinator::Create has validated the settings.
                 CreateScheduler(term.config_.settings(), term.registry_.GetEpoch()).value()),
      shard_links(term.runtime_, dispatcher, term.durable_record_),
      spares(term.runtime_, {.stores = GetPeers(term.config_, Role::kStore),
                             .timeout = GetSpareTimeout(term.config_.settings()),
                             .term = term.registry_.GetEpoch(),
                             .get_groups = std::bind_front(&Term::GetStoreGroups, &term),
                             .commit_group = std::bind_front(&Term::CommitStoreMembership, &term),
                             .list_inputs = std::bind_front(&Term::ListInputs, &term)}) {
  dispatcher.SetShard(term.durable_record_);
  dispatcher.WatchMaxWorkspace(std::bind_front(&Term::PublishMaxWorkspace, &term));
}

Term::Term(const Dependencies& dependencies, PartitionedRecords records)
    : runtime_(dependencies.runtime),
      config_(dependencies.config),
      stores_(dependencies.stores),
      remote_scheduler_(dependencies.remote_scheduler),
      generation_log_(dependencies.generation_log),
      handle_generation_log_failure_(dependencies.handle_generation_log_failure),
      ledger_(dependencies.ledger),
      link_probe_(dependencies.link_probe),
      upload_token_key_(runtime_.GenerateRandomBytes(kDigestSize)),
      durable_record_(records.owned.shard),
      registry_(runtime_, dependencies.session, stores_, config_.node().cell(),
                records.owned.shard),
      gateways_(runtime_, {.on_attach = std::bind_front(&Term::SendInitialState, this),
                           .on_message = std::bind_front(&Term::HandleMessage, this),
                           .on_detach = std::bind_front(&Term::HandleDetach, this)}) {
  ApplyDirectory();
  if (remote_scheduler_ != nullptr) {
    remote_scheduler_->WatchTopology(std::bind_front(&Term::AdoptTopology, this));
    remote_scheduler_->SetLeader(true);
  } else {
    main_.emplace(*this);
  }
  const auto cancel_requests = [this] {
    for (Gateways::Peer& gateway : gateways_.GetPeers()) gateway.tasks.CancelTasks();
  };
  host_.emplace(ShardHost::Dependencies{runtime_, config_, dependencies.session, registry_, stores_,
                                        GetScheduler(), other_shards_, cancel_requests,
                                        std::bind_front(&Term::PublishTenant, this), ledger_},
                std::move(records));
  if (ledger_ == nullptr) return;
  tasks_.Spawn(WatchLedger());
  tasks_.Spawn(ReapplyLedgerOnceCompared());
}

Task<void> Term::WatchLedger() {
  for (;; co_await ledger_->WaitForReceivedEntries()) host_->ReapplyLedger();
}

Task<void> Term::ReapplyLedgerOnceCompared() {
  co_await registry_.WaitUntilCompared();
  host_->ReapplyLedger();
}

Term::~Term() {
  if (remote_scheduler_ == nullptr) return;
  remote_scheduler_->WatchTopology(nullptr);
  remote_scheduler_->SetLeader(false);
}

SchedulerLink& Term::GetScheduler() {
  if (main_) return main_->scheduler;
  return *remote_scheduler_;
}

void Term::Attach(net::Connection connection) {
  if (connection.peer.role == Role::kGateway) return gateways_.Attach(std::move(connection));
  if (!main_) return;
  if (connection.peer.role == Role::kWorker)
    return main_->dispatcher.AttachWorker(std::move(connection));
  main_->shard_links.Attach(std::move(connection));
}

std::vector<Identity> Term::ListResponsivePeers() const {
  std::vector<Identity> peers;
  gateways_.AppendResponsivePeers(peers);
  if (main_) {
    main_->dispatcher.AppendResponsiveWorkers(peers);
    main_->shard_links.AppendResponsiveCoordinators(peers);
  }
  return peers;
}

std::vector<v1::StoreGroup> Term::GetStoreGroups() const {
  return {durable_record_.store_groups().begin(), durable_record_.store_groups().end()};
}

void Term::SendInitialState(Gateways::Peer& gateway) {
  gateway_links_[&gateway] = std::make_shared<GatewayLink>(
      [&gateway]() -> v1::CoordinatorToGateway& { return gateway.stream.GetOutbox(); });
  v1::CoordinatorToGateway& message = gateway.stream.GetOutbox();
  message.set_epoch(registry_.GetEpoch());
  *message.mutable_store_groups() = durable_record_.store_groups();
  message.set_upload_token_key(upload_token_key_);
  if (main_) {
    message.set_max_workspace_bytes(main_->dispatcher.GetMaxWorkspaceBytes());
    *message.mutable_directory() = durable_record_.directory();
  }
  for (const auto& [name, settings] : gateway_settings_)
    (*message.mutable_tenants())[name] = settings;
}

void Term::HandleMessage(Gateways::Peer& gateway, v1::GatewayToCoordinator& message) {
  const std::shared_ptr<const GatewayLink>& link = gateway_links_.at(&gateway);
  for (v1::TenantRequest& request : *message.mutable_requests()) {
    Reply reply(link, request.id());
    if (JobMachine::IsJobRequest(request) && host_->IsServing(request.tenant())) {
      host_->GetShard()->GetJobs().HandleRequest(request, std::move(reply));
    } else {
      gateway.tasks.Spawn(ServeRequest(std::move(request), std::move(reply)));
    }
  }
}

void Term::HandleDetach(Gateways::Peer& gateway) {
  gateway_links_.erase(&gateway);
  if (Shard* const shard = host_->GetShard()) shard->GetJobs().EndDetachedRuns();
}

Task<void> Term::ServeRequest(v1::TenantRequest request, Reply reply) {
  if (!host_->IsServing(request.tenant())) {
    std::optional<v1::TenantResponse> redirect = co_await host_->FindRoute(request.tenant());
    if (redirect) co_return reply.SendResponse(*std::move(redirect));
  }
  // This task is cancelled before the shard stops.
  Shard& shard = *host_->GetShard();
  if (JobMachine::IsJobRequest(request)) {
    shard.GetJobs().HandleRequest(request, std::move(reply));
  } else if (request.has_commit_manifest() && generation_log_) {
    reply.SendResponse(co_await CommitLoggedManifest(shard, request));
  } else {
    reply.SendResponse(co_await shard.HandleRequest(request));
  }
}

Task<absl::Status> Term::WriteGenerationLog(
    std::function<absl::Status(GenerationLog&)> write_entry) {
  const absl::Status status = co_await WithTimeout(
      runtime_, kGenerationLogTimeout,
      RunOnPool(runtime_, Pool::kDisk,
                [log = generation_log_, write = std::move(write_entry)] { return write(*log); }));
  co_return status.ok() ? status : handle_generation_log_failure_(status);
}

Task<v1::TenantResponse> Term::CommitLoggedManifest(Shard& shard, v1::TenantRequest& request) {
  auto& commit = *request.mutable_commit_manifest();
  const absl::Status status = co_await WriteGenerationLog(
      [tenant = request.tenant(), identity = commit.generation().identity(),
       restrictions = commit.key_restrictions(),
       ciphertext = std::exchange(*commit.mutable_seal_fingerprint(), {})](GenerationLog& log) {
        if (!ciphertext.empty()) {
          // The stores have it too, and a full disk must not stop the replacement of a secret.
          log.GetFingerprintArchive().AddFingerprint(tenant, identity, ciphertext).IgnoreError();
        }
        return log.RecordGeneration(tenant, identity.generation(), restrictions);
      });
  v1::TenantResponse response;
  if (!status.ok()) {
    *response.mutable_error() = ToErrorProto(status);
    co_return response;
  }
  response = co_await shard.HandleRequest(request);
  if (!response.has_error()) {
    co_await host_->GetFactRecorder().WaitUntilSaved(LedgerReplica::kDiskTimeout);
  }
  co_return response;
}

void Term::PublishTenant(const v1::TenantRecord& tenant) {
  GetScheduler().SetTenantWeight(tenant.name(), tenant.settings().weight());
  v1::CoordinatorToGateway::Tenant& settings = gateway_settings_[tenant.name()];
  settings.set_weight(tenant.settings().weight());
  settings.set_call_rate_quota(tenant.settings().call_rate_quota());
  settings.clear_certificates();
  for (const v1::ListedCertificate& certificate : tenant.certificates()) {
    settings.add_certificates()->set_serial(certificate.serial());
  }
  *settings.mutable_revoked_serials() = tenant.revoked_serials();
  settings.set_is_deleted(tenant.state() != v1::TENANT_STATE_ACTIVE);
  settings.set_move_count(tenant.location().move_count());
  for (Gateways::Peer& gateway : gateways_.GetPeers()) {
    (*gateway.stream.GetOutbox().mutable_tenants())[tenant.name()] = settings;
  }
}

void Term::PublishMaxWorkspace() {
  for (Gateways::Peer& gateway : gateways_.GetPeers()) {
    gateway.stream.GetOutbox().set_max_workspace_bytes(main_->dispatcher.GetMaxWorkspaceBytes());
  }
}

void Term::PublishStoreGroups() {
  stores_.SetGroups(GetStoreGroups());
  for (Gateways::Peer& gateway : gateways_.GetPeers()) {
    *gateway.stream.GetOutbox().mutable_store_groups() = durable_record_.store_groups();
  }
}

Task<absl::StatusOr<v1::ShardRecord>> Term::PublishShard(absl::Status change_status) {
  return RunToCompletion(runtime_, tasks_, PublishDurableShard(std::move(change_status)));
}

Task<absl::StatusOr<v1::ShardRecord>> Term::PublishDurableShard(absl::Status change_status) {
  v1::ShardRecord record = registry_.GetShard();
  co_await registry_.WaitUntilDurable();
  KL_CO_RETURN_IF_ERROR(change_status);
  const bool changes_directory =
      record.directory().revision() != durable_record_.directory().revision();
  durable_record_ = record;
  if (changes_directory) ApplyDirectory();
  main_->shard_links.SetShard(record);
  main_->dispatcher.SetShard(record);
  PublishStoreGroups();
  co_return record;
}

Task<absl::StatusOr<v1::ShardRecord>> Term::PublishAndCopyShard(absl::Status change_status) {
  KL_CO_ASSIGN_OR_RETURN(v1::ShardRecord record, co_await PublishShard(std::move(change_status)));
  co_await registry_.WaitUntilShardCopied(registry_.CommitShardTime());
  co_return record;
}

void Term::ApplyDirectory() {
  const v1::NodeDirectory& directory = durable_record_.directory();
  other_shards_.SetDirectory(directory);
  if (ledger_ != nullptr) ledger_->AddCoordinators(ListCoordinators(config_, directory));
  if (!main_) return;
  for (Gateways::Peer& gateway : gateways_.GetPeers()) {
    *gateway.stream.GetOutbox().mutable_directory() = directory;
  }
}

void Term::AdoptTopology(const std::vector<v1::StoreGroup>& groups,
                         const v1::NodeDirectory& directory) {
  bool has_changed = registry_.AdoptDirectory(directory);
  for (const v1::StoreGroup& group : groups) has_changed |= registry_.AdoptStoreGroup(group);
  if (!has_changed) return;
  durable_record_ = registry_.GetShard();
  ApplyDirectory();
  PublishStoreGroups();
}

Task<TenantResult> Term::CreateTenant(v1::CreateTenantRequest request) {
  KL_CO_ASSIGN_OR_RETURN(v1::TenantRecord tenant, co_await host_->CreateTenant(std::move(request)));
  co_await host_->GetFactRecorder().WaitUntilSaved(LedgerReplica::kOperatorDiskTimeout);
  co_return tenant;
}

Task<TenantResult> Term::UpdateTenant(v1::UpdateTenantRequest request) {
  const bool sets_periods = request.settings().has_retention_s() ||
                            request.settings().has_audit_retention_s() || request.reset_settings();
  KL_CO_ASSIGN_OR_RETURN(v1::TenantRecord tenant, co_await host_->UpdateTenant(std::move(request)));
  if (sets_periods && generation_log_) {
    v1::RetentionPeriods periods;
    periods.set_revision(tenant.retention_revision());
    periods.set_retention_s(tenant.settings().retention_s());
    periods.set_audit_retention_s(tenant.settings().audit_retention_s());
    Task<absl::Status> write =
        WriteGenerationLog([name = tenant.name(), periods](GenerationLog& log) {
          return log.RecordRetention(name, periods);
        });
    // The operator abandons the call before kGenerationLogTimeout, which must still expire.
    KL_CO_RETURN_IF_ERROR(co_await RunToCompletion(runtime_, tasks_, std::move(write)));
  }
  co_await host_->GetFactRecorder().WaitUntilSaved(LedgerReplica::kOperatorDiskTimeout);
  co_return tenant;
}

Task<absl::StatusOr<v1::ListTenantIdsResponse>> Term::ListTenantIds(
    v1::ListTenantIdsRequest request) {
  return host_->ListTenantIds(std::move(*request.mutable_name()));
}

Task<TenantResult> Term::MoveTenant(v1::MoveTenantRequest request) {
  // A freeze cannot be undone, so a target that is down must not cost the tenant its service.
  if (std::ranges::count(other_shards_.GetShardNames(), request.shard()) > 0) {
    KL_CO_RETURN_IF_ERROR(co_await WhenAny(
        runtime_, other_shards_.ProbeLeader(request.shard()),
        ReturnAfter(runtime_, kTargetProbeTimeout,
                    MakeError(ErrorCode::kUnavailable,
                              fmt::format("no leader of shard {} responds", request.shard())))));
  }
  co_return co_await host_->MoveTenant(std::move(request));
}

Task<absl::StatusOr<v1::ShardRecord>> Term::AddStoreGroup(v1::StoreGroup group) {
  co_return co_await PublishShard(registry_.AddStoreGroup(group));
}

Task<absl::StatusOr<v1::ShardRecord>> Term::DecommissionStoreGroup(v1::StoreGroup change) {
  co_return co_await PublishAndCopyShard(registry_.DecommissionStoreGroup(change));
}

Task<absl::StatusOr<v1::ShardRecord>> Term::PublishDirectory(v1::NodeDirectory published) {
  KL_CO_ASSIGN_OR_RETURN(v1::NodeDirectory directory,
                         ReplaceNodes(registry_.GetShard().directory(), published));
  co_return co_await PublishShard(registry_.SetDirectory(std::move(directory)));
}

Task<absl::StatusOr<v1::DecommissionShardResponse>> Term::DecommissionShard(
    v1::DecommissionShardRequest request) {
  const std::string& shard = request.shard();
  v1::NodeDirectory directory = registry_.GetShard().directory();
  if (!absl::c_linear_search(directory.removed_shards(), shard)) {
    if (!absl::c_linear_search(other_shards_.GetShardNames(), shard)) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          fmt::format("{} is not a shard that can be removed", QuoteText(shard)));
    }
    if (!absl::c_linear_search(directory.draining_shards(), shard)) {
      directory.add_draining_shards(shard);
    }
    KL_CO_RETURN_IF_ERROR((co_await PublishShard(registry_.SetDirectory(directory))).status());
    KL_CO_ASSIGN_OR_RETURN(const auto parts, co_await CallAllShards({}));
    std::vector<std::string> targets = other_shards_.GetShardNames();
    std::erase_if(targets, [&](const std::string& target) {
      return absl::c_linear_search(directory.draining_shards(), target);
    });
    if (targets.empty()) targets = {kMainShard};
    v1::DecommissionShardResponse response = ListTenantsRoutedThrough(shard, parts, targets);
    if (!response.tenants().empty()) co_return response;
    // The stores' copies must not lead a shard that has lost its metadata to the removed one.
    v1::GetShardRequest flush;
    flush.set_flush(true);
    flush.set_returns_refused_objects(true);
    KL_CO_RETURN_IF_ERROR((co_await CallAllShards(flush)).status());
    directory = RemoveDrainingShard(registry_.GetShard().directory(), shard);
  }
  KL_CO_RETURN_IF_ERROR(
      (co_await PublishAndCopyShard(registry_.SetDirectory(std::move(directory)))).status());
  co_return v1::DecommissionShardResponse();
}

Task<absl::Status> Term::CommitStoreMembership(v1::StoreGroup group) {
  registry_.AdoptStoreGroup(group);
  co_return (co_await PublishShard(absl::OkStatus())).status();
}

Task<absl::StatusOr<v1::ShardRecord>> Term::SetWorkerDraining(
    v1::SetWorkerDrainingRequest request) {
  co_return co_await PublishShard(registry_.SetWorkerDraining(request));
}

Task<absl::StatusOr<v1::GetShardResponse>> Term::DescribeShards(v1::GetShardRequest request) {
  KL_CO_ASSIGN_OR_RETURN(const auto parts, co_await CallAllShards(std::move(request)));
  v1::GetShardResponse response;
  for (const auto& [shard, part] : parts) {
    const uint64_t open_job_count = response.open_job_count() + part.open_job_count();
    const uint64_t recent_job_count = response.recent_job_count() + part.recent_job_count();
    response.MergeFrom(part);
    response.set_open_job_count(open_job_count);
    response.set_recent_job_count(recent_job_count);
  }
  co_return response;
}

Task<absl::StatusOr<std::map<std::string, v1::GetShardResponse>>> Term::CallAllShards(
    v1::GetShardRequest request) {
  *request.mutable_directory() = durable_record_.directory();
  v1::ShardRequest shard_request;
  *shard_request.mutable_get_shard() = std::move(request);
  KL_CO_ASSIGN_OR_RETURN(auto responses, co_await SendToAllShards(std::move(shard_request)));
  std::map<std::string, v1::GetShardResponse> parts;
  for (auto& [shard, response] : responses) parts[shard] = std::move(*response.mutable_shard());
  co_return parts;
}

Task<absl::StatusOr<std::map<std::string, v1::ShardResponse>>> Term::SendToAllShards(
    v1::ShardRequest request) {
  std::vector<std::string> shards = {kMainShard};
  std::vector<Task<absl::StatusOr<v1::ShardResponse>>> calls;
  calls.push_back(HandleShardRequest(request));
  for (const std::string& shard : other_shards_.GetShardNames()) {
    shards.push_back(shard);
    calls.push_back(other_shards_.Call(shard, request));
  }
  auto responses = co_await WhenAll(runtime_, std::move(calls));
  std::map<std::string, v1::ShardResponse> parts;
  for (size_t index = 0; index < shards.size(); ++index) {
    KL_CO_ASSIGN_OR_RETURN(parts[shards[index]], std::move(responses[index]));
  }
  co_return parts;
}

Task<absl::StatusOr<std::vector<v1::ObjectReference>>> Term::ListInputs(uint32_t group,
                                                                        Duration min_age) {
  v1::ShardRequest request;
  request.mutable_list_inputs()->set_group(group);
  request.mutable_list_inputs()->set_min_age_ms(min_age / std::chrono::milliseconds(1));
  // A move's target can respond before the import, and its source after it.
  KL_CO_ASSIGN_OR_RETURN(auto responses, co_await SendToAllShards(request));
  KL_CO_ASSIGN_OR_RETURN(const auto later_responses, co_await SendToAllShards(request));
  std::vector<v1::ObjectReference> inputs;
  for (const auto& [shard, later_response] : later_responses) {
    if (responses[shard].ownership_revision() != later_response.ownership_revision()) {
      co_return MakeError(ErrorCode::kUnavailable,
                          fmt::format("the tenants of {} changed during the listing", shard));
    }
    std::ranges::move(*responses[shard].mutable_inputs(), std::back_inserter(inputs));
  }
  co_return inputs;
}

Task<absl::StatusOr<v1::GetShardResponse>> Term::GetShard(v1::GetShardRequest request) {
  KL_CO_ASSIGN_OR_RETURN(v1::GetShardResponse response, co_await DescribeShards(request));
  // A move's target can respond before the import, and its source after it. A tenant that is
  // missing twice without another move is lost.
  MoveCounts previous_counts;
  for (MoveCounts counts = FindMissingTenants(response);
       !counts.empty() && counts != previous_counts;
       previous_counts = std::exchange(counts, FindMissingTenants(response))) {
    KL_CO_ASSIGN_OR_RETURN(response, co_await DescribeShards(request));
  }
  response.clear_tenant_stubs();
  KL_CO_RETURN_IF_ERROR(CheckShardsAreKnown(config_, durable_record_.directory(), response));
  MergeTenants(*response.mutable_tenants());
  SeparateInactiveTenants(response);
  *response.mutable_record() = durable_record_;
  response.mutable_record()->set_shard_time_ms(registry_.GetShardTimeMs());
  response.set_coordinator(config_.node().name());
  response.set_epoch(registry_.GetEpoch());
  *response.mutable_pool() = main_->dispatcher.GetSnapshot();
  response.set_gateway_count(gateways_.GetPeers().size());
  co_return response;
}

Task<absl::StatusOr<v1::ShardResponse>> Term::HandleShardRequest(v1::ShardRequest request) {
  v1::ShardResponse response;
  v1::TenantRecord& tenant = *response.mutable_tenant();
  switch (request.operation_case()) {
    case v1::ShardRequest::kCreateTenant: {
      KL_CO_ASSIGN_OR_RETURN(tenant, co_await CreateTenant(request.create_tenant()));
      co_return response;
    }
    case v1::ShardRequest::kUpdateTenant: {
      KL_CO_ASSIGN_OR_RETURN(tenant, co_await UpdateTenant(request.update_tenant()));
      co_return response;
    }
    case v1::ShardRequest::kMoveTenant: {
      KL_CO_ASSIGN_OR_RETURN(tenant, co_await MoveTenant(request.move_tenant()));
      co_return response;
    }
    case v1::ShardRequest::kGetShard:
      if (!main_) AdoptTopology({}, request.get_shard().directory());
      *response.mutable_shard() = co_await host_->DescribeTenants(request.get_shard());
      co_return response;
    case v1::ShardRequest::kImportTenant: {
      const auto& groups = request.import_tenant().store_groups();
      if (!main_) AdoptTopology({groups.begin(), groups.end()}, {});
      KL_CO_RETURN_IF_ERROR(
          co_await host_->ImportTenant(std::move(*request.mutable_import_tenant())));
      co_return response;
    }
    case v1::ShardRequest::kClaimSpace:
      response.set_used_bytes(host_->GetSpaceClaims().RecordClaim(request.claim_space()));
      co_await registry_.WaitUntilDurable();
      co_return response;
    case v1::ShardRequest::kListInputs:
      co_return co_await host_->ListInputs(request.list_inputs());
    case v1::ShardRequest::kMergeLedger:
    case v1::ShardRequest::kReadLedger:
    case v1::ShardRequest::kAnnounceEpoch:
    case v1::ShardRequest::kProbe:
    case v1::ShardRequest::kRelay:
    case v1::ShardRequest::OPERATION_NOT_SET:
      break;
  }
  co_return MakeError(ErrorCode::kInvalidArgument, "this coordinator does not know the operation");
}

}  // namespace keylease::coordinator
