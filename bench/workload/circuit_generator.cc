// The circuits of the benchmark's traffic.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "bench/workload/converted_models.h"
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

// A cycle in which the larger batches have one count from each equal part of their range.
std::vector<uint32_t> DrawMixRecordCounts(const v1::Scenario& scenario, Random& random) {
  if (scenario.max_record_count() == 0) return {};
  const size_t larger_count = std::lround(kMixBatchCount * (1 - scenario.single_record_share()));
  std::vector<uint32_t> counts(kMixBatchCount, 1);
  for (size_t index = 0; index < larger_count; ++index) {
    const double quantile = (index + std::uniform_real_distribution()(random)) / larger_count;
    counts[index] = 2 + static_cast<uint32_t>(quantile * (scenario.max_record_count() - 1));
  }
  std::shuffle(counts.begin(), counts.end(), random);
  return counts;
}

// `mix_index` is as in GetCircuitShares.
WorkloadCircuit GenerateMixCircuit(size_t mix_index, size_t tenant_index, Random& random) {
  constexpr std::array kGenerators = {GenerateRiskScore, GenerateMatrixProduct, GenerateRollingSum,
                                      GenerateDeepNetwork};
  if (mix_index < kGenerators.size()) return kGenerators[mix_index](random);
  switch (mix_index - kGenerators.size()) {
    case 0:
      return MakePrivateModel("logistic", random);
    case 1:
      return GetConvertedModel("framingham");
    case 2:
      return GetConvertedModel("news2");
    case 3:
      return GetConvertedModel("ckd_epi");
    default:
      return MakePrivateModel(tenant_index % 2 == 0 ? "xgboost" : "lightgbm", random);
  }
}

}  // namespace

std::vector<WorkloadTenant> GenerateTenants(const v1::Scenario& scenario, uint64_t seed) {
  const std::array shares = GetCircuitShares(scenario.mix());
  Random random(seed);
  std::vector<WorkloadTenant> tenants(scenario.tenant_count());
  for (size_t index = 0; index < tenants.size(); ++index) {
    tenants[index].name = fmt::format("tenant-{}", index);
    std::vector<WorkloadCircuit>& circuits = tenants[index].circuits;
    for (size_t i = 0; i < shares.size(); ++i) {
      if (shares[i] == 0) continue;
      circuits.push_back(GenerateMixCircuit(i, index, random));
      circuits.back().mix_record_counts = DrawMixRecordCounts(scenario, random);
    }
    for (const v1::BulkTraffic& traffic : scenario.bulk_traffic()) {
      if (index % traffic.tenant_stride() != 0) continue;
      const size_t circuit_index = GetBulkCircuitIndex(scenario.mix(), traffic);
      if (circuit_index == circuits.size()) {
        circuits.push_back(MakePrivateModel("relu_network", random));
        circuits.back().event_record_counts.clear();
      }
      circuits[circuit_index].event_record_counts.insert(traffic.record_count());
    }
  }
  return tenants;
}

}  // namespace keylease::bench
