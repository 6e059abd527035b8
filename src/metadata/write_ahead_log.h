// Inspection of a stopped etcd member's write-ahead log.
#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "keylease/v1/metadata.pb.h"

namespace keylease::metadata {

// What CommitWholeLog adds to the term.
inline constexpr uint64_t kSoleVoterTermIncrement = 1'000'000;

// `directory` is etcd's --data-dir. Returns NOT_FOUND if it has no log entry, and DATA_LOSS if the
// log is damaged. Damage in the last file ends the log there, as a torn write does. Any other
// error says nothing about the log.
absl::StatusOr<v1::LogSummary> ReadLogSummary(const std::filesystem::path& directory);

// Prepares the log for --force-new-cluster, which discards the entries after the stored commit
// index although clients may have had them confirmed. Marks every entry as committed, and raises
// the term so that no log of the old cluster compares as more recent.
absl::Status CommitWholeLog(const std::filesystem::path& directory);

// Makes a stopped member refuse the leaders and candidates of terms below `term`.
absl::Status RaiseLogTerm(const std::filesystem::path& directory, uint64_t term);

absl::StatusOr<v1::LogEntries> ReadLogEntries(const std::filesystem::path& directory,
                                              const v1::ReadLogEntriesRequest& request);

// Does to a stopped member what a leader with the log of `source` would do: it replaces the entries
// after `source.previous_index()`, and commits those that `source` has. Returns false, and changes
// nothing, unless that makes the log more recent. Fails with FAILED_PRECONDITION if the logs differ
// at that index.
absl::StatusOr<bool> AppendLogEntries(const std::filesystem::path& directory,
                                      const v1::LogEntries& source);

// Returns etcd's identifier of the log's cluster, or 0 if it cannot be read. It reads one block.
uint64_t ReadLogClusterId(const std::filesystem::path& directory);

}  // namespace keylease::metadata
