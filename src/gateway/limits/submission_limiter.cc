#include "gateway/limits/submission_limiter.h"

namespace keylease::gateway {

struct SubmissionLimiter::State : std::enable_shared_from_this<State> {
  struct Waiter {
    SubmissionFlow flow;
    Promise<absl::StatusOr<Permit>> promise;
  };
  using Windows = SubmissionWindows<Waiter>;

  explicit State(Runtime& owner_runtime) : runtime(owner_runtime) {}

  // The permit of a cancelled waiter is destroyed with the promise's value.
  void ApplyDecisions(Windows::Decisions decisions) {
    for (auto& [waiter, status] : decisions) {
      if (status.ok()) {
        waiter.promise.SetValue(Permit(shared_from_this(), std::move(waiter.flow)));
      } else {
        waiter.promise.SetValue(std::move(status));
      }
    }
  }

  Runtime& runtime;
  Windows windows{kMaxGrowthInterval};
};

void SubmissionLimiter::Permit::Release() {
  const std::shared_ptr<State> state = std::move(state_);
  if (!state) return;
  state->ApplyDecisions(state->windows.EndCall(flow_, status_, state->runtime.GetTime()));
}

SubmissionLimiter::SubmissionLimiter(Runtime& runtime) : state_(std::make_shared<State>(runtime)) {}

SubmissionLimiter::~SubmissionLimiter() { state_->windows.TakeWaiters(); }

Task<absl::StatusOr<SubmissionLimiter::Permit>> SubmissionLimiter::AcquirePermit(
    SubmissionFlow flow) {
  const TimePoint now = state_->runtime.GetTime();
  const bool has_begun = state_->windows.TryBeginCall(flow, now);
  if (poller_.GetTaskCount() == 0) poller_.Spawn(PollWindows());
  if (has_begun) co_return Permit(state_, std::move(flow));
  Future<absl::StatusOr<Permit>> permit(state_->runtime);
  KL_CO_RETURN_IF_ERROR(state_->windows.AddWaiter(flow, {flow, permit.GetPromise()}, now,
                                                  now + kMaxWaitDuration, kMaxWaiterCount));
  co_return co_await permit;
}

Task<void> SubmissionLimiter::PollWindows() {
  while (state_->windows.HasFlows()) {
    co_await state_->runtime.Sleep(State::Windows::kPollInterval);
    state_->ApplyDecisions(state_->windows.Poll(state_->runtime.GetTime()));
  }
}

}  // namespace keylease::gateway
