// The parser and the cleartext reference.
#include <fmt/format.h>

#include <clocale>
#include <filesystem>
#include <fstream>
#include <set>

#include "build_paths.h"
#include "compiler/frontend/reference.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

void ExpectInvalid(const std::string& json, const std::string& fragment) {
  ExpectError(ParseCircuit(json).status(), ErrorCode::kInvalidCircuit, {fragment});
}

TEST(ParseCircuit, RefusesMalformedText) {
  ExpectInvalid("", "not valid JSON");
  ExpectInvalid("{\n\n\"name\": \xff}", "error in line 3, column 9");
  ExpectInvalid("[]", "expected an object");
  ExpectInvalid(std::string(100000, '['), "nested more than");
  ExpectInvalid(R"({"name": "a", "name": "b"})", "\"name\" appears twice");
  ExpectInvalid(R"({"name": "a", "max_error": 1e999})", "not valid JSON");
}

// The decimal separator of this locale has two bytes.
TEST(ParseCircuit, DoesNotDependOnTheLocale) {
  std::string directory = testing::TempDir() + "locale-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const std::string json = MakeChainJson(1, 0, 2.75, {});
  const std::string command =
      fmt::format("localedef -i ps_AF -f UTF-8 '{}/ps_AF.UTF-8'", directory);
  ASSERT_EQ(std::system(command.c_str()), 0) << "this test needs the package locales";
  setenv("LOCPATH", directory.c_str(), 1);
  ASSERT_NE(std::setlocale(LC_NUMERIC, "ps_AF.UTF-8"), nullptr);
  const absl::StatusOr<Circuit> circuit = ParseCircuit(json);
  std::setlocale(LC_NUMERIC, "C");
  unsetenv("LOCPATH");
  std::filesystem::remove_all(directory);
  ASSERT_TRUE(circuit.ok()) << circuit.status();
  EXPECT_EQ(circuit->nodes[0].maximum[0], 2.75);
}

TEST(ParseCircuit, NamesTheInvalidSetting) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"name": "../x"})", "circuit name"},
      {R"({"max_error": 0})", "must be positive"},
      {R"({"max_error": "small"})", "must be a number"},
      {R"({"max_eror": 1})", "\"max_eror\" is unknown"},
      {R"({"outputs": []})", "\"outputs\" has 0 entries"},
      {R"({"outputs": ["y"]})", "names \"y\""},
      {R"({"outputs": ["x", "x"]})", "twice"},
      {R"({"inputs": [{"name": "x", "length": 0, "min": 0, "max": 1}]})", "\"length\" is 0"},
      {R"({"inputs": [{"name": "x", "length": 2, "min": 0}]})", "\"max\" is missing"},
      {R"({"inputs": [{"name": "x", "length": 2, "min": [0, 3], "max": 1}]})", "element 1"},
      {R"({"inputs": [{"name": "x", "length": 2, "min": [0], "max": 1}]})", "has 1 entries"},
      {R"({"inputs": [{"name": "x", "length": 1, "min": 0.2, "max": 0.8, "resolution": 1}]})",
       "have a multiple in [0.2, 0.8]"},
      {R"({"inputs": [{"name": "x\n", "length": 2, "min": 0, "max": 1}]})", "control character"},
      {R"({"inputs": [{"name": "x", "length": 1, "min": 0, "max": 1, "type": "complex",
                       "columns": ["a"]}]})",
       "a record has 2 columns"}};
  for (const auto& [overrides, fragment] : cases) {
    ExpectInvalid(MakeChainJson(3, 0, 1, {}, Json::parse(overrides)), fragment);
  }
}

TEST(ParseCircuit, NamesTheInvalidNode) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"([{"op": "sine"}])", "node \"n0\": \"op\" is \"sine\""},
      {R"([{"op": "power"}])", "\"exponent\" is missing"},
      {R"([{"op": "divide", "constant": [1, 0, 1]}])", "divides by"},
      {R"([{"op": "chebyshev", "coefficients": [1], "min": 1, "max": 1}])", "must be below"},
      {R"([{"op": "round", "resolution": 0}])", "must be positive"},
      {R"([{"op": "round"}, {"op": "sum"}])", "can only be an output"},
      {R"([{"op": "mean_records"}])", "max_records"},
      {R"([{"op": "sum", "inputs": ["n0"]}])", "not an input or an earlier node"},
      {R"([{"op": "add"}])", "\"constant\" is missing"},
      {R"([{"op": "add", "inputs": ["x", "x"], "constant": 1}])", "\"constant\" is unknown"},
      {R"([{"op": "sum"}, {"op": "add", "inputs": ["x", "n0"]}])", "has length 1"},
      {R"([{"op": "rotate", "steps": 1.5}])", "must be an integer"},
      {R"([{"op": "affine", "weights": [[1, 2, 3], [1, 2]]}])", "row 1 of \"weights\" has 2"},
      {R"([{"op": "affine", "row_count": 1, "entries": [[0, 3, 1]]}])", "column is 3"},
      {R"([{"op": "affine", "row_count": 1, "entries": [[0, 1, 1], [0, 1, 2]]}])", "twice"},
      {R"([{"op": "rolling_sum", "window": 4}])", "integer from 1 to 3"},
      {R"([{"op": "convolve", "kernel": [1, 1], "dilation": 3}])", "spans 4 elements"},
      {R"([{"op": "polynomial", "coefficients": [1e31]}])", "magnitude must be at most"},
      {R"([{"op": "sum_records"}])", "max_records"},
      {R"([{"op": "switch_key", "target": "a"}, {"op": "sum"}])", "can only be an output"}};
  for (const auto& [nodes, fragment] : cases) {
    ExpectInvalid(MakeChainJson(3, 0, 1, Json::parse(nodes).get<std::vector<Json>>()), fragment);
  }
}

TEST(ParseCircuit, RefusesToMixRecordsAndBatches) {
  const Json sum = MakeNode("sum_records");
  ExpectInvalid(MakeChainJson(3, 0, 1, {sum, MakeNode("add", {"x", "n0"})}, {{"max_records", 5}}),
                "one row per batch");
  ExpectInvalid(MakeChainJson(3, 0, 1, {sum}, {{"max_records", 5}, {"outputs", {"x", "n0"}}}),
                "must be of one kind");
}

TEST(ParseCircuit, KnowsExactlyTheOperationsOfThePublishedSchema) {
  const Json schema =
      Json::parse(std::ifstream(KEYLEASE_SOURCE_DIRECTORY "/schema/circuit.schema.json"));
  std::set<std::string> operations;
  for (const Json& form : schema["$defs"]["node"]["oneOf"]) {
    operations.merge(form["properties"]["op"]["enum"].get<std::set<std::string>>());
  }
  const absl::Status status = ParseCircuit(MakeChainJson(1, 0, 1, {MakeNode("unknown")})).status();
  EXPECT_THAT(std::string(status.message()),
              testing::EndsWith(fmt::format("one of {}", fmt::join(operations, ", "))));
}

TEST(EvaluateCircuit, FollowsTheDefinitionOfEachOperation) {
  const std::vector<std::pair<std::string, Records>> cases = {
      {R"({"op": "subtract", "constant": [1, 1, 0, 0, 9]})", {0, 1, 3, 4, -4}},
      {R"({"op": "multiply", "inputs": ["x", "x"]})", {1, 4, 9, 16, 25}},
      {R"({"op": "rotate", "steps": 2})", {3, 4, 5, 1, 2}},
      {R"({"op": "rotate", "steps": -6})", {5, 1, 2, 3, 4}},
      {R"({"op": "rotate", "steps": 18446744073709551611})", {2, 3, 4, 5, 1}},
      {R"({"op": "affine", "row_count": 2, "entries": [[1, 4, 2]], "bias": 1})", {1, 11}},
      {R"({"op": "sum"})", {15}},
      {R"({"op": "cumulative_sum"})", {1, 3, 6, 10, 15}},
      {R"({"op": "concatenate", "inputs": ["x", "x"]})", {1, 2, 3, 4, 5, 1, 2, 3, 4, 5}},
      {R"({"op": "divide", "constant": 2})", {0.5, 1, 1.5, 2, 2.5}},
      {R"({"op": "minimum", "constant": 3})", {1, 2, 3, 3, 3}},
      {R"({"op": "maximum", "constant": 3})", {3, 3, 3, 4, 5}},
      {R"({"op": "greater", "constant": 2.9999999999999996})", {0, 0, 0, 1, 1}},
      {R"({"op": "greater_equal", "constant": 3.0000000000000004})", {0, 0, 1, 1, 1}},
      {R"({"op": "power", "exponent": 2})", {1, 4, 9, 16, 25}},
      {R"({"op": "round", "resolution": 3})", {0, 3, 3, 3, 6}},
      {R"({"op": "chebyshev", "coefficients": [1, 0, 2], "min": 1, "max": 5})", {3, 0, -1, 0, 3}},
      {R"({"op": "rolling_sum", "window": 3})", {6, 9, 12}},
      {R"({"op": "convolve", "kernel": [1, 10], "dilation": 2})", {31, 42, 53}},
      {R"({"op": "polynomial", "coefficients": [1, 0, 2]})", {3, 9, 19, 33, 51}}};
  for (const auto& [node, expected] : cases) {
    const Circuit circuit = MakeChain(5, 0, 5, {Json::parse(node)});
    EXPECT_EQ(EvaluateCircuit(circuit, {{1, 2, 3, 4, 5}}).value()[0], expected) << node;
  }
  for (const auto& [name, expected] :
       {std::pair("sigmoid", 0.7310585786), {"tanh", 0.7615941560}, {"exp", 2.7182818285}}) {
    EXPECT_NEAR(EvaluateCircuit(MakeChain(1, 0, 5, {MakeNode(name)}), {{1}}).value()[0][0],
                expected, 1e-9);
  }
}

TEST(EvaluateCircuit, SumsWindowsOfEverySize) {
  const Records powers = {1, 2, 4, 8, 16, 32, 64};
  for (size_t window = 1; window <= powers.size(); ++window) {
    Records expected(powers.begin(), powers.end() - (window - 1));
    for (double& sum : expected) sum *= (1 << window) - 1;
    const Circuit circuit = MakeChain(7, 0, 64, {{{"op", "rolling_sum"}, {"window", window}}});
    EXPECT_EQ(EvaluateCircuit(circuit, {powers}).value()[0], expected) << window;
  }
}

TEST(EvaluateCircuit, SkipsUnusedNodes) {
  const std::vector<Json> nodes(250, {{"op", "rolling_sum"}, {"window", 8192}, {"inputs", {"x"}}});
  EXPECT_EQ(EstimateEvaluationWork(MakeChain(16383, 0, 1, nodes, {{"outputs", {"x"}}})),
            EstimateEvaluationWork(MakeChain(16383, 0, 1, {})));
}

TEST(EvaluateCircuit, CountsAndAveragesRecords) {
  const Json overrides = {{"max_records", 9}, {"outputs", {"n0", "n1"}}};
  const Circuit circuit =
      MakeChain(2, 0, 9, {MakeNode("count_records"), MakeNode("mean_records", {"x"})}, overrides);
  EXPECT_EQ(EvaluateCircuit(circuit, {{1, 2, 3, 6}}).value(), std::vector<Records>({{2}, {2, 4}}));
}

TEST(EvaluateCircuit, CountsTheRecordsBehindAStatistic) {
  const Circuit circuit = MakeChain(
      2, 0, 9, {MakeNode("sum_records"), MakeNode("sum"), MakeNode("count_records", {"n1"})},
      {{"max_records", 9}});
  EXPECT_EQ(EvaluateCircuit(circuit, {{1, 2, 3, 6, 0, 1}}).value(), std::vector<Records>({{3}}));
}

TEST(EvaluateCircuit, SumsComplexRecords) {
  const Json overrides = Json::parse(R"({"max_records": 9,
      "inputs": [{"name": "x", "length": 1, "type": "complex", "min": 0, "max": 9}]})");
  const Circuit circuit =
      MakeChain(1, 0, 9, {MakeNode("conjugate"), MakeNode("sum_records")}, overrides);
  EXPECT_EQ(EvaluateCircuit(circuit, {{1, 2, 3, 4}}).value()[0], Records({4, -6}));
  ExpectError(EvaluateCircuit(circuit, {{1, 2, 3}}).status(), ErrorCode::kInvalidInput);
}

}  // namespace
}  // namespace keylease::compiler::test
