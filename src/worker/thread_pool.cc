#include "worker/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <memory>
#include <utility>

namespace keylease::worker {
namespace {

constexpr std::chrono::seconds kIdleTimeout{2};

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

ThreadPool::ThreadPool(std::string name, size_t min_thread_count, size_t max_thread_count)
    : name_(std::move(name)),
      max_thread_count_(max_thread_count),
      thread_count_(min_thread_count),
      idle_count_(min_thread_count) {
  for (size_t index = 0; index < min_thread_count; ++index) {
    permanent_threads_.emplace_back([this] { Run(/*ends_when_idle=*/false); });
  }
}

void ThreadPool::Post(uint64_t rank, std::function<void()> function) {
  {
    const std::lock_guard lock(mutex_);
    queue_.emplace(rank, std::move(function));
    // If no thread can start, an existing one runs the function later.
    if (queue_.size() > idle_count_ && thread_count_ < max_thread_count_ &&
        !stop_source_.stop_requested() &&
        temporary_threads_.Start([this] { Run(/*ends_when_idle=*/true); }).ok()) {
      ++thread_count_;
      ++idle_count_;
    }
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
  permanent_threads_.clear();
  temporary_threads_.Join();
}

void ThreadPool::Run(bool ends_when_idle) {
  pthread_setname_np(pthread_self(), name_.c_str());
  const auto is_woken = [this] { return stop_source_.stop_requested() || !queue_.empty(); };
  std::unique_lock lock(mutex_);
  while (true) {
    if (ends_when_idle) {
      changed_.wait_for(lock, kIdleTimeout, is_woken);
    } else {
      changed_.wait(lock, is_woken);
    }
    --idle_count_;
    if (stop_source_.stop_requested() || queue_.empty()) break;
    std::function<void()> function = std::move(queue_.extract(queue_.begin()).mapped());
    lock.unlock();
    std::exchange(function, nullptr)();
    lock.lock();
    ++idle_count_;
  }
  --thread_count_;
}

}  // namespace keylease::worker
