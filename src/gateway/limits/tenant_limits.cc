#include "gateway/limits/tenant_limits.h"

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
constexpr std::chrono::seconds kCompilationTimeout{20};

uint64_t GetTransferCost(uint64_t byte_count) { return 1 + byte_count / kBytesPerCost; }

}  // namespace

TenantLimits::TenantLimits(Runtime& runtime)
    : runtime_(runtime),
      memory_quota_(kCallMemoryBytes),
      transfers_(runtime, {"transfer", kTransferCapacity, kTransferReserve, kTransferTimeout,
                           kTransferBacklogCapacity}),
      compilations_(runtime, {"compilation", kMaxCompilationCount - 1, 1, kCompilationTimeout}) {}

void TenantLimits::Update(const v1::CoordinatorToGateway& message) {
  for (const auto& [tenant, settings] : message.tenants()) {
    rate_limiter_.SetQuota(tenant, settings.call_rate_quota());
    settings_by_tenant_[tenant] = settings;
  }
}

absl::Status TenantLimits::AdmitCall(const Identity& caller) {
  if (const auto tenant = settings_by_tenant_.find(caller.name);
      tenant != settings_by_tenant_.end()) {
    KL_RETURN_IF_ERROR(
        CheckNotRevoked(caller.name, caller.serial, tenant->second.revoked_serials()));
  }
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

Task<absl::StatusOr<WeightedQueue::Permit>> TenantLimits::WaitToCompile(const std::string& tenant) {
  return compilations_.Acquire({tenant, GetWeight(tenant)});
}

double TenantLimits::GetWeight(const std::string& tenant) const {
  const auto entry = settings_by_tenant_.find(tenant);
  return entry != settings_by_tenant_.end() && entry->second.weight() > 0 ? entry->second.weight()
                                                                          : 1;
}

}  // namespace keylease::gateway
