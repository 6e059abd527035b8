// The definition of a tie, in the reference and in plans.
#include <fmt/format.h>

#include <cfloat>

#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/expansion_check.h"

namespace keylease::compiler::test {
namespace {

Circuit MakeCircuit(const std::string& input, const std::string& nodes) {
  Json description = Json::parse(input);
  description["name"] = "x";
  description.emplace("length", 1);
  return MakeChain(1, 0, 0, Json::parse("[" + nodes + "]").get<std::vector<Json>>(),
                   {{"inputs", Json::array({description})}, {"max_error", 0.01}});
}

std::string MakeConstantNode(std::string_view operation, double constant) {
  return fmt::format(R"({{"op": "{}", "constant": {}}})", operation, constant);
}

// In the reference, and under encryption.
void ExpectResults(const Circuit& circuit, const Records& records, const Records& expected) {
  EXPECT_EQ(EvaluateCircuit(circuit, {records}).value()[0], expected);
  const absl::StatusOr<v1::Plan> plan = Compile(circuit, GetParameters());
  ASSERT_EQ(plan.status(), absl::OkStatus());
  EXPECT_LE(LocalRunner(GetParameters()).Run(circuit, *plan, {records}).value().bound_fraction, 1);
}

constexpr const char* kDays =
    R"({"length": 2, "min": 1702080000, "max": 1704672000, "resolution": 86400})";
constexpr const char* kCost = R"({"min": 0, "max": 1000000, "resolution": 1000})";
constexpr const char* kStage = R"({"min": 0, "max": 4, "resolution": 1})";

TEST(Ties, AWideRangeDoesNotMakeASmallThresholdATie) {
  ExpectResults(MakeCircuit(kDays, R"({"op": "affine", "weights": [[-1, 1]]},)" +
                                       MakeConstantNode("greater_equal", 1e-6)),
                {1702080000, 1702080000, 1702080000, 1702166400}, {0, 1});
  ExpectResults(MakeCircuit(kCost, MakeConstantNode("greater_equal", 1e-10)), {0, 1000}, {0, 1});
  ExpectResults(MakeCircuit(kCost, MakeConstantNode("greater_equal", 1000 + 1e-10)), {1000, 2000},
                {0, 1});
  ExpectResults(MakeCircuit(kCost, MakeConstantNode("subtract", 1e-10) + "," +
                                       MakeConstantNode("greater_equal", 0)),
                {0, 1000}, {0, 1});
}

// In doubles, the lattice's point for 0.1 is off by more than the tolerance of a tie.
TEST(Ties, AWideRangeKeepsATieAtASmallValue) {
  std::mt19937_64 random(1);
  const Circuit circuit = MakeCircuit(R"({"min": -120, "max": 120, "resolution": 0.1})",
                                      MakeConstantNode("greater_equal", 0.1));
  const Circuit expanded = CheckExpansion(circuit, 200, random).value();
  EXPECT_THAT(EvaluateCircuit(expanded, {{0, 0.1}}).value()[0],
              testing::Pointwise(testing::DoubleNear(0.01), {0, 1}));
}

TEST(Ties, ANonzeroThresholdIsNoTieWithZero) {
  ExpectResults(MakeCircuit(kStage, MakeConstantNode("subtract", 3) + R"(, {"op": "abs"},)" +
                                        MakeConstantNode("greater_equal", DBL_EPSILON)),
                {2, 3, 4}, {1, 0, 1});
  ExpectResults(MakeCircuit(kStage, MakeConstantNode("greater", -1e-35)), {0, 1}, {1, 1});
  // In doubles, 703 * 0.1 exceeds 70.3 by more than the threshold.
  ExpectResults(MakeCircuit(R"({"min": 70, "max": 71, "resolution": 0.1})",
                            MakeConstantNode("subtract", 70.3) + R"(, {"op": "abs"},)" +
                                MakeConstantNode("greater_equal", DBL_EPSILON)),
                {70.2, 703 * 0.1, 70.4}, {1, 0, 1});
}

TEST(Ties, AStatisticIsNoTieWithASmallThreshold) {
  const Json input = {
      {"name", "x"}, {"length", 1}, {"min", 0}, {"max", 1e6}, {"resolution", 100000}};
  ExpectResults(
      MakeChain(1, 0, 0,
                {MakeNode("sum_records"), Json::parse(MakeConstantNode("greater_equal", 1e-9))},
                {{"inputs", Json::array({input})}, {"max_error", 0.02}, {"max_records", 4}}),
      {0, 0}, {0});
}

// The oracle compares the doubles that a user writes for the multiples.
TEST(Ties, AThresholdAtOrBesideAMultipleIsComparedAsWritten) {
  std::mt19937_64 random(1);
  for (const auto& [numerator, denominator] :
       {std::pair(1.0, 1.0), {1, 10}, {3, 10}, {1, 3}, {1, 1e13}, {86400, 1}, {7, 100}}) {
    const std::string input =
        fmt::format(R"({{"min": {}, "max": {}, "resolution": {}}})", -3 * numerator / denominator,
                    8 * numerator / denominator, numerator / denominator);
    Records values;
    for (int index = -3; index <= 8; ++index) values.push_back(index * numerator / denominator);
    for (const double value : {values[0], values[3], values[6], values[10]}) {
      for (const double threshold : {value, std::nextafter(value, -1e9), std::nextafter(value, 1e9),
                                     value * (1 - 1e-13), value + 1e-15 * values[4]}) {
        SCOPED_TRACE(fmt::format("{} with the threshold {}", input, threshold));
        for (const std::string operation : {"greater", "greater_equal"}) {
          const Circuit circuit = MakeCircuit(input, MakeConstantNode(operation, threshold));
          Records expected;
          for (const double left : values) {
            expected.push_back(operation == "greater" ? left > threshold : left >= threshold);
          }
          ASSERT_EQ(EvaluateCircuit(circuit, {values}).value()[0], expected);
          ASSERT_EQ(CheckExpansion(circuit, 200, random).status(), absl::OkStatus());
        }
      }
    }
  }
}

TEST(Ties, ATreeComparesEachMultipleWithTheThresholdAsWritten) {
  const auto make_tree = [](const std::string& input, double threshold) {
    return MakeCircuit(input, fmt::format(R"({{"op": "tree_ensemble", "trees": [{{"features": [0],
        "thresholds": [{}], "left": [-1], "right": [-2], "leaves": [0, 1]}}]}})",
                                          threshold));
  };
  ExpectResults(make_tree(R"({"min": 18, "max": 100, "resolution": 1})", std::nextafter(65, 0)),
                {64, 65}, {0, 1});
  ExpectResults(make_tree(R"({"min": -5, "max": 5, "resolution": 1})", -1e-35), {-1, 0}, {0, 1});
  ExpectResults(make_tree(R"({"min": 0, "max": 1e-11, "resolution": 1e-13})", 5.05e-12),
                {5e-12, 5.1e-12}, {0, 1});
  const std::string tenths = R"({"min": 0, "max": 1, "resolution": 0.1})";
  ExpectResults(make_tree(tenths, 0.3), {3 * 0.1, 0.4}, {0, 1});
  ExpectResults(make_tree(tenths, std::nextafter(0.3, 0)), {0.2, 3 * 0.1}, {0, 1});
}

TEST(Ties, OfInexactOperandsSurviveRoundingErrors) {
  const std::string input = R"({"min": 0.5, "max": 1.5, "resolution": 0.1})";
  ExpectResults(MakeCircuit(input, MakeConstantNode("divide", 0.7) + R"(, {"op": "log"},)" +
                                       MakeConstantNode("greater", 0)),
                {0.6, 7 * 0.1, 0.8}, {0, 0, 1});
  ExpectResults(
      MakeCircuit(input, R"({"op": "log"},)" + MakeConstantNode("greater_equal", std::log(0.7))),
      {0.6, 7 * 0.1, 0.8}, {0, 1, 1});
}

// The threshold has the rounding errors that the operand would have in doubles.
TEST(Ties, OfAComputedOperandAndAComputedThresholdSurviveRoundingErrors) {
  const std::string input = R"({"min": 145, "max": 155, "resolution": 1})";
  const std::string quotient = MakeConstantNode("divide", 88.4) + ",";
  ASSERT_LT(147 / 88.4, 1470.0 / 884);
  ExpectResults(MakeCircuit(input, quotient + MakeConstantNode("greater", 147 / 88.4)), {147, 148},
                {0, 1});
  ExpectResults(MakeCircuit(input, quotient + MakeConstantNode("subtract", 147 / 88.4) + "," +
                                       MakeConstantNode("greater", 0)),
                {147, 148}, {0, 1});
}

TEST(Ties, ThatRoundingErrorsWouldDecideAreRefused) {
  const std::string logarithm = R"({"op": "log"},)";
  for (const std::string& nodes :
       {R"({"op": "sqrt"},)" + MakeConstantNode("greater", std::nextafter(2, 0)),
        R"({"op": "inverse"},)" + MakeConstantNode("subtract", std::nextafter(0.5, 0)) + "," +
            MakeConstantNode("greater", 0),
        MakeConstantNode("multiply", 0.1) + "," + MakeConstantNode("greater_equal", 3 * 0.1),
        logarithm + MakeConstantNode("greater_equal", DBL_EPSILON),
        logarithm + MakeConstantNode("greater_equal", std::log(2) + 1e-13)}) {
    ExpectError(
        Compile(MakeCircuit(R"({"min": 1, "max": 9, "resolution": 1})", nodes), {}).status(),
        ErrorCode::kInvalidCircuit, {"move the threshold"});
  }
}

}  // namespace
}  // namespace keylease::compiler::test
