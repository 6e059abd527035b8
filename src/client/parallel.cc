#include "client/parallel.h"

#include <algorithm>
#include <mutex>
#include <thread>
#include <vector>

#include "base/machine.h"

namespace keylease::client {

size_t GetAvailableCpuCount() { return GetAllowedCpus().size(); }

absl::Status RunInParallel(size_t index_count, size_t thread_count,
                           const std::function<absl::Status(size_t index)>& body) {
  if (index_count == 1) return body(0);
  std::mutex mutex;
  size_t next_index = 0;
  absl::Status first_error;
  const auto run_bodies = [&] {
    std::unique_lock lock(mutex);
    while (first_error.ok() && next_index < index_count) {
      const size_t index = next_index++;
      lock.unlock();
      const absl::Status status = body(index);
      lock.lock();
      first_error.Update(status);
    }
  };
  thread_count = std::min(index_count, thread_count == 0 ? GetAvailableCpuCount() : thread_count);
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < thread_count) threads.emplace_back(run_bodies);
    run_bodies();
  }
  return first_error;
}

}  // namespace keylease::client
