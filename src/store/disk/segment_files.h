// Object content in append-only files.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "store/client/object_kind.h"
#include "store/disk/object_index.h"

namespace keylease::store {

// A segment file that is open for writing. While any reference exists, the file is not removed.
struct WritableSegment {
  uint64_t id = 0;
  std::unique_ptr<File> file;
  uint64_t allocated_size = 0;
};

// Durable content that the index does not refer to yet.
struct AppendedContent {
  std::shared_ptr<WritableSegment> segment;
  Extent extent;
};

struct AppendRequest {
  ObjectKind kind;
  std::string_view content;
};

// Content is written once and never moved. Extents are aligned to file system blocks, so the space
// of a deleted object is returned by punching a hole, or by removing a file without objects.
// Thread-safe, except as stated.
class SegmentFiles {
 public:
  // `index` says which extents are occupied. It and `disk` must outlive the result. New segments
  // are numbered from `incarnation`, so an index from an old disk never refers to a newer file.
  static absl::StatusOr<std::unique_ptr<SegmentFiles>> Open(Disk& disk, Disk::Path directory,
                                                            const ObjectIndex& index,
                                                            uint64_t incarnation);
  SegmentFiles(Disk& disk, Disk::Path directory, const ObjectIndex& index, uint64_t incarnation);
  ~SegmentFiles();

  // Returns one outcome per request, and synchronizes each segment once. Inputs and results each
  // have their own segments and bypass the page cache. One thread may call it at a time.
  std::vector<absl::StatusOr<AppendedContent>> Append(std::span<const AppendRequest> requests);
  absl::StatusOr<AppendedContent> WriteDedicatedSegment(std::string_view content);

  // Reads `extents`, which are ascending and in one segment, one after another into `destination`.
  // The disk gets all the reads at once.
  absl::Status ReadExtents(std::span<const Extent> extents, std::span<char> destination) const;
  // These two fail with DATA_LOSS if the file is missing or unreadable.
  absl::Status ReadExtent(const Extent& extent, std::span<char> destination) const;
  // Returns the digest of what the disk holds, and leaves the page cache as it is.
  absl::StatusOr<std::string> HashExtent(const Extent& extent) const;
  void EvictFromPageCache(const Extent& extent) const;

  // Schedules the return of extents that the index does not refer to.
  void Release(const std::vector<Extent>& extents);

  // Durably erases content that nothing reads any more, even if the index still refers to it.
  absl::Status EraseExtents(const std::vector<Extent>& extents) const;

  // One thread at a time may call the methods below, periodically.
  // Returns the space of the extents that were released before the last two calls. The delay lets
  // reads in progress end, and most segments empty completely before holes are punched.
  absl::Status ReclaimReleasedSpace();
  // Returns the space of some content in earlier processes' files that the index does not refer to.
  absl::Status ReclaimInheritedSpace();
  bool HasUnexaminedInheritedSegments() const { return !inherited_segments_.empty(); }
  // Fails while the two methods above could not erase some content. Each call of
  // ReclaimReleasedSpace tries again.
  absl::Status GetErasureError() const {
    return failed_erasures_.empty() ? absl::OkStatus() : failed_erasures_.begin()->second.error;
  }
  // Examines some of the files, and returns those that hold objects and have disappeared.
  absl::StatusOr<std::set<uint64_t>> FindLostSegments();

 private:
  class AlignedBuffer;
  enum Stream { kInputs, kResults, kOtherObjects, kStreamCount };
  struct FailedErasure {
    std::vector<Extent> extents;
    absl::Status error;
  };

  Disk::Path GetPath(uint64_t segment) const;
  absl::StatusOr<std::unique_ptr<File>> OpenForReading(uint64_t segment) const;
  absl::StatusOr<std::shared_ptr<WritableSegment>> CreateSegment();
  // Writes and synchronizes `contents` as adjacent extents, and returns the first.
  absl::StatusOr<AppendedContent> AppendToStream(Stream stream,
                                                 const std::vector<std::string_view>& contents);
  absl::Status ReclaimSegment(uint64_t segment, const std::vector<Extent>& unused_extents);
  // `extents` are of `segment`. A missing file has nothing to erase.
  absl::Status PunchHoles(uint64_t segment, std::vector<Extent> extents, bool must_sync) const;

  Disk& disk_;
  const Disk::Path directory_;
  const ObjectIndex& index_;

  // Only for Append.
  const std::unique_ptr<AlignedBuffer> write_buffer_;
  std::array<std::shared_ptr<WritableSegment>, kStreamCount> active_segments_;

  // Only for the periodic methods.
  // The files of earlier processes that ReclaimInheritedSpace has not examined. None is removed.
  std::set<uint64_t> inherited_segments_;
  std::set<uint64_t> segments_lost_at_open_;
  uint64_t last_examined_segment_ = 0;
  // By segment.
  std::map<uint64_t, FailedErasure> failed_erasures_;

  absl::Mutex mutex_;
  uint64_t next_segment_ ABSL_GUARDED_BY(mutex_);
  std::set<uint64_t> existing_segments_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, std::weak_ptr<WritableSegment>> writable_segments_ ABSL_GUARDED_BY(mutex_);
  // Indexed by the number of calls of ReclaimReleasedSpace since the release.
  std::array<std::vector<Extent>, 3> released_extents_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace keylease::store
