#include "worker/tasks/compute_queue.h"

#include <algorithm>
#include <chrono>

#include "absl/cleanup/cleanup.h"
#include "runtime/spin_wait.h"

namespace keylease::worker {
namespace {

// About what it costs two threads that one of them sleeps and is woken, in a virtual machine. A
// bootstrap starts a loop every millisecond. See journal/decisions/segment-checks.md.
constexpr std::chrono::microseconds kMaxPollTime{200};

}  // namespace

// A helper that starts after the last index was claimed touches only this, never `body`.
struct ComputeQueue::ParallelLoop {
  ParallelLoop(size_t count, const std::function<void(size_t)>& body) : count(count), body(body) {}

  bool HasUnclaimedIndex() const { return next_index < count; }

  // Returns whether it has claimed an index.
  bool Run() {
    bool has_worked = false;
    for (size_t index = next_index++; index < count; index = next_index++) {
      body(index);
      has_worked = true;
      if (++finished_count == count) finished_count.notify_one();
    }
    return has_worked;
  }

  const size_t count;
  const std::function<void(size_t)>& body;
  std::atomic<size_t> next_index = 0;
  std::atomic<uint32_t> finished_count = 0;
};

Task<void> ComputeQueue::Run(std::shared_ptr<Computation> computation) {
  Future<std::shared_ptr<Computation>> paused(runtime_);
  {
    const absl::MutexLock lock(&mutex_);
    AddEntry({computation, paused.GetPromise()});
    StartThreads();
  }
  absl::Cleanup cancel = [&] {
    computation->is_cancelled = true;
    const absl::MutexLock lock(&mutex_);
    entries_.erase({computation->request->rank(), computation->request->task_id()});
  };
  co_await paused;
  std::move(cancel).Cancel();
}

void ComputeQueue::AddEntry(Entry entry) {
  const v1::Task& request = *entry.computation->request;
  const Position position(request.rank(), request.task_id());
  entries_.emplace(position, std::move(entry));
}

void ComputeQueue::StartThreads() {
  while (active_thread_count_ < thread_count_ && starting_thread_count_ < entries_.size()) {
    ++active_thread_count_;
    ++starting_thread_count_;
    ++event_count_;
    runtime_.SubmitWork(Pool::kCompute, [self = shared_from_this()] { self->RunThread(); });
  }
}

void ComputeQueue::RunThread() {
  {
    const absl::MutexLock lock(&mutex_);
    --starting_thread_count_;
  }
  for (std::vector<Entry> group = ExchangeGroup({}); !group.empty();) {
    group = ExchangeGroup(RunGroup(std::move(group)));
  }
}

std::vector<ComputeQueue::Entry> ComputeQueue::ExchangeGroup(std::vector<Entry> continued) {
  std::vector<Entry> group;
  uint32_t chunk_count = 0;
  const absl::MutexLock lock(&mutex_);
  for (Entry& entry : continued) AddEntry(std::move(entry));
  for (auto next = entries_.begin();
       next != entries_.end() && chunk_count < max_shared_chunk_count_;) {
    const auto entry = next++;
    const Computation& computation = *entry->second.computation;
    const uint32_t total_count = chunk_count + computation.schedule.shared_chunk_count;
    if (group.empty() || (total_count <= max_shared_chunk_count_ &&
                          group.front().computation->CanShareStep(computation))) {
      chunk_count = total_count;
      group.push_back(std::move(entries_.extract(entry).mapped()));
    }
    if (entries_.size() <= starting_thread_count_ + thread_count_ - active_thread_count_) break;
  }
  if (group.empty()) --active_thread_count_;
  StartThreads();
  return group;
}

std::vector<ComputeQueue::Entry> ComputeQueue::RunGroup(std::vector<Entry> group) {
  std::vector<size_t> step_indexes(group.size());
  for (size_t index = 0; index < group.size(); ++index) {
    step_indexes[index] = group[index].computation->next_step_index;
  }
  RunStep(group);
  std::vector<Entry> continued;
  for (size_t index = 0; index < group.size(); ++index) {
    Entry& entry = group[index];
    Computation& computation = *entry.computation;
    const bool has_unneeded_keys =
        computation.schedule.is_streamed && computation.next_step_index != step_indexes[index];
    if (computation.CanContinue() && !has_unneeded_keys) {
      continued.push_back(std::move(entry));
      continue;
    }
    computation.DiagnoseFailure();
    entry.paused.SetValue(std::move(entry.computation));
  }
  return continued;
}

void ComputeQueue::RunInParallel(size_t count, const std::function<void(size_t)>& body) {
  const auto loop = std::make_shared<ParallelLoop>(count, body);
  size_t started_count = 0;
  {
    const absl::MutexLock lock(&mutex_);
    latest_loop_ = loop;
    ++event_count_;
    for (; started_count + 1 < count && active_thread_count_ + helper_count_ < thread_count_;
         ++started_count) {
      ++helper_count_;
    }
  }
  for (size_t index = 0; index < started_count; ++index) {
    runtime_.SubmitWork(Pool::kCompute,
                        [self = shared_from_this(), loop] { self->RunHelper(loop); });
  }
  loop->Run();
  if (SpinUntil(kMaxPollTime, [&] { return loop->finished_count == count; })) return;
  for (uint32_t finished = loop->finished_count; finished < count;
       finished = loop->finished_count) {
    loop->finished_count.wait(finished);
  }
}

void ComputeQueue::RunHelper(std::shared_ptr<ParallelLoop> loop) {
  // One that has come too late for its first loop does not wait for another.
  bool may_poll = loop->Run();
  while (true) {
    uint64_t event_count = 0;
    {
      const absl::MutexLock lock(&mutex_);
      loop = latest_loop_->HasUnclaimedIndex() ? latest_loop_ : nullptr;
      if (active_thread_count_ + helper_count_ > thread_count_ || (!loop && !may_poll)) {
        --helper_count_;
        return;
      }
      event_count = event_count_;
    }
    if (loop) loop->Run();
    may_poll = loop || SpinUntil(kMaxPollTime, [&] { return event_count_ != event_count; });
  }
}

void ComputeQueue::RunStep(const std::vector<Entry>& group) {
  const TimePoint start_time = runtime_.GetTime();
  std::vector<plan::ChunkInputs> chunks;
  // With their chunk counts. A computation with an invalid input fails alone.
  std::vector<std::pair<Computation*, size_t>> members;
  for (const Entry& entry : group) {
    Computation& computation = *entry.computation;
    if (!computation.CanContinue()) continue;
    if (computation.builder) {
      computation.AdvanceBuild();
      computation.compute_time += runtime_.GetTime() - start_time;
      continue;
    }
    const auto prepared =
        computation.PrepareStep(std::bind_front(&ComputeQueue::RunInParallel, this));
    computation.status = prepared.status();
    if (!prepared.ok()) continue;
    chunks.insert(chunks.end(), prepared->begin(), prepared->end());
    members.emplace_back(&computation, prepared->size());
  }
  if (members.empty()) return;

  Computation& first = *members.front().first;
  auto results = first.execution->ExecuteStep(first.step_keys[first.next_step_index], chunks);
  size_t offset = 0;
  for (const auto& [computation, chunk_count] : members) {
    computation->FinishStep(results.status(), results.ok()
                                                  ? std::span(*results).subspan(offset, chunk_count)
                                                  : std::span<plan::ValueMap>());
    offset += chunk_count;
  }
  const Duration elapsed = runtime_.GetTime() - start_time;
  for (const auto& [computation, chunk_count] : members) {
    computation->compute_time += elapsed * chunk_count / chunks.size();
  }
}

}  // namespace keylease::worker
