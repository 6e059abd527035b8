#include "worker/keys/key_cache.h"

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <cmath>

#include "plan/task_memory.h"
#include "runtime/combinators.h"
#include "worker/memory/loaded_plan.h"

namespace keylease::worker {
namespace {

constexpr size_t kMaxTransferCount = 4;
constexpr uint64_t kMaxRangeBytes = uint64_t{4} << 20;
// A load overtakes one that is this many times as large.
constexpr uint64_t kOvertakenLoadSizeFactor = 4;
constexpr std::chrono::seconds kScrubCheckInterval{1};
constexpr std::chrono::seconds kEvictionTimeout{10};

std::vector<LeaseCache::Request> MakeRequests(const std::vector<KeyRequirement>& keys) {
  std::vector<LeaseCache::Request> requests;
  requests.reserve(keys.size());
  for (const KeyRequirement& requirement : keys) {
    requests.push_back({requirement.GetDigest(),
                        std::span(requirement.key->prefix_bytes).first(requirement.limb_count),
                        requirement.key->storage == ckks::KeyStorage::kAuto});
  }
  return requests;
}

v1::Peer FindPeer(const KeySources& sources, const std::string& key_digest) {
  for (const v1::KeySource& source : sources) {
    if (std::ranges::count(source.key_digests(), key_digest) > 0) return source.peer();
  }
  return {};
}

// The wire size of the segments after `from_limb_count`, up to those of `target`.
uint64_t GetRangeBytes(const KeyRequirement& target, uint32_t from_limb_count) {
  const std::vector<uint64_t>& offsets = target.key->piece_offsets;
  return offsets[target.limb_count + 1] - offsets[from_limb_count + 1];
}

void NotifyHolder(KeyLease& lease, const absl::Status& status) {
  lease.status.Update(status);
  if (lease.changed) std::exchange(lease.changed, std::nullopt)->SetValue();
}

}  // namespace

KeyCache::KeyCache(const Environment& environment, LeaseQueue& queue, VictimCache& victims,
                   CachePolicy& policy)
    : environment_(environment),
      queue_(queue),
      victims_(victims),
      policy_(policy),
      lease_cache_(environment.options.key_budget_bytes) {
  victims_.SetKeyEvictor([this] { EvictKeysForVictims(); });
  tasks_.Spawn(ScrubKeys());
  tasks_.Spawn(CopyKeysToDisk());
}

bool KeyCache::CanLease(const std::vector<KeyRequirement>& keys, uint64_t lent_bytes) {
  if (lease_cache_.CanReserve(MakeRequests(keys), lent_bytes)) return true;
  lease_cache_.RecordPressure(environment_.runtime.GetTime());
  return false;
}

std::shared_ptr<KeyLease> KeyCache::TryLease(const std::vector<KeyRequirement>& keys,
                                             const LoadOptions& options) {
  std::shared_ptr<KeyLease> lease = Reserve(keys, LeaseCache::Purpose::kUse);
  if (lease == nullptr) return nullptr;
  const TimePoint now = environment_.runtime.GetTime();
  for (const KeyRequirement& requirement : keys) {
    const std::string& digest = requirement.GetDigest();
    policy_.RecordKeyUse(digest, requirement.GetResidentBytes(), now);
    Entry& entry = entries_.at(digest);
    entry.is_ring_dropped = false;
    if (entry.limb_count >= requirement.limb_count) continue;
    lease->missing_bytes += GetRangeBytes(requirement, entry.limb_count);
    const auto position = std::ranges::find_if(
        entry.waiters, [&](const Waiter& waiter) { return waiter.priority.first > options.rank; });
    entry.waiters.insert(position, {lease.get(),
                                    requirement,
                                    {options.rank, ++request_count_},
                                    FindPeer(options.sources, digest),
                                    options.context,
                                    options.fetches});
    requested_digests_.insert(digest);
  }
  StartTransfers();
  return lease;
}

bool KeyCache::TryExpandLease(const KeyLease& lease) {
  const auto evictions =
      lease_cache_.ExpandLease(lease.id, environment_.runtime.GetTime(), GetVictimBytes());
  if (evictions) ApplyEvictions(*evictions);
  return evictions.has_value();
}

Lease KeyCache::TryLendMemory(uint64_t byte_count, const std::vector<KeyRequirement>& keys) {
  if (!lease_cache_.CanReserve(MakeRequests(keys), byte_count)) return nullptr;
  const LeaseCache::Reservation reservation =
      lease_cache_
          .Reserve({}, byte_count, LeaseCache::Purpose::kPin, environment_.runtime.GetTime())
          .value();
  ApplyEvictions(reservation.evictions);
  SetLentBytes(lent_bytes_ + byte_count);
  return issuer_.IssueLease(std::make_unique<LeaseCache::LeaseId>(reservation.lease_id),
                            [this, byte_count](LeaseCache::LeaseId id) {
                              lease_cache_.Release(id);
                              SetLentBytes(lent_bytes_ - byte_count);
                              queue_.ScheduleRetry();
                            });
}

void KeyCache::SetExtensionBytes(uint64_t byte_count) {
  lease_cache_.Release(extension_lease_id_);
  const LeaseCache::Reservation reservation =
      lease_cache_
          .Reserve({}, byte_count, LeaseCache::Purpose::kPin, environment_.runtime.GetTime())
          .value();
  extension_lease_id_ = reservation.lease_id;
  extension_bytes_ = byte_count;
  ApplyEvictions(reservation.evictions);
}

void KeyCache::ListCacheEntries(std::vector<CachePolicy::Entry>& entries) const {
  for (const auto& [digest, entry] : entries_) {
    entries.push_back({digest, entry.key->GetResidentBytes(lease_cache_.GetDepth(digest))});
  }
}

uint64_t KeyCache::GetVictimBytes() const {
  return victims_.GetKeyBudgetShare(CachePolicy::GetIdlePriority(environment_.runtime.GetTime()));
}

void KeyCache::EvictKeysForVictims() {
  const TimePoint now = environment_.runtime.GetTime();
  const auto should_evict = [&](const LeaseCache::Candidate& key) {
    ResizeVictimCache();
    if (key.is_demoted) return !victims_.TryFit(-INFINITY);
    const double priority = policy_.GetPriority(
        key.id, entries_.at(key.id).key->GetResidentBytes(lease_cache_.GetDepth(key.id)), now);
    return !victims_.TryFit(key.is_expansion ? CachePolicy::GetExpansionPriority(priority)
                                             : priority);
  };
  ApplyEvictions(lease_cache_.EvictWhile(should_evict, now));
}

// Keys use the limb pool and payloads use malloc. Each allocator retains freed pages, which it must
// return to the operating system when their share of the budget passes to the other.
void KeyCache::SetLentBytes(uint64_t byte_count) {
  lent_bytes_ = byte_count;
  ResizeVictimCache();
  malloc_trim(0);
}

std::optional<ResidentKeys> KeyCache::FindResidentKeys(
    const std::vector<KeyRequirement>& keys) const {
  ResidentKeys resident_keys;
  resident_keys.reserve(keys.size());
  for (const KeyRequirement& requirement : keys) {
    const auto found = entries_.find(requirement.GetDigest());
    if (found == entries_.end() || found->second.limb_count < requirement.limb_count) {
      return std::nullopt;
    }
    resident_keys.push_back(found->second.resident);
  }
  return resident_keys;
}

Task<absl::Status> KeyCache::WaitForKeys(KeyLease& lease, const std::vector<KeyRequirement>& keys) {
  while (lease.status.ok() && !FindResidentKeys(keys)) {
    Future<> changed(environment_.runtime);
    lease.changed = changed.GetPromise();
    co_await changed;
  }
  co_return lease.status;
}

std::optional<KeyCache::PinnedKey> KeyCache::PinResidentKey(const std::string& key_digest,
                                                            uint32_t limb_count) {
  const auto found = entries_.find(key_digest);
  if (found == entries_.end()) return std::nullopt;
  const Entry& entry = found->second;
  const uint32_t depth = std::min(limb_count, entry.limb_count);
  if (depth == 0) return std::nullopt;
  // Resident segments are charged already, so this cannot fail.
  return PinnedKey{Reserve({{entry.key, depth}}, LeaseCache::Purpose::kPin), entry.resident, depth};
}

std::shared_ptr<KeyLease> KeyCache::Reserve(const std::vector<KeyRequirement>& keys,
                                            LeaseCache::Purpose purpose) {
  const TimePoint now = environment_.runtime.GetTime();
  const auto reservation = lease_cache_.Reserve(MakeRequests(keys), 0, purpose, now);
  if (!reservation) return nullptr;
  ApplyEvictions(reservation->evictions);
  for (const KeyRequirement& requirement : keys) {
    const auto [entry, is_new] = entries_.try_emplace(requirement.GetDigest());
    if (!is_new) continue;
    entry->second.key = requirement.key;
    entry->second.scrub_due_time = now + kScrubInterval;
  }
  auto lease = std::make_unique<KeyLease>(KeyLease{reservation->lease_id, purpose, keys});
  leases_[lease->id] = lease.get();
  return issuer_.IssueLease(std::move(lease),
                            [this](const KeyLease& released) { Release(released); });
}

void KeyCache::Release(const KeyLease& lease) {
  leases_.erase(lease.id);
  lease_cache_.Release(lease.id);
  for (const KeyRequirement& requirement : lease.keys) {
    const std::string& digest = requirement.GetDigest();
    Entry& entry = entries_.at(digest);
    entry.is_used_since_scrub |= lease.purpose == LeaseCache::Purpose::kUse;
    std::erase_if(entry.waiters, [&](const Waiter& waiter) { return waiter.lease == &lease; });
    // Segments that never arrived stay charged only while another lease awaits them.
    const uint32_t useful_limb_count = IsObsolete(entry) ? 0 : entry.limb_count;
    if (useful_limb_count < requirement.limb_count) {
      ApplyEviction(digest, lease_cache_.Trim(digest, useful_limb_count));
    }
  }
  queue_.ScheduleRetry();
}

void KeyCache::ApplyEvictions(const std::vector<LeaseCache::Eviction>& evictions) {
  for (const LeaseCache::Eviction& eviction : evictions) {
    const Entry& entry = entries_.at(eviction.id);
    if (entry.resident) entry.resident->TrimExpansion(eviction.expansion_depth);
    ApplyEviction(eviction.id, eviction.depth);
  }
  ResizeVictimCache();
}

void KeyCache::ApplyEviction(const std::string& key_digest, uint32_t limb_count) {
  const auto found = entries_.find(key_digest);
  Entry& entry = found->second;
  if (limb_count < entry.limb_count) {
    entry.limb_count = limb_count;
    entry.resident->Trim(limb_count);
    DescribeResidency(entry, *environment_.reports.GetReport().add_keys());
  }
  if (limb_count == 0) entries_.erase(found);
}

std::pair<KeyCache::Entry*, KeyCache::Entry*> KeyCache::FindNextTransfers() {
  const auto get_size_order = [](const Entry& entry) {
    return std::pair(entry.waiters.front().lease->missing_bytes, entry.waiters.front().priority);
  };
  Entry* next = nullptr;
  Entry* smallest = nullptr;
  for (auto digest = requested_digests_.begin(); digest != requested_digests_.end();) {
    const auto found = entries_.find(*digest);
    if (found == entries_.end() || found->second.waiters.empty()) {
      digest = requested_digests_.erase(digest);
      continue;
    }
    ++digest;
    Entry& entry = found->second;
    if (entry.is_busy) continue;
    if (!next || entry.waiters.front().priority < next->waiters.front().priority) next = &entry;
    if (!smallest || get_size_order(entry) < get_size_order(*smallest)) smallest = &entry;
  }
  return {next, smallest};
}

void KeyCache::StartTransfers() {
  const uint64_t budget_bytes = environment_.options.transfer_bytes;
  const uint64_t max_range_bytes =
      std::min(kMaxRangeBytes, budget_bytes / (kMaxTransferCount * plan::kTransferCopyCount));
  while (transfer_count_ < kMaxTransferCount) {
    const auto [first, smallest] = FindNextTransfers();
    if (first == nullptr) return;
    KeyLease& first_lease = *first->waiters.front().lease;
    const bool overtakes =
        first_lease.overtaking_bytes < first_lease.missing_bytes &&
        kOvertakenLoadSizeFactor * smallest->waiters.front().lease->missing_bytes <=
            first_lease.missing_bytes;
    Entry* const entry = overtakes ? smallest : first;
    const Waiter& waiter = entry->waiters.front();
    KeyTransfer transfer{waiter.requirement, waiter.context, waiter.peer, entry->resident};
    while (transfer.target.limb_count > entry->limb_count + 1 &&
           GetRangeBytes(transfer.target, entry->limb_count) > max_range_bytes) {
      --transfer.target.limb_count;
    }
    // A segment cannot be split, so one above the budget is transferred alone.
    const uint64_t range_bytes = GetRangeBytes(transfer.target, entry->limb_count);
    const uint64_t buffer_bytes = plan::kTransferCopyCount * range_bytes;
    if (transfer_count_ > 0 && transfer_buffer_bytes_ + buffer_bytes > budget_bytes) return;
    if (overtakes) first_lease.overtaking_bytes += range_bytes;
    tasks_.Spawn(TransferRange(*entry, std::move(transfer), buffer_bytes));
  }
}

Task<void> KeyCache::TransferRange(Entry& entry, KeyTransfer transfer, uint64_t buffer_bytes) {
  // The waiter's lease covers these segments, so this charges nothing and cannot fail.
  Lease lease = Reserve({transfer.target}, LeaseCache::Purpose::kPin);
  if (!entry.resident) entry.context = transfer.context.get();
  entry.is_busy = true;
  ++transfer_count_;
  transfer_buffer_bytes_ += buffer_bytes;
  const uint64_t last_request = request_count_;
  const absl::Status status = co_await RunKeyTransfer(environment_, transfer);
  entry.is_busy = false;
  --transfer_count_;
  transfer_buffer_bytes_ -= buffer_bytes;
  total_traffic_ += transfer.traffic;
  if (transfer.resident) {
    if (!entry.resident) entry.key = transfer.target.key;
    entry.resident = transfer.resident;
    entry.limb_count = transfer.resident->GetLimbCount();
    DescribeResidency(entry, *environment_.reports.GetReport().add_keys());
    if (environment_.options.disk_cache_bytes > 0) {
      uncopied_digests_.insert(transfer.target.GetDigest());
      key_loaded_.NotifyAll();
    }
  }
  NotifyWaiters(entry, transfer, last_request, status);
  lease = nullptr;
  StartTransfers();
}

void KeyCache::NotifyWaiters(Entry& entry, const KeyTransfer& transfer, uint64_t last_request,
                             const absl::Status& status) {
  if (entry.waiters.empty()) return;
  if (Waiter& first = entry.waiters.front(); first.fetches != nullptr && transfer.resident) {
    first.fetches->traffic += transfer.traffic;
    if (!std::exchange(first.has_traffic, true)) first.fetches->keys.push_back(first.requirement);
  }
  std::erase_if(entry.waiters, [&](const Waiter& waiter) {
    const bool is_complete = waiter.requirement.limb_count <= entry.limb_count;
    // A waiter that came during the transfer, or has another manifest, gets a transfer of its own.
    const bool has_failed = !status.ok() && waiter.priority.second <= last_request &&
                            waiter.requirement.key == transfer.target.key;
    if (!is_complete && !has_failed) return false;
    NotifyHolder(*waiter.lease, is_complete ? absl::OkStatus() : status);
    return true;
  });
}

// Copies one key at a time from memory, so that a slow disk delays no transfer and holds no buffer.
Task<void> KeyCache::CopyKeysToDisk() {
  KeyDiskCache& disk_cache = environment_.key_disk_cache;
  while (true) {
    while (uncopied_digests_.empty()) co_await key_loaded_.Wait();
    const auto digest = uncopied_digests_.extract(uncopied_digests_.begin());
    const std::optional<PinnedKey> pinned = PinResidentKey(digest.value(), UINT32_MAX);
    if (!pinned) continue;
    const KeyRequirement slice{entries_.at(digest.value()).key, pinned->limb_count};
    if (IsRetired(slice.key->identity) || !disk_cache.ShouldWrite(slice)) continue;
    co_await disk_cache.Write(slice, pinned->key, pinned->lease);
  }
}

// Verifies the keys that were leased since their last verification, one at a time.
Task<void> KeyCache::ScrubKeys() {
  while (true) {
    co_await environment_.runtime.Sleep(kScrubCheckInterval);
    const TimePoint now = environment_.runtime.GetTime();
    const auto is_due = [now](const Entry& entry) {
      return entry.is_used_since_scrub && entry.scrub_due_time <= now;
    };
    for (std::string& digest : ListDigests(is_due)) co_await ScrubKey(std::move(digest));
  }
}

Task<void> KeyCache::ScrubKey(std::string key_digest) {
  std::optional<PinnedKey> pinned = PinResidentKey(key_digest, UINT32_MAX);
  if (!pinned) co_return;
  Entry& entry = entries_.at(key_digest);
  if (entry.is_busy) co_return;
  entry.is_busy = true;
  entry.is_used_since_scrub = false;
  entry.scrub_due_time = environment_.runtime.GetTime() + kScrubInterval;
  if (!co_await RunOnPool(environment_.runtime, Pool::kHashing,
                          [pinned] { return pinned->key->IsIntact(); })) {
    const absl::Status status = MakeCorruptionError("key");
    const auto is_corrupt = [&](const KeyRequirement& key) {
      return key.GetDigest() == key_digest;
    };
    for (const auto& [id, lease] : leases_) {
      if (std::ranges::any_of(lease->keys, is_corrupt)) NotifyHolder(*lease, status);
    }
    entry.waiters.clear();
    std::exchange(entry.resident, nullptr)->Trim(0);
    entry.limb_count = 0;
    DescribeResidency(entry, *environment_.reports.GetReport().add_keys());
  }
  entry.is_busy = false;
  StartTransfers();
}

void KeyCache::SuspectKey(const std::string& key_digest) {
  const auto found = entries_.find(key_digest);
  if (found == entries_.end()) return;
  found->second.is_used_since_scrub = true;
  found->second.scrub_due_time = TimePoint::min();
}

Task<absl::Status> KeyCache::EvictCorruptKeys(KeyLease& lease) {
  for (const KeyRequirement& key : lease.keys) SuspectKey(key.GetDigest());
  Runtime& runtime = environment_.runtime;
  co_await WhenAny(runtime, WaitForFailure(lease), runtime.Sleep(kEvictionTimeout));
  co_return lease.status.ok() ? MakeCorruptionError("key") : lease.status;
}

Task<void> KeyCache::WaitForFailure(KeyLease& lease) {
  while (lease.status.ok()) {
    Future<> changed(environment_.runtime);
    lease.changed = changed.GetPromise();
    co_await changed;
  }
}

void KeyCache::DropKeysOfRing(const ckks::Context& context) {
  for (auto& [digest, entry] : entries_) entry.is_ring_dropped |= entry.context == &context;
  DropRetiredKeys();
}

void KeyCache::RaiseMinimumGeneration(const std::string& tenant, uint64_t generation) {
  uint64_t& minimum_generation = minimum_generations_[tenant];
  minimum_generation = std::max(minimum_generation, generation);
}

void KeyCache::DropRetiredKeys() {
  for (const std::string& digest : ListDigests(std::bind_front(&KeyCache::IsObsolete, this))) {
    ApplyEviction(digest, lease_cache_.Trim(digest, 0));
  }
  environment_.key_disk_cache.RemoveRetired(std::bind_front(&KeyCache::IsRetired, this));
}

std::vector<std::string> KeyCache::ListDigests(
    absl::FunctionRef<bool(const Entry&)> predicate) const {
  std::vector<std::string> digests;
  for (const auto& [digest, entry] : entries_) {
    if (predicate(entry)) digests.push_back(digest);
  }
  std::ranges::sort(digests);
  return digests;
}

bool KeyCache::IsRetired(const v1::GenerationIdentity& identity) const {
  const auto found = minimum_generations_.find(identity.tenant());
  return found != minimum_generations_.end() && identity.generation() < found->second;
}

bool KeyCache::IsObsolete(const Entry& entry) const {
  return entry.is_ring_dropped || IsRetired(entry.key->identity);
}

absl::Status KeyCache::CheckGeneration(const v1::GenerationIdentity& identity) const {
  if (!IsRetired(identity)) return absl::OkStatus();
  return MakeError(
      ErrorCode::kStaleGeneration,
      fmt::format("generation {} was replaced by generation {}; encrypt the batch again",
                  identity.generation(), minimum_generations_.at(identity.tenant())));
}

void KeyCache::DescribeResidency(const Entry& entry, v1::KeyResidency& residency) {
  residency.set_key_digest(entry.key->entry.key_digest());
  residency.set_tenant(entry.key->identity.tenant());
  residency.set_ring_degree(entry.key->ring_degree);
  residency.set_limb_count(entry.limb_count);
  residency.set_resident_bytes(entry.key->GetResidentBytes(entry.limb_count));
}

void KeyCache::ListResidentKeys(v1::WorkerHello& hello) const {
  for (const std::string& digest :
       ListDigests([](const Entry& entry) { return entry.limb_count > 0; })) {
    DescribeResidency(entries_.at(digest), *hello.add_keys());
  }
}

void KeyCache::FillUsage(v1::WorkerUsage& usage) const {
  usage.set_resident_key_bytes(lease_cache_.GetChargedBytes());
  usage.set_peak_key_bytes(lease_cache_.GetPeakBytes());
  usage.set_leased_key_bytes(lease_cache_.GetLeasedBytes());
  usage.set_lent_key_bytes(lent_bytes_ + extension_bytes_ + GetVictimBytes());
  usage.set_total_store_key_bytes(total_traffic_.store_bytes);
  usage.set_total_peer_key_bytes(total_traffic_.peer_bytes);
  usage.set_total_disk_key_bytes(total_traffic_.disk_bytes);
}

}  // namespace keylease::worker
