#include "store/client/range_digest.h"

#include <algorithm>

#include "base/digest.h"

namespace keylease::store {

std::string ComputeRangeDigest(const std::string& begin, const std::string& end,
                               RangeListing listing) {
  Hasher hasher;
  const auto add_field = [&](const std::string& field) {
    hasher.Update(std::to_string(field.size()) + ":");
    hasher.Update(field);
  };
  add_field(std::to_string(listing.objects.size()));
  std::ranges::sort(listing.objects);
  for (const auto& [name, digest] : listing.objects) {
    add_field(name);
    add_field(digest);
  }
  std::ranges::sort(listing.tombstones);
  for (auto next = listing.tombstones.begin(); next != listing.tombstones.end();) {
    auto [first, last] = *next++;
    for (; next != listing.tombstones.end() && next->first <= last; ++next) {
      last = std::max(last, next->second);
    }
    if (first >= end || last <= begin) continue;
    add_field(std::max(first, begin));
    add_field(std::min(last, end));
  }
  return hasher.Finish();
}

}  // namespace keylease::store
