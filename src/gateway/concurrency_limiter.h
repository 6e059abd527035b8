// Keeps one tenant's operations from forming a queue in the servers behind a gateway.
#pragma once

#include <chrono>
#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>

#include "absl/status/status.h"

namespace keylease::gateway {

struct TenantShare {
  double weight = 1;
  // As the coordinator's last admission reported it.
  bool is_dominant = false;
};

// Stores and the coordinator serve in order of arrival, so a backlog there delays every tenant. The
// limiter moves it into one queue per tenant. A tenant may run its weight times the *window* of
// operations at once. The window shrinks while even the fastest operations show a queueing delay,
// and grows otherwise. The permitted delay is long enough for the servers' highest throughput.
// A dominant tenant has its own window, with a short delay. See journal/noisy-tenant.md.
// Thread-safe.
class ConcurrencyLimiter {
  struct Tenant;

 public:
  using Clock = std::chrono::steady_clock;

  // A tenant may always run this many operations.
  static constexpr size_t kMinLimit = 4;
  static constexpr size_t kInitialWindow = 64;

  // Counts as a running operation until Complete or its destruction, which must precede the
  // limiter's.
  class Permit {
   public:
    Permit(ConcurrencyLimiter& limiter, Tenant& tenant, Clock::time_point start_time)
        : limiter_(limiter), tenant_(&tenant), start_time_(start_time) {}
    ~Permit();
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;

    // Also records the operation's latency. Call it at most once.
    void Complete();

   private:
    ConcurrencyLimiter& limiter_;
    Tenant* tenant_;
    const Clock::time_point start_time_;
  };

  using Operation = std::function<void(std::shared_ptr<Permit>)>;
  using Executor = std::function<void(std::function<void()>)>;

  // `executor` starts the operations that have waited.
  explicit ConcurrencyLimiter(Executor executor,
                              std::function<Clock::time_point()> get_time = Clock::now)
      : executor_(std::move(executor)), get_time_(std::move(get_time)) {}

  // Starts `operation` at once, or after the tenant's earlier ones. It must not block.
  void Run(const std::string& tenant_name, TenantShare share, Operation operation);

  size_t CountWaitingOperations(const std::string& tenant_name);

  // Fails with OVERLOADED if `max_waiting_count` operations of the tenant are waiting.
  absl::Status CheckQueue(const std::string& tenant_name, size_t max_waiting_count);

 private:
  struct Tenant {
    TenantShare share;
    size_t running_count = 0;
    std::deque<Operation> waiting_operations;
    // When the last refused call was told to return.
    Clock::time_point last_retry_time;
  };

  struct Window {
    Clock::duration max_queueing_delay;
    double size = kInitialWindow;
    // These two are of the current interval. The usage is in running operations per unit of weight,
    // of the tenants above kMinLimit.
    double peak_usage = 0;
    bool has_waiting_operation = false;

    // Ends the interval.
    void AdjustSize(Clock::duration queueing_delay);
  };

  void ReleasePermit(Tenant& tenant);
  void RecordLatency(Clock::time_point start_time);

  // These require mutex_. IssuePermit returns null if the tenant is at its limit.
  std::shared_ptr<Permit> IssuePermit(Tenant& tenant);
  void AdjustWindows();

  const Executor executor_;
  const std::function<Clock::time_point()> get_time_;

  // Guards the members below.
  std::mutex mutex_;
  std::unordered_map<std::string, Tenant> tenants_;
  // Servers batch more under a longer queue, so the short delay costs throughput.
  Window window_{std::chrono::milliseconds(150)};
  Window dominant_window_{std::chrono::milliseconds(20)};
  // The latency without a queue.
  Clock::duration base_latency_ = Clock::duration::max();
  Clock::time_point interval_start_time_;
  // Of the operations that started in the current interval.
  Clock::duration min_latency_ = Clock::duration::max();
};

using PermitPointer = std::shared_ptr<ConcurrencyLimiter::Permit>;

}  // namespace keylease::gateway
