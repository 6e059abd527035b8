#include "tests/faults/client/circuits.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

namespace keylease::faults {
namespace {

using Json = nlohmann::json;
using Row = std::vector<double>;

struct Layer {
  // A circuit node without its name and inputs.
  Json node;
  std::function<Row(std::span<const double>)> apply;
};

struct MatrixEntry {
  size_t row;
  size_t column;
  double weight;
};

// The first layer reads all inputs, and each other layer reads its predecessor.
Circuit ChainLayers(const std::string& name, size_t input_length, std::vector<Layer> layers,
                    const std::vector<std::string>& input_names = {"x"}) {
  Json json = {{"name", name}, {"max_error", kMaxError}};
  for (const std::string& input_name : input_names) {
    json["inputs"].push_back(
        {{"name", input_name}, {"length", input_length}, {"min", -1}, {"max", 1}});
  }
  std::vector<std::string> operands = input_names;
  for (size_t index = 0; index < layers.size(); ++index) {
    Json node = std::move(layers[index].node);
    node["inputs"] = operands;
    operands = {fmt::format("layer_{}", index)};
    node["name"] = operands.front();
    json["nodes"].push_back(std::move(node));
  }
  json["outputs"] = operands;
  return {name, json.dump(), input_names, input_length,
          [layers = std::move(layers)](std::span<const double> record) {
            Row row(record.begin(), record.end());
            for (const Layer& layer : layers) row = layer.apply(row);
            return row;
          }};
}

Layer MakeAffineLayer(size_t row_count, std::vector<MatrixEntry> entries) {
  Json node = {{"op", "affine"}, {"row_count", row_count}};
  for (const MatrixEntry& entry : entries) {
    node["entries"].push_back({entry.row, entry.column, entry.weight});
  }
  return {std::move(node),
          [row_count, entries = std::move(entries)](std::span<const double> input) {
            Row output(row_count);
            for (const MatrixEntry& entry : entries) {
              output[entry.row] += entry.weight * input[entry.column];
            }
            return output;
          }};
}

// The absolute values of each row sum to at most 16.
Layer DrawDenseLayer(Random& random, size_t row_count, size_t column_count) {
  std::vector<MatrixEntry> entries;
  for (const double value : DrawValues(random, row_count * column_count)) {
    entries.push_back(
        {entries.size() / column_count, entries.size() % column_count, value * 16 / column_count});
  }
  return MakeAffineLayer(row_count, std::move(entries));
}

Layer MakeElementLayer(Json node, double (*function)(double)) {
  return {std::move(node), [function](std::span<const double> input) {
            Row output(input.size());
            std::transform(input.begin(), input.end(), output.begin(), function);
            return output;
          }};
}

Layer MakeRollingSumLayer(size_t window) {
  const auto sum_windows = [window](std::span<const double> input) {
    Row output;
    for (auto first = input.begin(); first + window <= input.end(); ++first) {
      output.push_back(std::accumulate(first, first + window, 0.0));
    }
    return output;
  };
  return {{{"op", "rolling_sum"}, {"window", window}}, sum_windows};
}

}  // namespace

size_t DrawInteger(Random& random, size_t min, size_t max) {
  return std::uniform_int_distribution<size_t>(min, max)(random);
}

bool DrawEvent(Random& random, double probability) {
  return std::bernoulli_distribution(probability)(random);
}

std::chrono::milliseconds DrawDelay(Random& random, double mean_seconds) {
  const double seconds = std::exponential_distribution(1 / mean_seconds)(random);
  return std::chrono::milliseconds(std::lround(1000 * seconds));
}

std::vector<double> DrawValues(Random& random, size_t count) {
  std::vector<double> values(count);
  for (double& value : values) value = std::uniform_real_distribution<double>(-1, 1)(random);
  return values;
}

Circuit GenerateRiskScore(Random& random) {
  const size_t feature_count = DrawInteger(random, 20, 64);
  return ChainLayers(
      "risk_score", feature_count,
      {DrawDenseLayer(random, 1, feature_count),
       MakeElementLayer({{"op", "sigmoid"}}, [](double x) { return 1 / (1 + std::exp(-x)); })});
}

Circuit GenerateMatrixProduct(Random& random) {
  const size_t row_count = DrawInteger(random, 1, 4) * 16;
  return ChainLayers("matrix_product", 64, {DrawDenseLayer(random, row_count, 64)});
}

Circuit GenerateRollingSum(Random& random, size_t length) {
  return ChainLayers("rolling_sum", length, {MakeRollingSumLayer(DrawInteger(random, 7, 48))});
}

Circuit MakePublishedSum() {
  constexpr size_t kLength = 8;
  constexpr size_t kWindow = 2;
  Circuit circuit = ChainLayers("published_sum", kLength, {MakeRollingSumLayer(kWindow)});
  Json json = Json::parse(circuit.json);
  json.update({{"publish", true}, {"max_published_outputs", kMaxPublishedOutputs}});
  circuit.json = json.dump();
  circuit.published_outputs_per_record = kLength - kWindow + 1;
  return circuit;
}

Circuit GenerateDeepNetwork(Random& random, size_t width) {
  constexpr size_t kLayerCount = 5;
  constexpr size_t kDiagonalCount = 12;
  std::vector<size_t> offsets(width - 1);
  std::iota(offsets.begin(), offsets.end(), 1);
  std::shuffle(offsets.begin(), offsets.end(), random);
  std::vector<Layer> layers;
  for (size_t layer_index = 0; layer_index < kLayerCount; ++layer_index) {
    std::vector<MatrixEntry> entries;
    for (size_t row = 0; row < width; ++row) {
      entries.push_back({row, row, 0.6});
      size_t offset_index = layer_index * kDiagonalCount;
      for (const double value : DrawValues(random, kDiagonalCount)) {
        entries.push_back(
            {row, (row + offsets[offset_index++]) % width, value * 0.4 / kDiagonalCount});
      }
    }
    layers.push_back(MakeAffineLayer(width, std::move(entries)));
    layers.push_back(MakeElementLayer({{"op", "polynomial"}, {"coefficients", {0, 1.5, 0, -0.5}}},
                                      [](double x) { return 1.5 * x - 0.5 * x * x * x; }));
  }
  return ChainLayers("deep_network", width, std::move(layers));
}

Circuit RequestMerging(Circuit circuit) {
  Json json = Json::parse(circuit.json);
  json["merge_jobs"] = true;
  circuit.json = json.dump();
  return circuit;
}

Circuit MakeElementProduct() {
  constexpr size_t kLength = 8;
  const auto multiply = [](std::span<const double> record) {
    Row output(kLength);
    for (size_t i = 0; i < kLength; ++i) output[i] = record[i] * record[kLength + i];
    return output;
  };
  return ChainLayers("element_product", kLength, {{{{"op", "multiply"}}, multiply}}, {"x", "y"});
}

}  // namespace keylease::faults
