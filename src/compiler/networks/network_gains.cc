// Going backward, a layer multiplies its part g of the gradient by its slopes. That is their center
// times g, plus their radius times a vector whose elements are at most those of g. Two enclosures
// keep the first term exact, and so the cancellation in sums. An affine form takes the second as a
// box, which suits narrow layers. The other takes it as an ellipsoid, and so keeps the fact that
// the elements of g cannot all be at their bounds at once. For a normalization, only the norm of
// that vector is at most that of g.

#include "compiler/networks/network_gains.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "compiler/analysis/chebyshev.h"

namespace keylease::compiler {
namespace {

using Matrix = std::vector<std::vector<double>>;

// A spectral norm is then overestimated by at most the 64th root of the rank.
constexpr int kSquaringCount = 4;
// Covers the rounding of those squares, and of sums of bounds.
constexpr double kNormMargin = 1 + 0x1p-16;
// Of a unit's bound, relative to the largest of its layer.
constexpr double kMinRelativeGain = 0x1p-40;
// Of dense matrices. A sparse product takes a whole unit.
constexpr uint64_t kProductsPerWorkUnit = 4;
// Beyond this many products, a network has only the affine form.
constexpr double kMaxEllipsoidProductCount = 3e9;

double ComputeNorm(std::span<const double> values) {
  return std::sqrt(std::inner_product(values.begin(), values.end(), values.begin(), 0.0));
}

// The transpose times the matrix.
Matrix ComputeGramMatrix(const Matrix& matrix) {
  Matrix gram(matrix.front().size(), std::vector<double>(matrix.front().size()));
  for (size_t column = 0; column < gram.size(); ++column) {
    for (const std::vector<double>& row : matrix) {
      const double factor = row[column];
      if (factor == 0) continue;
      for (size_t index = 0; index < row.size(); ++index)
        gram[column][index] += factor * row[index];
    }
  }
  return gram;
}

// By the Frobenius norm of a power of its Gram matrix.
double BoundSpectralNorm(Matrix matrix, WorkBudget& budget) {
  double bound = kNormMargin;
  for (int count = 0;; ++count) {
    std::vector<double> row_norms;
    for (const std::vector<double>& row : matrix) row_norms.push_back(ComputeNorm(row));
    const double norm = ComputeNorm(row_norms);
    bound *= std::pow(norm, std::ldexp(1, -count));
    if (count > kSquaringCount || !std::isnormal(norm)) return bound;
    for (std::vector<double>& row : matrix) {
      for (double& entry : row) entry /= norm;
    }
    const size_t width = matrix.front().size();
    budget.Charge(matrix.size() * width * width / kProductsPerWorkUnit);
    matrix = ComputeGramMatrix(matrix);
  }
}

// The entries of `row` for the units of `layer`, divided by `axes`.
std::vector<double> DividePart(SparseView row, const NetworkLayer& layer,
                               std::span<const double> axes) {
  std::vector<double> part(axes.size());
  for (const auto [unit, value] : SelectEntries(row, layer.first_unit)) {
    part[unit - layer.first_unit] = value / axes[unit - layer.first_unit];
  }
  return part;
}

// No vector has entries for the input, or for a layer that it has passed.
class GradientAnalysis {
 public:
  GradientAnalysis(const NeuralNetwork& network, const UnitRow& output, bool has_ellipsoids,
                   WorkBudget& budget)
      : input_length_(network.GetInputLength()),
        has_ellipsoids_(has_ellipsoids),
        budget_(budget),
        center_(GetHiddenWeights(output).begin(), GetHiddenWeights(output).end()),
        magnitudes_(network.layers.back().first_unit) {
    for (const auto [unit, weight] : center_) magnitudes_[unit] = std::abs(weight);
  }

  // The layers come in descending order.
  LayerGain AddLayer(const NetworkLayer& layer, const Interval& slopes) {
    std::vector<double> bounds = BoundUnits(layer);
    LayerGain gain{kNormMargin * SumMagnitudes(bounds), kNormMargin * ComputeNorm(bounds)};
    // The ellipsoid has these axes times `radius`. They minimize the bound on the sum.
    std::vector<double> axes;
    const double min_bound = kMinRelativeGain * GetMaxMagnitude(bounds) + kUnderflowError;
    axes.reserve(bounds.size());
    for (const double bound : bounds) axes.push_back(std::sqrt(std::max(bound, min_bound)));
    double radius = kNormMargin * ComputeNorm(axes);
    const std::vector<double> ones(axes.size(), 1);
    if (has_ellipsoids_) {
      radius = std::min(radius, BoundRadius(layer, axes));
      const double rounding_error = GetRoundoff() * SumMagnitudes(GetMagnitudes(layer));
      gain = {std::min(gain.magnitude_sum, radius * ComputeNorm(axes) + rounding_error),
              std::min(gain.euclidean_norm, BoundRadius(layer, ones))};
    }
    if (layer.activation == Activation::kNormalization) {
      axes = ones;
      radius = gain.euclidean_norm;
      bounds.assign(bounds.size(), radius);
    }
    if (layer.first_unit > input_length_) PassThroughWeights(layer, slopes, bounds, axes, radius);
    return gain;
  }

 private:
  SparseView GetHiddenWeights(const UnitRow& row) const {
    return SelectEntries(row.weights, input_length_);
  }

  std::span<const double> GetMagnitudes(const NetworkLayer& layer) const {
    return std::span(magnitudes_).subspan(layer.first_unit, layer.GetWidth());
  }

  // Relative to `magnitudes_`.
  double GetRoundoff() const { return 2 * (ellipsoids_.size() + 1) * kUnitSumError; }

  // Per unit of `layer`, the sum of `transform` of the entries of `rows`.
  static std::vector<double> SumColumns(std::span<const SparseVector> rows,
                                        const NetworkLayer& layer, auto transform) {
    std::vector<double> sums(layer.GetWidth());
    for (const SparseVector& row : rows) {
      for (const auto [unit, value] : SelectEntries(row, layer.first_unit)) {
        sums[unit - layer.first_unit] += transform(value);
      }
    }
    return sums;
  }

  std::vector<double> BoundUnits(const NetworkLayer& layer) const {
    const auto get_magnitude = [](double value) { return std::abs(value); };
    std::vector<double> bounds = SumColumns({&center_, 1}, layer, get_magnitude);
    const std::vector<double> box_radii = SumColumns(box_, layer, get_magnitude);
    std::vector<double> ellipsoid_radii(bounds.size(), has_ellipsoids_ ? 0 : INFINITY);
    for (const std::vector<SparseVector>& ellipsoid : ellipsoids_) {
      const std::vector<double> square_sums =
          SumColumns(ellipsoid, layer, [](double value) { return value * value; });
      for (size_t index = 0; index < bounds.size(); ++index) {
        ellipsoid_radii[index] += std::sqrt(square_sums[index]);
      }
    }
    for (size_t index = 0; index < bounds.size(); ++index) {
      bounds[index] += std::min(box_radii[index], ellipsoid_radii[index]) +
                       GetRoundoff() * GetMagnitudes(layer)[index];
    }
    return bounds;
  }

  // Of the layer's part of the gradient, divided by `axes`.
  double BoundRadius(const NetworkLayer& layer, std::span<const double> axes) const {
    double radius = kNormMargin * ComputeNorm(DividePart(center_, layer, axes));
    for (const std::vector<SparseVector>& ellipsoid : ellipsoids_) {
      Matrix parts;
      for (const SparseVector& row : ellipsoid) parts.push_back(DividePart(row, layer, axes));
      radius += BoundSpectralNorm(std::move(parts), budget_);
    }
    std::vector<double> magnitudes(axes.size());
    std::ranges::transform(GetMagnitudes(layer), axes, magnitudes.begin(), std::divides());
    return radius + GetRoundoff() * ComputeNorm(magnitudes);
  }

  void AddWeights(double factor, const UnitRow& row) {
    const SparseView weights = GetHiddenWeights(row);
    budget_.Charge(weights.size() + 1);
    accumulator_.AddMultiple(factor, weights);
  }

  SparseVector ScaleWeights(double factor, const UnitRow& row) {
    AddWeights(factor, row);
    return accumulator_.TakeSum();
  }

  void PassThroughWeights(const NetworkLayer& layer, const Interval& slopes,
                          std::span<const double> bounds, std::span<const double> axes,
                          double radius) {
    const auto add_centers = [&](SparseVector& row) {
      const SparseView part = SelectEntries(row, layer.first_unit);
      if (part.empty() || budget_.IsExhausted()) return;
      budget_.Charge(row.size());
      accumulator_.AddMultiple(1, SelectEntries(row, 0, layer.first_unit));
      for (const auto [unit, value] : part) {
        AddWeights(slopes.GetCenter() * value, layer.rows[unit - layer.first_unit]);
      }
      row = accumulator_.TakeSum();
    };
    add_centers(center_);
    std::ranges::for_each(box_, add_centers);
    for (auto& ellipsoid : ellipsoids_) std::ranges::for_each(ellipsoid, add_centers);
    std::vector<SparseVector>& ellipsoid = ellipsoids_.emplace_back();
    for (size_t index = 0; index < layer.GetWidth(); ++index) {
      const UnitRow& row = layer.rows[index];
      box_.push_back(ScaleWeights(slopes.GetRadius() * bounds[index], row));
      if (has_ellipsoids_) {
        ellipsoid.push_back(ScaleWeights(slopes.GetRadius() * radius * axes[index], row));
      }
      const double magnitude = std::max(GetMagnitudes(layer)[index], radius * axes[index]);
      for (const auto [unit, weight] : GetHiddenWeights(row)) {
        magnitudes_[unit] += slopes.GetMagnitude() * magnitude * std::abs(weight);
      }
    }
  }

  const size_t input_length_;
  const bool has_ellipsoids_;
  WorkBudget& budget_;
  SparseAccumulator accumulator_{budget_};
  // The gradient is the center plus each row of `box_` times a number in [-1, 1]. It is also the
  // center plus, for each ellipsoid, a combination of its rows with weights of norm at most 1.
  SparseVector center_;
  std::vector<SparseVector> box_;
  std::vector<std::vector<SparseVector>> ellipsoids_;
  // By unit. Bounds by intervals, to which the rounding errors are relative.
  std::vector<double> magnitudes_;
};

}  // namespace

NetworkGains BoundNetworkGains(const NeuralNetwork& network, std::span<const Interval> slopes,
                               WorkBudget& budget) {
  const std::vector<UnitRow>& outputs = network.layers.back().rows;
  const size_t layer_count = network.GetHiddenLayerCount();
  double product_count = 0;
  for (size_t index = 0; index < layer_count; ++index) {
    product_count += 2 * outputs.size() * (layer_count - 1 - index) * (kSquaringCount + 1) *
                     std::pow(network.layers[index].GetWidth(), 3);
  }
  NetworkGains gains(outputs.size(), std::vector<LayerGain>(layer_count));
  for (size_t output = 0; output < outputs.size(); ++output) {
    GradientAnalysis analysis(network, outputs[output], product_count <= kMaxEllipsoidProductCount,
                              budget);
    for (size_t index = layer_count; index-- > 0 && !budget.IsExhausted();) {
      gains[output][index] = analysis.AddLayer(network.layers[index], slopes[index]);
    }
  }
  return gains;
}

}  // namespace keylease::compiler
