#include "runtime/asio/handshake_pool.h"

#include <gmock/gmock.h>

#include <latch>

#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"

namespace keylease {
namespace {

TEST(HandshakePoolTest, ContinuesStartedHandshakesThenStartsTheNewestAndSkipsCancelledOnes) {
  const auto runtime = AsioRuntime::Create({});
  HandshakePool pool(1);
  std::vector<std::string> names;
  std::latch started(1);
  std::latch released(1);
  TaskGroup tasks;
  const auto run_step = [&](bool is_first_step, std::string name) {
    return IgnoreResult(pool.RunStep(*runtime, is_first_step, [&, name = std::move(name)] {
      if (names.empty()) started.count_down();
      released.wait();
      names.push_back(name);
      return true;
    }));
  };
  CallOnLoop(*runtime, [&] { tasks.Spawn(run_step(true, "running")); });
  started.wait();
  // The loop is free while a step runs.
  CallOnLoop(*runtime, [&] {
    tasks.Spawn(run_step(true, "old"));
    tasks.Spawn(run_step(false, "first continued"));
    tasks.Spawn(run_step(false, "second continued"));
    tasks.Spawn(run_step(true, "new"));
    TaskGroup().Spawn(run_step(true, "cancelled"));
  });
  released.count_down();
  pool.Stop();
  CallOnLoop(*runtime, [&] { tasks.CancelTasks(); });
  EXPECT_THAT(names,
              testing::ElementsAre("running", "first continued", "second continued", "new", "old"));
}

}  // namespace
}  // namespace keylease
