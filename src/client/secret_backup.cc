#include "client/secret_backup.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <string>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/protected_file.h"
#include "base/status.h"
#include "client/generation_history.h"
#include "client/home_seed.h"
#include "client/secret_file.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHomeSeedFile = "home.seed";

// Relative to `home`, in ascending order.
std::vector<fs::path> ListFiles(const fs::path& home) {
  std::vector<fs::path> names;
  std::error_code ignored;
  for (const fs::path directory : {"secrets", "seal"}) {
    for (const fs::directory_entry& entry : fs::directory_iterator(home / directory, ignored)) {
      const fs::path name = entry.path().filename();
      if (name.extension() == ".key" || name.extension() == ".withdrawn" ||
          name.extension() == ".fingerprint" || name == kPassphraseCheckFile) {
        names.push_back(directory / name);
      }
    }
  }
  if (fs::exists(home / kHomeSeedFile, ignored)) names.emplace_back(kHomeSeedFile);
  std::ranges::sort(names);
  return names;
}

// Two copies of such a file must agree. The others are markers, or serve in either version.
bool IsSecret(const fs::path& name) {
  return name.extension() == ".key" || name.extension() == ".fingerprint";
}

// Validates a file, and returns a digest that does not depend on its encryption at rest.
absl::StatusOr<std::string> DigestFile(const fs::path& home, const fs::path& name) {
  const fs::path path = home / name;
  if (name.extension() == ".key") {
    KL_ASSIGN_OR_RETURN(const SecretFile secret, ReadSecretFile(path));
    return ComputeDigest(
        {reinterpret_cast<const char*>(secret.seed.bytes.data()), secret.seed.bytes.size()});
  }
  KL_ASSIGN_OR_RETURN(const std::string content, ReadFile(path));
  if (name == kHomeSeedFile) KL_RETURN_IF_ERROR(LoadHomeSeed(home).status());
  return ComputeDigest(content);
}

// Fails with NOT_FOUND or DATA_LOSS if `copy` needs the file, whose intact content has `digest`.
absl::Status CompareFile(const fs::path& copy, const fs::path& name, const std::string& digest) {
  KL_ASSIGN_OR_RETURN(const std::string copy_digest, DigestFile(copy, name));
  if (copy_digest == digest || !IsSecret(name)) return absl::OkStatus();
  return MakeError(ErrorCode::kKeyMismatch,
                   fmt::format("{} holds another secret of the same name; move it away, or use "
                               "another directory",
                               QuoteText((copy / name).string())));
}

absl::Status CopyFile(const fs::path& source, const fs::path& destination, const fs::path& name) {
  KL_ASSIGN_OR_RETURN(std::string content, ReadFile(source / name));
  const absl::Cleanup cleanser = [&content] { OPENSSL_cleanse(content.data(), content.size()); };
  const fs::path path = destination / name;
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), kSecretDirectoryMode));
  if (name.extension() == ".key" && IsPlainSecretFile(content)) {
    KL_ASSIGN_OR_RETURN(std::string protected_content, ProtectContent(path.parent_path(), content));
    OPENSSL_cleanse(content.data(), content.size());
    content = std::move(protected_content);
  }
  KL_RETURN_IF_ERROR(WriteFileAtomically(path, content, kPrivateFileMode));
  return InheritGroupAccess(path);
}

absl::StatusOr<std::vector<fs::path>> ListFilesOrFail(const fs::path& home) {
  std::vector<fs::path> names = ListFiles(home);
  if (std::ranges::any_of(names, IsSecret)) return names;
  return MakeError(ErrorCode::kMissingKey, QuoteText(home.string()) + " holds no secret");
}

}  // namespace

absl::StatusOr<BackupReport> CopySecrets(const fs::path& source, const fs::path& destination) {
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> names, ListFilesOrFail(source));
  std::vector<fs::path> needed_names;
  for (const fs::path& name : names) {
    KL_ASSIGN_OR_RETURN(const std::string digest, DigestFile(source, name));
    const absl::Status status = CompareFile(destination, name, digest);
    if (HasErrorCode(status, ErrorCode::kNotFound) || HasErrorCode(status, ErrorCode::kDataLoss)) {
      needed_names.push_back(name);
    } else {
      KL_RETURN_IF_ERROR(status);
    }
  }
  for (const fs::path& name : needed_names) KL_RETURN_IF_ERROR(CopyFile(source, destination, name));
  // A host that is restored from the copy then also refuses the older generations.
  if (const uint64_t generation = GenerationHistory(source).GetNewestAcknowledged()) {
    KL_RETURN_IF_ERROR(GenerationHistory(destination).MarkAcknowledged(generation));
  }
  KL_ASSIGN_OR_RETURN(BackupReport report, VerifySecrets(source, destination));
  report.copied_file_count = needed_names.size();
  return report;
}

absl::StatusOr<BackupReport> VerifySecrets(const fs::path& original, const fs::path& copy) {
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> names, ListFilesOrFail(copy));
  for (const fs::path& name : names) KL_RETURN_IF_ERROR(DigestFile(copy, name).status());
  for (const fs::path& name : ListFiles(original)) {
    if (!IsSecret(name)) continue;
    KL_ASSIGN_OR_RETURN(const std::string digest, DigestFile(original, name));
    const absl::Status status = CompareFile(copy, name, digest);
    if (HasErrorCode(status, ErrorCode::kNotFound)) {
      return MakeError(ErrorCode::kMissingKey,
                       fmt::format("{} lacks {}; repeat `keylease keys backup`",
                                   QuoteText(copy.string()), QuoteText(name.string())));
    }
    KL_RETURN_IF_ERROR(status);
  }
  return BackupReport{.secret_count = static_cast<size_t>(std::ranges::count_if(names, IsSecret))};
}

}  // namespace keylease::client
