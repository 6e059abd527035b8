// Deletes a benchmark's objects as the coordinator deletes inputs: in ranges, soon after their use.
#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <utility>

#include "base/interruptible_sleep.h"

namespace keylease::store {

// An object lives 1 to 2 s. The destructor deletes the remaining ones. Thread-safe.
class Collector {
 public:
  // `delete_objects(begin, end)` deletes the objects with those indexes.
  explicit Collector(std::function<void(uint64_t, uint64_t)> delete_objects)
      : thread_([this, delete_objects = std::move(delete_objects)](const std::stop_token& stop) {
          uint64_t begin = 0;
          uint64_t end = 0;
          while (SleepUnlessStopped(std::chrono::seconds(1), stop)) {
            const uint64_t next_end = latest_index_;
            if (begin < end) delete_objects(begin, end);
            begin = std::exchange(end, next_end);
          }
          delete_objects(begin, latest_index_ + 1);
        }) {}

  void RecordStart(uint64_t index) { latest_index_ = index; }

 private:
  std::atomic<uint64_t> latest_index_ = 0;
  std::jthread thread_;
};

}  // namespace keylease::store
