// The input elements from which the operands of a circuit's comparisons are computed.
#pragma once

#include <compare>
#include <vector>

#include "compiler/frontend/exact_arithmetic.h"

namespace keylease::compiler {

// The most input elements that a Dependency lists.
inline constexpr size_t kMaxDependencyCount = 16;

struct InputElement {
  size_t input_index = 0;
  size_t element_index = 0;

  auto operator<=>(const InputElement&) const = default;
};

// A Value of ComputeArithmetic.
struct Dependency {
  static Dependency FromAddend(const WrittenNumber& /*number*/) { return {}; }
  static Dependency FromFactor(const WrittenNumber& /*number*/) { return {}; }

  Dependency operator+(const Dependency& other) const;
  Dependency operator*(const Dependency& other) const { return *this + other; }
  Dependency SelectMaximum(const Dependency& other) const { return *this + other; }
  Dependency operator-() const { return *this; }
  Dependency Invert() const { return *this; }

  // False, with no `elements`, if one lacks a resolution, or if they are too many to list.
  bool is_known = true;
  // In ascending order.
  std::vector<InputElement> elements;
};

// Per node of ListComparedNodes, and per element.
std::vector<std::vector<Dependency>> ListDependencies(const Circuit& circuit);

// Whether each element of `node` is one of its operands' elements times a constant.
bool IsScaledSelection(const CircuitNode& node);

}  // namespace keylease::compiler
