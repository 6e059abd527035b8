#include "coordinator/shard/circuit_leases.h"

namespace keylease::coordinator {

void CircuitLeases::ExpectRenewals(const std::map<std::string, v1::TenantRecord>& tenants,
                                   TimePoint now) {
  for (const auto& [name, tenant] : tenants) inherited_tenants_.insert(name);
  recovery_end_time_ = now + kRecoveryTime;
}

std::chrono::milliseconds CircuitLeases::GetRecoveryTime(const std::string& tenant,
                                                         TimePoint now) const {
  if (now >= recovery_end_time_ || !inherited_tenants_.contains(tenant)) return {};
  return std::chrono::ceil<std::chrono::milliseconds>(recovery_end_time_ - now);
}

void CircuitLeases::Renew(const v1::TenantRecord& tenant, const v1::LeaseRenewal& renewal,
                          TimePoint now) {
  RemoveExpired(now);
  auto& renewals = renewals_[tenant.name()];
  const auto previous = renewals.find(renewal.client_id());
  if (previous == renewals.end()
          ? renewals.size() < kMaxClientCount
          : previous->second.first.sequence_number() <= renewal.sequence_number()) {
    renewals[renewal.client_id()] = {renewal, now + kLifetime};
  }
}

std::vector<v1::CircuitLease> CircuitLeases::ListReplaced(const v1::TenantRecord& tenant,
                                                          TimePoint now) {
  RemoveExpired(now);
  std::vector<v1::CircuitLease> replaced;
  const auto renewals = renewals_.find(tenant.name());
  if (renewals == renewals_.end()) return replaced;
  std::set<std::string> digests;
  for (const auto& [client_id, entry] : renewals->second) {
    for (const v1::CircuitLease& lease : entry.first.leases()) {
      const auto registered = tenant.circuits().find(lease.circuit_name());
      if (registered == tenant.circuits().end() ||
          registered->second.digest() == lease.circuit_digest() ||
          !digests.insert(lease.circuit_digest()).second) {
        continue;
      }
      replaced.push_back(lease);
      if (replaced.size() == kMaxListedCount) return replaced;
    }
  }
  return replaced;
}

// It visits all tenants, so it runs at most once per second.
void CircuitLeases::RemoveExpired(TimePoint now) {
  if (now < next_removal_time_) return;
  next_removal_time_ = now + std::chrono::seconds(1);
  for (auto& [tenant, renewals] : renewals_) {
    std::erase_if(renewals, [now](const auto& entry) { return entry.second.second <= now; });
  }
  std::erase_if(renewals_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace keylease::coordinator
