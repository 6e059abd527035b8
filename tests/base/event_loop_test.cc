#include "base/event_loop.h"

#include <gmock/gmock.h>

#include <future>

namespace keylease {
namespace {

TEST(EventLoopTest, RunsFunctionsThenDueTimersInOrder) {
  std::vector<std::string> events;
  std::promise<void> finished;
  EventLoop loop;
  loop.Post([&] {
    const auto now = EventLoop::Clock::now();
    loop.PostAt(now, [&] { finished.set_value(); });
    loop.PostAt(now - std::chrono::seconds(1), [&] { events.emplace_back("second timer"); });
    loop.PostAt(now - std::chrono::seconds(2), [&] { events.emplace_back("first timer"); });
    loop.PostAfter(std::chrono::hours(1), [&] { events.emplace_back("future timer"); });
    loop.Post([&] { events.emplace_back("function"); });
  });
  finished.get_future().wait();
  loop.Stop();
  EXPECT_THAT(events, testing::ElementsAre("function", "first timer", "second timer"));
}

}  // namespace
}  // namespace keylease
