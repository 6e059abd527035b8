#include "scheduler/policies/eviction_forecast.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"

namespace keylease::scheduler {
namespace {

// A copy that a task is waiting for counts as if it had this many more uses per second.
constexpr double kAwaitedUseRate = 10;
// The fraction of a further copy's work that would otherwise wait while another core idles, when
// the remaining copies are lightly loaded.
constexpr double kBalancingFraction = 0.5;
constexpr double kMaxUtilization = 0.9;

// Only the largest remainder of an evicted working set will be completed.
bool IsLargestPartialCopy(const Worker& worker, const Copy& copy) {
  const std::vector<Worker*>& others = copy.working_set->partial_holders;
  return std::none_of(others.begin(), others.end(), [&](const Worker* other) {
    return std::pair(other->copies.at(copy.working_set->id).resident_bytes, other->id) >
           std::pair(copy.resident_bytes, worker.id);
  });
}

// Returns the core-seconds per second that the pool loses without the worker's copy.
double GetCopyValue(const Pool& pool, const Worker& worker, const Copy& copy, TimePoint now) {
  const WorkingSet& working_set = *copy.working_set;
  const double fetch_s = pool.GetFetchSeconds(working_set.key_bytes);
  const bool is_usable = copy.IsComplete() || copy.load_count > 0;
  const size_t other_count =
      working_set.holders.size() + working_set.loaders.size() - (is_usable ? 1 : 0);
  if (working_set.is_merged) {
    if (copy.load_count > 0) return kAwaitedUseRate * fetch_s;
    return is_usable ? working_set.demand.GetWorkRate(now) / (other_count + 1) : 0;
  }
  const bool is_awaited =
      copy.load_count > 0 || (other_count == 0 && working_set.plan->open_job_count > 0);
  const double awaited_value = is_awaited ? kAwaitedUseRate * fetch_s : 0;
  const double only_copy_value = working_set.demand.GetTaskRate(now) * fetch_s;
  if (other_count == 0) {
    return is_usable || IsLargestPartialCopy(worker, copy) ? awaited_value + only_copy_value : 0;
  }
  if (!is_usable) return 0;
  const double demand = working_set.demand.GetWorkRate(now);
  const double utilization = std::min(kMaxUtilization, demand / other_count / worker.thread_count);
  return awaited_value + std::min(only_copy_value, kBalancingFraction * demand / (other_count + 1) /
                                                       (1 - utilization));
}

}  // namespace

EvictionForecast::EvictionForecast(const Pool& pool, const Worker& worker, TimePoint now)
    : worker_(&worker) {
  for (const auto& [id, copy] : worker.copies) {
    const WorkingSet& working_set = *copy.working_set;
    entries_.push_back(
        {&working_set, GetCopyValue(pool, worker, copy, now) / working_set.key_bytes});
    if (!working_set.is_merged && (copy.IsComplete() || copy.load_count > 0)) {
      utilization_ += working_set.demand.GetWorkRate(now) / worker.thread_count /
                      (working_set.holders.size() + working_set.loaders.size());
    }
  }
  std::stable_sort(entries_.begin(), entries_.end(), [](const Entry& left, const Entry& right) {
    return left.byte_value > right.byte_value;
  });
  absl::flat_hash_map<const Key*, uint64_t> counted_bytes;
  uint64_t end_bytes = 0;
  for (Entry& entry : entries_) {
    const bool is_loading = worker.copies.at(entry.working_set->id).load_count > 0;
    for (const KeyNeed& need : entry.working_set->needs) {
      const uint32_t limb_count =
          is_loading ? need.slice.limb_count
                     : std::min(need.slice.limb_count, worker.GetResidentLimbCount(need.key));
      const uint64_t bytes = need.slice.key->GetResidentBytes(limb_count);
      uint64_t& counted = counted_bytes[need.key];
      end_bytes += std::max(bytes, counted) - counted;
      counted = std::max(bytes, counted);
    }
    entry.end_bytes = end_bytes;
  }
}

double EvictionForecast::GetLossRate(uint64_t added_bytes) const {
  const uint64_t budget_bytes = worker_->budgets.key_bytes;
  const uint64_t kept_bytes = budget_bytes - std::min(added_bytes, budget_bytes);
  double loss_rate = 0;
  for (size_t index = entries_.size(); index-- > 0;) {
    if (entries_[index].end_bytes <= kept_bytes) break;
    const uint64_t start_bytes =
        std::max(index == 0 ? 0 : entries_[index - 1].end_bytes, kept_bytes);
    const uint64_t end_bytes = std::min(entries_[index].end_bytes, budget_bytes);
    if (end_bytes > start_bytes)
      loss_rate += entries_[index].byte_value * (end_bytes - start_bytes);
  }
  return loss_rate;
}

std::vector<std::string> EvictionForecast::ListVictims(uint64_t added_bytes,
                                                       const WorkingSet& working_set) const {
  std::vector<std::string> digests;
  int64_t excess_bytes = added_bytes - worker_->budgets.key_bytes;
  for (const auto& key : worker_->keys) excess_bytes += key.second.bytes;
  if (!entries_.empty()) {
    excess_bytes = std::max<int64_t>(
        excess_bytes, entries_.back().end_bytes + added_bytes - worker_->budgets.key_bytes);
  }
  if (excess_bytes <= 0) return digests;
  // A key belongs to the most valuable copy that uses it.
  absl::flat_hash_set<const Key*> assigned_keys;
  for (const KeyNeed& need : working_set.needs) assigned_keys.insert(need.key);
  std::vector<Key*> keys_by_value;
  for (const Entry& entry : entries_) {
    for (const KeyNeed& need : entry.working_set->needs) {
      if (worker_->keys.contains(need.key) && assigned_keys.insert(need.key).second) {
        keys_by_value.push_back(need.key);
      }
    }
  }
  // Keys that no known plan uses go first.
  for (const auto& [key, resident] : worker_->keys) {
    if (assigned_keys.contains(key)) continue;
    digests.push_back(key->digest);
    excess_bytes -= resident.bytes;
  }
  std::sort(digests.begin(), digests.end());
  for (; excess_bytes > 0 && !keys_by_value.empty(); keys_by_value.pop_back()) {
    digests.push_back(keys_by_value.back()->digest);
    excess_bytes -= worker_->keys.at(keys_by_value.back()).bytes;
  }
  return digests;
}

}  // namespace keylease::scheduler
