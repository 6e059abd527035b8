#include "store/disk/segment_files.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/identifiers.h"

namespace keylease::store {
namespace {

constexpr uint64_t kSegmentSize = uint64_t{64} << 20;
// The writeback of such content starts at once, on the caller's thread.
constexpr uint64_t kMinEarlyWritebackSize = uint64_t{256} << 10;
constexpr size_t kInheritedSegmentsPerPass = 256;

FileDescriptor OpenFile(const std::filesystem::path& path, int flags) {
  return FileDescriptor(open(path.c_str(), flags | O_CLOEXEC, kPrivateFileMode));
}

// If the file system cannot punch holes, the space returns when the file is removed.
void PunchHoles(const std::filesystem::path& path, std::vector<Extent> extents) {
  std::sort(extents.begin(), extents.end(),
            [](const Extent& left, const Extent& right) { return left.offset < right.offset; });
  const FileDescriptor file = OpenFile(path, O_WRONLY);
  for (size_t index = 0; file.IsOpen() && index < extents.size();) {
    const uint64_t begin = extents[index].offset;
    uint64_t end = begin;
    for (; index < extents.size() && extents[index].offset == end; ++index) {
      end += AlignToBlock(extents[index].size);
    }
    fallocate(file.Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(begin),
              static_cast<off_t>(end - begin));
  }
}

}  // namespace

absl::Status WritableSegment::Sync() {
  if (error_number_ == 0 && fdatasync(file_.Get()) != 0) error_number_ = errno;
  return error_number_ == 0 ? absl::OkStatus() : MakeFileError("write", path_, error_number_);
}

absl::StatusOr<std::unique_ptr<SegmentFiles>> SegmentFiles::Open(
    const std::filesystem::path& directory, const ObjectIndex& index) {
  KL_RETURN_IF_ERROR(CreateDirectories(directory));
  auto files = std::make_unique<SegmentFiles>(directory, index);
  std::vector<uint64_t>& segments = files->inherited_segments_;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::string stem = entry.path().stem();
    uint64_t segment = 0;
    std::from_chars(stem.data(), stem.data() + stem.size(), segment, 16);
    if (files->GetPath(segment) == entry.path()) segments.push_back(segment);
  }
  if (error) return MakeFileError("list", directory, error.value());
  std::sort(segments.begin(), segments.end());
  KL_ASSIGN_OR_RETURN(const std::vector<uint64_t> indexed, index.ListSegments());
  files->has_missing_files_ =
      !std::includes(segments.begin(), segments.end(), indexed.begin(), indexed.end());
  return files;
}

absl::StatusOr<AppendedContent> SegmentFiles::Append(std::string_view name,
                                                     std::string_view content) {
  std::unique_lock lock(mutex_);
  KL_ASSIGN_OR_RETURN(AppendedContent appended, AllocateExtent(name, content.size(), kBuffered));
  lock.unlock();
  WritableSegment& segment = *appended.segment;
  const int error_number = WriteAt(segment.file_, appended.extent.offset, content);
  absl::Status status;
  if (error_number != 0) status = MakeFileError("write", segment.path_, error_number);
  if (status.ok() && content.size() >= kMinDedicatedSize) status = segment.Sync();
  if (status.ok() && content.size() >= kMinEarlyWritebackSize) {
    sync_file_range(segment.file_.Get(), static_cast<off_t>(appended.extent.offset),
                    static_cast<off_t>(content.size()), SYNC_FILE_RANGE_WRITE);
  }
  if (status.ok()) return appended;
  Release({appended.extent});
  return status;
}

absl::StatusOr<AppendedContent> SegmentFiles::AllocateDirectExtent(std::string_view name,
                                                                   size_t size) {
  const std::lock_guard lock(mutex_);
  return AllocateExtent(name, size, kDirect);
}

void SegmentFiles::WriteDirectly(std::vector<DirectWrite> writes) {
  std::sort(writes.begin(), writes.end(), [](const DirectWrite& left, const DirectWrite& right) {
    return std::tie(left.destination.extent.segment, left.destination.extent.offset) <
           std::tie(right.destination.extent.segment, right.destination.extent.offset);
  });
  const std::span<char> buffer = write_buffer_.GetBytes();
  // The first `buffered_size` bytes of `buffer` belong at `offset` of `segment`.
  WritableSegment* segment = nullptr;
  uint64_t offset = 0;
  size_t buffered_size = 0;
  const auto flush_buffer = [&] {
    if (buffered_size == 0) return;
    const int error_number = WriteAt(segment->file_, offset, {buffer.data(), buffered_size});
    if (error_number != 0) segment->error_number_ = error_number;
    offset += std::exchange(buffered_size, 0);
  };
  for (auto& [destination, content] : writes) {
    if (destination.segment.get() != segment ||
        destination.extent.offset != offset + buffered_size) {
      flush_buffer();
      segment = destination.segment.get();
      offset = destination.extent.offset;
    }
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
}

absl::StatusOr<StreamedPayload> SegmentFiles::OpenExtent(const Extent& extent) const {
  KL_ASSIGN_OR_RETURN(FileDescriptor file, OpenForReading(extent.segment));
  return StreamedPayload{extent.size,
                         [file = std::make_shared<FileDescriptor>(std::move(file)),
                          begin = extent.offset](size_t offset, std::span<char> piece) {
                           if (ReadAt(*file, begin + offset, piece, piece.size()) != 0) {
                             std::fill(piece.begin(), piece.end(), '\0');
                           }
                         }};
}

absl::StatusOr<std::string> SegmentFiles::HashExtent(const Extent& extent) const {
  KL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenForReading(extent.segment));
  EnableDirectIo(file);
  thread_local DirectIoBuffer buffer;
  Hasher hasher;
  for (uint64_t offset = 0; offset < extent.size; offset += DirectIoBuffer::kSize) {
    const size_t size = std::min(DirectIoBuffer::kSize, extent.size - offset);
    const std::span<char> blocks = buffer.GetBytes().first(AlignToBlock(size));
    if (const int error_number = ReadAt(file, extent.offset + offset, blocks, size)) {
      const absl::Status status = MakeFileError("read", GetPath(extent.segment), error_number);
      return MakeError(ErrorCode::kDataLoss, std::string(status.message()));
    }
    hasher.Update({blocks.data(), size});
  }
  return hasher.Finish();
}

void SegmentFiles::EvictFromCache(const Extent& extent) const {
  posix_fadvise(OpenFile(GetPath(extent.segment), O_RDONLY).Get(),
                static_cast<off_t>(extent.offset), static_cast<off_t>(AlignToBlock(extent.size)),
                POSIX_FADV_DONTNEED);
}

void SegmentFiles::Release(const std::vector<Extent>& extents) {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  for (const Extent& extent : extents) released_extents_.emplace_back(now, extent);
}

absl::Status SegmentFiles::ReclaimSpace(Clock::duration delay) {
  std::map<uint64_t, std::vector<Extent>> extents_by_segment;
  {
    const std::lock_guard lock(mutex_);
    const Clock::time_point cutoff = Clock::now() - delay;
    for (; !released_extents_.empty() && released_extents_.front().first <= cutoff;
         released_extents_.pop_front()) {
      const Extent& extent = released_extents_.front().second;
      extents_by_segment[extent.segment].push_back(extent);
    }
    std::erase_if(writable_segments_, [&](const auto& entry) {
      if (!entry.second.expired()) return false;
      extents_by_segment.try_emplace(entry.first);
      return true;
    });
  }
  for (auto& [segment, extents] : extents_by_segment) {
    KL_RETURN_IF_ERROR(ReclaimSegment(segment, std::move(extents)));
  }
  for (size_t count = 0; count < kInheritedSegmentsPerPass && !inherited_segments_.empty();
       ++count, inherited_segments_.pop_back()) {
    KL_RETURN_IF_ERROR(ReclaimInheritedSegment(inherited_segments_.back()));
  }
  return absl::OkStatus();
}

std::filesystem::path SegmentFiles::GetPath(uint64_t segment) const {
  return directory_ / fmt::format("{:016x}.segment", segment);
}

absl::StatusOr<FileDescriptor> SegmentFiles::OpenForReading(uint64_t segment) const {
  const std::filesystem::path path = GetPath(segment);
  FileDescriptor file = OpenFile(path, O_RDONLY);
  if (file.IsOpen()) return file;
  const int error_number = errno;
  const absl::Status status = MakeFileError("open", path, error_number);
  if (error_number == EMFILE || error_number == ENFILE) return status;
  return MakeError(ErrorCode::kDataLoss, std::string(status.message()));
}

absl::StatusOr<std::shared_ptr<WritableSegment>> SegmentFiles::CreateSegment() {
  // Random, so that an index restored from an old disk never refers to a newer file.
  const uint64_t id = GenerateNonzeroNumber();
  const std::filesystem::path path = GetPath(id);
  FileDescriptor file = OpenFile(path, O_WRONLY | O_CREAT | O_EXCL);
  if (!file.IsOpen()) return MakeFileError("create", path, errno);
  auto segment = std::make_shared<WritableSegment>(id, path, std::move(file));
  writable_segments_[id] = segment;
  KL_RETURN_IF_ERROR(SyncDirectory(directory_));
  return segment;
}

absl::StatusOr<AppendedContent> SegmentFiles::AllocateExtent(std::string_view name, size_t size,
                                                             WriteMode mode) {
  std::shared_ptr<WritableSegment> dedicated_segment;
  const size_t stream_hash = std::hash<std::string_view>()(name.substr(0, name.find('/')));
  std::shared_ptr<WritableSegment>& segment =
      size >= kMinDedicatedSize
          ? dedicated_segment
          : active_segments_[mode][stream_hash % active_segments_[mode].size()];
  if (!segment || segment->error_number_ != 0 || segment->allocated_size_ + size > kSegmentSize) {
    KL_ASSIGN_OR_RETURN(segment, CreateSegment());
    if (mode == kDirect) EnableDirectIo(segment->file_);
  }
  const Extent extent{segment->id_, segment->allocated_size_, size};
  segment->allocated_size_ += AlignToBlock(size);
  return AppendedContent{segment, extent};
}

absl::Status SegmentFiles::ReclaimSegment(uint64_t segment, std::vector<Extent> released_extents) {
  // Writers are checked before the index, because only a writer can add an extent.
  std::unique_lock lock(mutex_);
  const bool is_writable = writable_segments_.contains(segment);
  lock.unlock();
  KL_ASSIGN_OR_RETURN(const std::vector<Extent> occupied, index_.ListExtents(segment, 1));
  if (occupied.empty() && !is_writable) {
    unlink(GetPath(segment).c_str());
  } else if (!released_extents.empty()) {
    PunchHoles(GetPath(segment), std::move(released_extents));
  }
  return absl::OkStatus();
}

absl::Status SegmentFiles::ReclaimInheritedSegment(uint64_t segment) {
  KL_ASSIGN_OR_RETURN(std::vector<Extent> occupied, index_.ListExtents(segment, SIZE_MAX));
  std::error_code error;
  const uint64_t file_size = std::filesystem::file_size(GetPath(segment), error);
  if (!error) occupied.push_back({segment, AlignToBlock(file_size), 0});
  std::vector<Extent> gaps;
  uint64_t gap_offset = 0;
  for (const Extent& extent : occupied) {
    if (extent.offset > gap_offset)
      gaps.push_back({segment, gap_offset, extent.offset - gap_offset});
    gap_offset = std::max(gap_offset, extent.offset + AlignToBlock(extent.size));
  }
  return ReclaimSegment(segment, std::move(gaps));
}

}  // namespace keylease::store
