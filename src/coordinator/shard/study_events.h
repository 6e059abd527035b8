// The shard's part in a consortium's studies, whose messages the gateways store.
#pragma once

#include <deque>

#include "coordinator/shard/registry.h"

namespace keylease::coordinator {

// The most recently active studies, for `keylease cluster top`. Only the audit log is durable.
class RecentStudies {
 public:
  void AddEvent(const std::string& tenant, const v1::AuditEvent& event);
  const std::deque<v1::StudyActivity>& GetStudies() const { return studies_; }

 private:
  // The most recent one is first.
  std::deque<v1::StudyActivity> studies_;
};

// Serves `record_study_event`. A successful result is durable.
Task<absl::Status> RecordStudyEvent(const ShardContext& context, Registry& registry,
                                    RecentStudies& recent_studies, const v1::TenantRecord& tenant,
                                    const v1::TenantRequest& request);

}  // namespace keylease::coordinator
