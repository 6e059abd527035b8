// Decides which keys, constants and linear checks a worker keeps. The capacity simulator uses it
// too.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "scheduler/decaying_sum.h"

namespace keylease::worker {

// An entry's value is the compute time per byte that its recent uses have saved, or would have
// saved had it been cached. See journal/decisions/workspace-policy.md. Not thread-safe.
class CachePolicy {
 public:
  using TimePoint = scheduler::TimePoint;

  struct Entry {
    // The same for every build of a check.
    std::string id;
    uint64_t byte_count = 0;
  };

  // `run_s` is the plan's estimate of one unprotected run of the task.
  void RecordCheckUse(const std::string& id, double run_s, TimePoint now);
  void RecordConstantsUse(const std::string& id, uint64_t byte_count, TimePoint now);
  void RecordKeyUse(const std::string& key_digest, uint64_t byte_count, TimePoint now);
  // Call it whenever the scratch space of all tasks grows.
  void RecordScratchBytes(uint64_t byte_count, TimePoint now);

  // The lowest is evicted first.
  double GetValue(const std::string& id, uint64_t byte_count, TimePoint now) const;
  // Orders entries as their values do, but stays the same until the entry's next use.
  double GetPriority(const std::string& id, uint64_t byte_count, TimePoint now) const;
  // Of the expansion of a key that has `key_priority`.
  static double GetExpansionPriority(double key_priority);
  // Of a constant that was used once, a minute before `now`.
  static double GetIdlePriority(TimePoint now);
  // Whether `candidate` fits in `capacity_bytes` beside the recent peak of scratch space, if only
  // those of `cached_entries` are evicted that have a much lower value.
  bool Admits(const Entry& candidate, std::span<const Entry> cached_entries,
              uint64_t capacity_bytes, TimePoint now) const;

 private:
  void RecordSaving(const std::string& id, double saved_s, TimePoint now);

  absl::flat_hash_map<std::string, scheduler::DecayingSum> savings_s_;
  TimePoint next_cleanup_time_;
  scheduler::DecayingSum peak_scratch_bytes_{kPeakDecaySeconds};

  static constexpr double kPeakDecaySeconds = 20;
};

}  // namespace keylease::worker
