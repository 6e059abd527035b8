// How the replies of a group's replicas decide a write, a read and a scan.
#pragma once

#include <vector>

#include "store/client/object_store.h"
#include "store/client/quorum_call.h"

namespace keylease::store {

// Returns the outcome of each change of `request.header.write()`.
Task<std::vector<absl::Status>> WriteToQuorum(ReplicaGroup& group, QuorumCall::Request request,
                                              Duration timeout);

// Returns the first payload that `verify` accepts.
Task<absl::StatusOr<Buffer>> ReadFromAnyReplica(ReplicaGroup& group, QuorumCall::Request request,
                                                Duration timeout, RangeVerifier verify);

// Merges the pages of two caught-up replicas, or of three if two disagree. An object is returned if
// `required_copy_count` replicas have it, and is copied to the others until then. Two copies must
// be as durable as an acknowledged write. The result reports the names whose versions have had no
// majority for half of `timeout`.
Task<absl::StatusOr<ScanResult>> ScanQuorum(ReplicaGroup& group, QuorumCall::Request request,
                                            Duration timeout, size_t required_copy_count);

}  // namespace keylease::store
