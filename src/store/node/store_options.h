// The timing of a store's background work.
#pragma once

#include <chrono>
#include <cstdint>

namespace keylease::store {

struct StoreOptions {
  // A serving replica applies its peers' changes this late, so that it does not fetch the objects
  // that their writers are still sending, or that are deleted again at once.
  std::chrono::milliseconds anti_entropy_delay{5000};
  uint64_t scrub_bytes_per_second = uint64_t{16} << 20;
  // The pause between two passes over all objects.
  std::chrono::milliseconds scrub_interval{30'000};
};

}  // namespace keylease::store
