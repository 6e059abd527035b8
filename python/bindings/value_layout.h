// The shape of an input or output, and the preprocessing and validation of an input's records.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "keylease/v1/plan.pb.h"
#include "python/bindings/bindings.h"

namespace keylease::python {

// An input or output of a circuit or plan.
struct ValueLayout {
  std::string name;
  size_t length;
  bool is_complex;
  std::vector<std::string> columns;
  // Zero except for a plan's outputs.
  double error_bound = 0;
  // Null for an output.
  std::shared_ptr<const v1::PlanInput> input;
};

void BindValueLayout(nb::module_& module);

}  // namespace keylease::python
