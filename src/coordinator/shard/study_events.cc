#include "coordinator/shard/study_events.h"

#include "net/identity.h"
#include "tenancy/object_names.h"
#include "tenancy/study_messages.h"

namespace keylease::coordinator {

Task<absl::Status> RecordStudyEvent(const ShardContext& context, Registry& registry,
                                    const v1::TenantRecord& tenant,
                                    const v1::TenantRequest& request) {
  const v1::AuditEvent& action = request.record_study_event();
  const bool is_deletion = action.action() == v1::AUDIT_ACTION_DELETE_STUDY;
  if (is_deletion && request.is_member()) {
    co_return MakeMemberRoleError(tenant.name(), request.certificate_serial());
  }
  v1::AuditEvent event =
      MakeEvent(action.action(), request.certificate_serial(), action.target(), action.detail());
  registry.GetAuditEvents().AddEvent(tenant, event);
  co_await context.session.WaitUntilDurable();
  if (!is_deletion) co_return absl::OkStatus();

  // The definition is last, so an interrupted deletion leaves a study that is listed and charged.
  const std::string rounds = studies::GetRoundPrefix(action.target());
  for (const std::string& prefix :
       {studies::GetMessageObjectName(tenant.name(), rounds),
        studies::GetPayloadObjectName(tenant.name(), rounds),
        studies::GetMessageObjectName(tenant.name(),
                                      studies::GetDefinitionPath(action.target()))}) {
    KL_CO_RETURN_IF_ERROR(
        co_await DeleteRangeInHomeGroups(context, tenant, prefix, GetPrefixEnd(prefix)));
  }
  co_return absl::OkStatus();
}

}  // namespace keylease::coordinator
