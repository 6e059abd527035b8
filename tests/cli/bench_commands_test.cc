#include <csignal>
#include <ctime>
#include <future>
#include <thread>

#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

constexpr char kSmallRun[] =
    "bench run --parameters model-512 --tenants 2 --rate 600 --warmup 0 --duration 2 ";

void ExpectAllVerified(const nlohmann::json& report) {
  EXPECT_GT(report["submitted_count"], 0);
  EXPECT_EQ(report["verified_count"], report["submitted_count"]) << report["errors"];
  EXPECT_GT(report["key_bytes_per_job"], 0);
  EXPECT_GT(report["peak_key_budget_fraction"], 0);
  EXPECT_LE(report["peak_key_budget_fraction"], 1);
}

TEST_F(CommandTest, BenchInterleavesPoliciesOnTheSameArrivals) {
  const nlohmann::json output =
      RunJson(std::string(kSmallRun) + "--workers 2 --policy schedule,bounded-hash");
  ASSERT_EQ(output["runs"].size(), 2);
  for (const nlohmann::json& report : output["runs"]) ExpectAllVerified(report);
  EXPECT_EQ(output["runs"][0]["submitted_count"], output["runs"][1]["submitted_count"]);
  EXPECT_EQ(output["summary"][1]["policy"], "bounded-hash");
}

TEST_F(CommandTest, BenchUsesARunningClusterAndLeavesItRunning) {
  const test::TestCluster cluster;
  const std::string command =
      kSmallRun + ("--cluster " + cluster.GetDirectory().GetPath().string());
  ExpectAllVerified(RunJson(command));
  ExpectFailure(command + " --policy pinned", "FAILED_PRECONDITION", "omit --cluster");
  EXPECT_EQ(cluster.GetClient().GetShard().value().open_job_count(), 0);
}

TEST_F(CommandTest, BenchMergesTheShardsOfOneArrivalStream) {
  const test::TestCluster cluster;
  const std::string command =
      kSmallRun + ("--cluster " + cluster.GetDirectory().GetPath().string());
  const nlohmann::json whole = RunJson(command + " --record whole");
  EXPECT_EQ(RunJson("bench merge whole")["p99_s"], whole["p99_s"]);
  const std::string shard_command =
      fmt::format("{} --start-at {}", command, std::time(nullptr) + 15);
  auto other_shard = std::async(
      std::launch::async, [&] { return RunJson(shard_command + " --shard 1/2 --record second"); });
  EXPECT_LT(RunJson(shard_command + " --shard 0/2 --record first")["submitted_count"],
            whole["submitted_count"]);
  other_shard.get();
  const nlohmann::json merged = RunJson("bench merge second first --event-at 1");
  EXPECT_EQ(merged["verified_count"], whole["submitted_count"]);
  EXPECT_EQ(merged["events"].size(), 1);
  ExpectFailure("bench merge first", "INVALID_ARGUMENT", "shard 1/2 is missing");
  ExpectFailure(command + " --start-at 1", "DEADLINE_EXCEEDED", "later --start-at");
}

// A sample of the nodes then takes longer than the time that remains after the wait.
TEST_F(CommandTest, BenchKeepsItsStartTimeWhileNodesRespondSlowly) {
  const test::TestCluster cluster;
  const std::string command =
      kSmallRun + ("--cluster " + cluster.GetDirectory().GetPath().string());
  ExpectAllVerified(RunJson(command));
  const std::time_t start_time = std::time(nullptr) + 25;
  auto report = std::async(std::launch::async, [&] {
    return RunJson(fmt::format("{} --start-at {}", command, start_time));
  });
  std::this_thread::sleep_until(std::chrono::system_clock::from_time_t(start_time - 6));
  const std::string leader = cluster.WaitForLeader(Role::kCoordinator);
  ASSERT_TRUE(cluster.GetProcesses().SignalNode(leader, SIGSTOP).ok());
  std::this_thread::sleep_until(std::chrono::system_clock::from_time_t(start_time + 1));
  ASSERT_TRUE(cluster.GetProcesses().SignalNode(leader, SIGCONT).ok());
  const nlohmann::json result = report.get();
  EXPECT_GT(result["submitted_count"], 0);
  EXPECT_EQ(result["verified_count"], result["submitted_count"]) << result["errors"];
}

TEST_F(CommandTest, BenchRegeneratesKeysWithUploadedJobsInFlight) {
  WriteText("scenario.json", R"({"format_version": 1, "events": [
      {"time_s": 0.5, "event": "rotate_keys", "in_flight_job_count": 50}]})");
  const nlohmann::json report =
      RunJson(std::string(kSmallRun) + "--workers 1 --scenario scenario.json");
  ExpectAllVerified(report);
  EXPECT_GT(report["submitted_count"], 50);
  EXPECT_EQ(report["events"].size(), 1);
}

TEST_F(CommandTest, BenchReportsACompleteRunIfNoRateMeetsTheLimit) {
  const nlohmann::json report = RunJson(
      "bench run --parameters model-512 --tenants 1 --workers 1 --rate 400 --warmup 0.1 "
      "--duration 2 --p99-limit 0.001 --resolution 1 --find-max-rate --seed 2");
  EXPECT_EQ(report["max_rate"], 0);
  EXPECT_EQ(report["stopped_early"], false);
  EXPECT_EQ(report["failed_count"], 0);
}

TEST_F(CommandTest, BenchReplaysATraceWithFaultsAndANewGeneration) {
  WriteText("score.json", kScoreCircuit);
  std::string trace =
      "arrival_s,tenant,circuit,record_count,event\n"
      "2,St Mary's,,,rotate_keys\n3,,,,kill_worker\n4,,,,kill_store\n5,,,,kill_coordinator\n";
  for (int i = 0; i < 600; ++i) {
    trace += fmt::format("{},{},score,{},job\n", i / 100.0, i % 2 == 0 ? "St Mary's" : "b",
                         i % 5 == 0 ? 300 : 1);
  }
  WriteText("trace.csv", trace);
  const nlohmann::json report = RunJson(
      "bench replay trace.csv --circuits . --workers 2 --key-budget 8MB --parameters model-256 "
      "--time-scale 0.5");
  ExpectAllVerified(report);
  EXPECT_EQ(report["submitted_count"], 600);
  EXPECT_EQ(report["events"].size(), 4);
}

TEST_F(CommandTest, BenchReplayCreatesTheTargetsOfSwitchKey) {
  WriteText("archive.json", R"({"name": "archive", "outputs": ["y"],
      "inputs": [{"name": "x", "length": 3, "min": 0, "max": 1}],
      "nodes": [{"name": "y", "op": "switch_key", "inputs": ["x"], "target": "vault"}]})");
  WriteText("trace.csv",
            "arrival_s,tenant,circuit,record_count,event\n"
            "0,a,archive,2,job\n0.1,a,,,rotate_keys\n0.5,a,archive,2,job\n");
  ExpectAllVerified(RunJson(
      "bench replay trace.csv --circuits . --workers 1 --key-budget 8MB --parameters model-256"));
}

TEST_F(CommandTest, BenchReplayVerifiesCircuitsWithPreprocessingOrResolution) {
  const std::map<std::string, std::string> inputs_by_circuit = {
      {"ranked", R"("length": 2, "min": 0, "max": 3, "columns": ["age", "weight"],
          "preprocessing": [{"column": "age", "thresholds": [40, 65, 80]},
                            {"column": "weight", "thresholds": [1, 1.5, 2], "missing": 1}])"},
      {"stepped", R"("length": 2, "min": [0.3, -5], "max": [2.2, 5], "resolution": [0.5, 1])"},
      {"spline", R"("length": 1, "min": 0, "max": 3, "columns": ["age"], "preprocessing": [
          {"column": "age", "knots": [18, 94], "polynomials": [[9, 0], [0, 0.02], [9, 0]]}])"},
      {"constrained", R"("length": 2, "min": 0, "max": 2, "columns": ["age", "dose"],
          "preprocessing": [{"column": "age", "thresholds": [40.5, 65.5]},
                            {"column": "dose", "thresholds": [1, 2]}],
          "column_constraints": [{"column": "age", "min": 0, "max": 120, "integer": true},
                                 {"column": "dose", "min": 5, "max": 9}])"},
      {"encoded", R"("length": 4, "min": 0, "max": [1, 1, 9, 4], "columns": ["id", "sex", "dose"],
          "preprocessing": [{"column": "sex", "categories": ["F", "M"], "codes": [1, 0]},
                            {"column": "sex", "categories": ["F", "M"], "codes": [0, 1]},
                            {"column": "dose"}, {"column": "dose"}])"}};
  for (const auto& [name, input] : inputs_by_circuit) {
    SCOPED_TRACE(name);
    WriteText(name + ".json", fmt::format(R"({{"name": "{}", "inputs": [{{"name": "x", {}}}],
        "nodes": [{{"name": "y", "op": "multiply", "inputs": ["x", "x"]}}], "outputs": ["y"]}})",
                                          name, input));
    WriteText("trace.csv",
              fmt::format("arrival_s,tenant,circuit,record_count,event\n0,a,{},50,job\n", name));
    ExpectAllVerified(RunJson(
        "bench replay trace.csv --circuits . --workers 1 --key-budget 8MB --parameters model-256"));
  }
}

TEST_F(CommandTest, BenchRefusesInvalidArgumentsBeforeStartingACluster) {
  ExpectFailure("bench run --scenario absent", "NOT_FOUND", "scarce");
  ExpectFailure("bench run --policy random", "INVALID_ARGUMENT", "bounded-hash");
  ExpectFailure("bench run --find-max-rate --rate 10,20", "INVALID_ARGUMENT", "one for each");
  ExpectFailure("bench run --repeat 2 --record file", "INVALID_ARGUMENT", "a single run");
  WriteText("trace.csv", "arrival_s,tenant,circuit,record_count,event\n0,a,absent,1,job\n");
  ExpectFailure("bench merge trace.csv", "INVALID_ARGUMENT", "bench run --record");
  ExpectFailure(
      "bench replay trace.csv --circuits . --workers 1 --key-budget 1GB --parameters small",
      "NOT_FOUND", "row 2, column \"circuit\"");
}

}  // namespace
}  // namespace keylease::cli
