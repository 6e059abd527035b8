// Which role may do what to which objects.
#pragma once

#include "absl/status/status.h"
#include "keylease/v1/store.pb.h"
#include "net/identity.h"

namespace keylease::store {

// Fails with PERMISSION_DENIED unless the job of the caller's role needs `request`.
absl::Status CheckAccess(const Identity& caller, const v1::StoreRequest& request);

}  // namespace keylease::store
