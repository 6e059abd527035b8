// The audit log, usage and deletions, as an operator and a hospital use them.
#include "deployment/authority/directory_ledger.h"
#include "deployment/authority/tenants.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

using nlohmann::json;
using testing::ElementsAre;

class AuditCommandsTest : public CommandTest {
 protected:
  void SetUp() override {
    WriteText("score.json", kScoreCircuit);
    WriteText("changed.json", std::string(kScoreCircuit) + "\n");
    WriteText("in.csv", "a,b\n1,2\n3,4\n");
    serial_ = CreateTenant("north", "north");
  }

  // Makes the tenant the default one. Returns its certificate's serial number.
  std::string CreateTenant(const std::string& name, const std::string& home) {
    const json created = RunAsOperator(fmt::format("tenant create {} --home {}", name, home));
    SetHome(GetPath(home));
    RunJson("circuit register score.json");
    RunJson("keys generate --parameters model-256");
    return created["serial"];
  }

  std::string GetClusterOption() const {
    return fmt::format(" --cluster '{}'", cluster_.GetDirectory().GetPath().string());
  }
  json RunAsOperator(const std::string& arguments) const {
    return RunJson(arguments + GetClusterOption());
  }
  std::string RunJob(const std::string& circuit = "score") const {
    return RunJson("run " + circuit + " --input in.csv --output out.csv")["job_id"];
  }

  static std::vector<std::string> ListActions(const json& listing) {
    std::vector<std::string> actions;
    for (const json& event : listing["events"]) actions.push_back(event["action"]);
    return actions;
  }

  const test::TestCluster cluster_;
  std::string serial_;
};

TEST_F(AuditCommandsTest, TheLogAndTheUsageSurviveAFailover) {
  const std::string job_id = RunJob();
  RunJson("job delete " + job_id);
  const std::string digest = RunJson("circuit show score")["circuit_digest"];
  RunJson("circuit register changed.json");
  const std::string ward_serial =
      RunAsOperator("tenant issue-certificate north --home ward --role submit")["serial"];
  ExpectFailure("audit list --home ward", "PERMISSION_DENIED");
  RunAsOperator("tenant revoke north --serial " + ward_serial);
  ASSERT_EQ(cluster_.GetProcesses().KillNodes({cluster_.WaitForLeader(Role::kCoordinator)}),
            absl::OkStatus());

  const json own = RunJson("audit list");
  ASSERT_THAT(ListActions(own),
              ElementsAre("create_tenant", "issue_certificate", "register_circuit", "generate_keys",
                          "submit_job", "read_result", "delete_job", "replace_circuit",
                          "issue_certificate", "revoke_certificate"));
  const json& read = own["events"][5];
  EXPECT_EQ(read["tenant"], "north");
  EXPECT_EQ(read["certificate"], serial_);
  EXPECT_EQ(read["target"], job_id);
  EXPECT_EQ(read["circuit_digest"], digest);
  EXPECT_EQ(own["events"][9]["target"], ward_serial);
  EXPECT_THAT(RunJson("audit list --since " + read["time"].get<std::string>())["events"],
              testing::Contains(read));
  EXPECT_EQ(RunJson("audit list --since 2200-01-01")["events"], json::array());

  const json usage = RunAsOperator("tenant usage")["tenants"].at(0);
  EXPECT_EQ(usage["name"], "north");
  EXPECT_EQ(usage["job_count"], 1);
  EXPECT_EQ(usage["record_count"], 2);
  for (const char* key : {"core_seconds", "input_bytes", "result_bytes"})
    EXPECT_GT(usage[key], 0) << key;

  CreateTenant("south", "south");
  EXPECT_EQ(RunJson("audit list --home north"), own);
  EXPECT_EQ(RunAsOperator("audit list --tenant north"), own);
  json paged_events = json::array();
  for (std::string option;;) {
    const json page = RunAsOperator("audit list --limit 4" + option);
    paged_events.insert(paged_events.end(), page["events"].begin(), page["events"].end());
    if (!page.contains("next_page_token")) break;
    option = " --page-token " + page["next_page_token"].get<std::string>();
  }
  EXPECT_EQ(paged_events.size(), 14);
  EXPECT_EQ(paged_events, RunAsOperator("audit list")["events"]);
  ExpectFailure("audit list --page-token next", "INVALID_ARGUMENT");
}

TEST_F(AuditCommandsTest, ADeletedCircuitKeepsItsResultsAndCanBeRegisteredAgain) {
  const std::string job_id = RunJob("changed.json");
  RunJson("encrypt score --input in.csv --output batch");
  EXPECT_EQ(RunText("circuit show score"), kScoreCircuit);

  RunJson("circuit delete score");
  for (const char* command : {"circuit delete score", "circuit show score", "submit batch"}) {
    ExpectFailure(command, "NOT_FOUND");
  }
  RunJson("job result --output again.csv " + job_id);
  EXPECT_EQ(ReadText("again.csv"), ReadText("out.csv"));
  RunJson("circuit register score.json");
  RunJob();
}

TEST_F(AuditCommandsTest, DeletingATargetReplacesTheGenerationThatSwitchesToIt) {
  WriteText("share.json", R"({"name": "share", "max_error": 0.001,
    "inputs": [{"name": "x", "length": 1, "min": 0, "max": 9}],
    "nodes": [{"name": "y", "op": "switch_key", "inputs": ["x"], "target": "partner"}],
    "outputs": ["y"]})");
  RunJson("keys add-target partner");
  RunJson("circuit register share.json");
  const int key_count = RunJson("keys extend")["key_count"];
  ExpectFailure("keys delete-target partner --yes", "FAILED_PRECONDITION", "share");
  RunJson("circuit delete share");
  ExpectFailure("keys delete-target partner", "INVALID_ARGUMENT", "--yes");
  EXPECT_EQ(RunJson("keys delete-target partner --yes")["regenerated"], true);
  EXPECT_LT(RunJson("keys status")["key_count"], key_count);
  ExpectFailure("keys delete-target partner --yes", "NOT_FOUND", "has no target");
  RunJob();
}

TEST_F(AuditCommandsTest, ANewTenantInheritsNothingFromADeletedOneOfItsName) {
  const std::string job_id = RunJob();
  ExpectFailure("tenant delete north" + GetClusterOption(), "INVALID_ARGUMENT", "--yes");
  ExpectFailure("tenant delete west --yes" + GetClusterOption(), "NOT_FOUND");
  RunAsOperator("tenant delete north --yes");
  RunAsOperator("tenant delete north --yes");
  EXPECT_EQ(RunAsOperator("tenant list")["tenants"], json::array());
  ExpectFailure("tenant create north --home north" + GetClusterOption(), "ALREADY_EXISTS",
                "deleted");

  CreateTenant("north", "new-north");
  ExpectFailure("job status " + job_id, "NOT_FOUND");
  EXPECT_THAT(ListActions(RunJson("audit list")), testing::Not(testing::Contains("submit_job")));
  const std::string new_job_id = RunJob();
  for (const std::string& command :
       {"job status " + new_job_id, std::string("audit list"), std::string("keys generate")}) {
    ExpectFailure(command + " --home north", "PERMISSION_DENIED", "deleted");
  }
  RunAsOperator("tenant update north --weight 2");
  EXPECT_EQ(RunAsOperator("tenant list")["tenants"].at(0)["name"], "north");
  const json usage = RunAsOperator("tenant usage");
  EXPECT_EQ(usage["tenants"].at(0)["job_count"], 1);
  EXPECT_EQ(usage["deleted_tenants"].at(0)["job_count"], 1);
  EXPECT_THAT(ListActions(RunAsOperator("audit list")), testing::Contains("delete_tenant"));
}

// The ledger is the one that the directory would have, had the cluster lost these changes since.
TEST_F(AuditCommandsTest, RemovalsThatOnlyTheDirectoryRecordsAreReapplied) {
  const std::string south_id = RunAsOperator("tenant create south --home south")["tenant_id"];
  v1::Ledger removals;
  (*removals.mutable_tenants())[south_id].set_is_deleted(true);
  (*removals.mutable_tenants())[deployment::ReadHomeTenantId(GetPath("north")).value()]
      .mutable_certificate_set()
      ->add_revoked_serials(serial_);
  ASSERT_EQ(deployment::AddToLedger(cluster_.GetDirectory(), removals).status(), absl::OkStatus());
  ASSERT_EQ(cluster_.GetClient().Initialize(std::chrono::seconds(60)), absl::OkStatus());
  ExpectFailure("circuit list --home north", "PERMISSION_DENIED", "revoked");
  ExpectFailure("circuit list --home south", "PERMISSION_DENIED", "deleted");
}

}  // namespace
}  // namespace keylease::cli
