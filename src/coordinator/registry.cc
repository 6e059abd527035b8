#include "coordinator/registry.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "net/identity.h"

namespace keylease::coordinator {
namespace {

constexpr char kCellKey[] = "cell";
constexpr char kTenantKeyPrefix[] = "tenants/";
// A change of coordinator loses the uncommitted part of `result_bytes`. These two bound that part.
constexpr uint64_t kMaxResultBytesPerCommit = 16 << 20;
constexpr uint64_t kMinCommitsPerResultQuota = 1000;
constexpr double kMinWeight = 0.001;
constexpr double kMaxWeight = 1000;
constexpr uint64_t kMaxRetentionSeconds = 100ULL * 365 * 24 * 3600;

template <typename Strings>
bool Contains(const Strings& strings, const std::string& value) {
  return std::find(strings.begin(), strings.end(), value) != strings.end();
}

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

absl::Status Registry::Recover(const metadata::Snapshot& snapshot,
                               const std::vector<v1::StoreGroup>& configured_groups) {
  cell_.set_format_version(kCellRecordVersion);
  if (const auto record = snapshot.find(kCellKey); record != snapshot.end()) {
    KL_ASSIGN_OR_RETURN(
        cell_, ParseVersioned<v1::CellRecord, kCellRecordVersion>("cell record", record->second));
  }
  cell_time_origin_ = EventLoop::Clock::now() -
                      std::chrono::milliseconds(std::max<uint64_t>(cell_.cell_time_ms(), 1));
  for (const v1::StoreGroup& group : configured_groups) {
    const auto has_index = [&](const v1::StoreGroup& known) {
      return known.index() == group.index();
    };
    if (std::none_of(cell_.store_groups().begin(), cell_.store_groups().end(), has_index)) {
      *cell_.add_store_groups() = group;
    }
  }
  CommitCell();
  return VisitRecords(snapshot, kTenantKeyPrefix, [this](const auto& name, const auto& value) {
    v1::TenantRecord& tenant = tenants_[name];
    KL_ASSIGN_OR_RETURN(
        tenant, ParseVersioned<v1::TenantRecord, kTenantRecordVersion>("tenant record", value));
    *tenant.mutable_settings() = AddDefaults(tenant.settings());
    return absl::OkStatus();
  });
}

absl::Status Registry::PutStoreGroup(const v1::StoreGroup& group) {
  if (group.addresses_size() != 3) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("store group {} has {} addresses instead of 3", group.index(),
                                 group.addresses_size()));
  }
  auto& groups = *cell_.mutable_store_groups();
  const auto known = std::find_if(groups.begin(), groups.end(), [&](const v1::StoreGroup& other) {
    return other.index() == group.index();
  });
  *(known == groups.end() ? groups.Add() : &*known) = group;
  CommitCell();
  return absl::OkStatus();
}

absl::Status Registry::SetWorkerDraining(const std::string& worker, bool draining) {
  KL_RETURN_IF_ERROR(ValidateName("worker name", worker));
  auto& workers = *cell_.mutable_draining_workers();
  workers.erase(std::remove(workers.begin(), workers.end(), worker), workers.end());
  if (draining) cell_.add_draining_workers(worker);
  CommitCell();
  return absl::OkStatus();
}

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
  tenant.set_home_group(context_.GetStores().ChooseGroup(request.name()));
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
  (*tenant.mutable_circuits())[request.name()] = request.object();
  CommitTenant(tenant);
  return absl::OkStatus();
}

void Registry::CommitTenant(const v1::TenantRecord& tenant, EventLoop::Task on_durable) {
  context_.Commit(
      {metadata::Mutation::Put(kTenantKeyPrefix + tenant.name(), tenant.SerializeAsString())},
      std::move(on_durable));
}

void Registry::AddResultBytes(const std::string& tenant_name, int64_t byte_count) {
  v1::TenantRecord& tenant = tenants_.at(tenant_name);
  const uint64_t old_bytes = tenant.result_bytes();
  tenant.set_result_bytes(std::max<int64_t>(static_cast<int64_t>(old_bytes) + byte_count, 0));
  const uint64_t step_bytes =
      std::clamp<uint64_t>(tenant.settings().result_quota_bytes() / kMinCommitsPerResultQuota, 1,
                           kMaxResultBytesPerCommit);
  if (tenant.result_bytes() / step_bytes != old_bytes / step_bytes) CommitTenant(tenant);
}

uint64_t Registry::GetCellTimeMs() const {
  return (EventLoop::Clock::now() - cell_time_origin_) / std::chrono::milliseconds(1);
}

void Registry::CommitCell() {
  cell_.set_cell_time_ms(GetCellTimeMs());
  // An object reference to a new group is committed after this record, never without it.
  context_.GetStores().SetGroups({cell_.store_groups().begin(), cell_.store_groups().end()});
  context_.Commit({metadata::Mutation::Put(kCellKey, cell_.SerializeAsString())});
}

}  // namespace keylease::coordinator
