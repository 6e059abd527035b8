// Each node, and the derivative of the result by each node, is a polynomial in the argument of at
// most the result's degree d. Its largest magnitude on [-1, 1] is at most that on the points
// cos(pi j / m), divided by cos(pi d / 2m) (Ehlich and Zeller, 1964). A sum of such magnitudes is
// the largest of the sums with either sign, and a Euclidean norm is the largest projection, so the
// same factor holds for both.
//
// The error of a product is x dy + y dx + dx dy. With the last term counted as an error that the
// node adds, the errors obey a linear recurrence whose gains are exactly those derivatives.

#include "ckks/bootstrap/polynomial_error.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

namespace keylease::ckks {
namespace {

using Real = long double;

constexpr Real kPi = std::numbers::pi_v<Real>;
// m over d.
constexpr size_t kOversampling = 16;
// The least d, at which a target's tail is negligible.
constexpr size_t kMinDegree = 64;
// Bounds the relative error of one coefficient, product or sum below, several times over.
constexpr Real kOperationError = 16 * std::numeric_limits<Real>::epsilon();

// The node in units of its stated scale.
struct ExactNode {
  // By term.
  std::vector<Real> coefficients;
  Real constant = 0;
  size_t degree = 1;
};

std::vector<ExactNode> ListExactNodes(const Parameters& parameters,
                                      const PolynomialProgram& program) {
  const std::vector<PolynomialNode>& nodes = program.nodes;
  std::vector<ExactNode> exact_nodes(nodes.size());
  for (size_t index = 1; index < nodes.size(); ++index) {
    const PolynomialNode& node = nodes[index];
    ExactNode& exact = exact_nodes[index];
    Real sum_scale = node.scale;
    for (const size_t prime : program.levels[node.level - 1] - program.levels[node.level]) {
      sum_scale *= parameters.GetPrime(prime);
    }
    exact.constant = std::round(node.constant * node.sum_scale) / sum_scale;
    for (const PolynomialTerm& term : node.terms) {
      exact.coefficients.push_back(Real{term.multiplier} * nodes[term.left].scale *
                                   (term.right ? nodes[*term.right].scale : 1) / sum_scale);
      exact.degree = std::max(exact.degree, exact_nodes[term.left].degree +
                                                (term.right ? exact_nodes[*term.right].degree : 0));
    }
  }
  return exact_nodes;
}

// The values of all nodes at one argument, and the derivatives of the result by them.
struct GridPoint {
  std::vector<Real> values;
  std::vector<Real> gains;
  // Bounds the floating-point error of the result.
  Real rounding_error = 0;
};

GridPoint EvaluateNodes(const std::vector<PolynomialNode>& nodes,
                        const std::vector<ExactNode>& exact_nodes, Real argument) {
  GridPoint point{std::vector<Real>(nodes.size(), argument), std::vector<Real>(nodes.size())};
  std::vector<Real>& values = point.values;
  std::vector<Real> magnitude_sums(nodes.size(), 1);
  for (size_t index = 1; index < nodes.size(); ++index) {
    values[index] = exact_nodes[index].constant;
    magnitude_sums[index] = std::abs(values[index]);
    for (size_t position = 0; position < nodes[index].terms.size(); ++position) {
      const PolynomialTerm& term = nodes[index].terms[position];
      const Real addend = exact_nodes[index].coefficients[position] * values[term.left] *
                          (term.right ? values[*term.right] : 1);
      values[index] += addend;
      magnitude_sums[index] += std::abs(addend);
    }
  }
  point.gains.back() = 1;
  for (size_t index = nodes.size(); index-- > 0;) {
    point.rounding_error += kOperationError * magnitude_sums[index] * std::abs(point.gains[index]);
    for (size_t position = 0; position < nodes[index].terms.size(); ++position) {
      const PolynomialTerm& term = nodes[index].terms[position];
      const Real gain = point.gains[index] * exact_nodes[index].coefficients[position];
      point.gains[term.left] += gain * (term.right ? values[*term.right] : 1);
      if (term.right) point.gains[*term.right] += gain * values[term.left];
    }
  }
  return point;
}

// By node: its own error plus the products of its operands' errors, which are bounded by
// magnitudes.
std::vector<Real> AddSecondOrderErrors(const std::vector<PolynomialNode>& nodes,
                                       const std::vector<ExactNode>& exact_nodes,
                                       const std::vector<Real>& magnitudes,
                                       std::span<const SlotError> added_errors) {
  std::vector<Real> added(nodes.size());
  std::vector<Real> totals(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    added[index] = added_errors[index].bound;
    for (size_t position = 0; position < nodes[index].terms.size(); ++position) {
      const auto [multiplier, left, right] = nodes[index].terms[position];
      const Real coefficient = std::abs(exact_nodes[index].coefficients[position]);
      totals[index] += coefficient * (right ? totals[left] * magnitudes[*right] +
                                                  totals[*right] * magnitudes[left]
                                            : totals[left]);
      if (right) added[index] += coefficient * totals[left] * totals[*right];
    }
    totals[index] += added[index];
  }
  return added;
}

}  // namespace

// Coefficient k is 2 J_k(angle), and |J_k(x)| <= (x / 2)^k / k!.
TargetFunction MakeCosine(Real factor, Real angle) {
  const auto bound_tail = [=](size_t degree) -> Real {
    const Real ratio = angle / 2 / (degree + 2);
    Real term = 2 * factor;
    for (size_t order = 1; order <= degree + 1; ++order) term *= angle / 2 / order;
    return ratio < 1 ? term / (1 - ratio) : INFINITY;
  };
  return {[=](Real argument) { return factor * std::cos(angle * argument); },
          kOperationError * factor * (1 + angle), bound_tail};
}

// The arcsine is at most pi / 2 on the unit disc, which contains a Bernstein ellipse of the
// argument.
TargetFunction MakeArcsine(Real factor, Real radius) {
  const Real decay = (1 + std::sqrt(1 - radius * radius)) / radius;
  return {[=](Real argument) { return factor * std::asin(radius * argument); },
          kOperationError * factor,
          [=](size_t degree) { return factor * kPi / std::pow(decay, degree) / (decay - 1); }};
}

PolynomialError BoundPolynomialError(const Parameters& parameters, const PolynomialProgram& program,
                                     const TargetFunction& target,
                                     std::span<const SlotError> added_errors) {
  const std::vector<PolynomialNode>& nodes = program.nodes;
  const std::vector<ExactNode> exact_nodes = ListExactNodes(parameters, program);
  const size_t degree = std::max(exact_nodes.back().degree, kMinDegree);
  const size_t cell_count = kOversampling * degree;
  // The excess covers the floating-point error of the magnitudes, the gains and the points.
  const Real grid_factor = (1 + 0x1p-20L) / std::cos(kPi / 2 / kOversampling);

  std::vector<GridPoint> points;
  std::vector<Real> magnitudes(nodes.size());
  Real distance = 0;
  for (size_t cell = 0; cell <= cell_count; ++cell) {
    const Real argument = std::cos(kPi * cell / cell_count);
    const GridPoint& point = points.emplace_back(EvaluateNodes(nodes, exact_nodes, argument));
    for (size_t index = 0; index < nodes.size(); ++index) {
      magnitudes[index] = std::max(magnitudes[index], grid_factor * std::abs(point.values[index]));
    }
    distance = std::max(distance, std::abs(point.values.back() - target.evaluate(argument)) +
                                      point.rounding_error + target.evaluation_error);
  }

  const std::vector<Real> added =
      AddSecondOrderErrors(nodes, exact_nodes, magnitudes, added_errors);
  Real slope = 0;
  Real bound = 0;
  Real node_bound = 0;
  Real variance = 0;
  for (const GridPoint& point : points) {
    Real point_bound = 0;
    Real point_variance = 0;
    for (size_t index = nodes.size(); index-- > 0;) {
      node_bound = std::max(node_bound, point_bound);
      point_bound += std::abs(point.gains[index]) * added[index];
      point_variance += point.gains[index] * point.gains[index] * added_errors[index].variance;
    }
    slope = std::max(slope, std::abs(point.gains.front()));
    bound = std::max(bound, point_bound);
    variance = std::max(variance, point_variance);
  }
  // The target is a polynomial of that degree plus a tail.
  const Real tail = target.bound_tail(degree);
  return {.approximation_bound = static_cast<double>(grid_factor * (distance + tail) + tail),
          .max_slope = static_cast<double>(grid_factor * slope),
          .propagated = {static_cast<double>(grid_factor * bound),
                         static_cast<double>(grid_factor * grid_factor * variance)},
          .node_bound = static_cast<double>(grid_factor * node_bound)};
}

}  // namespace keylease::ckks
