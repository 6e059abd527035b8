// Keeps submissions that their shard would refuse in the gateway, until the shard has capacity.
#pragma once

#include <memory>

#include "runtime/runtime.h"
#include "tenancy/submission_windows.h"

namespace keylease::gateway {

// Not thread-safe.
class SubmissionLimiter {
  struct State;

 public:
  // Per flow. The rest of a backlog stays in the clients.
  static constexpr size_t kMaxWaiterCount = 64;
  static constexpr std::chrono::seconds kMaxWaitDuration{2};
  // A refusal costs the shard little, and the first waiter must reach it before it expires.
  static constexpr auto kMaxGrowthInterval = std::chrono::milliseconds(kMaxWaitDuration) / 4;

  // Occupies one slot of a window until it is destroyed. It may outlive the limiter.
  class Permit {
   public:
    Permit() = default;
    Permit(std::shared_ptr<State> state, SubmissionFlow flow)
        : state_(std::move(state)), flow_(std::move(flow)) {}
    Permit(Permit&&) noexcept = default;
    Permit& operator=(Permit&&) = delete;
    ~Permit() { Release(); }

    // Frees the slot early. A call does so before it waits for a job that can no longer be refused:
    // the wait may end long before the job, so it says nothing about the shard's capacity.
    void Release();

    // The submission's result. OVERLOADED shrinks the window.
    void RecordStatus(absl::Status status) { status_ = std::move(status); }

   private:
    std::shared_ptr<State> state_;
    SubmissionFlow flow_;
    absl::Status status_;
  };

  explicit SubmissionLimiter(Runtime& runtime);
  ~SubmissionLimiter();

  // Fails with the window's last refusal at kMaxWaiterCount or after kMaxWaitDuration.
  Task<absl::StatusOr<Permit>> AcquirePermit(SubmissionFlow flow);

 private:
  Task<void> PollWindows();

  const std::shared_ptr<State> state_;
  TaskGroup poller_;
};

}  // namespace keylease::gateway
