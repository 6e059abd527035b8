#include "runtime/combinators.h"

#include <fmt/format.h>

#include "runtime/synchronization.h"

namespace keylease {

Task<absl::Status> WhenAllSucceed(Executor& executor, std::vector<Task<absl::Status>> tasks,
                                  size_t max_concurrency) {
  AsyncQueue<absl::Status> results(executor);
  TaskGroup group;
  size_t started_count = 0;
  for (size_t finished_count = 0; finished_count < tasks.size(); ++finished_count) {
    while (started_count < tasks.size() && started_count - finished_count < max_concurrency) {
      group.Spawn(ForwardResult(std::move(tasks[started_count++]),
                                [&](absl::Status status) { results.Push(std::move(status)); }));
    }
    KL_CO_RETURN_IF_ERROR(co_await results.Pop());
  }
  co_return absl::OkStatus();
}

Task<absl::Status> WaitForQuorum(Executor& executor, TaskGroup& owner,
                                 std::vector<Task<absl::Status>> tasks, size_t required_count) {
  const auto results = std::make_shared<AsyncQueue<absl::Status>>(executor);
  const auto push_result = [results](absl::Status status) { results->Push(std::move(status)); };
  for (auto& task : tasks) owner.Spawn(ForwardResult(std::move(task), push_result));
  size_t failure_count = 0;
  for (size_t success_count = 0; success_count < required_count;) {
    const absl::Status status = co_await results->Pop();
    ++(status.ok() ? success_count : failure_count);
    if (failure_count > tasks.size() - required_count) co_return status;
  }
  co_return absl::OkStatus();
}

absl::Status MakeTimeoutError(Duration timeout) {
  return MakeError(ErrorCode::kDeadlineExceeded,
                   fmt::format("the timeout of {:.3g} s expired", ToSeconds(timeout)));
}

Task<void> WaitUntilCancelled() { co_await std::suspend_always(); }

Task<void> RunPeriodically(Runtime& runtime, Duration interval, std::function<void()> function) {
  while (true) {
    co_await runtime.Sleep(interval);
    function();
  }
}

}  // namespace keylease
