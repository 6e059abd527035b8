// What a worker would lose by making room for more keys.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "scheduler/pool.h"

namespace keylease::scheduler {

// Orders a worker's copies by their value to the whole pool. The worker cannot do that itself: it
// sees how often it uses a key, but not whether another worker could take over.
class EvictionForecast {
 public:
  EvictionForecast() = default;
  EvictionForecast(const Pool& pool, const Worker& worker, TimePoint now);

  // Returns the core-seconds per second that the pool loses if `added_bytes` more are loaded.
  double GetLossRate(uint64_t added_bytes) const;

  // Returns the digests of the keys to evict for `added_bytes` more of `working_set`. Requires that
  // the worker has not changed since the construction.
  std::vector<std::string> ListVictims(uint64_t added_bytes, const WorkingSet& working_set) const;

  // The worker's share of the demand for its copies, in cores per thread.
  double GetUtilization() const { return utilization_; }

 private:
  struct Entry {
    const WorkingSet* working_set = nullptr;
    // The loss per second and byte if it is evicted.
    double byte_value = 0;
    // The bytes of this and all more valuable copies, counting shared keys once.
    uint64_t end_bytes = 0;
  };

  const Worker* worker_ = nullptr;
  std::vector<Entry> entries_;
  double utilization_ = 0;
};

}  // namespace keylease::scheduler
