#include "coordinator/traffic_shares.h"

#include <gtest/gtest.h>

namespace keylease::coordinator {
namespace {

class TrafficSharesTest : public testing::Test {
 protected:
  void CountInputs(const std::string& tenant, int input_count, double weight = 1) {
    for (int index = 0; index < input_count; ++index) shares_.CountInput(tenant, weight, false);
  }

  TrafficShares shares_;
};

TEST_F(TrafficSharesTest, ATenantIsDominantOnlyAboveTheOthersTogether) {
  CountInputs("north", 100);
  CountInputs("south", 60);
  CountInputs("east", 60);
  shares_.UpdateShares();
  EXPECT_FALSE(shares_.IsDominant("north"));
  CountInputs("north", 100);
  shares_.UpdateShares();
  EXPECT_TRUE(shares_.IsDominant("north"));
  EXPECT_FALSE(shares_.IsDominant("south"));
  CountInputs("south", 100);
  shares_.UpdateShares();
  EXPECT_TRUE(shares_.IsDominant("north"));
  CountInputs("east", 80);
  shares_.UpdateShares();
  EXPECT_FALSE(shares_.IsDominant("north"));
}

TEST_F(TrafficSharesTest, AThrottledTenantStaysDominantUntilItsBacklogEnds) {
  CountInputs("north", 100);
  CountInputs("south", 1);
  shares_.UpdateShares();
  for (const bool is_backlogged : {true, false}) {
    shares_.CountInput("north", 1, is_backlogged);
    CountInputs("south", 80);
    CountInputs("east", 80);
    shares_.UpdateShares();
    EXPECT_EQ(shares_.IsDominant("north"), is_backlogged);
  }
}

TEST_F(TrafficSharesTest, ABackloggedTenantIsNotDominantBelowTheMeanShare) {
  CountInputs("north", 100);
  CountInputs("south", 1);
  shares_.UpdateShares();
  ASSERT_TRUE(shares_.IsDominant("north"));
  shares_.CountInput("north", 1, true);
  for (const char* tenant : {"south", "east", "west"}) CountInputs(tenant, 200);
  shares_.UpdateShares();
  EXPECT_FALSE(shares_.IsDominant("north"));
}

TEST_F(TrafficSharesTest, AWeightEntitlesATenantToMoreInputs) {
  CountInputs("north", 100, 10);
  CountInputs("south", 20);
  shares_.UpdateShares();
  EXPECT_FALSE(shares_.IsDominant("north"));
}

TEST_F(TrafficSharesTest, ATenantIsNotDominantOnceTheOthersAreIdle) {
  CountInputs("south", 1);
  for (int update_index = 0; update_index < 100; ++update_index) {
    CountInputs("north", 100);
    shares_.UpdateShares();
    if (update_index < 20) {
      EXPECT_TRUE(shares_.IsDominant("north"));
    }
  }
  EXPECT_FALSE(shares_.IsDominant("north"));
}

}  // namespace
}  // namespace keylease::coordinator
