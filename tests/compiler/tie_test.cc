// The definition of a tie, in the reference and in plans.
#include <fmt/format.h>

#include <array>
#include <cfloat>
#include <functional>
#include <tuple>

#include "client/records/preprocessing.h"
#include "compiler/equivalence/earlier_plans.h"
#include "compiler/frontend/exact_arithmetic.h"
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
          const absl::Status status = CheckExpansion(circuit, 200, random).status();
          // A record may have this double, which gives the other result than its multiple.
          const bool is_ambiguous =
              denominator != 1 && value != 0 &&
              (operation == "greater" ? threshold < value : threshold > value);
          if (is_ambiguous) {
            ExpectError(status, ErrorCode::kInvalidCircuit, {"rounding error away"});
          } else {
            ASSERT_EQ(status, absl::OkStatus());
          }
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

TEST(Ties, OfACenteredCutoffSurviveTheCancellation) {
  const std::string centered = MakeConstantNode("subtract", 36.8) + ",";
  const std::string temperature = R"({"min": 35, "max": 42, "resolution": 0.1})";
  ExpectResults(
      MakeCircuit(temperature, centered + MakeConstantNode("multiply", 1 / 0.4) + "," +
                                   MakeConstantNode("greater_equal", (37.2 - 36.8) / 0.4)),
      {37.1, 37.2, 37.3}, {0, 1, 1});
  ExpectResults(MakeCircuit(temperature, centered + MakeConstantNode("subtract", 37.2 - 36.8) +
                                             "," + MakeConstantNode("greater_equal", 0)),
                {37.1, 37.2, 37.3}, {0, 1, 1});
  ExpectResults(MakeCircuit(R"({"min": 7, "max": 7.7, "resolution": 0.01})",
                            MakeConstantNode("subtract", 7.4) + "," +
                                MakeConstantNode("greater", 7.35 - 7.4)),
                {7.34, 7.35, 7.36}, {0, 0, 1});
  ExpectResults(MakeCircuit(R"({"length": 2, "min": 36, "max": 38, "resolution": 0.1})",
                            R"({"op": "affine", "weights": [[0.5, 0.5]]},)" + centered +
                                MakeConstantNode("greater_equal", 37.2 - 36.8)),
                {37.1, 37.2, 37.2, 37.2, 37, 37.4}, {0, 1, 1});
}

// (38 - 36.8) / 0.4 is 16 units in the last place above 3.
TEST(Ties, OfACenteredCutoffBesideADecimalNeedNoEnumeration) {
  const std::string nodes = MakeConstantNode("subtract", 36.8) + "," +
                            MakeConstantNode("multiply", 1 / 0.4) + "," +
                            MakeConstantNode("greater_equal", (38 - 36.8) / 0.4);
  ExpectResults(MakeCircuit(R"({"length": 2, "min": 37, "max": 39, "resolution": 0.1})",
                            R"({"op": "affine", "weights": [[0.5, 0.5]]},)" + nodes),
                {37.9, 38, 38, 38, 37.5, 38.5}, {0, 1, 1});
}

void ExpectRefusal(const Circuit& circuit) {
  ExpectError(Compile(circuit, {}).status(), ErrorCode::kInvalidCircuit,
              {"rounding errors would decide", "half-way"});
}

// In doubles, the two distances differ, so only one of the comparisons gives them one result.
TEST(Ties, OfADistanceHoldOnBothSidesOfTheCenterOrAreRefused) {
  for (const double cutoff : {35.6, 38.0, 36.5, 37.1, 36.2, 37.4}) {
    const double threshold = std::abs(cutoff - 36.8);
    const double mirrored = RoundToDigits(73.6 - cutoff);
    for (const std::string operation : {"greater", "greater_equal"}) {
      const Circuit circuit =
          MakeCircuit(R"({"min": 35.5, "max": 38.5, "resolution": 0.1})",
                      MakeConstantNode("subtract", 36.8) + R"(, {"op": "abs"},)" +
                          MakeConstantNode(operation, threshold));
      const double expected = operation == "greater_equal";
      if ((std::abs(mirrored - 36.8) > threshold) == (operation == "greater_equal")) {
        ExpectResults(circuit, {cutoff, mirrored}, {expected, expected});
      } else {
        ExpectRefusal(circuit);
      }
    }
  }
}

struct Formula {
  // Each is followed by a comma.
  std::string nodes;
  std::function<double(double)> compute;
};

// The nodes are those of the Python package, which multiplies by a divisor's reciprocal.
std::vector<Formula> ListCenteredFormulas(double mean, double scale) {
  const auto make_node = [](std::string_view operation, double constant) {
    return MakeConstantNode(operation, constant) + ",";
  };
  const std::string centered = make_node("subtract", mean);
  const std::string ratio = make_node("multiply", 1 / mean);
  return {
      {centered, [=](double x) { return x - mean; }},
      {centered + make_node("multiply", 1 / scale), [=](double x) { return (x - mean) / scale; }},
      {centered + make_node("divide", -scale), [=](double x) { return (x - mean) / -scale; }},
      {centered + ratio + make_node("multiply", 100),
       [=](double x) { return (x - mean) / mean * 100; }},
      {centered + R"({"op": "power", "exponent": 3},)",
       [=](double x) { return std::pow(x - mean, 3); }},
      {ratio + make_node("subtract", 1), [=](double x) { return x / mean - 1; }},
      {ratio + R"({"op": "log"},)", [=](double x) { return std::log(x / mean); }},
      {make_node("multiply", scale) + make_node("add", 32),
       [=](double x) { return x * scale + 32; }}};
}

// The oracle compares f(x) with f(cutoff) in doubles, for every valid x.
TEST(Ties, OfRandomCenteredCutoffsAgreeWithDoubles) {
  std::mt19937_64 random(1);
  const auto draw = [&](int count) { return static_cast<double>(random() % count); };
  for (size_t trial = 0; trial < 48; ++trial) {
    const double denominator = std::pow(10, draw(3));
    const double first = 1 + draw(2000);
    Records values;
    for (int index = 0; index < 12; ++index) values.push_back((first + index) / denominator);
    // A mean and a scale are either short decimals or estimates with all digits.
    const double divisor = draw(2) == 0 ? 10 : 10 + std::sqrt(2) / 100;
    const double mean = (10 * first + draw(120)) / (divisor * denominator);
    const double scale = (1 + draw(40)) / divisor;
    const std::vector<Formula> formulas = ListCenteredFormulas(mean, scale);
    const Formula& formula = formulas[trial % formulas.size()];
    const double threshold = formula.compute(values[1 + random() % 10]);
    for (const std::string operation : {"greater", "greater_equal"}) {
      const std::string input = fmt::format(R"({{"min": {}, "max": {}, "resolution": {}}})",
                                            values.front(), values.back(), 1 / denominator);
      const std::string nodes = formula.nodes + MakeConstantNode(operation, threshold);
      SCOPED_TRACE(input + nodes);
      Records expected;
      for (const double value : values) {
        const double operand = formula.compute(value);
        expected.push_back(operation == "greater" ? operand > threshold : operand >= threshold);
      }
      const Circuit circuit = MakeCircuit(input, nodes);
      EXPECT_EQ(EvaluateCircuit(circuit, {values}).value()[0], expected);
      EXPECT_EQ(CheckExpansion(circuit, 100, random).status(), absl::OkStatus());
      const absl::StatusOr<v1::Plan> plan = Compile(circuit, {});
      EXPECT_EQ(plan.ok() ? CheckEarlierPlan(circuit, *plan) : plan.status(), absl::OkStatus());
    }
  }
}

// The client would round the record 373 * 0.1 to 37.3, which is below that threshold.
TEST(Ties, AThresholdThatARecordMayEqualBeforeItIsRoundedIsRefused) {
  const std::string input = R"({"min": 35, "max": 42, "resolution": 0.1})";
  ASSERT_GT(373 * 0.1, 37.3);
  ExpectError(
      Compile(MakeCircuit(input, MakeConstantNode("greater_equal", 373 * 0.1)), {}).status(),
      ErrorCode::kInvalidCircuit, {"37.300000000000004", "value 37.3,", "round it"});
  ExpectError(Compile(MakeCircuit(input, MakeConstantNode("subtract", 373 * 0.1) + "," +
                                             MakeConstantNode("greater_equal", 0)),
                      {})
                  .status(),
              ErrorCode::kInvalidCircuit, {"round it"});
  ExpectResults(MakeCircuit(input, MakeConstantNode("greater", 373 * 0.1)), {37.3, 373 * 0.1, 37.4},
                {0, 0, 1});
}

constexpr const char* kDifference = R"({"op": "affine", "weights": [[1, -1]]},)";

// The oracle compares the difference of every pair of columns with the cutoff in doubles. The last
// two ranges have too many pairs for the compiler to evaluate them all.
TEST(Ties, OfACutoffOnTwoColumnsAgreeWithDoublesOrAreRefused) {
  std::array<size_t, 2> counts_by_agreement{};
  for (const auto& [first, last, denominator, high, low] : {std::tuple(5, 20, 10.0, 1.3, 1.2),
                                                            {350, 420, 10, 38.2, 38.0},
                                                            {0, 1000, 10, 80.3, 80.1},
                                                            {0, 50000, 100, 398.08, 398.04}}) {
    const std::string input =
        fmt::format(R"({{"length": 2, "min": {}, "max": {}, "resolution": {}}})",
                    first / denominator, last / denominator, 1 / denominator);
    const double cutoff = high - low;
    const auto distance = static_cast<int>(std::round(cutoff * denominator));
    for (const std::string operation : {"greater", "greater_equal"}) {
      const bool tie_result = operation == "greater_equal";
      bool agrees = true;
      for (int index = first; index + distance <= last; ++index) {
        const double difference = (index + distance) / denominator - index / denominator;
        agrees &= difference == cutoff || (difference > cutoff) == tie_result;
      }
      ++counts_by_agreement[agrees];
      for (const std::string& nodes :
           {kDifference + MakeConstantNode(operation, cutoff),
            kDifference + MakeConstantNode("subtract", cutoff) + "," +
                MakeConstantNode(operation, 0),
            fmt::format(R"({{"op": "affine", "weights": [[1, -1]], "bias": [{}]}},)", -cutoff) +
                MakeConstantNode(operation, 0)}) {
        SCOPED_TRACE(input + nodes);
        const Circuit circuit = MakeCircuit(input, nodes);
        if (!agrees) {
          ExpectRefusal(circuit);
          continue;
        }
        if (last - first < 100) {
          const absl::StatusOr<v1::Plan> plan = Compile(circuit, {});
          EXPECT_EQ(plan.ok() ? CheckEarlierPlan(circuit, *plan) : plan.status(), absl::OkStatus());
        }
        std::mt19937_64 random(1);
        const absl::StatusOr<Circuit> expanded = CheckExpansion(circuit, 20, random);
        ASSERT_EQ(expanded.status(), absl::OkStatus());
        const Records records = {high - 1 / denominator, low, high, low,
                                 high + 1 / denominator, low};
        EXPECT_THAT(EvaluateCircuit(*expanded, {records}).value()[0],
                    testing::Pointwise(testing::DoubleNear(0.01), Records{0, 1.0 * tie_result, 1}));
      }
    }
  }
  EXPECT_THAT(counts_by_agreement, testing::Each(testing::Gt(0)));
}

// No batch of two records reaches the cutoff, and the vector has too many elements for a search.
TEST(Ties, OfALongSumOfDecimalsAreRefused) {
  const auto make_sum = [](const char* operation, size_t length, double resolution, double cutoff) {
    const Json input = {
        {"name", "x"}, {"length", length}, {"min", 0}, {"max", 2}, {"resolution", resolution}};
    return MakeChain(1, 0, 0,
                     {MakeNode(operation), Json::parse(MakeConstantNode("divide", 0.7)),
                      Json::parse(MakeConstantNode("greater_equal", cutoff))},
                     {{"inputs", Json::array({input})}, {"max_error", 0.2}, {"max_records", 20}});
  };
  for (const auto& [operation, length] : {std::pair("sum_records", 1), {"sum", 20}}) {
    SCOPED_TRACE(operation);
    ASSERT_TRUE(ReadWrittenNumber(11 / 0.7).is_rounded);
    ExpectRefusal(make_sum(operation, length, 0.1, 11 / 0.7));
    EXPECT_EQ(Compile(make_sum(operation, length, 0.1, 11.05 / 0.7), {}).status(),
              absl::OkStatus());
    EXPECT_EQ(Compile(make_sum(operation, length, 1, 11 / 0.7), {}).status(), absl::OkStatus());
  }
}

// No record's difference has these doubles, so they may be meant to exclude 0.2.
TEST(Ties, OfAnOffsetThatExceedsTheRoundingErrorsOfSmallRecordsAreRefused) {
  for (const double threshold : {std::nextafter(80.3 - 80.1, 1), 0.2 + 1e-14}) {
    ExpectError(Compile(MakeCircuit(R"({"length": 2, "min": 0, "max": 100, "resolution": 0.1})",
                                    kDifference + MakeConstantNode("greater_equal", threshold)),
                        {})
                    .status(),
                ErrorCode::kInvalidCircuit, {"value 0.2,", "round it"});
  }
}

TEST(Ties, ARecordThatAThresholdSeparatesFromItsMultipleIsRefused) {
  const std::string ages = R"({"min": 60, "max": 70, "resolution": 1})";
  const double below = std::nextafter(65, 0);
  const double above = std::nextafter(65, 99);
  const std::string tree = fmt::format(R"({{"op": "tree_ensemble", "trees": [{{"features": [0],
      "thresholds": [{}], "left": [-1], "right": [-2], "leaves": [0, 1]}}]}})",
                                       below);
  const std::string distance = MakeConstantNode("subtract", 65) + R"(, {"op": "abs"},)";
  for (const auto& [nodes, valid, invalid] :
       {std::tuple(MakeConstantNode("greater", below), Records{65, above, 64 - 1e-14}, below),
        {MakeConstantNode("greater_equal", above), {65, below, 66 + 2e-14}, above},
        {MakeConstantNode("greater", above), {65, above}, 65 + 1e-13},
        {tree, {65, above, 64 - 1e-14}, below},
        {distance + MakeConstantNode("greater_equal", DBL_EPSILON), {64, 65}, above}}) {
    SCOPED_TRACE(nodes);
    const v1::Plan plan = Compile(MakeCircuit(ages, nodes), {}).value();
    EXPECT_EQ(client::PreprocessRecords(plan.inputs(0), valid).status(), absl::OkStatus());
    ExpectError(client::PreprocessRecords(plan.inputs(0), Records{invalid}).status(),
                ErrorCode::kInvalidInput, {"multiple 65 ", "round the value"});
  }
  const v1::Plan plan = Compile(MakeCircuit(ages, MakeConstantNode("greater", 65)), {}).value();
  EXPECT_THAT(plan.inputs(0).snap_restrictions(), testing::IsEmpty());
}

TEST(Ties, ThatRoundingErrorsWouldDecideAreRefused) {
  const std::string logarithm = R"({"op": "log"},)";
  for (const std::string& nodes :
       {R"({"op": "sqrt"},)" + MakeConstantNode("greater", std::nextafter(2, 0)),
        R"({"op": "inverse"},)" + MakeConstantNode("subtract", std::nextafter(0.5, 0)) + "," +
            MakeConstantNode("greater", 0),
        MakeConstantNode("multiply", 0.1) + "," +
            MakeConstantNode("greater_equal", std::nextafter(0.5, 1)),
        MakeConstantNode("multiply", 0.1) + "," + MakeConstantNode("greater_equal", 3 * 0.1),
        MakeConstantNode("divide", 10) + "," +
            MakeConstantNode("greater_equal", std::nextafter(0.3, 1)),
        MakeConstantNode("divide", 88.4) + "," +
            MakeConstantNode("greater_equal", std::nextafter(7 / 88.4, 1)),
        MakeConstantNode("subtract", 2.6) + "," + MakeConstantNode("greater", 0.4 - 1e-15),
        logarithm + MakeConstantNode("greater_equal", DBL_EPSILON),
        logarithm + MakeConstantNode("greater_equal", std::log(2) + 1e-13)}) {
    ExpectError(
        Compile(MakeCircuit(R"({"min": 1, "max": 9, "resolution": 1})", nodes), {}).status(),
        ErrorCode::kInvalidCircuit, {"move the threshold"});
  }
}

}  // namespace
}  // namespace keylease::compiler::test
