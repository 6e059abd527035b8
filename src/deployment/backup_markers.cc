#include "deployment/backup_markers.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/algorithm/container.h"
#include "base/digest.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"
#include "store/client/object_kind.h"
#include "store/client/replica_group.h"

namespace keylease::deployment {
namespace {

constexpr size_t kMarkerIdBytes = 8;
// Not empty, so that a full store which copies only the name does not have the marker.
constexpr std::string_view kMarkerContent = "1";
constexpr std::chrono::seconds kProgressTimeout{60};
constexpr std::chrono::milliseconds kRetryInterval{200};
// A store that has some objects only as names waits this long for the other two to finish first.
constexpr std::chrono::seconds kMissingContentDelay{5};

// Writes markers to the store in one slot.
class MarkerWriter {
 public:
  MarkerWriter(store::ReplicaGroup& group, size_t slot, const BackupContents& backup)
      : runtime_(group.GetRuntime()), group_(group), slot_(slot), backup_(backup) {}

  Task<absl::Status> WriteWithRetries(const std::vector<std::string>& marker_ids) {
    for (;; co_await runtime_.Sleep(kRetryInterval)) {
      absl::Status status = co_await CompareRemainingPages();
      if (status.ok() && lacks_content_) co_await runtime_.Sleep(kMissingContentDelay);
      if (status.ok()) status = co_await PutMarkers(marker_ids);
      if (status.ok() || HasErrorCode(status, ErrorCode::kPermissionDenied) ||
          runtime_.GetTime() >= deadline_) {
        co_return status;
      }
    }
  }

 private:
  // Another process may have another disk, so the comparison then starts again.
  Task<absl::StatusOr<v1::StoreResponse>> CallStore(v1::StoreRequest request, Buffer payload = {}) {
    Future<store::Reply> future(runtime_);
    group_.Send(slot_, request, std::move(payload),
                [promise = future.GetPromise()](store::Reply reply) mutable {
                  promise.SetValue(std::move(reply));
                });
    store::Reply reply = co_await future;
    KL_CO_RETURN_IF_ERROR(reply.status);
    const uint64_t incarnation = reply.response.incarnations(static_cast<int>(slot_));
    if (std::exchange(incarnation_, incarnation).value_or(incarnation) != incarnation) {
      compared_page_count_ = 0;
      co_return MakeError(ErrorCode::kUnavailable, fmt::format("slot {} has restarted", slot_));
    }
    if (!reply.response.is_serving()) {
      co_return MakeError(ErrorCode::kUnavailable, fmt::format("slot {} does not serve", slot_));
    }
    co_return std::move(reply.response);
  }

  Task<absl::Status> CompareRemainingPages() {
    for (; compared_page_count_ < backup_.GetIndex().page_digests_size(); ++compared_page_count_) {
      KL_CO_ASSIGN_OR_RETURN(const v1::BackupPage page, backup_.ReadPage(compared_page_count_));
      if (page.group() != group_.GetDescription().index()) continue;
      std::set<std::string> names;
      for (const v1::StoredObject& object : page.objects()) {
        if (!store::IsRelocatable(store::GetObjectKind(object.name())) &&
            backup_.IsRestorable(page.group(), object)) {
          names.insert(object.name());
        }
      }
      KL_CO_RETURN_IF_ERROR(co_await CheckNamesAreUsed(std::move(names)));
      deadline_ = runtime_.GetTime() + kProgressTimeout;
    }
    co_return absl::OkStatus();
  }

  // Fails unless the store has an object or a tombstone for each of `names`.
  Task<absl::Status> CheckNamesAreUsed(std::set<std::string> names) {
    while (!names.empty()) {
      v1::StoreRequest request;
      request.mutable_scan()->set_limit(store::kMaxListLimit);
      *request.mutable_scan()->mutable_range() =
          store::MakeRange(*names.begin(), store::GetNameSuccessor(*names.rbegin()));
      KL_CO_ASSIGN_OR_RETURN(const auto response, co_await CallStore(std::move(request)));
      for (const v1::StoredObject& object : response.page().objects()) {
        if (names.erase(object.name()) > 0 && object.lacks_content()) lacks_content_ = true;
      }
      for (const v1::NameRange& tombstone : response.page().tombstones()) {
        names.erase(names.lower_bound(tombstone.begin()), names.lower_bound(tombstone.end()));
      }
      if (!names.empty() && *names.begin() < response.page().end()) {
        co_return MakeError(ErrorCode::kUnavailable,
                            fmt::format("slot {} lacks {}", slot_, QuoteText(*names.begin())));
      }
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> PutMarkers(const std::vector<std::string>& marker_ids) {
    for (auto marker_id = marker_ids.begin(); marker_id != marker_ids.end();) {
      v1::StoreRequest request;
      std::string contents;
      for (size_t count = 0; count < store::kMaxChangeCount && marker_id != marker_ids.end();
           ++count, ++marker_id) {
        v1::StoredObject& marker = *request.mutable_write()->add_changes()->mutable_put();
        marker.set_name(std::string(store::kBackupMarkerRoot) + *marker_id);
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

  Runtime& runtime_;
  store::ReplicaGroup& group_;
  const size_t slot_;
  const BackupContents& backup_;
  TimePoint deadline_ = runtime_.GetTime() + kProgressTimeout;
  // Of the process that has the objects of the first `compared_page_count_` pages.
  std::optional<uint64_t> incarnation_;
  int compared_page_count_ = 0;
  bool lacks_content_ = false;
};

Task<absl::Status> WriteToSlot(store::ReplicaGroup& group, size_t slot,
                               const BackupContents& backup,
                               const std::vector<std::string>& marker_ids) {
  MarkerWriter writer(group, slot, backup);
  co_return co_await writer.WriteWithRetries(marker_ids);
}

Task<absl::Status> WriteToGroup(Runtime& runtime, v1::StoreGroup description,
                                const BackupContents& backup, std::vector<std::string> marker_ids) {
  store::ReplicaGroup group(runtime, description);
  std::vector<Task<absl::Status>> writes;
  writes.reserve(store::kReplicaCount);
  for (size_t slot = 0; slot < store::kReplicaCount; ++slot) {
    writes.push_back(WriteToSlot(group, slot, backup, marker_ids));
  }
  // The third store copies the markers from its peers.
  TaskGroup remaining_write;
  co_return co_await WaitForQuorum(runtime, remaining_write, std::move(writes), store::kQuorumSize);
}

}  // namespace

absl::Status AddMarkersToIndex(const StoreConnection& connection, v1::BackupIndex& index) {
  index.set_marker_id(EncodeHex(GenerateRandomBytes(kMarkerIdBytes)));
  for (const v1::StoreGroup& group : index.groups()) {
    v1::GroupMarkers& markers = *index.add_earlier_markers();
    markers.set_group(group.index());
    store::ListRequest request{.prefix = std::string(store::kBackupMarkerRoot),
                               .include_content = true};
    for (bool has_next_page = true; has_next_page;) {
      KL_ASSIGN_OR_RETURN(
          const std::vector<store::Object> objects,
          RunOnLoop(connection.GetRuntime(), connection.GetStores().List(group.index(), request)));
      for (const store::Object& object : objects) {
        request.start_after = object.reference.name();
        markers.add_ids(request.start_after.substr(request.prefix.size()));
      }
      has_next_page = objects.size() == request.limit;
    }
  }
  return absl::OkStatus();
}

bool HasMarker(const v1::BackupIndex& next, uint32_t group, const v1::BackupIndex& previous) {
  const auto markers = std::ranges::find(next.earlier_markers(), group, &v1::GroupMarkers::group);
  return markers != next.earlier_markers().end() &&
         absl::c_linear_search(markers->ids(), previous.marker_id());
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
