// Each way in which CKKS gives silent garbage, under encryption.
#include <numeric>

#include "plan/noise_budget.h"
#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/random_circuit.h"

namespace keylease::compiler::test {
namespace {

const Json kSigmoid = MakeNode("sigmoid");

Json MakeConstantNode(const std::string& operation, const Json& constant) {
  return {{"op", operation}, {"constant", constant}};
}

Json MakeRollingSum(size_t window) { return {{"op", "rolling_sum"}, {"window", window}}; }

TEST(Soundness, LargeValuesGetMoreLimbsInsteadOfOverflowing) {
  const VerifiedPlan square = VerifyCircuit(MakeChain(5, -2e4, 3e4, {MakePolynomial({1, 1, 1})}));
  EXPECT_GT(square.plan.outputs(0).limb_count(), 1);
  VerifyCircuit(MakeChain(200, 0, 1e6, {MakeRollingSum(48)}));
  VerifyCircuit(MakeChain(3, 0, 1e-9, {MakeConstantNode("multiply", 1e12), MakeNode("sum")}));
}

// Folding these constants underflows, or absorbs the small ones.
TEST(Soundness, FloatingPointErrorOfFoldingIsCharged) {
  std::vector<Json> absorbing(1000, MakeConstantNode("add", 7e-6));
  absorbing.insert(absorbing.begin(), MakeConstantNode("add", 1e11));
  absorbing.push_back(MakeConstantNode("subtract", 1e11));
  std::vector<std::vector<Json>> cases = {absorbing};
  for (const auto& [small, large] : {std::pair<Json, Json>(1e-30, 1e30),
                                     {Json::array({1e-30, 2e-30}), Json::array({1e30, 5e29})}}) {
    cases.emplace_back(11, MakeConstantNode("multiply", small));
    cases.back().insert(cases.back().end(), 11, MakeConstantNode("multiply", large));
  }
  for (const std::vector<Json>& nodes : cases) {
    ExpectError(Compile(MakeChain(2, 0, 1, nodes), GetParameters()).status(),
                ErrorCode::kInvalidCircuit);
  }
  VerifyCircuit(MakeChain(2, 0, 1, absorbing, {{"max_error", 0.1}}));
}

// The incomplete windows reach 1e6, while the only complete one stays small.
TEST(Soundness, PaddingLargerThanTheResultDoesNotOverflow) {
  const Json overrides = Json::parse(
      R"({"inputs": [{"name": "x", "length": 2, "min": [1e6, -1000001], "max": [1000001, -1e6]},
                     {"name": "y", "length": 3, "min": [1e6, -1000001, 0],
                      "max": [1000001, -1e6, 1]}]})");
  Json window = MakeRollingSum(3);
  window["inputs"] = {"y"};
  VerifyCircuit(MakeChain(1, 0, 0, {window}, overrides));
  VerifyCircuit(MakeChain(1, 0, 0, {window, kSigmoid}, overrides));
}

TEST(Soundness, PaddingAndUnusedRecordsStayInADomainThatExcludesZero) {
  VerifyCircuit(MakeChain(5, 200, 210, {MakeConstantNode("subtract", 204), kSigmoid}));
  VerifyCircuit(MakeChain(5, -900, -870, {kSigmoid}));
  VerifyCircuit(MakeChain(11, 5, 6, {MakeNode("exp"), MakeNode("sum")}));
  VerifyCircuit(
      MakeChain(13, 40, 41, {MakeRollingSum(4), MakeConstantNode("add", -161), kSigmoid}));
}

TEST(Soundness, EveryRecordIndexStaysInTheDomainAfterABatchSum) {
  const Json overrides = {{"max_records", 40}};
  const Json mean = MakeConstantNode("multiply", 0.025);
  VerifyCircuit(MakeChain(3, 5, 9, {MakeNode("sum_records"), mean, MakeNode("tanh")}, overrides));
  VerifyCircuit(MakeChain(50, -3, 1, {kSigmoid, MakeNode("sum_records")}, overrides));
}

TEST(Soundness, ConstantsAndRotationsMatchOperandsOfEveryLength) {
  for (const size_t length : {1, 2, 3, 7, 8, 30, 255, 256}) {
    std::vector<double> constants(length);
    std::iota(constants.begin(), constants.end(), -2);
    VerifyCircuit(MakeChain(length, -1, 1,
                            {MakeConstantNode("add", constants), MakeNode("multiply", {"n0", "x"}),
                             MakeRotation(2), MakeConstantNode("multiply", constants)}));
  }
}

TEST(Soundness, ValuesOfDifferentPeriodsCombine) {
  Json matrix = MakeDenseNode(4, 32);
  matrix["inputs"] = {"x"};
  VerifyCircuit(MakeChain(32, -1, 1,
                          {MakeRollingSum(29), matrix, MakeNode("multiply", {"n0", "n1"}),
                           MakeRotation(1), MakeNode("sum")}));
}

TEST(Soundness, EqualStepsGiveEqualKeys) {
  for (const int64_t length : {6, 16, 256}) {
    const auto get_keys = [&](int64_t steps) {
      std::vector<uint32_t> elements;
      for (const v1::KeySlice& key : plan::GetRequiredKeys(
               VerifyCircuit(MakeChain(length, 0, 9, {MakeRotation(steps)})).plan)) {
        elements.push_back(key.galois_element());
      }
      return elements;
    };
    EXPECT_THAT(get_keys(0), testing::IsEmpty());
    EXPECT_THAT(get_keys(-3 * length), testing::IsEmpty());
    EXPECT_EQ(get_keys(-1), get_keys(length - 1));
    EXPECT_EQ(get_keys(length / 2), get_keys(-length / 2));
    EXPECT_EQ(get_keys(1000 * length + 2), get_keys(2));
  }
}

TEST(Soundness, ZeroDiagonalsNeedNoKey) {
  const auto verify = [](const std::string& node) {
    return VerifyCircuit(MakeChain(4, -1, 1, {Json::parse(node)}));
  };
  EXPECT_EQ(verify(R"({"op": "affine", "weights": [[0, 0, 0, 0]], "bias": 3})").GetKeyCount(), 0);
  EXPECT_EQ(verify(R"({"op": "affine", "row_count": 9, "entries": []})").GetKeyCount(), 0);
  EXPECT_EQ(verify(R"({"op": "multiply", "constant": 0})").GetKeyCount(), 0);
  EXPECT_EQ(verify(R"({"op": "polynomial", "coefficients": [0, 0, 0]})").GetKeyCount(), 0);
  EXPECT_EQ(verify(R"({"op": "convolve", "kernel": [0, 0, 2]})").GetKeyCount(), 1);
}

TEST(Soundness, WeightsThatEncodeToZeroAreWithinTheBound) {
  for (const double weight : {1e-9, 1e-12, 1e-14, 1e-25}) {
    const Json node = {{"op", "affine"},
                       {"row_count", 256},
                       {"entries", {{0, 0, 1.0}, {1, 7, weight}, {200, 3, -weight}}}};
    VerifyCircuit(MakeChain(256, -1e3, 1e3, {node}));
  }
}

// A biased division or decomposition concentrates its error in the first slots.
TEST(Soundness, FirstSlotsAreNoWorseThanTheRest) {
  const ckks::Parameters parameters = GetParameters("model-2048");
  const Circuit circuit = MakeChain(2, -1, 1, {MakePolynomial({0, 0, 1}), MakeRotation(1)});
  const v1::Plan plan = Compile(circuit, parameters).value();
  std::mt19937_64 random(1);
  std::vector<double> errors(plan.records_per_chunk());
  // Each key has its own pattern of slots, so average over keys.
  for (int round = 0; round < 40; ++round) {
    const auto inputs = DrawInputs(circuit, errors.size(), random);
    const RunReport report = LocalRunner(parameters).Run(circuit, plan, inputs).value();
    std::transform(errors.begin(), errors.end(), report.rms_errors.begin(), errors.begin(),
                   std::plus());
  }
  const double mean = std::accumulate(errors.begin(), errors.end(), 0.0) / errors.size();
  EXPECT_LT(*std::max_element(errors.begin(), errors.end()), 2.5 * mean);
}

TEST(Soundness, ComplexValuesUseTheConjugationAndSwitchKeys) {
  const Json overrides = Json::parse(R"({"outputs": ["n0", "n3"],
      "inputs": [{"name": "x", "length": 6, "type": "complex", "min": -2, "max": 1}]})");
  const VerifiedPlan result =
      VerifyCircuit(MakeChain(1, 0, 0,
                              {MakeNode("conjugate"), MakeNode("multiply", {"x", "n0"}), kSigmoid,
                               Json{{"op", "switch_key"}, {"target", "archive"}}},
                              overrides));
  const std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(result.plan);
  EXPECT_EQ(keys.front().role(), v1::KEY_ROLE_CONJUGATION);
  EXPECT_EQ(keys.back().role(), v1::KEY_ROLE_SWITCH);
  EXPECT_EQ(ckks::GetKeyShape(GetParameters(), keys.back()).GetBasis().data.GetCount(), 1);
}

TEST(Soundness, PolynomialsOfEveryDegreeTakeTheLeastDepth) {
  for (size_t degree = 1; degree <= 33; ++degree) {
    std::vector<double> coefficients(degree + 1);
    for (size_t index = 0; index <= degree; ++index) coefficients[index] = std::cos(index + degree);
    const VerifiedPlan result = VerifyCircuit(MakeChain(3, -1, 1, {MakePolynomial(coefficients)}));
    EXPECT_LE(result.GetInputLimbCount(), 1 + std::bit_width(degree)) << degree;
  }
}

TEST(Soundness, DemandingCircuitsOfRealSizeHold) {
  const ckks::Parameters full = GetParameters("full");
  // A logit within 150, two layers of approximations, and a vector that fills all slots.
  VerifyCircuit(MakeChain(30, -1, 1, {MakeDenseNode(1, 30, 150), kSigmoid}), full);
  VerifyCircuit(
      MakeChain(8, -1, 1,
                {MakeDenseNode(4, 8, 3), MakeNode("tanh"), MakeDenseNode(1, 4, 8), kSigmoid}),
      full);
  VerifyCircuit(MakeChain(16384, 30, 250, {MakeRollingSum(100), MakeRotation(-77)}), full);
  VerifyCircuit(MakeChain(4, 0, 300, {MakeNode("multiply", {"x", "x"}), MakeNode("sum_records")},
                          {{"max_records", 100000}, {"max_error", 0.01}}),
                full);
}

TEST(Soundness, HighPrecisionCostsFewLimbs) {
  const ckks::Parameters medium = GetParameters("medium");
  // Results up to 22,026 within 0.001, and a sum of 1,000 probabilities within 0.01.
  VerifyCircuit(MakeChain(4, -10, 10, {MakeNode("exp")}), medium);
  VerifyCircuit(MakeChain(4, -1, 1, {MakeDenseNode(1, 4, 5), kSigmoid, MakeNode("sum_records")},
                          {{"max_records", 1000}, {"max_error", 0.01}}),
                GetParameters("model-8192"));
}

// Only about one random circuit in a thousand exceeds a bound that omits this term.
TEST(Soundness, BoundIncludesTheNoiseOfATwoPrimeDigit) {
  const ckks::Parameters parameters = GetParameters();
  const v1::Plan plan = Compile(MakeChain(4, -1, 1, {MakePolynomial({0, 0, 1})}), parameters,
                                {.key_form = KeyForm::kChain})
                            .value();
  ASSERT_EQ(plan.inputs(0).limb_count(), 2);
  const auto& instructions = plan.stages(0).instructions();
  const auto relinearization = std::find_if(instructions.begin(), instructions.end(),
                                            std::mem_fn(&v1::Instruction::allows_two_prime_digits));
  ASSERT_NE(relinearization, instructions.end());
  const double digit_modulus = 1.0 * parameters.GetDataPrimes()[0] * parameters.GetDataPrimes()[1];
  const double deviation = 3.3 * parameters.GetRingDegree() * digit_modulus /
                           parameters.GetSpecialPrime() * std::sqrt(2.0 / 12);
  const double expected_bound = 32 * deviation / plan.values(relinearization->results(0)).scale();
  double bound = 0;
  for (const v1::ErrorContribution& contribution : plan.outputs(0).error_contributions()) {
    if (contribution.source() == "key switching") bound += contribution.bound();
  }
  EXPECT_NEAR(bound / expected_bound, 1, 0.01);
}

TEST(Soundness, AnOutputWithoutAnyNoiseHasASafeOutputCount) {
  const Json constant = {
      {"op", "affine"}, {"row_count", 8}, {"entries", Json::array()}, {"bias", 1.3464545516102975}};
  const v1::Plan plan = VerifyCircuit(MakeChain(4, 0, 0.45, {constant}, {{"max_error", 1e-12}}),
                                      GetParameters("model-256"))
                            .plan;
  EXPECT_GE(plan::GetSafeOutputCount(plan::ParsePlan(plan.SerializeAsString()).value()),
            plan::kMinSafeOutputCount);
}

TEST(Soundness, ACircuitThatNeedsFittedScalesAndNoKeyCompilesWithAnEmptyKeyset) {
  const Json weights = {{0.25}, {-1.5e7}, {0.3}, {1.8e-38}};
  const Circuit circuit = MakeChain(1, -1.13, 0.128,
                                    {{{"op", "multiply"}, {"constant", 7.2e-33}},
                                     MakeNode("add", {"n0", "x"}),
                                     {{"op", "affine"}, {"weights", weights}, {"bias", -0.9}}},
                                    {{"max_error", 0.01}, {"outputs", {"n1", "n2"}}});
  const ckks::Parameters parameters = GetParameters("model-256");
  ASSERT_FALSE(Compile(circuit, parameters, {.key_form = KeyForm::kChain}).ok());
  VerifyCircuit(circuit, parameters, {.available_keys = std::vector<v1::KeySlice>()});
}

class RandomCircuits : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomCircuits, StayWithinTheirBoundsAndRequirements) {
  constexpr size_t kCount = 40;
  size_t verified_count = 0;
  for (uint64_t seed = GetParam() * kCount; seed < (GetParam() + 1) * kCount; ++seed) {
    const absl::StatusOr<RandomCircuitOutcome> outcome = CheckRandomCircuit(seed);
    ASSERT_TRUE(outcome.ok()) << "seed " << seed << ": " << outcome.status();
    verified_count += outcome->refusal.empty();
  }
  EXPECT_GT(verified_count, kCount / 2);
}

TEST_P(RandomCircuits, WithFunctionsStayWithinTheirBoundsAndRequirements) {
  constexpr size_t kCount = 15;
  size_t verified_count = 0;
  for (uint64_t seed = GetParam() * kCount; seed < (GetParam() + 1) * kCount; ++seed) {
    const absl::StatusOr<RandomCircuitOutcome> outcome = CheckRandomCircuit(seed, {}, true);
    ASSERT_TRUE(outcome.ok()) << "seed " << seed << ": " << outcome.status();
    verified_count += outcome->refusal.empty();
  }
  EXPECT_GT(verified_count, kCount / 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCircuits, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace keylease::compiler::test
