// The client rounds a value to the nearest multiple of its resolution. A threshold between the two
// would then give the record the other result, so the plan lists such values as invalid.
#pragma once

#include <set>
#include <tuple>
#include <vector>

#include "compiler/functions/input_dependencies.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Per input.
using SnapRestrictions = std::vector<std::vector<v1::SnapRestriction>>;

// `circuit` must outlive it.
class SnapRestrictionBuilder {
 public:
  explicit SnapRestrictionBuilder(const Circuit& circuit) : circuit_(circuit) {}

  // For the comparison `operand > threshold` of one element of the node `operand_index`, whose
  // possible value `point` is no tie. `magnitude` bounds the operand's terms.
  void AddThreshold(size_t operand_index, size_t element, double threshold, double point,
                    double magnitude);
  // For an operand whose threshold is `distance` from a possible value, and is not its own.
  void AddOperand(size_t operand_index, size_t element, double distance, double magnitude);

  SnapRestrictions ListRestrictions() const;

 private:
  const Dependency& GetDependency(size_t node_index, size_t element);
  bool IsCopyOfInputs(size_t node_index);

  const Circuit& circuit_;
  // These two are per node, and empty until their first use.
  std::vector<std::vector<Dependency>> dependencies_;
  std::vector<bool> is_copy_;
  // With the least and the greatest invalid value.
  std::set<std::tuple<InputElement, double, double>> intervals_;
  // Those of which a computed operand takes only the usual doubles of a multiple.
  std::set<InputElement> computed_elements_;
  bool has_unknown_elements_ = false;
};

}  // namespace keylease::compiler
