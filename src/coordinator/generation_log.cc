#include "coordinator/generation_log.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/deterministic_serialization.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "base/status.h"
#include "tenancy/key_restrictions.h"
#include "tenancy/retention_period.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kIdSize = 16;

absl::StatusOr<int64_t> ReadChangeTimeNs(const std::filesystem::path& path) {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) return MakeFileError("read", path, errno);
  return attributes.st_ctim.tv_sec * 1'000'000'000 + attributes.st_ctim.tv_nsec;
}

// The file has the message, followed by its SHA-256.
absl::StatusOr<v1::GenerationLog> ReadLog(const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(const std::string file, ReadFile(path));
  const std::string_view bytes(file.data(), file.size() - std::min(file.size(), kDigestSize));
  if (!file.ends_with(ComputeDigest(bytes))) {
    return MakeError(ErrorCode::kDataLoss, "the generation log is corrupt");
  }
  return ParseVersioned<v1::GenerationLog, kGenerationLogVersion>("generation log", bytes);
}

// Returns the content of the anchor file.
std::string ComputeAnchorDigest(v1::GenerationLog log) {
  log.clear_anchor_change_unix_ns();
  return ComputeDigest(SerializeDeterministically(log));
}

}  // namespace

GenerationLog::GenerationLog(const std::filesystem::path& directory, std::string id_seed)
    : log_path_(directory / "generation-log"),
      anchor_path_(directory / "generation-log.anchor"),
      fingerprint_archive_(directory / "seal-fingerprints"),
      id_seed_(std::move(id_seed)) {}

absl::StatusOr<v1::GenerationLog> GenerationLog::ReadOrCreate() {
  const absl::MutexLock lock(&mutex_);
  return LoadOrCreate();
}

absl::Status GenerationLog::RecordGeneration(const std::string& tenant, uint64_t generation,
                                             const v1::KeyRestrictions& restrictions) {
  return AddOrInvalidate([&](v1::GenerationLog& log) {
    uint64_t& highest_generation = (*log.mutable_generations())[tenant];
    const bool adds_restrictions =
        restrictions.ByteSizeLong() > 0 &&
        MergeCommittedRestrictions(restrictions, (*log.mutable_key_restrictions())[tenant]);
    if (highest_generation >= generation) return adds_restrictions;
    highest_generation = generation;
    return true;
  });
}

absl::Status GenerationLog::RecordRetention(const std::string& tenant,
                                            const v1::RetentionPeriods& periods) {
  return AddOrInvalidate([&](v1::GenerationLog& log) {
    v1::RetentionPeriods& entry = (*log.mutable_retention_periods())[tenant];
    // Such a change may still be the later one, if the record has been rolled back.
    if (periods.revision() <= entry.revision()) return ExtendPeriods(periods, entry);
    entry = periods;
    return true;
  });
}

absl::Status GenerationLog::AddOrInvalidate(
    const std::function<bool(v1::GenerationLog&)>& add_entry) {
  const absl::MutexLock lock(&mutex_);
  absl::StatusOr<v1::GenerationLog> log = LoadOrCreate();
  absl::Status status = log.status();
  if (status.ok() && add_entry(*log)) status = SaveLog(*log);
  if (status.ok()) return status;
  LogEvent(LogLevel::kWarning, "generation_log_failed", {{"error", status}});
  return InvalidateLog();
}

absl::Status GenerationLog::RewriteLog() {
  const absl::MutexLock lock(&mutex_);
  KL_ASSIGN_OR_RETURN(v1::GenerationLog log, LoadOrCreate());
  return SaveLog(log);
}

absl::StatusOr<v1::GenerationLog> GenerationLog::LoadOrCreate() {
  const absl::StatusOr<int64_t> change_time_ns = ReadChangeTimeNs(anchor_path_);
  if (absl::StatusOr<v1::GenerationLog> stored = ReadLog(log_path_);
      stored.ok() && change_time_ns.ok() && stored->anchor_change_unix_ns() == *change_time_ns &&
      ReadFile(anchor_path_).value_or("") == ComputeAnchorDigest(*stored)) {
    return stored;
  }
  KL_RETURN_IF_ERROR(CreateDirectories(anchor_path_.parent_path(), S_IRWXU));
  v1::GenerationLog log;
  log.set_format_version(kGenerationLogVersion);
  id_seed_ = ComputeDigest(id_seed_);
  log.set_id(id_seed_.substr(0, kIdSize));
  KL_RETURN_IF_ERROR(SaveLog(log));
  return log;
}

absl::Status GenerationLog::SaveLog(v1::GenerationLog& log) const {
  KL_RETURN_IF_ERROR(WriteFileAtomically(anchor_path_, ComputeAnchorDigest(log), kPrivateFileMode));
  KL_ASSIGN_OR_RETURN(const int64_t change_time_ns, ReadChangeTimeNs(anchor_path_));
  log.set_anchor_change_unix_ns(change_time_ns);
  // A release that does not know a field keeps its bytes, and must compute the same anchor digest.
  const std::string bytes = SerializeDeterministically(log);
  return WriteFileAtomically(log_path_, bytes + ComputeDigest(bytes), kPrivateFileMode);
}

absl::Status GenerationLog::InvalidateLog() const {
  if (unlink(anchor_path_.c_str()) == 0) return SyncDirectory(anchor_path_.parent_path());
  return errno == ENOENT ? absl::OkStatus() : MakeFileError("remove", anchor_path_, errno);
}

}  // namespace keylease::coordinator
