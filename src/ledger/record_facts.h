// The irreversible facts that a tenant's record implies.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "keylease/v1/ledger.pb.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease::ledger {

v1::Ledger::Tenant ExtractTenantFacts(const v1::TenantRecord& tenant);
// Merges them into `target`, with the withdrawals if `tenant` is the catalog.
void AddRecordFacts(const v1::TenantRecord& tenant, uint64_t now_unix_ms, v1::Ledger& target);

// Returns the `secret_key_id` of each target under which the tenant has published an output.
std::vector<std::string> ListPublishedTargetIds(const v1::TenantRecord& tenant);

// The key of `model` in Ledger.withdrawals, and its entry.
std::string FormatWithdrawalKey(const v1::CatalogModel& model);
v1::Ledger::Withdrawal MakeWithdrawal(const v1::CatalogModel& model, uint64_t now_unix_ms);

}  // namespace keylease::ledger
