#include "gateway/limits/submission_queue.h"

#include <algorithm>

namespace keylease::gateway {

Task<void> SubmissionQueue::WaitToStart(Key key) {
  if (started_count_ < kStartsPerIteration) {
    if (started_count_++ == 0) tasks_.Spawn(DrainQueue());
    co_return;
  }
  if (waiting_count_ == kMaxWaitingCount) StartNextCall();
  Future<> started(runtime_);
  waiters_[std::move(key)].push_back(started.GetPromise());
  ++waiting_count_;
  co_await started;
}

Task<void> SubmissionQueue::DrainQueue() {
  while (started_count_ > 0) {
    co_await Yield(runtime_);
    started_count_ = std::min(waiting_count_, kStartsPerIteration);
    for (size_t index = 0; index < started_count_; ++index) StartNextCall();
  }
}

void SubmissionQueue::StartNextCall() {
  auto entry = waiters_.upper_bound(last_started_key_);
  if (entry == waiters_.end()) entry = waiters_.begin();
  auto& [key, promises] = *entry;
  last_started_key_ = key;
  promises.front().SetValue();
  promises.pop_front();
  --waiting_count_;
  if (promises.empty()) waiters_.erase(entry);
}

}  // namespace keylease::gateway
