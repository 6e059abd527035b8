// The file is a 32-bit little-endian format version, the seed's identifier, the seed, and the
// SHA-256 of all that.
#include "client/keys/home_seed.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "client/keys/secret_directory.h"
#include "client/little_endian.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {
namespace {

constexpr size_t kIdOffset = sizeof(uint32_t);
constexpr size_t kSeedOffset = kIdOffset + kSecretKeyIdSize;
constexpr size_t kChecksumOffset = kSeedOffset + sizeof(SecretSeed::bytes);
constexpr size_t kMaxFileSize = 1 << 20;

// Returns the file without committing it.
absl::StatusOr<std::unique_ptr<AtomicFile>> PrepareSeedFile(const std::filesystem::path& path,
                                                            const SecretSeed& seed) {
  std::string content;
  content.reserve(kChecksumOffset + kDigestSize);
  const absl::Cleanup cleanser = [&content] { OPENSSL_cleanse(content.data(), content.size()); };
  AppendField(content, kHomeSeedVersion);
  content += seed.secret_key_id;
  content.append(seed.bytes.begin(), seed.bytes.end());
  content += ComputeDigest(content);
  KL_ASSIGN_OR_RETURN(auto file, AtomicFile::Create(path, kPrivateFileMode));
  KL_RETURN_IF_ERROR(file->Append(content));
  return file;
}

}  // namespace

absl::StatusOr<SecretSeed> ReadSeedFile(const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(std::string content, ReadFile(path, kMaxFileSize));
  const absl::Cleanup cleanser = [&content] { OPENSSL_cleanse(content.data(), content.size()); };
  const std::string_view bytes = content;
  const std::string description = "seed file " + QuoteText(path.string());
  if (bytes.size() < kChecksumOffset ||
      bytes.substr(kChecksumOffset) != ComputeDigest(bytes.substr(0, kChecksumOffset))) {
    return MakeError(ErrorCode::kDataLoss, description + " is corrupt; restore it from a backup");
  }
  KL_RETURN_IF_ERROR(CheckFormatVersion(description, LoadField<uint32_t>(bytes), kHomeSeedVersion));
  SecretSeed seed;
  seed.secret_key_id = bytes.substr(kIdOffset, kSecretKeyIdSize);
  std::copy_n(bytes.begin() + kSeedOffset, seed.bytes.size(), seed.bytes.begin());
  return seed;
}

absl::Status WriteSeedFile(const std::filesystem::path& path, const SecretSeed& seed) {
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), kSecretDirectoryMode));
  KL_ASSIGN_OR_RETURN(const auto file, PrepareSeedFile(path, seed));
  KL_RETURN_IF_ERROR(file->Commit());
  return InheritGroupAccess(path);
}

absl::StatusOr<std::vector<SecretSeed>> LoadEarlierSeeds(
    const std::filesystem::path& home_directory) {
  std::vector<SecretSeed> seeds;
  KL_ASSIGN_OR_RETURN(const auto paths,
                      ListFiles(home_directory / kSeedDirectoryName, "", ".seed"));
  for (const auto& path : paths) {
    KL_ASSIGN_OR_RETURN(seeds.emplace_back(), ReadSeedFile(path));
  }
  return seeds;
}

absl::Status AddEarlierSeed(const std::filesystem::path& home_directory, const SecretSeed& seed) {
  return WriteSeedFile(
      home_directory / kSeedDirectoryName / (EncodeHex(seed.secret_key_id) + ".seed"), seed);
}

absl::StatusOr<SecretSeed> LoadHomeSeed(const std::filesystem::path& home_directory) {
  const std::filesystem::path path = home_directory / kHomeSeedFile;
  absl::StatusOr<SecretSeed> seed = ReadSeedFile(path);
  if (!HasErrorCode(seed.status(), ErrorCode::kNotFound)) return seed;
  // Of concurrent creators, all use the seed of the first.
  KL_ASSIGN_OR_RETURN(const auto file, PrepareSeedFile(path, SecretSeed::Generate()));
  absl::Status status = file->CommitNew();
  if (!status.ok() && !HasErrorCode(status, ErrorCode::kAlreadyExists)) return status;
  return ReadSeedFile(path);
}

}  // namespace keylease::client
