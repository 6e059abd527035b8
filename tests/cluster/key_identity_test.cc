// Keys of equal shape never stand in for each other (P1). tests/worker substitutes keys in stores,
// on peers and in the cache.
#include <gtest/gtest.h>

#include "client/keys/key_generator.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

class KeyIdentityTest : public testing::Test {
 protected:
  v1::NodeStatus GetWorkerStatus() const {
    return cluster_.GetClient()
        .GetNodeReports(cluster_.GetDirectory().GetNodes(Role::kWorker))[0]
        .status;
  }

  TestCluster cluster_{{.worker_count = 1}};
  TestTenant tenant_{cluster_, "north"};
};

TEST_F(KeyIdentityTest, OneCacheKeepsTenantsAndGenerationsApart) {
  TestTenant neighbour(cluster_, "south");
  uint64_t two_keyset_bytes = 0;
  for (int generation = 1; generation <= 3; ++generation) {
    for (TestTenant* tenant : {&tenant_, &neighbour, &tenant_}) {
      EXPECT_EQ(tenant->SubmitAndVerify(tenant->EncryptRecords(20)), absl::OkStatus());
    }
    if (generation == 1) two_keyset_bytes = GetWorkerStatus().resident_key_bytes();
    EXPECT_EQ(GetWorkerStatus().resident_key_bytes(), two_keyset_bytes);
    ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  }
}

TEST_F(KeyIdentityTest, AKeyOfAnotherStepTenantOrGenerationIsNotInstalled) {
  const client::KeyService& keys = tenant_.GetClient().GetKeyService();
  const client::SecretKey secret(ckks::Context::FromName("model-256").value());
  const ckks::Parameters& parameters = secret.GetContext()->GetParameters();
  const std::vector<v1::KeySlice> slices = client::ListWholeKeys(parameters, {{1, 2}});
  const v1::KeySlice& label = slices[1];
  const v1::GenerationIdentity identity = secret.MakeIdentity("north", 2);

  const auto install = [&](const v1::GenerationIdentity& key_identity, const v1::KeySlice& slice) {
    ckks::SerializedKey key = client::GenerateKey(secret, key_identity, slice).value();
    *key.entry.mutable_slice() = label;
    return keys
        .Install(identity, parameters, {label}, [&key](const auto&) { return key; },
                 {.immediate = true})
        .status();
  };
  EXPECT_THAT(install(identity, slices[2]), HasCode(ErrorCode::kKeyMismatch));
  EXPECT_THAT(install(secret.MakeIdentity("south", 2), label), HasCode(ErrorCode::kKeyMismatch));
  EXPECT_THAT(install(secret.MakeIdentity("north", 1), label), HasCode(ErrorCode::kKeyMismatch));
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(20)), absl::OkStatus());
  EXPECT_EQ(install(identity, label), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
