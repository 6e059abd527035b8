#include "base/history.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <vector>

#include "base/status.h"

namespace keylease {
namespace {

struct HistoryGroup {
  v1::History history;
  std::vector<std::string> node_names;
};

// The largest group is first.
std::vector<HistoryGroup> GroupByHistory(
    const std::map<std::string, v1::History>& histories_by_node) {
  std::vector<HistoryGroup> groups;
  for (const auto& [name, history] : histories_by_node) {
    HistoryGroup merged{history, {name}};
    std::erase_if(groups, [&](const HistoryGroup& group) {
      if (!IsSameHistory(group.history, history)) return false;
      MergeHistory(group.history, merged.history);
      merged.node_names.insert(merged.node_names.begin(), group.node_names.begin(),
                               group.node_names.end());
      return true;
    });
    groups.push_back(std::move(merged));
  }
  std::ranges::stable_sort(groups, std::greater(),
                           [](const HistoryGroup& group) { return group.node_names.size(); });
  return groups;
}

bool IsLaterHistory(const v1::History& history, const v1::History& other) {
  return !history.cluster_id().empty() && history.cluster_id() == other.cluster_id() &&
         other.creation_unix_ms() != 0 && history.creation_unix_ms() > other.creation_unix_ms();
}

std::string DescribeHistory(const v1::History& history) {
  std::string text = history.cluster_id().empty() ? "a cluster without an identifier"
                                                  : "cluster " + history.cluster_id();
  if (history.creation_unix_ms() == 0) return text;
  return fmt::format("{} since {:%Y-%m-%dT%H:%M:%SZ}", text,
                     fmt::gmtime(static_cast<std::time_t>(history.creation_unix_ms() / 1000)));
}

}  // namespace

bool IsSameHistory(const v1::History& left, const v1::History& right) {
  return std::ranges::find_first_of(left.ids(), right.ids()) != left.ids().end();
}

void MergeHistory(const v1::History& source, v1::History& destination) {
  std::set<uint64_t> ids(source.ids().begin(), source.ids().end());
  ids.insert(destination.ids().begin(), destination.ids().end());
  destination.mutable_ids()->Assign(ids.begin(), ids.end());
  destination.set_cluster_id(std::max(source.cluster_id(), destination.cluster_id()));
  destination.set_creation_unix_ms(
      std::max(source.creation_unix_ms(), destination.creation_unix_ms()));
}

absl::StatusOr<std::optional<v1::History>> FindMajorityHistory(
    const std::map<std::string, v1::History>& histories_by_node) {
  const std::vector<HistoryGroup> groups = GroupByHistory(histories_by_node);
  if (groups.empty() || groups.front().node_names.size() < 2) return std::nullopt;
  const v1::History& majority = groups.front().history;
  for (size_t index = 1; index < groups.size(); ++index) {
    if (groups[index].node_names.size() > 1 || IsLaterHistory(groups[index].history, majority)) {
      return MakeHistoryConflictError(histories_by_node);
    }
  }
  return majority;
}

std::string DescribeHistories(const std::map<std::string, v1::History>& histories_by_node) {
  std::vector<std::string> descriptions;
  for (const HistoryGroup& group : GroupByHistory(histories_by_node)) {
    descriptions.push_back(
        fmt::format("{}: {}", fmt::join(group.node_names, ", "), DescribeHistory(group.history)));
  }
  return fmt::format("{}", fmt::join(descriptions, "; "));
}

absl::Status MakeHistoryConflictError(const std::map<std::string, v1::History>& histories_by_node) {
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("several disks are empty, of another cluster or from before a restore ({}); stop "
                  "each node whose data is not current, and move its data directory away",
                  DescribeHistories(histories_by_node)));
}

absl::Status MakeOtherClusterError(const std::map<std::string, v1::History>& histories_by_node,
                                   const std::string& cluster_id) {
  const std::vector<HistoryGroup> groups = GroupByHistory(histories_by_node);
  if (groups.empty() || groups.front().node_names.size() < 2) {
    return MakeHistoryConflictError(histories_by_node);
  }
  const HistoryGroup& group = groups.front();
  const std::string& disk_cluster_id = group.history.cluster_id();
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("the disks of {} are of {}, but the configuration is of cluster {}. If the "
                  "cluster directory was lost and created again, {} its file `cluster-id`, repeat "
                  "`keylease cluster configure` and restart every node with its new config.json. "
                  "If the disks are of another cluster, move their data directories away",
                  fmt::join(group.node_names, ", "), DescribeHistory(group.history), cluster_id,
                  disk_cluster_id.empty() ? "truncate" : "write " + disk_cluster_id + " to"));
}

}  // namespace keylease
