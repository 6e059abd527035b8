// The part of a circuit that is not a tree ensemble, such as a link or a calibration.
//
// The general passes compile it with one element per ciphertext, as if the client sent the outputs
// of the trees. Those then have the errors that the verifier has derived for a tree layout, whose
// stages take the place of these inputs.
#pragma once

#include <span>
#include <vector>

#include "compiler/trees/forest.h"
#include "compiler/trees/tree_program.h"

namespace keylease::compiler {

class DownstreamCircuit {
 public:
  // `circuit` must outlive the result. Returns INVALID_CIRCUIT if the rest has too many elements.
  static absl::StatusOr<DownstreamCircuit> Create(const Circuit& circuit);

  // Of the outputs of the trees that the rest reads. It may have none.
  const Forest& GetForest() const { return forest_; }

  // The circuit to compile. `errors` is empty for exact outputs, or has one entry per output.
  Circuit MakeCircuit(std::span<const InheritedError> errors) const;
  // From a plan of that circuit.
  std::vector<TreeTarget> ListTargets(const v1::Plan& plan) const;
  // The plan of the whole circuit. `stages` were made for ListTargets(plan), with errors of at most
  // those of `plan`.
  absl::StatusOr<v1::Plan> JoinPlans(const TreeStages& stages, v1::Plan plan,
                                     uint64_t batch_class) const;

 private:
  explicit DownstreamCircuit(const Circuit& circuit) : circuit_(&circuit) {}

  void ReplaceTrees();
  void FindTreeOutputs();
  void JoinInputs(const TreeStages& stages, v1::Plan& plan) const;

  const Circuit* circuit_;
  // The inputs of `circuit_`, one input per tree_ensemble node, and then its other nodes. An input
  // that only trees read is a placeholder of one element.
  Circuit whole_;
  // By input of `whole_`, the index of its node in `circuit_`.
  std::vector<size_t> source_indices_;
  std::vector<bool> is_placeholder_;
  // `whole_` with one element per node.
  Circuit columns_;
  // By output of the forest, the index of its input in `columns_`.
  std::vector<size_t> input_indices_;
  // The most outputs of the forest on which one output of the circuit depends.
  size_t max_dependency_count_ = 1;
  Forest forest_;
};

}  // namespace keylease::compiler
