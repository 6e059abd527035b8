#include "runtime/event_loop.h"

#include <gmock/gmock.h>

#include <future>

#include "base/status.h"
#include "runtime/status_join.h"

namespace keylease {
namespace {

TEST(EventLoopTest, RunsFunctionsThenTimersThenTheBatchHook) {
  std::vector<std::string> events;
  std::promise<void> finished;
  EventLoop loop([&] { finished.set_value(); });
  const auto now = EventLoop::Clock::now();
  loop.PostAt(now, [&] { events.emplace_back("second timer"); });
  loop.PostAt(now - std::chrono::seconds(1), [&] { events.emplace_back("first timer"); });
  loop.PostAfter(std::chrono::hours(1), [&] { events.emplace_back("future timer"); });
  loop.Post([&] { events.emplace_back("function"); });
  loop.Start();
  finished.get_future().wait();
  loop.Stop();
  EXPECT_THAT(events, testing::ElementsAre("function", "first timer", "second timer"));
}

TEST(StatusJoinTest, ReportsTheFirstErrorAfterTheLastOperation) {
  std::vector<absl::Status> results;
  StatusJoin::Callback last_operation;
  const absl::Status error = MakeError(ErrorCode::kDiskFull, "first");
  {
    StatusJoin join([&](const absl::Status& status) { results.push_back(status); });
    join.AddOperation()(error);
    last_operation = join.AddOperation();
  }
  EXPECT_THAT(results, testing::IsEmpty());
  last_operation(MakeError(ErrorCode::kUnavailable, "second"));
  EXPECT_THAT(results, testing::ElementsAre(error));
}

}  // namespace
}  // namespace keylease
