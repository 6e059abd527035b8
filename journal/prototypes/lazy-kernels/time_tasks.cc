// Times whole tasks of the benchmark's circuits in a simulated worker.
#include <fmt/format.h>

#include <ctime>
#include <fstream>
#include <iostream>
#include <sstream>

#include "base/digest.h"
#include "base/file_io.h"
#include "compiler/compiler.h"
#include "plan/basis.h"
#include "plan/merge/merge_group.h"
#include "plan/plan.h"
#include "tests/compiler_support/sample_circuits.h"
#include "tests/worker/test_worker.h"
using namespace keylease;
using namespace keylease::test;
extern "C" {
__attribute__((weak)) int g_knob[8];
}
static double Now() {
  timespec t;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &t);
  return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}
static void Dump(const v1::Plan& plan) {
  auto p = ckks::Parameters::FromProto(plan.parameters()).value();
  fmt::print("PLAN {} N={} cap={}\n", plan.circuit_name(), p.GetRingDegree(),
             plan.records_per_chunk());
  auto bits = [&](ckks::PrimeSet s) {
    std::string r;
    int w = 0;
    for (size_t i : s) {
      int b = std::bit_width(p.GetPrime(i));
      if (b == 50)
        ++w;
      else
        r += fmt::format("+{}b", b);
    }
    return fmt::format("{}{}", w, r);
  };
  auto val = [&](uint32_t v) {
    auto b = plan::GetBasis(p, plan.values(v));
    return fmt::format("v{}[{}x {}|{}]", v, plan.values(v).polynomial_count(), bits(b.data),
                       bits(b.special));
  };
  for (auto& s : plan.stages())
    for (auto& i : s.instructions()) {
      std::string l = fmt::format(" {} op{} ", s.name(), (int)i.operation_case());
      for (auto r : i.results()) l += val(r) + " ";
      l += "<- ";
      int n = 0;
      for (auto r : i.operands())
        if (n++ < 3) l += val(r) + " ";
      if (i.has_sum_rotations()) {
        l += fmt::format("terms={} unw={} {}", i.sum_rotations().terms_size(),
                         i.sum_rotations().is_unweighted(),
                         i.sum_rotations().key_shape().ShortDebugString());
      }
      if (i.has_key_switch()) l += i.key_switch().ShortDebugString();
      if (i.has_combine()) l += i.combine().ShortDebugString();
      if (i.has_coefficient_product())
        l += fmt::format("n={} consts={} {}", n, i.coefficient_product().constants_size(),
                         i.coefficient_product().key().ShortDebugString());
      fmt::print("{}\n", l.substr(0, 260));
    }
}
int main(int argc, char** argv) {
  // circuit index, records, members
  const int ci = atoi(argv[1]);
  const int records = atoi(argv[2]);
  const size_t members = atoi(argv[3]);
  const std::string path =
      fmt::format("{}/plan-{}-{}{}.bin", getenv("TMPDIR"), ci, records, getenv("TAG") ?: "");
  v1::Plan plan;
  if (auto b = ReadFile(path); b.ok())
    plan.ParseFromString(*b);
  else {
    auto circuits = compiler::test::GenerateBenchmarkCircuits(7);
    auto keys = compiler::SelectKeys(circuits, ckks::ParameterChoice()).value();
    plan = compiler::Compile(circuits[ci], ckks::ParameterChoice(),
                             {.available_keys = keys, .record_count = (uint64_t)records})
               .value();
    std::ofstream(path) << plan.SerializeAsString();
  }
  if (argc > 4) {
    Dump(plan);
    for (auto& m : plan.merged_plans()) Dump(m);
    return 0;
  }
  TestStore stores;
  simulation::Simulator simulator{1};
  TestTenant tenant(stores, "north", plan);
  if (plan.parameters().is_real_ring()) {
    auto m = tenant.GetManifest();
    *m.mutable_parameters() = ckks::ParameterChoice().ToProto();
    tenant.SetManifest(m);
  }
  TestWorker worker{simulator, stores, "worker", {.key_bytes = uint64_t{8} << 30}};
  const plan::MergeRules rules(tenant.GetPlan());
  plan::MergeGroup group(rules);
  std::vector<TestJob> jobs;
  std::optional<uint32_t> mi;
  if (members == 1)
    jobs.push_back(tenant.CreateJob(records));
  else {
    for (int a = 0; a < 40 && jobs.size() < members; ++a) {
      TestJob j = tenant.CreateJob(records);
      if (group.TryAdd(j.header)) jobs.push_back(std::move(j));
    }
    auto layout = group.SelectLayout();
    jobs.resize(layout->position_indexes.size());
    mi = layout->merged_plan_index;
  }
  auto run = [&] {
    std::vector<v1::Task> tasks;
    for (auto& j : jobs) tasks.push_back(tenant.CreateTask(j));
    if (mi) FormBatch(tasks, *mi);
    double t = Now();
    for (auto& k : tasks) worker.StartTask(k);
    bool once = true;
    for (auto& k : tasks) {
      auto r = worker.WaitForResult(k);
      if (r.trace().has_error()) {
        fmt::print(stderr, "{}\n", r.trace().error().ShortDebugString());
        exit(1);
      }
      once &= r.trace().ran_once();
    }
    return std::pair(Now() - t, once);
  };
  std::string w;
  for (int i = 0; i < atoi(getenv("WARM") ?: "8"); ++i) {
    auto [t, o] = run();
    w += fmt::format(" {:.1f}{}", t, o ? "" : "*");
  }
  fmt::print("{} jobs, warm-up{}\n", jobs.size(), w);
  fflush(stdout);
  if (getenv("KNOBS"))
    for (;;) {
      auto a = ReadFile(getenv("KNOBS")).value();
      if (a.empty()) _exit(0);
      std::istringstream in(a);
      for (int& k : g_knob) {
        k = 0;
        in >> k;
      }
      double t = run().first;
      if (ReadFile(getenv("KNOBS")).value() == a) {
        fmt::print("{}:{:.2f}\n", a, t);
        fflush(stdout);
      }
    }
  for (std::string line; getline(std::cin, line);) {
    auto [t, o] = run();
    fmt::print("{:.3f}\n", o ? t : -t);
    fflush(stdout);
  }
  _exit(0);
}
