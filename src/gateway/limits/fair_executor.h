// Limits how much of the tenants' input one iteration of a gateway's loop takes.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "runtime/future.h"

namespace keylease::gateway {

// Each step of a job, and each heartbeat, waits for one iteration of the loop. So whatever a client
// can cause, such as a new call or a cancellation, is posted to a queue of its tenant, and an
// iteration runs only a few such callbacks, in round-robin order of the queues. A request is read
// only by such a callback, so flow control keeps the excess in the client. Thread-safe.
class FairExecutor {
 public:
  // A tenant has one queue of each type.
  enum class QueueType {
    // New calls that carry a job or a part of one.
    kSubmissions,
    kOtherCalls,
    // The calls within a job stream's messages.
    kStreamedCalls,
    // Finished reads and writes, and cancellations. A call has several, so this queue runs several
    // callbacks in each round.
    kTransfers,
  };

  static constexpr size_t kCallbacksPerIteration = 16;

  explicit FairExecutor(Executor& loop) : state_(std::make_shared<State>(loop)) {}

  // Valid until this object is destroyed, on the loop, which discards the queued callbacks.
  Executor& GetQueue(const std::string& tenant, QueueType type);

 private:
  struct State;

  struct Queue final : Executor {
    Queue(State& owner, size_t quantum) : state(owner), callbacks_per_round(quantum) {}
    void Post(Callback callback) override;

    State& state;
    const size_t callbacks_per_round;
    std::deque<Callback> callbacks;
  };

  struct State : std::enable_shared_from_this<State> {
    explicit State(Executor& owner_loop) : loop(owner_loop) {}

    void ScheduleIteration();
    void RunIteration() ABSL_LOCKS_EXCLUDED(mutex);
    Callback PopCallback() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

    Executor& loop;
    // Also guards the queues' callbacks.
    absl::Mutex mutex;
    std::map<std::pair<std::string, QueueType>, Queue> queues ABSL_GUARDED_BY(mutex);
    // Those with callbacks.
    std::deque<Queue*> ready_queues ABSL_GUARDED_BY(mutex);
    // How many callbacks the first of them has run in this round.
    size_t front_run_count ABSL_GUARDED_BY(mutex) = 0;
    bool is_scheduled ABSL_GUARDED_BY(mutex) = false;
  };

  const std::shared_ptr<State> state_;
};

}  // namespace keylease::gateway
