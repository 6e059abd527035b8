// Keeps what the workspace has evicted, in the key budget and in the uncharged part of the
// catalog's share. Small linear checks also have a reserve within the budget for idle blocks. See
// journal/decisions/victim-cache.md and shared-memory-budget.md.
#pragma once

#include <any>
#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "absl/cleanup/cleanup.h"
#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "worker/worker_options.h"

namespace keylease::worker {

// No entry is leased, so all of its memory is available to leases at once. Entries compete with
// unleased keys by CachePolicy::GetPriority. Not thread-safe.
class VictimCache {
 public:
  enum class Kind { kConstants, kCheck };

  explicit VictimCache(const WorkerOptions& options) : options_(options) {}

  // `evict_keys` is called when the entries do not fit. It evicts keys until TryFit succeeds.
  void SetKeyEvictor(std::function<void()> evict_keys) { evict_keys_ = std::move(evict_keys); }
  // Frees entries of at most `max_priority`, the lowest first, and returns whether the rest fits.
  bool TryFit(double max_priority);
  // Until the result is destroyed, nothing is evicted. Nothing may be allocated meanwhile.
  auto DeferEvictions() {
    ++deferral_count_;
    return absl::Cleanup([this] {
      --deferral_count_;
      EnforceLimits();
    });
  }

  // Call it before the charged bytes are allocated. `lent_bytes` is the part of them that an
  // oversized task uses. Frees what no longer fits.
  void SetKeyUsage(uint64_t charged_bytes, uint64_t lent_bytes);
  // Likewise for the manifests, plans and tables.
  void SetCatalogUsage(uint64_t charged_bytes);
  // Likewise for the part of the workspace that is not in the memory pool.
  void SetPayloadUsage(uint64_t charged_bytes);

  // Does nothing if `byte_count` alone cannot fit. `id` must be absent.
  void Add(const std::string& id, std::any value, uint64_t byte_count, Kind kind,
           double priority = 0);
  // Null if `id` is absent.
  const std::any* Find(const std::string& id) const;
  // Returns the removed value, which is empty if `id` was absent.
  std::any Remove(const std::string& id);
  // Calls `visit` with each value.
  void ForEachValue(absl::FunctionRef<void(const std::any&)> visit) const;
  uint64_t GetByteCount() const { return byte_count_; }
  // The part of the key budget that the entries above `min_priority` need.
  uint64_t GetKeyBudgetShare(double min_priority) const;
  // Without the reserve, if no key is resident.
  uint64_t GetMaxCapacityBytes() const { return options_.key_budget_bytes + GetFreeCatalogBytes(); }

 private:
  struct Entry {
    std::string id;
    std::any value;
    uint64_t byte_count = 0;
    bool is_small_check = false;
  };
  // By priority, and then the oldest first.
  using Entries = std::multimap<double, Entry>;

  uint64_t GetFreeKeyBytes() const { return options_.key_budget_bytes - charged_key_bytes_; }
  uint64_t GetFreeCatalogBytes() const;
  uint64_t GetReserveBytes() const;
  bool Fits() const;
  // Returns the next entry.
  Entries::iterator EraseEntry(Entries::iterator entry);
  void EnforceLimits();
  void UpdateIdleLimit();

  const WorkerOptions& options_;
  std::function<void()> evict_keys_;
  uint32_t deferral_count_ = 0;
  Entries entries_;
  absl::flat_hash_map<std::string, Entries::iterator> entries_by_id_;
  uint64_t byte_count_ = 0;
  // Included in `byte_count_`.
  uint64_t small_check_bytes_ = 0;
  uint64_t charged_key_bytes_ = 0;
  uint64_t charged_catalog_bytes_ = 0;
  uint64_t lent_bytes_ = 0;
  uint64_t payload_bytes_ = 0;
  // The arguments of the last call of ckks::SetMaxIdleBytes.
  std::pair<uint64_t, uint64_t> idle_limit_;
};

}  // namespace keylease::worker
