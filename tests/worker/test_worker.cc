#include "tests/worker/test_worker.h"

#include <algorithm>

#include "worker/worker_node.h"

namespace keylease::test {

TestWorker::TestWorker(simulation::Simulator& simulator, TestStore& stores, const std::string& name,
                       const Budgets& budgets)
    : simulator_(simulator),
      coordinator_runtime_(simulator.AddNode("coordinator-of-" + name, Role::kCoordinator)),
      server_(coordinator_runtime_, coordinator_runtime_.Listen(name + ":2").value(),
              {.allowed_roles = {Role::kWorker},
               .handle_stream = std::bind_front(&TestWorker::ServeStream, this)}) {
  peer_.set_name(name);
  peer_.set_address(name + ":1");
  v1::NodeConfig config;
  v1::NodeDescription& coordinator = *config.add_peers();
  coordinator.set_name("coordinator-of-" + name);
  coordinator.set_role("coordinator");
  coordinator.set_address(name + ":2");
  v1::NodeDescription& node = *config.mutable_node();
  node.set_name(name);
  node.set_role("worker");
  node.set_address(peer_.address());
  node.set_key_budget_bytes(budgets.key_bytes);
  node.set_workspace_budget_bytes(budgets.workspace_bytes);
  node.set_thread_count(budgets.thread_count);
  auto& tuning = *config.mutable_settings()->mutable_tuning();
  tuning["worker.min_parallel_ring_degree"] = "256";
  tuning["worker.key_storage"] = budgets.key_storage;
  tuning["worker.linear_checks"] = budgets.uses_linear_checks ? "on" : "off";
  tuning["worker.max_shared_chunks"] = "4";
  tuning["worker.disk_cache"] = std::to_string(budgets.disk_cache_bytes);
  config.set_data_directory(budgets.data_directory.empty() ? directory_.GetPath()
                                                           : budgets.data_directory);
  Runtime& runtime = simulator.AddNode(name, Role::kWorker);
  node_ = simulator.RunTask(worker::CreateWorker(runtime, config, stores.CreateClient(runtime)))
              .value();
  WaitUntil([this] { return hello_.has_value(); });
}

Task<void> TestWorker::ServeStream(net::Connection connection) {
  Stream stream(coordinator_runtime_, std::move(connection));
  stream_ = &stream;
  stream.GetOutbox().set_epoch(1);
  co_await IgnoreResult(stream.Run(std::bind_front(&TestWorker::HandleMessage, this)));
}

void TestWorker::HandleMessage(const v1::WorkerToCoordinator& message) {
  if (message.has_hello()) hello_ = message.hello();
  report_.MergeFrom(message.report());
  has_applied_minimum_generation_ |= !message.applied_minimum_generations().empty();
  if (message.report().is_stopping()) {
    stream_->GetOutbox().mutable_command()->set_acknowledges_stop(true);
  }
}

void TestWorker::WaitUntil(const std::function<bool()>& condition, Duration timeout) {
  if (!simulator_.RunUntil(condition, timeout)) {
    throw std::runtime_error("the worker did not respond within the timeout");
  }
}

void TestWorker::Stop() {
  simulator_.RunTask(node_->PrepareToStop());
  node_ = nullptr;
}

void TestWorker::StartTask(const v1::Task& task) {
  *stream_->GetOutbox().mutable_command()->add_tasks() = task;
}

void TestWorker::CancelTask(const v1::Task& task) {
  stream_->GetOutbox().mutable_command()->add_cancelled_task_ids(task.task_id());
  ApplyMinimumGeneration("unused", 1);
}

v1::TaskResult TestWorker::WaitForResult(const v1::Task& task) {
  const auto find_result = [&] {
    return std::ranges::find(report_.results(), task.task_id(), &v1::TaskResult::task_id);
  };
  WaitUntil([&] { return find_result() != report_.results().end(); });
  return *find_result();
}

v1::TaskResult TestWorker::RunTask(const v1::Task& task) {
  StartTask(task);
  return WaitForResult(task);
}

void TestWorker::RunPrefetch(const v1::Prefetch& prefetch) {
  *stream_->GetOutbox().mutable_command()->add_prefetches() = prefetch;
  WaitUntil([&] {
    return std::ranges::count(report_.finished_prefetch_ids(), prefetch.prefetch_id()) > 0;
  });
}

void TestWorker::ApplyMinimumGeneration(const std::string& tenant, uint64_t generation) {
  v1::MinimumGeneration& minimum_generation = *stream_->GetOutbox().add_minimum_generations();
  minimum_generation.set_tenant(tenant);
  minimum_generation.set_generation(generation);
  WaitUntil([this] { return std::exchange(has_applied_minimum_generation_, false); });
}

v1::WorkerHello TestWorker::Reattach() {
  stream_->Close(MakeError(ErrorCode::kCancelled, "the test has closed the stream"));
  WaitForHello();
  return *hello_;
}

void TestWorker::WaitForHello(Duration timeout) {
  hello_.reset();
  WaitUntil([this] { return hello_.has_value(); }, timeout);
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
