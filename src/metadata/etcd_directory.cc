#include "metadata/etcd_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "base/file_io.h"
#include "base/status.h"
#include "metadata/member_history.h"
#include "metadata/write_ahead_log.h"
#include "net/hosted_node.h"
#include "net/node.h"
#include "runtime/asio/socket.h"

namespace keylease::metadata {
namespace {

// etcd allocates its log in files of 64 MB, and exits when a write fails.
constexpr uint64_t kMinFreeBytes = 128'000'000;

}  // namespace

absl::Status CheckResources(const v1::NodeConfig& config) {
  std::error_code error;
  if (std::filesystem::space(config.data_directory(), error).available < kMinFreeBytes) {
    return MakeError(ErrorCode::kUnavailable, fmt::format("{} has less than {} bytes free",
                                                          config.data_directory(), kMinFreeBytes));
  }
  for (const std::string& address :
       {config.node().etcd_client_address(), config.node().etcd_peer_address()}) {
    KL_RETURN_IF_ERROR(ListenOnAddress(GetBindAddress(config, address)).status());
  }
  return absl::OkStatus();
}

absl::Status PrepareDirectory(const std::filesystem::path& directory, EtcdStartMode mode,
                              uint64_t min_term) {
  if (min_term > 0) KL_RETURN_IF_ERROR(RaiseLogTerm(directory, min_term));
  if (mode == EtcdStartMode::kBootstrap) KL_RETURN_IF_ERROR(SetEtcdDirectoryAside(directory));
  if (mode == EtcdStartMode::kSoleVoter) KL_RETURN_IF_ERROR(CommitWholeLog(directory));
  if (mode == EtcdStartMode::kJoin) {
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    if (error) return MakeFileError("erase", directory, error.value());
  }
  return CreateDirectories(directory, S_IRWXU);
}

}  // namespace keylease::metadata
