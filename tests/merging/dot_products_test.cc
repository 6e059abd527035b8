// Which circuits the compiler merges during their dot products, and within which bounds.
#include <bit>
#include <numeric>

#include "compiler/analysis/error_bound.h"
#include "compiler/analysis/job_cost.h"
#include "compiler/analysis/noise_model.h"
#include "compiler/merging/job_separation.h"
#include "plan/noise_budget.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

using testing::ElementsAre;
using Jobs = std::vector<std::vector<Records>>;

const ckks::ParameterChoice kAuto;

Circuit MakeRiskScore(size_t feature_count, double max_logit = 16) {
  return MakeChain(feature_count, -1, 1,
                   {MakeDenseNode(1, feature_count, max_logit), MakeNode("sigmoid")},
                   {{"max_error", 0.001}});
}

// Of the merged plans that merge during dot products.
std::vector<uint32_t> ListJobCounts(const v1::Plan& plan) {
  std::vector<uint32_t> counts;
  for (const v1::Plan& merged_plan : plan.merged_plans()) {
    if (!merged_plan.merging().fills_vacant_positions()) continue;
    counts.push_back(merged_plan.merging().max_member_count());
  }
  return counts;
}

// Runs a job alone, and each merged plan with all positions taken or, for every second, all but
// one.
void VerifyMerging(const Circuit& circuit, const v1::Plan& compiled_plan) {
  const v1::Plan plan = plan::ParsePlan(compiled_plan.SerializeAsString()).value();
  const std::vector<uint32_t> job_counts = ListJobCounts(plan);
  ASSERT_THAT(job_counts, testing::Not(testing::IsEmpty()));
  EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
  LocalRunner runner(ckks::Parameters::FromProto(plan.parameters()).value());
  std::mt19937_64 random(1);
  const auto inputs = DrawInputs(circuit, plan.records_per_chunk(), random);
  EXPECT_LE(runner.Run(circuit, plan, inputs, {0.5}).value().bound_fraction, 1);
  for (size_t index = 0; index < job_counts.size(); ++index) {
    EXPECT_LE(plan.merged_plans(index).error_bound(), circuit.max_error);
    Jobs jobs = {inputs};
    while (jobs.size() < job_counts[index] - index % 2) {
      jobs.push_back(DrawInputs(circuit, 1 + random() % plan.records_per_chunk(), random));
    }
    const RunReport report = runner.RunMerged(circuit, plan, jobs, index).value();
    EXPECT_EQ(report.job_count, jobs.size());
    EXPECT_LE(report.bound_fraction, 1) << jobs.size() << " jobs";
  }
}

TEST(DotProductMerging, AFullRiskScoreMergesByDefaultAndKeepsItsLanesAlone) {
  const Circuit circuit = MakeRiskScore(28);
  const v1::Plan plan = Compile(circuit, kAuto, {.record_count = 512}).value();
  EXPECT_THAT(ListJobCounts(plan), ElementsAre(4, 8, 16));
  EXPECT_FALSE(plan.has_record_ranges());
  EXPECT_GT(plan.outputs(0).lane_weights_size(), 0);
  const v1::Plan unmerged =
      Compile(circuit, kAuto, {.record_count = 512, .merges_jobs = false}).value();
  EXPECT_LE(EstimateJobMicroseconds(plan, 512), 1.2 * EstimateJobMicroseconds(unmerged, 512));
  VerifyMerging(circuit, plan);
}

TEST(DotProductMerging, ASmallBatchStillSendsOneRepetition) {
  const Circuit circuit = MakeRiskScore(40);
  const v1::Plan plan = Compile(circuit, kAuto, {.record_count = 1}).value();
  EXPECT_THAT(ListJobCounts(plan), ElementsAre(4, 8, 16));
  EXPECT_EQ(plan.inputs(0).compact_format().repetition_count(), 4);
  VerifyMerging(circuit, plan);
}

TEST(DotProductMerging, ThirtyTwoJobsMergeIfTheFunctionIsExpensive) {
  const Circuit circuit = MakeRiskScore(40, 150);
  const v1::Plan plan = Compile(circuit, kAuto, {.record_count = 200}).value();
  EXPECT_THAT(ListJobCounts(plan), testing::Contains(32));
  VerifyMerging(circuit, plan);
}

// A mask of a longer period would not cancel the coefficients that do not travel.
TEST(DotProductMerging, TheJobCountStaysWithinOneRepetition) {
  const Circuit circuit = MakeRiskScore(12);
  const v1::Plan plan = Compile(circuit, kAuto, {.record_count = 1}).value();
  EXPECT_GT(plan.inputs(0).compact_format().repetition_count(), 1);
  EXPECT_THAT(ListJobCounts(plan), ElementsAre(4, 8));
  VerifyMerging(circuit, plan);
}

TEST(DotProductMerging, HoldsForEveryKindOfFunctionInputAndRing) {
  const Json first = MakeDenseNode(1, 24, 3);
  Json second = MakeDenseNode(1, 24, 1);
  second["inputs"] = {"x"};
  const Json square = MakePolynomial({0.5, 0, 1});
  std::vector<Circuit> circuits = {
      MakeRiskScore(3, 8),
      MakeChain(24, 2, 3, {first, square}, {{"encryption", "public_key"}}),
      MakeChain(24, -1, 1, {first, MakeNode("tanh"), second, MakeNode("multiply", {"n1", "n2"})},
                {{"outputs", {"n1", "n3"}}}),
      MakeChain(24, -1, 1, {first, square, MakeNode("log")}),
      MakeChain(24, -1, 1, {first, square, {{"op", "switch_key"}, {"target", "registry"}}}),
      MakeChain(24, -1, 1, {first, square, MakeNode("sigmoid")}, {{"link", "client"}}),
      MakeRiskScore(16, 4)};
  circuits.back().has_private_weights = true;
  for (Circuit& circuit : circuits) {
    circuit.merge_jobs = true;
    for (const ckks::ParameterChoice& choice : {kAuto, {GetParameters("model-2048")}}) {
      SCOPED_TRACE(testing::Message() << &circuit - circuits.data() << " " << choice.GetName());
      VerifyMerging(circuit, Compile(circuit, choice, {.record_count = 1}).value());
    }
  }
}

// Its drafts reserve an index for a known answer, so they have fewer records than indices.
TEST(DotProductMerging, HoldsInTheRealRing) {
  Circuit circuit = MakeRiskScore(256, 2);
  circuit.merge_jobs = true;
  const v1::Plan plan = Compile(circuit, GetParameters("real-16384"), {.record_count = 1}).value();
  EXPECT_THAT(ListJobCounts(plan), testing::Each(testing::Truly(std::has_single_bit<uint32_t>)));
  VerifyMerging(circuit, plan);
}

TEST(DotProductMerging, AddsTheProductsOfSeveralInputs) {
  Json document = Json::parse(MakeChainJson(16, -1, 1,
                                            {MakeDenseNode(1, 16, 2), MakeDenseNode(1, 16, 5),
                                             MakeNode("add", {"n0", "n1"}), MakeNode("sigmoid")}));
  document["inputs"].push_back(document["inputs"][0]);
  document["inputs"][1]["name"] = "y";
  document["nodes"][1]["inputs"] = {"y"};
  const Circuit circuit = ParseCircuit(document.dump()).value();
  VerifyMerging(circuit, Compile(circuit, kAuto, {.record_count = 200}).value());
}

// A compaction takes all the noise that the other sources leave, and would hide the leak.
void RemoveCompaction(const ckks::Parameters& parameters, v1::PlanOutput& output) {
  const auto compaction = std::ranges::find(
      output.error_contributions(), kErrorSourceNames[kCompaction], &v1::ErrorContribution::source);
  ASSERT_NE(compaction, output.error_contributions().end());
  const double stddev = compaction->bound() / NoiseModel(parameters).MakeProductNoise(2).bound;
  output.set_decryption_noise_stddev(
      std::sqrt(std::pow(output.decryption_noise_stddev(), 2) - stddev * stddev));
  output.clear_compact_format();
}

// Records of zeros leak nothing, and random corners leak the most. The function's slope is the same
// everywhere. The cases have paired weights, real weights in complex slots, and real slots.
TEST(DotProductMerging, OtherJobsChangeAResultByLessThanItsStatedNoise) {
  constexpr size_t kFeatureCount = 8;
  Circuit circuit = MakeChain(kFeatureCount, -1, 1,
                              {MakeDenseNode(1, kFeatureCount), MakePolynomial({0, 1, 0.001})},
                              {{"max_error", 0.001}});
  circuit.merge_jobs = true;
  for (const ckks::ParameterChoice& choice :
       {kAuto, {GetParameters("medium")}, {GetParameters("real-16384")}}) {
    SCOPED_TRACE(choice.GetName());
    v1::Plan plan = Compile(circuit, choice, {.record_count = 32}).value();
    const ckks::Parameters parameters = ckks::Parameters::FromProto(plan.parameters()).value();
    const uint32_t index = plan.merged_plans_size() - 1;
    v1::PlanOutput& output = *plan.mutable_merged_plans(index)->mutable_outputs(0);
    RemoveCompaction(parameters, output);
    LocalRunner runner(parameters);
    std::mt19937_64 random(1);
    const auto measure_relative_variance = [&](double magnitude) {
      Jobs jobs(ListJobCounts(plan).at(index), {Records(kFeatureCount * plan.records_per_chunk())});
      for (std::vector<Records>& job : jobs) {
        std::ranges::generate(job[0], [&] { return random() % 2 == 0 ? magnitude : -magnitude; });
      }
      const std::vector<double> errors =
          runner.RunMerged(circuit, plan, jobs, index).value().signed_errors;
      return std::inner_product(errors.begin(), errors.end(), errors.begin(), 0.0) / errors.size() /
             std::pow(output.decryption_noise_stddev(), 2);
    };
    // The estimates deviate by under 0.02.
    const double variance = measure_relative_variance(1);
    EXPECT_LT(variance, 1.05);
    EXPECT_GT(variance - measure_relative_variance(0), 0.25)
        << "the leak is too small to be tested";
  }
}

TEST(DotProductMerging, OtherCircuitsAndBatchesOfSeveralChunksDoNotMergeThisWay) {
  Circuit declined = MakeRiskScore(16, 4);
  declined.merge_jobs = false;
  const Json square = MakePolynomial({0, 0, 1});
  for (const auto& [circuit, record_count] : std::vector<std::pair<Circuit, uint64_t>>{
           {declined, 1},
           {MakeRiskScore(16, 4), 0},
           {MakeRiskScore(16, 4), 100},
           {MakeChain(16, -1, 1, {square, MakeDenseNode(1, 16), square}), 1},
           {MakeChain(16, -1, 1, {MakeDenseNode(2, 16), square}), 1}}) {
    EXPECT_THAT(
        ListJobCounts(Compile(circuit, GetParameters(), {.record_count = record_count}).value()),
        testing::IsEmpty());
  }
}

TEST(DotProductMerging, SelectedKeysMergeARetrainedModelAndEarlierKeysStillServe) {
  const Circuit circuit = MakeRiskScore(20, 6);
  const auto compile = [](const Circuit& model, const std::vector<v1::KeySlice>& keys) {
    return Compile(model, kAuto, {.available_keys = keys, .record_count = 300}).value();
  };
  const v1::Plan unmerged =
      Compile(circuit, kAuto, {.record_count = 300, .merges_jobs = false}).value();
  std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(unmerged);
  EXPECT_EQ(compile(circuit, keys).SerializeAsString(), unmerged.SerializeAsString());
  plan::MergeKeys(SelectKeys({&circuit, 1}, kAuto, keys).value(), keys);
  EXPECT_THAT(ListJobCounts(compile(circuit, keys)), testing::Contains(16));
  const Circuit retrained = MakeRiskScore(22, 5.5);
  VerifyMerging(retrained, compile(retrained, keys));
}

TEST(JobSeparation, RefusesAWrongMaskAWrongStepAndAnUnmaskedInput) {
  const ckks::Parameters parameters = GetParameters();
  Graph graph;
  graph.record_capacity = 64;
  graph.dot_product_job_count = 2;
  graph.input_count = 1;
  // The product has the job offset 1, so one step brings each job to its own position.
  const auto check = [&](const std::vector<double>& first_mask, int64_t steps, uint32_t rotated) {
    Program program{.values = std::vector<v1::PlanValue>(4), .outputs = {3}};
    v1::Instruction& product = program.instructions.emplace_back().instruction;
    product.add_results(2);
    for (const std::vector<double>& mask : {first_mask, {1, 0}}) {
      product.add_operands(program.constants.size());
      product.mutable_coefficient_product()->add_constants(program.constants.size());
      program.constants.emplace_back().mutable_values()->Assign(mask.begin(), mask.end());
    }
    v1::Instruction& rotation = program.instructions.emplace_back().instruction;
    rotation.add_operands(rotated);
    rotation.add_results(3);
    rotation.mutable_key_switch()->set_galois_element(parameters.GetGaloisElement(64 * steps));
    return CheckJobSeparation(graph, program, parameters);
  };
  EXPECT_TRUE(check({0, 1}, 1, 2).ok());
  EXPECT_TRUE(check({0, 1}, 3, 2).ok());
  ExpectError(check({1, 1}, 1, 2), ErrorCode::kInternal, {"offset 1"});
  ExpectError(check({0, 1}, 2, 2), ErrorCode::kInternal);
  ExpectError(check({0, 1}, 1, 0), ErrorCode::kInternal);
}

}  // namespace
}  // namespace keylease::compiler::test
