#include "ledger/record_facts.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "ledger/certificate_set.h"
#include "ledger/ledger.h"
#include "net/serial.h"

namespace keylease::ledger {

v1::Ledger::Tenant ExtractTenantFacts(const v1::TenantRecord& tenant) {
  v1::Ledger::Tenant facts;
  facts.set_generation(tenant.current().identity().generation());
  *facts.mutable_key_restrictions() = tenant.key_restrictions();
  v1::CertificateSet& set = *facts.mutable_certificate_set() = CopyCertificates(tenant);
  for (const std::string& serial : tenant.recent_serials()) {
    v1::ListedCertificate certificate;
    certificate.set_serial(ParseSerial(serial));
    ListCertificate(certificate, set);
  }
  facts.set_has_submit_certificate(tenant.has_submit_certificate());
  facts.set_is_deleted(tenant.state() != v1::TENANT_STATE_ACTIVE);
  if (tenant.has_settings()) {
    facts.set_retention_revision(std::max(tenant.retention_revision(), uint64_t{1}));
    facts.set_retention_s(tenant.settings().retention_s());
    facts.set_audit_retention_s(tenant.settings().audit_retention_s());
  }
  for (std::string& id : ListPublishedTargetIds(tenant)) {
    facts.add_published_target_ids(std::move(id));
  }
  return facts;
}

void AddRecordFacts(const v1::TenantRecord& tenant, uint64_t now_unix_ms, v1::Ledger& target) {
  v1::Ledger source;
  (*source.mutable_tenants())[tenant.name()] = ExtractTenantFacts(tenant);
  std::set<std::string> offered_digests;
  for (const v1::CatalogModel& model : tenant.models()) {
    if (!model.is_withdrawn()) offered_digests.insert(model.source().digest());
  }
  for (const v1::CatalogModel& model : tenant.models()) {
    if (!model.is_withdrawn()) continue;
    v1::Ledger::Withdrawal withdrawal = MakeWithdrawal(model, now_unix_ms);
    // A withdrawal removes every version with its content, so one that is offered followed it.
    withdrawal.set_is_republished(offered_digests.contains(withdrawal.digest()));
    (*source.mutable_withdrawals())[FormatWithdrawalKey(model)] = std::move(withdrawal);
  }
  MergeLedger(source, target);
}

std::vector<std::string> ListPublishedTargetIds(const v1::TenantRecord& tenant) {
  std::vector<std::string> ids;
  for (const v1::SecretUsage& usage : tenant.secret_usage()) {
    if (usage.published_fraction() > 0 && !usage.switch_target().empty()) {
      ids.push_back(usage.secret_key_id());
    }
  }
  return ids;
}

std::string FormatWithdrawalKey(const v1::CatalogModel& model) {
  return fmt::format("{}-{}-{}", model.name(), model.version(), model.published_unix_ms());
}

v1::Ledger::Withdrawal MakeWithdrawal(const v1::CatalogModel& model, uint64_t now_unix_ms) {
  v1::Ledger::Withdrawal withdrawal;
  withdrawal.set_digest(model.source().digest());
  withdrawal.set_published_unix_ms(model.published_unix_ms());
  withdrawal.set_withdrawn_unix_ms(std::max(model.published_unix_ms(), now_unix_ms));
  return withdrawal;
}

}  // namespace keylease::ledger
