#include "coordinator/shard/registry.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "net/identity.h"

namespace keylease::coordinator {
namespace {

constexpr double kMinWeight = 0.001;
constexpr double kMaxWeight = 1000;
constexpr uint64_t kMaxRetentionSeconds = 100ULL * 365 * 24 * 3600;

template <typename Strings>
bool Contains(const Strings& strings, const std::string& value) {
  return std::find(strings.begin(), strings.end(), value) != strings.end();
}

absl::Status ValidateSettings(const v1::TenantSettings& settings) {
  if (settings.has_weight() &&
      !(settings.weight() >= kMinWeight && settings.weight() <= kMaxWeight)) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("weight {} is outside [{}, {}]", settings.weight(), kMinWeight, kMaxWeight));
  }
  if (settings.has_open_job_quota() && settings.open_job_quota() == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "open_job_quota must be at least 1");
  }
  if (settings.has_call_rate_quota() && settings.call_rate_quota() == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "call_rate_quota must be at least 1");
  }
  if (settings.retention_s() > kMaxRetentionSeconds) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("retention_s {} exceeds the limit of {}; 0 keeps results forever",
                                 settings.retention_s(), kMaxRetentionSeconds));
  }
  if (settings.submission_window_s() > kMaxRetentionSeconds) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("submission_window_s {} exceeds the limit of {}; 0 means no limit",
                                 settings.submission_window_s(), kMaxRetentionSeconds));
  }
  return absl::OkStatus();
}

}  // namespace

v1::TenantSettings AddDefaults(const v1::TenantSettings& settings) {
  constexpr uint64_t kGigabyte = 1'000'000'000;
  v1::TenantSettings complete;
  complete.set_weight(1);
  complete.set_open_job_quota(10'000);
  complete.set_submission_window_s(uint64_t{7} * 24 * 3600);
  complete.set_call_rate_quota(20'000);
  complete.set_input_quota_bytes(1'000 * kGigabyte);
  complete.set_result_quota_bytes(10'000 * kGigabyte);
  complete.set_key_quota_bytes(64 * kGigabyte);
  complete.set_circuit_quota_bytes(16 * kGigabyte);
  complete.MergeFrom(settings);
  return complete;
}

bool HasDefaultStorageQuotas(const v1::TenantRecord& tenant) {
  static const v1::TenantSettings kDefaults = AddDefaults({});
  return tenant.settings().input_quota_bytes() == kDefaults.input_quota_bytes() &&
         tenant.settings().result_quota_bytes() == kDefaults.result_quota_bytes();
}

Registry::Registry(const ShardContext& context, CellRecords& records)
    : context_(context), tenants_(std::move(records.tenants)), changed_(context.runtime) {}

absl::StatusOr<v1::TenantRecord*> Registry::FindTenant(const std::string& name) {
  const auto tenant = tenants_.find(name);
  if (tenant != tenants_.end()) return &tenant->second;
  return MakeError(ErrorCode::kNotFound,
                   fmt::format("tenant {} does not exist; an operator creates it with `keylease "
                               "tenant create`",
                               QuoteText(name)));
}

absl::StatusOr<v1::TenantRecord*> Registry::AuthorizeTenant(const v1::TenantRequest& request) {
  KL_ASSIGN_OR_RETURN(v1::TenantRecord * tenant, FindTenant(request.tenant()));
  KL_RETURN_IF_ERROR(
      CheckNotRevoked(request.tenant(), request.certificate_serial(), tenant->revoked_serials()));
  return tenant;
}

absl::StatusOr<v1::TenantRecord*> Registry::CreateTenant(const v1::CreateTenantRequest& request) {
  KL_RETURN_IF_ERROR(ValidateName("tenant name", request.name()));
  KL_RETURN_IF_ERROR(ValidateSettings(request.settings()));
  const auto [entry, is_new] = tenants_.try_emplace(request.name());
  v1::TenantRecord& tenant = entry->second;
  if (!is_new) {
    if (request.allow_existing()) return &tenant;
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("tenant {} already exists", request.name()));
  }
  tenant.set_format_version(kTenantRecordVersion);
  tenant.set_name(request.name());
  tenant.set_home_group(context_.stores.ChooseGroup(request.name()));
  *tenant.mutable_settings() = AddDefaults(request.settings());
  CommitTenant(tenant);
  LogEvent(LogLevel::kInfo, "tenant_created", {{"tenant", tenant.name()}});
  return &tenant;
}

absl::StatusOr<v1::TenantRecord*> Registry::UpdateTenant(const v1::UpdateTenantRequest& request) {
  KL_ASSIGN_OR_RETURN(v1::TenantRecord * tenant, FindTenant(request.name()));
  KL_RETURN_IF_ERROR(ValidateSettings(request.settings()));
  tenant->mutable_settings()->MergeFrom(request.settings());
  for (const std::string& serial : request.revoke_serials()) {
    if (!Contains(tenant->revoked_serials(), serial)) tenant->add_revoked_serials(serial);
  }
  CommitTenant(*tenant);
  return tenant;
}

absl::Status Registry::PutCircuit(v1::TenantRecord& tenant,
                                  const v1::TenantRequest::PutCircuit& request) {
  if (request.keep_registered_version() && tenant.circuits().contains(request.name())) {
    return absl::OkStatus();
  }
  if (!tenant.circuits().contains(request.name()) && tenant.circuits().size() >= kMaxCircuitCount) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("tenant {} has reached the limit of {} circuits; register this "
                                 "one under an existing name",
                                 tenant.name(), kMaxCircuitCount));
  }
  if (!request.checked_manifest_digest().empty() &&
      request.checked_manifest_digest() != tenant.current().manifest().digest()) {
    return MakeError(ErrorCode::kUnavailable, "the keys changed during the registration");
  }
  tenant.mutable_pending_circuits()->erase(request.name());
  auto& circuits =
      request.is_pending() ? *tenant.mutable_pending_circuits() : *tenant.mutable_circuits();
  circuits[request.name()] = request.object();
  tenant.set_circuit_revision(tenant.circuit_revision() + 1);
  CommitTenant(tenant);
  return absl::OkStatus();
}

void Registry::CommitTenant(v1::TenantRecord& tenant) {
  tenant.set_revision(tenant.revision() + 1);
  MarkChanged(tenant.name());
  context_.session.Commit({PutTenant(tenant)});
}

void Registry::MarkChanged(const std::string& tenant) {
  changed_tenants_.insert(tenant);
  changed_.NotifyAll();
}

Task<void> Registry::WaitForChanges() {
  while (changed_tenants_.empty()) co_await changed_.Wait();
}

}  // namespace keylease::coordinator
