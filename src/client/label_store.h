// The row labels that are saved in TENANT_DIR/identifiers/, one file of mode 0600 per job.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "client/row_labels.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::client {

// Safe for concurrent threads and processes.
class LabelStore {
 public:
  explicit LabelStore(const std::filesystem::path& home_directory)
      : directory_(home_directory / "identifiers") {}

  // Saves the labels of the job with `header`, atomically and durably.
  absl::Status Save(const v1::JobHeader& header, const std::string& hmac,
                    const RowLabels& labels) const;
  // Returns the labels that were saved under `job_id`. Fails with NOT_FOUND if there are none, and
  // with DATA_LOSS if the file is corrupt or they are not those of the job with `header`.
  absl::StatusOr<SharedLabels> Load(const std::string& job_id, const v1::JobHeader& header) const;

  // Succeeds if there are no such labels.
  absl::Status Remove(const std::string& job_id) const;
  // For a batch that the service has not accepted: removes its labels if it is older than the
  // submission window of `tenant`, or if its generation is retired.
  absl::Status RemoveIfExpired(const std::string& job_id,
                               const v1::GetTenantResponse& tenant) const;

  std::set<std::string> ListJobIds() const;

 private:
  absl::StatusOr<std::filesystem::path> GetPath(const std::string& job_id) const;

  std::filesystem::path directory_;
};

}  // namespace keylease::client
