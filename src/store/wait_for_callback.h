// The blocking form of an asynchronous call.
#pragma once

#include <future>
#include <memory>
#include <utility>

namespace keylease::store {

// Calls `start` with a callback and returns the value that the callback receives.
template <typename Result, typename Start>
Result WaitForCallback(const Start& start) {
  auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> future = promise->get_future();
  start([promise](Result result) { promise->set_value(std::move(result)); });
  return future.get();
}

}  // namespace keylease::store
