// The election of a shard's leader. It uses neither etcd leases nor watches, and timing affects
// only who leads: the compare-and-swap of the leader record fences every earlier session.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "metadata/shard_session.h"

namespace keylease::metadata {

struct CampaignConfig {
  EtcdMembers members;
  std::string shard_name;
  // Unique among the shard's coordinators, and the same after a restart.
  std::string node_name;
  // The session's epoch is at least this.
  uint64_t min_epoch = 1;
  // A standby takes over when successful reads show no progress for this long.
  Duration takeover_timeout = std::chrono::milliseconds(1500);
  // For this long after the start, this node takes over only from another that has resigned, or
  // after `deferred_takeover_timeout` without progress. That leaves a node on a slow link the time
  // for a takeover or a commit.
  Duration deferral_period{};
  // Returns whether to defer in the same way now. May be null.
  std::function<bool()> should_defer;
  Duration deferred_takeover_timeout = std::chrono::seconds(10);
  // Returns whether this coordinator's process responds. If the leader's does not while etcd is
  // unavailable, that time counts toward `takeover_timeout`. May be null.
  std::function<Task<bool>(std::string node_name)> probe_node;
  SessionOptions session;
  // Gets the result of each poll of the leader record, several times a second. Returns whether to
  // request that this leader resign. May be null.
  std::function<bool(const absl::StatusOr<v1::LeaderRecord>&)> observe_leader;
};

// Finishes once this node is the leader of the shard, and retries while etcd is unavailable.
// Returns FAILED_PRECONDITION for an unknown stored format or cluster version, and DATA_LOSS if no
// member has an intact copy of the shard.
Task<absl::StatusOr<std::unique_ptr<ShardSession>>> Campaign(Runtime& runtime,
                                                             CampaignConfig config);

}  // namespace keylease::metadata
