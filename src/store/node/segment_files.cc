#include "store/node/segment_files.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "common/file_io.h"
#include "common/identifiers.h"

namespace keylease::store {
namespace {

constexpr uint64_t kBlockSize = 4096;
constexpr uint64_t kSegmentSize = uint64_t{64} << 20;
// Such content gets its own file, synchronized by the caller's thread so that commits stay short.
constexpr uint64_t kMinDedicatedSize = uint64_t{8} << 20;
// The writeback of such content starts at once, on the caller's thread.
constexpr uint64_t kMinEarlyWritebackSize = uint64_t{256} << 10;
constexpr size_t kInheritedSegmentsPerPass = 256;

uint64_t AlignToBlock(uint64_t size) { return (size + kBlockSize - 1) / kBlockSize * kBlockSize; }

FileDescriptor OpenFile(const std::filesystem::path& path, int flags) {
  return FileDescriptor(open(path.c_str(), flags | O_CLOEXEC, kPrivateFileMode));
}

// Calls `transfer(done_size)`, which returns like pread, until `size` bytes are done. Returns the
// error number or 0.
template <typename Transfer>
int TransferAll(size_t size, const Transfer& transfer) {
  for (size_t done_size = 0; done_size < size;) {
    const ssize_t result = transfer(done_size);
    if (result == 0) return ENODATA;
    if (result < 0 && errno != EINTR) return errno;
    if (result > 0) done_size += result;
  }
  return 0;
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
  const int error_number = fdatasync(file_.Get()) == 0 ? 0 : errno;
  if (error_number != 0) has_failed_ = true;
  if (!has_failed_) return absl::OkStatus();
  return MakeFileError("synchronize", path_, error_number != 0 ? error_number : EIO);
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
  KL_ASSIGN_OR_RETURN(AppendedContent appended, AllocateExtent(name, content.size()));
  lock.unlock();
  WritableSegment& segment = *appended.segment;
  const int error_number = TransferAll(content.size(), [&](size_t done_size) {
    return pwrite(segment.file_.Get(), content.data() + done_size, content.size() - done_size,
                  static_cast<off_t>(appended.extent.offset + done_size));
  });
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

absl::StatusOr<StreamedPayload> SegmentFiles::OpenExtent(const Extent& extent) const {
  const std::filesystem::path path = GetPath(extent.segment);
  const auto file = std::make_shared<FileDescriptor>(OpenFile(path, O_RDONLY));
  if (!file->IsOpen()) {
    const int error_number = errno;
    const absl::Status status = MakeFileError("open", path, error_number);
    if (error_number == EMFILE || error_number == ENFILE) return status;
    return MakeError(ErrorCode::kDataLoss, std::string(status.message()));
  }
  return StreamedPayload{
      extent.size, [file, begin = extent.offset](size_t offset, std::span<char> piece) {
        const int error_number = TransferAll(piece.size(), [&](size_t done_size) {
          return pread(file->Get(), piece.data() + done_size, piece.size() - done_size,
                       static_cast<off_t>(begin + offset + done_size));
        });
        if (error_number != 0) std::fill(piece.begin(), piece.end(), '\0');
      }};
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

absl::StatusOr<AppendedContent> SegmentFiles::AllocateExtent(std::string_view name, size_t size) {
  std::shared_ptr<WritableSegment> dedicated_segment;
  const size_t stream_hash = std::hash<std::string_view>()(name.substr(0, name.find('/')));
  std::shared_ptr<WritableSegment>& segment =
      size >= kMinDedicatedSize ? dedicated_segment
                                : active_segments_[stream_hash % active_segments_.size()];
  if (!segment || segment->has_failed_ || segment->allocated_size_ + size > kSegmentSize) {
    KL_ASSIGN_OR_RETURN(segment, CreateSegment());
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
