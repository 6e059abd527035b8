#include "deployment/authority/tenant_lookup.h"

#include <fmt/format.h>

#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/directory_ledger.h"
#include "deployment/authority/tenant_facts.h"
#include "tenancy/tenant_id.h"

namespace keylease::deployment {

std::string FormatUniqueName(const std::string& tenant_id) {
  return GetNameOfTenant(tenant_id) == tenant_id ? tenant_id + "~1" : tenant_id;
}

bool IsTenantNamed(const std::string& tenant_id, const std::string& name) {
  return GetNameOfTenant(tenant_id) == name || FormatUniqueName(tenant_id) == name;
}

absl::StatusOr<std::vector<NamedTenant>> ListNamedTenants(const ClusterClient& cluster,
                                                          const std::string& name) {
  KL_RETURN_IF_ERROR(name == kCatalogTenantId ? ValidateName("tenant name", name)
                                              : ValidateTenantId(name));
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ReadLedger(cluster.GetDirectory()));
  KL_ASSIGN_OR_RETURN(std::set<std::string> tenant_ids,
                      cluster.ListTenantIds(GetNameOfTenant(name)));
  for (const auto& [tenant_id, facts] : ledger.tenants()) tenant_ids.insert(tenant_id);
  std::vector<NamedTenant> tenants;
  for (const std::string& tenant_id : tenant_ids) {
    if (!IsTenantNamed(tenant_id, name) || GetTenantFacts(ledger, tenant_id).is_deleted()) continue;
    v1::UpdateTenantRequest empty_update;
    empty_update.set_name(tenant_id);
    empty_update.set_allow_deleted(true);
    absl::StatusOr<v1::TenantRecord> record = cluster.UpdateTenant(empty_update);
    if (HasErrorCode(record.status(), ErrorCode::kNotFound)) {
      if (ledger.tenants().contains(tenant_id)) tenants.push_back({.id = tenant_id});
      continue;
    }
    KL_RETURN_IF_ERROR(record.status());
    if (record->state() == v1::TENANT_STATE_ACTIVE) {
      tenants.push_back({tenant_id, *std::move(record)});
    } else {
      KL_RETURN_IF_ERROR(RecordTenant(cluster.GetDirectory(), *record));
    }
  }
  return tenants;
}

absl::StatusOr<NamedTenant> SelectOnlyTenant(std::vector<NamedTenant> tenants,
                                             const std::string& name) {
  if (tenants.size() == 1) return std::move(tenants.front());
  if (tenants.empty()) {
    return MakeError(
        ErrorCode::kNotFound,
        fmt::format("tenant {} does not exist; `keylease tenant list` shows the tenants",
                    QuoteText(name)));
  }
  std::vector<std::string> choices;
  choices.reserve(tenants.size());
  for (const NamedTenant& tenant : tenants) {
    choices.push_back(FormatUniqueName(tenant.id) + (tenant.record ? "" : " (lost in a restore)"));
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("{} tenants have the name {}; pass one of these instead, as in the "
                               "client.json of its home: {}",
                               tenants.size(), name, fmt::join(choices, ", ")));
}

absl::StatusOr<std::string> ResolveTenantId(const ClusterClient& cluster, const std::string& name) {
  KL_ASSIGN_OR_RETURN(std::vector<NamedTenant> tenants, ListNamedTenants(cluster, name));
  KL_ASSIGN_OR_RETURN(NamedTenant tenant, SelectOnlyTenant(std::move(tenants), name));
  return std::move(tenant.id);
}

std::set<std::string> ListLostTenantIds(const v1::Ledger& ledger,
                                        const v1::GetShardResponse& shard) {
  std::set<std::string> tenant_ids;
  for (const auto& [tenant_id, facts] : ledger.tenants()) {
    if (!facts.is_deleted() && tenant_id != kCatalogTenantId) tenant_ids.insert(tenant_id);
  }
  for (const auto* tenants : {&shard.tenants(), &shard.inactive_tenants()}) {
    for (const v1::TenantRecord& tenant : *tenants) tenant_ids.erase(tenant.name());
  }
  return tenant_ids;
}

}  // namespace keylease::deployment
