// The stated noise against measurements, and the noise that a plan must leave room for.
#include "base/format_version.h"
#include "plan/noise_budget.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

// Encrypts the same records under new keys, and returns the root mean square over the columns of
// each one's deviation. That excludes the errors which depend on the input only.
double MeasureNoiseStddev(const Circuit& circuit, const v1::Plan& plan,
                          const std::vector<Records>& inputs) {
  constexpr size_t kRoundCount = 12;
  const ckks::Parameters parameters = ckks::Parameters::FromProto(plan.parameters()).value();
  std::vector<double> first;
  double square_sum = 0;
  size_t sample_count = 0;
  for (size_t round = 0; round < kRoundCount; ++round) {
    const std::vector<double> errors =
        LocalRunner(parameters).Run(circuit, plan, inputs).value().signed_errors;
    for (size_t index = 0; round % 2 == 1 && index < errors.size(); ++index, ++sample_count) {
      square_sum += std::pow(errors[index] - first[index], 2) / 2;
    }
    first = errors;
  }
  return std::sqrt(square_sum / sample_count);
}

// Zero is the input at which noise has the largest gain, for all of these circuits.
TEST(Noise, StatedDeviationMatchesTheMeasuredOne) {
  const std::vector<Circuit> circuits = GenerateBenchmarkCircuits(1);
  // The bound for the sigmoid's many terms takes each at its largest.
  const std::array<double, 4> min_ratios = {0.05, 0.7, 0.7, 0.3};
  for (size_t index = 0; index < circuits.size(); ++index) {
    const Circuit& circuit = circuits[index];
    const v1::Plan plan = Compile(circuit, GetParameters("model-2048")).value();
    const Records zeros(plan.records_per_chunk() * circuit.nodes[0].length);
    const double ratio =
        MeasureNoiseStddev(circuit, plan, {zeros}) / plan.outputs(0).decryption_noise_stddev();
    EXPECT_THAT(ratio, testing::AllOf(testing::Gt(min_ratios[index]), testing::Lt(1.1)))
        << circuit.name;
    EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
    EXPECT_LE(plan.outputs(0).rounding_grid(), circuit.max_error / 100);
  }
}

// These plans are near the least safe output count, so an understated deviation would matter.
TEST(Noise, StatedDeviationOfAFittedPlanBoundsTheMeasuredOne) {
  const Json cubic = MakePolynomial({0, 1.5, 0, -0.5});
  const std::vector<std::pair<Circuit, double>> cases = {
      {MakeChain(30, -1, 1, {MakeDenseNode(1, 30, 16), MakeNode("sigmoid")}), 0.1},
      {MakeChain(4, -1, 1, {MakeDenseNode(4, 4, 1), cubic, MakeDenseNode(4, 4, 1), cubic}), 0.3}};
  for (const auto& [circuit, min_ratio] : cases) {
    const v1::Plan plan = Compile(circuit, {}).value();
    const Records zeros(plan.records_per_chunk() * circuit.nodes[0].length);
    const double ratio =
        MeasureNoiseStddev(circuit, plan, {zeros}) / plan.outputs(0).decryption_noise_stddev();
    EXPECT_THAT(ratio, testing::AllOf(testing::Gt(min_ratio), testing::Lt(1.1)));
    EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
  }
}

// One rotation has mostly the noise of a key switch and of the result's compaction.
TEST(Noise, StatedDeviationInTheRealRingBoundsTheMeasuredOne) {
  const Json cubic = MakePolynomial({0, 1.5, 0, -0.5});
  const std::vector<std::pair<Circuit, double>> cases = {
      {MakeChain(4, -1, 1, {MakeRotation(1)}), 0.7},
      {MakeChain(4, -1, 1, {MakeDenseNode(4, 4, 1), cubic, MakeDenseNode(4, 4, 1), cubic}), 0.3}};
  for (const auto& [circuit, min_ratio] : cases) {
    const v1::Plan plan = Compile(circuit, GetParameters("real-16384")).value();
    const Records zeros(plan.records_per_chunk() * circuit.nodes[0].length);
    const double ratio =
        MeasureNoiseStddev(circuit, plan, {zeros}) / plan.outputs(0).decryption_noise_stddev();
    EXPECT_THAT(ratio, testing::AllOf(testing::Gt(min_ratio), testing::Lt(1.1)));
    EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
  }
}

TEST(Noise, DeviationOfABatchSumGrowsWithTheRootOfItsSize) {
  const Circuit circuit = MakeChain(64, -1, 1, {MakeNode("sum_records")}, {{"max_records", 160}});
  const v1::Plan plan = Compile(circuit, GetParameters("model-2048")).value();
  const double ratio = MeasureNoiseStddev(circuit, plan, {Records(160 * 64)}) /
                       plan.outputs(0).decryption_noise_stddev();
  EXPECT_THAT(ratio, testing::AllOf(testing::Gt(0.6), testing::Lt(1.25)));
}

TEST(Noise, TooLowASafeOutputCountIsRefusedWithTheSetThatWouldDo) {
  const std::vector<Json> nodes(3, MakePolynomial({0, 0, 1}));
  ExpectError(
      Compile(MakeChain(2, -1, 1, nodes, {{"max_error", 3e-6}}), GetParameters("small")).status(),
      ErrorCode::kInvalidCircuit, {"safe output count", "parameter set medium would do"});
}

TEST(Noise, PublishedOutputsAreFlooded) {
  const auto make_circuit = [](uint64_t count) {
    return MakeChain(4, 0, 1, {MakeNode("sum")},
                     {{"publish", true}, {"max_published_outputs", count}});
  };
  const VerifiedPlan result = VerifyCircuit(make_circuit(1000), GetParameters("small"));
  EXPECT_EQ(result.plan.format_version(), 2);
  EXPECT_GT(result.plan.outputs(0).added_noise_stddev(),
            0x1p15 * std::sqrt(12 * 1000) * result.report.unrounded_error);
  EXPECT_DOUBLE_EQ(plan::GetNoiseSpending(result.plan, 250).front().published_fraction, 0.25);
  ExpectError(Compile(make_circuit(1'000'000'000), GetParameters("small")).status(),
              ErrorCode::kInvalidCircuit, {"lower max_published_outputs"});
  ExpectError(ParseCircuit(MakeChainJson(1, 0, 1, {}, {{"publish", true}})).status(),
              ErrorCode::kInvalidCircuit, {"max_published_outputs"});
}

TEST(Noise, SwitchedOutputsSpendTheBudgetOfBothSecrets) {
  const Circuit circuit = MakeChain(3, 0, 1, {{{"op", "switch_key"}, {"target", "archive"}}},
                                    {{"outputs", {"x", "n0"}}});
  const v1::Plan plan = Compile(circuit, GetParameters()).value();
  const std::vector<plan::NoiseSpending> spendings = plan::GetNoiseSpending(plan, 10);
  ASSERT_EQ(spendings.size(), 2);
  EXPECT_EQ(spendings[0].output_count, 60);
  EXPECT_EQ(spendings[1].switch_target, "archive");
  EXPECT_DOUBLE_EQ(spendings[1].budget_fraction,
                   30 / plan::GetSafeOutputCount(plan, plan.outputs(1)));
  EXPECT_GT(spendings[0].budget_fraction, spendings[1].budget_fraction);
}

TEST(Noise, ReadersDeriveTheNoiseAndTheGridThemselves) {
  const v1::Plan plan = Compile(MakeChain(3, 0, 1, {}), GetParameters()).value();
  v1::Plan changed = plan;
  changed.mutable_outputs(0)->set_added_noise_stddev(1e-30);
  changed.mutable_outputs(0)->set_rounding_grid(1e-30);
  EXPECT_EQ(plan::ParsePlan(changed.SerializeAsString())->SerializeAsString(),
            plan.SerializeAsString());

  changed.clear_max_error();
  changed.set_error_bound(5e-5);
  changed.mutable_outputs(0)->clear_decryption_noise_stddev();
  v1::Plan stored = plan::ParsePlan(changed.SerializeAsString()).value();
  EXPECT_NEAR(stored.outputs(0).added_noise_stddev(), 1e-5, 1e-7);
  EXPECT_GT(stored.outputs(0).decryption_noise_stddev(), 0);
  ASSERT_TRUE(plan::DeriveAddedNoise(0.001, stored).ok());
  EXPECT_EQ(stored.outputs(0).added_noise_stddev(), plan.outputs(0).added_noise_stddev());
}

TEST(Noise, SourceErrorCountsTowardTheBound) {
  const Circuit circuit = MakeChain(1, -4, 4, {MakeNode("sigmoid")}, {{"source_error", 6e-4}});
  const v1::PlanOutput output = VerifyCircuit(circuit).plan.outputs(0);
  EXPECT_GT(output.unrounded_error_bound(), 6e-4);
  EXPECT_LT(output.added_noise_stddev(), 4e-4 / plan::kMaxAddedNoiseStddevs);
}

}  // namespace
}  // namespace keylease::compiler::test
