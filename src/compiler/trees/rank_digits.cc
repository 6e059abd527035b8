#include "compiler/trees/rank_digits.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace keylease::compiler {

size_t FeatureGroup::CountRanks(size_t begin, size_t end) const {
  return std::accumulate(radices.begin() + begin, radices.begin() + end, size_t{1},
                         std::multiplies());
}

size_t FeatureGroup::CountBits(size_t end) const {
  return std::accumulate(radices.begin(), radices.begin() + end, size_t{0}) - end;
}

std::vector<FeatureGroup> GroupFeatures(const Forest& forest, size_t digit_count,
                                        size_t lane_count) {
  const auto get_input = [&](uint32_t index) { return forest.features[index].source.node_index; };
  std::vector<uint32_t> order(forest.features.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](uint32_t index) {
    return std::pair(get_input(index), -std::ssize(forest.features[index].thresholds));
  });
  std::vector<FeatureGroup> groups;
  for (const uint32_t index : order) {
    if (groups.empty() || groups.back().feature_indices.size() == lane_count ||
        get_input(groups.back().feature_indices.front()) != get_input(index)) {
      FeatureGroup& group = groups.emplace_back();
      group.radices.assign(digit_count, 1);
      const size_t max_rank = forest.features[index].thresholds.size();
      for (size_t step = 0; group.CountRanks(0, digit_count) <= max_rank; ++step) {
        ++group.radices[step % digit_count];
      }
    }
    groups.back().feature_indices.push_back(index);
  }
  return groups;
}

v1::InputComparison DescribeBit(const ForestFeature& feature, const FeatureGroup& group,
                                size_t digit_index, size_t bit_index) {
  const size_t weight = group.CountRanks(digit_index + 1, group.radices.size());
  const auto get_bit = [&](size_t rank) {
    return rank / weight % group.radices[digit_index] > bit_index;
  };
  v1::InputComparison comparison;
  comparison.set_column_index(feature.source.element);
  for (size_t rank = weight; rank <= feature.thresholds.size(); rank += weight) {
    if (get_bit(rank) != get_bit(rank - 1)) comparison.add_thresholds(feature.thresholds[rank - 1]);
  }
  return comparison;
}

}  // namespace keylease::compiler
