#include "coordinator/fingerprint_archive.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/logging.h"
#include "base/status.h"

namespace keylease::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr char kExtension[] = ".fingerprint";

// The file has the message, followed by its SHA-256.
absl::StatusOr<v1::SealFingerprint> ReadFingerprint(const fs::path& path) {
  KL_ASSIGN_OR_RETURN(const std::string file, ReadFile(path));
  const std::string_view bytes(file.data(), file.size() - std::min(file.size(), kDigestSize));
  if (!file.ends_with(ComputeDigest(bytes))) {
    return MakeError(ErrorCode::kDataLoss, path.string() + " is corrupt");
  }
  return ParseVersioned<v1::SealFingerprint, kSealFingerprintVersion>("SEAL fingerprint", bytes);
}

absl::Status WriteFingerprint(const fs::path& path, const v1::GenerationIdentity& identity,
                              const std::string& ciphertext) {
  v1::SealFingerprint fingerprint;
  fingerprint.set_format_version(kSealFingerprintVersion);
  *fingerprint.mutable_identity() = identity;
  fingerprint.set_ciphertext(ciphertext);
  fingerprint.DiscardUnknownFields();
  const std::string bytes = fingerprint.SerializeAsString();
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), S_IRWXU));
  return WriteFileAtomically(path, bytes + ComputeDigest(bytes), kPrivateFileMode);
}

void LogFailure(const absl::Status& status) {
  LogEvent(LogLevel::kWarning, "fingerprint_archive_failed", {{"error", status}});
}

}  // namespace

absl::Status FingerprintArchive::AddFingerprint(const std::string& tenant,
                                                const v1::GenerationIdentity& identity,
                                                const std::string& ciphertext) {
  const absl::MutexLock lock(&mutex_);
  const fs::path path =
      GetTenantDirectory(tenant) / fmt::format("{:016x}-{}{}", identity.generation(),
                                               EncodeHex(identity.secret_key_id()), kExtension);
  if (ReadFingerprint(path).ok()) return absl::OkStatus();
  if (absl::Status status = WriteFingerprint(path, identity, ciphertext); !status.ok()) {
    LogFailure(status);
    return status;
  }
  const std::vector<fs::path> paths = ListPaths(tenant);
  std::error_code ignored;
  for (size_t index = 0; index + kMaxFingerprintCount < paths.size(); ++index) {
    fs::remove(paths[index], ignored);
  }
  return absl::OkStatus();
}

std::vector<v1::SealFingerprint> FingerprintArchive::ListFingerprints(const std::string& tenant) {
  const absl::MutexLock lock(&mutex_);
  std::vector<v1::SealFingerprint> fingerprints;
  for (const fs::path& path : ListPaths(tenant)) {
    if (absl::StatusOr<v1::SealFingerprint> fingerprint = ReadFingerprint(path); fingerprint.ok()) {
      fingerprints.push_back(*std::move(fingerprint));
    } else {
      LogFailure(fingerprint.status());
    }
  }
  return fingerprints;
}

std::vector<fs::path> FingerprintArchive::ListPaths(const std::string& tenant) const {
  auto paths = ListFiles(GetTenantDirectory(tenant), "", kExtension);
  if (!paths.ok()) LogFailure(paths.status());
  return std::move(paths).value_or(std::vector<fs::path>());
}

fs::path FingerprintArchive::GetTenantDirectory(const std::string& tenant) const {
  return directory_ / EncodeHex(ComputeDigest(tenant));
}

}  // namespace keylease::coordinator
