#include "worker/strand.h"

#include <utility>

namespace keylease::worker {

void Strand::Post(std::function<void()> function) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) return;
  queue_.push_back(std::move(function));
  if (std::exchange(is_running_, true)) return;
  while (!queue_.empty() && !is_stopped_) {
    batch_.swap(queue_);
    lock.unlock();
    for (const std::function<void()>& next : batch_) next();
    batch_.clear();
    after_batch_();
    lock.lock();
  }
  is_running_ = false;
  became_idle_.notify_all();
}

void Strand::Stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  became_idle_.wait(lock, [this] { return !is_running_; });
}

}  // namespace keylease::worker
