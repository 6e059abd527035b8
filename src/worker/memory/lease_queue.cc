#include "worker/memory/lease_queue.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"

namespace keylease::worker {

Task<void> LeaseQueue::WaitForGrant(Request request) {
  if (waiters_.empty() && request.try_reserve()) co_return;
  Future<> granted(executor_);
  const std::pair position(request.rank, ++arrival_count_);
  waiters_.emplace(position, Waiter{std::move(request), granted.GetPromise()});
  const absl::Cleanup withdraw = [&] {
    if (waiters_.erase(position) > 0) ScheduleRetry();
  };
  ScheduleRetry();
  co_await granted;
}

void LeaseQueue::ScheduleRetry() {
  if (!waiters_.empty() && !std::exchange(is_retry_scheduled_, true)) {
    tasks_.Spawn(GrantRequestsLater());
  }
}

Task<void> LeaseQueue::WaitForWaiters() {
  while (waiters_.empty()) co_await blocked_.Wait();
}

Task<void> LeaseQueue::GrantRequestsLater() {
  co_await Yield(executor_);
  is_retry_scheduled_ = false;
  while (!waiters_.empty()) {
    const auto waiter = GrantNextRequest();
    if (waiter == waiters_.end()) co_return blocked_.NotifyAll();
    waiters_.extract(waiter).mapped().granted.SetValue();
  }
}

LeaseQueue::Waiters::iterator LeaseQueue::GrantNextRequest() {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
    const Request& request = waiter->second.request;
    if (request.is_bulk && waiter != waiters_.begin()) continue;
    if (request.try_reserve()) return waiter;
    if (!request.may_be_overtaken || !request.may_be_overtaken()) break;
  }
  if (waiters_.begin()->second.request.is_holder_blocked) return waiters_.end();
  const auto holder = std::ranges::find_if(waiters_, [](const auto& entry) {
    const Request& request = entry.second.request;
    return request.is_holder_blocked && request.is_holder_blocked();
  });
  return holder != waiters_.end() && holder->second.request.try_reserve() ? holder : waiters_.end();
}

}  // namespace keylease::worker
