// The limiter in front of a simulated server that serves in order of arrival.
#include "gateway/concurrency_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/status.h"

namespace keylease::gateway {
namespace {

using namespace std::chrono_literals;
using Clock = ConcurrencyLimiter::Clock;

class ConcurrencyLimiterTest : public testing::Test {
 protected:
  // Completing the operations keeps the permits' destructors from starting others.
  ~ConcurrencyLimiterTest() override {
    is_stopping_ = true;
    while (!completions_.empty()) CompleteNextOperation();
  }

  // Keeps `operation_count` operations of the tenant outstanding from now on.
  void AddLoad(const std::string& tenant, size_t operation_count, TenantShare share = {}) {
    for (size_t index = 0; index < operation_count; ++index) SubmitOperation(tenant, share);
  }

  // Lets the window settle, and then collects `latencies_` for one simulated second.
  void MeasureLatencies() {
    for (const Clock::duration duration : {30s, 1s}) {
      latencies_.clear();
      for (const auto end = now_ + duration; now_ < end;) CompleteNextOperation();
    }
  }

  Clock::duration GetMaxLatency(const std::string& tenant) const {
    return *std::max_element(latencies_.at(tenant).begin(), latencies_.at(tenant).end());
  }

  // The server completes 1,000 operations a second. Each takes `base_latency_` more.
  Clock::duration base_latency_ = 5ms;
  Clock::time_point now_ = Clock::time_point() + 1h;
  ConcurrencyLimiter limiter_{[](const auto& start) { start(); }, [this] { return now_; }};
  std::map<std::string, std::vector<Clock::duration>> latencies_;

 private:
  void SubmitOperation(const std::string& tenant, TenantShare share) {
    limiter_.Run(tenant, share, [this, tenant, share, start = now_](const PermitPointer& permit) {
      server_idle_time_ = std::max(server_idle_time_, now_) + 1ms;
      completions_.emplace(server_idle_time_ + base_latency_, [=, this] {
        latencies_[tenant].push_back(now_ - start);
        permit->Complete();
        if (!is_stopping_) SubmitOperation(tenant, share);
      });
    });
  }

  void CompleteNextOperation() {
    const auto completion = completions_.extract(completions_.begin());
    now_ = completion.key();
    completion.mapped()();
  }

  bool is_stopping_ = false;
  Clock::time_point server_idle_time_;
  std::multimap<Clock::time_point, std::function<void()>> completions_;
};

TEST_F(ConcurrencyLimiterTest, TheBacklogOfADominantTenantDelaysOnlyItself) {
  AddLoad("noisy", 5000, {.is_dominant = true});
  AddLoad("light", 2);
  MeasureLatencies();
  EXPECT_LT(GetMaxLatency("light"), 60ms);
  EXPECT_GT(latencies_["noisy"].size(), 850);
}

TEST_F(ConcurrencyLimiterTest, ADominantTenantDoesNotShrinkTheWindowOfTheOthers) {
  AddLoad("noisy", 5000, {.is_dominant = true});
  MeasureLatencies();
  AddLoad("bursty", ConcurrencyLimiter::kInitialWindow);
  EXPECT_EQ(limiter_.CheckQueue("bursty", 1), absl::OkStatus());
}

TEST_F(ConcurrencyLimiterTest, BackloggedTenantsShareByWeight) {
  AddLoad("single", 1000, {.weight = 1});
  AddLoad("triple", 1000, {.weight = 3});
  AddLoad("light", 2);
  MeasureLatencies();
  EXPECT_LT(GetMaxLatency("light"), 300ms);
  EXPECT_NEAR(1.0 * latencies_["triple"].size() / latencies_["single"].size(), 3, 0.4);
}

TEST_F(ConcurrencyLimiterTest, ALoneTenantOfAnyWeightSaturatesADistantServer) {
  base_latency_ = 100ms;
  AddLoad("lone", 5000, {.weight = 0.2});
  MeasureLatencies();
  EXPECT_GT(latencies_["lone"].size(), 900);
}

TEST_F(ConcurrencyLimiterTest, ThroughputRecoversAfterTheBaseLatencyRises) {
  AddLoad("lone", 5000);
  MeasureLatencies();
  base_latency_ = 200ms;
  MeasureLatencies();
  EXPECT_GT(latencies_["lone"].size(), 900);
}

TEST_F(ConcurrencyLimiterTest, AFullQueueRefusesOnlyItsTenantWithIncreasingHints) {
  AddLoad("noisy", ConcurrencyLimiter::kInitialWindow + 10);
  EXPECT_EQ(limiter_.CheckQueue("noisy", 11), absl::OkStatus());
  EXPECT_EQ(limiter_.CheckQueue("light", 10), absl::OkStatus());
  absl::Status refusal = limiter_.CheckQueue("noisy", 10);
  EXPECT_TRUE(HasErrorCode(refusal, ErrorCode::kOverloaded));
  EXPECT_EQ(GetRetryAfter(refusal), 100ms);
  for (int index = 0; index < 1000; ++index) refusal = limiter_.CheckQueue("noisy", 10);
  EXPECT_EQ(GetRetryAfter(refusal), 600ms);
}

TEST_F(ConcurrencyLimiterTest, ADiscardedPermitStartsTheNextOperation) {
  std::vector<PermitPointer> permits(ConcurrencyLimiter::kInitialWindow + 1);
  for (PermitPointer& permit : permits) {
    limiter_.Run("north", {}, [&permit](PermitPointer issued) { permit = std::move(issued); });
  }
  EXPECT_EQ(permits.back(), nullptr);
  permits.front().reset();
  EXPECT_NE(permits.back(), nullptr);
}

}  // namespace
}  // namespace keylease::gateway
