// Which tasks run once, and what a worker does after a fault.
#include <gmock/gmock.h>

#include <deque>

#include "base/file_io.h"
#include "ckks/ring/memory_pool.h"
#include "tests/worker/bit_flip_injector.h"
#include "tests/worker/test_worker.h"
#include "worker/memory/check_cache.h"
#include "worker/tasks/fault_monitor.h"

namespace keylease::test {
namespace {

using worker::CheckCache;
using worker::FaultMonitor;

constexpr uint64_t kWorkspaceBytes = uint64_t{64} << 20;

class CheckPolicyTest : public WorkerTest {
 protected:
  // Returns the number of jobs that ran twice before one ran once, or `max_count`.
  static uint32_t CountDoubleRuns(TestWorker& worker, const TestTenant& tenant,
                                  uint32_t max_count = 8,
                                  v1::LeaseMode mode = v1::LEASE_MODE_SLICES) {
    uint32_t count = 0;
    while (count < max_count && !RunJob(worker, tenant, mode).ran_once()) ++count;
    return count;
  }

  // Their checks and constants together exceed kWorkspaceBytes.
  std::deque<TestTenant> CreateLargeTenants() {
    const TenantOptions options{.parameters = ckks::Parameters::FromName("model-8192").value(),
                                .has_whole_keys = false};
    std::deque<TestTenant> tenants;
    for (int index = 0; index < 12; ++index) {
      tenants.emplace_back(stores_, "tenant-" + std::to_string(index), MakeNetworkCircuit(), 1,
                           options);
    }
    return tenants;
  }

  void CauseFault(TestWorker& worker) {
    const v1::Task task = mean_tenant_.CreateTask(mean_tenant_.CreateJob(kRecordCount));
    const RepeatingDefect defect(DefectSite::kEncoderNtt);
    ExpectFailure(worker.RunTask(task), ErrorCode::kDataLoss);
  }

  const TestTenant mean_tenant_{stores_, "mean", MakeMeanCircuit()};
};

TEST_F(CheckPolicyTest, APlanRunsOnceAfterItsThirdUseWithTheSameKeys) {
  TestWorker& worker = StartWorker();
  EXPECT_EQ(CountDoubleRuns(worker, tenant_), CheckCache::kMinUseCount);
  EXPECT_EQ(CountDoubleRuns(worker, TestTenant(stores_, "south", MakeNetworkCircuit())),
            CheckCache::kMinUseCount);
  EXPECT_EQ(CountDoubleRuns(worker, tenant_), 0);
}

TEST_F(CheckPolicyTest, ARarePlanGetsNoCheckButKeepsOneThatItHas) {
  TestWorker& worker = StartWorker();
  CountDoubleRuns(worker, mean_tenant_);
  for (uint32_t count = 0; count < 2 * CheckCache::kMinUseCount; ++count) {
    simulator_.RunFor(CheckCache::kUseTimeout + std::chrono::seconds(1));
    EXPECT_FALSE(RunJob(worker, tenant_).ran_once());
  }
  EXPECT_TRUE(RunJob(worker, mean_tenant_).ran_once());
}

TEST_F(CheckPolicyTest, StreamedTasksAndNarrowPrimesKeepTwoRuns) {
  EXPECT_EQ(CountDoubleRuns(StartWorker(), tenant_, 5, v1::LEASE_MODE_STREAMED), 5);
  const TestTenant narrow_tenant(
      stores_, "south", MakeRotationCircuit(1), 1,
      {.parameters = ckks::Parameters::FromBitSizes(256, {50, 40, 22, 50}).value()});
  EXPECT_EQ(CountDoubleRuns(StartWorker(), narrow_tenant, 5), 5);
}

TEST_F(CheckPolicyTest, ACheckSurvivesTheEvictionOfItsKeysAndEndsWithItsTenant) {
  TestWorker& worker = StartWorker({.key_bytes = tenant_.GetSliceBytes()});
  CountDoubleRuns(worker, tenant_);
  RunJob(worker, TestTenant(stores_, "south", MakeNetworkCircuit()));
  const v1::TaskTrace trace = RunJob(worker, tenant_);
  EXPECT_GT(trace.store_key_bytes(), 0);
  EXPECT_TRUE(trace.ran_once());
  worker.ApplyMinimumGeneration("north", UINT64_MAX);
  EXPECT_EQ(worker.GetUsage().workspace_bytes(), 0);
}

TEST_F(CheckPolicyTest, EvictedChecksStayInTheUnusedKeyBudget) {
  const std::deque<TestTenant> tenants = CreateLargeTenants();
  const size_t initial_bytes = ckks::GetMemoryPoolUsage().allocated_bytes;
  TestWorker& worker =
      StartWorker({.key_bytes = 3 * kWorkspaceBytes, .workspace_bytes = kWorkspaceBytes});
  for (const TestTenant& tenant : tenants) CountDoubleRuns(worker, tenant);
  for (const TestTenant& tenant : tenants) EXPECT_TRUE(RunJob(worker, tenant).ran_once());
  EXPECT_LE(ckks::GetMemoryPoolUsage().allocated_bytes - initial_bytes, 4 * kWorkspaceBytes);
  for (const TestTenant& tenant : tenants) {
    worker.ApplyMinimumGeneration(tenant.GetBoundPlan().identity.tenant(), UINT64_MAX);
  }
  EXPECT_EQ(ckks::GetMemoryPoolUsage().allocated_bytes, initial_bytes);
}

TEST_F(CheckPolicyTest, FrequentPlansKeepTheirChecksBesideOthersThatFillTheWorkspace) {
  const std::deque<TestTenant> tenants = CreateLargeTenants();
  TestWorker& worker = StartWorker(
      {.key_bytes = tenants.front().GetSliceBytes(), .workspace_bytes = kWorkspaceBytes});
  CountDoubleRuns(worker, tenant_);
  CountDoubleRuns(worker, tenants.front());
  for (int count = 0; count < 6; ++count) RunJob(worker, tenants.front());
  for (uint32_t round = 0; round < CheckCache::kMinUseCount; ++round) {
    for (const TestTenant& tenant : tenants) RunJob(worker, tenant);
  }
  EXPECT_TRUE(RunJob(worker, tenant_).ran_once());
  EXPECT_TRUE(RunJob(worker, tenants.front()).ran_once());
  EXPECT_FALSE(RunJob(worker, tenants.back()).ran_once());

  simulator_.RunFor(std::chrono::minutes(2));
  EXPECT_LE(CountDoubleRuns(worker, tenants.back()), CheckCache::kMinUseCount);
}

TEST_F(CheckPolicyTest, WaitingTasksShareTheScratchSpaceOfTheirSteps) {
  constexpr uint64_t kTaskCount = 12;
  const TestTenant tenant(stores_, "south", MakeNetworkCircuit(), 1,
                          {.parameters = ckks::Parameters::FromName("model-8192").value()});
  const size_t initial_bytes = ckks::GetMemoryPoolUsage().allocated_bytes;
  TestWorker& worker = StartWorker({.workspace_bytes = 16 * kWorkspaceBytes,
                                    .key_storage = "packed",
                                    .uses_linear_checks = false});
  RunJob(worker, tenant);
  const uint64_t constant_bytes = worker.GetUsage().workspace_bytes();
  const uint64_t task_bytes = worker.GetUsage().peak_workspace_bytes() - constant_bytes;

  simulator_.SetPoolDelay(worker.GetPeer().name(), Pool::kCompute, std::chrono::milliseconds(100));
  std::vector<std::pair<TestJob, v1::Task>> submissions;
  while (submissions.size() < kTaskCount) {
    const TestJob job = tenant.CreateJob(kRecordCount);
    worker.StartTask(submissions.emplace_back(job, tenant.CreateTask(job)).second);
  }
  ckks::ResetPeakMemoryUsage();
  std::vector<v1::TaskResult> results;
  results.reserve(kTaskCount);
  for (const auto& [job, task] : submissions) results.push_back(worker.WaitForResult(task));
  const v1::WorkerUsage usage = worker.GetUsage();
  EXPECT_LT(usage.peak_workspace_bytes() - constant_bytes, kTaskCount * task_bytes * 3 / 4);
  EXPECT_LE(ckks::GetMemoryPoolUsage().peak_allocated_bytes - initial_bytes,
            usage.peak_key_bytes() + usage.peak_workspace_bytes());
  EXPECT_EQ(usage.workspace_bytes(), constant_bytes);
  for (size_t index = 0; index < kTaskCount; ++index) {
    tenant.ExpectCorrect(submissions[index].first, {results[index]});
  }
}

TEST_F(CheckPolicyTest, BuildsAndCheckedRunsAllocateNoMoreThanTheyCharge) {
  std::set<bool> outcomes;
  for (uint64_t budget = 8'000'000; budget > 1'000'000; budget = budget * 5 / 6) {
    workers_.clear();
    TestWorker& worker = StartWorker({.workspace_bytes = budget, .key_storage = "packed"});
    const TestJob job = tenant_.CreateJob(kRecordCount);
    ckks::ResetPeakMemoryUsage();
    const size_t initial_bytes = ckks::GetMemoryPoolUsage().allocated_bytes;
    v1::TaskResult result;
    for (uint32_t count = 0; count <= CheckCache::kMinUseCount; ++count) {
      result = worker.RunTask(tenant_.CreateTask(job));
    }
    const v1::WorkerUsage usage = worker.GetUsage();
    const ckks::MemoryPoolUsage pool = ckks::GetMemoryPoolUsage();
    EXPECT_EQ(pool.allocated_bytes - initial_bytes,
              usage.resident_key_bytes() + usage.workspace_bytes());
    EXPECT_LE(pool.peak_allocated_bytes - initial_bytes,
              usage.peak_key_bytes() + usage.peak_workspace_bytes());
    EXPECT_LE(usage.peak_workspace_bytes(), budget);
    tenant_.ExpectCorrect(job, {result});
    outcomes.insert(result.trace().ran_once());
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(false, true));
}

TEST_F(CheckPolicyTest, CheckedAndUncheckedTasksShareSteps) {
  TestWorker& worker = StartWorker();
  simulator_.SetPoolDelay(worker.GetPeer().name(), Pool::kCompute, std::chrono::milliseconds(10));
  for (int round = 0; round < 3; ++round) {
    std::vector<std::pair<TestJob, v1::Task>> submissions;
    for (int index = 0; index < 6; ++index) {
      const TestJob job = tenant_.CreateJob(1 + 3 * index);
      worker.StartTask(submissions.emplace_back(job, tenant_.CreateTask(job)).second);
    }
    for (const auto& [job, task] : submissions) {
      const v1::TaskResult result = worker.WaitForResult(task);
      tenant_.ExpectCorrect(job, {result});
      EXPECT_EQ(result.trace().ran_once(), round > 0);
    }
  }
}

TEST_F(CheckPolicyTest, ATenantsBadInputIsNoFault) {
  TestWorker& worker = StartWorker();
  CountDoubleRuns(worker, tenant_);
  const TestJob job = tenant_.CreateJob(kRecordCount);
  const auto run_changed = [&](const std::function<void(std::string&)>& change_ciphertext) {
    v1::JobPart part;
    part.ParseFromString(stores_.GetContent(job.inputs[0]));
    change_ciphertext(*part.mutable_values(0)->mutable_ciphertexts(1));
    part.mutable_values(0)->clear_checksum();
    v1::Task task = tenant_.CreateTask(job);
    *task.mutable_input() = stores_.Put(part.SerializeAsString());
    return worker.RunTask(task);
  };
  ExpectFailure(
      run_changed([](std::string& bytes) { std::fill(bytes.end() - 32, bytes.end(), '\xff'); }),
      ErrorCode::kInvalidArgument);
  for (const uint16_t tag : {0, 7, 65'535}) {
    const v1::TaskResult result =
        run_changed([&](std::string& bytes) { ckks::SetTag({tag}, bytes); });
    EXPECT_NE(result.trace().error().code(), "DATA_LOSS");
  }
  v1::Task task = tenant_.CreateTask(job);
  task.mutable_header()->set_record_count(kRecordCount - 1);
  ExpectFailure(worker.RunTask(task), ErrorCode::kDataLoss);
  EXPECT_TRUE(RunJob(worker, tenant_).ran_once());
}

TEST_F(CheckPolicyTest, AFaultStartsAProbationThatOutlastsARestart) {
  const TemporaryDirectory directory;
  TestWorker& worker = StartWorker({.data_directory = directory.GetPath()});
  CountDoubleRuns(worker, tenant_);
  CauseFault(worker);
  EXPECT_EQ(CountDoubleRuns(worker, tenant_, 5), 5);
  EXPECT_TRUE(worker.GetStatus().serving());
  worker.Stop();
  EXPECT_EQ(CountDoubleRuns(StartWorker({.data_directory = directory.GetPath()}), tenant_, 5), 5);
}

TEST_F(CheckPolicyTest, AWorkerThatKeepsFailingTakesNoWorkAndSaysSo) {
  TestWorker& worker = StartWorker();
  for (const Duration suspension :
       {FaultMonitor::kFirstSuspension, 2 * FaultMonitor::kFirstSuspension}) {
    for (size_t count = 0; count < FaultMonitor::kSuspendingFaultCount; ++count) {
      EXPECT_TRUE(worker.GetStatus().serving());
      CauseFault(worker);
    }
    simulator_.RunFor(suspension - std::chrono::seconds(5));
    EXPECT_TRUE(worker.GetReport().is_stopping());
    EXPECT_FALSE(worker.GetStatus().serving());
    EXPECT_THAT(worker.GetStatus().detail(), testing::HasSubstr("hardware faults"));
    worker.WaitForHello(std::chrono::seconds(10));
    RunJob(worker, tenant_);
  }
}

TEST_F(CheckPolicyTest, AProbationThatCannotBeRecordedIsReportedAndRecordedLater) {
  const TemporaryDirectory directory;
  const std::filesystem::path data_path = directory.GetPath() / "data";
  TestWorker& worker = StartWorker({.data_directory = data_path});
  CountDoubleRuns(worker, tenant_);
  // No file can be created below a regular file.
  std::filesystem::remove_all(data_path);
  ASSERT_EQ(WriteFileAtomically(data_path, ""), absl::OkStatus());
  CauseFault(worker);
  simulator_.RunFor(std::chrono::seconds(3));
  EXPECT_THAT(worker.GetStatus().detail(), testing::HasSubstr("probation"));
  std::filesystem::remove(data_path);
  simulator_.RunFor(std::chrono::seconds(3));
  EXPECT_FALSE(worker.GetStatus().is_degraded());
  worker.Stop();
  EXPECT_EQ(CountDoubleRuns(StartWorker({.data_directory = data_path}), tenant_, 5), 5);
}

// A full disk can still rename a file.
TEST_F(CheckPolicyTest, RecordingAProbationCreatesNoFile) {
  const TemporaryDirectory directory;
  const auto count_files = [&] {
    return std::ranges::distance(std::filesystem::directory_iterator(directory.GetPath()));
  };
  TestWorker& worker = StartWorker({.data_directory = directory.GetPath()});
  CountDoubleRuns(worker, tenant_);
  const auto file_count = count_files();
  CauseFault(worker);
  ASSERT_TRUE(simulator_.RunUntil(
      [&] { return std::filesystem::exists(directory.GetPath() / "probation"); }));
  EXPECT_EQ(count_files(), file_count);
}

TEST_F(CheckPolicyTest, AProbationEndsAfterItsTasksAndOneFlipCountsOnce) {
  const TemporaryDirectory directory;
  const std::filesystem::path marker_path = directory.GetPath() / "probation";
  FaultMonitor monitor(simulator_.AddNode("monitor", Role::kWorker), marker_path);
  for (int task = 0; task < 20; ++task) monitor.RecordFault(0);
  EXPECT_EQ(monitor.GetFaultCount(), 1);
  for (uint64_t count = 1; count < FaultMonitor::kProbationTaskCount; ++count)
    monitor.RecordSuccess();
  EXPECT_TRUE(monitor.IsOnProbation());
  EXPECT_TRUE(simulator_.RunUntil([&] { return std::filesystem::exists(marker_path); }));
  monitor.RecordSuccess();
  EXPECT_FALSE(monitor.IsOnProbation());
  EXPECT_TRUE(simulator_.RunUntil([&] { return !std::filesystem::exists(marker_path); }));
}

}  // namespace
}  // namespace keylease::test
