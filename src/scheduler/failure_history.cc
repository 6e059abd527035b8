#include "scheduler/failure_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace keylease::scheduler {
namespace {

constexpr uint32_t kSuspectLossCount = 2;
// Workers that are killed together close their connections one by one. A part must not visit each
// of them meanwhile. After twice this time, missed heartbeats show that a worker was dead already.
constexpr std::chrono::milliseconds kFirstLossDelay(800);
// The delay then exceeds the longest job timeout.
constexpr uint32_t kMaxLossDoublingCount = 16;
constexpr uint32_t kMaxCrashCount = 4;
constexpr uint32_t kMaxPossiblyWorkerLocalErrorCount = 4;
// Every store group was full. Only deletions change that, so the attempts are few and far apart.
constexpr uint32_t kMaxDiskFullErrorCount = 4;
constexpr std::chrono::seconds kFirstDiskFullDelay(2);
constexpr uint32_t kMaxRestartCount = 1000;
constexpr std::chrono::milliseconds kFirstRetryDelay(10);
constexpr uint32_t kMaxDoublingCount = 7;
constexpr std::chrono::milliseconds kHedgeAgeUnit(250);
// After this many transient errors, the attempts go through the workers in turn.
constexpr uint32_t kMinIsolationErrorCount = 2;

enum class ErrorClass { kTransient, kPossiblyWorkerLocal, kPermanent };

ErrorClass ClassifyError(const absl::Status& status) {
  switch (GetErrorCode(status)) {
    case ErrorCode::kOverloaded:
    case ErrorCode::kUnavailable:
    case ErrorCode::kDeadlineExceeded:
    case ErrorCode::kCancelled:
    case ErrorCode::kIoError:
      return ErrorClass::kTransient;
    // These may come from the job's data, or from one worker's damaged copy or smaller budget.
    case ErrorCode::kKeyMismatch:
    case ErrorCode::kDataLoss:
    case ErrorCode::kNotFound:
    case ErrorCode::kExceedsBudget:
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kInternal:
      return ErrorClass::kPossiblyWorkerLocal;
    default:
      return ErrorClass::kPermanent;
  }
}

}  // namespace

absl::StatusOr<Duration> FailureHistory::RecordError(const absl::Status& error, bool lost_inputs,
                                                     uint64_t worker_id, uint64_t recovery_count) {
  min_recovery_count_ = std::exchange(has_recovered_, false) ? UINT64_MAX : recovery_count + 1;
  if (HasErrorCode(error, ErrorCode::kDiskFull)) {
    if (++disk_full_error_count_ == kMaxDiskFullErrorCount) {
      return AddContext(error, "cannot store the result");
    }
    return Duration(kFirstDiskFullDelay * (1 << (disk_full_error_count_ - 1)));
  }
  const ErrorClass error_class = lost_inputs ? ErrorClass::kTransient : ClassifyError(error);
  ++(error_class == ErrorClass::kTransient ? transient_error_count_
                                           : possibly_worker_local_error_count_);
  if (error_class == ErrorClass::kPermanent ||
      possibly_worker_local_error_count_ >= kMaxPossiblyWorkerLocalErrorCount) {
    return error;
  }
  if (!lost_inputs) ++error_counts_[worker_id];
  if (!lost_inputs && error_class == ErrorClass::kTransient) ++exempt_restart_count_;
  const uint32_t earlier_count = transient_error_count_ + possibly_worker_local_error_count_ - 1;
  return Duration(kFirstRetryDelay * (1 << std::min(earlier_count, kMaxDoublingCount)));
}

absl::Status FailureHistory::RecordCrash(const std::string& worker_name) {
  if (++crash_count_ < kMaxCrashCount) return absl::OkStatus();
  return MakeError(ErrorCode::kAttemptsExhausted,
                   fmt::format("{} workers stopped while they ran one part of the job, most "
                               "recently {}; report this to the operator",
                               crash_count_, worker_name));
}

void FailureHistory::RetractLoss(bool has_recorded_crash) {
  --loss_count_;
  if (has_recorded_crash) --crash_count_;
}

Duration FailureHistory::GetLossDelay() const {
  if (loss_count_ < kMaxCrashCount) return kFirstLossDelay;
  return kFirstLossDelay * (2 << std::min(loss_count_ - kMaxCrashCount, kMaxLossDoublingCount));
}

absl::Status FailureHistory::RecordRestart() {
  if (++restart_count_ < kMaxRestartCount + exempt_restart_count_) return absl::OkStatus();
  return MakeError(ErrorCode::kAttemptsExhausted,
                   fmt::format("one part of the job failed {} times; check the cluster's status "
                               "and submit the job again",
                               restart_count_));
}

bool FailureHistory::TryHedge(Duration task_age) {
  const int factor = (1 << 2 * std::min(hedge_count_, kMaxDoublingCount)) - 1;
  if (task_age < kHedgeAgeUnit * factor) return false;
  ++hedge_count_;
  return true;
}

bool FailureHistory::IsSuspect() const { return loss_count_ >= kSuspectLossCount; }

bool FailureHistory::NeedsIsolation() const {
  return IsSuspect() || possibly_worker_local_error_count_ > 0 ||
         (transient_error_count_ >= kMinIsolationErrorCount && !has_recovered_);
}

void FailureHistory::MaybeEndIsolation(uint64_t recovery_count) {
  has_recovered_ =
      transient_error_count_ >= kMinIsolationErrorCount && recovery_count >= min_recovery_count_;
}

uint32_t FailureHistory::CountErrors(uint64_t worker_id) const {
  const auto count = error_counts_.find(worker_id);
  return count == error_counts_.end() ? 0 : count->second;
}

}  // namespace keylease::scheduler
