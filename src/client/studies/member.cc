#include "client/studies/member.h"

#include <fmt/format.h>

#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "client/keys/secret_directory.h"
#include "client/studies/hpke.h"
#include "keylease/v1/node.pb.h"
#include "tenancy/tenant_id.h"

namespace keylease::studies {
namespace {

namespace fs = std::filesystem;

constexpr char kSecretFile[] = "member.key";

std::string FindDefaultName(const fs::path& home_directory) {
  if (const auto identity = ReadIdentityFile(home_directory / kIdentityFile); identity.ok()) {
    return identity->name();
  }
  v1::ClientConfig config;
  return ReadProtoJson(home_directory / "client.json", config).ok()
             ? GetNameOfTenant(config.tenant())
             : "";
}

}  // namespace

MemberKeys::MemberKeys(const client::SecretSeed& member_seed)
    : seed(member_seed),
      signing_key(seed.ComputeHmac("keylease member signing key 1")),
      exchange_key(DeriveExchangeKey(seed.ComputeHmac("keylease member exchange key 1"))) {}

absl::StatusOr<MemberKeys> MemberKeys::Load(const fs::path& home_directory) {
  const auto secret =
      client::ReadSecretFile(home_directory / client::kSecretDirectoryName / kSecretFile);
  if (HasErrorCode(secret.status(), ErrorCode::kNotFound)) {
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("{} has no secrets/{}; run `keylease member init`, or restore its "
                                 "keys",
                                 QuoteText(home_directory.string()), kSecretFile));
  }
  KL_RETURN_IF_ERROR(secret.status());
  return MemberKeys(secret->seed);
}

v1::MemberIdentity MemberKeys::MakeIdentity(const std::string& name) const {
  v1::MemberIdentity identity;
  identity.set_format_version(kStudyFormatVersion);
  identity.set_name(name);
  identity.set_signing_key(signing_key.GetPublicKey());
  identity.set_exchange_key(exchange_key.GetPublicKey());
  return identity;
}

std::optional<uint32_t> MemberKeys::FindIndex(const Identities& identities) const {
  const v1::MemberIdentity own = MakeIdentity("");
  const auto match = std::ranges::find_if(identities, [&](const v1::MemberIdentity& identity) {
    return identity.signing_key() == own.signing_key() &&
           identity.exchange_key() == own.exchange_key();
  });
  if (match == identities.end()) return std::nullopt;
  return match - identities.begin();
}

absl::StatusOr<v1::MemberIdentity> InitializeMember(const fs::path& home_directory,
                                                    std::string name) {
  if (name.empty()) name = FindDefaultName(home_directory);
  if (name.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     QuoteText(home_directory.string()) + " is no tenant's home, so pass --name");
  }
  KL_RETURN_IF_ERROR(ValidateName("member name", name));
  KL_ASSIGN_OR_RETURN(const auto directory, client::SecretDirectory::Lock(home_directory));
  const absl::Status status = directory.CreateSecret(kSecretFile, {client::SecretSeed::Generate()});
  if (!HasErrorCode(status, ErrorCode::kAlreadyExists)) KL_RETURN_IF_ERROR(status);
  KL_ASSIGN_OR_RETURN(const MemberKeys keys, MemberKeys::Load(home_directory));
  v1::MemberIdentity identity = keys.MakeIdentity(name);
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(home_directory / kIdentityFile, FormatProtoJson(identity)));
  return identity;
}

absl::StatusOr<v1::MemberIdentity> ReadIdentityFile(const fs::path& path) {
  v1::MemberIdentity identity;
  KL_RETURN_IF_ERROR(ReadProtoJson(path, identity));
  const std::string description = "identity file " + QuoteText(path.string());
  KL_RETURN_IF_ERROR(
      CheckFormatVersion(description, identity.format_version(), kStudyFormatVersion));
  KL_RETURN_IF_ERROR(AddContext(ValidateName("member name", identity.name()), description));
  if (identity.signing_key().size() != kCurveKeySize ||
      !IsValidExchangeKey(identity.exchange_key())) {
    return MakeError(ErrorCode::kInvalidArgument, description + " has an invalid key");
  }
  return identity;
}

}  // namespace keylease::studies
