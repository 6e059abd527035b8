#include "worker/memory/lease_cache.h"

#include <algorithm>
#include <tuple>

#include "absl/numeric/int128.h"

namespace keylease::worker {
namespace {

// A search for idle segments visits every entry, so one that fails is not repeated at once.
constexpr std::chrono::seconds kIdleScanInterval{1};

}  // namespace

LeaseCache::LeaseCache(uint64_t budget_bytes, ValueFunction get_value)
    : budget_bytes_(budget_bytes), get_value_(std::move(get_value)) {}

bool LeaseCache::CanReserve(std::span<const Request> requests, uint64_t scratch_bytes) const {
  return GetMissingBytes(requests, scratch_bytes) == 0;
}

uint64_t LeaseCache::GetMissingBytes(std::span<const Request> requests,
                                     uint64_t scratch_bytes) const {
  absl::uint128 needed_bytes = scratch_bytes;
  for (const Request& request : requests) {
    if (request.prefix_bytes.empty()) continue;
    const auto found = entries_.find(request.id);
    const uint64_t pinned_bytes =
        found == entries_.end() ? 0 : GetPrefixBytes(found->second, found->second.leased_depth);
    needed_bytes += std::max(request.prefix_bytes.back(), pinned_bytes) - pinned_bytes;
  }
  if (needed_bytes <= GetUnleasedBytes()) return 0;
  return static_cast<uint64_t>(
      std::min<absl::uint128>(needed_bytes - GetUnleasedBytes(), UINT64_MAX));
}

std::vector<LeaseCache::Eviction> LeaseCache::SetBudget(uint64_t budget_bytes, TimePoint now) {
  budget_bytes_ = budget_bytes;
  return EvictExcess(now);
}

std::vector<LeaseCache::Eviction> LeaseCache::EvictWhile(EvictionPredicate should_evict,
                                                         TimePoint now) {
  std::vector<Eviction> evictions;
  if (EvictExpansions(should_evict, evictions)) EvictSegments(should_evict, now, evictions);
  return evictions;
}

std::vector<LeaseCache::Eviction> LeaseCache::EvictExcess(TimePoint now) {
  if (charged_bytes_ <= budget_bytes_) return {};
  return EvictWhile([this](const Candidate&) { return charged_bytes_ > budget_bytes_; }, now);
}

std::optional<LeaseCache::Reservation> LeaseCache::Reserve(std::span<const Request> requests,
                                                           uint64_t scratch_bytes, Purpose purpose,
                                                           TimePoint now) {
  if (!CanReserve(requests, scratch_bytes)) {
    RecordPressure(now);
    return std::nullopt;
  }
  Lease lease{.scratch_bytes = scratch_bytes};
  lease.entry_depths.reserve(requests.size());
  charged_bytes_ += scratch_bytes;
  leased_bytes_ += scratch_bytes;
  for (const Request& request : requests) {
    if (request.prefix_bytes.empty()) continue;
    Entry& entry = PinEntry(request);
    if (purpose == Purpose::kUse) RecordUse(entry, request.prefix_bytes.size(), now);
    lease.entry_depths.emplace_back(&entry, request.prefix_bytes.size());
  }
  Reservation reservation{next_lease_id_++, EvictExcess(now)};
  leases_.emplace(reservation.lease_id, std::move(lease));
  peak_bytes_ = std::max(peak_bytes_, charged_bytes_);
  return reservation;
}

std::optional<std::vector<LeaseCache::Eviction>> LeaseCache::ExpandLease(LeaseId lease_id,
                                                                         TimePoint now,
                                                                         uint64_t reserved_bytes) {
  if (now < pressure_end_time_) return std::nullopt;
  Lease& lease = leases_.at(lease_id);
  uint64_t needed_bytes = charged_bytes_;
  for (const auto& [entry, depth] : lease.entry_depths) {
    if (!entry->is_expandable || depth <= entry->expansion_depth) continue;
    if (entry->use_count < kMinExpansionUseCount) return std::nullopt;
    needed_bytes += GetPrefixBytes(*entry, depth) - GetPrefixBytes(*entry, entry->expansion_depth);
  }
  if (needed_bytes > charged_bytes_) needed_bytes += reserved_bytes;
  std::optional<std::vector<Eviction>> evictions =
      needed_bytes <= budget_bytes_ ? std::vector<Eviction>()
                                    : EvictIdleSegments(needed_bytes - budget_bytes_, now);
  if (!evictions) return std::nullopt;
  for (const auto& [entry, depth] : lease.entry_depths) {
    if (entry->is_expandable) PinExpansion(*entry, depth);
  }
  lease.is_expanded = true;
  peak_bytes_ = std::max(peak_bytes_, charged_bytes_);
  return evictions;
}

void LeaseCache::Release(LeaseId lease_id) {
  const auto found = leases_.find(lease_id);
  if (found == leases_.end()) return;
  for (const auto& [entry, depth] : found->second.entry_depths) {
    if (found->second.is_expanded && entry->is_expandable) UnpinExpansion(*entry, depth);
    for (uint32_t index = 0; index < depth; ++index) --entry->segments[index].lease_count;
    leased_bytes_ -= GetPrefixBytes(*entry, entry->leased_depth);
    while (entry->leased_depth > 0 && entry->segments[entry->leased_depth - 1].lease_count == 0) {
      --entry->leased_depth;
    }
    leased_bytes_ += GetPrefixBytes(*entry, entry->leased_depth);
  }
  charged_bytes_ -= found->second.scratch_bytes;
  leased_bytes_ -= found->second.scratch_bytes;
  leases_.erase(found);
}

uint32_t LeaseCache::Trim(const std::string& id, uint32_t depth) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return 0;
  Entry& entry = found->second;
  const auto remaining_depth =
      std::clamp<uint32_t>(depth, entry.leased_depth, entry.segments.size());
  TrimExpansion(entry, remaining_depth);
  charged_bytes_ -=
      GetPrefixBytes(entry, entry.segments.size()) - GetPrefixBytes(entry, remaining_depth);
  entry.segments.resize(remaining_depth);
  if (remaining_depth == 0) entries_.erase(found);
  return remaining_depth;
}

void LeaseCache::Demote(const std::string& id) {
  const auto found = entries_.find(id);
  if (found != entries_.end()) found->second.is_demoted = true;
}

uint32_t LeaseCache::GetDepth(const std::string& id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? 0 : found->second.segments.size();
}

uint64_t LeaseCache::GetPrefixBytes(const Entry& entry, size_t depth) {
  return depth == 0 ? 0 : entry.segments[depth - 1].prefix_bytes;
}

bool LeaseCache::IsIdle(const Segment& segment, TimePoint now) {
  return segment.last_use_time <= now - kIdleTimeout;
}

LeaseCache::Entry& LeaseCache::PinEntry(const Request& request) {
  Entry& entry = entries_[request.id];
  if (entry.segments.empty()) entry.is_expandable = request.is_expandable;
  const size_t depth = request.prefix_bytes.size();
  charged_bytes_ -= GetPrefixBytes(entry, entry.segments.size());
  leased_bytes_ -= GetPrefixBytes(entry, entry.leased_depth);
  for (size_t index = entry.segments.size(); index < depth; ++index) {
    entry.segments.push_back({.prefix_bytes = request.prefix_bytes[index]});
  }
  for (size_t index = 0; index < depth; ++index) ++entry.segments[index].lease_count;
  entry.leased_depth = std::max<uint32_t>(entry.leased_depth, depth);
  charged_bytes_ += GetPrefixBytes(entry, entry.segments.size());
  leased_bytes_ += GetPrefixBytes(entry, entry.leased_depth);
  return entry;
}

void LeaseCache::PinExpansion(Entry& entry, uint32_t depth) {
  charged_bytes_ -= GetPrefixBytes(entry, entry.expansion_depth);
  leased_bytes_ -= GetPrefixBytes(entry, entry.leased_expansion_depth);
  for (Segment& segment : std::span(entry.segments).first(depth)) ++segment.expansion_lease_count;
  entry.expansion_depth = std::max(entry.expansion_depth, depth);
  entry.leased_expansion_depth = std::max(entry.leased_expansion_depth, depth);
  charged_bytes_ += GetPrefixBytes(entry, entry.expansion_depth);
  leased_bytes_ += GetPrefixBytes(entry, entry.leased_expansion_depth);
}

void LeaseCache::UnpinExpansion(Entry& entry, uint32_t depth) {
  for (Segment& segment : std::span(entry.segments).first(depth)) --segment.expansion_lease_count;
  uint32_t& leased_depth = entry.leased_expansion_depth;
  leased_bytes_ -= GetPrefixBytes(entry, leased_depth);
  while (leased_depth > 0 && entry.segments[leased_depth - 1].expansion_lease_count == 0) {
    --leased_depth;
  }
  leased_bytes_ += GetPrefixBytes(entry, leased_depth);
}

void LeaseCache::TrimExpansion(Entry& entry, uint32_t depth) {
  if (depth >= entry.expansion_depth) return;
  charged_bytes_ -= GetPrefixBytes(entry, entry.expansion_depth) - GetPrefixBytes(entry, depth);
  entry.expansion_depth = depth;
  entry.use_count = 0;
}

void LeaseCache::RecordUse(Entry& entry, size_t depth, TimePoint now) {
  ++entry.use_count;
  entry.last_use = ++use_count_;
  entry.is_demoted = false;
  for (Segment& segment : std::span(entry.segments).first(depth)) segment.last_use_time = now;
}

LeaseCache::Eviction LeaseCache::Evict(std::string id, uint32_t depth) {
  const uint32_t expansion_depth = entries_.at(id).expansion_depth;
  const uint32_t remaining_depth = Trim(id, depth);
  return {std::move(id), remaining_depth, std::min(expansion_depth, remaining_depth)};
}

// Least recently used first.
bool LeaseCache::EvictExpansions(EvictionPredicate should_evict, std::vector<Eviction>& evictions) {
  std::vector<std::pair<uint64_t, const std::string*>> candidates;
  for (const auto& [id, entry] : entries_) {
    if (entry.expansion_depth > entry.leased_expansion_depth) {
      candidates.emplace_back(entry.last_use, &id);
    }
  }
  std::sort(candidates.begin(), candidates.end());
  for (const auto& [last_use, id] : candidates) {
    if (!should_evict({.id = *id, .is_expansion = true})) return false;
    Entry& entry = entries_.at(*id);
    TrimExpansion(entry, entry.leased_expansion_depth);
    evictions.push_back(Evict(*id, entry.segments.size()));
  }
  return true;
}

// Frees at least `byte_count`, least recently used first, or evicts nothing and returns nullopt.
std::optional<std::vector<LeaseCache::Eviction>> LeaseCache::EvictIdleSegments(uint64_t byte_count,
                                                                               TimePoint now) {
  if (now < next_idle_scan_time_) return std::nullopt;
  std::vector<std::tuple<uint64_t, const std::string*, uint32_t>> candidates;
  uint64_t idle_bytes = 0;
  for (const auto& [id, entry] : entries_) {
    uint32_t depth = entry.segments.size();
    while (depth > entry.leased_depth && IsIdle(entry.segments[depth - 1], now)) --depth;
    if (depth == entry.segments.size()) continue;
    candidates.emplace_back(entry.last_use, &id, depth);
    for (const size_t end : {entry.segments.size(), size_t{entry.expansion_depth}}) {
      if (end > depth) idle_bytes += GetPrefixBytes(entry, end) - GetPrefixBytes(entry, depth);
    }
  }
  if (idle_bytes < byte_count) {
    next_idle_scan_time_ = now + kIdleScanInterval;
    return std::nullopt;
  }
  std::sort(candidates.begin(), candidates.end());
  std::vector<Eviction> evictions;
  const uint64_t target_bytes = charged_bytes_ - byte_count;
  for (const auto& [last_use, id, depth] : candidates) {
    if (charged_bytes_ > target_bytes) evictions.push_back(Evict(*id, depth));
  }
  return evictions;
}

void LeaseCache::EvictSegments(EvictionPredicate should_evict, TimePoint now,
                               std::vector<Eviction>& evictions) {
  // `last_use` is unique, so the order does not depend on the hash table's.
  std::vector<std::tuple<bool, double, uint64_t, const std::string*>> candidates;
  for (const auto& [id, entry] : entries_) {
    if (entry.segments.size() > entry.leased_depth) {
      candidates.emplace_back(!entry.is_demoted, get_value_ ? get_value_(id) : 0, entry.last_use,
                              &id);
    }
  }
  std::sort(candidates.begin(), candidates.end());
  for (const auto& [is_retained, value, last_use, id] : candidates) {
    if (!should_evict({.id = *id, .is_demoted = !is_retained})) return;
    const Entry& entry = entries_.at(*id);
    if (!IsIdle(entry.segments[entry.leased_depth], now)) RecordPressure(now);
    evictions.push_back(Evict(*id, entry.leased_depth));
  }
}

}  // namespace keylease::worker
