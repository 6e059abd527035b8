#include "deployment/authority/withdrawals.h"

#include "absl/algorithm/container.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/directory_ledger.h"
#include "ledger/record_facts.h"

namespace keylease::deployment {
namespace {

// Whether `withdrawal` is of a version with the content of `model` that `catalog` lacks, because a
// restore separates the two. A publication after the withdrawal has set `is_republished`.
bool CoversContent(const v1::Ledger::Withdrawal& withdrawal, const v1::TenantRecord& catalog,
                   const v1::CatalogModel& model) {
  return !withdrawal.is_republished() && withdrawal.digest() == model.source().digest() &&
         absl::c_none_of(catalog.models(), [&](const v1::CatalogModel& other) {
           return other.name() == model.name() &&
                  other.published_unix_ms() == withdrawal.published_unix_ms();
         });
}

absl::Status AddAndSynchronize(const ClusterDirectory& directory, const v1::Ledger& source) {
  if (source.withdrawals().empty()) return absl::OkStatus();
  KL_RETURN_IF_ERROR(AddToLedger(directory, source).status());
  return SynchronizeLedger(directory, {.is_saved = true}).status();
}

}  // namespace

absl::Status RecordWithdrawals(const ClusterDirectory& directory, const v1::ModelList& withdrawn) {
  v1::Ledger source;
  for (const v1::CatalogModel& model : withdrawn.models()) {
    (*source.mutable_withdrawals())[ledger::FormatWithdrawalKey(model)] =
        ledger::MakeWithdrawal(model, GetUnixMilliseconds());
  }
  return AddAndSynchronize(directory, source);
}

absl::Status RecordPublication(const ClusterDirectory& directory, const v1::CatalogModel& model) {
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ExchangeLedger(directory));
  v1::Ledger source;
  for (const auto& [key, withdrawal] : ledger.withdrawals()) {
    if (withdrawal.digest() != model.source().digest()) continue;
    ((*source.mutable_withdrawals())[key] = withdrawal).set_is_republished(true);
  }
  return AddAndSynchronize(directory, source);
}

absl::Status ApplyWithdrawals(const ClusterClient& cluster, const v1::Ledger& ledger,
                              const v1::TenantRecord& catalog) {
  v1::UpdateTenantRequest request;
  request.set_name(catalog.name());
  for (const v1::CatalogModel& model : catalog.models()) {
    if (model.is_withdrawn()) continue;
    const std::string key = ledger::FormatWithdrawalKey(model);
    const bool is_covered = absl::c_any_of(ledger.withdrawals(), [&](const auto& entry) {
      return entry.first == key || CoversContent(entry.second, catalog, model);
    });
    if (!is_covered) continue;
    v1::ModelSelector& selector = *request.add_withdrawn_models();
    selector.set_name(model.name());
    selector.set_version(model.version());
  }
  return request.withdrawn_models().empty() ? absl::OkStatus()
                                            : cluster.UpdateTenant(request).status();
}

}  // namespace keylease::deployment
