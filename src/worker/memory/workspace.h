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
#include "worker/memory/catalog.h"
#include "worker/memory/lease_cache.h"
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
  // Once all are encoded.
  uint64_t GetByteCount() const { return byte_count_; }

 private:
  struct Slot {
    absl::Mutex mutex;
    SharedPlaintext plaintext ABSL_GUARDED_BY(mutex);
  };

  const uint64_t byte_count_;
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
  ConstantSets constants;
  SharedCheck check;
};

// The arguments of a call of Workspace::Reserve.
struct WorkspaceDemand {
  const LoadedPlan& plan;
  std::span<const uint32_t> stages;
  uint64_t scratch_bytes;
};

class Workspace {
 public:
  // `queue` is retried whenever a lease ends. Evicted constants and checks move to `victims`, and
  // return with their next lease.
  Workspace(const Environment& environment, LeaseQueue& queue, VictimCache& victims);

  // `stages` are those whose constants the lease is to hold.
  bool CanReserve(const LoadedPlan& plan, std::span<const uint32_t> stages,
                  uint64_t scratch_bytes) const;
  // Requires CanReserve. The result is a Lease.
  std::shared_ptr<WorkspaceLease> Reserve(const LoadedPlan& plan, std::span<const uint32_t> stages,
                                          uint64_t scratch_bytes);

  // Returns null if it does not fit now.
  Lease TryReserveScratch(uint64_t scratch_bytes);

  // Caches `check` under a new `id`, if it fits now in either cache.
  void AddCheck(const std::string& id, SharedCheck check);
  bool HasCheck(const std::string& id) const {
    return checks_.contains(id) || victims_.Find(id) != nullptr;
  }
  // Returns a Lease on a cached check and on `scratch_bytes`, or null unless `later_demand` then
  // still fits.
  SharedCheck TryLeaseCheck(const std::string& id, uint64_t scratch_bytes,
                            const WorkspaceDemand& later_demand);

  // Frees the constant sets and checks with these digests or ids, each as soon as it is not leased.
  void DropEntries(std::set<std::string> ids);

  void FillUsage(v1::WorkerUsage& usage) const;

 private:
  // With its size.
  using CachedCheck = std::pair<SharedCheck, uint64_t>;

  // Requires that the reservation fits.
  std::shared_ptr<WorkspaceLease> IssueLease(std::span<const LeaseCache::Request> requests,
                                             uint64_t scratch_bytes);

  const Environment& environment_;
  LeaseQueue& queue_;
  VictimCache& victims_;
  LeaseCache lease_cache_;
  // By LoadedPlan::GetConstantSetDigest.
  absl::flat_hash_map<std::string, std::shared_ptr<ConstantSet>> entries_;
  absl::flat_hash_map<std::string, CachedCheck> checks_;
  // Those of DropEntries that are still leased.
  std::set<std::string> obsolete_ids_;
  LeaseIssuer issuer_;
};

}  // namespace keylease::worker
