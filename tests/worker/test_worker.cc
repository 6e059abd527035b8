#include "tests/worker/test_worker.h"

#include <algorithm>

#include "net/grpc/coordinator_link.h"

namespace keylease::test {

void PausableStore::GetRangeAsync(const v1::ObjectReference& reference, uint64_t offset,
                                  uint64_t length, store::RangeVerifier verify,
                                  Callback<std::string> done) {
  auto read = [this, reference, offset, length, verify = std::move(verify),
               done = std::move(done)] {
    store::InMemoryStore::GetRangeAsync(reference, offset, length, verify, done);
  };
  std::unique_lock lock(pause_mutex_);
  if (reference.name() == paused_name_) return paused_reads_.push_back(std::move(read));
  lock.unlock();
  read();
}

void PausableStore::PauseReads(const v1::ObjectReference& reference) {
  const std::lock_guard lock(pause_mutex_);
  paused_name_ = reference.name();
}

bool PausableStore::HasPausedRead() const {
  const std::lock_guard lock(pause_mutex_);
  return !paused_reads_.empty();
}

void PausableStore::ResumeReads() {
  std::unique_lock lock(pause_mutex_);
  paused_name_.clear();
  const auto reads = std::exchange(paused_reads_, {});
  lock.unlock();
  for (const auto& read : reads) read();
}

TestWorker::TestWorker(const TestAuthority& authority, std::shared_ptr<store::StoreClient> stores,
                       const Budgets& budgets) {
  v1::NodeConfig config;
  v1::NodeDescription& coordinator = *config.add_peers();
  coordinator.set_role("coordinator");
  coordinator.set_address(PickLoopbackAddress());
  v1::NodeConfig server_config;
  *server_config.mutable_node() = coordinator;
  server_ =
      NodeServer::Start(server_config, authority.IssueContext(Role::kCoordinator, "coordinator"),
                        *this, {this})
          .value();
  v1::NodeDescription& node = *config.mutable_node();
  node.set_name("worker");
  node.set_role("worker");
  node.set_address(address_);
  node.set_key_budget_bytes(budgets.key_bytes);
  node.set_workspace_budget_bytes(budgets.workspace_bytes);
  node.set_thread_count(budgets.thread_count);
  auto& tuning = *config.mutable_settings()->mutable_tuning();
  tuning["worker.min_parallel_ring_degree"] = "256";
  tuning["worker.key_storage"] = budgets.key_storage;
  tuning["worker.max_shared_chunks"] = "4";
  tuning["worker.scrub_interval_s"] = std::to_string(budgets.scrub_interval_s);
  config.set_data_directory(directory_.GetPath());
  *config.mutable_tls() = authority.IssueFiles(Role::kWorker, "worker");
  node_ = worker::StartWorkerWithStores(config, std::move(stores)).value();
  WaitUntil([this] { return !hellos_.empty(); });
}

TestWorker::~TestWorker() {
  node_ = nullptr;
  server_ = nullptr;
}

Task<void> TestWorker::ServeStream(Runtime& runtime, net::Connection connection) {
  return Stream::Accept(
      runtime, std::move(connection), [this](const std::shared_ptr<Stream>& stream) {
        {
          const std::lock_guard lock(mutex_);
          stream_ = stream;
        }
        stream->Send([](v1::CoordinatorToWorker& message) { message.set_epoch(1); });
        return Stream::Handlers{
            [this](v1::WorkerToCoordinator& message) { HandleMessage(message); },
            [](const absl::Status& /*status*/) {}};
      });
}

void TestWorker::HandleMessage(const v1::WorkerToCoordinator& message) {
  v1::CoordinatorToWorker response;
  if (message.report().is_stopping()) response.mutable_command()->set_acknowledges_stop(true);
  Send(response);
  const std::lock_guard lock(mutex_);
  if (message.has_hello()) hellos_.push_back(message.hello());
  report_.MergeFrom(message.report());
  applied_minimum_generation_count_ += message.applied_minimum_generations_size();
  changed_.notify_all();
}

void TestWorker::WaitUntil(const std::function<bool()>& condition) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_for(lock, std::chrono::seconds(120), condition)) {
    throw std::runtime_error("the worker did not answer within the timeout");
  }
}

std::shared_ptr<TestWorker::Stream> TestWorker::GetStream() const {
  const std::lock_guard lock(mutex_);
  return stream_;
}

v1::NodeStatus TestWorker::GetStatus() const {
  v1::NodeStatus status;
  node_->FillStatus(status);
  return status;
}

void TestWorker::Send(const v1::CoordinatorToWorker& message) {
  GetStream()->Send([&message](v1::CoordinatorToWorker& next) { next.MergeFrom(message); });
}

void TestWorker::StartTask(const v1::Task& task) {
  v1::CoordinatorToWorker message;
  *message.mutable_command()->add_tasks() = task;
  Send(message);
}

void TestWorker::CancelTask(const v1::Task& task) {
  v1::CoordinatorToWorker message;
  message.mutable_command()->add_cancelled_task_ids(task.task_id());
  Send(message);
  ApplyMinimumGeneration("unused", 1);
}

v1::TaskResult TestWorker::WaitForResult(const v1::Task& task) {
  v1::TaskResult found;
  WaitUntil([&] {
    for (const v1::TaskResult& result : report_.results()) {
      if (result.task_id() == task.task_id()) found = result;
    }
    return found.task_id() != 0;
  });
  return found;
}

v1::TaskResult TestWorker::RunTask(const v1::Task& task) {
  StartTask(task);
  return WaitForResult(task);
}

void TestWorker::RunPrefetch(const v1::Prefetch& prefetch) {
  v1::CoordinatorToWorker message;
  *message.mutable_command()->add_prefetches() = prefetch;
  Send(message);
  WaitUntil([&] {
    const auto& ids = report_.finished_prefetch_ids();
    return std::find(ids.begin(), ids.end(), prefetch.prefetch_id()) != ids.end();
  });
}

void TestWorker::ApplyMinimumGeneration(const std::string& tenant, uint64_t generation) {
  v1::CoordinatorToWorker message;
  v1::MinimumGeneration& minimum_generation = *message.add_minimum_generations();
  minimum_generation.set_tenant(tenant);
  minimum_generation.set_generation(generation);
  Send(message);
  WaitUntil([this] { return std::exchange(applied_minimum_generation_count_, 0) > 0; });
}

v1::WorkerHello TestWorker::Reattach() {
  WaitUntil([this] {
    hellos_.clear();
    return true;
  });
  GetStream()->Close();
  WaitUntil([this] { return !hellos_.empty(); });
  const std::lock_guard lock(mutex_);
  return hellos_.back();
}

v1::WorkerReport TestWorker::GetReport() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

v1::TaskTrace WorkerTest::RunJob(TestWorker& worker, const TestTenant& tenant, v1::LeaseMode mode) {
  const TestJob job = tenant.CreateJob(kRecordCount);
  v1::Task task = tenant.CreateTask(job);
  task.set_lease_mode(mode);
  const v1::TaskResult result = worker.RunTask(task);
  tenant.ExpectCorrect(job, {result});
  return result.trace();
}

void ExpectFailure(const v1::TaskResult& result, ErrorCode code) {
  EXPECT_EQ(result.trace().error().code(), GetErrorCodeName(code)) << result.DebugString();
  EXPECT_FALSE(result.has_result());
}

}  // namespace keylease::test
