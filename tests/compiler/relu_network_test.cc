// ReLU networks with bootstraps. They run under encryption at a small ring degree.

#include <regex>

#include "ckks/ring/catalog.h"
#include "compiler/frontend/reference.h"
#include "compiler/networks/network_emission.h"
#include "compiler/networks/network_planner.h"
#include "compiler/networks/relu_error.h"
#include "plan/noise_budget.h"
#include "tests/compiler/network_fixture.h"

namespace keylease::compiler::test {
namespace {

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

TEST(ReluNetwork, PairedResultsTakeHalfTheDiagonalsAndNoOtherKey) {
  const ckks::Parameters ring = GetSmallRing();
  // A pair reads the input, and a pair and a single result read the first pair.
  const Circuit circuit = MakePerceptron({16, 32, 48, 2}, {{"max_error", 0.01}});
  WorkBudget budget(kUnlimitedWork);
  const NetworkAnalysis analysis =
      NetworkAnalysis::Create(ExtractNetwork(circuit, budget).value(), budget).value();
  const NetworkLayout layout = LayOutNetwork(analysis.network, 16, budget);
  DesignSearch search(circuit, analysis, ring, NetworkKeySet::kCompact, budget);
  double needed_max_error = INFINITY;
  const NetworkCandidate paired = search.FindCandidate(0.01, layout, needed_max_error).value();
  const auto& layers = paired.design.layers;
  ASSERT_TRUE(layers[0].pairs_results && layers[1].pairs_results);
  const CertifiedActivation* const activations[] = {layers[0].activation, layers[1].activation};
  const NetworkDesign unpaired = DesignNetwork(*paired.keys, analysis.network, layout, activations,
                                               /*allows_pairs=*/false, budget)
                                     .value();
  const auto describe = [&](const NetworkDesign& design) {
    const Program program = EmitNetwork(analysis.network, design, *paired.keys);
    std::vector<v1::KeySlice> keys;
    for (const auto& instruction : program.instructions) plan::MergeKeys(instruction.keys, keys);
    return std::pair(plan::GetKeyBytes(ring, keys),
                     std::ranges::count(program.constants, 16, &v1::PlanConstant::values_size));
  };
  EXPECT_EQ(describe(paired.design).first, describe(unpaired).first);
  EXPECT_EQ(describe(unpaired).second - describe(paired.design).second, 16 + 32);
  EXPECT_GT(paired.error.error.GetTotal(),
            VerifyNetwork(circuit, analysis, unpaired, *paired.keys, budget)->error.GetTotal());
  const v1::Plan plan = VerifyCircuit(circuit, ring).plan;
  EXPECT_TRUE(std::ranges::any_of(plan.constants(), &v1::PlanConstant::imaginary_values_size));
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
double EvaluateStep(const GateDesign& design, double argument) {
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
  ReluDesigner designer(keys, budget);
  for (const GateLevels& levels : std::vector<GateLevels>{{{16}, 3},
                                                          {{4, 16}, 3},
                                                          {{22, 16}, 13},
                                                          {{5, 9, 14}, 5},
                                                          {{11, 16, 16}, 11},
                                                          {{10, 16, 6, 15}, 10}}) {
    const GateDesign design = designer.Design(levels).value();
    const ActivationError error = BoundReluError(keys, design, budget).value();
    EXPECT_NEAR(-std::log2(error.approximation_bound), EstimateReluBits(levels), 0.6);
    EXPECT_TRUE((Interval{-0.25, 1.25}.Contains(error.slopes))) << error.slopes.maximum;
    Interval offsets;
    for (int index = 0; index <= 20000; ++index) {
      for (const double magnitude : {index / 20000.0, std::exp2(-index / 600.0)}) {
        for (const double argument :
             {kMaxGateArgument * magnitude, -kMaxGateArgument * magnitude}) {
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
  const GateDesign design = ReluDesigner(keys, budget).Design({{8, 16}, 3}).value();
  GateDesign changed = design;
  changed.segments.back().stages.back().program.nodes.back().constant += 1e-3;
  EXPECT_GE(BoundReluError(keys, changed, budget).value().offsets.GetRadius(), 0.9e-3);
  changed = design;
  changed.segments.front().stages.front().series[1] += 0.1;
  EXPECT_FALSE(BoundReluError(keys, changed, budget));
}

// The last output. Raises `max_argument` to the magnitude of each unit's argument.
double EvaluateNetwork(const NeuralNetwork& network, std::span<const double> record,
                       double& max_argument) {
  std::vector<double> units(record.size());
  std::ranges::transform(record, network.packing_factors, units.begin(), std::multiplies());
  double argument = 0;
  for (const NetworkLayer& layer : network.layers) {
    for (const UnitRow& row : layer.rows) {
      argument = row.bias;
      for (const auto [unit, weight] : row.weights) argument += weight * units[unit];
      max_argument = std::max(max_argument, std::abs(argument));
      units.push_back(std::max(argument, 0.0));
    }
  }
  return network.output_factor * argument;
}

// Has each kind of kink.
Circuit MakeKinks() {
  std::mt19937_64 random(1);
  return MakeChain(4, -1, 2,
                   {MakeLayer(4, 4, random),
                    {{"op", "maximum"}, {"constant", {0, 1, -1, 0.5}}},
                    MakeLayer(4, 4, random),
                    MakeNode("minimum", {"n2", "x"}),
                    MakeLayer(4, 4, random),
                    MakeNode("abs"),
                    MakeLayer(2, 4, random)},
                   {{"max_error", 0.01}});
}

std::vector<Circuit> ListSampleNetworks() {
  return {MakePerceptron({2, 3, 3, 3, 2}, {{"max_error", 1}}),
          MakePerceptron({6, 24, 24, 24, 24, 2}, {{"max_error", 1}}), MakeResidualNetwork(3, 1),
          MakeKinks()};
}

TEST(ReluNetwork, OtherKinksStayWithinTheirBounds) {
  EXPECT_GE(plan::CountBootstraps(VerifyCircuit(MakeKinks(), GetSmallRing()).plan), 2);
}

TEST(ReluNetwork, HasTheCircuitsFunctionAndRangesThatHold) {
  for (const Circuit& circuit : ListSampleNetworks()) {
    WorkBudget budget(kUnlimitedWork);
    const NeuralNetwork network = ExtractNetwork(circuit, budget).value();
    std::mt19937_64 random(1);
    double max_argument = 0;
    for (int count = 0; count < 1000; ++count) {
      const std::vector<Records> record = DrawInputs(circuit, 1, random);
      EXPECT_NEAR(EvaluateNetwork(network, record[0], max_argument),
                  EvaluateCircuit(circuit, record).value()[0][1], 1e-9);
    }
    EXPECT_LE(max_argument, kMaxUnitMagnitude);
    EXPECT_GE(max_argument, 0.7);
  }
}

// Of the gradient of the first output by one hidden layer, with a slope per unit.
LayerGain ComputeGain(const NeuralNetwork& network, size_t layer_index,
                      std::span<const double> slopes) {
  std::vector<double> gradient(network.layers.back().first_unit);
  const auto add_row = [&](double factor, const UnitRow& row) {
    for (const auto [unit, weight] : row.weights) gradient[unit] += factor * weight;
  };
  add_row(1, network.layers.back().rows[0]);
  for (size_t index = network.GetHiddenLayerCount(); --index > layer_index;) {
    const NetworkLayer& layer = network.layers[index];
    for (size_t row = 0; row < layer.GetWidth(); ++row) {
      const size_t unit = layer.first_unit + row;
      add_row(slopes[unit] * gradient[unit], layer.rows[row]);
    }
  }
  const NetworkLayer& layer = network.layers[layer_index];
  const std::span part = std::span(gradient).subspan(layer.first_unit, layer.GetWidth());
  return {SumMagnitudes(part),
          std::sqrt(std::inner_product(part.begin(), part.end(), part.begin(), 0.0))};
}

// Each norm is convex in each slope, so a search changes one slope at a time to its other limit.
TEST(ReluNetwork, GainsBoundTheWorstSlopesThatASearchFinds) {
  for (const Circuit& circuit : ListSampleNetworks()) {
    WorkBudget budget(kUnlimitedWork);
    const NeuralNetwork network = ExtractNetwork(circuit, budget).value();
    for (const Interval& limits : {Interval{0, 1}, Interval{-0.2, 1.2}}) {
      const std::vector<LayerGain> gains =
          BoundNetworkGains(network, std::vector(network.layers.size(), limits), budget)[0];
      for (size_t index = 0; index < gains.size(); ++index) {
        for (const auto norm : {&LayerGain::magnitude_sum, &LayerGain::euclidean_norm}) {
          std::vector<double> slopes(network.layers.back().first_unit, limits.maximum);
          double largest = ComputeGain(network, index, slopes).*norm;
          for (size_t step = 0; step < 6 * slopes.size(); ++step) {
            double& slope = slopes[step % slopes.size()];
            slope = 1 - slope;
            const double gain = ComputeGain(network, index, slopes).*norm;
            if (gain < largest) slope = 1 - slope;
            largest = std::max(largest, gain);
          }
          EXPECT_LE(largest, gains[index].*norm);
          // With the affine form alone, the first of four layers of 24 exceeds this.
          if (norm == &LayerGain::magnitude_sum) EXPECT_GE(3.5 * largest, gains[index].*norm);
        }
      }
    }
  }
}

// Beyond five layers, the units themselves are bootstrapped: here also those of earlier layers, and
// pairs of them.
TEST(ReluNetwork, DeepNetworksStayWithinTheirBounds) {
  VerifyCircuit(MakePerceptron({3, 20, 20, 20, 20, 20, 20, 20, 2}, {{"max_error", 0.5}}),
                GetSmallRing());
  VerifyCircuit(MakeResidualNetwork(7, 0.5), GetSmallRing());
}

// The cheapest first layer is steeper than the verifier admits.
TEST(ReluNetwork, TheSearchReplacesAReluWithoutACertificate) {
  const Circuit circuit = MakePerceptron({3, 8, 8, 8, 8, 8, 1}, {{"max_error", 2e-4}});
  EXPECT_EQ(Compile(circuit, ckks::GetBootstrapPool()).status(), absl::OkStatus());
}

TEST(ReluNetwork, TooManyLayersAreRefused) {
  const Circuit circuit = MakeChain(
      2, -1, 1, std::vector(kMaxHiddenLayerCount + 1, MakeNode("abs")), {{"max_error", 1e-9}});
  ExpectError(Compile(circuit, GetSmallRing()).status(), ErrorCode::kInvalidCircuit,
              {"17 layers", "at most 16"});
}

TEST(ReluNetwork, AnOutputMayReadAnInputThatIsFarFromZero) {
  const Json center = {{"op", "add"}, {"constant", -2000}};
  const VerifiedPlan verified = VerifyCircuit(MakeChain(2, 1995, 2003,
                                                        {center,
                                                         MakeNode("abs"),
                                                         {{"op", "add"}, {"constant", -1}},
                                                         MakeNode("abs"),
                                                         MakeNode("add", {"n0", "n3"})},
                                                        {{"max_error", 1e-3}}),
                                              GetSmallRing());
  EXPECT_EQ(verified.plan.extra_known_answer_count(), 15);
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
  // Equal bootstraps share their linear checks.
  std::set<uint32_t> raised_limb_counts;
  for (const v1::Stage& stage : large.stages()) {
    for (const v1::Instruction& instruction : stage.instructions()) {
      if (!instruction.has_raise_modulus()) continue;
      raised_limb_counts.insert(large.values(instruction.results(0)).limb_count());
    }
  }
  EXPECT_EQ(raised_limb_counts.size(), 1);
  // Seeded keys take half.
  EXPECT_LE(plan::GetKeyBytes(ckks::GetBootstrapPool(), keys), 2.4e9);
  ExpectError(Compile(circuit, {}, {.available_keys = std::vector<v1::KeySlice>()}).status(),
              ErrorCode::kMissingKey);
}

TEST(ReluNetwork, TheFullKeysAlsoServeANetworkThatPrefersTheCompactOnes) {
  const ckks::Parameters ring = GetSmallRing();
  const Circuit circuit = MakePerceptron({3, 8, 8, 8, 1}, {{"max_error", 1e-3}});
  const v1::Plan compact = VerifyCircuit(circuit, ring).plan;
  WorkBudget budget(kUnlimitedWork);
  const NetworkAnalysis analysis =
      NetworkAnalysis::Create(ExtractNetwork(circuit, budget).value(), budget).value();
  const size_t period = ring.GetSlotCount() / plan::GetRecordCapacity(compact);
  const NetworkLayout layout = LayOutNetwork(analysis.network, period, budget);
  DesignSearch search(circuit, analysis, ring, NetworkKeySet::kFull, budget);
  double needed_max_error = INFINITY;
  const NetworkCandidate full = search.FindCandidate(1e-3, layout, needed_max_error).value();
  std::vector<v1::KeySlice> keys;
  for (const auto& instruction :
       EmitNetwork(analysis.network, full.design, *full.keys).instructions) {
    plan::MergeKeys(instruction.keys, keys);
  }
  EXPECT_LT(plan::GetKeyBytes(ring, plan::GetRequiredKeys(compact)),
            0.8 * plan::GetKeyBytes(ring, keys));
  const v1::Plan served = VerifyCircuit(circuit, ring, {.available_keys = keys}).plan;
  EXPECT_EQ(plan::GetKeyBytes(ring, plan::GetRequiredKeys(served)), plan::GetKeyBytes(ring, keys));
}

TEST(ReluNetwork, TheNetworksOfATenantShareOneSetOfKeys) {
  const ckks::Parameters& pool = ckks::GetBootstrapPool();
  const std::vector<size_t> widths = {8, 32, 32, 32, 32, 1};
  const std::vector<Circuit> circuits = {
      MakePerceptron(widths, {{"max_error", 0.01}}),
      MakePerceptron({3, 8, 8, 8, 8, 8, 1}, {{"max_error", 2e-4}})};
  const auto count_bytes = [&](std::span<const Circuit> selected) {
    return plan::GetKeyBytes(pool, SelectKeys(selected, pool).value());
  };
  ASSERT_LT(count_bytes({&circuits[0], 1}), 2.4e9);
  ASSERT_GT(count_bytes({&circuits[1], 1}), 2.9e9);
  EXPECT_LT(count_bytes(circuits), 3.8e9);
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
