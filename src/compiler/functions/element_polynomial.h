// Polynomials in single elements of a circuit's nodes, and their evaluation as one vector.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "compiler/passes/circuit_builder.h"

namespace keylease::compiler {

struct NodeElement {
  size_t node_index = 0;
  uint32_t element = 0;

  auto operator<=>(const NodeElement&) const = default;
};

// `error` bounds the distance of `value` from the exact number. It is zero while no step rounds.
struct RoundedNumber {
  double value = 0;
  double error = 0;
};

// By monomial, whose factors are in ascending order.
using ElementPolynomial = std::map<std::vector<NodeElement>, RoundedNumber>;

inline ElementPolynomial MakeVariable(NodeElement element) { return {{{element}, {1}}}; }
inline ElementPolynomial MakeConstant(RoundedNumber number) { return {{{}, number}}; }
ElementPolynomial AddPolynomials(ElementPolynomial left, const ElementPolynomial& right);
ElementPolynomial MultiplyPolynomials(const ElementPolynomial& left,
                                      const ElementPolynomial& right);

// The polynomial of a real node of one element, given those of its operands, or no value if it is
// not a sum, a product or a selection, or the polynomial is too large. `operands` has the operands'
// polynomials, and `first_operand_index` is the index by which polynomials name the first operand.
std::optional<ElementPolynomial> ExpandNode(const CircuitNode& node,
                                            std::span<const ElementPolynomial* const> operands,
                                            size_t first_operand_index);

// Adds the nodes of a vector whose element i is rows[i], with the name of `source`. Each product
// serves all rows. Returns its index. Some row has a variable.
size_t AddPolynomialVector(const CircuitNode& source, std::vector<ElementPolynomial> rows,
                           CircuitBuilder& builder);

// Adds the nodes of `polynomial` as the dot product of the node `vector_index` and a vector of
// polynomials in other nodes. Returns no value unless it has that form, with several elements.
std::optional<size_t> AddDotProduct(const CircuitNode& source, const ElementPolynomial& polynomial,
                                    size_t vector_index, CircuitBuilder& builder);

}  // namespace keylease::compiler
