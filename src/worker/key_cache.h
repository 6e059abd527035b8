// The resident keys of a worker, their leases and their transfers.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/container/node_hash_map.h"
#include "worker/environment.h"
#include "worker/key_transfer.h"
#include "worker/transfer_budget.h"

namespace keylease::worker {

using KeySources = google::protobuf::RepeatedPtrField<v1::KeySource>;

// Segments are charged to the budget when they are leased, and allocated only afterwards. Each key
// has at most one transfer at a time, which holds a lease of its own.
class KeyCache {
 public:
  // Gets the key's traffic on behalf of this lease. It never runs after the lease is released.
  using LoadCallback =
      std::function<void(const absl::Status&, const KeyRequirement&, const KeyTraffic&)>;

  struct PinnedKey {
    LeaseId lease_id = 0;
    std::shared_ptr<const ckks::ResidentKey> key;
    // The pinned depth.
    uint32_t limb_count = 0;
  };

  explicit KeyCache(const Environment& environment);

  // Leases all of `keys`, which must be distinct, or nothing.
  std::optional<LeaseId> Reserve(const std::vector<KeyRequirement>& keys);
  // Adds the memory of the keys' uniform halves to the lease if the budget has room for them. Only
  // then may the lease's holder call ResidentKey::BindExpanded.
  bool TryExpandLease(LeaseId lease_id);
  // No BoundKey of the lease may be left.
  void Release(LeaseId lease_id);

  // Fetches the lease's missing segments, lowest `rank` first and then in the lease's order.
  // Returns the number of incomplete keys; `done` runs later, once for each.
  size_t Load(LeaseId lease_id, uint64_t rank, const KeySources& sources,
              const std::shared_ptr<const ckks::Context>& context, const LoadCallback& done);

  // Returns null unless the required segments are resident.
  std::shared_ptr<const ckks::ResidentKey> FindResident(const KeyRequirement& requirement) const;

  // Leases the resident segments of a key, up to `limb_count`, without counting as a use.
  std::optional<PinnedKey> PinForPeer(const std::string& key_digest, uint32_t limb_count);

  void Demote(const std::string& key_digest) { lease_cache_.Demote(key_digest); }

  // Verifies the keys that were leased since their last verification, each at most once in the
  // scrub interval and one at a time. A corrupt key is dropped after `on_corruption` has ended the
  // tasks that use it. Call it every second.
  using CorruptionCallback = std::function<void(const std::string& key_digest)>;
  void ScrubKeys(const CorruptionCallback& on_corruption);
  // Makes the next ScrubKeys verify the key, however recent its last verification is.
  void SuspectKey(const std::string& key_digest);

  // Retires the tenant's generations below `generation`. Their keys are freed by the next
  // DropRetiredKeys, or with their last lease.
  void RaiseMinimumGeneration(const std::string& tenant, uint64_t generation);
  void DropRetiredKeys();
  // Returns STALE_GENERATION for a retired generation.
  absl::Status CheckGeneration(const v1::GenerationIdentity& identity) const;

  void ListResidentKeys(v1::WorkerHello& hello) const;
  void FillUsage(v1::WorkerUsage& usage) const;

 private:
  struct Waiter {
    LeaseId lease_id = 0;
    KeyRequirement requirement;
    // The rank, then the order of the requests.
    std::pair<uint64_t, uint64_t> priority;
    std::string peer_address;
    std::shared_ptr<const ckks::Context> context;
    LoadCallback done;
    KeyTraffic traffic;
  };

  struct Entry {
    std::shared_ptr<const KeyDescriptor> key;
    std::shared_ptr<ckks::ResidentKey> resident;
    // The resident depth as of the last finished transfer.
    uint32_t limb_count = 0;
    // Also set while it is scrubbed.
    bool is_in_transfer = false;
    bool is_used_since_scrub = false;
    LeaseCache::TimePoint scrub_due_time;
    // In order of priority.
    std::vector<Waiter> waiters;
  };

  std::optional<LeaseId> ReserveFor(const std::vector<KeyRequirement>& keys,
                                    LeaseCache::Purpose purpose);
  void ApplyEvictions(const std::vector<LeaseCache::Eviction>& evictions);
  void ApplyEviction(const std::string& key_digest, uint32_t limb_count);
  void StartTransfers();
  Entry* FindNextTransfer();
  void FinishTransfer(const KeyTransfer& transfer, const absl::Status& status, LeaseId lease_id);
  bool IsRetired(const v1::GenerationIdentity& identity) const;
  static void DescribeResidency(const Entry& entry, v1::KeyResidency& residency);

  const Environment& environment_;
  LeaseCache lease_cache_;
  // By key digest.
  absl::node_hash_map<std::string, Entry> entries_;
  absl::flat_hash_map<LeaseId, std::vector<KeyRequirement>> leases_;
  // Includes the digest of every entry with a waiter.
  absl::flat_hash_set<std::string> requested_digests_;
  absl::flat_hash_map<std::string, uint64_t> minimum_generations_;
  TransferBudget transfer_budget_;
  size_t transfer_count_ = 0;
  bool is_scrubbing_ = false;
  uint64_t request_count_ = 0;
  KeyTraffic total_traffic_;
};

}  // namespace keylease::worker
