// Selects a start greedily from random lanes, and refines it with the Levenberg-Marquardt method.
// The weights are solved exactly after each step. A shrinking penalty on each lane's weight times
// its gain keeps the noise low.
#include "compiler/analysis/lane_fitting.h"

#include <bit>
#include <numbers>
#include <numeric>
#include <random>

namespace keylease::compiler {
namespace {

using Vector = std::vector<double>;
using Matrix = std::vector<Vector>;

constexpr size_t kMinSquaringCount = 3;
constexpr size_t kMaxSquaringCount = 6;
constexpr size_t kCandidateLaneCount = 1024;
constexpr size_t kMaxStartCount = 8;
constexpr size_t kMaxStartCountOfLargestFit = 2;
constexpr int kIterationCount = 200;
constexpr int kMaxStepAttemptCount = 8;
constexpr double kInitialPenalty = 2e-2;
constexpr double kPenaltyDecay = 0.968;
// The search ends with the least noisy of this many fits that are well within the tolerance.
constexpr size_t kGoodFitCount = 3;
constexpr double kGoodShareOfTolerance = 0.1;
// Of the series' magnitude. No fit gets closer.
constexpr double kMinRelativeTolerance = 1e-6;
// Covers the floating-point error of evaluating the lanes, relative to the weighted gains.
constexpr double kRelativeRoundingError = 0x1p-36;

size_t GetSquaringCount(size_t degree) { return std::bit_width(degree - 1); }

// The search is chaotic, so its inputs must not depend on the last bits of the C library's results.
double Quantize(double value) { return std::round(value * 0x1p28) * 0x1p-28; }

double Dot(const Vector& left, const Vector& right) {
  std::array<double, 4> sums{};
  size_t index = 0;
  for (; index + sums.size() <= left.size(); index += sums.size()) {
    for (size_t part = 0; part < sums.size(); ++part) {
      sums[part] += left[index + part] * right[index + part];
    }
  }
  for (; index < left.size(); ++index) sums[0] += left[index] * right[index];
  return (sums[0] + sums[1]) + (sums[2] + sums[3]);
}

void AddMultiple(const Vector& addend, double factor, Vector& sum) {
  for (size_t index = 0; index < addend.size(); ++index) sum[index] += factor * addend[index];
}

// The bias absorbs the mean. The factor makes a sum of squares a mean square.
Vector Center(Vector values) {
  const double mean = std::accumulate(values.begin(), values.end(), 0.0) / values.size();
  const double factor = 1 / std::sqrt(values.size());
  for (double& value : values) value = (value - mean) * factor;
  return values;
}

// Cholesky's method on the lower triangle. Yields NaN unless the matrix is positive definite.
Vector SolveSymmetric(Matrix matrix, Vector right) {
  for (size_t row = 0; row < right.size(); ++row) {
    Vector factors;
    factors.reserve(row + 1);
    for (size_t column = 0; column < row; ++column) {
      factors.push_back((matrix[row][column] - Dot(factors, matrix[column])) /
                        matrix[column][column]);
    }
    const double pivot = std::sqrt(matrix[row][row] - Dot(factors, factors));
    right[row] = (right[row] - Dot(factors, right)) / pivot;
    factors.push_back(pivot);
    matrix[row] = std::move(factors);
  }
  for (size_t row = right.size(); row-- > 0;) {
    right[row] /= matrix[row][row];
    for (size_t column = 0; column < row; ++column)
      right[column] -= matrix[row][column] * right[row];
  }
  return right;
}

Vector EvaluateLane(const Lane& lane, Vector points) {
  for (double& value : points) value *= kLaneSlope;
  for (const double addend : lane.addends) {
    for (double& value : points) value = (value + addend) * (value + addend);
  }
  return points;
}

// Proportional to the factor by which the lane amplifies noise, and about 1 for a good lane.
double EstimateGain(const Lane& lane) {
  Interval range = Interval().Widen(kLaneSlope);
  double gain = 1;
  for (const double addend : lane.addends) {
    range = range + Interval{addend, addend};
    gain *= range.GetMagnitude() / 2;
    range = range.Square();
  }
  return gain * std::sqrt(range.maximum) / 2 + 0.5;
}

double SumWeightedGains(const std::vector<Lane>& lanes) {
  double sum = 0;
  for (const Lane& lane : lanes) sum += std::abs(lane.weight) * EstimateGain(lane);
  return sum;
}

class LaneSearch {
 public:
  LaneSearch(const ChebyshevSeries& series, double magnitude)
      : squaring_count_(GetSquaringCount(series.size() - 1)),
        lane_count_(GetLaneCount(series.size() - 1)),
        points_((size_t{1} << squaring_count_) + 1) {
    for (size_t index = 0; index < points_.size(); ++index) {
      points_[index] = Quantize(std::cos((index + 0.5) * std::numbers::pi / points_.size()));
      target_.push_back(Quantize(EvaluateSeries(series, points_[index]) / magnitude));
    }
    target_ = Center(std::move(target_));
  }

  uint64_t EstimateWork() const {
    const uint64_t row_count = points_.size() + lane_count_;
    return kIterationCount * row_count * row_count * (lane_count_ * squaring_count_ + row_count) /
           2;
  }

  std::vector<Lane> FindLanes() {
    penalty_ = kInitialPenalty;
    double damping = 1e-2;
    std::vector<Lane> lanes = SelectStart();
    for (int iteration = 0; iteration < kIterationCount; ++iteration, penalty_ *= kPenaltyDecay) {
      const Vector residuals = SolveWeights(lanes);
      const Matrix columns = ListJacobianColumns(lanes);
      Matrix gram(residuals.size(), Vector(residuals.size()));
      for (const Vector& column : columns) {
        for (size_t row = 0; row < column.size(); ++row) {
          if (column[row] != 0) AddMultiple(column, column[row], gram[row]);
        }
      }
      for (int attempt = 0; attempt < kMaxStepAttemptCount; ++attempt) {
        std::vector<Lane> moved = TakeStep(lanes, columns, gram, residuals, damping);
        const Vector moved_residuals = SolveWeights(moved);
        const bool is_better = Dot(moved_residuals, moved_residuals) < Dot(residuals, residuals);
        damping = std::clamp(is_better ? damping / 4 : damping * 4, 1e-12, 1e3);
        if (!is_better) continue;
        lanes = std::move(moved);
        break;
      }
    }
    return lanes;
  }

 private:
  double DrawUniform(double minimum, double maximum) {
    return minimum + (maximum - minimum) * ((random_() >> 11) * 0x1p-53);
  }

  // Each addend about centers the range of the square before it, as Chebyshev's recurrence does.
  Lane DrawLane() {
    Lane lane{{DrawUniform(kLaneSlope - 2, 2 - kLaneSlope)}};
    double magnitude = kLaneSlope + std::abs(lane.addends[0]);
    while (lane.addends.size() < squaring_count_) {
      const double share = DrawUniform(0.3, 0.7);
      lane.addends.push_back(-share * magnitude * magnitude);
      magnitude *= magnitude * std::max(share, 1 - share);
    }
    return lane;
  }

  // Orthogonal matching pursuit.
  std::vector<Lane> SelectStart() {
    std::vector<Lane> candidates;
    Matrix columns(kCandidateLaneCount, Vector(points_.size()));
    for (Vector& column : columns) {
      const Lane& lane = candidates.emplace_back(DrawLane());
      AddMultiple(Center(EvaluateLane(lane, points_)), 1 / EstimateGain(lane), column);
    }
    std::vector<Lane> lanes;
    Vector residuals = target_;
    while (lanes.size() < lane_count_) {
      Vector scores;
      scores.reserve(columns.size());
      for (const Vector& column : columns) {
        const double product = Dot(column, residuals);
        scores.push_back(product * product / (Dot(column, column) + 1e-2));
      }
      const size_t best = std::max_element(scores.begin(), scores.end()) - scores.begin();
      lanes.push_back(candidates[best]);
      const Vector direction = columns[best];
      const double norm = Dot(direction, direction);
      AddMultiple(direction, -Dot(direction, residuals) / norm, residuals);
      for (Vector& column : columns) AddMultiple(direction, -Dot(direction, column) / norm, column);
    }
    return lanes;
  }

  // The derivative of the residuals by the weight of one lane: its values, then its penalty.
  Vector MakeWeightColumn(const Lane& lane, size_t lane_index) const {
    Vector column = Center(EvaluateLane(lane, points_));
    column.resize(points_.size() + lane_count_);
    column[points_.size() + lane_index] = penalty_ * EstimateGain(lane);
    return column;
  }

  // Sets the best weights for the lanes' addends, and returns the residuals.
  Vector SolveWeights(std::vector<Lane>& lanes) const {
    Matrix columns;
    Matrix gram;
    Vector products;
    for (const Lane& lane : lanes) {
      columns.push_back(MakeWeightColumn(lane, columns.size()));
      products.push_back(Dot(target_, columns.back()));
      Vector& row = gram.emplace_back();
      for (const Vector& column : columns) row.push_back(Dot(column, columns.back()));
    }
    const Vector weights = SolveSymmetric(std::move(gram), std::move(products));
    Vector residuals(columns.front().size());
    AddMultiple(target_, -1, residuals);
    for (size_t index = 0; index < lanes.size(); ++index) {
      lanes[index].weight = weights[index];
      AddMultiple(columns[index], weights[index], residuals);
    }
    return residuals;
  }

  // Per lane, the derivatives by each addend and then by the weight.
  Matrix ListJacobianColumns(const std::vector<Lane>& lanes) const {
    constexpr double kStep = 0x1p-26;
    Matrix columns;
    for (size_t index = 0; index < lanes.size(); ++index) {
      const Vector weight_column = MakeWeightColumn(lanes[index], index);
      for (size_t stage = 0; stage < squaring_count_; ++stage) {
        Lane moved = lanes[index];
        moved.addends[stage] += kStep;
        Vector& column = columns.emplace_back(MakeWeightColumn(moved, index));
        for (size_t row = 0; row < column.size(); ++row) {
          column[row] = (column[row] - weight_column[row]) * moved.weight / kStep;
        }
      }
      columns.push_back(weight_column);
    }
    return columns;
  }

  // There are more unknowns than residuals, so the step is solved in the space of the residuals.
  std::vector<Lane> TakeStep(std::vector<Lane> lanes, const Matrix& columns, Matrix gram,
                             const Vector& residuals, double damping) const {
    for (size_t row = 0; row < gram.size(); ++row) gram[row][row] += damping;
    const Vector dual = SolveSymmetric(std::move(gram), residuals);
    for (size_t index = 0; index < lanes.size(); ++index) {
      for (size_t stage = 0; stage < squaring_count_; ++stage) {
        lanes[index].addends[stage] -= Dot(columns[index * (squaring_count_ + 1) + stage], dual);
      }
    }
    return lanes;
  }

  const size_t squaring_count_;
  const size_t lane_count_;
  Vector points_;
  Vector target_;
  std::mt19937_64 random_;
  double penalty_ = 0;
};

// The difference is a polynomial of the lanes' degree, so a grid bounds it.
LanePolynomial CertifyLanes(const ChebyshevSeries& series, double magnitude,
                            std::vector<Lane> lanes) {
  const ChebyshevGrid grid(size_t{1} << lanes.front().addends.size());
  Vector points(grid.GetPointCount());
  Vector differences(points.size());
  for (size_t index = 0; index < points.size(); ++index) {
    points[index] = grid.GetBasisValue(1, index);
    differences[index] = EvaluateSeries(series, points[index]);
  }
  for (Lane& lane : lanes) {
    lane.weight *= magnitude;
    AddMultiple(EvaluateLane(lane, points), -lane.weight, differences);
  }
  const auto [minimum, maximum] = std::minmax_element(differences.begin(), differences.end());
  const double bias = (*minimum + *maximum) / 2;
  for (double& difference : differences) difference -= bias;
  const double gain = SumMagnitudes(series) + SumWeightedGains(lanes);
  return {std::move(lanes), bias,
          ChebyshevGrid::BoundValues(differences) + kRelativeRoundingError * gain};
}

}  // namespace

size_t GetLaneCount(size_t degree) {
  const size_t squaring_count = degree == 0 ? 0 : GetSquaringCount(degree);
  if (squaring_count < kMinSquaringCount || squaring_count > kMaxSquaringCount) return 0;
  return size_t{1} << (squaring_count - 1);
}

std::optional<LanePolynomial> FitLanes(const ChebyshevSeries& series, double tolerance,
                                       WorkBudget& budget) {
  const double magnitude = std::ldexp(1.0, std::ilogb(SumMagnitudes(std::span(series).subspan(1))));
  if (!(tolerance > kMinRelativeTolerance * magnitude)) return std::nullopt;
  LaneSearch search(series, magnitude);
  const bool is_largest = GetSquaringCount(series.size() - 1) == kMaxSquaringCount;
  const double good_error = kGoodShareOfTolerance * tolerance;
  const auto get_rank = [&](const LanePolynomial& fit) {
    return std::pair(std::max(fit.error, good_error), SumWeightedGains(fit.lanes));
  };
  const size_t max_start_count = is_largest ? kMaxStartCountOfLargestFit : kMaxStartCount;
  std::optional<LanePolynomial> best;
  for (size_t start = 0, good_count = 0; start < max_start_count && good_count < kGoodFitCount;
       ++start) {
    budget.Charge(search.EstimateWork());
    if (budget.IsExhausted()) break;
    LanePolynomial fit = CertifyLanes(series, magnitude, search.FindLanes());
    good_count += fit.error <= good_error;
    if (fit.error < tolerance && (!best || get_rank(fit) < get_rank(*best))) best = std::move(fit);
  }
  return best;
}

}  // namespace keylease::compiler
