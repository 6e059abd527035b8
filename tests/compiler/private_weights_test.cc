// What the subscriber of a catalog model gets of its plans.
#include "plan/private_weights.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "compiler/compiler.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::compiler {
namespace {

// `nodes` follow a weighted sum of x, and end with the node y.
Circuit MakeModel(std::string_view nodes, double sign = 1) {
  Circuit circuit =
      ParseCircuit(fmt::format(R"({{"name": "model", "max_error": 0.001, "max_records": 1000000,
      "inputs": [{{"name": "x", "length": 6, "min": -1, "max": 1}}],
      "nodes": [{{"name": "hidden-node", "op": "affine", "inputs": ["x"], "bias": 0.3183,
                  "weights": [[{}, -0.5772, 0.6931, 0.4343, -0.7854, 0.2679]]}}, {}],
      "outputs": ["y"]}})",
                               sign * 0.9159, nodes))
          .value();
  circuit.has_private_weights = true;
  return circuit;
}

std::vector<double> GetKnownRecord(const v1::Plan& plan, size_t index) {
  std::vector<double> record;
  for (const v1::PlanInput* block : plan::ListBlocks(plan.inputs())) {
    std::ranges::copy(plan::GetKnownAnswer(*block, index), std::back_inserter(record));
  }
  return record;
}

void CheckInterfaces(std::string_view nodes) {
  SCOPED_TRACE(nodes);
  std::set<std::vector<double>> known_records;
  for (const uint64_t record_count : {1, 100, 1'000'000}) {
    for (const double sign : {1, -1}) {
      const v1::Plan plan =
          Compile(MakeModel(nodes, sign), {}, {.record_count = record_count}).value();
      ASSERT_TRUE(plan::HasPrivateWeights(plan.SerializeAsString()));
      const v1::Plan interface =
          plan::ParsePlan(plan::ExtractInterface(plan).SerializeAsString()).value();
      EXPECT_EQ(interface.error_bound(), plan.error_bound());
      EXPECT_EQ(plan::GetRequiredKeys(interface).size(), plan::GetRequiredKeys(plan).size());
      for (const char* text :
           {"0.9159", "0.5772", "0.6931", "0.4343", "0.7854", "0.2679", "1.7724", "hidden-node",
            "constants", "instructions", "weight_blocks", "lane_weights"}) {
        EXPECT_THAT(interface.DebugString(), testing::Not(testing::HasSubstr(text)));
      }
      for (size_t index = 0; index < 4; ++index)
        known_records.insert(GetKnownRecord(interface, index));
    }
  }
  EXPECT_LE(known_records.size(), 2);
}

TEST(PrivateWeightsTest, NoInterfaceHasAWeightOrMoreThanTheSameTwoKnownAnswers) {
  CheckInterfaces(
      R"({"name": "y", "op": "multiply", "inputs": ["hidden-node"], "constant": 1.7724})");
  CheckInterfaces(R"({"name": "y", "op": "sigmoid", "inputs": ["hidden-node"]})");
  CheckInterfaces(
      R"({"name": "y", "op": "polynomial", "inputs": ["hidden-node"], "coefficients": [0, 1.7724, 0.1, 0.02]})");
  CheckInterfaces(R"({"name": "y", "op": "sum_records", "inputs": ["hidden-node"]})");
}

TEST(PrivateWeightsTest, TheKnownAnswerOfARoundedOutputIsTheValueBeforeRounding) {
  Circuit circuit = ParseCircuit(R"({"name": "model", "outputs": ["y"],
      "inputs": [{"name": "x", "length": 1, "min": 2, "max": 3, "resolution": 1}],
      "nodes": [{"name": "z", "op": "sqrt", "inputs": ["x"]},
                {"name": "y", "op": "round", "inputs": ["z"]}]})")
                        .value();
  circuit.has_private_weights = true;
  const v1::Plan plan = Compile(circuit, {}).value();
  EXPECT_NEAR(plan.outputs(0).known_answer(0), std::sqrt(plan.inputs(0).known_answer(0)), 1e-9);
}

TEST(PrivateWeightsTest, AnOrdinaryPlanIsNotPrivate) {
  Circuit circuit = MakeModel(R"({"name": "y", "op": "sigmoid", "inputs": ["hidden-node"]})");
  circuit.has_private_weights = false;
  EXPECT_FALSE(plan::HasPrivateWeights(Compile(circuit, {}).value().SerializeAsString()));
}

}  // namespace
}  // namespace keylease::compiler
