// The quotas that an operator sets for a tenant, and its retention period.
#include <gtest/gtest.h>

#include <cstdlib>

#include "build_paths.h"
#include "deployment/authority/tenants.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

auto IsLimitError(const std::string& text) {
  return AllOf(
      HasCode(ErrorCode::kLimitExceeded),
      testing::ResultOf([](const auto& status) { return status.ToString(); }, HasSubstr(text)));
}

class TenantQuotaTest : public testing::Test {
 protected:
  // Also returns the record as it is if `settings` is empty.
  v1::TenantRecord UpdateSettings(const v1::TenantSettings& settings,
                                  const std::string& tenant = "north") const {
    v1::UpdateTenantRequest request;
    request.set_name(tenant);
    *request.mutable_settings() = settings;
    return cluster_.GetClient().UpdateTenant(request).value();
  }

  void RestartCoordinators() const {
    const std::vector<std::string> names = ListNodeNames(cluster_, Role::kCoordinator);
    ThrowIfError(cluster_.GetProcesses().KillNodes(names));
    ThrowIfError(cluster_.GetProcesses().StartNodes(names));
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
  const TestBatch batch_ = tenant_.EncryptRecords(2);
  v1::TenantSettings settings_;
};

TEST_F(TenantQuotaTest, RetentionIgnoresACoordinatorsClockThatIsFarAhead) {
  TestTenant control_tenant(cluster_, "south");
  const TestBatch control_batch = control_tenant.EncryptRecords(2);
  ASSERT_EQ(control_tenant.SubmitAndVerify(control_batch), absl::OkStatus());
  ASSERT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  settings_.set_retention_s(24 * 3600);
  UpdateSettings(settings_);
  ASSERT_TRUE(WaitUntilArchived(cluster_));

  setenv("LD_PRELOAD", KEYLEASE_PROGRAM_DIRECTORY "/libkeylease_clock_skew.so", 1);
  setenv("KEYLEASE_CLOCK_SKEW_S", std::to_string(3 * 24 * 3600).c_str(), 1);
  RestartCoordinators();
  unsetenv("LD_PRELOAD");

  // The deletion of the other tenant's job shows that a sweep has run.
  settings_.set_retention_s(1);
  UpdateSettings(settings_, "south");
  ASSERT_TRUE(WaitUntil([&] {
    return HasErrorCode(control_tenant.GetJobs().GetStatus(control_batch.GetJobId()).status(),
                        ErrorCode::kDeleted);
  }));
  ASSERT_TRUE(WaitUntilArchived(cluster_));
  EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
}

TEST_F(TenantQuotaTest, TheCallRateQuotaRefusesOnlyItsTenantAndOutlastsAGatewayRestart) {
  TestTenant other_tenant(cluster_, "south");
  settings_.set_call_rate_quota(1);
  UpdateSettings(settings_);
  const auto client = client::Client::Open(tenant_.GetClient().GetHomeDirectory(),
                                           {.retry = {.overloaded_timeout = {}}})
                          .value();
  const auto is_refused = [&] {
    return testing::Value(client->GetTenant().status().ToString(), HasSubstr("call rate quota"));
  };
  EXPECT_TRUE(WaitUntil(is_refused));
  EXPECT_EQ(other_tenant.SubmitAndVerify(other_tenant.EncryptRecords(2)), absl::OkStatus());
  EXPECT_EQ(other_tenant.GetClient().GetGatewayPool().GetOverloadedCount(), 0);

  ThrowIfError(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kGateway)));
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  EXPECT_TRUE(WaitUntil(is_refused));
  // A client that follows the hints only slows down.
  EXPECT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
}

TEST_F(TenantQuotaTest, APingDoesNotUseTheCallRateQuota) {
  settings_.set_call_rate_quota(1);
  UpdateSettings(settings_);
  // Restarted gateways have the quota before they serve.
  ThrowIfError(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kGateway)));
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  const auto client = client::Client::Open(tenant_.GetClient().GetHomeDirectory(),
                                           {.retry = {.overloaded_timeout = {}}})
                          .value();
  client::GatewayPool& gateways = client->GetGatewayPool();
  for (int call_index = 0; call_index < 20; ++call_index) {
    ASSERT_EQ(gateways.Call(&client::GatewayPool::Calls::Ping, v1::PingRequest()).status(),
              absl::OkStatus());
  }
}

TEST_F(TenantQuotaTest, ARevokedCertificateDoesNotUseTheCallRateQuota) {
  ThrowIfError(deployment::RevokeTenantCertificates(cluster_.GetClient(), "north", {}).status());
  settings_.set_call_rate_quota(1);
  UpdateSettings(settings_);
  // Restarted gateways have both changes before they serve.
  ThrowIfError(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kGateway)));
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  for (int call_index = 0; call_index < 5; ++call_index) {
    EXPECT_THAT(tenant_.GetClient().GetTenant().status(), HasCode(ErrorCode::kPermissionDenied));
  }
  EXPECT_EQ(tenant_.GetClient().GetGatewayPool().GetOverloadedCount(), 0);
}

TEST_F(TenantQuotaTest, TheInputQuotaCountsEveryUploadUntilItsJobEnds) {
  v1::UploadJobPartRequest upload;
  *upload.mutable_header() = batch_.ciphertexts.GetHeader();
  upload.set_payload(batch_.ciphertexts.GetParts().front());
  settings_.set_input_quota_bytes(2 * upload.payload().size());
  UpdateSettings(settings_);
  const auto client = client::Client::Open(tenant_.GetClient().GetHomeDirectory(),
                                           {.retry = {.overloaded_timeout = {}}})
                          .value();
  client::GatewayPool& gateways = client->GetGatewayPool();
  using Calls = client::GatewayPool::Calls;
  v1::SubmitJobRequest submission;
  *submission.mutable_header() = upload.header();
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(gateways.Call(&Calls::UploadJobPart, upload).status(), absl::OkStatus());
  }
  // A third copy is accepted only once the first two have been deleted.
  EXPECT_THAT(gateways.Call(&Calls::UploadJobPart, upload).status(),
              HasCode(ErrorCode::kOverloaded));
  ASSERT_TRUE(WaitUntil([&] { return gateways.Call(&Calls::UploadJobPart, upload).ok(); }));
  *submission.add_upload_tokens() =
      gateways.Call(&Calls::UploadJobPart, upload).value().upload_token();
  const TestBatch second_batch = batch_.CopyWithNewJobId();
  EXPECT_THAT(client->GetJobService().Submit(second_batch.ciphertexts).status(),
              HasCode(ErrorCode::kOverloaded));

  ASSERT_EQ(gateways.Call(&Calls::SubmitJob, submission).status(), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
  EXPECT_EQ(tenant_.SubmitAndVerify(second_batch), absl::OkStatus());
  EXPECT_EQ(tenant_.SubmitAndVerify(batch_.CopyWithNewJobId()), absl::OkStatus());
}

TEST_F(TenantQuotaTest, TheResultQuotaRefusesJobsUntilOneIsDeleted) {
  ASSERT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  const uint64_t result_bytes = UpdateSettings({}).result_bytes();
  EXPECT_GT(result_bytes, tenant_.GetJobs().GetStatus(batch_.GetJobId())->results(0).size());
  settings_.set_result_quota_bytes(result_bytes);
  UpdateSettings(settings_);
  ASSERT_TRUE(WaitUntilArchived(cluster_));
  RestartCoordinators();

  const TestBatch second_batch = batch_.CopyWithNewJobId();
  EXPECT_THAT(tenant_.SubmitAndVerify(second_batch), IsLimitError("result quota"));
  EXPECT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  ASSERT_EQ(tenant_.GetJobs().Delete({batch_.GetJobId()}), absl::OkStatus());
  EXPECT_EQ(UpdateSettings({}).result_bytes(), 0);
  EXPECT_EQ(tenant_.SubmitAndVerify(second_batch), absl::OkStatus());
}

TEST_F(TenantQuotaTest, ARestartOfTheCoordinatorsKeepsTheUsageOfASmallResultQuota) {
  ASSERT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  settings_.set_result_quota_bytes(UpdateSettings({}).result_bytes());
  UpdateSettings(settings_);
  ASSERT_EQ(tenant_.GetJobs().Delete({batch_.GetJobId()}), absl::OkStatus());
  RestartCoordinators();
  EXPECT_EQ(tenant_.SubmitAndVerify(batch_.CopyWithNewJobId()), absl::OkStatus());

  ASSERT_TRUE(WaitUntilArchived(cluster_));
  RestartCoordinators();
  EXPECT_THAT(tenant_.SubmitAndVerify(batch_.CopyWithNewJobId()), IsLimitError("result quota"));
}

TEST_F(TenantQuotaTest, TheKeyQuotaBoundsTheKeysOfAnUpload) {
  uint64_t generation_bytes = 0;
  const v1::GetTenantResponse tenant = tenant_.GetClient().GetTenant().value();
  for (const auto& key : tenant.manifest().keys()) generation_bytes += key.object().size();
  settings_.set_key_quota_bytes(1);
  UpdateSettings(settings_);
  EXPECT_THAT(tenant_.GenerateKeys(), IsLimitError("key quota"));
  EXPECT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());

  settings_.set_key_quota_bytes(generation_bytes);
  UpdateSettings(settings_);
  EXPECT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  v1::KeySlice extra_key;
  extra_key.set_role(v1::KEY_ROLE_CONJUGATION);
  extra_key.set_galois_element(2 * 256 - 1);
  extra_key.set_limb_count(1);
  EXPECT_THAT(tenant_.GetClient().GetKeyService().Extend({.slices = {{extra_key}}}).status(),
              IsLimitError("key quota"));
}

TEST_F(TenantQuotaTest, ReplacedCircuitsCountTowardTheCircuitQuota) {
  // The first circuit, its default plan and its plan for a small batch count as 1 MB each.
  tenant_.EncryptRecords(2);
  settings_.set_circuit_quota_bytes(4'000'000);
  UpdateSettings(settings_);
  const auto register_version = [&](const std::string& bias) {
    std::string json = kRiskCircuit;
    return tenant_.GetClient().RegisterCircuit(json.replace(json.find("0.25"), 4, bias)).status();
  };
  EXPECT_EQ(register_version("0.1"), absl::OkStatus());
  EXPECT_THAT(register_version("0.2"), IsLimitError("circuit quota"));
  EXPECT_THAT(tenant_.GetClient().GetPlan("risk").status(), IsLimitError("circuit quota"));
  EXPECT_EQ(register_version("0.25"), absl::OkStatus());
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(2)), absl::OkStatus());

  settings_.set_circuit_quota_bytes(5'000'000);
  UpdateSettings(settings_);
  EXPECT_EQ(register_version("0.1"), absl::OkStatus());
  EXPECT_EQ(tenant_.GetClient().GetPlan("risk").status(), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
