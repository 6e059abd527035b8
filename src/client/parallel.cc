#include "client/parallel.h"

#include <sys/resource.h>

#include <algorithm>
#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

#include "base/machine.h"
#include "base/status.h"
#include "client/connection/deadline.h"

namespace keylease::client {

std::optional<uint64_t> GetAddressSpaceLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return std::nullopt;
  return limit.rlim_cur;
}

size_t GetAvailableCpuCount() {
  // A thread reserves up to 136 MiB for its stack and its arena of malloc.
  constexpr uint64_t kAddressSpacePerThread = 512 << 20;
  const uint64_t thread_limit =
      GetAddressSpaceLimit().value_or(UINT64_MAX) / kAddressSpacePerThread;
  return std::clamp<uint64_t>(thread_limit, 1, GetAllowedCpus().size());
}

absl::Status RunInParallel(size_t index_count, size_t thread_count,
                           const std::function<absl::Status(size_t index)>& body) {
  KL_RETURN_IF_ERROR(GetCallContext().Check());
  if (index_count == 1) return body(0);
  std::mutex mutex;
  size_t next_index = 0;
  absl::Status first_error;
  const auto run_bodies = [&, context = GetCallContext()] {
    const ScopedCallContext scope(context);
    std::unique_lock lock(mutex);
    while (first_error.ok() && next_index < index_count) {
      const size_t index = next_index++;
      lock.unlock();
      absl::Status status = context.Check();
      if (status.ok()) status = body(index);
      lock.lock();
      first_error.Update(status);
    }
  };
  thread_count = std::min(index_count, thread_count == 0 ? GetAvailableCpuCount() : thread_count);
  {
    std::vector<std::jthread> threads;
    try {
      while (threads.size() + 1 < thread_count) threads.emplace_back(run_bodies);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
      // At the process's limit on threads, those that started do all the work.
    }
    run_bodies();
  }
  return first_error;
}

}  // namespace keylease::client
