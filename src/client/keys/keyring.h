// The secret keys of one tenant, in TENANT_DIR/secrets/.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "client/file_lock.h"
#include "client/keys/generation_history.h"
#include "client/keys/secret_seed.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::client {

// The secret of a generation that is being uploaded. No other upload uses it while it exists.
struct PendingSecret {
  SecretSeed seed;
  // Whether an earlier, interrupted upload created it.
  bool is_resumed = false;
  FileLock lock{nullptr, &fclose};
};

struct Target {
  // False for a file that does not name the tenant which created it.
  bool IsOfOtherTenant(std::string_view tenant) const;

  SecretSeed seed;
  // The following fields are zero in the files of earlier releases.
  // The newest generation that its creator had seen.
  uint64_t creation_generation = 0;
  // Of the tenant that has that generation.
  uint64_t tenant_hash = 0;
};

// Each secret is one private file, synchronized before any method returns it, removed only by
// RemoveTarget, and changed only by SetPassphrase. Safe for concurrent threads and processes.
class Keyring {
 public:
  explicit Keyring(const std::filesystem::path& home_directory)
      : home_directory_(home_directory),
        directory_(home_directory / "secrets"),
        seal_directory_(home_directory / "seal"),
        history_(home_directory) {}

  const std::filesystem::path& GetHomeDirectory() const { return home_directory_; }
  const GenerationHistory& GetHistory() const { return history_; }

  // Creates a pending secret for a generation that the service does not have yet. With
  // `allow_resume` it returns instead a pending one of the same generation and parameters that no
  // upload is using.
  absl::StatusOr<PendingSecret> BeginGeneration(uint64_t generation,
                                                std::string_view parameters_digest,
                                                bool allow_resume) const;
  // Fails with MISSING_KEY if the keyring does not hold the secret.
  absl::StatusOr<SecretSeed> LoadGeneration(const v1::GenerationIdentity& identity) const;

  // Fails with ALREADY_EXISTS if there is a target of that name. `tenant` is that of
  // `creation_generation`, or empty if it is unknown.
  absl::StatusOr<SecretSeed> AddTarget(std::string_view name, uint64_t creation_generation = 0,
                                       std::string_view tenant = {}) const;
  // Fails with MISSING_KEY if there is no target of that name.
  absl::StatusOr<SecretSeed> LoadTarget(std::string_view name) const;
  absl::StatusOr<Target> ReadTarget(std::string_view name) const;
  // Fails with NOT_FOUND if there is no target of that name.
  absl::Status RemoveTarget(std::string_view name) const;
  absl::StatusOr<std::vector<std::string>> ListTargetNames() const;
  // Records that no further key may switch to this host's target `name`, nor to that name's secrets
  // in `manifest`. The target still decrypts its results. AddTarget ends this for a name whose file
  // is gone. With `is_deletion`, fails if the file's passphrase is missing.
  absl::Status WithdrawTarget(std::string_view name, const v1::Manifest& manifest,
                              bool is_deletion = false) const;
  // Whether this host has recorded that for the present file, or for the name if there is none.
  bool IsTargetWithdrawn(std::string_view name) const;
  // The withdrawn targets and retired signing keys that this host has recorded. They repair the
  // tenant's record after a restore of the cluster, and for the withdrawals of earlier releases.
  absl::StatusOr<v1::KeyRestrictions> GetRestrictions() const;

  // The seed of the key that signs public keys. Loading fails with NOT_FOUND before the creation.
  absl::StatusOr<SecretSeed> LoadSigningSeed() const;
  // Creating it retires every earlier signing key that this host knows, and that of
  // `replaced_verification_key` unless it is empty.
  absl::StatusOr<SecretSeed> CreateSigningSeed(std::string_view replaced_verification_key) const;
  // Writes the home's ward.json. Keeps the label keys of `config` and of the replaced file.
  absl::Status SaveWardConfig(const v1::WardConfig& config) const;
  // The wards' label keys, of the present signing key and of earlier ones.
  std::vector<absl::StatusOr<SecretSeed>> LoadLabelKeys() const;
  // That of the signing key, or else the home's ward.json. Fails with NOT_FOUND without either.
  absl::StatusOr<v1::WardConfig> LoadWardConfig() const;

  // Whether all present and new secrets are encrypted at rest. See base/protected_file.h.
  absl::StatusOr<bool> IsProtected() const;
  // Encrypts all present and later secrets, or decrypts them if `passphrase` has no value.
  absl::Status SetPassphrase(const std::optional<std::string>& passphrase) const;

  // The file that identifies a secret that stays in SEAL. See seal/seal_generation.h.
  std::filesystem::path GetSealFingerprintPath(const v1::GenerationIdentity& identity) const;
  bool HasSealFingerprint(const v1::GenerationIdentity& identity) const;
  // The generation and secret key identifier of each such file.
  absl::StatusOr<std::vector<v1::GenerationIdentity>> ListSealGenerations() const;

 private:
  std::filesystem::path GetGenerationPath(uint64_t generation,
                                          std::string_view secret_key_id) const;
  // The identifiers of the secrets that the marker of `name` withdraws. Empty if it does not state
  // them, and so applies to any file of that name.
  absl::StatusOr<std::vector<std::string>> ReadWithdrawal(std::string_view name) const;

  std::filesystem::path home_directory_;
  std::filesystem::path directory_;
  std::filesystem::path seal_directory_;
  GenerationHistory history_;
};

}  // namespace keylease::client
