#include "compiler/networks/level_selection.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "compiler/networks/key_shapes.h"

namespace keylease::compiler {
namespace {

// The last product, and the last layer, take a level each.
constexpr size_t kMinProductLevel = 3;
// A last stage of degree 3 would not be flat enough.
constexpr size_t kMinLastSegmentDepth = 3;
constexpr size_t kMaxBootstrapCount = 3;
// With fewer, errors would leave the next ReLU's margin. More would be below the noise.
constexpr double kMinReluBits = 10;
constexpr double kMaxReluBits = 28;
// A bootstrap's transforms serve two ciphertexts. Its cosine serves one.
constexpr double kTransformCost = 60;
constexpr double kTransformCostPerLevel = 10;
constexpr double kCosineCost = 80;
constexpr double kCosineCostPerLevel = 7;
constexpr double kMatrixCostPerLevel = 8;
// For one ciphertext, what it costs to divide the error by e.
constexpr double kPrecisionCost = 40;

struct ReluOption {
  ReluLevels levels;
  double error = 0;
};

// Appends `levels`, and each way to append segments to it.
void AddOptions(ReluLevels& levels, std::vector<ReluOption>& options) {
  std::vector<size_t>& starts = levels.segment_levels;
  if (starts.back() >= levels.product_level + kMinLastSegmentDepth) {
    const double bits = EstimateReluBits(levels);
    if (bits >= kMinReluBits) options.push_back({levels, std::exp2(-std::min(bits, kMaxReluBits))});
  }
  if (starts.size() > kMaxBootstrapCount) return;
  // Only the last two bootstraps may give fewer levels than they can.
  if (starts.size() > 2 && starts[starts.size() - 2] < kMaxSineLevel) return;
  for (size_t level = kSineInputLevel + 2; level <= kMaxSineLevel; ++level) {
    starts.push_back(level);
    AddOptions(levels, options);
    starts.pop_back();
  }
}

// Those of one product level and argument level that no cheaper one beats.
void AddEfficientOptions(ReluLevels levels, std::vector<ReluOption>& options) {
  std::vector<ReluOption> all_options;
  AddOptions(levels, all_options);
  std::ranges::stable_sort(
      all_options, {}, [](const ReluOption& option) { return EstimateReluCost(option.levels, 1); });
  double least_error = INFINITY;
  for (ReluOption& option : all_options) {
    if (option.error >= least_error) continue;
    least_error = option.error;
    options.push_back(std::move(option));
  }
}

const std::vector<ReluOption>& GetOptions() {
  static const std::vector<ReluOption> kOptions = [] {
    std::vector<ReluOption> options;
    for (size_t level = kSineInputLevel; level <= kMaxNetworkLevel - kInputRescaleCount; ++level) {
      for (size_t product_level = kMinProductLevel; product_level <= level; ++product_level) {
        AddEfficientOptions({{level}, product_level}, options);
      }
    }
    return options;
  }();
  return kOptions;
}

struct Suffix {
  std::vector<ReluLevels> layers;
  double cost = INFINITY;
};

}  // namespace

double EstimateReluCost(const ReluLevels& levels, size_t ciphertext_count) {
  const size_t transform_count = (ciphertext_count + 1) / 2;
  double cost = ciphertext_count * kMatrixCostPerLevel * levels.GetArgumentLevel();
  for (size_t index = 0; index < levels.segment_levels.size(); ++index) {
    const size_t first = levels.segment_levels[index];
    const size_t last = levels.GetEndLevel(index);
    cost += ciphertext_count * (first - last) * (first + last + 1) / 2.0;
    if (index == 0) continue;
    cost += transform_count * (kTransformCost + kTransformCostPerLevel * first) +
            ciphertext_count * (kCosineCost + kCosineCostPerLevel * first);
  }
  return cost;
}

// A shortest path from the last layer backward, with the error as a cost too. A ReLU's result is
// one level below its product, and the next argument one more.
std::vector<ReluLevels> SelectReluLevels(std::span<const LayerDemand> demands, double error,
                                         size_t min_level) {
  double error_cost = 0;
  for (const LayerDemand& demand : demands) {
    error_cost += kPrecisionCost * demand.ciphertext_count / error;
  }
  // By the level of the product that precedes them, the best levels of the later ReLUs.
  std::map<size_t, Suffix> suffixes = {{kMinProductLevel, {.cost = 0}}};
  for (size_t index = demands.size(); index-- > 0;) {
    const auto [gain, ciphertext_count] = demands[index];
    std::map<size_t, Suffix> longer;
    for (const auto& [levels, relu_error] : GetOptions()) {
      const auto suffix = suffixes.find(levels.product_level);
      if (suffix == suffixes.end() || levels.GetArgumentLevel() < min_level) continue;
      const double cost = suffix->second.cost + EstimateReluCost(levels, ciphertext_count) +
                          error_cost * gain * relu_error;
      Suffix& best = longer[levels.GetArgumentLevel() + 2];
      if (!(cost < best.cost)) continue;
      best = {suffix->second.layers, cost};
      best.layers.insert(best.layers.begin(), levels);
    }
    if (longer.empty()) return {};
    suffixes = std::move(longer);
  }
  return std::ranges::min_element(suffixes, {}, [](const auto& entry) { return entry.second.cost; })
      ->second.layers;
}

}  // namespace keylease::compiler
