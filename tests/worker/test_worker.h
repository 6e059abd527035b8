// A worker in the test's process, attached to a coordinator that the test drives.
#pragma once

#include <gtest/gtest.h>

#include <condition_variable>
#include <functional>
#include <mutex>

#include "keylease/v1/coordinator.grpc.pb.h"
#include "net/grpc/message_stream.h"
#include "tests/store_fakes/in_memory_store.h"
#include "tests/support/test_authority.h"
#include "tests/worker/test_tenant.h"
#include "worker/worker_node.h"

namespace keylease::test {

// Can suspend the range reads of one object.
class PausableStore : public store::InMemoryStore {
 public:
  void GetRangeAsync(const v1::ObjectReference& reference, uint64_t offset, uint64_t length,
                     store::RangeVerifier verify, Callback<std::string> done) override;

  void PauseReads(const v1::ObjectReference& reference);
  bool HasPausedRead() const;
  void ResumeReads();

 private:
  mutable std::mutex pause_mutex_;
  std::string paused_name_;
  std::vector<std::function<void()>> paused_reads_;
};

struct Budgets {
  uint64_t key_bytes = uint64_t{256} << 20;
  // Zero selects the default.
  uint64_t workspace_bytes = 0;
  uint32_t thread_count = 1;
  std::string key_storage = "auto";
  uint32_t scrub_interval_s = 3600;
};

// Waits throw std::runtime_error on timeout.
class TestWorker : private StreamService, private Node {
 public:
  TestWorker(const TestAuthority& authority, std::shared_ptr<store::StoreClient> stores,
             const Budgets& budgets);
  ~TestWorker() override;

  const std::string& GetAddress() const { return address_; }
  const std::filesystem::path& GetDataDirectory() const { return directory_.GetPath(); }
  v1::NodeStatus GetStatus() const;

  void Stop() { node_ = nullptr; }
  void Send(const v1::CoordinatorToWorker& message);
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

  // The merge of all reports so far.
  v1::WorkerReport GetReport() const;
  v1::WorkerUsage GetUsage() const { return *GetReport().usage().rbegin(); }

 private:
  using Stream = ServerStream<v1::WorkerToCoordinator, v1::CoordinatorToWorker>;

  Task<void> ServeStream(Runtime& runtime, net::Connection connection) override;
  void FillStatus(v1::NodeStatus& /*status*/) const override {}
  void HandleMessage(const v1::WorkerToCoordinator& message);
  // Evaluates `condition` under the lock.
  void WaitUntil(const std::function<bool()>& condition);
  std::shared_ptr<Stream> GetStream() const;

  const TemporaryDirectory directory_{};
  const std::string address_ = PickLoopbackAddress();

  // Guards the members below.
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<Stream> stream_;
  std::vector<v1::WorkerHello> hellos_;
  v1::WorkerReport report_;
  int applied_minimum_generation_count_ = 0;

  std::unique_ptr<NodeServer> server_;
  std::unique_ptr<Node> node_;
};

class WorkerTest : public testing::Test {
 protected:
  TestWorker& StartWorker(const Budgets& budgets = {}) {
    return *workers_.emplace_back(std::make_unique<TestWorker>(authority_, stores_, budgets));
  }

  // Runs a new job of one part as one task and expects the correct result.
  static v1::TaskTrace RunJob(TestWorker& worker, const TestTenant& tenant,
                              v1::LeaseMode mode = v1::LEASE_MODE_SLICES);

  const TestAuthority authority_{};
  const std::shared_ptr<PausableStore> stores_ = std::make_shared<PausableStore>();
  TestTenant tenant_{*stores_, "north", MakeNetworkCircuit()};
  std::vector<std::unique_ptr<TestWorker>> workers_;
};

// Two chunks, the second partly filled.
inline constexpr size_t kRecordCount = 13;

// Expects that the task failed with `code` and stored nothing.
void ExpectFailure(const v1::TaskResult& result, ErrorCode code);

}  // namespace keylease::test
