#include "compiler/passes/sparse_search.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <set>
#include <tuple>

namespace keylease::compiler {
namespace {

constexpr size_t kMaxGiantCount = 6;
// Up to this period every step is a candidate. Above it, only the offsets' differences are.
constexpr size_t kMaxExhaustivePeriod = 512;

// How many of the best single giant steps are extended. See
// journal/decisions/rotation-schedules.md.
constexpr size_t kStartCount = 8;

constexpr uint64_t kWorkPerBabyStep = 4;

struct Selection {
  double cost = 0;
  // The first is 0.
  std::vector<size_t> giants;

  bool operator<(const Selection& other) const {
    return std::tie(cost, giants) < std::tie(other.cost, other.giants);
  }
};

class SparseSearch {
 public:
  SparseSearch(std::span<const size_t> offsets, std::span<const double> baby_costs,
               std::span<const double> giant_costs, WorkBudget& budget)
      : offsets_(offsets),
        baby_costs_(baby_costs),
        giant_costs_(giant_costs),
        budget_(budget),
        period_(baby_costs.size()),
        coverage_(period_),
        babies_(offsets.size()) {}

  std::vector<size_t> Run() {
    const std::vector<size_t> candidates = ListCandidates();
    std::vector<Selection> starts;
    starts.reserve(candidates.size());
    for (const size_t step : candidates) starts.push_back({CoverOffsets({0, step}), {0, step}});
    std::sort(starts.begin(), starts.end());
    starts.resize(std::min(starts.size(), kStartCount));
    Selection best{CoverOffsets({0}), {0}};
    for (Selection& selection : starts) {
      while (selection.giants.size() <= kMaxGiantCount &&
             TryGiants(selection.giants.size(), candidates, selection)) {
      }
      best = std::min(best, selection);
    }
    for (size_t index = 1; index < best.giants.size(); ++index) TryGiants(index, candidates, best);
    CoverOffsets(best.giants);
    std::vector<size_t> giants;
    giants.reserve(offsets_.size());
    for (size_t index = 0; index < offsets_.size(); ++index) {
      giants.push_back(Subtract(offsets_[index], babies_[index]));
    }
    return giants;
  }

 private:
  size_t Subtract(size_t left, size_t right) const { return (left - right) & (period_ - 1); }

  std::vector<size_t> ListCandidates() const {
    std::set<size_t> steps(offsets_.begin(), offsets_.end());
    for (size_t step = 1; period_ <= kMaxExhaustivePeriod && step < period_; ++step) {
      steps.insert(step);
    }
    for (const size_t left : offsets_) {
      for (const size_t right : offsets_) steps.insert(Subtract(left, right));
    }
    steps.erase(0);
    return {steps.begin(), steps.end()};
  }

  // Tries each candidate as the giant step at `index`. Returns whether one lowered the cost.
  bool TryGiants(size_t index, const std::vector<size_t>& candidates, Selection& best) {
    std::vector<size_t> giants = best.giants;
    giants.resize(std::max(giants.size(), index + 1));
    const double previous_cost = best.cost;
    for (const size_t candidate : candidates) {
      giants[index] = candidate;
      if (const double cost = CoverOffsets(giants); cost < best.cost) best = {cost, giants};
    }
    return best.cost < previous_cost;
  }

  // Greedy set cover of the offsets by baby steps. Sets `babies_` and returns the cost.
  double CoverOffsets(const std::vector<size_t>& giants) {
    double cost = 0;
    steps_.clear();
    for (const size_t giant : giants) {
      if (giant != 0) cost += giant_costs_[giant];
      for (size_t index = 0; index < offsets_.size(); ++index) {
        const size_t step = Subtract(offsets_[index], giant);
        if (coverage_[step] == 0) steps_.push_back(step);
        coverage_[step] |= uint32_t{1} << index;
      }
    }
    uint32_t uncovered = (uint32_t{1} << offsets_.size()) - 1;
    for (size_t step = 0; uncovered != 0; step = SelectBabyStep(uncovered)) {
      budget_.Charge(kWorkPerBabyStep * steps_.size());
      if (step != 0) cost += baby_costs_[step];
      for (uint32_t bits = coverage_[step] & uncovered; bits != 0; bits &= bits - 1) {
        babies_[std::countr_zero(bits)] = step;
      }
      uncovered &= ~coverage_[step];
    }
    for (const size_t step : steps_) coverage_[step] = 0;
    return cost;
  }

  // The step that covers the most offsets per cost.
  size_t SelectBabyStep(uint32_t uncovered) const {
    size_t best_step = 0;
    double best_ratio = 0;
    for (const size_t step : steps_) {
      const uint32_t covered = coverage_[step] & uncovered;
      if (covered == 0) continue;
      if (const double ratio = std::popcount(covered) / baby_costs_[step]; ratio > best_ratio) {
        best_ratio = ratio;
        best_step = step;
      }
    }
    return best_step;
  }

  const std::span<const size_t> offsets_;
  const std::span<const double> baby_costs_;
  const std::span<const double> giant_costs_;
  WorkBudget& budget_;
  const size_t period_;
  // Per baby step, a bit for each offset that it reaches with some giant step.
  std::vector<uint32_t> coverage_;
  std::vector<size_t> steps_;
  std::vector<size_t> babies_;
};

}  // namespace

std::vector<size_t> SearchGiantSteps(std::span<const size_t> offsets,
                                     std::span<const double> baby_costs,
                                     std::span<const double> giant_costs, WorkBudget& budget) {
  return SparseSearch(offsets, baby_costs, giant_costs, budget).Run();
}

}  // namespace keylease::compiler
