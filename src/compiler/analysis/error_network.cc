#include "compiler/analysis/error_network.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "compiler/analysis/chebyshev.h"

namespace keylease::compiler {
namespace {

// Beyond this many stored numbers, a site keeps only its largest error.
constexpr size_t kMaxStoredErrorCount = size_t{1} << 24;
// The limits of the analysis by rows: products in all, and positions of all sites.
constexpr uint64_t kMaxRowProductCount = 200'000'000;
constexpr uint64_t kMaxRowPositionCount = uint64_t{1} << 21;
constexpr uint64_t kRowProductsPerWorkUnit = 2;
constexpr uint64_t kWorkPerEdge = 100;
constexpr uint64_t kWorkPerPosition = 3;

// The rows of the Jacobian that advance together, so that the inner loops vectorize.
constexpr size_t kBlockRowCount = 8;
using RowBlock = std::array<double, kBlockRowCount>;

// Unlike a plain product, it is zero for a zero gain and an infinite error.
double ApplyGain(double gain, double error) { return gain == 0 ? 0 : gain * error; }

}  // namespace

SiteId ErrorNetwork::AddSite(ErrorSite site) {
  size_t size = 1;
  for (ErrorEdge& edge : site.edges) {
    if (IsUniform(edge.gains)) edge.gains.resize(1);
    has_uniform_gains_ &= edge.gains.size() == 1 || states_[edge.operand].stddev == 0;
    size = std::max({size, edge.gains.size(), states_[edge.operand].errors.size()});
  }
  State state{std::vector<double>(size, site.added_error.GetTotal()), site.added_error};
  std::vector<double> stddevs(size);
  for (const ErrorEdge& edge : site.edges) {
    const State& operand = states_[edge.operand];
    for (size_t position = 0; position < size; ++position) {
      const double gain = edge.gains[position & (edge.gains.size() - 1)];
      state.errors[position] +=
          ApplyGain(gain, operand.errors[(position + edge.shift) & (operand.errors.size() - 1)]);
      stddevs[position] += ApplyGain(gain, operand.stddev);
    }
    state.source_bounds.AddScaled(operand.source_bounds, GetMaxMagnitude(edge.gains));
  }
  state.stddev = std::hypot(GetMaxMagnitude(stddevs), std::sqrt(site.added_variance));
  std::replace_if(
      state.errors.begin(), state.errors.end(), [](double error) { return std::isnan(error); },
      INFINITY);
  if (IsUniform(state.errors) || stored_error_count_ > kMaxStoredErrorCount) {
    state.errors = std::vector<double>{GetMaxMagnitude(state.errors)};
  }
  budget_.Charge((site.edges.size() + 1) * (kWorkPerEdge + kWorkPerPosition * size));
  stored_error_count_ += state.errors.size();
  edge_count_ += site.edges.size();
  sites_.push_back(std::move(site));
  states_.push_back(std::move(state));
  return sites_.size() - 1;
}

double ErrorNetwork::GetMaxError(SiteId id) const { return GetMaxMagnitude(GetErrors(id)); }

size_t ErrorNetwork::CountRows(const SiteRange& output) const {
  const size_t row_count = has_uniform_gains_ ? 1 : output.length;
  const uint64_t product_count =
      std::max(row_count, kBlockRowCount) * period_ * (edge_count_ + sites_.size());
  if (product_count > limit_factor_ * kMaxRowProductCount ||
      sites_.size() * period_ > limit_factor_ * kMaxRowPositionCount || budget_.IsExhausted()) {
    return 0;
  }
  budget_.Charge(product_count / kRowProductsPerWorkUnit);
  return row_count;
}

template <typename Visitor>
void ErrorNetwork::VisitRows(const SiteRange& output, size_t row_count,
                             const Visitor& visit) const {
  for (size_t first_row = 0; first_row < row_count; first_row += kBlockRowCount) {
    std::map<SiteId, std::vector<RowBlock>> pending = {
        {output.site, std::vector<RowBlock>(period_)}};
    for (size_t row = first_row; row < std::min(row_count, first_row + kBlockRowCount); ++row) {
      pending[output.site][row][row - first_row] = 1;
    }
    while (!pending.empty()) {
      const auto entry = pending.extract(std::prev(pending.end()));
      const std::vector<RowBlock>& gains = entry.mapped();
      visit(entry.key(), first_row, gains);
      for (const ErrorEdge& edge : sites_[entry.key()].edges) {
        std::vector<RowBlock>& targets = pending.try_emplace(edge.operand, period_).first->second;
        for (size_t position = 0; position < period_; ++position) {
          const double gain = edge.gains[position & (edge.gains.size() - 1)];
          const RowBlock source = gains[position];
          RowBlock& target = targets[(position + edge.shift) & (period_ - 1)];
          for (size_t row = 0; row < kBlockRowCount; ++row) target[row] += gain * source[row];
        }
      }
    }
  }
}

double ErrorNetwork::ComputeVariance(const SiteRange& output) const {
  const double uniform_bound = std::pow(states_[output.site].stddev, 2);
  const size_t row_count = CountRows(output);
  if (row_count == 0) return uniform_bound;
  std::vector<RowBlock> variances((row_count + kBlockRowCount - 1) / kBlockRowCount);
  VisitRows(output, row_count,
            [&](SiteId id, size_t first_row, const std::vector<RowBlock>& gains) {
              const double variance = sites_[id].added_variance;
              if (variance == 0) return;
              RowBlock sums{};
              for (const RowBlock& block : gains) {
                for (size_t row = 0; row < kBlockRowCount; ++row)
                  sums[row] += block[row] * block[row];
              }
              for (size_t row = 0; row < kBlockRowCount; ++row) {
                variances[first_row / kBlockRowCount][row] += variance * sums[row];
              }
            });
  double largest = 0;
  for (const RowBlock& block : variances) {
    if (!std::isfinite(SumMagnitudes(block))) return uniform_bound;
    largest = std::max(largest, GetMaxMagnitude(block));
  }
  return std::min(largest, uniform_bound);
}

std::vector<SiteGain> ErrorNetwork::ComputeGains(std::span<const SiteRange> outputs) const {
  std::vector<SiteGain> result(sites_.size());
  for (const SiteRange& output : outputs) {
    const size_t row_count = CountRows(output);
    if (row_count == 0) RaiseToUniformGains(output.site, result);
    VisitRows(output, row_count, [&](SiteId id, size_t, const std::vector<RowBlock>& gains) {
      RowBlock sums{};
      RowBlock square_sums{};
      for (const RowBlock& block : gains) {
        for (size_t row = 0; row < kBlockRowCount; ++row) {
          sums[row] += block[row];
          square_sums[row] += block[row] * block[row];
        }
      }
      result[id] = {std::max(result[id].of_bound, GetMaxMagnitude(sums)),
                    std::max(result[id].of_variance, GetMaxMagnitude(square_sums))};
    });
  }
  return result;
}

void ErrorNetwork::RaiseToUniformGains(SiteId output, std::vector<SiteGain>& gains) const {
  std::vector<double> bounds(output + 1);
  bounds[output] = 1;
  for (SiteId id = output + 1; id-- > 0;) {
    gains[id] = {std::max(gains[id].of_bound, bounds[id]),
                 std::max(gains[id].of_variance, bounds[id] * bounds[id])};
    std::map<SiteId, std::vector<double>> row_sums;
    for (const ErrorEdge& edge : sites_[id].edges) {
      std::vector<double>& sums = row_sums.try_emplace(edge.operand, period_).first->second;
      for (size_t position = 0; position < period_; ++position) {
        sums[position] += edge.gains[position & (edge.gains.size() - 1)];
      }
    }
    budget_.Charge(kWorkPerPosition * period_ * sites_[id].edges.size());
    for (const auto& [operand, sums] : row_sums) {
      bounds[operand] += ApplyGain(GetMaxMagnitude(sums), bounds[id]);
    }
  }
}

}  // namespace keylease::compiler
