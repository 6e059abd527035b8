#include "deployment/cluster_client.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <thread>

#include "absl/algorithm/container.h"
#include "base/identifiers.h"
#include "deployment/authority/tenant_facts.h"
#include "deployment/backup/generation_evidence.h"
#include "deployment/disk_identities.h"
#include "deployment/fenced_change.h"
#include "deployment/metadata_history.h"
#include "deployment/node_calls.h"
#include "deployment/refused_pages.h"
#include "deployment/topology/node_restart.h"
#include "deployment/topology/pid_file.h"
#include "deployment/topology/registered_groups.h"
#include "deployment/upgrade.h"
#include "keylease/v1/metadata.grpc.pb.h"
#include "metadata/restart_plan.h"
#include "net/frames/server.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/asio/socket.h"
#include "runtime/blocking.h"

namespace keylease::deployment {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kStatusTimeout{3};
constexpr std::chrono::seconds kCoordinatorCallTimeout{4};
// A flush takes about ten writes in sequence, and a store may need 5 s for each.
constexpr std::chrono::seconds kFlushTimeout{60};
constexpr std::chrono::seconds kLogReadTimeout{30};
constexpr std::chrono::milliseconds kPollInterval{50};
constexpr size_t kMaxListedNodeCount = 5;

// Repeats `attempt`, which returns a Status, while its error is retryable.
template <typename Attempt>
absl::Status RetryUntilTimeout(std::chrono::seconds timeout, Attempt attempt) {
  const Clock::time_point deadline = Clock::now() + timeout;
  while (true) {
    absl::Status status = attempt();
    if (!IsRetryable(status) || Clock::now() >= deadline) return status;
    std::this_thread::sleep_for(kPollInterval);
  }
}

std::string DescribeWaitingNodes(const std::vector<NodeReport>& reports) {
  std::vector<std::string> lines;
  for (size_t index = 0; index < std::min(reports.size(), kMaxListedNodeCount); ++index) {
    const NodeReport& report = reports[index];
    lines.push_back(fmt::format("{} is {} ({})", report.description.name(),
                                GetNodeStateName(report.state), report.status.detail()));
  }
  return fmt::format("{} nodes do not serve: {}", reports.size(), fmt::join(lines, "; "));
}

std::vector<v1::StoreGroup> ListUnregisteredGroups(std::vector<v1::StoreGroup> configured,
                                                   const std::vector<v1::StoreGroup>& registered) {
  std::erase_if(configured, [&](const v1::StoreGroup& group) {
    return std::ranges::count(registered, group.index(), &v1::StoreGroup::index) > 0;
  });
  return configured;
}

// The kernel accepts a connection even if the process that listens is paused.
bool IsAcceptingConnections(const std::string& address) {
  const absl::StatusOr<FileDescriptor> socket = StartConnecting(address);
  if (!socket.ok()) return false;
  pollfd request{.fd = socket->Get(), .events = POLLOUT};
  return poll(&request, 1, std::chrono::milliseconds(kStatusTimeout).count()) == 1 &&
         request.revents == POLLOUT;
}

// A majority that only stalls keeps confirming writes afterwards, which the override would discard.
// `ranked_voters` starts with the most recent log.
absl::Status CheckNoMajorityIsRunning(const std::vector<v1::MemberState>& ranked_voters) {
  const auto& voter_ids = ranked_voters.front().log().voter_ids();
  std::vector<std::string> names;
  for (const v1::MemberState& voter : ranked_voters) {
    if (voter.running() && !metadata::IsFailingToStart(voter) &&
        absl::c_linear_search(voter_ids, voter.log().member_id())) {
      names.push_back(voter.name());
    }
  }
  if (2 * std::ssize(names) <= voter_ids.size()) return absl::OkStatus();
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("etcd runs on a majority of the voters ({}), so the metadata cluster "
                  "has a quorum or can regain it, and needs no recovery; first stop "
                  "any node that is lost for good",
                  fmt::join(names, ", ")));
}

// Moves `chosen` to a voter with an equal log on which etcd has not failed. Without one, it is not
// known yet whether the failure is that of the directory.
absl::Status SkipFailingVoters(std::vector<v1::MemberState>::iterator end,
                               std::vector<v1::MemberState>::iterator& chosen) {
  const auto has_started = [](const v1::MemberState& voter) {
    return voter.failed_start_count() == 0;
  };
  const auto healthy = std::find_if(chosen, end, has_started);
  if (healthy == end) return absl::OkStatus();
  if (healthy->log().last_term() != chosen->log().last_term() ||
      healthy->log().last_index() != chosen->log().last_index()) {
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("etcd has failed to start on {}, whose log is more recent than "
                                 "that of {}; remove the cause, or stop that node and repeat this",
                                 chosen->name(), healthy->name()));
  }
  chosen = healthy;
  return absl::OkStatus();
}

}  // namespace

std::string_view GetNodeStateName(NodeState state) {
  constexpr std::array kNames = {"serving", "degraded", "recovering", "down"};
  return kNames[static_cast<size_t>(state)];
}

absl::StatusOr<std::unique_ptr<ClusterClient>> ClusterClient::Open(
    const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(ClusterDirectory directory, ClusterDirectory::Open(path));
  KL_ASSIGN_OR_RETURN(TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  return std::make_unique<ClusterClient>(std::move(directory), std::move(tls));
}

ClusterClient::ClusterClient(ClusterDirectory directory, TlsContext tls)
    : directory_(std::move(directory)), tls_(std::move(tls)) {}

std::shared_ptr<grpc::Channel> ClusterClient::GetChannel(const v1::NodeDescription& node) const {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<grpc::Channel>& channel = channels_by_name_[node.name()];
  // A new channel connects at once, without the backoff of one that has failed.
  if (!channel || channel->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE) {
    channel = tls_.CreateChannel(GetEndpoint(node));
  }
  return channel;
}

std::vector<NodeReport> ClusterClient::GetNodeReports(
    const std::vector<v1::NodeDescription>& nodes) const {
  std::vector<NodeReport> reports(nodes.size());
  const auto runtime = AsioRuntime::Create({tls_.GetFrameCredentials()});
  std::vector<Task<absl::StatusOr<v1::NodeStatus>>> calls;
  calls.reserve(nodes.size());
  for (const v1::NodeDescription& node : nodes) {
    calls.push_back(net::FetchNodeStatus(*runtime, GetEndpoint(node)));
  }
  const auto results = RunOnLoop(*runtime, CallNodes(*runtime, std::move(calls)));

  for (size_t index = 0; index < nodes.size(); ++index) {
    NodeReport& report = reports[index];
    report.description = nodes[index];
    const std::string error(results[index].status().message());
    if (results[index].ok()) {
      report.status = *results[index];
      report.state = report.status.serving() ? NodeState::kServing : NodeState::kRecovering;
      if (report.status.is_degraded()) report.state = NodeState::kDegraded;
      if (const auto names = ListMissingPeers(directory_, report); !names.empty()) {
        std::string& detail = *report.status.mutable_detail();
        detail += fmt::format("{}restart it with its present config.json, because it lacks {}",
                              detail.empty() ? "" : "; ", fmt::join(names, ", "));
      }
    } else if (const auto pid = FindPidFileHolder(directory_.GetPidPath(nodes[index].name()))) {
      report.state = NodeState::kRecovering;
      report.status.set_pid(*pid);
      report.status.set_detail("the process is running but does not respond: " + error);
    } else {
      report.status.set_detail(directory_.IsLocal() ? "not running" : error);
    }
  }
  return reports;
}

absl::Status ClusterClient::WaitUntilServing(const std::vector<v1::NodeDescription>& nodes,
                                             std::chrono::seconds timeout) const {
  return WaitForNodes(nodes, timeout, /*requires_serving=*/true);
}

absl::Status ClusterClient::WaitUntilResponding(const std::vector<v1::NodeDescription>& nodes,
                                                std::chrono::seconds timeout) const {
  return WaitForNodes(nodes, timeout, /*requires_serving=*/false);
}

absl::Status ClusterClient::WaitForNodes(const std::vector<v1::NodeDescription>& nodes,
                                         std::chrono::seconds timeout,
                                         bool requires_serving) const {
  std::vector<v1::NodeDescription> waiting_nodes = nodes;
  return RetryUntilTimeout(timeout, [&] {
    std::vector<NodeReport> reports = GetNodeReports(waiting_nodes);
    std::erase_if(reports, [&](const NodeReport& report) {
      return requires_serving ? report.status.serving() : !report.status.name().empty();
    });
    waiting_nodes.clear();
    for (const NodeReport& report : reports) {
      const std::string& name = report.description.name();
      if (report.state == NodeState::kDown && directory_.IsLocal()) {
        return MakeError(ErrorCode::kFailedPrecondition,
                         fmt::format("{} is not running; its log is {}", name,
                                     directory_.GetLogPath(name).string()));
      }
      waiting_nodes.push_back(report.description);
    }
    if (reports.empty()) return absl::OkStatus();
    return MakeError(ErrorCode::kUnavailable, DescribeWaitingNodes(reports));
  });
}

absl::Status ClusterClient::CreateMetadataCluster(std::chrono::seconds timeout) const {
  const std::vector<v1::NodeDescription> members = directory_.GetNodes(Role::kMetadata);
  KL_RETURN_IF_ERROR(RetryUntilTimeout(timeout, [&] {
    // A spare plans no start, and after a replacement the topology does not tell which node it is.
    const std::vector<NodeReport> reports = GetNodeReports(members);
    const auto first = std::ranges::find_if(reports, [](const NodeReport& report) {
      return report.status.name().empty() ? !report.description.is_spare()
                                          : !report.status.is_spare();
    });
    if (first == reports.end()) {
      return MakeError(ErrorCode::kUnavailable, "no metadata node holds a slot");
    }
    return AddContext(CallUnary(*v1::Supervisor::NewStub(GetChannel(first->description)),
                                &v1::Supervisor::Stub::PermitBootstrap, {}, kStatusTimeout)
                          .status(),
                      "cannot reach " + first->description.name());
  }));
  KL_RETURN_IF_ERROR(WaitUntilServing(members, timeout));
  KL_RETURN_IF_ERROR(SaveMetadataHistory(timeout));
  return directory_.MarkInitialized();
}

absl::Status ClusterClient::SaveMetadataHistory(std::chrono::seconds timeout) const {
  return RetryUntilTimeout(timeout, [&] {
    for (const v1::NodeDescription& node : directory_.GetNodes(Role::kMetadata)) {
      const absl::StatusOr<v1::MemberState> state =
          CallUnary(*v1::Supervisor::NewStub(GetChannel(node)),
                    &v1::Supervisor::Stub::GetMemberState, {}, kStatusTimeout);
      if (state.ok() && state->has_quorum() && state->members().has_history()) {
        return RecordMetadataHistory(directory_, *state);
      }
    }
    return MakeError(ErrorCode::kUnavailable, "no metadata node has a quorum");
  });
}

absl::StatusOr<v1::MemberState> ClusterClient::ReadMemberState(
    const v1::NodeDescription& node) const {
  v1::GetMemberStateRequest request;
  request.set_read_log(true);
  return CallUnary(*v1::Supervisor::NewStub(GetChannel(node)),
                   &v1::Supervisor::Stub::GetMemberState, request, kLogReadTimeout);
}

absl::Status ClusterClient::CheckMetadataIsEmpty(std::chrono::seconds timeout) const {
  return RetryUntilTimeout(timeout, [&] {
    for (const v1::NodeDescription& node : directory_.GetNodes(Role::kMetadata)) {
      const absl::StatusOr<v1::MemberState> state = ReadMemberState(node);
      KL_RETURN_IF_ERROR(AddContext(state.status(), "cannot reach " + node.name()));
      if (!state->running() && !state->has_log()) continue;
      return MakeError(
          ErrorCode::kFailedPrecondition,
          fmt::format("{} has a log; move the metadata nodes' data directories away first",
                      node.name()));
    }
    return absl::OkStatus();
  });
}

absl::Status ClusterClient::Initialize(std::chrono::seconds timeout) const {
  const bool creates_metadata = !directory_.IsInitialized();
  if (creates_metadata) {
    // The first leader needs the stores. Disks of an earlier release are checked before their
    // stamp.
    KL_ASSIGN_OR_RETURN(const bool is_legacy, ServesFromLegacyDisks(*this, timeout));
    if (!is_legacy) {
      KL_RETURN_IF_ERROR(AssignDiskIdentities(*this, GetConfiguredStoreGroups(),
                                              /*includes_new_groups=*/false, timeout)
                             .status());
    }
    KL_RETURN_IF_ERROR(CreateMetadataCluster(timeout));
  }
  KL_RETURN_IF_ERROR(ReconcileDiskIdentities(timeout));
  KL_RETURN_IF_ERROR(PublishDirectory(timeout));
  KL_RETURN_IF_ERROR(WaitUntilServing(directory_.GetNodes(), timeout));
  if (creates_metadata) KL_RETURN_IF_ERROR(CommitInitialVersion(*this, timeout));
  KL_RETURN_IF_ERROR(SaveMetadataHistory(timeout));
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, GetShard());
  KL_RETURN_IF_ERROR(RegisterStoreGroups(shard.record()));
  KL_RETURN_IF_ERROR(UndrainRemovedWorkers(shard.record()));
  KL_RETURN_IF_ERROR(ApplyLedger(*this));
  return SaveGenerationLogIds(directory_);
}

absl::Status ClusterClient::ReconcileDiskIdentities(std::chrono::seconds timeout) const {
  const auto explain_failure = [&](const absl::Status& status) {
    // The nodes' states name the cause.
    const absl::Status node_status = WaitUntilServing(directory_.GetNodes(), {});
    return IsRetryable(status) && !node_status.ok() ? node_status : status;
  };
  KL_RETURN_IF_ERROR(WaitUntilResponding(directory_.GetNodes(), timeout));
  KL_RETURN_IF_ERROR(WaitUntilServing(directory_.GetNodes(Role::kMetadata), timeout));
  absl::StatusOr<v1::GetShardResponse> response;
  absl::Status publication;
  absl::Status status = RetryUntilTimeout(timeout, [&] {
    // The call may need the shards' new coordinators. Publishing them needs store group 0, and so
    // perhaps the steps below.
    publication = PublishDirectory(/*timeout=*/{});
    return (response = GetShard()).status();
  });
  // The publication names a shard that the metadata has and the topology lacks.
  if (!status.ok() && HasErrorCode(publication, ErrorCode::kFailedPrecondition)) return publication;
  if (!status.ok()) return explain_failure(status);
  const auto list_groups = [](const v1::ShardRecord& shard) {
    return std::vector(shard.store_groups().begin(), shard.store_groups().end());
  };
  std::vector<v1::StoreGroup> groups = list_groups(response->record());
  KL_RETURN_IF_ERROR(CompareStoreGroups(directory_, groups));
  const bool was_recorded = groups.front().restore_epoch() != 0;
  if (!was_recorded) {
    status = RetryUntilTimeout(
        timeout, [&] { return CheckLegacyDisksBelongTogether(*this, groups, timeout); });
    if (!status.ok()) return explain_failure(status);
  }
  KL_ASSIGN_OR_RETURN(const uint64_t restore_epoch,
                      AssignDiskIdentities(*this, groups, /*includes_new_groups=*/false, timeout));
  if (restore_epoch != 0 && !was_recorded) {
    v1::StoreGroup first_group = groups.front();
    first_group.set_restore_epoch(restore_epoch);
    // The response follows the comparison of etcd with the stores, so it lacks no registered group.
    status = RetryUntilTimeout(timeout, [&]() -> absl::Status {
      KL_ASSIGN_OR_RETURN(const v1::ShardRecord shard,
                          CallCoordinator(&v1::Operator::Stub::AddStoreGroup, first_group));
      groups = list_groups(shard);
      return absl::OkStatus();
    });
    if (!status.ok()) return explain_failure(status);
  }
  if (!ListUnregisteredGroups(GetConfiguredStoreGroups(), groups).empty()) {
    KL_RETURN_IF_ERROR(CheckRestoreEpochRecorded(groups.front()));
  } else if (was_recorded || restore_epoch == 0) {
    return absl::OkStatus();
  }
  // This also tells the disks that their epoch is recorded.
  return AssignDiskIdentities(*this, groups, /*includes_new_groups=*/true, timeout).status();
}

absl::Status ClusterClient::UndrainRemovedWorkers(const v1::ShardRecord& shard) const {
  for (const std::string& name : shard.draining_workers()) {
    if (directory_.FindNode(name).ok()) continue;
    KL_RETURN_IF_ERROR(SendDrainingChange(name, /*draining=*/false));
  }
  return absl::OkStatus();
}

std::vector<v1::StoreGroup> ClusterClient::GetConfiguredStoreGroups() const {
  v1::NodeConfig config;
  config.mutable_peers()->Add(directory_.GetNodes().begin(), directory_.GetNodes().end());
  return GetStoreGroups(config);
}

absl::Status ClusterClient::PublishDirectory(std::chrono::seconds timeout) const {
  v1::NodeDirectory published;
  for (const v1::NodeDescription& node : directory_.GetNodes(Role::kGateway)) {
    published.add_gateway_addresses(node.address());
  }
  for (const v1::NodeDescription& node : directory_.GetNodes(Role::kCoordinator)) {
    if (node.cell() == kMainShard) continue;
    v1::NodeDirectory::Coordinator& coordinator = *published.add_coordinators();
    coordinator.set_name(node.name());
    coordinator.set_address(node.address());
    coordinator.set_shard(node.cell());
  }
  return CallCoordinator(&v1::Operator::Stub::PublishDirectory, published, timeout).status();
}

absl::Status ClusterClient::RegisterStoreGroups(const v1::ShardRecord& shard) const {
  KL_RETURN_IF_ERROR(directory_.MarkStoreGroupsRegistered());
  for (const v1::StoreGroup& group :
       ListUnregisteredGroups(GetConfiguredStoreGroups(),
                              {shard.store_groups().begin(), shard.store_groups().end()})) {
    KL_RETURN_IF_ERROR(CallCoordinator(&v1::Operator::Stub::AddStoreGroup, group).status());
  }
  return absl::OkStatus();
}

template <typename Request, typename Response>
absl::StatusOr<Response> ClusterClient::CallCoordinator(
    grpc::Status (v1::Operator::Stub::*method)(grpc::ClientContext*, const Request&, Response*),
    const Request& request, std::chrono::seconds timeout) const {
  std::vector<v1::NodeDescription> coordinators = directory_.GetNodes(Role::kCoordinator);
  std::erase_if(coordinators, [](const auto& node) { return node.cell() != kMainShard; });
  absl::StatusOr<Response> response;
  absl::Status status = RetryUntilTimeout(timeout, [&] {
    bool is_any_running = !directory_.IsLocal();
    const size_t first_index = coordinator_index_;
    // Has every coordinator's error, because a standby's would hide the leader's.
    std::string context = "no coordinator serves the call: ";
    for (size_t offset = 0; offset < coordinators.size(); ++offset) {
      const size_t index = (first_index + offset) % coordinators.size();
      const v1::NodeDescription& node = coordinators[index];
      const auto call = [&] {
        return CallUnary(*v1::Operator::NewStub(GetChannel(node)), method, request,
                         kCoordinatorCallTimeout);
      };
      response = call();
      // A new connection presents the certificate that has replaced one of a retired authority.
      if (HasErrorCode(response.status(), ErrorCode::kPermissionDenied)) {
        {
          const std::lock_guard lock(mutex_);
          channels_by_name_.erase(node.name());
        }
        response = call();
      }
      if (!IsRetryable(response.status())) {
        coordinator_index_ = index;
        return response.status();
      }
      is_any_running = is_any_running || FindPidFileHolder(directory_.GetPidPath(node.name()));
      context += node.name();
      if (offset + 1 < coordinators.size()) {
        context += fmt::format(": {}; ", std::string(response.status().message()));
      }
    }
    if (is_any_running) return AddContext(response.status(), context);
    return MakeError(ErrorCode::kFailedPrecondition,
                     "no coordinator is running; start the cluster with `keylease cluster up`");
  });
  if (!status.ok()) return status;
  return response;
}

absl::StatusOr<v1::GetShardResponse> ClusterClient::GetShard() const {
  return CallCoordinator(&v1::Operator::Stub::GetShard, v1::GetShardRequest());
}

absl::StatusOr<v1::GetShardResponse> ClusterClient::FlushToStores(
    bool returns_refused_objects) const {
  v1::GetShardRequest request;
  request.set_flush(true);
  request.set_returns_refused_objects(returns_refused_objects);
  request.set_flush_id(GenerateNonzeroNumber());
  const auto read_page =
      [&](const v1::GetShardRequest& page_request) -> absl::StatusOr<v1::GetShardResponse> {
    absl::StatusOr<v1::GetShardResponse> response;
    const absl::Status status = RetryUntilTimeout(kFlushTimeout, [&] {
      response = CallCoordinator(&v1::Operator::Stub::GetShard, page_request);
      return response.status();
    });
    if (!IsRetryable(status)) return response;
    return AddContext(status, fmt::format("the coordinators have not written their records to the "
                                          "stores within {} s; check `keylease cluster status`",
                                          kFlushTimeout.count()));
  };
  return ReadRefusedPages(std::move(request), read_page);
}

absl::StatusOr<v1::TenantRecord> ClusterClient::CreateTenant(
    const v1::CreateTenantRequest& request) const {
  return CallCoordinator(&v1::Operator::Stub::CreateTenant, request);
}

absl::StatusOr<std::set<std::string>> ClusterClient::ListTenantIds(const std::string& name) const {
  v1::ListTenantIdsRequest request;
  request.set_name(name);
  KL_ASSIGN_OR_RETURN(const v1::ListTenantIdsResponse response,
                      CallCoordinator(&v1::Operator::Stub::ListTenantIds, request));
  return std::set<std::string>(response.tenant_ids().begin(), response.tenant_ids().end());
}

absl::StatusOr<v1::TenantRecord> ClusterClient::ReadTenantOrDefault(const std::string& name) const {
  v1::UpdateTenantRequest empty_update;
  empty_update.set_name(name);
  absl::StatusOr<v1::TenantRecord> tenant =
      CallCoordinator(&v1::Operator::Stub::UpdateTenant, empty_update);
  if (HasErrorCode(tenant.status(), ErrorCode::kNotFound)) return v1::TenantRecord();
  return tenant;
}

template <typename Request>
absl::StatusOr<v1::TenantRecord> ClusterClient::ChangeTenant(
    grpc::Status (v1::Operator::Stub::*method)(grpc::ClientContext*, const Request&,
                                               v1::TenantRecord*),
    Request request) const {
  return SendFencedChange([&] { return ReadTenantOrDefault(request.name()); },
                          &v1::TenantRecord::operator_revision,
                          [&](uint64_t revision) {
                            request.set_seen_operator_revision(revision);
                            return CallCoordinator(method, request);
                          });
}

absl::StatusOr<v1::TenantRecord> ClusterClient::UpdateTenant(
    const v1::UpdateTenantRequest& request) const {
  v1::UpdateTenantRequest identified = request;
  identified.set_request_id(GenerateNonzeroNumber());
  // The other changes commute with every later one. A certificate fences an abandoned deletion or
  // bulk revocation.
  if (!request.has_settings() && !request.reset_settings() && !request.delete_tenant() &&
      !request.has_issued_certificate() &&
      absl::c_none_of(request.certificate_set().revoked_serials(), IsBulkRevocation)) {
    return CallCoordinator(&v1::Operator::Stub::UpdateTenant, identified);
  }
  return ChangeTenant(&v1::Operator::Stub::UpdateTenant, std::move(identified));
}

absl::Status ClusterClient::MoveTenant(const std::string& name, uint32_t shard_index) const {
  return MoveTenant(name, GetShardName(shard_index));
}

absl::Status ClusterClient::DecommissionStoreGroup(const v1::StoreGroup& change) const {
  return CallCoordinator(&v1::Operator::Stub::DecommissionStoreGroup, change).status();
}

absl::StatusOr<v1::DecommissionShardResponse> ClusterClient::DecommissionShard(
    const std::string& shard) const {
  v1::DecommissionShardRequest request;
  request.set_shard(shard);
  return CallCoordinator(&v1::Operator::Stub::DecommissionShard, request);
}

absl::Status ClusterClient::MoveTenant(const std::string& name, const std::string& shard) const {
  v1::MoveTenantRequest request;
  request.set_name(name);
  request.set_shard(shard);
  return ChangeTenant(&v1::Operator::Stub::MoveTenant, std::move(request)).status();
}

absl::Status ClusterClient::SetWorkerDraining(const std::string& worker_name, bool draining) const {
  KL_ASSIGN_OR_RETURN(const v1::NodeDescription node, directory_.FindNode(worker_name));
  if (node.role() != GetRoleName(Role::kWorker)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{} is a {} node, not a worker", node.name(), node.role()));
  }
  return SendDrainingChange(worker_name, draining);
}

absl::Status ClusterClient::SendDrainingChange(const std::string& worker_name,
                                               bool draining) const {
  constexpr auto kMethod = &v1::Operator::Stub::SetWorkerDraining;
  const auto send_change = [&](uint64_t revision) {
    v1::SetWorkerDrainingRequest request;
    request.set_worker(worker_name);
    request.set_draining(draining);
    request.set_seen_operator_revision(revision);
    return CallCoordinator(kMethod, request);
  };
  return SendFencedChange([&] { return CallCoordinator(kMethod, v1::SetWorkerDrainingRequest()); },
                          &v1::ShardRecord::operator_revision, send_change)
      .status();
}

absl::Status ClusterClient::WaitUntilWorkerIdle(const std::string& worker_name,
                                                std::chrono::seconds timeout) const {
  return RetryUntilTimeout(timeout, [&]() -> absl::Status {
    KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, GetShard());
    for (const v1::WorkerSnapshot& worker : shard.pool().workers()) {
      if (worker.name() != worker_name || worker.task_count() == 0) continue;
      return MakeError(ErrorCode::kDeadlineExceeded,
                       fmt::format("{} still has {} tasks after {} s", worker_name,
                                   worker.task_count(), timeout.count()));
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<ClusterClient::MetadataRecovery> ClusterClient::ForceMetadataRecovery() const {
  MetadataRecovery recovery;
  std::vector<v1::MemberState> members;
  for (const v1::NodeDescription& node : directory_.GetNodes(Role::kMetadata)) {
    auto state = ReadMemberState(node);
    if (!state.ok() && IsAcceptingConnections(node.address())) {
      return MakeError(ErrorCode::kUnavailable,
                       fmt::format("{} is running but does not respond, and may have the most "
                                   "recent log; wait for it, or stop it: {}",
                                   node.name(), std::string(state.status().message())));
    }
    if (!state.ok()) {
      recovery.omission_reasons[node.name()] = "it is stopped or unreachable";
    } else if (!absl::c_linear_search(state->members().names(), node.name())) {
      recovery.omission_reasons[node.name()] = "it is a spare";
    } else {
      members.push_back(*std::move(state));
    }
  }
  KL_ASSIGN_OR_RETURN(const std::vector<v1::MemberState> current_members,
                      KeepLogsOfCurrentHistory(directory_, members));
  std::vector<v1::MemberState> voters;
  for (size_t index = 0; index < members.size(); ++index) {
    const v1::MemberState& member = current_members[index];
    if (members[index].has_log() && !member.has_log()) {
      recovery.omission_reasons[member.name()] =
          "its log is of another cluster, or from before a restore";
    } else if (!absl::c_linear_search(member.log().voter_ids(), member.log().member_id())) {
      recovery.omission_reasons[member.name()] = "it has no usable log of a voter";
    } else {
      voters.push_back(member);
    }
  }
  if (voters.empty()) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "no running metadata node has a usable log; start one that has its data");
  }
  voters = metadata::RankByLog(std::move(voters));
  KL_RETURN_IF_ERROR(CheckNoMajorityIsRunning(voters));
  auto chosen = std::ranges::find(voters, false, &v1::MemberState::is_directory_suspect);
  if (chosen == voters.end()) chosen = voters.begin();
  KL_RETURN_IF_ERROR(SkipFailingVoters(voters.end(), chosen));
  for (auto voter = voters.begin(); voter != chosen; ++voter) {
    recovery.omission_reasons[voter->name()] = "etcd keeps failing on its data directory";
  }
  recovery.node_name = chosen->name();
  KL_ASSIGN_OR_RETURN(const v1::NodeDescription node, directory_.FindNode(recovery.node_name));
  KL_RETURN_IF_ERROR(CallUnary(*v1::Supervisor::NewStub(GetChannel(node)),
                               &v1::Supervisor::Stub::ForceRecovery, {}, kLogReadTimeout)
                         .status());
  return recovery;
}

}  // namespace keylease::deployment
