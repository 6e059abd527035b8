// The strand and the thread pool.
#include <gmock/gmock.h>

#include <atomic>
#include <filesystem>
#include <latch>
#include <thread>

#include "base/file_io.h"
#include "tests/support/wait_until.h"
#include "worker/strand.h"
#include "worker/thread_pool.h"

namespace keylease::worker {
namespace {

using testing::Each;
using testing::ElementsAre;

TEST(StrandTest, DefersANestedPostAndRunsNothingAfterStop) {
  std::vector<int> events;
  Strand strand([&] { events.push_back(0); });
  strand.Post([&] {
    strand.Post([&] { events.push_back(2); });
    events.push_back(1);
  });
  strand.Stop();
  strand.Post([&] { events.push_back(3); });
  EXPECT_THAT(events, ElementsAre(1, 0, 2, 0));
}

TEST(StrandTest, RunsEachThreadsFunctionsInOrderAndOneAtATime) {
  constexpr int kPostCount = 20'000;
  std::vector<int> next_indexes(4);
  int total_count = 0;
  Strand strand([] {});
  std::vector<std::jthread> threads;
  threads.reserve(next_indexes.size());
  for (int& next_index : next_indexes) {
    threads.emplace_back([&] {
      for (int index = 0; index < kPostCount; ++index) {
        strand.Post([&, index] { total_count += next_index++ == index ? 1 : 0; });
      }
    });
  }
  threads.clear();
  EXPECT_EQ(total_count, 4 * kPostCount);
}

TEST(ThreadPoolTest, RunsTheLowestRankFirst) {
  std::latch queued(1);
  std::latch finished(3);
  std::vector<uint64_t> ranks;
  ThreadPool pool("test", 1, 1);
  pool.Post(0, [&] { queued.wait(); });
  for (const uint64_t rank : {30, 10, 20}) {
    pool.Post(rank, [&, rank] {
      ranks.push_back(rank);
      finished.count_down();
    });
  }
  queued.count_down();
  finished.wait();
  EXPECT_THAT(ranks, ElementsAre(10, 20, 30));
}

TEST(ThreadPoolTest, StartsThreadsOnDemandAndEndsThemWhenIdle) {
  constexpr size_t kMaxThreadCount = 3;
  const auto count_threads = [] {
    size_t thread_count = 0;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      if (ReadFile(task.path() / "comm").value_or("") == "on-demand\n") ++thread_count;
    }
    return thread_count;
  };
  std::atomic<size_t> started_count = 0;
  std::latch release(1);
  ThreadPool pool("on-demand", 1, kMaxThreadCount);
  for (size_t index = 0; index <= kMaxThreadCount; ++index) {
    pool.Post(0, [&] {
      ++started_count;
      release.wait();
    });
  }
  EXPECT_TRUE(test::WaitUntil([&] { return started_count == kMaxThreadCount; }));
  EXPECT_EQ(count_threads(), kMaxThreadCount);
  release.count_down();
  EXPECT_TRUE(test::WaitUntil([&] { return count_threads() == 1; }));
  EXPECT_EQ(started_count, kMaxThreadCount + 1);
}

TEST(ThreadPoolTest, ParallelLoopsOfSeveralThreadsRunEachIndexOnce) {
  constexpr int kRoundCount = 500;
  std::vector<std::vector<int>> call_counts(3, std::vector<int>(17));
  std::latch finished(3);
  ThreadPool pool("test", 4, 4);
  for (std::vector<int>& counts : call_counts) {
    pool.Post(0, [&] {
      for (int round = 0; round < kRoundCount; ++round) {
        pool.RunInParallel(counts.size(), [&](size_t index) { ++counts[index]; });
      }
      finished.count_down();
    });
  }
  finished.wait();
  EXPECT_THAT(call_counts, Each(Each(kRoundCount)));
}

}  // namespace
}  // namespace keylease::worker
