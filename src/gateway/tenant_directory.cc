#include "gateway/tenant_directory.h"

namespace keylease::gateway {

void TenantDirectory::Update(const v1::CoordinatorToGateway& message) {
  for (const auto& quota : message.call_rate_quotas()) {
    rate_limiter_.SetQuota(quota.first, quota.second);
  }
  for (const auto& tenant : message.tenants()) {
    const std::lock_guard lock(mutex_);
    Tenant& entry = tenants_[tenant.first];
    entry.share.weight = tenant.second.weight();
    entry.revoked_serials = tenant.second.revoked_serials();
  }
}

absl::Status TenantDirectory::CheckCertificate(const Identity& caller) const {
  const std::lock_guard lock(mutex_);
  const auto tenant = tenants_.find(caller.name);
  if (tenant == tenants_.end()) return absl::OkStatus();
  return CheckNotRevoked(caller.name, caller.serial, tenant->second.revoked_serials);
}

TenantShare TenantDirectory::GetShare(const std::string& tenant) const {
  const std::lock_guard lock(mutex_);
  const auto entry = tenants_.find(tenant);
  return entry == tenants_.end() ? TenantShare() : entry->second.share;
}

void TenantDirectory::SetDominant(const std::string& tenant, bool is_dominant) {
  const std::lock_guard lock(mutex_);
  tenants_[tenant].share.is_dominant = is_dominant;
}

}  // namespace keylease::gateway
