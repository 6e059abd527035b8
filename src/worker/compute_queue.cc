#include "worker/compute_queue.h"

namespace keylease::worker {
namespace {

using Clock = std::chrono::steady_clock;

bool CanShareStep(const Computation& first, const Computation& second) {
  return first.program.plan == second.program.plan &&
         first.program.keyset == second.program.keyset && first.CanContinue() &&
         second.CanContinue() &&
         first.schedule.steps[first.next_step_index].stages ==
             second.schedule.steps[second.next_step_index].stages;
}

}  // namespace

void ComputeQueue::Submit(std::shared_ptr<Computation> computation,
                          std::function<void()> on_pause) {
  const uint64_t rank = computation->request.rank();
  {
    const std::lock_guard lock(mutex_);
    entries_.emplace(rank, Entry{std::move(computation), std::move(on_pause)});
  }
  // The call finds nothing to do if the entry has joined another group by then.
  threads_.Post(0, [this] { RunNextGroup(); });
}

std::vector<ComputeQueue::Entry> ComputeQueue::TakeGroup() {
  std::vector<Entry> group;
  uint32_t chunk_count = 0;
  const std::lock_guard lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    const Computation& computation = *entry->second.computation;
    const uint32_t total_count = chunk_count + computation.schedule.shared_chunk_count;
    if (group.empty() || (total_count <= options_.max_shared_chunk_count &&
                          CanShareStep(*group.front().computation, computation))) {
      chunk_count = total_count;
      group.push_back(std::move(entries_.extract(entry).mapped()));
    }
  }
  return group;
}

void ComputeQueue::RunNextGroup() {
  std::vector<Entry> group = TakeGroup();
  std::vector<size_t> step_indexes(group.size());
  for (size_t index = 0; index < group.size(); ++index) {
    step_indexes[index] = group[index].computation->next_step_index;
  }
  RunStep(group);
  for (size_t index = 0; index < group.size(); ++index) {
    Entry& entry = group[index];
    const Computation& computation = *entry.computation;
    const bool has_unneeded_keys =
        computation.schedule.is_streamed && computation.next_step_index != step_indexes[index];
    if (computation.CanContinue() && !has_unneeded_keys) {
      Submit(std::move(entry.computation), std::move(entry.on_pause));
    } else {
      // An error that a corrupt plan has caused is not the job's.
      if (!computation.status.ok() && !HasErrorCode(computation.status, ErrorCode::kDataLoss) &&
          !computation.program.plan->IsIntact()) {
        entry.computation->status = MakeCorruptionError("plan");
      }
      entry.on_pause();
    }
  }
}

absl::StatusOr<std::vector<plan::ChunkInputs>> ComputeQueue::PrepareStep(Computation& computation) {
  if (!computation.execution) {
    ckks::ParallelFor parallel_for;
    if (computation.schedule.thread_count > 1) {
      parallel_for = std::bind_front(&ThreadPool::RunInParallel, &threads_);
    }
    computation.execution =
        std::make_unique<TaskExecution>(computation.request, computation.program,
                                        computation.schedule, computation.is_ended, parallel_for);
    KL_RETURN_IF_ERROR(computation.execution->SetInputs(std::move(computation.inputs)));
  }
  return computation.execution->PrepareStep();
}

void ComputeQueue::RunStep(const std::vector<Entry>& group) {
  const Clock::time_point start_time = Clock::now();
  std::vector<plan::ChunkInputs> chunks;
  // With their chunk counts. A computation with an invalid input fails alone.
  std::vector<std::pair<Computation*, size_t>> members;
  for (const Entry& entry : group) {
    Computation& computation = *entry.computation;
    if (!computation.CanContinue()) continue;
    const auto prepared = PrepareStep(computation);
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
    TaskExecution& execution = *computation->execution;
    computation->status =
        results.ok() ? execution.FinishStep(std::span(*results).subspan(offset, chunk_count))
                     : results.status();
    offset += chunk_count;
    computation->next_step_index = execution.GetStepIndex();
    if (!computation->IsComputed()) continue;
    computation->status = execution.VerifyOperands();
    if (computation->status.ok()) computation->outputs = execution.TakeOutputs();
    computation->execution = nullptr;
  }
  const Clock::duration elapsed = Clock::now() - start_time;
  for (const auto& [computation, chunk_count] : members) {
    computation->compute_time += elapsed * chunk_count / chunks.size();
  }
}

}  // namespace keylease::worker
