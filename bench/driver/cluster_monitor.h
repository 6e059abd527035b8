// Periodic samples of a cluster's counters.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "bench/driver/run_clock.h"
#include "bench/driver/run_record.h"
#include "deployment/cluster_client.h"

namespace keylease::bench {

// Thread-safe.
class ClusterMonitor {
 public:
  // `cluster` must outlive the monitor. With `is_driver_only` it is
  // never called, and a sample has only this process's CPU time.
  ClusterMonitor(const deployment::ClusterClient& cluster, bool is_driver_only);

  // Takes the sample of time zero. Without this call, Start does so in the background, shortly
  // before that time.
  void TakeFirstSample() { TakeSample(0, /*includes_shard=*/true); }
  // Samples about once a second, or less often in a large cluster, and at `measurement_start_s`.
  // In a large cluster, only that sample, the first and the last have the coordinator's figures.
  void Start(const RunClock& clock, double measurement_start_s);
  // Takes a last sample and returns all.
  std::vector<ClusterSample> Stop(const RunClock& clock);

  // Among the serving nodes of `role`, returns the leader, or else the one that used the most CPU
  // time between the last two samples.
  std::optional<std::string> FindBusiestNode(Role role) const;

 private:
  struct NodeHistory {
    v1::NodeStatus status;
    double recent_cpu_seconds = 0;
    bool is_serving = false;
  };

  void TakeSample(double time_s, bool includes_shard);
  void AddNodeReport(const deployment::NodeReport& report, ClusterSample& sample);

  const deployment::ClusterClient& cluster_;
  const bool is_driver_only_;
  const double initial_driver_cpu_seconds_;

  // Guards the members below.
  mutable std::mutex mutex_;
  std::map<std::string, NodeHistory> nodes_;
  std::vector<ClusterSample> samples_;

  std::jthread thread_;
};

}  // namespace keylease::bench
