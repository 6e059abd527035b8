// A cache of immutable values that is bounded in bytes and loads each missing value once.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "runtime/future.h"

namespace keylease {

// Evicts the least recently used values. An evicted value lives as long as a caller holds it, so a
// role that must bound its memory also charges the callers. Not thread-safe.
template <typename Key, typename Value>
class LruCache {
 public:
  using Pointer = std::shared_ptr<const Value>;
  struct Entry {
    Pointer value;
    size_t byte_count = 0;
  };

  LruCache(Executor& executor, size_t capacity_bytes)
      : executor_(executor), capacity_bytes_(capacity_bytes) {}

  // Returns null on a miss.
  Pointer Find(const Key& key) {
    const auto found = index_.find(key);
    if (found == index_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found->second);
    return found->second->second.value;
  }

  // An entry above the capacity is not kept.
  void Insert(const Key& key, Entry entry) {
    Erase(key);
    if (entry.byte_count > capacity_bytes_) return;
    byte_count_ += entry.byte_count;
    while (byte_count_ > capacity_bytes_) Erase(entries_.back().first);
    index_[key] = entries_.emplace(entries_.begin(), key, std::move(entry));
  }

  void Erase(const Key& key) {
    const auto node = index_.extract(key);
    if (node.empty()) return;
    byte_count_ -= node.mapped()->second.byte_count;
    entries_.erase(node.mapped());
  }

  // On a miss, awaits `start_load()`, a Task<absl::StatusOr<Entry>>. Concurrent callers share one
  // load and its result; an error is not cached. The load is cancelled when its last caller is, so
  // it can outlive the first one and must own what it uses. The cache must outlive the callers.
  template <typename StartLoad>
  Task<absl::StatusOr<Pointer>> GetOrLoad(Key key, StartLoad start_load) {
    if (Pointer value = Find(key)) co_return value;
    Future<absl::StatusOr<Pointer>> result(executor_);
    std::shared_ptr<Load> load = loads_[key].lock();
    const bool is_first = load == nullptr;
    if (is_first) loads_[key] = load = std::make_shared<Load>();
    load->waiters.push_back(result.GetPromise());
    if (is_first) load->task.Spawn(RunLoad(std::move(key), std::move(start_load), *load));
    co_return co_await result;
  }

  size_t GetByteCount() const { return byte_count_; }
  size_t GetEntryCount() const { return entries_.size(); }

 private:
  // Shared by its callers.
  struct Load {
    std::vector<Promise<absl::StatusOr<Pointer>>> waiters;
    TaskGroup task;
  };
  using EntryList = std::list<std::pair<Key, Entry>>;

  template <typename StartLoad>
  Task<void> RunLoad(Key key, StartLoad start_load, Load& load) {
    const absl::Cleanup end_load = [&] { loads_.erase(key); };
    const absl::StatusOr<Entry> entry = co_await start_load();
    if (entry.ok()) Insert(key, *entry);
    for (const auto& waiter : load.waiters) {
      waiter.SetValue(entry.ok() ? absl::StatusOr<Pointer>(entry->value) : entry.status());
    }
  }

  Executor& executor_;
  const size_t capacity_bytes_;
  size_t byte_count_ = 0;
  // The most recently used entry is first.
  EntryList entries_;
  std::map<Key, typename EntryList::iterator> index_;
  std::map<Key, std::weak_ptr<Load>> loads_;
};

}  // namespace keylease
