#include "compiler/trees/column_layout.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <optional>

#include "compiler/analysis/noise_model.h"
#include "compiler/trees/column_comparisons.h"

namespace keylease::compiler {
namespace {

// A subtree up to this height takes no relinearization before its root.
constexpr size_t kMaxHornerHeight = 3;
// The scale of the comparisons is a divisor over a power of two up to this.
constexpr int kMaxScaleShift = 60;
// About how many roundings at that scale reach the result per split, times its range of leaves.
constexpr double kRoundingsPerSplit = 3;
constexpr double kSplitsPerSubtree = 6;

// Level L has indicators of paths with 2^L splits, below which are subtrees of one level less.
size_t GetComparisonLevel(size_t height) {
  return height <= 2 ? height - 1 : std::max<size_t>(2, std::bit_width(height) - 1);
}

// Whether a split after `turn_count` turns is the root of a subtree that is evaluated by itself.
// The indicators of the turns have `level_count` levels.
bool StartsSubtree(const ForestNode& split, size_t turn_count, size_t level_count) {
  return turn_count > 0 &&
         (split.height <= kMaxHornerHeight || turn_count == size_t{1} << level_count);
}

// The primes that the division of such a subtree removes.
size_t CountSubtreeLevels(const ForestNode& root) {
  return root.height > 1 && root.height <= kMaxHornerHeight ? 2 : 1;
}

// The scale of the integer leaves of a subtree of kMaxHornerHeight, which takes only two primes.
double GetLeafScale(const TreeChain& chain, size_t output_index, double scale) {
  return chain.GetSumScale(output_index) / scale * (chain.GetDivisor(1) / scale) *
         (chain.GetDivisor(2) / scale) / scale;
}

// A larger scale lowers the noise of the comparisons, and leaves fewer bits for the leaves. This
// estimate only selects among them.
double SelectScale(const Forest& forest, const TreeChain& chain) {
  struct Totals {
    double range_sum = 0;
    double split_count = 0;
    double rounded_tree_count = 0;
  };
  std::vector<Totals> totals(forest.outputs.size());
  for (const ForestTree& tree : forest.trees) {
    Totals& total = totals[tree.output_index];
    for (const ForestNode& node : tree.nodes) total.range_sum += 2 * node.range.GetRadius();
    total.split_count += tree.nodes.size() / 2.0;
    total.rounded_tree_count += tree.nodes.front().height > kMaxHornerHeight;
  }
  const size_t level = GetComparisonLevel(forest.GetMaxHeight());
  const double rounding = NoiseModel(chain.parameters).GetRoundingNoise().bound;
  const auto estimate_error = [&](double scale) {
    double max_error = 0;
    for (size_t index = 0; index < totals.size(); ++index) {
      const auto& [range_sum, split_count, rounded_tree_count] = totals[index];
      double error = kRoundingsPerSplit * rounding * range_sum / scale +
                     (level == 0 ? 1 : rounding / kSplitsPerSubtree) * split_count * scale /
                         chain.GetSumScale(index);
      if (rounded_tree_count > 0)
        error += rounded_tree_count / 2 / GetLeafScale(chain, index, scale);
      max_error = std::max(max_error, error);
    }
    return max_error;
  };
  const double divisor =
      level == 0 ? ckks::GetScaleFactor(chain.parameters, {}, chain.base) : chain.GetDivisor(level);
  double best = divisor;
  for (int shift = 1; shift <= kMaxScaleShift; ++shift) {
    const double scale = std::ldexp(divisor, -shift);
    if (estimate_error(scale) < estimate_error(best)) best = scale;
  }
  return best;
}

// Follows ColumnEmitter::AddPathTerms for a sum on `sum_level`.
void AddComparisonUses(const ForestTree& tree, size_t index, size_t turn_count, size_t sum_level,
                       std::vector<ComparisonUse>& uses) {
  const ForestNode& node = tree.nodes[index];
  if (node.IsLeaf()) return;
  const size_t tree_level = GetComparisonLevel(tree.nodes.front().height);
  const bool is_low = index > 0 && node.height <= kMaxHornerHeight;
  if (StartsSubtree(node, turn_count, tree_level - sum_level)) {
    sum_level += CountSubtreeLevels(node);
    turn_count = 0;
  }
  uses.push_back({node.comparison_index, static_cast<uint32_t>(is_low ? sum_level : tree_level)});
  for (const size_t child : {index + 1, size_t{node.right_index}}) {
    AddComparisonUses(tree, child, is_low ? 0 : turn_count + 1, sum_level, uses);
  }
}

std::vector<ComparisonUse> ListComparisonUses(const Forest& forest) {
  std::vector<ComparisonUse> uses;
  for (const ForestTree& tree : forest.trees) AddComparisonUses(tree, 0, 0, 0, uses);
  return uses;
}

// Visits each split once, in preorder, which is the order of ColumnComparisons::GetNext.
class ColumnEmitter {
 public:
  ColumnEmitter(const Forest& forest, const TreeChain& chain, const ColumnOptions& options,
                TreeProgram& program)
      : forest_(forest),
        chain_(chain),
        program_(program),
        scale_(SelectScale(forest, chain)),
        comparisons_(forest, chain, options, GetComparisonLevel(forest.GetMaxHeight()), scale_,
                     ListComparisonUses(forest), program) {}

  void Run() && {
    std::vector<Accumulator> sums(forest_.outputs.size());
    std::vector<double> leaf_errors(forest_.outputs.size());
    for (size_t index = 0; index < forest_.outputs.size(); ++index) {
      sums[index].scale = chain_.GetSumScale(index);
    }
    for (const ForestTree& tree : forest_.trees) {
      tree_ = tree;
      level_ = GetComparisonLevel(tree.nodes.front().height);
      // A record reaches one leaf, so this error counts once per tree and not once per split.
      if (tree.nodes.front().height > kMaxHornerHeight) {
        leaf_errors[tree.output_index] +=
            RoundLeaves(GetLeafScale(chain_, tree.output_index, scale_), tree_);
      }
      std::vector<Turn> path;
      AddPathTerms(0, path, sums[tree.output_index]);
    }
    for (size_t index = 0; index < sums.size(); ++index) {
      const ForestOutput& output = forest_.outputs[index];
      AddTerms({.constant = output.bias}, sums[index]);
      program_.AddOutput(
          program_.AddRelinearization(*sums[index].value, chain_.levels[0] - chain_.base),
          output.range.GetMagnitude() + leaf_errors[index], output.bias_error + leaf_errors[index]);
    }
  }

 private:
  // A sum of products that is not yet relinearized.
  struct Accumulator {
    size_t level = 0;
    double scale = 0;
    std::optional<ValueId> value;
  };

  // A split on the path to the current node.
  struct Turn {
    ValueId comparison = 0;
    bool is_right = false;
    // By direction and by the index of their first turn, the indicators of the paths that end here.
    std::array<std::map<size_t, ValueId>, 2> indicators;
  };

  size_t GetIndicatorLevel(size_t turn_count) const {
    return level_ - std::bit_width(turn_count - 1);
  }

  // Whether a record takes the turns from `begin` to `end`. A left turn costs no product.
  TermSum GetIndicator(std::vector<Turn>& path, size_t begin, size_t end) {
    if (begin == end) return {.constant = 1};
    TermSum right = TermSum::FromValue(GetRightIndicator(path, begin, end));
    if (path[end - 1].is_right) return right;
    TermSum left = begin + 1 == end ? TermSum{.constant = 1}
                                    : TermSum::FromValue(ResolveIndicator(path, begin, end - 1));
    left.AddMultiple(right, -1);
    return left;
  }

  ValueId ResolveIndicator(std::vector<Turn>& path, size_t begin, size_t end) {
    if (path[end - 1].is_right) return GetRightIndicator(path, begin, end);
    const auto [entry, is_new] = path[end - 1].indicators[0].try_emplace(begin);
    if (is_new) {
      entry->second = program_.ResolveSum(GetIndicator(path, begin, end),
                                          GetIndicatorLevel(end - begin), scale_, 1);
    }
    return entry->second;
  }

  // As if the last turn were right. The cut is at a power of two, so that paths share their prefix.
  ValueId GetRightIndicator(std::vector<Turn>& path, size_t begin, size_t end) {
    if (begin + 1 == end) return path[begin].comparison;
    const auto [entry, is_new] = path[end - 1].indicators[1].try_emplace(begin);
    if (!is_new) return entry->second;
    const size_t middle = begin + std::bit_floor(end - begin - 1);
    const TermSum product{
        {{1, ResolveIndicator(path, begin, middle), GetRightIndicator(path, middle, end)}}};
    const size_t level = GetIndicatorLevel(end - begin);
    return entry->second =
               program_.SetMagnitude(program_.AddDividedSum(product, level + 1, level, scale_), 1);
  }

  // The leaf of a record as left + comparison * (right - left), for a sum on `level` at `scale`.
  TermSum EvaluateHorner(size_t index, size_t level, double scale) {
    const ForestNode& node = tree_.nodes[index];
    if (node.IsLeaf()) return {.constant = node.range.minimum};
    const ValueId comparison = comparisons_.GetNext();
    const ForestNode& left_node = tree_.nodes[index + 1];
    const double child_scale = scale / scale_;
    TermSum left = EvaluateHorner(index + 1, level, child_scale);
    if (left_node.height > 1) {
      left = TermSum::FromValue(
          program_.ResolveSum(left, level, child_scale, left_node.range.GetMagnitude()));
    }
    TermSum difference = EvaluateHorner(node.right_index, level, child_scale);
    difference.AddMultiple(left, -1);
    TermSum result{{{difference.constant, comparison}}};
    if (!difference.terms.empty()) {
      const Interval range = tree_.nodes[node.right_index].range + left_node.range * -1;
      result.terms[0] = {
          1, program_.ResolveSum(difference, level, child_scale, range.GetMagnitude()), comparison};
    }
    result.AddMultiple(left, 1);
    return result;
  }

  // The leaf that a record would reach from a split, on `level` at `scale`.
  ValueId EvaluateSubtree(size_t index, size_t level, double scale) {
    const ForestNode& node = tree_.nodes[index];
    Accumulator sum{level + CountSubtreeLevels(node)};
    sum.scale = scale * ckks::GetScaleFactor(chain_.parameters, chain_.levels[level],
                                             chain_.levels[sum.level]);
    if (node.height <= kMaxHornerHeight) {
      AddTerms(EvaluateHorner(index, sum.level, sum.scale), sum);
    } else {
      std::vector<Turn> path;
      AddPathTerms(index, path, sum);
    }
    return program_.SetMagnitude(program_.AddDivision(*sum.value, level),
                                 node.range.GetMagnitude());
  }

  void AddTerms(TermSum terms, Accumulator& sum) {
    // The executor updates its first operand in place.
    if (sum.value) terms.terms.insert(terms.terms.begin(), {1, *sum.value});
    sum.value = program_.AddSum(terms, sum.level, sum.scale);
  }

  // Adds the subtree's leaf, times the indicator of `path`, to `sum`.
  void AddPathTerms(size_t index, std::vector<Turn>& path, Accumulator& sum) {
    const ForestNode& node = tree_.nodes[index];
    if (node.IsLeaf()) {
      if (node.range.minimum == 0 && sum.value) return;
      TermSum terms;
      terms.AddMultiple(GetIndicator(path, 0, path.size()), node.range.minimum);
      return AddTerms(std::move(terms), sum);
    }
    if (StartsSubtree(node, path.size(), level_ - sum.level)) {
      const ValueId leaf = EvaluateSubtree(index, sum.level, sum.scale / scale_);
      return AddTerms({{{1, leaf, ResolveIndicator(path, 0, path.size())}}}, sum);
    }
    path.push_back({comparisons_.GetNext()});
    AddPathTerms(index + 1, path, sum);
    path.back().is_right = true;
    AddPathTerms(node.right_index, path, sum);
    path.pop_back();
  }

  const Forest& forest_;
  const TreeChain& chain_;
  TreeProgram& program_;
  // Of the comparisons. The indicators have their scale too.
  const double scale_;
  ColumnComparisons comparisons_;
  // The current tree, with rounded leaves, and the level of the comparisons on its paths.
  ForestTree tree_;
  size_t level_ = 0;
};

}  // namespace

size_t CountColumnLevels(const Forest& forest, size_t digit_count) {
  return GetComparisonLevel(forest.GetMaxHeight()) + std::countr_zero(digit_count);
}

size_t CountColumnInputs(const Forest& forest, size_t digit_count, size_t lane_count) {
  size_t count = 0;
  for (const FeatureGroup& group : GroupFeatures(forest, digit_count, lane_count)) {
    count += group.CountBits(digit_count);
  }
  return count;
}

absl::StatusOr<TreeStages> PlanColumns(const Circuit& circuit, const Forest& forest,
                                       const TreeChain& chain, const ColumnOptions& options,
                                       WorkBudget& budget) {
  // Every lane has the same bounds, so the verifier sees one.
  const size_t slot_count = chain.parameters.GetSlotCount();
  TreeProgram program(chain, 1, slot_count, circuit.allows_public_key);
  ColumnEmitter(forest, chain, options, program).Run();
  KL_ASSIGN_OR_RETURN(TreeStages stages, std::move(program).Finish(forest.node_name, true, budget));
  stages.record_capacity = slot_count / options.lane_count;
  return stages;
}

}  // namespace keylease::compiler
