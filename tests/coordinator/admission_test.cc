// Quotas, the noise budget, and what admissions may cost the coordinator.
#include <malloc.h>

#include "tenancy/object_names.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"
#include "store/client/redirected_name.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;

class AdmissionTest : public testing::Test {
 protected:
  static constexpr uint32_t kPartCount = 4;

  void SetInputQuota(uint64_t byte_count) {
    v1::TenantSettings settings;
    settings.set_input_quota_bytes(byte_count);
    cell_.UpdateSettings(settings);
  }

  v1::JobHeader MakeLargeHeader() {
    v1::JobHeader header = cell_.MakeHeader();
    header.set_record_count(uint64_t{kPartCount} * plan_.records_per_chunk() *
                            plan_.chunks_per_part());
    return header;
  }

  absl::Status StartUpload(const v1::JobHeader& header) {
    v1::TenantRequest request = SimulatedCell::MakeAdmission(header, 0);
    request.set_starts_upload(true);
    return cell_.Call(kTenant, request).status();
  }

  absl::Status UploadParts(const v1::JobHeader& header, uint32_t part_count) {
    for (uint32_t index = 0; index < part_count; ++index) {
      KL_RETURN_IF_ERROR(
          cell_.Call(kTenant, SimulatedCell::MakeAdmission(header, part_bytes_)).status());
    }
    return absl::OkStatus();
  }

  SimulatedCell cell_;
  v1::Plan plan_ = SimulatedCell::CompilePlan();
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

TEST_F(AdmissionTest, ARetryNearTheQuotaReplacesItsEarlierUploads) {
  SetInputQuota(5 * part_bytes_);
  const v1::JobHeader header = MakeLargeHeader();
  ASSERT_EQ(StartUpload(header), absl::OkStatus());
  ASSERT_EQ(UploadParts(header, kPartCount - 1), absl::OkStatus());
  EXPECT_THAT(StartUpload(header), HasCode(ErrorCode::kOverloaded));
  cell_.simulator.RunFor(seconds(1));
  EXPECT_EQ(StartUpload(header), absl::OkStatus());
  EXPECT_EQ(UploadParts(header, kPartCount), absl::OkStatus());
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
  ASSERT_TRUE(cell_.CallOperator(&Term::UpdateTenant, update).ok());
  SetInputQuota(2000);
  ASSERT_TRUE(cell_.CallOperator(&Term::UpdateTenant, update).ok());
  EXPECT_EQ(cell_.ReadTenant().settings().input_quota_bytes(), 2000);
}

TEST_F(AdmissionTest, ACancellationBeforeTheAcceptanceFreesTheQuotaAndStopsARequestInTransit) {
  SetInputQuota(5 * part_bytes_);
  const v1::JobHeader header = MakeLargeHeader();
  ASSERT_EQ(StartUpload(header), absl::OkStatus());
  v1::TenantRequest cancellation;
  cancellation.set_cancel_job(header.job_id());
  EXPECT_THAT(cell_.Call(kTenant, cancellation).status(), HasCode(ErrorCode::kNotFound));
  const auto attempt = SimulatedCell::MakeAdmission(header, part_bytes_);
  EXPECT_THAT(cell_.simulator.RunTask(cell_.Send(kTenant, attempt)).status(),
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
    return cell_.Call(kTenant, SimulatedCell::MakeAdmission(header, 0)).value().admission();
  };
  const auto start_other_upload = [&] {
    for (int count = 0; count < 20; ++count) {
      if (StartUpload(MakeLargeHeader()).ok()) return true;
      cell_.simulator.RunFor(seconds(1));
    }
    return false;
  };
  v1::TenantRequest failure;
  failure.mutable_end_admission()->set_job_id(header.job_id());
  failure.mutable_end_admission()->set_input_prefix(renew_admission().input_prefix());
  failure.mutable_end_admission()->set_is_conditional(true);
  ASSERT_TRUE(cell_.Call(kTenant, failure).ok());
  cell_.simulator.RunFor(seconds(120));
  EXPECT_FALSE(renew_admission().is_new());
  EXPECT_FALSE(start_other_upload());
  ASSERT_TRUE(cell_.Call(kTenant, failure).ok());
  EXPECT_TRUE(start_other_upload());
}

TEST_F(AdmissionTest, ANewGenerationFreesTheQuotaOfAnUploadUnderTheOldOne) {
  SetInputQuota(5 * part_bytes_);
  ASSERT_EQ(StartUpload(MakeLargeHeader()), absl::OkStatus());
  cell_.RegenerateKeys();
  cell_.simulator.RunFor(seconds(6));
  EXPECT_EQ(StartUpload(MakeLargeHeader()), absl::OkStatus());
}

TEST_F(AdmissionTest, TheJobsOfADrainingGenerationCountTowardTheQuota) {
  v1::TenantSettings settings;
  settings.set_open_job_quota(1);
  cell_.UpdateSettings(settings);
  cell_.StopWorkers();
  v1::JobHeader header = cell_.MakeHeader();
  ASSERT_EQ(cell_.Submit(header), absl::OkStatus());
  *header.mutable_identity() = cell_.MakeNextIdentity();
  header.set_job_id(cell_.MakeHeader().job_id());
  TaskGroup commit;
  commit.Spawn(IgnoreResult(cell_.CommitGeneration(header.identity())));
  cell_.simulator.RunFor(seconds(30));
  ASSERT_TRUE(cell_.ReadTenant().has_retiring());
  EXPECT_THAT(cell_.Submit(header), HasCode(ErrorCode::kOverloaded));
}

TEST_F(AdmissionTest, ANewLeaderRefusesALargeJobForGoodOnlyOnceWorkersHadTimeToAttach) {
  v1::Plan plan = plan_;
  for (auto& value : *plan.mutable_values()) value.set_wire_bytes(uint64_t{1} << 32);
  cell_.StorePlan(kTenant, plan);
  cell_.RestartCoordinators();
  cell_.ReadTenant();
  cell_.simulator.RunFor(seconds(3));
  const auto request = SimulatedCell::MakeAdmission(cell_.MakeHeader(), 1);
  EXPECT_THAT(cell_.simulator.RunTask(cell_.Send(kTenant, request)).status(),
              HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(cell_.Call(kTenant, request).status(), HasCode(ErrorCode::kExceedsBudget));
}

TEST_F(AdmissionTest, TheInputsOfOpenJobsCountAcrossATakeover) {
  SetInputQuota(9);
  cell_.StopWorkers();
  const v1::JobHeader header = cell_.MakeHeader();
  ASSERT_EQ(cell_.Submit(header), absl::OkStatus());
  cell_.RestartCoordinators();
  EXPECT_THAT(cell_.Submit(cell_.MakeHeader()), HasCode(ErrorCode::kOverloaded));
  cell_.StartWorkers();
  ASSERT_EQ(cell_.CheckOutcome(header), absl::OkStatus());
  EXPECT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus());
}

TEST_F(AdmissionTest, AHeldAdmissionDelaysNoOtherTenantsInputs) {
  cell_.AddTenant("south");
  ASSERT_TRUE(cell_.Call(kTenant, SimulatedCell::MakeAdmission(cell_.MakeHeader(), 1)).ok());
  ASSERT_EQ(cell_.RunJob(cell_.MakeHeader("south")), absl::OkStatus());
  EXPECT_TRUE(cell_.simulator.RunUntil(
      [&] { return cell_.CountObjects(GetTenantInputPrefix("south")) == 0; }, seconds(3)));
}

TEST_F(AdmissionTest, DefaultQuotasLeaveHalfOfTheStoresToOtherTenants) {
  cell_.AddTenant("south");
  ASSERT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus());
  cell_.store_state->groups[0].writable_bytes = cell_.ReadTenant().result_bytes() - 1;
  EXPECT_THAT(cell_.Submit(cell_.MakeHeader()), HasCode(ErrorCode::kDiskFull));
  EXPECT_EQ(cell_.RunJob(cell_.MakeHeader("south")), absl::OkStatus());
}

TEST_F(AdmissionTest, AdmissionsHoldNoCopyOfLargePlans) {
  constexpr int kPlanCount = 20;
  constexpr size_t kPlanBytes = size_t{4} << 20;
  std::vector<v1::JobHeader> headers;
  for (int index = 0; index < kPlanCount; ++index) {
    v1::Plan plan = plan_;
    plan.add_constants()->mutable_values()->Resize(kPlanBytes / sizeof(double), index);
    cell_.StorePlan(kTenant, plan);
    headers.push_back(cell_.MakeHeader());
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
    ASSERT_TRUE(cell_.Call(kTenant, request).ok());
  }
  request.mutable_read_tenant()->set_circuit_name("second");
  const v1::TenantRecord tenant = cell_.Call(kTenant, request).value().tenant();
  EXPECT_EQ(tenant.circuits_size(), 1);
  EXPECT_TRUE(tenant.circuits().contains("second"));
  EXPECT_EQ(cell_.ReadTenant().circuits_size(), 2);
}

TEST_F(AdmissionTest, AVersionThatIsStoredDuringADeletionNeitherDelaysNorOutlivesIt) {
  v1::TenantRequest request;
  request.mutable_put_circuit()->set_name("dose");
  request.mutable_put_circuit()->mutable_object()->set_name(GetCircuitName(kTenant, "first"));
  ASSERT_TRUE(cell_.Call(kTenant, request).ok());
  v1::TenantRequest deletion;
  deletion.mutable_delete_circuit()->set_name("dose");
  deletion.mutable_delete_circuit()->set_circuit_revision(cell_.ReadTenant().circuit_revision());
  const std::string stored_name = GetCircuitName(kTenant, "second");
  cell_.store_state->groups[0].objects[stored_name].reference.set_name(stored_name);
  request.mutable_put_circuit()->set_keep_registered_version(true);
  request.mutable_put_circuit()->mutable_object()->set_name(stored_name);
  ASSERT_TRUE(cell_.Call(kTenant, request).ok());
  ASSERT_EQ(cell_.simulator.RunTask(cell_.Send(kTenant, deletion)).status(), absl::OkStatus());
  EXPECT_TRUE(cell_.simulator.RunUntil([&] { return cell_.CountObjects(stored_name) == 0; }));
}

TEST_F(AdmissionTest, AWorkerCannotNameAnotherObjectAsItsResult) {
  const v1::JobHeader header = cell_.MakeHeader();
  cell_.reported_result_name = GetPlanName(kTenant, header.plan_digest());
  EXPECT_THAT(cell_.RunJob(header), HasCode(ErrorCode::kInternal));
  ASSERT_EQ(cell_.simulator.RunTask(cell_.DeleteJob(header)), absl::OkStatus());
  cell_.WaitUntilArchived();
  EXPECT_EQ(cell_.CountObjects(cell_.reported_result_name), 1);
}

TEST_F(AdmissionTest, TheAbandonedWriteOfARedirectedResultIsDeleted) {
  const v1::JobHeader header = cell_.MakeHeader();
  const std::string prefix = GetResultPrefix(kTenant, header.job_id());
  // Only the abandoned write is stored.
  cell_.reported_result_name = prefix + "0" + std::string(store::kRedirectedNameSuffix);
  ASSERT_EQ(cell_.Submit(header), absl::OkStatus());
  ASSERT_EQ(cell_.simulator.RunTask(cell_.WaitForOutcome(header)).value().state(),
            v1::JOB_STATE_SUCCEEDED);
  ASSERT_EQ(cell_.CountObjects(prefix), 1);
  cell_.WaitUntilArchived();
  EXPECT_EQ(cell_.CountObjects(prefix), 0);
}

TEST_F(AdmissionTest, SucceededJobsSpendTheNoiseBudgetOfTheirSecret) {
  const v1::Plan stored_plan = plan::ParsePlan(plan_.SerializeAsString()).value();
  const double job_fraction = plan::GetNoiseSpending(stored_plan, 1).front().budget_fraction;
  ASSERT_GT(job_fraction, 0);
  ASSERT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus());
  cell_.StopWorkers();
  const v1::JobHeader resumed = cell_.MakeHeader();
  const v1::JobHeader cancelled = cell_.MakeHeader();
  ASSERT_EQ(cell_.Submit(resumed), absl::OkStatus());
  ASSERT_EQ(cell_.Submit(cancelled), absl::OkStatus());
  ASSERT_EQ(cell_.simulator.RunTask(cell_.DeleteJob(cancelled)), absl::OkStatus());
  cell_.RestartCoordinators();
  cell_.StartWorkers();
  ASSERT_EQ(cell_.CheckOutcome(resumed), absl::OkStatus());
  cell_.RestartCoordinators();
  ASSERT_EQ(cell_.ReadTenant().secret_usage_size(), 1);
  EXPECT_DOUBLE_EQ(cell_.ReadTenant().secret_usage(0).budget_fraction(), 2 * job_fraction);
  cell_.RegenerateKeys();
  EXPECT_EQ(cell_.ReadTenant().secret_usage_size(), 0);
}

TEST_F(AdmissionTest, PublishedOutputsAreRefusedUntilTheSecretIsReplaced) {
  // A job has four outputs.
  plan_.set_max_published_outputs(8);
  cell_.StorePlan(kTenant, plan_);
  const simulation::EtcdModel::Keys old_metadata = cell_.etcd.GetKeys();
  for (int count = 0; count < 2; ++count)
    ASSERT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus());
  EXPECT_THAT(cell_.Submit(cell_.MakeHeader()), HasCode(ErrorCode::kLimitExceeded));

  plan_.set_max_published_outputs(1000);
  cell_.StorePlan(kTenant, plan_);
  EXPECT_THAT(cell_.Submit(cell_.MakeHeader()), HasCode(ErrorCode::kLimitExceeded));
  cell_.etcd.Restore(old_metadata);
  cell_.etcd.ReplaceRecoveryMarker();
  EXPECT_THAT(cell_.Submit(cell_.MakeHeader()), HasCode(ErrorCode::kLimitExceeded));
  cell_.RegenerateKeys();
  EXPECT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus());
}

TEST(NoiseUsageTest, PublishedOutputsAddUpOverThePlansOfAllRings) {
  v1::Plan plan = plan::ParsePlan(SimulatedCell::CompilePlan().SerializeAsString()).value();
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
  v1::Plan plan = plan::ParsePlan(SimulatedCell::CompilePlan().SerializeAsString()).value();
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
