#include "deployment/backup/group_histories.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/history.h"
#include "base/status.h"
#include "deployment/cluster_client.h"
#include "deployment/store_connection.h"
#include "net/node.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"
#include "store/client/replica_channel.h"

namespace keylease::deployment {
namespace {

constexpr std::chrono::seconds kAgreementTimeout{60};
constexpr std::chrono::milliseconds kPollInterval{100};

using HistoriesByAddress = std::map<std::string, v1::History>;

// Polls one store until `histories`, which the polls of the other slots share, has a majority.
Task<absl::StatusOr<v1::History>> PollStoreHistory(Runtime& runtime, const v1::StoreGroup& group,
                                                   int slot, HistoriesByAddress& histories) {
  store::ReplicaChannel channel(runtime, group, slot);
  for (;; co_await runtime.Sleep(kPollInterval)) {
    v1::StoreRequest request;
    request.set_describe_disk(true);
    const store::Reply reply = co_await channel.Call(request);
    if (!reply.status.ok() || !reply.response.disk().has_history()) continue;
    histories[group.addresses(slot)] = reply.response.disk().history();
    KL_CO_ASSIGN_OR_RETURN(const std::optional<v1::History> history,
                           FindMajorityHistory(histories));
    if (history) co_return *history;
  }
}

Task<absl::StatusOr<v1::History>> ReadGroupHistory(Runtime& runtime, v1::StoreGroup group) {
  HistoriesByAddress histories;
  const absl::StatusOr<v1::History> timeout_error =
      MakeError(ErrorCode::kUnavailable,
                fmt::format("no two stores of group {} have reported the same history in {} s",
                            group.index(), kAgreementTimeout.count()));
  co_return co_await WhenAny(runtime, PollStoreHistory(runtime, group, 0, histories),
                             PollStoreHistory(runtime, group, 1, histories),
                             PollStoreHistory(runtime, group, 2, histories),
                             ReturnAfter(runtime, kAgreementTimeout, timeout_error));
}

const v1::History& FindHistory(uint32_t group, const GroupHistories& histories) {
  const auto entry = std::ranges::find(histories, group, &v1::GroupHistory::group);
  return entry == histories.end() ? v1::History::default_instance() : entry->history();
}

// Returns an empty state if `node` does not respond.
Task<v1::DiskState> FetchDiskState(Runtime& runtime, v1::NodeDescription node) {
  store::ReplicaChannel channel(runtime, GetEndpoint(node), node.store_group());
  v1::StoreRequest request;
  request.set_describe_disk(true);
  const store::Reply reply = co_await channel.Call(request);
  co_return reply.status.ok() ? reply.response.disk() : v1::DiskState();
}

}  // namespace

absl::StatusOr<GroupHistories> ReadGroupHistories(const ClusterDirectory& directory,
                                                  const std::vector<v1::StoreGroup>& groups) {
  KL_ASSIGN_OR_RETURN(const auto connection,
                      StoreConnection::Open(directory.GetOperatorTlsFiles(), groups));
  Runtime& runtime = connection->GetRuntime();
  GroupHistories histories;
  for (const v1::StoreGroup& group : groups) {
    v1::GroupHistory& entry = *histories.Add();
    entry.set_group(group.index());
    KL_ASSIGN_OR_RETURN(*entry.mutable_history(),
                        RunOnLoop(runtime, ReadGroupHistory(runtime, group)));
  }
  return histories;
}

bool HasSameHistory(uint32_t group, const GroupHistories& earlier, const GroupHistories& later) {
  if (FindHistory(group, later).majority_loss_count() >
      FindHistory(group, earlier).majority_loss_count()) {
    return false;
  }
  // A history that an upgrade derives from existing data has no creation time.
  if (earlier.empty()) return FindHistory(group, later).creation_unix_ms() == 0;
  return IsSameHistory(FindHistory(group, earlier), FindHistory(group, later));
}

absl::Status ReconcileGroupIdentifiers(const ClusterDirectory& directory) {
  const std::vector<v1::NodeDescription> stores = directory.ListStoresWithDerivedId();
  if (stores.empty()) return absl::OkStatus();
  const auto cluster = ClusterClient::Open(directory.GetPath());
  // No store responds to an unusable certificate of the operator.
  if (!cluster.ok()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  const auto runtime = AsioRuntime::Create({tls.GetFrameCredentials()});
  std::map<uint32_t, std::vector<std::string>> disk_ids_by_group;
  for (const NodeReport& report : (*cluster)->GetNodeReports(stores)) {
    if (!report.status.has_credentials()) continue;
    const v1::DiskState disk = RunOnLoop(*runtime, FetchDiskState(*runtime, report.description));
    if (!disk.is_used() || !disk.has_history()) continue;
    disk_ids_by_group[report.description.store_group()].push_back(disk.history().cluster_id());
  }
  for (const auto& [group, ids] : disk_ids_by_group) {
    if (ids.size() < 2 || !std::ranges::all_of(ids, &std::string::empty)) continue;
    // The disks of an unregistered group are left over from another cluster.
    KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, (*cluster)->GetShard());
    if (std::cmp_less(group, shard.record().store_groups_size())) {
      KL_RETURN_IF_ERROR(directory.RemoveDerivedId(group));
    }
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
