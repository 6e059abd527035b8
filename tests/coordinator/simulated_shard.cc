#include "tests/coordinator/simulated_shard.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "compiler/compiler.h"
#include "compiler/frontend/circuit.h"
#include "coordinator/message_checksum.h"
#include "net/node.h"
#include "store/client/object_kind.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;

constexpr char kCircuit[] = R"({
  "name": "double", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 4, "min": -1, "max": 1}],
  "nodes": [{"name": "y", "op": "add", "inputs": ["x", "x"]}],
  "outputs": ["y"]})";
constexpr char kInput[] = "input";

const ckks::Parameters& GetParameters() {
  static const ckks::Parameters kParameters = ckks::Parameters::FromName("model-256").value();
  return kParameters;
}

void AddPeer(v1::NodeConfig& config, const std::string& name, Role role,
             const std::string& shard = kMainShard) {
  v1::NodeDescription& peer = *config.add_peers();
  peer.set_name(name);
  peer.set_role(std::string(GetRoleName(role)));
  peer.set_address(name + ":1");
  peer.set_cell(shard);
}

}  // namespace

class SimulatedShard::StoreClient final : public store::InMemoryObjectStore {
 public:
  StoreClient(SimulatedShard& shard, std::string node_name, Runtime& runtime)
      : InMemoryObjectStore(runtime, shard.store_state),
        shard_(shard),
        name_(std::move(node_name)) {}

 private:
  template <typename Result>
  Task<Result> RunIfReachable(Task<Result> operation) {
    if (!shard_.cut_from_stores.contains(name_)) co_return co_await std::move(operation);
    co_await GetRuntime().Sleep(std::chrono::seconds(10));
    co_return MakeError(ErrorCode::kUnavailable, "no quorum");
  }

  Task<absl::Status> WriteObject(v1::ObjectReference reference, Buffer content) override {
    const bool is_refused = store::GetObjectKind(reference.name()) == store::ObjectKind::kResult &&
                            std::exchange(shard_.refuses_next_result, false);
    KL_CO_RETURN_IF_ERROR(
        co_await RunIfReachable(InMemoryObjectStore::WriteObject(reference, content)));
    co_return is_refused ? MakeError(ErrorCode::kDiskFull, "two replicas are full")
                         : absl::OkStatus();
  }
  Task<absl::StatusOr<Buffer>> ReadBytes(v1::ObjectReference reference, uint64_t offset,
                                         uint64_t length, store::RangeVerifier verify) override {
    if (reference.name() == shard_.slow_object_name)
      co_await GetRuntime().Sleep(std::chrono::seconds(1));
    co_return co_await InMemoryObjectStore::ReadBytes(std::move(reference), offset, length,
                                                      std::move(verify));
  }
  Task<absl::StatusOr<store::ScanResult>> ScanNames(uint32_t group, ScanOptions options) override {
    if (options.begin.find("/jobs/") != std::string::npos) ++shard_.archive_read_count;
    if (options.omit_missing_content && shard_.unreplicated_names.contains(options.begin)) {
      options.end = options.begin;
    }
    return RunIfReachable(InMemoryObjectStore::ScanNames(group, options));
  }
  Task<absl::Status> DeleteNames(uint32_t group, std::string begin, std::string end) override {
    if (begin.find("/results/") != std::string::npos) ++shard_.result_deletion_count;
    return RunIfReachable(InMemoryObjectStore::DeleteNames(group, begin, end));
  }

  SimulatedShard& shard_;
  const std::string name_;
};

// Reads each task's input, and stores a result.
class SimulatedShard::Worker {
 public:
  Worker(SimulatedShard& shard, std::string name, Runtime& runtime)
      : shard_(shard),
        name_(std::move(name)),
        stores_(shard, name_, runtime),
        link_(runtime, GetCoordinatorEndpoints(shard.config, "main"),
              {[this] { SendHello(); }, std::bind_front(&Worker::HandleMessage, this),
               [this] { tasks_.CancelTasks(); }, [this] { return MakeHeartbeat(); }}) {}

 private:
  v1::Heartbeat MakeHeartbeat() const {
    v1::Heartbeat heartbeat;
    heartbeat.set_lacks_stores(shard_.workers_without_stores.contains(name_));
    heartbeat.set_budget_bytes(uint64_t{shard_.small_workers.contains(name_) ? 1U : 2U} << 30);
    return heartbeat;
  }

  void SendHello() {
    v1::WorkerHello& hello = *link_.GetOutbox()->mutable_hello();
    hello.set_incarnation(1);
    hello.set_key_budget_bytes(1 << 30);
    hello.set_workspace_budget_bytes(1 << 30);
    hello.set_max_task_workspace_bytes(1 << 30);
    hello.set_task_workspace_bytes(1 << 30);
    hello.set_thread_count(shard_.worker_thread_count);
    if (shard_.small_workers.contains(name_)) {
      hello.set_workspace_budget_bytes(1);
      hello.set_max_task_workspace_bytes(1);
      hello.set_task_workspace_bytes(1);
    }
    if (shard_.workers_without_stores.contains(name_)) {
      link_.GetOutbox()->mutable_report()->add_store_reachability()->add_unreachable_groups(0);
    }
  }

  void HandleMessage(v1::CoordinatorToWorker& message) {
    link_.GetOutbox()->mutable_applied_minimum_generations()->MergeFrom(
        message.minimum_generations());
    for (const v1::Task& task : message.command().tasks()) tasks_.Spawn(RunTask(task));
  }

  Task<absl::Status> ReadInput(const v1::ObjectReference& input) {
    bool is_intact = !shard_.damages_held_inputs;
    if (!IsHeldInput(input.name())) is_intact = (co_await stores_.Get(input)).ok();
    for (int count = 0;
         IsHeldInput(input.name()) && !shard_.placed_input_names.contains(input.name()); ++count) {
      if (count == 1000) co_return MakeError(ErrorCode::kUnavailable, "no gateway sent the input");
      co_await stores_.GetRuntime().Sleep(milliseconds(2));
    }
    co_return is_intact ? absl::OkStatus() : MakeError(ErrorCode::kInvalidInput, "no input");
  }

  Task<absl::StatusOr<v1::ObjectReference>> ComputeResult(const v1::Task& task) {
    KL_CO_RETURN_IF_ERROR(co_await ReadInput(task.input()));
    const Duration step_duration = shard_.task_step_duration;
    if (step_duration != Duration()) co_await stores_.GetRuntime().Sleep(step_duration);
    auto object = co_await stores_.PutInAnyGroup(
        task.result_name(),
        Buffer(fmt::format("{:<{}}", task.header().job_id(), shard_.result_size)));
    if (step_duration != Duration()) co_await stores_.GetRuntime().Sleep(step_duration);
    co_return object;
  }

  Task<void> RunTask(v1::Task task) {
    absl::StatusOr<v1::ObjectReference> object = co_await ComputeResult(task);
    v1::TaskResult& result = *link_.GetOutbox()->mutable_report()->add_results();
    result.set_task_id(task.task_id());
    if (!object.ok()) {
      *result.mutable_trace()->mutable_error() = ToErrorProto(object.status());
      co_return;
    }
    if (!shard_.reported_result_name.empty()) object->set_name(shard_.reported_result_name);
    *result.mutable_result() = *object;
  }

  SimulatedShard& shard_;
  const std::string name_;
  StoreClient stores_;
  net::CoordinatorLink<v1::CoordinatorToWorker, v1::WorkerToCoordinator> link_;
  TaskGroup tasks_;
};

SimulatedShard::SimulatedShard(uint64_t seed, uint32_t shard_count) : simulator(seed) {
  for (uint32_t index = 0; index < 2 * shard_count; ++index) {
    AddPeer(config, fmt::format("coordinator-{}", index), Role::kCoordinator,
            GetShardName(index / 2));
  }
  for (const char* name : {"store-0", "store-1", "store-2"}) AddPeer(config, name, Role::kStore);
  RestartGateway();
  for (const std::string& name : ListCoordinators()) StartNode(name);
  StartWorkers();
  AddTenant(kTenant);
}

SimulatedShard::~SimulatedShard() {
  StopWorkers();
  for (const std::string& name : ListCoordinators()) simulator.CrashNode(name);
  // Otherwise a record has changed without its checksum, and a takeover has hidden that.
  EXPECT_EQ(GetMemoryFaultCounter().Value(), 0);
}

void SimulatedShard::RestartGateway() {
  placed_input_names.clear();
  gateway_.emplace(runtime_, config, [this](const v1::CoordinatorToGateway& message) {
    for (const v1::Placement& placement : message.placements()) {
      placed_input_names.insert(placement.input_name());
    }
    if (message.store_groups().empty()) return;
    gateway_store_groups.assign(message.store_groups().begin(), message.store_groups().end());
  });
}

Task<void> SimulatedShard::RunCoordinator(std::string name, Runtime& runtime) {
  v1::NodeConfig own_config = config;
  *own_config.mutable_node() = *std::ranges::find(config.peers(), name, &v1::NodeDescription::name);
  const auto create_store_client = [this, name](Runtime& client_runtime, bool /*is_background*/) {
    return std::make_unique<StoreClient>(*this, name, client_runtime);
  };
  CoordinatorEnvironment environment{etcd.Connect(runtime, name), create_store_client};
  if (!generation_log_directory.empty()) {
    std::filesystem::create_directories(generation_log_directory / name);
    own_config.set_generation_log_directory(generation_log_directory / name);
    environment.generation_log =
        std::make_shared<GenerationLog>(generation_log_directory / name, name);
  }
  const auto coordinator = Coordinator::Create(runtime, own_config, std::move(environment)).value();
  coordinators_[name] = coordinator.get();
  const absl::Cleanup unregister = [&] { coordinators_.erase(name); };
  co_await WaitUntilCancelled();
}

Task<void> SimulatedShard::RunWorker(std::string name, Runtime& runtime) {
  const Worker worker(*this, std::move(name), runtime);
  co_await WaitUntilCancelled();
}

void SimulatedShard::StartNode(const std::string& name) {
  const bool is_worker = name.starts_with("worker");
  simulator.StartNode(name, is_worker ? Role::kWorker : Role::kCoordinator,
                      [=, this](Runtime& runtime) {
                        return is_worker ? RunWorker(name, runtime) : RunCoordinator(name, runtime);
                      });
}

void SimulatedShard::StopWorkers() {
  for (const std::string& name : kWorkers) {
    simulator.CrashNode(name, simulation::Simulator::Crash::kProcess);
  }
}

void SimulatedShard::StartWorkers() {
  for (const std::string& name : kWorkers) StartNode(name);
}

void SimulatedShard::RestartCoordinators() {
  for (const std::string& name : ListCoordinators()) {
    simulator.CrashNode(name, simulation::Simulator::Crash::kProcess);
  }
  for (const std::string& name : ListCoordinators()) StartNode(name);
}

std::vector<std::string> SimulatedShard::ListCoordinators() const {
  std::vector<std::string> names;
  for (const auto& node : GetPeers(config, Role::kCoordinator)) names.push_back(node.name());
  return names;
}

std::string SimulatedShard::WaitForLeader(uint32_t shard_index) {
  while (true) {
    for (const Endpoint& endpoint : GetCoordinatorEndpoints(config, GetShardName(shard_index))) {
      const std::string& name = endpoint.node_name;
      if (coordinators_.contains(name) && GetStatus(name).leader()) return name;
    }
    if (simulator.GetElapsedTime() > std::chrono::days(1)) throw std::runtime_error("no leader");
    simulator.RunFor(milliseconds(10));
  }
}

void SimulatedShard::CutLink(const std::string& first, const std::string& second) {
  simulator.SetLink(first, second, {.is_blocked = true});
  simulator.SetLink(second, first, {.is_blocked = true});
}

void SimulatedShard::UpdateSettings(const v1::TenantSettings& settings, const std::string& tenant) {
  v1::UpdateTenantRequest request;
  request.set_name(tenant);
  *request.mutable_settings() = settings;
  CallOperator(&Term::UpdateTenant, request).value();
}

void SimulatedShard::MoveTenant(const std::string& tenant, uint32_t shard_index) {
  v1::MoveTenantRequest request;
  request.set_name(tenant);
  request.set_shard(GetShardName(shard_index));
  CallOperator(&Term::MoveTenant, request).value();
}

void SimulatedShard::AddTenant(const std::string& name) {
  v1::CreateTenantRequest request;
  request.set_name(name);
  request.set_allow_existing(true);
  home_groups_[name] = CallOperator(&Term::CreateTenant, request).value().home_group();
  StorePlan(name, CompilePlan());
  EXPECT_EQ(simulator.RunTask(CommitGeneration(MakeNextIdentity(name))), absl::OkStatus());
}

v1::Plan SimulatedShard::CompilePlan() {
  static const v1::Plan kPlan =
      compiler::Compile(compiler::ParseCircuit(kCircuit).value(), GetParameters()).value();
  return kPlan;
}

void SimulatedShard::StorePlan(const std::string& tenant, const v1::Plan& plan) {
  const Buffer bytes(plan.SerializeAsString());
  const std::string& digest = plan_digests_[tenant] = ComputeDigest(bytes.GetView());
  simulator.RunTask(stores_.Put(home_groups_.at(tenant), GetPlanName(tenant, digest), bytes))
      .value();
}

Task<SimulatedShard::Response> SimulatedShard::Send(std::string tenant, v1::TenantRequest request) {
  request.set_tenant(std::move(tenant));
  return gateway_->Call(std::move(request));
}

Task<SimulatedShard::Response> SimulatedShard::SendUntilAvailable(std::string tenant,
                                                                  v1::TenantRequest request) {
  while (true) {
    Response response = co_await Send(tenant, request);
    if (!HasErrorCode(response.status(), ErrorCode::kUnavailable)) co_return response;
    co_await runtime_.Sleep(milliseconds(10));
  }
}

v1::TenantRecord SimulatedShard::ReadTenant(const std::string& tenant) {
  v1::TenantRequest request;
  request.mutable_read_tenant();
  return Call(tenant, request).value().tenant();
}

v1::GenerationIdentity SimulatedShard::MakeNextIdentity(const std::string& tenant) {
  v1::GenerationIdentity identity;
  identity.set_tenant(tenant);
  identity.set_generation(identities_[tenant].generation() + 1);
  identity.set_secret_key_id(runtime_.GenerateRandomBytes(16));
  identity.set_parameters_digest(GetParameters().GetDigest());
  return identity;
}

Task<absl::Status> SimulatedShard::CommitGeneration(v1::GenerationIdentity identity,
                                                    bool is_immediate) {
  const std::string& tenant = identity.tenant();
  v1::TenantRequest request;
  *request.mutable_begin_key_upload() = identity;
  KL_CO_ASSIGN_OR_RETURN(const auto upload, co_await SendUntilAvailable(tenant, request));
  v1::Manifest manifest;
  manifest.set_format_version(kManifestVersion);
  *manifest.mutable_identity() = identity;
  *manifest.mutable_parameters() = GetParameters().ToProto();
  const Buffer bytes(manifest.SerializeAsString());
  v1::TenantRequest::CommitManifest& commit = *request.mutable_commit_manifest();
  commit.set_immediate(is_immediate);
  commit.set_circuit_revision(upload.tenant().circuit_revision());
  *commit.mutable_generation()->mutable_identity() = identity;
  KL_CO_ASSIGN_OR_RETURN(*commit.mutable_generation()->mutable_manifest(),
                         co_await stores_.Put(upload.tenant().home_group(),
                                              GetManifestName(tenant, identity.secret_key_id(),
                                                              ComputeDigest(bytes.GetView())),
                                              bytes));
  KL_CO_RETURN_IF_ERROR((co_await SendUntilAvailable(tenant, request)).status());
  identities_[tenant] = identity;
  co_return absl::OkStatus();
}

v1::JobHeader SimulatedShard::MakeHeader(const std::string& tenant, Duration clock_offset) {
  v1::JobHeader header;
  header.set_job_id(
      FormatJobIdPrefix(runtime_.GetUnixMilliseconds() + clock_offset / milliseconds(1)) +
      EncodeHex(runtime_.GenerateRandomBytes(10)));
  *header.mutable_identity() = identities_.at(tenant);
  header.set_plan_digest(plan_digests_.at(tenant));
  header.set_record_count(1);
  return header;
}

v1::TenantRequest SimulatedShard::MakeAdmission(const v1::JobHeader& header,
                                                uint64_t payload_bytes) {
  v1::TenantRequest request;
  *request.mutable_admit_job() = header;
  request.set_payload_bytes(payload_bytes);
  return request;
}

Task<absl::StatusOr<v1::JobRecord>> SimulatedShard::SubmitJob(v1::JobHeader header) {
  const std::string& tenant = header.identity().tenant();
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(
        const v1::TenantResponse admitted,
        co_await SendUntilAvailable(tenant, MakeAdmission(header, std::size(kInput) - 1)));
    if (admitted.has_job()) co_return admitted.job();
    const Response accepted = co_await StoreAndAccept(header, admitted.admission());
    if (accepted.ok()) co_return accepted->job();
    if (!HasErrorCode(accepted.status(), ErrorCode::kUnavailable)) co_return accepted.status();
  }
}

Task<SimulatedShard::Response> SimulatedShard::StoreAndAccept(v1::JobHeader header,
                                                              v1::Admission admission,
                                                              uint32_t wait_ms) {
  const auto input = co_await stores_.PutInAnyGroup(
      fmt::format("{}0-{:x}", admission.input_prefix(), runtime_.GenerateRandom()), Buffer(kInput));
  if (!input.ok()) co_return MakeError(ErrorCode::kUnavailable, input.status().ToString());
  v1::TenantRequest request;
  *request.mutable_accept_job()->mutable_header() = header;
  *request.mutable_accept_job()->add_inputs() = *input;
  request.mutable_accept_job()->set_wait_ms(wait_ms);
  request.mutable_held_input()->set_digest(ComputeDigest(kInput));
  if (wait_ms > 0) request.set_result_part_index(0);
  co_return co_await Send(header.identity().tenant(), request);
}

v1::TenantRequest SimulatedShard::MakeHeldSubmission(const v1::JobHeader& header,
                                                     uint32_t wait_ms) {
  v1::TenantRequest request = MakeAdmission(header, std::size(kInput) - 1);
  request.mutable_held_input()->set_digest(ComputeDigest(kInput));
  request.mutable_held_input()->set_wait_ms(wait_ms);
  request.set_result_part_index(0);
  return request;
}

Task<absl::StatusOr<v1::JobRecord>> SimulatedShard::SubmitAndWait(v1::JobHeader header) {
  while (true) {
    Response response =
        co_await SendUntilAvailable(header.identity().tenant(), MakeHeldSubmission(header));
    if (response.ok() && response->has_admission()) {
      response = co_await StoreAndAccept(header, response->admission(), /*wait_ms=*/30'000);
    }
    if (HasErrorCode(response.status(), ErrorCode::kUnavailable)) continue;
    KL_CO_RETURN_IF_ERROR(response.status());
    if (response->job().state() > v1::JOB_STATE_RUNNING) co_return response->job();
  }
}

Task<absl::StatusOr<v1::JobRecord>> SimulatedShard::WaitForOutcome(v1::JobHeader header) {
  v1::TenantRequest request;
  request.mutable_read_job()->set_job_id(header.job_id());
  request.mutable_read_job()->set_wait_ms(30'000);
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(const v1::TenantResponse response,
                           co_await SendUntilAvailable(header.identity().tenant(), request));
    if (response.job().state() > v1::JOB_STATE_RUNNING) co_return response.job();
  }
}

Task<absl::Status> SimulatedShard::DeleteJob(v1::JobHeader header) {
  v1::TenantRequest request;
  request.set_delete_job(header.job_id());
  absl::Status status = (co_await SendUntilAvailable(header.identity().tenant(), request)).status();
  co_return HasErrorCode(status, ErrorCode::kDeleted) ? absl::OkStatus() : status;
}

absl::Status SimulatedShard::CheckOutcome(const v1::JobHeader& header) {
  KL_ASSIGN_OR_RETURN(const v1::JobRecord job,
                      simulator.RunTask(WaitForOutcome(header), std::chrono::hours(2)));
  KL_RETURN_IF_ERROR(FromErrorProto(job.error()));
  if (job.results_size() == 1 && simulator.RunTask(stores_.Get(job.results(0))).ok()) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kDataLoss, "the result is not in the stores");
}

absl::Status SimulatedShard::RunJob(const v1::JobHeader& header) {
  KL_RETURN_IF_ERROR(Submit(header));
  return CheckOutcome(header);
}

void SimulatedShard::WaitUntilArchived() {
  for (int count = 0; GetShard().recent_job_count() > GetShard().open_job_count(); ++count) {
    if (count == 600) throw std::runtime_error("the finished jobs stay in etcd");
    simulator.RunFor(std::chrono::seconds(1));
  }
}

size_t SimulatedShard::CountTombstones(const std::string& prefix) const {
  size_t tombstone_count = 0;
  for (const auto& [index, group] : store_state->groups) {
    std::string covered_end;
    for (const auto& [begin, end] :
         std::set(group.deleted_ranges.begin(), group.deleted_ranges.end())) {
      if (!begin.starts_with(prefix)) continue;
      if (begin > covered_end) ++tombstone_count;
      covered_end = std::max(covered_end, end);
    }
  }
  return tombstone_count;
}

size_t SimulatedShard::CountObjects(const std::string& prefix) const {
  size_t object_count = 0;
  for (const auto& [index, group] : store_state->groups) {
    object_count += std::distance(group.objects.lower_bound(prefix),
                                  group.objects.lower_bound(GetPrefixEnd(prefix)));
  }
  return object_count;
}

}  // namespace keylease::coordinator
