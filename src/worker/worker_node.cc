#include "worker/worker_node.h"

#include <malloc.h>

#include <atomic>
#include <mutex>

#include "base/identifiers.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "ckks/ring/memory_pool.h"
#include "net/frames/shared_port_server.h"
#include "net/frames/socket.h"
#include "net/grpc/coordinator_link.h"
#include "runtime/periodic_thread.h"
#include "store/client/quorum_client.h"
#include "worker/peer_service.h"
#include "worker/pending_result.h"
#include "worker/prefetcher.h"

namespace keylease::worker {
namespace {

constexpr std::chrono::seconds kMetricsInterval{1};
constexpr std::chrono::seconds kStopAcknowledgmentTimeout{1};

// Only transfer buffers and messages use malloc. One arena reuses them across all threads, where
// an arena per thread would each retain its own peak. Fixed thresholds keep a freed buffer mapped
// for the next task, which then takes no page faults.
void ConfigureAllocators(const WorkerOptions& options) {
  ckks::SetMaxIdleBytes(options.idle_block_bytes, options.key_budget_bytes);
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  mallopt(M_TRIM_THRESHOLD, 32 << 20);
}

class WorkerNode final : public Node {
 public:
  WorkerNode(const v1::NodeConfig& config, const WorkerOptions& options, const TlsContext& tls,
             const std::shared_ptr<net::TlsCredentials>& credentials,
             std::shared_ptr<store::StoreClient> stores)
      : description_(config.node()),
        options_(options),
        stores_(std::move(stores)),
        peers_(credentials),
        compute_threads_("compute", options.thread_count, options.thread_count),
        caches_(environment_, std::filesystem::path(config.data_directory()) / "spilled-values"),
        link_(tls, GetCoordinatorEndpoints(config, config.node().cell()), MakeLinkHandlers()) {}

  ~WorkerNode() override {
    metrics_thread_ = {};
    AnnounceStop();
    link_.Stop();
    server_ = nullptr;
    strand_.Stop();
    compute_threads_.Stop();
    key_threads_.Stop();
    value_threads_.Stop();
    // Pending operations call back into the other members.
    stores_ = nullptr;
  }

  absl::Status Start(const v1::NodeConfig& config, const TlsContext& tls, FileDescriptor listener,
                     const std::shared_ptr<net::TlsCredentials>& credentials) {
    stores_->SetGroups(GetStoreGroups(config));
    const auto handle_request = [this](const auto& connection, const net::Frame& request) {
      peer_service_.HandleRequest(*connection, request);
    };
    KL_ASSIGN_OR_RETURN(
        server_, net::SharedPortServer::Start(config, tls, *this, {}, std::move(listener),
                                              {credentials, {Role::kWorker}, handle_request}));
    metrics_thread_ = StartPeriodicThread([this](const std::stop_token&) {
      UpdateMetrics();
      strand_.Post([this] { ScrubKeys(); });
      return kMetricsInterval;
    });
    link_.Start();
    return absl::OkStatus();
  }

  void FillStatus(v1::NodeStatus& status) const override {
    status.set_serving(link_.IsAttached());
    if (!status.serving()) status.set_detail("not attached to a coordinator");
    status.set_key_budget_bytes(options_.key_budget_bytes);
    const std::lock_guard lock(usage_mutex_);
    status.set_resident_key_bytes(usage_.resident_key_bytes());
    status.set_peak_key_bytes(usage_.peak_key_bytes());
    status.set_fetched_key_bytes(usage_.total_store_key_bytes() + usage_.total_peer_key_bytes());
  }

 private:
  using Link = CoordinatorLink<v1::CoordinatorToWorker, v1::WorkerToCoordinator>;

  Link::Handlers MakeLinkHandlers() {
    return {
        .on_attach = [this] { strand_.Post([this, stream = ++stream_count_] { Attach(stream); }); },
        .on_message =
            [this](v1::CoordinatorToWorker& message) {
              // Not on the strand, which may be running on a thread of the store client.
              const auto& groups = message.store_groups();
              if (!groups.empty()) stores_->SetGroups({groups.begin(), groups.end()});
              if (!message.has_command() && message.minimum_generations().empty()) return;
              strand_.Post([this, owned = std::move(message)]() mutable { HandleMessage(owned); });
            },
        .on_detach =
            [this] {
              ++stream_count_;
              strand_.Post([this] { Detach(); });
            }};
  }

  // Sends nothing if the stream that the strand knows has ended, even if another has replaced it.
  template <typename Append>
  void Send(Append append) {
    link_.Send([&](v1::WorkerToCoordinator& message) {
      if (attached_stream_ == stream_count_) append(message);
    });
  }

  void Attach(uint64_t stream) {
    attached_stream_ = stream;
    report_.Clear();
    v1::WorkerHello hello;
    hello.set_name(description_.name());
    hello.set_address(description_.address());
    hello.set_incarnation(incarnation_);
    hello.set_key_budget_bytes(options_.key_budget_bytes);
    hello.set_workspace_budget_bytes(options_.workspace_budget_bytes);
    hello.set_max_task_workspace_bytes(options_.max_task_workspace_bytes);
    hello.set_task_workspace_bytes(options_.task_workspace_bytes);
    hello.set_max_shared_chunk_count(options_.max_shared_chunk_count);
    hello.set_thread_count(options_.thread_count);
    caches_.keys.ListResidentKeys(hello);
    *hello.mutable_usage() = usage_;
    LogEvent(LogLevel::kInfo, "worker_attached", {{"resident_key_count", hello.keys_size()}});
    Send([&hello](v1::WorkerToCoordinator& message) { message.mutable_hello()->Swap(&hello); });
  }

  // Tells the scheduler that the tasks which end now have not crashed the worker.
  void AnnounceStop() {
    if (!link_.IsAttached()) return;
    strand_.Post([this] {
      tasks_.CancelAllTasks();
      report_.set_is_stopping(true);
    });
    stop_acknowledgment_.Wait({}, kStopAcknowledgmentTimeout).IgnoreError();
  }

  void ScrubKeys() {
    caches_.keys.ScrubKeys([this](const std::string& key_digest) {
      tasks_.FailTasksWithKey(key_digest, MakeCorruptionError("key"));
    });
  }

  void Detach() {
    LogEvent(LogLevel::kInfo, "worker_detached");
    tasks_.CancelAllTasks();
    prefetcher_.EndAllPrefetches();
  }

  void HandleMessage(v1::CoordinatorToWorker& message) {
    if (!message.minimum_generations().empty()) ApplyMinimumGenerations(message);
    if (!message.has_command()) return;
    v1::WorkerCommand& command = *message.mutable_command();
    for (const std::string& digest : command.demoted_key_digests()) caches_.keys.Demote(digest);
    for (v1::Task& task : *command.mutable_tasks()) tasks_.StartTask(std::move(task));
    for (v1::Prefetch& prefetch : *command.mutable_prefetches()) {
      prefetcher_.StartPrefetch(std::move(prefetch));
    }
    for (const uint64_t id : command.cancelled_task_ids()) tasks_.CancelTask(id);
    for (const uint64_t id : command.released_task_ids()) caches_.values.Drop(id);
    for (const uint64_t id : command.accepted_task_ids()) tasks_.AcceptTask(id);
    if (command.acknowledges_stop()) stop_acknowledgment_.GetCallback()(true);
  }

  void ApplyMinimumGenerations(const v1::CoordinatorToWorker& message) {
    for (const v1::MinimumGeneration& minimum_generation : message.minimum_generations()) {
      caches_.keys.RaiseMinimumGeneration(minimum_generation.tenant(),
                                          minimum_generation.generation());
    }
    tasks_.FailRetiredTasks();
    prefetcher_.EndRetiredPrefetches();
    caches_.keys.DropRetiredKeys();
    SendReport();
    Send([&message](v1::WorkerToCoordinator& reply) {
      reply.mutable_applied_minimum_generations()->MergeFrom(message.minimum_generations());
    });
  }

  void FinishBatch() {
    tasks_.AdmitTasks();
    if (prefetcher_.YieldToTasks()) tasks_.AdmitTasks();
    SendReport();
  }

  void SendReport() {
    {
      const std::lock_guard lock(usage_mutex_);
      caches_.keys.FillUsage(usage_);
      caches_.workspace.FillUsage(usage_);
    }
    if (report_.ByteSizeLong() == 0) return;
    *report_.add_usage() = usage_;
    Send(
        [this](v1::WorkerToCoordinator& message) { message.mutable_report()->MergeFrom(report_); });
    report_.Clear();
  }

  void UpdateMetrics() const {
    const std::lock_guard lock(usage_mutex_);
    const auto set_memory = [](const char* kind, uint64_t byte_count) {
      GetGauge("worker_memory_bytes", "Budgets and their use", {{"kind", kind}})
          .Set(static_cast<double>(byte_count));
    };
    set_memory("key_budget", options_.key_budget_bytes);
    set_memory("resident_keys", usage_.resident_key_bytes());
    set_memory("leased_keys", usage_.leased_key_bytes());
    set_memory("peak_keys", usage_.peak_key_bytes());
    set_memory("workspace_budget", options_.workspace_budget_bytes);
    set_memory("workspace", usage_.workspace_bytes());
    const auto set_traffic = [](const char* source, uint64_t total_bytes) {
      prometheus::Counter& counter =
          GetCounter("worker_fetched_key_bytes_total", "Key bytes received", {{"source", source}});
      counter.Increment(static_cast<double>(total_bytes) - counter.Value());
    };
    set_traffic("store", usage_.total_store_key_bytes());
    set_traffic("peer", usage_.total_peer_key_bytes());
  }

  const v1::NodeDescription description_;
  const WorkerOptions options_;
  const uint64_t incarnation_ = GenerateNonzeroNumber();

  // The strand is the only writer, so it reads without the lock.
  mutable std::mutex usage_mutex_;
  v1::WorkerUsage usage_;
  // Incremented when a stream to a coordinator starts or ends.
  std::atomic<uint64_t> stream_count_ = 0;
  uint64_t attached_stream_ = 0;
  PendingResult<bool> stop_acknowledgment_;

  std::shared_ptr<store::StoreClient> stores_;
  PeerClient peers_;
  ThreadPool compute_threads_;
  ThreadPool key_threads_{"key-transfer", 1, kKeyThreadCount};
  ThreadPool value_threads_{"value-transfer", 1, kValueThreadCount};
  v1::WorkerReport report_;
  Strand strand_{[this] { FinishBatch(); }};
  const Environment environment_{options_,         strand_,      *stores_,       peers_,
                                 compute_threads_, key_threads_, value_threads_, report_};
  Caches caches_;
  TaskRunner tasks_{environment_, caches_, description_.address()};
  Prefetcher prefetcher_{environment_, caches_, tasks_};
  PeerService peer_service_{environment_, caches_.keys, caches_.values};
  Link link_;
  std::unique_ptr<net::SharedPortServer> server_;
  std::jthread metrics_thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartWorker(const v1::NodeConfig& config) {
  KL_ASSIGN_OR_RETURN(const WorkerOptions options, WorkerOptions::FromConfig(config));
  ConfigureAllocators(options);
  KL_ASSIGN_OR_RETURN(auto stores, store::CreateStoreClient(config.tls()));
  return StartWorkerWithStores(config, std::move(stores));
}

absl::StatusOr<std::unique_ptr<Node>> StartWorkerWithStores(
    const v1::NodeConfig& config, std::shared_ptr<store::StoreClient> stores) {
  KL_ASSIGN_OR_RETURN(const WorkerOptions options, WorkerOptions::FromConfig(config));
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(config.tls()));
  KL_ASSIGN_OR_RETURN(const auto credentials, net::TlsCredentials::Load(config.tls()));
  // The port is bound first, so that a second process never touches the data directory.
  KL_ASSIGN_OR_RETURN(auto listener,
                      net::ListenOnAddress(GetBindAddress(config, config.node().address())));
  auto node = std::make_unique<WorkerNode>(config, options, tls, credentials, std::move(stores));
  KL_RETURN_IF_ERROR(node->Start(config, tls, std::move(listener), credentials));
  return node;
}

}  // namespace keylease::worker
