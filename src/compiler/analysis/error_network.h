// How errors flow through a computation on vectors, as a linear system of bounds.
//
// A site is one value. Its error at a position is at most the sum over its edges of a gain times an
// operand's error, plus what the site adds itself. Positions repeat with the network's period.
#pragma once

#include <span>
#include <vector>

#include "compiler/analysis/error_bound.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

using SiteId = size_t;

// Position p of the site receives gains[p mod gains.size()] times position p + shift of `operand`.
struct ErrorEdge {
  SiteId operand = 0;
  // Not negative. The count is a power of two that divides the period.
  std::vector<double> gains = {1};
  size_t shift = 0;
};

struct ErrorSite {
  std::vector<ErrorEdge> edges;
  // What the site adds at every position.
  ErrorBound added_error;
  // Of the random part of `added_error`, which is uncorrelated between positions and sites.
  double added_variance = 0;
};

// The first `length` positions of a site.
struct SiteRange {
  SiteId site = 0;
  size_t length = 1;
};

// How much of what a site adds at all its positions reaches one position of an output.
struct SiteGain {
  double of_bound = 0;
  double of_variance = 0;
};

class ErrorNetwork {
 public:
  // `limit_factor` multiplies the size up to which ComputeVariance tells positions apart.
  ErrorNetwork(size_t period, WorkBudget& budget, uint64_t limit_factor = 1)
      : period_(period), limit_factor_(limit_factor), budget_(budget) {}

  // The operands are earlier sites.
  SiteId AddSite(ErrorSite site);

  // Bounds the error at each position. The count is a power of two that divides the period.
  const std::vector<double>& GetErrors(SiteId id) const { return states_[id].errors; }
  double GetMaxError(SiteId id) const;
  // Bounds each source's error at any position. The parts may add up to more than GetMaxError.
  const ErrorBound& GetSourceBounds(SiteId id) const { return states_[id].source_bounds; }

  // Bounds the variance at any position of `output`.
  double ComputeVariance(const SiteRange& output) const;
  // Per site, the largest gains to any position of `outputs`.
  std::vector<SiteGain> ComputeGains(std::span<const SiteRange> outputs) const;

 private:
  struct State {
    std::vector<double> errors;
    ErrorBound source_bounds;
    // A bound that holds for any correlation between the operands.
    double stddev = 0;
  };

  // The positions of `output` whose gains differ, or zero if visiting them all takes too long.
  size_t CountRows(const SiteRange& output) const;
  // Calls visit(site, first_row, gains of a block of rows) for each site that reaches `output`.
  template <typename Visitor>
  void VisitRows(const SiteRange& output, size_t row_count, const Visitor& visit) const;
  // Raises `gains` to bounds that take no account of positions.
  void RaiseToUniformGains(SiteId output, std::vector<SiteGain>& gains) const;

  const size_t period_;
  const uint64_t limit_factor_;
  WorkBudget& budget_;
  std::vector<ErrorSite> sites_;
  std::vector<State> states_;
  size_t edge_count_ = 0;
  size_t stored_error_count_ = 0;
  bool has_uniform_gains_ = true;
};

}  // namespace keylease::compiler
