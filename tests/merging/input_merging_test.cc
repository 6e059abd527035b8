// Which circuits the compiler merges by their inputs, with which keys, and within which bounds.
#include "compiler/analysis/job_cost.h"
#include "plan/merge/split.h"
#include "plan/noise_budget.h"
#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/random_trees.h"

namespace keylease::compiler::test {
namespace {

const ckks::ParameterChoice kAuto;

bool MergesJobs(const v1::Plan& plan) { return !plan.merged_plans().empty(); }

Circuit MakeSquare(size_t length, const Json& overrides = {{"merge_jobs", true}}) {
  return MakeChain(length, -1, 1, {MakePolynomial({0, 0, 1})}, overrides);
}

// Five layers, which are deep enough to merge by default.
Circuit MakeNetwork(size_t width, double row_sum = 1) {
  std::vector<Json> nodes;
  for (int layer = 0; layer < 5; ++layer) {
    nodes.push_back(MakeDenseNode(width, width, row_sum));
    nodes.push_back(MakePolynomial({0, 1.5, 0, -0.5}));
  }
  return MakeChain(width, -1, 1, nodes);
}

// Runs the most jobs of one record in one task, and a job of several chunks alone.
RunReport VerifyMerging(const Circuit& circuit, const v1::Plan& compiled_plan) {
  const v1::Plan plan = plan::ParsePlan(compiled_plan.SerializeAsString()).value();
  EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
  LocalRunner runner(ckks::Parameters::FromProto(plan.parameters()).value());
  std::mt19937_64 random(1);
  const auto inputs = DrawInputs(circuit, plan.records_per_chunk() + 1, random);
  EXPECT_LE(runner.Run(circuit, plan, inputs, {0.5}).value().bound_fraction, 1);
  std::vector<std::vector<Records>> jobs(plan.merged_plans().at(0).merging().max_member_count());
  for (std::vector<Records>& job : jobs) job = DrawInputs(circuit, 1, random);
  const RunReport report = runner.RunMerged(circuit, plan, jobs).value();
  EXPECT_LE(report.bound_fraction, 1);
  EXPECT_EQ(report.job_count, jobs.size());
  return report;
}

TEST(InputMerging, TheDeepNetworkHasOnePlanThatSelectsSixtyFourJobs) {
  const Circuit circuit = GenerateBenchmarkCircuits(1).back();
  const v1::Plan plan = Compile(circuit, kAuto, {.record_count = 1}).value();
  EXPECT_EQ(plan.parameters().name(), "real-32768");
  ASSERT_TRUE(MergesJobs(plan));
  EXPECT_FALSE(plan.record_ranges().has_client_offsets());
  EXPECT_EQ(VerifyMerging(circuit, plan).job_count, 64);
  EXPECT_TRUE(plan::RepeatsRanges(plan));
  for (const v1::KeySlice& key : plan::GetRequiredKeys(plan)) {
    EXPECT_LE(key.shape().digits_size(), 2);
  }
  const v1::Plan unmerged =
      Compile(circuit, kAuto, {.record_count = 1, .merges_jobs = false}).value();
  EXPECT_FALSE(unmerged.parameters().is_real_ring());
  constexpr double kGigabitByteMicroseconds = 0.008;
  EXPECT_LE(EstimateJobMicroseconds(plan, 1, kGigabitByteMicroseconds),
            1.2 * EstimateJobMicroseconds(unmerged, 1, kGigabitByteMicroseconds));
  EXPECT_EQ(Compile(circuit, kAuto, {.record_count = 64}).value().SerializeAsString(),
            plan.SerializeAsString());
}

TEST(InputMerging, SelectedRangesOfOddWidthsFillACiphertext) {
  const Circuit circuit = MakeSquare(2);
  const v1::Plan plan = Compile(circuit, GetParameters(), {.record_count = 1}).value();
  ASSERT_TRUE(plan::RepeatsRanges(plan));
  const uint32_t capacity = plan::GetRecordCapacity(plan);
  LocalRunner runner(GetParameters());
  std::mt19937_64 random(1);
  // Each job also has a known answer. The second starts at an odd index.
  for (uint32_t count = 2; count + 3 <= capacity; count += 6) {
    const std::array jobs = {DrawInputs(circuit, count, random),
                             DrawInputs(circuit, capacity - count - 2, random)};
    const RunReport report = runner.RunMerged(circuit, plan, jobs).value();
    EXPECT_EQ(report.job_count, 2) << count;
    EXPECT_LE(report.bound_fraction, 1) << count;
  }
}

TEST(InputMerging, ALargeCapacityAddsTheInputsOfSixtyFourJobsWithoutAKey) {
  const Circuit circuit = MakeSquare(2);
  const v1::Plan plan = Compile(circuit, kAuto, {.record_count = 1}).value();
  EXPECT_TRUE(plan.record_ranges().has_client_offsets());
  EXPECT_EQ(VerifyMerging(circuit, plan).job_count, 64);
  v1::Plan lone_plan = plan;
  lone_plan.clear_merged_plans();
  EXPECT_EQ(plan::GetRequiredKeys(plan).size(), plan::GetRequiredKeys(lone_plan).size());
}

TEST(InputMerging, TheCircuitsFieldOverridesTheDefault) {
  const auto merges = [](const Circuit& circuit) {
    return MergesJobs(Compile(circuit, GetParameters(), {.record_count = 1}).value());
  };
  EXPECT_FALSE(merges(MakeSquare(4, Json::object())));
  EXPECT_TRUE(merges(MakeSquare(4)));
  Circuit network = MakeNetwork(8);
  EXPECT_TRUE(merges(network));
  network.merge_jobs = false;
  EXPECT_FALSE(merges(network));
  ExpectError(ParseCircuit(MakeChainJson(1, 0, 1, {MakeRotation(0)}, {{"merge_jobs", 1}})).status(),
              ErrorCode::kInvalidCircuit, {"merge_jobs"});
}

TEST(InputMerging, StatisticsPublishedResultsAndLargeOrUnknownBatchesNeverMerge) {
  const Circuit sum = MakeChain(2, -1, 1, {MakePolynomial({0, 0, 1}), MakeNode("sum_records")},
                                {{"merge_jobs", true}, {"max_records", 100}});
  const Circuit published =
      MakeSquare(2, {{"merge_jobs", true}, {"publish", true}, {"max_published_outputs", 10}});
  for (const auto& [circuit, record_count] : std::vector<std::pair<Circuit, uint64_t>>{
           {sum, 1}, {published, 1}, {MakeSquare(2), 0}, {MakeSquare(2), 100'000}}) {
    const v1::Plan plan = Compile(circuit, kAuto, {.record_count = record_count}).value();
    EXPECT_FALSE(MergesJobs(plan) || plan.has_record_ranges());
  }
}

TEST(InputMerging, ACircuitThatLeavesNoRoomForTheMaskStillCompiles) {
  const auto compile = [](double max_error, bool merge_jobs) {
    return Compile(MakeChain(4, -1, 1, std::vector(3, MakePolynomial({0, 0, 1})),
                             {{"merge_jobs", merge_jobs}, {"max_error", max_error}}),
                   GetParameters("small"), {.record_count = 1});
  };
  double max_error = 0.1;
  while (compile(max_error / 2, false).ok()) max_error /= 2;
  EXPECT_FALSE(MergesJobs(compile(max_error, true).value()));
}

TEST(InputMerging, TheBoundCountsEveryMembersEncryption) {
  const auto get_encryption_noise = [](bool merge_jobs) {
    const Circuit circuit = MakeChain(1, -1, 1, {MakeRotation(0)}, {{"merge_jobs", merge_jobs}});
    const v1::Plan plan = Compile(circuit, GetParameters(), {.record_count = 1}).value();
    const auto& contributions = plan.outputs(0).error_contributions();
    return plan.inputs(0).scale() *
           std::ranges::find(contributions, "encryption", &v1::ErrorContribution::source)->bound();
  };
  EXPECT_NEAR(get_encryption_noise(true) / get_encryption_noise(false), 64, 0.01);
}

TEST(InputMerging, ThePaddingCoversTheOutputsAndDwarfsWhatTheMaskLeaves) {
  const Circuit circuit =
      MakeChain(2, -30, 30, {MakePolynomial({0, 0, 1})}, {{"merge_jobs", true}});
  const v1::Plan plan = Compile(circuit, kAuto, {.record_count = 1}).value().merged_plans().at(0);
  EXPECT_GE(plan.outputs(0).split().padding_magnitude(), 900);
  const auto mask = plan::ComputeRoundedMask(*ckks::Context::FromProto(plan.parameters()).value(),
                                             plan, plan.outputs(0), {0, 2});
  for (const std::complex<double> factor : std::span(mask).subspan(2)) {
    ASSERT_LT(std::abs(factor), 0x1p-12);
  }
}

TEST(InputMerging, HoldsForEveryKindOfInputAndKey) {
  const Json settings = {{"merge_jobs", true}};
  const std::vector<Circuit> circuits = {
      MakeChain(16, -1, 1, {MakeDenseNode(1, 16, 4), MakeNode("sigmoid")}, settings),
      MakeChain(64, 5, 9, {MakeRotation(3), MakePolynomial({1, 0, 0.5})}, settings),
      MakeSquare(32, {{"merge_jobs", true}, {"encryption", "public_key"}})};
  for (const Circuit& circuit : circuits) {
    for (const ckks::ParameterChoice& choice : {kAuto, {GetParameters("model-2048")}}) {
      for (const KeyForm key_form : {KeyForm::kHybrid, KeyForm::kChain}) {
        SCOPED_TRACE(testing::Message() << &circuit - circuits.data() << choice.GetName());
        VerifyMerging(circuit,
                      Compile(circuit, choice, {.record_count = 1, .key_form = key_form}).value());
      }
    }
  }
}

TEST(InputMerging, HoldsForBothLayoutsOfTrees) {
  Json document = MakeTreeCircuit({.output_count = 2}, 1);
  document["merge_jobs"] = true;
  const Circuit circuit = ParseCircuit(document.dump()).value();
  for (const TreeLayout layout : {TreeLayout::kGrid, TreeLayout::kColumns}) {
    VerifyMerging(circuit,
                  Compile(circuit, kAuto, {.record_count = 1, .tree_layout = layout}).value());
  }
  const CompileOptions unordered{
      .record_count = 1, .tree_layout = TreeLayout::kGrid, .allows_ordered_grid = false};
  VerifyMerging(circuit, Compile(circuit, kAuto, unordered).value());
}

// Padding that differed between the repetitions would shrink in their mean.
TEST(InputMerging, AGridsResultHasOneRepetitionOfItsLanes) {
  Json document = MakeTreeCircuit({.tree_count = 20}, 1);
  document["max_error"] = 0.01;
  document["merge_jobs"] = true;
  const Circuit circuit = ParseCircuit(document.dump()).value();
  const v1::Plan plan =
      Compile(circuit, kAuto, {.record_count = 1, .tree_layout = TreeLayout::kGrid}).value();
  EXPECT_EQ(plan.merged_plans().at(0).outputs(0).blocks(0).compact_format().repetition_count(),
            plan.parameters().ring_degree() / 2 / plan::GetRecordCapacity(plan));
  VerifyMerging(circuit, plan);
}

TEST(InputMerging, SelectedKeysMergeSmallBatchesAndServeLargeOnesAndARetrainedModel) {
  const Circuit circuit = MakeNetwork(8);
  for (const ckks::ParameterChoice& choice : {kAuto, {GetParameters()}}) {
    const std::vector<v1::KeySlice> keys = SelectKeys({&circuit, 1}, choice).value();
    EXPECT_THAT(SelectKeys({&circuit, 1}, choice, keys).value(), testing::IsEmpty());
    EXPECT_TRUE(Compile(circuit, choice, {.available_keys = keys, .record_count = 100'000}).ok());
    for (const Circuit& model : {circuit, MakeNetwork(8, 0.9)}) {
      EXPECT_TRUE(
          MergesJobs(Compile(model, choice, {.available_keys = keys, .record_count = 1}).value()));
    }
  }
}

TEST(InputMerging, KeysOfAnUnmergedPlanKeepItUntilTheyAreExtended) {
  const Circuit circuit = MakeNetwork(8);
  const v1::Plan unmerged =
      Compile(circuit, GetParameters(), {.record_count = 1, .merges_jobs = false}).value();
  std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(unmerged);
  const auto compile = [&] {
    return Compile(circuit, GetParameters(), {.available_keys = keys, .record_count = 1}).value();
  };
  EXPECT_EQ(compile().SerializeAsString(), unmerged.SerializeAsString());
  plan::MergeKeys(SelectKeys({&circuit, 1}, GetParameters(), keys).value(), keys);
  EXPECT_TRUE(MergesJobs(compile()));
}

// A window that starts inside a repetition holds the job's records in another order.
TEST(InputMerging, SelectionTakesNoKeyAndKeepsTheOrderOfRecordsAtEveryOffset) {
  for (const ckks::Parameters& ring :
       {GetParameters("model-2048"), GetParameters("pool-16384"), GetParameters("real-16384")}) {
    const Circuit circuit = MakeSquare(ring.GetSlotCount() / 32);
    const v1::Plan plan = Compile(circuit, ring, {.record_count = 1}).value();
    ASSERT_TRUE(plan::RepeatsRanges(plan)) << ring.GetName();
    for (const v1::KeySlice& key : plan::GetRequiredKeys(plan))
      EXPECT_NE(key.role(), v1::KEY_ROLE_ROTATION);
    std::mt19937_64 random(1);
    std::vector<std::vector<Records>> jobs;
    for (const size_t record_count : {1, 5, 2, 9, 6})
      jobs.push_back(DrawInputs(circuit, record_count, random));
    const RunReport report = LocalRunner(ring).RunMerged(circuit, plan, jobs).value();
    EXPECT_EQ(report.job_count, jobs.size());
    EXPECT_LE(report.bound_fraction, 1);
  }
}

TEST(InputMerging, WithoutASparePrimeJobsRotateAndWithoutThoseKeysARequestFallsBackToAddition) {
  const Circuit circuit = MakeSquare(4);
  const ckks::Parameters ring = ckks::Parameters::FromBitSizes(512, {50, 45, 30, 50}).value();
  const v1::Plan rotating = Compile(circuit, ring, {.record_count = 1}).value();
  EXPECT_FALSE(rotating.merged_plans().at(0).merging().positions(1).stages().empty());
  EXPECT_EQ(VerifyMerging(circuit, rotating).job_count, 8);
  const std::vector keys = {plan::MakeKeySlice(v1::KEY_ROLE_RELINEARIZATION, 0, 3)};
  const v1::Plan plan = Compile(circuit, ring, {.available_keys = keys, .record_count = 1}).value();
  EXPECT_TRUE(plan.record_ranges().has_client_offsets());
  VerifyMerging(circuit, plan);
}

}  // namespace
}  // namespace keylease::compiler::test
