// Access by name to a tenant's circuits, plans, manifests, job records and audit blocks. Each is in
// one of the tenant's home groups: `home_group`, or one of `overflow_groups`.
//
// The functions behave as the methods of ObjectStore would on the union of `groups`. An object that
// several groups have counts once, and a tombstone in any of them hides it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "keylease/v1/tenant.pb.h"
#include "store/client/object_store.h"

namespace keylease::store {

using GroupList = std::vector<uint32_t>;

// Starts with `tenant.home_group()`.
GroupList GetHomeGroups(const v1::TenantRecord& tenant);

Task<absl::StatusOr<v1::ObjectReference>> StatInGroups(ObjectStore& stores, GroupList groups,
                                                       std::string name);
Task<absl::StatusOr<Object>> GetByNameInGroups(ObjectStore& stores, GroupList groups,
                                               std::string name);
Task<absl::StatusOr<std::vector<Object>>> ListInGroups(ObjectStore& stores, GroupList groups,
                                                       ListRequest request);
Task<absl::StatusOr<ScanResult>> ScanInGroups(ObjectStore& stores, GroupList groups,
                                              std::string begin, std::string end, size_t limit,
                                              bool include_content = false,
                                              bool requires_two_copies = false);

// Makes `group` one of the tenant's home groups, durably even across a loss of metadata, and
// returns all of them. Idempotent.
using OverflowGroupAdder = std::function<Task<absl::StatusOr<GroupList>>(uint32_t group)>;

// Writes to the first of `groups` that is not full, or else to a group that it adds. Fails with
// DISK_FULL only if no group with a quorum can take the object. ALREADY_EXISTS means that other
// content has two copies. A caller that holds `content` across a suspension passes its earlier
// `digest`.
Task<absl::StatusOr<v1::ObjectReference>> PutInHomeGroups(ObjectStore& stores, GroupList groups,
                                                          OverflowGroupAdder add_group,
                                                          std::string name, Buffer content,
                                                          std::string digest = {});

}  // namespace keylease::store
