// Plans under `auto`: the choice of ring, and each form that the catalog's pools allow.
#include "compiler/analysis/lane_fitting.h"
#include "plan/noise_budget.h"
#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/random_circuit.h"

namespace keylease::compiler::test {
namespace {

const ckks::ParameterChoice kAuto;

size_t CountRoles(const v1::Plan& plan, v1::KeyRole role) {
  const std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(plan);
  return std::count_if(keys.begin(), keys.end(),
                       [&](const auto& key) { return key.role() == role; });
}

Circuit MakeRiskScore(size_t feature_count, double max_logit) {
  return MakeChain(feature_count, -1, 1,
                   {MakeDenseNode(1, feature_count, max_logit), MakeNode("sigmoid")});
}

TEST(Auto, RiskScoreTakesPairsAndLanesInHalfTheRing) {
  const v1::Plan plan =
      VerifyCircuit(MakeRiskScore(60, 16), kAuto, {.record_count = 256, .merges_jobs = false}).plan;
  EXPECT_EQ(plan.parameters().ring_degree(), 16384);
  EXPECT_EQ(plan.records_per_chunk(), 256);
  EXPECT_TRUE(plan.inputs(0).has_paired_elements());
  EXPECT_EQ(plan.outputs(0).lane_weights_size(), 16);
  EXPECT_LE(CountRoles(plan, v1::KEY_ROLE_RELINEARIZATION), 5);
}

TEST(Auto, LanesNeedNoMatrixBeforeThem) {
  const Circuit circuit = MakeChain(3, -2, 3, {MakeNode("tanh")});
  EXPECT_GT(VerifyCircuit(circuit, kAuto, {.record_count = 1}).plan.outputs(0).lane_period(), 0);
}

// The random circuits seldom end with a function that qualifies.
TEST(Auto, LanesHoldForEveryFunctionAndShape) {
  std::mt19937_64 random(1);
  size_t lane_count = 0;
  for (size_t index = 0; index < 18; ++index) {
    const char* function = std::array{"sigmoid", "tanh", "exp"}[index % 3];
    const size_t length = 2 + random() % 100;
    Json matrix = MakeDenseNode(1 + random() % 3, length, index % 3 == 0 ? 3.0 + index : 2.5);
    matrix["bias"] = index % 5 - 2.0;
    const Circuit circuit = MakeChain(length, -1, 0.5, {matrix, MakeNode(function)});
    SCOPED_TRACE(index);
    const ckks::ParameterChoice choice = index % 2 == 0 ? kAuto : GetParameters("model-2048");
    lane_count +=
        VerifyCircuit(circuit, choice, {.record_count = 1}).plan.outputs(0).lane_period() > 0;
  }
  EXPECT_GE(lane_count, 9);
}

TEST(Auto, PolynomialsWithoutLanesGetFittedChainsToo) {
  const Circuit circuit = MakeChain(
      60, -1, 1, {MakeDenseNode(1, 60, 16), MakeNode("sigmoid"), {{"op", "add"}, {"constant", 1}}});
  const v1::Plan plan = VerifyCircuit(circuit, kAuto).plan;
  EXPECT_EQ(plan.parameters().ring_degree(), 16384);
  EXPECT_LE(plan.inputs(0).limb_count(), 7);
}

TEST(Auto, ALogitThatIsAlsoAnOutputKeepsItsOwnBound) {
  VerifyCircuit(MakeChain(32, -1, 1, {MakeDenseNode(1, 32, 6), MakeNode("sigmoid")},
                          {{"outputs", {"n0", "n1"}}}),
                kAuto, {.record_count = 1});
}

TEST(Auto, ALayerWithACubicTakesTwoLimbs) {
  const Circuit circuit = GenerateBenchmarkCircuits(1).back();
  const v1::Plan plan =
      VerifyCircuit(circuit, kAuto, {.record_count = 64, .merges_jobs = false}).plan;
  EXPECT_EQ(plan.inputs(0).limb_count(), 11);
  EXPECT_GT(CountRoles(plan, v1::KEY_ROLE_CUBIC_RELINEARIZATION), 0);
  EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
}

TEST(Auto, CubicsWithEveryTermHold) {
  VerifyCircuit(MakeChain(5, 2, 3, {MakePolynomial({1, -2, 0.5, 0.7})}), kAuto);
  VerifyCircuit(MakeChain(5, -3, 2, {MakePolynomial({0.1, -0.2, 0.3, -0.4})}), kAuto);
}

TEST(Auto, TheRingGrowsWithTheDepthUntilTheCatalogEnds) {
  const auto compile = [](size_t depth) {
    return Compile(MakeChain(2, -1, 1, std::vector(depth, MakePolynomial({0, 0, 1}))), kAuto);
  };
  EXPECT_EQ(compile(0).value().parameters().ring_degree(), 4096);
  EXPECT_EQ(compile(3).value().parameters().ring_degree(), 8192);
  EXPECT_EQ(compile(22).value().parameters().ring_degree(), 65536);
  ExpectError(compile(40).status(), ErrorCode::kInvalidCircuit, {"too deep", "largest ring"});
}

TEST(Auto, SelectedKeysServeEveryBatchSize) {
  std::vector<Circuit> circuits = GenerateBenchmarkCircuits(2);
  circuits.back() = MakeChain(3, 0, 1, {MakeNode("sum_records")}, {{"max_records", 64}});
  circuits.push_back(MakeRiskScore(2, 4));
  const std::vector<v1::KeySlice> keys = SelectKeys(circuits, kAuto).value();
  for (const Circuit& circuit : circuits) {
    for (const uint64_t record_count : {0, 1, 300, 100000}) {
      const auto plan =
          Compile(circuit, kAuto, {.available_keys = keys, .record_count = record_count});
      EXPECT_TRUE(plan.ok()) << plan.status();
    }
  }
  EXPECT_THAT(SelectKeys(circuits, kAuto, keys).value(), testing::IsEmpty());
}

TEST(Auto, ARetrainedModelRunsOnTheKeysOfTheOldOne) {
  const std::vector<Circuit> circuits = {MakeRiskScore(40, 15)};
  const std::vector<v1::KeySlice> keys = SelectKeys(circuits, kAuto).value();
  for (const double max_logit : {9.0, 12.0, 14.0, 15.5}) {
    SCOPED_TRACE(max_logit);
    VerifyCircuit(MakeRiskScore(41, max_logit), kAuto, {.available_keys = keys, .record_count = 1});
  }
  ExpectError(Compile(MakeRiskScore(40, 100), kAuto, {.available_keys = keys}).status(),
              ErrorCode::kMissingKey, {"keys extend"});
}

TEST(Auto, RandomCircuitsStayWithinTheirBoundsAndRequirements) {
  size_t verified_count = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    const absl::StatusOr<RandomCircuitOutcome> outcome = CheckRandomCircuit(seed, kAuto);
    ASSERT_TRUE(outcome.ok()) << "seed " << seed << ": " << outcome.status();
    verified_count += outcome->refusal.empty();
  }
  EXPECT_GT(verified_count, 15);
}

TEST(FitLanes, CertifiesItsErrorOnTheWholeInterval) {
  const ChebyshevSeries series = {0.3, 0.6, 0.1, -0.2, 0.05, 0.08, -0.02, -0.03, 0.01, 0.01};
  WorkBudget budget(1'000'000'000);
  const LanePolynomial polynomial = FitLanes(series, 1e-4, budget).value();
  EXPECT_EQ(polynomial.lanes.size(), 8);
  for (int step = -1000; step <= 1000; ++step) {
    double sum = polynomial.bias;
    for (const Lane& lane : polynomial.lanes) {
      double value = kLaneSlope * step / 1000;
      for (const double addend : lane.addends) value = std::pow(value + addend, 2);
      sum += lane.weight * value;
    }
    ASSERT_NEAR(sum, EvaluateSeries(series, step / 1000.0), polynomial.error);
  }
}

}  // namespace
}  // namespace keylease::compiler::test
