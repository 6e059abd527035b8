#include "worker/tasks/compute_queue.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"

namespace keylease::worker {
namespace {

// A helper that starts after the last index was claimed touches only this, never `body`.
struct ParallelLoop {
  ParallelLoop(size_t count, const std::function<void(size_t)>& body) : count(count), body(body) {}

  void Run() {
    for (size_t index = next_index++; index < count; index = next_index++) {
      body(index);
      if (++finished_count == count) finished_count.notify_one();
    }
  }

  const size_t count;
  const std::function<void(size_t)>& body;
  std::atomic<size_t> next_index = 0;
  std::atomic<uint32_t> finished_count = 0;
};

// Both must hold the same expansions and constants, because each verifies only its own. Constants
// that are not cached must take each run's own encoding path.
bool CanShareStep(const Computation& first, const Computation& second) {
  const bool caches_constants = !first.schedule.cached_constant_stages.empty();
  return first.schedule.is_lease_expanded == second.schedule.is_lease_expanded &&
         caches_constants == !second.schedule.cached_constant_stages.empty() &&
         (caches_constants || first.is_second_run == second.is_second_run) &&
         first.program.plan == second.program.plan &&
         first.program.keyset == second.program.keyset && first.CanContinue() &&
         second.CanContinue() &&
         first.schedule.steps[first.next_step_index].stages ==
             second.schedule.steps[second.next_step_index].stages;
}

// Reads each leased slice of `step_keys` once.
bool AreKeysIntact(const Computation& computation) {
  const TaskSchedule& schedule = computation.schedule;
  // By key digest, the deepest requirement.
  std::map<std::string_view, std::pair<const ckks::ResidentKey*, const KeyRequirement*>> keys;
  for (size_t step = 0; step < computation.step_keys.size(); ++step) {
    for (size_t index = 0; index < computation.step_keys[step].size(); ++index) {
      const KeyRequirement& requirement = schedule.steps[step].keys[index];
      auto& [key, deepest] = keys[requirement.GetDigest()];
      key = computation.step_keys[step][index].get();
      if (!deepest || deepest->limb_count < requirement.limb_count) deepest = &requirement;
    }
  }
  return std::ranges::all_of(keys, [&](const auto& entry) {
    const auto& [key, requirement] = entry.second;
    v1::KeySlice slice = requirement->key->entry.slice();
    slice.set_limb_count(requirement->limb_count);
    const v1::GenerationIdentity& identity = computation.request->header().identity();
    const absl::StatusOr<ckks::BoundKey> bound =
        schedule.is_lease_expanded ? key->BindExpanded(identity, entry.first, slice)
                                   : key->Bind(identity, entry.first, slice);
    return bound.ok() && bound->IsIntact();
  });
}

// Takes the outputs of a run whose steps have all succeeded.
void FinishRun(Computation& computation) {
  if (computation.is_second_run) {
    computation.status = computation.execution->VerifyOperands();
    if (computation.program.context->VerifyTables(computation.schedule.primes) !=
        computation.table_repair_count) {
      computation.status = MakeCorruptionError("table");
    }
  }
  if (computation.status.ok()) computation.outputs = computation.execution->TakeOutputs();
  computation.execution = nullptr;
}

}  // namespace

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
                          CanShareStep(*group.front().computation, computation))) {
      chunk_count = total_count;
      group.push_back(std::move(entries_.extract(entry).mapped()));
    }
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
    // An error that a corrupt plan has caused is not the job's.
    if (!computation.status.ok() && !HasErrorCode(computation.status, ErrorCode::kDataLoss) &&
        !computation.program.plan->IsIntact()) {
      computation.status = MakeCorruptionError("plan");
    }
    // A corrupt table can fail the encoder before any run has verified it.
    if (HasErrorCode(computation.status, ErrorCode::kDataLoss)) {
      computation.program.context->VerifyTables(computation.schedule.primes);
    }
    // An error that only one of the two runs has is not the job's either.
    if (computation.is_second_run && !computation.status.ok() && !computation.is_cancelled &&
        !computation.has_corrupt_key && !HasErrorCode(computation.status, ErrorCode::kDataLoss)) {
      computation.status = MakeCorruptionError("computation");
    }
    entry.paused.SetValue(std::move(entry.computation));
  }
  return continued;
}

void ComputeQueue::RunInParallel(size_t count, const std::function<void(size_t)>& body) {
  const auto loop = std::make_shared<ParallelLoop>(count, body);
  {
    const absl::MutexLock lock(&mutex_);
    for (size_t index = 1; index < count && active_thread_count_ + helper_count_ < thread_count_;
         ++index) {
      ++helper_count_;
      runtime_.SubmitWork(Pool::kCompute, [self = shared_from_this(), loop] {
        loop->Run();
        --self->helper_count_;
      });
    }
  }
  loop->Run();
  for (uint32_t finished = loop->finished_count; finished < count;
       finished = loop->finished_count) {
    loop->finished_count.wait(finished);
  }
}

absl::StatusOr<std::vector<plan::ChunkInputs>> ComputeQueue::PrepareStep(Computation& computation) {
  if (!computation.execution) {
    if (!computation.is_second_run) {
      computation.table_repair_count = computation.program.context->GetRepairCount();
    }
    ckks::ParallelFor parallel_for;
    if (computation.schedule.thread_count > 1) {
      parallel_for = std::bind_front(&ComputeQueue::RunInParallel, this);
    }
    computation.execution = std::make_unique<TaskExecution>(
        *computation.request, computation.program, computation.schedule, computation.is_cancelled,
        parallel_for,
        computation.is_second_run ? ckks::EncodingPath::kNegated : ckks::EncodingPath::kDirect);
    KL_RETURN_IF_ERROR(computation.execution->SetInputs(std::move(computation.inputs)));
  }
  return computation.execution->PrepareStep();
}

void ComputeQueue::RunStep(const std::vector<Entry>& group) {
  const TimePoint start_time = runtime_.GetTime();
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
    const bool is_step_finished = computation->next_step_index != execution.GetStepIndex();
    computation->next_step_index = execution.GetStepIndex();
    const bool is_last_key_use =
        computation->IsComputed() || (computation->schedule.is_streamed && is_step_finished);
    if (computation->IsComputed()) FinishRun(*computation);
    if ((computation->is_second_run && is_last_key_use) ||
        HasErrorCode(computation->status, ErrorCode::kDataLoss)) {
      computation->has_corrupt_key = !AreKeysIntact(*computation);
    }
  }
  const Duration elapsed = runtime_.GetTime() - start_time;
  for (const auto& [computation, chunk_count] : members) {
    computation->compute_time += elapsed * chunk_count / chunks.size();
  }
}

}  // namespace keylease::worker
