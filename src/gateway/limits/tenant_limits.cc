#include "gateway/limits/tenant_limits.h"

#include "ledger/certificate_set.h"
#include "runtime/combinators.h"

namespace keylease::gateway {
namespace {

using Priority = WeightedQueue::Priority;

constexpr uint64_t kCallMemoryBytes = uint64_t{2} << 30;

// A transfer costs 1, plus 1 for each kBytesPerCost. The capacity is large enough for the stores'
// throughput while a commit takes 0.2 s, and small enough for them to work off in about as long.
constexpr uint64_t kBytesPerCost = uint64_t{1} << 20;
constexpr uint64_t kTransferCapacity = 192;
constexpr uint64_t kTransferReserve = 64;
constexpr uint64_t kTransferBacklogCapacity = 24;
constexpr std::chrono::seconds kTransferTimeout{5};
// A page of a listing takes about as much of the coordinator's loop as 32 status reads. Listings
// have their own queue, because they keep their permits while they wait for stores. The reserves
// admit further tenants meanwhile.
constexpr uint64_t kListingCapacity = 4;
constexpr uint64_t kListingReserve = 64;
constexpr uint64_t kStatusReadCapacity = 32 * kListingCapacity;
constexpr uint64_t kStatusReadReserve = 32 * kListingReserve;
// Deletions wait for a commit. One of recent jobs costs 1, plus 1 for each kRecentJobsPerCost, and
// any other costs 1 for each job.
constexpr uint64_t kDeletionCapacity = 512;
constexpr uint64_t kDeletionReserve = 8 * kDeletionCapacity;
constexpr uint64_t kRecentJobsPerCost = 16;
constexpr std::chrono::seconds kCompilationTimeout{20};
constexpr std::chrono::seconds kConfirmationRetryInterval{1};

uint64_t GetTransferCost(uint64_t byte_count) { return 1 + byte_count / kBytesPerCost; }

ledger::CertificateState GetState(const Identity& caller, const v1::CertificateSet& set) {
  return ledger::GetCertificateState(caller.serial, set.certificates(), set.revoked_serials());
}

}  // namespace

TenantLimits::TenantLimits(Runtime& runtime, CoordinatorCheck check_at_coordinator)
    : runtime_(runtime),
      check_at_coordinator_(std::move(check_at_coordinator)),
      memory_quota_(kCallMemoryBytes),
      transfers_(runtime, {"transfer", kTransferCapacity, kTransferReserve, kTransferTimeout,
                           kTransferBacklogCapacity}),
      listings_(runtime, {"listing", kListingCapacity, kListingReserve, kTransferTimeout}),
      status_reads_(runtime,
                    {"status_read", kStatusReadCapacity, kStatusReadReserve, kTransferTimeout}),
      archived_status_reads_(runtime, {"archived_status_read", kStatusReadCapacity,
                                       kStatusReadReserve, kTransferTimeout}),
      deletions_(runtime, {"deletion", kDeletionCapacity, kDeletionReserve, kTransferTimeout}),
      archived_deletions_(
          runtime, {"archived_deletion", kDeletionCapacity, kDeletionReserve, kTransferTimeout}),
      compilations_(runtime, {"compilation", kMaxCompilationCount - 1, 1, kCompilationTimeout}),
      large_compilations_(runtime, {"large_compilation", 1, 0, kCompilationTimeout}) {}

void TenantLimits::Update(const v1::CoordinatorToGateway& message) {
  for (const auto& [tenant, settings] : message.tenants()) {
    rate_limiter_.SetQuota(tenant, settings.call_rate_quota());
    Tenant updated{settings.weight(), settings.is_deleted(), ledger::CopyCertificates(settings)};
    Tenant& known = settings_by_tenant_[tenant];
    const bool has_changed =
        updated.is_deleted != known.is_deleted ||
        updated.certificates.SerializeAsString() != known.certificates.SerializeAsString();
    known = std::move(updated);
    if (has_changed) revocations_changed_.NotifyAll();
  }
}

absl::Status TenantLimits::CheckCertificate(const Identity& caller) const {
  const auto tenant = settings_by_tenant_.find(caller.name);
  if (tenant == settings_by_tenant_.end()) return absl::OkStatus();
  if (tenant->second.is_deleted) return MakeDeletedTenantError(caller.name, caller.serial);
  return tenant->second.refused_serials.contains(caller.serial) ||
                 GetState(caller, tenant->second.certificates) == ledger::CertificateState::kRevoked
             ? MakeRevokedCertificateError(caller.name, caller.serial)
             : absl::OkStatus();
}

bool TenantLimits::IsUnlisted(const Identity& caller) const {
  const auto tenant = settings_by_tenant_.find(caller.name);
  return caller.role == Role::kTenant && tenant != settings_by_tenant_.end() &&
         GetState(caller, tenant->second.certificates) == ledger::CertificateState::kUnlisted;
}

Task<void> TenantLimits::ConfirmRevocation(const Identity& caller) {
  if (!IsUnlisted(caller)) co_return;
  const absl::Status status = co_await check_at_coordinator_(caller);
  // The verdict may precede a listing that has arrived since.
  if (!HasErrorCode(status, ErrorCode::kPermissionDenied) || !IsUnlisted(caller)) co_return;
  settings_by_tenant_.at(caller.name).refused_serials.insert(caller.serial);
  revocations_changed_.NotifyAll();
}

Task<void> TenantLimits::ConfirmRevocationPeriodically(const Identity& caller) {
  while (true) {
    co_await ConfirmRevocation(caller);
    co_await runtime_.Sleep(kConfirmationRetryInterval);
  }
}

Task<absl::Status> TenantLimits::WaitUntilRefused(const Identity& caller) {
  while (true) {
    KL_CO_RETURN_IF_ERROR(CheckCertificate(caller));
    if (!IsUnlisted(caller)) {
      co_await revocations_changed_.Wait();
    } else {
      co_await WhenAny(runtime_, revocations_changed_.Wait(),
                       ConfirmRevocationPeriodically(caller));
    }
  }
}

absl::Status TenantLimits::AdmitCall(const Identity& caller) {
  KL_RETURN_IF_ERROR(CheckCertificate(caller));
  return rate_limiter_.AdmitCall(caller.name, runtime_.GetTime());
}

Task<absl::StatusOr<WeightedQueue::Permit>> TenantLimits::WaitToStoreInput(
    const std::string& tenant, uint64_t byte_count) {
  return transfers_.Acquire(
      {tenant, GetWeight(tenant), GetTransferCost(byte_count), Priority::kAddsWork});
}

Task<absl::StatusOr<WeightedQueue::Permit>> TenantLimits::WaitToReadResult(
    const std::string& tenant, uint64_t byte_count) {
  return transfers_.Acquire(
      {tenant, GetWeight(tenant), GetTransferCost(byte_count), Priority::kFinishesWork});
}

Task<absl::StatusOr<WeightedQueue::Permit>> TenantLimits::WaitToListJobs(
    const std::string& tenant) {
  return listings_.Acquire({tenant, GetWeight(tenant)});
}

Task<absl::StatusOr<WeightedQueue::Permit>> TenantLimits::WaitToReadStatus(
    const std::string& tenant, JobLocation location) {
  WeightedQueue& queue = location == JobLocation::kMemory ? status_reads_ : archived_status_reads_;
  return queue.Acquire({tenant, GetWeight(tenant)});
}

Task<absl::StatusOr<WeightedQueue::Permit>> TenantLimits::WaitToDeleteJobs(
    const std::string& tenant, JobLocation location, size_t job_count) {
  return location == JobLocation::kMemory
             ? deletions_.Acquire({tenant, GetWeight(tenant), 1 + job_count / kRecentJobsPerCost})
             : archived_deletions_.Acquire({tenant, GetWeight(tenant), job_count});
}

Task<absl::StatusOr<WeightedQueue::Permit>> TenantLimits::WaitToCompile(const std::string& tenant) {
  return compilations_.Acquire({tenant, GetWeight(tenant)});
}

Task<absl::StatusOr<WeightedQueue::Permit>> TenantLimits::WaitForLargeCompilation(
    const std::string& tenant) {
  return large_compilations_.Acquire({tenant, GetWeight(tenant)});
}

double TenantLimits::GetWeight(const std::string& tenant) const {
  const auto entry = settings_by_tenant_.find(tenant);
  return entry != settings_by_tenant_.end() && entry->second.weight > 0 ? entry->second.weight : 1;
}

}  // namespace keylease::gateway
