// What a supervisor checks and changes on disk before it starts etcd.
//
// Every confirmed write stays on two disks. A node that joins two or more voters may therefore
// erase its log, since two of them have committed its claim. A node that joins a sole voter may
// have the only other copy, so it retains that log in a second directory until it has been
// promoted. A retained log never votes beside another member: it can only become a new sole voter.
#pragma once

#include <filesystem>

#include "keylease/v1/metadata.pb.h"
#include "metadata/etcd_process.h"

namespace keylease::metadata {

// `directory` is etcd's --data-dir, here and below.
std::filesystem::path GetRetainedDirectory(const std::filesystem::path& directory);

// Whether the log lists its own member among the voters.
bool IsVoterLog(const v1::LogSummary& log);

// Whether `read_status` proves that the log is missing or corrupt. Any other error may pass.
bool IsLogLost(const absl::Status& read_status);
// Whether a read completed, and the device or file system reported damage. A timeout, a missing
// permission, and a lack of memory or descriptors say nothing about the data.
bool IsFileSystemDamage(const absl::Status& read_status);

// Records that the log is that of the node `name`.
absl::Status WriteLogOwner(const std::filesystem::path& directory, const std::string& name);
// ReadLogSummary, but DATA_LOSS for a copy of another node's directory. etcd would vote with that
// node's identifier.
absl::StatusOr<v1::LogSummary> ReadOwnLogSummary(const std::filesystem::path& directory,
                                                 const std::string& name);

struct DirectoryUsage {
  uint64_t byte_count = 0;
  std::filesystem::file_time_type last_write_time = std::filesystem::file_time_type::min();
};
// Of the files that can be examined.
DirectoryUsage MeasureDirectory(const std::filesystem::path& directory);

// Fails unless etcd's files fit on the disk once the present ones are erased.
absl::Status CheckSpaceForJoin(const v1::NodeConfig& config);

// Returns what would make etcd exit whatever its data is. etcd must not be running.
absl::Status CheckResources(const v1::NodeConfig& config);

// Makes the directory ready for a start in `mode`. `min_term` is that of the restart plan, or 0.
// For kJoin, `voter_count` is the number of voters that committed the node's claim.
absl::Status PrepareDirectory(const std::filesystem::path& directory, EtcdStartMode mode,
                              uint64_t min_term, size_t voter_count);

// Before a join, moves a log that a restart has omitted as unreadable to a directory that no plan
// reads. It may have the only copy of a write. Does nothing if a second log would not fit.
absl::Status KeepUnreadableLog(const v1::NodeConfig& config);

// Removes the retained log and such an unreadable one.
absl::Status RemoveRetainedDirectory(const std::filesystem::path& directory);

}  // namespace keylease::metadata
