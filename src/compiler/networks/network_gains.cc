// Going backward, a layer multiplies its part g of the gradient by its slopes. That is their center
// times g, plus their radius times a vector whose elements are at most those of g. Two enclosures
// keep the first term exact, and so the cancellation in sums. An affine form takes the second as a
// box, which suits narrow layers. The other takes it as an ellipsoid, and so keeps the fact that
// the elements of g cannot all be at their bounds at once.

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
    for (const std::vector<double>& row : matrix) AddScaledVector(row[column], row, gram[column]);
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

class GradientAnalysis {
 public:
  GradientAnalysis(const UnitRow& output, const Interval& slopes, bool has_ellipsoids,
                   WorkBudget& budget)
      : slopes_(slopes),
        has_ellipsoids_(has_ellipsoids),
        budget_(budget),
        center_(output.weights),
        magnitudes_(output.weights) {
    for (double& magnitude : magnitudes_) magnitude = std::abs(magnitude);
  }

  // The layers come in descending order.
  LayerGain AddLayer(const NetworkLayer& layer, bool is_first) {
    std::vector<double> bounds;
    double rounding_error = 0;
    for (size_t unit = layer.first_unit; unit < layer.first_unit + layer.GetWidth(); ++unit) {
      bounds.push_back(BoundUnit(unit));
      rounding_error += GetRoundingError(unit);
    }
    LayerGain gain{kNormMargin * SumMagnitudes(bounds), kNormMargin * ComputeNorm(bounds)};
    // The ellipsoid has these axes times `radius`. They minimize the bound on the sum.
    std::vector<double> axes;
    const double min_bound = kMinRelativeGain * GetMaxMagnitude(bounds) + kUnderflowError;
    axes.reserve(bounds.size());
    for (const double bound : bounds) axes.push_back(std::sqrt(std::max(bound, min_bound)));
    double radius = kNormMargin * ComputeNorm(axes);
    if (has_ellipsoids_) {
      radius = std::min(radius, BoundRadius(layer, axes));
      gain = {std::min(gain.magnitude_sum, radius * ComputeNorm(axes) + rounding_error),
              std::min(gain.euclidean_norm, BoundRadius(layer, std::vector(axes.size(), 1.0)))};
    }
    if (!is_first) PassThroughWeights(layer, bounds, axes, radius);
    return gain;
  }

 private:
  double GetRoundingError(size_t unit) const {
    return 2 * (ellipsoids_.size() + 1) * kUnitSumError * magnitudes_[unit];
  }

  double BoundUnit(size_t unit) const {
    double box_radius = 0;
    for (const std::vector<double>& row : box_) box_radius += std::abs(row[unit]);
    double ellipsoid_radius = has_ellipsoids_ ? 0 : INFINITY;
    for (const Matrix& ellipsoid : ellipsoids_) {
      double square_sum = 0;
      for (const std::vector<double>& row : ellipsoid) square_sum += row[unit] * row[unit];
      ellipsoid_radius += std::sqrt(square_sum);
    }
    return std::abs(center_[unit]) + std::min(box_radius, ellipsoid_radius) +
           GetRoundingError(unit);
  }

  // Of the layer's part of the gradient, divided by `axes`.
  double BoundRadius(const NetworkLayer& layer, std::span<const double> axes) const {
    const auto divide_part = [&](const std::vector<double>& row) {
      std::vector<double> part(axes.size());
      for (size_t index = 0; index < axes.size(); ++index) {
        part[index] = row[layer.first_unit + index] / axes[index];
      }
      return part;
    };
    double radius = kNormMargin * ComputeNorm(divide_part(center_));
    for (const Matrix& ellipsoid : ellipsoids_) {
      Matrix parts(ellipsoid.size());
      std::ranges::transform(ellipsoid, parts.begin(), divide_part);
      radius += BoundSpectralNorm(std::move(parts), budget_);
    }
    return radius +
           2 * (ellipsoids_.size() + 1) * kUnitSumError * ComputeNorm(divide_part(magnitudes_));
  }

  void PassThroughWeights(const NetworkLayer& layer, std::span<const double> bounds,
                          std::span<const double> axes, double radius) {
    const auto add_centers = [&](std::vector<double>& row) {
      budget_.Charge(layer.GetWidth() * layer.first_unit / kProductsPerWorkUnit);
      for (size_t index = 0; index < layer.GetWidth(); ++index) {
        AddScaledVector(slopes_.GetCenter() * row[layer.first_unit + index],
                        layer.rows[index].weights, row);
      }
    };
    add_centers(center_);
    std::ranges::for_each(box_, add_centers);
    for (Matrix& ellipsoid : ellipsoids_) std::ranges::for_each(ellipsoid, add_centers);
    Matrix& ellipsoid = ellipsoids_.emplace_back();
    for (size_t index = 0; index < layer.GetWidth(); ++index) {
      const std::vector<double>& weights = layer.rows[index].weights;
      AddScaledVector(slopes_.GetRadius() * bounds[index], weights,
                      box_.emplace_back(weights.size()));
      if (has_ellipsoids_) {
        AddScaledVector(slopes_.GetRadius() * radius * axes[index], weights,
                        ellipsoid.emplace_back(weights.size()));
      }
      const double magnitude =
          std::max(magnitudes_[layer.first_unit + index], radius * axes[index]);
      for (size_t unit = 0; unit < weights.size(); ++unit) {
        magnitudes_[unit] += slopes_.GetMagnitude() * magnitude * std::abs(weights[unit]);
      }
    }
  }

  const Interval slopes_;
  const bool has_ellipsoids_;
  WorkBudget& budget_;
  // The gradient is the center plus each row of `box_` times a number in [-1, 1]. It is also the
  // center plus, for each ellipsoid, a combination of its rows with weights of norm at most 1.
  std::vector<double> center_;
  Matrix box_;
  std::vector<Matrix> ellipsoids_;
  // Bounds by intervals, to which the rounding errors are relative.
  std::vector<double> magnitudes_;
};

}  // namespace

NetworkGains BoundNetworkGains(const ReluNetwork& network, const Interval& slopes,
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
    GradientAnalysis analysis(outputs[output], slopes, product_count <= kMaxEllipsoidProductCount,
                              budget);
    for (size_t index = layer_count; index-- > 0 && !budget.IsExhausted();) {
      gains[output][index] = analysis.AddLayer(network.layers[index], index == 0);
    }
  }
  return gains;
}

}  // namespace keylease::compiler
