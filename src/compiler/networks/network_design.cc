#include "compiler/networks/network_design.h"

#include <algorithm>

namespace keylease::compiler {
namespace {

using ckks::PrimeSet;

// With kInputRescaleCount, the weights have as many bits.
constexpr double kInputScale = 0x1p75;
constexpr double kOutputScale = 0x1p46;
// At that scale, a larger bias would not fit the last prime.
constexpr double kMaxOutputBias = 3;
// Degree 7 would leave one more level, which holds no further layer, and have twice the deviation.
constexpr size_t kRefreshArcsineDegree = (1 << kArcsineDepth) - 1;
constexpr double kRefreshMessageRatio = 0.1;

// Null if it has no design.
std::shared_ptr<const Refresh> DesignRefresh(const NetworkKeyShapes& keys, double scale,
                                             WorkBudget& budget) {
  budget.Charge(2 * kCertificateWork);
  auto designs =
      DesignBootstraps(keys, {.output_prime_count = keys.GetMaxSineLevel() - kArcsineDepth,
                              .arcsine_degree = kRefreshArcsineDegree,
                              .message_ratio = kRefreshMessageRatio,
                              .input_scale = scale,
                              .output_scale = kArgumentScale});
  if (!designs.ok()) return nullptr;
  const ckks::SlotError noise = BoundBootstrapNoise(keys.GetParameters(), *designs);
  return std::make_shared<Refresh>(Refresh{*std::move(designs), noise});
}

double SelectOutputScale(const NetworkLayer& layer) {
  double max_bias = kMaxOutputBias;
  for (const UnitRow& row : layer.rows) max_bias = std::max(max_bias, std::abs(row.bias));
  return kOutputScale * kMaxOutputBias / max_bias;
}

LayerDesign DesignLevels(const ckks::Parameters& parameters, const CertifiedActivation* activation,
                         size_t rescale_count, double result_scale) {
  LayerDesign layer{.activation = activation};
  layer.result_level = activation ? activation->gates.front().levels.GetArgumentLevel() : 1;
  layer.level = layer.result_level + rescale_count;
  layer.result_scale = result_scale;
  layer.sum_scale = layer.result_scale / 2 *
                    ckks::GetScaleFactor(parameters, PrimeSet::MakePrefix(layer.result_level),
                                         PrimeSet::MakePrefix(layer.level));
  return layer;
}

}  // namespace

std::optional<NetworkDesign> DesignNetwork(const NetworkKeyShapes& keys,
                                           const NeuralNetwork& network,
                                           const NetworkLayout& layout,
                                           std::span<const CertifiedActivation* const> activations,
                                           bool allows_pairs, WorkBudget& budget) {
  const ckks::Parameters& parameters = keys.GetParameters();
  NetworkDesign design{&layout, 0, kInputScale};
  // By block after the input, the index of its layer.
  std::vector<size_t> sources;
  for (size_t index = 0; index < layout.matrices.size(); ++index) {
    const bool is_hidden = index < activations.size();
    const LayerDesign& layer = design.layers.emplace_back(DesignLevels(
        parameters, is_hidden ? activations[index] : nullptr, index == 0 ? kInputRescaleCount : 1,
        is_hidden ? kArgumentScale : SelectOutputScale(network.layers.back())));
    if (layout.IsInput(layout.matrices[index].diagonal_counts.begin()->first)) {
      design.input_level = std::max(design.input_level, layer.level + (index > 0));
    }
    sources.insert(sources.end(), layout.matrices[index].block_count, index);
  }
  std::vector<std::shared_ptr<const Refresh>> refreshes(activations.size());
  for (size_t index = 0; index < design.layers.size(); ++index) {
    LayerDesign& layer = design.layers[index];
    for (const auto& [block_index, count] : layout.matrices[index].diagonal_counts) {
      UnitBlock& block = layer.operands[block_index];
      if (layout.IsInput(block_index)) {
        block.scale = kInputScale;
        if (index > 0)
          block.scale *= kInputMultiplier / parameters.GetPrime(design.input_level - 1);
        continue;
      }
      const size_t source = sources[block_index - layout.input_block_count];
      const GateDesign& gate = activations[source]->gates.back();
      block = {gate.result_scale, activations[source]};
      if (gate.levels.product_level > layer.level) continue;
      if (gate.levels.product_level <= kSineInputLevel ||
          layer.level > keys.GetMaxSineLevel() - kArcsineDepth) {
        return std::nullopt;
      }
      if (!refreshes[source]) refreshes[source] = DesignRefresh(keys, block.scale, budget);
      if (!refreshes[source]) return std::nullopt;
      block.refresh = refreshes[source];
      block.scale = block.refresh->bootstraps.front().GetOutputScale();
    }
    layer.pairs_results = allows_pairs && !layout.matrices[index].paired_diagonal_counts.empty();
    for (auto& [block_index, block] : layer.operands) {
      if (layer.pairs_results && block.activation != nullptr) block.scale *= 2;
    }
  }
  return design;
}

}  // namespace keylease::compiler
