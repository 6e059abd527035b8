#include "compiler/networks/level_selection.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "compiler/networks/network_design.h"

namespace keylease::compiler {
namespace {

// For one ciphertext, what it costs to divide the error by e.
constexpr double kPrecisionCost = 40;

// The selections for the layers from some index on, by the least level of the product before them.
class Suffixes {
 public:
  explicit Suffixes(double error_cost) : error_cost_(error_cost) {}

  double GetPrice(double cost, double error) const { return cost + error_cost_ * error; }

  // The best that can follow a product on `level`, or null.
  const LevelSelection* FindBest(size_t level) const {
    const LevelSelection* best = nullptr;
    for (const auto& [least_level, suffix] : suffixes_) {
      if (least_level > level) break;
      if (!best || GetPrice(suffix.cost, suffix.error) < GetPrice(best->cost, best->error)) {
        best = &suffix;
      }
    }
    return best;
  }

  // Keeps `suffix` with `option` before it, if any, unless `level` has a better one.
  void Offer(size_t level, const ActivationOption* option, const LevelSelection& suffix,
             double added_cost, double added_error) {
    const double cost = suffix.cost + added_cost;
    const double error = suffix.error + added_error;
    const auto [entry, is_new] = suffixes_.try_emplace(level);
    LevelSelection& best = entry->second;
    if (!is_new && !(GetPrice(cost, error) < GetPrice(best.cost, best.error))) return;
    best = {suffix.options, cost, error};
    if (option) best.options.insert(best.options.begin(), option);
  }

 private:
  double error_cost_;
  std::map<size_t, LevelSelection> suffixes_;
};

}  // namespace

// A shortest path from the last layer backward, with the error as a cost too. A result is one level
// below its product, and the next argument one more.
std::optional<LevelSelection> SelectLevels(std::span<const LayerDemand> demands, double error,
                                           size_t min_level, size_t max_sine_level,
                                           const OptionSet& excluded) {
  double error_cost = 0;
  for (const LayerDemand& demand : demands) {
    error_cost += kPrecisionCost * demand.ciphertext_count / error;
  }
  ActivationOption refresh;
  AddBootstrapCost(max_sine_level, refresh);
  Suffixes suffixes(error_cost);
  suffixes.Offer(kMinProductLevel, nullptr, {}, 0, 0);
  for (size_t index = demands.size(); index-- > 0;) {
    const LayerDemand& demand = demands[index];
    if (const LevelSelection* suffix = suffixes.FindBest(max_sine_level - kArcsineDepth + 1)) {
      suffixes.Offer(kSineInputLevel + 1, nullptr, LevelSelection(*suffix),
                     refresh.GetCost(demand.ciphertext_count), demand.refresh_error);
    }
    Suffixes longer(error_cost);
    for (const ActivationOption& option : demand.options) {
      const size_t level = option.gates.front().GetArgumentLevel();
      const LevelSelection* suffix = suffixes.FindBest(option.gates.back().product_level);
      if (!suffix || level < min_level || excluded.contains(&option)) continue;
      longer.Offer(level + 2, &option, *suffix,
                   option.GetCost(demand.ciphertext_count) + demand.matrix_cost * level,
                   demand.gain * option.error);
    }
    suffixes = std::move(longer);
  }
  const LevelSelection* best = suffixes.FindBest(SIZE_MAX);
  return best ? std::optional(*best) : std::nullopt;
}

}  // namespace keylease::compiler
