// P1: an accepted job returns a result within its bound, or is reported as failed.
#include <gtest/gtest.h>

#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

class CorrectnessTest : public testing::Test {
 protected:
  // Submits the batch after `edit` has changed its header or its only part.
  absl::Status SubmitEdited(const TestBatch& batch,
                            const std::function<void(v1::JobHeader&, v1::JobPart&)>& edit) {
    v1::JobHeader header = batch.ciphertexts.GetHeader();
    v1::JobPart part;
    EXPECT_TRUE(part.ParseFromString(batch.ciphertexts.GetParts().at(0)));
    edit(header, part);
    return tenant_.GetJobs()
        .Submit(client::MemoryBatch(header, {part.SerializeAsString()}))
        .status();
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
};

TEST_F(CorrectnessTest, BatchesOfEverySizeAreWithinTheBound) {
  const v1::Plan plan = *tenant_.GetClient().GetPlan("risk").value().plan;
  const size_t chunk_size = plan.records_per_chunk();
  const size_t part_size = chunk_size * plan.chunks_per_part();
  for (const size_t record_count : {size_t{1}, chunk_size, chunk_size + 1, 2 * part_size + 3}) {
    EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(record_count)), absl::OkStatus())
        << record_count << " records";
  }
}

TEST_F(CorrectnessTest, ABatchKeepsItsPlanWhenTheCircuitIsReplaced) {
  const TestBatch batch = tenant_.EncryptRecords(5);
  std::string changed_circuit = kRiskCircuit;
  changed_circuit.replace(changed_circuit.find("1.5"), 3, "-1");
  ASSERT_TRUE(tenant_.GetClient().RegisterCircuit(changed_circuit).ok());
  const std::string new_digest = tenant_.GetClient().GetPlan("risk").value().digest;
  ASSERT_NE(new_digest, batch.ciphertexts.GetHeader().plan_digest());

  EXPECT_EQ(tenant_.SubmitAndVerify(batch), absl::OkStatus());
  EXPECT_THAT(
      SubmitEdited(batch.CopyWithNewJobId(),
                   [&](auto& header, auto& /*part*/) { header.set_plan_digest(new_digest); }),
      HasCode(ErrorCode::kPlanMismatch));
}

TEST_F(CorrectnessTest, AnUnknownPlanIsRefused) {
  EXPECT_THAT(SubmitEdited(tenant_.EncryptRecords(1),
                           [](auto& header, auto& /*part*/) {
                             header.set_plan_digest(std::string(kDigestSize, 'x'));
                           }),
              HasCode(ErrorCode::kPlanMismatch));
}

TEST_F(CorrectnessTest, AMislabelledCiphertextGivesNoValue) {
  TestTenant other_tenant(cluster_, "south");
  v1::JobPart foreign_part;
  ASSERT_TRUE(
      foreign_part.ParseFromString(other_tenant.EncryptRecords(3).ciphertexts.GetParts()[0]));
  const TestBatch batch = tenant_.EncryptRecords(3);
  ASSERT_EQ(SubmitEdited(batch,
                         [&](auto& /*header*/, v1::JobPart& part) {
                           part.mutable_values(0)->set_ciphertexts(
                               0, foreign_part.values(0).ciphertexts(0));
                           part.mutable_values(0)->clear_checksum();
                         }),
            absl::OkStatus());
  EXPECT_THAT(tenant_.VerifyResult(batch), HasCode(ErrorCode::kVerificationFailed));
}

TEST_F(CorrectnessTest, AJobThatCannotRunEndsAtItsDeadline) {
  ASSERT_TRUE(cluster_.GetProcesses().StopNodes(ListNodeNames(cluster_, Role::kWorker)).ok());
  const TestBatch batch = tenant_.EncryptRecords(1, {.job_timeout_s = 1});
  EXPECT_THAT(tenant_.SubmitAndVerify(batch), HasCode(ErrorCode::kDeadlineExceeded));
  EXPECT_EQ(tenant_.GetJobs().GetStatus(batch.GetJobId()).value().state(), v1::JOB_STATE_FAILED);
}

}  // namespace
}  // namespace keylease::test
