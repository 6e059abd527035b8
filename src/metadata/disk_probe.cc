#include "metadata/disk_probe.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/file_io.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::milliseconds kProbeInterval{250};
constexpr std::chrono::milliseconds kResultPollInterval{5};
// The probe overwrites one block, which a full disk still permits.
constexpr uint64_t kMinFreeBytes = 4'000'000;

absl::Status SynchronizeFile(const std::filesystem::path& directory) {
  KL_RETURN_IF_ERROR(CreateDirectories(directory, S_IRWXU));
  const std::filesystem::path path = directory / "disk-probe";
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivateFileMode));
  if (!file.IsOpen()) return MakeFileError("open", path, errno);
  KL_RETURN_IF_ERROR(WriteBytes(file.Get(), "\n", path));
  if (fdatasync(file.Get()) != 0) return MakeFileError("synchronize", path, errno);
  std::error_code ignored;
  if (std::filesystem::space(directory, ignored).available >= kMinFreeBytes) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kDiskFull, fmt::format("the disk of {} is full", directory.string()));
}

}  // namespace

DiskProbe::DiskProbe(Runtime& runtime, std::filesystem::path directory)
    : runtime_(runtime), directory_(std::move(directory)) {
  task_.Spawn(RunProbes());
}

Duration DiskProbe::GetRunningLatency() const {
  return start_time_ ? runtime_.GetTime() - *start_time_ : Duration();
}

bool DiskProbe::IsHung() const {
  return GetRunningLatency() >= kHangTimeout || !abandoned_write_.expired();
}

absl::Status DiskProbe::MakeHangError() const {
  return MakeError(ErrorCode::kIoError, fmt::format("the disk of {} has not responded for {} s",
                                                    directory_.string(), kHangTimeout.count()));
}

Duration DiskProbe::GetLatency() const {
  if (IsHung()) return kHangTimeout;
  return std::min(last_latency_, std::max(earlier_latency_, GetRunningLatency()));
}

Task<void> DiskProbe::WaitForFirstResult() {
  while (!has_result_ && !IsHung()) co_await runtime_.Sleep(kResultPollInterval);
}

Task<void> DiskProbe::WaitForHang(Duration min_duration) {
  co_await runtime_.Sleep(min_duration);
  while (!IsHung()) co_await runtime_.Sleep(kProbeInterval);
}

Task<void> DiskProbe::RunProbes() {
  // On the pool's thread, so that the wait for a busy loop does not count as the disk's latency.
  const auto run_probe = [runtime = &runtime_, directory = directory_] {
    const TimePoint start_time = runtime->GetTime();
    absl::Status status = SynchronizeFile(directory);
    return std::pair(std::move(status), runtime->GetTime() - start_time);
  };
  while (true) {
    start_time_ = runtime_.GetTime();
    const auto [status, latency] = co_await RunOnPool(runtime_, Pool::kDisk, run_probe);
    status_ = status;
    earlier_latency_ = std::exchange(last_latency_, latency);
    start_time_.reset();
    has_result_ = true;
    co_await runtime_.Sleep(std::max<Duration>(kProbeInterval - last_latency_, {}));
  }
}

}  // namespace keylease::metadata
