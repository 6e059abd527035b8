// Series of single columns, evaluated from the Chebyshev digits that the client encodes.
#include "compiler/functions/series_digits.h"

#include <fmt/format.h>

#include "bench/workload/converted_models.h"
#include "compiler/functions/expansion.h"
#include "plan/noise_budget.h"
#include "plan/ports.h"
#include "plan/private_weights.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

Json MakeSeriesNode(const std::string& name, const std::string& argument, size_t size,
                    std::mt19937_64& random) {
  std::vector<double> coefficients(size);
  for (size_t degree = 0; degree < size; ++degree) {
    coefficients[degree] = std::normal_distribution()(random) / std::pow(degree + 1, 2);
  }
  return {{"name", name},         {"op", "chebyshev"},
          {"inputs", {argument}}, {"coefficients", coefficients},
          {"min", -12},           {"max", 14}};
}

// Up to four given series, of one or two multiples of a column or of a sum of two columns. The
// outputs are each series, and the first one times an element of a second input or a sum of
// columns.
Json DrawCircuit(size_t min_size, std::mt19937_64& random) {
  const size_t length = 2 + random() % 5;
  Json nodes = Json::array();
  std::vector<std::string> outputs;
  for (size_t index = 0, count = 1 + random() % 4; index < count; ++index) {
    const size_t row_count = index == 0 ? 1 : 1 + random() % 2;
    Json entries = Json::array();
    for (size_t row = 0; row < row_count; ++row) {
      entries.push_back({row, random() % (length - 1), random() % 2 == 0 ? 1.5 : -2.0});
    }
    if (index > 0 && random() % 4 == 0) entries.push_back({row_count - 1, length - 1, 0.1});
    const std::string argument = fmt::format("argument{}", index);
    nodes.push_back({{"name", argument},
                     {"op", "affine"},
                     {"inputs", {"x"}},
                     {"row_count", row_count},
                     {"entries", entries},
                     {"bias", std::vector<double>(row_count, 0.25)}});
    nodes.push_back(MakeSeriesNode(outputs.emplace_back(fmt::format("series{}", index)), argument,
                                   index == 0 ? min_size + random() % min_size : 3 + random() % 30,
                                   random));
  }
  const std::vector<Json> factors = {
      {{"op", "sum"}, {"inputs", {"x"}}},
      {{"op", "sum"}, {"inputs", {"y"}}},
      {{"op", "affine"}, {"inputs", {"x"}}, {"row_count", 1}, {"entries", {{0, length - 1, 1}}}}};
  nodes.push_back(factors[random() % factors.size()]);
  nodes.back()["name"] = "factor";
  nodes.push_back({{"name", outputs.emplace_back("product")},
                   {"op", "multiply"},
                   {"inputs", {"series0", "factor"}}});
  return {{"name", "series"},
          {"max_error", 0.01},
          {"input_encoding", "chebyshev"},
          {"inputs",
           {{{"name", "y"}, {"length", 1}, {"min", 0}, {"max", 1}},
            {{"name", "x"}, {"length", length}, {"min", -3}, {"max", 5}}}},
          {"nodes", nodes},
          {"outputs", outputs}};
}

Json MakeKinkCircuit(double weight = 1, double bias = -1.1) {
  const Json argument = {{"op", "affine"}, {"weights", {{weight}}}, {"bias", {bias}}};
  return Json::parse(MakeChainJson(1, -3, 5, {argument, {{"op", "abs"}}},
                                   {{"input_encoding", "chebyshev"}, {"max_error", 0.01}}));
}

Circuit Parse(const Json& document) { return ParseCircuit(document.dump()).value(); }

bool TakesDigits(const v1::Plan& plan) {
  return std::ranges::any_of(plan.inputs(), plan::HasPolynomials);
}

v1::Plan CompileAndParse(const Circuit& circuit,
                         const CompileOptions& options = {.record_count = 1}) {
  return plan::ParsePlan(Compile(circuit, {}, options).value().SerializeAsString()).value();
}

TEST(SeriesDigits, RandomCircuitsKeepTheirFunction) {
  std::mt19937_64 random(1);
  for (int count = 0; count < 60; ++count) {
    const Circuit circuit = Parse(DrawCircuit(9 << count % 5, random));
    WorkBudget budget(UINT64_MAX);
    const DigitCircuit digits =
        EncodeSeriesDigits(ExpandFunctions(circuit, budget).value(), budget).value();
    std::vector<Records> inputs = DrawInputs(circuit, 8, random);
    const std::vector<Records> expected = EvaluateCircuit(circuit, inputs).value();
    v1::PlanInput input;
    input.mutable_minimum()->Resize(circuit.nodes[1].length, 0);
    input.add_blocks()->mutable_polynomials()->Add(digits.elements.begin(), digits.elements.end());
    inputs[1] = plan::SelectBlockColumns(input, input.blocks(0), inputs[1]);
    const std::vector<Records> actual = EvaluateCircuit(digits.circuit, inputs).value();
    for (size_t index = 0; index < expected.size(); ++index) {
      ASSERT_THAT(actual[index], testing::Pointwise(testing::DoubleNear(1e-11), expected[index]))
          << count;
    }
  }
}

TEST(SeriesDigits, RandomCircuitsStayWithinTheirBounds) {
  std::mt19937_64 random(2);
  for (int count = 0; count < 6; ++count) {
    Json document = DrawCircuit(100, random);
    if (count % 3 == 0) document["encryption"] = "public_key";
    const Circuit circuit = Parse(document);
    const v1::Plan plan = CompileAndParse(circuit);
    EXPECT_TRUE(TakesDigits(plan)) << count;
    EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
    const RunReport report = LocalRunner(ckks::Parameters::FromProto(plan.parameters()).value())
                                 .Run(circuit, plan, DrawInputs(circuit, 40, random))
                                 .value();
    EXPECT_LE(report.bound_fraction, 1) << count;
  }
}

TEST(SeriesDigits, NeedTheFieldAndAutomaticParameters) {
  Json document = MakeKinkCircuit();
  const Circuit circuit = Parse(document);
  EXPECT_TRUE(TakesDigits(CompileAndParse(circuit)));
  const ckks::Parameters fixed = ckks::Parameters::FromName("full").value();
  EXPECT_FALSE(TakesDigits(Compile(circuit, fixed, {.record_count = 1}).value()));

  document.erase("input_encoding");
  const v1::Plan plain = CompileAndParse(Parse(document));
  EXPECT_FALSE(TakesDigits(plain));
  // The keys of the circuit without the field still serve it.
  EXPECT_FALSE(TakesDigits(CompileAndParse(
      circuit, {.available_keys = plan::GetRequiredKeys(plain), .record_count = 1})));

  document["input_encoding"] = "digits";
  ExpectError(ParseCircuit(document.dump()).status(), ErrorCode::kInvalidCircuit,
              {R"("plain" or "chebyshev")"});
}

// The domains of these series are centered on their kinks.
TEST(SeriesDigits, ShowTheClientOfAPrivateModelNoThresholdOrWeight) {
  std::vector<std::string> encodings;
  for (const auto& [weight, bias] : {std::pair(1.0, -1.1), std::pair(-0.9, 0.7)}) {
    Circuit circuit = Parse(MakeKinkCircuit(weight, bias));
    circuit.has_private_weights = true;
    const v1::Plan interface = plan::ExtractInterface(CompileAndParse(circuit));
    ASSERT_TRUE(TakesDigits(interface));
    encodings.emplace_back();
    for (const v1::InputPolynomial& polynomial : interface.inputs(0).blocks(0).polynomials()) {
      encodings.back() += polynomial.SerializeAsString();
    }
  }
  EXPECT_EQ(encodings[0], encodings[1]);
}

TEST(SeriesDigits, RefusesAPlanWhosePolynomialReadsNoColumn) {
  v1::Plan plan = CompileAndParse(Parse(MakeKinkCircuit()));
  ASSERT_TRUE(TakesDigits(plan));
  plan.mutable_inputs(0)->mutable_blocks(0)->mutable_polynomials(0)->set_column_index(1);
  ExpectError(plan::ParsePlan(plan.SerializeAsString()).status(), ErrorCode::kInvalidArgument);
}

class PublishedScoreDigits : public testing::TestWithParam<std::pair<std::string, double>> {};

TEST_P(PublishedScoreDigits, SmallBatchesCostLessAndStillMerge) {
  const auto& [name, min_gain] = GetParam();
  Circuit circuit = ParseCircuit(bench::GetConvertedModel(name).json).value();
  const v1::Plan plan = CompileAndParse(circuit);
  circuit.has_chebyshev_inputs = false;
  EXPECT_LT(min_gain * plan::GetCostMicroseconds(plan),
            plan::GetCostMicroseconds(CompileAndParse(circuit)));

  std::mt19937_64 random(3);
  LocalRunner runner(ckks::Parameters::FromProto(plan.parameters()).value());
  EXPECT_LE(runner.Run(circuit, plan, DrawInputs(circuit, 200, random)).value().bound_fraction, 1);
  std::vector<std::vector<Records>> jobs(4);
  for (std::vector<Records>& job : jobs) job = DrawInputs(circuit, 1, random);
  const RunReport merged = runner.RunMerged(circuit, plan, jobs).value();
  EXPECT_EQ(merged.job_count, jobs.size());
  EXPECT_LE(merged.bound_fraction, 1);
}

INSTANTIATE_TEST_SUITE_P(, PublishedScoreDigits,
                         testing::Values(std::pair("news2", 5), std::pair("ckd_epi", 5),
                                         std::pair("framingham", 1.2)),
                         [](const auto& info) { return info.param.first; });

}  // namespace
}  // namespace keylease::compiler::test
