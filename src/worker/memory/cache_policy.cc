#include "worker/memory/cache_policy.h"

#include <algorithm>
#include <cmath>

namespace keylease::worker {
namespace {

// Where keys are scarce, a tenant leaves a worker within seconds.
constexpr double kSavingDecaySeconds = 10;
// Two runs take 2.3 unprotected ones, and a checked run 1.1.
constexpr double kSavedRunCount = 1.2;
// On the machine of the plans' estimates.
constexpr double kEncodingSecondsPerByte = 3e-9;
// Of the worker, the source and the network together.
constexpr double kFetchSecondsPerByte = 2e-9;
// An expansion saves about a tenth of a run that reads 1.5 GB of keys per second.
constexpr double kExpansionSecondsPerByte = 7e-11;
constexpr std::chrono::seconds kIdleTimeout{60};
// Entries of similar value would otherwise displace each other, at the cost of a build each time.
constexpr double kDisplacementFactor = 2;
// A smaller saving is forgotten.
constexpr double kMinSavingSeconds = 1e-5;
constexpr std::chrono::seconds kCleanupInterval{10};
// Bounds the memory of the savings, at a few megabytes.
constexpr size_t kMaxEntryCount = 32'768;

double ConvertToPriority(double value, CachePolicy::TimePoint time) {
  return std::log(value) + scheduler::ToSeconds(time.time_since_epoch()) / kSavingDecaySeconds;
}

}  // namespace

void CachePolicy::RecordCheckUse(const std::string& id, double run_s, TimePoint now) {
  RecordSaving(id, kSavedRunCount * run_s, now);
}

void CachePolicy::RecordConstantsUse(const std::string& id, uint64_t byte_count, TimePoint now) {
  RecordSaving(id, kEncodingSecondsPerByte * static_cast<double>(byte_count), now);
}

void CachePolicy::RecordKeyUse(const std::string& key_digest, uint64_t byte_count, TimePoint now) {
  RecordSaving(key_digest, kFetchSecondsPerByte * static_cast<double>(byte_count), now);
}

void CachePolicy::RecordScratchBytes(uint64_t byte_count, TimePoint now) {
  const double excess_bytes = static_cast<double>(byte_count) - peak_scratch_bytes_.GetSum(now);
  if (excess_bytes > 0) peak_scratch_bytes_.Add(excess_bytes, now);
}

double CachePolicy::GetValue(const std::string& id, uint64_t byte_count, TimePoint now) const {
  const auto found = savings_s_.find(id);
  if (found == savings_s_.end()) return 0;
  return found->second.GetSum(now) / static_cast<double>(std::max<uint64_t>(byte_count, 1));
}

double CachePolicy::GetPriority(const std::string& id, uint64_t byte_count, TimePoint now) const {
  return ConvertToPriority(GetValue(id, byte_count, now), now);
}

double CachePolicy::GetExpansionPriority(double key_priority) {
  return key_priority + std::log(kExpansionSecondsPerByte / kFetchSecondsPerByte);
}

double CachePolicy::GetIdlePriority(TimePoint now) {
  return ConvertToPriority(kEncodingSecondsPerByte, now - kIdleTimeout);
}

bool CachePolicy::Admits(const Entry& candidate, std::span<const Entry> cached_entries,
                         uint64_t capacity_bytes, TimePoint now) const {
  const double min_value = GetValue(candidate.id, candidate.byte_count, now) / kDisplacementFactor;
  uint64_t needed_bytes =
      candidate.byte_count + static_cast<uint64_t>(peak_scratch_bytes_.GetSum(now));
  for (const Entry& entry : cached_entries) {
    if (GetValue(entry.id, entry.byte_count, now) > min_value) needed_bytes += entry.byte_count;
  }
  return needed_bytes <= capacity_bytes;
}

void CachePolicy::RecordSaving(const std::string& id, double saved_s, TimePoint now) {
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    absl::erase_if(savings_s_,
                   [now](const auto& item) { return item.second.GetSum(now) < kMinSavingSeconds; });
  }
  if (savings_s_.size() >= kMaxEntryCount && !savings_s_.contains(id)) return;
  savings_s_.try_emplace(id, kSavingDecaySeconds).first->second.Add(saved_s, now);
}

}  // namespace keylease::worker
