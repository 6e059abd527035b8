// Bounds the operations that a gateway has in progress, and shares that bound among tenants.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "base/metrics.h"
#include "runtime/runtime.h"

namespace keylease::gateway {

// Stores and the coordinator serve in order of arrival, so a backlog there delays every tenant. The
// queue keeps the backlog in the gateway instead. The next operation to start is that of the tenant
// with the least running cost per unit of weight. One tenant may use all of the capacity,
// but see Options::backlog_capacity. Not thread-safe.
class WeightedQueue {
  struct State;

 public:
  struct Options {
    // The `queue` label of the metrics.
    std::string name;
    // Bounds the total cost of the running operations, but see `reserve`.
    uint64_t capacity = 0;
    // More capacity, for tenants without a running operation. It lets them pass a tenant whose
    // operations fill the capacity and are slow.
    uint64_t reserve = 0;
    // An operation that has waited this long fails.
    Duration timeout{};
    // While tenants with little to do are active, one whose operations have to wait runs at most
    // this cost per unit of weight, or as much as the tenants without waiting operations together.
    // So slow servers, which raise every tenant's running cost, raise this bound too.
    uint64_t backlog_capacity = UINT64_MAX;
  };

  // Among one tenant's operations, those that finish work start before those that add work.
  enum class Priority { kFinishesWork, kAddsWork };

  struct Operation {
    std::string tenant;
    double weight = 1;
    uint64_t cost = 1;
    Priority priority = Priority::kAddsWork;
  };

  // The operation runs until the last copy is destroyed, on the loop. It may outlive the queue.
  using Permit = std::shared_ptr<const void>;

  WeightedQueue(Runtime& runtime, Options options);

  // Fails with OVERLOADED after the timeout. Cancellation removes the operation from the queue.
  Task<absl::StatusOr<Permit>> Acquire(Operation operation);

  // Fails with OVERLOADED if an operation of `tenant` that adds work has been waiting for more than
  // `max_delay`. It lets the gateway refuse a call before its payload is received.
  absl::Status CheckDelay(const std::string& tenant, Duration max_delay) const;

 private:
  Runtime& runtime_;
  prometheus::Histogram& wait_seconds_;
  const std::shared_ptr<State> state_;
};

}  // namespace keylease::gateway
