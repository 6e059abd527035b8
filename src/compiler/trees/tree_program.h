// Writes the instructions of a tree layout, and passes them to the verifier and the staging pass.
//
// A layout states each value's primes and scale, and the magnitude of its ideal value. The verifier
// derives everything else, so a layout that selects bad scales is refused.
#pragma once

#include <complex>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "compiler/analysis/verifier.h"
#include "compiler/passes/switch_method.h"

namespace keylease::compiler {

// An index into Program::values.
using ValueId = uint32_t;

// The form in which the rest of the circuit takes one output of the trees.
struct TreeTarget {
  ckks::PrimeSet primes;
  double scale = 0;

  auto operator<=>(const TreeTarget&) const = default;
};

// What a layout may assume.
struct TreeChain {
  // The factor by which a division from `level` to the level below reduces a scale.
  double GetDivisor(size_t level) const;
  // The scale of an output on level 0, from which one division reaches its target.
  double GetSumScale(size_t output_index) const;

  const ckks::Parameters& parameters;
  std::span<const TreeTarget> targets;
  // Level 0 has the primes of all targets and `base`. Each further level adds one or two.
  ckks::PrimeSet base;
  std::vector<ckks::PrimeSet> levels;
  // As in Layout.
  size_t input_addend_count = 0;
};

// A sum that no instruction has computed yet. Its terms refer to values instead of graph nodes.
struct TermSum {
  static TermSum FromValue(ValueId value) { return {{{1, value}}}; }
  void AddMultiple(const TermSum& other, double factor);

  std::vector<Term> terms;
  double constant = 0;
};

// One ciphertext that the client sends per chunk.
struct TreeInput {
  // Of the circuit.
  size_t input_index = 0;
  // Without its known answers.
  v1::PlanInput block;
};

// The verified stages that compute the outputs of the trees.
struct TreeStages {
  // Has only values, constants and stages.
  v1::Plan plan;
  size_t record_capacity = 0;
  std::vector<TreeInput> inputs;
  // By output: its value, and its error without the rounding of the last division.
  std::vector<uint32_t> output_values;
  std::vector<InheritedError> errors;
};

// A matrix product between lanes, as sums[sum_index] += weights * rotate(input, steps).
struct WeightedRotation {
  size_t steps = 0;
  // One per lane, or one for all.
  std::vector<std::complex<double>> weights;
  size_t sum_index = 0;
};

class TreeProgram {
 public:
  // A value repeats after `lane_count` positions of `lane_slot_count` slots each.
  TreeProgram(const TreeChain& chain, size_t lane_count, size_t lane_slot_count,
              bool allows_public_key);

  double GetScale(ValueId value) const { return program_.values[value].scale(); }

  // Precedes all instructions. `comparisons` has one element per lane, or with `is_paired` then
  // another for each imaginary part. A folded input holds half of each, and needs AddConjugate.
  ValueId AddInput(size_t input_index, std::span<const v1::InputComparison> comparisons,
                   size_t level, double scale, bool is_folded, bool is_paired = false);

  // Returns `sum` on `level` at `scale`. A product is not relinearized. `constants` is empty, or
  // has an addend per lane.
  ValueId AddSum(const TermSum& sum, size_t level, double scale,
                 std::span<const double> constants = {});
  // AddSum and SetMagnitude, unless `sum` is one value.
  ValueId ResolveSum(const TermSum& sum, size_t level, double scale, double magnitude);
  // Relinearizes `value` if necessary, and divides it to `level`.
  ValueId AddDivision(ValueId value, size_t level);
  // The result has `scale` after AddSum on `sum_level` and AddDivision.
  ValueId AddDividedSum(const TermSum& sum, size_t sum_level, size_t level, double scale);
  // States the largest magnitude of the ideal result of the last instruction, for all lanes or per
  // lane. Every operand of a product or of a scaled term needs one. Returns that result.
  ValueId SetMagnitudes(ValueId value, std::span<const double> magnitudes);
  ValueId SetMagnitude(ValueId value, double magnitude);

  // The keys of later rotations on `level` add at most `noise_ratio` times the deviation of a
  // rounding, and suit `hoisted_key_count` rotations of one value.
  void SelectRotationKeys(size_t level, double noise_ratio, size_t hoisted_key_count = 1);
  // Keeps the special primes of those keys, and takes fewer digits if their noise vanishes in a
  // division from `level`.
  void RelaxRotationKeys(size_t level);
  // These leave the division by the special primes to AddModDown or AddDivision.
  ValueId AddConjugate(ValueId value);
  ValueId AddRotation(ValueId value, size_t steps);
  // The sum of the rotations by the first `term_count` multiples of `steps`, from zero on.
  ValueId AddRotationSum(ValueId value, size_t steps, size_t term_count);
  // Adds the terms to `sums`, which is empty or has a value for each `sum_index`. The errors of the
  // weights count toward the next value that gets a magnitude.
  void AddWeightedRotations(ValueId value, std::span<const WeightedRotation> terms, size_t level,
                            double weight_scale, std::vector<ValueId>& sums);
  ValueId AddRelinearization(ValueId value, ckks::PrimeSet kept);
  ValueId AddModDown(ValueId value);

  // The next output is `value`, of two polynomials on level 0 at TreeChain::GetSumScale. The last
  // instruction yields it. Its ideal value is within `ideal_error` of the trees' sum.
  void AddOutput(ValueId value, double magnitude, double ideal_error);

  // Returns INVALID_CIRCUIT if the pool has too few primes for a key, or the noise is unbounded.
  // With `is_one_stage` the instructions form one stage, whatever keys they read.
  absl::StatusOr<TreeStages> Finish(const std::string& node_name, bool is_one_stage,
                                    WorkBudget& budget) &&;

 private:
  ckks::Basis GetBasis(ValueId value) const;
  double GetPassCost(const ckks::Basis& basis, size_t polynomial_count) const;
  SwitchMethod SelectMethod(ckks::PrimeSet data, ckks::PrimeSet kept, double noise_ratio,
                            size_t hoisted_key_count);
  ProgramInstruction& AddInstruction(std::span<const ValueId> operands, const ckks::Basis& basis,
                                     double cost_us);
  ValueId AddResult(const ckks::CiphertextShape& shape, double scale);
  uint32_t AddConstant(std::span<const std::complex<double>> values, double scale,
                       const ckks::Basis& basis);
  NodeId AddNode(std::span<const double> magnitudes);
  ValueId AddKeySwitch(ValueId value, const SwitchMethod& method, const v1::KeySlice& key);
  // Adds the keys of `galois_elements` to the last instruction, which is a SumRotations.
  void AddHoistedKeys(const std::vector<uint32_t>& galois_elements);
  // The element 0 stands for `value` itself.
  ValueId AddAutomorphismSum(ValueId value, const std::vector<uint32_t>& galois_elements);
  ValueId AddRescale(ValueId value, ckks::PrimeSet source, ckks::PrimeSet kept, double scale);

  const TreeChain& chain_;
  const ckks::Parameters& parameters_;
  Graph graph_;
  Program program_;
  std::vector<TreeInput> inputs_;
  // The node of all bits and indicators, once there is one.
  std::optional<NodeId> unit_node_;
  // By data primes and kept primes.
  std::map<std::pair<ckks::PrimeSet, ckks::PrimeSet>, SwitchMethod> relinearization_methods_;
  std::optional<SwitchMethod> rotation_method_;
  size_t lane_count_;
  bool lacks_special_primes_ = false;
};

}  // namespace keylease::compiler
