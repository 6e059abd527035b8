#include "bench/workload/workload.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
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
        std::pair(R"({"format_version": 1, "base": "s.json"})", "base is \"s.json\""),
        std::pair(R"({"format_version": 1, "base": "national", "bulk_traffic": [{}]})",
                  "bulk_traffic.record_count is 0"),
        std::pair(R"({"format_version": 1, "base": "national", "mix": {"news2": 1}})",
                  "mix.boosting is 0"),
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

TEST(WorkloadTest, NationalHasItsSharesRecordCountsAndBulkJobs) {
  v1::Scenario scenario = LoadScenario("national").value();
  scenario.set_warmup_s(0);
  scenario.set_duration_s(1200);
  const std::vector<WorkloadTenant> tenants = GenerateTenants(scenario, 1);
  // By circuit name, per minute.
  std::map<std::string, double> rates;
  std::map<std::pair<std::string, uint32_t>, int> bulk_counts;
  std::set<uint32_t> network_tenants;
  std::vector<uint32_t> record_counts;
  const std::vector<Event> events = GenerateEvents(scenario, 1).value();
  for (const Event& event : events) {
    const WorkloadCircuit& circuit = tenants[event.tenant_index].circuits.at(event.circuit_index);
    ASSERT_TRUE(circuit.event_record_counts.contains(event.record_count));
    if (event.is_bulk) {
      ++bulk_counts[{circuit.name, event.record_count}];
      if (circuit.name == "relu_network") network_tenants.insert(event.tenant_index);
    } else {
      rates[circuit.name] += 1.0 / 20;
      record_counts.push_back(circuit.mix_record_counts.at(event.sequence_number % kMixBatchCount));
    }
  }
  EXPECT_NEAR(rates["logistic"], 2500, 100);
  EXPECT_NEAR(rates["framingham"] + rates["news2"] + rates["ckd_epi"], 1250, 50);
  EXPECT_NEAR(rates["xgboost"] + rates["lightgbm"], 1250, 50);
  EXPECT_THAT(bulk_counts, testing::ElementsAre(std::pair(std::pair("lightgbm", 8192), 10),
                                                std::pair(std::pair("relu_network", 1024), 40),
                                                std::pair(std::pair("xgboost", 8192), 10)));
  EXPECT_EQ(network_tenants.size(), 4);
  const double job_count = record_counts.size();
  EXPECT_NEAR(std::ranges::count(record_counts, 1) / job_count, 0.8, 0.005);
  EXPECT_NEAR(std::reduce(record_counts.begin(), record_counts.end()) / job_count, 4, 0.2);
  EXPECT_EQ(std::ranges::max(record_counts), 30);
}

TEST(WorkloadTest, NationalTenantsShareOnlyThePublishedScores) {
  std::map<std::string, std::set<std::string>> texts_by_name;
  for (const WorkloadTenant& tenant : GenerateTenants(LoadScenario("national").value(), 1)) {
    for (const WorkloadCircuit& circuit : tenant.circuits) {
      EXPECT_TRUE(compiler::ParseCircuit(circuit.json).ok()) << circuit.name;
      texts_by_name[circuit.name].insert(circuit.json);
    }
  }
  std::map<std::string, size_t> counts;
  for (const auto& [name, texts] : texts_by_name) counts[name] = texts.size();
  const std::map<std::string, size_t> expected_counts = {
      {"logistic", 16}, {"xgboost", 8}, {"lightgbm", 8},    {"framingham", 1},
      {"news2", 1},     {"ckd_epi", 1}, {"relu_network", 4}};
  EXPECT_EQ(counts, expected_counts);
}

TEST(KeysetTest, DemandCountsTheSeededKeysOfTheUnmergedPlansThatJobsRun) {
  v1::Scenario scenario = LoadScenario("national").value();
  scenario.set_tenant_count(1);
  scenario.clear_bulk_traffic();
  scenario.clear_mix();
  scenario.mutable_mix()->set_risk_score(1);
  scenario.set_max_record_count(16);
  const std::vector<WorkloadTenant> tenants = GenerateTenants(scenario, 1);
  const std::vector circuits = {compiler::ParseCircuit(tenants[0].circuits[0].json).value()};
  const ckks::Parameters model = ckks::Parameters::FromName("model-2048").value();
  v1::Plan plan =
      compiler::Compile(
          circuits[0], model,
          {.available_keys = compiler::SelectKeys(circuits, model).value(), .record_count = 1})
          .value();
  plan.clear_merged_plans();
  const double seeded_bytes = plan::GetKeyBytes(model, plan::GetRequiredKeys(plan)) / 2.0;
  EXPECT_NEAR(1.5 * 4 * ComputeKeyBudget(scenario, model, {circuits}, tenants).value(),
              seeded_bytes, 0.02 * seeded_bytes);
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
