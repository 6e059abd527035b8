// Runs a scenario in the capacity simulator with a fault, and caches its compiled plans in a file.
// Build with -fno-access-control against the libraries of `keylease`.
// Usage: simulate_tail scenario=NAME [rate= duration= warmup= factor= seeds= first= fault= slow=
//        rtt= keycost= stores= gateways= workers= check= policy= series= slowest=]
#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "bench/simulation/scenario_simulator.h"
#include "bench/workload/scenario.h"
#include "bench/workload/workload.h"
#include "scheduler/job_runner.h"

using namespace keylease;
using namespace keylease::bench;
using scheduler::SimulatedEvent;
using scheduler::ToSeconds;
using Kind = SimulatedEvent::Kind;

std::map<std::string, std::string> arguments;
double GetNumber(const std::string& name, double fallback) {
  return arguments.contains(name) ? std::stod(arguments.at(name)) : fallback;
}
template <typename Message>
Json::binary_t ToBinary(const Message& message) {
  const std::string bytes = message.SerializeAsString();
  return Json::binary_t({bytes.begin(), bytes.end()});
}
template <typename Message>
Message FromBinary(const Json& json) {
  Message message;
  message.ParseFromArray(json.get_binary().data(), json.get_binary().size());
  return message;
}

ScenarioSimulator LoadSimulator(const v1::Scenario& scenario) {
  const std::string path = scenario.name() + ".cbor";
  if (!std::ifstream(path)) {
    auto simulator = ScenarioSimulator::Create(scenario, {}, {"schedule"}, 1).value();
    const CompiledTenants& compiled = simulator.compiled_tenants_.begin()->second;
    Json json = {{"budget", simulator.key_budget_bytes_}, {"wire", simulator.wire_fraction_}};
    for (size_t index = 0; index < compiled.tenants.size(); ++index) {
      Json tenant;
      for (const auto& plan : compiled.tenants[index].plans)
        tenant["plans"].push_back(ToBinary(*plan));
      for (const auto& key : compiled.tenants[index].keys) tenant["keys"].push_back(ToBinary(key));
      for (const auto& kinds : compiled.job_kinds[index]) {
        Json list = Json::array();
        for (const JobKind& kind : kinds) list.push_back({kind.plan_index, kind.record_count});
        tenant["kinds"].push_back(list);
      }
      json["tenants"].push_back(tenant);
    }
    std::ofstream file(path, std::ios::binary);
    Json::to_cbor(json, file);
  }
  const Json json = Json::from_cbor(std::ifstream(path, std::ios::binary));
  ScenarioSimulator simulator(scenario);
  simulator.key_budget_bytes_ = json["budget"];
  simulator.wire_fraction_ = json["wire"];
  CompiledTenants& compiled = simulator.compiled_tenants_[compiler::Objective::kKeyAware];
  for (const Json& entry : json["tenants"]) {
    auto& tenant = compiled.tenants.emplace_back();
    tenant.name = fmt::format("tenant-{}", compiled.tenants.size() - 1);
    for (const Json& bytes : entry["plans"]) {
      const auto plan = std::make_shared<v1::Plan>(FromBinary<v1::Plan>(bytes));
      for (auto& stage : *plan->mutable_stages())
        if (plan->circuit_name() == "relu_network")
          stage.set_cost_us(stage.cost_us() * GetNumber("relu", 1));
      tenant.plans.push_back(plan);
    }
    for (const Json& key : entry["keys"]) tenant.keys.push_back(FromBinary<v1::KeySlice>(key));
    compiled.job_kinds.emplace_back();
    for (const Json& list : entry["kinds"]) {
      auto& kinds = compiled.job_kinds.back().emplace_back();
      for (const Json& kind : list) kinds.push_back({kind[0], kind[1]});
    }
  }
  return simulator;
}

// Prints the oldest queues, and with `tasks` the workers' tasks, every `every` s from `from` to
// `to`.
struct Tracer : scheduler::SchedulerObserver {
  void ObserveEvent(const scheduler::Pool&, const scheduler::JobRunner&) override {}
  void ObserveDispatch(const scheduler::Pool& pool, const scheduler::JobRunner& runner,
                       scheduler::TimePoint now) override {
    const double now_s = ToSeconds(now.time_since_epoch()) - 1;
    if (now_s < next_s || now_s > GetNumber("to", 0)) return;
    next_s = now_s + GetNumber("every", 3);
    const double virtual_s = runner.fair_queue_.virtual_time_s_;
    const auto get_name = [](const scheduler::WorkingSet& set) {
      return fmt::format("{}{:.3}", set.plan->identity.tenant().substr(7),
                         set.plan->source->circuit_name());
    };
    std::vector<const scheduler::WorkingSet*> sets;
    for (const auto& [id, set] : pool.GetBacklog()) sets.push_back(set);
    std::ranges::sort(sets, {}, [](const auto* set) { return set->queue.begin()->job_start_time; });
    size_t task_count = 0;
    for (const auto* worker : pool.GetWorkers()) task_count += worker->open_task_count;
    fmt::print(
        "t {:.1f} jobs {} tasks {} workers {} fetch {:.2f} s/GB receiving {:.2f} backlogs {}\n",
        now_s, runner.GetJobs().size(), task_count, pool.GetWorkers().size(),
        pool.GetFetchSeconds(1e9), pool.GetReceivingFraction(),
        runner.fair_queue_.backlogged_flows_.size());
    for (const auto* set : sets | std::views::take(GetNumber("sets", 7))) {
      const auto& first = *set->queue.begin();
      const auto* flow = runner.GetJobs().at(first.job_number).flow;
      fmt::print(
          "   {:6} queue {:5} age {:4.1f} rank {:6.2f} stretch {:.1f} holders {} loaders {} waste "
          "{:.1f} keys {} MB filling {} chunk {:.3f}\n",
          get_name(*set), set->queue.size(), ToSeconds(now - first.job_start_time),
          first.rank / 1e9 - virtual_s, flow->stretch, set->holders.size(), set->loaders.size(),
          set->wasted_s, set->key_bytes >> 20, set->is_filling, set->chunk_s);
    }
    if (!arguments.contains("tasks")) return;
    for (const auto* worker : pool.GetWorkers()) {
      fmt::print("   w{} slow {:.2f} loads {}:", worker->id, worker->slowdown, worker->load_count);
      for (const auto& [position, task] : worker->running_tasks)
        fmt::print(" {}{}/{:.2f}/{:.2f}", get_name(*task.working_set), task.was_filling ? "f" : "",
                   task.compute_s, position.first / 1e9 - virtual_s);
      fmt::print("\n");
    }
  }
  double next_s = GetNumber("from", 0);
};

std::string RunSeed(const ScenarioSimulator& simulator, uint64_t seed) {
  const v1::Scenario& scenario = simulator.scenario_;
  const uint32_t worker_count = GetNumber("workers", scenario.worker_count());
  auto events = simulator
                    .GenerateEvents({"schedule", worker_count,
                                     GetNumber("rate", scenario.jobs_per_minute()), seed})
                    .value();
  const double warmup_s = scenario.warmup_s();
  // 1: a third of the workers and the leader; 2: also a worker and the leader before; 3: the third
  // only.
  const int fault = GetNumber("fault", 0);
  const double cut_s = warmup_s + (fault == 2 ? 160 : 20);
  if (fault == 2) {
    events.push_back({warmup_s + 10, Kind::kPauseWorker});
    events.push_back({warmup_s + 120, Kind::kTakeover});
  }
  for (uint32_t count = 0; fault > 0 && fault < 4 && 3 * count < worker_count; ++count)
    events.push_back({.time_s = cut_s, .kind = Kind::kPauseWorker, .duration_s = 20});
  if (fault == 1 || fault == 2) events.push_back({cut_s + 0.001, Kind::kTakeover});
  if (fault == 4) events.push_back({warmup_s + 80, Kind::kKillWorker});
  if (fault == 4) events.push_back({warmup_s, Kind::kNewGeneration});
  std::ranges::stable_sort(events, {}, &SimulatedEvent::time_s);
  scheduler::SimulationOptions options{
      .scheduler = scheduler::ParsePolicyLabel(arguments.contains("policy") ? arguments.at("policy")
                                                                            : "schedule"),
      .worker_count = worker_count,
      .thread_count = scenario.worker_core_count(),
      .key_budget_bytes = simulator.key_budget_bytes_,
      .workspace_budget_bytes = scenario.workspace_budget_bytes(),
      .gateway_count = static_cast<uint32_t>(GetNumber("gateways", 3)),
      .warmup_s = warmup_s,
      .drain_s = 300,
      .checks_invariants = GetNumber("check", 0) > 0};
  options.scheduler.tuning.insert(scenario.tuning().begin(), scenario.tuning().end());
  options.costs.compute_factor = GetNumber("factor", 1.5);
  options.costs.AddRoundTrip(GetNumber("rtt", 0));
  options.costs.key_receive_s_per_resident_byte *= GetNumber("keycost", 1);
  options.costs.key_send_s_per_resident_byte *= GetNumber("keycost", 1);
  options.costs.store_key_bytes_per_s = GetNumber("stores", 8) * 1e9;
  options.costs.link_bytes_per_s = GetNumber("link", 0) * 1e6;
  options.costs.encode_s_per_byte = GetNumber("encode", 5) * 1e-9;
  options.costs.takeover_s = GetNumber("takeover", 2.8);
  options.worker_slowdowns.assign(worker_count, 1);
  options.worker_slowdowns[seed % worker_count] = GetNumber("slow", 1);
  const auto& tenants = simulator.compiled_tenants_.begin()->second.tenants;
  Tracer tracer;
  if (arguments.contains("to")) options.scheduler.observer = &tracer;
  const auto outcome = scheduler::Simulate(tenants, events, options);
  if (!outcome.ok()) return outcome.status().ToString() + "\n";
  const scheduler::SimulationResult& result = *outcome;
  std::vector<double> latencies;
  std::vector<size_t> indexes;
  std::map<uint32_t, std::vector<double>> by_tenant;
  std::map<int, std::vector<size_t>> by_period;
  const auto get_name = [&](size_t index) {
    return tenants[events[index].tenant_index].plans[events[index].plan_index]->circuit_name();
  };
  std::string bulk, text;
  double max_bulk_s = 0;
  const double period_s = GetNumber("series", 0);
  for (size_t index = 0; index < events.size(); ++index) {
    if (events[index].kind != Kind::kJob) continue;
    if (period_s > 0) by_period[events[index].time_s / period_s].push_back(index);
    if (events[index].time_s < warmup_s || events[index].tenant_index < CountNoisyTenants(scenario))
      continue;
    if (events[index].is_bulk) {
      max_bulk_s = std::max(max_bulk_s, result.latencies_s[index]);
      bulk += fmt::format(" {:.1}:{:.0f}({:.0f})", get_name(index), result.latencies_s[index],
                          result.job_costs[index].dispatch_s);
      continue;
    }
    indexes.push_back(index);
    latencies.push_back(result.latencies_s[index]);
    by_tenant[events[index].tenant_index].push_back(latencies.back());
  }
  const auto describe_slowest = [&](std::vector<size_t> jobs) {
    std::ranges::sort(jobs, std::greater(),
                      [&](size_t index) { return result.latencies_s[index]; });
    jobs.resize(jobs.size() / 100 + 1);
    double window = 0, dispatch = 0, queue = 0;
    std::map<std::string, int> counts;
    for (size_t index : jobs) {
      const auto& cost = result.job_costs[index];
      window += cost.window_s, dispatch += cost.dispatch_s, queue += cost.queue_s;
      ++counts[fmt::format("{}{:.3}", events[index].tenant_index, get_name(index))];
    }
    std::string description = fmt::format("win {:.1f} disp {:.1f} q {:.1f}", window / jobs.size(),
                                          dispatch / jobs.size(), queue / jobs.size());
    for (const auto& [name, count] : counts)
      if (count * 6 > (int)jobs.size())
        description += fmt::format(" {}:{}%", name, 100 * count / jobs.size());
    return description;
  };
  for (const auto& [period, jobs] : by_period) {
    std::vector<double> values;
    double compute_s = 0, tasks = 0;
    for (size_t index : jobs)
      values.push_back(result.latencies_s[index]), compute_s += result.job_costs[index].compute_s,
          tasks += result.job_costs[index].task_share;
    text += fmt::format("  t {:4.0f} p50 {:5.2f} p99 {:5.1f} ms/job {:.1f} jobs/task {:.2f} {}\n",
                        period * period_s, ComputePercentile(values, .5),
                        ComputePercentile(values, .99), 1e3 * compute_s / jobs.size(),
                        jobs.size() / tasks, describe_slowest(jobs));
  }
  std::vector<double> tenant_p99s;
  for (const auto& [tenant, values] : by_tenant)
    tenant_p99s.push_back(ComputePercentile(values, .99));
  std::ranges::sort(indexes, std::greater(),
                    [&](size_t index) { return result.latencies_s[index]; });
  for (size_t rank = 0; rank < GetNumber("slowest", 0); ++rank) {
    const size_t index = indexes[rank * (size_t)GetNumber("stride", 1)];
    const auto& cost = result.job_costs[index];
    text += fmt::format(
        "  t {:.2f} tenant {} {} x{} latency {:.2f} dispatch {:.2f} queue {:.2f} compute {:.2f}\n",
        events[index].time_s, events[index].tenant_index, get_name(index),
        events[index].record_count, result.latencies_s[index], cost.dispatch_s, cost.queue_s,
        cost.compute_s);
  }
  const double core_s = scenario.duration_s() * worker_count * options.thread_count;
  return text + fmt::format(
                    "seed {} p50 {:.2f} p99 {:.2f} max {:.1f} worst {:.2f} median {:.2f} late {} "
                    "bulk {:.0f} refusals {} MB/job {:.2f} checked {:.2f} busy {:.2f} | {} |{}\n",
                    seed, ComputePercentile(latencies, .5), ComputePercentile(latencies, .99),
                    std::ranges::max(latencies), std::ranges::max(tenant_p99s),
                    ComputePercentile(tenant_p99s, .5),
                    std::ranges::count_if(latencies, [](double value) { return value > 10; }),
                    max_bulk_s, result.overloaded_count,
                    simulator.wire_fraction_ * (result.store_key_bytes + result.peer_key_bytes) /
                        latencies.size() / 1e6,
                    result.checked_run_s / result.run_s,
                    (result.compute_core_s + result.transfer_core_s) / core_s,
                    describe_slowest(indexes), bulk);
}

int main(int count, char** values) {
  for (const std::string argument : std::span(values + 1, count - 1))
    arguments[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
  v1::Scenario scenario = LoadScenario(arguments.at("scenario")).value();
  scenario.set_duration_s(GetNumber("duration", scenario.duration_s()));
  scenario.set_warmup_s(GetNumber("warmup", scenario.warmup_s()));
  const ScenarioSimulator simulator = LoadSimulator(scenario);
  if (arguments.contains("plans")) {
    for (const auto& plan : simulator.compiled_tenants_.begin()->second.tenants[0].plans) {
      double total_us = 0, max_us = 0, constant_bytes = 0;
      for (const auto& stage : plan->stages())
        total_us += stage.cost_us(), max_us = std::max<double>(max_us, stage.cost_us()),
                                     constant_bytes += stage.constant_bytes();
      fmt::print(
          "{} stages {} ms {:.1f} longest {:.1f} records/chunk {} chunks/part {} constants {:.0f} "
          "MB\n",
          plan->circuit_name(), plan->stages_size(), total_us / 1e3, max_us / 1e3,
          plan->records_per_chunk(), plan->chunks_per_part(), constant_bytes / 1e6);
    }
    return 0;
  }
  std::vector<std::string> reports(GetNumber("seeds", 1));
  {
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < reports.size(); ++index)
      threads.emplace_back(
          [&, index] { reports[index] = RunSeed(simulator, GetNumber("first", 1) + index); });
  }
  for (const std::string& report : reports) fmt::print("{}", report);
}
