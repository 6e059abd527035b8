// Version 2 is the magic bytes, a 32-bit little-endian format version, the seed's identifier, the
// seed, the ciphertext, and the SHA-256 of all that. Version 1 is the ciphertext alone.
#include "client/seal/fingerprint_file.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "client/keys/home_seed.h"
#include "client/keys/secret_directory.h"
#include "client/little_endian.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "KLSEALFP";
constexpr std::string_view kCiphertextMagic = "KLCT";
constexpr size_t kIdOffset = kMagic.size() + sizeof(uint32_t);
constexpr size_t kSeedOffset = kIdOffset + kSecretKeyIdSize;
constexpr size_t kCiphertextOffset = kSeedOffset + sizeof(SecretSeed::bytes);

}  // namespace

absl::StatusOr<FingerprintFile> ReadFingerprintFile(const fs::path& path) {
  KL_ASSIGN_OR_RETURN(std::string content, ReadFile(path));
  const absl::Cleanup cleanser = [&content] { OPENSSL_cleanse(content.data(), content.size()); };
  if (content.starts_with(kCiphertextMagic)) return FingerprintFile{content};
  const std::string description = "fingerprint file " + QuoteText(path.string());
  const std::string_view bytes = std::string_view(content).substr(0, content.size() - kDigestSize);
  if (content.size() < kCiphertextOffset + kDigestSize || !content.starts_with(kMagic) ||
      !content.ends_with(ComputeDigest(bytes))) {
    return MakeError(ErrorCode::kDataLoss, description + " is corrupt; restore it from a backup");
  }
  KL_RETURN_IF_ERROR(CheckFormatVersion(description, LoadField<uint32_t>(bytes, kMagic.size()),
                                        kFingerprintFileVersion));
  SecretSeed seed{.secret_key_id = std::string(bytes.substr(kIdOffset, kSecretKeyIdSize))};
  std::copy_n(bytes.begin() + kSeedOffset, seed.bytes.size(), seed.bytes.begin());
  return FingerprintFile{std::string(bytes.substr(kCiphertextOffset)), seed};
}

absl::Status WriteFingerprintFile(const fs::path& path, const FingerprintFile& file) {
  std::string content;
  content.reserve(kCiphertextOffset + file.ciphertext.size() + kDigestSize);
  const absl::Cleanup cleanser = [&content] { OPENSSL_cleanse(content.data(), content.size()); };
  if (file.seed) {
    content += kMagic;
    AppendField(content, kFingerprintFileVersion);
    content += file.seed->secret_key_id;
    content.append(file.seed->bytes.begin(), file.seed->bytes.end());
  }
  content += file.ciphertext;
  if (file.seed) content += ComputeDigest(content);
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), kSecretDirectoryMode));
  KL_RETURN_IF_ERROR(WriteFileAtomically(path, content, kPrivateFileMode));
  return InheritGroupAccess(path);
}

absl::StatusOr<bool> NeedsNoiseSeed(const fs::path& root) {
  KL_ASSIGN_OR_RETURN(const auto paths, ListFiles(root / kSealDirectoryName, "", ".fingerprint"));
  return std::ranges::any_of(paths, [](const fs::path& path) {
    const auto file = ReadFingerprintFile(path);
    return file.ok() && !file->seed;
  });
}

absl::StatusOr<SecretSeed> LoadNoiseSeed(const fs::path& root) {
  const fs::path path = root / kSealDirectoryName / kHomeSeedFile;
  absl::StatusOr<SecretSeed> seed = ReadSeedFile(path);
  if (!HasErrorCode(seed.status(), ErrorCode::kNotFound)) return seed;
  seed = LoadHomeSeed(root);
  // The home may be read-only, and a concurrent first use writes the same content.
  if (seed.ok()) WriteSeedFile(path, *seed).IgnoreError();
  return seed;
}

}  // namespace keylease::client
