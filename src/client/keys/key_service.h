// Generation, upload and activation of evaluation keys.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ckks/keys/key_format.h"
#include "ckks/ring/parameter_choice.h"
#include "client/connection/gateway_pool.h"
#include "client/keys/keyring.h"
#include "client/keys/public_key_service.h"
#include "client/progress.h"
#include "compiler/compiler.h"

namespace keylease::client {

struct KeyOptions {
  // The keys to upload, as from ListWholeKeys. Without a value, those that the registered circuits
  // need.
  std::optional<std::vector<v1::KeySlice>> slices;
  // For a new generation after a compromise: fails the previous one's jobs instead of draining
  // them, and withdraws every switch_key target.
  bool immediate = false;
  // Accepts custom parameters beyond the security limit of their ring degree, if the cluster does
  // too. The model-N sets need no such consent, because they are insecure by definition.
  bool allow_insecure_parameters = false;
  // Permits a secret in the keyring although the current generation's is in SEAL.
  bool leave_seal = false;
  // Uploads the next generation, but leaves the current one in use until KeyService::Activate.
  bool prepare = false;
  // Permits a new generation although another is prepared, and discards that one. So does
  // `immediate`.
  bool discard_prepared = false;
  ProgressCallback progress;
};

struct KeyReport {
  // After the change. That of a prepared generation has only the keys' slices.
  v1::Manifest manifest;
  // Without the keys that an interrupted upload had already stored.
  size_t uploaded_key_count = 0;
  uint64_t uploaded_byte_count = 0;
  // As in KeySelection.
  std::vector<std::string> skipped_circuit_errors;
};

// The tenant's generations, and what this host can do with them.
struct KeyStatus {
  // Of the current generation. Empty if the first generation is only prepared.
  v1::Manifest manifest;
  double noise_budget_used_fraction = 0;
  // With the secret, or else with the public key for the circuits that allow it.
  bool can_encrypt = false;
  bool can_decrypt = false;
  // Why this host cannot do one of those.
  std::string problem;
  // Zero if no generation is prepared.
  uint64_t prepared_generation = 0;
  bool has_prepared_secret = false;
};

struct KeySelection {
  std::vector<v1::KeySlice> slices;
  // For each circuit that got no keys, the reason.
  std::vector<std::string> skipped_circuit_errors;
  // Whether a circuit has `"encryption": "public_key"`.
  bool needs_public_keys = false;
};

// ListWholeKeys for a generation. Fails under `auto`, where a rotation has no ring.
absl::StatusOr<std::vector<v1::KeySlice>> ListStepKeys(const ckks::ParameterChoice& parameters,
                                                       std::span<const int64_t> steps);

// Returns a checked key. Called from several threads.
using KeyFactory = std::function<absl::StatusOr<ckks::SerializedKey>(const v1::KeySlice&)>;

// Thread-safe.
class KeyService {
 public:
  KeyService(GatewayPool& gateways, const Keyring& keyring, size_t thread_count)
      : gateways_(gateways),
        keyring_(keyring),
        thread_count_(thread_count),
        public_keys_(gateways, keyring) {}

  // Creates the next generation and returns once it is acknowledged. Repeating an interrupted call
  // uploads only the missing keys, unless `immediate` is set. If a concurrent call takes the
  // generation first, this one fails with GENERATION_CONFLICT, and both secrets stay in the
  // keyring.
  absl::StatusOr<KeyReport> Generate(const ckks::ParameterChoice& parameters,
                                     const KeyOptions& options = {}) const;
  // Adds the keys that the prepared generation lacks by now, makes it current, and returns once it
  // is acknowledged. This host must have its secret. Repeating an interrupted call is harmless.
  absl::StatusOr<KeyReport> Activate(const ProgressCallback& progress = {}) const;
  // Adds the keys that the current generation lacks.
  absl::StatusOr<KeyReport> Extend(const KeyOptions& options = {}) const;
  // Adds the keys that the circuit version of `plan` needs, even if another one is registered.
  // Fails with MISSING_KEY if this host cannot, and if the version needs a switch key, which would
  // share the secret although no registered circuit may ask for that.
  absl::Status ExtendForVersion(const v1::Plan& plan) const;
  // Whether the current generation has only chain keys, as from a list of steps, and Extend would
  // add keys for a faster plan of this circuit version. False after an error, as it is only advice.
  bool CanAddFasterKeys(const std::string& circuit_name, const std::string& circuit_digest) const;
  // Creates a named secret for switch_key outputs. Only asks the service for its generation.
  absl::Status AddTarget(std::string_view name) const;
  // Removes the secret of a target to which no registered circuit switches. Its holder can recover
  // a generation that has a switch key to it, so such a one is replaced first. Returns whether it
  // was.
  absl::StatusOr<bool> DeleteTarget(const std::string& name,
                                    const ProgressCallback& progress = {}) const;

  // Lets the home directory `ward_home` encrypt for the circuits that allow a public key. Creates
  // the signing key and the public keys if they are missing. A new home gets this one's gateway
  // addresses, and with `share_certificate` also its certificate.
  absl::Status CreateWard(const std::filesystem::path& ward_home, bool share_certificate) const;

  // Fails with MISSING_KEY before the first generation is prepared or current.
  absl::StatusOr<KeyStatus> GetStatus() const;
  // Those of the current generation, or `auto` before the first.
  absl::StatusOr<ckks::ParameterChoice> GetDefaultParameters() const;
  // Fails with MISSING_KEY before the first generation.
  absl::StatusOr<v1::Manifest> GetManifest() const;
  // The keys that the registered circuits need besides `existing_keys`. Skips a circuit that does
  // not compile or that switches to a withdrawn target, so that it cannot block the others or a
  // key rotation. Fails with INVALID_CIRCUIT if a circuit compiles only under the current
  // parameters, or if a first generation would serve none.
  absl::StatusOr<KeySelection> SelectKeys(const ckks::ParameterChoice& parameters,
                                          std::span<const v1::KeySlice> existing_keys = {}) const;
  // For each replaced version that a running client has leased, the keys that it needs besides
  // `existing_keys`. Omits a version that is withdrawn, does not compile, or needs a switch key.
  absl::StatusOr<std::vector<std::vector<v1::KeySlice>>> SelectLeasedKeys(
      const ckks::ParameterChoice& parameters, std::span<const v1::KeySlice> existing_keys) const;

  // The steps of Generate and Extend, for keys from another source. The identity lacks its
  // `secret_key_id`. Install extends the generation of `identity` if that is the current one. With
  // `upload_only`, it stores the keys for a later call and neither commits nor prepares them.
  absl::StatusOr<v1::GenerationIdentity> GetNextIdentity(const ckks::ParameterChoice& parameters,
                                                         const KeyOptions& options = {}) const;
  absl::StatusOr<KeyReport> Install(const v1::GenerationIdentity& identity,
                                    const ckks::ParameterChoice& parameters,
                                    const std::vector<v1::KeySlice>& slices,
                                    const KeyFactory& make_key, const KeyOptions& options,
                                    bool upload_only = false) const;
  // Installs `slices`, or only `required_slices` if the others exceed a limit of the tenant or
  // leave a registered circuit without a plan.
  absl::StatusOr<KeyReport> InstallWithinLimits(const v1::GenerationIdentity& identity,
                                                const ckks::ParameterChoice& parameters,
                                                const std::vector<v1::KeySlice>& required_slices,
                                                const std::vector<v1::KeySlice>& slices,
                                                const KeyFactory& make_key,
                                                const KeyOptions& options) const;
  // Omits a prepared generation that is not newer than one this host has seen, as after a restore.
  absl::StatusOr<v1::GetTenantResponse> GetTenant() const;
  // Returns the generations, committed or not, whose fingerprint in the service has `predicate`.
  absl::StatusOr<std::vector<v1::GenerationIdentity>> FindSealGenerations(
      const std::function<bool(const v1::SealFingerprint&)>& predicate) const;
  const PublicKeyService& GetPublicKeys() const { return public_keys_; }
  const Keyring& GetKeyring() const { return keyring_; }

 private:
  // The keys that `version` needs besides `existing_keys`.
  absl::StatusOr<std::vector<v1::KeySlice>> SelectVersionKeys(
      const v1::CircuitLease& version, const ckks::ParameterChoice& parameters,
      std::span<const v1::KeySlice> existing_keys) const;
  // Installs `stored_slices`, and the keys that `options` or the circuits need besides.
  absl::StatusOr<KeyReport> InstallGeneration(
      const v1::GenerationIdentity& identity, const ckks::ParameterChoice& parameters,
      const SecretSeed& seed, const KeyOptions& options,
      std::span<const v1::KeySlice> stored_slices = {}) const;
  absl::StatusOr<KeyReport> ActivatePrepared(const v1::PreparedGeneration& prepared,
                                             const ProgressCallback& progress) const;
  absl::StatusOr<v1::Manifest> Prepare(const v1::CommitKeysRequest& commit,
                                       const std::vector<v1::KeySlice>& slices,
                                       const KeyOptions& options) const;
  // Adds the restrictions that only this host has recorded to the tenant's record.
  absl::Status PublishRestrictions() const;
  // Succeeds if the keyring has the secret of `identity`, or its SEAL fingerprint.
  absl::Status CheckHasSecret(const v1::GenerationIdentity& identity) const;
  absl::Status WithdrawTargets(const v1::GetTenantResponse& tenant) const;
  absl::StatusOr<std::vector<compiler::Circuit>> GetCircuits(
      const v1::GetTenantResponse& tenant) const;
  absl::Status CheckSecretIsNotInSeal(const v1::Manifest& manifest) const;
  absl::StatusOr<KeyFactory> MakeKeyFactory(const v1::GenerationIdentity& identity,
                                            const ckks::ParameterChoice& parameters,
                                            const SecretSeed& seed,
                                            const std::vector<v1::KeySlice>& slices) const;
  absl::Status UploadKey(const v1::CommitKeysRequest& commit,
                         const std::shared_ptr<const ckks::SerializedKey>& key) const;
  absl::StatusOr<v1::Manifest> Commit(const v1::CommitKeysRequest& request,
                                      const ProgressCallback& progress) const;

  GatewayPool& gateways_;
  const Keyring& keyring_;
  const size_t thread_count_;
  const PublicKeyService public_keys_;
};

}  // namespace keylease::client
