#include "client/connection/submission_backoff.h"

#include <gtest/gtest.h>

#include "base/status.h"

namespace keylease::client {
namespace {

using namespace std::chrono_literals;

TEST(SubmissionBackoffTest, ARefusalCausesRequestsForAdmissionAndManyCauseAPause) {
  SubmissionBackoff backoff;
  const auto start = SubmissionBackoff::Clock::now();
  backoff.RecordAnswer(MakeError(ErrorCode::kUnavailable, "no coordinator", 1s), start);
  EXPECT_FALSE(backoff.CheckSubmission(start).value());

  const absl::Status refusal = MakeError(ErrorCode::kOverloaded, "full", 1s);
  for (int index = 0; index < SubmissionBackoff::kRefusalsBeforePause; ++index) {
    backoff.RecordAnswer(refusal, start);
    EXPECT_EQ(backoff.CheckSubmission(start).value_or(false),
              index + 1 < SubmissionBackoff::kRefusalsBeforePause);
  }
  EXPECT_EQ(backoff.CheckSubmission(start + 99ms).status(), refusal);
  EXPECT_TRUE(backoff.CheckSubmission(start + 100ms).value());
  EXPECT_TRUE(backoff.CheckSubmission(start + 2999ms).value());
  EXPECT_FALSE(backoff.CheckSubmission(start + 3s).value());
}

TEST(SubmissionBackoffTest, APausedSubmissionDoesNotInheritALongHint) {
  SubmissionBackoff backoff;
  const auto start = SubmissionBackoff::Clock::now();
  for (int index = 0; index < SubmissionBackoff::kRefusalsBeforePause; ++index) {
    backoff.RecordAnswer(MakeError(ErrorCode::kOverloaded, "full", 1h), start);
  }
  EXPECT_EQ(backoff.CheckSubmission(start).status(), MakeError(ErrorCode::kOverloaded, "full", 1s));
}

}  // namespace
}  // namespace keylease::client
