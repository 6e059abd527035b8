// Measures the highest job rate of live coordinators, with live etcd and stores. The gateways and
// workers are replaced by links that move no payload. Each job is submitted with a held input,
// awaited and deleted. With HOLDS_INPUTS 0, it is admitted and accepted first.
//
// Usage: coordinator_benchmark [SHARD_COUNT [CONCURRENT_JOBS [WORKER_COUNT [SECONDS
//        [HOLDS_INPUTS [THREADS_PER_WORKER [TENANT_COUNT [JOBS_PER_MINUTE]]]]]]]]
// Without JOBS_PER_MINUTE, each job follows its predecessor at once.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <list>
#include <random>
#include <thread>

#include "base/identifiers.h"
#include "gateway/coordinator_client.h"
#include "net/node.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

constexpr size_t kGatewayCount = 8;
constexpr std::chrono::seconds kWarmup{6};
// Long enough to spread the tasks over hundreds of workers, so that few share a message.
constexpr std::chrono::microseconds kTaskDuration{10'000};
constexpr std::chrono::microseconds kStoreDuration{10'000};
// It needs no key, so the workers need not report any.
constexpr char kCircuit[] = R"({
  "name": "double", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 4, "min": -1, "max": 1}],
  "nodes": [{"name": "y", "op": "add", "inputs": ["x", "x"]}],
  "outputs": ["y"]})";

struct Options {
  size_t shard_count = 1;
  size_t concurrent_job_count = 3000;
  size_t worker_count = 1000;
  size_t duration_s = 10;
  size_t holds_inputs = 1;
  size_t worker_thread_count = 1;
  size_t tenant_count = 16;
  size_t jobs_per_minute = 0;
};

std::unique_ptr<AsioRuntime> CreateRuntime(const TestCluster& cluster, const Identity& identity) {
  v1::TlsFiles files;
  files.set_authority_certificate(cluster.GetScratchDirectory() / "authority.pem");
  files.set_identity(cluster.GetScratchDirectory() / (identity.name + ".pem"));
  cluster.GetDirectory().IssueIdentity({identity.role, identity.name}, files).value();
  return AsioRuntime::Create({.credentials = TlsCredentials::Load(files).value()});
}

v1::ObjectReference MakeReference(std::string name) {
  v1::ObjectReference reference;
  reference.set_digest(ComputeDigest(name));
  reference.set_name(std::move(name));
  reference.set_size(4000);
  return reference;
}

class Worker {
 public:
  Worker(Runtime& runtime, const v1::NodeConfig& config, uint32_t thread_count)
      : runtime_(runtime),
        thread_count_(thread_count),
        link_(runtime, GetCoordinatorEndpoints(config, kMainShard),
              {[this] { SendHello(); }, std::bind_front(&Worker::HandleMessage, this), [] {}}) {}

 private:
  void SendHello() {
    v1::WorkerHello& hello = *link_.GetOutbox()->mutable_hello();
    hello.set_key_budget_bytes(1 << 30);
    hello.set_workspace_budget_bytes(1 << 30);
    hello.set_max_task_workspace_bytes(1 << 30);
    hello.set_task_workspace_bytes(1 << 30);
    hello.set_thread_count(thread_count_);
  }

  void HandleMessage(const v1::CoordinatorToWorker& message) {
    for (const v1::Task& task : message.command().tasks()) tasks_.Spawn(RunTask(task));
  }

  v1::WorkerReport& GetReport() {
    v1::WorkerReport& report = *link_.GetOutbox()->mutable_report();
    if (report.usage().empty()) report.add_usage()->set_workspace_bytes(1 << 20);
    return report;
  }

  Task<void> RunTask(v1::Task task) {
    co_await runtime_.Sleep(kTaskDuration);
    if (!link_.IsAttached()) co_return;
    GetReport().add_computed_task_ids(task.task_id());
    co_await runtime_.Sleep(kStoreDuration);
    if (!link_.IsAttached()) co_return;
    v1::TaskResult& result = *GetReport().add_results();
    result.set_task_id(task.task_id());
    result.mutable_trace()->set_compute_us(kTaskDuration.count());
    *result.mutable_result() = MakeReference(task.result_name());
  }

  Runtime& runtime_;
  const uint32_t thread_count_;
  net::CoordinatorLink<v1::CoordinatorToWorker, v1::WorkerToCoordinator> link_;
  TaskGroup tasks_;
};

class Gateway {
 public:
  Gateway(Runtime& runtime, const v1::NodeConfig& config, const std::vector<v1::JobHeader>& headers,
          const Options& options)
      : runtime_(runtime),
        options_(options),
        headers_(headers),
        client_(runtime, config, [](const auto& /*update*/) {}) {
    for (size_t index = 0; index < options.concurrent_job_count / kGatewayCount; ++index) {
      tasks_.Spawn(RunClient());
    }
  }

  std::vector<double> TakeLatencies() { return std::exchange(latencies_s_, {}); }

 private:
  Task<void> RunClient() {
    for (TimePoint start_time = runtime_.GetTime();;) {
      if (options_.jobs_per_minute > 0) {
        const double rate = options_.jobs_per_minute / 60.0 / options_.concurrent_job_count;
        start_time += std::chrono::round<Duration>(
            std::chrono::duration<double>(std::exponential_distribution(rate)(random_)));
        co_await runtime_.Sleep(start_time - runtime_.GetTime());
      }
      v1::JobHeader header = headers_[random_() % headers_.size()];
      header.set_job_id(GenerateJobId());
      if (!(co_await RunJob(header)).ok()) co_await runtime_.Sleep(std::chrono::milliseconds(50));
    }
  }

  Task<absl::Status> RunJob(const v1::JobHeader& header) {
    const TimePoint start_time = runtime_.GetTime();
    v1::TenantRequest request;
    request.set_tenant(header.identity().tenant());
    request.set_payload_bytes(4000);
    *request.mutable_admit_job() = header;
    request.set_result_part_index(0);
    if (options_.holds_inputs) {
      request.mutable_held_input()->set_digest(header.plan_digest());
      request.mutable_held_input()->set_wait_ms(30'000);
    }
    KL_CO_ASSIGN_OR_RETURN(v1::TenantResponse outcome, co_await client_.Call(request));
    request.clear_held_input();
    if (outcome.has_admission()) {
      *request.mutable_accept_job()->mutable_header() = header;
      *request.mutable_accept_job()->add_inputs() =
          MakeReference(outcome.admission().input_prefix() + "0-0");
      request.mutable_accept_job()->set_wait_ms(30'000);
      KL_CO_ASSIGN_OR_RETURN(outcome, co_await client_.Call(request));
    }
    if (outcome.job().state() == v1::JOB_STATE_SUCCEEDED) {
      latencies_s_.push_back(ToSeconds(runtime_.GetTime() - start_time));
    }
    request.set_delete_job(header.job_id());
    co_return (co_await client_.Call(request)).status();
  }

  Runtime& runtime_;
  const Options options_;
  const std::vector<v1::JobHeader> headers_;
  std::mt19937_64 random_{runtime_.GenerateRandom()};
  gateway::CoordinatorClient client_;
  std::vector<double> latencies_s_;
  TaskGroup tasks_;
};

// Runs an object on a runtime of its own.
template <typename Object>
struct Peer {
  template <typename... Arguments>
  Peer(const TestCluster& cluster, const Identity& identity, const Arguments&... arguments)
      : runtime(CreateRuntime(cluster, identity)) {
    CallOnLoop(*runtime, [&] { object.emplace(*runtime, arguments...); });
  }
  ~Peer() {
    CallOnLoop(*runtime, [this] { object.reset(); });
  }

  const std::unique_ptr<AsioRuntime> runtime;
  std::optional<Object> object;
};

void RunBenchmark(const Options& options) {
  const std::chrono::seconds duration(options.duration_s);
  deployment::LocalClusterOptions cluster_options;
  cluster_options.shard_count = options.shard_count;
  const TestCluster cluster(cluster_options);
  std::vector<v1::JobHeader> headers;
  for (size_t index = 0; index < options.tenant_count; ++index) {
    TestTenant tenant(cluster, fmt::format("tenant-{}", index), kCircuit);
    headers.push_back(tenant.EncryptRecords(1).ciphertexts.GetHeader());
  }
  for (const Role role : {Role::kWorker, Role::kGateway}) {
    ThrowIfError(cluster.GetProcesses().StopNodes(ListNodeNames(cluster, role)));
  }
  v1::NodeConfig config;
  for (const v1::NodeDescription& node : cluster.GetDirectory().GetNodes(Role::kCoordinator)) {
    *config.add_peers() = node;
  }
  std::list<Peer<Worker>> workers;
  for (size_t index = 0; index < options.worker_count; ++index) {
    workers.emplace_back(cluster, Identity{Role::kWorker, fmt::format("w{}", index)}, config,
                         options.worker_thread_count);
  }
  std::list<Peer<Gateway>> gateways;
  for (size_t index = 0; index < kGatewayCount; ++index) {
    gateways.emplace_back(cluster, Identity{Role::kGateway, fmt::format("g{}", index)}, config,
                          headers, options);
  }
  const auto take_latencies = [&] {
    std::vector<double> latencies_s;
    for (Peer<Gateway>& gateway : gateways) {
      std::ranges::copy(
          CallOnLoop(*gateway.runtime, [&] { return gateway.object->TakeLatencies(); }),
          std::back_inserter(latencies_s));
    }
    std::ranges::sort(latencies_s);
    return latencies_s;
  };

  std::this_thread::sleep_for(kWarmup);
  const v1::GetShardResponse first = cluster.GetClient().GetShard().value();
  take_latencies();
  std::this_thread::sleep_for(duration);
  const std::vector<double> latencies_s = take_latencies();
  const v1::GetShardResponse last = cluster.GetClient().GetShard().value();
  const double busy_s = last.busy_seconds() - first.busy_seconds();
  fmt::print(
      "{:.0f} jobs a minute, p50 {:.3f} s, p99 {:.3f} s; main loop: {:.0f} us per job, {:.0f}% "
      "busy; {} recent jobs, {} takeovers\n",
      60 * latencies_s.size() / ToSeconds(duration), latencies_s.at(latencies_s.size() / 2),
      latencies_s.at(latencies_s.size() * 99 / 100), 1e6 * busy_s / latencies_s.size(),
      100 * busy_s / ToSeconds(duration), last.recent_job_count(), last.epoch() - first.epoch());
}

}  // namespace
}  // namespace keylease::test

int main(int argument_count, char** arguments) {
  keylease::test::Options options;
  const std::array fields = {&options.shard_count,  &options.concurrent_job_count,
                             &options.worker_count, &options.duration_s,
                             &options.holds_inputs, &options.worker_thread_count,
                             &options.tenant_count, &options.jobs_per_minute};
  for (int index = 1; index < argument_count; ++index) {
    *fields.at(index - 1) = std::stoul(arguments[index]);
  }
  keylease::test::RunBenchmark(options);
}
