#include "apps/common/csv/table_reader.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class HospitalCommandTest : public CommandTest {
 protected:
  HospitalCommandTest() {
    SetHome(cluster_.CreateTenant("hospital"));
    WriteText("score.json", kScoreCircuit);
    WriteText("in.csv", "Ward 4\r\n\r\nB;id;A\r\n0,5;007;1\r\n2;=1+1;3\r\n");
    EXPECT_EQ(RunJson("circuit register score.json")["name"], "score");
    EXPECT_EQ(RunJson("keys generate --parameters small")["generation"], 1);
  }

  void ExpectColumn(const std::string& name, const std::string& column,
                    const std::vector<double>& expected_values, double bound) const {
    const auto reader = TableReader::Open(GetPath(name), {1, {column}}, {}).value();
    for (const double expected : expected_values) {
      ASSERT_TRUE(reader->ReadRecord().value());
      ASSERT_NEAR(reader->GetNumber(0).value(), expected, bound) << reader->DescribeRow();
    }
    EXPECT_FALSE(reader->ReadRecord().value());
  }

  void ExpectScores(const nlohmann::json& summary) const {
    EXPECT_LE(summary["error_bound"], 0.001);
    ExpectColumn("out.csv", "y", {3, 8}, summary["error_bound"]);
    EXPECT_THAT(ReadText("out.csv"), StartsWith("id,y\n007,"));
    EXPECT_THAT(ReadText("out.csv"), HasSubstr("\n'=1+1,"));
  }

 private:
  test::TestCluster cluster_;
};

TEST_F(HospitalCommandTest, RunsAndExplainsAJob) {
  const nlohmann::json summary =
      RunJson("run score --input x=in.csv --id-column id --output out.csv --check");
  ExpectScores(summary);
  EXPECT_LE(summary["measured_error"], summary["error_bound"]);

  const std::string job_id = summary["job_id"];
  const nlohmann::json status = RunJson("job status " + job_id);
  EXPECT_EQ(status["state"], "succeeded");
  EXPECT_THAT(status["tasks"][0]["worker"].get<std::string>(), StartsWith("worker-"));
  EXPECT_THAT(RunText("job status " + job_id), HasSubstr("COMPUTE"));
  EXPECT_EQ(RunJson("job cancel " + job_id)["state"], "succeeded");
  EXPECT_EQ(RunJson("job list")["jobs"][0]["job_id"], job_id);
  EXPECT_EQ(
      RunJson("job list --since 2020-01-01 --circuit score --state succeeded --limit 1")["jobs"]
          .size(),
      1);
  for (const std::string filter :
       {"--since 2200-01-01T00:00:00Z", "--circuit other", "--state failed"}) {
    EXPECT_TRUE(RunJson("job list " + filter)["jobs"].empty()) << filter;
  }
  ExpectFailure("job list --since yesterday", "INVALID_ARGUMENT", "--since");
  RunJson("job delete " + job_id);
  EXPECT_TRUE(RunJson("job list")["jobs"].empty());
  RunText("job result --output deleted.csv " + job_id, false);
  EXPECT_FALSE(std::filesystem::exists(GetPath("deleted.csv")));
}

TEST_F(HospitalCommandTest, BatchIsOneJobAndBelongsToItsGeneration) {
  RunJson("encrypt score --input x=in.csv --id-column id --output first.batch");
  RunJson("encrypt score --input x=in.csv --output second.batch");
  EXPECT_THAT(ReadText("first.batch"), ::testing::Not(HasSubstr("=1+1")));
  const std::string job_id = RunJson("submit first.batch")["job_id"];
  EXPECT_EQ(RunText("submit first.batch"), job_id + "\n");

  EXPECT_EQ(RunJson("keys generate --parameters small --steps -1,1..2,2048")["generation"], 2);
  ExpectFailure("submit second.batch", "STALE_GENERATION");
  const nlohmann::json summary = RunJson("job result --output out.csv " + job_id);
  EXPECT_EQ(summary["generation"], 1);
  ExpectScores(summary);
  EXPECT_THAT(RunText("keys generate --steps 1,2"),
              HasSubstr("faster after `keylease keys extend`"));
}

TEST_F(HospitalCommandTest, RegistrationUnderKeysOfStepsAdvisesToExtendThem) {
  WriteText("sum.json", R"({"name": "sum", "outputs": ["y"],
      "inputs": [{"name": "x", "length": 4, "min": -1, "max": 1}],
      "nodes": [{"name": "s", "op": "multiply", "inputs": ["x", "x"]},
                {"name": "y", "op": "rotate", "inputs": ["s"], "steps": 1}]})");
  RunJson("keys generate --parameters medium --steps 1..4");
  const std::string hint = "faster after `keylease keys extend`";
  EXPECT_THAT(RunText("circuit register sum.json"), HasSubstr(hint));
  RunJson("keys extend");
  EXPECT_THAT(RunText("circuit register sum.json"), ::testing::Not(HasSubstr(hint)));
}

TEST_F(HospitalCommandTest, CircuitThatDoesNotCompileBlocksNoOtherKeys) {
  WriteText("deep.json", R"({"name": "deep", "outputs": ["y"],
      "inputs": [{"name": "x", "length": 1, "min": -12, "max": 12}],
      "nodes": [{"name": "y", "op": "sigmoid", "inputs": ["x"]}]})");
  EXPECT_EQ(RunJson("circuit register deep.json")["ready"], false);
  EXPECT_THAT(RunText("keys extend"), HasSubstr("No keys for circuit \"deep\""));
  EXPECT_EQ(
      RunJson("keys generate --parameters small --immediate")["skipped_circuit_errors"].size(), 1);
  ExpectScores(RunJson("run score --input x=in.csv --id-column id --output out.csv"));

  EXPECT_TRUE(RunJson("keys generate --parameters medium")["skipped_circuit_errors"].empty());
  ExpectFailure("keys generate --parameters small", "INVALID_CIRCUIT", "medium would do");
}

TEST_F(HospitalCommandTest, InvalidInputWritesNothingAndSubmitsNothing) {
  WriteText("range.csv", "a,b\n1,2\n1,11\n");
  WriteText("text.csv", "a,b\n1,two\n");
  WriteText("empty.csv", "a,b\n");
  const std::string command = "run score --output out.csv --input ";
  ExpectFailure(command + "x=range.csv", "INPUT_OUT_OF_RANGE", "row 3, column \"b\"");
  ExpectFailure(command + "x=text.csv", "INVALID_INPUT", "row 2, column \"b\"");
  ExpectFailure("encrypt score --output out.csv --input empty.csv", "INVALID_INPUT");
  ExpectFailure(command + "x=absent.csv", "NOT_FOUND", "absent.csv");
  ExpectFailure(command + "z=in.csv", "INVALID_ARGUMENT", "--input x=FILE");
  ExpectFailure(command + "x=in.csv --id-column name", "INVALID_INPUT", "--id-column");
  ExpectFailure("run score --input x=in.csv --output in.csv", "INVALID_ARGUMENT", "input file");
  ExpectFailure("submit in.csv", "INVALID_INPUT");
  EXPECT_FALSE(std::filesystem::exists(GetPath("out.csv")));
  EXPECT_TRUE(RunJson("job list")["jobs"].empty());
}

TEST_F(HospitalCommandTest, ExtendsKeysAndJoinsSeveralFilesOverManyCiphertexts) {
  WriteText("product.json", R"({"name": "product", "max_error": 0.001,
    "inputs": [{"name": "u", "length": 1, "min": 0, "max": 9},
               {"name": "v", "length": 1, "min": 0, "max": 9}],
    "nodes": [{"name": "p", "op": "multiply", "inputs": ["u", "v"]},
              {"name": "z", "op": "switch_key", "inputs": ["p"], "target": "archive"}],
    "outputs": ["z"]})");
  std::string u_text = "id,u\n";
  std::string v_text = "v,id\n";
  std::vector<double> expected_values;
  for (int row = 0; row < 10000; ++row) {
    u_text += fmt::format("{},{}\n", row, row % 10);
    v_text += fmt::format("{},{}\n", row % 7, row);
    expected_values.push_back((row % 10) * (row % 7));
  }
  WriteText("u.csv", u_text + "10000,0\n");
  WriteText("v.csv", v_text + "0,10000\n");
  WriteText("reordered.csv", v_text + "0,10001\n");
  expected_values.push_back(0);

  const std::string command =
      "run product --id-column id --output out.csv --input u=u.csv --input ";
  RunJson("keys add-target archive");
  EXPECT_EQ(RunJson("circuit register product.json")["ready"], false);
  ExpectFailure(command + "v=v.csv", "MISSING_KEY");
  EXPECT_EQ(RunJson("keys extend")["generation"], 1);
  ExpectFailure(command + "v=reordered.csv", "INVALID_INPUT", "row 10002");
  ExpectColumn("out.csv", "z", expected_values,
               RunJson(command + "v=v.csv --check")["error_bound"]);
}

TEST_F(CommandTest, CompilesOffline) {
  WriteText("score.json", kScoreCircuit);
  const nlohmann::json plan = RunJson("circuit compile score.json --parameters small");
  EXPECT_LE(plan["error_bound"], 0.001);
  EXPECT_GT(plan["key_bytes"], 0);
  for (const char* field : {"role", "galois_element", "limb_count"}) {
    EXPECT_TRUE(plan["keys"][0].contains(field)) << field;
  }
  EXPECT_THAT(RunText("circuit compile score.json --parameters small --format dot"),
              StartsWith("digraph"));
  WriteText("broken.json", "{");
  ExpectFailure("circuit compile broken.json --parameters small", "INVALID_CIRCUIT");
}

TEST_F(CommandTest, UsageErrorsSayWhatToDo) {
  ExpectFailure("job list", "INVALID_ARGUMENT", "KEYLEASE_HOME");
  ExpectFailure("job", "INVALID_ARGUMENT", "keylease job --help");
  ExpectFailure("run score", "INVALID_ARGUMENT", "--input");
}

}  // namespace
}  // namespace keylease::cli
