// The memory of tasks other than keys: scratch space, and the cached constants and linear checks.
#pragma once

#include <atomic>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "absl/synchronization/mutex.h"
#include "plan/check/linear_check.h"
#include "worker/keys/key_cache.h"
#include "worker/memory/cache_policy.h"
#include "worker/memory/catalog.h"
#include "worker/memory/lease_cache.h"
#include "worker/memory/step_scratch.h"
#include "worker/memory/victim_cache.h"

namespace keylease::worker {

// The constants of one stage, each encoded at its first use. Thread-safe.
class ConstantSet {
 public:
  ConstantSet(const v1::Plan& plan, const v1::Stage& stage);

  // Returns a null pointer if `constant` is not in the set.
  absl::StatusOr<SharedPlaintext> GetOrEncode(const Program& program,
                                              const v1::PlanConstant& constant);

  // Reads every plaintext. A corrupt one is counted, and is encoded again at its next use.
  void DropCorruptPlaintexts();
  uint64_t GetCorruptionCount() const { return corruption_count_; }

 private:
  struct Slot {
    absl::Mutex mutex;
    SharedPlaintext plaintext ABSL_GUARDED_BY(mutex);
    // Of the fields that the plaintext's own checksum omits. Each use verifies it.
    size_t header_hash ABSL_GUARDED_BY(mutex) = 0;
  };

  // By constant digest.
  absl::node_hash_map<std::string, Slot> slots_;
  std::atomic<uint64_t> corruption_count_ = 0;
};

struct LeasedConstants {
  std::shared_ptr<ConstantSet> set;
  // As of the lease's start.
  uint64_t corruption_count = 0;
};

// By stage index. Stages without constants are absent.
using ConstantSets = absl::flat_hash_map<uint32_t, LeasedConstants>;

using SharedCheck = std::shared_ptr<const plan::LinearCheck>;

struct WorkspaceLease {
  LeaseCache::LeaseId id = 0;
  uint64_t scratch_bytes = 0;
  uint64_t payload_bytes = 0;
  StepDemand step;
  ConstantSets constants;
  SharedCheck check;
};

struct WorkspaceDemand {
  const LoadedPlan& plan;
  // Those whose constants the lease is to hold.
  std::span<const uint32_t> stages;
  // For the lease alone.
  uint64_t scratch_bytes = 0;
  // For which the lease shares one charge with all others; see GetMaxStepBytes.
  StepDemand step;
  // The part of `scratch_bytes` that comes from the memory pool.
  uint64_t limb_bytes = 0;
};

// Under the default budget, leases that exceed the workspace extend it into the key budget, and it
// returns that memory as they end. See journal/decisions/shared-memory-budget.md.
class Workspace {
 public:
  // `queue` is retried whenever a lease ends. Evicted constants and checks move to `victims`, and
  // return with their next lease.
  Workspace(const Environment& environment, LeaseQueue& queue, VictimCache& victims,
            CachePolicy& policy, KeyCache& keys);

  uint64_t GetUnleasedBytes() const { return lease_cache_.GetUnleasedBytes(); }
  uint64_t GetMissingBytes(const WorkspaceDemand& demand) const;
  bool CanReserve(const WorkspaceDemand& demand) const { return GetMissingBytes(demand) == 0; }
  // By how much it can grow now.
  uint64_t GetBorrowableBytes() const;
  uint64_t GetBorrowedBytes() const { return borrowed_bytes_; }
  // Requires that the missing bytes are borrowable. The result is a Lease.
  std::shared_ptr<WorkspaceLease> Reserve(const WorkspaceDemand& demand);

  // Returns null if it does not fit now. `limb_bytes` is as in WorkspaceDemand.
  Lease TryReserveScratch(uint64_t scratch_bytes, uint64_t limb_bytes = 0);

  // As in CachePolicy. `check_id` is that of TaskSchedule.
  void RecordCheckUse(const std::string& check_id, double run_s);
  bool AdmitsCheck(const std::string& check_id, uint64_t byte_count) const;
  // Caches `check` under a new `id`, if it fits now in either cache.
  void AddCheck(const std::string& id, const std::string& check_id, SharedCheck check);
  bool HasCheck(const std::string& id) const {
    return entries_.contains(id) || victims_.Find(id) != nullptr;
  }
  // Returns a Lease on a cached check and on `scratch_bytes`, or null unless `later_demand` then
  // still fits.
  SharedCheck TryLeaseCheck(const std::string& id, uint64_t scratch_bytes,
                            const WorkspaceDemand& later_demand);

  // Frees the constant sets and checks with these digests or ids, each as soon as it is not leased.
  void DropEntries(std::set<std::string> ids);

  void FillUsage(v1::WorkerUsage& usage) const;

 private:
  // Has either constants or a check.
  struct Entry {
    CachePolicy::Entry description;
    std::shared_ptr<ConstantSet> constants;
    SharedCheck check;
  };

  // What `step` would add to the shared charge.
  uint64_t GetAddedStepBytes(const StepDemand& step) const;
  uint64_t GetStepBytes(std::span<const StepDemand> demands) const;
  // Sets the shared charge to that of `step_demands_`. Requires that it fits.
  void UpdateStepLease();
  // Moves the entry back from the victim cache, if it is there.
  void RestoreVictim(const std::string& id);
  void AddVictim(const std::string& id, Entry entry);
  void AddVictims(const std::vector<LeaseCache::Eviction>& evictions);
  void SetBorrowedBytes(uint64_t byte_count);
  void SetPayloadBytes(uint64_t byte_count);
  // These two require that the missing bytes are borrowable.
  LeaseCache::LeaseId ReserveAndEvict(std::span<const LeaseCache::Request> requests,
                                      uint64_t scratch_bytes);
  std::shared_ptr<WorkspaceLease> IssueLease(std::span<const LeaseCache::Request> requests,
                                             uint64_t scratch_bytes, uint64_t limb_bytes,
                                             const StepDemand& step = {});
  void Release(const WorkspaceLease& lease);

  const Environment& environment_;
  LeaseQueue& queue_;
  VictimCache& victims_;
  CachePolicy& policy_;
  KeyCache& keys_;
  uint64_t borrowed_bytes_ = 0;
  LeaseCache lease_cache_;
  // By LoadedPlan::GetConstantSetDigest, or by the id of a check.
  absl::flat_hash_map<std::string, Entry> entries_;
  // Those of DropEntries that are still leased.
  std::set<std::string> obsolete_ids_;
  // The sum over the leases.
  uint64_t scratch_bytes_ = 0;
  uint64_t payload_bytes_ = 0;
  // The most `payload_bytes_` beside borrowed memory, since the heap was last trimmed.
  uint64_t peak_payload_bytes_ = 0;
  // Of the leases that have one, and their shared charge.
  std::vector<StepDemand> step_demands_;
  uint64_t step_bytes_ = 0;
  LeaseCache::LeaseId step_lease_id_ = 0;
  LeaseIssuer issuer_;
};

}  // namespace keylease::worker
