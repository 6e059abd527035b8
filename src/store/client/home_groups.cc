#include "store/client/home_groups.h"

#include <algorithm>
#include <tuple>

#include "base/digest.h"
#include "runtime/combinators.h"
#include "store/client/protocol.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

// Of equal names, the last group's object is returned: an earlier group may have only the one copy
// that a refused write has left.
template <typename Value>
Task<absl::StatusOr<Value>> FindInGroups(
    ObjectStore& stores, GroupList groups, std::string name,
    Task<absl::StatusOr<Value>> (ObjectStore::*find)(uint32_t, std::string)) {
  if (groups.size() == 1) co_return co_await (stores.*find)(groups.front(), std::move(name));
  std::vector<Task<absl::StatusOr<Value>>> lookups;
  for (const uint32_t group : groups) lookups.push_back((stores.*find)(group, name));
  absl::StatusOr<Value> outcome = MakeNotFoundError(name);
  for (absl::StatusOr<Value>& result : co_await WhenAll(stores.GetRuntime(), std::move(lookups))) {
    if (HasErrorCode(result.status(), ErrorCode::kDeleted)) co_return result.status();
    // A finished deletion has reached every group, so one group's object decides.
    if (result.ok() || HasErrorCode(outcome.status(), ErrorCode::kNotFound)) {
      outcome = std::move(result);
    }
  }
  co_return outcome;
}

// Returns the groups in the order in which to try them. A group that refuses results still has a
// reserve for records, but its replicas exhaust that at different times, and a write that only one
// of them accepts leaves a single copy. So any group that takes results comes first.
GroupList RankGroups(ObjectStore& stores, const GroupList& home_groups) {
  const GroupList known_groups = stores.GetGroupIndexes();
  if (known_groups.size() <= 1) return home_groups;
  // Whether it is full, whether it must be added, and its index. The least is best.
  std::vector<std::tuple<bool, bool, uint32_t>> candidates;
  for (const uint32_t group : home_groups) {
    const bool is_full = std::ranges::count(known_groups, group) > 0 &&
                         stores.GetGroupHealth(group).writable_bytes == 0;
    candidates.emplace_back(is_full, false, group);
  }
  for (const uint32_t group : known_groups) {
    if (std::ranges::count(home_groups, group) > 0) continue;
    const ObjectStore::GroupHealth health = stores.GetGroupHealth(group);
    if (health.has_quorum) candidates.emplace_back(health.writable_bytes == 0, true, group);
  }
  std::ranges::sort(candidates);
  GroupList groups;
  for (const auto& candidate : candidates) groups.push_back(std::get<uint32_t>(candidate));
  return groups;
}

// Fails as a Put of `content` would in one of `groups`, if that had space.
Task<absl::Status> CheckNoConflict(ObjectStore& stores, GroupList groups, std::string name,
                                   Buffer content) {
  const absl::StatusOr<v1::ObjectReference> stored =
      co_await StatInGroups(stores, std::move(groups), name);
  if (HasErrorCode(stored.status(), ErrorCode::kNotFound)) co_return absl::OkStatus();
  KL_CO_RETURN_IF_ERROR(stored.status());
  const std::string digest =
      co_await ProcessBytes(stores.GetRuntime(), content.GetSize(),
                            [content] { return ComputeDigest(content.GetView()); });
  if (digest == stored->digest()) co_return absl::OkStatus();
  co_return MakeObjectError(ErrorCode::kAlreadyExists, name, "exists with other content");
}

// Updates `groups` if it adds one.
Task<absl::StatusOr<v1::ObjectReference>> PutInFirstWritableGroup(ObjectStore& stores,
                                                                  GroupList& groups,
                                                                  OverflowGroupAdder add_group,
                                                                  std::string name, Buffer content,
                                                                  std::string digest) {
  const uint32_t home_group = groups.front();
  absl::Status addition_status;
  absl::StatusOr<v1::ObjectReference> object;
  for (const uint32_t group : RankGroups(stores, groups)) {
    // A group that `groups` lists already may not be durable yet.
    if (group != home_group) {
      if (!addition_status.ok()) continue;
      absl::StatusOr<GroupList> extended_groups = co_await add_group(group);
      addition_status = extended_groups.status();
      if (!addition_status.ok()) continue;
      groups = *std::move(extended_groups);
    }
    // This follows the addition, so a deletion either is seen here or also reaches `group`.
    GroupList other_groups = groups;
    std::erase(other_groups, group);
    if (!other_groups.empty()) {
      KL_CO_RETURN_IF_ERROR(co_await CheckNoConflict(stores, other_groups, name, content));
    }
    object = co_await stores.Put(group, name, content, digest);
    if (!HasErrorCode(object.status(), ErrorCode::kDiskFull)) co_return object;
  }
  KL_CO_RETURN_IF_ERROR(addition_status);
  co_return object;
}

}  // namespace

GroupList GetHomeGroups(const v1::TenantRecord& tenant) {
  GroupList groups = {tenant.home_group()};
  groups.insert(groups.end(), tenant.overflow_groups().begin(), tenant.overflow_groups().end());
  return groups;
}

Task<absl::StatusOr<v1::ObjectReference>> StatInGroups(ObjectStore& stores, GroupList groups,
                                                       std::string name) {
  return FindInGroups(stores, std::move(groups), std::move(name), &ObjectStore::Stat);
}

Task<absl::StatusOr<Object>> GetByNameInGroups(ObjectStore& stores, GroupList groups,
                                               std::string name) {
  return FindInGroups(stores, std::move(groups), std::move(name), &ObjectStore::GetByName);
}

Task<absl::StatusOr<std::vector<Object>>> ListInGroups(ObjectStore& stores, GroupList groups,
                                                       ListRequest request) {
  if (groups.size() == 1) co_return co_await stores.List(groups.front(), std::move(request));
  KL_CO_RETURN_IF_ERROR(ValidateListLimit(request.limit));
  const std::string end = GetPrefixEnd(request.prefix);
  std::vector<Object> objects;
  for (std::string begin = std::max(request.prefix, GetNameSuccessor(request.start_after));
       objects.size() < request.limit && begin < end;) {
    KL_CO_ASSIGN_OR_RETURN(
        ScanResult page,
        co_await ScanInGroups(stores, groups, begin, end, request.limit - objects.size(),
                              request.include_content, request.requires_two_copies));
    std::ranges::move(page.objects, std::back_inserter(objects));
    begin = std::move(page.end);
  }
  objects.resize(std::min(objects.size(), request.limit));
  co_return objects;
}

Task<absl::StatusOr<ScanResult>> ScanInGroups(ObjectStore& stores, GroupList groups,
                                              std::string begin, std::string end, size_t limit,
                                              bool include_content, bool requires_two_copies) {
  std::vector<Task<absl::StatusOr<ScanResult>>> scans;
  for (const uint32_t group : groups) {
    scans.push_back(stores.Scan(group, begin, end, limit, include_content, requires_two_copies));
  }
  if (scans.size() == 1) co_return co_await std::move(scans.front());
  co_return MergeScans(co_await WhenAll(stores.GetRuntime(), std::move(scans)), std::move(end));
}

Task<absl::StatusOr<v1::ObjectReference>> PutInHomeGroups(ObjectStore& stores, GroupList groups,
                                                          OverflowGroupAdder add_group,
                                                          std::string name, Buffer content,
                                                          std::string digest) {
  auto object = co_await PutInFirstWritableGroup(stores, groups, add_group, name,
                                                 std::move(content), std::move(digest));
  if (!HasErrorCode(object.status(), ErrorCode::kAlreadyExists)) co_return object;
  // The other content may be one store's copy of a refused write, so that write is repeated.
  absl::StatusOr<Object> existing = co_await GetByNameInGroups(stores, groups, name);
  if (HasErrorCode(existing.status(), ErrorCode::kNotFound)) {
    co_return MakeObjectError(ErrorCode::kUnavailable, name, "conflicts with an unfinished write");
  }
  KL_CO_RETURN_IF_ERROR(existing.status());
  const auto copy = co_await PutInFirstWritableGroup(stores, groups, add_group, name,
                                                     Buffer(std::move(existing->content)),
                                                     existing->reference.digest());
  KL_CO_RETURN_IF_ERROR(copy.status());
  co_return object;
}

}  // namespace keylease::store
