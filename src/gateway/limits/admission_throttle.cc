#include "gateway/limits/admission_throttle.h"

#include <algorithm>
#include <bit>

#include "base/status.h"
#include "runtime/combinators.h"

namespace keylease::gateway {
namespace {

constexpr size_t kInitialWindowSize = 16;
constexpr size_t kMinWindowSize = 2;
// From the last refusal. Without a window, all waiting clients would reach the coordinator at once.
constexpr std::chrono::seconds kWindowLifetime{10};
constexpr size_t kMaxPendingCountWithoutWindow = 32;
// A request then proceeds, so that during an outage the timeouts of a queue do not add up.
constexpr std::chrono::seconds kMaxWaitDuration{5};

}  // namespace

AdmissionThrottle::Key AdmissionThrottle::GetKey(const v1::TenantRequest& request) {
  return {request.tenant(), request.admit_job().plan_digest(),
          std::bit_width(request.admit_job().record_count())};
}

Task<absl::StatusOr<AdmissionThrottle::Permit>> AdmissionThrottle::WaitForPermit(Runtime& runtime,
                                                                                 Key key) {
  KL_CO_ASSIGN_OR_RETURN(Permit permit, AcquirePermit(key, runtime.GetTime()));
  if (permit) co_return permit;
  std::shared_ptr<Semaphore>& semaphore = semaphores_[key];
  if (!semaphore) semaphore = std::make_shared<Semaphore>(runtime, kMaxPendingCountWithoutWindow);
  const auto holder = std::make_shared<std::pair<std::shared_ptr<Semaphore>, Semaphore::Permit>>(
      semaphore, Semaphore::Permit());
  holder->second = co_await WhenAny(runtime, semaphore->Acquire(),
                                    ReturnAfter(runtime, kMaxWaitDuration, Semaphore::Permit()));
  KL_CO_ASSIGN_OR_RETURN(permit, AcquirePermit(key, runtime.GetTime()));
  co_return permit ? permit : holder;
}

absl::StatusOr<AdmissionThrottle::Permit> AdmissionThrottle::AcquirePermit(const Key& key,
                                                                           TimePoint now) {
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kWindowLifetime;
    std::erase_if(windows_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
    std::erase_if(semaphores_, [](const auto& entry) { return entry.second.use_count() == 1; });
  }
  const auto entry = windows_.find(key);
  if (entry == windows_.end() || entry->second.expiry_time <= now) return Permit();
  Window& window = entry->second;
  std::deque<TimePoint>& expiry_times = window.refusal_expiry_times;
  while (!expiry_times.empty() && expiry_times.front() <= now) expiry_times.pop_front();
  const size_t pending_count = window.permit.use_count() - 1;
  if (pending_count + expiry_times.size() >= window.size) return window.refusal;
  return window.permit;
}

void AdmissionThrottle::RecordResponse(const Key& key, const v1::TenantResponse& response,
                                       TimePoint now) {
  if (response.refusal_lifetime_ms() == 0) {
    if (const auto entry = windows_.find(key); entry != windows_.end()) ++entry->second.size;
    return;
  }
  const auto [entry, is_new] = windows_.try_emplace(key);
  Window& window = entry->second;
  window.size = is_new ? kInitialWindowSize : std::max(window.size / 2, kMinWindowSize);
  window.refusal = FromErrorProto(response.error());
  window.refusal_expiry_times.push_back(now +
                                        std::chrono::milliseconds(response.refusal_lifetime_ms()));
  window.expiry_time = now + kWindowLifetime;
}

}  // namespace keylease::gateway
