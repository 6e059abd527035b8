// A cache of plans, manifests or tables whose budget also covers the objects that are in use.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "worker/memory/lease.h"
#include "worker/memory/lease_queue.h"

namespace keylease::worker {

// An object is charged before it is loaded, and a task waits while the leased objects leave no room
// for it. Large objects leave an eighth of the budget to small ones, and one that exceeds the rest
// is loaded once no other large one is leased. Each object is loaded once, however many tasks wait
// for it. Not thread-safe.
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
    // By how much the object exceeds the part of the budget that it may take.
    uint64_t excess_bytes = 0;
  };

  // `on_charge` is called after the charged bytes may have grown. Both functions may be null.
  ObjectCache(Executor& executor, uint64_t budget_bytes, std::function<void()> on_charge = nullptr,
              std::function<void(const Value&)> on_eviction = nullptr)
      : budget_bytes_(budget_bytes),
        small_budget_bytes_(budget_bytes / 8),
        on_charge_(std::move(on_charge)),
        on_eviction_(std::move(on_eviction)),
        loaded_(executor),
        queue_(executor) {}

  // On a miss, charges `load_bytes` and awaits `start_load()`, a Task<absl::StatusOr<Loaded>> that
  // owns what it uses, because it continues if the caller is cancelled.
  template <typename StartLoad>
  Task<absl::StatusOr<Leased>> Acquire(std::string id, uint64_t rank, uint64_t load_bytes,
                                       StartLoad start_load) {
    const bool is_large = load_bytes > small_budget_bytes_;
    std::shared_ptr<Pin> lease;
    const auto try_reserve = [&] {
      if (const auto found = entries_.find(id); found != entries_.end()) {
        const EntryPointer entry = found->second;
        const bool is_moved = entry->IsMoved();
        if (is_moved && !HasRoom(entry->byte_count, entry->is_large)) return false;
        lease = PinEntry(entry);
        if (is_moved) AddCharge(entry->byte_count);
        return true;
      }
      if (!HasRoom(load_bytes, is_large)) return false;
      const EntryPointer entry = entries_[id] = std::make_shared<Entry>(Entry{id, is_large});
      lease = PinEntry(entry);
      SetByteCount(*entry, load_bytes);
      loads_.Spawn(LoadEntry(PinEntry(entry), start_load()));
      return true;
    };
    co_await queue_.WaitForGrant(
        {.rank = rank,
         .try_reserve = std::ref(try_reserve),
         .may_be_overtaken = [this, is_large] { return is_large && leased_large_bytes_ > 0; },
         .is_bulk = is_large});
    const Entry& entry = *lease->entry;
    while (entry.value == nullptr && entry.status.ok()) co_await loaded_.Wait();
    KL_CO_RETURN_IF_ERROR(entry.status);
    const uint64_t limit_bytes = budget_bytes_ - small_budget_bytes_;
    co_return Leased{entry.value, lease, std::max(entry.byte_count, limit_bytes) - limit_bytes};
  }

  Task<void> WaitForWaiters() { return queue_.WaitForWaiters(); }

  // If a request below `rank` waits, charges the object of `lease` to `reserve(byte_count)` instead
  // of the budget, unless that returns null. `lease` is from Acquire, and its holder must wait for
  // no more memory.
  void MaybeMoveCharge(const Lease& lease, uint64_t rank,
                       const std::function<Lease(uint64_t)>& reserve) {
    Pin& pin = *std::static_pointer_cast<Pin>(lease);
    Entry& entry = *pin.entry;
    if (!queue_.HasWaiterBefore(rank) || pin.moved_charge != nullptr || entry.byte_count == 0)
      return;
    pin.moved_charge = entry.moved_charge.lock();
    if (pin.moved_charge == nullptr) pin.moved_charge = reserve(entry.byte_count);
    if (pin.moved_charge == nullptr) return;
    entry.moved_charge = pin.moved_charge;
    ++entry.moved_pin_count;
    UnpinEntry(entry);
    if (on_charge_) on_charge_();
  }

  // Makes the next Acquire load the object again. The old one is charged until its last lease ends.
  void Invalidate(const std::string& id) {
    const auto erased = entries_.extract(id);
    if (!erased.empty() && !erased.mapped()->IsInUse()) {
      charged_bytes_ -= erased.mapped()->byte_count;
    }
  }

  uint64_t GetChargedBytes() const { return charged_bytes_; }

 private:
  struct Entry {
    bool IsInUse() const { return lease_count > 0 || moved_pin_count > 0; }
    // Whether the budget is not charged for it.
    bool IsMoved() const { return lease_count == 0 && moved_pin_count > 0; }

    std::string id;
    bool is_large = false;
    // Null and OK during the load.
    Pointer value;
    absl::Status status;
    uint64_t byte_count = 0;
    // The pins without and with `moved_charge`.
    uint32_t lease_count = 0;
    uint32_t moved_pin_count = 0;
    std::weak_ptr<void> moved_charge;
    uint64_t last_use = 0;
  };
  using EntryPointer = std::shared_ptr<Entry>;

  struct Pin {
    // Declared first, so that it ends after the object may have been freed.
    Lease moved_charge;
    EntryPointer entry;
  };

  bool IsCached(const Entry& entry) const {
    const auto found = entries_.find(entry.id);
    return found != entries_.end() && found->second.get() == &entry;
  }

  bool HasRoom(uint64_t byte_count, bool is_large) const {
    const uint64_t small_bytes = leased_bytes_ - leased_large_bytes_;
    if (!is_large) {
      return byte_count == 0 || leased_bytes_ + byte_count <= budget_bytes_ ||
             small_bytes + byte_count <= small_budget_bytes_;
    }
    return (leased_large_bytes_ == 0 && small_bytes <= small_budget_bytes_) ||
           leased_large_bytes_ + byte_count + std::max(small_bytes, small_budget_bytes_) <=
               budget_bytes_;
  }

  // `added_bytes` is modulo 2^64.
  void AddLeasedBytes(const Entry& entry, uint64_t added_bytes) {
    leased_bytes_ += added_bytes;
    if (entry.is_large) leased_large_bytes_ += added_bytes;
  }

  std::shared_ptr<Pin> PinEntry(const EntryPointer& entry) {
    if (entry->lease_count++ == 0) AddLeasedBytes(*entry, entry->byte_count);
    entry->last_use = ++use_count_;
    return issuer_.IssueLease(std::make_unique<Pin>(Pin{.entry = entry}),
                              [this](const Pin& pin) { ReleasePin(pin); });
  }

  void ReleasePin(const Pin& pin) {
    Entry& entry = *pin.entry;
    if (pin.moved_charge == nullptr) return UnpinEntry(entry);
    --entry.moved_pin_count;
    if (!entry.IsInUse() && IsCached(entry)) AddCharge(entry.byte_count);
  }

  void UnpinEntry(Entry& entry) {
    if (--entry.lease_count > 0) return;
    AddLeasedBytes(entry, -entry.byte_count);
    if (entry.IsMoved() || !IsCached(entry)) charged_bytes_ -= entry.byte_count;
    queue_.ScheduleRetry();
  }

  // `entry` is leased.
  void SetByteCount(Entry& entry, uint64_t byte_count) {
    const uint64_t added_bytes = byte_count - std::exchange(entry.byte_count, byte_count);
    AddLeasedBytes(entry, added_bytes);
    AddCharge(added_bytes);
  }

  // Evicts the least recently used objects while the budget is exceeded.
  void AddCharge(uint64_t added_bytes) {
    charged_bytes_ += added_bytes;
    while (charged_bytes_ > std::max(budget_bytes_, leased_bytes_)) {
      const EntryPointer victim =
          std::ranges::min_element(entries_, {}, [](const auto& item) {
            const Entry& other = *item.second;
            return std::pair(other.IsInUse() || other.byte_count == 0, other.last_use);
          })->second;
      Invalidate(victim->id);
      if (on_eviction_) on_eviction_(*victim->value);
    }
    if (on_charge_) on_charge_();
  }

  Task<void> LoadEntry(std::shared_ptr<Pin> lease, Task<absl::StatusOr<Loaded>> load) {
    Entry& entry = *lease->entry;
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
  const uint64_t small_budget_bytes_;
  const std::function<void()> on_charge_;
  const std::function<void(const Value&)> on_eviction_;
  std::map<std::string, EntryPointer> entries_;
  uint64_t charged_bytes_ = 0;
  uint64_t leased_bytes_ = 0;
  uint64_t leased_large_bytes_ = 0;
  uint64_t use_count_ = 0;
  Condition loaded_;
  LeaseQueue queue_;
  LeaseIssuer issuer_;
  TaskGroup loads_;
};

}  // namespace keylease::worker
