// Whether a metadata node's disk takes writes, and calls that a hung disk cannot block.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/status.h"
#include "runtime/combinators.h"
#include "runtime/runtime.h"

namespace keylease::metadata {

// etcd's leader responds only after its own disk has a write, so a slow one delays every commit,
// although the other two members are a quorum. Not thread-safe.
class DiskProbe {
 public:
  // It expires when the call ends.
  using CallHandle = std::weak_ptr<void>;

  // Rewrites a small file in `directory` a few times a second.
  DiskProbe(Runtime& runtime, std::filesystem::path directory);

  // Until then, GetStatus is OK without evidence.
  Task<void> WaitForFirstResult();
  // Fails while the disk is full, read-only, failed or hung.
  absl::Status GetStatus() const { return IsHung() ? MakeHangError() : status_; }
  // The lesser of the last two synchronizations' durations, so that one slow call does not count.
  // The last may be unfinished.
  Duration GetLatency() const;
  // Finishes once `min_duration` has passed and the disk hangs.
  Task<void> WaitForHang(Duration min_duration);

  // These are RunOnPool for a `function` that returns a Status or a StatusOr. If the disk hangs,
  // they return IO_ERROR while the call continues, and refuse further calls of the same kind until
  // it ends. A disk that blocks writes may still serve reads.
  template <typename Function, typename T = std::invoke_result_t<Function&>>
  Task<T> RunRead(Function function) {
    return RunSeparateRead(std::move(function), abandoned_read_);
  }
  // The same for a kind of read that other reads must not keep out.
  template <typename Function, typename T = std::invoke_result_t<Function&>>
  Task<T> RunSeparateRead(Function function, CallHandle& abandoned_read) {
    if (!abandoned_read.expired()) co_return MakeHangError();
    co_return co_await RunCall<T>(std::move(function), abandoned_read);
  }
  template <typename Function, typename T = std::invoke_result_t<Function&>>
  Task<T> RunWrite(Function function) {
    if (IsHung()) co_return MakeHangError();
    co_return co_await RunCall<T>(std::move(function), abandoned_write_);
  }

 private:
  static constexpr std::chrono::seconds kHangTimeout{5};

  template <typename T, typename Function>
  Task<T> RunCall(Function function, CallHandle& abandoned_call) {
    auto owner = std::make_shared<bool>();
    Task<T> abandonment = AbandonCall<T>(owner, abandoned_call);
    return WhenAny(runtime_,
                   RunOnPool(runtime_, Pool::kDisk,
                             [owner = std::move(owner), function = std::move(function)]() mutable {
                               return function();
                             }),
                   std::move(abandonment));
  }
  template <typename T>
  Task<T> AbandonCall(CallHandle call, CallHandle& abandoned_call) {
    co_await WaitForHang(kHangTimeout);
    abandoned_call = std::move(call);
    co_return MakeHangError();
  }

  Task<void> RunProbes();
  Duration GetRunningLatency() const;
  bool IsHung() const;
  absl::Status MakeHangError() const;

  Runtime& runtime_;
  const std::filesystem::path directory_;
  bool has_result_ = false;
  absl::Status status_;
  Duration earlier_latency_{};
  Duration last_latency_{};
  // Of the synchronization in progress.
  std::optional<TimePoint> start_time_;
  CallHandle abandoned_read_;
  CallHandle abandoned_write_;
  TaskGroup task_;
};

}  // namespace keylease::metadata
