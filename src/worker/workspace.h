// The memory of tasks other than keys: scratch space and the cache of encoded constants.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "ckks/evaluator/encoder.h"
#include "worker/catalog.h"

namespace keylease::worker {

using SharedPlaintext = std::shared_ptr<const ckks::Plaintext>;

absl::StatusOr<SharedPlaintext> EncodeSharedConstant(const ckks::Context& context,
                                                     const v1::PlanConstant& constant);

// The constants of one stage, each encoded at its first use. Thread-safe.
class ConstantSet {
 public:
  ConstantSet(const v1::Plan& plan, const v1::Stage& stage);

  // Returns a null pointer if `constant` is not in the set.
  absl::StatusOr<SharedPlaintext> GetOrEncode(const ckks::Context& context,
                                              const v1::PlanConstant& constant);

 private:
  struct Slot {
    std::mutex mutex;
    SharedPlaintext plaintext;
  };

  // By constant digest.
  absl::node_hash_map<std::string, Slot> slots_;
};

// By stage index. Stages without constants are absent.
using ConstantSets = absl::flat_hash_map<uint32_t, std::shared_ptr<ConstantSet>>;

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
  void Release(LeaseId lease_id) { accounts_.Release(lease_id); }

  void SetEvictionPolicy(v1::EvictionPolicy policy) { accounts_.SetEvictionPolicy(policy); }

  void ListResidentConstants(v1::WorkerHello& hello) const;
  void FillUsage(v1::WorkerUsage& usage) const;

 private:
  // A plan's digest and a stage's index.
  using StageName = std::pair<std::string, uint32_t>;

  struct Entry {
    std::shared_ptr<ConstantSet> constants;
    uint64_t byte_count = 0;
    // The stages for which the scheduler knows this entry.
    std::set<StageName> stages;
  };

  static void DescribeResidency(const StageName& stage, uint64_t byte_count,
                                v1::ConstantResidency& residency);

  const Environment& environment_;
  scheduler::LeaseCache accounts_;
  // By LoadedPlan::constant_set_digests.
  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace keylease::worker
