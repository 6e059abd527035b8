#include "deployment/metadata_history.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/file_io.h"
#include "base/history.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "metadata/member_history.h"

namespace keylease::deployment {
namespace {

constexpr char kHistoryFile[] = "metadata-history.json";

}  // namespace

absl::Status RecordMetadataHistory(const ClusterDirectory& directory,
                                   const v1::MemberState& member) {
  v1::History history = member.history();
  // A copy of a data directory from before an upgrade has only this identifier.
  if (const uint64_t id = member.members().etcd_cluster_id();
      id != 0 && std::ranges::count(history.ids(), id) == 0) {
    history.add_ids(id);
  }
  const std::filesystem::path path = directory.GetPath() / kHistoryFile;
  const std::string content = FormatProtoJson(history);
  return ReadFile(path).value_or("") == content ? absl::OkStatus()
                                                : WriteFileAtomically(path, content);
}

bool HasMetadataHistory(const ClusterDirectory& directory) {
  std::error_code ignored;
  return exists(directory.GetPath() / kHistoryFile, ignored);
}

absl::StatusOr<std::vector<v1::MemberState>> KeepLogsOfCurrentHistory(
    const ClusterDirectory& directory, std::vector<v1::MemberState> members) {
  const std::filesystem::path path = directory.GetPath() / kHistoryFile;
  v1::History recorded;
  const absl::Status status = ReadProtoJson(path, recorded);
  if (!HasErrorCode(status, ErrorCode::kNotFound)) KL_RETURN_IF_ERROR(status);
  const bool has_any_log = std::ranges::any_of(members, &v1::MemberState::has_log);
  for (v1::MemberState& member : members) {
    if (!status.ok() || IsSameHistory(member.history(), recorded)) continue;
    member.clear_log();
    member.clear_history();
  }
  KL_ASSIGN_OR_RETURN(
      members, metadata::RemoveLogsOfOtherHistories(std::move(members), directory.GetClusterId()));
  if (!has_any_log || std::ranges::any_of(members, &v1::MemberState::has_log)) return members;
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("the running metadata nodes have only logs of another cluster, or from before a "
                  "restore or a new initialization; restore a later data directory, or move theirs "
                  "away, remove the file `initialized` and run `keylease cluster init`. If the "
                  "cluster directory is itself that old, remove {}",
                  QuoteText(path.string())));
}

}  // namespace keylease::deployment
