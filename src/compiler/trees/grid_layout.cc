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

struct MatrixPrecision {
  // Of a rotation's noise to that of a rounding.
  double rotation_noise_ratio = 0;
  // Of the scales of the matrices' operands to a divisor. They balance that noise and the rounding
  // of the weights.
  double input_scale_ratio = 0;
  double routed_scale_ratio = 0;
};
// The second admits special primes that are 6 bits narrower than a digit.
constexpr MatrixPrecision kHighPrecision = {1, 0.3, 0.4};
constexpr MatrixPrecision kLowPrecision = {600, 12, 3};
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
// each k from 1 to center - 1.
class GridEmitter {
 public:
  GridEmitter(const Forest& forest, const TreeChain& chain, const Grid& grid,
              const MatrixPrecision& precision, TreeProgram& program)
      : forest_(forest),
        chain_(chain),
        grid_(grid),
        precision_(precision),
        program_(program),
        count_level_(chain.levels.size() - 1 - kMatrixLevelCount),
        center_(size_t{1} << count_level_),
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
    const size_t level = count_level_ + 2;
    std::vector<v1::InputComparison> comparisons;
    for (const uint32_t index : grid_.comparison_indices) {
      const ForestComparison& comparison = forest_.comparisons[index];
      const ForestFeature& feature = forest_.features[comparison.feature_index];
      comparisons.emplace_back().set_column_index(feature.source.element);
      for (const size_t rank : comparison.ranks) {
        comparisons.back().add_thresholds(feature.thresholds[rank - 1]);
      }
      if (comparisons.size() < grid_.GetInputLength()) continue;
      inputs_.push_back(program_.AddInput(feature.source.node_index, comparisons, level,
                                          precision_.input_scale_ratio * chain_.GetDivisor(level),
                                          /*is_folded=*/false, /*is_paired=*/true));
      comparisons.clear();
    }
  }

  // The scales of the last two factors, if the first factor has the scale 1.
  std::vector<double> DeriveLastScales(double count_scale) const {
    std::vector<double> scales = {1};
    for (size_t root = 1; root < center_; ++root) {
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
    double leaf_sum = 0;
    for (const GridBlock& block : blocks) leaf_sum += SumMagnitudes(block.leaves);
    const double mean_leaf = std::max(leaf_sum / (blocks.size() * grid_.lane_count), 0x1p-30);
    const double trial_scale = chain_.GetDivisor(count_level_) / center_;
    const double count_scale =
        trial_scale * std::pow(std::sqrt(sum_scale * mean_leaf) / DeriveLastScales(trial_scale)[1],
                               1.0 / center_);
    const std::vector<double> last = DeriveLastScales(count_scale);
    return {count_scale, sum_scale / last[0] / last[1]};
  }

  // The entries lie on the first `diagonal_count` diagonals, which are `stride` lanes apart. Baby
  // steps are hoisted, and the giant steps share one key. A division from `level` gives the result
  // `scale`.
  ValueId MultiplyMatrix(std::span<const ValueId> operands, std::span<const DiagonalEntry> entries,
                         size_t stride, size_t diagonal_count, size_t level, double scale) {
    const size_t lane_count = grid_.lane_count;
    const size_t baby_count = size_t{1} << std::bit_width(diagonal_count) / 2;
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

  // Each weight turns one of a lane's two comparisons into the real part, and the conjugate cancels
  // the other.
  ValueId RouteComparisons(const GridBlock& block) {
    const size_t lane_count = grid_.lane_count;
    const size_t level = count_level_ + 2;
    std::vector<DiagonalEntry> entries;
    for (const MatrixEntry& entry : block.routing) {
      const bool is_imaginary = entry.column % grid_.GetInputLength() >= lane_count;
      entries.push_back({entry.column / grid_.GetInputLength(),
                         (entry.column + lane_count - entry.row) % lane_count, entry.row,
                         is_imaginary ? std::complex(0.0, -0.5) : 0.5});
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
    for (const MatrixEntry& entry : block.counting) {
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

  // Returns t.
  ValueId CountWrongTurns(const GridBlock& block, double scale) {
    const ValueId counts = MultiplyCounting(block, RouteComparisons(block), scale);
    std::vector<double> offsets = block.offsets;
    for (double& offset : offsets) offset -= center_;
    return program_.SetMagnitude(program_.AddSum(TermSum::FromValue(counts), count_level_,
                                                 program_.GetScale(counts), offsets),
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

  std::vector<Factor> ListFactors(const GridBlock& block, const Scales& scales) {
    const ValueId variable = CountWrongTurns(block, scales.count);
    const double center = center_;
    WeightedRotation weights;
    for (const double leaf : block.leaves) weights.weights.emplace_back(leaf / -center);
    std::vector<ValueId> weighted;
    program_.AddWeightedRotations(variable, {&weights, 1}, count_level_,
                                  scales.weighted * chain_.GetDivisor(count_level_) / scales.count,
                                  weighted);
    std::vector<Factor> factors = {MakeFactor(program_.AddDivision(weighted[0], count_level_ - 1),
                                              Tabulate([&](double t) { return -t / center; }),
                                              block.leaves)};
    const ValueId square =
        program_.SetMagnitude(MultiplyValues(variable, variable, count_level_), center * center);
    for (size_t root = 1; root < center_; ++root) {
      const double root_square = root * root;
      const double divisor = center * center - root_square;
      // The scale does the division.
      const ValueId factor = program_.AddSum({{{1 / divisor, square}}, -root_square / divisor},
                                             count_level_ - 1, program_.GetScale(square) * divisor);
      factors.push_back(MakeFactor(
          factor, Tabulate([&](double t) { return (t * t - root_square) / divisor; }), {}));
    }
    return factors;
  }

  // Each lane's leaf if a record reaches it, and otherwise 0.
  Term SelectLeaves(const GridBlock& block, const Scales& scales) {
    std::vector<Factor> factors = ListFactors(block, scales);
    MultiplyPairs(
        factors, count_level_ - 1,
        [&](const Factor& left, const Factor& right, size_t index, size_t level) {
          std::vector<double> products = left.ideal_values;
          std::ranges::transform(products, right.ideal_values, products.begin(), std::multiplies());
          return MakeFactor(MultiplyValues(left.value, right.value, level), std::move(products),
                            index == 0 ? block.leaves : std::span<const double>());
        });
    return {1, factors[0].value, factors[1].value};
  }

  void AddOutput(std::span<const GridBlock> blocks) {
    const ForestOutput& output = forest_.outputs[blocks.front().output_index];
    const double scale = chain_.GetSumScale(blocks.front().output_index);
    const Scales scales = SelectScales(blocks);
    TermSum products;
    for (const GridBlock& block : blocks) products.terms.push_back(SelectLeaves(block, scales));
    ValueId sum =
        program_.AddRelinearization(program_.AddSum(products, 0, scale), chain_.levels[0]);
    program_.SelectRotationKeys(0, kSumNoiseRatio / grid_.lane_count *
                                       ckks::GetScaleFactor(chain_.parameters, {}, chain_.base));
    sum = program_.AddModDown(sum);
    for (size_t lane_count = 1; lane_count < grid_.lane_count; lane_count *= 2) {
      const ValueId rotated = program_.AddRotation(sum, lane_count * capacity_);
      const bool is_last = 2 * lane_count == grid_.lane_count;
      sum = program_.AddSum({{{1, rotated}, {1, sum}}, is_last ? output.bias : 0}, 0, scale);
    }
    program_.AddOutput(sum, output.range.GetMagnitude(), output.bias_error);
  }

  const Forest& forest_;
  const TreeChain& chain_;
  const Grid& grid_;
  const MatrixPrecision precision_;
  TreeProgram& program_;
  const size_t count_level_;
  const size_t center_;
  const size_t capacity_;
  std::vector<ValueId> inputs_;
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
