#include "store/replica/set_aside_recovery.h"

#include "base/digest.h"

namespace keylease::store {
namespace {

// A page ends with the object that reaches one of these.
constexpr uint64_t kMaxPageBytes = uint64_t{32} << 20;
constexpr size_t kMaxPageNameCount = 4096;

struct RecoveredPage {
  std::vector<ObjectWrite> writes;
  // Where the next page starts. Absent after the last.
  std::optional<std::string> end;
};

absl::StatusOr<RecoveredPage> ReadPage(const LocalStore& store, const DataDirectory& directory,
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
    if (!current.entry || !set_aside.entry) continue;
    absl::StatusOr<Buffer> content =
        source.ReadContent(*set_aside.entry, 0, set_aside.entry->size());
    if (!content.ok() || ComputeDigest(content->GetView()) != current.entry->digest()) continue;
    byte_count += content->GetSize();
    page.writes.push_back({DescribeObject(name, *current.entry), *std::move(content)});
  }
  return page;
}

Task<absl::Status> RecoverFromDirectory(AsyncStore& store, DataDirectory directory) {
  for (std::string begin;;) {
    const auto read_page = [directory, begin](LocalStore& local) {
      return ReadPage(local, directory, begin);
    };
    KL_CO_ASSIGN_OR_RETURN(RecoveredPage page, co_await store.Call(read_page));
    for (ObjectWrite& write : page.writes) {
      const absl::Status status = co_await store.Commit(std::move(write), Urgency::kUrgent);
      // The object may have been deleted or replaced since the page was read.
      if (HasErrorCode(status, ErrorCode::kDeleted) ||
          HasErrorCode(status, ErrorCode::kAlreadyExists))
        continue;
      KL_CO_RETURN_IF_ERROR(status);
    }
    if (!page.end) co_return absl::OkStatus();
    begin = *page.end;
  }
}

}  // namespace

Task<absl::Status> RecoverSetAsideContent(AsyncStore& store) {
  KL_CO_ASSIGN_OR_RETURN(const auto directories, co_await store.Call([](LocalStore& local) {
    return local.GetDirectory().ListSetAsideDirectories();
  }));
  absl::Status status;
  for (const DataDirectory& directory : directories) {
    status.Update(co_await RecoverFromDirectory(store, directory));
  }
  co_return status;
}

}  // namespace keylease::store
