// The shard's part in a consortium's studies, whose messages the gateways store.
#pragma once

#include "coordinator/shard/registry.h"

namespace keylease::coordinator {

// Serves `record_study_event`. A successful result is durable.
Task<absl::Status> RecordStudyEvent(const ShardContext& context, Registry& registry,
                                    const v1::TenantRecord& tenant,
                                    const v1::TenantRequest& request);

}  // namespace keylease::coordinator
