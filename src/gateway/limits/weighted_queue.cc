#include "gateway/limits/weighted_queue.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/combinators.h"

namespace keylease::gateway {
namespace {

// For this long after starting its only operation, a tenant counts as active.
constexpr std::chrono::seconds kActivityDuration{1};

absl::Status MakeDelayError(std::string_view queue_name, const std::string& tenant,
                            Duration delay) {
  return MakeError(ErrorCode::kOverloaded,
                   fmt::format("a call of tenant {} has waited {:.1f} s in the gateway's {} queue",
                               tenant, ToSeconds(delay), queue_name),
                   std::chrono::ceil<std::chrono::milliseconds>(
                       std::min<Duration>(delay / 2, std::chrono::seconds(1))));
}

}  // namespace

struct WeightedQueue::State : std::enable_shared_from_this<State> {
  struct Waiter {
    uint64_t cost;
    TimePoint arrival_time;
    Promise<absl::StatusOr<Permit>> promise;
  };
  // The priority, then the order of arrival.
  using WaiterKey = std::pair<Priority, uint64_t>;
  struct Tenant {
    // Of equal shares, the tenant that started an operation less recently is first.
    std::pair<double, uint64_t> GetRank() const {
      return {static_cast<double>(running_cost) / weight, last_start_number};
    }

    double weight = 1;
    uint64_t running_cost = 0;
    uint64_t last_start_number = 0;
    std::map<WaiterKey, Waiter> waiters;
  };

  State(const Runtime& clock, Options queue_options)
      : runtime(clock), options(std::move(queue_options)) {}

  bool CanStart(const Tenant& tenant, uint64_t cost) const {
    return running_cost + cost <=
           options.capacity + (tenant.running_cost == 0 ? options.reserve : 0);
  }

  Permit StartOperation(Tenant& tenant, uint64_t cost) {
    if (tenant.running_cost == 0) {
      light_tenant = &tenant;
      light_tenant_expiry_time = runtime.GetTime() + kActivityDuration;
    }
    running_cost += cost;
    tenant.running_cost += cost;
    tenant.last_start_number = ++sequence_number;
    return {this, [self = shared_from_this(), &tenant, cost](const void* /*state*/) {
              self->running_cost -= cost;
              tenant.running_cost -= cost;
              self->StartWaitingOperations();
            }};
  }

  // Returns the waiting tenant of the lowest rank that is within its backlog capacity, or null.
  Tenant* ChooseWaitingTenant() const {
    uint64_t other_cost = running_cost;
    for (const Tenant* tenant : waiting_tenants) other_cost -= tenant->running_cost;
    const bool has_light_tenant = runtime.GetTime() < light_tenant_expiry_time;
    Tenant* next = nullptr;
    for (Tenant* tenant : waiting_tenants) {
      const bool is_limited =
          has_light_tenant && tenant != light_tenant && tenant->running_cost >= other_cost &&
          tenant->GetRank().first >= static_cast<double>(options.backlog_capacity);
      if (!is_limited && (next == nullptr || tenant->GetRank() < next->GetRank())) next = tenant;
    }
    return next;
  }

  void StartWaitingOperations() {
    std::erase_if(waiting_tenants, [](const Tenant* tenant) { return tenant->waiters.empty(); });
    while (!waiting_tenants.empty()) {
      Tenant* const next = ChooseWaitingTenant();
      if (next == nullptr) return;
      Tenant& tenant = *next;
      if (!CanStart(tenant, tenant.waiters.begin()->second.cost)) return;
      const auto waiter = tenant.waiters.extract(tenant.waiters.begin());
      if (tenant.waiters.empty()) std::erase(waiting_tenants, next);
      waiter.mapped().promise.SetValue(StartOperation(tenant, waiter.mapped().cost));
    }
  }

  const Runtime& runtime;
  const Options options;
  uint64_t running_cost = 0;
  uint64_t sequence_number = 0;
  std::map<std::string, Tenant> tenants;
  std::vector<Tenant*> waiting_tenants;
  // The last to start an operation while it had none running.
  const Tenant* light_tenant = nullptr;
  TimePoint light_tenant_expiry_time;
};

WeightedQueue::WeightedQueue(Runtime& runtime, Options options)
    : runtime_(runtime),
      wait_seconds_(GetDurationHistogram("gateway_queue_wait_seconds",
                                         "Time that an operation waited for its tenant's turn",
                                         {{"queue", options.name}})),
      state_(std::make_shared<State>(runtime, std::move(options))) {}

Task<absl::StatusOr<WeightedQueue::Permit>> WeightedQueue::Acquire(Operation operation) {
  State::Tenant& tenant = state_->tenants[operation.tenant];
  tenant.weight = operation.weight;
  const uint64_t cost = std::min(operation.cost, state_->options.capacity);
  if (state_->waiting_tenants.empty() && state_->CanStart(tenant, cost)) {
    wait_seconds_.Observe(0);
    co_return state_->StartOperation(tenant, cost);
  }
  const TimePoint arrival_time = runtime_.GetTime();
  const State::WaiterKey key(operation.priority, ++state_->sequence_number);
  Future<absl::StatusOr<Permit>> permit(runtime_);
  if (tenant.waiters.empty()) state_->waiting_tenants.push_back(&tenant);
  tenant.waiters.emplace(key, State::Waiter{cost, arrival_time, permit.GetPromise()});
  const absl::Cleanup leave_queue = [&] {
    wait_seconds_.Observe(ToSeconds(runtime_.GetTime() - arrival_time));
    if (tenant.waiters.erase(key) > 0) state_->StartWaitingOperations();
  };
  state_->StartWaitingOperations();
  const Options& options = state_->options;
  absl::StatusOr<Permit> result =
      co_await WithTimeout(runtime_, options.timeout, AwaitFuture(std::move(permit)));
  if (!result.ok()) co_return MakeDelayError(options.name, operation.tenant, options.timeout);
  co_return result;
}

absl::Status WeightedQueue::CheckDelay(const std::string& tenant, Duration max_delay) const {
  const auto entry = state_->tenants.find(tenant);
  if (entry == state_->tenants.end()) return absl::OkStatus();
  const auto oldest = entry->second.waiters.lower_bound({Priority::kAddsWork, 0});
  if (oldest == entry->second.waiters.end()) return absl::OkStatus();
  const Duration delay = runtime_.GetTime() - oldest->second.arrival_time;
  return delay <= max_delay ? absl::OkStatus()
                            : MakeDelayError(state_->options.name, tenant, delay);
}

}  // namespace keylease::gateway
