// Tells the service which circuit versions this client's scorers and series of jobs use, so that a
// key rotation on any host includes their keys.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "client/bound_plan.h"
#include "client/connection/gateway_pool.h"

namespace keylease::client {

v1::CircuitLease MakeCircuitLease(const v1::Plan& plan);

// Thread-safe.
class LeaseRenewer {
 public:
  explicit LeaseRenewer(GatewayPool& gateways);

  // Leases the version of `plan` now, and in the background until `plan` is destroyed. A failure
  // is left to the next renewal.
  void AddPlan(const std::shared_ptr<const BoundPlan>& plan);
  // Also releases the leases of destroyed plans.
  absl::Status RenewLeases();

 private:
  // It has no renewal if there is no lease to renew or release.
  v1::GetTenantRequest MakeRenewalRequest();
  void ScheduleRenewal(EventLoop& loop);

  GatewayPool& gateways_;
  const uint64_t client_id_;
  // Guards the members below.
  std::mutex mutex_;
  uint64_t sequence_number_ = 0;
  // Until then, the service may hold a lease of this client.
  Deadline expiry_time_;
  std::vector<std::pair<std::weak_ptr<const BoundPlan>, v1::CircuitLease>> leases_;
  // Starts with the first lease.
  std::optional<EventLoop> loop_;
};

}  // namespace keylease::client
