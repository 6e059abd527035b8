#include "gateway/access.h"

#include <fmt/format.h>

#include <map>

#include "base/status.h"
#include "tenancy/tenant_id.h"

namespace keylease::gateway {

MethodAccess GetMethodAccess(std::string_view method_name) {
  constexpr MethodAccess kTenant{.allows_submit = true};
  constexpr MethodAccess kEveryone{.allows_submit = true, .allows_operator = true};
  constexpr MethodAccess kOperator{.allows_admin = false, .allows_operator = true};
  constexpr MethodAccess kMember{.allows_member = true};
  static const std::map<std::string_view, MethodAccess> kAccessByMethod = {
      {"Ping", {.allows_submit = true, .allows_operator = true, .allows_member = true}},
      {"GetTenant", kTenant},
      {"GetCircuit", kTenant},
      {"GetPlan", kTenant},
      {"GetPublicKey", kTenant},
      {"UploadJobPart", kTenant},
      {"SubmitJob", kTenant},
      {"GetJob", kTenant},
      {"GetResultPart", kTenant},
      {"CancelJob", kTenant},
      {"DeleteJobs", kTenant},
      {"ListJobs", kTenant},
      {"StreamJobs", kTenant},
      {"ListCatalog", kEveryone},
      {"PublishModel", kOperator},
      {"WithdrawModel", kOperator},
      {"ListAuditEvents", {.allows_operator = true}},
      {"PutStudyMessage", kMember},
      {"ListStudyMessages", kMember},
      {"ReadStudyPayloads", kMember},
  };
  const auto entry = kAccessByMethod.find(method_name);
  return entry == kAccessByMethod.end() ? MethodAccess() : entry->second;
}

absl::StatusOr<Identity> CheckAccess(MethodAccess access, Identity caller) {
  if (caller.role == Role::kOperator && access.allows_operator) {
    caller.name = kCatalogTenantId;
    return caller;
  }
  if (caller.role != Role::kTenant || !access.allows_admin) {
    return MakeError(
        ErrorCode::kPermissionDenied,
        fmt::format("a certificate of role {} cannot call this method", GetRoleName(caller.role)));
  }
  if (caller.tenant_role == TenantRole::kSubmit && !access.allows_submit) {
    return MakeSubmitRoleError(caller.name, caller.serial);
  }
  if (caller.tenant_role == TenantRole::kMember && !access.allows_member) {
    return MakeMemberRoleError(caller.name, caller.serial);
  }
  return caller;
}

}  // namespace keylease::gateway
