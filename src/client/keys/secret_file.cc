// A secret file is the magic bytes, a 32-bit little-endian format version, the secret key
// identifier, the seed, the parameter digest, and the SHA-256 of all that. Every version
// ends with that checksum, which tells a corrupt version field from a newer format.
#include "client/keys/secret_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/str_split.h"
#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/protected_file.h"
#include "client/keys/secret_directory.h"
#include "client/little_endian.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "KLSECRET";
constexpr size_t kIdOffset = kMagic.size() + sizeof(uint32_t);
constexpr size_t kSeedOffset = kIdOffset + kSecretKeyIdSize;
constexpr size_t kParametersOffset = kSeedOffset + sizeof(SecretSeed::bytes);
constexpr size_t kChecksumOffset = kParametersOffset + kDigestSize;
constexpr size_t kFileSize = kChecksumOffset + kDigestSize;

// A generation's file has its secret's identifier in its name, and only it has a parameter digest.
bool MatchesName(const SecretFile& secret, const fs::path& path) {
  const std::string stem = path.stem();
  const std::vector<std::string> fields = absl::StrSplit(stem, '-');
  const std::string id = EncodeHex(secret.seed.secret_key_id);
  if (fields.front() == "generation") {
    return fields.size() != 3 || fields[2].size() != id.size() || fields[2] == id;
  }
  const bool has_digest =
      secret.parameters_digest.find_first_not_of('\0', 2 * sizeof(uint64_t)) != std::string::npos;
  return !has_digest || !(stem.starts_with(kTargetPrefix) || stem.starts_with(kLabelKeyPrefix) ||
                          path.filename() == kSigningFile);
}

}  // namespace

std::string SerializeSecretFile(const SecretFile& secret) {
  std::string content(kMagic);
  content.reserve(kFileSize);
  AppendField(content, kSecretFileVersion);
  content += secret.seed.secret_key_id;
  AppendField(content, secret.seed.bytes);
  content += secret.parameters_digest;
  content.resize(kChecksumOffset);
  content += ComputeDigest(content);
  return content;
}

absl::StatusOr<SecretFile> ReadSecretFile(const fs::path& path,
                                          const std::optional<std::string>& other_passphrase) {
  KL_ASSIGN_OR_RETURN(std::string content, ReadProtectedFile(path, other_passphrase));
  const absl::Cleanup cleanser = [&content] { OPENSSL_cleanse(content.data(), content.size()); };
  const std::string_view bytes = content;
  const std::string description = "secret key file " + QuoteText(path.string());
  const bool is_intact =
      bytes.starts_with(kMagic) && bytes.size() >= kIdOffset + kDigestSize &&
      bytes.ends_with(ComputeDigest(bytes.substr(0, bytes.size() - kDigestSize)));
  if (is_intact) {
    KL_RETURN_IF_ERROR(CheckFormatVersion(description, LoadField<uint32_t>(bytes, kMagic.size()),
                                          kSecretFileVersion));
  }
  if (!is_intact || bytes.size() != kFileSize) {
    return MakeError(ErrorCode::kDataLoss, description + " is corrupt; restore it from a backup");
  }
  SecretFile secret;
  secret.seed.secret_key_id = bytes.substr(kIdOffset, kSecretKeyIdSize);
  std::copy_n(bytes.begin() + kSeedOffset, secret.seed.bytes.size(), secret.seed.bytes.begin());
  secret.parameters_digest = bytes.substr(kParametersOffset, kDigestSize);
  if (!MatchesName(secret, path)) {
    return MakeError(ErrorCode::kDataLoss,
                     description + " holds another file's secret; restore it from a backup");
  }
  return secret;
}

absl::Status InheritGroupAccess(const fs::path& path) {
  struct stat directory{};
  if (stat(path.parent_path().c_str(), &directory) != 0 || (directory.st_mode & S_IXGRP) == 0) {
    return absl::OkStatus();
  }
  bool is_shared = (directory.st_mode & S_ISGID) != 0;
  KL_ASSIGN_OR_RETURN(const auto other_paths, ListFiles(path.parent_path(), "", ".key"));
  for (const fs::path& other_path : other_paths) {
    if (other_path == path) continue;
    struct stat other{};
    is_shared = stat(other_path.c_str(), &other) == 0 && (other.st_mode & S_IRGRP) != 0 &&
                other.st_gid == directory.st_gid;
    if (!is_shared) break;
  }
  if (!is_shared || (chown(path.c_str(), static_cast<uid_t>(-1), directory.st_gid) == 0 &&
                     chmod(path.c_str(), kPrivateFileMode | S_IRGRP) == 0)) {
    return absl::OkStatus();
  }
  return MakeFileError("give the directory's group access to", path, errno);
}

}  // namespace keylease::client
