// Retries, cancellation, deletion, retention, quotas and collection.
#include <gtest/gtest.h>

#include "base/identifiers.h"
#include "tenancy/object_names.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

class JobLifecycleTest : public testing::Test {
 protected:
  size_t CountObjects(const std::string& prefix) const {
    return stores_->List(0, {.prefix = prefix}).value().size();
  }

  void UpdateSettings(const v1::TenantSettings& settings) const {
    v1::UpdateTenantRequest request;
    request.set_name("north");
    *request.mutable_settings() = settings;
    ASSERT_EQ(cluster_.GetClient().UpdateTenant(request).status(), absl::OkStatus());
  }

  // Deletes a new job and waits until a range covers `unsubmitted_batch`.
  void MergeTombstonesAfter(const TestBatch& unsubmitted_batch) {
    // Within one millisecond, identifiers are in random order.
    const uint64_t creation_time = GetJobCreationTime(unsubmitted_batch.GetJobId());
    ASSERT_TRUE(WaitUntil([&] { return GetUnixMilliseconds() > creation_time; }));
    const TestBatch batch = tenant_.EncryptRecords(1);
    ASSERT_EQ(tenant_.SubmitAndVerify(batch), absl::OkStatus());
    ASSERT_EQ(tenant_.GetJobs().Delete({batch.GetJobId()}), absl::OkStatus());
    v1::TenantSettings settings;
    settings.set_submission_window_s(1);
    UpdateSettings(settings);
    const std::string name = GetResultPrefix("north", unsubmitted_batch.GetJobId());
    ASSERT_TRUE(WaitUntil(
        [&] { return HasErrorCode(stores_->Stat(0, name).status(), ErrorCode::kDeleted); }));
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
  const std::unique_ptr<BlockingStore> stores_ = OpenStores(cluster_);
  const TestBatch batch_ = tenant_.EncryptRecords(2);
};

TEST_F(JobLifecycleTest, ARetryAfterArchivalReturnsTheSameJob) {
  const v1::JobRecord accepted = tenant_.GetJobs().Submit(batch_.ciphertexts).value();
  ASSERT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
  ASSERT_TRUE(WaitUntilArchived(cluster_));

  const v1::JobRecord retried = tenant_.GetJobs().Submit(batch_.ciphertexts).value();
  EXPECT_EQ(retried.state(), v1::JOB_STATE_SUCCEEDED);
  EXPECT_EQ(retried.accepted_unix_ms(), accepted.accepted_unix_ms());
  EXPECT_EQ(tenant_.GetJobs().List().value().size(), 1);
}

TEST_F(JobLifecycleTest, AnOldBatchIsAcceptedAfterNewerOnesWereArchived) {
  ASSERT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(1)), absl::OkStatus());
  ASSERT_TRUE(WaitUntilArchived(cluster_));
  EXPECT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
}

TEST_F(JobLifecycleTest, ListingSpansPagesOfRecentAndArchivedJobs) {
  std::set<std::string> expected_ids;
  for (int index = 0; index < 620; ++index) {
    if (index == 560) {
      ASSERT_TRUE(
          WaitUntil([&] { return cluster_.GetClient().GetShard()->recent_job_count() == 0; }));
    }
    const TestBatch batch = batch_.CopyWithNewJobId();
    ASSERT_EQ(tenant_.GetJobs().Submit(batch.ciphertexts).status(), absl::OkStatus());
    expected_ids.insert(batch.GetJobId());
  }
  ASSERT_EQ(tenant_.GetJobs().Delete({*expected_ids.begin()}), absl::OkStatus());
  expected_ids.erase(expected_ids.begin());

  std::vector<std::string> listed_ids;
  const std::vector<v1::JobRecord> jobs = tenant_.GetJobs().List().value();
  listed_ids.reserve(jobs.size());
  for (const v1::JobRecord& job : jobs) listed_ids.push_back(job.header().job_id());
  EXPECT_THAT(listed_ids, testing::ElementsAreArray(expected_ids));
}

TEST_F(JobLifecycleTest, ADeletedJobLeavesNoObjectAndKeepsItsIdentifier) {
  ASSERT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  ASSERT_TRUE(WaitUntilArchived(cluster_));
  ASSERT_EQ(CountObjects(GetResultPrefix("north", batch_.GetJobId())), 1);
  ASSERT_EQ(tenant_.GetJobs().Delete({batch_.GetJobId()}), absl::OkStatus());
  EXPECT_THAT(tenant_.VerifyResult(batch_), HasCode(ErrorCode::kDeleted));

  ASSERT_TRUE(WaitUntilArchived(cluster_));
  EXPECT_EQ(CountObjects(GetResultPrefix("north", batch_.GetJobId())), 0);
  EXPECT_EQ(CountObjects(GetJobRecordPrefix("north")), 0);
  EXPECT_EQ(CountObjects("cells/"), 0);
  EXPECT_THAT(tenant_.SubmitAndVerify(batch_), HasCode(ErrorCode::kDeleted));
}

TEST_F(JobLifecycleTest, MergingTombstonesKeepsResultsAndRefusesOldIdentifiers) {
  const TestBatch deleted_batch = tenant_.EncryptRecords(1);
  const TestBatch kept_batch = tenant_.EncryptRecords(3);
  ASSERT_EQ(tenant_.SubmitAndVerify(deleted_batch), absl::OkStatus());
  ASSERT_EQ(tenant_.SubmitAndVerify(kept_batch), absl::OkStatus());
  ASSERT_EQ(tenant_.GetJobs().Delete({deleted_batch.GetJobId()}), absl::OkStatus());
  const TestBatch unsubmitted_batch = tenant_.EncryptRecords(1);
  MergeTombstonesAfter(unsubmitted_batch);

  ASSERT_TRUE(cluster_.GetProcesses().KillNodes({cluster_.WaitForLeader(Role::kCoordinator)}).ok());
  EXPECT_EQ(tenant_.SubmitAndVerify(kept_batch), absl::OkStatus());
  EXPECT_THAT(tenant_.SubmitAndVerify(deleted_batch), HasCode(ErrorCode::kDeleted));
  EXPECT_THAT(tenant_.SubmitAndVerify(unsubmitted_batch), HasCode(ErrorCode::kDeleted));
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(1)), absl::OkStatus());
  EXPECT_EQ(tenant_.GetJobs().List().value().size(), 2);
}

TEST_F(JobLifecycleTest, AnUploadThatTheWatermarkPassesIsNotAccepted) {
  auto& gateways = tenant_.GetClient().GetGatewayPool();
  v1::UploadJobPartRequest upload;
  *upload.mutable_header() = batch_.ciphertexts.GetHeader();
  upload.set_payload(batch_.ciphertexts.GetParts().at(0));
  v1::SubmitJobRequest submission;
  *submission.mutable_header() = upload.header();
  *submission.add_upload_tokens() =
      gateways.Call(&client::GatewayPool::Calls::UploadJobPart, upload).value().upload_token();
  MergeTombstonesAfter(batch_);
  EXPECT_THAT(gateways.Call(&client::GatewayPool::Calls::SubmitJob, submission).status(),
              HasCode(ErrorCode::kDeleted));
}

TEST_F(JobLifecycleTest, TwoPayloadsOfOneIdentifierAreStoredUnderDifferentNames) {
  auto& gateways = tenant_.GetClient().GetGatewayPool();
  v1::SubmitJobRequest submission;
  *submission.mutable_header() = batch_.ciphertexts.GetHeader();
  const auto upload_payload = [&](const TestBatch& batch) {
    v1::UploadJobPartRequest upload;
    *upload.mutable_header() = submission.header();
    upload.set_payload(batch.ciphertexts.GetParts().at(0));
    return gateways.Call(&client::GatewayPool::Calls::UploadJobPart, upload).value().upload_token();
  };
  const v1::ObjectReference other_upload_token =
      upload_payload(tenant_.EncryptRecords(submission.header().record_count()));
  *submission.add_upload_tokens() = upload_payload(batch_);
  EXPECT_NE(submission.upload_tokens(0).name(), other_upload_token.name());
  ASSERT_TRUE(gateways.Call(&client::GatewayPool::Calls::SubmitJob, submission).ok());
  EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
}

TEST_F(JobLifecycleTest, AnAbandonedUploadAndRetiredKeysAreCollected) {
  v1::UploadJobPartRequest upload;
  *upload.mutable_header() = batch_.ciphertexts.GetHeader();
  upload.set_payload(batch_.ciphertexts.GetParts().at(0));
  ASSERT_TRUE(tenant_.GetClient()
                  .GetGatewayPool()
                  .Call(&client::GatewayPool::Calls::UploadJobPart, upload)
                  .ok());
  const std::string key_prefix =
      GetGenerationPrefix("north", upload.header().identity().secret_key_id());
  ASSERT_EQ(CountObjects("cells/"), 1);
  ASSERT_GT(CountObjects(key_prefix), 0);

  // A failover ends the admission without the wait for its expiry.
  ASSERT_TRUE(cluster_.GetProcesses().KillNodes({cluster_.WaitForLeader(Role::kCoordinator)}).ok());
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  EXPECT_TRUE(WaitUntil([&] { return CountObjects("cells/") + CountObjects(key_prefix) == 0; }));
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(1)), absl::OkStatus());
}

TEST_F(JobLifecycleTest, AnInputOfAnotherRecordCountIsRefusedAtItsSubmission) {
  const TestBatch batch = tenant_.EncryptRecords(3);
  std::vector<std::string> parts = batch.ciphertexts.GetParts();
  v1::JobPart part;
  ASSERT_TRUE(part.ParseFromString(parts[0]));
  part.mutable_values(0)->set_record_count(2);
  parts[0] = part.SerializeAsString();
  const client::MemoryBatch changed_batch(batch.ciphertexts.GetHeader(), parts);
  EXPECT_THAT(tenant_.GetJobs().Submit(changed_batch).status(), HasCode(ErrorCode::kInvalidInput));
}

TEST_F(JobLifecycleTest, RetentionDeletesFinishedJobs) {
  ASSERT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  v1::TenantSettings settings;
  settings.set_retention_s(1);
  UpdateSettings(settings);
  EXPECT_TRUE(WaitUntil([&] {
    return HasErrorCode(tenant_.GetJobs().GetStatus(batch_.GetJobId()).status(),
                        ErrorCode::kDeleted);
  }));
}

TEST_F(JobLifecycleTest, TheQuotaRefusesWithAHintUntilAJobIsCancelled) {
  v1::TenantSettings settings;
  settings.set_open_job_quota(1);
  UpdateSettings(settings);
  ASSERT_TRUE(cluster_.GetProcesses().StopNodes(ListNodeNames(cluster_, Role::kWorker)).ok());
  ASSERT_TRUE(tenant_.GetJobs().Submit(batch_.ciphertexts).ok());
  const auto client = client::Client::Open(tenant_.GetClient().GetHomeDirectory(),
                                           {.retry = {.overloaded_timeout = {}}})
                          .value();
  const TestBatch second_batch = batch_.CopyWithNewJobId();
  const absl::Status refusal = client->GetJobService().Submit(second_batch.ciphertexts).status();
  EXPECT_THAT(refusal, HasCode(ErrorCode::kOverloaded));
  EXPECT_GT(GetRetryAfter(refusal).count(), 0);

  EXPECT_EQ(tenant_.GetJobs().Cancel(batch_.GetJobId()).value().state(), v1::JOB_STATE_CANCELLED);
  EXPECT_EQ(client->GetJobService().Submit(second_batch.ciphertexts).status(), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
