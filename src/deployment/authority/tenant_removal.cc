#include "deployment/authority/tenant_removal.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/directory_ledger.h"
#include "deployment/authority/tenant_facts.h"
#include "deployment/authority/tenant_lookup.h"
#include "ledger/certificate_set.h"

namespace keylease::deployment {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};
constexpr size_t kSerialDigitCount = 16;

// Adds those of the listed and the revoked certificates.
void AddSerials(const v1::CertificateSet& set, std::set<std::string>& serials) {
  for (const v1::ListedCertificate& certificate : set.certificates()) {
    serials.insert(FormatSerial(certificate.serial()));
  }
  for (const std::string& entry : set.revoked_serials()) {
    if (ParseSerial(entry) != 0) serials.insert(entry);
  }
}

// Returns the serial numbers of all tenants and nodes, of the operator and of the authorities.
std::set<std::string> ListAllSerials(const ClusterDirectory& directory, const v1::Ledger& ledger) {
  std::set<std::string> serials;
  for (const auto& [id, facts] : ledger.tenants()) AddSerials(facts.certificate_set(), serials);
  for (const auto& [authority, nodes] : ledger.nodes_by_authority()) {
    for (const auto& [name, set] : nodes.nodes()) AddSerials(set, serials);
  }
  const v1::TlsFiles files = directory.GetOperatorTlsFiles();
  for (const std::string& path : {files.identity(), files.authority_certificate()}) {
    for (const CertificateInfo& certificate : ListCertificates(ReadFile(path).value_or(""))) {
      serials.insert(certificate.serial);
    }
  }
  return serials;
}

// Whether `serial` differs in at most two digits from `known_serial`.
bool IsSimilarSerial(std::string_view serial, std::string_view known_serial) {
  if (serial.size() != known_serial.size()) return false;
  int difference_count = 0;
  for (size_t index = 0; index < serial.size(); ++index) {
    if (serial[index] != known_serial[index]) ++difference_count;
  }
  return difference_count <= 2;
}

// Whether a restore may have lost the record of `serial`, which a later copy of the ledger could
// then list again. It is false for a mistyped number and for another owner's, whose revocation must
// not appear to succeed.
bool IsPossiblyLostSerial(const ClusterDirectory& directory, const v1::Ledger& ledger,
                          const NamedTenant& tenant, const std::string& serial) {
  const bool is_restored = !tenant.record || tenant.record->restore_unix_ms() != 0 ||
                           tenant.record->min_generation() != 0;
  return is_restored && serial.size() == kSerialDigitCount &&
         FormatSerial(ParseSerial(serial)) == serial &&
         std::ranges::none_of(ListAllSerials(directory, ledger), [&](const std::string& known) {
           return IsSimilarSerial(serial, known);
         });
}

// Returns the tenant that `name` selects, or else the deleted ones, whose deletion is repeated.
absl::StatusOr<std::vector<std::string>> SelectDeletedIds(const ClusterClient& cluster,
                                                          const std::string& name) {
  absl::StatusOr<std::string> selected_id = ResolveTenantId(cluster, name);
  if (selected_id.ok()) return std::vector{*selected_id};
  if (!HasErrorCode(selected_id.status(), ErrorCode::kNotFound)) return selected_id.status();
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ReadLedger(cluster.GetDirectory()));
  std::vector<std::string> tenant_ids;
  for (const auto& [tenant_id, facts] : ledger.tenants()) {
    if (facts.is_deleted() && IsTenantNamed(tenant_id, name)) tenant_ids.push_back(tenant_id);
  }
  if (tenant_ids.empty()) return selected_id.status();
  return tenant_ids;
}

}  // namespace

absl::Status DeleteTenant(const ClusterClient& cluster, const std::string& name,
                          std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> tenant_ids, SelectDeletedIds(cluster, name));
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ReadLedger(cluster.GetDirectory()));
  for (const std::string& tenant_id : tenant_ids) {
    KL_ASSIGN_OR_RETURN(v1::TenantRecord tenant, RequestDeletion(cluster, ledger, tenant_id));
    KL_RETURN_IF_ERROR(RecordTenant(cluster.GetDirectory(), tenant, {.is_saved = true}));
    while (tenant.state() != v1::TENANT_STATE_DELETED) {
      if (std::chrono::steady_clock::now() >= deadline) {
        return MakeError(ErrorCode::kDeadlineExceeded,
                         fmt::format("tenant {} is refused, but after {} s some store group has "
                                     "not deleted its objects; the cluster keeps trying",
                                     name, timeout.count()));
      }
      std::this_thread::sleep_for(kPollInterval);
      KL_ASSIGN_OR_RETURN(tenant, RequestDeletion(cluster, ledger, tenant_id));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> RevokeTenantCertificates(
    const ClusterClient& cluster, const std::string& name, std::vector<std::string> serials) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_ASSIGN_OR_RETURN(std::vector<NamedTenant> tenants, ListNamedTenants(cluster, name));
  KL_ASSIGN_OR_RETURN(const NamedTenant tenant, SelectOnlyTenant(std::move(tenants), name));
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ExchangeLedger(directory));
  v1::Ledger::Tenant facts = tenant.record ? CollectTenantFacts(ledger, *tenant.record)
                                           : GetTenantFacts(ledger, tenant.id);
  std::set<std::string> known_serials;
  AddSerials(facts.certificate_set(), known_serials);

  v1::CertificateSet revocations;
  for (const std::string& serial : serials) {
    if (!known_serials.contains(serial) &&
        !IsPossiblyLostSerial(directory, ledger, tenant, serial)) {
      return MakeError(ErrorCode::kNotFound,
                       fmt::format("tenant {} has no certificate {}; its serial numbers are: {}",
                                   name, QuoteText(serial), fmt::join(known_serials, ", ")));
    }
    revocations.add_revoked_serials(serial);
  }
  if (serials.empty()) {
    revocations.add_revoked_serials(ledger::GenerateBulkRevocation());
    serials.assign(known_serials.begin(), known_serials.end());
  }
  ledger::MergeCertificates(revocations, *facts.mutable_certificate_set());
  // A tenant that a restore has lost gets its revocations when it is created again.
  if (tenant.record) {
    v1::UpdateTenantRequest request;
    request.set_name(tenant.id);
    *request.mutable_certificate_set() = facts.certificate_set();
    KL_ASSIGN_OR_RETURN(const v1::TenantRecord record, cluster.UpdateTenant(request));
    facts = CollectTenantFacts(ledger, record);
  }
  KL_RETURN_IF_ERROR(RecordTenantFacts(directory, tenant.id, facts, {.is_saved = true}));
  return serials;
}

}  // namespace keylease::deployment
