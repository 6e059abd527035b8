#include "scheduler/stall_detector.h"

#include <algorithm>

#include "base/status.h"
#include "scheduler/task_feedback.h"

namespace keylease::scheduler {
namespace {

// Work is late once it has taken this multiple of its estimate.
constexpr double kLatenessFactor = 3;
// Storing a result waits for two disks, whose delays say nothing about the worker.
constexpr double kStoreDelayFactor = 4;
// A task this many times later than a stall would need is hedged even on a worker that progresses.
constexpr double kHungTaskFactor = 40;
constexpr uint32_t kMaxConsecutiveErrorCount = 3;
// A worker is slow if it computes this many times longer than the pool, or if its transfer delay
// exceeds the hedge delay plus this multiple of the pool's median.
constexpr double kSlowFactor = 5;
constexpr auto kFirstProbation = std::chrono::seconds(3);
constexpr uint32_t kMaxProbationDoublingCount = 3;
constexpr auto kMaxTrialDuration = std::chrono::seconds(1);
// A stall this soon after the end of a probation counts as a repetition.
constexpr auto kRelapsePeriod = std::chrono::seconds(5);
constexpr size_t kWorkersPerStalledWorker = 8;

// The maximums over a worker's attempts.
struct LongestTimes {
  double compute_s = 0;
  double setup_s = 0;
};

}  // namespace

void StallDetector::RecordReport(Worker& worker, const v1::WorkerReport& report) {
  History& history = histories_[worker.id];
  for (const v1::TaskResult& result : report.results()) {
    const absl::Status status = FromErrorProto(result.trace().error());
    const double delay_s = GetStoreDelaySeconds(result);
    history.new_store_delay_s = std::min(delay_s, history.new_store_delay_s.value_or(delay_s));
    if (status.ok()) {
      history.consecutive_error_count = 0;
    } else if (IsRetryable(status) && result.missing_task_ids().empty()) {
      ++history.consecutive_error_count;
    }
  }
  history.has_new_computed_task |= !report.computed_task_ids().empty();
  history.has_new_progress |= !report.keys().empty() || !report.finished_prefetch_ids().empty();
}

std::vector<uint64_t> StallDetector::FindLateTasks(const std::map<uint64_t, Attempt>& attempts,
                                                   TimePoint now) {
  UpdateHistories(now);
  std::vector<uint64_t> late_task_ids;
  if (!tuning_.hedging) return late_task_ids;
  // Any of a worker's tasks may be the one that occupies it, so the longest sets the limit.
  // Tasks that share passes over their keys finish together.
  absl::flat_hash_map<const Worker*, LongestTimes> longest_times;
  for (const auto& [task_id, attempt] : attempts) {
    if (attempt.state != Attempt::State::kComputing) continue;
    LongestTimes& longest = longest_times[attempt.worker];
    longest.compute_s = std::max(longest.compute_s, attempt.compute_s);
    longest.setup_s = std::max(longest.setup_s, attempt.setup_s);
  }
  for (const auto& [task_id, attempt] : attempts) {
    if (attempt.state == Attempt::State::kKeepingValues) continue;
    Worker& worker = *attempt.worker;
    if (worker.is_cut_off) {
      late_task_ids.push_back(task_id);
      continue;
    }
    const bool is_storing = attempt.state == Attempt::State::kStoring;
    const double delay_factor = is_storing ? kStoreDelayFactor : 1;
    const LongestTimes& longest = longest_times[&worker];
    const double batch_s =
        std::min(worker.open_s, worker.max_shared_chunk_count * longest.compute_s);
    const double limit_s = tuning_.hedge_delay_s * delay_factor +
                           kLatenessFactor * (batch_s + longest.setup_s + worker.loading_s);
    const History& history = histories_[worker.id];
    const TimePoint progress_time =
        std::max(history.progress_time, is_storing ? history.store_progress_time : TimePoint());
    if (ToSeconds(now - std::max(attempt.dispatch_time, progress_time)) > limit_s) {
      TryStall(worker, now);
    } else if (tuning_.late_binding &&
               ToSeconds(now - attempt.dispatch_time) > kHungTaskFactor * limit_s) {
      late_task_ids.push_back(task_id);
    }
  }
  if (stalled_worker_count_ + silent_worker_count_ == 0) return late_task_ids;
  const auto is_on_stalled_worker = [&](uint64_t task_id) {
    const auto found = attempts.find(task_id);
    return found != attempts.end() && found->second.worker->is_stalled;
  };
  for (const auto& [task_id, attempt] : attempts) {
    if (attempt.state == Attempt::State::kKeepingValues) continue;
    if (attempt.worker->is_stalled ||
        (attempt.state == Attempt::State::kComputing &&
         std::ranges::any_of(attempt.source_ids, is_on_stalled_worker))) {
      late_task_ids.push_back(task_id);
    }
  }
  return late_task_ids;
}

void StallDetector::UpdateHistories(TimePoint now) {
  stalled_worker_count_ = 0;
  silent_worker_count_ = 0;
  const double max_transfer_delay_s =
      tuning_.hedge_delay_s + kSlowFactor * GetMedianTransferDelay();
  std::vector<Worker*> unhealthy_workers;
  for (Worker* worker : pool_.GetWorkers()) {
    History& history = histories_[worker->id];
    if (history.is_silent) {
      if (!worker->is_stalled) pool_.SetStalled(*worker, true);
      // The silence explains a probation that had begun before it was noticed.
      history.probation_end_time = now;
      history.probation_count = 0;
      ++silent_worker_count_;
      continue;
    }
    const std::optional<double> store_delay_s = std::exchange(history.new_store_delay_s, {});
    const bool has_result = store_delay_s.has_value();
    const bool has_fast_result = has_result && *store_delay_s <= max_transfer_delay_s;
    const bool has_progress = std::exchange(history.has_new_progress, false) || has_fast_result;
    const bool is_slow =
        worker->slowdown > kSlowFactor || worker->transfer_delay_s > max_transfer_delay_s;
    const bool is_unhealthy = history.consecutive_error_count >= kMaxConsecutiveErrorCount ||
                              (is_slow && tuning_.hedging);
    if (has_progress) history.progress_time = now;
    if (std::exchange(history.has_new_computed_task, false) || has_result) {
      history.store_progress_time = now;
    }
    if (has_result || now > history.probation_end_time + kMaxTrialDuration) {
      worker->is_on_trial = false;
    }
    if (worker->is_stalled &&
        ((has_progress && !is_unhealthy) || now > history.probation_end_time)) {
      pool_.SetStalled(*worker, false);
      history.probation_end_time = now;
      history.progress_time = now;
      history.consecutive_error_count = 0;
      if (is_slow) {
        // Its next tasks show whether it has recovered.
        worker->compute_factor = {};
        worker->slowdown = std::min(worker->slowdown, kSlowFactor);
        worker->transfer_delay_s = std::min(worker->transfer_delay_s, tuning_.hedge_delay_s);
        worker->is_on_trial = true;
      }
      pool_.NotifyWorkerFreed(*worker);
    } else if (is_unhealthy) {
      unhealthy_workers.push_back(worker);
    }
    stalled_worker_count_ += worker->is_stalled ? 1 : 0;
  }
  for (Worker* worker : unhealthy_workers) TryStall(*worker, now);
}

// The lower median, so that of two workers one can be slow.
double StallDetector::GetMedianTransferDelay() const {
  std::vector<double> delays_s;
  delays_s.reserve(pool_.GetWorkers().size());
  for (const Worker* worker : pool_.GetWorkers()) delays_s.push_back(worker->transfer_delay_s);
  const auto median = delays_s.begin() + (delays_s.size() - 1) / 2;
  std::nth_element(delays_s.begin(), median, delays_s.end());
  return *median;
}

void StallDetector::TryStall(Worker& worker, TimePoint now) {
  const std::vector<Worker*>& workers = pool_.GetWorkers();
  const size_t max_count = std::max<size_t>(1, workers.size() / kWorkersPerStalledWorker);
  if (worker.is_stalled || stalled_worker_count_ >= max_count) return;
  const bool has_substitute = std::any_of(workers.begin(), workers.end(), [&](const Worker* other) {
    // Errors that all workers have are an outage, and not the fault of one.
    return other != &worker && other->IsAvailable() &&
           !(worker.has_failed_task && other->has_failed_task);
  });
  if (!has_substitute) return;
  pool_.SetStalled(worker, true);
  History& history = histories_[worker.id];
  if (now > history.probation_end_time + kRelapsePeriod) history.probation_count = 0;
  history.probation_end_time = now + kFirstProbation * (1 << std::min(history.probation_count++,
                                                                      kMaxProbationDoublingCount));
  ++stalled_worker_count_;
}

}  // namespace keylease::scheduler
