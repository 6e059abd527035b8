#include "tenancy/object_names.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "tenancy/tenant_id.h"

namespace keylease {
namespace {

// Starts with the part index, as every result's last component does.
constexpr std::string_view kHeldResultTag = "0-p";

}  // namespace

std::string GetCircuitName(std::string_view tenant, std::string_view digest,
                           uint64_t deletion_count) {
  const std::string name = fmt::format("tenants/{}/circuits/{}", tenant, EncodeHex(digest));
  return deletion_count == 0 ? name : fmt::format("{}-{}", name, deletion_count);
}

std::string GetPlanName(std::string_view tenant, std::string_view digest) {
  return fmt::format("tenants/{}/plans/{}", tenant, EncodeHex(digest));
}

std::string GetGenerationPrefix(std::string_view tenant, std::string_view secret_key_id) {
  return fmt::format("tenants/{}/generations/{}/", tenant, EncodeHex(secret_key_id));
}

std::string GetKeyName(std::string_view tenant, std::string_view secret_key_id,
                       std::string_view key_digest) {
  return GetGenerationPrefix(tenant, secret_key_id) + "keys/" + EncodeHex(key_digest);
}

std::string GetManifestEntryPrefix(std::string_view tenant, std::string_view secret_key_id) {
  return GetGenerationPrefix(tenant, secret_key_id) + "entries/";
}

std::string GetFingerprintPrefix(std::string_view tenant) {
  return GetTenantPrefix(tenant) + "generations/seal/fingerprints/";
}

std::string GetCompilationName(std::string_view tenant, std::string_view request_digest) {
  return GetTenantPrefix(tenant) + "generations/any/compilations/" + EncodeHex(request_digest);
}

std::string GetManifestName(std::string_view tenant, std::string_view secret_key_id,
                            std::string_view digest) {
  return GetGenerationPrefix(tenant, secret_key_id) + "manifests/" + EncodeHex(digest);
}

std::string GetTenantInputPrefix(std::string_view tenant) {
  // No shard has this name.
  return fmt::format("{}_inputs/{}/", kInputRoot, tenant);
}

std::string GetInputPrefix(std::string_view tenant, std::string_view admission_number,
                           std::string_view job_id) {
  return fmt::format("{}{}/{}/", GetTenantInputPrefix(tenant), admission_number, job_id);
}

std::string GetHeldInputName(std::string_view tenant, std::string_view admission_number) {
  return fmt::format("{}{}/{}", kHeldInputRoot, tenant, admission_number);
}

std::string GetTenantResultPrefix(std::string_view tenant) {
  return fmt::format("tenants/{}/results/", tenant);
}

std::string GetResultPrefix(std::string_view tenant, std::string_view job_id) {
  return fmt::format("tenants/{}/results/{}/", tenant, job_id);
}

std::string GetHeldResultPrefix(std::string_view tenant, std::string_view job_id,
                                std::string_view admission_number) {
  return fmt::format("{}{}{}", GetResultPrefix(tenant, job_id), kHeldResultTag, admission_number);
}

bool IsHeldResult(std::string_view name) {
  return name.substr(name.rfind('/') + 1).starts_with(kHeldResultTag);
}

bool IsResultOfOtherAdmission(std::string_view name, std::string_view admission_number) {
  return IsHeldResult(name) &&
         !name.substr(name.rfind('/') + 1 + kHeldResultTag.size()).starts_with(admission_number);
}

std::string GetJobRecordPrefix(std::string_view tenant) {
  return fmt::format("tenants/{}/jobs/", tenant);
}

std::string GetStateIndexPrefix(std::string_view tenant) {
  return fmt::format("tenants/{}/states/", tenant);
}

std::string GetTenantPrefix(std::string_view tenant) { return fmt::format("tenants/{}/", tenant); }

std::string GetAuditPrefix(std::string_view tenant) {
  return fmt::format("{}{}/", kAuditRoot, tenant);
}

bool IsCatalogObject(std::string_view name) {
  return name.starts_with(GetTenantPrefix(kCatalogTenantId));
}

std::string GetPrefixEnd(std::string_view prefix) {
  std::string end(prefix);
  while (!end.empty() && end.back() == '\xff') end.pop_back();
  if (end.empty()) return "\xff";
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

}  // namespace keylease
