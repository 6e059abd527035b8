#include "coordinator/shard/circuit_leases.h"

#include <gtest/gtest.h>

namespace keylease::coordinator {
namespace {

class CircuitLeasesTest : public testing::Test {
 protected:
  CircuitLeasesTest() {
    tenant_.set_name("north");
    (*tenant_.mutable_circuits())["risk"].set_digest("first");
  }

  // An empty `digest` releases the client's lease.
  void Renew(uint64_t client_id, uint64_t sequence_number, const std::string& digest,
             TimePoint time = {}) {
    v1::LeaseRenewal renewal;
    renewal.set_client_id(client_id);
    renewal.set_sequence_number(sequence_number);
    if (!digest.empty()) {
      v1::CircuitLease& lease = *renewal.add_leases();
      lease.set_circuit_name("risk");
      lease.set_circuit_digest(digest);
    }
    leases_.Renew(tenant_, renewal, time);
  }

  v1::TenantRecord tenant_;
  CircuitLeases leases_;
};

TEST_F(CircuitLeasesTest, ListsAReplacedVersionUntilItsLeaseExpires) {
  Renew(1, 1, "first");
  EXPECT_TRUE(leases_.ListReplaced(tenant_, {}).empty());
  (*tenant_.mutable_circuits())["risk"].set_digest("second");
  const TimePoint renewal_time(CircuitLeases::kLifetime / 2);
  Renew(1, 2, "first", renewal_time);
  EXPECT_EQ(leases_.ListReplaced(tenant_, TimePoint(CircuitLeases::kLifetime)).size(), 1);
  v1::TenantRecord other_tenant = tenant_;
  other_tenant.set_name("south");
  EXPECT_TRUE(leases_.ListReplaced(other_tenant, TimePoint(CircuitLeases::kLifetime)).empty());
  EXPECT_TRUE(leases_.ListReplaced(tenant_, renewal_time + CircuitLeases::kLifetime).empty());
}

TEST_F(CircuitLeasesTest, OnlyTheLeasesOfAnEarlierLeadersTenantsMayBeMissing) {
  using std::chrono_literals::operator""s;
  leases_.ExpectRenewals({{"inherited", {}}}, TimePoint(1s));
  EXPECT_EQ(leases_.GetRecoveryTime("inherited", TimePoint(3s)), CircuitLeases::kRecoveryTime - 2s);
  EXPECT_EQ(leases_.GetRecoveryTime("inherited", TimePoint(CircuitLeases::kLifetime)), 0s);
  EXPECT_EQ(leases_.GetRecoveryTime("new", TimePoint(3s)), 0s);
}

TEST_F(CircuitLeasesTest, AVersionIsListedUntilEveryClientHasReleasedIt) {
  Renew(1, 1, "earlier");
  Renew(2, 1, "earlier");
  EXPECT_EQ(leases_.ListReplaced(tenant_, {}).size(), 1);
  Renew(1, 2, "");
  EXPECT_EQ(leases_.ListReplaced(tenant_, {}).size(), 1);
  Renew(2, 3, "");
  // A delayed renewal.
  Renew(2, 2, "earlier");
  EXPECT_TRUE(leases_.ListReplaced(tenant_, {}).empty());
}

TEST_F(CircuitLeasesTest, ListsABoundedCountAndNoneOfADeletedCircuit) {
  for (int index = 0; index < 1000; ++index) Renew(index, 1, std::to_string(index));
  EXPECT_EQ(leases_.ListReplaced(tenant_, {}).size(), CircuitLeases::kMaxListedCount);
  tenant_.clear_circuits();
  EXPECT_TRUE(leases_.ListReplaced(tenant_, {}).empty());
}

}  // namespace
}  // namespace keylease::coordinator
