#include <gtest/gtest.h>

#include <vector>

#include "base/status.h"
#include "gateway/limits/memory_quota.h"
#include "gateway/limits/rate_limiter.h"

namespace keylease::gateway {
namespace {

using namespace std::chrono_literals;

TEST(MemoryQuotaTest, TenantsAtTheirLimitsLeaveMemoryForAnother) {
  MemoryQuota quota(1024);
  std::vector<MemoryQuota::Charge> charges;
  for (const char* tenant : {"north", "south", "east"}) {
    for (auto charge = quota.ChargeBytes(tenant, 8); charge.ok();
         charge = quota.ChargeBytes(tenant, 8)) {
      charges.push_back(*charge);
    }
  }
  EXPECT_EQ(charges.size(), (512 + 256 + 128) / 8);
  EXPECT_EQ(quota.ChargeBytes("west", 64).status(), absl::OkStatus());
  charges.clear();
  EXPECT_EQ(quota.ChargeBytes("north", 512).status(), absl::OkStatus());
  EXPECT_TRUE(HasErrorCode(quota.ChargeBytes("north", 513).status(), ErrorCode::kOverloaded));
}

class RateLimiterTest : public testing::Test {
 protected:
  RateLimiterTest() { limiter_.SetQuota("north", 100); }

  int CountAdmittedCalls(const std::string& tenant, std::chrono::milliseconds offset) {
    int admitted_count = 0;
    for (int count = 0; count < 1000; ++count) {
      admitted_count += limiter_.AdmitCall(tenant, start_time_ + offset).ok() ? 1 : 0;
    }
    return admitted_count;
  }

  RateLimiter limiter_;
  const TimePoint start_time_{24h};
};

TEST_F(RateLimiterTest, AdmitsTheCallsOfOneSecondAndThenTheRate) {
  EXPECT_EQ(CountAdmittedCalls("north", 0ms), 100);
  EXPECT_EQ(CountAdmittedCalls("north", 250ms), 25);
  EXPECT_EQ(CountAdmittedCalls("north", 1h), 100);
  EXPECT_EQ(CountAdmittedCalls("south", 1h), 1000);
}

TEST_F(RateLimiterTest, TheHintCoversADebt) {
  ASSERT_EQ(limiter_.AdmitCall("north", start_time_), absl::OkStatus());
  limiter_.AddCalls("north", 299);
  const absl::Status refusal = limiter_.AdmitCall("north", start_time_);
  EXPECT_TRUE(HasErrorCode(refusal, ErrorCode::kOverloaded));
  EXPECT_EQ(GetRetryAfter(refusal), 2010ms);
  EXPECT_EQ(CountAdmittedCalls("north", 2010ms), 1);
}

}  // namespace
}  // namespace keylease::gateway
