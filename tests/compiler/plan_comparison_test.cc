// The comparison of a plan with its written circuit, and the check of earlier releases' plans.
#include "compiler/equivalence/plan_comparison.h"

#include <fmt/format.h>

#include <cfloat>

#include "compiler/equivalence/earlier_plans.h"
#include "compiler/equivalence/sample_search.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

constexpr uint64_t kWorkUnits = 10'000'000;

// `nodes` each read the one before.
Circuit MakeCircuit(const std::string& input, const std::string& nodes,
                    Json overrides = Json::object()) {
  Json description = Json::parse(input);
  description["name"] = "x";
  description.emplace("length", 1);
  overrides["inputs"] = Json::array({description});
  overrides["max_error"] = 0.02;
  return MakeChain(1, 0, 0, Json::parse("[" + nodes + "]").get<std::vector<Json>>(), overrides);
}

// As if a rewrite had turned `written` into `rewritten`.
absl::Status CompareRewrite(const Circuit& written, const Circuit& rewritten) {
  return ComparePlanWithCircuit(written, rewritten, Compile(rewritten, GetParameters()).value(),
                                kWorkUnits);
}

// `make_circuit` takes a threshold. The two thresholds separate a single valid value.
void ExpectMovedThresholdIsFound(const std::function<Circuit(double)>& make_circuit, double written,
                                 double moved) {
  EXPECT_EQ(CompareRewrite(make_circuit(written), make_circuit(written)), absl::OkStatus());
  ExpectError(CompareRewrite(make_circuit(written), make_circuit(moved)),
              ErrorCode::kInvalidCircuit, {"its plan differs from node"});
}

std::string MakeThresholdNode(double threshold) {
  return fmt::format(R"({{"op": "greater_equal", "constant": {}}})", threshold);
}

Circuit MakeTree(double threshold) {
  return MakeCircuit(R"({"min": 0, "max": 100000, "resolution": 1})",
                     fmt::format(R"({{"op": "tree_ensemble", "trees": [{{"features": [0],
      "thresholds": [{}], "left": [-1], "right": [-2], "leaves": [0, 1]}}]}})",
                                 threshold));
}

Circuit MakeEqualityTest(double threshold) {
  return MakeCircuit(
      R"({"min": 0, "max": 200, "resolution": 1})",
      R"({"op": "subtract", "constant": 137}, {"op": "abs"},)" + MakeThresholdNode(threshold));
}

Circuit MakeLinkCircuit(const std::string& nodes) {
  return MakeCircuit(R"({"length": 4, "min": -2, "max": 2})", nodes, {{"link", "client"}});
}

TEST(PlanComparison, FindsAMissingStepOfTheClient) {
  const Circuit circuit = MakeLinkCircuit(R"({"op": "softmax"})");
  const Circuit on_workers = MakeLinkCircuit(R"({"op": "multiply", "constant": 0.5})");
  v1::Plan plan = Compile(circuit, GetParameters()).value();
  EXPECT_EQ(ComparePlanWithCircuit(circuit, on_workers, plan, 0), absl::OkStatus());
  plan.mutable_outputs(0)->clear_applies_softmax();
  ExpectError(ComparePlanWithCircuit(circuit, on_workers, plan, 0), ErrorCode::kInvalidCircuit,
              {"node \"n0\"", "instead of"});
}

TEST(PlanComparison, FindsAWrongKnownAnswer) {
  const Circuit circuit = MakeCircuit(R"({"min": 0, "max": 1})", R"({"op": "add", "constant": 1})");
  v1::Plan plan = Compile(circuit, GetParameters()).value();
  (*plan.mutable_outputs(0)->mutable_known_answer())[0] += 0.03;
  ExpectError(ComparePlanWithCircuit(circuit, circuit, plan, 0), ErrorCode::kInvalidCircuit);
}

TEST(PlanComparison, FindsAThresholdThatMovedPastOneValue) {
  ExpectMovedThresholdIsFound(MakeTree, std::nextafter(6543, 0), 6543);
  ExpectMovedThresholdIsFound(MakeEqualityTest, DBL_EPSILON, 0);
  ExpectMovedThresholdIsFound(
      [](double threshold) {
        return MakeCircuit(
            R"({"length": 2, "min": 1000, "max": 1100, "resolution": 1})",
            R"({"op": "affine", "weights": [[-1, 1]]},)" + MakeThresholdNode(threshold));
      },
      1e-6, 0);
  ExpectMovedThresholdIsFound(
      [](double threshold) {
        return MakeCircuit(R"({"min": 0, "max": 1})",
                           R"({"op": "count_records"},)" + MakeThresholdNode(threshold),
                           {{"max_records", 100}});
      },
      37, 38);
}

TEST(SampleSearch, ReachesBothSidesOfEveryThresholdOfAVectorWithValidValues) {
  std::vector<double> thresholds;
  thresholds.reserve(300);
  for (int index = 0; index < 300; ++index) thresholds.push_back(3 * index + 0.1);
  const Circuit circuit =
      MakeCircuit(R"({"length": 300, "min": 0, "max": 1000, "resolution": 0.25})",
                  Json{{"op", "greater"}, {"constant", thresholds}}.dump());
  const std::vector<SampleRecord> samples = SelectSamples(circuit, 20, 1);
  for (int index = 0; index < 300; ++index) {
    std::vector<double> values;
    values.reserve(samples.size());
    for (const SampleRecord& sample : samples) values.push_back(sample.columns[index]);
    ASSERT_THAT(values, testing::IsSupersetOf({3.0 * index, 3 * index + 0.25}));
    for (const double value : values) {
      ASSERT_EQ(value, circuit.nodes[0].SnapToResolution(index, value));
    }
  }
}

// A plan of `circuit` without the mark of this release.
v1::Plan MakeEarlierPlan(const Circuit& circuit) {
  v1::Plan plan = Compile(circuit, GetParameters()).value();
  EXPECT_FALSE(NeedsCircuitCheck(plan));
  EXPECT_EQ(plan.rewrite_number(), 0);
  plan.clear_is_compared_with_circuit();
  EXPECT_TRUE(NeedsCircuitCheck(plan));
  return plan;
}

TEST(EarlierPlans, WithAKnownDefectAreRefused) {
  const Circuit link = MakeLinkCircuit(R"({"op": "tanh"})");
  ExpectError(CheckEarlierPlan(MakeLinkCircuit(R"({"op": "tanh"}, {"op": "softmax"})"),
                               MakeEarlierPlan(link)),
              ErrorCode::kPlanMismatch, {"omits a softmax"});
  v1::Plan clamped = MakeEarlierPlan(link);
  clamped.add_outputs()->set_is_link_operand(true);
  clamped.mutable_outputs(1)->add_clamp_minimum(7);
  ExpectError(CheckEarlierPlan(link, clamped), ErrorCode::kPlanMismatch, {"clamps a divisor"});
  const v1::Plan plan = MakeEarlierPlan(MakeEqualityTest(0));
  const std::string cost = R"({"min": 0, "max": 1e9, "resolution": 1e7})";
  for (const Circuit& circuit :
       {MakeTree(std::nextafter(65, 0)), MakeEqualityTest(DBL_EPSILON),
        MakeCircuit(cost, MakeThresholdNode(1e-6)),
        MakeCircuit(cost, R"({"op": "sqrt"},)" + MakeThresholdNode(1e4 + 1e-9))}) {
    ExpectError(CheckEarlierPlan(circuit, plan), ErrorCode::kPlanMismatch, {"beside a threshold"});
  }
}

TEST(EarlierPlans, OfOtherCircuitsAreAccepted) {
  for (const Circuit& circuit : {MakeLinkCircuit(R"({"op": "tanh"})"), MakeTree(65), MakeTree(64.5),
                                 MakeEqualityTest(1e-6), MakeEqualityTest(3),
                                 MakeCircuit(R"({"min": 1, "max": 9, "resolution": 1})",
                                             R"({"op": "sqrt"},)" + MakeThresholdNode(2))}) {
    EXPECT_EQ(CheckEarlierPlan(circuit, MakeEarlierPlan(circuit)), absl::OkStatus());
  }
}

}  // namespace
}  // namespace keylease::compiler::test
