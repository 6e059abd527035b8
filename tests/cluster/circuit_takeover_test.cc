// A circuit that runs keeps running when keys or circuits change.
#include <gtest/gtest.h>

#include <mutex>

#include "absl/strings/str_replace.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

// Unlike kRiskCircuit, it needs the conjugation key.
constexpr char kConjugateCircuit[] = R"({
  "name": "mirror", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 4, "min": -1, "max": 1, "type": "complex"}],
  "nodes": [{"name": "y", "op": "conjugate", "inputs": ["x"]}],
  "outputs": ["y"]})";

class CircuitTakeoverTest : public testing::Test {
 protected:
  const client::KeyService& GetKeys() const { return tenant_.GetClient().GetKeyService(); }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
  const ckks::Parameters parameters_ = ckks::Parameters::FromName("model-256").value();
  const std::string next_version_ = absl::StrReplaceAll(kConjugateCircuit, {{"mirror", "risk"}});
};

TEST_F(CircuitTakeoverTest, AVersionTakesOverItsNameOnceItCanRun) {
  ASSERT_TRUE(tenant_.GetClient().RegisterCircuit(next_version_).ok());
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(2)), absl::OkStatus());
  ASSERT_TRUE(GetKeys().Extend().ok());
  EXPECT_EQ(tenant_.GetClient().GetCircuit("risk").value(), next_version_);
  EXPECT_TRUE(tenant_.GetClient().GetPlan("risk").ok());
}

TEST_F(CircuitTakeoverTest, ANewGenerationActivatesAPendingVersion) {
  ASSERT_TRUE(tenant_.GetClient().RegisterCircuit(next_version_).ok());
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  EXPECT_EQ(tenant_.GetClient().GetCircuit("risk").value(), next_version_);
  EXPECT_TRUE(tenant_.GetClient().GetPlan("risk").ok());
}

TEST_F(CircuitTakeoverTest, AVersionThatNoKeysCanRunNeverTakesOver) {
  const std::string json = absl::StrReplaceAll(kRiskCircuit, {{"0.001", "1e-14"}});
  ASSERT_TRUE(tenant_.GetClient().RegisterCircuit(json).ok());
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(2)), absl::OkStatus());
}

TEST_F(CircuitTakeoverTest, AGenerationGetsTheKeysOfAnExtensionDuringItsUpload) {
  std::once_flag once;
  const auto extend_keys = [&](auto&&...) {
    std::call_once(once, [&] {
      EXPECT_TRUE(tenant_.GetClient().RegisterCircuit(kConjugateCircuit).ok());
      EXPECT_TRUE(GetKeys().Extend().ok());
    });
    return absl::OkStatus();
  };
  ASSERT_EQ(GetKeys().Generate(parameters_, {.progress = extend_keys}).status(), absl::OkStatus());
  EXPECT_EQ(tenant_.GetClient().GetPlan("mirror").value().identity.generation(), 2);
}

TEST_F(CircuitTakeoverTest, OnlyAnImmediateGenerationMayStopACircuit) {
  client::KeyOptions options;
  options.slices.emplace();
  const absl::Status status = GetKeys().Generate(parameters_, options).status();
  EXPECT_THAT(status, HasCode(ErrorCode::kMissingKey));
  EXPECT_THAT(status.ToString(), testing::HasSubstr("\"risk\""));
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(2)), absl::OkStatus());
  options.immediate = true;
  EXPECT_EQ(GetKeys().Generate(parameters_, options).status(), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
