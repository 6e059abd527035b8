// Chooses the ring, the layout and the primes for a circuit with a tree_ensemble.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "compiler/compiler.h"
#include "compiler/trees/column_layout.h"
#include "compiler/trees/downstream_circuit.h"
#include "compiler/trees/ordered_placement.h"

namespace keylease::compiler {

// The primes that each division of the trees removes. More of them add precision.
struct DivisorWidths {
  // Of the last division, and of each one before it.
  size_t base_prime_count = 1;
  size_t level_prime_count = 1;

  auto operator<=>(const DivisorWidths&) const = default;
};

// Keeps the stages that it has made, so that another batch size costs little. Not thread-safe.
class TreePlanner {
 public:
  // Compiles a circuit of DownstreamCircuit::MakeCircuit for one ring, batch class and
  // MergeSearch::record_period.
  using DownstreamCompiler = std::function<absl::StatusOr<v1::Plan>(
      const Circuit&, const ckks::Parameters&, uint64_t, size_t)>;

  // The references must outlive it.
  TreePlanner(const Circuit& circuit, const CompileOptions& options, WorkBudget& budget,
              DownstreamCompiler compile_downstream);

  // Does not check whether the trees' keys are available.
  absl::StatusOr<v1::Plan> PlanBatch(const ckks::ParameterChoice& choice, uint64_t batch_class);

 private:
  struct Candidate {
    const ckks::Parameters* ring = nullptr;
    // No value for the grid.
    std::optional<ColumnOptions> columns;
    DivisorWidths widths;
    double estimated_us = 0;
    // As in PlanGrid.
    bool has_small_keys = false;
    // Whether the grid is from PlaceSplits.
    bool is_ordered = false;
  };

  std::vector<Candidate> ListCandidates(const ckks::ParameterChoice& choice, uint64_t batch_class);
  void AddColumnCandidates(const ckks::Parameters& ring, uint64_t batch_class,
                           std::vector<Candidate>& candidates) const;
  // No value if the circuit cannot take the grid of `candidate`.
  const std::optional<size_t>& GetGridLevelCount(const Candidate& candidate) const {
    return candidate.is_ordered ? ordered_level_count_ : grid_level_count_;
  }
  double EstimateGridMicroseconds(const Candidate& candidate, uint64_t batch_class) const;
  void AddGridCandidates(const ckks::Parameters& ring, uint64_t batch_class, bool is_ordered,
                         std::vector<Candidate>& candidates) const;
  const absl::StatusOr<TreeStages>& PlanStages(const Candidate& candidate,
                                               const v1::Plan& downstream_plan);
  // A grid's outputs repeat in all lanes, so their split needs a mask of only its capacity, which
  // takes fewer bits. Zero for columns, or without a search for merging.
  size_t GetRecordPeriod(const Candidate& candidate) const;
  // `plan` is that of the downstream circuit for exact outputs of the trees. Sets `is_imprecise` if
  // the stages exist, but their error is too large.
  absl::StatusOr<v1::Plan> PlanCandidate(const Candidate& candidate, v1::Plan plan,
                                         uint64_t batch_class, bool& is_imprecise);

  const Circuit& circuit_;
  const CompileOptions& options_;
  WorkBudget& budget_;
  const DownstreamCompiler compile_downstream_;
  const absl::StatusOr<DownstreamCircuit> downstream_;
  // From ShortenTrees.
  Forest column_forest_;
  // From CountGridLevels.
  std::optional<size_t> grid_level_count_;
  // From CountOrderedGridLevels. No value if the circuit may not take an ordered grid.
  std::optional<size_t> ordered_level_count_;
  SplitLanes split_lanes_;
  // By batch class, the candidate of the unmerged plan. A search for merging tries only that.
  std::map<uint64_t, Candidate> selected_candidates_;
  // By slot count, and by whether it is ordered.
  std::map<std::pair<size_t, bool>, std::optional<Grid>> grids_;
  // By parameter digest, layout, order, widths, size of keys, targets and
  // TreeChain::input_addend_count.
  std::map<std::tuple<std::string, std::optional<ColumnOptions>, bool, DivisorWidths, bool,
                      std::vector<TreeTarget>, size_t>,
           absl::StatusOr<TreeStages>>
      stages_;
};

}  // namespace keylease::compiler
