// Runs the steps of tasks on the compute threads.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "worker/tasks/computation.h"

namespace keylease::worker {

// Before each step, a thread selects the computation of the lowest rank. Waiting computations that
// are at an equal step of the same plan and keyset join it and share its pass over the keys, which
// is limited by memory bandwidth, unless idle threads can take them all. None is ever delayed to
// wait for a partner. The threads go from step to step without the loop, which would cost two
// wake-ups each time.
class ComputeQueue : public std::enable_shared_from_this<ComputeQueue> {
 public:
  // Create it with std::make_shared, because its threads may outlive the worker.
  ComputeQueue(Runtime& runtime, const WorkerOptions& options)
      : runtime_(runtime),
        thread_count_(options.thread_count),
        max_shared_chunk_count_(options.max_shared_chunk_count) {}

  // Finishes once the computation cannot continue, and after each step of a streamed task.
  // Cancellation ends the computation at its next operation.
  Task<void> Run(std::shared_ptr<Computation> computation) ABSL_LOCKS_EXCLUDED(mutex_);

 private:
  struct Entry {
    std::shared_ptr<Computation> computation;
    // Carries the reference back to the loop.
    Promise<std::shared_ptr<Computation>> paused;
  };
  struct ParallelLoop;
  // The rank and the task's identifier.
  using Position = std::pair<uint64_t, uint64_t>;

  void AddEntry(Entry entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Starts threads for the waiting entries.
  void StartThreads() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunThread() ABSL_LOCKS_EXCLUDED(mutex_);
  // Queues `continued` and takes the next group. An empty result ends the thread.
  std::vector<Entry> ExchangeGroup(std::vector<Entry> continued) ABSL_LOCKS_EXCLUDED(mutex_);
  // Returns the entries that can continue, and pauses the others.
  std::vector<Entry> RunGroup(std::vector<Entry> group);
  void RunStep(const std::vector<Entry>& group);
  // A ckks::ParallelFor on the calling thread and on the threads that are idle now.
  void RunInParallel(size_t count, const std::function<void(size_t)>& body)
      ABSL_LOCKS_EXCLUDED(mutex_);
  // Helps with `loop`, and with the loops that follow it closely, until a task needs the thread.
  void RunHelper(std::shared_ptr<ParallelLoop> loop) ABSL_LOCKS_EXCLUDED(mutex_);

  Runtime& runtime_;
  const size_t thread_count_;
  const uint32_t max_shared_chunk_count_;

  absl::Mutex mutex_;
  std::map<Position, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  // The calls of RunThread that were submitted and have not ended, those of them that have not
  // taken a group yet, and the unfinished helpers of RunInParallel.
  size_t active_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t starting_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t helper_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::shared_ptr<ParallelLoop> latest_loop_ ABSL_GUARDED_BY(mutex_);
  // Counts the started loops and threads, so that a helper can poll for them without the mutex.
  std::atomic<uint64_t> event_count_ = 0;
};

}  // namespace keylease::worker
