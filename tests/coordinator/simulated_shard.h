// Two real coordinators per shard on the simulator, with a model of etcd, stores in memory, and a
// gateway and workers that speak only the coordinator's protocol.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <set>
#include <string>

#include "coordinator/coordinator.h"
#include "gateway/coordinator_client.h"
#include "runtime/combinators.h"
#include "tests/simulation/etcd_model/etcd_model.h"
#include "tests/store_fakes/in_memory_object_store.h"

namespace keylease::coordinator {

MATCHER_P(HasCode, code, std::string(GetErrorCodeName(code))) { return HasErrorCode(arg, code); }

inline constexpr char kTenant[] = "north";
inline constexpr char kGateway[] = "gateway-0";
// Those of the main shard.
inline const std::vector<std::string> kCoordinators = {"coordinator-0", "coordinator-1"};
inline const std::vector<std::string> kWorkers = {"worker-0", "worker-1", "worker-2"};

// Failures of the methods that return no status throw.
class SimulatedShard {
 public:
  using Response = absl::StatusOr<v1::TenantResponse>;

  // Starts every node, and adds kTenant.
  explicit SimulatedShard(uint64_t seed = 1, uint32_t shard_count = 1);
  ~SimulatedShard();

  // For a coordinator or a worker that is not running.
  void StartNode(const std::string& name);
  void StopWorkers();
  void StartWorkers();
  void RestartCoordinators();
  std::vector<std::string> ListCoordinators() const;
  std::string WaitForLeader(uint32_t shard_index = 0);
  v1::NodeStatus GetStatus(const std::string& name) { return coordinators_.at(name)->GetStatus(); }
  // Blocks the traffic in both directions.
  void CutLink(const std::string& first, const std::string& second);

  // Repeats an operator's call until a leader responds.
  template <typename Request, typename Result>
  absl::StatusOr<Result> CallOperator(Task<absl::StatusOr<Result>> (Term::*method)(Request),
                                      const std::type_identity_t<Request>& request) {
    while (true) {
      auto result = simulator.RunTask(coordinators_.at(WaitForLeader())->CallTerm(method, request));
      if (!IsRetryable(result.status())) return result;
    }
  }
  // Sends it once, to the first coordinator of the main shard that takes itself for the leader, and
  // abandons it after `timeout`.
  template <typename Request, typename Result>
  Task<absl::Status> SendOperatorCall(Task<absl::StatusOr<Result>> (Term::*method)(Request),
                                      std::type_identity_t<Request> request,
                                      Duration timeout = std::chrono::seconds(4)) {
    for (const std::string& name : kCoordinators) {
      if (!coordinators_.contains(name) || !GetStatus(name).leader()) continue;
      co_return (co_await WithTimeout(runtime_, timeout,
                                      coordinators_.at(name)->CallTerm(method, request)))
          .status();
    }
    co_return MakeError(ErrorCode::kUnavailable, "the main shard has no leader");
  }
  Task<absl::Status> RequestMove(v1::MoveTenantRequest request) {
    return SendOperatorCall(&Term::MoveTenant, std::move(request));
  }
  v1::GetShardResponse GetShard() { return CallOperator(&Term::GetShard, {}).value(); }
  void UpdateSettings(const v1::TenantSettings& settings, const std::string& tenant = kTenant);
  void MoveTenant(const std::string& tenant, uint32_t shard_index);
  // Creates the tenant, with a first generation and a plan that needs no key.
  void AddTenant(const std::string& name);
  // Makes it the plan of the tenant's later headers.
  void StorePlan(const std::string& tenant, const v1::Plan& plan);
  static v1::Plan CompilePlan();

  void ReportGatewayStoreState(bool lacks_stores) { gateway_->ReportStoreState(lacks_stores); }
  // Sends a request once, through the gateway.
  Task<Response> Send(std::string tenant, v1::TenantRequest request);
  // Repeats it while the error is UNAVAILABLE.
  Task<Response> SendUntilAvailable(std::string tenant, v1::TenantRequest request);
  Response Call(const std::string& tenant, const v1::TenantRequest& request) {
    return simulator.RunTask(SendUntilAvailable(tenant, request), std::chrono::hours(2));
  }
  v1::TenantRecord ReadTenant(const std::string& tenant = kTenant);

  v1::GenerationIdentity MakeNextIdentity(const std::string& tenant = kTenant);
  Task<absl::Status> CommitGeneration(v1::GenerationIdentity identity, bool is_immediate = false);
  void RegenerateKeys() {
    ASSERT_EQ(simulator.RunTask(CommitGeneration(MakeNextIdentity())), absl::OkStatus());
  }

  // For the last committed generation. `clock_offset` is that of the client.
  v1::JobHeader MakeHeader(const std::string& tenant = kTenant, Duration clock_offset = {});
  static v1::TenantRequest MakeAdmission(const v1::JobHeader& header, uint64_t payload_bytes);
  // Submits a job of one part, and returns it as accepted. Repeats after UNAVAILABLE.
  Task<absl::StatusOr<v1::JobRecord>> SubmitJob(v1::JobHeader header);
  // Stores an input under `admission`, and sends the acceptance once.
  Task<Response> StoreAndAccept(v1::JobHeader header, v1::Admission admission,
                                uint32_t wait_ms = 0);
  // The request of a gateway that holds the job's input, and sends its result.
  static v1::TenantRequest MakeHeldSubmission(const v1::JobHeader& header,
                                              uint32_t wait_ms = 30'000);
  // Sends that request, promotes the job on request, and returns it with its outcome. Repeats after
  // UNAVAILABLE.
  Task<absl::StatusOr<v1::JobRecord>> SubmitAndWait(v1::JobHeader header);
  // Drops the gateway's links and its held inputs. It must have no call in progress.
  void RestartGateway();
  Task<absl::StatusOr<v1::JobRecord>> WaitForOutcome(v1::JobHeader header);
  Task<absl::Status> DeleteJob(v1::JobHeader header);
  absl::Status Submit(const v1::JobHeader& header) {
    return simulator.RunTask(SubmitJob(header)).status();
  }
  // Returns the job's error, or DATA_LOSS if it has succeeded and a result is not in the stores.
  absl::Status CheckOutcome(const v1::JobHeader& header);
  absl::Status RunJob(const v1::JobHeader& header);
  void WaitUntilArchived();

  size_t CountObjects(const std::string& prefix) const;
  // Counts as a store does, which joins the ranges that overlap or adjoin.
  size_t CountTombstones(const std::string& prefix) const;

  simulation::Simulator simulator;
  simulation::EtcdModel etcd{simulator};
  const std::shared_ptr<store::InMemoryObjectStore::State> store_state =
      std::make_shared<store::InMemoryObjectStore::State>();
  // Coordinators that start later get these peers.
  v1::NodeConfig config;
  // Coordinators that start later keep a generation log below this directory, unless it is empty.
  std::filesystem::path generation_log_directory;
  // The coordinators whose store calls time out.
  std::set<std::string> cut_from_stores;
  // Workers that attach later report no store group, or a workspace that no job fits.
  std::set<std::string> workers_without_stores;
  std::set<std::string> small_workers;
  uint32_t worker_thread_count = 64;
  // The objects whose content only one replica has.
  std::set<std::string> unreplicated_names;
  // A coordinator takes a second to read this object.
  std::string slow_object_name;
  // The coordinators' quorum reads of archived jobs.
  size_t archive_read_count = 0;
  // Their deletions of results.
  size_t result_deletion_count = 0;
  // If set, the group of a worker's next result refuses it as full, but one replica keeps it.
  bool refuses_next_result = false;
  // The size of a result, if that exceeds the job identifier which it holds.
  size_t result_size = 0;
  // If set, workers report this name instead of their result's.
  std::string reported_result_name;
  std::vector<v1::StoreGroup> gateway_store_groups;
  // A worker waits this long before it stores a result, and again before it reports that.
  Duration task_step_duration{};
  // The held inputs that the gateway has sent to a worker.
  std::set<std::string> placed_input_names;
  // If set, workers find every held input damaged.
  bool damages_held_inputs = false;

 private:
  class StoreClient;
  class Worker;

  Task<void> RunCoordinator(std::string name, Runtime& runtime);
  Task<void> RunWorker(std::string name, Runtime& runtime);

  std::map<std::string, Coordinator*> coordinators_;
  // By tenant.
  std::map<std::string, v1::GenerationIdentity> identities_;
  std::map<std::string, uint32_t> home_groups_;
  std::map<std::string, std::string> plan_digests_;
  Runtime& runtime_ = simulator.AddNode(kGateway, Role::kGateway);
  store::InMemoryObjectStore stores_{runtime_, store_state};
  std::optional<gateway::CoordinatorClient> gateway_;
};

}  // namespace keylease::coordinator
