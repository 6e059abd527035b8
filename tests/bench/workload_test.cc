#include "bench/workload/workload.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/file_io.h"
#include "bench/driver/batch_pool.h"
#include "bench/driver/keyset.h"
#include "bench/workload/scenario.h"
#include "plan/plan.h"
#include "tests/support/test_authority.h"

namespace keylease::bench {
namespace {

using ::testing::HasSubstr;

// Returns each tenant's share of the jobs in a period.
std::vector<double> ComputeShares(const std::vector<Event>& events, double start_s, double end_s) {
  std::vector<double> shares(40);
  double job_count = 0;
  for (const Event& event : events) {
    if (event.time_s < start_s || event.time_s >= end_s) continue;
    ++shares[event.tenant_index];
    ++job_count;
  }
  for (double& share : shares) share /= job_count;
  return shares;
}

std::vector<compiler::Circuit> ParseFirstTenant() {
  std::vector<compiler::Circuit> circuits;
  const std::vector<WorkloadTenant> tenants = GenerateTenants(LoadScenario("scarce").value(), 1);
  for (const WorkloadCircuit& circuit : tenants[0].circuits) {
    circuits.push_back(compiler::ParseCircuit(circuit.json).value());
  }
  return circuits;
}

TEST(ScenarioTest, EveryBuiltInScenarioIsValid) {
  EXPECT_GE(ListScenarioNames().size(), 11);
  for (const std::string& name : ListScenarioNames()) {
    const absl::StatusOr<v1::Scenario> scenario = LoadScenario(name);
    ASSERT_TRUE(scenario.ok()) << scenario.status();
    EXPECT_EQ(scenario->name(), name);
    EXPECT_FALSE(GenerateEvents(*scenario, 1).value().empty());
  }
}

TEST(ScenarioTest, FileInheritsFromScarceAndIsValidated) {
  const test::TemporaryDirectory directory;
  const auto load = [&](std::string_view json) {
    EXPECT_TRUE(WriteFileAtomically(directory.GetPath() / "s.json", json).ok());
    return LoadScenario(directory.GetPath() / "s.json");
  };
  const v1::Scenario scenario =
      load(R"({"format_version": 1, "warmup_s": 0, "mix": {"rolling_sum": 1}})").value();
  EXPECT_EQ(scenario.tenant_count(), 40);
  EXPECT_EQ(scenario.warmup_s(), 0);
  EXPECT_EQ(scenario.mix().risk_score(), 0);
  for (const auto& [json, expected_message] :
       {std::pair(R"({"format_version": 2})", "version 2"),
        std::pair(R"({"format_version": 1, "tenant_count": 0})", "tenant_count is 0"),
        std::pair(R"({"format_version": 1, "tenants": 1})", "tenants"),
        std::pair(R"({"format_version": 1, "events": [{"event": "x"}]})", "event \"x\"")}) {
    EXPECT_THAT(std::string(load(json).status().message()), HasSubstr(expected_message));
  }
}

TEST(WorkloadTest, ArrivalsFollowTheRateTheMixAndTheShiftingZipfLaw) {
  v1::Scenario scenario = LoadScenario("scarce").value();
  scenario.set_jobs_per_minute(600000);
  const std::vector<Event> events = GenerateEvents(scenario, 7).value();
  EXPECT_NEAR(events.size(), 750000, 15000);
  const double deep_count = std::count_if(
      events.begin(), events.end(), [](const Event& event) { return event.circuit_index == 3; });
  EXPECT_NEAR(deep_count / events.size(), 0.1, 0.005);

  std::vector<double> before = ComputeShares(events, 0, 30);
  EXPECT_NEAR(before[0] / before[1], std::pow(2, 1.1), 0.15);
  for (const double shift_s : {30, 50, 70}) {
    const std::vector<double> after = ComputeShares(events, shift_s + 1, shift_s + 20);
    size_t promoted_count = 0;
    for (size_t i = 0; i < after.size(); ++i)
      promoted_count += before[i] < 0.015 && after[i] > 0.06;
    EXPECT_EQ(promoted_count, 1) << shift_s;
    before = after;
  }
}

TEST(WorkloadTest, TenantsHaveTheirOwnCircuits) {
  std::set<std::string> deep_networks;
  for (const WorkloadTenant& tenant : GenerateTenants(LoadScenario("scarce").value(), 1)) {
    deep_networks.insert(tenant.circuits.back().json);
  }
  EXPECT_EQ(deep_networks.size(), 40);

  std::set<uint32_t> offsets;
  const std::vector<compiler::Circuit> circuits = ParseFirstTenant();
  for (const compiler::CircuitNode& node : circuits.back().nodes) {
    for (const compiler::MatrixEntry& entry : node.entries) {
      offsets.insert((entry.column - entry.row) % 256);
    }
  }
  EXPECT_EQ(offsets.size(), 61);
}

TEST(KeysetTest, ConventionalKeysetHas61WholeKeysThatServeEveryCircuit) {
  const ckks::Parameters parameters = ckks::Parameters::FromName("model-2048").value();
  const std::vector<compiler::Circuit> circuits = ParseFirstTenant();
  const Keyset keys = SelectConventionalKeyset(parameters, circuits).value();
  EXPECT_EQ(keys.size(), kKeysetRotationCount + 1);
  for (const v1::KeySlice& key : keys) EXPECT_EQ(key.limb_count(), 16);
  for (const compiler::Circuit& circuit : circuits) {
    const auto plan = compiler::Compile(
        circuit, parameters,
        {.available_keys = keys, .objective = compiler::Objective::kConventional});
    EXPECT_TRUE(plan.ok()) << plan.status();
  }
}

TEST(WorkloadTest, OverloadMultipliesAllTenantsButTheLast) {
  v1::Scenario scenario = LoadScenario("overload").value();
  scenario.set_jobs_per_minute(100'000);
  scenario.set_duration_s(2 * scenario.overload_s());
  // By whether the tenant is the last, and whether the overload has ended.
  double counts[2][2] = {};
  const std::vector<Event> events = GenerateEvents(scenario, 1).value();
  for (const Event& event : events) {
    const double time_s = event.time_s - scenario.warmup_s();
    if (time_s < 0) continue;
    ++counts[event.tenant_index >= CountNoisyTenants(scenario)][time_s >= scenario.overload_s()];
  }
  EXPECT_NEAR(counts[0][0] / counts[0][1], 10, 0.5);
  EXPECT_NEAR(counts[1][0] / counts[1][1], 1, 0.7);
}

TEST(BatchPoolTest, FullBatchesAreThoseOfOneCiphertextPerPaddedVector) {
  const ckks::Parameters full = ckks::Parameters::FromName("full").value();
  std::map<std::string, std::set<uint32_t>> counts;
  for (const WorkloadTenant& tenant : GenerateTenants(LoadScenario("full-size").value(), 1)) {
    for (const WorkloadCircuit& circuit : tenant.circuits) {
      counts[circuit.name].insert(
          GetFullRecordCount(compiler::ParseCircuit(circuit.json).value(), full.GetSlotCount()));
    }
  }
  EXPECT_THAT(counts["risk_score"], testing::ElementsAre(256, 512));
  EXPECT_THAT(counts["matrix_product"], testing::ElementsAre(128, 256));
  EXPECT_THAT(counts["rolling_sum"], testing::ElementsAre(64));
  EXPECT_THAT(counts["deep_network"], testing::ElementsAre(64));
}

TEST(KeysetTest, BudgetFollowsTheScenario) {
  const ckks::Parameters full = ckks::Parameters::FromName("full").value();
  EXPECT_NEAR(ComputeKeyBudget(LoadScenario("full-size").value(), full, {}).value(), 12e9, 0.05e9);

  const ckks::Parameters model = ckks::Parameters::FromName("model-2048").value();
  const std::vector<compiler::Circuit> circuits = ParseFirstTenant();
  // The keys of merged plans do not enlarge the budget.
  std::vector<compiler::Circuit> unmerged = circuits;
  for (compiler::Circuit& circuit : unmerged) circuit.merge_jobs = false;
  const uint64_t slice_bytes =
      plan::GetKeyBytes(model, compiler::SelectKeys(unmerged, model).value());
  EXPECT_NEAR(16 * ComputeKeyBudget(LoadScenario("starved").value(), model, {circuits}).value(),
              slice_bytes * 2 / 3.0, slice_bytes * 0.001);
}

}  // namespace
}  // namespace keylease::bench
