#include "bench/driver/cluster_monitor.h"

#include <algorithm>
#include <ctime>

namespace keylease::bench {
namespace {

constexpr double kStatusCallsPerSecond = 100;
constexpr double kFirstSampleLeadSeconds = 4;
// The pool's snapshot visits every resident key on the coordinator's event loop.
constexpr size_t kMaxSnapshotNodeCount = 100;

double GetDriverCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

}  // namespace

ClusterMonitor::ClusterMonitor(const deployment::ClusterClient& cluster, bool is_driver_only)
    : cluster_(cluster),
      is_driver_only_(is_driver_only),
      initial_driver_cpu_seconds_(GetDriverCpuSeconds()) {}

void ClusterMonitor::Start(const RunClock& clock, double measurement_start_s) {
  const std::lock_guard lock(mutex_);
  const bool needs_first_sample = samples_.empty();
  thread_ = std::jthread(
      [this, clock, measurement_start_s, needs_first_sample](const std::stop_token& stop) {
        const size_t node_count = cluster_.GetDirectory().GetNodes().size();
        const double interval_s = std::max(1.0, node_count / kStatusCallsPerSecond);
        if (needs_first_sample) {
          if (!clock.SleepUntil(-kFirstSampleLeadSeconds - interval_s, stop)) return;
          TakeFirstSample();
        }
        for (double time_s = 0;;) {
          const double next_s = std::max(time_s + interval_s, clock.GetSeconds());
          const bool is_start = time_s < measurement_start_s && next_s >= measurement_start_s;
          time_s = is_start ? measurement_start_s : next_s;
          if (!clock.SleepUntil(time_s, stop)) return;
          TakeSample(time_s, is_start || node_count <= kMaxSnapshotNodeCount);
        }
      });
}

std::vector<ClusterSample> ClusterMonitor::Stop(const RunClock& clock) {
  thread_ = {};
  TakeSample(clock.GetSeconds(), /*includes_shard=*/true);
  const std::lock_guard lock(mutex_);
  return samples_;
}

void ClusterMonitor::TakeSample(double time_s, bool includes_shard) {
  absl::StatusOr<v1::GetShardResponse> shard;
  std::vector<deployment::NodeReport> reports;
  if (!is_driver_only_) {
    if (includes_shard) shard = cluster_.GetShard();
    reports = cluster_.GetNodeReports();
  }
  const double driver_cpu_seconds = GetDriverCpuSeconds() - initial_driver_cpu_seconds_;
  const std::lock_guard lock(mutex_);
  ClusterSample sample{.time_s = time_s};
  if (!samples_.empty()) {
    sample.fetched_key_bytes = samples_.back().fetched_key_bytes;
    sample.cpu_seconds_by_role = samples_.back().cpu_seconds_by_role;
    sample.sent_bytes_by_role = samples_.back().sent_bytes_by_role;
  }
  sample.cpu_seconds_by_role["driver"] = driver_cpu_seconds;
  for (const deployment::NodeReport& report : reports) AddNodeReport(report, sample);
  if (shard.ok()) {
    sample.coordinator_epoch = shard->epoch();
    sample.coordinator_busy_seconds = shard->busy_seconds();
    for (const v1::WorkerSnapshot& worker : shard->pool().workers()) {
      for (const v1::TenantResidency& residency : worker.tenants()) {
        sample.resident_key_bytes_by_tenant[residency.tenant()] += residency.key_bytes();
      }
    }
  }
  samples_.push_back(std::move(sample));
}

void ClusterMonitor::AddNodeReport(const deployment::NodeReport& report, ClusterSample& sample) {
  double& role_cpu_seconds = sample.cpu_seconds_by_role[report.description.role()];
  NodeHistory& node = nodes_[report.description.name()];
  node.is_serving = report.status.serving();
  const v1::NodeStatus& status = report.status;
  if (status.name().empty()) return;
  if (samples_.empty()) node.status = status;
  // A restarted process counts from zero.
  if (status.pid() != node.status.pid()) node.status.Clear();
  node.recent_cpu_seconds = std::max(0.0, status.cpu_seconds() - node.status.cpu_seconds());
  role_cpu_seconds += node.recent_cpu_seconds;
  sample.sent_bytes_by_role[status.role()] += status.sent_bytes() - node.status.sent_bytes();
  sample.fetched_key_bytes += status.fetched_key_bytes() - node.status.fetched_key_bytes();
  sample.resident_key_bytes += status.resident_key_bytes();
  if (status.key_budget_bytes() > 0) {
    sample.peak_key_budget_fraction =
        std::max(sample.peak_key_budget_fraction,
                 static_cast<double>(status.peak_key_bytes()) / status.key_budget_bytes());
  }
  node.status = status;
}

std::optional<std::string> ClusterMonitor::FindBusiestNode(Role role) const {
  const std::lock_guard lock(mutex_);
  std::optional<std::string> busiest;
  std::pair<bool, double> highest_rank;
  for (const auto& [name, node] : nodes_) {
    if (!node.is_serving || node.status.role() != GetRoleName(role)) continue;
    const std::pair rank(node.status.leader(), node.recent_cpu_seconds);
    if (!busiest || rank > highest_rank) {
      busiest = name;
      highest_rank = rank;
    }
  }
  return busiest;
}

}  // namespace keylease::bench
