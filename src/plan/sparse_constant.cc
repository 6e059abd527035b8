#include "plan/sparse_constant.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "ckks/ring/parameters.h"

namespace keylease::plan {

void OmitZeros(v1::PlanConstant& constant) {
  const bool is_real = constant.imaginary_values().empty();
  std::vector<int> indexes;
  for (int index = 0; index < constant.values_size(); ++index) {
    if (constant.values(index) != 0 || (!is_real && constant.imaginary_values(index) != 0)) {
      indexes.push_back(index);
    }
  }
  // Without a value, the constant would count as real.
  if (std::cmp_greater_equal(2 * indexes.size(), constant.values_size()) ||
      (indexes.empty() && !is_real)) {
    return;
  }
  constant.set_sparse_value_count(constant.values_size());
  constant.mutable_sparse_indexes()->Assign(indexes.begin(), indexes.end());
  for (auto* values : {constant.mutable_values(), constant.mutable_imaginary_values()}) {
    if (values->empty()) continue;
    google::protobuf::RepeatedField<double> kept;
    for (const int index : indexes) kept.Add(values->Get(index));
    values->Swap(&kept);
  }
}

v1::PlanConstant RestoreZeros(const v1::PlanConstant& constant) {
  v1::PlanConstant dense = constant;
  dense.clear_sparse_value_count();
  dense.clear_sparse_indexes();
  // A worker detects a corrupt count or index by the plan's checksum, after the task.
  const auto restore = [&](google::protobuf::RepeatedField<double>& values) {
    google::protobuf::RepeatedField<double> kept;
    values.Swap(&kept);
    values.Resize(std::min<size_t>(constant.sparse_value_count(), ckks::kMaxRingDegree / 2), 0);
    for (int index = 0; index < std::min(kept.size(), constant.sparse_indexes_size()); ++index) {
      values[constant.sparse_indexes(index) % values.size()] = kept[index];
    }
  };
  restore(*dense.mutable_values());
  if (!dense.imaginary_values().empty()) restore(*dense.mutable_imaginary_values());
  return dense;
}

}  // namespace keylease::plan
