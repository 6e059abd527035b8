#include "tenancy/tenant_id.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/identifiers.h"

namespace keylease {
namespace {

constexpr char kSeparator = '~';
constexpr size_t kRandomByteCount = 16;

}  // namespace

std::string GenerateTenantId(std::string_view name) {
  return fmt::format("{}{}{}", name, kSeparator, EncodeHex(GenerateRandomBytes(kRandomByteCount)));
}

bool IsRandomTenantId(std::string_view tenant_id) {
  const size_t index = tenant_id.find(kSeparator);
  return index != std::string_view::npos && tenant_id.size() - index - 1 == 2 * kRandomByteCount;
}

std::string GetNameOfTenant(std::string_view tenant_id) {
  if (tenant_id == kCatalogTenantId) return {};
  return std::string(tenant_id.substr(0, tenant_id.find(kSeparator)));
}

absl::Status ValidateTenantId(std::string_view tenant_id) {
  const size_t index = tenant_id.find(kSeparator);
  const std::string_view suffix =
      index == std::string_view::npos ? "" : tenant_id.substr(index + 1);
  const bool has_suffix = !suffix.empty() && suffix.size() <= 2 * kRandomByteCount &&
                          suffix.find_first_not_of("0123456789abcdef") == std::string_view::npos;
  return ValidateName("tenant name", has_suffix ? tenant_id.substr(0, index) : tenant_id);
}

}  // namespace keylease
