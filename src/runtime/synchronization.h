// Ways for the tasks of one loop to wait for each other. None of them is thread-safe.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "runtime/future.h"

namespace keylease {

// A condition variable. Write `while (!predicate) co_await condition.Wait();`, because other tasks
// run between a notification and the waiter.
class Condition {
 public:
  explicit Condition(Executor& executor) : executor_(executor) {}

  // Finishes after the next NotifyAll.
  Task<void> Wait();
  void NotifyAll();

 private:
  Executor& executor_;
  std::vector<Promise<>> waiters_;
};

// An unbounded queue. A cancelled Pop removes no item.
template <typename T>
class AsyncQueue {
 public:
  explicit AsyncQueue(Executor& executor) : pushed_(executor) {}

  bool IsEmpty() const { return items_.empty(); }
  size_t GetSize() const { return items_.size(); }
  void Push(T item) {
    items_.push_back(std::move(item));
    pushed_.NotifyAll();
  }
  Task<T> Pop() {
    while (items_.empty()) co_await pushed_.Wait();
    T item = std::move(items_.front());
    items_.pop_front();
    co_return item;
  }

 private:
  std::deque<T> items_;
  Condition pushed_;
};

// Bounds a total, such as bytes or concurrent operations. Waiters are served in order of arrival.
// With a capacity of 1 it is a mutex that may be held across co_await.
class Semaphore {
  struct State;

 public:
  // Returns its units when it is destroyed, which must happen on the loop. It may outlive the
  // semaphore.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&&) noexcept = default;
    Permit& operator=(Permit&& other) noexcept;
    ~Permit();

   private:
    friend class Semaphore;
    Permit(std::shared_ptr<State> state, uint64_t count);

    std::shared_ptr<State> state_;
    uint64_t count_ = 0;
  };

  Semaphore(Executor& executor, uint64_t capacity);

  // A `count` above the capacity takes the whole capacity.
  Task<Permit> Acquire(uint64_t count = 1);
  uint64_t GetUsedCount() const;
  size_t GetWaiterCount() const;

 private:
  static void GrantPermits(const std::shared_ptr<State>& state);

  Executor& executor_;
  const std::shared_ptr<State> state_;
};

}  // namespace keylease
