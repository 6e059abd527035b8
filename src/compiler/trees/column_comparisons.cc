#include "compiler/trees/column_comparisons.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace keylease::compiler {
namespace {

constexpr size_t kMinCacheSize = 32;
// The noise of a key that unpacks the inputs, relative to the rounding of a comparison.
constexpr double kUnpackingNoiseShare = 1.0 / 16;
constexpr double kMinUnpackingNoiseRatio = 0.5;
// A worker charges a task for its input part twice, without seeds, and for the parsed inputs twice.
constexpr uint64_t kInputCopyCount = 3;

}  // namespace

ColumnComparisons::ColumnComparisons(const Forest& forest, const TreeChain& chain,
                                     const ColumnOptions& options, size_t level, double scale,
                                     std::vector<ComparisonUse> uses, TreeProgram& program)
    : forest_(forest),
      chain_(chain),
      options_(options),
      program_(program),
      level_(level),
      scales_(std::bit_width(options.digit_count), scale),
      groups_(GroupFeatures(forest, options.digit_count, options.lane_count)),
      lanes_(forest.features.size()),
      uses_(std::move(uses)),
      is_kept_(uses_.size()) {
  // A product of two steps then has the next scale exactly, and their errors hardly count.
  for (size_t tier = scales_.size() - 1; tier-- > 0;) {
    scales_[tier] = std::sqrt(scales_[tier + 1] * chain.GetDivisor(GetLevel(tier)));
  }
  AddInputs();
  AddSharedSteps();
  ScheduleReuse();
}

void ColumnComparisons::AddInputs() {
  for (const FeatureGroup& group : groups_) {
    for (size_t lane = 0; lane < group.feature_indices.size(); ++lane) {
      lanes_[group.feature_indices[lane]] = {&group, static_cast<ValueId>(input_count_), lane};
    }
    const size_t input_index = forest_.features[group.feature_indices.front()].source.node_index;
    for (size_t digit = 0; digit < group.radices.size(); ++digit) {
      for (size_t bit = 0; bit + 1 < group.radices[digit]; ++bit, ++input_count_) {
        // An idle lane has the rank 0.
        std::vector<v1::InputComparison> comparisons(options_.lane_count);
        for (size_t lane = 0; lane < group.feature_indices.size(); ++lane) {
          comparisons[lane] =
              DescribeBit(forest_.features[group.feature_indices[lane]], group, digit, bit);
        }
        program_.AddInput(input_index, comparisons, GetLevel(0), scales_[0], options_.folds_inputs);
      }
    }
  }
  if (!options_.folds_inputs && options_.lane_count == 1) return;
  program_.SelectRotationKeys(
      GetLevel(0),
      std::max(kMinUnpackingNoiseRatio, kUnpackingNoiseShare * scales_[0] / scales_.back()));
}

// Feature by feature, so that the unpacked bits are freed early.
void ColumnComparisons::AddSharedSteps() {
  const size_t top_tier = scales_.size() - 1;
  std::vector<std::set<size_t>> ranks(forest_.features.size());
  for (const ForestComparison& comparison : forest_.comparisons) {
    for (const size_t rank : comparison.ranks) {
      const bool is_repeated = !ranks[comparison.feature_index].insert(rank).second;
      // A threshold with both directions for missing values is cheaper to compute twice than to
      // keep. The later ranks belong to missing values and categories, which many comparisons read.
      if (is_repeated && rank != comparison.ranks.front()) {
        shared_ranks_.emplace(comparison.feature_index, rank);
      }
    }
  }
  if (top_tier < 2) return;
  const size_t middle = options_.digit_count / 2;
  for (const FeatureGroup& group : groups_) {
    const size_t low_count = group.CountRanks(middle, options_.digit_count);
    for (const uint32_t feature_index : group.feature_indices) {
      for (const size_t rank : ranks[feature_index]) {
        GetStep(feature_index, top_tier - 1, 0, rank / low_count);
        if (rank % low_count == 0) continue;
        GetStep(feature_index, top_tier - 1, 0, rank / low_count + 1);
        GetStep(feature_index, top_tier - 1, middle, rank % low_count);
      }
    }
  }
}

size_t ColumnComparisons::SelectCacheSize() const {
  const auto get_bytes = [&](size_t level) {
    return ckks::GetCiphertextBytes(chain_.parameters, {{chain_.levels[level]}});
  };
  const size_t kept_count =
      shared_ranks_.size() +
      (scales_.size() > 2 ? steps_.size() : input_count_ * options_.lane_count);
  const uint64_t fixed_bytes =
      (kInputCopyCount * input_count_ + kept_count) * get_bytes(GetLevel(0));
  const uint64_t free_bytes =
      options_.max_task_bytes - std::min(options_.max_task_bytes, fixed_bytes);
  return std::max<size_t>(kMinCacheSize, free_bytes / get_bytes(level_));
}

ValueId ColumnComparisons::GetBit(ValueId input, size_t lane_index) {
  if (lane_index == 0 && !options_.folds_inputs) return input;
  if (const auto found = bits_.find({input, lane_index}); found != bits_.end())
    return found->second;
  const size_t lane_step = std::bit_floor(lane_index);
  const size_t capacity = chain_.parameters.GetSlotCount() / options_.lane_count;
  const ValueId switched =
      lane_index == 0
          ? program_.AddConjugate(input)
          : program_.AddRotation(GetBit(input, lane_index - lane_step), lane_step * capacity);
  return bits_[{input, lane_index}] = program_.SetMagnitude(program_.AddModDown(switched), 1);
}

TermSum ColumnComparisons::GetStep(uint32_t feature_index, size_t tier, size_t begin, size_t rank) {
  const auto& [group, first_input, lane_index] = lanes_[feature_index];
  if (rank == 0) return {.constant = 1};
  if (rank >= group->CountRanks(begin, begin + (size_t{1} << tier))) return {};
  if (tier == 0) {
    return TermSum::FromValue(GetBit(first_input + group->CountBits(begin) + rank - 1, lane_index));
  }
  const auto [step, is_new] = steps_.try_emplace({feature_index, tier, begin, rank});
  if (is_new) step->second = AddStep(feature_index, tier, begin, rank, GetLevel(tier));
  return TermSum::FromValue(step->second);
}

ValueId ColumnComparisons::AddStep(uint32_t feature_index, size_t tier, size_t begin, size_t rank,
                                   size_t level) {
  const size_t middle = begin + (size_t{1} << (tier - 1));
  const size_t low_count = lanes_[feature_index].group->CountRanks(middle, 2 * middle - begin);
  TermSum sum = GetStep(feature_index, tier - 1, begin, rank / low_count);
  if (rank % low_count != 0) {
    // The low digits select one of two steps of the high digits.
    const TermSum greater = GetStep(feature_index, tier - 1, begin, rank / low_count + 1);
    const ValueId low = GetStep(feature_index, tier - 1, middle, rank % low_count).terms[0].left;
    TermSum equal = std::move(sum);
    equal.AddMultiple(greater, -1);
    sum = TermSum::FromValue(low);
    if (!equal.terms.empty()) {
      sum.terms[0].right = program_.ResolveSum(equal, level + 1, scales_[tier - 1], 1);
    }
    sum.AddMultiple(greater, 1);
  }
  return program_.SetMagnitude(program_.AddDividedSum(sum, level + 1, level, scales_[tier]), 1);
}

ValueId ColumnComparisons::AddComparison(const ForestComparison& comparison, size_t level) {
  const uint32_t feature_index = comparison.feature_index;
  const size_t tier = scales_.size() - 1;
  TermSum sum;
  for (const size_t rank : comparison.ranks) {
    const bool is_kept = tier == 0 || shared_ranks_.contains({feature_index, rank});
    sum.AddMultiple(is_kept ? GetStep(feature_index, tier, 0, rank)
                            : TermSum::FromValue(AddStep(feature_index, tier, 0, rank, level)),
                    sum.terms.size() % 2 == 0 ? 1 : -1);
  }
  return program_.ResolveSum(sum, level, scales_.back(), 1);
}

// Evicts the comparison whose next use is latest, which is optimal. A value that is kept is
// computed on the highest level of its uses.
void ColumnComparisons::ScheduleReuse() {
  std::vector<size_t> next_uses(uses_.size());
  std::vector<size_t> first_uses(forest_.comparisons.size(), uses_.size());
  for (size_t index = uses_.size(); index-- > 0;) {
    next_uses[index] = std::exchange(first_uses[uses_[index].comparison_index], index);
  }
  const size_t max_size = SelectCacheSize();
  // From the next use of a value in memory to its last one.
  std::map<size_t, size_t> cache;
  for (size_t index = 0; index < uses_.size(); ++index) {
    if (const auto hit = cache.extract(index)) is_kept_[hit.mapped()] = true;
    if (next_uses[index] < uses_.size()) cache.emplace(next_uses[index], index);
    if (cache.size() > max_size) cache.erase(std::prev(cache.end()));
  }
  for (size_t index = uses_.size(); index-- > 0;) {
    if (!is_kept_[index]) continue;
    uses_[index].level = std::max(uses_[index].level, uses_[next_uses[index]].level);
  }
}

ValueId ColumnComparisons::GetNext() {
  const auto [comparison_index, level] = uses_[use_index_];
  const auto kept = kept_values_.extract(comparison_index);
  const ValueId value =
      kept ? kept.mapped() : AddComparison(forest_.comparisons[comparison_index], level);
  if (is_kept_[use_index_++]) kept_values_.emplace(comparison_index, value);
  return value;
}

}  // namespace keylease::compiler
