#include "store/client/disk_identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/history.h"
#include "base/status.h"
#include "store/client/membership.h"

namespace keylease::store {
namespace {

template <typename Field>
void AddMissingValues(const Field& source, Field& destination) {
  std::set<typename Field::value_type> values(source.begin(), source.end());
  values.insert(destination.begin(), destination.end());
  destination.Assign(values.begin(), values.end());
}

}  // namespace

bool IsSameIdentity(const v1::DiskIdentity& left, const v1::DiskIdentity& right) {
  if (left.restore_epoch() != 0 && right.restore_epoch() != 0) {
    return left.restore_epoch() == right.restore_epoch();
  }
  return std::ranges::find_first_of(left.legacy_ids(), right.legacy_ids()) !=
         left.legacy_ids().end();
}

void MergeIdentity(const v1::DiskIdentity& source, v1::DiskIdentity& destination) {
  AddMissingValues(source.legacy_ids(), *destination.mutable_legacy_ids());
  if (source.is_recorded()) destination.set_is_recorded(true);
  if (destination.restore_epoch() != 0) return;
  if (source.restore_epoch() != 0) {
    destination.set_cluster_id(source.cluster_id());
    destination.set_restore_epoch(source.restore_epoch());
    destination.set_issue_unix_ms(source.issue_unix_ms());
    destination.clear_legacy_index_digests();
    return;
  }
  destination.set_cluster_id(std::max(source.cluster_id(), destination.cluster_id()));
  destination.set_issue_unix_ms(std::max(source.issue_unix_ms(), destination.issue_unix_ms()));
  AddMissingValues(source.legacy_index_digests(), *destination.mutable_legacy_index_digests());
}

bool MatchesCluster(const v1::DiskIdentity& identity, const std::string& cluster_id) {
  return cluster_id.empty() || identity.cluster_id() == cluster_id;
}

v1::History ConvertToHistory(const v1::DiskIdentity& identity) {
  v1::History history;
  history.set_cluster_id(identity.cluster_id());
  *history.mutable_ids() = identity.legacy_ids();
  if (identity.restore_epoch() != 0) history.add_ids(identity.restore_epoch());
  history.set_creation_unix_ms(identity.issue_unix_ms());
  return history;
}

bool HasSlot(const std::string& node_name, const v1::DiskState& state) {
  return FindHeldSlot(state.membership(), node_name) || IsCandidate(state.membership(), node_name);
}

v1::DiskIdentity CollectIdentity(const DiskStates& states, uint64_t restore_epoch) {
  v1::DiskIdentity identity;
  for (const auto& [name, state] : states) {
    if (state.identity().restore_epoch() == restore_epoch)
      MergeIdentity(state.identity(), identity);
  }
  identity.set_restore_epoch(restore_epoch);
  return identity;
}

v1::StoreGroup FindLatestMembership(const DiskStates& states, const v1::DiskIdentity& identity,
                                    v1::StoreGroup membership) {
  for (const auto& [name, state] : states) {
    if (IsSameIdentity(state.identity(), identity) &&
        state.membership().epoch() > membership.epoch()) {
      membership = state.membership();
    }
  }
  return membership;
}

std::map<std::string, v1::History> ListOtherHolders(const DiskStates& states,
                                                    const v1::DiskIdentity& identity,
                                                    const v1::StoreGroup& membership) {
  std::map<std::string, v1::History> histories;
  for (const auto& [name, state] : states) {
    if (FindHeldSlot(membership, name) && state.is_used() &&
        !IsSameIdentity(state.identity(), identity)) {
      histories[name] = ConvertToHistory(state.identity());
    }
  }
  return histories;
}

absl::Status MakeOtherDisksError(const std::map<std::string, v1::History>& histories_by_node) {
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("several disks are of another cluster than the metadata, or a restore lies "
                  "between them ({}); put back the data directories that belong together. To give "
                  "up the data of these stores, move theirs away and run `keylease cluster init`",
                  DescribeHistories(histories_by_node)));
}

}  // namespace keylease::store
