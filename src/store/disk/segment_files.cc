#include "store/disk/segment_files.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <charconv>

#include "base/digest.h"

namespace keylease::store {
namespace {

// A segment takes no further commit once it has this size.
constexpr uint64_t kSegmentSize = uint64_t{64} << 20;
constexpr size_t kSegmentsPerPass = 256;
// Reading a gap of this size costs less than another request to the disk.
constexpr uint64_t kMaxPrefetchedGap = uint64_t{16} << 10;

absl::Status MakeUnreadableError(const absl::Status& cause) {
  return MakeError(ErrorCode::kDataLoss, std::string(cause.message()));
}

}  // namespace

// One huge page where the system has them, which the kernel pins and maps for direct I/O at once.
class SegmentFiles::AlignedBuffer {
 public:
  static constexpr size_t kSize = size_t{2} << 20;

  AlignedBuffer() { madvise(page_.get(), kSize, MADV_HUGEPAGE); }
  std::span<char> GetBytes() { return page_->bytes; }

 private:
  struct alignas(kSize) Page {
    char bytes[kSize];
  };
  const std::unique_ptr<Page> page_ = std::make_unique_for_overwrite<Page>();
};

absl::StatusOr<std::unique_ptr<SegmentFiles>> SegmentFiles::Open(Disk& disk, Disk::Path directory,
                                                                 const ObjectIndex& index,
                                                                 uint64_t incarnation) {
  KL_RETURN_IF_ERROR(disk.CreateDirectories(directory));
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.ListDirectory(directory));
  auto files = std::make_unique<SegmentFiles>(disk, std::move(directory), index, incarnation);
  for (const std::string& name : names) {
    uint64_t segment = 0;
    std::from_chars(name.data(), name.data() + name.size(), segment, 16);
    if (segment != 0 && files->GetPath(segment).filename() == name) {
      files->inherited_segments_.insert(segment);
    }
  }
  KL_ASSIGN_OR_RETURN(const std::vector<uint64_t> indexed_segments, index.ListSegments());
  for (const uint64_t segment : indexed_segments) {
    if (!files->inherited_segments_.contains(segment))
      files->segments_lost_at_open_.insert(segment);
  }
  const absl::MutexLock lock(&files->mutex_);
  files->existing_segments_ = files->inherited_segments_;
  return files;
}

SegmentFiles::SegmentFiles(Disk& disk, Disk::Path directory, const ObjectIndex& index,
                           uint64_t incarnation)
    : disk_(disk),
      directory_(std::move(directory)),
      index_(index),
      write_buffer_(std::make_unique<AlignedBuffer>()),
      next_segment_(incarnation) {}

SegmentFiles::~SegmentFiles() = default;

std::vector<absl::StatusOr<AppendedContent>> SegmentFiles::Append(
    std::span<const AppendRequest> requests) {
  const auto get_stream = [](const AppendRequest& request) {
    if (request.kind == ObjectKind::kInput) return kInputs;
    return request.kind == ObjectKind::kResult ? kResults : kOtherObjects;
  };
  std::array<std::vector<std::string_view>, kStreamCount> contents;
  for (const AppendRequest& request : requests) {
    contents[get_stream(request)].push_back(request.content);
  }
  std::array<absl::StatusOr<AppendedContent>, kStreamCount> next_outcomes;
  for (const Stream stream : {kInputs, kResults, kOtherObjects}) {
    if (contents[stream].empty()) continue;
    next_outcomes[stream] = AppendToStream(stream, contents[stream]);
    // Another program may have removed the file, in which case a new one works.
    if (HasErrorCode(next_outcomes[stream].status(), ErrorCode::kIoError)) {
      next_outcomes[stream] = AppendToStream(stream, contents[stream]);
    }
  }
  std::vector<absl::StatusOr<AppendedContent>> outcomes;
  outcomes.reserve(requests.size());
  for (const AppendRequest& request : requests) {
    absl::StatusOr<AppendedContent>& next = next_outcomes[get_stream(request)];
    if (next.ok()) next->extent.size = request.content.size();
    outcomes.push_back(next);
    if (next.ok()) next->extent.offset += AlignToBlock(request.content.size());
  }
  return outcomes;
}

absl::StatusOr<AppendedContent> SegmentFiles::AppendToStream(
    Stream stream, const std::vector<std::string_view>& contents) {
  // A segment is not used again after a failure, because the kernel reports a lost write only once.
  std::shared_ptr<WritableSegment> segment = std::move(active_segments_[stream]);
  if (!segment || segment->allocated_size >= kSegmentSize) {
    KL_ASSIGN_OR_RETURN(segment, CreateSegment());
    if (stream != kOtherObjects) segment->file->EnableDirectIo();
  }
  const Extent first_extent{segment->id, segment->allocated_size};
  const std::span<char> buffer = write_buffer_->GetBytes();
  size_t buffered_size = 0;
  absl::Status status;
  const auto flush_buffer = [&] {
    if (status.ok()) {
      status = segment->file->Write(segment->allocated_size, {buffer.data(), buffered_size});
    }
    segment->allocated_size += std::exchange(buffered_size, 0);
  };
  for (std::string_view content : contents) {
    while (!content.empty()) {
      char* const piece = buffer.data() + buffered_size;
      const size_t size = content.copy(piece, buffer.size() - buffered_size);
      std::fill(piece + size, piece + AlignToBlock(size), '\0');
      content.remove_prefix(size);
      buffered_size += AlignToBlock(size);
      if (buffered_size == buffer.size()) flush_buffer();
    }
  }
  flush_buffer();
  if (status.ok()) status = segment->file->Sync();
  if (!status.ok()) {
    Release({{segment->id, first_extent.offset, segment->allocated_size - first_extent.offset}});
    return status;
  }
  active_segments_[stream] = segment;
  return AppendedContent{std::move(segment), first_extent};
}

absl::StatusOr<AppendedContent> SegmentFiles::WriteDedicatedSegment(std::string_view content) {
  KL_ASSIGN_OR_RETURN(const std::shared_ptr<WritableSegment> segment, CreateSegment());
  KL_RETURN_IF_ERROR(segment->file->Write(0, content));
  KL_RETURN_IF_ERROR(segment->file->Sync());
  return AppendedContent{segment, {segment->id, 0, content.size()}};
}

absl::Status SegmentFiles::ReadExtent(const Extent& extent, std::span<char> destination) const {
  KL_ASSIGN_OR_RETURN(const auto file, OpenForReading(extent.segment));
  const absl::Status status = file->Read(extent.offset, destination, extent.size);
  return status.ok() ? status : MakeUnreadableError(status);
}

absl::Status SegmentFiles::ReadExtents(std::span<const Extent> extents,
                                       std::span<char> destination) const {
  KL_ASSIGN_OR_RETURN(const auto file, OpenForReading(extents.front().segment));
  for (size_t index = 0; index < extents.size();) {
    const uint64_t begin = extents[index].offset;
    uint64_t end = begin;
    for (; index < extents.size() && extents[index].offset <= end + kMaxPrefetchedGap; ++index) {
      end = extents[index].offset + extents[index].size;
    }
    file->Prefetch(begin, end - begin);
  }
  for (const Extent& extent : extents) {
    const absl::Status status =
        file->Read(extent.offset, destination.first(extent.size), extent.size);
    if (!status.ok()) return MakeUnreadableError(status);
    destination = destination.subspan(extent.size);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> SegmentFiles::HashExtent(const Extent& extent) const {
  KL_ASSIGN_OR_RETURN(const auto file, OpenForReading(extent.segment));
  file->EnableDirectIo();
  thread_local AlignedBuffer buffer;
  Hasher hasher;
  for (uint64_t offset = 0; offset < extent.size; offset += AlignedBuffer::kSize) {
    const size_t size = std::min(AlignedBuffer::kSize, extent.size - offset);
    const std::span<char> blocks = buffer.GetBytes().first(AlignToBlock(size));
    const absl::Status status = file->Read(extent.offset + offset, blocks, size);
    if (!status.ok()) return MakeUnreadableError(status);
    hasher.Update({blocks.data(), size});
  }
  return hasher.Finish();
}

void SegmentFiles::EvictFromPageCache(const Extent& extent) const {
  const auto file = disk_.OpenFile(GetPath(extent.segment), OpenMode::kRead);
  if (file.ok()) (*file)->EvictFromPageCache(extent.offset, AlignToBlock(extent.size));
}

void SegmentFiles::Release(const std::vector<Extent>& extents) {
  const absl::MutexLock lock(&mutex_);
  released_extents_[0].insert(released_extents_[0].end(), extents.begin(), extents.end());
}

absl::Status SegmentFiles::EraseExtents(const std::vector<Extent>& extents) const {
  std::map<uint64_t, std::vector<Extent>> extents_by_segment;
  for (const Extent& extent : extents) extents_by_segment[extent.segment].push_back(extent);
  for (auto& [segment, segment_extents] : extents_by_segment) {
    KL_RETURN_IF_ERROR(PunchHoles(segment, std::move(segment_extents), /*must_sync=*/true));
  }
  return absl::OkStatus();
}

absl::Status SegmentFiles::ReclaimReleasedSpace() {
  std::map<uint64_t, std::vector<Extent>> extents_by_segment;
  for (auto& [segment, failure] : std::exchange(failed_erasures_, {})) {
    extents_by_segment[segment] = std::move(failure.extents);
  }
  {
    const absl::MutexLock lock(&mutex_);
    std::ranges::rotate(released_extents_, released_extents_.end() - 1);
    for (const Extent& extent : std::exchange(released_extents_[0], {})) {
      extents_by_segment[extent.segment].push_back(extent);
    }
    std::erase_if(writable_segments_, [&](const auto& entry) {
      if (!entry.second.expired()) return false;
      extents_by_segment.try_emplace(entry.first);
      return true;
    });
  }
  for (const auto& [segment, extents] : extents_by_segment) {
    KL_RETURN_IF_ERROR(ReclaimSegment(segment, extents));
  }
  return absl::OkStatus();
}

absl::Status SegmentFiles::ReclaimInheritedSpace() {
  for (size_t count = 0; count < kSegmentsPerPass && !inherited_segments_.empty(); ++count) {
    const uint64_t segment = inherited_segments_.extract(inherited_segments_.begin()).value();
    KL_ASSIGN_OR_RETURN(std::vector<Extent> occupied, index_.ListExtents(segment, SIZE_MAX));
    occupied.push_back({segment, AlignToBlock(disk_.GetFileSize(GetPath(segment)).value_or(0))});
    std::vector<Extent> gaps;
    uint64_t offset = 0;
    for (const Extent& extent : occupied) {
      if (extent.offset > offset) gaps.push_back({segment, offset, extent.offset - offset});
      offset = std::max(offset, extent.offset + AlignToBlock(extent.size));
    }
    KL_RETURN_IF_ERROR(ReclaimSegment(segment, gaps));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::set<uint64_t>> SegmentFiles::FindLostSegments() {
  std::vector<uint64_t> segments;
  {
    const absl::MutexLock lock(&mutex_);
    auto segment = existing_segments_.upper_bound(last_examined_segment_);
    for (; segment != existing_segments_.end() && segments.size() < kSegmentsPerPass; ++segment) {
      segments.push_back(*segment);
    }
    last_examined_segment_ = segment == existing_segments_.end() ? 0 : segments.back();
  }
  std::set<uint64_t> lost_segments = std::exchange(segments_lost_at_open_, {});
  for (const uint64_t segment : segments) {
    if (!HasErrorCode(disk_.GetFileSize(GetPath(segment)).status(), ErrorCode::kNotFound)) continue;
    KL_ASSIGN_OR_RETURN(const std::vector<Extent> occupied, index_.ListExtents(segment, 1));
    if (occupied.empty()) continue;
    lost_segments.insert(segment);
    const absl::MutexLock lock(&mutex_);
    existing_segments_.erase(segment);
  }
  return lost_segments;
}

Disk::Path SegmentFiles::GetPath(uint64_t segment) const {
  return directory_ / fmt::format("{:016x}.segment", segment);
}

absl::StatusOr<std::unique_ptr<File>> SegmentFiles::OpenForReading(uint64_t segment) const {
  auto file = disk_.OpenFile(GetPath(segment), OpenMode::kRead);
  // Other errors, such as the limit on open files, do not imply that the content is lost.
  if (HasErrorCode(file.status(), ErrorCode::kNotFound)) return MakeUnreadableError(file.status());
  return file;
}

absl::StatusOr<std::shared_ptr<WritableSegment>> SegmentFiles::CreateSegment() {
  auto segment = std::make_shared<WritableSegment>();
  {
    const absl::MutexLock lock(&mutex_);
    if (next_segment_ == 0) ++next_segment_;
    segment->id = next_segment_++;
    writable_segments_[segment->id] = segment;
    existing_segments_.insert(segment->id);
  }
  KL_RETURN_IF_ERROR(disk_.CreateDirectories(directory_));
  KL_ASSIGN_OR_RETURN(segment->file, disk_.OpenFile(GetPath(segment->id), OpenMode::kCreateNew));
  KL_RETURN_IF_ERROR(disk_.SyncDirectory(directory_));
  return segment;
}

absl::Status SegmentFiles::ReclaimSegment(uint64_t segment,
                                          const std::vector<Extent>& unused_extents) {
  // Writers are checked before the index, because only a writer can add an extent.
  bool is_removable = !inherited_segments_.contains(segment);
  {
    const absl::MutexLock lock(&mutex_);
    is_removable = is_removable && !writable_segments_.contains(segment);
  }
  if (is_removable) {
    KL_ASSIGN_OR_RETURN(const std::vector<Extent> occupied, index_.ListExtents(segment, 1));
    is_removable = occupied.empty();
  }
  // The next start repeats an erasure that a crash has undone.
  const absl::Status status = is_removable
                                  ? disk_.Remove(GetPath(segment))
                                  : PunchHoles(segment, unused_extents, /*must_sync=*/false);
  if (!status.ok()) {
    FailedErasure& failure = failed_erasures_[segment];
    failure.extents.insert(failure.extents.end(), unused_extents.begin(), unused_extents.end());
    failure.error = status;
  } else if (is_removable) {
    const absl::MutexLock lock(&mutex_);
    existing_segments_.erase(segment);
  }
  return absl::OkStatus();
}

absl::Status SegmentFiles::PunchHoles(uint64_t segment, std::vector<Extent> extents,
                                      bool must_sync) const {
  if (extents.empty()) return absl::OkStatus();
  const auto file = disk_.OpenFile(GetPath(segment), OpenMode::kWrite);
  if (HasErrorCode(file.status(), ErrorCode::kNotFound)) return absl::OkStatus();
  KL_RETURN_IF_ERROR(file.status());
  std::ranges::sort(extents, {}, &Extent::offset);
  for (size_t index = 0; index < extents.size();) {
    const uint64_t begin = extents[index].offset;
    uint64_t end = begin;
    for (; index < extents.size() && extents[index].offset == end; ++index) {
      end += AlignToBlock(extents[index].size);
    }
    KL_RETURN_IF_ERROR((*file)->PunchHole(begin, end - begin));
  }
  return must_sync ? (*file)->Sync() : absl::OkStatus();
}

}  // namespace keylease::store
