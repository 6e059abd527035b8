#include "store/client/group_merge.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "runtime/combinators.h"
#include "runtime/synchronization.h"
#include "store/client/object_kind.h"
#include "store/client/protocol.h"
#include "store/client/succession.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

// These leave most of the stores' capacity to jobs.
constexpr uint64_t kMaxTransferBytes = uint64_t{32} << 20;
constexpr uint64_t kMinTransferCostBytes = kMaxTransferBytes / 256;
constexpr size_t kMaxConcurrentPageCount = 4;
// Copying an object of at most this size again costs less than asking whether the successor has it.
constexpr uint64_t kMaxUncheckedSize = uint64_t{64} << 10;

uint64_t HashNames(const std::vector<Object>& objects) {
  uint64_t sum = 0;
  for (const Object& object : objects) sum += std::hash<std::string>()(object.reference.name());
  return sum;
}

// Whether `successor` has the object of `reference` or its tombstone.
Task<bool> IsMerged(ObjectStore& stores, uint32_t successor, const v1::ObjectReference& reference) {
  const auto copy = co_await stores.StatReplicated(successor, reference.name());
  co_return HasErrorCode(copy.status(), ErrorCode::kDeleted) ||
      (copy.ok() && copy->digest() == reference.digest());
}

Task<absl::Status> CopyObject(ObjectStore& stores, uint32_t successor, Semaphore& transfer_bytes,
                              Object object) {
  const v1::ObjectReference& reference = object.reference;
  Semaphore::Permit permit;
  absl::StatusOr<Buffer> content = Buffer(std::move(object.content));
  if (reference.size() > kMaxListedContentSize) {
    // This also bounds the concurrent requests.
    permit = co_await transfer_bytes.Acquire(std::max(reference.size(), kMinTransferCostBytes));
    const bool is_checked = reference.size() > kMaxUncheckedSize;
    if (is_checked && co_await IsMerged(stores, successor, reference)) co_return absl::OkStatus();
    content = co_await stores.Get(reference);
    // No write of this name has been acknowledged.
    if (HasErrorCode(content.status(), ErrorCode::kNotFound)) co_return absl::OkStatus();
    if (!content.ok() && !is_checked && co_await IsMerged(stores, successor, reference)) {
      co_return absl::OkStatus();
    }
  }
  absl::Status status = content.status();
  if (status.ok()) {
    status =
        (co_await stores.Put(successor, reference.name(), *std::move(content), reference.digest()))
            .status();
  }
  if (HasErrorCode(status, ErrorCode::kAlreadyExists) &&
      GetObjectKind(reference.name()) == ObjectKind::kInput) {
    // A part was uploaded twice with different bytes. Both are deleted when its job ends.
    co_return MakeObjectError(ErrorCode::kUnavailable, reference.name(), "is in both groups");
  }
  // A writer has found no acknowledged version in the sealed group, and stored its own.
  const bool is_superseded = HasErrorCode(status, ErrorCode::kAlreadyExists) &&
                             HasSeveralWriters(GetObjectKind(reference.name()));
  co_return is_superseded || HasErrorCode(status, ErrorCode::kDeleted) ? absl::OkStatus() : status;
}

// Returns what `page` adds to the progress.
Task<absl::StatusOr<MergeProgress>> CopyPage(ObjectStore& stores, uint32_t successor,
                                             Semaphore& transfer_bytes, ScanResult page) {
  for (const absl::Status& status :
       co_await stores.DeleteRanges(successor, {page.tombstones.begin(), page.tombstones.end()})) {
    KL_CO_RETURN_IF_ERROR(status);
  }
  MergeProgress progress{page.end, page.objects.size(), 0, HashNames(page.objects)};
  std::vector<Task<absl::Status>> copies;
  for (Object& object : page.objects) {
    progress.byte_count += object.reference.size();
    copies.push_back(CopyObject(stores, successor, transfer_bytes, std::move(object)));
  }
  KL_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(stores.GetRuntime(), std::move(copies)));
  co_return progress;
}

}  // namespace

Task<absl::Status> MeasureMerge(ObjectStore& stores, uint32_t source, uint32_t successor,
                                MergeProgress& progress) {
  for (const std::string end = GetPrefixEnd(""); progress.next_name < end;) {
    KL_CO_ASSIGN_OR_RETURN(const ScanResult page,
                           co_await stores.Scan(source, progress.next_name, end, kMaxListLimit));
    KL_CO_ASSIGN_OR_RETURN(
        const ScanResult copies,
        co_await stores.Scan(successor, progress.next_name, page.end, kMaxListLimit));
    const auto get_name = [](const Object& object) -> const std::string& {
      return object.reference.name();
    };
    for (const Object& object : page.objects) {
      const std::string& name = get_name(object);
      if (name >= copies.end) break;
      const auto copy = std::ranges::lower_bound(copies.objects, name, {}, get_name);
      if (copy == copies.objects.end() || get_name(*copy) != name) {
        ++progress.object_count;
        progress.byte_count += object.reference.size();
      } else if (copy->reference.digest() != object.reference.digest() &&
                 GetObjectKind(name) != ObjectKind::kInput) {
        co_return MakeObjectError(
            ErrorCode::kFailedPrecondition, name,
            fmt::format("has other content in store group {} than in {}", successor, source));
      }
    }
    progress.next_name = copies.end;
  }
  co_return absl::OkStatus();
}

Task<absl::Status> HashSourceNames(ObjectStore& stores, uint32_t source, uint32_t /*successor*/,
                                   MergeProgress& progress) {
  for (const std::string end = GetPrefixEnd(""); progress.next_name < end;) {
    KL_CO_ASSIGN_OR_RETURN(const ScanResult page,
                           co_await stores.Scan(source, progress.next_name, end, kMaxListLimit));
    progress.next_name = page.end;
    progress.name_hash += HashNames(page.objects);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> MarkFinalPass(ObjectStore& stores, uint32_t source, uint32_t successor,
                                 MergeProgress& /*progress*/) {
  return stores.Delete(successor, GetFinalPassName(source));
}

Task<absl::Status> MergeStoreGroup(ObjectStore& stores, uint32_t source, uint32_t successor,
                                   MergeProgress& progress) {
  KL_CO_RETURN_IF_ERROR(co_await stores.WaitUntilSealed(source));
  Semaphore transfer_bytes(stores.GetRuntime(), kMaxTransferBytes);
  // In the order of names, in which they count toward `progress`.
  std::deque<Future<absl::StatusOr<MergeProgress>>> outcomes;
  TaskGroup copies;
  const std::string end = GetPrefixEnd("");
  absl::Status scan_status;
  for (std::string begin = progress.next_name; progress.next_name < end;) {
    if (scan_status.ok() && begin < end && outcomes.size() < kMaxConcurrentPageCount) {
      absl::StatusOr<ScanResult> page =
          co_await stores.Scan(source, begin, end, kMaxListLimit, /*include_content=*/true);
      scan_status = page.status();
      if (!page.ok()) continue;
      begin = page->end;
      copies.Spawn(ForwardResult(
          CopyPage(stores, successor, transfer_bytes, *std::move(page)),
          [promise = outcomes.emplace_back(stores.GetRuntime()).GetPromise()](
              absl::StatusOr<MergeProgress> outcome) { promise.SetValue(std::move(outcome)); }));
      continue;
    }
    if (outcomes.empty()) co_return scan_status;
    const absl::StatusOr<MergeProgress> outcome = co_await outcomes.front();
    // A store's own advice is to add a group, which would not become the successor.
    if (HasErrorCode(outcome.status(), ErrorCode::kDiskFull)) {
      co_return MakeError(
          ErrorCode::kDiskFull,
          fmt::format("store group {} is full; enlarge its disks, or delete results", successor));
    }
    KL_CO_ASSIGN_OR_RETURN(const MergeProgress page, outcome);
    outcomes.pop_front();
    progress = {page.next_name, progress.object_count + page.object_count,
                progress.byte_count + page.byte_count, progress.name_hash + page.name_hash};
  }
  co_return absl::OkStatus();
}

}  // namespace keylease::store
