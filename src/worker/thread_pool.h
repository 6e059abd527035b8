// A bounded number of threads that run functions in order of rank.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "runtime/thread_set.h"

namespace keylease::worker {

// Thread-safe.
class ThreadPool {
 public:
  // `name` appears in profiles and has at most 15 characters.
  // Threads beyond `min_thread_count`, which is at least 1, start on demand and end when idle.
  ThreadPool(std::string name, size_t min_thread_count, size_t max_thread_count);
  ~ThreadPool() { Stop(); }

  // The lowest rank runs first, and equal ranks run in the order of posting.
  void Post(uint64_t rank, std::function<void()> function);

  // Calls body(index) for each index in [0, count), on the calling thread and on the threads that
  // are idle now. Returns when all calls have returned.
  void RunInParallel(size_t count, const std::function<void(size_t)>& body);

  // Functions that block must return when this is triggered.
  std::stop_token GetStopToken() const { return stop_source_.get_token(); }

  // Waits for the running functions. Queued and later functions never run.
  void Stop();

 private:
  void Run(bool ends_when_idle);

  const std::string name_;
  const size_t max_thread_count_;
  std::stop_source stop_source_;

  // Guards the next three members.
  std::mutex mutex_;
  std::multimap<uint64_t, std::function<void()>> queue_;
  size_t thread_count_;
  size_t idle_count_;

  std::condition_variable changed_;
  std::vector<std::jthread> permanent_threads_;
  ThreadSet temporary_threads_;
};

}  // namespace keylease::worker
