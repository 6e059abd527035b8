#include "bench/driver/testbed.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "base/status.h"
#include "client/parallel.h"
#include "plan/plan.h"
#include "scheduler/scheduler.h"

namespace keylease::bench {
namespace {

// A scenario's tenants that upload a whole keyset although their plans read only slices.
constexpr size_t kWholeKeysetTenantCount = 2;

absl::StatusOr<std::vector<std::vector<compiler::Circuit>>> ParseCircuits(
    const std::vector<WorkloadTenant>& tenants) {
  std::vector<std::vector<compiler::Circuit>> circuits(tenants.size());
  KL_RETURN_IF_ERROR(client::RunInParallel(tenants.size(), 0, [&](size_t index) {
    for (const WorkloadCircuit& circuit : tenants[index].circuits) {
      KL_ASSIGN_OR_RETURN(circuits[index].emplace_back(), compiler::ParseCircuit(circuit.json));
    }
    return absl::OkStatus();
  }));
  return circuits;
}

// Replaces the tenants' identifiers with their names in the workload.
void RenameTenants(const BenchTenants& tenants, const std::vector<WorkloadTenant>& workload,
                   RunRecord& record) {
  std::map<std::string, std::string> names;
  for (size_t i = 0; i < tenants.size(); ++i) names[tenants[i]->GetId()] = workload[i].name;
  for (EventRecord& event : record.events) {
    if (names.contains(event.target)) event.target = names[event.target];
  }
  for (ClusterSample& sample : record.samples) {
    std::map<std::string, uint64_t> renamed;
    for (const auto& [name, bytes] : sample.resident_key_bytes_by_tenant) {
      renamed[names.contains(name) ? names[name] : name] = bytes;
    }
    sample.resident_key_bytes_by_tenant = std::move(renamed);
  }
}

}  // namespace

Testbed::Testbed(v1::Scenario scenario, ckks::ParameterChoice parameters, TestbedOptions options)
    : scenario_(std::move(scenario)),
      parameters_(std::move(parameters)),
      options_(std::move(options)) {}

absl::StatusOr<std::unique_ptr<Testbed>> Testbed::Create(const v1::Scenario& scenario,
                                                         std::vector<WorkloadTenant> tenants,
                                                         const std::vector<Event>& trace,
                                                         const TestbedOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromName(scenario.parameters()));
  auto testbed = std::make_unique<Testbed>(scenario, parameters, options);
  if (trace.empty() && parameters.GetFixed() != nullptr) {
    testbed->whole_keyset_count_ = std::min(tenants.size(), kWholeKeysetTenantCount);
  }
  testbed->workload_ = std::move(tenants);
  KL_ASSIGN_OR_RETURN(testbed->circuits_, ParseCircuits(testbed->workload_));
  for (const WorkloadTenant& tenant : testbed->workload_) {
    std::vector<std::set<uint32_t>>& counts = testbed->record_counts_.emplace_back();
    for (const WorkloadCircuit& circuit : tenant.circuits) {
      counts.push_back(trace.empty() ? circuit.event_record_counts : std::set<uint32_t>{});
    }
  }
  for (const Event& event : trace) {
    if (event.kind != EventKind::kJob) continue;
    testbed->record_counts_[event.tenant_index][event.circuit_index].insert(event.record_count);
  }
  if (options.cluster.running_directory.empty()) {
    KL_ASSIGN_OR_RETURN(
        testbed->key_budget_bytes_,
        ComputeKeyBudget(scenario, parameters, testbed->circuits_, testbed->workload_));
  }
  KL_ASSIGN_OR_RETURN(testbed->cluster_, BenchCluster::Create(scenario, options.cluster));
  return testbed;
}

absl::StatusOr<ClusterVariant> Testbed::ParseVariant(const std::string& label) const {
  const scheduler::SchedulerOptions parsed = scheduler::ParsePolicyLabel(label);
  ClusterVariant variant{parsed.policy, parsed.tuning, key_budget_bytes_};
  variant.tuning.insert(scenario_.tuning().begin(), scenario_.tuning().end());
  if (variant.policy.empty()) {
    variant.policy = cluster_->IsOwned() ? "schedule" : cluster_->GetPolicy();
  } else if (variant.policy == "ceiling" && cluster_->IsOwned()) {
    variant.policy = "schedule";
    const ckks::Parameters reference = GetReferenceParameters(parameters_);
    variant.key_budget_bytes =
        workload_.size() * plan::GetKeyBytes(reference, MakeWholeKeyset(reference, {}));
  }
  KL_RETURN_IF_ERROR(
      scheduler::Scheduler::Create({.policy = variant.policy, .tuning = variant.tuning}).status());
  return variant;
}

absl::Status Testbed::SelectVariant(const std::string& label) {
  KL_ASSIGN_OR_RETURN(const ClusterVariant variant, ParseVariant(label));
  KL_RETURN_IF_ERROR(options_.progress("Starting the cluster", 0, 0));
  KL_RETURN_IF_ERROR(cluster_->Configure(variant));
  label_ = label.empty() ? variant.policy : label;
  objective_ = scheduler::UsesWholeKeys(variant.policy) ? compiler::Objective::kConventional
                                                        : compiler::Objective::kKeyAware;
  if (!tenants_.contains(objective_)) {
    KL_ASSIGN_OR_RETURN(tenants_[objective_], CreateTenants());
  }
  return absl::OkStatus();
}

KeysetKind Testbed::GetKeysetKind(size_t tenant_index) const {
  if (objective_ == compiler::Objective::kConventional) return KeysetKind::kWholeConventional;
  return tenant_index < whole_keyset_count_ ? KeysetKind::kWholeKeyAware : KeysetKind::kSlices;
}

absl::StatusOr<BenchTenants> Testbed::CreateTenants() const {
  BenchTenants tenants(workload_.size());
  v1::TenantSettings settings;
  if (scenario_.has_submission_window_s()) {
    settings.set_submission_window_s(scenario_.submission_window_s());
  }
  std::atomic<uint64_t> completed_count = 0;
  const auto create_tenant = [&](size_t index) {
    KL_RETURN_IF_ERROR(options_.progress("Setting up tenants", completed_count, tenants.size()));
    absl::StatusOr<std::unique_ptr<BenchTenant>> tenant = BenchTenant::Create(
        *cluster_, {&workload_[index], &circuits_[index], record_counts_[index], parameters_,
                    GetKeysetKind(index), (options_.seed << 32) + (index << 16), settings});
    if (!tenant.ok()) return AddContext(tenant.status(), QuoteText(workload_[index].name));
    tenants[index] = *std::move(tenant);
    ++completed_count;
    return absl::OkStatus();
  };
  // Most of the set-up of a tenant waits for the gateways.
  KL_RETURN_IF_ERROR(
      client::RunInParallel(tenants.size(), 2 * client::GetAvailableCpuCount(), create_tenant));
  return tenants;
}

absl::StatusOr<ShardRecord> Testbed::Run(const std::vector<Event>& events,
                                         const LoadOptions& options) {
  const bool has_faults = std::any_of(events.begin(), events.end(), [](const Event& event) {
    return event.kind == EventKind::kKill || event.kind == EventKind::kPause;
  });
  if (has_faults && !cluster_->GetProcesses().GetDirectory().IsLocal()) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "faults can be injected only into a cluster on this machine; remove those "
                     "events, and stop the nodes on their own hosts");
  }
  const BenchTenants& tenants = tenants_.at(objective_);
  KL_ASSIGN_OR_RETURN(RunRecord record, GenerateLoad(*cluster_, tenants, events, options));
  RenameTenants(tenants, workload_, record);
  for (const WorkloadTenant& tenant : workload_) {
    std::vector<std::string>& names = record.circuit_names.emplace_back();
    for (const WorkloadCircuit& circuit : tenant.circuits) names.push_back(circuit.name);
  }
  Json setup = DescribeSetup();
  setup["p99_limit_s"] = options.target.p99_limit_s;
  if (options.start_unix_s > 0) setup["start_unix_s"] = options.start_unix_s;
  return ShardRecord{options.shard, std::move(setup), options.target, std::move(record)};
}

Json Testbed::DescribeSetup() const {
  const auto workers = cluster_->GetProcesses().GetDirectory().GetNodes(Role::kWorker);
  const bool is_conventional = objective_ == compiler::Objective::kConventional;
  return {{"scenario", scenario_.name()},
          {"policy", label_},
          {"parameters", parameters_.GetName()},
          {"tenant_count", workload_.size()},
          {"whole_keyset_tenant_count", is_conventional ? workload_.size() : whole_keyset_count_},
          {"worker_count", workers.size()},
          {"workers_pinned", cluster_->HasPinnedWorkers()},
          {"key_budget_bytes", workers.empty() ? 0 : workers[0].key_budget_bytes()}};
}

}  // namespace keylease::bench
