#include "tenancy/tenant_id.h"

#include <fmt/format.h>

#include "base/identifiers.h"

namespace keylease {
namespace {

constexpr char kSeparator = '~';
constexpr size_t kMaxOrdinalDigitCount = 9;

}  // namespace

std::string FormatTenantId(std::string_view name, uint32_t ordinal) {
  return ordinal == 1 ? std::string(name) : fmt::format("{}{}{}", name, kSeparator, ordinal);
}

std::string GetNameOfTenant(std::string_view tenant_id) {
  if (tenant_id == kCatalogTenantId) return {};
  return std::string(tenant_id.substr(0, tenant_id.find(kSeparator)));
}

absl::Status ValidateTenantId(std::string_view tenant_id) {
  const size_t index = tenant_id.find(kSeparator);
  const std::string_view ordinal =
      index == std::string_view::npos ? "" : tenant_id.substr(index + 1);
  const bool has_ordinal = !ordinal.empty() && ordinal.size() <= kMaxOrdinalDigitCount &&
                           ordinal.find_first_not_of("0123456789") == std::string_view::npos;
  return ValidateName("tenant name", has_ordinal ? tenant_id.substr(0, index) : tenant_id);
}

}  // namespace keylease
