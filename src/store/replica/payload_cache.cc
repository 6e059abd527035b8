#include "store/replica/payload_cache.h"

#include <vector>

namespace keylease::store {
namespace {

constexpr std::chrono::seconds kMaxEntryAge{10};
constexpr std::chrono::milliseconds kMaxWaitDuration{500};

std::string MakeKey(std::string_view name, std::string_view digest) {
  return std::string(digest).append(name);
}

}  // namespace

void PayloadCache::Insert(std::string_view name, std::string_view digest, SharedBytes content) {
  std::string key = MakeKey(name, digest);
  std::unique_lock lock(mutex_);
  if (waits_.contains(key)) {
    std::vector<Reader> readers;
    while (auto wait = waits_.extract(key)) readers.push_back(std::move(wait.mapped().reader));
    lock.unlock();
    for (const Reader& reader : readers) reader(content);
    return;
  }
  if (content->size() > capacity_bytes_ || entries_by_key_.contains(key)) return;
  byte_count_ += content->size();
  while (byte_count_ > capacity_bytes_) RemoveEntry(entries_.begin());
  entries_.push_back({std::move(key), std::move(content), Clock::now() + kMaxEntryAge});
  entries_by_key_.emplace(entries_.back().key, std::prev(entries_.end()));
}

SharedBytes PayloadCache::Take(std::string_view name, std::string_view digest) {
  const std::string key = MakeKey(name, digest);
  const std::lock_guard lock(mutex_);
  const auto found = entries_by_key_.find(key);
  return found == entries_by_key_.end() ? nullptr : RemoveEntry(found->second);
}

void PayloadCache::TakeAsync(std::string_view name, std::string_view digest, Reader reader) {
  std::string key = MakeKey(name, digest);
  std::unique_lock lock(mutex_);
  const auto found = entries_by_key_.find(key);
  if (found == entries_by_key_.end()) {
    waits_.emplace(std::move(key), Wait{std::move(reader), Clock::now() + kMaxWaitDuration});
    return;
  }
  const SharedBytes content = RemoveEntry(found->second);
  lock.unlock();
  reader(content);
}

void PayloadCache::RemoveExpired(Clock::time_point now) {
  std::vector<Reader> readers;
  std::unique_lock lock(mutex_);
  while (!entries_.empty() && entries_.front().expiry_time < now) RemoveEntry(entries_.begin());
  std::erase_if(waits_, [&](const auto& wait) {
    if (wait.second.expiry_time >= now) return false;
    readers.push_back(wait.second.reader);
    return true;
  });
  lock.unlock();
  for (const Reader& reader : readers) reader(nullptr);
}

SharedBytes PayloadCache::RemoveEntry(EntryList::iterator entry) {
  SharedBytes content = std::move(entry->content);
  byte_count_ -= content->size();
  entries_by_key_.erase(entry->key);
  entries_.erase(entry);
  return content;
}

}  // namespace keylease::store
