// What a gateway's handlers share.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "ckks/ring/parameters.h"
#include "gateway/cell_router.h"
#include "gateway/concurrency_limiter.h"
#include "gateway/memory_quota.h"
#include "gateway/plan_index.h"
#include "gateway/rate_limiter.h"
#include "gateway/tenant_directory.h"
#include "keylease/v1/keys.pb.h"
#include "keylease/v1/node.pb.h"
#include "keylease/v1/plan.pb.h"
#include "runtime/event_loop.h"
#include "store/client/message_cache.h"

namespace keylease::gateway {

// A plan with its parameters, whose validation is too slow to repeat for each job.
struct LoadedPlan {
  v1::Plan plan;
  ckks::Parameters parameters;
};

// Thread-safe.
class Backend {
 public:
  Backend(const v1::NodeConfig& config, const TlsContext& tls,
          std::unique_ptr<store::StoreClient> stores);

  const v1::ClusterSettings& GetSettings() const { return settings_; }
  store::StoreClient& GetStores() { return *stores_; }
  CellRouter& GetCells() { return cells_; }
  MemoryQuota& GetQuota() { return quota_; }
  RateLimiter& GetRateLimiter() { return rate_limiter_; }
  TenantDirectory& GetTenants() { return tenants_; }
  // For admitting and storing jobs' inputs, and for reading their results.
  ConcurrencyLimiter& GetInputLimiter() { return input_limiter_; }
  ConcurrencyLimiter& GetResultLimiter() { return result_limiter_; }
  PlanIndex& GetPlanIndex() { return plan_index_; }

  void LoadPlan(const v1::ObjectReference& reference,
                store::MessageCache<LoadedPlan>::Callback done) {
    plans_.Get(*stores_, reference, std::move(done));
  }
  // Blocks. A manifest that a newer generation has just replaced gives UNAVAILABLE.
  absl::StatusOr<std::shared_ptr<const v1::Manifest>> LoadManifest(
      const v1::ObjectReference& reference);

  // Returns a callback that runs `function` on a compute thread, so that validation, hashing and
  // TLS do not delay the one thread that reads a coordinator's or a store's responses.
  template <typename Function>
  auto BindToPool(Function function) {
    return [this, function = std::move(function)](auto result) {
      PostToPool([function, result = std::move(result)]() mutable { function(std::move(result)); });
    };
  }

 private:
  void PostToPool(EventLoop::Task task) {
    loops_[next_loop_index_++ % loops_.size()].Post(std::move(task));
  }

  const v1::ClusterSettings settings_;
  MemoryQuota quota_;
  RateLimiter rate_limiter_;
  TenantDirectory tenants_{rate_limiter_};
  ConcurrencyLimiter input_limiter_{std::bind_front(&Backend::PostToPool, this)};
  ConcurrencyLimiter result_limiter_{std::bind_front(&Backend::PostToPool, this)};
  PlanIndex plan_index_;
  store::MessageCache<LoadedPlan> plans_;
  store::MessageCache<v1::Manifest> manifests_;
  std::vector<EventLoop> loops_;
  std::atomic<size_t> next_loop_index_ = 0;
  const std::unique_ptr<store::StoreClient> stores_;
  CellRouter cells_;
};

// Checks the identity's form, and that it names the caller's tenant.
absl::Status ValidateIdentity(const Identity& caller, const v1::GenerationIdentity& identity);

}  // namespace keylease::gateway
