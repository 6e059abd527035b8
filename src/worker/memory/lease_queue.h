// The order in which tasks get memory.
#pragma once

#include <functional>
#include <map>

#include "runtime/synchronization.h"

namespace keylease::worker {

// Grants requests in order of rank. A request that does not fit blocks the later ones, so that no
// task starves, unless it allows them to overtake it. Not thread-safe.
class LeaseQueue {
 public:
  struct Request {
    uint64_t rank = 0;
    // Reserves the memory and returns true, or reserves nothing.
    std::function<bool()> try_reserve;
    // Only for a request whose task holds memory already. Returns whether the task cannot advance
    // without it. It then overtakes a blocked request, which may be waiting for that memory.
    std::function<bool()> is_holder_blocked;
    // May be null. Returns whether later requests, except those of bulk tasks, may overtake it now.
    std::function<bool()> may_be_overtaken;
    bool is_bulk = false;
  };

  explicit LeaseQueue(Executor& executor) : executor_(executor), blocked_(executor) {}

  // Finishes once `request.try_reserve` has succeeded.
  Task<void> WaitForGrant(Request request);
  // Call it when memory was released. The requests are tried in the loop's next iteration.
  void ScheduleRetry();

  bool HasWaiters() const { return !waiters_.empty(); }
  bool HasWaiterBefore(uint64_t rank) const {
    return HasWaiters() && waiters_.begin()->first.first < rank;
  }
  Task<void> WaitForWaiters();

 private:
  struct Waiter {
    Request request;
    Promise<> granted;
  };
  // By rank, then in order of arrival.
  using Waiters = std::map<std::pair<uint64_t, uint64_t>, Waiter>;

  Task<void> GrantRequestsLater();
  // Returns the waiter that got its memory, or the end.
  Waiters::iterator GrantNextRequest();

  Executor& executor_;
  Waiters waiters_;
  uint64_t arrival_count_ = 0;
  bool is_retry_scheduled_ = false;
  Condition blocked_;
  TaskGroup tasks_;
};

}  // namespace keylease::worker
