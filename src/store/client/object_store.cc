#include "store/client/object_store.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <tuple>

#include "base/digest.h"
#include "runtime/combinators.h"
#include "store/client/object_kind.h"
#include "store/client/protocol.h"
#include "store/client/redirected_name.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

// A group is congested if its unfinished writes exceed twice those of the least loaded group by
// more than this. The margin keeps a burst from counting as congestion.
constexpr size_t kCongestionMarginWriteCount = 3;
// A write that takes longer, or fails, ranks its group last for a while. Small probes would find a
// slow link healthy.
constexpr std::chrono::seconds kSlowWriteDuration{3};
constexpr std::chrono::seconds kAvoidanceDuration{30};
// Just above the timeout of a write without progress (QuorumOptions).
constexpr std::chrono::seconds kRedirectionTimeout{11};
constexpr std::chrono::seconds kRedirectionCheckInterval{1};
constexpr size_t kMinBytesPerMillisecond = 4 << 10;

// Once a write of `size` bytes is overdue, calls `find_alternative` until that returns true.
Task<absl::Status> WaitForRedirection(Runtime& runtime, size_t size,
                                      std::function<bool()> find_alternative) {
  const Duration timeout =
      kRedirectionTimeout + std::chrono::milliseconds(size / kMinBytesPerMillisecond);
  co_await runtime.Sleep(timeout);
  while (!find_alternative()) co_await runtime.Sleep(kRedirectionCheckInterval);
  co_return MakeTimeoutError(timeout);
}

// The stores trust the digest, so a bit that flips before the transmission is in every replica. A
// repeated write from the caller's source replaces those copies.
Task<absl::StatusOr<v1::ObjectReference>> VerifyWrittenContent(
    Runtime& runtime, Buffer content, absl::StatusOr<v1::ObjectReference> reference) {
  if (!reference.ok()) co_return reference;
  const std::string digest = co_await ProcessBytes(
      runtime, content.GetSize(), [content] { return ComputeDigest(content.GetView()); });
  if (digest == reference->digest()) co_return reference;
  co_return MakeObjectError(ErrorCode::kUnavailable, reference->name(),
                            "has changed in the memory of its writer");
}

}  // namespace

uint32_t ObjectStore::ChooseGroup(std::string_view name) { return RankGroups(name, 0).front(); }

std::optional<uint64_t> ObjectStore::GetWritableBytes() {
  std::optional<uint64_t> total_bytes;
  for (const uint32_t group : GetGroupIndexes()) {
    const std::optional<uint64_t> bytes = GetGroupHealth(group).writable_bytes;
    if (bytes) total_bytes = total_bytes.value_or(0) + *bytes;
  }
  return total_bytes;
}

bool ObjectStore::HasStalledGroup() {
  return std::ranges::any_of(GetGroupIndexes(),
                             [this](uint32_t group) { return GetGroupHealth(group).is_stalled; });
}

std::vector<uint32_t> ObjectStore::RankGroups(std::string_view name, size_t size) {
  std::vector<uint32_t> groups = GetGroupIndexes();
  if (groups.size() <= 1) return {groups.empty() ? 0 : groups.front()};
  // A key keeps its group, so that a repeated upload does not store it twice.
  const bool is_payload = IsPayload(GetObjectKind(name));
  const size_t write_limit = is_payload ? GetCongestionLimit(groups) : SIZE_MAX;
  const TimePoint now = runtime_.GetTime();
  // Whether it has a quorum, has space, has written well and is uncongested, its score and its
  // index. The greatest is best.
  std::vector<std::tuple<bool, bool, bool, bool, std::string, uint32_t>> candidates;
  for (const uint32_t group : groups) {
    const GroupHealth health = GetGroupHealth(group);
    const auto& end_times = is_payload ? slowness_end_times_ : failure_end_times_;
    const auto avoidance = end_times.find(group);
    candidates.emplace_back(health.has_quorum, health.writable_bytes.value_or(UINT64_MAX) > size,
                            avoidance == end_times.end() || avoidance->second <= now,
                            write_counts_by_group_[group] <= write_limit,
                            ComputeDigest(std::to_string(group).append("/").append(name)), group);
  }
  std::ranges::sort(candidates, std::greater());
  std::ranges::transform(candidates, groups.begin(),
                         [](const auto& candidate) { return std::get<uint32_t>(candidate); });
  return groups;
}

size_t ObjectStore::GetCongestionLimit(const std::vector<uint32_t>& groups) {
  size_t least_write_count = SIZE_MAX;
  for (const uint32_t group : groups) {
    least_write_count = std::min(least_write_count, write_counts_by_group_[group]);
  }
  return 2 * least_write_count + kCongestionMarginWriteCount;
}

Task<absl::StatusOr<v1::ObjectReference>> ObjectStore::Put(uint32_t group, std::string name,
                                                           Buffer content, std::string digest) {
  std::vector<uint32_t> groups = {group};
  auto reference =
      co_await PutInGroups(std::move(groups), std::move(name), content, std::move(digest));
  co_return co_await VerifyWrittenContent(runtime_, std::move(content), std::move(reference));
}

Task<absl::StatusOr<v1::ObjectReference>> ObjectStore::PutInAnyGroup(std::string name,
                                                                     Buffer content,
                                                                     std::string digest) {
  std::vector<uint32_t> groups = RankGroups(name, content.GetSize());
  // A worker verifies its result itself, because a mismatch also starts its probation.
  const bool is_result = GetObjectKind(name) == ObjectKind::kResult;
  auto reference =
      co_await PutInGroups(std::move(groups), std::move(name), content, std::move(digest));
  if (is_result) co_return reference;
  co_return co_await VerifyWrittenContent(runtime_, std::move(content), std::move(reference));
}

Task<absl::StatusOr<v1::ObjectReference>> ObjectStore::PutInGroups(std::vector<uint32_t> groups,
                                                                   std::string name, Buffer content,
                                                                   std::string digest) {
  KL_CO_RETURN_IF_ERROR(ValidateObjectName(name));
  KL_CO_RETURN_IF_ERROR(ValidateObjectSize(name, content.GetSize()));
  if (digest.empty()) {
    digest = co_await ProcessBytes(runtime_, content.GetSize(),
                                   [content] { return ComputeDigest(content.GetView()); });
  }
  v1::ObjectReference reference;
  reference.set_name(std::move(name));
  reference.set_size(content.GetSize());
  reference.set_digest(std::move(digest));
  const bool is_payload = IsPayload(GetObjectKind(reference.name()));
  const bool is_result = GetObjectKind(reference.name()) == ObjectKind::kResult;
  const auto is_healthy = [&](uint32_t group) {
    const GroupHealth health = GetGroupHealth(group);
    const auto avoidance = slowness_end_times_.find(group);
    return health.has_quorum && health.writable_bytes.value_or(UINT64_MAX) > content.GetSize() &&
           (avoidance == slowness_end_times_.end() || avoidance->second <= runtime_.GetTime());
  };
  absl::Status status;
  bool is_redirected = false;
  while (!groups.empty()) {
    const uint32_t group = groups.front();
    groups.erase(groups.begin());
    reference.set_group(group);
    size_t& write_count = write_counts_by_group_[group];
    ++write_count;
    const absl::Cleanup finish_write = [&write_count] { --write_count; };
    const TimePoint start_time = runtime_.GetTime();
    // Each group is tried at most once, so a write finishes even if all of them are slow.
    std::optional<uint32_t> alternative;
    const auto find_alternative = [&] {
      slowness_end_times_[group] = runtime_.GetTime() + kAvoidanceDuration;
      const auto healthy_group = std::ranges::find_if(groups, is_healthy);
      if (healthy_group != groups.end()) alternative = *healthy_group;
      return alternative.has_value();
    };
    if (is_payload && !groups.empty()) {
      status = co_await WhenAny(runtime_, RouteWrite(reference, content),
                                WaitForRedirection(runtime_, content.GetSize(), find_alternative));
    } else {
      status = co_await RouteWrite(reference, content);
    }
    const TimePoint now = runtime_.GetTime();
    const bool has_failed = HasErrorCode(status, ErrorCode::kUnavailable);
    const bool is_slow = is_payload && now - start_time > kSlowWriteDuration;
    if (has_failed) failure_end_times_[group] = now + kAvoidanceDuration;
    if (has_failed || is_slow) slowness_end_times_[group] = now + kAvoidanceDuration;
    if (status.ok()) co_return reference;
    if (alternative) {
      std::iter_swap(groups.begin(), std::ranges::find(groups, *alternative));
      reference.mutable_name()->append(kRedirectedNameSuffix);
      is_redirected = true;
    } else if (!HasErrorCode(status, ErrorCode::kDiskFull)) {
      break;
    } else if (is_result && !reference.name().ends_with(kRedirectedNameSuffix)) {
      // One replica may have kept the result. The suffix tells its owner to delete in all groups.
      reference.mutable_name()->append(kRedirectedNameSuffix);
    }
  }
  // The slow group is not full, and the caller's next attempt stays there.
  if (is_redirected && HasErrorCode(status, ErrorCode::kDiskFull)) {
    co_return MakeError(ErrorCode::kUnavailable, "each store group is slow or full");
  }
  co_return status;
}

Task<absl::StatusOr<Buffer>> ObjectStore::Get(v1::ObjectReference reference) {
  const uint64_t size = reference.size();
  RangeVerifier verify = [digest = reference.digest()](std::string_view bytes) {
    return ComputeDigest(bytes) == digest;
  };
  return GetRange(std::move(reference), 0, size, std::move(verify));
}

Task<absl::StatusOr<Buffer>> ObjectStore::GetRange(v1::ObjectReference reference, uint64_t offset,
                                                   uint64_t length, RangeVerifier verify) {
  KL_CO_RETURN_IF_ERROR(ValidateObjectSize(reference.name(), reference.size()));
  KL_CO_RETURN_IF_ERROR(ValidateByteRange(reference.name(), reference.size(), offset, length));
  co_return co_await RouteRead(std::move(reference), offset, length, std::move(verify));
}

Task<absl::StatusOr<v1::ObjectReference>> ObjectStore::Stat(uint32_t group, std::string name) {
  KL_CO_ASSIGN_OR_RETURN(Object object, co_await FindName(group, std::move(name), {}));
  co_return std::move(object.reference);
}

Task<absl::StatusOr<v1::ObjectReference>> ObjectStore::StatReplicated(uint32_t group,
                                                                      std::string name) {
  KL_CO_ASSIGN_OR_RETURN(Object object,
                         co_await FindName(group, std::move(name), {.omit_missing_content = true}));
  co_return std::move(object.reference);
}

Task<absl::StatusOr<Object>> ObjectStore::GetByName(uint32_t group, std::string name) {
  KL_CO_ASSIGN_OR_RETURN(Object object,
                         co_await FindName(group, std::move(name), {.include_content = true}));
  if (object.reference.size() > kMaxListedContentSize) {
    KL_CO_ASSIGN_OR_RETURN(const Buffer content, co_await Get(object.reference));
    object.content = content.GetView();
  }
  co_return object;
}

Task<absl::StatusOr<Object>> ObjectStore::FindName(uint32_t group, std::string name,
                                                   ScanOptions options) {
  KL_CO_RETURN_IF_ERROR(ValidateObjectName(name));
  options.begin = name;
  options.end = GetNameSuccessor(name);
  options.requires_two_copies = true;
  KL_CO_ASSIGN_OR_RETURN(ScanResult result, co_await RouteScan(group, std::move(options)));
  if (!result.objects.empty()) co_return std::move(result.objects.front());
  co_return result.tombstones.empty() ? MakeNotFoundError(name) : MakeDeletedError(name);
}

Task<absl::StatusOr<std::vector<Object>>> ObjectStore::List(uint32_t group, ListRequest request) {
  KL_CO_RETURN_IF_ERROR(ValidateListLimit(request.limit));
  ScanOptions options{.begin = std::max(request.prefix, GetNameSuccessor(request.start_after)),
                      .end = GetPrefixEnd(request.prefix),
                      .include_content = request.include_content,
                      .requires_two_copies = request.requires_two_copies,
                      .requires_acknowledgment = request.requires_two_copies};
  std::vector<Object> objects;
  while (objects.size() < request.limit && options.begin < options.end) {
    options.limit = request.limit - objects.size();
    KL_CO_ASSIGN_OR_RETURN(ScanResult page, co_await RouteScan(group, options));
    std::ranges::move(page.objects, std::back_inserter(objects));
    options.begin = std::move(page.end);
  }
  // The replicas' pages may have different names, so their union can exceed the limit.
  objects.resize(std::min(objects.size(), request.limit));
  co_return objects;
}

Task<absl::StatusOr<ScanResult>> ObjectStore::Scan(uint32_t group, std::string begin,
                                                   std::string end, size_t limit,
                                                   bool include_content, bool requires_two_copies) {
  KL_CO_RETURN_IF_ERROR(ValidateListLimit(limit));
  const ScanOptions options{.begin = std::move(begin),
                            .end = std::move(end),
                            .limit = limit,
                            .include_content = include_content,
                            .requires_two_copies = requires_two_copies,
                            .requires_acknowledgment = requires_two_copies};
  co_return co_await RouteScan(group, options);
}

Task<absl::StatusOr<ScanResult>> ObjectStore::ScanDecidedNames(uint32_t group, std::string begin,
                                                               std::string end,
                                                               bool include_content) {
  return RouteScan(group, {.begin = std::move(begin),
                           .end = std::move(end),
                           .limit = kMaxListLimit,
                           .include_content = include_content,
                           .reports_undecided_names = true});
}

Task<absl::StatusOr<std::string>> ObjectStore::GetRangeDigest(uint32_t group, std::string begin,
                                                              std::string end) {
  const ScanOptions options{
      .begin = std::move(begin), .end = std::move(end), .is_digest_only = true};
  KL_CO_ASSIGN_OR_RETURN(const ScanResult result, co_await RouteScan(group, options));
  co_return result.range_digest;
}

Task<absl::Status> ObjectStore::DeleteRange(uint32_t group, std::string begin, std::string end) {
  KL_CO_RETURN_IF_ERROR(ValidateRange(begin, end));
  co_return co_await RouteDeletion(group, std::move(begin), std::move(end));
}

Task<std::vector<absl::Status>> ObjectStore::DeleteRanges(uint32_t group,
                                                          std::vector<NameRange> ranges) {
  std::vector<absl::Status> statuses;
  std::vector<std::vector<NameRange>> requests;
  for (NameRange& range : ranges) {
    if (!statuses.emplace_back(ValidateRange(range.first, range.second)).ok()) continue;
    if (requests.empty() || requests.back().size() == kMaxChangeCount) requests.emplace_back();
    requests.back().push_back(std::move(range));
  }
  std::vector<Task<std::vector<absl::Status>>> calls;
  calls.reserve(requests.size());
  for (auto& request : requests) calls.push_back(RouteDeletions(group, std::move(request)));
  auto next_status = statuses.begin();
  for (std::vector<absl::Status>& outcomes : co_await WhenAll(runtime_, std::move(calls))) {
    for (absl::Status& outcome : outcomes) {
      while (!next_status->ok()) ++next_status;
      *next_status++ = std::move(outcome);
    }
  }
  co_return statuses;
}

Task<std::vector<absl::Status>> ObjectStore::DeleteNameRanges(uint32_t group,
                                                              std::vector<NameRange> ranges) {
  std::vector<Task<absl::Status>> deletions;
  deletions.reserve(ranges.size());
  for (auto& [begin, end] : ranges) {
    deletions.push_back(DeleteNames(group, std::move(begin), std::move(end)));
  }
  return WhenAll(runtime_, std::move(deletions));
}

Task<absl::Status> ObjectStore::Delete(uint32_t group, std::string name) {
  std::string end = GetNameSuccessor(name);
  return DeleteRange(group, std::move(name), std::move(end));
}

absl::StatusOr<ScanResult> MergeScans(std::vector<absl::StatusOr<ScanResult>> pages,
                                      std::string end) {
  ScanResult result{.end = std::move(end)};
  std::map<std::string, Object> objects_by_name;
  for (absl::StatusOr<ScanResult>& page : pages) {
    KL_RETURN_IF_ERROR(page.status());
    result.end = std::min(result.end, page->end);
    result.tombstones.merge(page->tombstones);
    result.undecided_names.merge(page->undecided_names);
    for (Object& object : page->objects) {
      std::string name = object.reference.name();
      objects_by_name.insert_or_assign(std::move(name), std::move(object));
    }
  }
  objects_by_name.erase(objects_by_name.lower_bound(result.end), objects_by_name.end());
  result.tombstones.erase(result.tombstones.lower_bound({result.end, ""}), result.tombstones.end());
  for (const auto& [deleted_begin, deleted_end] : result.tombstones) {
    objects_by_name.erase(objects_by_name.lower_bound(deleted_begin),
                          objects_by_name.lower_bound(deleted_end));
  }
  result.undecided_names.erase(result.undecided_names.lower_bound(result.end),
                               result.undecided_names.end());
  for (auto& [name, object] : objects_by_name) result.objects.push_back(std::move(object));
  return result;
}

absl::Status CheckAllDecided(const ScanResult& result) {
  return result.undecided_names.empty() ? absl::OkStatus() : result.undecided_names.begin()->second;
}

std::string GetNameSuccessor(std::string_view name) {
  std::string successor(name.size() + 1, '\0');
  name.copy(successor.data(), name.size());
  return successor;
}

}  // namespace keylease::store
