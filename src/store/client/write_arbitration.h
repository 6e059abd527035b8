// Gives the concurrent writers of a name one version to write.
//
// Every writer first sends its version to one arbiter, and to the other stores only if that has
// accepted it. The arbiter is slot 0, so all writers store equal bytes. Slot 1 takes its role for
// a writer that reaches slot 2 but not slot 0. There can then be two versions, and slot 2 gives one
// of them a majority.
#pragma once

#include "store/client/quorum_call.h"

namespace keylease::store {

// `request` has one put. Succeeds if its version may go to all stores, and fails with
// ALREADY_EXISTS once another version is as durable as an acknowledged one.
Task<absl::Status> ArbitrateWrite(ReplicaGroup& group, QuorumCall::Request request,
                                  Duration timeout);

}  // namespace keylease::store
