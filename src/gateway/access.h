// Which certificates may call each method of the gateway.
#pragma once

#include <string_view>

#include "absl/status/statusor.h"
#include "net/identity.h"

namespace keylease::gateway {

struct MethodAccess {
  bool allows_admin = true;
  bool allows_submit = false;
  bool allows_operator = false;
  bool allows_member = false;
};

// A method that the table in access.cc does not list is only for a tenant's admin certificates.
MethodAccess GetMethodAccess(std::string_view method_name);

// Returns the identity under which the call runs, or PERMISSION_DENIED. An operator acts as the
// tenant kCatalogTenantId.
absl::StatusOr<Identity> CheckAccess(MethodAccess access, Identity caller);

}  // namespace keylease::gateway
