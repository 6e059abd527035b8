// The name of an input or a result whose write has left a slow group.
#pragma once

#include <string_view>

namespace keylease::store {

// ObjectStore::PutInAnyGroup appends this each time that it abandons a write. That write may still
// finish, so the owner of such an object must also delete the shorter names, in all groups.
// A result also gets it once a full group has refused it, because one replica may have kept it.
inline constexpr std::string_view kRedirectedNameSuffix = "-redirected";

}  // namespace keylease::store
