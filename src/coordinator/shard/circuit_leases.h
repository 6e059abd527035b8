// The circuit versions that running clients use, so that a key rotation can include their keys.
// They are only in memory: clients renew them, and a new leader learns them that way.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "keylease/v1/catalog.pb.h"
#include "keylease/v1/tenant.pb.h"
#include "runtime/runtime.h"

namespace keylease::coordinator {

class CircuitLeases {
 public:
  static constexpr std::chrono::seconds kLifetime{60};
  // A client renews its leases every 10 s.
  static constexpr std::chrono::seconds kRecoveryTime{12};
  // Per tenant. The second bounds the work that a `submit` certificate can add to a rotation.
  static constexpr size_t kMaxClientCount = 256;
  static constexpr size_t kMaxListedCount = 8;

  // An earlier leader may have held leases of these tenants.
  void ExpectRenewals(const std::map<std::string, v1::TenantRecord>& tenants, TimePoint now);
  // How much longer ListReplaced may lack such a lease.
  std::chrono::milliseconds GetRecoveryTime(const std::string& tenant, TimePoint now) const;

  // Ignores a new client beyond kMaxClientCount.
  void Renew(const v1::TenantRecord& tenant, const v1::LeaseRenewal& renewal, TimePoint now);
  // Those whose versions are not the registered ones.
  std::vector<v1::CircuitLease> ListReplaced(const v1::TenantRecord& tenant, TimePoint now);

 private:
  void RemoveExpired(TimePoint now);

  // By tenant and client, with the expiry time.
  std::map<std::string, std::map<uint64_t, std::pair<v1::LeaseRenewal, TimePoint>>> renewals_;
  TimePoint next_removal_time_;
  std::set<std::string> inherited_tenants_;
  TimePoint recovery_end_time_;
};

}  // namespace keylease::coordinator
