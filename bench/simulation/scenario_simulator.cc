#include "bench/simulation/scenario_simulator.h"

#include <fmt/format.h>

#include <cmath>
#include <random>

#include "base/status.h"
#include "bench/driver/batch_pool.h"
#include "bench/driver/keyset.h"
#include "bench/driver/rate_search.h"
#include "ckks/keys/key_format.h"
#include "ckks/keys/resident_key.h"
#include "client/parallel.h"
#include "plan/merge/record_range.h"
#include "plan/plan.h"

namespace keylease::bench {
namespace {

constexpr uint32_t kMaxCheckedWorkerCount = 16;
using scheduler::SimulatedEvent;
using Circuits = std::vector<compiler::Circuit>;

constexpr double kRateResolution = 0.03;
constexpr uint32_t kMaxWorkerCount = 4096;
constexpr double kTailFraction = 0.01;
// A tenant's circuits take about 10 core-seconds to compile at `auto`. Further tenants have the
// sizes and costs of these, with keys and plans of their own.
constexpr size_t kMaxCompiledTenantCount = 20;

compiler::Objective GetObjective(const std::string& label) {
  return scheduler::UsesWholeKeys(scheduler::ParsePolicyLabel(label).policy)
             ? compiler::Objective::kConventional
             : compiler::Objective::kKeyAware;
}

absl::StatusOr<std::vector<Circuits>> ParseTenantCircuits(std::span<const WorkloadTenant> tenants) {
  std::vector<Circuits> circuits;
  for (const WorkloadTenant& tenant : tenants) {
    circuits.emplace_back();
    for (const WorkloadCircuit& circuit : tenant.circuits) {
      KL_ASSIGN_OR_RETURN(circuits.back().emplace_back(), compiler::ParseCircuit(circuit.json));
    }
  }
  return circuits;
}

// Returns the index of the plan in `tenant.plans`, to which it is added if it is new.
absl::StatusOr<uint32_t> AddPlan(const compiler::Circuit& circuit,
                                 const ckks::ParameterChoice& parameters,
                                 const compiler::CompileOptions& options,
                                 scheduler::SimulatedTenant& tenant) {
  KL_ASSIGN_OR_RETURN(v1::Plan plan, compiler::Compile(circuit, parameters, options));
  // The simulator reads sizes and costs only.
  for (v1::PlanConstant& constant : *plan.mutable_constants()) constant.clear_values();
  for (v1::Plan& merged_plan : *plan.mutable_merged_plans()) merged_plan.clear_constants();
  const auto found =
      std::ranges::find(tenant.plans, plan.SerializeAsString(),
                        [](const auto& other) { return other->SerializeAsString(); });
  const uint32_t index = found - tenant.plans.begin();
  if (found == tenant.plans.end())
    tenant.plans.push_back(std::make_shared<v1::Plan>(std::move(plan)));
  return index;
}

// The counts of BatchPool, with those of bulk jobs last.
std::vector<uint32_t> ListRecordCounts(const WorkloadCircuit& circuit, uint32_t full_count,
                                       std::mt19937_64& random) {
  std::vector<uint32_t> counts;
  for (const uint32_t count : circuit.event_record_counts) {
    if (count > 0) {
      counts.push_back(count);
    } else {
      counts = circuit.mix_record_counts.empty() ? DrawRecordCounts(full_count, random)
                                                 : circuit.mix_record_counts;
    }
  }
  return counts;
}

// Without `workload`, `record_count` is as in ScenarioSimulator::Create.
absl::Status CompileTenant(const ckks::ParameterChoice& parameters, const Circuits& circuits,
                           compiler::Objective objective, const WorkloadTenant* workload,
                           uint32_t record_count, std::mt19937_64 random,
                           scheduler::SimulatedTenant& tenant,
                           std::vector<std::vector<JobKind>>& job_kinds) {
  KL_ASSIGN_OR_RETURN(tenant.keys, objective == compiler::Objective::kConventional
                                       ? SelectConventionalKeyset(parameters, circuits)
                                   : workload != nullptr
                                       ? SelectTenantKeys(parameters, circuits, *workload)
                                       : compiler::SelectKeys(circuits, parameters));
  for (const compiler::Circuit& circuit : circuits) {
    const uint32_t full_count =
        GetFullRecordCount(circuit, GetReferenceParameters(parameters).GetSlotCount());
    const std::vector<uint32_t> counts =
        workload != nullptr
            ? ListRecordCounts(workload->circuits[job_kinds.size()], full_count, random)
            : std::vector{record_count};
    std::vector<JobKind>& kinds = job_kinds.emplace_back();
    for (const uint32_t count : counts) {
      const auto earlier = std::ranges::find_if(kinds, [&](const JobKind& kind) {
        return !tenant.plans[kind.plan_index]->depends_on_batch_class() ||
               plan::GetBatchClass(kind.record_count) == plan::GetBatchClass(count);
      });
      if (earlier != kinds.end()) {
        kinds.push_back({earlier->plan_index, count});
        continue;
      }
      KL_ASSIGN_OR_RETURN(const uint32_t plan_index, AddPlan(circuit, parameters,
                                                             {.available_keys = tenant.keys,
                                                              .objective = objective,
                                                              .record_count = std::max(1U, count)},
                                                             tenant));
      const v1::Plan& plan = *tenant.plans[plan_index];
      kinds.push_back({plan_index, count > 0 ? count : plan.records_per_chunk()});
      KL_RETURN_IF_ERROR(plan::ValidateRecordCount(plan, kinds.back().record_count));
    }
  }
  return absl::OkStatus();
}

// A client gives its jobs consecutive ranges, if the plan allows that.
uint32_t TakeRecordOffset(const v1::Plan& plan, uint64_t record_count, uint32_t& next_offset) {
  if (!plan.record_ranges().has_client_offsets()) return 0;
  const uint32_t width = plan::GetRangeWidth(plan, record_count);
  if (next_offset + width > plan::GetRecordCapacity(plan)) next_offset = 0;
  return std::exchange(next_offset, next_offset + width);
}

// Of some jobs after the warm-up.
class JobStatistics {
 public:
  void AddJob(const scheduler::SimulationResult& result, size_t index) {
    latencies_s_.push_back(result.latencies_s[index]);
    succeeded_count_ += std::isfinite(result.latencies_s[index]) ? 1 : 0;
    compute_s_ += result.job_costs[index].compute_s;
    task_count_ += result.job_costs[index].task_share;
  }
  double GetJobsPerTask() const { return task_count_ > 0 ? succeeded_count_ / task_count_ : 0; }
  Json Describe() const {
    return {{"job_count", latencies_s_.size()},
            {"p50_s", ComputePercentile(latencies_s_, 0.5)},
            {"p99_s", ComputePercentile(latencies_s_, 1 - kTailFraction)},
            {"jobs_per_task", GetJobsPerTask()},
            {"compute_s_per_job", compute_s_ / std::max<size_t>(1, succeeded_count_)}};
  }

 private:
  std::vector<double> latencies_s_;
  size_t succeeded_count_ = 0;
  double compute_s_ = 0;
  double task_count_ = 0;
};

}  // namespace

absl::StatusOr<ScenarioSimulator> ScenarioSimulator::Create(
    const v1::Scenario& scenario, const Circuits& circuits,
    const std::vector<std::string>& policies, uint64_t seed, uint32_t record_count) {
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromName(scenario.parameters()));
  std::vector<Circuits> tenant_circuits = {circuits};
  std::vector<WorkloadTenant> workload;
  if (circuits.empty()) {
    workload = GenerateTenants(scenario, seed);
    workload.resize(std::min(workload.size(), kMaxCompiledTenantCount));
    KL_ASSIGN_OR_RETURN(tenant_circuits, ParseTenantCircuits(workload));
  }
  ScenarioSimulator simulator(scenario);
  simulator.own_circuit_count_ = circuits.size();
  KL_ASSIGN_OR_RETURN(simulator.key_budget_bytes_,
                      ComputeKeyBudget(scenario, parameters, tenant_circuits, workload));
  if (scenario.has_key_budget_pool_fraction() || scenario.has_key_demand_factor()) {
    simulator.key_budget_bytes_ *= 1.0 * scenario.tenant_count() / tenant_circuits.size();
  }
  const ckks::Parameters reference = GetReferenceParameters(parameters);
  simulator.whole_keyset_bytes_ = plan::GetKeyBytes(reference, MakeWholeKeyset(reference, {}));
  simulator.wire_fraction_ = 1.0 * ckks::GetWireKeyBytes(reference, reference.GetMaxLimbCount()) /
                             ckks::GetResidentKeyBytes(reference, reference.GetMaxLimbCount());
  for (const std::string& policy : policies) {
    const compiler::Objective objective = GetObjective(policy);
    auto& [tenants, job_kinds] = simulator.compiled_tenants_[objective];
    if (!tenants.empty()) continue;
    tenants.resize(tenant_circuits.size());
    job_kinds.resize(tenants.size());
    KL_RETURN_IF_ERROR(client::RunInParallel(tenants.size(), 0, [&](size_t index) {
      return CompileTenant(parameters, tenant_circuits[index], objective,
                           workload.empty() ? nullptr : &workload[index], record_count,
                           std::mt19937_64(seed * tenants.size() + index), tenants[index],
                           job_kinds[index]);
    }));
    for (size_t index = 0; index < scenario.tenant_count(); ++index) {
      if (index >= tenant_circuits.size()) {
        tenants.push_back(tenants[index % tenant_circuits.size()]);
        job_kinds.push_back(job_kinds[index % tenant_circuits.size()]);
      }
      tenants[index].name = fmt::format("tenant-{}", index);
    }
  }
  return simulator;
}

absl::StatusOr<Json> ScenarioSimulator::Run(const SimulationPoint& point) const {
  return Run(point, /*stops_early=*/false);
}

absl::StatusOr<Json> ScenarioSimulator::FindMaxRate(SimulationPoint point) const {
  // The search confirms its answer with a second probe, which a simulation can skip.
  std::map<double, Json> reports;
  const RateProbe probe = [&](double rate, ProbeLength /*length*/) -> absl::StatusOr<bool> {
    point.jobs_per_minute = rate;
    if (!reports.contains(rate)) {
      KL_ASSIGN_OR_RETURN(reports[rate], Run(point, /*stops_early=*/true));
    }
    return reports[rate]["meets_limit"].get<bool>();
  };
  KL_ASSIGN_OR_RETURN(const double rate,
                      bench::FindMaxRate(point.jobs_per_minute, kRateResolution, probe));
  Json report = reports.lower_bound(rate)->second;
  report["max_rate"] = rate;
  return report;
}

absl::StatusOr<Json> ScenarioSimulator::FindMinWorkerCount(SimulationPoint point) const {
  Json passing_report;
  uint32_t failing_count = 0;
  uint32_t passing_count = 0;
  while (passing_count != failing_count + 1) {
    KL_ASSIGN_OR_RETURN(Json report, Run(point, /*stops_early=*/true));
    if (report["meets_limit"].get<bool>()) {
      passing_count = point.worker_count;
      passing_report = std::move(report);
    } else {
      failing_count = point.worker_count;
    }
    if (failing_count >= kMaxWorkerCount) {
      return MakeError(
          ErrorCode::kOverloaded,
          fmt::format("{} workers do not serve {} jobs a minute with p99 at most {} s; "
                      "raise the limit or the key budget, or lower the rate",
                      failing_count, point.jobs_per_minute, scenario_.p99_limit_s()));
    }
    point.worker_count = passing_count == 0 ? std::min(4 * failing_count, kMaxWorkerCount)
                                            : (failing_count + passing_count) / 2;
  }
  return passing_report;
}

absl::StatusOr<std::vector<SimulatedEvent>> ScenarioSimulator::GenerateEvents(
    const SimulationPoint& point) const {
  v1::Scenario scenario = scenario_;
  scenario.set_jobs_per_minute(point.jobs_per_minute);
  KL_ASSIGN_OR_RETURN(const std::vector<Event> events, bench::GenerateEvents(scenario, point.seed));
  std::vector<SimulatedEvent> simulated;
  const CompiledTenants& compiled = compiled_tenants_.at(GetObjective(point.policy));
  std::mt19937_64 random(point.seed);
  std::map<const v1::Plan*, uint32_t> next_offsets;
  const auto add_job = [&](const Event& event, const std::vector<JobKind>& kinds) {
    const size_t index = scenario.max_record_count() > 0 && own_circuit_count_ == 0
                             ? event.sequence_number % kMixBatchCount
                             : random() % kinds.size();
    const JobKind& kind =
        event.is_bulk && own_circuit_count_ == 0
            ? *std::ranges::find(kinds, event.record_count, &JobKind::record_count)
            : kinds[index];
    const v1::Plan& plan = *compiled.tenants[event.tenant_index].plans[kind.plan_index];
    simulated.push_back({event.time_s, SimulatedEvent::Kind::kJob, event.tenant_index,
                         kind.plan_index, kind.record_count,
                         TakeRecordOffset(plan, kind.record_count, next_offsets[&plan]),
                         event.is_bulk});
  };
  for (const Event& event : events) {
    const auto& kinds = compiled.job_kinds[event.tenant_index];
    if (event.kind == EventKind::kJob) {
      add_job(event, kinds[own_circuit_count_ > 0 ? simulated.size() % own_circuit_count_
                                                  : event.circuit_index]);
    } else if (event.kind == EventKind::kRotateKeys) {
      for (uint32_t count = 0; count < event.in_flight_job_count; ++count)
        add_job(event, own_circuit_count_ > 0 ? kinds.back() : kinds[event.circuit_index]);
      simulated.push_back({event.time_s, SimulatedEvent::Kind::kNewGeneration, event.tenant_index});
    } else if (event.role == Role::kWorker) {
      simulated.push_back({event.time_s, event.kind == EventKind::kKill
                                             ? SimulatedEvent::Kind::kKillWorker
                                             : SimulatedEvent::Kind::kPauseWorker});
    } else if (event.role == Role::kCoordinator) {
      simulated.push_back({event.time_s, SimulatedEvent::Kind::kTakeover});
    }
  }
  return simulated;
}

absl::StatusOr<Json> ScenarioSimulator::Run(const SimulationPoint& point, bool stops_early) const {
  KL_ASSIGN_OR_RETURN(const std::vector<SimulatedEvent> events, GenerateEvents(point));
  scheduler::SimulationOptions options{
      .scheduler = scheduler::ParsePolicyLabel(point.policy),
      .worker_count = point.worker_count,
      .thread_count = scenario_.worker_core_count(),
      .key_budget_bytes = key_budget_bytes_,
      .workspace_budget_bytes = scenario_.workspace_budget_bytes(),
      .costs = point.costs,
      .gateway_count = std::max(1U, scenario_.gateway_count()),
      .warmup_s = scenario_.warmup_s(),
      .late_s = scenario_.p99_limit_s(),
      .checks_invariants = !stops_early && point.worker_count <= kMaxCheckedWorkerCount};
  options.drain_s = std::max(options.drain_s, 2 * scenario_.bulk_limit_s());
  options.scheduler.tuning.insert(scenario_.tuning().begin(), scenario_.tuning().end());
  if (options.scheduler.policy == "ceiling") {
    options.scheduler.policy = "schedule";
    options.key_budget_bytes = scenario_.tenant_count() * whole_keyset_bytes_;
  }
  const LatencyTarget target{.start_s = scenario_.warmup_s(),
                             .first_tenant_index = CountNoisyTenants(scenario_)};
  if (stops_early && target.first_tenant_index == 0) {
    options.max_late_job_count = kTailFraction * events.size();
  }
  const auto& tenants = compiled_tenants_.at(GetObjective(point.policy)).tenants;
  KL_ASSIGN_OR_RETURN(const scheduler::SimulationResult result,
                      scheduler::Simulate(tenants, events, options));
  std::vector<double> latencies_s;
  std::vector<std::vector<double>> latencies_by_tenant(scenario_.tenant_count());
  double max_bulk_latency_s = 0;
  JobStatistics all_jobs;
  std::map<std::string, JobStatistics> jobs_by_circuit;
  for (size_t index = 0; index < events.size(); ++index) {
    const SimulatedEvent& event = events[index];
    if (event.kind != SimulatedEvent::Kind::kJob ||
        !target.Covers(event.time_s, event.tenant_index)) {
      continue;
    }
    all_jobs.AddJob(result, index);
    jobs_by_circuit[tenants[event.tenant_index].plans[event.plan_index]->circuit_name()].AddJob(
        result, index);
    if (event.is_bulk) {
      max_bulk_latency_s = std::max(max_bulk_latency_s, result.latencies_s[index]);
    } else {
      latencies_s.push_back(result.latencies_s[index]);
      latencies_by_tenant[event.tenant_index].push_back(result.latencies_s[index]);
    }
  }
  Json circuits = Json::object();
  for (const auto& [name, jobs] : jobs_by_circuit) circuits[name] = jobs.Describe();
  double worst_tenant_p99_s = 0;
  for (const std::vector<double>& latencies : latencies_by_tenant) {
    worst_tenant_p99_s =
        std::max(worst_tenant_p99_s, ComputePercentile(latencies, 1 - kTailFraction));
  }
  const double job_count = std::max<size_t>(1, latencies_s.size());
  const double core_s = scenario_.duration_s() * point.worker_count * options.thread_count;
  const double p99_s = ComputePercentile(latencies_s, 1 - kTailFraction);
  return Json{{"policy", point.policy},
              {"seed", point.seed},
              {"worker_count", point.worker_count},
              {"key_budget_bytes", options.key_budget_bytes},
              {"offered_jobs_per_minute", point.jobs_per_minute},
              {"p99_limit_s", scenario_.p99_limit_s()},
              {"meets_limit", (scenario_.has_limit_per_tenant() ? worst_tenant_p99_s : p99_s) <=
                                      scenario_.p99_limit_s() &&
                                  max_bulk_latency_s <= scenario_.bulk_limit_s()},
              {"p50_s", ComputePercentile(latencies_s, 0.5)},
              {"p99_s", p99_s},
              {"worst_tenant_p99_s", worst_tenant_p99_s},
              {"max_bulk_latency_s", max_bulk_latency_s},
              {"refused_count", result.refused_job_count},
              {"overloaded_count", result.overloaded_count},
              {"failed_count", result.failed_job_count},
              {"key_bytes_per_job",
               wire_fraction_ * (result.store_key_bytes + result.peer_key_bytes) / job_count},
              {"peer_key_bytes_per_job", wire_fraction_ * result.peer_key_bytes / job_count},
              {"intermediate_bytes_per_job", result.intermediate_bytes / job_count},
              {"tasks_per_job",
               1.0 * result.pool.dispatched_task_count() / std::max<size_t>(1, events.size())},
              {"jobs_per_task", all_jobs.GetJobsPerTask()},
              {"linear_check_fraction", result.run_s > 0 ? result.checked_run_s / result.run_s : 0},
              {"hedged_task_count", result.pool.hedged_task_count()},
              {"compute_utilization", result.compute_core_s / core_s},
              {"transfer_utilization", result.transfer_core_s / core_s},
              {"circuits", circuits}};
}

}  // namespace keylease::bench
