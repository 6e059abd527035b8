// Finds the workers that a job should avoid, because intermediate values do not get through them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "scheduler/time_point.h"

namespace keylease::scheduler {

// A value is lost if its producer cannot keep it, or if the link to its reader is cut. The error
// does not tell which worker is at fault, but that one takes part in every such loss.
class ValueLosses {
 public:
  // A task on the worker `reader_id` could not read values. `producer_ids` has the worker of each
  // task that was to provide them. Returns a worker that the job avoids from now on.
  std::optional<uint64_t> RecordLoss(uint64_t reader_id,
                                     const std::multiset<uint64_t>& producer_ids);

  // Avoids `late_id` instead of `avoided_id`, until that takes part in another loss. A worker that
  // is only cut off from its peers can run a job alone. Returns false, without a change, if
  // `avoided_id` has lost values of its own, or too soon after two earlier exchanges.
  bool TryExchangeWorkers(uint64_t late_id, uint64_t avoided_id, TimePoint now);

  bool HasLosses() const { return !loss_counts_.empty(); }
  bool HasAvoidedWorkers() const { return !avoided_ids_.empty(); }
  bool IsAvoided(uint64_t worker_id) const { return avoided_ids_.contains(worker_id); }
  // Whether the job has had no other choice than this worker, which keeps losing its own values.
  bool IsExhausted(uint64_t worker_id) const;

 private:
  struct Exchange {
    uint64_t late_id;
    uint64_t substitute_id;
  };

  // By worker id: the losses in which it took part, and those of its own values while avoided.
  std::map<uint64_t, uint32_t> loss_counts_;
  std::map<uint64_t, uint32_t> local_loss_counts_;
  std::set<uint64_t> avoided_ids_;
  // The workers that could not read a value of their own.
  std::set<uint64_t> local_loss_ids_;
  std::optional<Exchange> exchange_;
  std::optional<TimePoint> first_exchange_time_;
  TimePoint next_exchange_time_ = TimePoint::min();
};

}  // namespace keylease::scheduler
