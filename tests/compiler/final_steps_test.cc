// The division of a circuit between the workers and the client.
#include "compiler/functions/final_steps.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "compiler/frontend/reference.h"
#include "compiler/functions/link_steps.h"
#include "compiler/functions/output_finisher.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

constexpr double kMaxError = 0.001;
constexpr double kMaxInput = 8;

// `steps` are the fields of nodes that each read the one before.
Circuit MakeChain(const std::vector<std::string>& steps, std::string_view link) {
  std::vector<std::string> nodes;
  nodes.reserve(steps.size());
  for (const std::string& step : steps) {
    nodes.push_back(fmt::format(R"({{"name": "n{}", "inputs": ["n{}"], {}}})", nodes.size() + 1,
                                nodes.size(), step));
  }
  return ParseCircuit(fmt::format(R"({{"name": "c", "link": "{0}", "max_error": {1},
      "inputs": [{{"name": "n0", "length": 1, "min": -{2}, "max": {2}}}],
      "nodes": [{3}], "outputs": ["n{4}"]}})",
                                  link, kMaxError, kMaxInput, fmt::join(nodes, ","), nodes.size()))
      .value();
}

TEST(FinalStepsTest, ALinkDoesNotEnlargeAnError) {
  const std::vector<std::vector<std::string>> chains = {
      {R"("op": "sigmoid")"},
      {R"("op": "tanh")", R"("op": "multiply", "constant": -30)"},
      {R"("op": "exp")", R"("op": "subtract", "constant": 1)"},
      {R"("op": "exp")", R"("op": "divide", "constant": -9)", R"("op": "exp")"},
      {R"("op": "sigmoid")",
       R"("op": "interpolate", "knots": [0.1, 0.5, 0.501], "values": [1, 0, 2])"}};
  std::mt19937_64 random(1);
  for (const std::vector<std::string>& steps : chains) {
    SCOPED_TRACE(steps.back());
    const Circuit circuit = MakeChain(steps, "client");
    const Circuit on_workers = FinalSteps({}).RemoveFrom(circuit);
    const v1::Plan plan = Compile(circuit, ckks::ParameterChoice()).value();
    ASSERT_TRUE(plan.outputs(0).has_link());
    Records inputs = {-kMaxInput, 0, 0.002, kMaxInput};
    while (inputs.size() < 1000) {
      inputs.push_back(std::uniform_real_distribution(-kMaxInput, kMaxInput)(random));
    }
    const Records expected = EvaluateCircuit(circuit, {inputs}).value()[0];
    const Records columns = EvaluateCircuit(on_workers, {inputs}).value()[0];
    const double column_error = kMaxError - on_workers.source_error;
    for (size_t index = 0; index < inputs.size(); ++index) {
      for (const double error : {-column_error, column_error}) {
        ASSERT_NEAR(ApplyLinkSteps(plan.outputs(0).link(), columns[index] + error), expected[index],
                    kMaxError * (1 + 1e-6));
      }
    }
  }
}

TEST(FinalStepsTest, AWeightedMedianErrsByNoMoreThanItsValues) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> noise(-0.01, 0.01);
  for (int count = 0; count < 2000; ++count) {
    // The values and the sums of the weights often tie.
    std::vector<double> values(1 + count % 8);
    std::vector<double> weights;
    std::vector<double> noisy_values;
    for (double& value : values) {
      value = random() % 4;
      weights.push_back(0.1 * (1 + random() % 3));
      noisy_values.push_back(value + noise(random));
    }
    EXPECT_NEAR(noisy_values[FindWeightedMedian(noisy_values, weights)],
                values[FindWeightedMedian(values, weights)], 0.01);
  }
  EXPECT_EQ(FindWeightedMedian(std::vector{5.0, 1.0, 3.0}, std::vector{3.0, 1.0, 1.0}), 0);
  EXPECT_EQ(FindWeightedMedian(std::vector{5.0, 1.0, 3.0}, std::vector{2.0, 1.0, 1.0}), 2);
}

TEST(FinalStepsTest, DecimalWeightsThatSumToHalfReachIt) {
  for (int first = 1; first < 10; ++first) {
    for (int second = 1; second < 10; ++second) {
      const std::vector<double> weights = {first / 10.0, second / 10.0, (first + second) / 10.0};
      EXPECT_EQ(FindWeightedMedian(std::vector{1.0, 2.0, 3.0}, weights), 1) << first << second;
      EXPECT_EQ(FindWeightedMedian(std::vector{3.0, 2.0, 1.0}, weights), 2) << first << second;
    }
  }
}

TEST(FinalStepsTest, ASigmoidHasItsRangeWithoutAnAnalysis) {
  const Circuit circuit = MakeChain({R"("op": "sigmoid")"}, "server");
  v1::Plan plan = Compile(circuit, ckks::ParameterChoice()).value();
  EXPECT_NEAR(plan.outputs(0).clamp_minimum(0), 1 / (1 + std::exp(kMaxInput)), 1e-12);
  FinalSteps steps({.max_work_units = 0});
  steps.AddToPlan(steps.RemoveFrom(circuit), plan);
  EXPECT_THAT(plan.outputs(0).clamp_minimum(), testing::ElementsAre(0));
  EXPECT_THAT(plan.outputs(0).clamp_maximum(), testing::ElementsAre(1));
}

// The finished rows of the plan's known answers, which are what the workers compute.
std::vector<double> FinishKnownAnswers(const v1::Plan& plan) {
  const std::span<const double> answer = plan::GetKnownAnswer(plan.outputs(0), 0);
  std::vector<double> row(answer.begin(), answer.end());
  FinishRows(plan, row);
  return row;
}

TEST(FinalStepsTest, TheClientAppliesASoftmaxThatFollowsALinkFunction) {
  for (const char* function : {"tanh", "sigmoid", "exp", "softmax"}) {
    const Circuit circuit = ParseCircuit(fmt::format(R"({{"name": "c", "link": "client",
        "inputs": [{{"name": "x", "length": 2, "min": -1, "max": 1}}], "outputs": ["y"],
        "nodes": [{{"name": "z", "op": "{}", "inputs": ["x"]}},
                  {{"name": "y", "op": "softmax", "inputs": ["z"]}}]}})",
                                                     function))
                                .value();
    const v1::Plan plan = Compile(circuit, ckks::Parameters::FromName("model-512").value()).value();
    const std::span<const double> record = plan::GetKnownAnswer(plan.inputs(0), 0);
    EXPECT_THAT(
        FinishKnownAnswers(plan),
        testing::Pointwise(testing::DoubleNear(circuit.max_error),
                           EvaluateCircuit(circuit, {{record.begin(), record.end()}}).value()[0]))
        << function;
  }
}

TEST(FinalStepsTest, AClampedCountBesideADivisionClampsNoDivisor) {
  const Circuit circuit = ParseCircuit(R"({"name": "c", "max_error": 0.01, "max_records": 10000,
      "inputs": [{"name": "value", "length": 1, "min": 0, "max": 100},
                 {"name": "member", "length": 1, "min": 0, "max": 1, "resolution": 1}],
      "nodes": [{"name": "masked", "op": "multiply", "inputs": ["value", "member"]},
                {"name": "total", "op": "sum_records", "inputs": ["masked"]},
                {"name": "count", "op": "sum_records", "inputs": ["member"]},
                {"name": "divisor", "op": "maximum", "inputs": ["count"], "constant": 1},
                {"name": "mean", "op": "divide", "inputs": ["total", "divisor"]},
                {"name": "floor", "op": "maximum", "inputs": ["count"], "constant": 10},
                {"name": "reported", "op": "round", "inputs": ["floor"]}],
      "outputs": ["mean", "reported"]})")
                              .value();
  const v1::Plan plan = Compile(circuit, ckks::ParameterChoice()).value();
  ASSERT_EQ(plan.outputs_size(), 3);
  std::vector<double> row = {90, 3, 3};
  FinishRows(plan, row);
  EXPECT_THAT(row, testing::ElementsAre(30, 10));
}

TEST(FinalStepsTest, RoundingKeepsAResultWithinItsRange) {
  Circuit narrow = MakeChain({R"("op": "multiply", "constant": 0.001)"}, "server");
  narrow.output_ranges = {{1e-8, 4e-8}};
  const Circuit calibrated = MakeChain(
      {R"("op": "interpolate", "knots": [-1, 1], "values": [1e-8, 0.99999999])"}, "client");
  for (const auto& [circuit, range] :
       {std::pair(narrow, narrow.output_ranges[0]), {calibrated, {1e-8, 0.99999999}}}) {
    const v1::Plan plan = Compile(circuit, ckks::ParameterChoice()).value();
    std::vector<double> rows = {plan.outputs(0).minimum(0), 0, plan.outputs(0).maximum(0)};
    FinishRows(plan, rows);
    EXPECT_THAT(rows, testing::Each(
                          testing::AllOf(testing::Ge(range.minimum), testing::Le(range.maximum))));
  }
}

}  // namespace
}  // namespace keylease::compiler
