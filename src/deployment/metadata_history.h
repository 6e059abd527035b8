// The cluster directory's record of the history that the metadata nodes last served.
#pragma once

#include <optional>

#include "deployment/cluster_directory.h"
#include "keylease/v1/metadata.pb.h"

namespace keylease::deployment {

// `member` has a quorum.
absl::Status RecordMetadataHistory(const ClusterDirectory& directory,
                                   const v1::MemberState& member);

// Whether the directory has ever been initialized.
bool HasMetadataHistory(const ClusterDirectory& directory);

// Returns `members` without the logs of another cluster, or from before a restore. Without a
// record, the members must decide that themselves. Fails with FAILED_PRECONDITION if it removes
// every log.
absl::StatusOr<std::vector<v1::MemberState>> KeepLogsOfCurrentHistory(
    const ClusterDirectory& directory, std::vector<v1::MemberState> members);

}  // namespace keylease::deployment
