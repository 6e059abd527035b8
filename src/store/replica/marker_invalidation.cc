#include "store/replica/marker_invalidation.h"

#include "store/client/backup_marker_names.h"

namespace keylease::store {
namespace {

// Returns the tombstones that `index` lacks for the marker names below `end` that are neither in it
// nor in `used_names`.
absl::StatusOr<std::vector<Change>> ListUnusedRanges(const ObjectIndex& index,
                                                     const std::string& end,
                                                     std::set<std::string> used_names) {
  std::string begin(kBackupMarkerRoot);
  for (v1::NameRange range = MakeRange(begin, end); range.begin() < end;) {
    KL_ASSIGN_OR_RETURN(const IndexPage page, index.Scan(range, kMaxListLimit));
    for (const auto& [name, entry] : page.objects) used_names.insert(name);
    range.set_begin(page.end);
  }
  used_names.insert(end);
  std::vector<Change> tombstones;
  for (const std::string& name : used_names) {
    if (name > end) break;
    v1::NameRange gap = MakeRange(std::exchange(begin, GetNameSuccessor(name)), name);
    if (gap.begin() >= gap.end()) continue;
    KL_ASSIGN_OR_RETURN(const bool is_deleted, index.IsRangeDeleted(gap));
    if (!is_deleted) tombstones.emplace_back(std::move(gap));
  }
  return tombstones;
}

}  // namespace

Task<absl::Status> InvalidateLostMarkers(AsyncStore& store, uint64_t unix_ms,
                                         std::set<std::string> peer_names) {
  const auto list_tombstones = [unix_ms, peer_names](LocalStore& local) {
    return ListUnusedRanges(local.GetIndex(), FormatBackupMarkerPrefix(unix_ms), peer_names);
  };
  KL_CO_ASSIGN_OR_RETURN(std::vector<Change> tombstones, co_await store.Call(list_tombstones));
  if (tombstones.empty()) co_return absl::OkStatus();
  for (const absl::Status& status :
       co_await store.Commit(std::move(tombstones), Urgency::kUrgent)) {
    KL_CO_RETURN_IF_ERROR(status);
  }
  co_return absl::OkStatus();
}

}  // namespace keylease::store
