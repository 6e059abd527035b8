#include "client/records/label_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/digest.h"
#include "base/identifiers.h"
#include "client/keys/home_seed.h"
#include "client/keys/key_service.h"
#include "client/keys/ward_config.h"
#include "client/seal/fingerprint_file.h"
#include "tenancy/generation_identity.h"
#include "tenancy/target_label_tags.h"

namespace keylease::client {
namespace {

constexpr std::chrono::seconds kExpiryCheckInterval{1};
// Bounds the calls of one check. A random sample reaches every file in the end.
constexpr size_t kExpiryCheckSampleSize = 16;

bool IsKeyMissing(const absl::Status& status) {
  return HasErrorCode(status, ErrorCode::kMissingKey) || HasErrorCode(status, ErrorCode::kNotFound);
}

// Returns the entry of `target_label_tags` that was computed under `key`, or null.
const std::string* FindTargetLabelTag(const v1::JobHeader& header, const SecretSeed& key) {
  for (const std::string& tag : header.target_label_tags()) {
    if (ReadSkipTag(key, tag).has_value()) return &tag;
  }
  return nullptr;
}

// Returns whether the job skipped rows, or nothing if its labels were bound under none of `keys`.
std::optional<bool> ReadSkipTags(const v1::JobHeader& header,
                                 const std::vector<absl::StatusOr<SecretSeed>>& keys) {
  for (const absl::StatusOr<SecretSeed>& key : keys) {
    if (!key.ok()) continue;
    const std::string* const tag = FindTargetLabelTag(header, *key);
    const std::optional<bool> has_skipped_rows = ReadSkipTag(*key, tag ? *tag : header.skip_tag());
    if (has_skipped_rows.has_value()) return has_skipped_rows;
  }
  return std::nullopt;
}

// Returns the HMAC that the job's commitment has if it was bound to `labels` under `key`.
absl::StatusOr<std::string> DeriveLabelHmac(const v1::JobHeader& header, const SecretSeed& key,
                                            const RowLabels& labels) {
  if (const std::string* const tag = FindTargetLabelTag(header, key)) {
    return RecoverLabelHmac(key, labels, *tag);
  }
  KL_ASSIGN_OR_RETURN(const v1::LabelBinding binding, ComputeLabelBinding(key, labels));
  return binding.hmac();
}

}  // namespace

absl::Status LabelService::BindLabels(Batch& batch, SharedLabels labels,
                                      const std::vector<std::string>& targets) const {
  KL_RETURN_IF_ERROR(ValidateLabels(*labels, batch.GetHeader().record_count()));
  std::optional<SecretSeed> key = FindWardKey(batch.GetHeader());
  if (!key) {
    KL_ASSIGN_OR_RETURN(key, LoadKey(batch.GetHeader().identity()));
  }
  KL_ASSIGN_OR_RETURN(v1::LabelBinding binding, ComputeLabelBinding(*key, *labels));
  if (batch.IsPartial()) binding.set_skipped_row_count(labels->skipped_rows.size());
  const std::string nonce_source = std::string(labels->may_skip_rows ? kMaySkipPrefix : "") +
                                   ComputeDigest(batch.GetHeader().job_id());
  batch.SetSkipTag(ComputeSkipTag(*key, nonce_source, !labels->skipped_rows.empty()));
  std::vector<std::string> tags;
  for (const std::string& name : targets) {
    const absl::StatusOr<Target> target = keyring_.ReadTarget(name);
    if (!target.ok() || tags.size() == kMaxTargetLabelTagCount) continue;
    KL_ASSIGN_OR_RETURN(tags.emplace_back(),
                        ComputeTargetLabelTag(target->seed, *labels, nonce_source, binding.hmac()));
  }
  batch.SetTargetLabelTags(tags);
  batch.SetLabels(std::move(binding), std::move(labels));
  return absl::OkStatus();
}

absl::StatusOr<bool> LabelService::HasCurrentTarget(const v1::GenerationIdentity& identity,
                                                    const std::string& name,
                                                    const KeyService& keys) {
  const absl::StatusOr<Target> target = keyring_.ReadTarget(name);
  if (!target.ok()) return false;
  std::unique_lock lock(mutex_);
  if (const auto entry = target_ids_.find(name);
      entry != target_ids_.end() && IsSameGeneration(entry->second.first, identity)) {
    return entry->second.second == target->seed.secret_key_id;
  }
  lock.unlock();
  KL_ASSIGN_OR_RETURN(const v1::Manifest manifest, keys.GetManifest());
  lock.lock();
  for (const v1::ManifestEntry& key : manifest.keys()) {
    if (key.slice().target() != name) continue;
    target_ids_[name] = {manifest.identity(), key.target_secret_key_id()};
    return key.target_secret_key_id() == target->seed.secret_key_id;
  }
  // The switch key is still to be added.
  return true;
}

absl::Status LabelService::SaveLabels(const Batch& batch) {
  SharedLabels labels = batch.GetLabels();
  for (const std::string& job_id : batch.GetLabelBinding().source_job_ids()) {
    if (!labels) labels = store_.Load(job_id, batch.GetHeader()).value_or(nullptr);
  }
  if (!labels) return absl::OkStatus();
  MaybeRemoveExpiredLabels();
  return store_.Save(batch.GetHeader(), batch.GetLabelBinding().hmac(), *labels, batch.IsPartial());
}

absl::Status LabelService::SaveMissingLabels(const v1::JobHeader& header,
                                             const RowLabels& labels) const {
  if (store_.Load(header.job_id(), header).ok()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const std::string hmac, FindLabelHmac(header, labels));
  return store_.Save(header, hmac, labels);
}

void LabelService::ReleaseLabels(const std::string& job_id, const absl::Status& error) const {
  if (PrecedesSubmission(error) && !IsKeyedJobId(job_id)) {
    return store_.Remove(job_id).IgnoreError();
  }
  // After these errors, a submission may still be on its way.
  if (IsRetryable(error) || HasErrorCode(error, ErrorCode::kCancelled)) return;
  const absl::StatusOr<v1::JobRecord> job = jobs_.GetStatus(job_id);
  // Another batch with the same idempotency key may still be submitted.
  if (job.ok() ? job->state() == v1::JOB_STATE_FAILED || job->state() == v1::JOB_STATE_CANCELLED
               : HasErrorCode(job.status(), ErrorCode::kNotFound) && !IsKeyedJobId(job_id)) {
    store_.Remove(job_id).IgnoreError();
  }
}

absl::StatusOr<SharedLabels> LabelService::FindLabels(const v1::JobHeader& header) const {
  absl::StatusOr<SharedLabels> labels = store_.Load(header.job_id(), header);
  if (!HasErrorCode(labels.status(), ErrorCode::kNotFound)) return labels;
  if (header.label_commitment().empty() ||
      CheckLabels(header, MakeRowNumbers(header.record_count())).ok()) {
    return nullptr;
  }
  std::map<std::string, std::string> hmacs = store_.ListPartialBatches();
  for (const std::string& job_id : store_.ListJobIds()) {
    if (!MayBeMergedFrom(header.job_id(), job_id) || hmacs.contains(job_id)) continue;
    if (auto hmac = store_.ReadLegacyHmac(job_id)) hmacs.emplace(job_id, *std::move(hmac));
  }
  for (const auto& [job_id, hmac] : hmacs) {
    if (ComputeLabelCommitment(header.job_id(), hmac) != header.label_commitment()) continue;
    labels = store_.Load(job_id, header);
    if (!HasErrorCode(labels.status(), ErrorCode::kNotFound)) return labels;
  }
  return MakeError(ErrorCode::kNotFound,
                   fmt::format("the records of job {} have row labels, which are not saved in {}",
                               header.job_id(), QuoteText(home_directory_.string())));
}

bool LabelService::HasSkippedRows(const v1::JobHeader& header) const {
  const std::string& tag = header.skip_tag();
  if (tag.empty()) return false;
  return ReadSkipTags(header, ListKeys(header)).value_or(tag.starts_with(kMaySkipPrefix));
}

absl::Status LabelService::CheckLabels(const v1::JobHeader& header, const RowLabels& labels) const {
  return FindLabelHmac(header, labels).status();
}

absl::StatusOr<std::string> LabelService::FindLabelHmac(const v1::JobHeader& header,
                                                        const RowLabels& labels) const {
  if (header.label_commitment().empty()) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("job {} was encrypted without row labels, so none can be verified",
                                 header.job_id()));
  }
  KL_RETURN_IF_ERROR(ValidateLabels(labels, header.record_count()));
  KL_ASSIGN_OR_RETURN(const std::optional<RowLabels> equivalent_labels,
                      MakeEquivalentLabels(labels, header.record_count()));
  std::vector<const RowLabels*> candidates = {&labels};
  if (equivalent_labels) candidates.push_back(&*equivalent_labels);
  absl::Status key_error;
  const std::vector<absl::StatusOr<SecretSeed>> keys = ListKeys(header);
  for (const absl::StatusOr<SecretSeed>& key : keys) {
    if (!key.ok()) {
      if (!IsKeyMissing(key.status())) key_error.Update(key.status());
      continue;
    }
    for (const RowLabels* candidate : candidates) {
      KL_ASSIGN_OR_RETURN(std::string hmac, DeriveLabelHmac(header, *key, *candidate));
      if (ComputeLabelCommitment(header.job_id(), hmac) == header.label_commitment()) return hmac;
    }
  }
  const bool has_key = ReadSkipTags(header, keys).has_value();
  if (!has_key) KL_RETURN_IF_ERROR(key_error);
  return MakeError(ErrorCode::kInvalidInput,
                   fmt::format("the row labels, or their order, differ from those of job {}{}",
                               header.job_id(), has_key ? "" : DescribeMissingKey(header)));
}

std::string LabelService::DescribeMissingKey(const v1::JobHeader& header) const {
  const bool has_generation_key = LoadGenerationKey(header.identity()).ok();
  if (has_generation_key && allows_public_key_(header)) {
    return ", or this host lacks the signing key of the job's ward";
  }
  // Without a skip tag, nothing shows that the key is missing.
  if (has_generation_key && header.skip_tag().empty()) return "";
  return ", or it was encrypted with another home.seed or a secret that this host lacks; then copy "
         "identifiers/ from the host that encrypted it";
}

std::vector<absl::StatusOr<SecretSeed>> LabelService::ListKeys(const v1::JobHeader& header) const {
  std::vector<absl::StatusOr<SecretSeed>> keys;
  if (allows_public_key_(header)) keys = keyring_.LoadLabelKeys();
  keys.push_back(LoadGenerationKey(header.identity()));
  const auto target_names = keyring_.ListTargetNames();
  if (!target_names.ok()) keys.emplace_back(target_names.status());
  for (const std::string& name : target_names.value_or(std::vector<std::string>())) {
    if (const auto target = keyring_.ReadTarget(name); target.ok()) keys.emplace_back(target->seed);
  }
  keys.push_back(ReadSeedFile(home_directory_ / kHomeSeedFile));
  keys.push_back(ReadSeedFile(home_directory_ / kSealDirectoryName / kHomeSeedFile));
  const absl::StatusOr<std::vector<SecretSeed>> earlier_seeds = LoadEarlierSeeds(home_directory_);
  if (earlier_seeds.ok()) {
    keys.insert(keys.end(), earlier_seeds->begin(), earlier_seeds->end());
  } else {
    keys.emplace_back(earlier_seeds.status());
  }
  keys.emplace_back(process_key_);
  return keys;
}

absl::StatusOr<SecretSeed> LabelService::LoadGenerationKey(
    const v1::GenerationIdentity& identity) const {
  absl::StatusOr<SecretSeed> key = keyring_.LoadGeneration(identity);
  if (!IsKeyMissing(key.status()) || !keyring_.HasSealFingerprint(identity)) return key;
  KL_ASSIGN_OR_RETURN(const FingerprintFile fingerprint,
                      ReadFingerprintFile(keyring_.GetSealFingerprintPath(identity)));
  return fingerprint.seed ? *fingerprint.seed : key;
}

absl::StatusOr<SecretSeed> LabelService::LoadKey(const v1::GenerationIdentity& identity) const {
  absl::StatusOr<SecretSeed> key = LoadGenerationKey(identity);
  if (!IsKeyMissing(key.status())) return key;
  key = LoadHomeSeed(home_directory_);
  if (HasErrorCode(key.status(), ErrorCode::kIoError)) return process_key_;
  return key;
}

std::optional<SecretSeed> LabelService::FindWardKey(const v1::JobHeader& header) const {
  if (!allows_public_key_(header)) return std::nullopt;
  const absl::StatusOr<v1::WardConfig> config = keyring_.LoadWardConfig();
  return config.ok() ? std::optional(GetLabelKey(*config)) : std::nullopt;
}

void LabelService::WaitForExpiryCheck(Deadline deadline) {
  const std::lock_guard lock(mutex_);
  if (expiry_check_.valid()) expiry_check_.wait_until(deadline);
}

void LabelService::StopExpiryChecks() {
  const std::lock_guard lock(mutex_);
  stop_source_.request_stop();
  if (expiry_check_.valid()) expiry_check_.wait();
}

void LabelService::MaybeRemoveExpiredLabels() {
  const std::lock_guard lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (stop_source_.stop_requested() ||
      (last_expiry_check_ && now < *last_expiry_check_ + kExpiryCheckInterval) ||
      (expiry_check_.valid() && expiry_check_.wait_until(now) != std::future_status::ready)) {
    return;
  }
  last_expiry_check_ = now;
  expiry_check_ = std::async(std::launch::async, [this] {
    const ScopedCallContext context({.stop_token = stop_source_.get_token()});
    std::vector<std::string> job_ids;
    std::ranges::sample(store_.ListJobIds(), std::back_inserter(job_ids), kExpiryCheckSampleSize,
                        std::mt19937_64(GenerateNonzeroNumber()));
    // The next check tries again.
    jobs_.RemoveExpiredLabels(job_ids).IgnoreError();
  });
}

}  // namespace keylease::client
