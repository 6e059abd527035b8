#include "metadata/etcd_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "absl/algorithm/container.h"
#include "absl/strings/match.h"
#include "base/file_io.h"
#include "base/identifiers.h"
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

constexpr char kOwnerFileName[] = "node-name";

absl::Status CheckSpace(const v1::NodeConfig& config, uint64_t reclaimable_bytes) {
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(config.data_directory(), error).available;
  if (error || free_bytes + reclaimable_bytes >= kMinFreeBytes) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable, fmt::format("{} has less than {} bytes free",
                                                        config.data_directory(), kMinFreeBytes));
}

absl::Status RemoveDirectory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  return error ? MakeFileError("erase", directory, error.value()) : absl::OkStatus();
}

// Does nothing unless `source` exists.
absl::Status ReplaceDirectory(const std::filesystem::path& source,
                              const std::filesystem::path& destination) {
  std::error_code error;
  if (std::filesystem::exists(source, error)) {
    KL_RETURN_IF_ERROR(RemoveDirectory(destination));
    std::filesystem::rename(source, destination, error);
  }
  if (error) return MakeFileError("rename", source, error.value());
  return SyncDirectory(destination.parent_path());
}

std::filesystem::path GetUnreadableDirectory(const std::filesystem::path& directory) {
  return directory.string() + "-unreadable";
}

absl::StatusOr<bool> HasVoterLog(const std::filesystem::path& directory) {
  const absl::StatusOr<v1::LogSummary> log = ReadLogSummary(directory);
  if (!log.ok() && !IsLogLost(log.status())) return log.status();
  return log.ok() && IsVoterLog(*log);
}

absl::Status ClearDirectoryForJoin(const std::filesystem::path& directory, size_t voter_count) {
  const std::filesystem::path retained_directory = GetRetainedDirectory(directory);
  if (voter_count > 1) {
    KL_RETURN_IF_ERROR(RemoveDirectory(retained_directory));
    return RemoveDirectory(directory);
  }
  std::error_code error;
  const bool has_retained_directory = std::filesystem::exists(retained_directory, error);
  if (error) return MakeFileError("find", retained_directory, error.value());
  if (has_retained_directory) {
    KL_ASSIGN_OR_RETURN(const bool has_voter_log, HasVoterLog(directory));
    // The learner of an abandoned join has no write that the retained log lacks.
    if (!has_voter_log) return RemoveDirectory(directory);
  }
  return ReplaceDirectory(directory, retained_directory);
}

}  // namespace

std::filesystem::path GetRetainedDirectory(const std::filesystem::path& directory) {
  return directory.string() + "-retained";
}

bool IsVoterLog(const v1::LogSummary& log) {
  return absl::c_linear_search(log.voter_ids(), log.member_id());
}

bool IsLogLost(const absl::Status& read_status) {
  return absl::IsNotFound(read_status) || absl::IsDataLoss(read_status);
}

bool IsFileSystemDamage(const absl::Status& read_status) {
  constexpr std::array kErrorNumbers = {EIO, EBADMSG, EUCLEAN, ELOOP, ENOTDIR, EISDIR};
  // MakeFileError ends its message with this text.
  return absl::c_any_of(kErrorNumbers, [&](int error_number) {
    return absl::EndsWith(read_status.message(), std::generic_category().message(error_number));
  });
}

absl::Status WriteLogOwner(const std::filesystem::path& directory, const std::string& name) {
  const std::filesystem::path path = directory / kOwnerFileName;
  if (ReadFile(path).value_or("") == name) return absl::OkStatus();
  return WriteFileAtomically(path, name, kPrivateFileMode);
}

absl::StatusOr<v1::LogSummary> ReadOwnLogSummary(const std::filesystem::path& directory,
                                                 const std::string& name) {
  const absl::StatusOr<std::string> content = ReadFile(directory / kOwnerFileName);
  if (!content.ok() && !absl::IsNotFound(content.status()) &&
      !IsFileSystemDamage(content.status())) {
    return content.status();
  }
  // Releases before 0.5.1 recorded no owner, and a damaged file names no other node.
  const std::string owner = content.value_or(name);
  if (owner == name || !ValidateName("node", owner).ok()) return ReadLogSummary(directory);
  return MakeError(ErrorCode::kDataLoss, fmt::format("{} is a copy of the directory of node {}",
                                                     directory.string(), QuoteText(owner)));
}

DirectoryUsage MeasureDirectory(const std::filesystem::path& directory) {
  DirectoryUsage usage;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const uint64_t file_bytes = entry->file_size(error);
    if (error) continue;
    usage.byte_count += file_bytes;
    usage.last_write_time = std::max(usage.last_write_time, entry->last_write_time(error));
  }
  return usage;
}

absl::Status CheckSpaceForJoin(const v1::NodeConfig& config) {
  return CheckSpace(config, MeasureDirectory(GetEtcdDirectory(config)).byte_count);
}

absl::Status CheckResources(const v1::NodeConfig& config) {
  KL_RETURN_IF_ERROR(CheckSpace(config, /*reclaimable_bytes=*/0));
  for (const std::string& address :
       {config.node().etcd_client_address(), config.node().etcd_peer_address()}) {
    KL_RETURN_IF_ERROR(ListenOnAddress(GetBindAddress(config, address)).status());
  }
  return absl::OkStatus();
}

absl::Status PrepareDirectory(const std::filesystem::path& directory, EtcdStartMode mode,
                              uint64_t min_term, size_t voter_count) {
  if (min_term > 0) KL_RETURN_IF_ERROR(RaiseLogTerm(directory, min_term));
  if (mode == EtcdStartMode::kBootstrap) KL_RETURN_IF_ERROR(SetEtcdDirectoryAside(directory));
  if (mode == EtcdStartMode::kSoleVoter) {
    KL_ASSIGN_OR_RETURN(const bool has_voter_log, HasVoterLog(directory));
    if (!has_voter_log) {
      KL_RETURN_IF_ERROR(ReplaceDirectory(GetRetainedDirectory(directory), directory));
    }
    KL_RETURN_IF_ERROR(CommitWholeLog(directory));
  }
  if (mode == EtcdStartMode::kJoin)
    KL_RETURN_IF_ERROR(ClearDirectoryForJoin(directory, voter_count));
  return CreateDirectories(directory, S_IRWXU);
}

absl::Status KeepUnreadableLog(const v1::NodeConfig& config) {
  if (!CheckSpace(config, /*reclaimable_bytes=*/0).ok()) return absl::OkStatus();
  const std::filesystem::path directory = GetEtcdDirectory(config);
  return ReplaceDirectory(directory, GetUnreadableDirectory(directory));
}

absl::Status RemoveRetainedDirectory(const std::filesystem::path& directory) {
  // Its damage may prevent the removal.
  RemoveDirectory(GetUnreadableDirectory(directory)).IgnoreError();
  return RemoveDirectory(GetRetainedDirectory(directory));
}

}  // namespace keylease::metadata
