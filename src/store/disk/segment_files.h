// Object content in append-only files.
#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "store/client/protocol.h"
#include "store/disk/direct_io.h"
#include "store/disk/object_index.h"

namespace keylease::store {

// A segment file that is open for writing. While any reference exists, the file is not removed.
class WritableSegment {
 public:
  WritableSegment(uint64_t id, std::filesystem::path path, FileDescriptor file)
      : id_(id), path_(std::move(path)), file_(std::move(file)) {}

  // After one failure every call fails, because the kernel reports a lost write only once.
  absl::Status Sync();

 private:
  friend class SegmentFiles;

  const uint64_t id_;
  const std::filesystem::path path_;
  const FileDescriptor file_;
  // Guarded by SegmentFiles::mutex_.
  uint64_t allocated_size_ = 0;
  // The first failure of a direct write or of Sync.
  std::atomic<int> error_number_ = 0;
};

// Content that is written and must be synchronized before the index refers to it.
struct AppendedContent {
  std::shared_ptr<WritableSegment> segment;
  Extent extent;
};

// Content whose extent comes from SegmentFiles::AllocateDirectExtent.
struct DirectWrite {
  AppendedContent destination;
  std::string_view content;
};

// Content is written once and never moved. Extents are aligned to file system blocks, so the space
// of a deleted object is returned by punching a hole, or by removing a file without objects.
// Thread-safe.
class SegmentFiles {
 public:
  // Such content gets its own file, synchronized by Append so that commits stay short.
  static constexpr uint64_t kMinDedicatedSize = uint64_t{8} << 20;

  // `index` says which extents are occupied, and must outlive this.
  static absl::StatusOr<std::unique_ptr<SegmentFiles>> Open(const std::filesystem::path& directory,
                                                            const ObjectIndex& index);
  SegmentFiles(std::filesystem::path directory, const ObjectIndex& index)
      : directory_(std::move(directory)), index_(index) {}

  // Names with the same first component share segments, as they tend to be deleted together.
  absl::StatusOr<AppendedContent> Append(std::string_view name, std::string_view content);

  // These two append content below kMinDedicatedSize without the page cache, and adjacent extents
  // with one system call. The segment's Sync reports a failed write. Only one thread may write.
  absl::StatusOr<AppendedContent> AllocateDirectExtent(std::string_view name, size_t size);
  void WriteDirectly(std::vector<DirectWrite> writes);

  // Fails with DATA_LOSS if the file is missing. What cannot be read later is zero-filled, so that
  // it fails verification.
  absl::StatusOr<StreamedPayload> OpenExtent(const Extent& extent) const;
  // Returns the digest of what the disk holds, and leaves the page cache as it is.
  absl::StatusOr<std::string> HashExtent(const Extent& extent) const;
  // Makes the next read of `extent` use the disk.
  void EvictFromCache(const Extent& extent) const;

  // Schedules the return of extents that the index does not refer to.
  void Release(const std::vector<Extent>& extents);
  // Returns the space of the extents released at least `delay` ago, and of content that a crash
  // left without an object. Only one thread may call it.
  absl::Status ReclaimSpace(Clock::duration delay);

  // Whether the index referred to a file that did not exist at Open.
  bool HasMissingFiles() const { return has_missing_files_; }

 private:
  enum WriteMode { kBuffered, kDirect, kWriteModeCount };

  std::filesystem::path GetPath(uint64_t segment) const;
  absl::StatusOr<FileDescriptor> OpenForReading(uint64_t segment) const;
  // These two require `mutex_`.
  absl::StatusOr<std::shared_ptr<WritableSegment>> CreateSegment();
  absl::StatusOr<AppendedContent> AllocateExtent(std::string_view name, size_t size,
                                                 WriteMode mode);
  absl::Status ReclaimSegment(uint64_t segment, std::vector<Extent> released_extents);
  absl::Status ReclaimInheritedSegment(uint64_t segment);

  const std::filesystem::path directory_;
  const ObjectIndex& index_;
  bool has_missing_files_ = false;
  // The files of earlier processes that ReclaimSpace has not examined yet.
  std::vector<uint64_t> inherited_segments_;
  DirectIoBuffer write_buffer_;

  // Guards the members below.
  std::mutex mutex_;
  std::array<std::array<std::shared_ptr<WritableSegment>, 8>, kWriteModeCount> active_segments_;
  std::map<uint64_t, std::weak_ptr<WritableSegment>> writable_segments_;
  std::deque<std::pair<Clock::time_point, Extent>> released_extents_;
};

}  // namespace keylease::store
