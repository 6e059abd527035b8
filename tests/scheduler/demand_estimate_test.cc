#include "scheduler/demand_estimate.h"

#include <gtest/gtest.h>

namespace keylease::scheduler {
namespace {

class DemandEstimateTest : public testing::Test {
 protected:
  void AddTasks(double tasks_per_s, double duration_s) {
    for (int index = 0; index < tasks_per_s * duration_s; ++index) {
      now_ += FromSeconds(1 / tasks_per_s);
      demand_.AddTask(0.5, now_);
    }
  }

  DemandEstimate demand_;
  TimePoint now_;
};

TEST_F(DemandEstimateTest, IsZeroWithoutTasks) { EXPECT_EQ(demand_.GetTaskRate(now_), 0); }

TEST_F(DemandEstimateTest, StaysCloseToALowRateBetweenTasks) {
  AddTasks(0.1, 600);
  EXPECT_NEAR(demand_.GetTaskRate(now_), 0.1, 0.01);
  EXPECT_NEAR(demand_.GetTaskRate(now_ + FromSeconds(10)), 0.1, 0.01);
  EXPECT_NEAR(demand_.GetWorkRate(now_), 0.05, 0.005);
  EXPECT_DOUBLE_EQ(demand_.GetMeanTaskSeconds(), 0.5);
}

TEST_F(DemandEstimateTest, FollowsARiseAndAFallWithinSeconds) {
  AddTasks(0.5, 100);
  AddTasks(50, 4);
  EXPECT_GT(demand_.GetTaskRate(now_), 35);
  AddTasks(0.5, 10);
  EXPECT_LT(demand_.GetTaskRate(now_), 3);
}

}  // namespace
}  // namespace keylease::scheduler
