// Networks with degenerate weights, at about the least max_error that admits them. Their errors
// come close to their bounds, which those of ordinary networks do not.

#include <cmath>
#include <numeric>

#include "compiler/networks/network_planner.h"
#include "plan/noise_budget.h"
#include "tests/compiler/network_fixture.h"

namespace keylease::compiler::test {
namespace {

// Of a record in GetSmallRing.
constexpr size_t kMaxWidth = 16;

class ExtremeNetworkGenerator {
 public:
  explicit ExtremeNetworkGenerator(uint64_t seed) : random_(seed) {}

  // The ranges of the inputs have any size, and may be narrow and far from zero.
  Json DrawCircuit() {
    length_ = 1 + random_() % (2 * kMaxWidth);
    const size_t input_length = length_;
    const double max_offset_exponent = random_() % 2 == 0 ? 0 : 4;
    std::vector<double> minimums;
    std::vector<double> maximums;
    std::vector<double> factors;
    std::vector<double> offsets;
    for (size_t index = 0; index < length_; ++index) {
      const double radius = DrawMagnitude(-6, 6);
      const double offset = DrawNormal() * DrawMagnitude(0, max_offset_exponent);
      minimums.push_back(radius * (offset - 1));
      maximums.push_back(radius * (offset + 1));
      factors.push_back(1 / radius);
      offsets.push_back(-offset);
    }
    AddConstant("multiply", factors);
    AddConstant("add", offsets);
    for (size_t count = 1 + random_() % 2; count > 0; --count) {
      AddDense(1 + random_() % (kMaxWidth - 1));
      AddActivation();
    }
    if (random_() % 2 == 0) AddDense(1 + random_() % 3);
    Json circuit = Json::parse(MakeChainJson(input_length, -1, 1, nodes_));
    circuit["inputs"][0].update({{"min", minimums}, {"max", maximums}});
    return circuit;
  }

 private:
  double DrawNormal() { return std::normal_distribution()(random_); }
  double DrawMagnitude(double min_exponent, double max_exponent) {
    return std::pow(10, std::uniform_real_distribution(min_exponent, max_exponent)(random_));
  }
  std::string GetName() const { return fmt::format("n{}", nodes_.size() - 1); }

  void AddConstant(const std::string& operation, const Json& constant) {
    nodes_.push_back({{"op", operation}, {"constant", constant}});
  }

  // Its weights are all equal, on one diagonal, of very different magnitudes, or in pairs of rows
  // that nearly cancel.
  void AddDense(size_t width) {
    const size_t style = random_() % 4;
    std::vector rows(width, std::vector(length_, 1.0 / length_));
    std::vector<double> bias;
    for (size_t row = 0; row < width; ++row) {
      for (size_t column = 0; column < length_; ++column) {
        double& weight = rows[row][column];
        if (style == 1) weight = column == row % length_ ? 1 : 0;
        if (style == 2) weight = DrawNormal() * DrawMagnitude(-12, 0);
        if (style == 3) {
          weight = row % 2 == 0 ? weight * DrawNormal() : -(1 + 1e-7) * rows[row - 1][column];
        }
      }
      bias.push_back(row == 0 || random_() % 2 == 0 ? 0 : DrawNormal());
    }
    nodes_.push_back({{"op", "affine"}, {"weights", rows}, {"bias", bias}});
    length_ = width;
  }

  void AddActivation() {
    const std::string operand = GetName();
    switch (random_() % 5) {
      case 0:
        return nodes_.push_back(MakeNode("relu"));
      case 1:
        return nodes_.push_back(MakeNode("abs"));
      case 2:
        return AddConstant("minimum", 0);
      case 3:
        AddConstant("multiply", DrawMagnitude(-2, 1));
        nodes_.push_back(MakeNode(random_() % 2 == 0 ? "erf" : "sigmoid"));
        AddConstant("add", DrawNormal());
        return nodes_.push_back(MakeNode("multiply", {operand, GetName()}));
      default:
        nodes_.push_back(MakeNode("multiply", {operand, operand}));
        nodes_.push_back(MakeNode("sum"));
        AddConstant("add", DrawMagnitude(-4, 1));
        nodes_.push_back(MakeNode("sqrt"));
        nodes_.push_back({{"op", "affine"}, {"weights", std::vector(length_, std::vector{1.0})}});
        return nodes_.push_back(MakeNode("divide", {operand, GetName()}));
    }
  }

  std::mt19937_64 random_;
  std::vector<Json> nodes_;
  size_t length_ = 0;
};

// The second half of the records approach the centers of the ranges, where the kinks are.
Records DrawRecords(const Circuit& circuit, size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  Records records = DrawInputs(circuit, count, random).front();
  const CircuitNode& input = circuit.nodes[0];
  for (size_t record = count / 2; record < count; ++record) {
    for (size_t index = 0; index < input.length; ++index) {
      double& value = records[record * input.length + index];
      value = std::lerp(std::midpoint(input.minimum[index], input.maximum[index]), value,
                        std::exp2(20 - 40.0 * (record + 1) / count));
    }
  }
  return records;
}

TEST(ExtremeNetwork, ErrorsApproachButDoNotExceedTheirBounds) {
  const ckks::Parameters ring = GetSmallRing();
  LocalRunner runner(ring);
  double max_bound_fraction = 0;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    Json document = ExtremeNetworkGenerator(seed).DrawCircuit();
    Circuit circuit;
    absl::StatusOr<v1::Plan> plan;
    for (int exponent = -5; exponent <= -1 && !plan.ok(); ++exponent) {
      document["max_error"] = std::pow(10, exponent);
      circuit = ParseCircuit(document.dump()).value();
      WorkBudget budget(kUnlimitedWork);
      const auto planner = NetworkPlanner::Create(circuit, ring, budget);
      ASSERT_NE(planner, nullptr);
      plan = planner->PlanBatch(1);
    }
    ASSERT_EQ(plan.status(), absl::OkStatus());
    EXPECT_GE(plan::GetSafeOutputCount(*plan), plan::kMinSafeOutputCount);
    const Records records = DrawRecords(circuit, 2 * plan->records_per_chunk() - 1, seed);
    const double bound_fraction = runner.Run(circuit, *plan, {records}).value().bound_fraction;
    EXPECT_LE(bound_fraction, 1);
    max_bound_fraction = std::max(max_bound_fraction, bound_fraction);
  }
  EXPECT_GT(max_bound_fraction, 0.9);
}

}  // namespace
}  // namespace keylease::compiler::test
