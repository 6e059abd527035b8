// A tenant's identifier, which its certificates, records and objects carry.
//
// It is "NAME~" and 128 random bits in hexadecimal, so that nothing of one tenant can refer to
// another of the same name, whatever records are lost. The releases before 0.5.0 gave the tenants
// of a name the identifiers "NAME", "NAME~2" and so on.
#pragma once

#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace keylease {

// The owner of the model catalog's record, objects and audit log. No tenant has this identifier.
inline constexpr char kCatalogTenantId[] = "catalog~0";

std::string GenerateTenantId(std::string_view name);
bool IsRandomTenantId(std::string_view tenant_id);
// Returns the name that the operator gave the tenant, or the empty string for the catalog.
std::string GetNameOfTenant(std::string_view tenant_id);
absl::Status ValidateTenantId(std::string_view tenant_id);

}  // namespace keylease
