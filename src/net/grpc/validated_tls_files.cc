#include "net/grpc/validated_tls_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <list>
#include <mutex>
#include <thread>

#include "base/digest.h"
#include "base/file_descriptor.h"
#include "base/file_io.h"
#include "base/status.h"
#include "runtime/asio/tls_session.h"

namespace keylease {
namespace {

constexpr std::chrono::seconds kRefreshInterval{1};
// gRPC's watcher stops only after the last user has gone, and must not find a number reused.
constexpr int kUnusedRefreshCount = 10;

// The identity and the authority.
using Copies = std::array<FileDescriptor, 2>;

v1::TlsFiles GetPaths(const Copies& copies) {
  v1::TlsFiles paths;
  paths.set_identity(fmt::format("/proc/self/fd/{}", copies[0].Get()));
  paths.set_authority_certificate(fmt::format("/proc/self/fd/{}", copies[1].Get()));
  return paths;
}

class Mirror {
 public:
  explicit Mirror(v1::TlsFiles source) : source_(std::move(source)) {}

  bool Follows(const v1::TlsFiles& source) const {
    return source.identity() == source_.identity() &&
           source.authority_certificate() == source_.authority_certificate();
  }
  // Null until Refresh has succeeded.
  const std::shared_ptr<const v1::TlsFiles>& GetCopyPaths() const { return copy_paths_; }
  bool IsInUse() const { return copy_paths_.use_count() > 1; }
  // Call it once per kRefreshInterval.
  bool HasExpired() {
    unused_count_ = IsInUse() ? 0 : unused_count_ + 1;
    return unused_count_ > kUnusedRefreshCount;
  }

  // Keeps the previous copies after an error.
  absl::Status Refresh() {
    KL_ASSIGN_OR_RETURN(const std::string identity, ReadFile(source_.identity()));
    KL_ASSIGN_OR_RETURN(const std::string authority, ReadFile(source_.authority_certificate()));
    std::string digest = ComputeDigest(identity) + ComputeDigest(authority);
    unused_count_ = 0;
    if (digest == digest_) return absl::OkStatus();
    Copies copies;
    KL_ASSIGN_OR_RETURN(copies[0], CreateCopy(identity));
    KL_ASSIGN_OR_RETURN(copies[1], CreateCopy(authority));
    KL_RETURN_IF_ERROR(TlsCredentials::Load(GetPaths(copies)).status());
    if (copy_paths_) {
      // A path leads to the old copy or to the new one at every instant.
      for (const size_t index : {0, 1}) dup3(copies[index].Get(), copies_[index].Get(), O_CLOEXEC);
    } else {
      copies_ = std::move(copies);
      copy_paths_ = std::make_shared<const v1::TlsFiles>(GetPaths(copies_));
    }
    digest_ = std::move(digest);
    return absl::OkStatus();
  }

 private:
  static absl::StatusOr<FileDescriptor> CreateCopy(std::string_view content) {
    FileDescriptor file(memfd_create("keylease-tls", MFD_CLOEXEC));
    if (write(file.Get(), content.data(), content.size()) == std::ssize(content)) return file;
    return MakeError(ErrorCode::kUnavailable, "cannot create a file in memory");
  }

  const v1::TlsFiles source_;
  Copies copies_;
  std::shared_ptr<const v1::TlsFiles> copy_paths_;
  std::string digest_;
  int unused_count_ = 0;
};

struct Registry {
  std::mutex mutex;
  std::list<Mirror> mirrors;
  bool has_thread = false;
};

void RefreshMirrors(Registry& registry) {
  pthread_setname_np(pthread_self(), "tls-files");
  while (true) {
    std::this_thread::sleep_for(kRefreshInterval);
    const std::lock_guard lock(registry.mutex);
    registry.mirrors.remove_if([](Mirror& mirror) { return mirror.HasExpired(); });
    for (Mirror& mirror : registry.mirrors) {
      if (mirror.IsInUse()) mirror.Refresh().IgnoreError();
    }
    registry.has_thread = !registry.mirrors.empty();
    if (!registry.has_thread) return;
  }
}

}  // namespace

absl::StatusOr<std::shared_ptr<const v1::TlsFiles>> MirrorTlsFiles(const v1::TlsFiles& files) {
  static auto& registry = *new Registry;
  const std::lock_guard lock(registry.mutex);
  if (!registry.has_thread) {
    std::thread([] { RefreshMirrors(registry); }).detach();
    registry.has_thread = true;
  }
  auto mirror = std::ranges::find_if(registry.mirrors,
                                     [&](const Mirror& other) { return other.Follows(files); });
  if (mirror == registry.mirrors.end()) mirror = registry.mirrors.emplace(mirror, files);
  KL_RETURN_IF_ERROR(mirror->Refresh());
  return mirror->GetCopyPaths();
}

}  // namespace keylease
