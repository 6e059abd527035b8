// What each tenant may do on one gateway, by the settings that the coordinator has sent.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "absl/container/flat_hash_set.h"
#include "gateway/limits/memory_quota.h"
#include "gateway/limits/rate_limiter.h"
#include "gateway/limits/submission_limiter.h"
#include "gateway/limits/weighted_queue.h"
#include "keylease/v1/coordinator.pb.h"
#include "net/identity.h"
#include "runtime/synchronization.h"

namespace keylease::gateway {

// A gateway compiles at most this many circuits at once.
inline constexpr size_t kMaxCompilationCount = 4;

// Where the coordinator finds a job. Each has its own queues, so that requests which wait for the
// stores delay none that need only the coordinator.
enum class JobLocation { kMemory, kStores };

// The settings may lag behind the coordinator, which checks every request's certificate again. Not
// thread-safe.
class TenantLimits {
 public:
  // Returns the coordinator's verdict on a certificate, or the error that prevented it.
  using CoordinatorCheck = std::function<Task<absl::Status>(Identity)>;

  TenantLimits(Runtime& runtime, CoordinatorCheck check_at_coordinator);

  void Update(const v1::CoordinatorToGateway& message);

  // Fails with PERMISSION_DENIED if the caller's certificate is known to be revoked, or its tenant
  // to be deleted.
  absl::Status CheckCertificate(const Identity& caller) const;
  // Stale settings lack new certificates. So if they do not list that of `caller`, this asks the
  // coordinator, and CheckCertificate then applies its refusal.
  // `caller` must outlive the task.
  Task<void> ConfirmRevocation(const Identity& caller);
  // Returns the error of CheckCertificate once it has one, and calls ConfirmRevocation meanwhile.
  // `caller` must outlive the task.
  Task<absl::Status> WaitUntilRefused(const Identity& caller);

  // Takes one call from the tenant's rate quota. Fails with OVERLOADED, or as CheckCertificate.
  absl::Status AdmitCall(const Identity& caller);
  // For an admitted call that does the work of `call_count` more.
  void AddCalls(const std::string& tenant, uint32_t call_count) {
    rate_limiter_.AddCalls(tenant, call_count);
  }
  absl::StatusOr<MemoryQuota::Charge> ChargeBytes(const std::string& tenant, uint64_t byte_count) {
    return memory_quota_.ChargeBytes(tenant, byte_count);
  }

  SubmissionLimiter& GetSubmissions() { return submissions_; }

  // These wait for the tenant's turn, or fail with OVERLOADED. Inputs and results share one queue.
  Task<absl::StatusOr<WeightedQueue::Permit>> WaitToStoreInput(const std::string& tenant,
                                                               uint64_t byte_count);
  Task<absl::StatusOr<WeightedQueue::Permit>> WaitToReadResult(const std::string& tenant,
                                                               uint64_t byte_count);
  Task<absl::StatusOr<WeightedQueue::Permit>> WaitToListJobs(const std::string& tenant);
  // For a request that does not wait for the job's outcome.
  Task<absl::StatusOr<WeightedQueue::Permit>> WaitToReadStatus(const std::string& tenant,
                                                               JobLocation location);
  Task<absl::StatusOr<WeightedQueue::Permit>> WaitToDeleteJobs(const std::string& tenant,
                                                               JobLocation location,
                                                               size_t job_count);
  Task<absl::StatusOr<WeightedQueue::Permit>> WaitToCompile(const std::string& tenant);
  // Besides WaitToCompile, for the one compilation that may use much memory.
  Task<absl::StatusOr<WeightedQueue::Permit>> WaitForLargeCompilation(const std::string& tenant);

  // Fails with OVERLOADED if an input of `tenant` has been waiting for more than `max_delay`.
  absl::Status CheckInputDelay(const std::string& tenant, Duration max_delay) const {
    return transfers_.CheckDelay(tenant, max_delay);
  }

 private:
  struct Tenant {
    double weight = 0;
    bool is_deleted = false;
    v1::CertificateSet certificates;
    // The unlisted ones that the coordinator has refused since these settings arrived.
    absl::flat_hash_set<std::string> refused_serials;
  };

  // False if the settings of the caller's tenant have not arrived.
  bool IsUnlisted(const Identity& caller) const;
  // Never finishes.
  Task<void> ConfirmRevocationPeriodically(const Identity& caller);
  double GetWeight(const std::string& tenant) const;

  Runtime& runtime_;
  const CoordinatorCheck check_at_coordinator_;
  std::map<std::string, Tenant> settings_by_tenant_;
  Condition revocations_changed_{runtime_};
  RateLimiter rate_limiter_;
  MemoryQuota memory_quota_;
  SubmissionLimiter submissions_{runtime_};
  WeightedQueue transfers_;
  WeightedQueue listings_;
  WeightedQueue status_reads_;
  WeightedQueue archived_status_reads_;
  WeightedQueue deletions_;
  WeightedQueue archived_deletions_;
  WeightedQueue compilations_;
  WeightedQueue large_compilations_;
};

}  // namespace keylease::gateway
