#include <gmock/gmock.h>

#include "runtime/backoff.h"
#include "runtime/buffer.h"
#include "runtime/failure_detector.h"
#include "runtime/lru_cache.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;

class TaskTest : public testing::Test {
 protected:
  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("node", Role::kWorker);
};

Task<int> ReturnOne() { co_return 1; }

Task<int> SumOnes(int count) {
  int sum = 0;
  for (int index = 0; index < count; ++index) sum += co_await ReturnOne();
  co_return sum;
}

Task<absl::Status> HoldLease(Runtime& runtime, std::shared_ptr<int> /*lease*/) {
  co_await runtime.Sleep(seconds(60));
  co_return absl::OkStatus();
}

TEST_F(TaskTest, SynchronousCompletionsDoNotGrowTheStack) {
  EXPECT_EQ(simulator_.RunTask(SumOnes(1'000'000)), 1'000'000);
}

TEST_F(TaskTest, TimeoutReleasesTheResourcesOfATask) {
  const auto lease = std::make_shared<int>();
  const absl::Status status =
      simulator_.RunTask(WithTimeout(runtime_, seconds(2), HoldLease(runtime_, lease)));
  EXPECT_TRUE(HasErrorCode(status, ErrorCode::kDeadlineExceeded));
  EXPECT_EQ(simulator_.GetElapsedTime(), seconds(2));
  EXPECT_EQ(lease.use_count(), 1);
}

TEST_F(TaskTest, CancelledPoolWorkIsSkippedAndKeepsItsLeaseUntilThen) {
  const auto lease = std::make_shared<int>(0);
  simulator_.SetPoolDelay("node", Pool::kCompute, seconds(2));
  const auto increment = [lease] { return ++*lease, absl::OkStatus(); };
  EXPECT_FALSE(simulator_
                   .RunTask(WithTimeout(runtime_, seconds(1),
                                        RunOnPool(runtime_, Pool::kCompute, increment)))
                   .ok());
  EXPECT_EQ(lease.use_count(), 3);
  simulator_.RunFor(seconds(2));
  EXPECT_EQ(lease.use_count(), 2);
  EXPECT_EQ(*lease, 0);
}

TEST_F(TaskTest, WhenAllKeepsTheOrderOfItsTasks) {
  std::vector<Task<int>> tasks;
  for (const int value : {3, 1, 2}) tasks.push_back(ReturnAfter(runtime_, seconds(value), value));
  EXPECT_THAT(simulator_.RunTask(WhenAll(runtime_, std::move(tasks))), ElementsAre(3, 1, 2));
  EXPECT_EQ(simulator_.GetElapsedTime(), seconds(3));
}

TEST_F(TaskTest, WhenAllSucceedBoundsConcurrencyAndStopsAtTheFirstError) {
  std::vector<Task<absl::Status>> tasks;
  tasks.reserve(6);
  for (int index = 0; index < 4; ++index) {
    tasks.push_back(ReturnAfter(runtime_, seconds(1), absl::OkStatus()));
  }
  tasks.push_back(FailAfter(runtime_, seconds(1)));
  tasks.push_back(ReturnAfter(runtime_, seconds(100), absl::OkStatus()));
  EXPECT_FALSE(simulator_.RunTask(WhenAllSucceed(runtime_, std::move(tasks), 2)).ok());
  EXPECT_EQ(simulator_.GetElapsedTime(), seconds(3));
}

TEST_F(TaskTest, QuorumReturnsEarlyAndLetsTheLastTaskContinue) {
  TaskGroup owner;
  std::vector<Task<absl::Status>> tasks;
  for (const int delay : {1, 9, 2}) {
    tasks.push_back(ReturnAfter(runtime_, seconds(delay), absl::OkStatus()));
  }
  EXPECT_TRUE(simulator_.RunTask(WaitForQuorum(runtime_, owner, std::move(tasks), 2)).ok());
  EXPECT_EQ(simulator_.GetElapsedTime(), seconds(2));
  EXPECT_EQ(owner.GetTaskCount(), 1);
}

TEST_F(TaskTest, CancelledWaiterDoesNotBlockASemaphore) {
  Semaphore semaphore(runtime_, 10);
  const Semaphore::Permit held = simulator_.RunTask(semaphore.Acquire(6));
  TaskGroup large_request;
  large_request.Spawn(IgnoreResult(semaphore.Acquire(8)));
  std::optional<Semaphore::Permit> small_permit;
  TaskGroup small_request;
  small_request.Spawn(ForwardResult(
      semaphore.Acquire(4), [&](Semaphore::Permit permit) { small_permit = std::move(permit); }));
  simulator_.RunFor(seconds(1));
  EXPECT_FALSE(small_permit.has_value());
  large_request.CancelTasks();
  simulator_.RunFor(seconds(1));
  EXPECT_EQ(semaphore.GetUsedCount(), 10);
  small_permit.reset();
  EXPECT_EQ(semaphore.GetUsedCount(), 6);
}

TEST_F(TaskTest, BackoffDoublesWithJitterUpToItsMaximum) {
  Backoff backoff(runtime_, {seconds(1), seconds(4)});
  for (const int limit : {1, 2, 4, 4}) {
    const Duration delay = backoff.TakeDelay();
    EXPECT_LT(delay, seconds(limit));
    EXPECT_GE(2 * delay, seconds(limit));
  }
  backoff.Reset();
  simulator_.RunTask(backoff.Wait(MakeError(ErrorCode::kOverloaded, "full", seconds(7))));
  EXPECT_EQ(simulator_.GetElapsedTime(), seconds(7));
}

TEST_F(TaskTest, RetryStopsAtAnErrorThatIsNotRetryable) {
  int attempt_count = 0;
  const auto attempt = [&] {
    const ErrorCode code = ++attempt_count < 3 ? ErrorCode::kUnavailable : ErrorCode::kNotFound;
    return ReturnAfter(runtime_, {}, MakeError(code, "failed"));
  };
  const absl::Status status =
      simulator_.RunTask(RetryUntil(runtime_, runtime_.GetTime() + seconds(9), {}, attempt));
  EXPECT_TRUE(HasErrorCode(status, ErrorCode::kNotFound));
  EXPECT_EQ(attempt_count, 3);
}

TEST_F(TaskTest, FailureDetectorCountsAPauseAsOneInterval) {
  FailureDetector detector(runtime_, seconds(1));
  simulator_.PauseNode("node");
  simulator_.RunFor(seconds(100));
  simulator_.ResumeNode("node");
  EXPECT_EQ(detector.GetMissedIntervalCount(), 1);
  detector.RecordHeartbeat();
  simulator_.RunTask(detector.WaitForFailure(3));
  EXPECT_EQ(simulator_.GetElapsedTime(), seconds(104));
}

class LruCacheTest : public TaskTest {
 protected:
  using Cache = LruCache<int, int>;

  Task<absl::StatusOr<Cache::Pointer>> Get(int key) {
    return cache_.GetOrLoad(key, [this, key] {
      ++load_count_;
      const absl::StatusOr<Cache::Entry> entry = Cache::Entry{std::make_shared<int>(key), 4};
      return ReturnAfter(runtime_, seconds(2), key < 0 ? MakeTimeoutError({}) : entry);
    });
  }

  Cache cache_{runtime_, 10};
  int load_count_ = 0;
};

TEST_F(LruCacheTest, EvictsTheLeastRecentlyUsedValue) {
  for (const int key : {1, 2, 1, 3}) EXPECT_EQ(*simulator_.RunTask(Get(key)).value(), key);
  EXPECT_EQ(load_count_, 3);
  EXPECT_NE(cache_.Find(1), nullptr);
  EXPECT_EQ(cache_.Find(2), nullptr);
  EXPECT_EQ(cache_.GetByteCount(), 8);
}

TEST_F(LruCacheTest, SharesALoadThatOutlivesItsFirstCaller) {
  TaskGroup first_caller;
  first_caller.Spawn(IgnoreResult(WithTimeout(runtime_, seconds(1), Get(1))));
  EXPECT_EQ(*simulator_.RunTask(Get(1)).value(), 1);
  EXPECT_EQ(load_count_, 1);
}

TEST_F(LruCacheTest, KeepsNeitherAnErrorNorALoadWithoutCallers) {
  EXPECT_FALSE(simulator_.RunTask(Get(-1)).ok());
  EXPECT_FALSE(simulator_.RunTask(WithTimeout(runtime_, seconds(1), Get(1))).ok());
  simulator_.RunFor(seconds(9));
  EXPECT_EQ(cache_.GetEntryCount(), 0);
  EXPECT_TRUE(simulator_.RunTask(Get(1)).ok());
}

TEST(BufferTest, SliceSharesAndOutlivesItsBuffer) {
  std::string text(100, 'a');
  const char* const data = text.data();
  const Buffer slice = Buffer(std::move(text)).GetSlice(90, 20);
  EXPECT_EQ(slice.GetView().data(), data + 90);
  EXPECT_EQ(slice.GetView(), std::string(10, 'a'));
}

TEST(BufferTest, LargeAllocationIsAligned) {
  const Buffer buffer = Buffer::Allocate(Buffer::kMinAlignedSize + 1);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.GetView().data()) % Buffer::kAlignment, 0);
}

}  // namespace
}  // namespace keylease
