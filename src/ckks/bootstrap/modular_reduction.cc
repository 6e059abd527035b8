#include "ckks/bootstrap/modular_reduction.h"

#include <bit>
#include <cmath>
#include <map>
#include <numbers>

#include "ckks/evaluator/evaluator.h"

namespace keylease::ckks {
namespace {

constexpr long double kPi = std::numbers::pi_v<long double>;

// The Chebyshev coefficients of cos(2 pi frequency u) as a function of T_2(u).
std::vector<double> ComputeCosineSeries(long double frequency, size_t degree) {
  const size_t point_count = 4 * degree + 64;
  std::vector<long double> sums(degree + 1);
  for (size_t point = 0; point < point_count; ++point) {
    const long double angle = kPi * (point + 0.5L) / point_count;
    const long double value = std::cos(2 * kPi * frequency * std::cos(angle / 2)) / point_count;
    for (size_t order = 0; order <= degree; ++order) {
      sums[order] += (order == 0 ? 1 : 2) * value * std::cos(order * angle);
    }
  }
  return {sums.begin(), sums.end()};
}

class NodeBuilder {
 public:
  NodeBuilder(const Parameters& parameters, size_t baby_count, ModularReduction& reduction)
      : parameters_(parameters),
        baby_count_(baby_count),
        levels_(reduction.levels),
        nodes_(reduction.nodes) {}

  // From `level` to the next.
  double GetDivisor(size_t level) const {
    return GetScaleFactor(parameters_, levels_.at(level + 1), levels_.at(level));
  }

  // T_order of the node `base`.
  size_t AddChebyshev(size_t base, size_t order) {
    if (order == 1) return base;
    if (const auto found = powers_.find({base, order}); found != powers_.end())
      return found->second;
    const size_t high_order = std::bit_floor(order - 1);
    const size_t high = AddChebyshev(base, high_order);
    const size_t low = AddChebyshev(base, order - high_order);
    // The product's factor 2 is in the scale.
    ReductionNode node{.level = nodes_[high].level + 1,
                       .sum_scale = nodes_[high].scale * nodes_[low].scale / 2,
                       .terms = {{1, high, low}}};
    node.scale = node.sum_scale / GetDivisor(node.level - 1);
    if (high == low) {
      node.constant = -1;
    } else {
      AddMultiple(-1, AddChebyshev(base, 2 * high_order - order), node);
    }
    return powers_[{base, order}] = AddNode(std::move(node));
  }

  // Requires a `level` at least bit_width(degree) below that of `base`.
  size_t AddSeries(size_t base, std::vector<double> series, size_t level, double scale) {
    ReductionNode node{.level = level, .sum_scale = scale * GetDivisor(level - 1), .scale = scale};
    while (series.size() > baby_count_ ||
           (series.size() > 1 && nodes_[base].level + std::bit_width(series.size() - 2) >= level)) {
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
          AddSeries(base, std::move(quotient), level - 1, node.sum_scale / nodes_[power].scale);
      node.terms.insert(node.terms.begin(), {1, factor, power});
    }
    node.constant = series[0];
    for (size_t order = 1; order < series.size(); ++order) {
      AddMultiple(series[order], AddChebyshev(base, order), node);
    }
    return AddNode(std::move(node));
  }

 private:
  void AddMultiple(double coefficient, size_t operand, ReductionNode& node) const {
    node.terms.push_back(
        {std::round(coefficient * node.sum_scale / nodes_[operand].scale), operand});
  }

  size_t AddNode(ReductionNode node) {
    nodes_.push_back(std::move(node));
    return nodes_.size() - 1;
  }

  const Parameters& parameters_;
  const size_t baby_count_;
  const std::vector<PrimeSet>& levels_;
  std::vector<ReductionNode>& nodes_;
  // By base and order.
  std::map<std::pair<size_t, size_t>, size_t> powers_;
};

}  // namespace

size_t ReductionSettings::GetLevelCount() const {
  return 1 + std::bit_width(degree) + double_angle_count;
}

ModularReduction BuildModularReduction(const Parameters& parameters,
                                       const ReductionSettings& settings, double argument_scale,
                                       double output_scale, ModularReduction reduction) {
  reduction.nodes = {{.scale = argument_scale}};
  NodeBuilder builder(parameters, settings.baby_count, reduction);
  size_t level = settings.GetLevelCount();
  double scale = output_scale * reduction.output_factor;
  for (size_t step = 0; step < settings.double_angle_count; ++step) {
    scale = std::sqrt(2 * scale * builder.GetDivisor(--level));
  }
  const size_t multiple = size_t{1} << settings.double_angle_count;
  const size_t cosine = builder.AddSeries(
      builder.AddChebyshev(0, 2),
      ComputeCosineSeries(reduction.frequency / multiple, settings.degree), level, scale);
  builder.AddChebyshev(cosine, multiple);
  reduction.nodes.back().scale /= reduction.output_factor;
  return reduction;
}

}  // namespace keylease::ckks
