#include "store/replica/set_aside_recovery.h"

#include <algorithm>

#include "base/digest.h"
#include "base/logging.h"

namespace keylease::store {
namespace {

// A page ends with the object that reaches one of these.
constexpr uint64_t kMaxPageBytes = uint64_t{32} << 20;
constexpr size_t kMaxPageNameCount = 4096;
// The search of a directory ends with DISK_FULL at this count of objects that were not stored.
constexpr size_t kMaxPendingObjectCount = 100'000;

using ObjectsByName = std::map<std::string, v1::StoredObject>;

struct RecoveredPage {
  std::vector<ObjectWrite> writes;
  // The objects that do not fit on the disk, or whose read may succeed later.
  ObjectsByName pending_objects;
  // Where the next page starts. Absent after the last.
  std::optional<std::string> end;
};

absl::StatusOr<RecoveredPage> ReadPage(LocalStore& store, const DataDirectory& directory,
                                       const std::string& begin) {
  Disk& disk = directory.GetDisk();
  RecoveredPage page;
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                      store.GetIndex().ListNamesWithoutContent(begin, kMaxPageNameCount));
  if (names.empty()) return page;
  KL_ASSIGN_OR_RETURN(const auto index_files, disk.ListDirectory(directory.GetIndexPath()));
  if (index_files.empty()) return page;
  const uint64_t incarnation = store.GetIndex().GetLogHead().incarnation();
  KL_ASSIGN_OR_RETURN(auto index, ObjectIndex::Open(disk, directory.GetIndexPath(), incarnation));
  KL_ASSIGN_OR_RETURN(auto segments,
                      SegmentFiles::Open(disk, directory.GetSegmentPath(), *index, incarnation));
  const LocalStore source(directory, std::move(index), std::move(segments),
                          /*has_lost_data=*/false);
  uint64_t byte_count = 0;
  for (const std::string& name : names) {
    if (byte_count >= kMaxPageBytes) break;
    page.end = GetNameSuccessor(name);
    KL_ASSIGN_OR_RETURN(const NameState current, store.GetIndex().FindName(name));
    KL_ASSIGN_OR_RETURN(const NameState set_aside, source.GetIndex().FindName(name));
    if (!current.entry || !set_aside.entry || !HasContent(*set_aside.entry) ||
        set_aside.entry->digest() != current.entry->digest()) {
      continue;
    }
    const v1::StoredObject object = DescribeObject(name, *current.entry);
    if (!store.CheckFreeSpace(object).ok()) {
      page.pending_objects[name] = object;
      continue;
    }
    absl::StatusOr<Buffer> content =
        source.ReadContent(*set_aside.entry, 0, set_aside.entry->size());
    if (!content.ok() && !HasErrorCode(content.status(), ErrorCode::kDataLoss)) {
      page.pending_objects[name] = object;
    }
    if (!content.ok() || ComputeDigest(content->GetView()) != current.entry->digest()) continue;
    byte_count += content->GetSize();
    page.writes.push_back({object, *std::move(content)});
  }
  return page;
}

Task<absl::Status> RecoverFromDirectory(AsyncStore& store, DataDirectory directory,
                                        ObjectsByName& pending_objects) {
  for (std::string begin;;) {
    const auto read_page = [directory, begin](LocalStore& local) {
      return ReadPage(local, directory, begin);
    };
    KL_CO_ASSIGN_OR_RETURN(RecoveredPage page, co_await store.Call(read_page));
    pending_objects.merge(page.pending_objects);
    for (ObjectWrite& write : page.writes) {
      const v1::StoredObject object = write.object;
      const absl::Status status = co_await store.Commit(std::move(write), Urgency::kUrgent);
      // The object may have been deleted or replaced since the page was read.
      if (HasErrorCode(status, ErrorCode::kDeleted) ||
          HasErrorCode(status, ErrorCode::kAlreadyExists))
        continue;
      if (!status.ok()) pending_objects[object.name()] = object;
    }
    if (!page.end) co_return absl::OkStatus();
    if (pending_objects.size() >= kMaxPendingObjectCount) {
      co_return MakeError(ErrorCode::kDiskFull, std::to_string(pending_objects.size()) +
                                                    " set-aside objects do not fit on the disk");
    }
    begin = *page.end;
  }
}

}  // namespace

Task<absl::Status> RecoverSetAsideContent(AsyncStore& store) {
  KL_CO_ASSIGN_OR_RETURN(const auto directories, co_await store.Call([](LocalStore& local) {
    return local.GetDirectory().ListSetAsideDirectories();
  }));
  absl::Status status;
  ObjectsByName pending_objects;
  for (const DataDirectory& directory : directories) {
    const absl::Status outcome = co_await RecoverFromDirectory(store, directory, pending_objects);
    if (HasErrorCode(outcome, ErrorCode::kDataLoss)) {
      LogEvent(LogLevel::kWarning, "set_aside_index_corrupt", {{"error", outcome}});
    } else if (status.ok() || HasErrorCode(outcome, ErrorCode::kDiskFull)) {
      status = outcome;
    }
  }
  store.GetRecoverableContent().objects_by_name = std::move(pending_objects);
  co_return status;
}

Task<bool> IsRecoveryOutOfSpace(AsyncStore& store) {
  if (store.GetRecoverableContent().objects_by_name.empty()) co_return false;
  auto is_out_of_space = [objects =
                              store.GetRecoverableContent().objects_by_name](LocalStore& local) {
    return std::ranges::none_of(
        objects, [&](const auto& entry) { return local.CheckFreeSpace(entry.second).ok(); });
  };
  co_return co_await store.Call(std::move(is_out_of_space));
}

}  // namespace keylease::store
