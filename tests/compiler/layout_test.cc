// The layouts of `auto` besides interleaved slots, and the compact form of results.
#include "compiler/analysis/job_cost.h"
#include "plan/noise_budget.h"
#include "plan/ports.h"
#include "plan/task_memory.h"
#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/random_circuit.h"

namespace keylease::compiler::test {
namespace {

Json MakeDenseLayer(size_t row_count, size_t column_count) {
  std::mt19937_64 random(row_count);
  std::uniform_real_distribution weight(-8.0 / column_count, 8.0 / column_count);
  Json rows;
  for (size_t index = 0; index < row_count * column_count; ++index) {
    rows[index / column_count].push_back(weight(random));
  }
  return {{"op", "affine"}, {"weights", rows}, {"bias", 0.5}};
}

// Expects all results within their bounds.
VerifiedPlan RunBatch(const Circuit& circuit, const ckks::ParameterChoice& choice,
                      const CompileOptions& options, size_t record_count) {
  const v1::Plan plan =
      plan::ParsePlan(Compile(circuit, choice, options).value().SerializeAsString()).value();
  const ckks::Parameters ring = ckks::Parameters::FromProto(plan.parameters()).value();
  std::mt19937_64 random(1);
  const RunReport report =
      LocalRunner(ring).Run(circuit, plan, DrawInputs(circuit, record_count, random)).value();
  EXPECT_LE(report.bound_fraction, 1);
  EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
  EXPECT_EQ(report.input_bytes, plan::GetInputBytes(ring, plan, record_count));
  EXPECT_EQ(report.result_bytes, plan::GetResultBytes(ring, plan, record_count));
  return {plan, report};
}

VerifiedPlan RunAutoBatch(const Circuit& circuit, size_t record_count) {
  return RunBatch(circuit, {}, {.record_count = record_count}, record_count);
}

double GetStddev(const std::vector<double>& values) {
  const double mean = std::reduce(values.begin(), values.end()) / values.size();
  double square_sum = 0;
  for (const double value : values) square_sum += (value - mean) * (value - mean);
  return std::sqrt(square_sum / values.size());
}

TEST(LayoutTest, ARollingSumTakesNoKeyAndSendsOnlyItsRecords) {
  const Circuit circuit =
      MakeChain(200, 60, 180, {{{"op", "rolling_sum"}, {"window", 7}}}, {{"max_error", 0.01}});
  const VerifiedPlan one = RunAutoBatch(circuit, 1);
  EXPECT_EQ(one.plan.parameters().ring_degree(), 4096);
  EXPECT_EQ(one.GetKeyCount(), 0);
  EXPECT_LT(one.report.input_bytes, 2'000);
  EXPECT_LT(one.report.result_bytes, 20'000);
  // With integer weights, all of the error is the noise whose deviation the plan states.
  const VerifiedPlan many = RunAutoBatch(circuit, 100);
  EXPECT_NEAR(GetStddev(many.report.signed_errors) / many.plan.outputs(0).decryption_noise_stddev(),
              1, 0.1);
}

TEST(LayoutTest, AMatrixTakesOneKeyAndShorterBlocksForLargerBatches) {
  const Circuit circuit = MakeChain(50, -1, 1, {MakeDenseLayer(37, 50)});
  uint32_t previous_stride = UINT32_MAX;
  for (const size_t record_count : {3, 300, 9000}) {
    const VerifiedPlan result = RunAutoBatch(circuit, record_count);
    const uint32_t stride = result.plan.coefficient_layout().record_stride();
    EXPECT_LT(stride, std::exchange(previous_stride, stride));
    EXPECT_EQ(result.GetKeyCount(), stride > 1 ? 1 : 0);
  }
  EXPECT_EQ(previous_stride, 1);
}

TEST(LayoutTest, AMatrixFitsTheMinimumWorkspaceInEveryBatchClass) {
  // What one task may use of a worker's minimum workspace of 64 MiB.
  constexpr uint64_t kTaskWorkspaceBytes = uint64_t{48} << 20;
  for (const size_t length : {48, 64, 100}) {
    const Circuit circuit = MakeChain(length, -1, 1, {MakeDenseLayer(length, length)});
    for (uint64_t record_count = 1; record_count <= 1 << 16; record_count *= 2) {
      const v1::Plan plan = Compile(circuit, {}, {.record_count = record_count}).value();
      ASSERT_TRUE(plan.has_coefficient_layout());
      const uint32_t chunk_count = plan::GetPartChunkCount(plan, record_count, 0);
      EXPECT_LE(plan::GetTaskMemory(plan, {0}, chunk_count).GetMinBytes(), kTaskWorkspaceBytes)
          << "length " << length << ", record_count " << record_count << ", constant_bytes "
          << plan.stages(0).constant_bytes();
    }
  }
}

TEST(LayoutTest, AMatrixWithoutItsKeyTakesOneColumnPerCiphertext) {
  const VerifiedPlan result =
      RunBatch(MakeChain(20, -1, 1, {MakeDenseLayer(20, 20)}), {},
               {.available_keys = std::vector<v1::KeySlice>(), .record_count = 5}, 5);
  EXPECT_EQ(result.plan.inputs(0).blocks_size(), 20);
}

TEST(LayoutTest, AnAffineCircuitTooPreciseForOnePrimeTakesSlots) {
  const Circuit circuit = MakeChain(8, -1, 1, {MakeDenseLayer(8, 8)}, {{"max_error", 1e-9}});
  EXPECT_FALSE(RunAutoBatch(circuit, 5).plan.has_coefficient_layout());
}

TEST(LayoutTest, ALargeBatchOfScoresTakesPairsOfColumnsAndNoRotation) {
  const Circuit circuit = MakeChain(9, -1, 1, {MakeDenseLayer(1, 9), MakeNode("sigmoid")});
  const VerifiedPlan large = RunAutoBatch(circuit, 9000);
  EXPECT_EQ(large.plan.inputs(0).blocks_size(), 5);
  for (const v1::KeySlice& key : plan::GetRequiredKeys(large.plan)) {
    EXPECT_NE(key.role(), v1::KEY_ROLE_ROTATION);
  }
  const VerifiedPlan small = RunAutoBatch(circuit, 5);
  EXPECT_TRUE(small.plan.inputs(0).blocks().empty());
  EXPECT_LT(EstimateJobMicroseconds(small.plan, 5), EstimateJobMicroseconds(large.plan, 5));
}

TEST(LayoutTest, ASmallBatchOfScoresSendsAQuarterOfItsInputOrLess) {
  for (const size_t length : {21, 64}) {
    const Circuit circuit =
        MakeChain(length, -3, 3, {MakeDenseLayer(1, length), MakeNode("sigmoid")});
    const VerifiedPlan small = RunAutoBatch(circuit, 15);
    ASSERT_GE(small.plan.inputs(0).compact_format().repetition_count(), 4);
    ckks::CiphertextShape whole = plan::GetWireHeader(small.plan, small.plan.inputs(0), 15).shape;
    whole.compaction.reset();
    const auto ring = ckks::Parameters::FromProto(small.plan.parameters()).value();
    EXPECT_LT(small.report.input_bytes, 0.26 * ckks::GetSerializedCiphertextBytes(ring, whole));
    // The same plan serves a batch of several chunks.
    RunBatch(circuit, {}, {.record_count = 15}, 2 * small.plan.records_per_chunk() + 1);
  }
}

TEST(LayoutTest, AFixedSetSendsOneRepetitionOfAResultAtFewerBits) {
  const Circuit circuit = MakeChain(16, -1, 1, {MakeNode("sum")});
  const ckks::Parameters parameters = GetParameters("model-2048");
  const VerifiedPlan compact = RunBatch(circuit, parameters, {.record_count = 64}, 64);
  const v1::CompactFormat& format = compact.plan.outputs(0).compact_format();
  EXPECT_EQ(format.repetition_count(), 16);
  EXPECT_LT(format.c0_bit_count(), format.c1_bit_count());
  // A client that states no batch size gets a plan that every release can read.
  const VerifiedPlan whole = RunBatch(circuit, parameters, {}, 64);
  EXPECT_EQ(whole.plan.format_version(), 1);
  EXPECT_LT(compact.report.result_bytes, 0.45 * whole.report.result_bytes);
}

TEST(LayoutTest, ASmallResultKeepsAScaleThatSealDecodes) {
  const Circuit circuit = MakeChain(4, 0, 0.001, {MakeNode("sum")}, {{"max_error", 1e-6}});
  const ckks::Parameters parameters = GetParameters();
  const v1::Plan plan = RunBatch(circuit, parameters, {.record_count = 1}, 1).plan;
  ASSERT_TRUE(plan.outputs(0).has_compact_format());
  EXPECT_LT(plan::GetWireHeader(plan, plan.outputs(0), 1).scale, parameters.GetPrime(0));
}

TEST(LayoutTest, TheStatedDeviationCoversTheRoundingOfAResultInSlots) {
  const Circuit circuit = MakeChain(1, -1, 1, {{{"op", "add"}, {"constant", 1}}});
  const VerifiedPlan result =
      RunBatch(circuit, GetParameters("model-2048"), {.record_count = 8000}, 8000);
  EXPECT_NEAR(
      GetStddev(result.report.signed_errors) / result.plan.outputs(0).decryption_noise_stddev(), 1,
      0.1);
}

TEST(LayoutTest, RandomAffineCircuitsStayWithinTheirBoundsInEveryBlocking) {
  std::set<std::string> features;
  for (uint64_t seed = 1; seed < 240; seed += 4) {
    const auto outcome = CheckRandomCircuit(seed, ckks::ParameterChoice());
    ASSERT_TRUE(outcome.ok()) << "seed " << seed << ": " << outcome.status();
    features.insert(outcome->features.begin(), outcome->features.end());
  }
  EXPECT_THAT(features,
              testing::IsSupersetOf({"kernels", "weight blocks", "columns in coefficients"}));
}

}  // namespace
}  // namespace keylease::compiler::test
