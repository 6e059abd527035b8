#include "runtime/asio/thread_pool.h"

#include <pthread.h>

#include <system_error>

namespace keylease {

void BoundedThreadPool::Submit(Callback work) {
  {
    const absl::MutexLock lock(&mutex_);
    queue_.push_back(std::move(work));
    if (queue_.size() > idle_thread_count_ && threads_.size() < max_thread_count_ &&
        !is_stopping_) {
      try {
        threads_.emplace_back([this] { RunThread(); });
      } catch (const std::system_error&) {
        // At the system's limit on threads, the existing ones do the work.
        if (threads_.empty()) throw;
      }
    }
  }
  changed_.Signal();
}

void BoundedThreadPool::Stop() {
  std::vector<std::jthread> joined_threads;
  const absl::MutexLock lock(&mutex_);
  is_stopping_ = true;
  joined_threads.swap(threads_);
  changed_.SignalAll();
}

void BoundedThreadPool::RunThread() {
  pthread_setname_np(pthread_self(), name_.c_str());
  while (true) {
    Callback work;
    {
      const absl::MutexLock lock(&mutex_);
      ++idle_thread_count_;
      while (queue_.empty() && !is_stopping_) changed_.Wait(&mutex_);
      --idle_thread_count_;
      if (queue_.empty()) return;
      work = std::move(queue_.front());
      queue_.pop_front();
    }
    work();
  }
}

}  // namespace keylease
