#include "worker/worker_node.h"

#include <fmt/format.h>
#include <malloc.h>

#include <cmath>
#include <optional>

#include "base/logging.h"
#include "base/metrics.h"
#include "ckks/ring/memory_pool.h"
#include "keylease/v1/coordinator.pb.h"
#include "net/frames/coordinator_link.h"
#include "net/frames/server.h"
#include "net/node_host.h"
#include "store/client/quorum_store.h"
#include "store/client/store_monitor.h"
#include "worker/peer_service.h"
#include "worker/tasks/prefetcher.h"

namespace keylease::worker {
namespace {

constexpr std::chrono::seconds kMetricsInterval{1};
constexpr std::chrono::seconds kStopAcknowledgmentTimeout{1};
constexpr std::chrono::seconds kStoreProbeInterval{1};
// An idle worker's interval grows with the pool, so that a group's load does not.
constexpr std::chrono::milliseconds kIdleStoreProbeIntervalPerWorker{50};
constexpr std::chrono::seconds kMaxIdleStoreProbeInterval{30};
// In an outage of a group, every worker has ceased to list it as reachable within this time. So the
// scheduler does not prefer the workers that notice the outage last.
constexpr std::chrono::seconds kStoreFailureTimeout{3};
constexpr std::chrono::milliseconds kStoreReportInterval{250};
// Beside the budgets, for the inputs that gateways send ahead of their computation.
constexpr uint64_t kHeldInputBytesPerThread = uint64_t{32} << 20;
// With the loop, these are the four threads beside the compute threads.
constexpr size_t kHashingThreadCount = 2;
constexpr size_t kDiskThreadCount = 1;

// Only transfer buffers and messages use malloc. One arena reuses them across all threads, where
// an arena per thread would each retain its own peak. Fixed thresholds keep a freed buffer mapped
// for the next task, which then takes no page faults.
void ConfigureAllocators(const WorkerOptions& options) {
  ckks::SetMaxIdleBytes(options.idle_block_bytes, options.key_budget_bytes);
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  mallopt(M_TRIM_THRESHOLD, 32 << 20);
}

class WorkerNode final : public HostedNode {
 public:
  WorkerNode(Runtime& runtime, const v1::NodeConfig& config, const WorkerOptions& options,
             std::unique_ptr<store::ObjectStore> stores,
             std::unique_ptr<KeyDiskCache> key_disk_cache, std::unique_ptr<FaultMonitor> faults,
             std::unique_ptr<Listener> listener)
      : HostedNode(config.node()),
        runtime_(runtime),
        description_(config.node()),
        options_(options),
        stores_(std::move(stores)),
        key_disk_cache_(std::move(key_disk_cache)),
        faults_(std::move(faults)),
        caches_(environment_, std::filesystem::path(config.data_directory()) / "spilled-values"),
        coordinators_(GetCoordinatorEndpoints(config, config.node().cell())),
        server_(runtime, std::move(listener),
                {.allowed_roles = {Role::kWorker, Role::kGateway},
                 .handle_request =
                     [this](const Identity& peer, net::Message request) {
                       return peer.role == Role::kGateway
                                  ? payloads_.HandleRequest(std::move(request))
                                  : peer_service_.HandleRequest(std::move(request));
                     },
                 .get_status = [this] { return GetStatus(); }}) {
    CreateLink();
    caches_.values.SetLossHandler(
        [this](uint64_t task_id) { reports_.GetReport().add_lost_task_ids(task_id); });
    background_tasks_.Spawn(SendReports());
    background_tasks_.Spawn(SuspendAfterFaults());
    UpdateMetrics();
    background_tasks_.Spawn(
        RunPeriodically(runtime, kMetricsInterval, [this] { UpdateMetrics(); }));
    background_tasks_.Spawn(
        RunPeriodically(runtime, kStoreReportInterval, [this] { ReportStoreReachability(); }));
  }

  void FillStatus(v1::NodeStatus& status) const override {
    if (!link_) {
      const double remaining_s = std::ceil(ToSeconds(suspension_end_time_ - runtime_.GetTime()));
      ReportProblem(status,
                    fmt::format("takes no work for {} s, because {} tasks have had hardware "
                                "faults; check the machine's memory and processors",
                                remaining_s, faults_->GetFaultCount()));
    } else if (!link_->IsAttached()) {
      ReportProblem(status, "not attached to a coordinator");
      if (!link_->GetRefusal().ok())
        ReportProblem(status, std::string(link_->GetRefusal().message()));
    }
    const std::vector<uint32_t> groups = store_monitor_.ListUnreachableGroups(kStoreFailureTimeout);
    if (!groups.empty() && groups.size() == stores_->GetGroupIndexes().size()) {
      ReportProblem(status, "the worker reaches no quorum of any store group");
    } else if (status.serving() && !groups.empty()) {
      status.set_is_degraded(true);
      status.set_detail(
          fmt::format("the worker reaches no quorum of store group {}", fmt::join(groups, ", ")));
    }
    if (status.serving() && caches_.values.HasFailedRecently()) {
      status.set_is_degraded(true);
      status.set_detail("cannot write intermediate values to the data directory; check its disk");
    }
    if (status.serving() && faults_->IsProbationUnrecorded()) {
      status.set_is_degraded(true);
      status.set_detail("cannot record its probation in the data directory; check its disk");
    }
    const v1::WorkerUsage usage = GetUsage();
    status.set_key_budget_bytes(options_.key_budget_bytes);
    status.set_resident_key_bytes(usage.resident_key_bytes());
    status.set_peak_key_bytes(usage.peak_key_bytes());
    status.set_fetched_key_bytes(usage.total_store_key_bytes() + usage.total_peer_key_bytes());
  }

  // Tells the scheduler that the tasks which end now have not crashed the worker.
  Task<void> PrepareToStop() override {
    if (!link_ || !link_->IsAttached()) co_return;
    tasks_.CancelAllTasks();
    reports_.GetReport().set_is_stopping(true);
    co_await WhenAny(runtime_, stop_acknowledged_.Wait(),
                     runtime_.Sleep(kStopAcknowledgmentTimeout));
  }

 private:
  void CreateLink() {
    link_.emplace(
        runtime_, coordinators_,
        Link::Handlers{.on_attach = std::bind_front(&WorkerNode::SendHello, this),
                       .on_message = std::bind_front(&WorkerNode::HandleMessage, this),
                       .on_detach = std::bind_front(&WorkerNode::HandleDetach, this),
                       .describe_node = std::bind_front(&WorkerNode::MakeHeartbeat, this)});
  }

  Duration GetMaxStoreProbeInterval() const {
    // Work that waits for the stores has arrived recently, or has leased its keys.
    const bool is_idle = runtime_.GetTime() > last_work_time_ + kStoreProbeInterval &&
                         GetUsage().leased_key_bytes() == 0;
    if (!link_ || !is_idle) return kStoreProbeInterval;
    return std::min<Duration>(link_->GetWorkerCount() * kIdleStoreProbeIntervalPerWorker,
                              kMaxIdleStoreProbeInterval);
  }

  v1::Heartbeat MakeHeartbeat() const {
    v1::Heartbeat heartbeat;
    heartbeat.set_lacks_stores(!reported_reachability_.unreachable_groups().empty());
    heartbeat.set_budget_bytes(options_.key_budget_bytes + options_.workspace_budget_bytes);
    return heartbeat;
  }

  Task<void> SuspendAfterFaults() {
    while (true) {
      const Duration duration = co_await faults_->WaitForSuspension();
      LogEvent(LogLevel::kError, "worker_suspended",
               {{"fault_count", faults_->GetFaultCount()}, {"duration_s", ToSeconds(duration)}});
      co_await PrepareToStop();
      link_.reset();
      HandleDetach();
      suspension_end_time_ = runtime_.GetTime() + duration;
      co_await runtime_.Sleep(duration);
      CreateLink();
    }
  }

  void SendHello() {
    reports_.TakeReport();
    reported_reachability_.Clear();
    ReportStoreReachability();
    v1::WorkerHello& hello = *link_->GetOutbox()->mutable_hello();
    hello.set_name(description_.name());
    hello.set_address(description_.address());
    hello.set_incarnation(incarnation_);
    hello.set_key_budget_bytes(options_.key_budget_bytes);
    hello.set_workspace_budget_bytes(options_.workspace_budget_bytes);
    hello.set_task_workspace_bytes(options_.task_workspace_bytes);
    hello.set_max_task_workspace_bytes(options_.max_task_workspace_bytes);
    hello.set_shares_key_budget(options_.SharesKeyBudget());
    hello.set_max_shared_chunk_count(options_.max_shared_chunk_count);
    hello.set_thread_count(options_.thread_count);
    caches_.keys.ListResidentKeys(hello);
    for (std::string& digest : key_disk_cache_->ListKeyDigests())
      hello.add_disk_key_digests(std::move(digest));
    *hello.mutable_usage() = GetUsage();
    LogEvent(LogLevel::kInfo, "worker_attached",
             {{"resident_key_count", hello.keys_size()},
              {"disk_key_count", hello.disk_key_digests_size()}});
  }

  void ReportStoreReachability() {
    const std::vector<uint32_t> reachable = store_monitor_.ListReachableGroups();
    const std::vector<uint32_t> unreachable =
        store_monitor_.ListUnreachableGroups(kStoreFailureTimeout);
    if (std::ranges::equal(reachable, reported_reachability_.reachable_groups()) &&
        std::ranges::equal(unreachable, reported_reachability_.unreachable_groups())) {
      return;
    }
    reported_reachability_.mutable_reachable_groups()->Assign(reachable.begin(), reachable.end());
    reported_reachability_.mutable_unreachable_groups()->Assign(unreachable.begin(),
                                                                unreachable.end());
    *reports_.GetReport().add_store_reachability() = reported_reachability_;
  }

  void HandleDetach() {
    LogEvent(LogLevel::kInfo, "worker_detached");
    tasks_.CancelAllTasks();
    prefetcher_.CancelAllPrefetches();
  }

  void HandleMessage(v1::CoordinatorToWorker& message) {
    const auto& groups = message.store_groups();
    if (!groups.empty()) stores_->SetGroups({groups.begin(), groups.end()});
    if (!message.minimum_generations().empty()) ApplyMinimumGenerations(message);
    if (!message.has_command()) return;
    v1::WorkerCommand& command = *message.mutable_command();
    for (const std::string& digest : command.demoted_key_digests()) caches_.keys.Demote(digest);
    if (!command.tasks().empty() || !command.prefetches().empty()) {
      last_work_time_ = runtime_.GetTime();
    }
    tasks_.StartTasks(*command.mutable_tasks());
    for (v1::Prefetch& prefetch : *command.mutable_prefetches()) {
      prefetcher_.StartPrefetch(std::move(prefetch));
    }
    for (const uint64_t id : command.cancelled_task_ids()) tasks_.CancelTask(id);
    for (const uint64_t id : command.released_task_ids()) caches_.values.Drop(id);
    if (command.acknowledges_stop()) stop_acknowledged_.NotifyAll();
  }

  void ApplyMinimumGenerations(const v1::CoordinatorToWorker& message) {
    for (const v1::MinimumGeneration& minimum : message.minimum_generations()) {
      caches_.keys.RaiseMinimumGeneration(minimum.tenant(), minimum.generation());
      const bool is_tenant_deleted = minimum.generation() == UINT64_MAX;
      if (is_tenant_deleted) {
        caches_.workspace.DropEntries(caches_.catalog.DropTenant(minimum.tenant()));
      }
    }
    tasks_.FailRetiredTasks();
    prefetcher_.EndRetiredPrefetches();
    caches_.keys.DropRetiredKeys();
    SendReport();
    link_->GetOutbox()->mutable_applied_minimum_generations()->MergeFrom(
        message.minimum_generations());
  }

  Task<void> SendReports() {
    while (true) {
      co_await reports_.WaitForReport();
      SendReport();
    }
  }

  // Without a coordinator the report is dropped, because the next hello describes the caches.
  void SendReport() {
    v1::WorkerReport report = reports_.TakeReport();
    v1::WorkerToCoordinator* outbox = link_ ? link_->GetOutbox() : nullptr;
    if (outbox == nullptr) return;
    *report.add_usage() = GetUsage();
    if (outbox->has_report()) {
      outbox->mutable_report()->MergeFrom(report);
    } else {
      *outbox->mutable_report() = std::move(report);
    }
  }

  v1::WorkerUsage GetUsage() const {
    v1::WorkerUsage usage;
    caches_.keys.FillUsage(usage);
    caches_.workspace.FillUsage(usage);
    usage.set_catalog_bytes(caches_.catalog.GetChargedBytes());
    usage.set_is_on_probation(faults_->IsOnProbation());
    return usage;
  }

  void UpdateMetrics() const {
    const v1::WorkerUsage usage = GetUsage();
    const auto set_memory = [](const char* kind, uint64_t byte_count) {
      GetGauge("worker_memory_bytes", "Budgets and their use", {{"kind", kind}})
          .Set(static_cast<double>(byte_count));
    };
    set_memory("key_budget", options_.key_budget_bytes);
    set_memory("resident_keys", usage.resident_key_bytes());
    set_memory("leased_keys", usage.leased_key_bytes());
    set_memory("peak_keys", usage.peak_key_bytes());
    set_memory("workspace_budget", options_.workspace_budget_bytes);
    set_memory("victim_cache", caches_.victims.GetByteCount());
    set_memory("workspace", usage.workspace_bytes());
    set_memory("catalog", usage.catalog_bytes());
    GetGauge("worker_probation", "Whether every task runs twice after a hardware fault")
        .Set(faults_->IsOnProbation() ? 1 : 0);
    const auto set_traffic = [](const char* source, uint64_t total_bytes) {
      prometheus::Counter& counter =
          GetCounter("worker_fetched_key_bytes_total", "Key bytes received", {{"source", source}});
      counter.Increment(static_cast<double>(total_bytes) - counter.Value());
    };
    set_traffic("store", usage.total_store_key_bytes());
    set_traffic("peer", usage.total_peer_key_bytes());
    set_traffic("disk", usage.total_disk_key_bytes());
  }

  using Link = net::CoordinatorLink<v1::CoordinatorToWorker, v1::WorkerToCoordinator>;

  Runtime& runtime_;
  const v1::NodeDescription description_;
  const WorkerOptions options_;
  const uint64_t incarnation_ = runtime_.GenerateRandom();
  const std::unique_ptr<store::ObjectStore> stores_;
  store::StoreMonitor store_monitor_{runtime_, *stores_, kStoreProbeInterval,
                                     [this] { return GetMaxStoreProbeInterval(); }};
  v1::StoreReachability reported_reachability_;
  PeerClient peers_{runtime_};
  const std::unique_ptr<KeyDiskCache> key_disk_cache_;
  const std::unique_ptr<FaultMonitor> faults_;
  ReportBuffer reports_{runtime_};
  PayloadExchange payloads_{runtime_, kHeldInputBytesPerThread* options_.thread_count};
  const Environment environment_{runtime_,  options_,         *stores_, peers_,
                                 payloads_, *key_disk_cache_, reports_};
  Caches caches_;
  TaskRunner tasks_{environment_, caches_, *faults_, description_.name()};
  Prefetcher prefetcher_{environment_, caches_};
  PeerService peer_service_{environment_, caches_.keys, caches_.values};
  Condition stop_acknowledged_{runtime_};
  const std::vector<Endpoint> coordinators_;
  // Empty while the worker is suspended.
  std::optional<Link> link_;
  TimePoint suspension_end_time_;
  // When a task or a prefetch last arrived.
  TimePoint last_work_time_;
  net::Server server_;
  TaskGroup background_tasks_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartWorker(const v1::NodeConfig& config) {
  KL_ASSIGN_OR_RETURN(const WorkerOptions options, WorkerOptions::FromConfig(config));
  ConfigureAllocators(options);
  return HostNode(config,
                  {.runtime = {.compute_thread_count = options.thread_count,
                               .hashing_thread_count = kHashingThreadCount,
                               .disk_thread_count = kDiskThreadCount}},
                  [&config](Runtime& runtime) {
                    return CreateWorker(runtime, config, store::CreateQuorumStore(runtime));
                  });
}

Task<absl::StatusOr<std::unique_ptr<HostedNode>>> CreateWorker(
    Runtime& runtime, v1::NodeConfig config, std::unique_ptr<store::ObjectStore> stores) {
  KL_CO_ASSIGN_OR_RETURN(const WorkerOptions options, WorkerOptions::FromConfig(config));
  // The port is bound first, so that a second process never touches the data directory.
  KL_CO_ASSIGN_OR_RETURN(auto listener,
                         runtime.Listen(GetBindAddress(config, config.node().address())));
  auto key_disk_cache = std::make_unique<KeyDiskCache>(
      runtime, std::filesystem::path(config.data_directory()) / "cached-keys",
      options.disk_cache_bytes);
  co_await key_disk_cache->Open();
  auto faults = std::make_unique<FaultMonitor>(
      runtime, std::filesystem::path(config.data_directory()) / "probation");
  co_await faults->Load();
  co_return std::make_unique<WorkerNode>(runtime, config, options, std::move(stores),
                                         std::move(key_disk_cache), std::move(faults),
                                         std::move(listener));
}

}  // namespace keylease::worker
