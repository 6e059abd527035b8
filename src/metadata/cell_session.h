// Leader election for a cell, and the leader's ordered, fenced write stream to etcd.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "absl/status/statusor.h"

namespace grpc {
class Channel;
}  // namespace grpc

namespace keylease::metadata {

// Limits of one Commit call. A larger commit is a programming error and ends the session.
inline constexpr size_t kMaxCommitMutationCount = 8192;
inline constexpr size_t kMaxCommitBytes = size_t{8} << 20;

// A put or a delete of one record. `key` is relative to the cell's prefix.
struct Mutation {
  static Mutation Put(std::string key, std::string value) {
    return {std::move(key), std::move(value)};
  }
  static Mutation Delete(std::string key) { return {std::move(key), std::nullopt}; }

  std::string key;
  std::optional<std::string> value;  // Empty for a delete.
};

// Every record of a cell, by key relative to the cell's prefix.
using Snapshot = std::map<std::string, std::string>;
using StatusCallback = std::function<void(absl::Status)>;

// One term of one coordinator as the leader of a cell. Only the leader writes the cell's records,
// so the snapshot plus the successful commits is the cell's exact state.
//
// Thread-safe. The destructor waits for a running callback, fails the commits that are not
// confirmed yet, and resigns, so that a standby takes over at once. It does not call `on_lost`.
// Do not destroy a session from one of its own callbacks.
class CellSession {
 public:
  virtual ~CellSession() = default;

  // Greater than the epoch of every earlier session of the cell; at least 1.
  virtual uint64_t GetEpoch() const = 0;

  // Changes whenever etcd restarts from the log of one member, which may lack confirmed commits.
  virtual std::string GetRecoveryMarker() const = 0;

  // Moves out the records as they were at the takeover. A second call returns an empty snapshot.
  virtual Snapshot TakeSnapshot() = 0;

  // Applies `mutations` atomically, exactly once and after those of all earlier calls. Within a
  // call, the last mutation of a key wins. Never blocks: many calls share one etcd transaction.
  //
  // If `done` is null, the mutations may wait for the next heartbeat. Callbacks run in call order
  // on one thread of the session, never inside Commit and with no lock held; they may call Commit.
  // OK means that the mutations are durable and that this session was the leader at some time after
  // the call, so an empty commit confirms leadership.
  //
  // A commit fails (UNAVAILABLE) only when the session is lost, and then all later ones fail. A
  // failed commit may have been applied: the next session's snapshot holds a prefix of the commits
  // that includes every successful one.
  virtual void Commit(std::vector<Mutation> mutations, StatusCallback done) = 0;
};

struct CampaignConfig {
  // One channel to the client port of each etcd member.
  std::vector<std::shared_ptr<grpc::Channel>> member_channels;
  std::string cell_name;
  // Unique among the cell's coordinators, and the same after a restart.
  std::string node_name;
  // The session's epoch is at least this.
  uint64_t min_epoch = 1;

  // An idle leader advances the cell's sequence number at this interval.
  std::chrono::milliseconds heartbeat_interval{200};
  // A standby takes over when successful reads show no progress for this long.
  std::chrono::milliseconds takeover_timeout{1500};
  // A leader gives up when one transaction stays unconfirmed for this long.
  std::chrono::milliseconds commit_timeout{8000};
  // A mutation becomes an etcd key of its own unless it is superseded within this time, which
  // exceeds the time that most job records exist.
  std::chrono::milliseconds log_retention{6000};
};

// Blocks until this node is the leader of the cell, retrying while etcd is unavailable. Returns
// CANCELLED once `stop_token` is stopped, FAILED_PRECONDITION for an unknown stored format, and
// DATA_LOSS if no member has an intact copy of the cell.
//
// `on_lost` runs at most once, on the callback thread, when the session is superseded or cannot
// commit: after the last successful callback and before the first failed one. It may run before
// Campaign returns. Afterwards, destroy the session and campaign again.
absl::StatusOr<std::unique_ptr<CellSession>> Campaign(const CampaignConfig& config,
                                                      const StatusCallback& on_lost,
                                                      const std::stop_token& stop_token);

}  // namespace keylease::metadata
