#include "deployment/backup/backup_markers.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/algorithm/container.h"
#include "base/digest.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"
#include "runtime/synchronization.h"
#include "store/client/backup_marker_names.h"
#include "store/client/replica_group.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

constexpr size_t kMarkerIdBytes = 8;
// Not empty, so that a full store which copies only the name does not have the marker.
constexpr std::string_view kMarkerContent = "1";
constexpr std::chrono::seconds kRetryTimeout{60};
constexpr std::chrono::milliseconds kRetryInterval{200};
// How long anti-entropy gets to give a second store all objects.
constexpr std::chrono::seconds kSecondCopyTimeout{10};
// How long the third comparison may take after the other two.
constexpr std::chrono::milliseconds kThirdStoreTimeout{500};

// The part of a marker that the store in `slot` gets if the one in `other_slot` has what it lacks.
std::string FormatPartId(const std::string& marker_id, size_t slot, size_t other_slot) {
  return fmt::format("{}.{}{}", marker_id, slot, other_slot);
}

// Whether `ids` has `marker_id` or both of its parts, which a restore may have split again.
bool ContainsMarker(const std::set<std::string>& ids, const std::string& marker_id) {
  if (ids.contains(marker_id)) return true;
  const std::string part_prefix = marker_id + ".";
  const auto part = ids.lower_bound(part_prefix);
  if (part == ids.end() || !part->starts_with(part_prefix)) return false;
  for (size_t first = 0; first < store::kReplicaCount; ++first) {
    const size_t second = (first + 1) % store::kReplicaCount;
    if (ContainsMarker(ids, FormatPartId(marker_id, first, second)) &&
        ContainsMarker(ids, FormatPartId(marker_id, second, first))) {
      return true;
    }
  }
  return false;
}

// Writes markers to one process of the store in one slot.
class MarkerWriter {
 public:
  MarkerWriter(store::ReplicaGroup& group, size_t slot) : group_(group), slot_(slot) {}

  Task<absl::Status> CompareWithBackup(const BackupContents& backup) {
    for (int index = 0; index < backup.GetIndex().page_digests_size(); ++index) {
      KL_CO_ASSIGN_OR_RETURN(const v1::BackupPage page, backup.ReadPage(index));
      if (page.group() != group_.GetDescription().index() || page.is_from_coordinators()) continue;
      std::set<std::string> names;
      for (const v1::StoredObject& object : page.objects()) {
        if (!store::IsRelocatable(store::GetObjectKind(object.name())) &&
            backup.IsRestorable(page.group(), object)) {
          names.insert(object.name());
        }
      }
      KL_CO_RETURN_IF_ERROR(co_await FindMissingNames(std::move(names)));
    }
    KL_CO_RETURN_IF_ERROR(co_await ReadDeletedEnd());
    is_compared_ = true;
    co_return absl::OkStatus();
  }

  // Whether the store has the content or the tombstone of each compared object.
  bool HasAllObjects() const { return is_compared_ && missing_names_.empty(); }
  bool HasAllObjectsWith(const MarkerWriter& other) const {
    return is_compared_ && other.is_compared_ &&
           absl::c_none_of(missing_names_, [&](const std::string& name) {
             return other.missing_names_.contains(name);
           });
  }
  // An object that only this store has is a refused write, so the other two need not have it.
  void ExemptRefusedWrites(MarkerWriter& first, MarkerWriter& second) const {
    if (!is_compared_ || !first.is_compared_ || !second.is_compared_) return;
    std::erase_if(first.missing_names_, [&](const std::string& name) {
      return !missing_names_.contains(name) && second.missing_names_.erase(name) > 0;
    });
  }
  const std::string& GetDeletedEnd() const { return deleted_end_; }

  // With `other_slot`, writes only this store's part of each marker.
  Task<absl::Status> PutMarkers(std::string prefix, const std::vector<std::string>& marker_ids,
                                std::optional<size_t> other_slot = {}) {
    for (auto marker_id = marker_ids.begin(); marker_id != marker_ids.end();) {
      v1::StoreRequest request;
      std::string contents;
      for (size_t count = 0; count < store::kMaxChangeCount && marker_id != marker_ids.end();
           ++count, ++marker_id) {
        v1::StoredObject& marker = *request.mutable_write()->add_changes()->mutable_put();
        const std::string id =
            other_slot ? FormatPartId(*marker_id, slot_, *other_slot) : *marker_id;
        marker.set_name(fmt::format("{}/{}", prefix, id));
        marker.set_size(kMarkerContent.size());
        marker.set_digest(ComputeDigest(kMarkerContent));
        contents += kMarkerContent;
      }
      KL_CO_ASSIGN_OR_RETURN(const auto response,
                             co_await CallStore(std::move(request), Buffer(std::move(contents))));
      for (const v1::Error& error : response.change_errors()) {
        KL_CO_RETURN_IF_ERROR(FromErrorProto(error));
      }
    }
    co_return absl::OkStatus();
  }

 private:
  // Fails after a restart, because another process may have another disk.
  Task<absl::StatusOr<v1::StoreResponse>> CallStore(v1::StoreRequest request, Buffer payload = {}) {
    Future<store::Reply> future(group_.GetRuntime());
    group_.Send(slot_, request, std::move(payload),
                [promise = future.GetPromise()](store::Reply reply) mutable {
                  promise.SetValue(std::move(reply));
                });
    store::Reply reply = co_await future;
    KL_CO_RETURN_IF_ERROR(reply.status);
    const uint64_t incarnation = reply.response.incarnations(static_cast<int>(slot_));
    if (std::exchange(incarnation_, incarnation).value_or(incarnation) != incarnation) {
      co_return MakeError(ErrorCode::kUnavailable, fmt::format("slot {} has restarted", slot_));
    }
    if (!reply.response.is_serving()) {
      co_return MakeError(ErrorCode::kUnavailable, fmt::format("slot {} does not serve", slot_));
    }
    co_return std::move(reply.response);
  }

  Task<absl::StatusOr<v1::StorePage>> ScanRange(v1::NameRange range) {
    v1::StoreRequest request;
    request.mutable_scan()->set_limit(store::kMaxListLimit);
    *request.mutable_scan()->mutable_range() = std::move(range);
    KL_CO_ASSIGN_OR_RETURN(auto response, co_await CallStore(std::move(request)));
    co_return std::move(*response.mutable_page());
  }

  Task<absl::Status> FindMissingNames(std::set<std::string> names) {
    while (!names.empty()) {
      const auto range = store::MakeRange(*names.begin(), store::GetNameSuccessor(*names.rbegin()));
      KL_CO_ASSIGN_OR_RETURN(const v1::StorePage page, co_await ScanRange(range));
      for (const v1::StoredObject& object : page.objects()) {
        if (!object.lacks_content()) names.erase(object.name());
      }
      for (const v1::NameRange& tombstone : page.tombstones()) {
        names.erase(names.lower_bound(tombstone.begin()), names.lower_bound(tombstone.end()));
      }
      const auto end = names.lower_bound(page.end());
      missing_names_.insert(names.begin(), end);
      names.erase(names.begin(), end);
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> ReadDeletedEnd() {
    const std::string root(store::kBackupMarkerRoot);
    for (auto range = store::MakeRange(root, GetPrefixEnd(root)); range.begin() < range.end();) {
      KL_CO_ASSIGN_OR_RETURN(const v1::StorePage page, co_await ScanRange(range));
      for (const v1::NameRange& tombstone : page.tombstones()) deleted_end_ = tombstone.end();
      range.set_begin(page.end());
    }
    co_return absl::OkStatus();
  }

  store::ReplicaGroup& group_;
  const size_t slot_;
  std::optional<uint64_t> incarnation_;
  bool is_compared_ = false;
  std::set<std::string> missing_names_;
  // The end of the store's last tombstone among the markers.
  std::string deleted_end_;
};

// Unless `requires_two_copies`, it suffices that one store has all objects, or two together.
Task<absl::Status> TryWriteMarkers(store::ReplicaGroup& group, const BackupContents& backup,
                                   const std::vector<std::string>& marker_ids,
                                   bool requires_two_copies) {
  Runtime& runtime = group.GetRuntime();
  std::array writers = {MarkerWriter(group, 0), MarkerWriter(group, 1), MarkerWriter(group, 2)};
  AsyncQueue<absl::Status> outcomes(runtime);
  TaskGroup tasks;
  for (MarkerWriter& writer : writers) {
    tasks.Spawn(ForwardResult(writer.CompareWithBackup(backup), [&outcomes](absl::Status status) {
      outcomes.Push(std::move(status));
    }));
  }
  absl::Status status = co_await outcomes.Pop();
  status.Update(co_await outcomes.Pop());
  if (status.ok()) {
    co_await IgnoreResult(WithTimeout(runtime, kThirdStoreTimeout, outcomes.Pop()));
  } else {
    co_await IgnoreResult(outcomes.Pop());
  }

  writers[0].ExemptRefusedWrites(writers[1], writers[2]);
  writers[1].ExemptRefusedWrites(writers[0], writers[2]);
  writers[2].ExemptRefusedWrites(writers[0], writers[1]);

  // A store whose clock is ahead has deleted later names.
  std::string prefix = store::FormatBackupMarkerPrefix(runtime.GetUnixMilliseconds());
  for (const MarkerWriter& writer : writers) prefix = std::max(prefix, writer.GetDeletedEnd());
  std::vector<Task<absl::Status>> writes;
  for (MarkerWriter& writer : writers) {
    if (writer.HasAllObjects()) writes.push_back(writer.PutMarkers(prefix, marker_ids));
  }
  status.Update(MakeError(ErrorCode::kUnavailable, "its stores lack objects of the backup"));
  if (requires_two_copies && writes.size() < store::kQuorumSize) co_return status;
  const bool has_two_copies = writes.size() >= store::kQuorumSize;
  for (size_t slot = 0; slot < store::kReplicaCount; ++slot) {
    const size_t other_slot = (slot + 1) % store::kReplicaCount;
    if (writers[slot].HasAllObjects() || writers[other_slot].HasAllObjects()) continue;
    if (!writers[slot].HasAllObjectsWith(writers[other_slot])) continue;
    writes.push_back(writers[slot].PutMarkers(prefix, marker_ids, other_slot));
    writes.push_back(writers[other_slot].PutMarkers(prefix, marker_ids, slot));
  }
  if (writes.empty()) co_return status;
  // The other stores copy the markers from their peers.
  const size_t required_count = has_two_copies ? store::kQuorumSize : writes.size();
  co_return co_await WaitForQuorum(runtime, tasks, std::move(writes), required_count);
}

}  // namespace

Task<absl::Status> WriteToGroup(Runtime& runtime, v1::StoreGroup description,
                                const BackupContents& backup, std::vector<std::string> marker_ids) {
  store::ReplicaGroup group(runtime, description);
  absl::Status status =
      co_await TryWriteMarkers(group, backup, marker_ids, /*requires_two_copies=*/true);
  const TimePoint start_time = runtime.GetTime();
  for (Duration elapsed{}; elapsed < kRetryTimeout;) {
    if (status.ok() || HasErrorCode(status, ErrorCode::kPermissionDenied)) break;
    co_await runtime.Sleep(kRetryInterval);
    elapsed = runtime.GetTime() - start_time;
    status = co_await TryWriteMarkers(group, backup, marker_ids, elapsed < kSecondCopyTimeout);
  }
  co_return status;
}

absl::Status AddMarkersToIndex(const StoreConnection& connection, v1::BackupIndex& index) {
  index.set_marker_id(EncodeHex(GenerateRandomBytes(kMarkerIdBytes)));
  for (const v1::StoreGroup& group : index.groups()) {
    v1::GroupMarkers& markers = *index.add_earlier_markers();
    markers.set_group(group.index());
    store::ListRequest request{.prefix = std::string(store::kBackupMarkerRoot),
                               .include_content = true};
    // A repeated write gives a marker a second name.
    std::set<std::string> ids;
    for (bool has_next_page = true; has_next_page;) {
      KL_ASSIGN_OR_RETURN(
          const std::vector<store::Object> objects,
          RunOnLoop(connection.GetRuntime(), connection.GetStores().List(group.index(), request)));
      for (const store::Object& object : objects) {
        request.start_after = object.reference.name();
        ids.insert(request.start_after.substr(request.start_after.rfind('/') + 1));
      }
      has_next_page = objects.size() == request.limit;
    }
    markers.mutable_ids()->Add(ids.begin(), ids.end());
  }
  return absl::OkStatus();
}

bool HasMarker(const v1::BackupIndex& next, uint32_t group, const v1::BackupIndex& previous) {
  const auto markers = std::ranges::find(next.earlier_markers(), group, &v1::GroupMarkers::group);
  return markers != next.earlier_markers().end() &&
         ContainsMarker({markers->ids().begin(), markers->ids().end()}, previous.marker_id());
}

absl::Status WriteMarkers(const StoreConnection& connection,
                          const std::vector<v1::StoreGroup>& groups, const BackupContents& backup,
                          MarkerSelection selection) {
  const auto& earlier_markers = backup.GetIndex().earlier_markers();
  Runtime& runtime = connection.GetRuntime();
  for (const v1::StoreGroup& group : groups) {
    const auto earlier =
        std::ranges::find(earlier_markers, group.index(), &v1::GroupMarkers::group);
    if (earlier == earlier_markers.end()) continue;
    std::vector<std::string> marker_ids = {backup.GetIndex().marker_id()};
    if (selection == MarkerSelection::kOwnAndEarlier) {
      marker_ids.insert(marker_ids.end(), earlier->ids().begin(), earlier->ids().end());
    }
    KL_RETURN_IF_ERROR(AddContext(
        RunOnLoop(runtime, WriteToGroup(runtime, group, backup, std::move(marker_ids))),
        fmt::format("cannot write the backup's marker to store group {}", group.index())));
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
