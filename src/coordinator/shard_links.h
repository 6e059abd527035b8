// The scheduler's end of the links of the other shards. remote_scheduler_link.h has the other end.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "coordinator/dispatcher.h"
#include "coordinator/peer_set.h"
#include "keylease/v1/shard.pb.h"

namespace keylease::coordinator {

// It serves every coordinator of a shard: a deposed leader only wastes workers' time, since
// it can commit no completion. Not thread-safe.
class ShardLinks {
 public:
  // `shard` must be durable.
  ShardLinks(Runtime& runtime, Dispatcher& dispatcher, const v1::ShardRecord& shard);

  void Attach(net::Connection connection) { links_.Attach(std::move(connection)); }
  void AppendResponsiveCoordinators(std::vector<Identity>& identities) const {
    links_.AppendResponsivePeers(identities);
  }
  // Call it before any worker learns of the shard's store groups.
  void SetShard(const v1::ShardRecord& shard);

 private:
  using Links = PeerSet<v1::ShardToScheduler, v1::SchedulerToShard>;

  struct Definition {
    std::shared_ptr<const v1::Plan> plan;
    std::shared_ptr<const v1::Manifest> manifest;
  };
  struct Session {
    explicit Session(Dispatcher& dispatcher) : scheduler(dispatcher) {}

    LocalSchedulerLink scheduler;
    absl::flat_hash_map<uint64_t, Definition> definitions;
    uint64_t received_call_count = 0;
    TaskGroup calls;
  };

  void SendShard(Links::Peer& link) const;
  void StartSession(Links::Peer& link);
  static void ResetJobs(Links::Peer& link, Session& session);
  static void HandleCall(Links::Peer& link, Session& session, v1::SchedulerCall& call);
  static Task<void> Respond(Links::Peer& link, Session& session, v1::SchedulerCall call);

  Dispatcher& dispatcher_;
  v1::ShardRecord shard_;
  // Declared before the links, so that no session's destructor runs while a link can use it.
  std::map<const Links::Peer*, Session> sessions_;
  Links links_;
};

}  // namespace keylease::coordinator
