#include "scheduler/pool.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "absl/container/flat_hash_set.h"
#include "tenancy/generation_identity.h"

namespace keylease::scheduler {
namespace {

// Operation identifiers have the epoch above this many bits.
constexpr int kOperationCounterBits = 40;
// With this many loads reading from the stores, even a busy peer is the better source.
constexpr uint32_t kBusyStoreLoadCount = 16;
// Peers compared per key. A popular key can have hundreds of holders.
constexpr size_t kMaxPeerCandidateCount = 16;

void SetMembership(std::vector<Worker*>& workers, Worker& worker, bool was_member, bool is_member) {
  if (is_member && !was_member) workers.push_back(&worker);
  if (was_member && !is_member) std::erase(workers, &worker);
}

// The bytes of a prefix of `resident_limb_count` limbs that serve `user`.
int64_t GetUsableBytes(const Key::User& user, uint32_t resident_limb_count) {
  return user.slice->key->GetResidentBytes(std::min(user.slice->limb_count, resident_limb_count));
}

// Returns the greatest of the ascending `budgets` that holds `needs`, or nullptr.
const WorkerBudgets* FindLargestBudgets(const std::vector<WorkerBudgets>& budgets,
                                        const TaskNeeds& needs) {
  const auto found = std::find_if(budgets.rbegin(), budgets.rend(),
                                  [&](const WorkerBudgets& entry) { return entry.CanHold(needs); });
  return found == budgets.rend() ? nullptr : &*found;
}

void UpdateLoadSummary(Worker& worker) {
  worker.min_loading_bytes = UINT64_MAX;
  worker.is_receiving_keys = false;
  for (const auto& [id, copy] : worker.copies) {
    const WorkingSet& working_set = *copy.working_set;
    if (copy.load_count > 0 && working_set.lease_mode != v1::LEASE_MODE_STREAMED &&
        !working_set.is_merged) {
      worker.min_loading_bytes = std::min(worker.min_loading_bytes, working_set.key_bytes);
      worker.is_receiving_keys |= !copy.IsComplete();
    }
  }
  if (worker.is_receiving_keys) worker.free_time = TimePoint::max();
}

// Whether `other` can run every task that `worker` can, and reaches a store group that it lacks.
bool CanReplace(const Worker& other, const Worker& worker) {
  const bool is_large_enough =
      other.budgets.key_bytes >= worker.budgets.key_bytes &&
      other.budgets.max_task_workspace_bytes >= worker.budgets.max_task_workspace_bytes;
  return (is_large_enough || worker.reachable_groups.empty()) &&
         std::ranges::includes(worker.unreachable_groups, other.unreachable_groups) &&
         std::ranges::find_first_of(other.reachable_groups, worker.unreachable_groups) !=
             other.reachable_groups.end();
}

}  // namespace

Pool::Pool(const Tuning& tuning, uint64_t epoch)
    : tuning_(tuning), costs_(tuning), next_operation_id_((epoch << kOperationCounterBits) + 1) {}

Worker& Pool::AddWorker(const v1::WorkerHello& hello) {
  std::unique_ptr<Worker>& worker = workers_by_name_[hello.name()];
  worker = std::make_unique<Worker>(
      Worker{.id = ++membership_version_,
             .name = hello.name(),
             .incarnation = hello.incarnation(),
             .budgets = {hello.key_budget_bytes(), hello.task_workspace_bytes(),
                         hello.max_task_workspace_bytes(), hello.shares_key_budget()},
             .workspace_budget_bytes = hello.workspace_budget_bytes(),
             .thread_count = std::max(1U, hello.thread_count()),
             .max_shared_chunk_count = std::max(1U, hello.max_shared_chunk_count()),
             .usage = hello.usage()});
  worker->peer.set_name(hello.name());
  worker->peer.set_address(hello.address());
  worker->disk_key_digests.insert(hello.disk_key_digests().begin(), hello.disk_key_digests().end());
  workers_.push_back(worker.get());
  UpdateTotals();
  ApplyResidency(*worker, hello.keys());
  NotifyWorkerFreed(*worker);
  return *worker;
}

void Pool::RemoveWorker(Worker& worker) {
  std::vector<uint64_t> ended_ids;
  for (auto& [operation_id, load] : loads_) {
    std::erase(load.peers, &worker);
    if (load.worker == &worker) ended_ids.push_back(operation_id);
  }
  for (const uint64_t operation_id : ended_ids) EndLoad(operation_id);
  const auto keys = worker.keys;
  for (const auto& entry : keys) SetResidentKey(worker, *entry.first, {});
  changes_.workers.erase(worker.id);
  if (const auto command = command_indexes_.extract(worker.id)) {
    commands_[command.mapped()].worker.clear();
  }
  std::erase(workers_, &worker);
  workers_by_name_.erase(workers_by_name_.find(worker.name));
  ++membership_version_;
  UpdateTotals();
}

Worker* Pool::FindWorker(const std::string& name) const {
  const auto found = workers_by_name_.find(name);
  return found == workers_by_name_.end() ? nullptr : found->second.get();
}

void Pool::SetDraining(Worker& worker, bool is_draining) {
  if (std::exchange(worker.is_draining, is_draining) != is_draining) UpdateTotals();
}

void Pool::SetStopping(Worker& worker) {
  worker.is_stopping = true;
  GetCommand(worker).set_acknowledges_stop(true);
  UpdateTotals();
}

WorkerBudgets Pool::ChooseBudgets(const TaskNeeds& needs) const {
  for (const auto* budgets : {&active_budgets_, &attached_budgets_}) {
    if (const WorkerBudgets* largest = FindLargestBudgets(*budgets, needs)) return *largest;
  }
  return *std::max_element(attached_budgets_.begin(), attached_budgets_.end(),
                           [](const WorkerBudgets& left, const WorkerBudgets& right) {
                             return left.max_task_workspace_bytes < right.max_task_workspace_bytes;
                           });
}

bool Pool::FitsAttachedWorker(const TaskNeeds& needs) const {
  return FindLargestBudgets(attached_budgets_, needs) != nullptr;
}

bool Pool::FitsActiveWorker(const TaskNeeds& needs) const {
  return FindLargestBudgets(active_budgets_, needs) != nullptr;
}

void Pool::ApplyReport(Worker& worker, const v1::WorkerReport& report) {
  ApplyResidency(worker, report.keys());
  for (const uint64_t prefetch_id : report.finished_prefetch_ids()) EndLoad(prefetch_id);
  if (!report.usage().empty()) worker.usage = *report.usage().rbegin();
  if (report.store_reachability().empty()) return;
  const v1::StoreReachability& stores = *report.store_reachability().rbegin();
  worker.reachable_groups.assign(stores.reachable_groups().begin(),
                                 stores.reachable_groups().end());
  worker.unreachable_groups.assign(stores.unreachable_groups().begin(),
                                   stores.unreachable_groups().end());
  UpdateTotals();
}

Key& Pool::InternKey(const std::string& digest, const std::string& tenant) {
  const auto [position, is_new] = keys_.try_emplace(digest);
  if (is_new) position->second = {.digest = digest, .tenant = tenant};
  return position->second;
}

void Pool::AddWorkingSet(WorkingSet& working_set) {
  working_set.id = next_working_set_id_++;
  for (const KeyNeed& need : working_set.needs) {
    const Key::User user{&working_set, &need.slice};
    need.key->users.push_back(user);
    for (Worker* holder : need.key->holders) {
      UpdateCopy(*holder, working_set, GetUsableBytes(user, holder->keys.at(need.key).limb_count),
                 0);
    }
  }
}

void Pool::RemoveWorkingSet(WorkingSet& working_set) {
  std::vector<uint64_t> ended_ids;
  for (const auto& [operation_id, load] : loads_) {
    if (load.working_set == &working_set) ended_ids.push_back(operation_id);
  }
  for (const uint64_t operation_id : ended_ids) EndLoad(operation_id);
  for (const KeyNeed& need : working_set.needs) {
    for (Worker* holder : need.key->holders)
      holder->copies_version += holder->copies.erase(working_set.id);
    std::vector<Key::User>& users = need.key->users;
    users.erase(std::find_if(users.begin(), users.end(), [&](const Key::User& user) {
      return user.working_set == &working_set;
    }));
    EraseKeyIfUnused(*need.key);
  }
  changes_.working_sets.erase(working_set.id);
}

void Pool::Enqueue(WorkingSet& working_set, const ReadyTask& task) {
  working_set.queue.insert(task);
  working_set.batch_share += task.batch_share;
  working_set.has_full_batch.reset();
  backlog_[working_set.id] = &working_set;
  if (working_set.needs.empty()) keyless_backlog_[working_set.id] = &working_set;
  changes_.working_sets[working_set.id] = &working_set;
}

void Pool::Dequeue(WorkingSet& working_set, const ReadyTask& task) {
  if (const auto queued = working_set.queue.extract(task)) {
    working_set.batch_share -= queued.value().batch_share;
    working_set.has_full_batch.reset();
  }
  if (!working_set.queue.empty()) return;
  working_set.backlog_time = TimePoint::max();
  backlog_.erase(working_set.id);
  keyless_backlog_.erase(working_set.id);
}

bool Pool::CanRun(const Worker& worker, const WorkingSet& working_set,
                  const TaskNeeds& needs) const {
  if (!worker.IsAvailable() || !worker.budgets.CanHold(needs)) return false;
  if (!bulk_tasks_.Admits(worker, working_set, needs)) return false;
  if (worker.budgets.key_bytes >= working_set.min_budget_bytes) return true;
  const auto& preferred_budgets =
      worker.unreachable_groups.empty() ? unimpaired_budgets_ : active_budgets_;
  return FindLargestBudgets(preferred_budgets,
                            {working_set.min_budget_bytes, needs.workspace_bytes}) == nullptr;
}

uint64_t Pool::GetMissingBytes(const Worker& worker, const WorkingSet& working_set) {
  const auto found = worker.copies.find(working_set.id);
  return working_set.key_bytes - (found == worker.copies.end() ? 0 : found->second.resident_bytes);
}

double Pool::GetLoadSeconds(const Worker& worker, const WorkingSet& working_set) const {
  const uint64_t missing_bytes = GetMissingBytes(worker, working_set);
  if (missing_bytes == 0) return 0;
  return GetFetchSeconds(missing_bytes) + costs_.GetEncodingSeconds(working_set.constant_bytes);
}

void Pool::MeasureTransfers(double elapsed_s, TimePoint now) {
  absl::flat_hash_set<const Worker*> receivers;
  for (const auto& [operation_id, load] : loads_) {
    if (GetMissingBytes(*load.worker, *load.working_set) > 0) receivers.insert(load.worker);
  }
  costs_.RecordTransferTime(elapsed_s * receivers.size(), now);
  constexpr double kDecaySeconds = 2;
  receiving_fraction_ *=
      std::exp(-ToSeconds(now - std::exchange(measurement_time_, now)) / kDecaySeconds);
  receiving_fraction_ += elapsed_s / kDecaySeconds * receivers.size() / workers_.size();
}

void Pool::BeginLoad(uint64_t operation_id, Worker& worker, WorkingSet& working_set,
                     KeySources& sources) {
  Load& load = loads_[operation_id];
  load = {.worker = &worker, .working_set = &working_set};
  // A worker transfers each key once, however many operations wait for it.
  const bool starts_transfer =
      working_set.lease_mode == v1::LEASE_MODE_STREAMED ||
      std::count(working_set.loaders.begin(), working_set.loaders.end(), &worker) == 0;
  if (starts_transfer) load.fetch_s = GetFetchSeconds(GetMissingBytes(worker, working_set));
  for (const KeyNeed& need : working_set.needs) {
    if (!starts_transfer || worker.GetResidentLimbCount(need.key) >= need.slice.limb_count)
      continue;
    Worker* peer = ChoosePeer(worker, need);
    if (peer == nullptr) {
      load.reads_store = true;
      continue;
    }
    const size_t index = std::find(load.peers.begin(), load.peers.end(), peer) - load.peers.begin();
    if (index == load.peers.size()) {
      load.peers.push_back(peer);
      ++peer->upload_count;
      *sources.Add()->mutable_peer() = peer->peer;
    }
    sources[index].add_key_digests(need.key->digest);
  }
  store_load_count_ += load.reads_store ? 1 : 0;
  ++worker.load_count;
  worker.loading_s += load.fetch_s;
  UpdateCopy(worker, working_set, 0, 1);
}

bool Pool::AreStoresBusy() const { return store_load_count_ >= kBusyStoreLoadCount; }

size_t Pool::CountLoads(const v1::GenerationIdentity& identity) const {
  return std::count_if(loads_.begin(), loads_.end(), [&](const auto& entry) {
    return IsSameGeneration(entry.second.working_set->plan->identity, identity);
  });
}

void Pool::EndLoad(uint64_t operation_id) {
  const auto found = loads_.find(operation_id);
  if (found == loads_.end()) return;
  const Load& load = found->second;
  for (Worker* peer : load.peers) --peer->upload_count;
  store_load_count_ -= load.reads_store ? 1 : 0;
  Worker& worker = *load.worker;
  worker.loading_s = --worker.load_count == 0 ? 0 : worker.loading_s - load.fetch_s;
  UpdateCopy(worker, *load.working_set, 0, -1);
  NotifyWorkerFreed(worker);
  loads_.erase(found);
}

void Pool::StartPrefetch(Worker& worker, WorkingSet& working_set, uint64_t rank) {
  const BoundPlan& plan = *working_set.plan;
  v1::Prefetch& prefetch = *GetCommand(worker).add_prefetches();
  prefetch.set_prefetch_id(AllocateOperationId());
  prefetch.set_rank(rank);
  *prefetch.mutable_identity() = plan.identity;
  *prefetch.mutable_manifest() = plan.manifest_reference;
  for (const KeyNeed& need : working_set.needs) *prefetch.add_keys() = need.slice.GetSlice();
  *prefetch.mutable_plan() = plan.plan_reference;
  if (!working_set.is_merged) {
    const std::vector<uint32_t>& stages = plan.groups[working_set.group_index].stages;
    prefetch.mutable_stages()->Add(stages.begin(), stages.end());
  }
  BeginLoad(prefetch.prefetch_id(), worker, working_set, *prefetch.mutable_key_sources());
  ++prefetch_count_;
}

v1::WorkerCommand& Pool::GetCommand(const Worker& worker) {
  const auto [position, is_new] = command_indexes_.try_emplace(worker.id, commands_.size());
  if (is_new) commands_.push_back({worker.name});
  return commands_[position->second].command;
}

std::vector<AddressedCommand> Pool::TakeCommands() {
  std::vector<AddressedCommand> commands;
  commands.reserve(commands_.size());
  for (AddressedCommand& command : commands_) {
    if (!command.worker.empty()) commands.push_back(std::move(command));
  }
  commands_.clear();
  command_indexes_.clear();
  return commands;
}

void Pool::ApplyResidency(Worker& worker,
                          const google::protobuf::RepeatedPtrField<v1::KeyResidency>& keys) {
  for (const v1::KeyResidency& key : keys) {
    SetResidentKey(worker, InternKey(key.key_digest(), key.tenant()),
                   {key.limb_count(), key.resident_bytes(), key.ring_degree()});
  }
}

void Pool::SetResidentKey(Worker& worker, Key& key, ResidentKey resident) {
  const uint32_t previous_limb_count = worker.GetResidentLimbCount(&key);
  const uint64_t previous_bytes = previous_limb_count > 0 ? worker.keys.at(&key).bytes : 0;
  if (worker.load_count > 0 && resident.limb_count > previous_limb_count) {
    costs_.RecordTransferredBytes(resident.bytes - previous_bytes);
  }
  worker.key_bytes += (resident.limb_count > 0 ? resident.bytes : 0) - previous_bytes;
  SetMembership(key.holders, worker, previous_limb_count > 0, resident.limb_count > 0);
  if (resident.limb_count > 0) {
    worker.keys[&key] = resident;
  } else {
    worker.keys.erase(&key);
  }
  for (const Key::User& user : key.users) {
    const int64_t added_bytes =
        GetUsableBytes(user, resident.limb_count) - GetUsableBytes(user, previous_limb_count);
    if (added_bytes != 0) UpdateCopy(worker, *user.working_set, added_bytes, 0);
  }
  EraseKeyIfUnused(key);
}

void Pool::UpdateCopy(Worker& worker, WorkingSet& working_set, int64_t added_bytes,
                      int added_load_count) {
  Copy& copy = worker.copies.try_emplace(working_set.id, Copy{&working_set}).first->second;
  const bool was_holder = copy.IsComplete();
  const bool was_loader = !was_holder && copy.load_count > 0;
  const bool was_partial = !was_holder && !was_loader && copy.resident_bytes > 0;
  copy.resident_bytes += added_bytes;
  copy.load_count += added_load_count;
  const bool is_holder = copy.IsComplete();
  const bool is_loader = !is_holder && copy.load_count > 0;
  SetMembership(working_set.holders, worker, was_holder, is_holder);
  SetMembership(working_set.loaders, worker, was_loader, is_loader);
  SetMembership(working_set.partial_holders, worker, was_partial,
                !is_holder && !is_loader && copy.resident_bytes > 0);
  if (was_holder != is_holder || was_loader != is_loader) {
    changes_.working_sets[working_set.id] = &working_set;
  }
  const bool changes_loads =
      added_load_count != 0 || (copy.load_count > 0 && was_holder != is_holder);
  if (was_loader && is_holder) {
    for (const auto& [operation_id, load] : loads_) {
      if (load.worker == &worker && load.working_set == &working_set) {
        completed_load_ids_.push_back(operation_id);
      }
    }
  }
  const bool is_empty = copy.resident_bytes == 0 && copy.load_count == 0;
  if (is_empty) worker.copies.erase(working_set.id);
  // Most calls are for one more or one fewer key of a partial copy.
  const bool stays_incomplete = (was_loader || was_partial) && !is_holder && !is_empty;
  if (!stays_incomplete || added_load_count != 0) ++worker.copies_version;
  if (changes_loads) UpdateLoadSummary(worker);
}

void Pool::EraseKeyIfUnused(Key& key) {
  if (key.holders.empty() && key.users.empty()) keys_.erase(keys_.find(key.digest));
}

Worker* Pool::ChoosePeer(const Worker& worker, const KeyNeed& need) const {
  if (tuning_.key_source == KeySourceChoice::kStore) return nullptr;
  const bool accepts_busy_peer = AreStoresBusy();
  const std::vector<Worker*>& holders = need.key->holders;
  Worker* best_peer = nullptr;
  for (size_t offset = 0; offset < std::min(holders.size(), kMaxPeerCandidateCount); ++offset) {
    Worker* peer = holders[(next_operation_id_ + offset) % holders.size()];
    if (peer == &worker || peer->is_stalled || peer->is_stopping || peer->is_cut_off ||
        peer->GetResidentLimbCount(need.key) < need.slice.limb_count ||
        (!accepts_busy_peer && !peer->IsIdle())) {
      continue;
    }
    if (best_peer == nullptr || std::tie(peer->upload_count, peer->running_s) <
                                    std::tie(best_peer->upload_count, best_peer->running_s)) {
      best_peer = peer;
    }
  }
  return best_peer;
}

void Pool::MarkCutOffWorkers() {
  // One worker of each kind, so that the outage of a group costs no time per pair of workers.
  const auto get_kind = [](const Worker* worker) {
    return std::tie(worker->budgets, worker->reachable_groups, worker->unreachable_groups);
  };
  std::vector<const Worker*> substitutes;
  for (const Worker* worker : workers_) {
    if (worker->is_draining || worker->is_stopping) continue;
    if (std::ranges::find(substitutes, get_kind(worker), get_kind) == substitutes.end()) {
      substitutes.push_back(worker);
    }
  }
  for (Worker* worker : workers_) {
    worker->is_cut_off = std::ranges::any_of(
        substitutes, [&](const Worker* other) { return CanReplace(*other, *worker); });
  }
}

void Pool::SetStalled(Worker& worker, bool is_stalled) {
  worker.is_stalled = is_stalled;
  UpdateUnimpairedBudgets();
}

void Pool::UpdateUnimpairedBudgets() {
  std::set<WorkerBudgets> budgets;
  for (const Worker* worker : workers_) {
    if (worker->IsAvailable() && worker->unreachable_groups.empty())
      budgets.insert(worker->budgets);
  }
  unimpaired_budgets_.assign(budgets.begin(), budgets.end());
}

void Pool::UpdateTotals() {
  MarkCutOffWorkers();
  UpdateUnimpairedBudgets();
  thread_count_ = 0;
  std::set<WorkerBudgets> attached;
  std::set<WorkerBudgets> active;
  for (const Worker* worker : workers_) {
    thread_count_ += worker->thread_count;
    attached.insert(worker->budgets);
    if (worker->IsActive()) active.insert(worker->budgets);
  }
  if (active.empty()) active = attached;
  if (std::ranges::equal(attached, attached_budgets_) &&
      std::ranges::equal(active, active_budgets_)) {
    return;
  }
  attached_budgets_.assign(attached.begin(), attached.end());
  active_budgets_.assign(active.begin(), active.end());
  ++budgets_version_;
}

}  // namespace keylease::scheduler
