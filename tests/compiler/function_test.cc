// Functions, comparisons and rounding: their depth, their bounds and their refusals.
#include "compiler/functions/approximator.h"
#include "plan/noise_budget.h"
#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/expansion_check.h"
#include "tests/compiler_support/random_circuit.h"

namespace keylease::compiler::test {
namespace {

// `input` has the fields of x but its name. A node without "inputs" reads the one before it.
Circuit ParseChain(const std::string& input, const std::string& nodes, double max_error = 0.001) {
  Json description = Json::parse(input);
  description["name"] = "x";
  description.emplace("length", 1);
  return MakeChain(1, 0, 0, Json::parse(nodes).get<std::vector<Json>>(),
                   {{"inputs", Json::array({description})}, {"max_error", max_error}});
}

// The degrees of the expansion's series, which is checked in cleartext.
std::vector<size_t> ListDegrees(const Circuit& circuit) {
  std::mt19937_64 random(1);
  const Circuit expanded = CheckExpansion(circuit, 2000, random).value();
  std::vector<size_t> degrees;
  for (const CircuitNode& node : expanded.nodes) {
    if (node.series_bounds) degrees.push_back(node.coefficients.size() - 1);
  }
  return degrees;
}

void ExpectRefusal(const Circuit& circuit, const std::vector<std::string>& fragments) {
  ExpectError(Compile(circuit, {}).status(), ErrorCode::kInvalidCircuit, fragments);
}

// 3.78 log(max(b, 1)) + 11.2 log(max(i, 1)) + 6.43, as in the MELD score.
constexpr const char* kLogarithmSum = R"(
    {"op": "maximum", "constant": 1}, {"op": "log"},
    {"op": "affine", "weights": [[3.78, 11.2]], "bias": 6.43})";

TEST(BatchSum, AComparisonAcceptsNegativeInputs) {
  for (const auto& [minimum, maximum] : {std::pair(-1, 1), {-2, 2}, {-5, 4}, {-3, -1}}) {
    const Json input = {
        {"name", "x"}, {"length", 1}, {"min", minimum}, {"max", maximum}, {"resolution", 1}};
    const Circuit circuit =
        MakeChain(1, 0, 0, {MakeNode("sum_records"), Json{{"op", "greater"}, {"constant", -4}}},
                  {{"inputs", Json::array({input})}, {"max_error", 0.02}, {"max_records", 30}});
    EXPECT_EQ(Compile(circuit, {}).status(), absl::OkStatus()) << minimum;
  }
}

TEST(ApproximateOnInterval, ReachesBernsteinsConstantForAKink) {
  const UnivariateFunction relu({{}, {Operation::kRelu}});
  WorkBudget budget(UINT64_MAX);
  for (const auto& [domain, factor] : {std::pair(Interval{-1, 1}, 1.0), {{-0.4, 1.6}, 0.8}}) {
    const SeriesComposition result = ApproximateOnInterval(relu, domain, 9, 1e-9, budget);
    // A truncated series errs by 0.32 / degree.
    EXPECT_NEAR(result.error * 511 / factor, 0.143, 0.006);
    double error = 0;
    for (int index = -20000; index <= 20000; ++index) {
      const double exact = std::max(0.0, domain.GetCenter() + index / 20000.0);
      error = std::max(error, std::abs(EvaluateSeries(result.stages[0], index / 20000.0) - exact));
    }
    EXPECT_LE(error, result.error);
  }
}

TEST(Functions, EachRunsWithinItsBound) {
  for (const std::string node :
       {R"({"op": "log"})", R"({"op": "sqrt"})", R"({"op": "inverse"})",
        R"({"op": "power", "exponent": -1.2})", R"({"op": "power", "exponent": 3})",
        R"({"op": "subtract", "constant": 2}, {"op": "abs"})",
        R"({"op": "subtract", "constant": 2}, {"op": "erf"})",
        R"({"op": "subtract", "constant": 2}, {"op": "relu"})",
        R"({"op": "minimum", "constant": [1, 2, 3]})", R"({"op": "maximum", "constant": 2})",
        R"({"op": "rotate", "steps": 1}, {"op": "divide", "inputs": ["x", "n0"]})",
        R"({"op": "rotate", "steps": 1}, {"op": "maximum", "inputs": ["x", "n0"]})",
        R"({"op": "chebyshev", "coefficients": [1, 2, 0, -1, 3, 1], "min": 0.5, "max": 4})",
        R"({"op": "softmax"})"}) {
    SCOPED_TRACE(node);
    const Circuit circuit =
        ParseChain(R"({"length": 3, "min": 0.5, "max": 4})", "[" + node + "]", 0.003);
    ListDegrees(circuit);
    VerifyCircuit(circuit);
  }
}

TEST(Functions, OfOneVariableAreFused) {
  const Circuit survival = ParseChain(R"({"min": -3, "max": 3})", R"([{"op": "exp"},
      {"op": "multiply", "constant": -0.1}, {"op": "exp"}, {"op": "sqrt"}, {"op": "log"},
      {"op": "tanh"}])");
  EXPECT_THAT(ListDegrees(survival), testing::ElementsAre(testing::Le(15)));
}

TEST(Functions, CoverWideRanges) {
  const std::string wide = R"({"min": -1000, "max": 1000})";
  EXPECT_THAT(ListDegrees(ParseChain(wide, R"([{"op": "sigmoid"}])")),
              testing::ElementsAre(testing::Le(4095)));
  VerifyCircuit(ParseChain(wide, R"([{"op": "sigmoid"}])"));
  EXPECT_THAT(ListDegrees(ParseChain(R"({"min": 0.01, "max": 100})", R"([{"op": "inverse"}])")),
              testing::ElementsAre(testing::Le(1023)));
  VerifyCircuit(ParseChain(R"({"min": 0, "max": 100})", R"([{"op": "sqrt"}])", 0.01));
}

TEST(Functions, ThatHardlyAffectTheOutputsCompile) {
  const std::string input = R"({"min": 0.4, "max": 0.4001})";
  VerifyCircuit(ParseChain(input, R"([{"op": "inverse"}])"));
  VerifyCircuit(
      ParseChain(input, R"([{"op": "log"}, {"op": "polynomial", "coefficients": [1, 1, 1]}])"));
}

TEST(Functions, AKinkBeyondTheHighestDegreeTakesAComposition) {
  const Circuit circuit =
      ParseChain(R"({"min": -10, "max": 100})", R"([{"op": "maximum", "constant": 3}])", 0.0005);
  EXPECT_THAT(ListDegrees(circuit),
              testing::AllOf(testing::SizeIs(testing::Gt(2)), testing::Each(testing::Le(31))));
  EXPECT_TRUE(Compile(circuit, {}).ok());
}

TEST(Functions, PolesAreRefusedWithTheirCause) {
  const std::string input = R"({"min": 0, "max": 5})";
  ExpectRefusal(ParseChain(input, R"([{"op": "log"}])"),
                {"node \"n0\"", "argument of log spans [0, 5]", "must be positive"});
  ExpectRefusal(ParseChain(input, R"([{"op": "subtract", "constant": 1}, {"op": "sqrt"}])"),
                {"spans [-1, 4]", "must not be negative"});
  ExpectRefusal(ParseChain(input, R"([{"op": "subtract", "constant": 1},
                                      {"op": "divide", "inputs": ["x", "n0"]}])"),
                {"divisor", "pole at 0"});
  ExpectRefusal(
      ParseChain(input, R"([{"op": "chebyshev", "coefficients": [1, 1], "min": 0, "max": 4}])"),
      {"not within"});
}

TEST(Functions, RefuseAComplexArgument) {
  for (const std::string operation : {"abs", "round", "softmax"}) {
    ExpectRefusal(ParseChain(R"({"length": 4, "type": "complex", "min": 0, "max": 0.1})",
                             R"([{"op": ")" + operation + R"("}])"),
                  {"its argument is complex"});
  }
}

TEST(Functions, ACircuitThatIsTooDeepIsRefusedWithTheErrorThatFits) {
  std::vector<Json> layers;
  for (int count = 0; count < 4; ++count) {
    layers.insert(layers.end(), {MakeDenseNode(4, 4, 2), MakeNode("abs")});
  }
  // With one output, the circuit would be bootstrapped as a ReLU network.
  Json overrides = {{"outputs", Json::array({"n0", "n7"})}};
  const absl::Status status = Compile(MakeChain(4, -1, 1, layers, overrides), {}).status();
  ExpectError(status, ErrorCode::kInvalidCircuit, {"too deep", "would fit"});
  const std::string message(status.message());
  overrides["max_error"] = std::stod(message.substr(message.rfind("max_error ") + 10));
  EXPECT_TRUE(Compile(MakeChain(4, -1, 1, layers, overrides), {}).ok());
}

// From 0.05 on, a constant approximates the outer function.
TEST(Functions, ALargerErrorIsNotRefused) {
  for (const double max_error : {0.02, 0.05, 0.3, 100.0}) {
    const Circuit circuit =
        ParseChain(R"({"length": 2, "min": [18, 40], "max": [95, 160], "resolution": [1, 5]})", R"([
        {"op": "affine", "weights": [[0.005, 0]]},
        {"op": "affine", "inputs": ["x"], "weights": [[0, 1]]}, {"op": "greater", "constant": 100},
        {"op": "multiply", "constant": 0.2}, {"op": "add", "inputs": ["n0", "n3"]}, {"op": "exp"},
        {"op": "multiply", "constant": -0.105}, {"op": "exp"}])",
                   max_error);
    const absl::StatusOr<v1::Plan> plan = Compile(circuit, {});
    ASSERT_EQ(plan.status(), absl::OkStatus()) << max_error;
    EXPECT_LE(plan->error_bound(), max_error);
  }
}

TEST(Thresholds, AreExactAtEveryPossibleValue) {
  for (const std::string operation : {"greater", "greater_equal"}) {
    // In doubles, 3 * 0.1 is above 0.3 and 7 * 0.1 is above 0.7.
    const Circuit circuit = ParseChain(
        R"({"length": 4, "min": 0, "max": 1.2, "resolution": 0.1})",
        R"([{"op": ")" + operation + R"(", "constant": [0.3, 0.7, 0.55, 5]}, {"op": "round"}])");
    EXPECT_EQ(EvaluateCircuit(circuit, {{3 * 0.1, 7 * 0.1, 0.5, 1.2}}).value()[0],
              operation == "greater" ? Records({0, 0, 0, 0}) : Records({1, 1, 0, 0}));
    ListDegrees(circuit);
    VerifyCircuit(circuit);
  }
}

TEST(Thresholds, OfOneInputShareOneTableAcrossASum) {
  const Circuit score = ParseChain(R"({"length": 2, "min": 0, "max": 60, "resolution": 1})", R"([
      {"op": "affine", "weights": [[1, 0]]}, {"op": "affine", "inputs": ["x"], "weights": [[0, 1]]},
      {"op": "greater", "inputs": ["n0"], "constant": 8},
      {"op": "greater", "inputs": ["n1"], "constant": 30}, {"op": "add", "inputs": ["n2", "n3"]},
      {"op": "greater_equal", "inputs": ["n0"], "constant": 25},
      {"op": "subtract", "inputs": ["n4", "n5"]}, {"op": "round"}])");
  EXPECT_THAT(ListDegrees(score), testing::ElementsAre(testing::Le(127), testing::Le(127)));
  VerifyCircuit(score);
}

TEST(Thresholds, OnManyValuesOrOnAQuotientTakeAComposition) {
  const std::string threshold = R"({"op": "greater_equal", "constant": 30})";
  EXPECT_GT(ListDegrees(
                ParseChain(R"({"min": 0, "max": 100, "resolution": 0.01})", "[" + threshold + "]"))
                .size(),
            2);
  // A weight of 120 and a height of 2 give exactly 30.
  const Circuit obesity =
      ParseChain(R"({"length": 2, "min": [110, 1.9], "max": [130, 2.1], "resolution": [1, 0.01]})",
                 R"([{"op": "affine", "weights": [[0, 1]]}, {"op": "power", "exponent": 2},
                     {"op": "affine", "inputs": ["x"], "weights": [[1, 0]]},
                     {"op": "divide", "inputs": ["n2", "n1"]}, )" +
                     threshold + "]");
  EXPECT_GT(ListDegrees(obesity).size(), 2);
}

TEST(Thresholds, WithoutAGapAreRefusedWithTheRemedy) {
  const std::string input = R"({"min": 0, "max": 5})";
  ExpectRefusal(ParseChain(input, R"([{"op": "greater", "constant": 2}])"), {"\"resolution\""});
  ExpectRefusal(ParseChain(input, R"([{"op": "round"}])"), {"\"resolution\""});
  ExpectRefusal(ParseChain(R"({"min": 0, "max": 5, "resolution": 0.5})", R"([{"op": "round"}])"),
                {"half-way"});
  VerifyCircuit(ParseChain(input, R"([{"op": "greater", "constant": 6}])"));
}

TEST(Thresholds, OfSmallDistinctValuesAreSeparatedOrRefused) {
  ExpectRefusal(ParseChain(R"({"min": -50, "max": 0, "resolution": 1})",
                           R"([{"op": "exp"}, {"op": "greater", "constant": 1e-15}])"),
                {"node \"n1\""});
  ListDegrees(ParseChain(R"({"length": 2, "min": -40, "max": -35, "resolution": 1})",
                         R"([{"op": "exp"}, {"op": "greater", "constant": [1e-16, 2e-16]}])"));
  // In doubles, 0.1 + 0.2 - 0.3 is not zero.
  ListDegrees(ParseChain(R"({"length": 3, "min": 0, "max": 1, "resolution": 1})", R"([
      {"op": "affine", "weights": [[0.1, 0.2, -0.3]]}, {"op": "greater", "constant": 0}])"));
}

// The common lattice of the values and the half-way points has a tie, but no value does.
TEST(Rounding, OfFewValuesWithAnInexactWeightIsProved) {
  VerifyCircuit(ParseChain(R"({"min": 0, "max": 9, "resolution": 1})", R"([
      {"op": "multiply", "constant": 0.3333}, {"op": "round", "resolution": 0.5}])"));
}

TEST(Rounding, IsProvedByEnumerationAndSpendsNoNoiseBudget) {
  const VerifiedPlan result =
      VerifyCircuit(ParseChain(R"({"length": 2, "min": 0.5, "max": 4, "resolution": 0.1})",
                               std::string("[") + kLogarithmSum + R"(, {"op": "round"}])"));
  EXPECT_EQ(result.report.error, 0);
  const v1::Plan plan = plan::ParsePlan(result.plan.SerializeAsString()).value();
  EXPECT_EQ(plan.format_version(), 3);
  EXPECT_EQ(plan.outputs(0).added_noise_stddev(), 0);
  EXPECT_EQ(plan::GetNoiseSpending(plan, 1000)[0].budget_fraction, 0);
}

TEST(Ranges, ACenteredProductDoesNotCountUnusedPositions) {
  const Circuit circuit = ParseChain(R"({"length": 2, "min": 99, "max": 101})", R"([
      {"op": "affine", "weights": [[1, 0]], "bias": -100},
      {"op": "affine", "inputs": ["x"], "weights": [[1, 2]], "bias": -300},
      {"op": "multiply", "inputs": ["n0", "n1"]}, {"op": "sigmoid"}])");
  EXPECT_LE(VerifyCircuit(circuit).GetInputLimbCount(), 7);
}

// It has more than kMaxWeightCount entries, and so no matrix.
TEST(Ranges, OfALongConvolutionFollowItsKernel) {
  const Json convolution = {{"op", "convolve"}, {"kernel", std::vector(600, -0.01)}};
  ExpectRefusal(MakeChain(8000, 1, 2, {convolution, MakeNode("sqrt")}), {"spans [-12, -6]"});
}

// Intervals would give the difference the range [-6, 6].
TEST(Ranges, KeepWhatTheTermsOfASumHaveInCommon) {
  const Circuit circuit = ParseChain(R"({"length": 2, "min": -1, "max": 1})", R"([
      {"op": "affine", "weights": [[3, 0], [3, 0.1]], "bias": 2.5}, {"op": "relu"},
      {"op": "affine", "weights": [[1, -1]], "bias": 1}, {"op": "log"}])",
                                     0.05);
  ListDegrees(circuit);
  VerifyCircuit(circuit);
}

TEST(Concatenation, ThatWouldExpandToGigabytesIsRefusedByTheParser) {
  const Json concatenation = MakeNode("concatenate", std::vector<std::string>(1000, "x"));
  const Json matrix = {{"op", "affine"}, {"row_count", 1'000'000}, {"entries", Json::array()}};
  ExpectError(ParseCircuit(MakeChainJson(1024, 0, 1, {concatenation})).status(),
              ErrorCode::kInvalidCircuit, {"expand to 1024000000 elements"});
  ExpectError(ParseCircuit(MakeChainJson(1, 0, 1, {concatenation, matrix})).status(),
              ErrorCode::kInvalidCircuit, {"node \"n1\"", "expand to"});
  std::vector<Json> sums(1000, MakeNode("sum", {"n0"}));
  sums[0] = MakeNode("concatenate", {"x", "x"});
  ExpectError(ParseCircuit(MakeChainJson(500'000, 0, 1, sums)).status(), ErrorCode::kInvalidCircuit,
              {"expand to"});
}

TEST(Resolutions, OfARepeatedInputStayOnePerElement) {
  const Circuit circuit = ParseChain(R"({"length": 6, "min": 0, "max": 1, "resolution": 0.5})", R"([
      {"op": "affine", "weights": [[0.3, -0.7, 0.1, 0.5, 0.2, -0.4]]}, {"op": "sigmoid"}])");
  const v1::Plan plan = VerifyCircuit(circuit, {}, {.record_count = 7}).plan;
  ASSERT_GT(plan.inputs(0).compact_format().repetition_count(), 1);
  EXPECT_EQ(plan::ParsePlan(plan.SerializeAsString()).status(), absl::OkStatus());
}

// A small forest on ranks. Its last sum has products with unrelated weights.
TEST(Functions, ALargeBatchOfTreesTakesColumnsWithTheSelectedKeys) {
  const Circuit circuit = ParseChain(R"({"length": 3, "min": 0, "max": 6, "resolution": 1})", R"([
      {"op": "affine", "weights": [[1, 0, 0], [1, 0, 0], [0, 1, 0], [0, 1, 0], [0, 0, 1]]},
      {"op": "greater", "constant": [1, 4, 2, 3, 0]}, {"op": "rotate", "steps": 2},
      {"op": "multiply", "inputs": ["n1", "n2"]},
      {"op": "affine", "weights": [[0.31, -0.17, 0.23, 0.41, -0.29]]}])",
                                     0.01);
  const VerifiedPlan result = VerifyCircuit(
      circuit, {},
      {.available_keys = SelectKeys({&circuit, 1}, {}).value(), .record_count = 10000});
  EXPECT_EQ(result.plan.inputs(0).blocks_size(), 3);
  EXPECT_LE(result.plan.parameters().ring_degree(), 16384);
}

void ExpectRandomCircuitVerifies(uint64_t seed,
                                 const std::optional<ckks::ParameterChoice>& choice = {}) {
  const absl::StatusOr<RandomCircuitOutcome> outcome = CheckRandomCircuit(seed, choice);
  ASSERT_TRUE(outcome.ok()) << "seed " << seed << ": " << outcome.status();
  EXPECT_EQ(outcome->refusal, "") << "seed " << seed;
}

// The expansions of these circuits need no key, and their direct lowerings need chain keys.
TEST(Functions, AreExpandedIfTheDirectLoweringLacksAKey) {
  for (const uint64_t seed : {1021259, 1029057, 1014519}) ExpectRandomCircuitVerifies(seed);
}

// The search for columns with the available keys exhausts its budget before the expansion.
TEST(Functions, CompileWithTheKeysOfTheirFreePlanAfterAnExhaustedSearch) {
  ExpectRandomCircuitVerifies(1005378, ckks::ParameterChoice());
}

}  // namespace
}  // namespace keylease::compiler::test
