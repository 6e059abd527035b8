// The gateways, workers and other shards whose heartbeats reach a coordinator.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "keylease/v1/heartbeat.pb.h"
#include "keylease/v1/metadata.pb.h"
#include "net/identity.h"
#include "runtime/runtime.h"

namespace keylease::coordinator {

// Ages are counted in ticks of this node's loop, so a pause of the process loses no peer. Not
// thread-safe.
class PeerDirectory {
 public:
  struct OwnState {
    bool is_leader = false;
    // Of the link to the stores.
    bool is_congested = false;
    // That would explain a delay.
    bool is_overloaded = false;
  };

  explicit PeerDirectory(Runtime& runtime);

  // Returns whether to request an echo measurement.
  bool RecordHeartbeat(const Identity& identity, v1::Heartbeat heartbeat, OwnState own_state);
  // A responsive stream to the leader makes the peer count until the next tick.
  void RecordStream(const Identity& identity);
  // Sets the counts, `largest_worker_bytes`, and the links to gateways and workers. Omits
  // `reachability.draining_workers`.
  void FillReachability(v1::Reachability& reachability) const;
  // Of about a second ago. Includes the workers that have recently become absent.
  uint32_t GetWorkerCount() const { return worker_count_; }

 private:
  using Tick = int64_t;
  // Nodes with consecutive names often share a rack, so the order within a role is that of a hash.
  using Key = std::tuple<Role, size_t, std::string>;

  struct Peer {
    v1::Heartbeat heartbeat;
    // The last tick in which it counts as present.
    Tick expiry_tick = 0;
    // The same for a coordinator as the leader of its shard.
    Tick leadership_expiry_tick = -1;
    TimePoint next_echo_time = TimePoint::min();
    // The oldest first.
    std::deque<v1::Heartbeat::Echo> echoes;
  };

  Peer& FindOrAddPeer(const Identity& identity);
  // The first few of `role`. All coordinators select the same ones, so a peer that is itself slow
  // favors none.
  std::vector<const Peer*> SelectPeers(Role role) const;
  v1::Reachability::Link SummarizeLink(Role role) const;
  uint32_t CountShards() const;

  Runtime& runtime_;
  Tick tick_ = 0;
  std::map<Key, Peer> peers_;
  uint32_t worker_count_ = 0;
  TimePoint next_congested_echo_time_ = TimePoint::min();
  TaskGroup task_;
};

}  // namespace keylease::coordinator
