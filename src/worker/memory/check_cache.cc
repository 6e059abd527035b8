#include "worker/memory/check_cache.h"

#include "base/metrics.h"

namespace keylease::worker {
namespace {

// One check takes at most the workspace that a task can get over this.
constexpr uint64_t kWorkspaceDivisor = 3;
// A tape takes at most that workspace over this, and at most the bytes.
constexpr uint64_t kTapeDivisor = 24;
constexpr uint64_t kMaxTapeBytes = uint64_t{32} << 20;
// Bounds the memory of the use counts, at a few megabytes.
constexpr size_t kMaxEntryCount = 16'384;
constexpr std::chrono::seconds kCleanupInterval{10};

void CountBuild(const char* outcome) {
  GetCounter("worker_check_builds_total", "Attempts to build a linear check",
             {{"outcome", outcome}})
      .Increment();
}

}  // namespace

SharedCheck CheckCache::TryLease(const std::string& check_id, double run_s, uint64_t scratch_bytes,
                                 const WorkspaceDemand& later_demand) {
  workspace_.RecordCheckUse(check_id, run_s);
  Entry* const entry = FindEntry(check_id);
  if (entry == nullptr || entry->workspace_id.empty()) return nullptr;
  if (!workspace_.HasCheck(entry->workspace_id)) {
    static auto& eviction_count =
        GetCounter("worker_check_evictions_total", "Linear checks that a task found evicted");
    eviction_count.Increment();
    entry->workspace_id.clear();
    entry->uses.RecordEviction();
    return nullptr;
  }
  entry->uses.RecordUses(1);
  entry->last_use_time = environment_.runtime.GetTime();
  return workspace_.TryLeaseCheck(entry->workspace_id, scratch_bytes, later_demand);
}

std::shared_ptr<CheckBuild> CheckCache::RecordUncheckedUse(const std::string& check_id,
                                                           const v1::GenerationIdentity& identity) {
  const TimePoint now = environment_.runtime.GetTime();
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    std::erase_if(entries_, [&](const auto& item) {
      const Entry& entry = item.second;
      return now - entry.last_use_time > kUseTimeout && !entry.is_building &&
             !workspace_.HasCheck(entry.workspace_id);
    });
  }
  if (entries_.size() >= kMaxEntryCount && !entries_.contains(check_id)) return nullptr;
  Entry& entry = entries_.try_emplace(check_id, Entry{identity}).first->second;
  entry.last_use_time = now;
  if (!entry.workspace_id.empty() || entry.is_building) return nullptr;
  entry.uses.RecordUses(1);
  if (!entry.uses.IsBuildDue()) return nullptr;
  if (entry.check_bytes > 0 && !workspace_.AdmitsCheck(check_id, entry.check_bytes)) return nullptr;

  auto build = std::make_unique<CheckBuild>(CheckBuild{
      check_id,
      std::min(environment_.options.max_task_workspace_bytes / kTapeDivisor, kMaxTapeBytes)});
  build->tape_lease = workspace_.TryReserveScratch(build->max_tape_bytes);
  if (!build->tape_lease) return nullptr;
  entry.is_building = true;
  return issuer_.IssueLease(std::move(build), [this](const CheckBuild& ended) {
    if (Entry* const built = FindEntry(ended.check_id)) built->is_building = false;
  });
}

bool CheckCache::TryReserveBuild(CheckBuild& build, const plan::BuildMemory& memory,
                                 uint64_t scratch_bytes) {
  if (memory.check_bytes > environment_.options.max_task_workspace_bytes / kWorkspaceDivisor) {
    RecordUncheckable(build);
    return false;
  }
  Entry* const entry = FindEntry(build.check_id);
  if (entry == nullptr) return false;
  entry->check_bytes = memory.check_bytes;
  if (!workspace_.AdmitsCheck(build.check_id, memory.check_bytes)) {
    CountBuild("not_admitted");
    return false;
  }
  const uint64_t limb_bytes = memory.peak_bytes + scratch_bytes;
  build.build_lease = workspace_.TryReserveScratch(limb_bytes, limb_bytes);
  if (!build.build_lease) CountBuild("no_memory");
  return build.build_lease != nullptr;
}

void CheckCache::RecordUncheckable(const CheckBuild& build) {
  CountBuild("too_large");
  if (Entry* const entry = FindEntry(build.check_id)) entry->uses.DisableBuilds();
}

void CheckCache::AddCheck(CheckBuild& build, SharedCheck check) {
  build.build_lease = nullptr;
  Entry* const entry = FindEntry(build.check_id);
  if (entry == nullptr) return;
  CountBuild("built");
  DropCheck(*entry);
  // A discarded check may still be leased.
  entry->workspace_id = "check-" + std::to_string(++added_check_count_);
  entry->uses.RecordBuild();
  workspace_.AddCheck(entry->workspace_id, build.check_id, std::move(check));
}

void CheckCache::Discard(const std::string& check_id) {
  Entry* const entry = FindEntry(check_id);
  if (entry == nullptr || entry->workspace_id.empty()) return;
  DropCheck(*entry);
  entry->uses.RequestBuild();
}

void CheckCache::DropIf(const std::function<bool(const v1::GenerationIdentity&)>& predicate) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto item = next++;
    if (!predicate(item->second.identity)) continue;
    DropCheck(item->second);
    entries_.erase(item);
  }
}

CheckCache::Entry* CheckCache::FindEntry(const std::string& check_id) {
  const auto found = entries_.find(check_id);
  return found != entries_.end() ? &found->second : nullptr;
}

void CheckCache::DropCheck(Entry& entry) {
  if (!entry.workspace_id.empty()) workspace_.DropEntries({std::exchange(entry.workspace_id, {})});
}

}  // namespace keylease::worker
