// Keeps what the workspace has evicted, in the uncharged parts of the key budget and of the
// catalog's share. Small linear checks also have a reserve within the budget for idle blocks. See
// journal/decisions/victim-cache.md.
#pragma once

#include <any>
#include <cstdint>
#include <list>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "worker/worker_options.h"

namespace keylease::worker {

// No entry is leased, so all of its memory is available to keys at once. Not thread-safe.
class VictimCache {
 public:
  enum class Kind { kConstants, kCheck };

  explicit VictimCache(const WorkerOptions& options) : options_(options) {}

  // Call it before the charged bytes are allocated. `lent_bytes` is the part of them that keys do
  // not use. Frees the oldest entries that no longer fit.
  void SetKeyUsage(uint64_t charged_bytes, uint64_t lent_bytes);
  // Likewise for the manifests, plans and tables.
  void SetCatalogUsage(uint64_t charged_bytes);

  // Does nothing if `byte_count` alone does not fit. `id` must be absent.
  void Add(const std::string& id, std::any value, uint64_t byte_count, Kind kind);
  // Null if `id` is absent.
  const std::any* Find(const std::string& id) const;
  // Returns the removed value, which is empty if `id` was absent.
  std::any Remove(const std::string& id);
  // Calls `visit` with each value.
  void ForEachValue(absl::FunctionRef<void(const std::any&)> visit) const;
  uint64_t GetByteCount() const { return byte_count_; }
  // Without the reserve.
  uint64_t GetCapacityBytes() const { return GetFreeKeyBytes() + GetFreeCatalogBytes(); }

 private:
  struct Entry {
    std::string id;
    std::any value;
    uint64_t byte_count = 0;
    bool is_small_check = false;
  };

  uint64_t GetFreeKeyBytes() const { return options_.key_budget_bytes - charged_key_bytes_; }
  uint64_t GetFreeCatalogBytes() const;
  uint64_t GetReserveBytes() const;
  // Returns the next entry.
  std::list<Entry>::iterator EraseEntry(std::list<Entry>::iterator entry);
  void EnforceLimits();

  const WorkerOptions& options_;
  // The oldest is first.
  std::list<Entry> entries_;
  absl::flat_hash_map<std::string, std::list<Entry>::iterator> entries_by_id_;
  uint64_t byte_count_ = 0;
  // Included in `byte_count_`.
  uint64_t small_check_bytes_ = 0;
  uint64_t charged_key_bytes_ = 0;
  uint64_t charged_catalog_bytes_ = 0;
  uint64_t lent_bytes_ = 0;
  // As last passed to the memory pool: the part of the key budget that keys cannot have, and the
  // occupied part of the reserve.
  uint64_t excluded_bytes_ = 0;
  uint64_t used_reserve_bytes_ = 0;
};

}  // namespace keylease::worker
