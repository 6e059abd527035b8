#include "client/jobs/idempotency.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <vector>

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/keys/home_seed.h"
#include "client/little_endian.h"
#include "client/records/preprocessing.h"

namespace keylease::client {
namespace {

// These separate the uses of the home's seed.
constexpr std::string_view kJobIdContext = "keylease idempotent job 1";
constexpr std::string_view kRequestContext = "keylease idempotent request 1";
constexpr uint32_t kMaxAttemptCount = 1000;

// Replaces -0.0 with 0.0, and every NaN that means a missing value with one NaN.
class RecordCanonicalizer {
 public:
  explicit RecordCanonicalizer(const v1::PlanInput& input)
      : distinguishes_null_(GetRecordColumnCount(input)) {
    for (const v1::Preprocessing::Element& element : input.preprocessing().elements()) {
      if (element.has_null_value() || element.rejects_null()) {
        distinguishes_null_[element.column_index()] = true;
      }
    }
  }

  // Returns whether a bit of `record` has changed.
  bool CanonicalizeRecord(std::span<double> record) const {
    bool has_changed = false;
    for (size_t index = 0; index < record.size(); ++index) {
      double& value = record[index];
      const auto bits = std::bit_cast<uint64_t>(value);
      if (bits == std::bit_cast<uint64_t>(kNullCell) && distinguishes_null_[index]) continue;
      if (value == 0) value = 0;
      if (std::isnan(value)) value = std::numeric_limits<double>::quiet_NaN();
      has_changed |= std::bit_cast<uint64_t>(value) != bits;
    }
    return has_changed;
  }

 private:
  // By column.
  std::vector<bool> distinguishes_null_;
};

struct RequestDigests {
  // Of the circuit and of each input, concatenated.
  std::string bytes;
  bool has_canonicalized_value = false;
};

absl::StatusOr<RequestDigests> HashRecords(const v1::Plan& plan, const InputSources& sources,
                                           bool canonicalizes) {
  RequestDigests digests{plan.circuit_digest()};
  for (const v1::PlanInput& input : plan.inputs()) {
    const RecordCanonicalizer canonicalizer(input);
    RecordSource& source = *sources.at(input.name());
    std::vector<double> values(GetRecordColumnCount(input));
    KL_RETURN_IF_ERROR(source.Rewind(values.size()));
    Hasher hasher;
    while (true) {
      KL_ASSIGN_OR_RETURN(const bool has_record, source.ReadRecord(values));
      if (!has_record) break;
      if (canonicalizes)
        digests.has_canonicalized_value |= canonicalizer.CanonicalizeRecord(values);
      hasher.Update({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(double)});
    }
    digests.bytes += hasher.Finish();
  }
  return digests;
}

// Validates `key`. The first seed is that of home.seed.
absl::StatusOr<std::vector<SecretSeed>> LoadSeedsForKey(const std::filesystem::path& home_directory,
                                                        std::string_view key) {
  if (key.empty() || key.size() > kMaxIdempotencyKeyBytes) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("the idempotency key has {} bytes, expected 1 to {}", key.size(),
                                 kMaxIdempotencyKeyBytes));
  }
  const absl::StatusOr<SecretSeed> seed = LoadHomeSeed(home_directory);
  KL_RETURN_IF_ERROR(AddContext(seed.status(), "an idempotency key needs home.seed"));
  KL_ASSIGN_OR_RETURN(std::vector<SecretSeed> seeds, LoadEarlierSeeds(home_directory));
  seeds.insert(seeds.begin(), *seed);
  return seeds;
}

}  // namespace

absl::StatusOr<IdempotentRequest> IdempotentRequest::Create(
    const std::filesystem::path& home_directory, std::string_view key, const v1::Plan& plan,
    const InputSources& sources, const RowLabels* labels) {
  KL_ASSIGN_OR_RETURN(const std::vector<SecretSeed> seeds, LoadSeedsForKey(home_directory, key));
  KL_ASSIGN_OR_RETURN(const RequestDigests digests,
                      HashRecords(plan, sources, /*canonicalizes=*/true));
  RequestDigests raw_digests = digests;
  if (digests.has_canonicalized_value) {
    KL_ASSIGN_OR_RETURN(raw_digests, HashRecords(plan, sources, /*canonicalizes=*/false));
  }
  IdempotentRequest request(key);
  for (const SecretSeed& each_seed : seeds) {
    v1::LabelBinding binding;
    if (labels != nullptr) {
      KL_ASSIGN_OR_RETURN(binding, ComputeLabelBinding(each_seed, *labels));
    }
    // The HMAC covers the key too, so two requests with equal records cannot be linked.
    const auto compute_hmac = [&](const std::string& bytes) {
      return each_seed.ComputeHmac(
          std::string(kRequestContext).append(ComputeDigest(bytes + binding.hmac())).append(key));
    };
    request.requests_.push_back(
        {each_seed, compute_hmac(digests.bytes), compute_hmac(raw_digests.bytes)});
  }
  return request;
}

absl::StatusOr<IdempotentRequest> IdempotentRequest::CreateForCircuit(
    const std::filesystem::path& home_directory, std::string_view key, std::string circuit_name) {
  KL_ASSIGN_OR_RETURN(const std::vector<SecretSeed> seeds, LoadSeedsForKey(home_directory, key));
  IdempotentRequest request(key);
  request.circuit_name_ = std::move(circuit_name);
  for (const SecretSeed& seed : seeds) request.requests_.push_back({seed});
  return request;
}

std::string IdempotentRequest::DeriveJobId(const SecretSeed& seed, uint32_t attempt_index) const {
  std::string message(kJobIdContext);
  AppendField(message, attempt_index);
  message += key_;
  return (std::string(kKeyedJobIdPrefix) + EncodeHex(seed.ComputeHmac(message)))
      .substr(0, kJobIdSize);
}

absl::StatusOr<IdempotentRequest::Job> IdempotentRequest::FindJob(const JobService& jobs) const {
  std::optional<Job> first_attempt;
  std::optional<Job> further_attempt;
  // Under another seed, another host may have used the key for its own request.
  absl::Status conflict;
  for (const SeededRequest& request : requests_) {
    absl::StatusOr<Job> job = FindSeededJob(jobs, request);
    if (HasErrorCode(job.status(), ErrorCode::kAlreadyExists) ||
        HasErrorCode(job.status(), ErrorCode::kDeleted) ||
        HasErrorCode(job.status(), ErrorCode::kAttemptsExhausted)) {
      conflict.Update(job.status());
      continue;
    }
    if (!job.ok() || job->record) return job;
    std::optional<Job>& attempt =
        job->job_id == DeriveJobId(request.seed, 0) ? first_attempt : further_attempt;
    if (!attempt) attempt = *std::move(job);
  }
  // A failed job of this request determines the seed, so its other hosts find the next attempt.
  if (further_attempt) return *std::move(further_attempt);
  KL_RETURN_IF_ERROR(conflict);
  return *std::move(first_attempt);
}

absl::StatusOr<IdempotentRequest::Job> IdempotentRequest::FindSeededJob(
    const JobService& jobs, const SeededRequest& request) const {
  const std::string description = "idempotency key " + QuoteText(key_);
  // Set if the previous job was deleted. Only a further job proves that it did not succeed.
  absl::Status deletion_error;
  std::string hmac = request.hmac;
  for (uint32_t attempt_index = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
    const std::string job_id = DeriveJobId(request.seed, attempt_index);
    absl::StatusOr<v1::JobRecord> job = jobs.GetStatus(job_id);
    if (HasErrorCode(job.status(), ErrorCode::kNotFound)) {
      KL_RETURN_IF_ERROR(deletion_error);
      return Job{job_id, hmac};
    }
    if (HasErrorCode(job.status(), ErrorCode::kDeleted)) {
      deletion_error =
          MakeError(ErrorCode::kDeleted,
                    fmt::format("job {} of {} was deleted; use a new key to run it again", job_id,
                                description));
      continue;
    }
    deletion_error = absl::OkStatus();
    KL_RETURN_IF_ERROR(job.status());
    if (job->header().request_hmac() == request.hmac ||
        job->header().request_hmac() == request.raw_hmac) {
      hmac = job->header().request_hmac();
    }
    if (circuit_name_ ? job->circuit_name() != *circuit_name_
                      : job->header().request_hmac() != hmac) {
      return MakeError(ErrorCode::kAlreadyExists,
                       fmt::format("{} belongs to job {}, which has other records, other row "
                                   "labels or another circuit version; use a new key",
                                   description, job_id));
    }
    if (job->state() != v1::JOB_STATE_FAILED && job->state() != v1::JOB_STATE_CANCELLED) {
      return Job{job_id, hmac, *std::move(job)};
    }
  }
  return MakeError(ErrorCode::kAttemptsExhausted,
                   fmt::format("{} jobs of {} have failed or were cancelled; use a new key",
                               kMaxAttemptCount, description));
}

}  // namespace keylease::client
