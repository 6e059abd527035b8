// One generation with several rings, and plans by batch size.
#include <gtest/gtest.h>

#include <set>

#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

constexpr char kLinearCircuit[] = R"({
  "name": "linear", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 4, "min": -1, "max": 1}],
  "nodes": [{"name": "y", "op": "affine", "inputs": ["x"], "weights": [[1, -2, 3, 0.5], [0, 1, 1, 0]]}],
  "outputs": ["y"]})";

class AutomaticParametersTest : public testing::Test {
 protected:
  size_t GetRingDegree(const std::string& circuit_name) const {
    return client_.GetPlan(circuit_name).value().context->GetRingDegree();
  }

  const TestCluster cluster_;
  TestTenant tenant_{cluster_, "north", kRiskCircuit, "auto"};
  client::Client& client_ = tenant_.GetClient();
};

TEST_F(AutomaticParametersTest, EveryBatchSizeRunsUnderThePlanOfItsClass) {
  const client::BoundPlan default_plan = client_.GetPlan("risk").value();
  std::set<std::string> plan_digests;
  for (const size_t record_count : {1, 100, 2049, 20'000}) {
    const TestBatch batch = tenant_.EncryptRecords(record_count);
    EXPECT_EQ(tenant_.SubmitAndVerify(batch), absl::OkStatus()) << record_count;
    const std::string& digest = batch.ciphertexts.GetHeader().plan_digest();
    EXPECT_EQ(digest, client_.GetBatchPlan(default_plan, record_count).value().digest);
    plan_digests.insert(digest);
  }
  EXPECT_GT(plan_digests.size(), 1);
}

TEST_F(AutomaticParametersTest, ARegenerationFencesEveryRingAndKeepsTheChoice) {
  client_.RegisterCircuit(kLinearCircuit).value();
  const client::KeyService& keys = client_.GetKeyService();
  keys.Extend().value();
  EXPECT_LT(GetRingDegree("linear"), GetRingDegree("risk"));

  const std::vector<double> record = {0.5, 0.25, -1, 1};
  std::vector<std::unique_ptr<client::Batch>> batches;
  for (const char* name : {"linear", "risk"}) {
    batches.push_back(
        client_.Encrypt(client_.GetPlan(name).value(), {{"x", client::MakeMatrixSource(record, 4)}})
            .value());
  }
  EXPECT_EQ(keys.Generate(keys.GetDefaultParameters().value()).value().manifest.parameters().name(),
            "auto");
  for (const auto& batch : batches) {
    EXPECT_THAT(tenant_.GetJobs().Submit(*batch).status(), HasCode(ErrorCode::kStaleGeneration));
  }
  client::ResultRows rows;
  client_
      .Run(client_.GetPlan("linear").value(), {{"x", client::MakeMatrixSource(record, 4)}},
           client::MakeCollectingSink(rows))
      .value();
  EXPECT_THAT(rows.values, testing::Pointwise(testing::DoubleNear(0.001), {-2.5, -0.75}));
}

TEST_F(AutomaticParametersTest, APlanCannotSelectARingOutsideTheCatalog) {
  client::BoundPlan plan = client_.GetPlan("risk").value();
  auto weak_plan = std::make_shared<v1::Plan>(*plan.plan);
  weak_plan->set_depends_on_batch_class(false);
  plan.plan = weak_plan;
  plan.context = ckks::Context::Get(ckks::Parameters::FromName("model-256").value());
  const std::vector<double> record(4);
  EXPECT_THAT(client_.Encrypt(plan, {{"x", client::MakeMatrixSource(record, 4)}}).status(),
              HasCode(ErrorCode::kPlanMismatch));
}

}  // namespace
}  // namespace keylease::test
