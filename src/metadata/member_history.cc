#include "metadata/member_history.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "base/file_io.h"
#include "base/history.h"
#include "base/logging.h"
#include "base/status.h"
#include "metadata/etcd_directory.h"
#include "metadata/roster.h"

namespace keylease::metadata {
namespace {

absl::Status SetDirectoryAside(const std::filesystem::path& etcd_directory) {
  std::error_code error;
  if (!std::filesystem::exists(etcd_directory, error) ||
      std::filesystem::is_empty(etcd_directory, error)) {
    return error ? MakeFileError("find", etcd_directory, error.value()) : absl::OkStatus();
  }
  std::filesystem::path parent;
  for (int number = 0; parent.empty() || std::filesystem::exists(parent, error); ++number) {
    parent = etcd_directory.parent_path() / kSetAsideDirectory / fmt::format("{:06}", number);
  }
  KL_RETURN_IF_ERROR(CreateDirectories(parent, S_IRWXU));
  std::filesystem::rename(etcd_directory, parent / etcd_directory.filename(), error);
  if (error) return MakeFileError("rename", etcd_directory, error.value());
  LogEvent(LogLevel::kError, "data_set_aside", {{"path", parent.string()}});
  KL_RETURN_IF_ERROR(SyncDirectory(parent));
  return SyncDirectory(etcd_directory.parent_path());
}

}  // namespace

std::optional<v1::History> GetMemberHistory(const v1::MemberNames& names, uint64_t log_cluster_id) {
  if (names.has_history() && (log_cluster_id == 0 || log_cluster_id == names.etcd_cluster_id())) {
    return names.history();
  }
  if (log_cluster_id == 0) return std::nullopt;
  v1::History history;
  history.add_ids(log_cluster_id);
  return history;
}

bool IsOfOtherCluster(const v1::History& history, const std::string& cluster_id) {
  return !cluster_id.empty() && !history.cluster_id().empty() && history.cluster_id() != cluster_id;
}

absl::StatusOr<std::optional<v1::History>> FindCurrentHistory(
    const std::vector<v1::MemberState>& members, const std::string& cluster_id) {
  std::map<std::string, v1::History> votes;
  for (const v1::MemberState& member : members) {
    if (!member.has_history()) continue;
    if (member.has_quorum()) return member.history();
    if (FindSlot(member.members(), member.name()) &&
        !IsOfOtherCluster(member.history(), cluster_id)) {
      votes[member.name()] = member.history();
    }
  }
  return FindMajorityHistory(votes);
}

absl::StatusOr<std::vector<v1::MemberState>> RemoveLogsOfOtherHistories(
    std::vector<v1::MemberState> members, const std::string& cluster_id) {
  KL_ASSIGN_OR_RETURN(const std::optional<v1::History> current,
                      FindCurrentHistory(members, cluster_id));
  std::map<std::string, v1::History> kept_histories;
  std::map<std::string, v1::History> removed_histories;
  for (v1::MemberState& member : members) {
    if (!member.has_log() && !member.has_retained_log()) continue;
    const bool is_kept = current ? IsSameHistory(member.history(), *current)
                                 : !IsOfOtherCluster(member.history(), cluster_id);
    (is_kept ? kept_histories : removed_histories)[member.name()] = member.history();
    if (is_kept) continue;
    member.clear_log();
    member.clear_retained_log();
  }
  if (current) return members;
  if (kept_histories.size() > 1) return MakeHistoryConflictError(kept_histories);
  // The configuration may be wrong, rather than the disks.
  if (kept_histories.empty() && removed_histories.size() > 1) {
    return MakeOtherClusterError(removed_histories, cluster_id);
  }
  return members;
}

absl::Status SetEtcdDirectoryAside(const std::filesystem::path& etcd_directory) {
  KL_RETURN_IF_ERROR(SetDirectoryAside(GetRetainedDirectory(etcd_directory)));
  return SetDirectoryAside(etcd_directory);
}

}  // namespace keylease::metadata
