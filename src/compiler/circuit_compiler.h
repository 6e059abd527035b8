// Chooses among the plans of one circuit, for any number of batch sizes.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <tuple>

#include "compiler/analysis/job_cost.h"
#include "compiler/coefficients/affine_circuit.h"
#include "compiler/functions/final_steps.h"
#include "compiler/functions/output_clamp.h"
#include "compiler/functions/series_digits.h"
#include "compiler/networks/network_planner.h"
#include "compiler/slot_planner.h"
#include "compiler/trees/tree_planner.h"

namespace keylease::compiler {

// Keeps the plans that it has tried, so that another batch size costs little. Not thread-safe.
class CircuitCompiler {
 public:
  // `circuit` is from AlignThresholds, or a rewrite of such a one. Ignores `options.record_count`.
  CircuitCompiler(const Circuit& circuit, ckks::ParameterChoice choice, CompileOptions options);

  // See Compile.
  absl::StatusOr<v1::Plan> CompilePlan(uint64_t record_count);

 private:
  using Attempt = absl::StatusOr<v1::Plan>;

  // CompilePlan without its checks for an interruption.
  Attempt FindPlan(uint64_t record_count);
  // The best plan within one budget of work, or a failure without suggestions.
  Attempt SearchPlans(uint64_t batch_class);
  // The plan that is chosen without `available_keys`, if those keys cover it.
  std::optional<v1::Plan> FindCoveredFreePlan(uint64_t batch_class);
  // These four are in fallback_search.cc.
  // The plan whose client applies the clamps of rounded outputs. No value if there are none.
  std::optional<Attempt> CompileWithClientClamps(uint64_t record_count);
  // The plan whose client does the last division of a statistic. No value if there is none.
  std::optional<Attempt> CompileWithClientDivision(uint64_t record_count);
  // The plan for a smaller `max_error`, if one has bounded noise.
  std::optional<Attempt> CompileWithSmallerError(uint64_t record_count);
  // The plan of a tree ensemble for keys that were selected without the ordered grid, if it has
  // one.
  std::optional<v1::Plan> CompileWithoutOrderedGrid(uint64_t record_count);
  // These are in merging/merged_search.cc.
  bool MayMerge(uint64_t batch_class) const;
  // The plan with merged plans, unless `unmerged`, from SearchPlans, is preferable.
  std::optional<v1::Plan> FindMergingPlan(uint64_t batch_class, const Attempt& unmerged);
  // The one that is chosen without `available_keys`, if those keys cover it.
  std::optional<v1::Plan> FindCoveredMergingPlan(uint64_t batch_class);
  // One whose lone job takes at most `max_cost_ratio` times as long as under `unmerged`.
  std::optional<v1::Plan> FindMergingPlanWithin(uint64_t batch_class, const Attempt& unmerged,
                                                double max_cost_ratio);
  Attempt SearchMergingPlans(uint64_t batch_class, const MergeSearch& search);
  // Whether `merge_search` tries `layout`.
  bool IsWorthMerging(const ckks::Parameters& parameters, const Layout& layout) const;
  // The plan that merges during dot products, if a lone job loses little against `unmerged`.
  std::optional<v1::Plan> FindDotProductPlan(uint64_t batch_class, const Attempt& unmerged);
  bool SearchesDotProducts() const;
  bool IsWorthMergingDotProducts(const ckks::Parameters& parameters, const Layout& layout) const;
  // These are in rewrite_search.cc.
  // Passes the current search on to the compiler of a rewritten circuit.
  void PrepareRewrite(CircuitCompiler& compiler) const;
  // Compiles the circuit that ExpandFunctions gives.
  Attempt CompileExpansion(const ckks::ParameterChoice& choice, uint64_t record_count);
  // The plan with one element per ciphertext, if the circuit has one.
  std::optional<v1::Plan> CompileColumns(uint64_t record_count);
  // The plan that evaluates sibling functions in one ciphertext, if the circuit has any.
  std::optional<Attempt> CompileSiblings(uint64_t record_count);
  // The plan that evaluates the expansion's series in lanes, if they and the batch suit that.
  std::optional<Attempt> CompileSeriesLanes(uint64_t record_count);
  // Replaces `best` by a better plan whose client sends digits for those series, if there is one.
  void TrySeriesDigits(uint64_t record_count, Attempt& best);
  // The same for this circuit and its joined siblings, unless the gain is not worth the keys.
  void ConsiderSeriesDigits(uint64_t batch_class, Attempt& best);
  // The plan whose inputs send one of their repetitions, if the circuit has one. The other layouts
  // give a record `record_period` slots.
  std::optional<v1::Plan> CompileRepetitions(const ckks::Parameters& pool, size_t record_period,
                                             uint64_t record_count);
  // The compiler of a circuit with the same function, or null for a rewrite that does not apply.
  std::unique_ptr<CircuitCompiler> MakeRewrite(const std::optional<Circuit>& circuit) const;
  // These are in real_ring_search.cc.
  bool HasRealRing() const { return choice_.GetFixed() && choice_.GetFixed()->IsRealRing(); }
  bool SuitsRealRing() const;
  bool MayUseRealRing() const;
  // No value if the real ring has no plan with the available keys, or its plan gains nothing.
  std::optional<v1::Plan> FindFasterRealRingPlan(uint64_t batch_class);
  // For a tenant that lacks the keys of the cyclotomic ring's plan.
  std::optional<v1::Plan> FindAnyRealRingPlan(uint64_t batch_class);
  std::optional<v1::Plan> FindRealRingPlan(const ckks::Parameters& pool, uint64_t batch_class);

  // Applies `has_private_weights`.
  absl::Status HideWeights(v1::Plan& plan) const;
  // Returns MISSING_KEY unless `available_keys` cover `plan` and its merged plans.
  absl::Status CheckKeysAvailable(const v1::Plan& plan) const;
  bool UsesBootstraps(const ckks::ParameterChoice& choice) const;
  bool NeedsSegments(const ckks::ParameterChoice& choice) const;
  bool HasOnlyChainKeys() const;
  // With any keys, or with only the available ones.
  const Attempt& PlanLayout(const ckks::Parameters& parameters, Layout layout, bool is_restricted);
  // The free choice if the available keys cover it, and otherwise a plan that they do.
  Attempt PlanWithAvailableKeys(const ckks::Parameters& parameters, const Layout& layout);
  Attempt CompileForFixedSet(const ckks::Parameters& parameters, uint64_t record_count);
  Attempt CompileForRing(const ckks::Parameters& ring, uint64_t record_count);
  Attempt CompileForCatalog(uint64_t record_count);
  // For a ring with the primes of ckks::GetBootstrapPool.
  Attempt CompileForBootstrapRing(const ckks::Parameters& ring, uint64_t record_count);
  // Null unless the circuit is a ReLU network that may be bootstrapped under `choice_`.
  NetworkPlanner* GetNetworkPlanner();
  Attempt CompileNetwork(uint64_t batch_class);
  // No value if there is no such network, or it is refused.
  std::optional<Attempt> TryNetwork(uint64_t batch_class);
  // Under `auto`, for a circuit that the catalog refuses with `refusal`.
  Attempt CompileWithBootstraps(uint64_t batch_class, const absl::Status& refusal);
  Attempt CompileForChoice(const ckks::ParameterChoice& choice, uint64_t record_count);
  // CompileForChoice without SetRewriteNumber.
  Attempt SelectPlanner(const ckks::ParameterChoice& choice, uint64_t record_count);
  // Records that `plan` computes `circuit_`, unless it has the number of a further rewrite.
  void SetRewriteNumber(v1::Plan& plan);
  // For a circuit with a tree_ensemble, and for the rest of such a circuit.
  Attempt CompileTrees(const ckks::ParameterChoice& choice, uint64_t record_count);
  Attempt CompileDownstream(const Circuit& circuit, const ckks::Parameters& ring,
                            uint64_t record_count, size_t record_period);
  // Replaces `best` by any better plan of `layouts`, or of FoldBestLayout.
  void TryLayouts(const ckks::Parameters& ring, const std::vector<Layout>& layouts,
                  uint64_t record_count, Attempt& best);
  // The layout of `layouts` that costs least with any keys, with its real inputs folded. No value
  // if it has none to fold.
  std::optional<Layout> FoldBestLayout(const ckks::Parameters& pool,
                                       const std::vector<Layout>& layouts, uint64_t record_count);
  // For a circuit with a value that is longer than the slots.
  Attempt CompileSegmentsForCatalog(uint64_t record_count);
  const Attempt& CompileSegments(const ckks::Parameters& ring, uint64_t record_count);
  // Adds the circuit's name to `status`, and what would let it compile.
  absl::Status ExplainRefusal(absl::Status status, uint64_t batch_class);
  std::string SuggestParameters(uint64_t record_count);
  // A larger max_error with which the circuit compiles, within one more budget of work.
  std::optional<double> SuggestMaxError(uint64_t record_count) const;

  const ckks::ParameterChoice choice_;
  CompileOptions options_;
  FinalSteps final_steps_;
  // What the workers compute.
  const Circuit circuit_;
  PreparedCircuit prepared_;
  // Set if the circuit is affine and the parameters are from the catalog.
  std::optional<AffineCircuit> affine_;
  std::optional<TreePlanner> tree_planner_;
  std::optional<std::unique_ptr<NetworkPlanner>> network_planner_;
  // It explains more than the refusals of the other planners.
  absl::Status network_refusal_;
  // From ExpandFunctions, once it is needed.
  std::optional<absl::StatusOr<std::unique_ptr<CircuitCompiler>>> expansion_;
  // From SplitIntoColumns, and from RepeatInputs by record period, once they are needed.
  std::unique_ptr<CircuitCompiler> columns_;
  std::map<size_t, std::unique_ptr<CircuitCompiler>> repetitions_;
  // From JoinSiblingFunctions, once it is needed. Null if that has no result.
  std::optional<std::unique_ptr<CircuitCompiler>> siblings_;
  // The same for SpreadSeriesOverLanes.
  std::optional<std::unique_ptr<CircuitCompiler>> series_lanes_;
  // The same for EncodeSeriesDigits, and its result.
  std::optional<std::unique_ptr<CircuitCompiler>> series_digits_;
  std::optional<DigitCircuit> digit_circuit_;
  // Whether the last unmerged plan has digits.
  bool takes_series_digits_ = false;
  // Of the same circuit without `available_keys`, once it is needed.
  std::unique_ptr<CircuitCompiler> free_compiler_;
  // Of the same circuit without `allows_ordered_grid`, once it is needed.
  std::unique_ptr<CircuitCompiler> unordered_compiler_;
  // Of the same circuit in the bootstrap pool, once it is needed.
  std::unique_ptr<CircuitCompiler> bootstrap_compiler_;
  // Of the same circuit in the real pools, by ring degree, once they are needed.
  std::map<size_t, std::unique_ptr<CircuitCompiler>> real_ring_compilers_;
  // From RemoveOutputClamps, once they are needed.
  std::optional<UnclampedCircuit> unclamped_;
  std::unique_ptr<CircuitCompiler> unclamped_compiler_;
  // Of the same circuit with `has_client_division`, once it is needed.
  std::unique_ptr<CircuitCompiler> division_compiler_;
  // Of the same circuit with a `max_error` that falls by one factor each, once they are needed.
  std::vector<std::unique_ptr<CircuitCompiler>> smaller_error_compilers_;
  // By parameter digest, and by whether the batch size is known.
  std::map<std::pair<std::string, bool>, Attempt> segment_attempts_;
  // Whether the circuit is from SplitIntoColumns or SplitIntoSegments.
  bool is_split_ = false;
  std::map<std::tuple<std::string, Layout, bool>, Attempt> attempts_;
  bool depends_on_parameters_ = false;
  // One more than the index of `circuit_` in `rewritten_circuits`, or zero before it is appended.
  uint32_t rewrite_number_ = 0;
};

}  // namespace keylease::compiler
