// Part of the column layout: computes the trees' comparisons from the digits of the ranks.
#pragma once

#include <map>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "compiler/trees/column_layout.h"
#include "compiler/trees/rank_digits.h"

namespace keylease::compiler {

// One split that reads a comparison, on `level` or a lower one.
struct ComparisonUse {
  uint32_t comparison_index = 0;
  uint32_t level = 0;
};

class ColumnComparisons {
 public:
  // Adds the inputs and the steps of their digits to `program`. `uses` are in the order in which
  // GetNext returns them, and none is above `level`.
  ColumnComparisons(const Forest& forest, const TreeChain& chain, const ColumnOptions& options,
                    size_t level, double scale, std::vector<ComparisonUse> uses,
                    TreeProgram& program);

  // Returns 1 for the records that go right and 0 for the others, at `scale`.
  ValueId GetNext();

 private:
  struct FeatureLane {
    const FeatureGroup* group = nullptr;
    // The group's inputs follow it.
    ValueId first_input = 0;
    size_t lane_index = 0;
  };

  // The steps of 2^tier digits have this level and scale.
  size_t GetLevel(size_t tier) const { return level_ + scales_.size() - 1 - tier; }
  void AddInputs();
  void AddSharedSteps();
  // Moves a lane of an input to the first.
  ValueId GetBit(ValueId input, size_t lane_index);
  // Whether 2^tier digits from `begin` on form a number of at least `rank`.
  TermSum GetStep(uint32_t feature_index, size_t tier, size_t begin, size_t rank);
  ValueId AddStep(uint32_t feature_index, size_t tier, size_t begin, size_t rank, size_t level);
  ValueId AddComparison(const ForestComparison& comparison, size_t level);
  size_t SelectCacheSize() const;
  void ScheduleReuse();

  const Forest& forest_;
  const TreeChain& chain_;
  const ColumnOptions& options_;
  TreeProgram& program_;
  const size_t level_;
  // By tier.
  std::vector<double> scales_;
  const std::vector<FeatureGroup> groups_;
  // By feature.
  std::vector<FeatureLane> lanes_;
  size_t input_count_ = 0;
  std::map<std::pair<ValueId, size_t>, ValueId> bits_;
  // By the arguments of GetStep. These stay in memory until their last use.
  std::map<std::tuple<uint32_t, size_t, size_t, size_t>, ValueId> steps_;
  // By feature and rank: the whole steps that several comparisons read.
  std::set<std::pair<uint32_t, size_t>> shared_ranks_;

  std::vector<ComparisonUse> uses_;
  // Per use, whether its value stays in memory for the next use of the comparison.
  std::vector<bool> is_kept_;
  size_t use_index_ = 0;
  // By comparison.
  std::map<uint32_t, ValueId> kept_values_;
};

}  // namespace keylease::compiler
