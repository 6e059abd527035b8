// A simulated worker, attached to a coordinator that the test drives.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "keylease/v1/coordinator.pb.h"
#include "net/frames/message_stream.h"
#include "net/frames/server.h"
#include "tests/simulation/simulator/simulator.h"
#include "tests/support/test_authority.h"
#include "tests/worker/test_tenant.h"

namespace keylease::test {

struct Budgets {
  uint64_t key_bytes = uint64_t{256} << 20;
  // Zero selects the default.
  uint64_t workspace_bytes = 0;
  uint32_t thread_count = 1;
  std::string key_storage = "auto";
  uint64_t disk_cache_bytes = 0;
  // Empty for a new one.
  std::filesystem::path data_directory;
  bool uses_linear_checks = true;
};

// Waits run the simulation, and throw std::runtime_error on timeout.
class TestWorker {
 public:
  TestWorker(simulation::Simulator& simulator, TestStore& stores, const std::string& name,
             const Budgets& budgets);

  const v1::Peer& GetPeer() const { return peer_; }
  const std::filesystem::path& GetDataDirectory() const { return directory_.GetPath(); }
  v1::NodeStatus GetStatus() const { return node_->GetStatus(); }

  // An orderly stop.
  void Stop();
  void Send(const v1::CoordinatorToWorker& message) { stream_->GetOutbox().MergeFrom(message); }
  void StartTask(const v1::Task& task);
  void CancelTask(const v1::Task& task);
  v1::TaskResult WaitForResult(const v1::Task& task);
  v1::TaskResult RunTask(const v1::Task& task);
  void RunPrefetch(const v1::Prefetch& prefetch);
  // Returns once the worker has echoed the minimum generation, and so has handled every earlier
  // message.
  void ApplyMinimumGeneration(const std::string& tenant, uint64_t generation);
  // Ends the stream and returns the hello of the next one.
  v1::WorkerHello Reattach();

  // Waits for the worker's next stream, for up to `timeout`.
  void WaitForHello(Duration timeout = std::chrono::minutes(1));

  // The merge of all reports so far.
  const v1::WorkerReport& GetReport() const { return report_; }
  v1::WorkerUsage GetUsage() const { return *report_.usage().rbegin(); }

 private:
  using Stream = net::MessageStream<v1::WorkerToCoordinator, v1::CoordinatorToWorker>;

  Task<void> ServeStream(net::Connection connection);
  void HandleMessage(const v1::WorkerToCoordinator& message);
  void WaitUntil(const std::function<bool()>& condition,
                 Duration timeout = std::chrono::minutes(1));

  simulation::Simulator& simulator_;
  const TemporaryDirectory directory_{};
  v1::Peer peer_;
  Runtime& coordinator_runtime_;
  Stream* stream_ = nullptr;
  std::optional<v1::WorkerHello> hello_;
  v1::WorkerReport report_;
  bool has_applied_minimum_generation_ = false;
  net::Server server_;
  std::unique_ptr<HostedNode> node_;
};

class WorkerTest : public testing::Test {
 protected:
  TestWorker& StartWorker(const Budgets& budgets = {}) {
    return *workers_.emplace_back(std::make_unique<TestWorker>(
        simulator_, stores_, "worker-" + std::to_string(++worker_count_), budgets));
  }

  // Runs a new job of one part as one task and expects the correct result.
  static v1::TaskTrace RunJob(TestWorker& worker, const TestTenant& tenant,
                              v1::LeaseMode mode = v1::LEASE_MODE_SLICES);

  bool WaitForPausedRead() {
    return simulator_.RunUntil([this] { return stores_.HasPausedRead(); });
  }

  TestStore stores_;
  simulation::Simulator simulator_{1};
  TestTenant tenant_{stores_, "north", MakeNetworkCircuit()};
  size_t worker_count_ = 0;
  std::vector<std::unique_ptr<TestWorker>> workers_;
};

// Two chunks, the second partly filled.
inline constexpr size_t kRecordCount = 13;

// Expects that the task failed with `code` and stored nothing.
void ExpectFailure(const v1::TaskResult& result, ErrorCode code);

}  // namespace keylease::test
