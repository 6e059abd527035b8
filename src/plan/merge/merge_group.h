// Decides which jobs share ciphertexts, and at which positions. The scheduler and the worker both
// use these pure functions. See journal/decisions/merging.md.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "keylease/v1/job.pb.h"
#include "keylease/v1/plan.pb.h"
#include "plan/merge/merged_plan.h"
#include "plan/merge/record_range.h"

namespace keylease::plan {

// What the decision needs of a plan. Immutable.
class MergeRules {
 public:
  explicit MergeRules(const v1::Plan& plan);

  // Whether some other job could share a ciphertext with this one.
  bool CanMerge(const v1::JobHeader& header) const;
  size_t GetMergedPlanCount() const { return merged_plans_.size(); }
  // What a merged task leases, whichever positions its members have.
  std::span<const v1::KeySlice> GetKeys(uint32_t merged_plan_index) const {
    return merged_plans_[merged_plan_index].keys;
  }

 private:
  friend class MergeGroup;

  struct Position {
    uint32_t offset = 0;
    double cost_us = 0;
  };
  struct MergedPlan {
    uint32_t capacity = 0;
    uint32_t max_member_count = 0;
    std::vector<Position> positions;
    bool fills_vacant_positions = false;
    double shared_cost_us = 0;
    double split_cost_us = 0;
    MergedTaskMemory memory;
    std::vector<v1::KeySlice> keys;
  };

  // Has only the fields that GetRecordRange reads.
  v1::Plan range_plan_;
  double lone_cost_us_ = 0;
  double parse_cost_us_ = 0;
  std::vector<MergedPlan> merged_plans_;
};

struct MergeLimits {
  uint64_t max_workspace_bytes = std::numeric_limits<uint64_t>::max();
  size_t max_member_count = std::numeric_limits<size_t>::max();
  // Bit i allows Plan.merged_plans[i].
  uint64_t merged_plan_mask = std::numeric_limits<uint64_t>::max();
};

struct MergeLayout {
  // Into Plan.merged_plans.
  uint32_t merged_plan_index = 0;
  // Into Merging.positions, for each member. The members are the first jobs of the group.
  std::vector<uint32_t> position_indexes;
  // The estimated time of one run on one core, as in Stage.cost_us.
  double cost_us = 0;
  uint64_t workspace_bytes = 0;
};

// Collects jobs that fit together. The caller offers only jobs of one tenant, generation, plan and
// client certificate, in the order in which they should run.
class MergeGroup {
 public:
  // `rules` must outlive it.
  explicit MergeGroup(const MergeRules& rules, MergeLimits limits = {});

  // Adds the job if some merged plan holds it and all earlier ones. Otherwise changes nothing.
  bool TryAdd(const v1::JobHeader& header);
  size_t GetJobCount() const { return job_count_; }
  // Whether TryAdd would refuse every job.
  bool IsFull() const;

  // For the count of first jobs with the least cost per job. Returns nothing if they are cheapest
  // alone. A group of exactly these jobs gives the same layout.
  std::optional<MergeLayout> SelectLayout() const;

 private:
  // The first jobs in one merged plan. It takes no more once it has refused one of the group.
  struct Packing {
    std::vector<uint32_t> position_indexes;
    std::vector<RecordRange> ranges;
    uint64_t used_width = 0;
  };

  bool HasRoom(size_t merged_plan_index) const;
  std::optional<uint32_t> FindPosition(size_t merged_plan_index, RecordRange range) const;

  const MergeRules& rules_;
  MergeLimits limits_;
  // By merged plan.
  std::vector<Packing> packings_;
  size_t job_count_ = 0;
};

}  // namespace keylease::plan
