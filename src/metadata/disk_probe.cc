#include "metadata/disk_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/file_io.h"
#include "runtime/combinators.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::milliseconds kProbeInterval{250};

// A failure is no evidence of a slow disk, and etcd reports its own.
void SynchronizeFile(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivateFileMode));
  if (file.IsOpen() && WriteBytes(file.Get(), "\n", path).ok()) fdatasync(file.Get());
}

}  // namespace

DiskProbe::DiskProbe(Runtime& runtime, const std::filesystem::path& directory) : runtime_(runtime) {
  task_.Spawn(RunProbes(directory / "disk-probe"));
}

Duration DiskProbe::GetLatency() const {
  const Duration running_latency = start_time_ ? runtime_.GetTime() - *start_time_ : Duration();
  return std::min(last_latency_, std::max(earlier_latency_, running_latency));
}

Task<void> DiskProbe::RunProbes(std::filesystem::path path) {
  while (true) {
    start_time_ = runtime_.GetTime();
    co_await RunOnPool(runtime_, Pool::kDisk, std::bind_front(SynchronizeFile, path));
    const Duration latency = runtime_.GetTime() - *std::exchange(start_time_, std::nullopt);
    earlier_latency_ = std::exchange(last_latency_, latency);
    co_await runtime_.Sleep(std::max<Duration>(kProbeInterval - latency, {}));
  }
}

}  // namespace keylease::metadata
