#include "bench/simulation/scenario_simulator.h"

#include <fmt/format.h>

#include <cmath>

#include "base/status.h"
#include "bench/driver/keyset.h"
#include "bench/driver/rate_search.h"
#include "ckks/keys/key_format.h"
#include "ckks/keys/resident_key.h"
#include "client/parallel.h"
#include "plan/plan.h"

namespace keylease::bench {
namespace {

using scheduler::SimulatedEvent;
using Circuits = std::vector<compiler::Circuit>;

constexpr double kRateResolution = 0.03;
constexpr uint32_t kMaxWorkerCount = 4096;
constexpr double kTailFraction = 0.01;

compiler::Objective GetObjective(const std::string& label) {
  return scheduler::UsesWholeKeys(scheduler::ParsePolicyLabel(label).policy)
             ? compiler::Objective::kConventional
             : compiler::Objective::kKeyAware;
}

absl::StatusOr<std::vector<Circuits>> ParseTenantCircuits(const v1::Scenario& scenario,
                                                          uint64_t seed) {
  std::vector<Circuits> circuits;
  for (const WorkloadTenant& tenant : GenerateTenants(scenario, seed)) {
    circuits.emplace_back();
    for (const WorkloadCircuit& circuit : tenant.circuits) {
      KL_ASSIGN_OR_RETURN(circuits.back().emplace_back(), compiler::ParseCircuit(circuit.json));
    }
  }
  return circuits;
}

absl::StatusOr<scheduler::SimulatedTenant> CompileTenant(const ckks::ParameterChoice& parameters,
                                                         const Circuits& circuits,
                                                         compiler::Objective objective) {
  scheduler::SimulatedTenant tenant;
  KL_ASSIGN_OR_RETURN(tenant.keys, objective == compiler::Objective::kConventional
                                       ? SelectConventionalKeyset(parameters, circuits)
                                       : compiler::SelectKeys(circuits, parameters));
  for (const compiler::Circuit& circuit : circuits) {
    KL_ASSIGN_OR_RETURN(v1::Plan plan, compiler::Compile(circuit, parameters,
                                                         {.available_keys = tenant.keys,
                                                          .objective = objective,
                                                          .record_count = 1}));
    // The simulator reads sizes and costs only.
    plan.clear_constants();
    tenant.plans.push_back(std::make_shared<v1::Plan>(std::move(plan)));
  }
  return tenant;
}

// As in the benchmark's report, but with the warm-up.
double ComputeJobsPerTask(const scheduler::SimulationResult& result) {
  const double job_count = std::ranges::count_if(result.latencies_s, [](double latency_s) {
    return latency_s > 0 && std::isfinite(latency_s);
  });
  return job_count / std::max(1.0, job_count - result.pool.merged_job_count() +
                                       result.pool.merged_task_count());
}

}  // namespace

absl::StatusOr<ScenarioSimulator> ScenarioSimulator::Create(
    const v1::Scenario& scenario, const Circuits& circuits,
    const std::vector<std::string>& policies, uint64_t seed) {
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromName(scenario.parameters()));
  std::vector<Circuits> tenant_circuits(scenario.tenant_count(), circuits);
  if (circuits.empty()) {
    KL_ASSIGN_OR_RETURN(tenant_circuits, ParseTenantCircuits(scenario, seed));
  }
  ScenarioSimulator simulator(scenario);
  simulator.own_circuit_count_ = circuits.size();
  KL_ASSIGN_OR_RETURN(simulator.key_budget_bytes_,
                      ComputeKeyBudget(scenario, parameters, tenant_circuits));
  const ckks::Parameters reference = GetReferenceParameters(parameters);
  simulator.whole_keyset_bytes_ = plan::GetKeyBytes(reference, MakeWholeKeyset(reference, {}));
  simulator.wire_fraction_ = 1.0 * ckks::GetWireKeyBytes(reference, reference.GetMaxLimbCount()) /
                             ckks::GetResidentKeyBytes(reference, reference.GetMaxLimbCount());
  for (const std::string& policy : policies) {
    const compiler::Objective objective = GetObjective(policy);
    std::vector<scheduler::SimulatedTenant>& tenants = simulator.tenants_[objective];
    if (!tenants.empty()) continue;
    tenants.resize(tenant_circuits.size());
    KL_RETURN_IF_ERROR(client::RunInParallel(tenants.size(), 0, [&](size_t index) -> absl::Status {
      KL_ASSIGN_OR_RETURN(tenants[index],
                          CompileTenant(parameters, tenant_circuits[index], objective));
      tenants[index].name = fmt::format("tenant-{}", index);
      return absl::OkStatus();
    }));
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
  for (const Event& event : events) {
    SimulatedEvent added{event.time_s, SimulatedEvent::Kind::kJob, event.tenant_index,
                         event.circuit_index};
    if (own_circuit_count_ > 0) added.plan_index = simulated.size() % own_circuit_count_;
    if (event.kind == EventKind::kRotateKeys) {
      // As in the driver, the jobs in flight run the last circuit, which is the slowest.
      added.plan_index = tenants_.begin()->second[event.tenant_index].plans.size() - 1;
      simulated.insert(simulated.end(), event.in_flight_job_count, added);
      added.kind = SimulatedEvent::Kind::kNewGeneration;
    } else if (event.kind != EventKind::kJob) {
      if (event.role != Role::kWorker) continue;
      added.kind = event.kind == EventKind::kKill ? SimulatedEvent::Kind::kKillWorker
                                                  : SimulatedEvent::Kind::kPauseWorker;
    }
    simulated.push_back(added);
  }
  return simulated;
}

absl::StatusOr<Json> ScenarioSimulator::Run(const SimulationPoint& point, bool stops_early) const {
  KL_ASSIGN_OR_RETURN(const std::vector<SimulatedEvent> events, GenerateEvents(point));
  scheduler::SimulationOptions options{.scheduler = scheduler::ParsePolicyLabel(point.policy),
                                       .worker_count = point.worker_count,
                                       .thread_count = scenario_.worker_core_count(),
                                       .key_budget_bytes = key_budget_bytes_,
                                       .workspace_budget_bytes = scenario_.workspace_budget_bytes(),
                                       .costs = point.costs,
                                       .warmup_s = scenario_.warmup_s(),
                                       .late_s = scenario_.p99_limit_s()};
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
  KL_ASSIGN_OR_RETURN(
      const scheduler::SimulationResult result,
      scheduler::Simulate(tenants_.at(GetObjective(point.policy)), events, options));
  std::vector<double> latencies_s;
  for (size_t index = 0; index < events.size(); ++index) {
    if (events[index].kind == SimulatedEvent::Kind::kJob &&
        target.Covers(events[index].time_s, events[index].tenant_index)) {
      latencies_s.push_back(result.latencies_s[index]);
    }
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
              {"meets_limit", p99_s <= scenario_.p99_limit_s()},
              {"p50_s", ComputePercentile(latencies_s, 0.5)},
              {"p99_s", p99_s},
              {"refused_count", result.refused_job_count},
              {"failed_count", result.failed_job_count},
              {"key_bytes_per_job",
               wire_fraction_ * (result.store_key_bytes + result.peer_key_bytes) / job_count},
              {"peer_key_bytes_per_job", wire_fraction_ * result.peer_key_bytes / job_count},
              {"intermediate_bytes_per_job", result.intermediate_bytes / job_count},
              {"tasks_per_job",
               1.0 * result.pool.dispatched_task_count() / std::max<size_t>(1, events.size())},
              {"jobs_per_task", ComputeJobsPerTask(result)},
              {"hedged_task_count", result.pool.hedged_task_count()},
              {"compute_utilization", result.compute_core_s / core_s},
              {"transfer_utilization", result.transfer_core_s / core_s}};
}

}  // namespace keylease::bench
