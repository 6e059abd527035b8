#include "gateway/concurrency_limiter.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/status.h"

namespace keylease::gateway {
namespace {

using namespace std::chrono_literals;
using Duration = ConcurrencyLimiter::Clock::duration;

constexpr Duration kMinInterval = 100ms;
constexpr double kDecreaseFactor = 0.7;
constexpr double kIncreaseFactor = 1.25;
// Refused calls are told to return one after the other, so that many of them do not poll.
constexpr Duration kRetrySpacing = 500us;
constexpr Duration kMinRetryHint = 100ms;
constexpr Duration kMaxRetryHint = 5s;

}  // namespace

ConcurrencyLimiter::Permit::~Permit() {
  if (tenant_ != nullptr) limiter_.ReleasePermit(*tenant_);
}

void ConcurrencyLimiter::Permit::Complete() {
  limiter_.RecordLatency(start_time_);
  limiter_.ReleasePermit(*std::exchange(tenant_, nullptr));
}

void ConcurrencyLimiter::Run(const std::string& tenant_name, TenantShare share,
                             Operation operation) {
  std::unique_lock lock(mutex_);
  Tenant& tenant = tenants_[tenant_name];
  tenant.share = share;
  PermitPointer permit = tenant.waiting_operations.empty() ? IssuePermit(tenant) : nullptr;
  if (permit == nullptr) return tenant.waiting_operations.push_back(std::move(operation));
  lock.unlock();
  operation(std::move(permit));
}

size_t ConcurrencyLimiter::CountWaitingOperations(const std::string& tenant_name) {
  const std::lock_guard lock(mutex_);
  return tenants_[tenant_name].waiting_operations.size();
}

absl::Status ConcurrencyLimiter::CheckQueue(const std::string& tenant_name,
                                            size_t max_waiting_count) {
  const std::lock_guard lock(mutex_);
  Tenant& tenant = tenants_[tenant_name];
  if (tenant.waiting_operations.size() < max_waiting_count) return absl::OkStatus();
  const Clock::time_point now = get_time_();
  tenant.last_retry_time =
      std::clamp(tenant.last_retry_time + kRetrySpacing, now + kMinRetryHint, now + kMaxRetryHint);
  return MakeError(
      ErrorCode::kOverloaded,
      fmt::format("the cluster is busy, and tenant {} has {} requests waiting on this gateway; "
                  "retry later",
                  tenant_name, tenant.waiting_operations.size()),
      std::chrono::ceil<std::chrono::milliseconds>(tenant.last_retry_time - now));
}

PermitPointer ConcurrencyLimiter::IssuePermit(Tenant& tenant) {
  if (tenant.running_count >= kMinLimit) {
    const double usage = (tenant.running_count + 1) / tenant.share.weight;
    Window& window = tenant.share.is_dominant ? dominant_window_ : window_;
    if (usage > window.size) {
      window.has_waiting_operation = true;
      return nullptr;
    }
    window.peak_usage = std::max(window.peak_usage, usage);
  }
  ++tenant.running_count;
  return std::make_shared<Permit>(*this, tenant, get_time_());
}

void ConcurrencyLimiter::ReleasePermit(Tenant& tenant) {
  std::vector<std::function<void()>> starts;
  {
    const std::lock_guard lock(mutex_);
    --tenant.running_count;
    for (auto& waiting = tenant.waiting_operations; !waiting.empty(); waiting.pop_front()) {
      PermitPointer permit = IssuePermit(tenant);
      if (permit == nullptr) break;
      starts.emplace_back([operation = std::move(waiting.front()),
                           permit = std::move(permit)]() mutable { operation(std::move(permit)); });
    }
  }
  for (auto& start : starts) executor_(std::move(start));
}

void ConcurrencyLimiter::RecordLatency(Clock::time_point start_time) {
  const std::lock_guard lock(mutex_);
  // An earlier operation says nothing about the present window.
  if (start_time < interval_start_time_) return;
  const Clock::time_point now = get_time_();
  min_latency_ = std::min(min_latency_, now - start_time);
  if (now - interval_start_time_ < kMinInterval) return;
  AdjustWindows();
  interval_start_time_ = now;
  min_latency_ = Duration::max();
}

void ConcurrencyLimiter::AdjustWindows() {
  // With every tenant at the minimum, the latency is not that of a queue which a window can drain.
  const bool is_at_minimum = window_.peak_usage == 0 && dominant_window_.peak_usage == 0;
  if (is_at_minimum || min_latency_ < base_latency_) base_latency_ = min_latency_;
  window_.AdjustSize(min_latency_ - base_latency_);
  dominant_window_.AdjustSize(min_latency_ - base_latency_);
}

void ConcurrencyLimiter::Window::AdjustSize(Duration queueing_delay) {
  if (queueing_delay <= max_queueing_delay) {
    if (has_waiting_operation || size < kInitialWindow) size *= kIncreaseFactor;
  } else if (peak_usage > 0) {
    // At most halved, so that one slow interval does not throttle ordinary bursts.
    size = std::max(kDecreaseFactor * peak_usage, size / 2);
  }
  peak_usage = 0;
  has_waiting_operation = false;
}

}  // namespace keylease::gateway
