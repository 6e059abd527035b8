// Measures the highest job rate of live coordinators, with live etcd and stores. The gateways and
// workers are replaced by links that move no payload. Each job is submitted with a held input,
// awaited and deleted. With HOLDS_INPUTS 0, it is admitted and accepted first.
//
// Usage: coordinator_benchmark [SHARD_COUNT [CONCURRENT_JOBS [WORKER_COUNT [SECONDS
//        [HOLDS_INPUTS [THREADS_PER_WORKER]]]]]]

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <thread>

#include "base/identifiers.h"
#include "gateway/coordinator_client.h"
#include "net/node.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

constexpr size_t kTenantCount = 16;
constexpr size_t kGatewayCount = 2;
constexpr std::chrono::seconds kWarmup{6};
// Long enough to spread the tasks over hundreds of workers, so that few share a message.
constexpr std::chrono::microseconds kTaskDuration{10'000};
// It needs no key, so the workers need not report any.
constexpr char kCircuit[] = R"({
  "name": "double", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 4, "min": -1, "max": 1}],
  "nodes": [{"name": "y", "op": "add", "inputs": ["x", "x"]}],
  "outputs": ["y"]})";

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

  Task<void> RunTask(v1::Task task) {
    co_await runtime_.Sleep(kTaskDuration);
    if (!link_.IsAttached()) co_return;
    v1::TaskResult& result = *link_.GetOutbox()->mutable_report()->add_results();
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
          size_t client_count, bool holds_inputs)
      : runtime_(runtime),
        holds_inputs_(holds_inputs),
        client_(runtime, config, [](const auto& /*update*/) {}) {
    for (size_t index = 0; index < client_count; ++index) {
      tasks_.Spawn(RunClient(headers[index % headers.size()]));
    }
  }

  std::vector<double> TakeLatencies() { return std::exchange(latencies_s_, {}); }

 private:
  Task<void> RunClient(v1::JobHeader header) {
    while (true) {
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
    if (holds_inputs_) {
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
  const bool holds_inputs_;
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

void RunBenchmark(uint32_t shard_count, size_t concurrent_job_count, size_t worker_count,
                  std::chrono::seconds duration, bool holds_inputs, uint32_t worker_thread_count) {
  deployment::LocalClusterOptions options;
  options.shard_count = shard_count;
  const TestCluster cluster(options);
  std::vector<v1::JobHeader> headers;
  for (size_t index = 0; index < kTenantCount; ++index) {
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
  for (size_t index = 0; index < worker_count; ++index) {
    workers.emplace_back(cluster, Identity{Role::kWorker, fmt::format("w{}", index)}, config,
                         worker_thread_count);
  }
  std::list<Peer<Gateway>> gateways;
  for (size_t index = 0; index < kGatewayCount; ++index) {
    gateways.emplace_back(cluster, Identity{Role::kGateway, fmt::format("g{}", index)}, config,
                          headers, concurrent_job_count / kGatewayCount, holds_inputs);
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
  const auto get_argument = [&](int index, size_t default_value) {
    return index < argument_count ? std::stoul(arguments[index]) : default_value;
  };
  keylease::test::RunBenchmark(get_argument(1, 1), get_argument(2, 3000), get_argument(3, 1000),
                               std::chrono::seconds(get_argument(4, 10)), get_argument(5, 1) != 0,
                               get_argument(6, 1));
}
