// Chooses the worker that loads a working set, and the keys that it evicts.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "scheduler/policies/eviction_forecast.h"
#include "scheduler/pool.h"

namespace keylease::scheduler {

struct Placement {
  // Null if no worker qualifies.
  Worker* worker = nullptr;
  // In core-seconds.
  double cost_s = std::numeric_limits<double>::infinity();
};

// Whether the keys fit beside those that transfers and earlier tasks need on `worker`. Without this
// test a task that cannot lease blocks those behind it, and an overloaded pool evicts each copy
// before it has served its queue. Later tasks do not count, so the earliest one is admitted soon.
bool HasSpaceFor(const Pool& pool, const Worker& worker, const WorkingSet& working_set);

class CopyPlacer {
 public:
  CopyPlacer(Pool& pool, const Tuning& tuning) : pool_(pool), tuning_(tuning) {}

  // Returns the cheapest worker for a new copy: transfer, delay, evictions and imbalance.
  // May return none if every worker costs more than `max_cost_s`.
  Placement ChooseLoader(const WorkingSet& working_set, TimePoint now,
                         double max_cost_s = std::numeric_limits<double>::infinity());

  // Returns the core-seconds per second that the evictions for a copy on `worker` would cost.
  double GetLossRate(const Worker& worker, const WorkingSet& working_set, TimePoint now);

  // The core time in which a new holder encodes the constants and builds the linear checks.
  double GetWarmUpSeconds(const WorkingSet& working_set) const;

  // Adds to WorkingSet::wasted_s, which decays.
  void AddWaste(WorkingSet& working_set, double wasted_s, TimePoint now) const;

  // Tells `worker` which keys to evict for `working_set`.
  void DemoteVictims(const Worker& worker, const WorkingSet& working_set, TimePoint now);

 private:
  struct CachedForecast {
    EvictionForecast forecast;
    uint64_t copies_version = 0;
    TimePoint expiry_time;
  };

  double GetCheckSeconds(const Worker& worker, const WorkingSet& working_set) const;
  std::vector<Placement> ListCandidates(const WorkingSet& working_set);
  const EvictionForecast& GetForecast(const Worker& worker, TimePoint now);

  Pool& pool_;
  const Tuning& tuning_;
  // By worker id.
  absl::flat_hash_map<uint64_t, CachedForecast> forecasts_;
  uint64_t membership_version_ = 0;
  size_t scan_offset_ = 0;
};

}  // namespace keylease::scheduler
