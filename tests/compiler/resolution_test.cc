// What follows from the resolution of inputs: the cost of snapping, ties, and clamped rounding.
#include <fmt/format.h>

#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/expansion_check.h"

namespace keylease::compiler::test {
namespace {

Circuit MakeCircuit(const std::string& input, const std::string& nodes, double max_error = 0.001) {
  Json description = Json::parse(input);
  description["name"] = "x";
  return MakeChain(1, 0, 0, Json::parse(nodes).get<std::vector<Json>>(),
                   {{"inputs", Json::array({description})}, {"max_error", max_error}});
}

TEST(Resolution, TheErrorBoundCoversTheSnappingOfInputs) {
  const Circuit circuit =
      MakeCircuit(R"({"length": 1, "min": 999999, "max": 1000000, "resolution": 1})",
                  R"([{"op": "multiply", "constant": 3}])", 0.1);
  // In coefficients and in slots.
  for (const std::string_view name : {"auto", "medium"}) {
    const v1::Plan plan = Compile(circuit, ckks::ParameterChoice::FromName(name).value()).value();
    double bound = 0;
    for (const v1::ErrorContribution& contribution : plan.outputs(0).error_contributions()) {
      if (contribution.source() == "floating point") bound = contribution.bound();
    }
    EXPECT_GE(bound, 3 * 1e-13 * 1000000) << name;
  }
}

// Compares x[0] + `offset` with x[1].
Circuit MakeComparison(const std::string& operation, double minimum, double maximum,
                       double offset) {
  return MakeCircuit(
      fmt::format(R"({{"length": 2, "min": {}, "max": {}, "resolution": 1}})", minimum, maximum),
      fmt::format(R"([{{"op": "affine", "weights": [[1, 0]], "bias": {}}},
                     {{"op": "affine", "inputs": ["x"], "weights": [[0, 1]]}},
                     {{"op": "{}", "inputs": ["n0", "n1"]}}])",
                  offset, operation));
}

TEST(Resolution, AnOffsetSeparatesTwoValuesOfAnyMagnitude) {
  std::mt19937_64 random(1);
  for (const auto& [operation, offset] :
       {std::pair("greater", 1e-4), {"greater_equal", -1e-4}, {"greater", 0}, {"greater", 0.25}}) {
    for (const double minimum : {0.0, 1e9 - 3, -1e9}) {
      const Circuit circuit = MakeComparison(operation, minimum, minimum + 3, offset);
      EXPECT_EQ(EvaluateCircuit(circuit, {{minimum, minimum}}).value()[0][0], offset > 0);
      const absl::Status status = CheckExpansion(circuit, 200, random).status();
      EXPECT_TRUE(status.ok()) << operation << " " << offset << " " << minimum << ": " << status;
    }
  }
}

TEST(Resolution, ADifferenceThatIsATieOnlyForLargeOperandsIsRefused) {
  std::mt19937_64 random(1);
  ExpectError(CheckExpansion(MakeComparison("greater", 0, 1000, 1e-14), 200, random).status(),
              ErrorCode::kInvalidCircuit, {"may differ by only 1e-14"});
  EXPECT_TRUE(CheckExpansion(MakeComparison("greater", 0, 1000, 1e-10), 200, random).ok());
}

// The sums of the logarithms are too many to list behind a kink.
Circuit MakeClampedLogarithms(const std::string& clamps) {
  return MakeCircuit(R"({"length": 3, "min": 1, "max": 13, "resolution": 0.1})",
                     R"([{"op": "log"}, {"op": "affine", "weights": [[3, 5, 7], [3, 5, 7]]}, )" +
                         clamps + R"(, {"op": "round", "resolution": 2}])");
}

TEST(Resolution, TheClientClampsARoundedOutputThatIsTooDeepOtherwise) {
  const Circuit circuit = MakeClampedLogarithms(
      R"({"op": "minimum", "constant": [20.7, 3]}, {"op": "maximum", "constant": 5.2})");
  const v1::Plan plan = Compile(circuit, {}).value();
  EXPECT_EQ(plan.format_version(), 4);
  EXPECT_THAT(plan.outputs(0).clamp_minimum(), testing::ElementsAre(6, 6));
  EXPECT_THAT(plan.outputs(0).clamp_maximum(), testing::ElementsAre(20, 6));
  v1::Plan truncated = plan;
  truncated.mutable_outputs(0)->mutable_clamp_maximum()->RemoveLast();
  EXPECT_TRUE(plan::ParsePlan(plan.SerializeAsString()).ok());
  EXPECT_FALSE(plan::ParsePlan(truncated.SerializeAsString()).ok());
}

TEST(Resolution, AClampAtAHalfwayLimitIsRefused) {
  for (const char* clamp :
       {R"({"op": "minimum", "constant": [20.7, 21]})", R"({"op": "maximum", "constant": 5})"}) {
    ExpectError(Compile(MakeClampedLogarithms(clamp), {}).status(), ErrorCode::kInvalidCircuit, {});
  }
}

TEST(Resolution, AClampThatFitsStaysEncrypted) {
  const Circuit circuit = MakeCircuit(R"({"length": 1, "min": 0, "max": 9, "resolution": 1})",
                                      R"([{"op": "minimum", "constant": 4}, {"op": "round"}])");
  const v1::Plan plan = VerifyCircuit(circuit).plan;
  EXPECT_EQ(plan.format_version(), 3);
  EXPECT_THAT(plan.outputs(0).clamp_maximum(), testing::IsEmpty());
}

}  // namespace
}  // namespace keylease::compiler::test
