#include "tests/simulation/simulated_auditor.h"

#include <fmt/format.h>

#include <algorithm>

#include "gateway/audit_handlers.h"
#include "gateway/circuit_handlers.h"
#include "store/client/quorum_store.h"
#include "tenancy/object_names.h"
#include "tenancy/tenant_id.h"

namespace keylease::simulation {
namespace {

using std::chrono::milliseconds;

constexpr char kCircuit[] = R"({
  "name": "sum", "max_error": 0.001, "inputs": [{"name": "x", "length": 1, "min": -1, "max": 1}],
  "nodes": [{"name": "y", "op": "add", "inputs": ["x", "x"]}], "outputs": ["y"]})";

Identity MakeCaller(const std::string& tenant, TenantRole role = TenantRole::kAdmin) {
  return {Role::kTenant, tenant, std::string(GetTenantRoleName(role)), role};
}

bool IsDenied(const absl::Status& status) {
  return HasErrorCode(status, ErrorCode::kPermissionDenied);
}

}  // namespace

SimulatedAuditor::SimulatedAuditor(SimulatedCluster& cluster, HistoryReport& report)
    : cluster_(cluster),
      runtime_(cluster.GetClientRuntime()),
      report_(report),
      stores_(
          store::CreateQuorumStore(cluster.GetSimulator().AddNode("auditor", Role::kOperator))) {}

void SimulatedAuditor::Expect(bool holds, std::string_view promise, const std::string& tenant,
                              std::string_view description) {
  if (!holds)
    report_.violations.push_back(fmt::format("{}: tenant {}: {}", promise, tenant, description));
}

Task<void> SimulatedAuditor::ReadEvents(std::string tenant, std::vector<v1::AuditEvent>& events) {
  v1::ListAuditEventsRequest request;
  request.set_tenant(tenant);
  for (bool has_more = true; has_more;) {
    request.set_start_after_sequence(events.empty() ? 0 : events.back().sequence());
    const auto page =
        co_await Call({Role::kOperator, kCatalogTenantId}, gateway::ListAuditEvents, request);
    if (!page.ok()) co_return Expect(false, "G9", tenant, page.status().ToString());
    events.insert(events.end(), page->message.events().begin(), page->message.events().end());
    has_more = page->message.has_more();
  }
}

Task<size_t> SimulatedAuditor::CountObjects(std::string prefix) {
  // A spare may have taken a store's slot.
  const auto shard = co_await CallOperator(&coordinator::Term::GetShard, v1::GetShardRequest());
  const auto& groups = shard.value().record().store_groups();
  stores_->SetGroups({groups.begin(), groups.end()});
  const auto objects = co_await RetryUntil(runtime_, TimePoint::max(), {},
                                           [&] { return stores_->List(0, {.prefix = prefix}); });
  co_return objects.value().size();
}

Task<void> SimulatedAuditor::RunAlongside(std::string tenant, const bool& is_stopping) {
  while (!is_stopping) {
    co_await runtime_.Sleep(milliseconds(cluster_.GetSimulator().DrawInteger(5000)));
    co_await ReadEvents(tenant, histories_[tenant].followed_events);
    if (cluster_.GetSimulator().DrawInteger(3) == 0) co_await CycleCircuit(tenant);
  }
}

Task<void> SimulatedAuditor::CycleCircuit(const std::string& tenant) {
  const Identity admin = MakeCaller(tenant);
  const Identity ward = MakeCaller(tenant, TenantRole::kSubmit);
  v1::RegisterCircuitRequest registration;
  registration.set_circuit_json(kCircuit);
  v1::DeleteCircuitRequest deletion;
  deletion.set_circuit_name("sum");
  v1::GetCircuitRequest read;
  read.set_circuit_name("sum");

  absl::Status status = (co_await Call(admin, gateway::RegisterCircuit, registration)).status();
  Expect(IsDenied((co_await Call(ward, gateway::RegisterCircuit, registration)).status()) &&
             IsDenied((co_await Call(ward, gateway::DeleteCircuit, deletion)).status()),
         "G5", tenant, "a submit certificate changed a circuit");
  // The collection of the previous cycle's object must not touch this one.
  co_await runtime_.Sleep(milliseconds(cluster_.GetSimulator().DrawInteger(1000)));
  const absl::Status read_status = (co_await Call(ward, gateway::GetCircuit, read)).status();
  // A paused gateway may have completed an earlier cycle's deletion.
  if (!HasErrorCode(read_status, ErrorCode::kNotFound)) status.Update(read_status);
  status.Update((co_await Call(admin, gateway::DeleteCircuit, deletion)).status());
  Expect(status.ok(), "G10", tenant, status.ToString());
  ++histories_[tenant].circuit_deletion_count;
}

Task<void> SimulatedAuditor::CheckRecords(const SimulatedTenant& tenant) {
  const std::string& name = tenant.GetName();
  TenantHistory& history = histories_[name];
  std::vector<v1::AuditEvent> events;
  co_await ReadEvents(name, events);
  co_await ReadEvents(name, history.followed_events);
  const auto serialize = [](const v1::AuditEvent& event) { return event.SerializeAsString(); };
  Expect(std::ranges::equal(events, history.followed_events, {}, serialize, serialize), "G9", name,
         "the log differs from what was read of it earlier");

  std::map<std::pair<v1::AuditAction, std::string>, size_t> counts;
  for (const v1::AuditEvent& event : events) {
    ++counts[{event.action(), event.target()}];
    Expect(event.certificate() != "submit", "G9", name, "a refused change is in the log");
  }
  for (const JobSummary& job : tenant.SummarizeJobs()) {
    const size_t submission_count = counts[{v1::AUDIT_ACTION_SUBMIT_JOB, job.job_id}];
    const size_t read_count = counts[{v1::AUDIT_ACTION_READ_RESULT, job.job_id}];
    const size_t deletion_count = counts[{v1::AUDIT_ACTION_DELETE_JOB, job.job_id}];
    Expect(submission_count == job.is_accepted && read_count >= job.read_count &&
               deletion_count == job.is_deleted,
           "G9", name,
           fmt::format("job {} has {} submissions, {} of {} reads and {} deletions in the log",
                       job.job_id, submission_count, read_count, job.read_count, deletion_count));
  }
  for (size_t generation = 1; generation <= tenant.CountGenerations(); ++generation) {
    Expect(counts[{v1::AUDIT_ACTION_GENERATE_KEYS, fmt::format("generation {}", generation)}] == 1,
           "G9", name, fmt::format("generation {} is not in the log once", generation));
  }
  // A delayed attempt of a registration or a deletion may take effect in a later cycle.
  Expect(counts[{v1::AUDIT_ACTION_DELETE_CIRCUIT, "sum"}] >= history.circuit_deletion_count, "G9",
         name, "the deletion of a circuit is not in the log");
  co_await CheckUsage(tenant);
}

Task<void> SimulatedAuditor::CheckUsage(const SimulatedTenant& tenant) {
  const auto shard = co_await CallOperator(&coordinator::Term::GetShard, v1::GetShardRequest());
  const auto record =
      std::ranges::find(shard.value().tenants(), tenant.GetName(), &v1::TenantRecord::name);
  const auto accepted_count =
      std::ranges::count(tenant.SummarizeJobs(), true, &JobSummary::is_accepted);
  Expect(std::cmp_equal(record->usage().job_count(), accepted_count), "G9", tenant.GetName(),
         fmt::format("the usage has {} of {} jobs", record->usage().job_count(), accepted_count));
}

Task<void> SimulatedAuditor::DeleteTenant(std::string tenant) {
  v1::UpdateTenantRequest request;
  request.set_name(tenant);
  request.set_delete_tenant(true);
  for (bool is_erased = false; !is_erased; co_await runtime_.Sleep(milliseconds(300))) {
    const auto record = co_await CallOperator(&coordinator::Term::UpdateTenant, request);
    is_erased = record.value().state() == v1::TENANT_STATE_DELETED;
    Expect(IsDenied((co_await Call(MakeCaller(tenant), gateway::GetTenant, v1::GetTenantRequest()))
                        .status()),
           "G10", tenant, "it is served after its deletion");
  }
  for (const std::string& prefix : {GetTenantPrefix(tenant), GetTenantInputPrefix(tenant)}) {
    Expect(co_await CountObjects(prefix) == 0, "G10", tenant,
           "the stores keep objects under " + prefix);
  }
  std::vector<v1::AuditEvent> events;
  co_await ReadEvents(tenant, events);
  Expect(std::ranges::count(events, v1::AUDIT_ACTION_DELETE_TENANT, &v1::AuditEvent::action) == 1,
         "G9", tenant, "its deletion is not in the log once");
}

}  // namespace keylease::simulation
