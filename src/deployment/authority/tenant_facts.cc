#include "deployment/authority/tenant_facts.h"

#include <algorithm>
#include <set>

#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/withdrawals.h"
#include "ledger/certificate_set.h"
#include "ledger/ledger.h"
#include "ledger/record_facts.h"
#include "tenancy/retention_period.h"
#include "tenancy/tenant_id.h"

namespace keylease::deployment {
namespace {

absl::Status ApplyCertificates(const ClusterClient& cluster, const v1::TenantRecord& tenant,
                               const v1::CertificateSet& recorded) {
  v1::UpdateTenantRequest request;
  request.set_name(tenant.name());
  request.set_allow_deleted(true);
  v1::CertificateSet& set = *request.mutable_certificate_set() = ledger::CopyCertificates(tenant);
  return ledger::MergeCertificates(recorded, set) ? cluster.UpdateTenant(request).status()
                                                  : absl::OkStatus();
}

}  // namespace

const v1::Ledger::Tenant& GetTenantFacts(const v1::Ledger& ledger, const std::string& tenant_id) {
  const auto entry = ledger.tenants().find(tenant_id);
  return entry == ledger.tenants().end() ? v1::Ledger::Tenant::default_instance() : entry->second;
}

v1::Ledger::Tenant CollectTenantFacts(const v1::Ledger& ledger, const v1::TenantRecord& tenant) {
  const v1::Ledger::Tenant& known = GetTenantFacts(ledger, tenant.name());
  v1::Ledger::Tenant facts = ledger::ExtractTenantFacts(tenant);
  // The record's revision is the lower one if its coordinator lacked the ledger. The merge then
  // keeps the longer periods.
  if (tenant.has_settings()) {
    facts.set_retention_revision(std::max(facts.retention_revision(), known.retention_revision()));
  }
  ledger::MergeTenantFacts(known, facts);
  return facts;
}

absl::Status RecordTenantFacts(const ClusterDirectory& directory, const std::string& tenant_id,
                               const v1::Ledger::Tenant& facts,
                               const ExchangeRequirement& requirement) {
  v1::Ledger source;
  (*source.mutable_tenants())[tenant_id] = facts;
  KL_RETURN_IF_ERROR(AddToLedger(directory, source).status());
  return SynchronizeLedger(directory, requirement).status();
}

absl::Status RecordTenant(const ClusterDirectory& directory, const v1::TenantRecord& tenant,
                          const ExchangeRequirement& requirement) {
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ReadLedger(directory));
  return RecordTenantFacts(directory, tenant.name(), CollectTenantFacts(ledger, tenant),
                           requirement);
}

void ExtendRetention(const v1::Ledger& ledger, v1::TenantRecord& tenant) {
  const v1::Ledger::Tenant& facts = GetTenantFacts(ledger, tenant.name());
  if (facts.retention_revision() == 0) return;
  v1::TenantSettings& settings = *tenant.mutable_settings();
  // A record of an earlier release lacks the field, and gets its default from the coordinator.
  if (!settings.has_audit_retention_s()) settings.set_audit_retention_s(facts.audit_retention_s());
  ExtendPeriods(facts, settings);
}

std::vector<std::string> ListTenantsWithLongerRetention(const v1::Ledger& ledger,
                                                        const v1::GetShardResponse& shard) {
  std::vector<std::string> names;
  for (const v1::TenantRecord& tenant : shard.tenants()) {
    v1::RetentionPeriods shortest =
        ledger::GetShortestPeriods(GetTenantFacts(ledger, tenant.name()));
    if (shortest.revision() >= tenant.retention_revision() &&
        ExtendPeriods(tenant.settings(), shortest)) {
      names.push_back(GetNameOfTenant(tenant.name()));
    }
  }
  return names;
}

v1::CreateTenantRequest MakeRecreationRequest(const v1::Ledger& ledger,
                                              const std::string& tenant_id,
                                              const v1::TenantSettings& settings) {
  v1::CreateTenantRequest request;
  request.set_name(tenant_id);
  request.set_allow_existing(true);
  *request.mutable_certificate_set() = GetTenantFacts(ledger, tenant_id).certificate_set();
  // The time bounds its generations, as in a restore without evidence.
  request.set_min_generation(GetUnixMilliseconds());

  v1::TenantRecord extended;
  extended.set_name(tenant_id);
  extended.mutable_settings()->set_audit_retention_s(kDefaultAuditRetentionSeconds);
  // The tenant has lost its results and events, so no stale period can delete them.
  const v1::Ledger::Tenant& facts = GetTenantFacts(ledger, tenant_id);
  if (facts.retention_revision() != 0) {
    extended.mutable_settings()->set_retention_s(facts.retention_s());
    extended.mutable_settings()->set_audit_retention_s(facts.audit_retention_s());
  }
  extended.mutable_settings()->MergeFrom(settings);
  ExtendRetention(ledger, extended);
  v1::TenantSettings& requested = *request.mutable_settings() = settings;
  if (settings.has_retention_s() || extended.settings().retention_s() != 0) {
    requested.set_retention_s(extended.settings().retention_s());
  }
  const uint64_t period_s = extended.settings().audit_retention_s();
  if (settings.has_audit_retention_s() || period_s != kDefaultAuditRetentionSeconds) {
    requested.set_audit_retention_s(period_s);
  }
  return request;
}

absl::StatusOr<v1::TenantRecord> RequestDeletion(const ClusterClient& cluster,
                                                 const v1::Ledger& ledger,
                                                 const std::string& tenant_id) {
  v1::UpdateTenantRequest deletion;
  deletion.set_name(tenant_id);
  deletion.set_delete_tenant(true);
  absl::StatusOr<v1::TenantRecord> tenant = cluster.UpdateTenant(deletion);
  if (!HasErrorCode(tenant.status(), ErrorCode::kNotFound)) return tenant;
  v1::CreateTenantRequest creation = MakeRecreationRequest(ledger, tenant_id);
  creation.set_is_deleted(true);
  KL_RETURN_IF_ERROR(cluster.CreateTenant(creation).status());
  return cluster.UpdateTenant(deletion);
}

absl::Status ApplyLedger(const ClusterClient& cluster) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster.GetShard());
  KL_ASSIGN_OR_RETURN(v1::Ledger ledger, ExchangeLedger(directory, {.reaches_all = true}));
  for (const auto* tenants : {&shard.tenants(), &shard.inactive_tenants()}) {
    for (const v1::TenantRecord& tenant : *tenants) {
      if (tenant.name() == kCatalogTenantId) continue;
      v1::Ledger::Tenant facts = CollectTenantFacts(ledger, tenant);
      (*ledger.mutable_tenants())[tenant.name()] = std::move(facts);
    }
  }
  KL_RETURN_IF_ERROR(AddToLedger(directory, ledger).status());
  KL_ASSIGN_OR_RETURN(ledger, SynchronizeLedger(directory, {.reaches_all = true}));

  std::set<std::string> inactive_ids;
  for (const v1::TenantRecord& tenant : shard.inactive_tenants()) {
    inactive_ids.insert(tenant.name());
    if (tenant.name() == kCatalogTenantId) {
      KL_RETURN_IF_ERROR(ApplyWithdrawals(cluster, ledger, tenant));
    }
  }
  for (const auto& [tenant_id, facts] : ledger.tenants()) {
    if (!facts.is_deleted() || inactive_ids.contains(tenant_id)) continue;
    KL_RETURN_IF_ERROR(RequestDeletion(cluster, ledger, tenant_id).status());
  }
  for (const v1::TenantRecord& tenant : shard.tenants()) {
    const v1::Ledger::Tenant& facts = GetTenantFacts(ledger, tenant.name());
    if (facts.is_deleted()) continue;
    KL_RETURN_IF_ERROR(ApplyCertificates(cluster, tenant, facts.certificate_set()));
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
