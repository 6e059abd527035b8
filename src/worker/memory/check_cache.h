// Decides which tasks get a linear check, and keeps the checks in the workspace.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "plan/check/check_builder.h"
#include "worker/memory/check_use_counter.h"
#include "worker/memory/workspace.h"

namespace keylease::worker {

// One task's right to build a check. It is a Lease.
struct CheckBuild {
  std::string check_id;
  uint64_t max_tape_bytes = 0;
  Lease tape_lease;
  Lease build_lease;
};

// See journal/decisions/workspace-policy.md.
class CheckCache {
 public:
  static constexpr uint32_t kMinUseCount = CheckUseCounter::kMinUseCount;
  // After this long without a use, earlier uses no longer count.
  static constexpr std::chrono::minutes kUseTimeout{10};

  CheckCache(const Environment& environment, Workspace& workspace)
      : environment_(environment), workspace_(workspace) {}

  // As Workspace::TryLeaseCheck, and null if there is no such check. Call it for every task, whose
  // unprotected run takes an estimated `run_s`.
  SharedCheck TryLease(const std::string& check_id, double run_s, uint64_t scratch_bytes,
                       const WorkspaceDemand& later_demand);
  // Counts a task that has got no check. Returns null unless it should build one.
  std::shared_ptr<CheckBuild> RecordUncheckedUse(const std::string& check_id,
                                                 const v1::GenerationIdentity& identity);

  // After the recording: whether the check is worth its memory, and that could be reserved together
  // with `scratch_bytes`.
  bool TryReserveBuild(CheckBuild& build, const plan::BuildMemory& memory, uint64_t scratch_bytes);
  // After the recording: the task can have no check.
  void RecordUncheckable(const CheckBuild& build);
  // Moves `check` from the build's memory into the cache.
  void AddCheck(CheckBuild& build, SharedCheck check);

  // For a check that may be corrupt. The next task builds it again.
  void Discard(const std::string& check_id);
  // A check derives from a tenant's keys and weights, so it ends with their generation.
  void DropIf(const std::function<bool(const v1::GenerationIdentity&)>& predicate);

 private:
  struct Entry {
    v1::GenerationIdentity identity;
    // Of the check in the workspace, which may have evicted it. Empty if there is none.
    std::string workspace_id;
    CheckUseCounter uses;
    TimePoint last_use_time;
    // Zero until a recording has shown it.
    uint64_t check_bytes = 0;
    bool is_building = false;
  };

  // Null if the entry was dropped.
  Entry* FindEntry(const std::string& check_id);
  void DropCheck(Entry& entry);

  const Environment& environment_;
  Workspace& workspace_;
  std::map<std::string, Entry> entries_;
  TimePoint next_cleanup_time_;
  uint64_t added_check_count_ = 0;
  LeaseIssuer issuer_;
};

}  // namespace keylease::worker
