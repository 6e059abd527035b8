// Builds a circuit with the function of another one, in which a value may be several nodes.
#pragma once

#include <span>
#include <vector>

#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// The node that holds the elements of a value from `first_element` on.
struct Piece {
  size_t node_index = 0;
  size_t first_element = 0;
};
// A whole value, in order.
using Pieces = std::vector<Piece>;

// Keeps the inputs, and the nodes that an output depends on.
Circuit RemoveUnusedNodes(Circuit circuit);

class CircuitBuilder {
 public:
  // Takes the settings of `original`, without its nodes and outputs.
  explicit CircuitBuilder(const Circuit& original);

  Circuit& GetCircuit() { return circuit_; }

  // These return the index of the result. The new nodes have the name and type of `source`.
  size_t AddNode(CircuitNode node);
  size_t AddOperation(const CircuitNode& source, Operation operation, std::vector<size_t> operands,
                      size_t length);
  // The rows from `first_row` on of a matrix on `operand`, one per entry of `bias`. It is the sum
  // of one product per piece that `entries` read.
  size_t AddMatrix(const CircuitNode& source, const Pieces& operand,
                   std::span<const MatrixEntry> entries, size_t first_row,
                   std::span<const double> bias);
  // Element i is element i + `offset` of `operand`, or zero if there is none.
  size_t AddSlice(const CircuitNode& source, const Pieces& operand, int64_t offset, size_t length);

 private:
  size_t AddProduct(const CircuitNode& source, size_t operand, std::vector<MatrixEntry> entries,
                    size_t row_count);

  Circuit circuit_;
};

}  // namespace keylease::compiler
