#include "runtime/asio/handshake_pool.h"

#include <system_error>

#include "absl/cleanup/cleanup.h"

namespace keylease {

Task<absl::StatusOr<bool>> HandshakePool::RunStep(Executor& executor, bool is_first_step,
                                                  Step step) {
  Future<absl::StatusOr<bool>> result(executor);
  const int64_t priority = AddWork(is_first_step, {std::move(step), result.GetPromise()});
  const absl::Cleanup remove_work = [this, priority] {
    const absl::MutexLock lock(&mutex_);
    work_by_priority_.erase(priority);
  };
  try {
    threads_.Submit([this] { RunNextStep(); });
  } catch (const std::system_error&) {
    // The process is at the system's limit on threads.
    RunNextStep();
  }
  co_return co_await result;
}

int64_t HandshakePool::AddWork(bool is_first_step, Work work) {
  const absl::MutexLock lock(&mutex_);
  const int64_t index = submission_count_++;
  const int64_t priority = is_first_step ? index : INT64_MAX - index;
  work_by_priority_.emplace(priority, std::move(work));
  return priority;
}

void HandshakePool::RunNextStep() {
  absl::ReleasableMutexLock lock(&mutex_);
  if (work_by_priority_.empty()) return;
  Work work = std::move(work_by_priority_.extract(std::prev(work_by_priority_.end())).mapped());
  lock.Release();
  absl::StatusOr<bool> result = work.step();
  work.step = nullptr;
  work.promise.SetValue(std::move(result));
}

}  // namespace keylease
