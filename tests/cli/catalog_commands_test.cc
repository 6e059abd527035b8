// The model catalog, as an operator and two hospitals use it.
#include "absl/strings/str_replace.h"
#include "client/client.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

using nlohmann::json;

// For the record (1, 1), the logit is the bias.
constexpr char kModel[] = R"({
  "name": "risk", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 2, "columns": ["a", "b"], "min": -1, "max": 1}],
  "nodes": [{"name": "hidden-logit", "op": "affine", "inputs": ["x"], "weights": [[1.7724, -1.7724]], "bias": 0},
            {"name": "y", "op": "sigmoid", "inputs": ["hidden-logit"]}],
  "outputs": ["y"]})";

class CatalogCommandsTest : public CommandTest {
 protected:
  void SetUp() override {
    WriteText("v1.json", kModel);
    WriteText("v2.json", absl::StrReplaceAll(kModel, {{R"("bias": 0)", R"("bias": 1)"}}));
    WriteText("in.csv", "b,a\n1,1\n");
    SetHome(cluster_.CreateTenant("north"));
  }

  std::string GetClusterOption() const {
    return fmt::format(" --cluster '{}'", cluster_.GetDirectory().GetPath().string());
  }
  json RunAsOperator(const std::string& arguments) const {
    return RunJson(arguments + GetClusterOption());
  }
  double ReadOutput() const {
    const std::string text = ReadText("out.csv");
    return std::stod(text.substr(text.find('\n')));
  }
  double RunModel() const {
    RunJson("run risk --input in.csv --output out.csv");
    return ReadOutput();
  }

  const test::TestCluster cluster_{{.worker_count = 1}};
};

TEST_F(CatalogCommandsTest, ASubscriberKeepsItsVersionUntilItSubscribesAgainOrThatIsWithdrawn) {
  EXPECT_EQ(RunJson("catalog list")["models"], json::array());
  ExpectFailure("circuit subscribe risk", "NOT_FOUND");
  const json published = RunAsOperator("catalog publish v1.json");
  EXPECT_THAT(published["disclosures"].dump(),
              testing::HasSubstr("One crafted batch reveals a linear"));
  EXPECT_EQ(RunAsOperator("catalog publish v1.json")["version"], 1);
  EXPECT_EQ(RunJson("circuit subscribe risk")["ready"], false);
  RunJson("keys generate");
  EXPECT_NEAR(RunModel(), 0.5, 0.001);
  EXPECT_EQ(RunJson("circuit show risk")["interface"]["known_answers"],
            published["interface"]["known_answers"]);

  EXPECT_EQ(RunAsOperator("catalog publish v2.json")["version"], 2);
  const std::string job_id = RunJson("run risk --input in.csv --output out.csv")["job_id"];
  RunJson("encrypt risk --input in.csv --output batch");
  RunAsOperator("catalog withdraw risk --version 1");
  for (const char* command : {"run risk --input in.csv --output refused.csv", "submit batch"}) {
    ExpectFailure(command, "NOT_FOUND", "withdrawn");
  }
  ExpectFailure("circuit subscribe risk --version 1", "NOT_FOUND");
  RunJson("job result --output out.csv " + job_id);
  EXPECT_NEAR(ReadOutput(), 0.5, 0.001);
  EXPECT_EQ(RunJson("catalog list")["models"].size(), 1);

  EXPECT_EQ(RunJson("circuit subscribe risk")["version"], 2);
  RunJson("keys extend");
  EXPECT_NEAR(RunModel(), 0.7311, 0.0011);
  // Deleting a subscription leaves the catalog's object alone.
  RunJson("circuit delete risk");
  RunJson("circuit subscribe risk");
  EXPECT_NEAR(RunModel(), 0.7311, 0.0011);
  EXPECT_EQ(RunAsOperator("tenant list")["tenants"].size(), 1);
  const std::string log = RunAsOperator("audit list").dump();
  for (const char* action : {"publish_model", "withdraw_model", "subscribe_circuit"}) {
    EXPECT_THAT(log, testing::HasSubstr(action));
  }
}

TEST_F(CatalogCommandsTest, AWithdrawalOutlastsARestore) {
  const std::string directory = cluster_.GetDirectory().GetPath();
  RunAsOperator("catalog publish v1.json");
  RunAsOperator("catalog publish v2.json");
  RunJson(fmt::format("cluster backup '{}' --output backup", directory));
  RunAsOperator("catalog withdraw risk --version 2");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(directory + "/data");
  RunJson(fmt::format("cluster restore '{}' --input backup", directory));
  EXPECT_EQ(RunJson("circuit subscribe risk")["version"], 1);
}

TEST_F(CatalogCommandsTest, NoResponseHasTheWeightsAndSubscribersShareAPlan) {
  RunAsOperator("catalog publish v1.json");
  std::string responses = RunText("circuit subscribe risk");
  responses += RunText("keys generate --parameters model-256");
  const json job = RunJson("run risk --input in.csv --output out.csv");
  responses += job.dump() + RunText("circuit show risk") +
               RunText("job status " + job["job_id"].get<std::string>());
  responses += RunText("run risk --input in.csv --output out.csv --check --json", false);
  EXPECT_EQ(RunJson("job list")["jobs"].size(), 1);

  // The library's calls, with what the commands do not print.
  const auto north = client::Client::Open(cluster_.CreateTenant("north")).value();
  const client::BoundPlan plan = north->GetPlan("risk").value();
  EXPECT_TRUE(HasErrorCode(north->GetCircuit(*plan.plan).status(), ErrorCode::kPermissionDenied));
  v1::GetPlanRequest by_digest;
  by_digest.set_plan_digest(plan.digest);
  v1::Plan received;
  ASSERT_TRUE(received.ParseFromString(north->GetGatewayPool()
                                           .Call(&client::GatewayPool::Calls::GetPlan, by_digest)
                                           .value()
                                           .plan()));
  responses += received.DebugString();
  v1::PublishModelRequest publication;
  publication.set_circuit_json(kScoreCircuit);
  EXPECT_TRUE(HasErrorCode(
      north->GetGatewayPool().Call(&client::GatewayPool::Calls::PublishModel, publication).status(),
      ErrorCode::kPermissionDenied));

  // The compiler's errors: keys that lack a rotation, and parameters that are too shallow.
  SetHome(cluster_.CreateTenant("south"));
  RunJson("circuit subscribe risk");
  responses += RunText("keys generate --parameters small --json");
  responses += RunText("run risk --input in.csv --output out.csv --json", false);
  EXPECT_THAT(responses, testing::HasSubstr("does not compile under parameters small"));
  for (const char* text : {"1.7724", "hidden-logit", "constants", "instructions"}) {
    EXPECT_THAT(responses, testing::Not(testing::HasSubstr(text)));
  }

  // A worker caches a plan and its encoded constants by their digests.
  RunJson("keys generate --parameters model-256");
  EXPECT_NEAR(RunModel(), 0.5, 0.001);
  EXPECT_EQ(
      client::Client::Open(cluster_.CreateTenant("south")).value()->GetPlan("risk").value().digest,
      plan.digest);
}

TEST_F(CatalogCommandsTest, AModelCannotSendResultsToATarget) {
  WriteText("switch.json",
            absl::StrReplaceAll(
                kModel, {{R"("op": "sigmoid")", R"("op": "switch_key", "target": "partner")"}}));
  ExpectFailure("catalog publish switch.json" + GetClusterOption(), "INVALID_CIRCUIT",
                "only a tenant");
  ExpectFailure("catalog withdraw risk" + GetClusterOption(), "NOT_FOUND");
}

}  // namespace
}  // namespace keylease::cli
