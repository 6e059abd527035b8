// A client's connections to the three replicas of a group.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "store/client/protocol.h"

namespace keylease::store {

// How long an operation waits before it asks another replica. The delay follows the recent
// latencies, because hedging everything would multiply the load of a busy group. Thread-safe.
class HedgeDelay {
 public:
  Clock::duration GetDelay(size_t byte_count) const;
  void RecordLatency(size_t byte_count, Clock::duration latency);

 private:
  // The moving average of latency divided by the delay of an idle group.
  std::atomic<double> average_ratio_ = 0;
};

// Thread-safe. The destructor waits for the callbacks.
class ReplicaGroup {
 public:
  ReplicaGroup(const std::shared_ptr<net::TlsCredentials>& credentials,
               const v1::StoreGroup& description);

  const v1::StoreGroup& GetDescription() const { return description_; }

  // Like SendRequest.
  absl::Status Send(size_t slot, const v1::StoreRequest& request, SharedBytes payload,
                    std::function<void(Reply)> done);
  // Asks the replica to verify or fetch `name`, without waiting for the outcome.
  void RequestRepair(size_t slot, const std::string& name);

  // Returns the slots in the order in which to try them: starting at `affinity` modulo 3, except
  // that replicas that are down, recovering or much slower than the others come last.
  std::array<size_t, kReplicaCount> RankReplicas(size_t affinity);

  // Reads and writes have separate delays, as only writes wait for the disk.
  HedgeDelay& GetHedgeDelay(const v1::StoreRequest& request) {
    return request.has_put() || request.has_delete_range() ? write_delay_ : read_delay_;
  }

  size_t GetBacklogBytes(size_t slot) const { return channels_[slot].GetBacklog().byte_count; }

 private:
  void MaybeProbe(size_t slot);

  const v1::StoreGroup description_;
  HedgeDelay read_delay_;
  HedgeDelay write_delay_;
  // Whether the last call failed or found the replica recovering.
  std::array<std::atomic<bool>, kReplicaCount> is_unavailable_{};
  std::array<std::atomic<Clock::time_point>, kReplicaCount> next_probe_times_{};
  std::array<net::FrameChannel, kReplicaCount> channels_;
};

}  // namespace keylease::store
