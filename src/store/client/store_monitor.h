// Finds out which store groups a node reaches, whether or not it is using them.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "store/client/object_store.h"

namespace keylease::store {

// Reads a quorum of each group periodically. Not thread-safe.
class StoreMonitor {
 public:
  // `get_max_interval` may be null. While every group responds, the reads may be as rare as it
  // returns, instead of once per `probe_interval`.
  StoreMonitor(Runtime& runtime, ObjectStore& stores, Duration probe_interval,
               std::function<Duration()> get_max_interval = nullptr);

  // Fails with UNAVAILABLE if the read of some group has been waiting for most of a second. Another
  // gateway may then serve better.
  absl::Status CheckEveryGroup() const;
  // Fails with UNAVAILABLE if the reads of all groups have been waiting for several seconds. No
  // input can be stored then.
  absl::Status CheckAnyGroup() const;

  // The groups that have responded, and for which CheckEveryGroup would not fail. It is empty while
  // reads are omitted, because an old response would hide an outage.
  std::vector<uint32_t> ListReachableGroups() const;
  // The groups whose read has been waiting for more than `timeout`.
  std::vector<uint32_t> ListUnreachableGroups(Duration timeout) const;

 private:
  Duration GetWaitingTime(const std::optional<TimePoint>& start_time) const;
  bool AreProbesDue() const;
  void StartProbes();
  Task<void> ProbeGroup(uint32_t group);

  Runtime& runtime_;
  ObjectStore& stores_;
  const Duration probe_interval_;
  const std::function<Duration()> get_max_interval_;
  // No tenant has it, so the listing is empty. It is random, because it selects the replicas.
  const std::string prefix_;
  TimePoint last_probe_time_;
  // Of `get_max_interval_()`, in percent. It is random, so that the nodes' reads do not coincide.
  int64_t next_interval_percent_ = 0;
  // By group: when the read started that has not succeeded yet.
  std::map<uint32_t, std::optional<TimePoint>> start_times_;
  std::set<uint32_t> responded_groups_;
  TaskGroup tasks_;
};

}  // namespace keylease::store
