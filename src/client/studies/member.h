// The identity of a hospital or a recipient: HOME/secrets/member.key and HOME/member.json.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "client/keys/secret_seed.h"
#include "tenancy/study_messages.h"

namespace keylease::studies {

inline constexpr char kIdentityFile[] = "member.json";

using Identities = google::protobuf::RepeatedPtrField<v1::MemberIdentity>;

class MemberKeys {
 public:
  explicit MemberKeys(const client::SecretSeed& member_seed);
  // Fails with MISSING_KEY before InitializeMember.
  static absl::StatusOr<MemberKeys> Load(const std::filesystem::path& home_directory);

  v1::MemberIdentity MakeIdentity(const std::string& name) const;
  std::optional<uint32_t> FindIndex(const Identities& identities) const;

  client::SecretSeed seed;
  SigningKey signing_key;
  ExchangeKey exchange_key;
};

// Creates the secret unless it exists, and writes kIdentityFile. An empty `name` keeps the file's,
// and otherwise means that of the home's tenant.
absl::StatusOr<v1::MemberIdentity> InitializeMember(const std::filesystem::path& home_directory,
                                                    std::string name);

absl::StatusOr<v1::MemberIdentity> ReadIdentityFile(const std::filesystem::path& path);

}  // namespace keylease::studies
