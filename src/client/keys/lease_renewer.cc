#include "client/keys/lease_renewer.h"

#include <set>
#include <string>

#include "base/identifiers.h"
#include "client/little_endian.h"

namespace keylease::client {
namespace {

constexpr std::chrono::seconds kLeaseLifetime{60};
// Much shorter, because a coordinator's failover drops all leases.
constexpr std::chrono::seconds kRenewalInterval{10};

}  // namespace

v1::CircuitLease MakeCircuitLease(const v1::Plan& plan) {
  v1::CircuitLease lease;
  lease.set_circuit_name(plan.circuit_name());
  lease.set_circuit_digest(plan.circuit_digest());
  lease.set_has_private_weights(plan.has_private_weights());
  return lease;
}

LeaseRenewer::LeaseRenewer(GatewayPool& gateways)
    : gateways_(gateways), client_id_(LoadField<uint64_t>(GenerateRandomBytes(sizeof(uint64_t)))) {}

void LeaseRenewer::AddPlan(const std::shared_ptr<const BoundPlan>& plan) {
  {
    const std::lock_guard lock(mutex_);
    leases_.emplace_back(plan, MakeCircuitLease(*plan->plan));
    if (!loop_) ScheduleRenewal(loop_.emplace());
  }
  RenewLeases().IgnoreError();
}

absl::Status LeaseRenewer::RenewLeases() {
  v1::GetTenantRequest request = MakeRenewalRequest();
  if (!request.has_lease_renewal()) return absl::OkStatus();
  return gateways_.Call(&GatewayPool::Calls::GetTenant, std::move(request)).status();
}

v1::GetTenantRequest LeaseRenewer::MakeRenewalRequest() {
  const std::lock_guard lock(mutex_);
  std::erase_if(leases_, [](const auto& entry) { return entry.first.expired(); });
  v1::GetTenantRequest request;
  const Deadline now = Deadline::clock::now();
  if (!leases_.empty()) expiry_time_ = now + kLeaseLifetime;
  if (now >= expiry_time_) return request;
  v1::LeaseRenewal& renewal = *request.mutable_lease_renewal();
  renewal.set_client_id(client_id_);
  renewal.set_sequence_number(++sequence_number_);
  std::set<std::string> digests;
  for (const auto& [plan, lease] : leases_) {
    if (digests.insert(lease.circuit_digest()).second) *renewal.add_leases() = lease;
  }
  return request;
}

void LeaseRenewer::ScheduleRenewal(EventLoop& loop) {
  loop.PostAfter(kRenewalInterval, [this, &loop] {
    if (v1::GetTenantRequest request = MakeRenewalRequest(); request.has_lease_renewal()) {
      const ScopedDeadline deadline(Deadline::clock::now() + kRenewalInterval);
      gateways_.CallAsync(&GatewayPool::Calls::GetTenant, std::move(request),
                          [](const absl::StatusOr<v1::GetTenantResponse>& /*response*/) {});
    }
    ScheduleRenewal(loop);
  });
}

}  // namespace keylease::client
