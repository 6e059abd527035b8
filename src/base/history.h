// The majority rule for disks whose current history is recorded nowhere else: those of the metadata
// nodes, and those of the stores until `cluster init` has recorded their identity.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "keylease/v1/history.pb.h"

namespace keylease {

// The subdirectory of a data directory that receives the data of other histories. Only an operator
// removes it.
inline constexpr char kSetAsideDirectory[] = "set-aside";
inline constexpr char kSetAsideNotice[] =
    "data of another cluster, or from before a restore, is kept until the directory `set-aside` is "
    "removed";

bool IsSameHistory(const v1::History& left, const v1::History& right);
// Adds the identifiers of `source`, which must be the same history, to `destination`.
void MergeHistory(const v1::History& source, v1::History& destination);

// Returns the history that at least two of the nodes have, merged, or nothing. At most one disk is
// old or foreign, so that history is the current one. Fails with FAILED_PRECONDITION if several
// disks must be wrong: two other nodes agree too, or one has a later history of the same cluster.
absl::StatusOr<std::optional<v1::History>> FindMajorityHistory(
    const std::map<std::string, v1::History>& histories_by_node);

// Names the cluster and the creation time of each history, and its nodes.
std::string DescribeHistories(const std::map<std::string, v1::History>& histories_by_node);

// Returns FAILED_PRECONDITION with the history of each node, and the remedy.
absl::Status MakeHistoryConflictError(const std::map<std::string, v1::History>& histories_by_node);

// The same for disks of which none has the configured `cluster_id`. If they agree with each other,
// the cluster directory may be new, and the error names the identifier under which they serve.
absl::Status MakeOtherClusterError(const std::map<std::string, v1::History>& histories_by_node,
                                   const std::string& cluster_id);

}  // namespace keylease
