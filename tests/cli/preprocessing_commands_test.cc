// `run` on a raw file, for a circuit that declares preprocessing.
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

class PreprocessingCommandTest : public CommandTest {
 protected:
  test::TestCluster cluster_;
};

TEST_F(PreprocessingCommandTest, RawFileIsImputedEncodedAndRanked) {
  SetHome(cluster_.CreateTenant("hospital"));
  WriteText("raw.json", R"({"name": "raw", "max_error": 0.001, "outputs": ["y"],
    "inputs": [{"name": "x", "length": 4, "min": 0, "max": 9,
      "columns": ["dose", "blood group", "smoker", "age"],
      "preprocessing": [{"column": "dose", "missing": 7}, {"column": "smoker"},
        {"column": "blood group", "categories": ["A", "NA"], "codes": [1, 2], "missing": 3},
        {"column": "age", "thresholds": [40, 65]}]}],
    "nodes": [{"name": "y", "op": "affine", "inputs": ["x"], "weights": [[1000, 100, 10, 1]],
               "bias": 0.5}]})");
  RunJson("circuit register raw.json");
  RunJson("keys generate");
  WriteText("in.csv",
            "age,smoker,blood.group,dose\n40,True,A,1\n41,FALSE,NA,NA\n50,1,B,1\n200,0,,\n"
            "50,1,A,high\n");
  const std::string command = "run raw --input in.csv --output out.csv --check";
  ExpectFailure(command, "INVALID_INPUT",
                "row 4, column \"blood.group\": the value is not a category");
  ExpectFailure(command, "INVALID_INPUT", "\"high\" is not a number");
  RunJson(command + " --on-invalid skip");
  EXPECT_THAT(
      ReadText("out.csv"),
      ::testing::MatchesRegex("y\n1110\\.[0-9]+\n7021\\.[0-9]+\n\"\"\n7032\\.[0-9]+\n\"\"\n"));
}

}  // namespace
}  // namespace keylease::cli
