// A cache of plans, manifests or tables whose budget also covers the objects that are in use.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "worker/memory/lease.h"
#include "worker/memory/lease_queue.h"

namespace keylease::worker {

// An object is charged before it is loaded, and a task waits while the leased objects leave no room
// for it. An object above the budget is loaded once no other is leased. Each object is loaded once,
// however many tasks wait for it. Not thread-safe.
template <typename Value>
class ObjectCache {
 public:
  using Pointer = std::shared_ptr<const Value>;

  struct Loaded {
    Pointer value;
    uint64_t byte_count = 0;
  };

  struct Leased {
    Pointer value;
    Lease lease;
    // By how much the object exceeds the budget.
    uint64_t excess_bytes = 0;
  };

  // `on_charge` is called after the charged bytes may have grown. Both functions may be null.
  ObjectCache(Executor& executor, uint64_t budget_bytes, std::function<void()> on_charge = nullptr,
              std::function<void(const Value&)> on_eviction = nullptr)
      : budget_bytes_(budget_bytes),
        on_charge_(std::move(on_charge)),
        on_eviction_(std::move(on_eviction)),
        loaded_(executor),
        queue_(executor) {}

  // On a miss, charges `load_bytes` and awaits `start_load()`, a Task<absl::StatusOr<Loaded>> that
  // owns what it uses, because it continues if the caller is cancelled.
  template <typename StartLoad>
  Task<absl::StatusOr<Leased>> Acquire(std::string id, uint64_t rank, uint64_t load_bytes,
                                       StartLoad start_load) {
    std::shared_ptr<EntryPointer> lease;
    const auto try_reserve = [&] {
      if (const auto found = entries_.find(id); found != entries_.end()) {
        lease = PinEntry(found->second);
        return true;
      }
      if (leased_bytes_ > 0 && load_bytes > 0 && leased_bytes_ + load_bytes > budget_bytes_) {
        return false;
      }
      const EntryPointer entry = entries_[id] = std::make_shared<Entry>(Entry{id});
      lease = PinEntry(entry);
      SetByteCount(*entry, load_bytes);
      loads_.Spawn(LoadEntry(PinEntry(entry), start_load()));
      return true;
    };
    co_await queue_.WaitForGrant({rank, std::ref(try_reserve)});
    const Entry& entry = **lease;
    while (entry.value == nullptr && entry.status.ok()) co_await loaded_.Wait();
    KL_CO_RETURN_IF_ERROR(entry.status);
    co_return Leased{entry.value, lease, std::max(entry.byte_count, budget_bytes_) - budget_bytes_};
  }

  // Makes the next Acquire load the object again. The old one is charged until its last lease ends.
  void Invalidate(const std::string& id) {
    const auto erased = entries_.extract(id);
    if (!erased.empty() && erased.mapped()->lease_count == 0) {
      charged_bytes_ -= erased.mapped()->byte_count;
    }
  }

  uint64_t GetChargedBytes() const { return charged_bytes_; }

 private:
  struct Entry {
    std::string id;
    // Null and OK during the load.
    Pointer value;
    absl::Status status;
    uint64_t byte_count = 0;
    uint32_t lease_count = 0;
    uint64_t last_use = 0;
  };
  using EntryPointer = std::shared_ptr<Entry>;

  bool IsCached(const Entry& entry) const {
    const auto found = entries_.find(entry.id);
    return found != entries_.end() && found->second.get() == &entry;
  }

  std::shared_ptr<EntryPointer> PinEntry(const EntryPointer& entry) {
    if (entry->lease_count++ == 0) leased_bytes_ += entry->byte_count;
    entry->last_use = ++use_count_;
    return issuer_.IssueLease(std::make_unique<EntryPointer>(entry),
                              [this](const EntryPointer& released) { UnpinEntry(*released); });
  }

  void UnpinEntry(Entry& entry) {
    if (--entry.lease_count > 0) return;
    leased_bytes_ -= entry.byte_count;
    if (!IsCached(entry)) charged_bytes_ -= entry.byte_count;
    queue_.ScheduleRetry();
  }

  // `entry` is leased. Evicts the least recently used objects while the budget is exceeded.
  void SetByteCount(Entry& entry, uint64_t byte_count) {
    charged_bytes_ += byte_count - entry.byte_count;
    leased_bytes_ += byte_count - entry.byte_count;
    entry.byte_count = byte_count;
    while (charged_bytes_ > std::max(budget_bytes_, leased_bytes_)) {
      const EntryPointer victim =
          std::ranges::min_element(entries_, {}, [](const auto& item) {
            const Entry& other = *item.second;
            return std::pair(other.lease_count > 0 || other.byte_count == 0, other.last_use);
          })->second;
      Invalidate(victim->id);
      if (on_eviction_) on_eviction_(*victim->value);
    }
    if (on_charge_) on_charge_();
  }

  Task<void> LoadEntry(std::shared_ptr<EntryPointer> lease, Task<absl::StatusOr<Loaded>> load) {
    Entry& entry = **lease;
    const absl::StatusOr<Loaded> loaded = co_await std::move(load);
    entry.status = loaded.status();
    if (loaded.ok()) {
      entry.value = loaded->value;
      SetByteCount(entry, loaded->byte_count);
      queue_.ScheduleRetry();
    } else if (IsCached(entry)) {
      Invalidate(entry.id);
    }
    loaded_.NotifyAll();
  }

  const uint64_t budget_bytes_;
  const std::function<void()> on_charge_;
  const std::function<void(const Value&)> on_eviction_;
  std::map<std::string, EntryPointer> entries_;
  uint64_t charged_bytes_ = 0;
  uint64_t leased_bytes_ = 0;
  uint64_t use_count_ = 0;
  Condition loaded_;
  LeaseQueue queue_;
  LeaseIssuer issuer_;
  TaskGroup loads_;
};

}  // namespace keylease::worker
