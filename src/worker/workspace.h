// The memory of tasks other than keys: scratch space and the cache of encoded constants.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "ckks/evaluator/encoder.h"
#include "worker/catalog.h"

namespace keylease::worker {

// The constants of one stage, each encoded at its first use. Thread-safe.
class ConstantSet {
 public:
  ConstantSet(const v1::Plan& plan, const v1::Stage& stage);

  // Returns a null pointer if `constant` is not in the set.
  absl::StatusOr<SharedPlaintext> GetOrEncode(const LoadedPlan& plan,
                                              const v1::PlanConstant& constant);

  // Reads every plaintext. A corrupt one is counted, and is encoded again at its next use.
  void DropCorruptPlaintexts();
  uint64_t GetCorruptionCount() const { return corruption_count_; }

 private:
  struct Slot {
    std::mutex mutex;
    SharedPlaintext plaintext;
  };

  // By constant digest.
  absl::node_hash_map<std::string, Slot> slots_;
  std::atomic<uint64_t> corruption_count_ = 0;
};

struct LeasedConstants {
  std::shared_ptr<ConstantSet> set;
  // As of the lease's start.
  uint64_t corruption_count = 0;
  // Whether it is the holder's turn to call DropCorruptPlaintexts.
  bool is_scrub_due = false;
};

// By stage index. Stages without constants are absent.
using ConstantSets = absl::flat_hash_map<uint32_t, LeasedConstants>;

class Workspace {
 public:
  struct Lease {
    LeaseId id = 0;
    // The holder drops these before it releases the lease.
    ConstantSets constants;
  };

  explicit Workspace(const Environment& environment);

  // `stages` are those whose constants the lease is to hold.
  bool CanReserve(const LoadedPlan& plan, std::span<const uint32_t> stages,
                  uint64_t scratch_bytes) const;
  // Requires CanReserve.
  Lease Reserve(const LoadedPlan& plan, std::span<const uint32_t> stages, uint64_t scratch_bytes);
  void Release(LeaseId lease_id) { lease_cache_.Release(lease_id); }

  void FillUsage(v1::WorkerUsage& usage) const;

 private:
  struct Entry {
    std::shared_ptr<ConstantSet> constants;
    LeaseCache::TimePoint scrub_time;
  };

  LeaseCache lease_cache_;
  const std::chrono::seconds scrub_interval_;
  // By LoadedPlan::GetConstantSetDigest.
  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace keylease::worker
