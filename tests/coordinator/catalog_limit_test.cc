// The limit on the versions of the catalog, and records of a release that kept less about them.
#include "tenancy/object_names.h"
#include "tenancy/subscriptions.h"
#include "tenancy/tenant_id.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

class CatalogLimitTest : public testing::Test {
 protected:
  SimulatedShard::Response PublishModel(int content, bool is_withdrawn = false) {
    v1::TenantRequest request;
    request.set_is_operator(true);
    request.mutable_publish_model()->set_name("risk");
    request.mutable_publish_model()->set_is_withdrawn(is_withdrawn);
    request.mutable_publish_model()->mutable_source()->set_digest(std::to_string(content));
    return shard_.Call(kTenant, request);
  }

  void Subscribe(const std::string& name, const std::string& digest, bool is_pending = false) {
    v1::TenantRequest request;
    request.mutable_put_circuit()->set_name(name);
    request.mutable_put_circuit()->set_is_pending(is_pending);
    request.mutable_put_circuit()->mutable_object()->set_name(
        GetCircuitName(kCatalogTenantId, digest));
    request.mutable_put_circuit()->mutable_object()->set_digest(digest);
    ASSERT_EQ(shard_.Call(kTenant, request).status(), absl::OkStatus());
  }

  SimulatedShard shard_;
};

TEST_F(CatalogLimitTest, WithdrawnVersionsLeaveRoomAndTheirNumbersAreNotReused) {
  constexpr int kLimit = 1024;
  for (int content = 0; content < kLimit; ++content) ASSERT_TRUE(PublishModel(content).ok());
  EXPECT_THAT(PublishModel(kLimit).status(), HasCode(ErrorCode::kLimitExceeded));
  v1::TenantRequest withdrawal;
  withdrawal.mutable_withdraw_model()->set_name("risk");
  ASSERT_TRUE(shard_.Call(kTenant, withdrawal).ok());
  for (int content = kLimit; content < kLimit + 3; ++content) {
    const SimulatedShard::Response response = PublishModel(content);
    ASSERT_EQ(response.status(), absl::OkStatus());
    EXPECT_EQ(response->models(0).version(), content + 1);
  }
  EXPECT_EQ(shard_.ReadTenant().models_size(), kLimit);
}

TEST_F(CatalogLimitTest, ARepeatedWithdrawalCoversAnEarlierVersionWithTheSameContent) {
  ASSERT_TRUE(PublishModel(1).ok() && PublishModel(2).ok());
  ASSERT_TRUE(PublishModel(1, /*is_withdrawn=*/true).ok());
  v1::TenantRequest withdrawal;
  withdrawal.mutable_withdraw_model()->set_name("risk");
  withdrawal.mutable_withdraw_model()->set_version(3);
  ASSERT_TRUE(shard_.Call(kTenant, withdrawal).ok());
  EXPECT_TRUE(shard_.ReadTenant().models(0).is_withdrawn());
  EXPECT_FALSE(shard_.ReadTenant().models(1).is_withdrawn());
}

TEST_F(CatalogLimitTest, AnActivationRemembersTheSubscriptionThatItReplaces) {
  Subscribe("risk", "registered");
  Subscribe("risk", "pending", /*is_pending=*/true);
  for (int index = 0; index < 1024; ++index) Subscribe("other", std::to_string(index));
  const v1::TenantRecord tenant = shard_.ReadTenant();
  ASSERT_FALSE(HasSubscribed(tenant, "registered"));
  v1::TenantRequest request;
  *request.mutable_commit_manifest()->mutable_generation() = tenant.current();
  request.mutable_commit_manifest()->set_circuit_revision(tenant.circuit_revision());
  request.mutable_commit_manifest()->add_runnable_circuit_names("risk");
  // A manifest that differs from the current one counts as an extension of the keys.
  request.mutable_commit_manifest()->mutable_generation()->mutable_manifest()->set_digest("next");
  ASSERT_EQ(shard_.Call(kTenant, request).status(), absl::OkStatus());
  ASSERT_EQ(shard_.ReadTenant().circuits().at("risk").digest(), "pending");
  EXPECT_TRUE(HasSubscribed(shard_.ReadTenant(), "registered"));
}

}  // namespace
}  // namespace keylease::coordinator
