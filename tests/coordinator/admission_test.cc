// Quotas, the noise budget, and what admissions may cost the coordinator.
#include <gtest/gtest-spi.h>
#include <malloc.h>

#include "coordinator/shard/record_backup.h"
#include "net/node.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "store/client/redirected_name.h"
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;

class AdmissionTest : public testing::Test {
 protected:
  static constexpr uint32_t kPartCount = 4;

  explicit AdmissionTest(uint32_t shard_count = 1) : shard_(/*seed=*/1, shard_count) {}

  void SetInputQuota(uint64_t byte_count) {
    v1::TenantSettings settings;
    settings.set_input_quota_bytes(byte_count);
    shard_.UpdateSettings(settings);
  }

  v1::JobHeader MakeLargeHeader(const std::string& tenant = kTenant) {
    v1::JobHeader header = shard_.MakeHeader(tenant);
    header.set_record_count(uint64_t{kPartCount} * plan_.records_per_chunk() *
                            plan_.chunks_per_part());
    return header;
  }

  absl::Status StartUpload(const v1::JobHeader& header) {
    v1::TenantRequest request = SimulatedShard::MakeAdmission(header, 0);
    request.set_starts_upload(true);
    return shard_.Call(header.identity().tenant(), request).status();
  }

  // Tries a new job each second.
  bool TryStartUpload(const std::string& tenant, int timeout_s) {
    for (int count = 0; count < timeout_s; ++count) {
      shard_.simulator.RunFor(seconds(1));
      if (StartUpload(MakeLargeHeader(tenant)).ok()) return true;
    }
    return false;
  }

  absl::Status UploadParts(const v1::JobHeader& header, uint32_t part_count) {
    for (uint32_t index = 0; index < part_count; ++index) {
      KL_RETURN_IF_ERROR(
          shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, part_bytes_)).status());
    }
    return absl::OkStatus();
  }

  SimulatedShard shard_;
  v1::Plan plan_ = SimulatedShard::CompilePlan();
  const uint64_t part_bytes_ =
      plan_.chunks_per_part() * plan_.values(plan_.inputs(0).value_index()).wire_bytes() + 100;
};

TEST_F(AdmissionTest, OfConcurrentBatchesNearTheQuotaOneCanFinish) {
  SetInputQuota(5 * part_bytes_);
  const v1::JobHeader first = MakeLargeHeader();
  const v1::JobHeader second = MakeLargeHeader();
  ASSERT_EQ(StartUpload(first), absl::OkStatus());
  EXPECT_THAT(StartUpload(second), HasCode(ErrorCode::kOverloaded));
  EXPECT_THAT(UploadParts(second, 1), HasCode(ErrorCode::kOverloaded));
  EXPECT_EQ(UploadParts(first, kPartCount), absl::OkStatus());
}

TEST_F(AdmissionTest, AJobRunsAloneIfSubmissionsWithOtherMergeKeysShareItsAdmission) {
  for (const std::string second_key : {"first", "second", ""}) {
    v1::JobHeader header = shard_.MakeHeader();
    header.set_merge_key("first");
    const v1::Admission admission =
        shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, 100)).value().admission();
    header.set_merge_key(second_key);
    const auto shared = shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, 100));
    EXPECT_EQ(shared.value().admission().input_prefix(), admission.input_prefix());
    const auto accepted = shard_.simulator.RunTask(shard_.StoreAndAccept(header, admission));
    EXPECT_EQ(accepted.value().job().header().merge_key(), second_key == "first" ? "first" : "");
  }
}

TEST_F(AdmissionTest, ARetryNearTheQuotaReplacesEarlierUploadsOnceTheyHaveStopped) {
  SetInputQuota(5 * part_bytes_);
  const v1::JobHeader header = MakeLargeHeader();
  ASSERT_EQ(StartUpload(header), absl::OkStatus());
  for (uint32_t index = 0; index < kPartCount - 1; ++index) {
    shard_.simulator.RunFor(seconds(9));
    EXPECT_THAT(StartUpload(header), HasCode(ErrorCode::kOverloaded));
    const auto part = shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, part_bytes_));
    ASSERT_EQ(part.status(), absl::OkStatus());
    EXPECT_FALSE(part->admission().is_new());
  }
  shard_.simulator.RunFor(seconds(10));
  EXPECT_THAT(StartUpload(header), HasCode(ErrorCode::kOverloaded));
  shard_.simulator.RunFor(seconds(1));
  EXPECT_EQ(StartUpload(header), absl::OkStatus());
  // The first client may only have been slow, so this one gets more time.
  shard_.simulator.RunFor(seconds(19));
  EXPECT_THAT(StartUpload(header), HasCode(ErrorCode::kOverloaded));
  EXPECT_FALSE(
      shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, 0))->admission().is_new());
  EXPECT_EQ(UploadParts(header, kPartCount), absl::OkStatus());
}

TEST_F(AdmissionTest, AnIdleAdmissionReservesItsJobOnce) {
  SetInputQuota((3 * kPartCount + 1) * part_bytes_);
  const v1::JobHeader header = MakeLargeHeader();
  for (int count = 0; count < 3; ++count) ASSERT_EQ(StartUpload(header), absl::OkStatus());
  EXPECT_THAT(StartUpload(MakeLargeHeader()), HasCode(ErrorCode::kOverloaded));
  shard_.simulator.RunFor(seconds(16));
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(StartUpload(MakeLargeHeader()), absl::OkStatus());
  EXPECT_THAT(StartUpload(MakeLargeHeader()), HasCode(ErrorCode::kOverloaded));
  EXPECT_EQ(UploadParts(header, kPartCount), absl::OkStatus());
}

TEST_F(AdmissionTest, TheIdleTimeoutStaysBelowTheRetryTimeoutOfAClient) {
  SetInputQuota(5 * part_bytes_);
  const v1::JobHeader header = MakeLargeHeader();
  ASSERT_EQ(StartUpload(header), absl::OkStatus());
  for (int count = 0; count < 6; ++count) {
    ASSERT_EQ(UploadParts(header, 2), absl::OkStatus());
    int wait_s = 0;
    for (; wait_s < 200 && !StartUpload(header).ok(); ++wait_s) shard_.simulator.RunFor(seconds(1));
    ASSERT_LT(wait_s, 200);
  }
}

// The client leaves while its parts are in transit, so no gateway reports a failed call.
TEST_F(AdmissionTest, AnInterruptedUploadYieldsItsQuota) {
  SetInputQuota(5 * part_bytes_);
  ASSERT_EQ(StartUpload(MakeLargeHeader()), absl::OkStatus());
  EXPECT_TRUE(TryStartUpload(kTenant, /*timeout_s=*/40));
}

TEST_F(AdmissionTest, AnUploadKeepsItsQuotaWhileAGatewayReceivesAPart) {
  SetInputQuota(5 * part_bytes_);
  ASSERT_EQ(StartUpload(MakeLargeHeader()), absl::OkStatus());
  v1::TenantRequest report;
  report.set_report_pending_part(true);
  report.set_is_submit_only(true);
  for (int count = 0; count < 12; ++count) {
    ASSERT_EQ(shard_.Call(kTenant, report).status(), absl::OkStatus());
    ASSERT_FALSE(TryStartUpload(kTenant, /*timeout_s=*/10));
  }
  EXPECT_TRUE(TryStartUpload(kTenant, /*timeout_s=*/30));
}

TEST_F(AdmissionTest, AJobHasTheOptionsOfTheSubmissionThatIsAccepted) {
  v1::JobHeader header = shard_.MakeHeader();
  header.set_timeout_s(2);
  header.set_skip_tag("first");
  ASSERT_TRUE(shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, 100)).ok());
  header.set_timeout_s(600);
  header.set_skip_tag("second");
  const v1::JobRecord job = shard_.simulator.RunTask(shard_.SubmitJob(header)).value();
  EXPECT_EQ(job.deadline_unix_ms() - job.accepted_unix_ms(), 600'000);
  EXPECT_EQ(job.header().skip_tag(), "second");
}

TEST_F(AdmissionTest, AnotherEncryptionWaitsForTheSubmissionInProgress) {
  const v1::JobHeader header = shard_.MakeHeader();
  const auto admitted = shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, 100));
  v1::JobHeader other = header;
  other.set_record_offset(8);
  const auto attempt = SimulatedShard::MakeAdmission(other, 100);
  EXPECT_THAT(shard_.Call(kTenant, attempt).status(), HasCode(ErrorCode::kOverloaded));
  EXPECT_EQ(shard_.simulator.RunTask(shard_.StoreAndAccept(header, admitted->admission())).status(),
            absl::OkStatus());
  EXPECT_TRUE(shard_.Call(kTenant, attempt)->has_job());
}

TEST_F(AdmissionTest, ABatchAboveTheQuotaIsRefusedBeforeItsUpload) {
  SetInputQuota(2 * part_bytes_);
  EXPECT_THAT(StartUpload(MakeLargeHeader()), HasCode(ErrorCode::kLimitExceeded));
}

TEST_F(AdmissionTest, ABatchJustAboveTheQuotaIsRefusedBeforeItsUpload) {
  SetInputQuota(kPartCount * part_bytes_ - 1);
  EXPECT_THAT(StartUpload(MakeLargeHeader()), HasCode(ErrorCode::kLimitExceeded));
}

TEST_F(AdmissionTest, ADelayedAttemptOfAnUpdateUndoesNoLaterOne) {
  v1::UpdateTenantRequest update;
  update.set_name(kTenant);
  update.set_request_id(1);
  update.mutable_settings()->set_input_quota_bytes(1000);
  ASSERT_TRUE(shard_.CallOperator(&Term::UpdateTenant, update).ok());
  SetInputQuota(2000);
  ASSERT_TRUE(shard_.CallOperator(&Term::UpdateTenant, update).ok());
  EXPECT_EQ(shard_.ReadTenant().settings().input_quota_bytes(), 2000);
}

TEST_F(AdmissionTest, ACancellationBeforeTheAcceptanceFreesTheQuotaAndStopsARequestInTransit) {
  SetInputQuota(5 * part_bytes_);
  const v1::JobHeader header = MakeLargeHeader();
  ASSERT_EQ(StartUpload(header), absl::OkStatus());
  v1::TenantRequest cancellation;
  cancellation.set_cancel_job(header.job_id());
  EXPECT_THAT(shard_.Call(kTenant, cancellation).status(), HasCode(ErrorCode::kNotFound));
  const auto attempt = SimulatedShard::MakeAdmission(header, part_bytes_);
  EXPECT_THAT(shard_.simulator.RunTask(shard_.Send(kTenant, attempt)).status(),
              HasCode(ErrorCode::kUnavailable));
  EXPECT_EQ(StartUpload(MakeLargeHeader()), absl::OkStatus());
  // A new call, which retries, is admitted again.
  SetInputQuota(10 * part_bytes_);
  EXPECT_EQ(StartUpload(header), absl::OkStatus());
}

TEST_F(AdmissionTest, AFailedUploadLosesItsAdmissionOnlyIfItIsNotRepeatedAndTheQuotaIsNeeded) {
  SetInputQuota(part_bytes_ * kPartCount * 3 / 2);
  const v1::JobHeader header = MakeLargeHeader();
  const auto renew_admission = [&] {
    return shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, 0)).value().admission();
  };
  const auto start_other_upload = [&] {
    for (int count = 0; count < 20; ++count) {
      if (StartUpload(MakeLargeHeader()).ok()) return true;
      shard_.simulator.RunFor(seconds(1));
    }
    return false;
  };
  v1::TenantRequest failure;
  failure.mutable_end_admission()->set_job_id(header.job_id());
  failure.mutable_end_admission()->set_input_prefix(renew_admission().input_prefix());
  failure.mutable_end_admission()->set_is_conditional(true);
  ASSERT_TRUE(shard_.Call(kTenant, failure).ok());
  shard_.simulator.RunFor(seconds(120));
  EXPECT_FALSE(renew_admission().is_new());
  EXPECT_FALSE(start_other_upload());
  ASSERT_TRUE(shard_.Call(kTenant, failure).ok());
  EXPECT_TRUE(start_other_upload());
}

TEST_F(AdmissionTest, ANewGenerationFreesTheQuotaOfAnUploadUnderTheOldOne) {
  SetInputQuota(5 * part_bytes_);
  ASSERT_EQ(StartUpload(MakeLargeHeader()), absl::OkStatus());
  shard_.RegenerateKeys();
  shard_.simulator.RunFor(seconds(6));
  EXPECT_EQ(StartUpload(MakeLargeHeader()), absl::OkStatus());
}

TEST_F(AdmissionTest, TheJobsOfADrainingGenerationCountTowardTheQuota) {
  v1::TenantSettings settings;
  settings.set_open_job_quota(1);
  shard_.UpdateSettings(settings);
  shard_.StopWorkers();
  v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  *header.mutable_identity() = shard_.MakeNextIdentity();
  header.set_job_id(shard_.MakeHeader().job_id());
  TaskGroup commit;
  commit.Spawn(IgnoreResult(shard_.CommitGeneration(header.identity())));
  shard_.simulator.RunFor(seconds(30));
  ASSERT_TRUE(shard_.ReadTenant().has_retiring());
  EXPECT_THAT(shard_.Submit(header), HasCode(ErrorCode::kOverloaded));
}

TEST_F(AdmissionTest, ANewLeaderRefusesALargeJobForGoodOnlyOnceWorkersHadTimeToAttach) {
  v1::Plan plan = plan_;
  for (auto& value : *plan.mutable_values()) value.set_wire_bytes(uint64_t{1} << 32);
  shard_.StorePlan(kTenant, plan);
  shard_.RestartCoordinators();
  shard_.ReadTenant();
  shard_.simulator.RunFor(seconds(3));
  const auto request = SimulatedShard::MakeAdmission(shard_.MakeHeader(), 1);
  EXPECT_THAT(shard_.simulator.RunTask(shard_.Send(kTenant, request)).status(),
              HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(shard_.Call(kTenant, request).status(), HasCode(ErrorCode::kExceedsBudget));
}

TEST_F(AdmissionTest, TheInputsOfOpenJobsCountAcrossATakeover) {
  SetInputQuota(9);
  shard_.StopWorkers();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  shard_.RestartCoordinators();
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kOverloaded));
  shard_.StartWorkers();
  ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(AdmissionTest, AHeldAdmissionDelaysNoOtherTenantsInputs) {
  shard_.AddTenant("south");
  ASSERT_TRUE(shard_.Call(kTenant, SimulatedShard::MakeAdmission(shard_.MakeHeader(), 1)).ok());
  ASSERT_EQ(shard_.RunJob(shard_.MakeHeader("south")), absl::OkStatus());
  EXPECT_TRUE(shard_.simulator.RunUntil(
      [&] { return shard_.CountObjects(GetTenantInputPrefix("south")) == 0; }, seconds(3)));
}

// Each recovery of the metadata adds 100,000 to the epoch.
TEST_F(AdmissionTest, AdmissionNumbersIncreaseBeyondEpochsOf32Bits) {
  store::InMemoryObjectStore stores(shard_.simulator.AddNode("writer", Role::kOperator),
                                    shard_.store_state);
  for (const uint64_t epoch : {uint64_t{0xffff'0000}, uint64_t{0xffff'ffff}}) {
    v1::ShardRecord copy = shard_.GetShard().record();
    copy.set_epoch(epoch);
    ASSERT_EQ(shard_.simulator.RunTask(WriteBackup(stores, GetShardBackupPrefix(kMainShard), epoch,
                                                   /*revision=*/1, copy.SerializeAsString())),
              absl::OkStatus());
    shard_.RestartCoordinators();
    ASSERT_GT(shard_.GetShard().epoch(), epoch);
    ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
    shard_.simulator.RunFor(seconds(5));
  }
}

TEST_F(AdmissionTest, ALongJobKeepsNoAbandonedUploadCharged) {
  SetInputQuota(5 * part_bytes_);
  shard_.StopWorkers();
  ASSERT_EQ(shard_.Submit(shard_.MakeHeader()), absl::OkStatus());
  const v1::JobHeader header = MakeLargeHeader();
  ASSERT_EQ(UploadParts(header, kPartCount - 1), absl::OkStatus());
  EXPECT_TRUE(TryStartUpload(kTenant, /*timeout_s=*/40));
}

TEST_F(AdmissionTest, DefaultQuotasLeaveHalfOfTheStoresToOtherTenants) {
  shard_.AddTenant("south");
  shard_.result_size = plan::GetChunkBytes(plan_, plan_.outputs());
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  }
  shard_.simulator.RunFor(seconds(5));
  shard_.store_state->groups[0].writable_bytes = shard_.ReadTenant().result_bytes() - 1;
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kDiskFull));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader("south")), absl::OkStatus());
}

class StoreSpaceTest : public AdmissionTest {
 protected:
  explicit StoreSpaceTest(uint32_t shard_count = 1) : AdmissionTest(shard_count) {}

  // Submits jobs of `tenant` until one is refused, and returns those that were accepted.
  std::vector<v1::JobHeader> SubmitUntilRefused(const std::string& tenant) {
    std::vector<v1::JobHeader> headers;
    absl::Status status;
    while (status.ok() && headers.size() < 100) {
      const v1::JobHeader header = shard_.MakeHeader(tenant);
      status = shard_.Submit(header);
      if (status.ok()) headers.push_back(header);
    }
    EXPECT_THAT(status, HasCode(ErrorCode::kOverloaded));
    return headers;
  }

  const uint64_t result_bytes_ = plan::GetChunkBytes(plan_, plan_.outputs());
  // The inputs and results of MakeLargeHeader.
  const uint64_t large_job_bytes_ =
      kPartCount * (part_bytes_ + plan_.chunks_per_part() * result_bytes_);
  uint64_t& writable_bytes_ = shard_.store_state->groups[0].writable_bytes;
};

TEST_F(StoreSpaceTest, ABacklogLeavesRoomForItsResultsAndForOtherTenants) {
  shard_.AddTenant("south");
  shard_.StopWorkers();
  writable_bytes_ = 20 * result_bytes_;
  const std::vector<v1::JobHeader> headers = SubmitUntilRefused(kTenant);
  EXPECT_THAT(headers, testing::SizeIs(testing::AllOf(testing::Ge(2), testing::Le(10))));
  EXPECT_THAT(SubmitUntilRefused("south"), testing::Not(testing::IsEmpty()));

  shard_.RestartCoordinators();
  shard_.simulator.RunFor(seconds(5));
  EXPECT_THAT(SubmitUntilRefused(kTenant), testing::IsEmpty());
  shard_.StartWorkers();
  for (const v1::JobHeader& header : headers)
    EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  writable_bytes_ = 100 * result_bytes_;
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(StoreSpaceTest, RepeatedStartsOfAnUploadLeaveRoomForOtherTenants) {
  shard_.AddTenant("south");
  const v1::JobHeader header = MakeLargeHeader();
  writable_bytes_ = 4 * large_job_bytes_;
  for (int count = 0; count < 2; ++count) ASSERT_EQ(StartUpload(header), absl::OkStatus());
  absl::Status status;
  for (int count = 0; count < 100; ++count) status = StartUpload(header);
  EXPECT_THAT(status, HasCode(ErrorCode::kOverloaded));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader("south")), absl::OkStatus());
  EXPECT_EQ(UploadParts(header, kPartCount), absl::OkStatus());
}

TEST_F(StoreSpaceTest, AResumedUploadKeepsItsPartsAndNeedsNoFurtherSpace) {
  writable_bytes_ = large_job_bytes_ + part_bytes_ / 2;
  const v1::JobHeader header = MakeLargeHeader();
  ASSERT_EQ(StartUpload(header), absl::OkStatus());
  ASSERT_EQ(UploadParts(header, 2), absl::OkStatus());
  writable_bytes_ -= 2 * part_bytes_;
  // The first client may still be uploading.
  EXPECT_THAT(StartUpload(header), HasCode(ErrorCode::kOverloaded));
  shard_.simulator.RunFor(seconds(3));
  v1::TenantRequest start = SimulatedShard::MakeAdmission(header, 0);
  start.set_starts_upload(true);
  const auto resumed = shard_.Call(kTenant, start);
  ASSERT_EQ(resumed.status(), absl::OkStatus());
  EXPECT_FALSE(resumed->admission().is_new());
  EXPECT_EQ(UploadParts(header, kPartCount - 2), absl::OkStatus());
}

TEST_F(StoreSpaceTest, DeletedPartsCauseNoFinalRefusalBeforeTheStoresReportTheirSpace) {
  writable_bytes_ = large_job_bytes_ + part_bytes_ / 2;
  const v1::JobHeader header = MakeLargeHeader();
  ASSERT_EQ(StartUpload(header), absl::OkStatus());
  ASSERT_EQ(UploadParts(header, 2), absl::OkStatus());
  writable_bytes_ -= 2 * part_bytes_;
  v1::TenantRequest cancellation;
  cancellation.set_cancel_job(header.job_id());
  ASSERT_THAT(shard_.Call(kTenant, cancellation).status(), HasCode(ErrorCode::kNotFound));
  shard_.simulator.RunFor(seconds(5));
  EXPECT_THAT(StartUpload(MakeLargeHeader()), HasCode(ErrorCode::kOverloaded));
  shard_.simulator.RunFor(seconds(20));
  EXPECT_THAT(StartUpload(MakeLargeHeader()), HasCode(ErrorCode::kDiskFull));
}

TEST_F(StoreSpaceTest, AnInterruptedUploadYieldsItsSpaceToAnotherTenant) {
  shard_.AddTenant("south");
  writable_bytes_ = large_job_bytes_ * 3 / 2;
  ASSERT_EQ(StartUpload(MakeLargeHeader()), absl::OkStatus());
  EXPECT_FALSE(TryStartUpload("south", /*timeout_s=*/20));
  EXPECT_TRUE(TryStartUpload("south", /*timeout_s=*/20));
}

TEST_F(StoreSpaceTest, TheZeroThatStalledDisksReportRefusesNoAdmission) {
  ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  writable_bytes_ = 0;
  EXPECT_EQ(StartUpload(MakeLargeHeader()), absl::OkStatus());
}

TEST_F(StoreSpaceTest, AStalledGroupDoesNotCountAsFullBesideAnother) {
  writable_bytes_ = 0;
  shard_.store_state->groups[0].is_stalled = true;
  shard_.store_state->groups[1].writable_bytes = result_bytes_ - 1;
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kOverloaded));
  shard_.store_state->groups[0].is_stalled = false;
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kDiskFull));
}

TEST_F(StoreSpaceTest, TheResultsOfAnEarlierTermDoNotFailTheirJob) {
  shard_.StopWorkers();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  const std::string name = GetResultPrefix(kTenant, header.job_id()) + "0-0-1";
  shard_.store_state->groups[0].objects[name].reference.set_name(name);
  const uint64_t initial_bytes = std::exchange(writable_bytes_, 0);
  shard_.RestartCoordinators();
  shard_.StartWorkers();
  ASSERT_TRUE(shard_.simulator.RunUntil([&] { return shard_.CountObjects(name) == 0; }));
  writable_bytes_ = initial_bytes;
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_F(StoreSpaceTest, ANewLeaderRefusesNoJobForGoodBeforeEarlierUploadsAreDeleted) {
  writable_bytes_ = result_bytes_ - 1;
  shard_.RestartCoordinators();
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kOverloaded));
  shard_.simulator.RunFor(seconds(15));
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kDiskFull));
}

TEST_F(StoreSpaceTest, ANewLeaderAdmitsNoJobForTheSpaceOfOneWhosePlanItHasNotRead) {
  shard_.AddTenant("south");
  shard_.task_step_duration = seconds(60);
  writable_bytes_ = result_bytes_ * 3 / 2;
  ASSERT_EQ(shard_.Submit(shard_.MakeHeader()), absl::OkStatus());
  auto& objects = shard_.store_state->groups[0].objects;
  const std::string plan_name = GetPlanName(kTenant, shard_.MakeHeader().plan_digest());
  ASSERT_TRUE(objects.contains(plan_name));
  shard_.slow_object_name = plan_name;
  shard_.simulator.CrashNode(shard_.WaitForLeader());
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader("south")), HasCode(ErrorCode::kOverloaded));
}

TEST_F(StoreSpaceTest, KeysAndJobsDoNotTakeEachOthersSpace) {
  shard_.AddTenant("south");
  shard_.StopWorkers();
  writable_bytes_ = result_bytes_ * 3 / 2;
  v1::TenantRequest key_upload;
  *key_upload.mutable_begin_key_upload() = shard_.MakeNextIdentity("south");
  key_upload.set_payload_bytes(result_bytes_);
  ASSERT_EQ(shard_.Call("south", key_upload).status(), absl::OkStatus());
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kOverloaded));
  shard_.simulator.RunFor(seconds(5));
  ASSERT_EQ(shard_.Submit(shard_.MakeHeader()), absl::OkStatus());
  EXPECT_THAT(shard_.Call("south", key_upload).status(), HasCode(ErrorCode::kOverloaded));
}

TEST_F(StoreSpaceTest, AKeyWaitsNeitherForStoredPartsNorLongForAnInterruptedUpload) {
  shard_.AddTenant("south");
  writable_bytes_ = large_job_bytes_ + part_bytes_;
  const v1::JobHeader header = MakeLargeHeader();
  ASSERT_EQ(StartUpload(header), absl::OkStatus());
  ASSERT_EQ(UploadParts(header, 2), absl::OkStatus());
  writable_bytes_ -= 2 * part_bytes_;
  v1::TenantRequest key_upload;
  *key_upload.mutable_begin_key_upload() = shard_.MakeNextIdentity("south");
  key_upload.set_payload_bytes(part_bytes_ / 2);
  EXPECT_EQ(shard_.Call("south", key_upload).status(), absl::OkStatus());
  key_upload.set_payload_bytes(3 * part_bytes_ / 2);
  int wait_s = 0;
  for (; wait_s < 60 && !shard_.Call("south", key_upload).ok(); ++wait_s)
    shard_.simulator.RunFor(seconds(1));
  EXPECT_THAT(wait_s, testing::AllOf(testing::Ge(20), testing::Le(40)));
}

TEST_F(StoreSpaceTest, AnAcceptedJobFailsIfTheStoresStayFull) {
  shard_.StopWorkers();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  writable_bytes_ = 0;
  shard_.StartWorkers();
  EXPECT_THAT(shard_.CheckOutcome(header), HasCode(ErrorCode::kDiskFull));
}

TEST_F(StoreSpaceTest, AJobWhoseResultCannotFitIsRefused) {
  writable_bytes_ = result_bytes_ - 1;
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kDiskFull));
}

TEST_F(StoreSpaceTest, AResultStaysReservedWhileTheReportedSpaceMayPrecedeIt) {
  writable_bytes_ = result_bytes_ * 3 / 2;
  ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kOverloaded));
  shard_.simulator.RunFor(seconds(5));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

// A job of shard 0 has claimed most of the free space, and has stored its inputs.
class ShardedKeySpaceTest : public StoreSpaceTest {
 protected:
  ShardedKeySpaceTest() : StoreSpaceTest(/*shard_count=*/2) {}

  void SetUp() override {
    shard_.AddTenant("south");
    shard_.MoveTenant(kTenant, 0);
    shard_.MoveTenant("south", 1);
    writable_bytes_ = large_job_bytes_ + part_bytes_;
    const v1::JobHeader header = MakeLargeHeader();
    ASSERT_EQ(StartUpload(header), absl::OkStatus());
    ASSERT_EQ(UploadParts(header, kPartCount), absl::OkStatus());
    writable_bytes_ -= kPartCount * part_bytes_;
    shard_.simulator.RunFor(seconds(3));
  }

  absl::Status BeginKeyUpload(const std::string& tenant, uint64_t byte_count) {
    v1::TenantRequest request;
    *request.mutable_begin_key_upload() = shard_.MakeNextIdentity(tenant);
    request.set_payload_bytes(byte_count);
    return shard_.Call(tenant, request).status();
  }
};

TEST_F(ShardedKeySpaceTest, AKeyUsesFreeSpaceBesideTheClaimOfAnotherShard) {
  EXPECT_EQ(BeginKeyUpload("south", part_bytes_ / 2), absl::OkStatus());
}

TEST_F(ShardedKeySpaceTest, AKeyOfTheClaimingShardUsesOnlyFreeSpace) {
  EXPECT_THAT(BeginKeyUpload(kTenant, writable_bytes_), HasCode(ErrorCode::kOverloaded));
  EXPECT_EQ(BeginKeyUpload(kTenant, part_bytes_ / 2), absl::OkStatus());
}

TEST_F(ShardedKeySpaceTest, KnownIssueAKeyTakesTheSpaceOfAnotherShardsJob) {
  const absl::Status key_status = BeginKeyUpload("south", writable_bytes_);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(key_status, HasCode(ErrorCode::kOverloaded)), "key_status");
}

// The stores have room for one job, which exceeds the share of either shard.
class ShardedStoreSpaceTest : public testing::Test {
 protected:
  ShardedStoreSpaceTest() {
    shard_.AddTenant("south");
    shard_.MoveTenant(kTenant, 0);
    shard_.MoveTenant("south", 1);
    const v1::Plan plan = SimulatedShard::CompilePlan();
    shard_.store_state->groups[0].writable_bytes =
        plan::GetChunkBytes(plan, plan.outputs()) * 3 / 2;
    shard_.StopWorkers();
  }

  // Leaves room for one job within the share of a shard, or for two jobs by a claim. Submits the
  // latter to shard 1.
  v1::JobHeader SubmitClaimingJob() {
    const v1::Plan plan = SimulatedShard::CompilePlan();
    shard_.store_state->groups[0].writable_bytes =
        plan::GetChunkBytes(plan, plan.outputs()) * 5 / 2;
    v1::JobHeader header = shard_.MakeHeader("south");
    header.set_record_count(2 * uint64_t{plan.records_per_chunk()});
    EXPECT_EQ(shard_.Submit(header), absl::OkStatus());
    return header;
  }

  static constexpr std::array kClaimingCoordinators{"coordinator-2", "coordinator-3"};
  SimulatedShard shard_{/*seed=*/1, /*shard_count=*/2};
};

TEST_F(ShardedStoreSpaceTest, AClaimOutlastsAnOutageOfItsShardAndEndsWithItsJob) {
  const v1::JobHeader header = SubmitClaimingJob();
  for (const char* name : kClaimingCoordinators) shard_.simulator.PauseNode(name);
  shard_.simulator.RunFor(seconds(60));
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kOverloaded));
  for (const char* name : kClaimingCoordinators) shard_.simulator.ResumeNode(name);
  shard_.StartWorkers();
  ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  shard_.simulator.RunFor(seconds(6));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(ShardedStoreSpaceTest, AClaimThatIsNeverWithdrawnEndsOnceItsShardResponds) {
  ASSERT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(SubmitClaimingJob())), absl::OkStatus());
  for (const char* name : kClaimingCoordinators) shard_.simulator.CrashNode(name);
  shard_.simulator.RunFor(seconds(60));
  ASSERT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kOverloaded));
  for (const char* name : kClaimingCoordinators) shard_.StartNode(name);
  shard_.simulator.RunFor(seconds(20));
  EXPECT_EQ(shard_.Submit(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(ShardedStoreSpaceTest, ANewLeaderKeepsTheClaimOfAnUnreachableShardUntilItsJobEnds) {
  const v1::JobHeader header = SubmitClaimingJob();
  for (const char* name : kClaimingCoordinators) shard_.simulator.PauseNode(name);
  shard_.simulator.CrashNode(shard_.WaitForLeader(0));
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kOverloaded));
  for (const char* name : kClaimingCoordinators) shard_.simulator.ResumeNode(name);
  shard_.StartWorkers();
  ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  shard_.simulator.RunFor(seconds(6));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(ShardedStoreSpaceTest, AJobRunsAgainAfterEachSchedulerWhoseResultsTakeItsSpace) {
  const v1::JobHeader header = shard_.MakeHeader("south");
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  auto& group = shard_.store_state->groups[0];
  const uint64_t initial_bytes = std::exchange(group.writable_bytes, 0);
  for (const char* suffix : {"0-0-1", "0-0-2"}) {
    shard_.StopWorkers();
    shard_.simulator.RunFor(seconds(10));
    const std::string name = GetResultPrefix("south", header.job_id()) + suffix;
    group.objects[name].reference.set_name(name);
    const std::string leader = shard_.WaitForLeader(0);
    shard_.simulator.CrashNode(leader);
    shard_.StartNode(leader);
    shard_.StartWorkers();
    ASSERT_TRUE(shard_.simulator.RunUntil([&] { return shard_.CountObjects(name) == 0; }));
  }
  group.writable_bytes = initial_bytes;
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST(SpaceClaimTest, TwoShardsThatMissEachOthersClaimsDoNotExceedTheSpace) {
  SimulatedShard shard(/*seed=*/1, /*shard_count=*/3);
  const std::array<std::string, 3> tenants = {kTenant, "south", "west"};
  for (uint32_t index = 0; index < tenants.size(); ++index) {
    if (index > 0) shard.AddTenant(tenants[index]);
    shard.MoveTenant(tenants[index], index);
  }
  shard.StopWorkers();
  const v1::Plan plan = SimulatedShard::CompilePlan();
  // The results of 12 chunks fit.
  shard.store_state->groups[0].writable_bytes = plan::GetChunkBytes(plan, plan.outputs()) * 25 / 2;
  uint64_t accepted_chunk_count = 0;
  const auto submit_job = [&](const std::string& tenant, uint64_t chunk_count) {
    v1::JobHeader header = shard.MakeHeader(tenant);
    header.set_record_count(chunk_count * plan.records_per_chunk());
    if (shard.Submit(header).ok()) accepted_chunk_count += chunk_count;
  };
  submit_job(kTenant, 2);
  ASSERT_EQ(accepted_chunk_count, 2);
  for (const char* name : {"coordinator-4", "coordinator-5"}) shard.simulator.CrashNode(name);
  submit_job("south", 6);
  for (const char* name : {"coordinator-2", "coordinator-3"}) shard.simulator.CrashNode(name);
  for (const char* name : {"coordinator-4", "coordinator-5"}) shard.StartNode(name);
  submit_job("west", 6);
  EXPECT_LE(accepted_chunk_count, 12);
}

TEST_F(ShardedStoreSpaceTest, AJobKeepsItsSpaceFromAnotherShardUntilItEnds) {
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader("south")), HasCode(ErrorCode::kOverloaded));
  shard_.simulator.RunFor(seconds(60));
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader("south")), HasCode(ErrorCode::kOverloaded));
  shard_.RestartCoordinators();
  shard_.simulator.RunFor(seconds(10));
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader("south")), HasCode(ErrorCode::kOverloaded));
  shard_.StartWorkers();
  ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  shard_.simulator.RunFor(seconds(6));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader("south")), absl::OkStatus());
}

TEST_F(ShardedStoreSpaceTest, OfTwoConcurrentJobsAtMostOneIsAccepted) {
  int accepted_count = 0;
  TaskGroup submissions;
  for (const char* tenant : {kTenant, "south"}) {
    submissions.Spawn(ForwardResult(shard_.SubmitJob(shard_.MakeHeader(tenant)),
                                    [&](const auto& job) { accepted_count += job.ok() ? 1 : 0; }));
  }
  ASSERT_TRUE(shard_.simulator.RunUntil([&] { return submissions.GetTaskCount() == 0; }));
  // Two failed claims must not keep the space from each other.
  shard_.simulator.RunFor(seconds(2));
  accepted_count += shard_.Submit(shard_.MakeHeader()).ok() ? 1 : 0;
  EXPECT_EQ(accepted_count, 1);
}

TEST_F(AdmissionTest, AdmissionsHoldNoCopyOfLargePlans) {
  constexpr int kPlanCount = 20;
  constexpr size_t kPlanBytes = size_t{4} << 20;
  std::vector<v1::JobHeader> headers;
  for (int index = 0; index < kPlanCount; ++index) {
    v1::Plan plan = plan_;
    plan.add_constants()->mutable_values()->Resize(kPlanBytes / sizeof(double), index);
    shard_.StorePlan(kTenant, plan);
    headers.push_back(shard_.MakeHeader());
  }
  const auto get_heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t initial_bytes = get_heap_bytes();
  for (const v1::JobHeader& header : headers) ASSERT_EQ(StartUpload(header), absl::OkStatus());
  EXPECT_LT(get_heap_bytes(), initial_bytes + kPlanBytes);
}

TEST_F(AdmissionTest, ARequestForOneCircuitCopiesNoOther) {
  v1::TenantRequest request;
  for (const char* name : {"first", "second"}) {
    request.mutable_put_circuit()->set_name(name);
    ASSERT_TRUE(shard_.Call(kTenant, request).ok());
  }
  request.mutable_read_tenant()->set_circuit_name("second");
  const v1::TenantRecord tenant = shard_.Call(kTenant, request).value().tenant();
  EXPECT_EQ(tenant.circuits_size(), 1);
  EXPECT_TRUE(tenant.circuits().contains("second"));
  EXPECT_EQ(shard_.ReadTenant().circuits_size(), 2);
}

TEST_F(AdmissionTest, AVersionThatIsStoredDuringADeletionNeitherDelaysNorOutlivesIt) {
  v1::TenantRequest request;
  request.mutable_put_circuit()->set_name("dose");
  request.mutable_put_circuit()->mutable_object()->set_name(GetCircuitName(kTenant, "first"));
  ASSERT_TRUE(shard_.Call(kTenant, request).ok());
  v1::TenantRequest deletion;
  deletion.mutable_delete_circuit()->set_name("dose");
  deletion.mutable_delete_circuit()->set_circuit_revision(shard_.ReadTenant().circuit_revision());
  const std::string stored_name = GetCircuitName(kTenant, "second");
  shard_.store_state->groups[0].objects[stored_name].reference.set_name(stored_name);
  request.mutable_put_circuit()->set_keep_registered_version(true);
  request.mutable_put_circuit()->mutable_object()->set_name(stored_name);
  ASSERT_TRUE(shard_.Call(kTenant, request).ok());
  ASSERT_EQ(shard_.simulator.RunTask(shard_.Send(kTenant, deletion)).status(), absl::OkStatus());
  EXPECT_TRUE(shard_.simulator.RunUntil([&] { return shard_.CountObjects(stored_name) == 0; }));
}

TEST_F(AdmissionTest, AWorkerCannotNameAnotherObjectAsItsResult) {
  const v1::JobHeader header = shard_.MakeHeader();
  shard_.reported_result_name = GetPlanName(kTenant, header.plan_digest());
  EXPECT_THAT(shard_.RunJob(header), HasCode(ErrorCode::kInternal));
  ASSERT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(header)), absl::OkStatus());
  shard_.WaitUntilArchived();
  EXPECT_EQ(shard_.CountObjects(shard_.reported_result_name), 1);
}

TEST_F(AdmissionTest, TheAbandonedWriteOfARedirectedResultIsDeleted) {
  const v1::JobHeader header = shard_.MakeHeader();
  const std::string prefix = GetResultPrefix(kTenant, header.job_id());
  // Only the abandoned write is stored.
  shard_.reported_result_name = prefix + "0" + std::string(store::kRedirectedNameSuffix);
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  ASSERT_EQ(shard_.simulator.RunTask(shard_.WaitForOutcome(header)).value().state(),
            v1::JOB_STATE_SUCCEEDED);
  ASSERT_EQ(shard_.CountObjects(prefix), 1);
  shard_.WaitUntilArchived();
  EXPECT_EQ(shard_.CountObjects(prefix), 0);
}

TEST_F(AdmissionTest, SucceededJobsSpendTheNoiseBudgetOfTheirSecret) {
  const v1::Plan stored_plan = plan::ParsePlan(plan_.SerializeAsString()).value();
  const double job_fraction = plan::GetNoiseSpending(stored_plan, 1).front().budget_fraction;
  ASSERT_GT(job_fraction, 0);
  ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  shard_.StopWorkers();
  const v1::JobHeader resumed = shard_.MakeHeader();
  const v1::JobHeader cancelled = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(resumed), absl::OkStatus());
  ASSERT_EQ(shard_.Submit(cancelled), absl::OkStatus());
  ASSERT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(cancelled)), absl::OkStatus());
  shard_.RestartCoordinators();
  shard_.StartWorkers();
  ASSERT_EQ(shard_.CheckOutcome(resumed), absl::OkStatus());
  shard_.RestartCoordinators();
  ASSERT_EQ(shard_.ReadTenant().secret_usage_size(), 1);
  EXPECT_DOUBLE_EQ(shard_.ReadTenant().secret_usage(0).budget_fraction(), 2 * job_fraction);
  shard_.RegenerateKeys();
  EXPECT_EQ(shard_.ReadTenant().secret_usage_size(), 0);
}

TEST_F(AdmissionTest, PublishedOutputsAreRefusedUntilTheSecretIsReplaced) {
  // A job has four outputs.
  plan_.set_max_published_outputs(8);
  shard_.StorePlan(kTenant, plan_);
  const simulation::EtcdModel::Keys old_metadata = shard_.etcd.GetKeys();
  for (int count = 0; count < 2; ++count)
    ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kLimitExceeded));

  plan_.set_max_published_outputs(1000);
  shard_.StorePlan(kTenant, plan_);
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kLimitExceeded));
  shard_.etcd.Restore(old_metadata);
  shard_.etcd.ReplaceRecoveryMarker();
  EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kLimitExceeded));
  shard_.RegenerateKeys();
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST(NoiseUsageTest, PublishedOutputsAddUpOverThePlansOfAllRings) {
  v1::Plan plan = plan::ParsePlan(SimulatedShard::CompilePlan().SerializeAsString()).value();
  // A record has four outputs.
  plan.set_max_published_outputs(12);
  v1::Plan larger_ring_plan = plan;
  larger_ring_plan.mutable_parameters()->set_ring_degree(2 * plan.parameters().ring_degree());
  const v1::Manifest manifest;
  v1::TenantRecord tenant;
  ReservePublishedOutputs(GetNoiseCharges(plan, manifest, 2), tenant);
  EXPECT_EQ(CheckPublishedOutputs(tenant, GetNoiseCharges(larger_ring_plan, manifest, 1)),
            absl::OkStatus());
  EXPECT_THAT(CheckPublishedOutputs(tenant, GetNoiseCharges(larger_ring_plan, manifest, 2)),
              HasCode(ErrorCode::kLimitExceeded));
}

TEST(NoiseUsageTest, ATargetKeepsItsUsageAcrossGenerations) {
  v1::Plan plan = plan::ParsePlan(SimulatedShard::CompilePlan().SerializeAsString()).value();
  plan.set_max_published_outputs(4);
  plan.mutable_outputs(0)->set_switch_target("registry");
  v1::KeySlice& slice = *plan.mutable_stages(0)->add_keys();
  slice.set_role(v1::KEY_ROLE_SWITCH);
  slice.set_target("registry");
  slice.set_limb_count(1);
  v1::Manifest manifest;
  *manifest.add_keys()->mutable_slice() = slice;
  const auto get_charges = [&](const char* own_id, const char* target_id) {
    manifest.mutable_identity()->set_secret_key_id(own_id);
    manifest.mutable_keys(0)->set_target_secret_key_id(target_id);
    return GetNoiseCharges(plan, manifest, 1);
  };
  v1::TenantRecord tenant;
  ReservePublishedOutputs(get_charges("first", "target"), tenant);
  EraseSecretUsage("first", tenant);
  EXPECT_THAT(CheckPublishedOutputs(tenant, get_charges("second", "target")).ToString(),
              testing::HasSubstr("target \"registry\""));
  EXPECT_EQ(CheckPublishedOutputs(tenant, get_charges("second", "new target")), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::coordinator
