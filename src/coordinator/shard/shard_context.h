// What all parts of a shard share.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "coordinator/metadata_link.h"
#include "coordinator/scheduler_link.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/tenant.pb.h"
#include "runtime/runtime.h"
#include "store/client/home_groups.h"

namespace keylease::coordinator {

class FactRecorder;
class SpaceClaims;

// State in memory changes when its commit is queued, so it may be ahead of etcd. Commits apply in
// order, and the first failure ends the term, which cancels every task of the shard. Hence one rule
// keeps every response linearizable and every deletion safe: nothing that depends on the state
// leaves the shard before a later `session.WaitUntilDurable()` has finished. Only admissions and
// requests to retry are exempt, because they promise nothing.
struct ShardContext {
  Runtime& runtime;
  MetadataLink& session;
  store::ObjectStore& stores;
  SchedulerLink& scheduler;
  std::string shard_name;
  // By tenant. They last for the whole epoch, which may outlast the shard.
  std::map<std::string, uint64_t>& admission_counters;
  const v1::Ledger& ledger;
  // Repairs a flipped bit in `ledger`. Call it before a read that decides a commit.
  std::function<void()> verify_ledger;
  FactRecorder& fact_recorder;
  TimePoint term_start_time;
  SpaceClaims& space_claims;
};

// Waits until the term has lasted a multiple of `interval`. Each move replaces the Shard, so
// frequent moves would postpone a timer that starts with it for ever.
Task<void> WaitForNextInterval(const ShardContext& context, Duration interval);

// The shard time of the shard that created the tenant, continued by each shard that has owned it.
uint64_t GetTenantTimeMs(const ShardContext& context, const v1::TenantRecord& tenant);

// Deletes the names in [begin, end), for objects whose store group is not recorded.
Task<absl::Status> DeleteRangeInAllGroups(const ShardContext& context, std::string begin,
                                          std::string end);
Task<absl::Status> DeletePrefixInAllGroups(const ShardContext& context, const std::string& prefix);

// Also deletes in the groups that are added to `tenant`, the registry's record, in the meantime.
Task<absl::Status> DeleteRangeInHomeGroups(const ShardContext& context,
                                           const v1::TenantRecord& tenant, std::string begin,
                                           std::string end);
Task<absl::Status> DeleteInHomeGroups(const ShardContext& context, const v1::TenantRecord& tenant,
                                      const std::string& name);

// Returns one page of objects with their content, whatever its size.
Task<absl::StatusOr<std::vector<store::Object>>> ListWithContent(store::ObjectStore& stores,
                                                                 store::GroupList groups,
                                                                 store::ListRequest request);

}  // namespace keylease::coordinator
