#include "worker/memory/victim_cache.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "ckks/ring/memory_pool.h"

namespace keylease::worker {
namespace {

// The reserve is WorkerOptions::idle_block_bytes over this.
constexpr uint64_t kReserveDivisor = 2;
// A check is small if the reserve holds this many of its size.
constexpr uint64_t kMinReservedCheckCount = 4;

}  // namespace

void VictimCache::SetKeyUsage(uint64_t charged_bytes, uint64_t lent_bytes) {
  charged_key_bytes_ = charged_bytes;
  lent_bytes_ = lent_bytes;
  EnforceLimits();
}

void VictimCache::SetCatalogUsage(uint64_t charged_bytes) {
  charged_catalog_bytes_ = charged_bytes;
  EnforceLimits();
}

void VictimCache::Add(const std::string& id, std::any value, uint64_t byte_count, Kind kind) {
  const bool is_small_check =
      kind == Kind::kCheck && byte_count <= GetReserveBytes() / kMinReservedCheckCount;
  if (!is_small_check && byte_count > GetCapacityBytes()) return;
  entries_by_id_[id] =
      entries_.insert(entries_.end(), {id, std::move(value), byte_count, is_small_check});
  byte_count_ += byte_count;
  if (is_small_check) small_check_bytes_ += byte_count;
  EnforceLimits();
}

const std::any* VictimCache::Find(const std::string& id) const {
  const auto found = entries_by_id_.find(id);
  return found != entries_by_id_.end() ? &found->second->value : nullptr;
}

std::any VictimCache::Remove(const std::string& id) {
  const auto found = entries_by_id_.find(id);
  if (found == entries_by_id_.end()) return {};
  std::any value = std::move(found->second->value);
  EraseEntry(found->second);
  EnforceLimits();
  return value;
}

void VictimCache::ForEachValue(absl::FunctionRef<void(const std::any&)> visit) const {
  for (const Entry& entry : entries_) visit(entry.value);
}

uint64_t VictimCache::GetFreeCatalogBytes() const {
  return options_.catalog_share_bytes -
         std::min(options_.catalog_share_bytes, charged_catalog_bytes_);
}

uint64_t VictimCache::GetReserveBytes() const {
  return options_.idle_block_bytes / kReserveDivisor;
}

std::list<VictimCache::Entry>::iterator VictimCache::EraseEntry(std::list<Entry>::iterator entry) {
  byte_count_ -= entry->byte_count;
  if (entry->is_small_check) small_check_bytes_ -= entry->byte_count;
  entries_by_id_.erase(entry->id);
  return entries_.erase(entry);
}

void VictimCache::EnforceLimits() {
  // Erasing a small check gains nothing once all of them fit in the reserve.
  for (auto entry = entries_.begin();
       byte_count_ > GetCapacityBytes() + std::min(small_check_bytes_, GetReserveBytes());) {
    const bool is_in_reserve = entry->is_small_check && small_check_bytes_ <= GetReserveBytes();
    entry = is_in_reserve ? std::next(entry) : EraseEntry(entry);
  }
  // The pool retains idle blocks in the parts of the key budget and the reserve that are unused.
  const uint64_t excess_bytes = byte_count_ - std::min(byte_count_, GetFreeCatalogBytes());
  const uint64_t used_key_bytes = std::min(excess_bytes, GetFreeKeyBytes());
  const std::pair usage(lent_bytes_ + used_key_bytes, excess_bytes - used_key_bytes);
  if (usage == std::pair(excluded_bytes_, used_reserve_bytes_)) return;
  std::tie(excluded_bytes_, used_reserve_bytes_) = usage;
  ckks::SetMaxIdleBytes(options_.idle_block_bytes - used_reserve_bytes_,
                        options_.key_budget_bytes - excluded_bytes_);
}

}  // namespace keylease::worker
