// The inputs and results that a replica has received and that nobody has read yet.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "store/client/protocol.h"

namespace keylease::store {

// Payloads bypass the page cache, and each is normally read once, soon after its write or during
// it. The oldest entries make room for a new one. Thread-safe.
class PayloadCache {
 public:
  using Reader = std::function<void(const SharedBytes&)>;

  explicit PayloadCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}
  ~PayloadCache() { RemoveExpired(Clock::time_point::max()); }

  // Passes `content` to the readers that wait for it. Without any, it adds an entry, unless that
  // exists or `content` exceeds the capacity.
  void Insert(std::string_view name, std::string_view digest, SharedBytes content);
  // Removes the entry and returns its content, or null.
  SharedBytes Take(std::string_view name, std::string_view digest);
  // Like Take, but waits for Insert. `reader` gets null if that does not come in time.
  void TakeAsync(std::string_view name, std::string_view digest, Reader reader);
  // Removes the entries and ends the waits that are too old at `now`.
  void RemoveExpired(Clock::time_point now);

 private:
  struct Entry {
    std::string key;
    SharedBytes content;
    Clock::time_point expiry_time;
  };
  struct Wait {
    Reader reader;
    Clock::time_point expiry_time;
  };
  using EntryList = std::list<Entry>;

  // Requires `mutex_`.
  SharedBytes RemoveEntry(EntryList::iterator entry);

  const size_t capacity_bytes_;

  // Guards the members below.
  std::mutex mutex_;
  // The oldest is first.
  EntryList entries_;
  absl::flat_hash_map<std::string_view, EntryList::iterator> entries_by_key_;
  size_t byte_count_ = 0;
  std::multimap<std::string, Wait> waits_;
};

}  // namespace keylease::store
