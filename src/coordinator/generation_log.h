// The generations and retention periods that one coordinator has committed, on its own disk.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "coordinator/fingerprint_archive.h"
#include "keylease/v1/coordinator.pb.h"

namespace keylease::coordinator {

// The log outlasts a loss of the stores and the metadata. If every coordinator still has the log
// that it had at a backup, the logs together prove which of the backup's generations were not
// retired afterwards, which targets and signing keys were, and which retention periods are the
// newest.
//
// A log that is missing, corrupt or a copy may lack entries, so it is replaced by an empty one with
// another identifier. Each save also rewrites an anchor file with the entries' digest. A copy of
// the log alone does not match that digest, and a copy of the anchor has another status change
// time, which no copying program can preserve. Thread-safe; the methods block.
class GenerationLog {
 public:
  // The identifiers of new logs derive from the random bytes `id_seed`.
  GenerationLog(const std::filesystem::path& directory, std::string id_seed);

  absl::StatusOr<v1::GenerationLog> ReadOrCreate();
  // Must succeed before the generation's commit. If the entry cannot be written, it invalidates the
  // log instead, which needs no free space.
  absl::Status RecordGeneration(const std::string& tenant, uint64_t generation,
                                const v1::KeyRestrictions& restrictions);
  // The same before a change of the periods is acknowledged.
  absl::Status RecordRetention(const std::string& tenant, const v1::RetentionPeriods& periods);
  // Saves the log again, which shows whether the disk accepts writes.
  absl::Status RewriteLog();
  // It is in the same directory, and stays if the log is replaced.
  FingerprintArchive& GetFingerprintArchive() { return fingerprint_archive_; }

 private:
  // `add_entry` returns whether it has changed the log.
  absl::Status AddOrInvalidate(const std::function<bool(v1::GenerationLog&)>& add_entry);
  absl::StatusOr<v1::GenerationLog> LoadOrCreate() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Updates the anchor's change time in `log`. A crash between the two writes invalidates the log.
  absl::Status SaveLog(v1::GenerationLog& log) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status InvalidateLog() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::filesystem::path log_path_;
  const std::filesystem::path anchor_path_;
  FingerprintArchive fingerprint_archive_;
  absl::Mutex mutex_;
  // Replaced by its digest for each new log.
  std::string id_seed_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace keylease::coordinator
