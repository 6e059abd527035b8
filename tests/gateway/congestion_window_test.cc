#include "tenancy/congestion_window.h"

#include <gtest/gtest.h>

#include "base/status.h"

namespace keylease {
namespace {

using namespace std::chrono_literals;

class CongestionWindowTest : public testing::Test {
 protected:
  // Begins calls as the window allows, and has all of them refused. Returns their number.
  int RefuseCalls(std::chrono::seconds duration) {
    int refusal_count = 0;
    for (const auto end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      if (window_.IsFull(now_)) continue;
      window_.BeginCall(now_);
      window_.EndCall(MakeError(ErrorCode::kOverloaded, "full", 100ms), now_);
      ++refusal_count;
    }
    return refusal_count;
  }

  CongestionWindow window_{4s};
  CongestionWindow::TimePoint now_;
};

TEST_F(CongestionWindowTest, RefusalsBecomeRareInALongOverloadButDoNotStop) {
  for (int index = 0; index < 10; ++index) window_.BeginCall(now_);
  RefuseCalls(20s);
  EXPECT_EQ(RefuseCalls(40s), 10);
}

TEST_F(CongestionWindowTest, OneRefusalAfterASuccessPausesOnlyForItsHint) {
  RefuseCalls(20s);
  while (window_.IsFull(now_)) now_ += 10ms;
  for (const absl::Status& status :
       {absl::OkStatus(), MakeError(ErrorCode::kOverloaded, "full", 100ms)}) {
    window_.BeginCall(now_);
    window_.EndCall(status, now_);
  }
  EXPECT_TRUE(window_.IsFull(now_ + 99ms));
  EXPECT_FALSE(window_.IsFull(now_ + 100ms));
}

TEST_F(CongestionWindowTest, AnUnusedLimitExpires) {
  RefuseCalls(20s);
  EXPECT_FALSE(window_.IsIdle(now_));
  EXPECT_TRUE(window_.IsIdle(now_ + 10s));
}

}  // namespace
}  // namespace keylease
