// A tenant's identifier, which its certificates, records and objects carry.
//
// The first tenant of a name has that name as its identifier. After its deletion the next one has
// "NAME~2", and so on, so that nothing of one tenant can refer to a later tenant of the same name.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace keylease {

// The owner of the model catalog's record, objects and audit log. No tenant has this identifier.
inline constexpr char kCatalogTenantId[] = "catalog~0";

// `ordinal` counts from 1.
std::string FormatTenantId(std::string_view name, uint32_t ordinal);
// Returns the name that the operator gave the tenant, or the empty string for the catalog.
std::string GetNameOfTenant(std::string_view tenant_id);
absl::Status ValidateTenantId(std::string_view tenant_id);

}  // namespace keylease
