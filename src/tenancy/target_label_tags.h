// The limits of v1::JobHeader.target_label_tags, which every job record holds.
#pragma once

#include <cstddef>

#include "base/digest.h"

namespace keylease {

inline constexpr int kMaxTargetLabelTagCount = 8;
inline constexpr size_t kTargetLabelTagSize = 2 * kDigestSize;

}  // namespace keylease
