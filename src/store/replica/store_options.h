// What tests vary in a store.
#pragma once

#include <chrono>
#include <cstdint>

#include "store/replica/access_policy.h"

namespace keylease::store {

struct StoreOptions {
  // A serving replica applies its peers' changes this late, so that it does not fetch the objects
  // that their writers are still sending, or that are deleted again at once.
  std::chrono::milliseconds anti_entropy_delay{5000};
  // How often it asks its peers for changes. A restarted peer waits up to this long to be noticed.
  std::chrono::milliseconds anti_entropy_interval{500};
  // How long a peer stays excluded after a client has last found it slow.
  std::chrono::milliseconds inclusion_delay{1000};
  uint64_t scrub_bytes_per_second = uint64_t{8} << 20;
  // The pause between two passes over all objects.
  std::chrono::milliseconds scrub_interval{30'000};
  // A store whose disk takes longer for one operation reports that it does not serve.
  std::chrono::milliseconds disk_timeout{5000};
  absl::Status (*check_access)(const Identity&, const v1::StoreRequest&) = CheckAccess;
};

}  // namespace keylease::store
