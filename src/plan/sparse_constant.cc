#include "plan/sparse_constant.h"

#include <algorithm>

#include "ckks/ring/parameters.h"

namespace keylease::plan {

void OmitZeros(v1::PlanConstant& constant) {
  if (!constant.imaginary_values().empty() ||
      2 * std::ranges::count(constant.values(), 0.0) <= constant.values_size()) {
    return;
  }
  google::protobuf::RepeatedField<double> values;
  values.Swap(constant.mutable_values());
  constant.set_sparse_value_count(values.size());
  for (int index = 0; index < values.size(); ++index) {
    if (values[index] == 0) continue;
    constant.add_sparse_indexes(index);
    constant.add_values(values[index]);
  }
}

v1::PlanConstant RestoreZeros(const v1::PlanConstant& constant) {
  v1::PlanConstant dense = constant;
  dense.clear_sparse_value_count();
  dense.clear_sparse_indexes();
  dense.clear_values();
  // A worker detects a corrupt count or index by the plan's checksum, after the task.
  dense.mutable_values()->Resize(
      std::min<size_t>(constant.sparse_value_count(), ckks::kMaxRingDegree / 2), 0);
  for (int index = 0; index < std::min(constant.values_size(), constant.sparse_indexes_size());
       ++index) {
    dense.set_values(constant.sparse_indexes(index) % dense.values_size(), constant.values(index));
  }
  return dense;
}

}  // namespace keylease::plan
