#include "worker/memory/victim_cache.h"

#include <algorithm>
#include <cmath>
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

void VictimCache::SetPayloadUsage(uint64_t charged_bytes) {
  payload_bytes_ = charged_bytes;
  EnforceLimits();
}

void VictimCache::Add(const std::string& id, std::any value, uint64_t byte_count, Kind kind,
                      double priority) {
  const bool is_small_check =
      kind == Kind::kCheck && byte_count <= GetReserveBytes() / kMinReservedCheckCount;
  if (!is_small_check && byte_count > GetMaxCapacityBytes()) return;
  entries_by_id_[id] =
      entries_.emplace(priority, Entry{id, std::move(value), byte_count, is_small_check});
  byte_count_ += byte_count;
  if (is_small_check) small_check_bytes_ += byte_count;
  EnforceLimits();
}

const std::any* VictimCache::Find(const std::string& id) const {
  const auto found = entries_by_id_.find(id);
  return found != entries_by_id_.end() ? &found->second->second.value : nullptr;
}

std::any VictimCache::Remove(const std::string& id) {
  const auto found = entries_by_id_.find(id);
  if (found == entries_by_id_.end()) return {};
  std::any value = std::move(found->second->second.value);
  EraseEntry(found->second);
  EnforceLimits();
  return value;
}

void VictimCache::ForEachValue(absl::FunctionRef<void(const std::any&)> visit) const {
  for (const auto& [priority, entry] : entries_) visit(entry.value);
}

uint64_t VictimCache::GetKeyBudgetShare(double min_priority) const {
  uint64_t byte_count = byte_count_;
  for (const auto& [priority, entry] : entries_) {
    if (priority > min_priority) break;
    byte_count -= entry.byte_count;
  }
  return std::min(byte_count - std::min(byte_count, GetFreeCatalogBytes()), GetFreeKeyBytes());
}

uint64_t VictimCache::GetFreeCatalogBytes() const {
  return options_.catalog_share_bytes -
         std::min(options_.catalog_share_bytes, charged_catalog_bytes_);
}

uint64_t VictimCache::GetReserveBytes() const {
  return options_.idle_block_bytes / kReserveDivisor;
}

bool VictimCache::Fits() const {
  return byte_count_ <= GetFreeKeyBytes() + GetFreeCatalogBytes() +
                            std::min(small_check_bytes_, GetReserveBytes());
}

VictimCache::Entries::iterator VictimCache::EraseEntry(Entries::iterator entry) {
  byte_count_ -= entry->second.byte_count;
  if (entry->second.is_small_check) small_check_bytes_ -= entry->second.byte_count;
  entries_by_id_.erase(entry->second.id);
  return entries_.erase(entry);
}

bool VictimCache::TryFit(double max_priority) {
  for (auto entry = entries_.begin(); !Fits();) {
    if (entry == entries_.end() || entry->first > max_priority) return false;
    // Erasing a small check gains nothing once all of them fit in the reserve.
    const bool is_in_reserve =
        entry->second.is_small_check && small_check_bytes_ <= GetReserveBytes();
    entry = is_in_reserve ? std::next(entry) : EraseEntry(entry);
  }
  return true;
}

void VictimCache::EnforceLimits() {
  if (deferral_count_ > 0) return;
  if (evict_keys_ && !Fits()) {
    ++deferral_count_;
    evict_keys_();
    --deferral_count_;
  }
  TryFit(INFINITY);
  UpdateIdleLimit();
}

// The pool retains idle blocks in the parts of both budgets and of the reserve that are unused.
void VictimCache::UpdateIdleLimit() {
  const uint64_t catalog_bytes = std::min(byte_count_, GetFreeCatalogBytes());
  const uint64_t key_bytes = std::min(byte_count_ - catalog_bytes, GetFreeKeyBytes());
  const uint64_t reserve_bytes = byte_count_ - catalog_bytes - key_bytes;
  const uint64_t budget_bytes =
      options_.key_budget_bytes + options_.task_workspace_bytes + catalog_bytes;
  const std::pair limit(options_.idle_block_bytes - reserve_bytes,
                        budget_bytes - std::min(budget_bytes, lent_bytes_ + payload_bytes_));
  if (std::exchange(idle_limit_, limit) != limit) ckks::SetMaxIdleBytes(limit.first, limit.second);
}

}  // namespace keylease::worker
