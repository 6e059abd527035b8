#include "tenancy/submission_windows.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "base/status.h"

namespace keylease {
namespace {

using namespace std::chrono_literals;
using TimePoint = CongestionWindow::TimePoint;

struct Job {
  size_t flow_index = 0;
  TimePoint arrival_time;
};

// The service holds 2,000 of a tenant's jobs, and finishes one per step in order of admission.
class SubmissionWindowsTest : public testing::Test {
 protected:
  using Windows = SubmissionWindows<Job>;

  static constexpr size_t kCapacity = 2000;
  static constexpr auto kStepDuration = 10ms;

  static SubmissionFlow GetFlow(const Job& job) {
    return {"north", std::to_string(job.flow_index), 0};
  }

  void SubmitJob(const Job& job) {
    if (windows_.TryBeginCall(GetFlow(job), now_)) return sent_jobs_.push_back(job);
    ASSERT_TRUE(windows_.AddWaiter(GetFlow(job), job, now_, job.arrival_time + 1h).ok());
  }

  void ApplyDecisions(const Windows::Decisions& decisions) {
    for (const auto& [job, status] : decisions) sent_jobs_.push_back(job);
  }

  void RunStep() {
    now_ += kStepDuration;
    for (const Job& job : std::exchange(sent_jobs_, {})) {
      if (open_jobs_.size() < kCapacity) {
        open_jobs_.push_back(job);
        continue;
      }
      ++refusal_count_;
      const absl::Status refusal = MakeError(ErrorCode::kOverloaded, "full", 1s);
      ApplyDecisions(windows_.EndCall(GetFlow(job), refusal, now_));
      SubmitJob(job);
    }
    if (!open_jobs_.empty()) {
      const Job job = open_jobs_.front();
      open_jobs_.pop_front();
      ++finished_counts_.at(job.flow_index);
      ApplyDecisions(windows_.EndCall(GetFlow(job), absl::OkStatus(), now_));
    }
    ApplyDecisions(windows_.Poll(now_));
  }

  Windows windows_{4s};
  TimePoint now_;
  std::vector<Job> sent_jobs_;
  std::deque<Job> open_jobs_;
  std::array<int, 2> finished_counts_{};
  int refusal_count_ = 0;
};

TEST_F(SubmissionWindowsTest, AFlowThatStartsDuringAnOverloadGetsItsShare) {
  for (size_t index = 0; index <= kCapacity; ++index) SubmitJob({0, now_});
  // For two minutes, flow 0 offers the service's rate, and flow 1 a fifth of it.
  for (int step = 0; step < 12'000; ++step) {
    SubmitJob({0, now_});
    if (step % 5 == 0) SubmitJob({1, now_});
    RunStep();
  }
  // In order of arrival, 1,666 of its jobs would have finished.
  EXPECT_GT(finished_counts_[1], 1400);
  EXPECT_EQ(finished_counts_[0] + finished_counts_[1], 12'000);
  EXPECT_LT(refusal_count_, 300);
}

}  // namespace
}  // namespace keylease
