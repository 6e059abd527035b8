// Takes the same measurements on a leader and on a standby.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "coordinator/link_probe.h"
#include "coordinator/peer_directory.h"
#include "coordinator/store_probe.h"

namespace keylease::coordinator {

// Not thread-safe.
class ReachabilityMonitor {
 public:
  // `stores` is as for StoreProbe. `get_sent_bytes` may be null.
  ReachabilityMonitor(Runtime& runtime, const v1::NodeConfig& config,
                      std::unique_ptr<store::ObjectStore> stores,
                      std::function<uint64_t()> get_sent_bytes);

  StoreProbe& GetStoreProbe() { return store_probe_; }
  LinkProbe& GetLinkProbe() { return link_probe_; }
  PeerDirectory& GetPeers() { return peers_; }

  // Measures the `store_groups` of `scope`, and the workers other than its `draining_workers`. A
  // standby passes the leader's measurements. Leaves the fields that start with `lacks_` unset.
  v1::Reachability Measure(const v1::Reachability& scope, bool is_leader);

 private:
  void SampleSentRate();
  void UpdateSaturationRate(const v1::Reachability& reachability, bool is_leader);

  Runtime& runtime_;
  const std::function<uint64_t()> get_sent_bytes_;
  StoreProbe store_probe_;
  LinkProbe link_probe_;
  PeerDirectory peers_{runtime_};
  // The process's total of sent bytes at each sample, the oldest first.
  std::deque<std::pair<TimePoint, uint64_t>> sent_totals_;
  uint64_t peak_sent_rate_ = 0;
  // See Reachability.saturation_bytes_per_second.
  std::optional<uint64_t> saturation_rate_;
  TimePoint saturation_time_;
  TaskGroup task_;
};

}  // namespace keylease::coordinator
