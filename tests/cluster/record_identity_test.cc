// A result names the circuit version that it ran, and takes only the labels of its batch.
#include <gtest/gtest.h>

#include "base/digest.h"
#include "tests/cluster/test_tenant.h"
#include "tests/support/wait_until.h"

namespace keylease::test {
namespace {

class RecordIdentityTest : public testing::Test {
 protected:
  static client::SharedLabels MakeLabels(const std::string& first, const std::string& second) {
    auto labels = std::make_shared<client::RowLabels>();
    labels->columns.emplace_back("patient").Append(first);
    labels->columns[0].Append(second);
    return labels;
  }

  TestBatch EncryptAndSaveLabels() {
    TestBatch batch = tenant_.EncryptRecords(2);
    EXPECT_EQ(labels_.BindLabels(batch.ciphertexts, MakeLabels("p1", "p2")), absl::OkStatus());
    EXPECT_EQ(labels_.SaveLabels(batch.ciphertexts), absl::OkStatus());
    return batch;
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
  client::Client& client_ = tenant_.GetClient();
  client::LabelService& labels_ = client_.GetLabelService();
  const client::LabelStore store_{client_.GetHomeDirectory()};
};

TEST_F(RecordIdentityTest, RunningAVersionDoesNotChangeItsName) {
  std::string json = kRiskCircuit;
  json.replace(json.find("1.5"), 3, "-1");
  const client::CircuitVersion version{"risk", ComputeDigest(json), json};
  const client::BoundPlan bound = client_.GetPlan(version).value();
  EXPECT_EQ(client_.GetCircuit("risk").value(), kRiskCircuit);
  EXPECT_EQ(client_.GetCircuit(*bound.plan).value(), json);

  const std::vector<double> record = {1, 0, 0, 0};
  client::ResultRows rows;
  const v1::JobRecord job =
      client_.Run(bound, {{"x", client::MakeMatrixSource(record, 4)}}, MakeCollectingSink(rows))
          .value();
  EXPECT_NEAR(rows.values.at(0), 1 / (1 + std::exp(0.75)), bound.plan->error_bound());
  EXPECT_EQ(job.circuit_digest(), version.digest);
}

TEST_F(RecordIdentityTest, AFreeNameIsRegistered) {
  std::string json = kRiskCircuit;
  json.replace(json.find("risk"), 4, "other");
  ASSERT_TRUE(client_.GetPlan(client::CircuitVersion{"other", ComputeDigest(json), json}).ok());
  EXPECT_EQ(client_.GetCircuit("other").value(), json);
}

TEST_F(RecordIdentityTest, AResultTakesOnlyItsOwnLabels) {
  TestBatch batch = EncryptAndSaveLabels();
  const v1::JobHeader header = tenant_.GetJobs().Submit(batch.ciphertexts).value().header();
  EXPECT_EQ(labels_.FindLabels(header).value()->columns.at(0).GetLabel(1), "p2");
  EXPECT_EQ(labels_.CheckLabels(header, *MakeLabels("p1", "p2")), absl::OkStatus());
  EXPECT_THAT(labels_.CheckLabels(header, *MakeLabels("p2", "p1")),
              HasCode(ErrorCode::kInvalidInput));
  ASSERT_TRUE(store_.Remove(header.job_id()).ok());
  EXPECT_THAT(labels_.FindLabels(header).status(), HasCode(ErrorCode::kNotFound));

  ASSERT_TRUE(labels_.BindLabels(batch.ciphertexts, MakeLabels("p2", "p1")).ok());
  EXPECT_THAT(tenant_.GetJobs().Submit(batch.ciphertexts).status(),
              HasCode(ErrorCode::kAlreadyExists));
}

TEST_F(RecordIdentityTest, LaterBatchesRemoveTheLabelsOfAJobThatAnotherHostDeleted) {
  const TestBatch deleted = EncryptAndSaveLabels();
  const TestBatch later = EncryptAndSaveLabels();
  ASSERT_EQ(tenant_.SubmitAndVerify(deleted), absl::OkStatus());
  ASSERT_TRUE(client::JobService(client_.GetGatewayPool()).Delete({deleted.GetJobId()}).ok());
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_EQ(labels_.SaveLabels(later.ciphertexts), absl::OkStatus());
    return !store_.ListJobIds().contains(deleted.GetJobId());
  }));
}

TEST_F(RecordIdentityTest, LabelsLiveAsLongAsTheirJobOrBatch) {
  const TestBatch kept = EncryptAndSaveLabels();
  const TestBatch deleted = EncryptAndSaveLabels();
  const TestBatch deleted_elsewhere = EncryptAndSaveLabels();
  const TestBatch unsubmitted = EncryptAndSaveLabels();
  const TestBatch refused = EncryptAndSaveLabels();
  for (const TestBatch* batch : {&kept, &deleted, &deleted_elsewhere}) {
    ASSERT_EQ(tenant_.SubmitAndVerify(*batch), absl::OkStatus());
  }
  const absl::Status denied = MakeError(ErrorCode::kPermissionDenied, "revoked");
  labels_.ReleaseLabels(kept.GetJobId(), denied);
  labels_.ReleaseLabels(refused.GetJobId(), denied);
  labels_.ReleaseLabels(unsubmitted.GetJobId(), MakeError(ErrorCode::kUnavailable, "timeout"));
  ASSERT_TRUE(tenant_.GetJobs().Delete({deleted.GetJobId()}).ok());
  EXPECT_FALSE(store_.ListJobIds().contains(deleted.GetJobId()));
  ASSERT_TRUE(
      client::JobService(client_.GetGatewayPool()).Delete({deleted_elsewhere.GetJobId()}).ok());
  ASSERT_TRUE(tenant_.GetJobs().List().ok());
  EXPECT_THAT(store_.ListJobIds(),
              testing::UnorderedElementsAre(kept.GetJobId(), unsubmitted.GetJobId()));

  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  ASSERT_TRUE(tenant_.GetJobs().List().ok());
  EXPECT_THAT(store_.ListJobIds(), testing::ElementsAre(kept.GetJobId()));
}

}  // namespace
}  // namespace keylease::test
