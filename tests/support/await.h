// Blocks on an operation that reports through a callback.
#pragma once

#include <future>
#include <memory>
#include <utility>

namespace keylease {

// Calls `start(done)` and returns the value that `done` gets. `done` must be called exactly once.
template <typename Result, typename Start>
Result AwaitResult(Start start) {
  const auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> future = promise->get_future();
  start([promise](Result result) { promise->set_value(std::move(result)); });
  return future.get();
}

}  // namespace keylease
