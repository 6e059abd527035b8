#include "coordinator/shard/shard_context.h"

#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {

Task<void> WaitForNextInterval(const ShardContext& context, Duration interval) {
  co_await context.runtime.Sleep(interval -
                                 (context.runtime.GetTime() - context.term_start_time) % interval);
}

uint64_t GetTenantTimeMs(const ShardContext& context, const v1::TenantRecord& tenant) {
  // A takeover sets the shard time back to its last commit, which may precede the tenant's import.
  return std::max<int64_t>(
      static_cast<int64_t>(context.session.GetShardTimeMs()) + tenant.location().time_offset_ms(),
      1);
}

Task<absl::Status> DeleteRangeInAllGroups(const ShardContext& context, std::string begin,
                                          std::string end) {
  std::vector<Task<absl::Status>> deletions;
  for (const uint32_t group : context.stores.GetGroupIndexes()) {
    deletions.push_back(context.stores.DeleteRange(group, begin, end));
  }
  // A group that fails does not cancel the others, whose space may be needed.
  absl::Status first_error;
  for (const absl::Status& status : co_await WhenAll(context.runtime, std::move(deletions))) {
    first_error.Update(status);
  }
  co_return first_error;
}

Task<absl::Status> DeletePrefixInAllGroups(const ShardContext& context, const std::string& prefix) {
  return DeleteRangeInAllGroups(context, prefix, GetPrefixEnd(prefix));
}

Task<absl::Status> DeleteRangeInHomeGroups(const ShardContext& context,
                                           const v1::TenantRecord& tenant, std::string begin,
                                           std::string end) {
  absl::Status status = co_await context.stores.DeleteRange(tenant.home_group(), begin, end);
  for (int index = 0; index < tenant.overflow_groups_size(); ++index) {
    status.Update(co_await context.stores.DeleteRange(tenant.overflow_groups(index), begin, end));
  }
  co_return status;
}

Task<absl::Status> DeleteInHomeGroups(const ShardContext& context, const v1::TenantRecord& tenant,
                                      const std::string& name) {
  return DeleteRangeInHomeGroups(context, tenant, name, store::GetNameSuccessor(name));
}

Task<absl::StatusOr<std::vector<store::Object>>> ListWithContent(store::ObjectStore& stores,
                                                                 store::GroupList groups,
                                                                 store::ListRequest request) {
  request.include_content = true;
  KL_CO_ASSIGN_OR_RETURN(
      auto objects, co_await store::ListInGroups(stores, std::move(groups), std::move(request)));
  for (store::Object& object : objects) {
    if (object.reference.size() <= store::kMaxListedContentSize) continue;
    const absl::StatusOr<Buffer> content = co_await stores.Get(object.reference);
    // An object that was deleted between the two reads only needs another listing.
    if (!content.ok()) co_return MakeError(ErrorCode::kUnavailable, content.status().ToString());
    object.content = content->GetView();
  }
  co_return objects;
}

}  // namespace keylease::coordinator
