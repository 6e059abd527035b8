// Finds out which store groups a gateway reaches, whether or not tenants are using them.
#pragma once

#include <map>
#include <optional>

#include "store/client/object_store.h"

namespace keylease::gateway {

// Reads a quorum of each group about twice a second. Not thread-safe.
class StoreMonitor {
 public:
  StoreMonitor(Runtime& runtime, store::ObjectStore& stores);

  // Fails with UNAVAILABLE if the read of some group has been waiting for most of a second. Another
  // gateway may then serve better.
  absl::Status CheckEveryGroup() const;
  // Fails with UNAVAILABLE if the reads of all groups have been waiting for several seconds. No
  // input can be stored then.
  absl::Status CheckAnyGroup() const;

 private:
  Duration GetWaitingTime(const std::optional<TimePoint>& start_time) const;
  Task<void> ProbeGroup(uint32_t group);

  Runtime& runtime_;
  store::ObjectStore& stores_;
  // By group: when the read started that has not succeeded yet.
  std::map<uint32_t, std::optional<TimePoint>> start_times_;
  TaskGroup tasks_;
};

}  // namespace keylease::gateway
