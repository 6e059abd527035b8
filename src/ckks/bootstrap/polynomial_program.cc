#include "ckks/bootstrap/polynomial_program.h"

#include <bit>
#include <cmath>
#include <numbers>

#include "ckks/evaluator/evaluator.h"

namespace keylease::ckks {

std::vector<double> ComputeChebyshevSeries(const std::function<long double(long double)>& function,
                                           size_t degree) {
  const size_t point_count = 4 * degree + 64;
  std::vector<long double> sums(degree + 1);
  for (size_t point = 0; point < point_count; ++point) {
    const long double angle = std::numbers::pi_v<long double> * (point + 0.5L) / point_count;
    const long double value = function(std::cos(angle)) / point_count;
    for (size_t order = 0; order <= degree; ++order) {
      sums[order] += (order == 0 ? 1 : 2) * value * std::cos(order * angle);
    }
  }
  std::vector<double> series(sums.begin(), sums.end());
  for (double& coefficient : series) {
    if (std::abs(coefficient) < 0x1p-56) coefficient = 0;
  }
  return series;
}

PolynomialBuilder::PolynomialBuilder(const Parameters& parameters, std::vector<PrimeSet> levels,
                                     double argument_scale, size_t baby_count)
    : parameters_(parameters),
      baby_count_(baby_count),
      program_{std::move(levels), {{.scale = argument_scale}}} {}

double PolynomialBuilder::GetDivisor(size_t level) const {
  return GetScaleFactor(parameters_, program_.levels.at(level + 1), program_.levels.at(level));
}

size_t PolynomialBuilder::AddChebyshev(size_t base, size_t order) {
  if (order == 1) return base;
  if (const auto found = powers_.find({base, order}); found != powers_.end()) return found->second;
  const std::vector<PolynomialNode>& nodes = program_.nodes;
  const size_t high_order = std::bit_floor(order - 1);
  const size_t high = AddChebyshev(base, high_order);
  const size_t low = AddChebyshev(base, order - high_order);
  // The product's factor 2 is in the scale.
  PolynomialNode node{.level = nodes[high].level + 1,
                      .sum_scale = nodes[high].scale * nodes[low].scale / 2,
                      .terms = {{1, high, low}}};
  node.scale = node.sum_scale / GetDivisor(node.level - 1);
  if (high == low) {
    node.constant = -1;
  } else {
    AddMultiple(-1, AddChebyshev(base, 2 * high_order - order), node);
  }
  return powers_[{base, order}] = AddNode(std::move(node));
}

size_t PolynomialBuilder::AddSeries(size_t base, std::vector<double> series, size_t level,
                                    double scale) {
  const std::vector<PolynomialNode>& nodes = program_.nodes;
  PolynomialNode node{.level = level, .sum_scale = scale * GetDivisor(level - 1), .scale = scale};
  while (series.size() > baby_count_ ||
         (series.size() > 1 && nodes[base].level + std::bit_width(series.size() - 2) >= level)) {
    // series = remainder + T_split * quotient.
    const size_t split = std::bit_floor(series.size() - 1);
    std::vector<double> quotient(series.begin() + split, series.end());
    series.resize(split);
    for (size_t order = 1; order < quotient.size(); ++order) {
      series[split - order] -= quotient[order];
      quotient[order] *= 2;
    }
    const size_t power = AddChebyshev(base, split);
    if (quotient.size() == 1) {
      AddMultiple(quotient[0], power, node);
      continue;
    }
    const size_t factor =
        AddSeries(base, std::move(quotient), level - 1, node.sum_scale / nodes[power].scale);
    node.terms.insert(node.terms.begin(), {1, factor, power});
  }
  node.constant = series[0];
  for (size_t order = 1; order < series.size(); ++order) {
    if (series[order] != 0) AddMultiple(series[order], AddChebyshev(base, order), node);
  }
  // A constant still needs a ciphertext.
  if (node.terms.empty()) AddMultiple(0, base, node);
  return AddNode(std::move(node));
}

void PolynomialBuilder::AddMultiple(double coefficient, size_t operand,
                                    PolynomialNode& node) const {
  node.terms.push_back(
      {std::round(coefficient * node.sum_scale / program_.nodes[operand].scale), operand});
}

size_t PolynomialBuilder::AddNode(PolynomialNode node) {
  program_.nodes.push_back(std::move(node));
  return program_.nodes.size() - 1;
}

}  // namespace keylease::ckks
