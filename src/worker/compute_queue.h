// Runs the steps of tasks on the compute threads.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "worker/task_execution.h"

namespace keylease::worker {

// The part of a task that compute threads use.
struct Computation {
  bool IsComputed() const { return status.ok() && next_step_index == schedule.steps.size(); }
  bool CanContinue() const {
    return status.ok() && !is_ended && next_step_index < ready_step_count;
  }

  // Constant after the first Submit.
  v1::Task request;
  Program program;
  TaskSchedule schedule;

  // The owner may change these at any time. It fills an element of `step_keys` before it counts
  // that step as ready.
  std::atomic<bool> is_ended = false;
  std::vector<StepKeys> step_keys;
  std::atomic<size_t> ready_step_count = 0;

  // These belong to the queue from Submit until the pause.
  TaskInputs inputs;
  std::unique_ptr<TaskExecution> execution;
  size_t next_step_index = 0;
  absl::Status status;
  TaskOutputs outputs;
  // A shared step counts in proportion to the task's chunks.
  std::chrono::steady_clock::duration compute_time{};
};

// Before each step, a thread selects the computation of the lowest rank. Waiting computations that
// are at an equal step of the same plan and keyset join it and share its pass over the keys, which
// is limited by memory bandwidth. None is ever delayed to wait for a partner. Thread-safe.
class ComputeQueue {
 public:
  ComputeQueue(const WorkerOptions& options, ThreadPool& threads)
      : options_(options), threads_(threads) {}

  // Calls `on_pause` on a compute thread once the computation cannot continue, and after each step
  // of a streamed task.
  void Submit(std::shared_ptr<Computation> computation, std::function<void()> on_pause);

 private:
  struct Entry {
    std::shared_ptr<Computation> computation;
    std::function<void()> on_pause;
  };
  // By rank.
  using Entries = std::multimap<uint64_t, Entry>;

  void RunNextGroup();
  std::vector<Entry> TakeGroup();
  absl::StatusOr<std::vector<plan::ChunkInputs>> PrepareStep(Computation& computation);
  void RunStep(const std::vector<Entry>& group);

  const WorkerOptions& options_;
  ThreadPool& threads_;
  std::mutex mutex_;
  Entries entries_;  // Guarded by mutex_.
};

}  // namespace keylease::worker
