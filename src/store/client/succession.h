// The decommissioning of a store group. Immutable records name their objects' group, so its index
// stays valid for ever, and leads to a successor. Deleted names are never reused in any group, so
// the successor can take the union of both groups' objects and tombstones.
//
// 1. The coordinator commits the group's `successor`. The stores adopt that like any membership,
//    and are then sealed: they refuse every write but a tenant's deletion, and their responses tell
//    a client why.
// 2. Clients read the union of both groups. They write to the successor once a quorum is sealed, so
//    no client that has missed step 1 can finish a read without learning of it.
// 3. MergeStoreGroup copies the sealed group, whose acknowledged content no longer changes. An
//    unacknowledged object can still get a second copy, and a listing that returns it copies it
//    itself. If the successor is full, the listing relies on a further pass of the copy. So
//    MarkFinalPass precedes the last one, and makes such a listing fail instead.
// 4. The coordinator commits `is_merged`, and clients use only the successor.
//
// succession.cc has ObjectStore's part of this.
#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "keylease/v1/common.pb.h"

namespace keylease::store {

// Fails unless `change`, which has an index, a `successor` and perhaps `is_merged`, is step 1 or 4
// for one of `groups`, or has been applied.
absl::Status CheckSuccession(const std::vector<v1::StoreGroup>& groups,
                             const v1::StoreGroup& change);

// The name that has a tombstone in the successor of `source` after MarkFinalPass.
std::string GetFinalPassName(uint32_t source);

// For a write to `group`, which has a successor.
absl::Status MakeSealedError(const v1::StoreGroup& group);

// Returns the last of the group's successors, or the group itself.
uint32_t ResolveGroup(const google::protobuf::RepeatedPtrField<v1::StoreGroup>& groups,
                      uint32_t index);

}  // namespace keylease::store
