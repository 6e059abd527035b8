#include "worker/keys/key_disk_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/logging.h"
#include "base/status.h"
#include "runtime/combinators.h"

namespace keylease::worker {
namespace {

using std::filesystem::path;

// A read that takes longer than this, plus its bytes at the least speed, goes to the network.
constexpr std::chrono::seconds kReadTimeout{1};
constexpr uint64_t kMinBytesPerMillisecond = 25'000;
constexpr std::chrono::seconds kSuspensionDuration{10};

// A tenant's name contains no '+'.
std::string GetFileName(const plan::KeyDescriptor& key) {
  return fmt::format("{}+{}+{}", key.identity.tenant(), key.identity.generation(),
                     EncodeHex(key.entry.key_digest()));
}

// Returns generation 0 for a name that GetFileName has not made.
v1::GenerationIdentity ParseFileName(const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, '+');
  v1::GenerationIdentity identity;
  if (uint64_t generation = 0; fields.size() == 3 && absl::SimpleAtoi(fields[1], &generation)) {
    identity.set_tenant(fields[0]);
    identity.set_generation(generation);
  }
  return identity;
}

uint64_t GetEndOffset(const plan::KeyRequirement& slice) {
  return slice.key->piece_offsets[slice.limb_count + 1];
}

// Returns the time of writing, the name and the size of each file, oldest first.
auto ListFiles(const path& directory) {
  std::vector<std::tuple<std::filesystem::file_time_type, std::string, uint64_t>> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const uint64_t byte_count = entry->file_size(error);
    if (error) continue;
    files.emplace_back(entry->last_write_time(error), entry->path().filename(), byte_count);
  }
  std::ranges::sort(files);
  return files;
}

absl::StatusOr<Buffer> ReadRange(const path& file_path, uint64_t offset, uint64_t end_offset) {
  const FileDescriptor file(open(file_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsOpen()) return MakeFileError("open", file_path, errno);
  Buffer bytes = Buffer::Allocate(end_offset - offset);
  const ssize_t size =
      pread(file.Get(), bytes.GetMutableSpan().data(), bytes.GetSize(), static_cast<off_t>(offset));
  if (size < 0) return MakeFileError("read", file_path, errno);
  posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
  return bytes.GetSlice(0, size);
}

absl::Status WriteKey(const path& file_path, const ckks::ResidentKey& key, uint32_t limb_count) {
  KL_RETURN_IF_ERROR(CreateDirectories(file_path.parent_path()));
  const FileDescriptor file(
      open(file_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, kPrivateFileMode));
  if (!file.IsOpen()) return MakeFileError("create", file_path, errno);
  KL_RETURN_IF_ERROR(WriteBytes(file.Get(), key.GetHeaderBytes(), file_path));
  for (uint32_t index = 1; index <= limb_count; ++index) {
    KL_ASSIGN_OR_RETURN(const std::string segment, key.SerializeSegment(index));
    KL_RETURN_IF_ERROR(WriteBytes(file.Get(), segment, file_path));
  }
  // Only pages that have reached the disk can be dropped.
  sync_file_range(file.Get(), 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
  return absl::OkStatus();
}

}  // namespace

KeyDiskCache::KeyDiskCache(Runtime& runtime, path directory, uint64_t budget_bytes)
    : runtime_(runtime), directory_(std::move(directory)), budget_bytes_(budget_bytes) {}

Task<void> KeyDiskCache::Open() {
  const auto files = co_await RunOnPool(runtime_, Pool::kDisk,
                                        [directory = directory_] { return ListFiles(directory); });
  for (const auto& [write_time, name, byte_count] : files) {
    files_[name] = {byte_count, ++use_count_};
    used_bytes_ += byte_count;
  }
  EvictFiles(budget_bytes_);
}

bool KeyDiskCache::Contains(const plan::KeyRequirement& slice) const {
  const auto file = files_.find(GetFileName(*slice.key));
  return file != files_.end() && file->second.byte_count >= GetEndOffset(slice);
}

bool KeyDiskCache::CanRead(const plan::KeyRequirement& slice) const {
  return !files_.empty() && IsUsable() && Contains(slice);
}

Task<absl::StatusOr<Buffer>> KeyDiskCache::Read(plan::KeyRequirement slice, uint64_t offset) {
  const std::string name = GetFileName(*slice.key);
  files_.at(name).last_use = ++use_count_;
  const uint64_t end_offset = GetEndOffset(slice);
  const std::chrono::milliseconds transfer_time((end_offset - offset) / kMinBytesPerMillisecond);
  absl::StatusOr<Buffer> bytes = co_await WithTimeout(
      runtime_, kReadTimeout + transfer_time,
      RunOnPool(runtime_, Pool::kDisk,
                std::bind_front(ReadRange, directory_ / name, offset, end_offset)));
  if (!bytes.ok()) SuspendUse(bytes.status());
  co_return bytes;
}

bool KeyDiskCache::ShouldWrite(const plan::KeyRequirement& slice) const {
  return GetEndOffset(slice) <= budget_bytes_ && IsUsable() && !Contains(slice);
}

Task<void> KeyDiskCache::Write(plan::KeyRequirement slice,
                               std::shared_ptr<const ckks::ResidentKey> resident,
                               std::shared_ptr<const void> lease) {
  const std::string name = GetFileName(*slice.key);
  const uint64_t byte_count = GetEndOffset(slice);
  RemoveFile(name);
  EvictFiles(budget_bytes_ - byte_count);
  files_[name] = {byte_count, ++use_count_};
  used_bytes_ += byte_count;
  const Semaphore::Permit lock = co_await change_lock_.Acquire();
  const absl::Status status = co_await RunOnPool(
      runtime_, Pool::kDisk, [file_path = directory_ / name, slice, resident, lease] {
        return WriteKey(file_path, *resident, slice.limb_count);
      });
  if (status.ok()) co_return;
  RemoveFile(name);
  SuspendUse(status);
}

std::vector<std::string> KeyDiskCache::ListKeyDigests() const {
  std::vector<std::string> digests;
  digests.reserve(files_.size());
  for (const auto& [name, file] : files_) {
    digests.push_back(absl::HexStringToBytes(name.substr(name.rfind('+') + 1)));
  }
  return digests;
}

void KeyDiskCache::Remove(const plan::KeyDescriptor& key) { RemoveFile(GetFileName(key)); }

void KeyDiskCache::RemoveRetired(
    absl::FunctionRef<bool(const v1::GenerationIdentity&)> is_retired) {
  for (auto next = files_.begin(); next != files_.end();) {
    const std::string name = (next++)->first;
    if (is_retired(ParseFileName(name))) RemoveFile(name);
  }
}

void KeyDiskCache::SuspendUse(const absl::Status& status) {
  if (!IsUsable()) return;
  LogEvent(LogLevel::kWarning, "key_disk_cache_suspended", {{"error", status}});
  resume_time_ = runtime_.GetTime() + kSuspensionDuration;
}

void KeyDiskCache::RemoveFile(const std::string& name) {
  const auto file = files_.extract(name);
  if (file.empty()) return;
  used_bytes_ -= file.mapped().byte_count;
  removals_.Spawn(UnlinkFile(directory_ / file.key()));
}

Task<void> KeyDiskCache::UnlinkFile(path file_path) {
  const Semaphore::Permit lock = co_await change_lock_.Acquire();
  co_await RunOnPool(runtime_, Pool::kDisk, [file_path] { unlink(file_path.c_str()); });
}

void KeyDiskCache::EvictFiles(uint64_t max_bytes) {
  const auto get_last_use = [](const auto& file) { return file.second.last_use; };
  while (used_bytes_ > max_bytes) {
    RemoveFile(std::ranges::min_element(files_, {}, get_last_use)->first);
  }
}

}  // namespace keylease::worker
