#include "compiler/functions/snap_restrictions.h"

#include <algorithm>
#include <cmath>

namespace keylease::compiler {
namespace {

// Of an operand's magnitude. The rounding of the inputs moves a product of 16 by at most this.
constexpr double kMaxRelativeOperandShift = 16 * kMaxRelativeSnapError;

}  // namespace

const Dependency& SnapRestrictionBuilder::GetDependency(size_t node_index, size_t element) {
  if (dependencies_.empty()) dependencies_ = ListDependencies(circuit_);
  return dependencies_[node_index][element];
}

bool SnapRestrictionBuilder::IsCopyOfInputs(size_t node_index) {
  while (is_copy_.size() <= node_index) {
    const CircuitNode& node = circuit_.nodes[is_copy_.size()];
    const auto is_copy = [&](size_t operand) -> bool { return is_copy_[operand]; };
    const auto is_unit = [](const MatrixEntry& entry) { return entry.value == 1; };
    is_copy_.push_back(node.operation == Operation::kInput ||
                       (IsScaledSelection(node) && std::ranges::all_of(node.entries, is_unit) &&
                        std::ranges::all_of(node.operands, is_copy)));
  }
  return is_copy_[node_index];
}

void SnapRestrictionBuilder::AddThreshold(size_t operand_index, size_t element, double threshold,
                                          double point, double magnitude) {
  const double max_shift = kMaxRelativeOperandShift * magnitude;
  if (std::abs(point - threshold) > max_shift) return;
  const Dependency& dependency = GetDependency(operand_index, element);
  if (!IsCopyOfInputs(operand_index) || dependency.elements.size() != 1) {
    AddOperand(operand_index, element, 0, magnitude);
  } else if (point > threshold) {
    intervals_.emplace(dependency.elements[0], point - max_shift, threshold);
  } else {
    intervals_.emplace(dependency.elements[0], std::nextafter(threshold, INFINITY),
                       point + max_shift);
  }
}

void SnapRestrictionBuilder::AddOperand(size_t operand_index, size_t element, double distance,
                                        double magnitude) {
  if (distance > kMaxRelativeOperandShift * magnitude) return;
  const Dependency& dependency = GetDependency(operand_index, element);
  has_unknown_elements_ |= !dependency.is_known;
  computed_elements_.insert(dependency.elements.begin(), dependency.elements.end());
}

SnapRestrictions SnapRestrictionBuilder::ListRestrictions() const {
  SnapRestrictions restrictions(circuit_.input_count);
  const auto add = [&](InputElement source, Interval values, bool allows_products) {
    const CircuitNode& input = circuit_.nodes[source.input_index];
    if (input.is_complex || input.GetResolution(source.element_index) == 0) return;
    size_t column_index = source.element_index;
    if (input.preprocessing) {
      const auto& element = input.preprocessing->elements(static_cast<int>(source.element_index));
      // The element is then not the column's value.
      if (element.has_encoding() || element.has_ranking() || element.has_spline()) return;
      column_index = element.column_index();
    }
    v1::SnapRestriction& restriction = restrictions[source.input_index].emplace_back();
    restriction.set_column_index(column_index);
    restriction.set_resolution(input.GetResolution(source.element_index));
    restriction.set_minimum(values.minimum);
    restriction.set_maximum(values.maximum);
    restriction.set_allows_products(allows_products);
  };
  for (const auto& [source, minimum, maximum] : intervals_) add(source, {minimum, maximum}, false);
  for (size_t index = 0; index < circuit_.input_count; ++index) {
    if (!has_unknown_elements_ && computed_elements_.empty()) break;
    for (size_t element = 0; element < circuit_.nodes[index].length; ++element) {
      if (has_unknown_elements_ || computed_elements_.contains({index, element})) {
        add({index, element}, {-kMaxNumber, kMaxNumber}, true);
      }
    }
  }
  return restrictions;
}

}  // namespace keylease::compiler
