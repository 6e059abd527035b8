// P4: after a generation is acknowledged, no job uses an older one.
#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "build_paths.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

class GenerationTest : public testing::Test {
 protected:
  // Stops the workers, so that the jobs stay open.
  std::vector<TestBatch> SubmitBlockedJobs(size_t job_count) {
    EXPECT_TRUE(cluster_.GetProcesses().StopNodes(ListNodeNames(cluster_, Role::kWorker)).ok());
    std::vector<TestBatch> batches;
    for (size_t index = 0; index < job_count; ++index) {
      batches.push_back(tenant_.EncryptRecords(2));
      EXPECT_EQ(tenant_.GetJobs().Submit(batches.back().ciphertexts).status(), absl::OkStatus());
    }
    return batches;
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
};

TEST_F(GenerationTest, AnOldBatchIsRefusedAndAnOldResultStaysReadable) {
  const TestBatch old_batch = tenant_.EncryptRecords(3);
  ASSERT_EQ(tenant_.SubmitAndVerify(old_batch), absl::OkStatus());
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());

  EXPECT_THAT(tenant_.SubmitAndVerify(old_batch.CopyWithNewJobId()),
              HasCode(ErrorCode::kStaleGeneration));
  EXPECT_EQ(tenant_.SubmitAndVerify(old_batch), absl::OkStatus());
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(3)), absl::OkStatus());
}

TEST_F(GenerationTest, AnOldInputUnderANewHeaderIsRefused) {
  const TestBatch old_batch = tenant_.EncryptRecords(3);
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  const client::MemoryBatch mixed_batch(tenant_.EncryptRecords(3).ciphertexts.GetHeader(),
                                        old_batch.ciphertexts.GetParts());
  EXPECT_THAT(tenant_.GetJobs().Submit(mixed_batch).status(),
              HasCode(ErrorCode::kMixedGenerations));
}

TEST_F(GenerationTest, ACommitDoesNotDependOnAPausedWorkersPrefetch) {
  ASSERT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(3)), absl::OkStatus());
  const auto signal_workers = [&](int signal_number) {
    for (const std::string& name : ListNodeNames(cluster_, Role::kWorker)) {
      EXPECT_EQ(cluster_.GetProcesses().SignalNode(name, signal_number), absl::OkStatus());
    }
  };
  signal_workers(SIGSTOP);
  EXPECT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  signal_workers(SIGCONT);
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(3)), absl::OkStatus());
}

TEST_F(GenerationTest, ImmediateFailsTheOpenJobsBeforeItReturns) {
  const std::vector<TestBatch> batches = SubmitBlockedJobs(10);
  ASSERT_EQ(tenant_.GenerateKeys(/*immediate=*/true), absl::OkStatus());
  for (const TestBatch& batch : batches) {
    EXPECT_EQ(tenant_.GetJobs().GetStatus(batch.GetJobId()).value().error().code(),
              "STALE_GENERATION");
  }
}

TEST_F(GenerationTest, TheNextCoordinatorFinishesADrainOf300Jobs) {
  const std::vector<TestBatch> batches = SubmitBlockedJobs(300);
  auto regeneration = std::async(std::launch::async, [&] { return tenant_.GenerateKeys(); });
  ASSERT_TRUE(WaitUntil(
      [&] { return !tenant_.GetClient().GetTenant().value().generation_acknowledged(); }));
  EXPECT_THAT(tenant_.SubmitAndVerify(batches[0].CopyWithNewJobId()),
              HasCode(ErrorCode::kStaleGeneration));
  ASSERT_TRUE(cluster_.GetProcesses().KillNodes({cluster_.WaitForLeader(Role::kCoordinator)}).ok());
  ASSERT_TRUE(cluster_.GetProcesses().StartNodes(ListNodeNames(cluster_, Role::kWorker)).ok());

  ASSERT_EQ(regeneration.get(), absl::OkStatus());
  EXPECT_EQ(cluster_.GetClient().GetShard().value().open_job_count(), 0);
  for (const TestBatch& batch : batches) EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

TEST_F(GenerationTest, ADrainOutlastsACoordinatorOutage) {
  const std::vector<TestBatch> batches = SubmitBlockedJobs(1);
  auto regeneration = std::async(std::launch::async, [&] { return tenant_.GenerateKeys(); });
  ASSERT_TRUE(WaitUntil(
      [&] { return !tenant_.GetClient().GetTenant().value().generation_acknowledged(); }));
  // The next coordinator's clock shows that ten minutes have passed, of the job's sixty.
  const std::vector<std::string> coordinators = ListNodeNames(cluster_, Role::kCoordinator);
  ASSERT_TRUE(cluster_.GetProcesses().KillNodes(coordinators).ok());
  setenv("LD_PRELOAD", KEYLEASE_PROGRAM_DIRECTORY "/libkeylease_clock_skew.so", 1);
  setenv("KEYLEASE_CLOCK_SKEW_S", "600", 1);
  const absl::Status start_status = cluster_.GetProcesses().StartNodes(coordinators);
  unsetenv("LD_PRELOAD");
  ASSERT_EQ(start_status, absl::OkStatus());
  ASSERT_TRUE(cluster_.GetClient().GetShard().ok());
  ASSERT_TRUE(cluster_.GetProcesses().StartAllNodes().ok());
  EXPECT_EQ(tenant_.VerifyResult(batches[0]), absl::OkStatus());
  EXPECT_EQ(regeneration.get(), absl::OkStatus());
}

TEST_F(GenerationTest, OfTwoUploadsForOneGenerationOneWins) {
  const auto parameters = ckks::Parameters::FromName("model-256").value();
  std::once_flag once;
  const auto overtake_upload = [&](auto&&...) {
    std::call_once(once, [&] { EXPECT_EQ(tenant_.GenerateKeys(), absl::OkStatus()); });
    return absl::OkStatus();
  };
  EXPECT_THAT(tenant_.GetClient()
                  .GetKeyService()
                  .Generate(parameters, {.progress = overtake_upload})
                  .status(),
              HasCode(ErrorCode::kGenerationConflict));

  const TestBatch batch = tenant_.EncryptRecords(1);
  EXPECT_EQ(batch.ciphertexts.GetHeader().identity().generation(), 2);
  EXPECT_EQ(tenant_.SubmitAndVerify(batch), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
