// Lets a thread other than the loop wait for the loop: a program's main thread, a tool or a test.
#pragma once

#include <future>
#include <memory>

#include "runtime/combinators.h"

namespace keylease {

// Returns the result of `function`, called on the loop. Objects that use a runtime are created and
// destroyed in this way.
template <typename Function>
std::invoke_result_t<Function&> CallOnLoop(Executor& executor, Function function) {
  std::packaged_task<std::invoke_result_t<Function&>()> call(std::move(function));
  auto result = call.get_future();
  executor.Post([call = std::move(call)]() mutable { call(); });
  return result.get();
}

// Returns the result of `task`, run on the loop.
template <typename T>
T RunOnLoop(Executor& executor, Task<T> task) {
  std::promise<ValueOf<T>> promise;
  std::future<ValueOf<T>> result = promise.get_future();
  const auto group = std::make_shared<TaskGroup>();
  executor.Post([&, group] {
    group->Spawn(ForwardResult(std::move(task), [&](ValueOf<T> value) {
      // The caller may release what the task refers to, so it continues after the task has ended.
      executor.Post([promise = std::move(promise), value = std::move(value)]() mutable {
        promise.set_value(std::move(value));
      });
    }));
  });
  if constexpr (std::is_void_v<T>) {
    result.wait();
  } else {
    return result.get();
  }
}

}  // namespace keylease
