#include "bench/simulation/simulated_worker.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/str_cat.h"
#include "base/status.h"
#include "plan/check/segment_schedule.h"
#include "plan/plan.h"
#include "plan/task_memory.h"

namespace keylease::scheduler {
namespace {

using Protection = SimulatedWorkspace::Protection;

// What tasks and the victim cache have of a workspace budget of 4 GB.
constexpr double kUsableWorkspaceFraction = 0.82;
// What a task holds between its steps, relative to its largest step. Measured: 0.25 to 0.32.
constexpr double kHeldScratchFraction = 0.3;
// Transfers are counted in packed sizes, whatever the workers' storage.
constexpr uint64_t kPackedBytesPerWireByte = 2;
constexpr double kReplicaCount = 3;
// Spares shorter tasks the pass over their instructions that finds a bootstrap.
constexpr double kMinSegmentedSeconds = 1;
// After this time the stores deliver what a crashed or paused peer has not.
constexpr double kPeerTimeoutSeconds = 5;

double GetChunkCount(const v1::Task& task, const v1::Plan& plan) {
  return task.has_batch() || plan.stages(task.stages(0)).is_per_batch()
             ? 1
             : plan::GetPartChunkCount(plan, task.header().record_count(), task.part_index());
}

// For one chunk, by the plan's estimate.
double GetStageSeconds(const v1::Task& task, const v1::Plan& plan) {
  double cost_us = 0;
  for (const uint32_t stage : task.stages()) cost_us += plan.stages(stage).cost_us();
  return cost_us / 1e6;
}

uint64_t GetCheckBytes(const CostModel& costs, double stage_s) {
  return std::ceil(costs.check_bytes_per_s * stage_s);
}

std::string GetCheckId(const v1::Task& task, const SimulatedProgram& program) {
  return absl::StrCat(program.id, task.manifest().digest(), "/", task.stages(0), "/",
                      task.stages_size());
}

}  // namespace

SimulatedWorker::SimulatedWorker(SimulatedEnvironment& environment, v1::WorkerHello hello,
                                 ReportSink sink)
    : environment_(environment),
      hello_(std::move(hello)),
      sink_(std::move(sink)),
      cpu_(environment.events, hello_.thread_count()),
      key_cache_(hello_.key_budget_bytes()),
      workspace_(environment.events) {}

v1::WorkerHello SimulatedWorker::Attach() {
  while (!operations_.empty()) EndOperation(operations_.begin()->first);
  kept_values_.clear();
  report_.reset();
  for (const auto& [digest, key] : keys_) {
    if (key.limb_count > 0) SetLimbCount(digest, key.limb_count);
  }
  v1::WorkerHello hello = hello_;
  hello.mutable_keys()->Swap(GetReport().mutable_keys());
  return hello;
}

void SimulatedWorker::HandleCommand(const v1::WorkerCommand& command) {
  for (const std::string& digest : command.demoted_key_digests()) key_cache_.Demote(digest);
  std::map<uint64_t, std::vector<v1::Task>> batches;
  for (const v1::Task& task : command.tasks()) {
    if (task.has_batch()) {
      batches[task.batch().task_id()].push_back(task);
      continue;
    }
    const OperationPointer operation = AddOperation(task);
    operation->cost_factor = GetChunkCount(task, *operation->program->plan);
    ChooseKeys(*operation);
    waiting_.emplace(std::pair(task.rank(), task.task_id()), operation);
  }
  for (auto& [id, members] : batches) AddBatch(std::move(members));
  AdmitOperations();
  for (const v1::Prefetch& prefetch : command.prefetches()) AddPrefetch(prefetch);
  for (const uint64_t id : command.cancelled_task_ids()) CancelTask(id);
  for (const uint64_t id : command.released_task_ids()) kept_values_.erase(id);
  AdmitOperations();
}

void SimulatedWorker::DropGeneration(const std::string& tenant, uint64_t generation) {
  for (const auto& [digest, key] : keys_) {
    const v1::GenerationIdentity& identity = key.descriptor->identity;
    if (identity.tenant() == tenant && identity.generation() <= generation) {
      SetLimbCount(digest, std::min(key.limb_count, key_cache_.Trim(digest, 0)));
    }
  }
}

void SimulatedWorker::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  cpu_.SetPaused(is_paused);
  SendReport();
}

bool SimulatedWorker::IsPrefetching() const {
  return std::ranges::any_of(operations_,
                             [](const auto& entry) { return entry.second->is_prefetch; });
}

SimulatedWorker::OperationPointer SimulatedWorker::AddOperation(v1::Task task) {
  const SimulatedProgram& program =
      environment_.programs.at(task.plan().digest() + task.manifest().digest());
  const uint64_t id = task.task_id();
  return operations_[id] = std::make_shared<Operation>(Operation{std::move(task), &program});
}

void SimulatedWorker::AddBatch(std::vector<v1::Task> members) {
  const OperationPointer operation = AddOperation(members.front());
  v1::Task& task = operation->task;
  const uint32_t index = task.batch().merged_plan_index();
  plan::MergeGroup group(operation->program->merge_rules.value(),
                         {.merged_plan_mask = uint64_t{1} << index});
  uint64_t input_bytes = 0;
  for (const v1::Task& member : members) {
    group.TryAdd(member.header());
    input_bytes += member.input().size();
    batch_ids_[member.task_id()] = task.task_id();
  }
  operation->program = &operation->program->merged_programs[index];
  operation->members = std::move(members);
  task.mutable_input()->set_size(input_bytes);
  task.set_lease_mode(v1::LEASE_MODE_SLICES);
  task.clear_stages();
  double stage_cost_us = 0;
  for (const v1::Stage& stage : operation->program->plan->stages()) {
    task.add_stages(task.stages_size());
    stage_cost_us += stage.cost_us();
  }
  operation->cost_factor = group.SelectLayout().value().cost_us / stage_cost_us;
  ChooseKeys(*operation);
  waiting_.emplace(std::pair(task.rank(), task.task_id()), operation);
}

void SimulatedWorker::CancelTask(uint64_t task_id) {
  kept_values_.erase(task_id);
  const auto batch_id = batch_ids_.extract(task_id);
  if (batch_id.empty()) return EndOperation(task_id);
  std::vector<v1::Task>& members = operations_.at(batch_id.mapped())->members;
  std::erase_if(members, [&](const v1::Task& member) { return member.task_id() == task_id; });
  if (members.empty()) EndOperation(batch_id.mapped());
}

void SimulatedWorker::ChooseProtection(Operation& operation) {
  const CostModel& costs = environment_.costs;
  const v1::Task& task = operation.task;
  const v1::Plan& plan = *operation.program->plan;
  const double stage_s = GetStageSeconds(task, plan);
  const double run_s = stage_s * operation.cost_factor;
  const bool is_streamed = task.lease_mode() == v1::LEASE_MODE_STREAMED;
  const bool is_segmented = !is_streamed && stage_s >= kMinSegmentedSeconds &&
                            plan::SuitsSegmentedRun(plan, task.stages());
  // The checks of segments belong to their task, and so use no cache.
  operation.protection = is_streamed || is_segmented
                             ? Protection::kTwoRuns
                             : workspace_.UseCheck(GetCheckId(task, *operation.program),
                                                   GetCheckBytes(costs, stage_s), run_s);
  uint64_t step_bytes = 0;
  for (const uint32_t& stage : task.stages()) {
    step_bytes = std::max(step_bytes, plan::GetStepBytes(plan, {&stage, 1}));
  }
  const uint32_t shared_count =
      std::min<uint32_t>(GetChunkCount(task, plan), hello_.max_shared_chunk_count());
  const uint64_t held_bytes = kHeldScratchFraction * step_bytes;
  operation.step_demand = {reinterpret_cast<uintptr_t>(operation.program), shared_count,
                           step_bytes - held_bytes};
  operation.scratch_bytes = shared_count * held_bytes + 2 * task.input().size();
  if (operation.protection == Protection::kTwoRunsAndBuild) {
    operation.scratch_bytes += GetCheckBytes(costs, stage_s);
  }
  environment_.run_s += run_s;
  if (is_segmented || operation.protection == Protection::kCheckedRun) {
    environment_.checked_run_s += run_s;
    operation.cost_factor *= is_segmented
                                 ? std::min(costs.segmented_run_factor, costs.two_run_factor)
                                 : costs.checked_run_factor;
    return;
  }
  const double chunk_count = GetChunkCount(task, *operation.program->plan);
  operation.cost_factor *=
      costs.two_run_factor +
      (operation.protection == Protection::kTwoRuns ? 0 : costs.check_build_factor / chunk_count);
}

void SimulatedWorker::UpdateWorkspaceCapacity() {
  const uint64_t free_key_bytes = hello_.key_budget_bytes() - key_cache_.GetChargedBytes();
  uint64_t scratch_bytes = 0;
  std::vector<worker::StepDemand> demands;
  for (const auto& [id, operation] : operations_) {
    scratch_bytes += operation->scratch_bytes;
    demands.push_back(operation->step_demand);
  }
  workspace_.SetCapacity(
      free_key_bytes + kUsableWorkspaceFraction * hello_.workspace_budget_bytes(),
      scratch_bytes +
          worker::GetMaxStepBytes(demands, hello_.thread_count(), hello_.max_shared_chunk_count()));
}

void SimulatedWorker::AddPrefetch(const v1::Prefetch& prefetch) {
  v1::Task task;
  task.set_task_id(prefetch.prefetch_id());
  task.set_rank(prefetch.rank());
  *task.mutable_header()->mutable_identity() = prefetch.identity();
  *task.mutable_plan() = prefetch.plan();
  *task.mutable_manifest() = prefetch.manifest();
  *task.mutable_stages() = prefetch.stages();
  *task.mutable_key_sources() = prefetch.key_sources();
  const OperationPointer operation = AddOperation(std::move(task));
  operation->is_prefetch = true;
  operation->has_inputs = true;
  ChooseKeys(*operation);
  // The keys of a merged plan come without stages.
  for (const v1::KeySlice& slice : prefetch.keys()) {
    if (!prefetch.stages().empty()) break;
    const plan::KeyRequirement key = operation->program->keyset->FindKey(slice).value();
    operation->keys[key.GetDigest()] = key;
  }
  if (waiting_.empty() && TryLease(operation)) return;
  GetReport().add_finished_prefetch_ids(prefetch.prefetch_id());
  EndOperation(prefetch.prefetch_id());
}

void SimulatedWorker::ChooseKeys(Operation& operation) const {
  const v1::Task& task = operation.task;
  const bool is_streamed = task.lease_mode() == v1::LEASE_MODE_STREAMED;
  operation.keys.clear();
  if (task.lease_mode() == v1::LEASE_MODE_WHOLE_KEYSET) {
    for (const auto& key : operation.program->manifest_keys) operation.keys[key.GetDigest()] = key;
  }
  const int end_stage = is_streamed ? operation.next_stage + 1 : task.stages_size();
  for (int position = operation.next_stage; position < end_stage; ++position) {
    for (const auto& key : operation.program->stage_keys[task.stages(position)]) {
      plan::KeyRequirement& leased = operation.keys[key.GetDigest()];
      if (leased.limb_count >= key.limb_count) continue;
      leased = task.lease_mode() == v1::LEASE_MODE_WHOLE_KEYS ? key.GetWholeKey() : key;
    }
  }
}

void SimulatedWorker::AdmitOperations() {
  while (!waiting_.empty()) {
    auto first = waiting_.extract(waiting_.begin());
    if (!TryLease(first.mapped())) {
      waiting_.insert(std::move(first));
      return;
    }
  }
}

bool SimulatedWorker::TryLease(const OperationPointer& operation) {
  std::vector<LeaseCache::Request> requests;
  requests.reserve(operation->keys.size());
  for (const auto& [digest, key] : operation->keys) {
    requests.push_back({digest, std::span(key.key->prefix_bytes).first(key.limb_count),
                        key.key->storage == ckks::KeyStorage::kAuto});
  }
  const TimePoint now = environment_.events.GetTime();
  const std::optional<LeaseCache::Reservation> reservation =
      key_cache_.Reserve(requests, 0, LeaseCache::Purpose::kUse, now);
  if (!reservation) return false;
  operation->lease = reservation->lease_id;
  ApplyEvictions(reservation->evictions);
  if (!operation->is_prefetch && operation->task.lease_mode() != v1::LEASE_MODE_STREAMED) {
    if (const auto evictions = key_cache_.ExpandLease(reservation->lease_id, now)) {
      ApplyEvictions(*evictions);
    }
  }
  if (!operation->is_prefetch && !operation->protection) ChooseProtection(*operation);
  UpdateWorkspaceCapacity();
  operation->has_all_keys = HasAllKeys(*operation);
  if (!operation->has_all_keys) StartTransfers(*operation);
  operation->has_inputs ? Continue(operation) : ReadInputs(operation);
  return true;
}

void SimulatedWorker::ApplyEvictions(const std::vector<LeaseCache::Eviction>& evictions) {
  for (const LeaseCache::Eviction& eviction : evictions) {
    if (HasKey(eviction.id, eviction.depth + 1)) SetLimbCount(eviction.id, eviction.depth);
  }
}

void SimulatedWorker::StartTransfers(const Operation& operation) {
  for (const uint32_t stage : operation.task.stages()) {
    for (const auto& key : operation.program->stage_keys[stage]) {
      if (operation.keys.contains(key.GetDigest())) StartTransfer(operation, key.GetDigest());
    }
  }
  if (operation.task.lease_mode() != v1::LEASE_MODE_WHOLE_KEYSET && !operation.is_prefetch) return;
  for (const auto& [digest, key] : operation.keys) StartTransfer(operation, digest);
}

void SimulatedWorker::StartTransfer(const Operation& operation, const std::string& digest) {
  const uint32_t limb_count = operation.keys.at(digest).limb_count;
  KeyState& key = keys_[digest];
  key.descriptor = operation.keys.at(digest).key;
  if (key.is_in_transfer || key.limb_count >= limb_count) return;
  key.is_in_transfer = true;
  const CostModel& costs = environment_.costs;
  const std::vector<uint64_t>& offsets = key.descriptor->piece_offsets;
  const uint64_t bytes =
      kPackedBytesPerWireByte * (offsets[limb_count + 1] - offsets[key.limb_count + 1]);
  auto finish = [this, digest, limb_count] {
    keys_[digest].is_in_transfer = false;
    SetLimbCount(digest, std::min(limb_count, key_cache_.GetDepth(digest)));
    for (const auto& [id, waiter] : std::map(operations_)) {
      if (!waiter->lease || !waiter->keys.contains(digest)) continue;
      StartTransfer(*waiter, digest);
      Continue(waiter);
    }
  };
  auto receive = [this, finish, rank = operation.task.rank(), bytes] {
    const double wire_bytes = 1.0 * bytes / kPackedBytesPerWireByte;
    EventQueue& events = environment_.events;
    key_link_idle_time_ = std::max(key_link_idle_time_, events.GetTime());
    if (const double rate = environment_.costs.link_bytes_per_s; rate > 0) {
      key_link_idle_time_ += FromSeconds(wire_bytes / rate);
    }
    events.AddAt(key_link_idle_time_ + FromSeconds(UseLink(wire_bytes)), [=, this] {
      cpu_.AddWork(SimulatedCpu::kTransfer, rank,
                   bytes * environment_.costs.key_receive_s_per_resident_byte, finish);
    });
  };
  EventQueue& events = environment_.events;
  if (SimulatedWorker* peer = FindPeer(operation.task, digest, limb_count)) {
    environment_.peer_key_bytes += bytes;
    const auto receive_once = [receive, is_received = std::make_shared<bool>()] {
      if (!std::exchange(*is_received, true)) receive();
    };
    peer->cpu_.AddWork(SimulatedCpu::kTransfer, 0, bytes * costs.key_send_s_per_resident_byte,
                       receive_once);
    events.AddAfter(kPeerTimeoutSeconds, receive_once);
    return;
  }
  environment_.store_key_bytes += bytes;
  environment_.store_idle_time = std::max(environment_.store_idle_time, events.GetTime()) +
                                 FromSeconds(bytes / costs.store_key_bytes_per_s);
  events.AddAt(environment_.store_idle_time + FromSeconds(costs.read_delay_s), receive);
}

SimulatedWorker* SimulatedWorker::FindPeer(const v1::Task& task, const std::string& digest,
                                           uint32_t limb_count) {
  for (const v1::KeySource& source : task.key_sources()) {
    const auto peer = environment_.workers.find(source.peer().address());
    if (peer != environment_.workers.end() && peer->second->HasKey(digest, limb_count) &&
        std::count(source.key_digests().begin(), source.key_digests().end(), digest) > 0) {
      return peer->second;
    }
  }
  return nullptr;
}

void SimulatedWorker::SetLimbCount(const std::string& digest, uint32_t limb_count) {
  KeyState& key = keys_[digest];
  key.limb_count = limb_count;
  v1::KeyResidency& residency = *GetReport().add_keys();
  residency.set_key_digest(digest);
  residency.set_limb_count(limb_count);
  residency.set_tenant(key.descriptor->identity.tenant());
  residency.set_resident_bytes(key.descriptor->GetResidentBytes(limb_count));
}

bool SimulatedWorker::HasKey(const std::string& digest, uint32_t limb_count) const {
  const auto found = keys_.find(digest);
  return found != keys_.end() && found->second.limb_count >= limb_count;
}

double SimulatedWorker::UseLink(double byte_count) {
  if (speed_.link_bytes_per_s == 0) return 0;
  const TimePoint now = environment_.events.GetTime();
  link_idle_time_ =
      std::max(link_idle_time_, now) + FromSeconds(byte_count / speed_.link_bytes_per_s);
  return ToSeconds(link_idle_time_ - now);
}

void SimulatedWorker::ReadInputs(const OperationPointer& operation) {
  const v1::Task& task = operation->task;
  const v1::Plan& plan = *operation->program->plan;
  const CostModel& costs = environment_.costs;
  const double chunk_count = GetChunkCount(task, plan);
  v1::TaskResult failure;
  double read_bytes = task.input().size();
  for (const v1::IntermediateSource& source : task.intermediates()) {
    const auto peer = environment_.workers.find(source.peer().address());
    double source_bytes = 0;
    for (const uint32_t value : source.values()) {
      if (peer == environment_.workers.end() ||
          !peer->second->kept_values_.contains(source.task_id()) ||
          !peer->second->kept_values_.at(source.task_id()).contains(value)) {
        failure.add_missing_task_ids(source.task_id());
      }
      source_bytes += plan.values(value).wire_bytes() * chunk_count;
    }
    if (!failure.missing_task_ids().empty() || peer->second == this) continue;
    read_bytes += source_bytes;
    environment_.intermediate_bytes += source_bytes;
    peer->second->cpu_.AddWork(SimulatedCpu::kTransfer, 0,
                               source_bytes * costs.ciphertext_s_per_wire_byte, [] {});
  }
  operation->fetch_s = costs.read_delay_s + UseLink(read_bytes);
  environment_.events.AddAfter(operation->fetch_s, [=, this]() mutable {
    if (!IsOpen(*operation)) return;
    operation->ready_time = environment_.events.GetTime();
    if (!failure.missing_task_ids().empty()) {
      failure.set_task_id(operation->task.task_id());
      *failure.mutable_trace()->mutable_error() =
          ToErrorProto(MakeError(ErrorCode::kUnavailable, "an intermediate value is missing"));
      *GetReport().add_results() = failure;
      EndOperation(failure.task_id());
      return AdmitOperations();
    }
    cpu_.AddWork(SimulatedCpu::kCompute, operation->task.rank(),
                 costs.task_overhead_s * std::max<size_t>(1, operation->members.size()) +
                     read_bytes * costs.ciphertext_s_per_wire_byte,
                 [this, operation] {
                   operation->has_inputs = true;
                   Continue(operation);
                 });
  });
}

bool SimulatedWorker::HasAllKeys(const Operation& operation) const {
  return std::all_of(operation.keys.begin(), operation.keys.end(),
                     [this](const auto& key) { return HasKey(key.first, key.second.limb_count); });
}

bool SimulatedWorker::AreKeysReady(const Operation& operation) const {
  const v1::Task& task = operation.task;
  if (operation.has_all_keys) return true;
  if (operation.is_prefetch || task.lease_mode() == v1::LEASE_MODE_WHOLE_KEYSET) {
    return HasAllKeys(operation);
  }
  const auto& keys = operation.program->stage_keys[task.stages(operation.next_stage)];
  return std::all_of(keys.begin(), keys.end(), [&](const plan::KeyRequirement& key) {
    return HasKey(key.GetDigest(), operation.keys.at(key.GetDigest()).limb_count);
  });
}

void SimulatedWorker::Continue(const OperationPointer& operation) {
  if (!IsOpen(*operation) || !operation->lease || !operation->has_inputs ||
      operation->is_computing || !AreKeysReady(*operation)) {
    return;
  }
  const v1::Task& task = operation->task;
  if (task.stages().empty()) return FinishCompute(operation);
  const v1::Plan& plan = *operation->program->plan;
  const uint32_t stage = task.stages(operation->next_stage);
  double duration_s = EncodeConstants(*operation, stage);
  if (!operation->is_prefetch) {
    duration_s += plan.stages(stage).cost_us() / 1e6 * environment_.costs.compute_factor *
                  speed_.slowdown * operation->cost_factor;
  }
  operation->compute_s += duration_s;
  operation->is_computing = true;
  cpu_.AddWork(SimulatedCpu::kCompute, task.rank(), duration_s, [this, operation] {
    const v1::Task& task = operation->task;
    operation->is_computing = false;
    if (!IsOpen(*operation)) return;
    if (++operation->next_stage == task.stages_size()) return FinishCompute(operation);
    if (task.lease_mode() != v1::LEASE_MODE_STREAMED) return Continue(operation);
    ReleaseLease(*operation);
    ChooseKeys(*operation);
    waiting_.emplace(std::pair(0, task.task_id()), operation);
    AdmitOperations();
  });
}

double SimulatedWorker::EncodeConstants(const Operation& operation, uint32_t stage_index) {
  const uint64_t bytes = operation.program->plan->stages(stage_index).constant_bytes();
  if (bytes == 0) return 0;
  const bool is_cached =
      workspace_.UseConstants(absl::StrCat(stage_index, "/", operation.program->id), bytes);
  return is_cached ? 0 : bytes * environment_.costs.encode_s_per_byte;
}

void SimulatedWorker::FinishCompute(const OperationPointer& operation) {
  const v1::Task& task = operation->task;
  v1::TaskResult result;
  result.set_task_id(task.task_id());
  result.mutable_trace()->set_compute_us(operation->compute_s * 1e6);
  result.mutable_trace()->set_ran_once(operation->protection == Protection::kCheckedRun);
  result.mutable_trace()->set_fetch_us(operation->fetch_s * 1e6);
  result.mutable_trace()->set_queue_us(
      std::max(0.0, ToSeconds(environment_.events.GetTime() - operation->ready_time) -
                        operation->compute_s) *
      1e6);
  if (operation->is_prefetch) {
    GetReport().add_finished_prefetch_ids(task.task_id());
  } else if (task.result_name().empty()) {
    kept_values_[task.task_id()].insert(task.kept_values().begin(), task.kept_values().end());
    *GetReport().add_results() = result;
  } else if (operation->members.empty()) {
    StoreResult(task, *operation->program->plan, result);
  }
  const size_t member_count = operation->members.size();
  for (const v1::Task& member : operation->members) {
    result.mutable_trace()->set_merged_job_count(member_count);
    result.mutable_trace()->set_compute_us(operation->compute_s * 1e6 / member_count);
    StoreResult(member, *operation->program->plan, result);
  }
  EndOperation(task.task_id());
  AdmitOperations();
}

void SimulatedWorker::StoreResult(const v1::Task& task, const v1::Plan& plan,
                                  v1::TaskResult result) {
  result.set_task_id(task.task_id());
  result.mutable_result()->set_name(task.result_name());
  uint64_t chunk_bytes = 0;
  for (const v1::PlanOutput& output : plan.outputs()) {
    chunk_bytes += plan.values(output.value_index()).wire_bytes();
  }
  result.mutable_result()->set_size(chunk_bytes * GetChunkCount(task, plan));
  const double store_s =
      environment_.costs.write_delay_s + UseLink(kReplicaCount * result.result().size());
  result.mutable_trace()->set_store_us(store_s * 1e6);
  GetReport().add_computed_task_ids(task.task_id());
  environment_.events.AddAfter(store_s, [this, result] { *GetReport().add_results() = result; });
}

void SimulatedWorker::ReleaseLease(Operation& operation) {
  if (operation.lease) key_cache_.Release(*std::exchange(operation.lease, std::nullopt));
}

void SimulatedWorker::EndOperation(uint64_t id) {
  const auto operation = operations_.extract(id);
  if (operation.empty()) return;
  ReleaseLease(*operation.mapped());
  if (const Operation& ended = *operation.mapped();
      ended.protection == Protection::kTwoRunsAndBuild) {
    UpdateWorkspaceCapacity();
    const uint64_t byte_count =
        GetCheckBytes(environment_.costs, GetStageSeconds(ended.task, *ended.program->plan));
    workspace_.EndBuild(GetCheckId(ended.task, *ended.program),
                        ended.next_stage == ended.task.stages_size() ? byte_count : 0);
  }
  for (const v1::Task& member : operation.mapped()->members) batch_ids_.erase(member.task_id());
  waiting_.erase({operation.mapped()->task.rank(), id});
  waiting_.erase({0, id});
}

bool SimulatedWorker::IsOpen(const Operation& operation) const {
  return operations_.contains(operation.task.task_id());
}

v1::WorkerReport& SimulatedWorker::GetReport() {
  if (!report_) {
    report_.emplace();
    environment_.events.AddAfter(environment_.costs.message_delay_s, [this] { SendReport(); });
  }
  return *report_;
}

void SimulatedWorker::SendReport() {
  if (report_ && !is_paused_) sink_(*std::exchange(report_, std::nullopt));
}

}  // namespace keylease::scheduler
