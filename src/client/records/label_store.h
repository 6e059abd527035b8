// The row labels that are saved in TENANT_DIR/identifiers/, one file of mode 0600 per job.
//
// Several batches with one idempotency key have one job identifier, and any of them may be the
// accepted one. The first has the job's file, and each other one has a file in alternatives/.
//
// A batch with only some of its inputs gets another job identifier when any host merges it. It has
// a file in partial/ with its labels' HMAC, and only MovePartialLabels removes those labels.
// Earlier releases wrote no such file, so any of their batches may be partial.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "client/records/row_labels.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::client {

// Whether job `job_id` can have an input of batch `source_id`. A merged batch has the creation time
// of its oldest source. Requires valid identifiers.
bool MayBeMergedFrom(const std::string& job_id, const std::string& source_id);

// Safe for concurrent threads and processes.
class LabelStore {
 public:
  explicit LabelStore(const std::filesystem::path& home_directory)
      : directory_(home_directory / "identifiers") {}

  // Saves the labels of the job with `header`, atomically and durably. Never replaces those of
  // another batch.
  absl::Status Save(const v1::JobHeader& header, const std::string& hmac, const RowLabels& labels,
                    bool is_partial = false) const;
  // Returns the labels that were saved under `job_id`. Fails with NOT_FOUND if there are none, and
  // with DATA_LOSS if the file is corrupt or they are not those of the job with `header`.
  absl::StatusOr<SharedLabels> Load(const std::string& job_id, const v1::JobHeader& header) const;

  // Removes the labels of every batch with this identifier. Succeeds if there are none.
  absl::Status Remove(const std::string& job_id) const;
  // For a job that the service did not have after it had returned `tenant`: removes the labels of
  // its batches whose generation is retired, unless a restore followed it. Age is no reason,
  // because the service may accept a batch of any age; once it no longer does, it reports the job
  // as DELETED. Keeps those of a batch that may be partial.
  absl::Status RemoveIfExpired(const std::string& job_id,
                               const v1::GetTenantResponse& tenant) const;

  std::set<std::string> ListJobIds() const;

  // The labels' HMACs by job identifier.
  std::map<std::string, std::string> ListPartialBatches() const;
  // The labels' HMAC if an earlier release saved them for a batch that may be partial. Reads only
  // the start of the file.
  std::optional<std::string> ReadLegacyHmac(const std::string& job_id) const;
  // Like Remove, but keeps such a file, and fails for a missing or unreadable one.
  absl::Status RemoveUnlessLegacy(const std::string& job_id) const;
  // By the rule of RemoveIfExpired.
  bool IsRetired(const std::string& job_id, const v1::GetTenantResponse& tenant) const;
  // Moves the labels of a partial batch to each of `jobs` that is bound to them.
  absl::Status MovePartialLabels(const std::string& job_id, const std::string& hmac,
                                 const std::vector<v1::JobRecord>& jobs) const;

 private:
  absl::StatusOr<bool> IsLegacy(const std::string& job_id) const;
  absl::Status MarkPartial(const std::string& job_id, const std::string& hmac) const;
  absl::StatusOr<std::filesystem::path> GetPath(const std::string& job_id) const;
  std::filesystem::path GetAlternativePath(const v1::JobHeader& header) const;
  // The job's file, which may be missing, and its files in alternatives/. None for a partial batch.
  absl::StatusOr<std::vector<std::filesystem::path>> ListPaths(const std::string& job_id) const;

  std::filesystem::path directory_;
};

}  // namespace keylease::client
