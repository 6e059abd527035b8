#include "worker/tasks/task_runner.h"

#include "base/digest.h"
#include "base/logging.h"
#include "plan/task_memory.h"
#include "runtime/combinators.h"
#include "tenancy/input_digest.h"
#include "tenancy/object_names.h"

namespace keylease::worker {
namespace {

using Phase = TaskTracer::Phase;

// Most tasks end within this time, and free their part of the catalog without displacing constants.
constexpr std::chrono::milliseconds kCatalogMoveDelay{100};
// For this many of its own runs, but at most the seconds, a task that lacks memory lets smaller
// ones take the idle threads.
constexpr double kBackfillRunCount = 5;
constexpr double kMaxBackfillSeconds = 1;
// Bulk tasks leave a worker's memory over this to short ones. The scheduler leaves half of it, by
// figures that omit their checks.
constexpr uint64_t kShortTaskMemoryDivisor = 3;

WorkspaceDemand GetDemand(const Computation& computation) {
  const TaskSchedule& schedule = computation.schedule;
  return {*computation.program.plan, schedule.cached_constant_stages,
          schedule.scratch_bytes + schedule.output_bytes, schedule.step_demand,
          schedule.limb_bytes};
}

bool IsBulk(const Computation& computation) {
  return computation.schedule.run_s >= plan::kMinBulkSeconds;
}

}  // namespace

TaskRunner::TaskRunner(const Environment& environment, Caches& caches, FaultMonitor& faults,
                       std::string own_name)
    : environment_(environment),
      caches_(caches),
      faults_(faults),
      intermediate_reader_(environment, caches.values, std::move(own_name)),
      compute_queue_(std::make_shared<ComputeQueue>(environment.runtime, environment.options)),
      tasks_(environment.runtime) {
  background_tasks_.Spawn(MoveCatalogCharges());
}

void TaskRunner::StartTasks(google::protobuf::RepeatedPtrField<v1::Task>& requests) {
  BatchPointer batch;
  for (v1::Task& task : requests) {
    const Request request = std::make_shared<v1::Task>(std::move(task));
    if (batch && !batch->Accepts(*request)) StartBatch(std::exchange(batch, nullptr));
    if (!batch && request->has_batch()) batch = std::make_shared<TaskBatch>(environment_.runtime);
    if (batch && batch->Accepts(*request)) {
      batch->requests.push_back(request);
    } else {
      StartTask(request, nullptr);
    }
  }
  if (batch) StartBatch(batch);
}

void TaskRunner::StartTask(const Request& request, BatchPointer batch) {
  tasks_.StartOperation(request->task_id(), request->header().identity(),
                        RunAndReport(request, std::move(batch)));
}

void TaskRunner::StartBatch(const BatchPointer& batch) {
  const bool is_merged = batch->requests.size() > 1;
  for (const Request& request : batch->requests) StartTask(request, is_merged ? batch : nullptr);
  if (is_merged) batch->computation.Spawn(RunBatch(*batch));
}

Task<void> TaskRunner::RunAndReport(Request request, BatchPointer batch) {
  const PayloadExchange::Registration registration(environment_.payloads, *request);
  TaskTracer tracer(environment_.runtime);
  v1::TaskResult result;
  absl::Status status;
  while (batch && !batch->is_finished) co_await batch->finished.Wait();
  if (batch && batch->results.contains(request->task_id())) {
    tracer.RecordBatch(batch->tracer, batch->results.size(),
                       batch->results.begin()->first == request->task_id());
    const Lease output_lease = batch->output_lease;
    SerializedValue value = std::move(batch->results.at(request->task_id()));
    batch = nullptr;
    const uint64_t fault_count = faults_.GetFaultCount();
    status = co_await StoreResult(request, std::move(value), tracer, result);
    if (!status.ok()) RecordOutcome(*request, status, fault_count);
  } else if (batch && !batch->fault.ok()) {
    status = batch->fault;
  } else {
    // A task that waits for memory must hold none.
    batch = nullptr;
    const uint64_t fault_count = faults_.GetFaultCount();
    status = co_await RunTask(request, tracer, result);
    RecordOutcome(*request, status, fault_count);
  }
  result.set_task_id(request->task_id());
  *result.mutable_trace() = tracer.Finish(*request, status);
  *environment_.reports.GetReport().add_results() = std::move(result);
}

void TaskRunner::RecordOutcome(const v1::Task& request, const absl::Status& status,
                               uint64_t fault_count) {
  if (status.ok()) faults_.RecordSuccess();
  if (IsCorruptionError(status)) faults_.RecordFault(fault_count);
  // A changed bit in the cached plan or manifest can cause any error but a transient one, or
  // the stores' refusal of a write.
  if (!status.ok() && !IsRetryable(status) && !HasErrorCode(status, ErrorCode::kDiskFull) &&
      !HasErrorCode(status, ErrorCode::kDeleted)) {
    caches_.catalog.InvalidateObjects(request.manifest(), request.plan());
  }
}

Task<void> TaskRunner::RunBatch(TaskBatch& batch) {
  const uint64_t fault_count = faults_.GetFaultCount();
  const absl::Status status = co_await ComputeBatch(batch);
  const v1::Task& first = *batch.requests.front();
  RecordOutcome(first, status, fault_count);
  if (IsCorruptionError(status)) batch.fault = status;
  if (!status.ok()) {
    LogEvent(LogLevel::kWarning, "batch_failed",
             {{"tenant", first.header().identity().tenant()},
              {"job_count", batch.requests.size()},
              {"error", status}});
  }
  batch.tracer.EnterPhase(Phase::kStore);
  batch.is_finished = true;
  batch.finished.NotifyAll();
}

Task<absl::Status> TaskRunner::ComputeBatch(TaskBatch& batch) {
  constexpr size_t kSeedSize = 32;
  KL_CO_ASSIGN_OR_RETURN(const ComputationPointer computation,
                         co_await CreateComputation(batch.requests.front()));
  const std::optional<plan::MergeLayout> layout =
      batch.SelectLayout(computation->program.plan->GetMergeRules());
  if (!layout) co_return MakeError(ErrorCode::kInvalidArgument, "the batch's jobs do not merge");
  batch.requests.resize(layout->position_indexes.size());
  for (const Request& request : batch.requests) computation->members.push_back({request});
  KL_CO_RETURN_IF_ERROR(
      PrepareMergedComputation(*computation, *layout, environment_.options,
                               environment_.runtime.GenerateRandomBytes(kSeedSize)));
  co_await ReserveMemory(*computation, batch.tracer);
  std::vector<VerifiedPart> inputs =
      co_await batch.FetchInputs(std::bind_front(&TaskRunner::FetchInputPart, this));
  if (std::ranges::all_of(inputs, &Buffer::IsEmpty, &VerifiedPart::bytes)) {
    co_return MakeError(ErrorCode::kUnavailable, "no input of the batch could be fetched");
  }
  computation->SetMemberInputs(std::move(inputs));
  v1::TaskResult unused_result;
  KL_CO_RETURN_IF_ERROR(co_await ComputeWithProtection(computation, batch.tracer, unused_result));
  batch.output_lease = std::move(computation->output_lease);
  for (size_t index = 0; index < batch.requests.size(); ++index) {
    absl::StatusOr<SerializedValue>& value = computation->outputs.member_results[index];
    const uint64_t task_id = batch.requests[index]->task_id();
    if (value.ok() && tasks_.HasOperation(task_id)) batch.results[task_id] = *std::move(value);
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<TaskRunner::ComputationPointer>> TaskRunner::CreateComputation(
    Request request) {
  const v1::GenerationIdentity& identity = request->header().identity();
  KL_CO_RETURN_IF_ERROR(caches_.keys.CheckGeneration(identity));
  auto computation = std::make_shared<Computation>();
  computation->request = request;
  KL_CO_ASSIGN_OR_RETURN(computation->program,
                         co_await caches_.catalog.LeaseProgram(identity, request->manifest(),
                                                               request->plan(), request->rank()));
  co_return computation;
}

Task<void> TaskRunner::ReserveMemory(Computation& computation, TaskTracer& tracer) {
  tracer.RecordSchedule(*computation.program.plan, computation.schedule);
  tracer.EnterPhase(Phase::kQueue);
  const bool is_bulk = IsBulk(computation);
  // The value of `ended_bulk_count_` when the task did not fit beside bulk tasks alone.
  std::optional<uint64_t> blocked_bulk_count;
  const auto try_reserve = [&] {
    if (TryReserveMemory(computation, tracer)) return true;
    if (holders_.empty() || short_holder_count_ > 0) return false;
    blocked_bulk_count = ended_bulk_count_;
    return HasMuchLongerHolder(computation) && TryReserveWithSlowerSchedule(computation, tracer);
  };
  const TimePoint backfill_end_time =
      environment_.runtime.GetTime() +
      scheduler::FromSeconds(
          std::min(kMaxBackfillSeconds, kBackfillRunCount * computation.schedule.run_s));
  const auto may_be_overtaken = [&] {
    return blocked_bulk_count == ended_bulk_count_ ||
           (holders_.size() < environment_.options.thread_count &&
            environment_.runtime.GetTime() < backfill_end_time);
  };
  co_await caches_.queue.WaitForGrant({.rank = computation.request->rank(),
                                       .try_reserve = std::ref(try_reserve),
                                       .may_be_overtaken = std::ref(may_be_overtaken),
                                       .is_bulk = is_bulk});
  tracer.EnterPhase(Phase::kFetch);
}

Task<absl::Status> TaskRunner::RunTask(Request request, TaskTracer& tracer,
                                       v1::TaskResult& result) {
  KL_CO_ASSIGN_OR_RETURN(ComputationPointer computation, co_await CreateComputation(request));
  KL_CO_ASSIGN_OR_RETURN(computation->schedule,
                         ScheduleTask(*request, computation->program, environment_.options));
  co_await ReserveMemory(*computation, tracer);
  KL_CO_RETURN_IF_ERROR(co_await ComputeWithProtection(computation, tracer, result));

  Lease output_lease = std::move(computation->output_lease);
  TaskOutputs outputs = std::move(computation->outputs);
  computation = nullptr;
  if (request->result_name().empty()) {
    caches_.values.Keep(request->task_id(), request->header().identity(),
                        std::move(outputs.kept_values), std::move(output_lease));
    // A waiting task may need these values to be spilled.
    caches_.queue.ScheduleRetry();
    co_return absl::OkStatus();
  }
  co_return co_await StoreResult(request, std::move(outputs.result), tracer, result);
}

Task<absl::Status> TaskRunner::StoreResult(Request request, SerializedValue value,
                                           TaskTracer& tracer, v1::TaskResult& result) {
  environment_.reports.GetReport().add_computed_task_ids(request->task_id());
  tracer.EnterPhase(Phase::kStore);
  const Buffer& content = value.bytes;
  environment_.payloads.SendResult(*request, content);
  KL_CO_ASSIGN_OR_RETURN(
      v1::ObjectReference stored,
      co_await environment_.stores.PutInAnyGroup(request->result_name(), content, value.digest));
  // The stores trust the digest, so a bit that has flipped since would be in every replica.
  const std::string digest =
      co_await ProcessBytes(environment_.runtime, content.GetSize(),
                            [content] { return ComputeDigest(content.GetView()); });
  if (digest != value.digest) co_return MakeCorruptionError("result");
  *result.mutable_result() = std::move(stored);
  co_return absl::OkStatus();
}

bool TaskRunner::TryReserveMemory(Computation& computation, TaskTracer& tracer) {
  const LoadedPlan& plan = *computation.program.plan;
  TaskSchedule& schedule = computation.schedule;
  WorkspaceDemand demand = GetDemand(computation);
  const std::vector<KeyRequirement>& keys =
      schedule.is_streamed ? schedule.steps[0].keys : schedule.keys;
  const uint64_t missing_bytes = caches_.workspace.GetMissingBytes(demand);
  if ((missing_bytes > 0 && !MayBorrow(computation)) ||
      !caches_.keys.CanLease(keys, missing_bytes + schedule.borrowed_bytes)) {
    if (missing_bytes + caches_.workspace.GetBorrowedBytes() > 0) caches_.values.MaybeStartSpill();
    return false;
  }
  // None of the task's own keys, constants and check may be evicted for the others.
  const auto deferral = caches_.victims.DeferEvictions();
  if (schedule.borrowed_bytes > 0) {
    computation.borrowed_lease = caches_.keys.TryLendMemory(schedule.borrowed_bytes, keys);
    if (computation.borrowed_lease == nullptr) return false;
  }
  if (!TryLeaseKeys(computation, keys, tracer)) return false;
  if (!schedule.check_id.empty()) {
    computation.check = caches_.checks.TryLease(schedule.check_id, schedule.run_s,
                                                schedule.check_scratch_bytes, demand);
  }
  demand.scratch_bytes = schedule.scratch_bytes;
  computation.scratch_lease = caches_.workspace.Reserve(demand);
  computation.output_lease = caches_.workspace.Reserve({plan, {}, schedule.output_bytes});
  schedule.is_lease_expanded = !schedule.is_streamed && caches_.workspace.GetBorrowedBytes() == 0 &&
                               caches_.keys.TryExpandLease(*computation.key_leases.front());
  if (schedule.has_oversized_outputs) {
    computation.output_lease = std::make_shared<std::pair<Lease, Lease>>(
        std::move(computation.output_lease), std::move(computation.borrowed_lease));
  }
  const bool is_bulk = IsBulk(computation);
  if (!is_bulk) ++short_holder_count_;
  const auto position = holders_.insert(holders_.end(), &computation);
  computation.holder_lease =
      issuer_.IssueLease(std::make_unique<bool>(is_bulk), [this, position](bool was_bulk) {
        holders_.erase(position);
        if (was_bulk) ++ended_bulk_count_;
        if (!was_bulk) --short_holder_count_;
      });
  return true;
}

bool TaskRunner::MayBorrow(const Computation& computation) const {
  const WorkerOptions& options = environment_.options;
  // A streamed task would wait for the part of the key budget that it had borrowed. Kept values
  // belong on disk before they displace keys.
  if (!options.SharesKeyBudget() || computation.schedule.is_streamed ||
      2 * caches_.values.GetResidentBytes() > options.task_workspace_bytes) {
    return false;
  }
  if (HasMuchLongerHolder(computation)) return true;
  if (IsBulk(computation)) {
    const TaskSchedule& schedule = computation.schedule;
    const uint64_t needed_bytes = caches_.workspace.GetMissingBytes(GetDemand(computation)) +
                                  schedule.borrowed_bytes + SumResidentBytes(schedule.keys);
    const uint64_t reserved_bytes = options.max_task_workspace_bytes / kShortTaskMemoryDivisor;
    if (needed_bytes + reserved_bytes > caches_.workspace.GetBorrowableBytes()) return false;
  }
  // One task may fetch its keys while all threads compute. Any further one would only wait.
  const auto precedes = [&](const Computation* holder) {
    return holder->request->rank() <= computation.request->rank();
  };
  return std::cmp_less_equal(std::ranges::count_if(holders_, precedes), options.thread_count);
}

bool TaskRunner::HasMuchLongerHolder(const Computation& computation) const {
  return std::ranges::any_of(holders_, [&](const Computation* holder) {
    return IsBulk(*holder) &&
           (!IsBulk(computation) ||
            plan::IsMuchShorter(computation.schedule.run_s, holder->schedule.run_s));
  });
}

Task<void> TaskRunner::MoveCatalogCharges() {
  Workspace& workspace = caches_.workspace;
  while (true) {
    co_await caches_.catalog.WaitForWaiters();
    co_await environment_.runtime.Sleep(kCatalogMoveDelay);
    for (const Computation* holder : holders_) {
      // Any other waiting task would get no thread.
      const uint64_t rank = holders_.size() < environment_.options.thread_count
                                ? UINT64_MAX
                                : holder->request->rank();
      caches_.catalog.MaybeMoveCharges(holder->program, rank, [&](uint64_t byte_count) {
        // As in MayBorrow.
        const bool is_refused =
            holder->schedule.is_streamed && byte_count > workspace.GetUnleasedBytes();
        return is_refused ? nullptr : workspace.TryReserveScratch(byte_count);
      });
    }
  }
}

bool TaskRunner::TryReserveWithSlowerSchedule(Computation& computation, TaskTracer& tracer) {
  // Less workspace leases the same keys, and a schedule of many segments takes long to compute.
  if (computation.schedule.segments && !caches_.keys.CanLease(computation.schedule.keys, 0)) {
    return false;
  }
  const uint64_t borrowable_bytes =
      MayBorrow(computation) ? caches_.workspace.GetBorrowableBytes() : 0;
  const uint64_t key_bytes =
      SumResidentBytes(computation.schedule.keys) + computation.schedule.borrowed_bytes;
  WorkerOptions options = environment_.options;
  options.task_workspace_bytes = caches_.workspace.GetUnleasedBytes() + borrowable_bytes -
                                 std::min(borrowable_bytes, key_bytes);
  options.max_task_workspace_bytes = options.task_workspace_bytes;
  const v1::Task& request = *computation.request;
  absl::StatusOr<TaskSchedule> schedule =
      computation.members.empty()
          ? ScheduleTask(request, computation.program, options)
          : ScheduleMergedTask(request, computation.program, computation.members.size(), options);
  if (!schedule.ok()) return false;
  std::swap(computation.schedule, *schedule);
  if (TryReserveMemory(computation, tracer)) return true;
  computation.schedule = *std::move(schedule);
  return false;
}

bool TaskRunner::TryLeaseKeys(Computation& computation, const std::vector<KeyRequirement>& keys,
                              TaskTracer& tracer) {
  const v1::Task& request = *computation.request;
  std::shared_ptr<KeyLease> lease = caches_.keys.TryLease(
      keys,
      {request.rank(), request.key_sources(), computation.program.context, tracer.GetKeyFetches()});
  if (lease == nullptr) {
    // Kept values may hold the missing part of the key budget.
    if (caches_.workspace.GetBorrowedBytes() > 0) caches_.values.MaybeStartSpill();
    return false;
  }
  computation.key_leases.push_back(std::move(lease));
  return true;
}

// Runs as far ahead of the computation as the key budget allows.
Task<void> TaskRunner::LeaseLaterSteps(Computation& computation, TaskTracer& tracer,
                                       Condition& leased) {
  // The first run has leased its first step's keys together with the workspace.
  const size_t first_index = computation.is_second_run ? 0 : 1;
  for (const Step& step : std::span(computation.schedule.steps).subspan(first_index)) {
    co_await caches_.queue.WaitForGrant(
        {computation.request->rank(), [&] { return TryLeaseKeys(computation, step.keys, tracer); },
         [&] { return computation.key_leases.empty(); }});
    leased.NotifyAll();
  }
}

Task<absl::StatusOr<VerifiedPart>> TaskRunner::FetchInputPart(Request request) {
  if (!IsHeldInput(request->input().name()))
    co_return co_await FetchStoredPart(environment_.stores, *request);
  KL_CO_ASSIGN_OR_RETURN(Buffer bytes, co_await environment_.payloads.ReadInput(*request));
  co_return VerifiedPart{std::move(bytes), request->input().digest()};
}

Task<absl::Status> TaskRunner::FetchInputs(ComputationPointer computation, v1::TaskResult& result) {
  const v1::Task& request = *computation->request;
  if (!computation->retained_input.bytes.IsEmpty()) {
    computation->inputs.part = std::exchange(computation->retained_input, {});
    const bool is_intact = co_await ProcessBytes(
        environment_.runtime, computation->inputs.part.bytes.GetSize() / kChecksumSpeedup,
        [computation] { return computation->inputs.part.IsIntact(*computation->request); });
    if (!is_intact) co_return MakeCorruptionError("input");
  } else if (request.has_input()) {
    KL_CO_ASSIGN_OR_RETURN(computation->inputs.part, co_await FetchInputPart(computation->request));
    if (computation->schedule.retains_input && computation->runs_twice &&
        !computation->is_second_run) {
      computation->retained_input = computation->inputs.part;
    }
  }
  if (request.intermediates().empty() && !computation->schedule.steps.back().is_per_batch) {
    co_return absl::OkStatus();
  }
  if (computation->IsRunChecked()) {
    KL_CO_RETURN_IF_ERROR(co_await intermediate_reader_.Read(
        computation, request, computation->program, computation->second_intermediates, result));
  }
  co_return co_await intermediate_reader_.Read(computation, request, computation->program,
                                               computation->inputs.intermediates, result);
}

Task<absl::Status> TaskRunner::ComputeWithProtection(ComputationPointer computation,
                                                     TaskTracer& tracer, v1::TaskResult& result) {
  const std::string& check_id = computation->schedule.check_id;
  if (!check_id.empty() && !computation->check) {
    computation->build =
        caches_.checks.RecordUncheckedUse(check_id, computation->request->header().identity());
  }
  if (computation->build) {
    computation->recorder = std::make_unique<plan::Recorder>(computation->build->max_tape_bytes);
  }
  computation->SelectProtection(faults_.IsOnProbation(), environment_.runtime);
  if (!computation->runs_twice) tracer.RecordSingleRun();
  absl::Status status =
      co_await (computation->runs_twice ? ComputeTwice(computation, tracer, result)
                                        : Compute(computation, tracer, result));
  // A flipped bit can look like a bad input, but only a bad input fails again.
  if (computation->HasUnconfirmedError()) {
    computation->RestartRun();
    status = co_await Compute(computation, tracer, result);
    if (status.ok()) status = MakeCorruptionError("computation");
  }
  // The mismatch may be in the check itself.
  if (IsCorruptionError(status) && computation->check) caches_.checks.Discard(check_id);
  if (status.ok() && computation->build && computation->check) {
    caches_.checks.AddCheck(*computation->build, computation->check);
  }
  co_return status;
}

void TaskRunner::MaybeStartBuild(Computation& computation) {
  if (!computation.recorder) return;
  std::optional<plan::Tape> tape = std::exchange(computation.recorder, nullptr)->TakeTape();
  if (!tape) return caches_.checks.RecordUncheckable(*computation.build);
  const ckks::Context& context = *computation.program.context;
  if (!caches_.checks.TryReserveBuild(*computation.build, plan::GetBuildMemory(context, *tape),
                                      computation.schedule.check_scratch_bytes)) {
    return;
  }
  computation.builder = std::make_unique<plan::CheckBuilder>(context, *std::move(tape),
                                                             environment_.runtime.GenerateRandom());
}

Task<absl::Status> TaskRunner::ComputeTwice(ComputationPointer computation, TaskTracer& tracer,
                                            v1::TaskResult& result) {
  KL_CO_RETURN_IF_ERROR(co_await Compute(computation, tracer, result));
  const std::vector<std::string> expected_digests =
      std::exchange(computation->outputs, {}).ListDigests();
  computation->StartSecondRun();
  MaybeStartBuild(*computation);
  KL_CO_RETURN_IF_ERROR(co_await Compute(computation, tracer, result));
  if (computation->outputs.ListDigests() == expected_digests) co_return absl::OkStatus();
  co_return MakeCorruptionError("computation");
}

Task<absl::Status> TaskRunner::Compute(ComputationPointer computation, TaskTracer& tracer,
                                       v1::TaskResult& result) {
  const TaskSchedule& schedule = computation->schedule;
  std::deque<std::shared_ptr<KeyLease>>& leases = computation->key_leases;
  Condition leased(environment_.runtime);
  TaskGroup leasing;
  if (schedule.is_streamed) leasing.Spawn(LeaseLaterSteps(*computation, tracer, leased));
  if (computation->members.empty())
    KL_CO_RETURN_IF_ERROR(co_await FetchInputs(computation, result));
  if (!schedule.is_streamed && computation->request->lease_mode() == v1::LEASE_MODE_WHOLE_KEYSET) {
    KL_CO_RETURN_IF_ERROR(co_await caches_.keys.WaitForKeys(*leases.front(), schedule.keys));
  }
  while (!computation->IsComputed()) {
    const size_t step_index = computation->next_step_index;
    while (leases.empty()) co_await leased.Wait();
    KL_CO_RETURN_IF_ERROR(
        co_await caches_.keys.WaitForKeys(*leases.front(), schedule.steps[step_index].keys));
    AddReadySteps(*computation, schedule.is_streamed ? step_index + 1 : schedule.steps.size());
    tracer.EnterPhase(Phase::kQueue);
    co_await compute_queue_->Run(computation);
    tracer.EnterPhase(Phase::kFetch);
    tracer.RecordComputeTime(computation->compute_time);
    if (computation->has_corrupt_key) {
      co_return co_await caches_.keys.EvictCorruptKeys(*leases.front());
    }
    // A key that was found corrupt meanwhile invalidates the outputs, or has caused the error.
    KL_CO_RETURN_IF_ERROR(leases.front()->status);
    KL_CO_RETURN_IF_ERROR(computation->status);
    if (!schedule.is_streamed) continue;
    computation->step_keys[step_index].clear();
    leases.pop_front();
  }
  co_return absl::OkStatus();
}

void TaskRunner::AddReadySteps(Computation& computation, size_t end_step_index) {
  while (computation.step_keys.size() < end_step_index) {
    std::optional<ResidentKeys> keys = caches_.keys.FindResidentKeys(
        computation.schedule.steps[computation.step_keys.size()].keys);
    if (!keys) return;
    computation.step_keys.push_back(*std::move(keys));
  }
}

void TaskRunner::CancelTask(uint64_t task_id) {
  caches_.values.Drop(task_id);
  tasks_.CancelOperation(task_id);
}

void TaskRunner::CancelAllTasks() {
  caches_.values.DropIf([](const v1::GenerationIdentity& /*identity*/) { return true; });
  tasks_.CancelAllOperations();
}

void TaskRunner::FailRetiredTasks() {
  const auto is_retired = [this](const v1::GenerationIdentity& identity) {
    return !caches_.keys.CheckGeneration(identity).ok();
  };
  caches_.values.DropIf(is_retired);
  caches_.checks.DropIf(is_retired);
  for (const auto& [task_id, identity] : tasks_.ListOperations()) {
    const absl::Status status = caches_.keys.CheckGeneration(identity);
    if (status.ok()) continue;
    tasks_.CancelOperation(task_id);
    v1::TaskResult& result = *environment_.reports.GetReport().add_results();
    result.set_task_id(task_id);
    *result.mutable_trace()->mutable_error() = ToErrorProto(status);
  }
}

}  // namespace keylease::worker
