#include "store/node/payload_cache.h"

namespace keylease::store {
namespace {

std::string MakeKey(std::string_view name, std::string_view digest) {
  return std::string(digest).append(name);
}

}  // namespace

void PayloadCache::Insert(std::string_view name, std::string_view digest, SharedBytes content) {
  std::string key = MakeKey(name, digest);
  const std::lock_guard lock(mutex_);
  if (content->size() > capacity_bytes_ || entries_by_key_.contains(key)) return;
  byte_count_ += content->size();
  while (byte_count_ > capacity_bytes_) RemoveEntry(entries_.begin());
  entries_.push_back({std::move(key), std::move(content), Clock::now()});
  entries_by_key_.emplace(entries_.back().key, std::prev(entries_.end()));
}

SharedBytes PayloadCache::Take(std::string_view name, std::string_view digest) {
  const std::string key = MakeKey(name, digest);
  const std::lock_guard lock(mutex_);
  const auto found = entries_by_key_.find(key);
  return found == entries_by_key_.end() ? nullptr : RemoveEntry(found->second);
}

void PayloadCache::RemoveOlderThan(Clock::time_point time) {
  const std::lock_guard lock(mutex_);
  while (!entries_.empty() && entries_.front().insertion_time < time) RemoveEntry(entries_.begin());
}

SharedBytes PayloadCache::RemoveEntry(EntryList::iterator entry) {
  SharedBytes content = std::move(entry->content);
  byte_count_ -= content->size();
  entries_by_key_.erase(entry->key);
  entries_.erase(entry);
  return content;
}

}  // namespace keylease::store
