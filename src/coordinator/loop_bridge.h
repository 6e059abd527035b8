// Calls between objects on two event loops.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "runtime/combinators.h"

namespace keylease::coordinator {

// One of the two ends, for use on its own loop. What an end sends during one iteration of its loop
// crosses in one batch, and runs in order. A closed end neither sends nor receives, so either side
// can destroy its objects without waiting for the other.
class BridgeEnd : public std::enable_shared_from_this<BridgeEnd> {
 public:
  using Pointer = std::shared_ptr<BridgeEnd>;

  // Both ends must be closed in the end.
  static std::pair<Pointer, Pointer> Connect(Executor& first, Executor& second);
  explicit BridgeEnd(Executor& executor) : executor_(executor) {}

  // Runs `callback` on the other loop. It must own what it uses of this side.
  void Send(Callback callback);

  // Awaits the task that `start` returns on the other loop; `start` outlives that task. It never
  // finishes if the other end closes first. A cancellation does not stop the other loop's task.
  template <typename Start, typename Result = std::invoke_result_t<Start&>>
  Result Call(Start start) {
    return CallPeer(std::move(start), std::type_identity<Result>());
  }

  // Also cancels the tasks that the other end has started here.
  void Close();

 private:
  template <typename Start, typename T>
  Task<T> CallPeer(Start start, std::type_identity<Task<T>> /*result*/) {
    Future<ValueOf<T>> result(executor_);
    Send([peer = peer_.get(), start = std::move(start), promise = result.GetPromise()]() mutable {
      peer->tasks_.Spawn(peer->Serve<T>(std::move(start), std::move(promise)));
    });
    if constexpr (std::is_void_v<T>) {
      co_await result;
    } else {
      co_return co_await result;
    }
  }

  template <typename T, typename Start>
  Task<void> Serve(Start start, Promise<ValueOf<T>> promise) {
    co_await ForwardResult(start(), [&](ValueOf<T> value) {
      Send([promise = std::move(promise), value = std::move(value)]() mutable {
        promise.SetValue(std::move(value));
      });
    });
  }

  void Flush();

  Executor& executor_;
  // Null once this end is closed.
  Pointer peer_;
  std::vector<Callback> outbox_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
