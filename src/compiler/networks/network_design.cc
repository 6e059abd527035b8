#include "compiler/networks/network_design.h"

#include <algorithm>
#include <bit>

namespace keylease::compiler {
namespace {

using ckks::PrimeSet;

// So a giant step is an eighth of the slots at any period, and all periods share its key.
constexpr size_t kGiantCount = 8;
// With kInputRescaleCount, the weights have as many bits.
constexpr double kInputScale = 0x1p75;
constexpr double kOutputScale = 0x1p46;

bool ReadsBlock(const NetworkLayer& layer, const UnitBlock& block) {
  return std::ranges::any_of(layer.rows, [&](const UnitRow& row) {
    return GetMaxMagnitude(std::span(row.weights).subspan(block.first_unit, block.unit_count)) > 0;
  });
}

}  // namespace

size_t NetworkDesign::GetBabyCount() const { return std::max<size_t>(period / kGiantCount, 1); }

NetworkDesign DesignNetwork(const ckks::Parameters& parameters, const ReluNetwork& network,
                            size_t period, std::span<const CertifiedRelu* const> relus) {
  const size_t input_length = network.GetInputLength();
  NetworkDesign design{period,
                       relus.front()->design.levels.GetArgumentLevel() + kInputRescaleCount,
                       {0, input_length, std::bit_ceil(input_length), kInputScale}};
  design.reduced_input = design.input;
  design.reduced_input.scale *= kInputMultiplier / parameters.GetPrime(design.input_level - 1);
  std::vector<UnitBlock> blocks = {design.input};
  for (size_t index = 0; index < network.layers.size(); ++index) {
    const NetworkLayer& layer = network.layers[index];
    LayerDesign& entry = design.layers.emplace_back();
    entry.relu = index < relus.size() ? relus[index] : nullptr;
    entry.result_level = entry.relu ? entry.relu->design.levels.GetArgumentLevel() : 1;
    entry.level = index == 0 ? design.input_level : entry.result_level + 1;
    entry.result_scale = entry.relu ? kArgumentScale : kOutputScale;
    entry.sum_scale = entry.result_scale / 2 *
                      ckks::GetScaleFactor(parameters, PrimeSet::MakePrefix(entry.result_level),
                                           PrimeSet::MakePrefix(entry.level));
    for (const UnitBlock& block : blocks) {
      if (ReadsBlock(layer, block)) entry.operands.push_back(block);
    }
    // A constant layer still needs a ciphertext.
    if (entry.operands.empty()) entry.operands = {blocks.back()};
    blocks.front() = design.reduced_input;
    for (size_t offset = 0; entry.relu && offset < layer.GetWidth(); offset += period) {
      blocks.push_back({layer.first_unit + offset, std::min(period, layer.GetWidth() - offset),
                        period, entry.relu->design.result_scale, entry.relu});
    }
  }
  return design;
}

}  // namespace keylease::compiler
