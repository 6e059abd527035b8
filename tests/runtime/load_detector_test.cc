#include "runtime/asio/load_detector.h"

#include <gtest/gtest.h>

namespace keylease {
namespace {

TEST(LoadDetectorTest, StartsAtAHigherBusyFractionThanItEnds) {
  LoadDetector detector;
  TimePoint now;
  Duration cpu_time{};
  const auto add_sample = [&](int busy_percent) {
    EXPECT_FALSE(detector.IsSampleDue(now));
    now += LoadDetector::kSampleInterval;
    cpu_time += LoadDetector::kSampleInterval * busy_percent / 100;
    EXPECT_TRUE(detector.IsSampleDue(now));
    return detector.AddSample(now, cpu_time);
  };
  EXPECT_FALSE(add_sample(20));
  EXPECT_TRUE(add_sample(30));
  EXPECT_TRUE(add_sample(20));
  EXPECT_FALSE(add_sample(10));
  EXPECT_FALSE(add_sample(20));
}

}  // namespace
}  // namespace keylease
