#include "coordinator/shard/registry.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "coordinator/fact_recorder.h"
#include "coordinator/shard/noise_usage.h"
#include "coordinator/shard/operator_revision.h"
#include "coordinator/shard/request_log.h"
#include "ledger/certificate_set.h"
#include "ledger/record_facts.h"
#include "net/identity.h"
#include "net/serial.h"
#include "tenancy/retention_period.h"
#include "tenancy/tenant_id.h"

namespace keylease::coordinator {
namespace {

constexpr double kMinWeight = 0.001;
constexpr double kMaxWeight = 1000;
// A commit above the session's limits would end the term. Each revocation adds an audit event to
// one, and about 18 bytes to the tenant's record in it. A listed certificate has about 30 bytes.
constexpr size_t kMaxEventsPerCommit = metadata::kMaxCommitMutationCount / 2;
constexpr int kMaxRevokedSerialCount = 200'000;
constexpr int kMaxListedCertificateCount = 100'000;
constexpr uint64_t kMaxRetentionSeconds = 100ULL * 365 * 24 * 3600;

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
  if (settings.audit_retention_s() > kMaxRetentionSeconds) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("audit_retention_s {} exceeds the limit of {}; 0 keeps events forever",
                    settings.audit_retention_s(), kMaxRetentionSeconds));
  }
  return absl::OkStatus();
}

// Returns the certificates that `tenant` has after `request`, or nothing if they do not change.
absl::StatusOr<std::optional<v1::CertificateSet>> ComputeCertificates(
    const v1::TenantRecord& tenant, const v1::UpdateTenantRequest& request) {
  if (!request.has_certificate_set() && !request.has_issued_certificate()) return std::nullopt;
  v1::CertificateSet set = ledger::CopyCertificates(tenant);
  bool is_changed =
      request.has_certificate_set() && ledger::MergeCertificates(request.certificate_set(), set);
  if (request.has_issued_certificate()) {
    is_changed |= ledger::ListCertificate(request.issued_certificate(), set);
  }
  if (set.revoked_serials_size() > kMaxRevokedSerialCount ||
      set.certificates_size() > kMaxListedCertificateCount) {
    return MakeError(
        ErrorCode::kLimitExceeded,
        fmt::format("tenant {} would have {} revoked and {} other certificates; the limits are {} "
                    "and {}",
                    tenant.name(), set.revoked_serials_size(), set.certificates_size(),
                    kMaxRevokedSerialCount, kMaxListedCertificateCount));
  }
  return is_changed ? std::optional(std::move(set)) : std::nullopt;
}

// An operation that is not listed here needs an admin certificate.
bool IsAllowedForSubmit(v1::TenantRequest::OperationCase operation) {
  using Request = v1::TenantRequest;
  constexpr std::array kOperations = {
      Request::kReadTenant,       Request::kAdmitJob,         Request::kAcceptJob,
      Request::kReadJob,          Request::kCancelJob,        Request::kDeleteJob,
      Request::kListJobs,         Request::kEndAdmission,     Request::kPromoteJob,
      Request::kDeleteRecentJobs, Request::kReportPendingPart};
  return std::ranges::find(kOperations, operation) != kOperations.end();
}

// Whether `request` at most merges certificates or deletes the tenant. Those changes commute with
// all that old metadata may lack.
bool IsMergeable(const v1::UpdateTenantRequest& request) {
  return !request.has_settings() && !request.reset_settings() &&
         !request.has_issued_certificate() && request.exhausted_secret_key_ids().empty() &&
         request.withdrawn_models().empty() && !request.finish_restore();
}

// The event's detail has the settings that are present.
v1::AuditEvent MakeSettingsEvent(v1::AuditAction action, const v1::TenantRecord& tenant,
                                 const v1::TenantSettings& settings) {
  return MakeEvent(action, kOperatorCertificate, GetNameOfTenant(tenant.name()),
                   settings.ShortDebugString());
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
  complete.set_audit_retention_s(kDefaultAuditRetentionSeconds);
  complete.MergeFrom(settings);
  return complete;
}

bool HasDefaultStorageQuotas(const v1::TenantRecord& tenant) {
  static const v1::TenantSettings kDefaults = AddDefaults({});
  return tenant.settings().input_quota_bytes() == kDefaults.input_quota_bytes() &&
         tenant.settings().result_quota_bytes() == kDefaults.result_quota_bytes();
}

Registry::Registry(const ShardContext& context, ShardRecords& records)
    : context_(context),
      tenants_(std::move(records.tenants)),
      audit_events_(context.runtime, log_, records),
      changed_(context.runtime) {
  for (auto& [name, tenant] : tenants_) {
    checksums_.try_emplace(&tenant, tenant);
    context_.fact_recorder.MarkChanged(name);
  }
}

absl::StatusOr<v1::TenantRecord*> Registry::FindTenant(const std::string& name) {
  const auto tenant = tenants_.find(name);
  if (tenant != tenants_.end()) return &tenant->second;
  KL_RETURN_IF_ERROR(context_.session.CheckCompared());
  return MakeError(ErrorCode::kNotFound,
                   fmt::format("tenant {} does not exist; an operator creates it with `keylease "
                               "tenant create`",
                               QuoteText(name)));
}

absl::StatusOr<v1::TenantRecord*> Registry::AuthorizeTenant(const v1::TenantRequest& request) {
  KL_ASSIGN_OR_RETURN(v1::TenantRecord * tenant, FindTenant(request.tenant()));
  if (tenant->is_restoring()) {
    return MakeError(ErrorCode::kUnavailable,
                     "the cluster is being restored, and serves no tenant until an operator has "
                     "finished `keylease cluster restore`");
  }
  if (request.is_operator()) return tenant;
  KL_RETURN_IF_ERROR(CheckCertificate(*tenant, request.certificate_serial()));
  if (!context_.session.CheckCompared().ok()) KL_RETURN_IF_ERROR(CheckLedger(request));
  if (request.is_submit_only() && !IsAllowedForSubmit(request.operation_case())) {
    return MakeSubmitRoleError(request.tenant(), request.certificate_serial());
  }
  if (request.is_member() && !request.has_read_tenant() && !request.has_record_study_event()) {
    return MakeMemberRoleError(request.tenant(), request.certificate_serial());
  }
  return tenant;
}

absl::Status Registry::CheckLedger(const v1::TenantRequest& request) const {
  const auto entry = context_.ledger.tenants().find(request.tenant());
  if (entry == context_.ledger.tenants().end()) return absl::OkStatus();
  const std::string& serial = request.certificate_serial();
  if (entry->second.is_deleted()) return MakeDeletedTenantError(request.tenant(), serial);
  const v1::CertificateSet& set = entry->second.certificate_set();
  if (serial.empty() ||
      ledger::GetCertificateState(serial, set.certificates(), set.revoked_serials()) !=
          ledger::CertificateState::kRevoked) {
    return absl::OkStatus();
  }
  return MakeRevokedCertificateError(request.tenant(), serial);
}

absl::Status Registry::CheckCertificate(const v1::TenantRecord& tenant, std::string_view serial) {
  if (tenant.state() != v1::TENANT_STATE_ACTIVE) {
    return MakeDeletedTenantError(tenant.name(), serial);
  }
  return ledger::CheckTenantCertificate(tenant.name(), serial, tenant);
}

absl::StatusOr<v1::TenantRecord*> Registry::CreateTenant(const v1::CreateTenantRequest& request) {
  context_.verify_ledger();
  KL_RETURN_IF_ERROR(ValidateTenantId(request.name()));
  KL_RETURN_IF_ERROR(ValidateSettings(request.settings()));
  if (!tenants_.contains(request.name())) KL_RETURN_IF_ERROR(context_.session.CheckCompared());
  const auto [entry, is_new] = tenants_.try_emplace(request.name());
  v1::TenantRecord& tenant = entry->second;
  if (!is_new) {
    if (request.allow_existing()) return &tenant;
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("tenant {} already exists", request.name()));
  }
  tenant.set_name(request.name());
  tenant.set_home_group(context_.stores.ChooseGroup(request.name()));
  *tenant.mutable_settings() = AddDefaults(request.settings());
  ledger::MergeCertificates(request.certificate_set(), tenant);
  tenant.set_min_generation(request.min_generation());
  RaiseRetentionRevision(tenant);
  if (request.is_deleted()) {
    DeleteTenant(tenant);
    return &tenant;
  }
  CommitTenant(tenant,
               {MakeSettingsEvent(v1::AUDIT_ACTION_CREATE_TENANT, tenant, request.settings())});
  LogEvent(LogLevel::kInfo, "tenant_created", {{"tenant", tenant.name()}});
  return &tenant;
}

absl::StatusOr<v1::TenantRecord*> Registry::UpdateTenant(const v1::UpdateTenantRequest& request) {
  KL_ASSIGN_OR_RETURN(v1::TenantRecord * tenant, FindTenant(request.name()));
  VerifyTenant(*tenant);
  KL_RETURN_IF_ERROR(ValidateSettings(request.settings()));
  if (!IsMergeable(request)) KL_RETURN_IF_ERROR(context_.session.CheckCompared());
  if (tenant->state() == v1::TENANT_STATE_ACTIVE) {
    KL_RETURN_IF_ERROR(CheckOperatorRevision(*tenant, request));
  }
  if (request.delete_tenant()) {
    DeleteTenant(*tenant);
    return tenant;
  }
  if (tenant->state() != v1::TENANT_STATE_ACTIVE) {
    if (request.allow_deleted()) return tenant;
    return MakeError(ErrorCode::kNotFound,
                     fmt::format("tenant {} has been deleted", tenant->name()));
  }
  KL_ASSIGN_OR_RETURN(auto certificates, ComputeCertificates(*tenant, request));
  const bool changes_certificates = certificates.has_value();
  std::vector<v1::AuditEvent> events;
  const v1::TenantSettings settings =
      request.reset_settings() ? AddDefaults(request.settings()) : request.settings();
  const bool changes_settings =
      request.reset_settings()
          ? !google::protobuf::util::MessageDifferencer::Equals(settings, tenant->settings())
          : settings.ByteSizeLong() > 0;
  if (changes_settings && !IsRequestApplied(*tenant, request.request_id())) {
    MarkRequestApplied(*tenant, request.request_id());
    if (request.reset_settings()) tenant->clear_settings();
    tenant->mutable_settings()->MergeFrom(settings);
    if (settings.has_retention_s() || settings.has_audit_retention_s()) {
      context_.verify_ledger();
      RaiseRetentionRevision(*tenant);
    }
    events.push_back(MakeSettingsEvent(v1::AUDIT_ACTION_UPDATE_TENANT, *tenant, settings));
  }
  if (certificates) ReplaceCertificates(*tenant, *std::move(certificates), request, events);
  for (const std::string& id : request.exhausted_secret_key_ids()) {
    ExhaustPublishedOutputs(id, *tenant);
  }
  if (request.finish_restore()) tenant->clear_is_restoring();
  RaiseOperatorRevision(*tenant, request);
  if (!events.empty() || changes_certificates || !request.exhausted_secret_key_ids().empty() ||
      request.finish_restore() || request.has_seen_operator_revision()) {
    CommitTenant(*tenant, std::move(events));
  }
  return tenant;
}

void Registry::ReplaceCertificates(v1::TenantRecord& tenant, v1::CertificateSet set,
                                   const v1::UpdateTenantRequest& request,
                                   std::vector<v1::AuditEvent>& events) {
  const v1::ListedCertificate& issued = request.issued_certificate();
  const bool is_issued = request.has_issued_certificate() &&
                         !ledger::IsListed(issued.serial(), tenant.certificates()) &&
                         ledger::IsListed(issued.serial(), set.certificates());
  // Each commit has the revocations of its events. The bulk revocations are in the last one, with
  // the certificates that follow them.
  v1::CertificateSet uncommitted;
  for (int index = tenant.revoked_serials_size(); index < set.revoked_serials_size(); ++index) {
    const std::string& entry = set.revoked_serials(index);
    if (events.size() >= kMaxEventsPerCommit && !IsBulkRevocation(entry)) {
      ledger::MergeCertificates(std::exchange(uncommitted, {}), tenant);
      CommitTenant(tenant, std::exchange(events, {}));
    }
    uncommitted.add_revoked_serials(entry);
    events.push_back(MakeEvent(v1::AUDIT_ACTION_REVOKE_CERTIFICATE, kOperatorCertificate, entry));
  }
  tenant.mutable_certificates()->Swap(set.mutable_certificates());
  tenant.mutable_revoked_serials()->Swap(set.mutable_revoked_serials());
  if (!is_issued) return;
  const TenantRole role = ledger::GetTenantRole(issued);
  if (role != TenantRole::kAdmin) tenant.set_has_submit_certificate(true);
  events.push_back(MakeEvent(v1::AUDIT_ACTION_ISSUE_CERTIFICATE, kOperatorCertificate,
                             FormatSerial(issued.serial()),
                             fmt::format("role {}", GetTenantRoleName(role))));
}

void Registry::RaiseRetentionRevision(v1::TenantRecord& tenant) const {
  const auto& entries = context_.ledger.tenants();
  const auto entry = entries.find(tenant.name());
  const uint64_t logged_revision = entry == entries.end() ? 0 : entry->second.retention_revision();
  tenant.set_retention_revision(std::max(tenant.retention_revision(), logged_revision) + 1);
}

void Registry::ReapplyAcknowledgedRetention() {
  const auto& entries = context_.ledger.tenants();
  for (auto& [name, tenant] : tenants_) {
    const auto entry = entries.find(name);
    if (entry == entries.end() || tenant.state() != v1::TENANT_STATE_ACTIVE ||
        entry->second.retention_revision() <= tenant.retention_revision()) {
      continue;
    }
    VerifyTenant(tenant);
    tenant.set_retention_revision(entry->second.retention_revision());
    ExtendPeriods(entry->second, *tenant.mutable_settings());
    CommitTenant(tenant);
  }
}

void Registry::ReapplyPublishedTargets() {
  // The stores' copy of a record may have the usage that old metadata lacks.
  if (!context_.session.CheckCompared().ok()) return;
  const auto& entries = context_.ledger.tenants();
  for (auto& [name, tenant] : tenants_) {
    const auto entry = entries.find(name);
    if (entry == entries.end() || tenant.state() != v1::TENANT_STATE_ACTIVE) continue;
    if (entry->second.published_target_ids().empty()) continue;
    VerifyTenant(tenant);
    bool is_changed = false;
    for (const std::string& id : entry->second.published_target_ids()) {
      is_changed |= ExhaustIfUsageIsMissing(id, tenant);
    }
    if (is_changed) CommitTenant(tenant);
  }
}

void Registry::DeleteTenant(v1::TenantRecord& tenant) {
  if (tenant.state() != v1::TENANT_STATE_ACTIVE) return;
  tenant.set_state(v1::TENANT_STATE_DELETING);
  tenant.clear_is_restoring();
  // Refuses a commit of keys that was authorized earlier and is waiting for its prefetch.
  tenant.set_circuit_revision(tenant.circuit_revision() + 1);
  CommitTenant(tenant, {MakeEvent(v1::AUDIT_ACTION_DELETE_TENANT, kOperatorCertificate,
                                  GetNameOfTenant(tenant.name()))});
}

void Registry::VerifyTenant(const v1::TenantRecord& tenant) {
  const Checksums& checksums = checksums_.at(&tenant);
  CheckIntact(tenant, checksums.usage.IsIntact() && checksums.other_fields.IsIntact());
}

void Registry::CheckIntact(const v1::TenantRecord& tenant, bool is_intact) {
  if (is_intact) return;
  context_.session.Close(ReportMemoryFault("the record of tenant " + QuoteText(tenant.name())));
}

void Registry::CommitTenant(v1::TenantRecord& tenant, std::vector<v1::AuditEvent> events) {
  tenant.set_format_version(kTenantRecordVersion);
  tenant.set_revision(tenant.revision() + 1);
  if (context_.session.CheckCompared().ok()) tenant.set_compared_revision(tenant.revision());
  Checksums& checksums = checksums_.try_emplace(&tenant, tenant).first->second;
  checksums.usage.Reset();
  checksums.other_fields.Reset();
  MarkChanged(tenant.name());
  for (v1::AuditEvent& event : events) audit_events_.AddEvent(tenant, event);
  context_.session.Commit({PutTenant(tenant)});
  context_.fact_recorder.MarkChanged(tenant.name());
}

Registry::UsageChecksum::Change Registry::ChangeUsage(v1::TenantRecord& tenant) {
  UsageChecksum::Change change = checksums_.at(&tenant).usage.BeginChange();
  tenant.set_revision(tenant.revision() + 1);
  if (std::exchange(usage_records_[&tenant].is_in_open_batch, true)) return change;
  log_.JoinBatch();
  // A tenant's record has up to 1,024 secrets.
  constexpr size_t kSecretUsageBytes = 100;
  log_.ReserveBytes(kSecretUsageBytes * (1 + tenant.secret_usage_size()));
  tenants_with_new_usage_.push_back(&tenant);
  return change;
}

void Registry::AddLastChanges() {
  for (const v1::TenantRecord* tenant : tenants_with_new_usage_) {
    UsageRecord& usage = usage_records_[tenant];
    usage.is_in_open_batch = false;
    CheckIntact(*tenant, checksums_.at(tenant).usage.IsIntact());
    log_.Put(MakeUsageKey(tenant->name()), SerializeUsage(*tenant), usage.position);
    const size_t target_count = ledger::ListPublishedTargetIds(*tenant).size();
    if (std::exchange(usage.published_target_count, target_count) != target_count) {
      context_.fact_recorder.MarkChanged(tenant->name());
    }
  }
  tenants_with_new_usage_.clear();
  audit_events_.SaveNewEvents();
}

void Registry::CopyExpiringRecords() {
  for (const auto& [name, tenant] : tenants_) {
    audit_events_.CopyExpiringRecords(name);
    LogPosition& position = usage_records_[&tenant].position;
    if (!log_.IsExpiring(position)) continue;
    CheckIntact(tenant, checksums_.at(&tenant).usage.IsIntact());
    log_.CopyRecord(MakeUsageKey(name), SerializeUsage(tenant), position);
  }
}

void Registry::MarkChanged(const std::string& tenant) {
  changed_tenants_.insert(tenant);
  changed_.NotifyAll();
}

Task<void> Registry::WaitForChanges() {
  while (changed_tenants_.empty()) co_await changed_.Wait();
}

}  // namespace keylease::coordinator
