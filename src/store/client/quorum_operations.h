// How the replies of a group's replicas decide a write, a read and a scan.
#pragma once

#include <vector>

#include "store/client/object_store.h"
#include "store/client/quorum_call.h"

namespace keylease::store {

// Returns whether the acknowledgments of two slots prove two durable copies. They do not if one
// replica has heard from a newer incarnation of the other, which may have lost its disk and caught
// up before the write arrived. Nor do they if their epochs differ.
bool AreAcknowledgmentsConsistent(const Reply& first, const Reply& second);

// Returns the outcome of each change of `request.header.write()`.
Task<std::vector<absl::Status>> WriteToQuorum(ReplicaGroup& group, QuorumCall::Request request,
                                              Duration timeout);

// Returns the first payload that `verify` accepts.
Task<absl::StatusOr<Buffer>> ReadFromAnyReplica(ReplicaGroup& group, QuorumCall::Request request,
                                                Duration timeout, RangeVerifier verify);

// Merges the pages of two caught-up replicas, or of three if two disagree. An object is returned if
// `required_copy_count` replicas have it, and is copied to the others until then.
Task<absl::StatusOr<ScanResult>> ScanQuorum(ReplicaGroup& group, QuorumCall::Request request,
                                            Duration timeout, size_t required_copy_count);

}  // namespace keylease::store
