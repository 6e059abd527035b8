// What a certificate of the role `submit` can and cannot do.
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

class RoleCommandsTest : public CommandTest {};

TEST_F(RoleCommandsTest, ASubmitCertificateRunsJobsAndChangesNoCircuitOrKey) {
  const test::TestCluster cluster;
  const std::filesystem::path home = cluster.CreateTenant("north");
  SetHome(home);
  WriteText("score.json", kScoreCircuit);
  WriteText("changed.json", std::string(kScoreCircuit) + "\n");
  WriteText("in.csv", "a,b\n1,2\n");
  RunJson("circuit register score.json");
  RunJson("keys generate --parameters model-256");
  RunJson(fmt::format("tenant issue-certificate north --role submit --home '{}' --cluster '{}'",
                      home.string(), cluster.GetDirectory().GetPath().string()));

  EXPECT_THAT(
      RunText(fmt::format("tenant list --cluster '{}'", cluster.GetDirectory().GetPath().string())),
      testing::AllOf(testing::HasSubstr("(admin, until"), testing::HasSubstr("(submit, until")));

  for (const char* circuit : {"score", "score.json"}) {
    const std::string job_id =
        RunJson(fmt::format("run {} --input in.csv --output out.csv", circuit))["job_id"];
    RunJson("job result --output again.csv " + job_id);
    EXPECT_EQ(ReadText("again.csv"), ReadText("out.csv"));
  }
  for (const char* command : {"circuit register score.json", "keys generate",
                              "run changed.json --input in.csv --output out.csv"}) {
    ExpectFailure(command, "PERMISSION_DENIED", "role submit");
  }
  EXPECT_EQ(RunJson("keys status")["generation"], 1);
}

}  // namespace
}  // namespace keylease::cli
