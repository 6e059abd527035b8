#include "bench/driver/load_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <future>

#include "absl/cleanup/cleanup.h"
#include "base/status.h"
#include "bench/driver/fault_injector.h"

namespace keylease::bench {
namespace {

// Arrivals wait for the next multiple of this, so that one wake-up submits several. The wait counts
// as latency.
constexpr double kDispatchIntervalSeconds = 0.002;
// A submission takes its dispatcher about 40 us, so each is busy for a tenth of the time.
constexpr double kJobsPerDispatcherSecond = 2500;
constexpr size_t kMaxDispatcherCount = 8;
constexpr double kSupervisionIntervalSeconds = 0.1;
constexpr double kLastRefreshLeadSeconds = 5;
constexpr double kConnectionRefreshSeconds = 20;
constexpr double kIdleTimeoutSeconds = 30;
constexpr double kMinStallTimeoutSeconds = 60;

class LoadRun {
 public:
  LoadRun(const BenchCluster& cluster, const BenchTenants& tenants,
          const std::vector<Event>& events, const LoadOptions& options)
      : cluster_(cluster),
        tenants_(tenants),
        events_(SelectShardEvents(events, options.shard)),
        options_(options),
        tracker_(tenants, clock_, options.target, options.keeps_results) {}

  absl::StatusOr<RunRecord> Run() {
    KL_RETURN_IF_ERROR(tracker_.Connect());
    KL_RETURN_IF_ERROR(StartClock());
    std::vector<std::jthread> dispatchers;
    dispatchers.reserve(dispatcher_count_);
    for (size_t index = 0; index < dispatcher_count_; ++index) {
      dispatchers.emplace_back([this, index] { Dispatch(index); });
    }

    RunRecord record;
    absl::Status status = Supervise(record);
    record.samples = monitor_->Stop(clock_);
    stop_.request_stop();
    tracker_.Abort();
    dispatchers.clear();
    for (auto& action : actions_) {
      const absl::StatusOr<EventRecord> event = action.get();
      if (event.ok()) record.events.push_back(*event);
      status.Update(event.status());
    }
    tracker_.Finish(record);
    KL_RETURN_IF_ERROR(status);
    if (record.stopped_early) WaitUntilIdle();
    return record;
  }

 private:
  // Nothing that calls the nodes may follow the wait for the start time, since it could outlast it.
  absl::Status StartClock() {
    monitor_.emplace(cluster_.GetClient(), /*is_driver_only=*/options_.shard.index > 0);
    if (options_.start_unix_s == 0) {
      monitor_->TakeFirstSample();
      clock_ = RunClock();
    } else {
      const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
      clock_ = RunClock(options_.start_unix_s - now.count());
      if (clock_.GetSeconds() > 0) {
        return MakeError(ErrorCode::kDeadlineExceeded,
                         fmt::format("the set-up ended {:.1f} s after the start time; give a later "
                                     "--start-at to every shard",
                                     clock_.GetSeconds()));
      }
    }
    monitor_->Start(clock_, options_.target.start_s);
    for (RunClock idle_clock; clock_.GetSeconds() < -kLastRefreshLeadSeconds;) {
      // Otherwise all tenants would connect again at the start.
      if (idle_clock.GetSeconds() > kConnectionRefreshSeconds) {
        KL_RETURN_IF_ERROR(tracker_.RefreshConnections());
        idle_clock = RunClock();
      }
      KL_RETURN_IF_ERROR(options_.progress("Waiting for the start time", 0, 0));
      RunClock().SleepUntil(kSupervisionIntervalSeconds);
    }
    return absl::OkStatus();
  }

  // Returns when all jobs have ended, or the run is to be cut short.
  absl::Status Supervise(RunRecord& record) {
    const LatencyTarget& target = options_.target;
    const size_t measured_count = std::count_if(
        events_.begin(), events_.end(),
        [&](const Event& event) { return target.Covers(event.time_s, event.tenant_index); });
    const double stall_timeout_s =
        std::max({kMinStallTimeoutSeconds, 10 * target.p99_limit_s, 2 * target.bulk_limit_s});
    size_t closed_count = 0;
    double last_activity_s = 0;
    while (active_count_ > 0 || tracker_.CountOpenJobs() > 0) {
      RunClock().SleepUntil(kSupervisionIntervalSeconds);
      const double now_s = std::max(0.0, clock_.GetSeconds());
      KL_RETURN_IF_ERROR(options_.progress(options_.progress_label, now_s * 10, target.end_s * 10));
      const size_t previous_count = std::exchange(closed_count, tracker_.CountClosedJobs());
      if (closed_count > previous_count || tracker_.CountOpenJobs() == 0) last_activity_s = now_s;
      record.stopped_early =
          now_s > last_activity_s + stall_timeout_s ||
          now_s > target.end_s + options_.drain_timeout_s ||
          (options_.stop_early && tracker_.CountLateJobs() > measured_count / 100);
      if (record.stopped_early) break;
    }
    return absl::OkStatus();
  }

  // A submission that was aborted may be accepted after its deletion, and would load the next run.
  void WaitUntilIdle() const {
    for (const RunClock clock; clock.GetSeconds() < kIdleTimeoutSeconds;) {
      RunClock().SleepUntil(kSupervisionIntervalSeconds);
      const absl::StatusOr<v1::GetShardResponse> shard = cluster_.GetClient().GetShard();
      if (!shard.ok() || shard->open_job_count() == 0) return;
    }
  }

  // The dispatchers divide the jobs by tenant. The first also runs the other events.
  void Dispatch(size_t dispatcher_index) {
    for (const Event& event : events_) {
      const size_t owner_index =
          event.kind == EventKind::kJob ? event.tenant_index % dispatcher_count_ : 0;
      if (owner_index != dispatcher_index) continue;
      const double time_s =
          std::ceil(event.time_s / kDispatchIntervalSeconds) * kDispatchIntervalSeconds;
      if (!clock_.SleepUntil(time_s, stop_.get_token())) break;
      if (event.kind == EventKind::kJob) {
        tracker_.Submit(event);
        continue;
      }
      // A fault may outlast the jobs, but a new generation brings jobs of its own.
      if (event.kind == EventKind::kRotateKeys) ++active_count_;
      actions_.push_back(
          std::async(std::launch::async, [this, &event] { return RunAction(event); }));
    }
    --active_count_;
  }

  absl::StatusOr<EventRecord> RunAction(const Event& event) {
    EventRecord record{.time_s = event.time_s, .name = GetEventName(event)};
    if (event.kind != EventKind::kRotateKeys) {
      KL_ASSIGN_OR_RETURN(
          record.target, InjectFault(cluster_.GetProcesses(), *monitor_, event, stop_.get_token()));
      return record;
    }
    const absl::Cleanup end_action = [this] { --active_count_; };
    BenchTenant& tenant = *tenants_[event.tenant_index];
    record.target = tenant.GetId();
    KL_RETURN_IF_ERROR(tenant.RotateKeys([&] { return SubmitInFlightJobs(event, record); }));
    return record;
  }

  // Returns once the jobs are accepted.
  absl::Status SubmitInFlightJobs(const Event& rotation, EventRecord& record) {
    const BenchTenant& tenant = *tenants_[rotation.tenant_index];
    const Event job{.tenant_index = rotation.tenant_index, .circuit_index = rotation.circuit_index};
    KL_ASSIGN_OR_RETURN(record.time_s, tracker_.SubmitTogether(job, rotation.in_flight_job_count));
    // The driver's own count would include the results that are still on the link.
    const v1::GetShardResponse shard =
        cluster_.GetClient().GetShard().value_or(v1::GetShardResponse());
    for (const v1::TenantSnapshot& entry : shard.pool().tenants()) {
      if (entry.tenant() == tenant.GetId()) record.in_flight_job_count = entry.open_job_count();
    }
    return absl::OkStatus();
  }

  const BenchCluster& cluster_;
  const BenchTenants& tenants_;
  const std::vector<Event> events_;
  const LoadOptions& options_;
  RunClock clock_;
  JobTracker tracker_;
  std::optional<ClusterMonitor> monitor_;
  std::stop_source stop_;
  // `end_s` is 0 for a trace whose jobs all arrive at once.
  const size_t dispatcher_count_ =
      std::min(kMaxDispatcherCount,
               1 + static_cast<size_t>(events_.size() / std::max(options_.target.end_s, 1.0) /
                                       kJobsPerDispatcherSecond));
  // The dispatchers and rotations that may still submit jobs.
  std::atomic<size_t> active_count_ = dispatcher_count_;
  // Written by the first dispatcher, and read after it has ended.
  std::vector<std::future<absl::StatusOr<EventRecord>>> actions_;
};

}  // namespace

absl::StatusOr<RunRecord> GenerateLoad(const BenchCluster& cluster, const BenchTenants& tenants,
                                       const std::vector<Event>& events,
                                       const LoadOptions& options) {
  cluster.SetDriverConfined(true);
  const absl::Cleanup release_driver = [&cluster] { cluster.SetDriverConfined(false); };
  return LoadRun(cluster, tenants, events, options).Run();
}

}  // namespace keylease::bench
