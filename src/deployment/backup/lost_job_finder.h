// Finds the snapshots that have the only copy of a job which nobody has deleted.
#pragma once

#include <optional>
#include <string>

#include "absl/container/flat_hash_set.h"
#include "absl/status/statusor.h"
#include "deployment/backup/backup_contents.h"

namespace keylease::deployment {

// The audit log records each deletion. A tombstone proves less, because merged tombstones also
// cover the names of lost jobs. The methods fail with DATA_LOSS for a missing or corrupt file.
class LostJobFinder {
 public:
  // `directory` must outlive this object.
  explicit LostJobFinder(const BackupDirectory& directory) : directory_(directory) {}

  // The first call must name the newest snapshot.
  absl::Status AddKeptSnapshot(const std::string& snapshot_id);
  // Whether the snapshot has a job of which no kept snapshot has the record or the deletion.
  absl::StatusOr<bool> HasLostJob(const std::string& snapshot_id) const;

 private:
  absl::StatusOr<BackupContents> LoadSnapshot(const std::string& snapshot_id) const;
  bool IsDeletedWithoutEvent(const std::string& record_name, uint64_t snapshot_unix_ms) const;

  const BackupDirectory& directory_;
  std::optional<BackupContents> newest_;
  // Of the names of the job records that a kept snapshot has, or whose deletion it has.
  absl::flat_hash_set<size_t> record_hashes_;
  // Of the audit blocks that have been read.
  absl::flat_hash_set<std::string> block_digests_;
};

}  // namespace keylease::deployment
