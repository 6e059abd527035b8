// The resident keys of a worker, their leases, their transfers and their verification.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "absl/functional/function_ref.h"
#include "worker/keys/key_transfer.h"
#include "worker/memory/cache_policy.h"
#include "worker/memory/lease.h"
#include "worker/memory/lease_cache.h"
#include "worker/memory/lease_queue.h"
#include "worker/memory/victim_cache.h"

namespace keylease::worker {

using plan::KeyRequirement;
using KeySources = google::protobuf::RepeatedPtrField<v1::KeySource>;
using ResidentKeys = std::vector<std::shared_ptr<const ckks::ResidentKey>>;

// A pointer to it from KeyCache is a Lease.
struct KeyLease {
  LeaseCache::LeaseId id = 0;
  LeaseCache::Purpose purpose = LeaseCache::Purpose::kUse;
  std::vector<KeyRequirement> keys;
  // Not OK once a key could not be loaded, or was found corrupt.
  absl::Status status;
  // Wakes the holder when a key has arrived or `status` has changed.
  std::optional<Promise<>> changed;
  // The wire size of the segments that were missing when it was granted, and of the ranges that
  // have overtaken them since.
  uint64_t missing_bytes = 0;
  uint64_t overtaking_bytes = 0;
};

// What was fetched on behalf of one task.
struct KeyFetches {
  KeyTraffic traffic;
  std::vector<KeyRequirement> keys;
};

// Segments are charged to the budget when they are leased, and allocated only afterwards. Each key
// has at most one transfer at a time, which holds a lease of its own.
class KeyCache {
 public:
  struct LoadOptions {
    // Transfers start for the lowest rank first, and then in the order of a lease's keys. A much
    // smaller load overtakes, until the larger one has yielded as many bytes as it has itself.
    uint64_t rank = 0;
    const KeySources& sources;
    // Of the keys' ring.
    std::shared_ptr<const ckks::Context> context;
    // May be null.
    std::shared_ptr<KeyFetches> fetches;
  };

  struct PinnedKey {
    Lease lease;
    std::shared_ptr<const ckks::ResidentKey> key;
    // The pinned depth.
    uint32_t limb_count = 0;
  };

  // `queue` is retried whenever a lease ends. `victims` gets the memory that is not charged, and
  // that of the keys to which `policy` gives a lower priority than to its entries.
  KeyCache(const Environment& environment, LeaseQueue& queue, VictimCache& victims,
           CachePolicy& policy);

  // Whether `keys` fit now beside `lent_bytes` more of workspace.
  bool CanLease(const std::vector<KeyRequirement>& keys, uint64_t lent_bytes);

  // Leases all of `keys`, which must be distinct, and starts to fetch their missing segments.
  // Returns null if they do not fit now. No BoundKey may outlive the lease.
  std::shared_ptr<KeyLease> TryLease(const std::vector<KeyRequirement>& keys,
                                     const LoadOptions& options);
  // Adds the memory of the keys' uniform halves to the lease if the budget has room for them. Only
  // then may the lease's holder call ResidentKey::BindExpanded.
  bool TryExpandLease(const KeyLease& lease);

  // Charges `byte_count` of a task's workspace to the key budget, and evicts keys for it. Returns
  // null unless `keys` then still fit, so that an immediate TryLease of them succeeds.
  Lease TryLendMemory(uint64_t byte_count, const std::vector<KeyRequirement>& keys);
  // Sets the charge for the workspace's extension. An increase requires that much unleased memory.
  void SetExtensionBytes(uint64_t byte_count);
  void ListCacheEntries(std::vector<CachePolicy::Entry>& entries) const;
  uint64_t GetUnleasedBytes() const { return lease_cache_.GetUnleasedBytes(); }

  // Returns nullopt unless all required segments are resident.
  std::optional<ResidentKeys> FindResidentKeys(const std::vector<KeyRequirement>& keys) const;
  // Finishes once FindResidentKeys has a result for `keys`, which `lease` covers, or with the
  // lease's error. A lease has one waiter at a time.
  Task<absl::Status> WaitForKeys(KeyLease& lease, const std::vector<KeyRequirement>& keys);

  // Leases the resident segments of a key, up to `limb_count`, without counting as a use.
  std::optional<PinnedKey> PinResidentKey(const std::string& key_digest, uint32_t limb_count);

  void Demote(const std::string& key_digest) { lease_cache_.Demote(key_digest); }
  // Has the key verified within a second, however recent its last verification is.
  void SuspectKey(const std::string& key_digest);
  // For a lease with a key that has failed a verification. Returns DATA_LOSS once that key is
  // evicted, so that the task's next attempt fetches it again.
  Task<absl::Status> EvictCorruptKeys(KeyLease& lease);
  // Frees the keys of one ring, at once or with their last lease.
  void DropKeysOfRing(const ckks::Context& context);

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
    KeyLease* lease = nullptr;
    KeyRequirement requirement;
    // The rank, then the order of the requests.
    std::pair<uint64_t, uint64_t> priority;
    v1::Peer peer;
    std::shared_ptr<const ckks::Context> context;
    std::shared_ptr<KeyFetches> fetches;
    bool has_traffic = false;
  };

  struct Entry {
    std::shared_ptr<const plan::KeyDescriptor> key;
    std::shared_ptr<ckks::ResidentKey> resident;
    // The tables that `resident` keeps allocated.
    const ckks::Context* context = nullptr;
    // The resident depth as of the last finished transfer.
    uint32_t limb_count = 0;
    // Set during a transfer or a verification.
    bool is_busy = false;
    bool is_used_since_scrub = false;
    bool is_ring_dropped = false;
    TimePoint scrub_due_time;
    // In order of priority.
    std::vector<Waiter> waiters;
  };

  std::shared_ptr<KeyLease> Reserve(const std::vector<KeyRequirement>& keys,
                                    LeaseCache::Purpose purpose);
  void Release(const KeyLease& lease);
  void SetLentBytes(uint64_t byte_count);
  void ResizeVictimCache() { victims_.SetKeyUsage(lease_cache_.GetChargedBytes(), lent_bytes_); }
  uint64_t GetVictimBytes() const;
  void EvictKeysForVictims();
  void ApplyEvictions(const std::vector<LeaseCache::Eviction>& evictions);
  void ApplyEviction(const std::string& key_digest, uint32_t limb_count);
  // In ascending order, so that a simulation replays.
  std::vector<std::string> ListDigests(absl::FunctionRef<bool(const Entry&)> predicate) const;
  bool IsRetired(const v1::GenerationIdentity& identity) const;
  bool IsObsolete(const Entry& entry) const;
  static void DescribeResidency(const Entry& entry, v1::KeyResidency& residency);

  void StartTransfers();
  // Returns the waiting entries with the lowest rank and with the smallest load, or null pointers.
  std::pair<Entry*, Entry*> FindNextTransfers();
  Task<void> TransferRange(Entry& entry, KeyTransfer transfer, uint64_t buffer_bytes);
  void NotifyWaiters(Entry& entry, const KeyTransfer& transfer, uint64_t last_request,
                     const absl::Status& status);

  Task<void> WaitForFailure(KeyLease& lease);
  Task<void> CopyKeysToDisk();
  Task<void> ScrubKeys();
  Task<void> ScrubKey(std::string key_digest);

  const Environment& environment_;
  LeaseQueue& queue_;
  VictimCache& victims_;
  CachePolicy& policy_;
  LeaseCache lease_cache_;
  // By key digest. Iterate with ListDigests where the order has an effect.
  absl::node_hash_map<std::string, Entry> entries_;
  std::map<LeaseCache::LeaseId, KeyLease*> leases_;
  // Includes the digest of every entry with a waiter.
  std::set<std::string> requested_digests_;
  // Of the keys that were loaded and may be missing from the disk cache.
  std::set<std::string> uncopied_digests_;
  Condition key_loaded_{environment_.runtime};
  absl::flat_hash_map<std::string, uint64_t> minimum_generations_;
  size_t transfer_count_ = 0;
  uint64_t transfer_buffer_bytes_ = 0;
  uint64_t request_count_ = 0;
  uint64_t lent_bytes_ = 0;
  LeaseCache::LeaseId extension_lease_id_ = 0;
  uint64_t extension_bytes_ = 0;
  KeyTraffic total_traffic_;
  LeaseIssuer issuer_;
  TaskGroup tasks_;
};

}  // namespace keylease::worker
