// ReLU networks with bootstraps. They run under encryption at a small ring degree.

#include "compiler/networks/relu_network.h"

#include <regex>

#include "ckks/bootstrap/bootstrap_settings.h"
#include "ckks/ring/catalog.h"
#include "compiler/frontend/reference.h"
#include "compiler/networks/level_selection.h"
#include "compiler/networks/relu_error.h"
#include "plan/noise_budget.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

constexpr uint64_t kUnlimitedWork = UINT64_MAX;

// A record has at most 16 positions in it.
ckks::Parameters GetSmallRing() { return ckks::MakeBootstrapRing(1024).value(); }

// With about the weights of a trained layer.
Json MakeLayer(size_t row_count, size_t column_count, std::mt19937_64& random) {
  std::normal_distribution<double> normal(0, std::sqrt(2.0 / column_count));
  std::vector<std::vector<double>> rows(row_count, std::vector<double>(column_count));
  std::vector<double> bias;
  for (std::vector<double>& row : rows) {
    for (double& weight : row) weight = normal(random);
    bias.push_back(normal(random));
  }
  return {{"op", "affine"}, {"weights", rows}, {"bias", bias}};
}

// `widths` starts with the input's and ends with the output's.
Circuit MakePerceptron(const std::vector<size_t>& widths, const Json& overrides,
                       uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::vector<Json> nodes;
  for (size_t index = 1; index < widths.size(); ++index) {
    if (index > 1) nodes.push_back(MakeNode("relu"));
    nodes.push_back(MakeLayer(widths[index], widths[index - 1], random));
  }
  return MakeChain(widths[0], -3, 5, nodes, overrides);
}

// Each block adds a layer of the ReLUs of a layer to its operand.
Circuit MakeResidualNetwork(size_t block_count, double max_error) {
  std::mt19937_64 random(1);
  std::vector<Json> nodes = {MakeLayer(8, 5, random)};
  for (size_t block = 0; block < block_count; ++block) {
    const size_t first = nodes.size() - 1;
    nodes.insert(nodes.end(),
                 {MakeLayer(12, 8, random), MakeNode("relu"), MakeLayer(8, 12, random),
                  MakeNode("add", {fmt::format("n{}", first), fmt::format("n{}", first + 3)})});
  }
  nodes.push_back(MakeLayer(2, 8, random));
  return MakeChain(5, -1, 2, nodes, {{"max_error", max_error}});
}

TEST(ReluNetwork, PerceptronsStayWithinTheirBounds) {
  // They have single ciphertexts, a pair, a pair and a single one, and several outputs.
  const std::pair<std::vector<size_t>, double> cases[] = {{{3, 8, 5, 1}, 0.001},
                                                          {{7, 32, 24, 16, 3}, 0.01},
                                                          {{16, 40, 9, 16}, 0.1},
                                                          {{1, 6, 6, 6, 6, 6, 1}, 0.001}};
  for (const auto& [widths, max_error] : cases) {
    const VerifiedPlan verified =
        VerifyCircuit(MakePerceptron(widths, {{"max_error", max_error}}), GetSmallRing());
    EXPECT_GE(plan::CountBootstraps(verified.plan), widths.size() - 3);
    EXPECT_GE(plan::GetSafeOutputCount(verified.plan), plan::kMinSafeOutputCount);
    EXPECT_EQ(plan::GetRecordCapacity(verified.plan) - verified.plan.records_per_chunk(), 16);
    EXPECT_EQ(plan::ParsePlan(verified.plan.SerializeAsString()).status(), absl::OkStatus());
  }
}

TEST(ReluNetwork, ResidualConnectionsStayWithinTheirBounds) {
  EXPECT_GE(plan::CountBootstraps(VerifyCircuit(MakeResidualNetwork(3, 0.01), GetSmallRing()).plan),
            3);
}

TEST(ReluNetwork, TakesNarrowInputsAndUnitsWithoutAKink) {
  const Json layer = {{"op", "affine"},
                      {"weights", {{1, -1}, {0.5, 0}, {0, -0.5}, {0, 0}}},
                      {"bias", {0, -990, 990, 2}}};
  const Json output = {{"op", "affine"}, {"weights", {{1, -1, 5, 1}}}};
  VerifyCircuit(MakeChain(2, 1995, 2003, {layer, MakeNode("relu"), output}, {{"max_error", 1e-4}}),
                GetSmallRing());
}

// One ReLU has no slack from ranges or gains, so its error comes close to the certificate.
TEST(ReluNetwork, TheBoundOfOneReluIsTight) {
  const ckks::Parameters ring = GetSmallRing();
  LocalRunner runner(ring);
  for (const double max_error : {1e-3, 1e-5, 1e-6}) {
    const Circuit circuit = MakeChain(4, -1, 1, {MakeNode("relu")}, {{"max_error", max_error}});
    const v1::Plan plan = Compile(circuit, ring).value();
    Records arguments;
    const size_t count = 4 * plan.records_per_chunk();
    for (size_t index = 0; index < count; ++index) {
      arguments.push_back((index % 2 == 0 ? 1 : -1) * std::exp2(-28.0 * index / count));
    }
    const RunReport report = runner.Run(circuit, plan, {arguments}).value();
    EXPECT_LE(report.bound_fraction, 1);
    const auto& parts = plan.outputs(0).error_contributions();
    EXPECT_GE(
        report.unrounded_error,
        0.8 * std::ranges::find(parts, "approximation", &v1::ErrorContribution::source)->bound());
  }
}

TEST(ReluNetwork, TheDeviationBoundsThatBetweenEncryptions) {
  const ckks::Parameters ring = GetSmallRing();
  const Circuit circuit = MakePerceptron({2, 4, 4, 1}, {{"max_error", 1e-4}});
  const v1::Plan plan = Compile(circuit, ring).value();
  std::mt19937_64 random(1);
  const std::vector<Records> inputs = DrawInputs(circuit, plan.records_per_chunk(), random);
  LocalRunner runner(ring);
  const std::vector<double> first = runner.Run(circuit, plan, inputs)->signed_errors;
  const std::vector<double> second = runner.Run(circuit, plan, inputs)->signed_errors;
  double variance = 0;
  for (size_t index = 0; index < first.size(); ++index) {
    variance += std::pow(first[index] - second[index], 2) / 2 / first.size();
  }
  EXPECT_GT(variance, 0);
  // The result's compaction adds the most, and its deviation is exact.
  EXPECT_LE(std::sqrt(variance), 1.5 * plan.outputs(0).decryption_noise_stddev());
}

// The step without noise, as in the design.
double EvaluateStep(const ReluDesign& design, double argument) {
  for (const StepSegment& segment : design.segments) {
    if (!segment.bootstraps.empty()) argument = segment.bootstraps[0].ComputeResult(argument);
    for (const StepStage& stage : segment.stages) argument = EvaluateSeries(stage.series, argument);
  }
  return 0.5 + argument;
}

TEST(ReluNetwork, CertificatesEncloseTheirPolynomials) {
  const ckks::Parameters& pool = ckks::GetBootstrapPool();
  const NetworkKeyShapes keys(pool);
  WorkBudget budget(kUnlimitedWork);
  ReluDesigner designer(pool, budget);
  for (const ReluLevels& levels : std::vector<ReluLevels>{{{16}, 3},
                                                          {{4, 16}, 3},
                                                          {{22, 16}, 13},
                                                          {{5, 9, 14}, 5},
                                                          {{11, 16, 16}, 11},
                                                          {{10, 16, 6, 15}, 10}}) {
    const ReluDesign design = designer.Design(levels).value();
    const ReluError error = BoundReluError(keys, design, budget).value();
    EXPECT_NEAR(-std::log2(error.approximation_bound), EstimateReluBits(levels), 0.6);
    EXPECT_TRUE((Interval{-0.25, 1.25}.Contains(error.slopes))) << error.slopes.maximum;
    Interval offsets;
    for (int index = 0; index <= 20000; ++index) {
      for (const double magnitude : {index / 20000.0, std::exp2(-index / 600.0)}) {
        for (const double argument :
             {kMaxReluArgument * magnitude, -kMaxReluArgument * magnitude}) {
          offsets = offsets.Join(Interval::FromPoint(argument * EvaluateStep(design, argument) -
                                                     std::max(argument, 0.0)));
        }
      }
    }
    EXPECT_TRUE(error.offsets.Contains(offsets));
    EXPECT_GE(offsets.GetRadius(), 0.85 * error.approximation_bound);
  }
}

TEST(ReluNetwork, ACertificateFollowsAWrongPolynomial) {
  const ckks::Parameters ring = GetSmallRing();
  const NetworkKeyShapes keys(ring);
  WorkBudget budget(kUnlimitedWork);
  const ReluDesign design = ReluDesigner(ring, budget).Design({{8, 16}, 3}).value();
  ReluDesign changed = design;
  changed.segments.back().stages.back().program.nodes.back().constant += 1e-3;
  EXPECT_GE(BoundReluError(keys, changed, budget).value().offsets.GetRadius(), 0.9e-3);
  changed = design;
  changed.segments.front().stages.front().series[1] += 0.1;
  EXPECT_FALSE(BoundReluError(keys, changed, budget));
}

// The units' values, with `errors` added to the ReLUs' results, and then the outputs.
std::vector<double> EvaluateUnits(const ReluNetwork& network, std::span<const double> record,
                                  std::span<const double> errors, double& max_argument) {
  std::vector<double> units;
  for (const double element : record)
    units.push_back(element * network.packing_factors[units.size()]);
  for (const NetworkLayer& layer : network.layers) {
    for (const UnitRow& row : layer.rows) {
      const double argument =
          std::inner_product(row.weights.begin(), row.weights.end(), units.begin(), row.bias);
      max_argument = std::max(max_argument, std::abs(argument));
      const bool is_output = &layer == &network.layers.back();
      units.push_back(is_output ? argument : std::max(argument, 0.0) + errors[units.size()]);
    }
  }
  return units;
}

TEST(ReluNetwork, RangesAndGainsHoldForRandomRecords) {
  constexpr double kUnitError = 1e-3;
  for (const Circuit& circuit :
       {MakePerceptron({2, 3, 3, 3, 2}, {{"max_error", 1}}),
        MakePerceptron({6, 20, 20, 20, 2}, {{"max_error", 1}}), MakeResidualNetwork(3, 1)}) {
    WorkBudget budget(kUnlimitedWork);
    const ReluNetwork network = ExtractReluNetwork(circuit, budget).value();
    const std::vector<Interval> slopes(network.GetHiddenLayerCount(), {0, 1});
    const std::vector<double> gains = BoundUnitGains(network, 1, slopes, budget);
    std::mt19937_64 random(1);
    double max_argument = 0;
    double max_share = 0;
    for (int count = 0; count < 300; ++count) {
      const std::vector<Records> record = DrawInputs(circuit, 1, random);
      std::vector<double> errors(gains.size());
      const double output = EvaluateUnits(network, record[0], errors, max_argument).back();
      EXPECT_NEAR(network.output_factor * output, EvaluateCircuit(circuit, record).value()[0][1],
                  1e-9);
      for (size_t unit = network.GetInputLength(); unit < gains.size(); ++unit) {
        errors[unit] = kUnitError;
        double ignored = 0;
        const double change = EvaluateUnits(network, record[0], errors, ignored).back() - output;
        max_share = std::max(max_share, std::abs(change) / kUnitError / (gains[unit] + 1e-9));
        errors[unit] = 0;
      }
    }
    EXPECT_LE(max_argument, kMaxUnitMagnitude);
    EXPECT_GE(max_argument, 0.7);
    EXPECT_NEAR(max_share, 1, 1e-3);
  }
}

// Intervals would give the first unit a gain of 2.
TEST(ReluNetwork, GainsKeepTheCancellationInSums) {
  const ReluNetwork network{
      {1}, {{0, 1, {{{1}}}}, {0, 2, {{{0, 1}}, {{0, 1}}}}, {0, 4, {{{0, 0, 1, -1}}}}}};
  WorkBudget budget(kUnlimitedWork);
  EXPECT_NEAR(BoundUnitGains(network, 0, std::vector<Interval>(2, {0, 1}), budget)[1], 1, 1e-9);
}

TEST(ReluNetwork, AutoBootstrapsFourLayersInPairs) {
  const Circuit circuit = MakePerceptron({30, 64, 64, 64, 64, 1}, {{"max_error", 0.04}});
  const std::vector<v1::KeySlice> keys = SelectKeys({&circuit, 1}, {}).value();
  const v1::Plan small = Compile(circuit, {}, {.available_keys = keys, .record_count = 1}).value();
  const v1::Plan large =
      Compile(circuit, {}, {.available_keys = keys, .record_count = 8192}).value();
  EXPECT_EQ(ckks::Parameters::FromProto(large.parameters()).value(), ckks::GetBootstrapPool());
  EXPECT_EQ(small.records_per_chunk(), 496);
  EXPECT_EQ(large.records_per_chunk(), 1008);
  EXPECT_LE(plan::CountBootstraps(large), 8);
  ExpectError(Compile(circuit, {}, {.available_keys = std::vector<v1::KeySlice>()}).status(),
              ErrorCode::kMissingKey);
}

TEST(ReluNetwork, ARefusalNamesAMaxErrorThatFits) {
  const std::vector<size_t> widths = {8, 32, 32, 32, 32, 1};
  const absl::Status status = Compile(MakePerceptron(widths, {{"max_error", 1e-7}}), {}).status();
  ExpectError(status, ErrorCode::kInvalidCircuit, {"4 ReLU layers", "regularization"});
  const std::string message(status.message());
  std::smatch match;
  ASSERT_TRUE(std::regex_search(message, match, std::regex("max_error ([^ ]+) would fit")));
  const double max_error = std::stod(match[1]);
  EXPECT_EQ(Compile(MakePerceptron(widths, {{"max_error", max_error}}), {}).status(),
            absl::OkStatus());
  EXPECT_FALSE(Compile(MakePerceptron(widths, {{"max_error", max_error / 5}}), {}).ok());
}

TEST(ReluNetwork, PrivateWeightsHaveKnownAnswersThatDoNotDependOnThem) {
  std::vector<v1::Plan> plans;
  for (const uint64_t seed : {1, 2}) {
    plans.push_back(VerifyCircuit(MakePerceptron({3, 8, 8, 1}, {{"max_error", 1e-3}}, seed),
                                  GetSmallRing(), {.has_private_weights = true})
                        .plan);
    EXPECT_TRUE(plans.back().has_private_weights());
    EXPECT_GE(plan::CountBootstraps(plans.back()), 1);
  }
  EXPECT_THAT(plans[0].inputs(0).known_answer(),
              testing::ElementsAreArray(plans[1].inputs(0).known_answer()));
}

}  // namespace
}  // namespace keylease::compiler::test
