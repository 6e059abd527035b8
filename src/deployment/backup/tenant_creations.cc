#include "deployment/backup/tenant_creations.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/status.h"
#include "store/client/object_kind.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

// By tenant identifier. Audit blocks may overlap.
using CreationTimes = std::map<std::string, std::set<uint64_t>>;

absl::StatusOr<CreationTimes> ReadCreationTimes(const BackupContents& contents) {
  CreationTimes times;
  KL_RETURN_IF_ERROR(contents.VisitObjects([&](uint32_t group, const v1::StoredObject& object) {
    if (group == 0 || !object.name().starts_with(kAuditRoot)) return absl::OkStatus();
    const auto tenant = contents.GetTenants().find(GetTenantOfAuditBlock(object.name()));
    if (tenant == contents.GetTenants().end() || tenant->second.home_group() != group ||
        tenant->second.state() != v1::TENANT_STATE_ACTIVE) {
      return absl::OkStatus();
    }
    KL_ASSIGN_OR_RETURN(const v1::AuditBlock block, contents.ReadAuditBlock(object));
    for (const v1::AuditEvent& event : block.events()) {
      if (event.action() != v1::AUDIT_ACTION_CREATE_TENANT) continue;
      times[tenant->first].insert(event.unix_ms());
    }
    return absl::OkStatus();
  }));
  return times;
}

}  // namespace

absl::StatusOr<TenantCreations> ReadTenantCreations(const BackupContents& contents) {
  KL_ASSIGN_OR_RETURN(const CreationTimes times, ReadCreationTimes(contents));
  TenantCreations creations;
  for (const auto& [tenant_id, unix_ms] : times) {
    const uint32_t group = contents.GetTenants().at(tenant_id).home_group();
    uint64_t& first_unix_ms =
        creations.first_unix_ms_by_group.try_emplace(group, UINT64_MAX).first->second;
    first_unix_ms = std::min(first_unix_ms, *unix_ms.begin());
  }
  KL_RETURN_IF_ERROR(contents.VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
    if (store::GetObjectKind(object.name()) != store::ObjectKind::kJobRecord) {
      return absl::OkStatus();
    }
    const auto tenant = times.find(GetTenantOfObject(object.name()));
    if (tenant == times.end() || tenant->second.size() == 1) return absl::OkStatus();
    KL_ASSIGN_OR_RETURN(const v1::JobRecord job, contents.ReadJobRecord(object));
    if (job.accepted_unix_ms() < *tenant->second.rbegin()) {
      creations.inherited_jobs.push_back(
          fmt::format("job {} of tenant {}", job.header().job_id(), tenant->first));
    }
    return absl::OkStatus();
  }));
  return creations;
}

}  // namespace keylease::deployment
