// The choice of a store group's current history from the states of its disks.
#pragma once

#include <map>
#include <string>

#include "absl/status/statusor.h"
#include "keylease/v1/store.pb.h"

namespace keylease::store {

// By node name.
using DiskStates = std::map<std::string, v1::DiskState>;

struct HistoryChoice {
  // Without identifiers, the store must create a history.
  v1::History history;
  // Whether two stores have recorded it.
  bool has_majority = false;
  // The store keeps its data, and replaces its history by this one, which has its `index_digest`.
  bool has_equal_index = false;
};

// Returns the history that the store `node_name` must have, or why that is not known yet. `states`
// includes its own. `topology` is the configured membership, and `cluster_id` may be empty.
//
// Two stores that agree decide. Otherwise all three must respond: the only one with data decides,
// and if none has data, the first empty one creates a history.
absl::StatusOr<HistoryChoice> ChooseHistory(const std::string& node_name,
                                            const std::string& cluster_id,
                                            const v1::StoreGroup& topology,
                                            const DiskStates& states);

// Whether `history` may be that of the cluster with `cluster_id`, which may be empty.
inline bool MatchesCluster(const v1::History& history, const std::string& cluster_id) {
  return cluster_id.empty() || history.cluster_id() == cluster_id;
}

}  // namespace keylease::store
