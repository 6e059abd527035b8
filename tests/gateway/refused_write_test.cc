// A repeated write must not count the one copy that its refused predecessor has left.
#include <gmock/gmock.h>

#include "base/identifiers.h"
#include "gateway/seal_fingerprints.h"
#include "gateway/tenant_objects.h"
#include "net/node.h"
#include "store/client/quorum_store.h"
#include "tenancy/generation_identity.h"
#include "tenancy/object_names.h"
#include "tests/gateway/test_config.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::gateway {
namespace {

using store::GetOutcome;

constexpr std::chrono::seconds kSettlingTime{30};

// Slots 1 and 2 of group 0 start full.
class RefusedWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group_.RunUntilServing());
    ASSERT_TRUE(overflow_group_.RunUntilServing());
    stores_.SetGroups({group_.GetDescription()});
    simulator_.RunFor(kSettlingTime);
    SetFreeBytes(0);
    tenant_.set_name("north");
  }

  void SetFreeBytes(uint64_t byte_count) {
    for (const size_t slot : {1, 2}) group_.GetDisk(slot).SetFreeBytes(byte_count);
  }

  static Task<absl::StatusOr<store::GroupList>> AddGroup(uint32_t group) {
    co_return store::GroupList{0, group};
  }

  std::string PutObject(const std::string& content) {
    return GetOutcome(simulator_.RunTask(
        store::PutInHomeGroups(stores_, {0}, AddGroup, "object", Buffer(content))));
  }

  Task<absl::Status> StoreFingerprint() {
    Call call(backend_, {Role::kTenant, "north", "1"});
    v1::CommitKeysRequest request;
    request.mutable_identity()->set_secret_key_id(secret_key_id_);
    request.set_seal_fingerprint("fingerprint");
    const ckks::ParameterChoice parameters(ckks::Parameters::FromName("model-256").value());
    co_return co_await StoreSealFingerprint(call, tenant_, parameters, request);
  }

  void ExpectObjectSurvivesDiskLoss(const std::string& name) {
    group_.ReplaceDisk(0);
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(GetOutcome(simulator_.RunTask(
                  store::GetByNameInGroups(stores_, stores_.GetGroupIndexes(), name))),
              "OK");
  }

  const std::string secret_key_id_ = std::string(kSecretKeyIdSize, 's');
  v1::TenantRecord tenant_;
  simulation::Simulator simulator_{1};
  store::SimulatedGroup group_{simulator_, 0, {.check_access = store::AllowAllAccess}};
  store::SimulatedGroup overflow_group_{simulator_, 1, {.check_access = store::AllowAllAccess}};
  Runtime& runtime_ = simulator_.AddNode("gateway", Role::kGateway);
  Backend backend_{runtime_, MakeGatewayConfig(), store::CreateQuorumStore(runtime_)};
  store::ObjectStore& stores_ = backend_.GetStores();
};

TEST_F(RefusedWriteTest, ARepeatedCommitStoresTheFingerprint) {
  ASSERT_EQ(GetOutcome(simulator_.RunTask(StoreFingerprint())), "DISK_FULL");
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(StoreFingerprint())), "DISK_FULL");
  SetFreeBytes(store::SimulatedDisk::kCapacityBytes);
  ASSERT_EQ(GetOutcome(simulator_.RunTask(StoreFingerprint())), "OK");
  SetFreeBytes(0);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(StoreFingerprint())), "OK");
  ExpectObjectSurvivesDiskLoss(GetFingerprintPrefix("north") + EncodeHex(secret_key_id_));
}

TEST_F(RefusedWriteTest, AConflictingObjectHasTwoCopies) {
  ASSERT_EQ(PutObject("first"), "DISK_FULL");
  simulator_.RunFor(kSettlingTime);
  SetFreeBytes(store::SimulatedDisk::kCapacityBytes);
  ASSERT_EQ(PutObject("second"), "ALREADY_EXISTS");
  ExpectObjectSurvivesDiskLoss("object");
}

TEST_F(RefusedWriteTest, AConflictingObjectOfAFullGroupHasTwoCopies) {
  ASSERT_EQ(PutObject("first"), "DISK_FULL");
  simulator_.RunFor(kSettlingTime);
  stores_.SetGroups({overflow_group_.GetDescription()});
  ASSERT_EQ(PutObject("second"), "ALREADY_EXISTS");
  ExpectObjectSurvivesDiskLoss("object");
}

}  // namespace
}  // namespace keylease::gateway
