// Idempotency keys, which match a job to the request that it serves.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/jobs/job_service.h"
#include "client/keys/secret_seed.h"
#include "client/records/records.h"
#include "client/records/row_labels.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

inline constexpr size_t kMaxIdempotencyKeyBytes = 1024;

// A key determines a sequence of job identifiers, and its job is the first of them that has neither
// failed nor been cancelled. The service accepts an identifier only once, so at most one job per
// key succeeds, on any host and under any generation. The identifiers and the request's HMAC are
// keyed by the home's seed, so the service can test no guess of a key or a record. A job
// that exists under an earlier seed of the home counts too.
class IdempotentRequest {
 public:
  struct Job {
    std::string job_id;
    // For JobHeader.request_hmac.
    std::string request_hmac;
    // Set if the service has accepted the job.
    std::optional<v1::JobRecord> record;
  };

  // Reads `sources`, which must hold all inputs of `plan`, once or twice. `labels` may be null.
  static absl::StatusOr<IdempotentRequest> Create(const std::filesystem::path& home_directory,
                                                  std::string_view key, const v1::Plan& plan,
                                                  const InputSources& sources,
                                                  const RowLabels* labels);

  // Matches any request to the circuit `circuit_name`, whatever its version and records are.
  static absl::StatusOr<IdempotentRequest> CreateForCircuit(
      const std::filesystem::path& home_directory, std::string_view key, std::string circuit_name);

  // Unless some seed has a job of this request, fails with ALREADY_EXISTS if the key was used for
  // another request, and with DELETED if its job was deleted.
  absl::StatusOr<Job> FindJob(const JobService& jobs) const;

 private:
  struct SeededRequest {
    SecretSeed seed;
    std::string hmac;
    // As earlier releases computed it, with the signs of zeros and the bits of each NaN.
    std::string raw_hmac;
  };

  explicit IdempotentRequest(std::string_view key) : key_(key) {}

  std::string DeriveJobId(const SecretSeed& seed, uint32_t attempt_index) const;
  absl::StatusOr<Job> FindSeededJob(const JobService& jobs, const SeededRequest& request) const;

  std::string key_;
  // If set, it is compared instead of the HMAC.
  std::optional<std::string> circuit_name_;
  // The first is that of home.seed.
  std::vector<SeededRequest> requests_;
};

}  // namespace keylease::client
