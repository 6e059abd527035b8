#include "store/client/succession.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/combinators.h"
#include "store/client/object_kind.h"
#include "store/client/object_store.h"
#include "store/client/protocol.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

constexpr size_t kMaxConcurrentCopyCount = 16;

}  // namespace

absl::Status CheckSuccession(const std::vector<v1::StoreGroup>& groups,
                             const v1::StoreGroup& change) {
  const auto refuse = [&](std::string_view reason) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("cannot decommission store group {}: {}", change.index(), reason));
  };
  if (change.index() == 0) return refuse("it has the copies of the metadata");
  const auto group = std::ranges::find(groups, change.index(), &v1::StoreGroup::index);
  if (group == groups.end()) return refuse("the cluster does not use such a group");
  if (group->has_successor()) {
    if (group->successor() == change.successor()) return absl::OkStatus();
    return refuse(fmt::format("its objects already go to group {}", group->successor()));
  }
  if (change.is_merged()) return refuse("it has no successor yet");
  for (const v1::StoreGroup& other : groups) {
    if (!other.has_successor() || other.is_merged()) continue;
    return refuse(fmt::format("first finish that of group {}", other.index()));
  }
  const auto successor = std::ranges::find(groups, change.successor(), &v1::StoreGroup::index);
  if (successor == groups.end() || successor == group || successor->has_successor()) {
    return refuse(fmt::format("group {} cannot take its objects", change.successor()));
  }
  return absl::OkStatus();
}

// No tenant has this name, and every role that lists objects may list plans.
std::string GetFinalPassName(uint32_t source) {
  return GetPlanName("-", fmt::format("final pass {}", source));
}

absl::Status MakeSealedError(const v1::StoreGroup& group) {
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("store group {} is decommissioned, and group {} takes its writes",
                               group.index(), group.successor()));
}

uint32_t ResolveGroup(const google::protobuf::RepeatedPtrField<v1::StoreGroup>& groups,
                      uint32_t index) {
  // The bound ends a cycle, which only the groups of two histories can form.
  for (int step = 0; step < groups.size(); ++step) {
    const auto group = std::ranges::find(groups, index, &v1::StoreGroup::index);
    if (group == groups.end() || !group->has_successor()) break;
    index = group->successor();
  }
  return index;
}

Task<absl::Status> ObjectStore::WaitUntilSourcesSealed(Route route) {
  for (const uint32_t source : route.sources)
    KL_CO_RETURN_IF_ERROR(co_await WaitUntilSealed(source));
  co_return absl::OkStatus();
}

Task<absl::Status> ObjectStore::PrepareRedirectedWrite(Route route, v1::ObjectReference reference) {
  KL_CO_RETURN_IF_ERROR(co_await WaitUntilSourcesSealed(route));
  // Several groups may have the name of such an object anyway.
  if (IsRelocatable(GetObjectKind(reference.name()))) co_return absl::OkStatus();
  const ScanOptions options{.begin = reference.name(),
                            .end = GetNameSuccessor(reference.name()),
                            .requires_two_copies = true};
  for (const uint32_t source : route.sources) {
    KL_CO_ASSIGN_OR_RETURN(const ScanResult stored, co_await ScanNames(source, options));
    if (!stored.tombstones.empty()) co_return MakeDeletedError(reference.name());
    if (!stored.objects.empty() &&
        stored.objects.front().reference.digest() != reference.digest()) {
      co_return MakeObjectError(ErrorCode::kAlreadyExists, reference.name(),
                                "exists with other content");
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ObjectStore::RouteWrite(v1::ObjectReference reference, Buffer content) {
  for (const uint32_t group = reference.group();;) {
    const Route route = GetRoute(group);
    absl::Status status;
    if (route.target != group) status = co_await PrepareRedirectedWrite(route, reference);
    reference.set_group(route.target);
    if (status.ok()) status = co_await WriteObject(reference, content);
    if (status.ok() || GetRoute(group) == route) co_return status;
  }
}

Task<absl::Status> ObjectStore::DeleteTenantFromSources(Route route, NameRange range) {
  if (!IsTenantRange(range.first, range.second)) co_return absl::OkStatus();
  for (const uint32_t source : route.sources) {
    KL_CO_RETURN_IF_ERROR(co_await DeleteNames(source, range.first, range.second));
  }
  co_return absl::OkStatus();
}

// A sealed group takes a tenant's deletion, so a success also needs the route that is current.
Task<std::vector<absl::Status>> ObjectStore::RouteDeletions(uint32_t group,
                                                            std::vector<NameRange> ranges) {
  while (true) {
    const Route route = GetRoute(group);
    std::vector<absl::Status> statuses(ranges.size());
    if (route.target != group)
      statuses.assign(ranges.size(), co_await WaitUntilSourcesSealed(route));
    if (statuses.front().ok()) statuses = co_await DeleteNameRanges(route.target, ranges);
    for (size_t index = 0; index < ranges.size() && !route.sources.empty(); ++index) {
      if (statuses[index].ok())
        statuses[index] = co_await DeleteTenantFromSources(route, ranges[index]);
    }
    if (GetRoute(group) == route) co_return statuses;
  }
}

Task<absl::Status> ObjectStore::RouteDeletion(uint32_t group, std::string begin, std::string end) {
  const NameRange range(std::move(begin), std::move(end));
  while (true) {
    const Route route = GetRoute(group);
    absl::Status status;
    if (route.target != group) status = co_await WaitUntilSourcesSealed(route);
    if (status.ok()) status = co_await DeleteNames(route.target, range.first, range.second);
    if (status.ok() && !route.sources.empty())
      status = co_await DeleteTenantFromSources(route, range);
    if (GetRoute(group) == route) co_return status;
  }
}

Task<absl::StatusOr<Buffer>> ObjectStore::RouteRead(v1::ObjectReference reference, uint64_t offset,
                                                    uint64_t length, RangeVerifier verify) {
  for (const uint32_t group = reference.group();;) {
    const Route route = GetRoute(group);
    absl::Status source_error;
    for (size_t index = 0; route.target != group && index < route.sources.size(); ++index) {
      reference.set_group(route.sources[index]);
      absl::StatusOr<Buffer> bytes = co_await ReadBytes(reference, offset, length, verify);
      if (bytes.ok() || HasErrorCode(bytes.status(), ErrorCode::kDeleted)) co_return bytes;
      if (!HasErrorCode(bytes.status(), ErrorCode::kNotFound)) source_error = bytes.status();
    }
    reference.set_group(route.target);
    absl::StatusOr<Buffer> bytes = co_await ReadBytes(reference, offset, length, verify);
    if (bytes.ok()) co_return bytes;
    if (GetRoute(group) != route) continue;
    const bool is_absent = HasErrorCode(bytes.status(), ErrorCode::kNotFound);
    co_return is_absent && !source_error.ok() ? source_error : bytes.status();
  }
}

Task<absl::Status> ObjectStore::CopyToTarget(v1::ObjectReference reference) {
  absl::StatusOr<Buffer> content = co_await Get(reference);
  absl::Status status = content.status();
  if (status.ok()) status = co_await RouteWrite(reference, *std::move(content));
  if (HasErrorCode(status, ErrorCode::kDeleted)) co_return absl::OkStatus();
  if (!HasErrorCode(status, ErrorCode::kDiskFull)) co_return status;
  // Full stores must serve listings. A pass that starts after the listing finds the object.
  const std::string name = GetFinalPassName(reference.group());
  const ScanOptions options{.begin = name, .end = GetNameSuccessor(name)};
  KL_CO_ASSIGN_OR_RETURN(const ScanResult mark,
                         co_await ScanNames(GetRoute(reference.group()).target, options));
  co_return mark.tombstones.empty() ? absl::OkStatus() : status;
}

Task<absl::StatusOr<ScanResult>> ObjectStore::RouteScan(uint32_t group, ScanOptions options) {
  while (true) {
    const Route route = GetRoute(group);
    absl::StatusOr<ScanResult> result;
    if (route.sources.empty()) {
      result = co_await ScanNames(route.target, options);
    } else {
      std::vector<Task<absl::StatusOr<ScanResult>>> scans;
      scans.reserve(route.sources.size() + 1);
      for (const uint32_t source : route.sources) scans.push_back(ScanNames(source, options));
      scans.push_back(ScanNames(route.target, options));
      result = MergeScans(co_await WhenAll(runtime_, std::move(scans)), options.end);
    }
    if (GetRoute(group) != route) continue;
    if (!result.ok() || !options.requires_acknowledgment) co_return result;
    // MergeStoreGroup can miss an object that got its second copy after the seal.
    std::vector<Task<absl::Status>> copies;
    for (const Object& object : result->objects) {
      if (object.reference.group() != route.target)
        copies.push_back(CopyToTarget(object.reference));
    }
    const absl::Status status =
        co_await WhenAllSucceed(runtime_, std::move(copies), kMaxConcurrentCopyCount);
    if (HasErrorCode(status, ErrorCode::kAlreadyExists)) {
      co_return MakeError(ErrorCode::kUnavailable, std::string(status.message()));
    }
    KL_CO_RETURN_IF_ERROR(status);
    co_return result;
  }
}

}  // namespace keylease::store
