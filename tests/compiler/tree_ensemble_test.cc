// The operation tree_ensemble: its definition, and its layouts under encryption.
#include <fmt/format.h>

#include "compiler/frontend/reference.h"
#include "compiler/trees/ordered_placement.h"
#include "plan/noise_budget.h"
#include "plan/ports.h"
#include "plan/private_weights.h"
#include "plan/task_memory.h"
#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/random_trees.h"

namespace keylease::compiler::test {
namespace {

using testing::ElementsAre;

ckks::ParameterChoice GetChoice(std::string_view name = "auto") {
  return ckks::ParameterChoice::FromName(name).value();
}

Circuit Parse(const Json& document) { return ParseCircuit(document.dump()).value(); }

// Appends a node that reads `inputs`, and makes it the only output.
void AppendOutput(Json node, const std::vector<std::string>& inputs, Json& document) {
  node["name"] = fmt::format("n{}", document["nodes"].size());
  node["inputs"] = inputs;
  document["outputs"] = Json::array({node["name"]});
  document["nodes"].push_back(std::move(node));
}

// Runs a plan that has been stored and parsed, and expects all results within their bounds.
v1::Plan RunTrees(const Circuit& circuit, const CompileOptions& options, size_t record_count,
                  std::string_view parameters = "auto") {
  const v1::Plan plan =
      plan::ParsePlan(Compile(circuit, GetChoice(parameters), options).value().SerializeAsString())
          .value();
  std::mt19937_64 random(1);
  const RunReport report = LocalRunner(ckks::Parameters::FromProto(plan.parameters()).value())
                               .Run(circuit, plan, DrawInputs(circuit, record_count, random), {0.5})
                               .value();
  EXPECT_LE(report.bound_fraction, 1);
  EXPECT_LE(report.error, circuit.max_error);
  EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
  return plan;
}

Json MakeSmallCircuit() {
  return Json::parse(R"({
    "name": "trees",
    "inputs": [{"name": "x", "length": 2, "min": 0, "max": 10, "resolution": [0.1, 0]}],
    "nodes": [{"name": "trees", "op": "tree_ensemble", "inputs": ["x"], "bias": [100, 200],
      "trees": [
        {"features": [0, 1], "thresholds": [0.3, [2, 5]], "left": [-1, -2], "right": [1, -3],
         "leaves": [1, 2, 3], "output": 1},
        {"features": [], "thresholds": [], "left": [], "right": [], "leaves": [[10, 20]]}]}],
    "outputs": ["trees"]})");
}

TEST(TreeEnsemble, SendsARecordRightIfAnOddNumberOfThresholdsAreBelowIt) {
  const Records records = {3 * 0.1, 3, 0.4, 2, 0.4, 2.001, 0.4, 5, 0.4, 5.001};
  EXPECT_THAT(EvaluateCircuit(Parse(MakeSmallCircuit()), {records}).value()[0],
              ElementsAre(110, 221, 110, 222, 110, 223, 110, 223, 110, 222));
}

TEST(TreeEnsemble, RefusesMalformedTrees) {
  const std::vector<std::tuple<std::string, Json, std::string>> cases = {
      {"/trees/0/left/1", 0, "the child 0 appears twice"},
      {"/trees/0/right/0", -3, "only 3 of its 5"},
      {"/trees/0/left/0", -4, "from -3 to 1"},
      {"/trees/0/left/0", 0.5, "must be an integer"},
      {"/trees/0/features/1", 2, "split 1"},
      {"/trees/0/features", {0}, "\"features\""},
      {"/trees/0/thresholds/1", {5, 2}, "ascending"},
      {"/trees/0/thresholds/1", Json::array(), "split 1"},
      {"/trees/0/output", 2, "\"output\""},
      {"/trees/0/depth", 2, "depth"},
      {"/trees/1/leaves/0", 1, "tree 1: leaf 0: it has 1 numbers, but needs 2"},
      {"/trees", Json::array(), "\"trees\""},
  };
  for (const auto& [pointer, value, fragment] : cases) {
    Json document = MakeSmallCircuit();
    document[Json::json_pointer("/nodes/0" + pointer)] = value;
    ExpectError(ParseCircuit(document.dump()).status(), ErrorCode::kInvalidCircuit, {fragment});
  }
  ExpectError(ParseCircuit(MakeTreeCircuit({.depth = 128}, 1).dump()).status(),
              ErrorCode::kInvalidCircuit, {"deeper than the limit of 127"});
  Json document = MakeSmallCircuit();
  AppendOutput(document["nodes"][0], {"trees"}, document);
  ExpectError(ParseCircuit(document.dump()).status(), ErrorCode::kInvalidCircuit,
              {"needs a real input"});
}

struct LayoutCase {
  const char* name;
  TreeLayout layout;
  bool allows_ordered_grid;
};

class TreeLayoutTest : public testing::TestWithParam<LayoutCase> {
 protected:
  static CompileOptions GetOptions(uint64_t record_count) {
    return {.record_count = record_count,
            .tree_layout = GetParam().layout,
            .allows_ordered_grid = GetParam().allows_ordered_grid};
  }

  static v1::Plan Run(const Json& document) {
    // Only a few records of a grid share a chunk.
    return RunTrees(Parse(document), GetOptions(1),
                    GetParam().layout == TreeLayout::kGrid ? 40 : 500);
  }
};

TEST_P(TreeLayoutTest, IsWithinItsBoundAtEveryDepth) {
  for (const size_t depth : {1, 2, 3, 4, 7, 8, 15, 16, 31}) {
    SCOPED_TRACE(depth);
    const TreeShape shape{
        .tree_count = 2, .depth = depth, .split_count = 2 * depth, .feature_count = depth};
    Json document = MakeTreeCircuit(shape, depth);
    // Shallower trees take lower levels.
    document["nodes"][0]["trees"].push_back(
        MakeTreeNode({.depth = (depth + 1) / 2, .feature_count = depth}, depth)["trees"][0]);
    Run(document);
  }
}

TEST_P(TreeLayoutTest, HasSeveralOutputsAndConstantTrees) {
  Run(MakeTreeCircuit({.tree_count = 4, .output_count = 3}, 1));
  // Its first output is constant.
  Run(MakeSmallCircuit());
}

TEST_P(TreeLayoutTest, TakesPublicKeyInputs) {
  Json document = MakeTreeCircuit({}, 2);
  document["encryption"] = "public_key";
  EXPECT_TRUE(Run(document).allows_public_key());
}

TEST_P(TreeLayoutTest, MeetsTheBoundForLargeLeaves) {
  Run(MakeTreeCircuit({.depth = 5, .split_count = 12, .max_leaf = 300}, 3));
}

TEST_P(TreeLayoutTest, LeavesRoomForTheNoiseOfPublishedResults) {
  for (const size_t depth : {1, 5}) {
    Json document = MakeTreeCircuit({.depth = depth}, 3);
    document.update({{"publish", true}, {"max_published_outputs", 1000}, {"max_error", 0.01}});
    EXPECT_EQ(Run(document).max_published_outputs(), 1000);
  }
}

TEST_P(TreeLayoutTest, PassesItsErrorToLaterNodes) {
  Json document = MakeTreeCircuit({.output_count = 2}, 4);
  AppendOutput({{"op", "affine"}, {"weights", {{0.5, -0.25}}}}, {"trees"}, document);
  AppendOutput({{"op", "affine"}, {"weights", {{0.1, 0, -0.1}}}}, {"x"}, document);
  AppendOutput({{"op", "add"}}, {"n1", "n2"}, document);
  AppendOutput({{"op", "sigmoid"}}, {"n3"}, document);
  AppendOutput({{"op", "switch_key"}, {"target", "partner"}}, {"n4"}, document);
  Run(document);
}

// The compact result adds noise up to what max_error allows, so this one travels whole.
TEST_P(TreeLayoutTest, BoundsTheDeviationOfRepeatedEncryptions) {
  const Circuit circuit =
      Parse(MakeTreeCircuit({.tree_count = 8, .depth = 5, .split_count = 20}, 5));
  v1::Plan plan = Compile(circuit, GetChoice(), GetOptions(0)).value();
  plan.mutable_outputs(0)->mutable_blocks(0)->clear_compact_format();
  std::mt19937_64 random(1);
  const std::vector<Records> inputs = DrawInputs(circuit, 64, random);
  LocalRunner runner(ckks::Parameters::FromProto(plan.parameters()).value());
  const std::vector<double> first = runner.Run(circuit, plan, inputs).value().signed_errors;
  const std::vector<double> second = runner.Run(circuit, plan, inputs).value().signed_errors;
  double square_sum = 0;
  for (size_t index = 0; index < first.size(); ++index) {
    square_sum += std::pow(first[index] - second[index], 2);
  }
  EXPECT_GT(square_sum, 0);
  EXPECT_LT(std::sqrt(square_sum / 2 / first.size()),
            1.5 * plan.outputs(0).decryption_noise_stddev());
}

INSTANTIATE_TEST_SUITE_P(Layouts, TreeLayoutTest,
                         testing::Values(LayoutCase{"Columns", TreeLayout::kColumns, false},
                                         LayoutCase{"Grid", TreeLayout::kGrid, false},
                                         LayoutCase{"OrderedGrid", TreeLayout::kGrid, true}),
                         [](const auto& info) { return info.param.name; });

TEST(TreeEnsemble, SplitsRanksIntoDigitsAndSharesCiphertextsAmongFeatures) {
  const Circuit circuit = Parse(MakeTreeCircuit(
      {.tree_count = 12, .depth = 5, .split_count = 31, .feature_count = 11, .max_rank = 200}, 5));
  const v1::Plan large = RunTrees(circuit, {.record_count = 8192}, 300);
  const v1::Plan small =
      RunTrees(circuit, {.record_count = 256, .tree_layout = TreeLayout::kColumns}, 300);
  EXPECT_LT(large.inputs(0).blocks_size(), 200);
  EXPECT_EQ(large.inputs(0).blocks(0).length(), 1);
  EXPECT_EQ(small.inputs(0).blocks(0).length(), 8);
  EXPECT_LT(plan::GetChunkBytes(small, small.inputs()), plan::GetChunkBytes(large, large.inputs()));
}

TEST(TreeEnsemble, ComputesComparisonsAgainToSaveMemory) {
  const Circuit circuit = Parse(MakeTreeCircuit(
      {.tree_count = 30, .depth = 5, .split_count = 31, .feature_count = 2, .max_rank = 100}, 6));
  const v1::Plan free = Compile(circuit, GetChoice(), {.record_count = 8192}).value();
  const v1::Plan limited = RunTrees(circuit, {.record_count = 8192, .max_task_bytes = 1}, 100);
  EXPECT_LT(plan::GetUncutWorkspaceBytes(limited, 1), plan::GetUncutWorkspaceBytes(free, 1));
  EXPECT_GT(plan::GetCostMicroseconds(limited), plan::GetCostMicroseconds(free));
}

TEST(TreeEnsemble, SpreadsAGridOverSeveralCiphertexts) {
  const Circuit circuit = Parse(MakeTreeCircuit(
      {.tree_count = 1300, .depth = 3, .feature_count = 40, .max_rank = 999, .max_leaf = 0.01}, 7));
  const v1::Plan plan = RunTrees(circuit, {.record_count = 1, .allows_ordered_grid = false}, 3);
  EXPECT_EQ(plan.records_per_chunk(), 1);
  EXPECT_GT(plan.inputs(0).blocks_size(), 1);
  EXPECT_LT(plan.ByteSizeLong(), 4'000'000);
}

// With one comparison per lane, these trees would need all slots for the copies that placement
// takes.
TEST(TreeEnsemble, FillsThreeQuartersOfAGridWithPairedComparisons) {
  const Circuit circuit = Parse(MakeTreeCircuit(
      {.tree_count = 100, .depth = 6, .split_count = 30, .feature_count = 30, .max_rank = 60}, 8));
  const v1::Plan plan = RunTrees(circuit, {.record_count = 1, .allows_ordered_grid = false}, 5);
  EXPECT_EQ(plan.parameters().ring_degree(), 16384);
  EXPECT_EQ(plan.records_per_chunk(), 2);
  ASSERT_EQ(plan.inputs(0).blocks_size(), 1);
  EXPECT_TRUE(plan.inputs(0).blocks(0).has_paired_elements());
}

TEST(TreeEnsemble, OrdersTheGridOfTreesThatAreNotPrivate) {
  Circuit circuit = Parse(MakeTreeCircuit(
      {.tree_count = 100, .depth = 6, .split_count = 25, .feature_count = 30, .max_rank = 60}, 8));
  const v1::Plan ordered = RunTrees(circuit, {.record_count = 1}, 9);
  circuit.has_private_weights = true;
  const v1::Plan shuffled = Compile(circuit, GetChoice(), {.record_count = 1}).value();
  EXPECT_EQ(ordered.records_per_chunk(), 2 * shuffled.records_per_chunk());
  EXPECT_LT(plan::GetCostMicroseconds(ordered), plan::GetCostMicroseconds(shuffled) / 2);
  EXPECT_LT(plan::GetChunkBytes(ordered, ordered.inputs()),
            plan::GetChunkBytes(shuffled, shuffled.inputs()));
}

// The second output begins in the first input and ends in the second.
TEST(TreeEnsemble, SpreadsTheOutputsOfAnOrderedGridOverItsInputs) {
  const Circuit circuit = Parse(MakeTreeCircuit({.tree_count = 2000,
                                                 .depth = 3,
                                                 .feature_count = 40,
                                                 .max_rank = 999,
                                                 .output_count = 2,
                                                 .max_leaf = 0.01},
                                                7));
  const v1::Plan plan = RunTrees(circuit, {.record_count = 1}, 3);
  EXPECT_EQ(plan.inputs(0).blocks_size(), 2);
  EXPECT_EQ(plan.inputs(0).blocks(0).limb_count(), 4);
}

TEST(TreeEnsemble, TakesOneLaneOfAnOrderedGridPerTwoLeaves) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const Circuit circuit = Parse(MakeTreeCircuit(
        {.tree_count = 1, .depth = 1 + seed % 12, .split_count = 1 + seed / 2}, seed));
    const ElementId output{.node_index = 1};
    const Forest forest = BuildForest(circuit, {&output, 1});
    EXPECT_EQ(SelectSplitLanes(forest).lanes.size(), (forest.CountSplits() + 1) / 2) << seed;
  }
}

TEST(TreeEnsemble, KeepsTheColumnsOfAFewStumps) {
  const Circuit circuit = Parse(MakeTreeCircuit(
      {.tree_count = 3, .depth = 1, .split_count = 1, .feature_count = 5, .max_rank = 30}, 8));
  const v1::Plan plan = Compile(circuit, GetChoice(), {.record_count = 1}).value();
  EXPECT_GE(plan.records_per_chunk(), 2047);
  EXPECT_THAT(plan::GetRequiredKeys(plan), testing::IsEmpty());
}

// These keys are those that 0.5.0 selects. With little memory, a large batch takes a grid too.
TEST(TreeEnsemble, KeepsItsPlansUnderKeysThatLackThoseOfTheOrderedGrid) {
  const Circuit circuit = Parse(MakeTreeCircuit(
      {.tree_count = 100, .depth = 6, .split_count = 50, .feature_count = 30, .max_rank = 60}, 8));
  for (const CompileOptions& batch :
       {CompileOptions{.record_count = 1}, CompileOptions{.record_count = 256},
        CompileOptions{.record_count = 8192, .max_task_bytes = 400'000'000}}) {
    CompileOptions options = batch;
    options.allows_ordered_grid = false;
    const v1::Plan earlier = Compile(circuit, GetChoice(), options).value();
    options = batch;
    options.available_keys = plan::GetRequiredKeys(earlier);
    if (batch.record_count == 8192) {
      plan::MergeKeys(
          plan::GetRequiredKeys(Compile(circuit, GetChoice(), {.record_count = 8192}).value()),
          *options.available_keys);
    }
    EXPECT_TRUE(Compile(circuit, GetChoice(), options).value().SerializeAsString() ==
                earlier.SerializeAsString())
        << batch.record_count;
    if (batch.record_count > 1) continue;
    // `keys extend` adds them.
    plan::MergeKeys(SelectKeys({&circuit, 1}, GetChoice(), *options.available_keys).value(),
                    *options.available_keys);
    EXPECT_LT(plan::GetCostMicroseconds(Compile(circuit, GetChoice(), options).value()),
              plan::GetCostMicroseconds(earlier) / 2);
  }
}

TEST(TreeEnsemble, TakesLargerKeysBeforeALargerGridForPrecision) {
  const auto run = [](double max_leaf) {
    const TreeShape shape{.tree_count = 40,
                          .depth = 9,
                          .split_count = 20,
                          .feature_count = 30,
                          .max_rank = 60,
                          .max_leaf = max_leaf};
    return RunTrees(Parse(MakeTreeCircuit(shape, 8)),
                    {.tree_layout = TreeLayout::kGrid, .allows_ordered_grid = false}, 3);
  };
  const auto get_key_bytes = [](const v1::Plan& plan) {
    return plan::GetKeyBytes(ckks::Parameters::FromProto(plan.parameters()).value(),
                             plan::GetRequiredKeys(plan));
  };
  const v1::Plan coarse = run(0.01);
  const v1::Plan precise = run(0.3);
  EXPECT_EQ(precise.parameters().name(), coarse.parameters().name());
  EXPECT_EQ(precise.inputs(0).limb_count(), coarse.inputs(0).limb_count());
  EXPECT_LT(get_key_bytes(coarse), 0.9 * get_key_bytes(precise));
}

TEST(TreeEnsemble, CountsOnlyTheTightestTurnsOfAPathInAGrid) {
  // Each split narrows the same feature from below.
  Json document = MakeTreeCircuit({.tree_count = 1, .feature_count = 1, .max_rank = 40}, 1);
  Json& tree = document["nodes"][0]["trees"][0] = {{"leaves", {40}}};
  for (int index = 0; index < 40; ++index) {
    tree["features"].push_back(0);
    tree["thresholds"].push_back(index);
    tree["left"].push_back(-2 - index);
    tree["right"].push_back(index < 39 ? index + 1 : -1);
    tree["leaves"].push_back(index);
  }
  for (const bool is_ordered : {false, true}) {
    const v1::Plan plan =
        RunTrees(Parse(document),
                 {.tree_layout = TreeLayout::kGrid, .allows_ordered_grid = is_ordered}, 200);
    EXPECT_LE(plan.inputs(0).limb_count(), 5) << is_ordered;
  }
}

TEST(TreeEnsemble, MovesTheDeepestLeavesToTreesOfTheirOwnToSaveALevel) {
  Json document = MakeTreeCircuit(
      {.tree_count = 30, .depth = 7, .split_count = 12, .feature_count = 2, .max_rank = 20}, 1);
  const CompileOptions options{.record_count = 8192, .tree_layout = TreeLayout::kColumns};
  const v1::Plan shallow = Compile(Parse(document), GetChoice(), options).value();
  // Ten splits narrow the two features in turn, one from below and one from above.
  Json tree = {{"leaves", {0.5}}};
  for (int index = 0; index < 10; ++index) {
    const bool goes_right = index % 2 == 0;
    tree["features"].push_back(index % 2);
    tree["thresholds"].push_back(goes_right ? index + 0.5 : 19.5 - index);
    tree[goes_right ? "left" : "right"].push_back(-2 - index);
    tree[goes_right ? "right" : "left"].push_back(index < 9 ? index + 1 : -1);
    tree["leaves"].push_back(-0.1 * index);
  }
  document["nodes"][0]["trees"].push_back(tree);
  const v1::Plan deep = RunTrees(Parse(document), options, 2000);
  EXPECT_EQ(deep.inputs(0).blocks(0).limb_count(), shallow.inputs(0).blocks(0).limb_count());
}

TEST(TreeEnsemble, ChoosesTheLayoutByBatchSize) {
  const Circuit circuit = Parse(MakeTreeCircuit(
      {.tree_count = 100, .depth = 6, .split_count = 50, .feature_count = 30, .max_rank = 60}, 8));
  const auto compile = [&](uint64_t record_count) {
    return Compile(circuit, GetChoice(), {.record_count = record_count}).value();
  };
  EXPECT_EQ(compile(1).records_per_chunk(), 2);
  const v1::Plan ward = compile(30);
  EXPECT_LE(ward.chunks_per_part() * plan::GetCostMicroseconds(ward), 250'000);
  EXPECT_GE(compile(8192).records_per_chunk(), 4095);
  for (const uint64_t record_count : {256, 512, 1024, 2048}) {
    const v1::Plan plan = compile(record_count);
    const uint64_t chunk_count = (record_count - 1) / plan.records_per_chunk() + 1;
    EXPECT_LE(chunk_count * plan::GetChunkBytes(plan, plan.inputs()), 120'000'000) << record_count;
  }
  EXPECT_EQ(Compile(circuit, GetChoice(), {.record_count = 8192, .max_task_bytes = 400'000'000})
                ->records_per_chunk(),
            2);
  const v1::Plan unbounded = compile(100'000);
  EXPECT_TRUE(unbounded.reserves_known_answer());
  EXPECT_EQ(unbounded.format_version(), 5);
  EXPECT_EQ(unbounded.SerializeAsString(), compile(100'000).SerializeAsString());
}

TEST(TreeEnsemble, ChoosesTheLayoutByBatchSizeWithoutTheOrderedGrid) {
  const Circuit circuit = Parse(MakeTreeCircuit(
      {.tree_count = 100, .depth = 6, .split_count = 50, .feature_count = 30, .max_rank = 60}, 8));
  const auto compile = [&](CompileOptions options) {
    options.allows_ordered_grid = false;
    return Compile(circuit, GetChoice(), options).value();
  };
  EXPECT_EQ(compile({.record_count = 1}).records_per_chunk(), 1);
  const v1::Plan ward = compile({.record_count = 30});
  EXPECT_LE(ward.chunks_per_part() * plan::GetCostMicroseconds(ward), 250'000);
  EXPECT_GE(compile({.record_count = 8192}).records_per_chunk(), 4095);
  EXPECT_EQ(compile({.record_count = 8192, .max_task_bytes = 400'000'000}).records_per_chunk(), 1);
}

TEST(TreeEnsemble, RunsUnderAFixedSetAndInStatistics) {
  Json document = MakeTreeCircuit({.depth = 9, .split_count = 14}, 9);
  RunTrees(Parse(document), {}, 600, "model-512");
  document["max_records"] = 1000;
  AppendOutput({{"op", "mean_records"}}, {"trees"}, document);
  EXPECT_TRUE(RunTrees(Parse(document), {.record_count = 600}, 600, "model-512").is_per_batch());
}

TEST(TreeEnsemble, GivesAnExponentialLinkTheRangeOfItsLeaves) {
  Json document = MakeSmallCircuit();
  document["nodes"][0]["bias"] = {-10, -20};
  document["link"] = "client";
  AppendOutput({{"op", "exp"}}, {"trees"}, document);
  const v1::OutputLink link = RunTrees(Parse(document), {}, 20).outputs(0).link();
  EXPECT_NEAR(link.minimum(), 0, 1e-9);
  EXPECT_NEAR(link.maximum(), 3, 1e-9);
}

TEST(TreeEnsemble, ReadsSeveralInputsAndIgnoresUnusedTrees) {
  Json document = MakeTreeCircuit({}, 10);
  for (const char* name : {"y", "z"}) {
    document["inputs"].push_back(document["inputs"][0]);
    document["inputs"].back()["name"] = name;
    AppendOutput(MakeTreeNode({}, name[0]), {name}, document);
  }
  AppendOutput({{"op", "multiply"}}, {"trees", "n1"}, document);
  RunTrees(Parse(document), {}, 100, "model-512");
  AppendOutput({{"op", "sum"}}, {"y"}, document);
  RunTrees(Parse(document), {}, 100, "model-512");
}

TEST(TreeEnsemble, CompilesForEveryBatchSizeWithItsSelectedKeys) {
  const Circuit circuit = Parse(MakeTreeCircuit({.tree_count = 20, .max_rank = 40}, 11));
  for (const std::string_view name : {"auto", "medium"}) {
    ExpectError(Compile(circuit, GetChoice(name), {.available_keys = {{}}}).status(),
                ErrorCode::kMissingKey);
    const std::vector<v1::KeySlice> keys = SelectKeys({&circuit, 1}, GetChoice(name)).value();
    for (const uint64_t record_count : {0, 1, 100, 1000, 8192, 100'000}) {
      EXPECT_TRUE(
          Compile(circuit, GetChoice(name), {.available_keys = keys, .record_count = record_count})
              .ok())
          << name << ", " << record_count;
    }
  }
}

TEST(TreeEnsemble, RefusesAnUnreachableErrorWithOneThatFits) {
  Json document = MakeTreeCircuit({.max_leaf = 1e6}, 12);
  document["max_error"] = 1e-9;
  ExpectError(Compile(Parse(document), GetChoice()).status(), ErrorCode::kInvalidCircuit,
              {"cannot meet max_error", "would fit"});
}

// The second circuit has the same comparisons, in other trees with other leaves.
TEST(TreeEnsemble, ShowsTheClientOfPrivateTreesOnlyTheirComparisons) {
  const Json first = MakeTreeCircuit({.tree_count = 6}, 13);
  Json second = first;
  Json& trees = second["nodes"][0]["trees"];
  std::reverse(trees.begin(), trees.end());
  for (Json& tree : trees) {
    std::swap(tree["left"], tree["right"]);
    for (Json& leaf : tree["leaves"]) leaf = -leaf.get<double>();
  }
  for (const TreeLayout layout : {TreeLayout::kColumns, TreeLayout::kGrid}) {
    std::vector<std::string> inputs;
    for (const Json& document : {first, second}) {
      Circuit circuit = Parse(document);
      circuit.has_private_weights = true;
      const v1::Plan interface =
          plan::ExtractInterface(RunTrees(circuit, {.tree_layout = layout}, 4));
      EXPECT_TRUE(plan::ParsePlan(interface.SerializeAsString()).ok());
      EXPECT_TRUE(interface.constants().empty());
      inputs.emplace_back();
      for (const v1::PlanInput& block : interface.inputs(0).blocks()) {
        for (const auto& comparison : block.comparisons()) {
          inputs.back() += comparison.SerializeAsString();
        }
      }
    }
    EXPECT_FALSE(inputs[0].empty());
    EXPECT_EQ(inputs[0], inputs[1]);
  }
}

TEST(TreeEnsemble, RefusesAPlanWhoseComparisonReadsNoColumn) {
  v1::Plan plan = Compile(Parse(MakeTreeCircuit({}, 14)), GetChoice()).value();
  plan.mutable_inputs(0)->mutable_blocks(0)->mutable_comparisons(0)->set_column_index(3);
  ExpectError(plan::ParsePlan(plan.SerializeAsString()).status(), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace keylease::compiler::test
