#include "deployment/removed_disks.h"

#include <google/protobuf/util/json_util.h>

#include <algorithm>

#include "base/file_io.h"
#include "base/status.h"
#include "keylease/v1/store.pb.h"

namespace keylease::deployment {
namespace {

namespace fs = std::filesystem;

// As in store/disk/data_directory.cc.
constexpr char kGroupFile[] = "replica.json";

absl::StatusOr<std::vector<fs::path>> ListEntries(const fs::path& path) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    entries.push_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return MakeFileError("list", path, error.value());
  }
  std::ranges::sort(entries);
  return entries;
}

bool IsDiskOfGroup(const fs::path& path, uint32_t group) {
  v1::ReplicaIdentity identity;
  const absl::StatusOr<std::string> content = ReadFile(path / kGroupFile);
  return content.ok() && google::protobuf::util::JsonStringToMessage(*content, &identity).ok() &&
         identity.group() == group;
}

absl::Status RemoveTree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return error ? MakeFileError("erase", path, error.value()) : absl::OkStatus();
}

// kGroupFile is the record of what remains to be done, so it is removed last.
absl::Status EraseDisk(const fs::path& path) {
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> entries, ListEntries(path));
  for (const fs::path& entry : entries) {
    if (entry.filename() != kGroupFile) KL_RETURN_IF_ERROR(RemoveTree(entry));
  }
  if (!entries.empty()) KL_RETURN_IF_ERROR(SyncDirectory(path));
  return RemoveTree(path);
}

}  // namespace

absl::Status EraseRemovedDisks(const ClusterDirectory& directory, uint32_t group,
                               std::vector<std::string>& removed_names) {
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> disks,
                      ListEntries(directory.GetDataDirectory("")));
  for (const fs::path& disk : disks) {
    const std::string name = disk.filename();
    if (std::ranges::count(removed_names, name) == 0) {
      // Without a log, the directory is the operator's copy and no node's.
      std::error_code ignored;
      if (directory.FindNode(name).ok() || !fs::exists(directory.GetLogPath(name), ignored) ||
          !IsDiskOfGroup(disk, group)) {
        continue;
      }
      removed_names.push_back(name);
    }
    KL_RETURN_IF_ERROR(EraseDisk(disk));
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
