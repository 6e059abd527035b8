#include "worker/thread_pool.h"

#include <pthread.h>

namespace keylease::worker {

ThreadPool::ThreadPool(const std::string& name, size_t thread_count) {
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, name] {
      pthread_setname_np(pthread_self(), name.c_str());
      Run();
    });
  }
}

void ThreadPool::Post(uint64_t rank, std::function<void()> function) {
  {
    const std::lock_guard lock(mutex_);
    queue_.emplace(rank, std::move(function));
  }
  changed_.notify_one();
}

bool ThreadPool::HasWorkBefore(uint64_t rank) const {
  const std::lock_guard lock(mutex_);
  return !queue_.empty() && queue_.begin()->first < rank;
}

void ThreadPool::Stop() {
  stop_source_.request_stop();
  {
    const std::lock_guard lock(mutex_);
    changed_.notify_all();
  }
  threads_.clear();
}

void ThreadPool::Run() {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return stop_source_.stop_requested() || !queue_.empty(); });
    if (stop_source_.stop_requested()) return;
    const auto next = queue_.extract(queue_.begin());
    lock.unlock();
    next.mapped()();
  }
}

}  // namespace keylease::worker
