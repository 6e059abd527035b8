// A plan in a worker's memory.
#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "ckks/evaluator/encoder.h"
#include "keylease/v1/plan.pb.h"
#include "plan/merge/merge_group.h"

namespace keylease::worker {

using SharedPlaintext = std::shared_ptr<const ckks::Plaintext>;

// A plan with what every task of it would otherwise derive again. Immutable.
//
// A bit that flips in a weight or an instruction changes a result by a plausible amount, which no
// check of the client is certain to notice. So the worker compares the plan with checksums that it
// took when it parsed the plan.
class LoadedPlan {
 public:
  static absl::StatusOr<std::shared_ptr<const LoadedPlan>> Parse(std::string_view bytes);
  LoadedPlan(v1::Plan message, std::string digest, ckks::Parameters parameters);

  // It has no `merged_plans`, so that a task verifies only what it reads.
  const v1::Plan& GetMessage() const { return message_; }
  const plan::MergeRules& GetMergeRules() const { return merge_rules_; }
  // Null if there is no such plan.
  const LoadedPlan* FindMergedPlan(uint32_t index) const {
    return index < merged_plans_.size() ? merged_plans_[index].get() : nullptr;
  }
  const std::string& GetDigest() const { return digest_; }
  const ckks::Parameters& GetParameters() const { return parameters_; }
  uint64_t GetMemoryBytes() const;
  // Two stages have equal digests exactly if their constants are equal.
  const std::string& GetConstantSetDigest(uint32_t stage) const {
    return constant_set_digests_[stage];
  }
  // Adds those of all stages, also of the merged plans.
  void CollectConstantSetDigests(std::set<std::string>& digests) const;
  // Whether there is one ciphertext for the job instead of one per chunk.
  bool IsBatchValue(uint32_t value_index) const { return is_batch_value_[value_index]; }
  // Whether every instruction has a transpose, and every prime is wide enough for a linear check.
  bool AllowsLinearCheck() const { return allows_linear_check_; }
  bool HasMask() const { return has_mask_; }

  // Reads the whole plan, but not its merged plans.
  bool IsIntact() const;
  // `constant` belongs to this plan. Returns DATA_LOSS if it has changed, so that a plaintext which
  // other plans share never comes from a corrupt one.
  absl::StatusOr<SharedPlaintext> EncodeConstant(const ckks::Context& context,
                                                 const v1::PlanConstant& constant,
                                                 ckks::EncodingPath path) const;

 private:
  const plan::MergeRules merge_rules_;
  const std::vector<std::unique_ptr<const LoadedPlan>> merged_plans_;
  const v1::Plan message_;
  const size_t checksum_;
  const std::string digest_;
  const ckks::Parameters parameters_;
  std::vector<std::string> constant_set_digests_;
  std::vector<bool> is_batch_value_;
  bool allows_linear_check_ = true;
  bool has_mask_;
  // By constant digest.
  std::map<std::string, size_t> constant_checksums_;
};

// The least time between two background verifications of a whole key. Each reads it once.
inline constexpr std::chrono::seconds kScrubInterval{45};

// The error of a task that has found `subject` changed in memory.
absl::Status MakeCorruptionError(std::string_view subject);
// Whether `status` is from there. A lost input or a tenant's bad request is DATA_LOSS too.
bool IsCorruptionError(const absl::Status& status);

}  // namespace keylease::worker
