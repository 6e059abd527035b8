// KeyService::CreateWard.
#include <fmt/format.h>

#include "base/file_io.h"
#include "base/identifiers.h"
#include "client/keys/key_service.h"
#include "client/keys/secret_file.h"
#include "client/keys/ward_config.h"
#include "keylease/v1/node.pb.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kClientConfigFile = "client.json";

absl::Status CopyFile(const fs::path& source, const fs::path& destination, mode_t mode) {
  KL_ASSIGN_OR_RETURN(const std::string content, ReadFile(source));
  KL_RETURN_IF_ERROR(CreateDirectories(destination.parent_path(), kSecretDirectoryMode));
  return WriteFileAtomically(destination, content, mode);
}

absl::Status CheckWardHome(const fs::path& ward_home, const std::string& tenant) {
  std::error_code ignored;
  if (fs::exists(ward_home / "secrets", ignored)) {
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("{} has secrets/, which a ward must not have; choose another "
                                 "directory",
                                 QuoteText(ward_home.string())));
  }
  v1::ClientConfig config;
  const absl::Status status = ReadProtoJson(ward_home / kClientConfigFile, config);
  if (HasErrorCode(status, ErrorCode::kNotFound)) return absl::OkStatus();
  KL_RETURN_IF_ERROR(status);
  if (config.tenant() == tenant) return absl::OkStatus();
  return MakeError(ErrorCode::kAlreadyExists,
                   fmt::format("{} is the home of tenant {}; choose another directory",
                               QuoteText(ward_home.string()), QuoteText(config.tenant())));
}

// Keeps the settings and the certificate that an operator has written to `ward_home`.
absl::Status CopyConnection(const fs::path& home, const fs::path& ward_home,
                            bool share_certificate) {
  v1::ClientConfig config;
  KL_RETURN_IF_ERROR(ReadProtoJson(home / kClientConfigFile, config));
  const v1::TlsFiles source_files = config.tls();
  if (v1::ClientConfig existing; ReadProtoJson(ward_home / kClientConfigFile, existing).ok()) {
    config = existing;
  } else {
    config.mutable_tls()->set_authority_certificate("tls/authority.pem");
    config.mutable_tls()->set_identity("tls/identity.pem");
    KL_RETURN_IF_ERROR(CopyFile(home / source_files.authority_certificate(),
                                ward_home / config.tls().authority_certificate(), kSharedFileMode));
    // The proxy's address may contain a password.
    KL_RETURN_IF_ERROR(WriteFileAtomically(ward_home / kClientConfigFile, FormatProtoJson(config),
                                           kPrivateFileMode));
  }
  if (!share_certificate) return absl::OkStatus();
  return CopyFile(home / source_files.identity(), ward_home / config.tls().identity(),
                  kPrivateFileMode);
}

}  // namespace

absl::Status KeyService::CreateWard(const fs::path& ward_home, bool share_certificate) const {
  KL_ASSIGN_OR_RETURN(const uint64_t newest_acknowledged,
                      keyring_.GetHistory().GetNewestAcknowledged());
  KL_ASSIGN_OR_RETURN(const v1::Manifest manifest, GetManifest());
  const v1::GenerationIdentity& identity = manifest.identity();
  KL_RETURN_IF_ERROR(CheckGenerationIsNewest(identity, newest_acknowledged));
  KL_RETURN_IF_ERROR(CheckWardHome(ward_home, identity.tenant()));
  if (keyring_.HasSealFingerprint(identity)) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("the secret of {} is in SEAL, but public keys need one in secrets/",
                    DescribeGeneration(identity)));
  }
  KL_RETURN_IF_ERROR(keyring_.LoadGeneration(identity).status());
  KL_ASSIGN_OR_RETURN(const auto parameters,
                      ckks::ParameterChoice::FromProto(manifest.parameters()));
  KL_RETURN_IF_ERROR(
      public_keys_.UploadKeys(identity, parameters, manifest, {.is_required = true}));
  KL_ASSIGN_OR_RETURN(const v1::WardConfig config, keyring_.LoadWardConfig());
  KL_RETURN_IF_ERROR(CreateDirectories(ward_home));
  KL_RETURN_IF_ERROR(CopyConnection(keyring_.GetHomeDirectory(), ward_home, share_certificate));
  // The signatures of retired public keys stay valid, so the ward must know to refuse them.
  KL_RETURN_IF_ERROR(GenerationHistory(ward_home).MarkAcknowledged(identity.generation()));
  return WriteWardConfig(ward_home, config);
}

}  // namespace keylease::client
