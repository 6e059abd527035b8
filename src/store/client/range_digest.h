// Lets a client find out that a range of names is unchanged, without listing it.
#pragma once

#include <string>
#include <utility>
#include <vector>

namespace keylease::store {

// Both may be in any order, and the tombstones may overlap and exceed the range.
struct RangeListing {
  // Names and digests.
  std::vector<std::pair<std::string, std::string>> objects;
  std::vector<std::pair<std::string, std::string>> tombstones;
};

// Depends only on the objects, and on which names of [begin, end) are deleted.
std::string ComputeRangeDigest(const std::string& begin, const std::string& end,
                               RangeListing listing);

}  // namespace keylease::store
