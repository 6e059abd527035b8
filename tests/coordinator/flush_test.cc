// The flush that a backup requests, beside slow stores and under load.
#include <gtest/gtest-spi.h>

#include "net/node.h"
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;

// Finishes a job each second, so that every new flush has work.
Task<void> RunJobs(SimulatedShard& shard, Runtime& runtime, int job_count) {
  for (int index = 0; index < job_count; ++index) {
    const v1::JobHeader header = shard.MakeHeader();
    EXPECT_EQ((co_await shard.SubmitJob(header)).status(), absl::OkStatus());
    co_await runtime.Sleep(seconds(1));
  }
}

// The tenant is in the second shard, and a call between shards times out after 5 s.
TEST(FlushTest, OutlastsTheTimeoutOfItsCall) {
  SimulatedShard shard(1, 2);
  ASSERT_EQ(shard.GetShard().tenant_shards().at(kTenant), GetShardName(1));
  Runtime& runtime = shard.simulator.AddNode("operator", Role::kOperator);
  shard.store_state->latency = seconds(2);
  TaskGroup load;
  load.Spawn(RunJobs(shard, runtime, 200));

  for (const uint64_t flush_id : {1, 2}) {
    const v1::JobHeader header = shard.MakeHeader();
    ASSERT_EQ(shard.RunJob(header), absl::OkStatus());
    const TimePoint start_time = runtime.GetTime();
    v1::GetShardRequest request;
    request.set_flush(true);
    request.set_flush_id(flush_id);
    ASSERT_EQ(shard.CallOperator(&Term::GetShard, request).status(), absl::OkStatus());
    EXPECT_GT(ToSeconds(runtime.GetTime() - start_time), 5);
    EXPECT_LT(ToSeconds(runtime.GetTime() - start_time), 30);
    EXPECT_EQ(shard.CountObjects(GetJobRecordPrefix(kTenant) + header.job_id()), 1);
  }
}

Task<void> FreeSpaceAfterDelay(SimulatedShard& shard, Runtime& runtime, Duration delay) {
  co_await runtime.Sleep(delay);
  shard.store_state->groups[0].is_reserve_exhausted = false;
}

// Returns how long a backup's flush takes if the stores refuse `mebibyte_count` MiB of job records
// for 10 s.
double MeasureFlushSeconds(int mebibyte_count) {
  SimulatedShard shard;
  Runtime& runtime = shard.simulator.AddNode("operator", Role::kOperator);
  shard.store_state->groups[0].is_reserve_exhausted = true;
  for (int index = 0; index < 4 * mebibyte_count; ++index) {
    v1::JobHeader header = shard.MakeHeader();
    // A gateway refuses this size. One such record replaces hundreds of ordinary ones.
    header.set_label_commitment(std::string(size_t{256} << 10, 'c'));
    EXPECT_EQ(shard.RunJob(header), absl::OkStatus());
  }
  TaskGroup tasks;
  tasks.Spawn(FreeSpaceAfterDelay(shard, runtime, seconds(10)));
  const TimePoint start_time = runtime.GetTime();
  v1::GetShardRequest request;
  request.set_flush(true);
  request.set_flush_id(1);
  request.set_returns_refused_objects(true);
  EXPECT_EQ(shard.CallOperator(&Term::GetShard, request).status(), absl::OkStatus());
  return ToSeconds(runtime.GetTime() - start_time);
}

// See journal/bugs/backup/backup-of-many-refused-objects.md. The flush must not wait for space.
TEST(FlushTest, KnownIssueAFlushReturnsMoreThan32MiBOfRefusedObjects) {
  EXPECT_LT(MeasureFlushSeconds(1), 10);
  const double duration_s = MeasureFlushSeconds(33);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(duration_s, 10), "duration_s");
}

}  // namespace
}  // namespace keylease::coordinator
