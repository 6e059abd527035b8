// Keeps new submissions from delaying the work that a gateway has already begun.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <utility>

#include "runtime/runtime.h"

namespace keylease::gateway {

// Each step of a job waits for one iteration of the loop, which would last seconds if it served
// thousands of new calls, even only to refuse them. So an iteration starts only a few calls, in
// round-robin order of their keys. Not thread-safe.
class SubmissionQueue {
 public:
  // The tenant and the name of the request type. An admitted job's payload thus does not wait
  // behind requests for admission.
  using Key = std::pair<std::string, std::string>;

  static constexpr size_t kStartsPerIteration = 4;
  // No quota counts a waiting call's memory. Above this count, each new call starts a waiting one.
  static constexpr size_t kMaxWaitingCount = 32'768;

  explicit SubmissionQueue(Runtime& runtime) : runtime_(runtime) {}

  // Does not suspend while this iteration has started fewer than kStartsPerIteration calls.
  Task<void> WaitToStart(Key key);

 private:
  Task<void> DrainQueue();
  void StartNextCall();

  Runtime& runtime_;
  // No queue is empty.
  std::map<Key, std::deque<Promise<>>> waiters_;
  size_t waiting_count_ = 0;
  Key last_started_key_;
  // In this iteration. DrainQueue runs while it is positive.
  size_t started_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace keylease::gateway
