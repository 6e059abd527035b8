#include "worker/key_cache.h"

#include <fmt/format.h>

#include <algorithm>

namespace keylease::worker {
namespace {

constexpr uint64_t kMaxRangeBytes = uint64_t{4} << 20;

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

std::string FindPeerAddress(const KeySources& sources, const std::string& key_digest) {
  for (const v1::KeySource& source : sources) {
    const auto& digests = source.key_digests();
    if (std::find(digests.begin(), digests.end(), key_digest) != digests.end()) {
      return source.address();
    }
  }
  return {};
}

// The wire size of the segments after `from_limb_count`, up to those of `target`.
uint64_t GetRangeBytes(const KeyRequirement& target, uint32_t from_limb_count) {
  const std::vector<uint64_t>& offsets = target.key->piece_offsets;
  return offsets[target.limb_count + 1] - offsets[from_limb_count + 1];
}

}  // namespace

KeyCache::KeyCache(const Environment& environment)
    : environment_(environment),
      lease_cache_(environment.options.key_budget_bytes),
      transfer_budget_(environment.options.transfer_bytes) {}

std::optional<LeaseId> KeyCache::Reserve(const std::vector<KeyRequirement>& keys) {
  return ReserveFor(keys, LeaseCache::Purpose::kUse);
}

bool KeyCache::TryExpandLease(LeaseId lease_id) {
  const auto evictions = lease_cache_.ExpandLease(lease_id, std::chrono::steady_clock::now());
  if (evictions) ApplyEvictions(*evictions);
  return evictions.has_value();
}

std::optional<LeaseId> KeyCache::ReserveFor(const std::vector<KeyRequirement>& keys,
                                            LeaseCache::Purpose purpose) {
  const auto reservation =
      lease_cache_.Reserve(MakeRequests(keys), 0, purpose, std::chrono::steady_clock::now());
  if (!reservation) return std::nullopt;
  ApplyEvictions(reservation->evictions);
  for (const KeyRequirement& requirement : keys) {
    Entry& entry = entries_[requirement.GetDigest()];
    if (!entry.key) {
      entry.key = requirement.key;
      entry.scrub_due_time = std::chrono::steady_clock::now() + environment_.options.scrub_interval;
    }
  }
  leases_[reservation->lease_id] = keys;
  return reservation->lease_id;
}

void KeyCache::Release(LeaseId lease_id) {
  const auto lease = leases_.extract(lease_id);
  lease_cache_.Release(lease_id);
  for (const KeyRequirement& requirement : lease.mapped()) {
    const std::string& digest = requirement.GetDigest();
    const auto found = entries_.find(digest);
    if (found == entries_.end()) continue;
    Entry& entry = found->second;
    entry.is_used_since_scrub = true;
    std::erase_if(entry.waiters, [=](const Waiter& waiter) { return waiter.lease_id == lease_id; });
    // Segments that never arrived stay charged only while another lease awaits them.
    const uint32_t useful_limb_count = IsRetired(entry.key->identity) ? 0 : entry.limb_count;
    if (useful_limb_count < requirement.limb_count) {
      ApplyEviction(digest, lease_cache_.Trim(digest, useful_limb_count));
    }
  }
}

void KeyCache::ApplyEvictions(const std::vector<LeaseCache::Eviction>& evictions) {
  for (const LeaseCache::Eviction& eviction : evictions) {
    const Entry& entry = entries_.at(eviction.id);
    if (entry.resident) entry.resident->TrimExpansion(eviction.expansion_depth);
    ApplyEviction(eviction.id, eviction.depth);
  }
}

void KeyCache::ApplyEviction(const std::string& key_digest, uint32_t limb_count) {
  const auto found = entries_.find(key_digest);
  Entry& entry = found->second;
  if (limb_count < entry.limb_count) {
    entry.limb_count = limb_count;
    entry.resident->Trim(limb_count);
    DescribeResidency(entry, *environment_.report.add_keys());
  }
  if (limb_count == 0) entries_.erase(found);
}

size_t KeyCache::Load(LeaseId lease_id, uint64_t rank, const KeySources& sources,
                      const std::shared_ptr<const ckks::Context>& context,
                      const LoadCallback& done) {
  size_t incomplete_count = 0;
  for (const KeyRequirement& requirement : leases_.at(lease_id)) {
    const std::string& digest = requirement.GetDigest();
    Entry& entry = entries_.at(digest);
    if (entry.limb_count >= requirement.limb_count) continue;
    const auto position =
        std::find_if(entry.waiters.begin(), entry.waiters.end(),
                     [rank](const Waiter& waiter) { return waiter.priority.first > rank; });
    entry.waiters.insert(position, {lease_id,
                                    requirement,
                                    {rank, ++request_count_},
                                    FindPeerAddress(sources, digest),
                                    context,
                                    done});
    requested_digests_.insert(digest);
    ++incomplete_count;
  }
  if (incomplete_count > 0) StartTransfers();
  return incomplete_count;
}

KeyCache::Entry* KeyCache::FindNextTransfer() {
  Entry* next = nullptr;
  for (auto digest = requested_digests_.begin(); digest != requested_digests_.end();) {
    const auto found = entries_.find(*digest);
    if (found == entries_.end() || found->second.waiters.empty()) {
      requested_digests_.erase(digest++);
      continue;
    }
    ++digest;
    Entry& entry = found->second;
    if (entry.is_in_transfer) continue;
    if (!next || entry.waiters.front().priority < next->waiters.front().priority) next = &entry;
  }
  return next;
}

void KeyCache::StartTransfers() {
  const uint64_t max_range_bytes = std::min(
      kMaxRangeBytes, environment_.options.transfer_bytes / (kKeyThreadCount * kTransferCopyCount));
  while (transfer_count_ < kKeyThreadCount) {
    Entry* const entry = FindNextTransfer();
    if (!entry) return;
    const Waiter& waiter = entry->waiters.front();
    KeyTransfer transfer{waiter.requirement, waiter.context, waiter.peer_address, entry->resident};
    while (transfer.target.limb_count > entry->limb_count + 1 &&
           GetRangeBytes(transfer.target, entry->limb_count) > max_range_bytes) {
      --transfer.target.limb_count;
    }
    const uint64_t buffer_bytes =
        kTransferCopyCount * GetRangeBytes(transfer.target, entry->limb_count);
    if (!transfer_budget_.TryAcquire(buffer_bytes)) return;
    // The waiter's lease covers these segments, so this charges nothing and cannot fail.
    const LeaseId lease_id =
        ReserveFor({transfer.target}, LeaseCache::Purpose::kPeerRequest).value();
    entry->is_in_transfer = true;
    ++transfer_count_;
    environment_.key_threads.Post(0, [this, transfer, buffer_bytes, lease_id]() mutable {
      const absl::Status status = RunKeyTransfer(environment_.stores, environment_.peers,
                                                 environment_.key_threads.GetStopToken(), transfer);
      transfer_budget_.Release(buffer_bytes);
      environment_.strand.Post([this, transfer = std::move(transfer), status, lease_id] {
        FinishTransfer(transfer, status, lease_id);
      });
    });
  }
}

void KeyCache::FinishTransfer(const KeyTransfer& transfer, const absl::Status& status,
                              LeaseId lease_id) {
  --transfer_count_;
  total_traffic_ += transfer.traffic;
  Entry& entry = entries_.at(transfer.target.GetDigest());
  entry.is_in_transfer = false;
  if (transfer.resident) {
    if (!entry.resident) entry.key = transfer.target.key;
    entry.resident = transfer.resident;
    entry.limb_count = transfer.resident->GetLimbCount();
    DescribeResidency(entry, *environment_.report.add_keys());
  }
  if (!entry.waiters.empty()) entry.waiters.front().traffic += transfer.traffic;

  std::vector<std::pair<Waiter, absl::Status>> finished;
  for (Waiter& waiter : std::exchange(entry.waiters, {})) {
    if (waiter.requirement.limb_count <= entry.limb_count) {
      finished.emplace_back(std::move(waiter), absl::OkStatus());
    } else if (!status.ok() && waiter.requirement.key == transfer.target.key) {
      // A waiter with another manifest gets a transfer of its own.
      finished.emplace_back(std::move(waiter), status);
    } else {
      entry.waiters.push_back(std::move(waiter));
    }
  }
  Release(lease_id);
  for (const auto& [waiter, outcome] : finished) {
    // An earlier callback may have released this lease.
    if (leases_.contains(waiter.lease_id)) waiter.done(outcome, waiter.requirement, waiter.traffic);
  }
  StartTransfers();
}

std::shared_ptr<const ckks::ResidentKey> KeyCache::FindResident(
    const KeyRequirement& requirement) const {
  const auto found = entries_.find(requirement.GetDigest());
  const bool is_resident =
      found != entries_.end() && found->second.limb_count >= requirement.limb_count;
  return is_resident ? found->second.resident : nullptr;
}

std::optional<KeyCache::PinnedKey> KeyCache::PinForPeer(const std::string& key_digest,
                                                        uint32_t limb_count) {
  const auto found = entries_.find(key_digest);
  if (found == entries_.end()) return std::nullopt;
  const Entry& entry = found->second;
  const uint32_t depth = std::min(limb_count, entry.limb_count);
  if (depth == 0) return std::nullopt;
  // Resident segments are charged already, so this cannot fail.
  return PinnedKey{ReserveFor({{entry.key, depth}}, LeaseCache::Purpose::kPeerRequest).value(),
                   entry.resident, depth};
}

void KeyCache::ScrubKeys(const CorruptionCallback& on_corruption) {
  if (is_scrubbing_) return;
  const auto now = std::chrono::steady_clock::now();
  const auto due = std::find_if(entries_.begin(), entries_.end(), [now](const auto& item) {
    const Entry& entry = item.second;
    return entry.is_used_since_scrub && entry.scrub_due_time <= now && entry.limb_count > 0 &&
           !entry.is_in_transfer;
  });
  if (due == entries_.end()) return;
  is_scrubbing_ = due->second.is_in_transfer = true;
  due->second.scrub_due_time = now + environment_.options.scrub_interval;
  const auto finish = [this, on_corruption, digest = due->first](LeaseId lease_id, bool is_intact) {
    Entry& entry = entries_.at(digest);
    if (!is_intact) {
      on_corruption(digest);
      std::exchange(entry.resident, nullptr)->Trim(0);
      entry.limb_count = 0;
      DescribeResidency(entry, *environment_.report.add_keys());
    }
    is_scrubbing_ = entry.is_in_transfer = false;
    Release(lease_id);
    if (entries_.contains(digest)) entries_.at(digest).is_used_since_scrub = false;
    StartTransfers();
    ScrubKeys(on_corruption);
  };
  environment_.key_threads.Post(
      0, [this, finish, pinned = PinForPeer(due->first, UINT32_MAX).value()] {
        environment_.strand.Post(std::bind_front(finish, pinned.lease_id, pinned.key->IsIntact()));
      });
}

void KeyCache::SuspectKey(const std::string& key_digest) {
  const auto found = entries_.find(key_digest);
  if (found == entries_.end()) return;
  found->second.is_used_since_scrub = true;
  found->second.scrub_due_time = {};
}

void KeyCache::RaiseMinimumGeneration(const std::string& tenant, uint64_t generation) {
  uint64_t& minimum_generation = minimum_generations_[tenant];
  minimum_generation = std::max(minimum_generation, generation);
}

void KeyCache::DropRetiredKeys() {
  std::vector<std::string> digests;
  for (const auto& [digest, entry] : entries_) {
    if (IsRetired(entry.key->identity)) digests.push_back(digest);
  }
  for (const std::string& digest : digests) ApplyEviction(digest, lease_cache_.Trim(digest, 0));
}

bool KeyCache::IsRetired(const v1::GenerationIdentity& identity) const {
  const auto found = minimum_generations_.find(identity.tenant());
  return found != minimum_generations_.end() && identity.generation() < found->second;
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
  residency.set_limb_count(entry.limb_count);
  residency.set_resident_bytes(entry.key->GetResidentBytes(entry.limb_count));
}

void KeyCache::ListResidentKeys(v1::WorkerHello& hello) const {
  for (const auto& [digest, entry] : entries_) {
    if (entry.limb_count > 0) DescribeResidency(entry, *hello.add_keys());
  }
}

void KeyCache::FillUsage(v1::WorkerUsage& usage) const {
  usage.set_resident_key_bytes(lease_cache_.GetChargedBytes());
  usage.set_peak_key_bytes(lease_cache_.GetPeakBytes());
  usage.set_leased_key_bytes(lease_cache_.GetLeasedBytes());
  usage.set_total_store_key_bytes(total_traffic_.store_bytes);
  usage.set_total_peer_key_bytes(total_traffic_.peer_bytes);
}

}  // namespace keylease::worker
