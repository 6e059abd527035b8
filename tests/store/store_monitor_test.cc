#include "store/client/store_monitor.h"

#include <gmock/gmock.h>

#include "tests/simulation/simulator/simulator.h"
#include "tests/store_fakes/in_memory_object_store.h"

namespace keylease::store {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;

class ScanCountingStore final : public InMemoryObjectStore {
 public:
  using InMemoryObjectStore::InMemoryObjectStore;

  int TakeScanCount() { return std::exchange(scan_count_, 0); }

 private:
  Task<absl::StatusOr<ScanResult>> ScanNames(uint32_t group, ScanOptions options) override {
    ++scan_count_;
    return InMemoryObjectStore::ScanNames(group, std::move(options));
  }

  int scan_count_ = 0;
};

class StoreMonitorTest : public testing::Test {
 protected:
  Duration max_interval_ = seconds(30);
  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("worker", Role::kWorker);
  ScanCountingStore stores_{runtime_};
  StoreMonitor monitor_{runtime_, stores_, seconds(1), [this] { return max_interval_; }};
};

TEST_F(StoreMonitorTest, AnIdleNodeReadsRarelyAndReportsNoOldResponse) {
  simulator_.RunFor(std::chrono::milliseconds(1500));
  EXPECT_THAT(monitor_.ListReachableGroups(), ElementsAre(0));
  simulator_.RunFor(seconds(1));
  EXPECT_THAT(monitor_.ListReachableGroups(), IsEmpty());
  simulator_.RunFor(seconds(300));
  EXPECT_THAT(stores_.TakeScanCount(), testing::AllOf(testing::Ge(10), testing::Le(21)));
  max_interval_ = seconds(1);
  simulator_.RunFor(seconds(10));
  EXPECT_EQ(stores_.TakeScanCount(), 10);
  EXPECT_THAT(monitor_.ListReachableGroups(), ElementsAre(0));
}

TEST_F(StoreMonitorTest, AnIdleNodeNoticesAnOutageAndItsEnd) {
  simulator_.RunFor(seconds(5));
  stores_.GetState().failure = MakeError(ErrorCode::kUnavailable, "no quorum");
  simulator_.RunFor(seconds(35));
  EXPECT_THAT(monitor_.ListUnreachableGroups(seconds(3)), ElementsAre(0));
  stores_.GetState().failure = absl::OkStatus();
  simulator_.RunFor(seconds(1));
  EXPECT_THAT(monitor_.ListUnreachableGroups(seconds(3)), IsEmpty());
}

}  // namespace
}  // namespace keylease::store
