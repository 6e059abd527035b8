#include "client/keys/roster_pins.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/keys/secret_directory.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPinPrefix = "roster-";
constexpr std::string_view kPinExtension = ".pinned";
// In HOME/studies/CONSORTIUM/. It has the digest in hexadecimal.
constexpr std::string_view kRosterFile = "first-roster";

std::string GetPinName(std::string_view consortium_id, std::string_view hex_digest) {
  return fmt::format("{}{}-{}{}", kPinPrefix, consortium_id, hex_digest, kPinExtension);
}

bool IsHexDigest(std::string_view text) {
  return text.size() == 2 * kDigestSize && std::ranges::all_of(text, absl::ascii_isxdigit);
}

}  // namespace

absl::StatusOr<std::set<std::string>> ListRosterPins(const fs::path& root) {
  std::set<std::string> names;
  KL_ASSIGN_OR_RETURN(const auto paths,
                      ListFiles(root / kSecretDirectoryName, kPinPrefix, kPinExtension));
  for (const fs::path& path : paths) names.insert(path.filename());
  std::error_code ignored;
  if (fs::is_regular_file(root / kStudyDirectoryName, ignored)) return names;
  KL_ASSIGN_OR_RETURN(const auto directories, ListDirectory(root / kStudyDirectoryName));
  for (const fs::path& directory : directories) {
    if (fs::is_regular_file(directory, ignored)) continue;
    const fs::path path = directory / kRosterFile;
    const absl::StatusOr<std::string> hex_digest = ReadFile(path);
    if (HasErrorCode(hex_digest.status(), ErrorCode::kNotFound)) continue;
    KL_RETURN_IF_ERROR(hex_digest.status());
    // A corrupt file must not stop a backup. PinFirstRoster refuses it.
    if (IsHexDigest(*hex_digest))
      names.insert(GetPinName(directory.filename().string(), *hex_digest));
  }
  return names;
}

absl::StatusOr<bool> PinFirstRoster(const fs::path& home, const std::string& consortium_id,
                                    const std::string& roster_digest) {
  const fs::path path = home / kStudyDirectoryName / consortium_id / kRosterFile;
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), kSecretDirectoryMode));
  KL_ASSIGN_OR_RETURN(const FileLock lock, LockDirectory(path));
  const std::string name = GetPinName(consortium_id, EncodeHex(roster_digest));
  const std::string prefix = fmt::format("{}{}-", kPinPrefix, consortium_id);
  KL_ASSIGN_OR_RETURN(const std::set<std::string> names, ListRosterPins(home));
  if (std::ranges::any_of(names, [&](const std::string& other) {
        return other != name && other.size() == name.size() && other.starts_with(prefix);
      })) {
    return false;
  }
  const absl::StatusOr<std::string> hex_digest = ReadFile(path);
  if (!hex_digest.ok() || !IsHexDigest(*hex_digest)) {
    if (!HasErrorCode(hex_digest.status(), ErrorCode::kNotFound) && !names.contains(name)) {
      return MakeError(ErrorCode::kDataLoss,
                       fmt::format("{} is corrupt; replace it by another member's copy",
                                   QuoteText(path.string())));
    }
    KL_RETURN_IF_ERROR(WriteFileAtomically(path, EncodeHex(roster_digest)));
  }
  std::error_code ignored;
  const fs::path secret_directory = home / kSecretDirectoryName;
  if (fs::exists(secret_directory / name, ignored) || access(secret_directory.c_str(), W_OK) != 0) {
    return true;
  }
  KL_ASSIGN_OR_RETURN(const SecretDirectory directory, SecretDirectory::Lock(home));
  KL_RETURN_IF_ERROR(directory.WriteFile(name, ""));
  AddBackupNotice(fmt::format("{} records the first holders of consortium {}",
                              QuoteText((secret_directory / name).string()), consortium_id));
  return true;
}

}  // namespace keylease::client
