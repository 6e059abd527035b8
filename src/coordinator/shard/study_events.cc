#include "coordinator/shard/study_events.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/fact_recorder.h"
#include "ledger/ledger.h"
#include "net/identity.h"
#include "tenancy/object_names.h"
#include "tenancy/study_messages.h"

namespace keylease::coordinator {

void RecentStudies::AddEvent(const std::string& tenant, const v1::AuditEvent& event) {
  constexpr size_t kMaxStudyCount = 32;
  const v1::AuditAction action = event.action();
  // The target of these is a generation of holders.
  if (action == v1::AUDIT_ACTION_CHANGE_HOLDERS || action == v1::AUDIT_ACTION_EXTEND_HISTORY)
    return;
  v1::StudyActivity study;
  const auto previous = std::ranges::find_if(studies_, [&](const v1::StudyActivity& other) {
    return other.tenant() == tenant && other.study_name() == event.target();
  });
  if (previous != studies_.end()) {
    study = std::move(*previous);
    studies_.erase(previous);
  }
  if (action == v1::AUDIT_ACTION_DELETE_STUDY) return;
  study.set_tenant(tenant);
  study.set_study_name(event.target());
  study.set_contribution_count(study.contribution_count() +
                               (action == v1::AUDIT_ACTION_CONTRIBUTE));
  study.set_approval_count(study.approval_count() + (action == v1::AUDIT_ACTION_APPROVE_ROUND));
  study.set_last_action(action);
  study.set_last_action_unix_ms(event.unix_ms());
  studies_.push_front(std::move(study));
  if (studies_.size() > kMaxStudyCount) studies_.pop_back();
}

Task<absl::Status> RecordStudyEvent(const ShardContext& context, Registry& registry,
                                    RecentStudies& recent_studies, const v1::TenantRecord& tenant,
                                    const v1::TenantRequest& request) {
  const v1::AuditEvent& action = request.record_study_event();
  const bool is_deletion = action.action() == v1::AUDIT_ACTION_DELETE_STUDY;
  if (is_deletion && request.is_member()) {
    co_return MakeMemberRoleError(tenant.name(), request.certificate_serial());
  }
  if (request.has_study_contributor()) context.verify_ledger();
  if (const auto facts = context.ledger.tenants().find(tenant.name());
      request.has_study_contributor() && facts != context.ledger.tenants().end() &&
      ledger::IsClosedWithout(facts->second, request.study_contributor().study_digest(),
                              request.study_contributor().member_index())) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        fmt::format("study {0} was closed without this member; if it still waits "
                                    "for contributions, the aggregator must repeat `keylease study "
                                    "close {0}`",
                                    action.target()));
  }
  v1::AuditEvent event =
      MakeEvent(action.action(), request.certificate_serial(), action.target(), action.detail());
  registry.GetAuditEvents().AddEvent(tenant, event);
  recent_studies.AddEvent(tenant.name(), event);
  co_await context.session.WaitUntilDurable();
  if (request.has_study_closure()) {
    context.fact_recorder.RecordStudyClosure(tenant.name(), request.study_closure());
    co_await context.fact_recorder.WaitUntilSaved(LedgerReplica::kDiskTimeout);
  }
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
