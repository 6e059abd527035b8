// Binds row labels to batches, and gives a result only the labels that its batch was bound to.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "client/jobs/job_service.h"
#include "client/keys/keyring.h"
#include "client/records/label_store.h"

namespace keylease::client {

class KeyService;

// Thread-safe.
class LabelService {
 public:
  // Tells whether the plan of a batch allows encryption with a public key.
  using PublicKeyPredicate = std::function<bool(const v1::JobHeader&)>;

  LabelService(std::filesystem::path home_directory, const Keyring& keyring,
               const LabelStore& store, const JobService& jobs,
               PublicKeyPredicate allows_public_key)
      : home_directory_(std::move(home_directory)),
        keyring_(keyring),
        store_(store),
        jobs_(jobs),
        allows_public_key_(std::move(allows_public_key)) {}
  ~LabelService() { StopExpiryChecks(); }

  // Gives `batch` the labels and their HMAC. Its key is the wards' label key if wards can encrypt
  // for the batch's plan, or else the generation's secret or SEAL seed, or else the home's seed.
  // The secret of each of the first kMaxTargetLabelTagCount `targets` verifies the labels too.
  absl::Status BindLabels(Batch& batch, SharedLabels labels,
                          const std::vector<std::string>& targets = {}) const;

  // Whether this host has the secret to which the keys of `identity` switch for target `name`,
  // rather than none or that of a deleted target. Asks the service once per generation.
  absl::StatusOr<bool> HasCurrentTarget(const v1::GenerationIdentity& identity,
                                        const std::string& name, const KeyService& keys);

  // Saves the labels of `batch`, if this process or this home directory has them, for FindLabels in
  // a later process. Also removes some expired labels, on another thread. A per-batch result needs
  // none.
  absl::Status SaveLabels(const Batch& batch);
  // The same for an accepted job whose labels are not saved. Fails as CheckLabels does.
  absl::Status SaveMissingLabels(const v1::JobHeader& header, const RowLabels& labels) const;

  // Returns once the removal that SaveLabels has started is finished, or at `deadline`.
  void WaitForExpiryCheck(Deadline deadline);
  // Ends that removal, and prevents later ones.
  void StopExpiryChecks();

  // After the submission or wait of a batch that cannot be submitted again has failed with `error`:
  // removes its saved labels if it was never submitted, or if the service confirms that the job has
  // no result and will have none.
  void ReleaseLabels(const std::string& job_id, const absl::Status& error) const;

  // Returns the saved labels of a job, or null if its records have none or are numbered from 0.
  // Fails with NOT_FOUND if this home directory lacks them, and with DATA_LOSS if their file is
  // corrupt.
  absl::StatusOr<SharedLabels> FindLabels(const v1::JobHeader& header) const;

  // Whether rows of the job's input were skipped, so that its result's rows cannot be placed
  // without the labels. Needs no saved labels. False for the jobs of earlier releases. On a host
  // that lacks the labels' key, true for every job with RowLabels::may_skip_rows.
  bool HasSkippedRows(const v1::JobHeader& header) const;

  // Fails with INVALID_INPUT unless the job's batch was bound to `labels`, in this order.
  absl::Status CheckLabels(const v1::JobHeader& header, const RowLabels& labels) const;

 private:
  // The HMAC with which the job's batch was bound to `labels`. Fails as CheckLabels does.
  absl::StatusOr<std::string> FindLabelHmac(const v1::JobHeader& header,
                                            const RowLabels& labels) const;
  // For a job whose skip tags match no key of this host: which key it may lack, or an empty string.
  std::string DescribeMissingKey(const v1::JobHeader& header) const;
  // Every key under which the job's labels may have been bound. Creates none.
  std::vector<absl::StatusOr<SecretSeed>> ListKeys(const v1::JobHeader& header) const;
  absl::StatusOr<SecretSeed> LoadGenerationKey(const v1::GenerationIdentity& identity) const;
  absl::StatusOr<SecretSeed> LoadKey(const v1::GenerationIdentity& identity) const;
  std::optional<SecretSeed> FindWardKey(const v1::JobHeader& header) const;
  void MaybeRemoveExpiredLabels();

  const std::filesystem::path home_directory_;
  const Keyring& keyring_;
  const LabelStore& store_;
  const JobService& jobs_;
  const PublicKeyPredicate allows_public_key_;
  // Replaces the home's seed where that cannot be created, as in a read-only directory.
  const SecretSeed process_key_ = SecretSeed::Generate();

  std::mutex mutex_;
  // Guarded by mutex_.
  std::optional<std::chrono::steady_clock::time_point> last_expiry_check_;
  // Guarded by mutex_. By target name, a generation and its target_secret_key_id.
  std::map<std::string, std::pair<v1::GenerationIdentity, std::string>> target_ids_;
  std::stop_source stop_source_;
  // Guarded by mutex_, which its task never takes.
  std::future<void> expiry_check_;
};

}  // namespace keylease::client
