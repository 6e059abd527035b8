// Writes the objects that are found by name in a tenant's home groups (store/client/home_groups.h).
#pragma once

#include <string>

#include "gateway/backend.h"
#include "store/client/home_groups.h"

namespace keylease::gateway {

// The caller must have been authorized for `tenant`. Fails as ObjectStore::Put does.
Task<absl::StatusOr<v1::ObjectReference>> PutTenantObject(Backend& backend,
                                                          const v1::TenantRecord& tenant,
                                                          std::string name, Buffer content,
                                                          std::string digest = {});

}  // namespace keylease::gateway
