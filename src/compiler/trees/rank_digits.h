// The digits in which the client sends each feature's rank to the column layout.
#pragma once

#include <vector>

#include "compiler/trees/forest.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Features of one input with the same radices, whose bits share ciphertexts: one feature per lane.
// So every lane of a rotation holds the valid code of some rank, and computes bounded values.
struct FeatureGroup {
  // The count of the numbers that the digits from `begin` to `end` can form.
  size_t CountRanks(size_t begin, size_t end) const;
  // The ciphertexts of the digits before `end`. Bit k of a digit is whether the digit exceeds k.
  size_t CountBits(size_t end) const;

  std::vector<uint32_t> feature_indices;
  // The most significant first.
  std::vector<size_t> radices;
};

std::vector<FeatureGroup> GroupFeatures(const Forest& forest, size_t digit_count,
                                        size_t lane_count);

// One bit of `feature`, which is in `group`.
v1::InputComparison DescribeBit(const ForestFeature& feature, const FeatureGroup& group,
                                size_t digit_index, size_t bit_index);

}  // namespace keylease::compiler
