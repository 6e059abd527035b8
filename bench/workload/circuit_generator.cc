// The circuits of the benchmark's traffic.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "bench/workload/workload.h"

namespace keylease::bench {
namespace {

using Json = nlohmann::ordered_json;
using Random = std::mt19937_64;

constexpr double kMaxError = 0.001;

int DrawInteger(Random& random, int min, int max) {
  return std::uniform_int_distribution(min, max)(random);
}

// Returns `count` weights whose absolute values sum to just under `absolute_sum`.
std::vector<double> DrawWeights(Random& random, size_t count, double absolute_sum) {
  std::vector<double> weights(count);
  double sum = 0;
  for (double& weight : weights) {
    weight = std::uniform_real_distribution(-1.0, 1.0)(random);
    sum += std::abs(weight);
  }
  for (double& weight : weights) weight = std::trunc(weight * absolute_sum / sum * 1e6) / 1e6;
  return weights;
}

// The input "x" has elements in [-1, 1]. Each node reads the one before it, and the last is the
// output.
WorkloadCircuit MakeSequentialCircuit(const std::string& name, int input_length, Json nodes) {
  std::string previous = "x";
  for (size_t i = 0; i < nodes.size(); ++i) {
    nodes[i]["inputs"] = Json::array({previous});
    nodes[i]["name"] = previous = fmt::format("{}_{}", nodes[i]["op"].get<std::string>(), i);
  }
  const Json input = {{"name", "x"}, {"length", input_length}, {"min", -1}, {"max", 1}};
  const Json circuit = {{"name", name},
                        {"max_error", kMaxError},
                        {"inputs", Json::array({input})},
                        {"nodes", nodes},
                        {"outputs", Json::array({previous})}};
  return {name, circuit.dump()};
}

WorkloadCircuit GenerateRiskScore(Random& random) {
  constexpr double kMaxLogit = 16;
  const int feature_count = DrawInteger(random, 20, 64);
  std::vector<double> weights = DrawWeights(random, feature_count + 1, kMaxLogit);
  const double bias = weights.back();
  weights.pop_back();
  return MakeSequentialCircuit(
      "risk_score", feature_count,
      Json::array({{{"op", "affine"}, {"weights", Json::array({weights})}, {"bias", bias}},
                   {{"op", "sigmoid"}}}));
}

WorkloadCircuit GenerateMatrixProduct(Random& random) {
  const bool is_square = DrawInteger(random, 0, 1) == 0;
  const int row_count = is_square ? 64 : DrawInteger(random, 8, 48);
  const int column_count = is_square ? 64 : DrawInteger(random, 49, 128);
  Json rows = Json::array();
  for (int i = 0; i < row_count; ++i) rows.push_back(DrawWeights(random, column_count, 16));
  return MakeSequentialCircuit("matrix_product", column_count,
                               Json::array({{{"op", "affine"}, {"weights", rows}}}));
}

WorkloadCircuit GenerateRollingSum(Random& random) {
  return MakeSequentialCircuit(
      "rolling_sum", 256,
      Json::array({{{"op", "rolling_sum"}, {"window", DrawInteger(random, 7, 48)}}}));
}

WorkloadCircuit GenerateDeepNetwork(Random& random) {
  constexpr int kWidth = 256;
  constexpr int kLayerCount = 5;
  constexpr int kOffsetsPerLayer = 12;
  constexpr double kMainDiagonal = 0.6;
  std::vector<int> offsets(kWidth - 1);
  std::iota(offsets.begin(), offsets.end(), 1);
  std::shuffle(offsets.begin(), offsets.end(), random);
  Json nodes = Json::array();
  for (int layer = 0; layer < kLayerCount; ++layer) {
    Json entries = Json::array();
    for (int row = 0; row < kWidth; ++row) {
      entries.push_back({row, row, kMainDiagonal});
      const std::vector<double> weights = DrawWeights(random, kOffsetsPerLayer, 1 - kMainDiagonal);
      for (int i = 0; i < kOffsetsPerLayer; ++i) {
        entries.push_back(
            {row, (row + offsets[layer * kOffsetsPerLayer + i]) % kWidth, weights[i]});
      }
    }
    nodes.push_back({{"op", "affine"}, {"row_count", kWidth}, {"entries", entries}});
    nodes.push_back({{"op", "polynomial"}, {"coefficients", {0, 1.5, 0, -0.5}}});
  }
  return MakeSequentialCircuit("deep_network", kWidth, nodes);
}

}  // namespace

std::vector<WorkloadTenant> GenerateTenants(const v1::Scenario& scenario, uint64_t seed) {
  constexpr std::array kGenerators = {GenerateRiskScore, GenerateMatrixProduct, GenerateRollingSum,
                                      GenerateDeepNetwork};
  const std::array shares = GetCircuitShares(scenario.mix());
  Random random(seed);
  std::vector<WorkloadTenant> tenants(scenario.tenant_count());
  for (size_t index = 0; index < tenants.size(); ++index) {
    tenants[index].name = fmt::format("tenant-{}", index);
    for (size_t i = 0; i < shares.size(); ++i) {
      if (shares[i] > 0) tenants[index].circuits.push_back(kGenerators[i](random));
    }
  }
  return tenants;
}

}  // namespace keylease::bench
