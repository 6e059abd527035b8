// A client's connections to the three replicas of a group, and what it knows of their state.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>

#include "store/client/acknowledgment.h"
#include "store/client/replica_channel.h"

namespace keylease::store {

// How long an operation waits before it sends to another replica. The delay follows the recent
// latencies, because hedging everything would multiply the load of a busy group.
class HedgeDelay {
 public:
  Duration GetDelay(size_t byte_count) const;
  // How much longer a replica that is in sync may delay operations before it is excluded. A shorter
  // time would exclude more healthy ones, from which a restarted peer then cannot catch up alone.
  Duration GetMaxLag() const;
  void RecordLatency(size_t byte_count, Duration latency);

 private:
  // The moving average of latency divided by the delay of an idle group.
  double average_ratio_ = 0;
};

// Not thread-safe.
class ReplicaGroup {
 public:
  using ReplyHandler = std::function<void(Reply)>;

  ReplicaGroup(Runtime& runtime, const v1::StoreGroup& description);

  Runtime& GetRuntime() const { return runtime_; }
  const v1::StoreGroup& GetDescription() const { return description_; }
  ReplicaChannel& GetChannel(size_t slot) { return *replicas_[slot].channel; }
  // Has no effect unless `description` has a later epoch or another restore epoch, or adds the
  // nodes' names. Replies pass their memberships here too.
  void UpdateDescription(v1::StoreGroup description);

  // The request continues until its reply or the destruction of `owner`, which is the group if it
  // is null. `handle_reply` may run before this returns.
  void Send(size_t slot, v1::StoreRequest& request, Buffer payload, ReplyHandler handle_reply,
            TaskGroup* owner = nullptr);

  // Returns the slots in the order in which to try them: starting at `affinity` modulo 3, except
  // that replicas that are down, recovering or much slower than the others come last.
  std::array<size_t, kReplicaCount> RankReplicas(size_t affinity);

  // Reads and writes have separate delays, as only writes wait for the disk.
  HedgeDelay& GetHedgeDelay(const v1::StoreRequest& request) {
    return request.has_write() ? write_delay_ : read_delay_;
  }

  // Whether the latest replies of the other two slots let them omit `slot`.
  bool IsExcluded(size_t slot) const;
  // An operation such as `request` has waited for `slot` alone, beyond the hedge delay.
  void ReportLag(size_t slot, const v1::StoreRequest& request);
  // Whether the slot is down, or has answered no such operation in time for the maximum lag.
  bool IsLagging(size_t slot, const v1::StoreRequest& request);

  // These two use the latest replies, and request new ones if those are old.
  bool HasQuorum();
  // Returns what two replicas can still take, or nothing before two have replied.
  std::optional<uint64_t> GetWritableBytes();
  // Whether the latest replies show fewer than two serving replicas whose disks respond.
  bool IsStalled() const;

 private:
  struct ReplicaState {
    // Calls in flight keep a replaced one.
    std::shared_ptr<ReplicaChannel> channel;
    // Whether the last call failed or found the replica recovering.
    bool is_unavailable = false;
    std::optional<uint64_t> writable_bytes;
    bool is_disk_stalled = false;
    std::optional<Acknowledgment> last_acknowledgment;
    // For reads, then for writes. A timely reply ends it.
    std::array<std::optional<TimePoint>, 2> lag_start_times;
    // Each reply postpones it.
    TimePoint next_probe_time = TimePoint::min();
  };

  void RecordReply(const ReplicaChannel& channel, const Reply& reply);
  void MaybeProbe(size_t slot);

  Runtime& runtime_;
  v1::StoreGroup description_;
  HedgeDelay read_delay_;
  HedgeDelay write_delay_;
  std::array<ReplicaState, kReplicaCount> replicas_;
  TaskGroup calls_;
};

}  // namespace keylease::store
