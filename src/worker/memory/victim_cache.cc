#include "worker/memory/victim_cache.h"

#include <utility>

#include "ckks/ring/memory_pool.h"

namespace keylease::worker {

void VictimCache::SetKeyUsage(uint64_t charged_bytes, uint64_t lent_bytes) {
  charged_key_bytes_ = charged_bytes;
  lent_bytes_ = lent_bytes;
  EnforceLimits();
}

void VictimCache::Add(const std::string& id, std::any value, uint64_t byte_count) {
  if (byte_count > GetCapacityBytes()) return;
  entries_by_id_[id] = entries_.insert(entries_.end(), {id, std::move(value), byte_count});
  byte_count_ += byte_count;
  EnforceLimits();
}

const std::any* VictimCache::Find(const std::string& id) const {
  const auto found = entries_by_id_.find(id);
  return found != entries_by_id_.end() ? &found->second->value : nullptr;
}

std::any VictimCache::Remove(const std::string& id) {
  const auto node = entries_by_id_.extract(id);
  if (node.empty()) return {};
  std::any value = std::move(node.mapped()->value);
  byte_count_ -= node.mapped()->byte_count;
  entries_.erase(node.mapped());
  EnforceLimits();
  return value;
}

uint64_t VictimCache::GetCapacityBytes() const {
  const bool may_borrow = options_.max_task_workspace_bytes > options_.task_workspace_bytes;
  return may_borrow ? options_.key_budget_bytes - charged_key_bytes_ : 0;
}

// The pool retains idle blocks in the part of the key budget that nothing else uses.
void VictimCache::EnforceLimits() {
  for (; byte_count_ > GetCapacityBytes(); entries_.pop_front()) {
    byte_count_ -= entries_.front().byte_count;
    entries_by_id_.erase(entries_.front().id);
  }
  if (lent_bytes_ + byte_count_ == excluded_bytes_) return;
  excluded_bytes_ = lent_bytes_ + byte_count_;
  ckks::SetMaxIdleBytes(options_.idle_block_bytes, options_.key_budget_bytes - excluded_bytes_);
}

}  // namespace keylease::worker
