// A circuit has only matrices, so nothing here knows of a convolution. But its rows are translates
// of each other, and two orders profit from that. Placing each row where it needs the fewest new
// diagonals interleaves the channels in the gaps that a stride leaves, as long as they fit there.
// Spreading the rows in the order of the inputs that they depend on gives a band.

#include "compiler/networks/network_layout.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <set>

namespace keylease::compiler {
namespace {

// With its share of the encoding.
constexpr double kDiagonalCost = 0.05;
constexpr double kRotationCost = 0.45;
// Only for the choice among layouts: a further key must save this much.
constexpr double kKeyCost = 4.5 * kRotationCost;
// Below this, a network takes only the order of its rows, and so the same keys as most others.
constexpr size_t kMinSearchPeriod = 128;
// Their ciphertexts are in memory at once.
constexpr size_t kMaxBabyCount = 32;
// Of a matrix's bytes in pairs, to those without.
constexpr double kMaxPairedSizeRatio = 1.35;

// The diagonals that the rows so far have, between each result and each block that they read.
class RowPlacer {
 public:
  RowPlacer(const NetworkLayout& layout, const MatrixLayout& matrix, WorkBudget& budget)
      : layout_(layout),
        budget_(budget),
        is_taken_(matrix.block_count * layout.period),
        diagonals_(matrix.block_count, std::vector<Diagonals>(matrix.first_block)) {}

  // Returns the index among the positions of all of the layer's blocks.
  size_t PlaceRow(const UnitRow& row) {
    while (is_taken_[first_free_index_]) ++first_free_index_;
    size_t index = last_index_ + last_stride_;
    if (!HasAllDiagonals(row, index)) index = first_free_index_;
    if (!HasAllDiagonals(row, index)) index = FindBestIndex(row);
    is_taken_[index] = true;
    last_stride_ = index - std::exchange(last_index_, index);
    for (const SparseEntry& weight : row.weights) {
      const UnitSlot& column = layout_.slots[weight.index];
      Diagonals& diagonals = diagonals_[index / layout_.period][column.block];
      const size_t offset = GetOffset(column, index);
      diagonals.is_used.resize(layout_.period);
      if (!std::exchange(diagonals.is_used[offset], 1)) diagonals.offsets.push_back(offset);
    }
    return index;
  }

 private:
  struct Diagonals {
    // By offset, or empty.
    std::vector<uint8_t> is_used;
    std::vector<size_t> offsets;
  };

  size_t GetOffset(const UnitSlot& column, size_t index) const {
    return (column.position - index) & (layout_.GetBlockPeriod(column.block) - 1);
  }

  bool HasAllDiagonals(const UnitRow& row, size_t index) const {
    budget_.Charge(2 * row.weights.size());
    return index < is_taken_.size() && !is_taken_[index] &&
           std::ranges::all_of(
               row.weights,
               [&](const SparseEntry& weight) {
                 const UnitSlot& column = layout_.slots[weight.index];
                 const Diagonals& diagonals = diagonals_[index / layout_.period][column.block];
                 return !diagonals.offsets.empty() && diagonals.is_used[GetOffset(column, index)];
               });
  }

  // The first free index at which the most weights lie on existing diagonals.
  size_t FindBestIndex(const UnitRow& row) const {
    std::vector<uint32_t> counts(is_taken_.size());
    budget_.Charge(counts.size());
    for (size_t target = 0; target < diagonals_.size() && !budget_.IsExhausted(); ++target) {
      for (const SparseEntry& weight : row.weights) {
        const UnitSlot& column = layout_.slots[weight.index];
        const size_t period = layout_.GetBlockPeriod(column.block);
        const std::vector<size_t>& offsets = diagonals_[target][column.block].offsets;
        for (size_t first = 0; first < layout_.period; first += period) {
          budget_.Charge(offsets.size() + 1);
          uint32_t* repetition = &counts[target * layout_.period + first];
          for (const size_t offset : offsets)
            ++repetition[(column.position - offset) & (period - 1)];
        }
      }
    }
    size_t best = first_free_index_;
    for (size_t index = best; index < counts.size(); ++index) {
      if (!is_taken_[index] && counts[index] > counts[best]) best = index;
    }
    return best;
  }

  const NetworkLayout& layout_;
  WorkBudget& budget_;
  std::vector<bool> is_taken_;
  // By result, and by block that it reads.
  std::vector<std::vector<Diagonals>> diagonals_;
  size_t first_free_index_ = 0;
  size_t last_index_ = 0;
  // It may wrap around.
  size_t last_stride_ = 0;
};

class LayerArranger {
 public:
  LayerArranger(const NetworkLayer& layer, size_t first_block, NetworkLayout& layout,
                WorkBudget& budget)
      : layer_(layer),
        layout_(layout),
        budget_(budget),
        plain_{first_block, (layer.GetWidth() + layout.period - 1) / layout.period, layout.period} {
  }

  // `locations` is empty, or has one per unit for a band.
  void Run(std::span<const double> locations) && {
    std::vector<size_t> indices(layer_.GetWidth());
    std::iota(indices.begin(), indices.end(), 0);
    const bool is_hidden = layer_.activation != Activation::kNone;
    const bool is_band = is_hidden && !locations.empty();
    TryIndices(is_band ? SpreadRows(locations.subspan(layer_.first_unit)) : indices, plain_);
    if (layout_.period >= kMinSearchPeriod) {
      MatrixLayout repeated = plain_;
      repeated.result_period = std::bit_ceil(layer_.GetWidth());
      if (repeated.result_period < layout_.period &&
          layer_.activation != Activation::kNormalization) {
        TryIndices(indices, repeated);
      }
      if (is_hidden && !is_band) TryIndices(PlaceRows(), plain_);
    }
    SetSlots(best_indices_);
    if (best_.block_count > 1) TryPairs();
    layout_.matrices.push_back(std::move(best_));
  }

 private:
  std::vector<size_t> SpreadRows(std::span<const double> locations) const {
    std::vector<size_t> order(layer_.GetWidth());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t row) { return locations[row]; });
    std::vector<size_t> indices(order.size());
    for (size_t rank = 0; rank < order.size(); ++rank) {
      const size_t index = rank * plain_.block_count * layout_.period / order.size();
      indices[order[rank]] =
          index % plain_.block_count * layout_.period + index / plain_.block_count;
    }
    return indices;
  }

  // The rows at a convolution's edges have fewer weights, and so would not show where to start.
  std::vector<size_t> PlaceRows() const {
    std::vector<size_t> order(layer_.GetWidth());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater(),
                             [&](size_t row) { return layer_.rows[row].weights.size(); });
    RowPlacer placer(layout_, plain_, budget_);
    std::vector<size_t> indices(order.size());
    for (const size_t row : order) indices[row] = placer.PlaceRow(layer_.rows[row]);
    return indices;
  }

  void SetSlots(std::span<const size_t> indices) {
    layout_.slots.resize(layer_.first_unit);
    for (const size_t index : indices) {
      layout_.slots.push_back(
          {plain_.first_block + index / layout_.period, index % layout_.period});
    }
  }

  // By result and by block that it reads, whether each offset has a diagonal.
  using OffsetSets = std::map<std::pair<size_t, size_t>, std::vector<bool>>;

  OffsetSets ListOffsets(const MatrixLayout& matrix) const {
    OffsetSets sets;
    for (size_t row = 0; row < layer_.GetWidth(); ++row) {
      const size_t unit = layer_.first_unit + row;
      budget_.Charge(8 * layer_.rows[row].weights.size());
      for (const SparseEntry& weight : layer_.rows[row].weights) {
        const std::pair blocks(layout_.slots[unit].block, layout_.slots[weight.index].block);
        sets.try_emplace(blocks, layout_.period)
            .first->second[layout_.LocateWeight(matrix, unit, weight.index).offset] = true;
      }
    }
    // A constant layer still needs a ciphertext.
    if (sets.empty()) sets[{matrix.first_block, matrix.first_block - 1}] = {true};
    return sets;
  }

  // Sets the diagonal counts of `matrix`.
  static void CountDiagonals(const OffsetSets& sets, MatrixLayout& matrix) {
    matrix.diagonal_count = 0;
    matrix.diagonal_counts.clear();
    for (const auto& [blocks, is_used] : sets) {
      const size_t count = std::ranges::count(is_used, true);
      matrix.diagonal_count += count;
      matrix.diagonal_counts[blocks.second] =
          std::max(matrix.diagonal_counts[blocks.second], count);
    }
  }

  // Sets the cost of `matrix`. Returns the steps of its keys, as a bit mask.
  size_t EstimateCost(const OffsetSets& sets, MatrixLayout& matrix) const {
    size_t rotation_count = 0;
    size_t key_mask = 0;
    for (const size_t step : ListSteps(sets, matrix)) {
      rotation_count += std::popcount(step);
      key_mask |= step;
    }
    matrix.cost = kDiagonalCost * matrix.diagonal_count + kRotationCost * rotation_count;
    return key_mask;
  }

  void TryIndices(std::span<const size_t> indices, MatrixLayout matrix) {
    SetSlots(indices);
    const OffsetSets sets = ListOffsets(matrix);
    CountDiagonals(sets, matrix);
    for (; matrix.baby_count <= std::min(kMaxBabyCount, layout_.period); matrix.baby_count *= 2) {
      const size_t key_mask = EstimateCost(sets, matrix);
      const double cost = matrix.cost + kKeyCost * std::popcount(key_mask);
      if (cost >= best_cost_) continue;
      best_cost_ = cost;
      best_key_mask_ = key_mask;
      best_ = matrix;
      best_indices_.assign(indices.begin(), indices.end());
    }
  }

  // A pair has one conjugation instead of two, but each block of units that it reads takes one.
  void TryPairs() {
    // With the layout's budget, this would change the arrangement of later layers.
    WorkBudget budget(UINT64_MAX);
    const LayerArranger arranger(layer_, plain_.first_block, layout_, budget);
    OffsetSets sets;
    for (const auto& [blocks, is_used] : arranger.ListOffsets(best_)) {
      const size_t first = blocks.first - (blocks.first - best_.first_block) % 2;
      std::vector<bool>& merged = sets[{first, blocks.second}];
      merged.resize(is_used.size());
      std::transform(merged.begin(), merged.end(), is_used.begin(), merged.begin(),
                     std::logical_or());
    }
    MatrixLayout paired = best_;
    CountDiagonals(sets, paired);
    const size_t key_mask = arranger.EstimateCost(sets, paired);
    for (const auto& [block, count] : paired.diagonal_counts) {
      if (!layout_.IsInput(block)) paired.cost += kRotationCost;
    }
    // A complex diagonal has the bytes of two real ones.
    if ((key_mask & ~best_key_mask_) == 0 && paired.cost < best_.cost &&
        2 * paired.diagonal_count <= kMaxPairedSizeRatio * best_.diagonal_count) {
      best_.paired_diagonal_counts = std::move(paired.diagonal_counts);
    }
  }

  std::vector<size_t> ListSteps(const OffsetSets& sets, const MatrixLayout& matrix) const {
    // Each with its block.
    std::set<std::pair<size_t, size_t>> baby_steps;
    std::set<std::pair<size_t, size_t>> giant_steps;
    for (const auto& [blocks, is_used] : sets) {
      budget_.Charge(64 * is_used.size());
      for (size_t offset = 0; offset < is_used.size(); ++offset) {
        if (!is_used[offset]) continue;
        size_t baby_step = offset % matrix.baby_count;
        giant_steps.emplace(blocks.first, offset - baby_step);
        for (; baby_step > 0; baby_step &= baby_step - 1) {
          baby_steps.emplace(blocks.second, baby_step);
        }
      }
    }
    std::vector<size_t> steps = {layout_.period - matrix.result_period};
    for (const auto& [block, step] : baby_steps) steps.push_back(step & -step);
    std::pair<size_t, size_t> last;
    for (const auto& entry : giant_steps) {
      steps.push_back(entry.second - (entry.first == last.first ? last.second : 0));
      last = entry;
    }
    return steps;
  }

  const NetworkLayer& layer_;
  NetworkLayout& layout_;
  WorkBudget& budget_;
  const MatrixLayout plain_;
  double best_cost_ = INFINITY;
  size_t best_key_mask_ = 0;
  MatrixLayout best_;
  std::vector<size_t> best_indices_;
};

// By unit: the index of an input, and otherwise the middle of the locations that its row reads.
std::vector<double> LocateUnits(const NeuralNetwork& network) {
  std::vector<double> locations(network.GetInputLength());
  std::iota(locations.begin(), locations.end(), 0);
  for (const NetworkLayer& layer : network.layers) {
    for (const UnitRow& row : layer.rows) {
      Interval hull =
          Interval::FromPoint(row.weights.empty() ? 0 : locations[row.weights[0].index]);
      for (const SparseEntry& weight : row.weights) {
        hull = hull.Join(Interval::FromPoint(locations[weight.index]));
      }
      locations.push_back(hull.GetCenter());
    }
  }
  return locations;
}

NetworkLayout ArrangeLayers(const NeuralNetwork& network, size_t period,
                            std::span<const double> locations, WorkBudget& budget) {
  const size_t length = network.GetInputLength();
  NetworkLayout layout{period, std::min(std::bit_ceil(length), period),
                       (length + period - 1) / period};
  for (size_t index = 0; index < length; ++index) {
    layout.slots.push_back({index / period, index % period});
  }
  size_t first_block = layout.input_block_count;
  for (const NetworkLayer& layer : network.layers) {
    LayerArranger(layer, first_block, layout, budget).Run(locations);
    first_block += layout.matrices.back().block_count;
  }
  return layout;
}

double SumCosts(const NetworkLayout& layout) {
  double cost = 0;
  for (const MatrixLayout& matrix : layout.matrices) cost += matrix.cost;
  return cost;
}

}  // namespace

DiagonalEntry NetworkLayout::LocateWeight(const MatrixLayout& matrix, size_t row_unit,
                                          size_t column_unit) const {
  const size_t row = slots[row_unit].position;
  const auto [block, column] = slots[column_unit];
  const size_t block_period = GetBlockPeriod(block);
  const size_t offset = (column - row) & (std::min(block_period, matrix.result_period) - 1);
  return {offset,
          block_period <= matrix.result_period ? row : (column - offset) & (block_period - 1)};
}

NetworkLayout LayOutNetwork(const NeuralNetwork& network, size_t period, WorkBudget& budget) {
  NetworkLayout layout = ArrangeLayers(network, period, {}, budget);
  if (period < kMinSearchPeriod) return layout;
  NetworkLayout band = ArrangeLayers(network, period, LocateUnits(network), budget);
  return SumCosts(band) < SumCosts(layout) ? band : layout;
}

}  // namespace keylease::compiler
