// The replacement of a store while a survivor restarts, and jobs need their inputs.
#include <gmock/gmock.h>

#include "tests/simulation/simulated_tenant.h"

namespace keylease::simulation {
namespace {

using std::chrono::seconds;

// The parameter is the number of shards.
class SpareStoreTest : public testing::TestWithParam<uint32_t> {
 protected:
  SpareStoreTest() {
    simulator_.RunTask(tenant_.SetUp());
    EXPECT_TRUE(stores_.RunUntilInSync());
    for (const v1::NodeDescription* worker : ListWorkers()) {
      cluster_.CrashNode(*worker, Simulator::Crash::kProcess);
    }
  }

  std::vector<const v1::NodeDescription*> ListWorkers() const {
    std::vector<const v1::NodeDescription*> workers;
    for (const v1::NodeDescription& node : cluster_.GetNodes()) {
      if (node.role() == GetRoleName(Role::kWorker)) workers.push_back(&node);
    }
    return workers;
  }

  bool WaitForPromotion() {
    return simulator_.RunUntil([this] { return !stores_.GetStatus(3).is_spare(); }, seconds(60));
  }

  void ExpectResults() {
    for (const v1::NodeDescription* worker : ListWorkers()) cluster_.StartNode(*worker);
    simulator_.RunTask(tenant_.CheckAllJobs("south"));
    EXPECT_THAT(report_.violations, testing::IsEmpty());
    EXPECT_EQ(report_.verified_job_count, 1);
  }

  SimulatedCluster cluster_{/*seed=*/1,
                            {.shard_count = GetParam(),
                             .spare_store_count = 1,
                             .key_budget_bytes = SimulatedTenant::GetKeyBytesOfJob()}};
  Simulator& simulator_ = cluster_.GetSimulator();
  store::SimulatedGroup& stores_ = cluster_.GetStores();
  HistoryReport report_;
  SimulatedTenant tenant_{cluster_, "north", report_};
};

INSTANTIATE_TEST_SUITE_P(ShardCounts, SpareStoreTest, testing::Values(1, 2));

TEST_P(SpareStoreTest, IsPromotedAfterAPowerLossThatOneStoreDoesNotSurvive) {
  simulator_.RunTask(tenant_.SubmitWaitingJob(/*wait_ms=*/0));
  for (size_t index = 0; index < stores_.GetStoreCount(); ++index) stores_.CrashStore(index);
  for (size_t index = 1; index < stores_.GetStoreCount(); ++index) stores_.StartStore(index);
  simulator_.RunFor(seconds(1));
  ASSERT_TRUE(WaitForPromotion());
  ASSERT_TRUE(simulator_.RunUntil([this] { return stores_.GetStatus(3).serving(); }));
  ASSERT_TRUE(stores_.RunUntilInSync());
  stores_.CrashStore(1);
  ExpectResults();
}

TEST_P(SpareStoreTest, WaitsWhileTheLostStoreHasTheOnlyCopyOfAnInput) {
  const auto old_disk = stores_.GetDisk(1).Clone();
  for (const char* name : {"gateway-0", "gateway-1", "store-0", "store-1"}) {
    simulator_.SetLink(name, "store-2", {.is_blocked = true});
  }
  simulator_.RunTask(tenant_.SubmitWaitingJob(/*wait_ms=*/0));
  stores_.CrashStore(0);
  stores_.ReplaceDisk(1, old_disk);
  stores_.CrashStore(2);
  simulator_.RepairNetwork();
  stores_.StartStore(1);
  stores_.StartStore(2);
  EXPECT_FALSE(WaitForPromotion());
  EXPECT_THAT(stores_.GetStatus(1).detail(), testing::HasSubstr("may lack inputs"));
  stores_.StartStore(0);
  ExpectResults();
}

}  // namespace
}  // namespace keylease::simulation
