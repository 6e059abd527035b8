// Changes to an ObjectIndex that become durable together.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/disk/object_index.h"

namespace keylease::store {

enum class ConflictPolicy { kKeepExisting, kReplaceExisting, kReplaceIfContentIsMissing };

// Each change sees the earlier ones. At most one batch of an index may exist. Not thread-safe.
class IndexBatch {
 public:
  explicit IndexBatch(ObjectIndex& index);

  // An entry with the same digest is replaced, which repairs its content. Fails with DELETED, or
  // with ALREADY_EXISTS if `policy` keeps an entry with another digest.
  absl::Status PutObject(const std::string& name, v1::ObjectEntry entry, ConflictPolicy policy);
  absl::Status DeleteRange(const v1::NameRange& range);
  void SetPeerCursor(size_t slot, const v1::LogPosition& position);
  // Makes Commit append a log entry even without a change.
  void ForceLogEntry() { log_entry_.set_incarnation(index_.incarnation_); }

  // Writes and synchronizes the changes.
  absl::Status Commit();

  // The extents that no object occupies after Commit.
  const std::vector<Extent>& GetReleasedExtents() const { return released_extents_; }

 private:
  // Returns the first stored tombstone that ends at or after `name`, or null.
  absl::StatusOr<const v1::NameRange*> FindStoredTombstone(const std::string& name);
  absl::StatusOr<std::optional<v1::ObjectEntry>> FindEntry(const std::string& name) const;
  bool IsCoveredByNewTombstone(const v1::NameRange& range) const;
  // These two delete the objects in [begin, end).
  absl::Status DeleteStoredObjects(const std::string& begin, const std::string& end);
  void DeleteNewObjects(const std::string& begin, const std::string& end);
  // Adds [begin, end) to `new_tombstones_`, merged with those that it overlaps or adjoins.
  void AddTombstone(std::string begin, std::string end);
  // These two maintain Table::kExtents.
  void AddExtent(std::string_view name, const v1::ObjectEntry& entry);
  void ReleaseExtent(std::string_view name, const v1::ObjectEntry& entry);
  static std::string GetExtentKey(std::string_view name, const v1::ObjectEntry& entry);

  ObjectIndex& index_;
  const std::unique_ptr<TableIterator> stored_tombstones_;
  // The outcomes of FindStoredTombstone by name. Each also holds for the names up to its end. New
  // jobs' names lie after their tenant's last tombstone, so most changes need no seek.
  std::map<std::string, std::optional<v1::NameRange>> found_tombstones_;
  std::vector<Mutation> mutations_;
  // Commit adds these three to `mutations_`. An empty entry deletes the object.
  std::map<std::string, std::optional<v1::ObjectEntry>> changed_objects_;
  // Each begin by its end. They include the stored tombstones that they replace.
  std::map<std::string, std::string> new_tombstones_;
  v1::LogEntry log_entry_;
  std::vector<Extent> released_extents_;
};

}  // namespace keylease::store
