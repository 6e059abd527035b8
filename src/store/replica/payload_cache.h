// The inputs and results that a replica has received and that nobody has read yet.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "keylease/v1/store.pb.h"
#include "runtime/buffer.h"
#include "runtime/runtime.h"

namespace keylease::store {

// Payloads bypass the page cache, and each is normally read once, soon after its write. The oldest
// entries make room for a new one. Not thread-safe.
class PayloadCache {
 public:
  explicit PayloadCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Has no effect if the name has an entry, or if `content` exceeds the capacity.
  void Insert(const v1::StoredObject& object, Buffer content, TimePoint now);
  // Removes the entry and returns its content.
  std::optional<Buffer> Take(std::string_view name, std::string_view digest);
  void RemoveRange(const v1::NameRange& range);
  void RemoveExpired(TimePoint now);

 private:
  struct Entry {
    v1::StoredObject object;
    Buffer content;
    TimePoint expiry_time;
  };
  using EntryList = std::list<Entry>;

  Buffer RemoveEntry(EntryList::iterator entry);

  const size_t capacity_bytes_;
  // The oldest is first.
  EntryList entries_;
  std::map<std::string_view, EntryList::iterator> entries_by_name_;
  size_t byte_count_ = 0;
};

}  // namespace keylease::store
