#include "bench/driver/load_generator.h"

#include <algorithm>
#include <future>
#include <latch>

#include "absl/cleanup/cleanup.h"
#include "bench/driver/fault_injector.h"
#include "common/status.h"

namespace keylease::bench {
namespace {

// Several, because the submitting thread copies and serializes each request.
constexpr size_t kDispatcherCount = 4;
constexpr double kSupervisionIntervalSeconds = 0.1;
constexpr double kIdleTimeoutSeconds = 30;
constexpr double kMinStallTimeoutSeconds = 60;

class LoadRun {
 public:
  LoadRun(const BenchCluster& cluster, const BenchTenants& tenants,
          const std::vector<Event>& events, const LoadOptions& options)
      : cluster_(cluster),
        tenants_(tenants),
        events_(events),
        options_(options),
        tracker_(tenants, clock_, options.target) {}

  absl::StatusOr<RunRecord> Run() {
    KL_RETURN_IF_ERROR(tracker_.Connect());
    monitor_.emplace(cluster_.GetClient());
    clock_ = RunClock();
    monitor_->Start(clock_);
    std::vector<std::jthread> dispatchers;
    for (size_t i = 0; i < kDispatcherCount; ++i) dispatchers.emplace_back([this] { Dispatch(); });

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
  // Returns when all jobs have ended, or the run is to be cut short.
  absl::Status Supervise(RunRecord& record) {
    const LatencyTarget& target = options_.target;
    const size_t measured_count = std::count_if(
        events_.begin(), events_.end(),
        [&](const Event& event) { return target.Covers(event.time_s, event.tenant_index); });
    const double stall_timeout_s = std::max(kMinStallTimeoutSeconds, 10 * target.p99_limit_s);
    size_t closed_count = 0;
    double last_activity_s = 0;
    while (active_count_ > 0 || tracker_.CountOpenJobs() > 0) {
      RunClock().SleepUntil(kSupervisionIntervalSeconds);
      const double now_s = clock_.GetSeconds();
      KL_RETURN_IF_ERROR(options_.progress(options_.progress_label, now_s * 10, target.end_s * 10));
      const size_t previous_count = std::exchange(closed_count, tracker_.CountClosedJobs());
      if (closed_count > previous_count || tracker_.CountOpenJobs() == 0) last_activity_s = now_s;
      record.stopped_early =
          now_s > last_activity_s + stall_timeout_s ||
          (options_.stop_early && tracker_.CountLateJobs() > measured_count / 100);
      if (record.stopped_early) break;
    }
    return absl::OkStatus();
  }

  // A submission that was aborted may be accepted after its deletion, and would load the next run.
  void WaitUntilIdle() const {
    for (const RunClock clock; clock.GetSeconds() < kIdleTimeoutSeconds;) {
      RunClock().SleepUntil(kSupervisionIntervalSeconds);
      const absl::StatusOr<v1::GetCellResponse> cell = cluster_.GetClient().GetCell();
      if (!cell.ok() || cell->open_job_count() == 0) return;
    }
  }

  void Dispatch() {
    for (size_t index = next_index_++; index < events_.size(); index = next_index_++) {
      const Event& event = events_[index];
      if (!clock_.SleepUntil(event.time_s, stop_.get_token())) break;
      if (event.kind == EventKind::kJob) {
        tracker_.Submit(event);
        continue;
      }
      // A fault may outlast the jobs, but a new generation brings jobs of its own.
      if (event.kind == EventKind::kRotateKeys) ++active_count_;
      const std::lock_guard lock(actions_mutex_);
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
    record.target = tenant.GetName();
    KL_RETURN_IF_ERROR(tenant.RotateKeys([&] {
      record.time_s = clock_.GetSeconds();
      SubmitInFlightJobs(event);
      record.in_flight_job_count = tracker_.CountOpenJobs(event.tenant_index);
    }));
    return record;
  }

  // Uses the tenant's last circuit, which is the slowest, and returns once the jobs are accepted.
  void SubmitInFlightJobs(const Event& rotation) {
    const Event job{.time_s = clock_.GetSeconds(),
                    .tenant_index = rotation.tenant_index,
                    .circuit_index = static_cast<uint32_t>(
                        tenants_[rotation.tenant_index]->GetCircuitCount() - 1)};
    const auto acceptances = std::make_shared<std::latch>(rotation.in_flight_job_count);
    for (uint32_t i = 0; i < rotation.in_flight_job_count; ++i) {
      tracker_.Submit(job, [acceptances] { acceptances->count_down(); });
    }
    acceptances->wait();
  }

  const BenchCluster& cluster_;
  const BenchTenants& tenants_;
  const std::vector<Event>& events_;
  const LoadOptions& options_;
  RunClock clock_;
  JobTracker tracker_;
  std::optional<ClusterMonitor> monitor_;
  std::stop_source stop_;
  std::atomic<size_t> next_index_ = 0;
  // The dispatchers and rotations that may still submit jobs.
  std::atomic<size_t> active_count_ = kDispatcherCount;

  std::mutex actions_mutex_;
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
