#include "compiler/functions/element_polynomial.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <set>

namespace keylease::compiler {
namespace {

using enum Operation;

// Beyond these, the expanded form would take more products than the original.
constexpr size_t kMaxMonomialCount = 32;
constexpr size_t kMaxDegree = 3;
// Covers the rounding of an error's own sum.
constexpr double kErrorMargin = 1 + 4 * kUnitRoundoff;

// The residual is that of Knuth's two-sum.
RoundedNumber operator+(RoundedNumber left, RoundedNumber right) {
  const double sum = left.value + right.value;
  const double right_part = sum - left.value;
  const double residual = (left.value - (sum - right_part)) + (right.value - right_part);
  return {sum, kErrorMargin * (left.error + right.error + std::abs(residual))};
}

RoundedNumber operator*(RoundedNumber left, RoundedNumber right) {
  const double product = left.value * right.value;
  double error = std::abs(std::fma(left.value, right.value, -product)) +
                 left.error * (std::abs(right.value) + right.error) +
                 right.error * std::abs(left.value);
  if (std::abs(product) < kUnderflowError) error += kUnderflowError;
  return {product, kErrorMargin * error};
}

void AddTerm(const std::vector<NodeElement>& monomial, RoundedNumber coefficient,
             ElementPolynomial& sum) {
  RoundedNumber& total = sum[monomial];
  total = total + coefficient;
  if (total.value == 0 && total.error == 0) sum.erase(monomial);
}

bool HasVariable(std::span<const ElementPolynomial> rows) {
  return std::ranges::any_of(rows, [](const ElementPolynomial& row) {
    return !row.empty() && !row.rbegin()->first.empty();
  });
}

// The factor of the most monomials of degree 2 or more, and of those the latest.
std::optional<NodeElement> SelectFactor(std::span<const ElementPolynomial> rows) {
  std::map<NodeElement, size_t> counts;
  for (const ElementPolynomial& row : rows) {
    for (const auto& [monomial, coefficient] : row) {
      if (monomial.size() < 2) continue;
      for (const NodeElement factor : std::set(monomial.begin(), monomial.end())) ++counts[factor];
    }
  }
  if (counts.empty()) return std::nullopt;
  const auto get_rank = [](const auto& entry) { return std::pair(entry.second, entry.first); };
  return std::ranges::max_element(counts, {}, get_rank)->first;
}

// Moves the monomials with `factor` out of `row`, and returns them without it.
ElementPolynomial ExtractQuotient(NodeElement factor, ElementPolynomial& row) {
  ElementPolynomial quotient;
  std::erase_if(row, [&](const auto& term) {
    std::vector<NodeElement> monomial = term.first;
    const auto found = std::ranges::find(monomial, factor);
    if (found == monomial.end()) return false;
    monomial.erase(found);
    quotient[monomial] = term.second;
    return true;
  });
  return quotient;
}

// Returns `sum` plus the terms of degree 0 and 1, which are all that `rows` have.
size_t AddLinearTerms(const CircuitNode& source, std::span<const ElementPolynomial> rows,
                      std::optional<size_t> sum, CircuitBuilder& builder) {
  std::map<size_t, std::vector<MatrixEntry>> entries_by_node;
  std::vector<double> constants(rows.size());
  double weight_error = 0;
  double constant_error = 0;
  for (uint32_t row = 0; row < rows.size(); ++row) {
    for (const auto& [monomial, coefficient] : rows[row]) {
      if (monomial.empty()) {
        constants[row] = coefficient.value;
        constant_error = std::max(constant_error, coefficient.error);
        continue;
      }
      // A matrix has no entry of zero, and an omitted one would lose its error.
      const bool is_zero = coefficient.value == 0;
      entries_by_node[monomial[0].node_index].push_back(
          {row, monomial[0].element, is_zero ? coefficient.error : coefficient.value});
      weight_error = std::max(weight_error, (is_zero ? 2 : 1) * coefficient.error);
    }
  }
  std::vector<CircuitNode>& nodes = builder.GetCircuit().nodes;
  const std::vector<double> zeros(rows.size());
  for (const auto& [node_index, entries] : entries_by_node) {
    const size_t product = builder.AddMatrix(source, {{node_index}}, entries, 0, zeros);
    nodes[product].constant_error = weight_error;
    sum = sum ? builder.AddOperation(source, kAdd, {*sum, product}, rows.size()) : product;
  }
  if (constants == zeros && constant_error == 0) return *sum;
  const size_t result = builder.AddOperation(source, kAdd, {*sum}, rows.size());
  nodes[result].constants = std::move(constants);
  nodes[result].constant_error = constant_error;
  return result;
}

}  // namespace

ElementPolynomial AddPolynomials(ElementPolynomial left, const ElementPolynomial& right) {
  for (const auto& [monomial, coefficient] : right) AddTerm(monomial, coefficient, left);
  return left;
}

ElementPolynomial MultiplyPolynomials(const ElementPolynomial& left,
                                      const ElementPolynomial& right) {
  ElementPolynomial product;
  for (const auto& [left_monomial, left_coefficient] : left) {
    for (const auto& [right_monomial, right_coefficient] : right) {
      std::vector<NodeElement> monomial;
      std::ranges::merge(left_monomial, right_monomial, std::back_inserter(monomial), std::less());
      AddTerm(monomial, left_coefficient * right_coefficient, product);
    }
  }
  return product;
}

std::optional<ElementPolynomial> ExpandNode(const CircuitNode& node,
                                            std::span<const ElementPolynomial* const> operands,
                                            size_t first_operand_index) {
  const auto get_operand = [&](size_t index) {
    return index < operands.size() ? *operands[index]
                                   : AddPolynomials({}, MakeConstant({node.constants[0]}));
  };
  ElementPolynomial result;
  if (node.operation == kAffine) {
    AddTerm({}, {node.constants[0]}, result);
    for (const MatrixEntry& entry : node.entries) {
      AddTerm({{first_operand_index, entry.column}}, {entry.value}, result);
    }
  } else if (node.operation == kMultiply) {
    result = MultiplyPolynomials(get_operand(0), get_operand(1));
  } else if (node.operation == kAdd || node.operation == kSubtract) {
    const ElementPolynomial sign = MakeConstant({node.operation == kAdd ? 1.0 : -1.0});
    result = AddPolynomials(get_operand(0), MultiplyPolynomials(get_operand(1), sign));
  }
  const auto is_small = [](const auto& term) {
    return term.first.size() <= kMaxDegree && std::abs(term.second.value) <= kMaxNumber;
  };
  if (!HasVariable({&result, 1}) || result.size() > kMaxMonomialCount ||
      !std::ranges::all_of(result, is_small)) {
    return std::nullopt;
  }
  return result;
}

// Horner's rule.
size_t AddPolynomialVector(const CircuitNode& source, std::vector<ElementPolynomial> rows,
                           CircuitBuilder& builder) {
  std::optional<size_t> sum;
  while (const std::optional<NodeElement> factor = SelectFactor(rows)) {
    std::vector<ElementPolynomial> quotients;
    quotients.reserve(rows.size());
    for (ElementPolynomial& row : rows) quotients.push_back(ExtractQuotient(*factor, row));
    const size_t left =
        AddLinearTerms(source, std::vector(rows.size(), MakeVariable(*factor)), {}, builder);
    const size_t right = AddPolynomialVector(source, std::move(quotients), builder);
    const size_t product = builder.AddOperation(source, kMultiply, {left, right}, rows.size());
    sum = sum ? builder.AddOperation(source, kAdd, {*sum, product}, rows.size()) : product;
  }
  return AddLinearTerms(source, rows, sum, builder);
}

std::optional<size_t> AddDotProduct(const CircuitNode& source, const ElementPolynomial& polynomial,
                                    size_t vector_index, CircuitBuilder& builder) {
  const size_t length = builder.GetCircuit().nodes[vector_index].length;
  const auto is_element = [&](NodeElement factor) { return factor.node_index == vector_index; };
  if (std::ranges::any_of(polynomial, [&](const auto& term) {
        return std::ranges::count_if(term.first, is_element) > 1;
      })) {
    return std::nullopt;
  }
  ElementPolynomial remainder = polynomial;
  std::vector<ElementPolynomial> weights;
  weights.reserve(length);
  for (uint32_t element = 0; element < length; ++element) {
    weights.push_back(ExtractQuotient({vector_index, element}, remainder));
  }
  if (std::ranges::count(weights, false, &ElementPolynomial::empty) < 2) return std::nullopt;
  if (!HasVariable(weights)) return AddPolynomialVector(source, {polynomial}, builder);
  const size_t products = builder.AddOperation(
      source, kMultiply, {vector_index, AddPolynomialVector(source, std::move(weights), builder)},
      length);
  const size_t sum = builder.AddOperation(source, kSum, {products}, 1);
  if (!HasVariable({&remainder, 1})) return AddLinearTerms(source, {&remainder, 1}, sum, builder);
  return builder.AddOperation(source, kAdd,
                              {sum, AddPolynomialVector(source, {remainder}, builder)}, 1);
}

}  // namespace keylease::compiler
