// Series of high degree, evaluated in the slots that a small batch leaves idle.
#include "compiler/functions/series_lanes.h"

#include <fmt/format.h>

#include "bench/workload/converted_models.h"
#include "compiler/functions/expansion.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

// Up to six given series, on elements or on sums of two. The outputs are each series, and the
// product of the first and the last.
Circuit DrawCircuit(std::mt19937_64& random) {
  const size_t length = 1 + random() % 6;
  const bool has_sums = random() % 3 == 0;
  Json nodes = Json::array();
  std::vector<std::string> outputs;
  for (size_t index = 0, count = 1 + random() % 6; index < count; ++index) {
    Json entries = {{0, random() % length, 1}};
    if (has_sums && entries[0][1] != length - 1) entries.push_back({0, length - 1, 0.5});
    std::vector<double> coefficients(index == 0 ? 128 + random() % 140 : 20 + random() % 150);
    for (size_t degree = 0; degree < coefficients.size(); ++degree) {
      coefficients[degree] = std::normal_distribution()(random) / std::pow(degree + 1, 2);
    }
    const std::string argument = fmt::format("argument{}", index);
    nodes.push_back({{"name", argument},
                     {"op", "affine"},
                     {"inputs", {"x"}},
                     {"row_count", 1},
                     {"entries", entries}});
    nodes.push_back({{"name", outputs.emplace_back(fmt::format("series{}", index))},
                     {"op", "chebyshev"},
                     {"inputs", {argument}},
                     {"coefficients", coefficients},
                     {"min", random() % 4 == 0 ? 0 : 1},
                     {"max", 8}});
  }
  nodes.push_back(
      {{"name", "product"}, {"op", "multiply"}, {"inputs", {outputs.front(), outputs.back()}}});
  outputs.emplace_back("product");
  const Json input = {{"name", "x"}, {"length", length}, {"min", 2}, {"max", 5}};
  const Json document = {{"name", "series"},
                         {"max_error", 0.05},
                         {"inputs", {input}},
                         {"nodes", nodes},
                         {"outputs", outputs}};
  return ParseCircuit(document.dump()).value();
}

Circuit SpreadSeries(const Circuit& circuit) {
  WorkBudget budget(UINT64_MAX);
  return SpreadSeriesOverLanes(ExpandFunctions(circuit, budget).value()).value();
}

TEST(SeriesLanes, RandomCircuitsKeepTheirFunction) {
  std::mt19937_64 random(1);
  for (int count = 0; count < 60; ++count) {
    const Circuit circuit = DrawCircuit(random);
    const std::vector<Records> inputs = DrawInputs(circuit, 8, random);
    const std::vector<Records> expected = EvaluateCircuit(circuit, inputs).value();
    const std::vector<Records> actual = EvaluateCircuit(SpreadSeries(circuit), inputs).value();
    for (size_t index = 0; index < expected.size(); ++index) {
      ASSERT_THAT(actual[index], testing::Pointwise(testing::DoubleNear(1e-12), expected[index]))
          << count;
    }
  }
}

TEST(SeriesLanes, RandomCircuitsStayWithinTheirBounds) {
  const ckks::Parameters parameters = ckks::Parameters::FromName("model-2048").value();
  std::mt19937_64 random(2);
  int run_count = 0;
  for (int count = 0; count < 12; ++count) {
    const Circuit circuit = DrawCircuit(random);
    const auto plan = Compile(SpreadSeries(circuit), parameters, {.record_count = 1});
    if (!plan.ok()) continue;
    ++run_count;
    const RunReport report =
        LocalRunner(parameters).Run(circuit, *plan, DrawInputs(circuit, 8, random)).value();
    EXPECT_LE(report.bound_fraction, 1) << count;
  }
  EXPECT_GE(run_count, 8);
}

class PublishedScoreLanes : public testing::TestWithParam<std::string> {};

TEST_P(PublishedScoreLanes, SmallBatchesCostAThirdAndStillMerge) {
  Circuit circuit = ParseCircuit(bench::GetConvertedModel(GetParam()).json).value();
  circuit.has_chebyshev_inputs = false;
  const v1::Plan plan = Compile(circuit, {}, {.record_count = 30}).value();
  const v1::Plan dense = Compile(circuit, {}, {.record_count = 1024}).value();
  EXPECT_LT(3 * plan::GetCostMicroseconds(plan), plan::GetCostMicroseconds(dense));
  EXPECT_GE(dense.records_per_chunk(), 1024);

  std::mt19937_64 random(3);
  LocalRunner runner(ckks::Parameters::FromProto(plan.parameters()).value());
  EXPECT_LE(runner.Run(circuit, plan, DrawInputs(circuit, 64, random)).value().bound_fraction, 1);
  std::vector<std::vector<Records>> jobs(8);
  for (std::vector<Records>& job : jobs) job = DrawInputs(circuit, 7, random);
  const RunReport merged = runner.RunMerged(circuit, plan, jobs).value();
  EXPECT_EQ(merged.job_count, jobs.size());
  EXPECT_LE(merged.bound_fraction, 1);
}

INSTANTIATE_TEST_SUITE_P(, PublishedScoreLanes, testing::Values("news2", "ckd_epi"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace keylease::compiler::test
