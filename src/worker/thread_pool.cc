#include "worker/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <memory>

namespace keylease::worker {
namespace {

// A helper that starts after the last index was claimed touches only this, never `body`.
struct ParallelLoop {
  ParallelLoop(size_t count, const std::function<void(size_t)>& body) : count(count), body(body) {}

  void Run() {
    for (size_t index = next_index++; index < count; index = next_index++) {
      body(index);
      if (++finished_count == count) finished_count.notify_one();
    }
  }

  const size_t count;
  const std::function<void(size_t)>& body;
  std::atomic<size_t> next_index = 0;
  std::atomic<uint32_t> finished_count = 0;
};

}  // namespace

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

void ThreadPool::RunInParallel(size_t count, const std::function<void(size_t)>& body) {
  const auto loop = std::make_shared<ParallelLoop>(count, body);
  size_t helper_count = 0;
  {
    const std::lock_guard lock(mutex_);
    for (; helper_count + 1 < count && queue_.size() < idle_count_; ++helper_count) {
      queue_.emplace(UINT64_MAX, [loop] { loop->Run(); });
    }
  }
  for (size_t index = 0; index < helper_count; ++index) changed_.notify_one();
  loop->Run();
  for (uint32_t finished = loop->finished_count; finished < count;
       finished = loop->finished_count) {
    loop->finished_count.wait(finished);
  }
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
    ++idle_count_;
    changed_.wait(lock, [this] { return stop_source_.stop_requested() || !queue_.empty(); });
    --idle_count_;
    if (stop_source_.stop_requested()) return;
    const auto next = queue_.extract(queue_.begin());
    lock.unlock();
    next.mapped()();
  }
}

}  // namespace keylease::worker
