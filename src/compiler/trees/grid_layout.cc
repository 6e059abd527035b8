#include "compiler/trees/grid_layout.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <map>
#include <numbers>

#include "compiler/analysis/chebyshev.h"
#include "compiler/trees/leaf_paths.h"
#include "plan/sparse_constant.h"

namespace keylease::compiler {
namespace {

constexpr size_t kMaxTurnCount = 31;
// Above the counts, one for each matrix.
constexpr size_t kMatrixLevelCount = 2;
constexpr size_t kOrderedMatrixLevelCount = 1;
// Up to this many, a hoisted rotation of an ordered grid's input costs less than a giant step.
constexpr size_t kMaxOrderedBabyCount = 8;

struct MatrixPrecision {
  // Of a rotation's noise to that of a rounding.
  double rotation_noise_ratio = 0;
  // Of the scales of the matrices' operands to a divisor. They balance that noise and the rounding
  // of the weights.
  double input_scale_ratio = 0;
  double routed_scale_ratio = 0;
  double ordered_scale_ratio = 0;
};
// The second admits special primes that are 6 bits narrower than a digit.
constexpr MatrixPrecision kHighPrecision = {1, 0.3, 0.4, 0.5};
constexpr MatrixPrecision kLowPrecision = {600, 12, 3, 12};
// Of the noise of the sum over the lanes to that of the last division.
constexpr double kSumNoiseRatio = 0.2;
// Covers the floating-point error of a magnitude.
constexpr double kMagnitudeMargin = 1 + 0x1p-40;

// Of all imaginary constants, only the multiples of this one have integer coefficients. So a
// product with it takes no level.
constexpr std::complex<double> kExactImaginary(0, std::numbers::sqrt2);

// Adds `weight` times a lane of an operand, `diagonal` steps after `lane`, to that lane of a sum.
struct DiagonalEntry {
  size_t operand_index = 0;
  size_t diagonal = 0;
  size_t lane = 0;
  std::complex<double> weight;
};

// One factor of the polynomial, or a product of several.
struct Factor {
  ValueId value = 0;
  // By count, without the leaves. Only the first factor has those.
  std::vector<double> ideal_values;
};

// By lane, the largest magnitude of the values that the first factor of the polynomial includes.
std::vector<double> ListValueMagnitudes(const GridBlock& block) {
  std::vector<double> magnitudes = block.leaves;
  for (size_t lane = 0; lane < block.right_differences.size(); ++lane) {
    const double left = block.leaves[lane];
    const double difference = block.right_differences[lane];
    const double real = std::max(std::abs(left), std::abs(left + difference));
    magnitudes[lane] = std::sqrt(real * real + difference * difference) / 2;
  }
  return magnitudes;
}

// Replaces the factors by the products of the first and the last, the second and the one before the
// last, and so on, until two remain.
template <typename Element, typename Multiply>
void MultiplyPairs(std::vector<Element>& factors, size_t level, const Multiply& multiply) {
  for (; factors.size() > 2; --level) {
    const size_t count = factors.size() / 2;
    for (size_t index = 0; index < count; ++index) {
      factors[index] = multiply(factors[index], factors[2 * count - 1 - index], index, level);
    }
    factors.resize(count);
  }
}

// With t = count - center, the indicator is -t / center times (t^2 - k^2) / (center^2 - k^2) for
// each k from 1 to center - 1. In an ordered grid, the center and each k are a half less, so that
// the quadratic factors alone give the indicator, and the first factor is the lane's value.
class GridEmitter {
 public:
  GridEmitter(const Forest& forest, const TreeChain& chain, const Grid& grid,
              const MatrixPrecision& precision, TreeProgram& program)
      : forest_(forest),
        chain_(chain),
        grid_(grid),
        precision_(precision),
        program_(program),
        input_level_(chain.levels.size() - 1),
        count_level_(input_level_ -
                     (grid.IsOrdered() ? kOrderedMatrixLevelCount : kMatrixLevelCount)),
        factor_count_(size_t{1} << count_level_),
        center_(factor_count_ - (grid.IsOrdered() ? 0.5 : 0)),
        capacity_(chain.parameters.GetSlotCount() / grid.lane_count) {}

  void Run() && {
    AddInputs();
    for (auto begin = grid_.blocks.begin(); begin != grid_.blocks.end();) {
      const auto end = std::find_if(begin, grid_.blocks.end(), [&](const GridBlock& block) {
        return block.output_index != begin->output_index;
      });
      AddOutput({begin, end});
      begin = end;
    }
  }

 private:
  struct Scales {
    double count = 0;
    // Of the first factor.
    double weighted = 0;
  };

  void AddInputs() {
    const double scale =
        chain_.GetDivisor(input_level_) *
        (grid_.IsOrdered() ? precision_.ordered_scale_ratio : precision_.input_scale_ratio);
    std::vector<v1::InputComparison> comparisons;
    for (const uint32_t index : grid_.comparison_indices) {
      v1::InputComparison& element = comparisons.emplace_back();
      if (index != Grid::kNoComparison) {
        const ForestComparison& comparison = forest_.comparisons[index];
        const ForestFeature& feature = forest_.features[comparison.feature_index];
        element.set_column_index(feature.source.element);
        for (const size_t rank : comparison.ranks) {
          element.add_thresholds(feature.thresholds[rank - 1]);
        }
      }
      if (comparisons.size() < grid_.GetInputLength()) continue;
      inputs_.push_back(program_.AddInput(forest_.features.front().source.node_index, comparisons,
                                          input_level_, scale,
                                          /*is_folded=*/false, /*is_paired=*/true));
      comparisons.clear();
    }
  }

  // The k of each quadratic factor.
  std::vector<double> ListRoots() const {
    std::vector<double> roots;
    for (size_t distance = factor_count_ - 1; distance > 0; --distance) {
      roots.push_back(center_ - distance);
    }
    return roots;
  }

  // The scales of the last two factors, if the first factor has the scale 1.
  std::vector<double> DeriveLastScales(double count_scale) const {
    std::vector<double> scales = {1};
    for (const double root : ListRoots()) {
      scales.push_back(count_scale * count_scale / chain_.GetDivisor(count_level_) *
                       (center_ * center_ - root * root));
    }
    MultiplyPairs(scales, count_level_ - 1, [&](double left, double right, size_t, size_t level) {
      return left * right / chain_.GetDivisor(level);
    });
    return scales;
  }

  // The rounding of the factor with the leaves counts in every lane, and that of the other in
  // proportion to the leaves. These scales balance the two.
  Scales SelectScales(std::span<const GridBlock> blocks) const {
    const double sum_scale = chain_.GetSumScale(blocks.front().output_index);
    // The outputs of an ordered grid share their counts.
    if (grid_.IsOrdered()) blocks = grid_.blocks;
    double leaf_sum = 0;
    for (const GridBlock& block : blocks) leaf_sum += SumMagnitudes(ListValueMagnitudes(block));
    const double mean_leaf = std::max(leaf_sum / (blocks.size() * grid_.lane_count), 0x1p-30);
    const double last_scale =
        std::sqrt(chain_.GetSumScale(blocks.front().output_index) * mean_leaf);
    const double trial_scale = chain_.GetDivisor(count_level_) / center_;
    const double count_scale =
        trial_scale * std::pow(last_scale / DeriveLastScales(trial_scale)[1], 1.0 / factor_count_);
    const std::vector<double> last = DeriveLastScales(count_scale);
    return {count_scale, sum_scale / last[0] / last[1]};
  }

  // The entries lie on the first `diagonal_count` diagonals, which are `stride` lanes apart. Baby
  // steps are hoisted, and the giant steps share one key. A division from `level` gives the result
  // `scale`.
  ValueId MultiplyMatrix(std::span<const ValueId> operands, std::span<const DiagonalEntry> entries,
                         size_t stride, size_t diagonal_count, size_t level, double scale) {
    const size_t lane_count = grid_.lane_count;
    const size_t baby_count = grid_.IsOrdered() ? std::min(diagonal_count, kMaxOrderedBabyCount)
                                                : size_t{1} << std::bit_width(diagonal_count) / 2;
    const size_t giant_count = diagonal_count / baby_count;
    // By operand and diagonal. Each sum needs a term.
    std::vector<std::map<size_t, std::vector<std::complex<double>>>> diagonals(operands.size());
    for (size_t giant = 0; giant < giant_count; ++giant) {
      diagonals[0][giant * baby_count].resize(lane_count);
    }
    for (const auto& [operand_index, diagonal, lane, weight] : entries) {
      std::vector<std::complex<double>>& weights = diagonals[operand_index][diagonal];
      weights.resize(lane_count);
      // The giant steps will rotate the weights back.
      weights[(lane + (diagonal - diagonal % baby_count) * stride) % lane_count] += weight;
    }
    program_.SelectRotationKeys(level, precision_.rotation_noise_ratio,
                                std::max<size_t>(1, baby_count - 1));
    const double sum_scale = scale * chain_.GetDivisor(level);
    std::vector<ValueId> sums;
    for (size_t index = 0; index < operands.size(); ++index) {
      std::vector<WeightedRotation> terms;
      for (auto& [diagonal, weights] : diagonals[index]) {
        terms.push_back({diagonal % baby_count * stride * capacity_, std::move(weights),
                         diagonal / baby_count});
      }
      if (terms.empty()) continue;
      program_.AddWeightedRotations(operands[index], terms, level,
                                    sum_scale / program_.GetScale(operands[index]), sums);
    }
    program_.RelaxRotationKeys(level);
    ValueId sum = sums.back();
    for (size_t giant = giant_count - 1; giant-- > 0;) {
      const ValueId rotated = program_.AddRotation(sum, baby_count * stride * capacity_);
      sum = program_.AddSum({{{1, rotated}, {1, sums[giant]}}}, level, program_.GetScale(sum));
    }
    return sum;
  }

  // The weight that makes half of an input's element the real part.
  std::complex<double> GetPartWeight(size_t element) const {
    const bool is_imaginary = element % grid_.GetInputLength() >= grid_.lane_count;
    return is_imaginary ? std::complex(0.0, -0.5) : 0.5;
  }

  // Each weight turns one of a lane's two comparisons into the real part, and the conjugate cancels
  // the other.
  ValueId RouteComparisons(const GridBlock& block) {
    const size_t lane_count = grid_.lane_count;
    const size_t level = count_level_ + 2;
    std::vector<DiagonalEntry> entries;
    entries.reserve(block.routing.size());
    for (const MatrixEntry& entry : block.routing) {
      entries.push_back({entry.column / grid_.GetInputLength(),
                         (entry.column + lane_count - entry.row) % lane_count, entry.row,
                         GetPartWeight(entry.column)});
    }
    const ValueId halves =
        MultiplyMatrix(inputs_, entries, 1, grid_.column_period, level,
                       precision_.routed_scale_ratio * chain_.GetDivisor(level - 1));
    return program_.SetMagnitude(program_.AddDivision(program_.AddConjugate(halves), level - 1), 1);
  }

  // The real parts of the product count the first half of the rows that follow a lane. The
  // imaginary parts count the others, in the opposite lane.
  ValueId MultiplyCounting(const GridBlock& block, ValueId routed, double scale) {
    const size_t lane_count = grid_.lane_count;
    const size_t half_count = lane_count / 2;
    const size_t level = count_level_ + 1;
    std::vector<DiagonalEntry> entries;
    for (const MatrixEntry& entry : block.counts.entries) {
      const size_t distance = (entry.column + lane_count - entry.row) % lane_count;
      const bool is_far = distance >= half_count;
      entries.push_back({0, distance % half_count / grid_.GetColumnCount(),
                         (entry.row + is_far * half_count) % lane_count,
                         entry.value / 2 / (is_far ? kExactImaginary : 1)});
    }
    const ValueId pairs =
        program_.SetMagnitude(MultiplyMatrix({&routed, 1}, entries, grid_.GetColumnCount(),
                                             grid_.row_count / 2, level, scale),
                              grid_.max_turn_count);
    std::vector<ValueId> halves;
    program_.AddWeightedRotations(pairs, {{{0, {1}}, {half_count * capacity_, {kExactImaginary}}}},
                                  level, 1, halves);
    return program_.SetMagnitude(program_.AddDivision(program_.AddConjugate(halves[0]), level - 1),
                                 grid_.max_turn_count);
  }

  // Each weight turns one comparison of the lane's column into the real part, and the conjugate
  // cancels the imaginary part.
  ValueId MultiplyOrderedCounting(uint32_t input_index, double scale) {
    const size_t lane_count = grid_.lane_count;
    std::vector<DiagonalEntry> entries;
    for (const MatrixEntry& entry : grid_.input_counts[input_index].entries) {
      entries.push_back(
          {0, (entry.column + lane_count - entry.row) % lane_count / grid_.GetColumnCount(),
           entry.row, entry.value * GetPartWeight(entry.column)});
    }
    const ValueId halves = program_.SetMagnitude(
        MultiplyMatrix({&inputs_[input_index], 1}, entries, grid_.GetColumnCount(), grid_.row_count,
                       input_level_, scale),
        grid_.max_turn_count);
    return program_.SetMagnitude(program_.AddDivision(program_.AddConjugate(halves), count_level_),
                                 grid_.max_turn_count);
  }

  // Returns t, given the product with the matrix of `counts`.
  ValueId CenterCounts(const TurnCounts& counts, ValueId product) {
    std::vector<double> offsets = counts.offsets;
    for (double& offset : offsets) offset -= center_;
    return program_.SetMagnitude(program_.AddSum(TermSum::FromValue(product), count_level_,
                                                 program_.GetScale(product), offsets),
                                 center_);
  }

  // `leaves` is empty unless the factor includes them.
  Factor MakeFactor(ValueId value, std::vector<double> ideal_values,
                    std::span<const double> leaves) {
    std::vector<double> magnitudes(std::max<size_t>(1, leaves.size()),
                                   kMagnitudeMargin * GetMaxMagnitude(ideal_values));
    for (size_t lane = 0; lane < leaves.size(); ++lane) magnitudes[lane] *= std::abs(leaves[lane]);
    return {program_.SetMagnitudes(value, magnitudes), std::move(ideal_values)};
  }

  // By count.
  template <typename Function>
  std::vector<double> Tabulate(const Function& function) const {
    std::vector<double> values(grid_.max_turn_count + 1);
    for (size_t count = 0; count < values.size(); ++count) {
      values[count] = function(static_cast<double>(count) - center_);
    }
    return values;
  }

  // The product of two values on `level`, one level lower.
  ValueId MultiplyValues(ValueId left, ValueId right, size_t level) {
    const double scale = program_.GetScale(left) * program_.GetScale(right);
    return program_.AddDivision(program_.AddSum({{{1, left, right}}}, level, scale), level - 1);
  }

  std::vector<Factor> ListQuadraticFactors(ValueId variable) {
    const ValueId square =
        program_.SetMagnitude(MultiplyValues(variable, variable, count_level_), center_ * center_);
    std::vector<Factor> factors;
    for (const double root : ListRoots()) {
      const double root_square = root * root;
      const double divisor = center_ * center_ - root_square;
      // The scale does the division.
      const ValueId factor = program_.AddSum({{{1 / divisor, square}}, -root_square / divisor},
                                             count_level_ - 1, program_.GetScale(square) * divisor);
      factors.push_back(MakeFactor(
          factor, Tabulate([&](double t) { return (t * t - root_square) / divisor; }), {}));
    }
    return factors;
  }

  // The product of `value` and `factor` times a weight per lane, on the level of the counts.
  ValueId MultiplyWeights(ValueId value, std::span<const double> weights, double factor,
                          double weight_scale) {
    WeightedRotation term;
    for (const double weight : weights) term.weights.emplace_back(weight * factor);
    std::vector<ValueId> products;
    program_.AddWeightedRotations(value, {&term, 1}, count_level_, weight_scale, products);
    return products[0];
  }

  std::vector<Factor> ListFactors(const GridBlock& block, const Scales& scales) {
    const ValueId variable =
        CenterCounts(block.counts, MultiplyCounting(block, RouteComparisons(block), scales.count));
    const ValueId weighted =
        MultiplyWeights(variable, block.leaves, -1 / center_,
                        scales.weighted * chain_.GetDivisor(count_level_) / scales.count);
    std::vector<Factor> factors = {MakeFactor(program_.AddDivision(weighted, count_level_ - 1),
                                              Tabulate([&](double t) { return -t / center_; }),
                                              block.leaves)};
    std::ranges::move(ListQuadraticFactors(variable), std::back_inserter(factors));
    return factors;
  }

  // The real part of the first factor is half of the lane's value. The conjugate of the sum over
  // the lanes adds the other half, and cancels the imaginary part.
  std::vector<Factor> ListOrderedFactors(const GridBlock& block, const Scales& scales) {
    const auto [quadratic, is_new] = quadratic_factors_.try_emplace(block.input_index);
    if (is_new) {
      quadratic->second = ListQuadraticFactors(
          CenterCounts(grid_.input_counts[block.input_index],
                       MultiplyOrderedCounting(block.input_index, scales.count)));
    }
    const ValueId input = inputs_[block.input_index];
    const ValueId differences = MultiplyWeights(
        input, block.right_differences, 0.5,
        scales.weighted * chain_.GetDivisor(count_level_) / program_.GetScale(input));
    std::vector<double> halves = block.leaves;
    for (double& half : halves) half /= 2;
    const ValueId values = program_.AddSum(TermSum::FromValue(differences), count_level_,
                                           program_.GetScale(differences), halves);
    std::vector<Factor> factors = {MakeFactor(program_.AddDivision(values, count_level_ - 1),
                                              Tabulate([](double /*t*/) { return 1; }),
                                              ListValueMagnitudes(block))};
    factors.insert(factors.end(), quadratic->second.begin(), quadratic->second.end());
    return factors;
  }

  // Each lane's leaf if a record reaches it, and otherwise 0.
  Term SelectLeaves(const GridBlock& block, const Scales& scales) {
    std::vector<Factor> factors =
        grid_.IsOrdered() ? ListOrderedFactors(block, scales) : ListFactors(block, scales);
    const std::vector<double> magnitudes = ListValueMagnitudes(block);
    MultiplyPairs(
        factors, count_level_ - 1,
        [&](const Factor& left, const Factor& right, size_t index, size_t level) {
          const auto [product, is_new] = products_.try_emplace({left.value, right.value});
          if (!is_new) return product->second;
          std::vector<double> products = left.ideal_values;
          std::ranges::transform(products, right.ideal_values, products.begin(), std::multiplies());
          return product->second =
                     MakeFactor(MultiplyValues(left.value, right.value, level), std::move(products),
                                index == 0 ? magnitudes : std::span<const double>());
        });
    return {1, factors[0].value, factors[1].value};
  }

  void AddOutput(std::span<const GridBlock> blocks) {
    const ForestOutput& output = grid_.outputs[blocks.front().output_index];
    const double scale = chain_.GetSumScale(blocks.front().output_index);
    const Scales scales = SelectScales(blocks);
    TermSum products;
    for (const GridBlock& block : blocks) products.terms.push_back(SelectLeaves(block, scales));
    ValueId sum =
        program_.AddRelinearization(program_.AddSum(products, 0, scale), chain_.levels[0]);
    const size_t term_count = grid_.IsOrdered() ? grid_.GetInputLength() : grid_.lane_count;
    program_.SelectRotationKeys(
        0, kSumNoiseRatio / term_count * ckks::GetScaleFactor(chain_.parameters, {}, chain_.base));
    sum = program_.AddModDown(sum);
    sum = grid_.IsOrdered() ? SumOrderedLanes(sum, output.bias) : SumLanes(sum, output.bias);
    program_.AddOutput(sum, output.range.GetMagnitude(), output.bias_error);
  }

  // Stored keys of such a grid have only the powers of two.
  ValueId SumLanes(ValueId sum, double bias) {
    for (size_t lane_count = 1; lane_count < grid_.lane_count; lane_count *= 2) {
      const ValueId rotated = program_.AddRotation(sum, lane_count * capacity_);
      const bool is_last = 2 * lane_count == grid_.lane_count;
      sum = program_.AddSum({{{1, rotated}, {1, sum}}, is_last ? bias : 0}, 0,
                            program_.GetScale(sum));
    }
    return sum;
  }

  // The longest steps come first, so that grids of all lane counts share their keys.
  ValueId SumOrderedLanes(ValueId sum, double bias) {
    sum = program_.AddConjugate(sum);
    for (size_t period = grid_.lane_count; period > 1;) {
      const size_t term_count = std::min(period, kHoistedSumRadix);
      period /= term_count;
      sum = program_.AddRotationSum(sum, period * capacity_, term_count);
    }
    return program_.AddSum({{{1, sum}}, bias}, 0, program_.GetScale(sum));
  }

  const Forest& forest_;
  const TreeChain& chain_;
  const Grid& grid_;
  const MatrixPrecision precision_;
  TreeProgram& program_;
  const size_t input_level_;
  const size_t count_level_;
  const size_t factor_count_;
  const double center_;
  const size_t capacity_;
  std::vector<ValueId> inputs_;
  // In an ordered grid, the blocks of one input share its quadratic factors and their products.
  std::map<uint32_t, std::vector<Factor>> quadratic_factors_;
  std::map<std::pair<ValueId, ValueId>, Factor> products_;
};

}  // namespace

std::optional<size_t> CountGridLevels(const Forest& forest) {
  const size_t turn_count = CountMaxTurns(forest);
  if (turn_count > kMaxTurnCount ||
      forest.features.front().source.node_index != forest.features.back().source.node_index) {
    return std::nullopt;
  }
  // The last product of the polynomial is on level 0.
  return std::max<size_t>(2, std::bit_width(turn_count)) - 1 + kMatrixLevelCount;
}

std::optional<size_t> CountOrderedGridLevels(const SplitLanes& splits) {
  // A lane's value takes one degree of the polynomial.
  const size_t degree = splits.max_turn_count + 1;
  if (degree > kMaxTurnCount) return std::nullopt;
  return std::max<size_t>(2, std::bit_width(degree)) - 1 + kOrderedMatrixLevelCount;
}

absl::StatusOr<TreeStages> PlanGrid(const Circuit& circuit, const Forest& forest,
                                    const TreeChain& chain, const Grid& grid, bool has_small_keys,
                                    WorkBudget& budget) {
  const size_t capacity = chain.parameters.GetSlotCount() / grid.lane_count;
  TreeProgram program(chain, grid.lane_count, capacity, circuit.allows_public_key);
  GridEmitter(forest, chain, grid, has_small_keys ? kLowPrecision : kHighPrecision, program).Run();
  KL_ASSIGN_OR_RETURN(TreeStages stages,
                      std::move(program).Finish(forest.node_name, false, budget));
  for (v1::PlanConstant& constant : *stages.plan.mutable_constants()) plan::OmitZeros(constant);
  stages.record_capacity = capacity;
  return stages;
}

}  // namespace keylease::compiler
