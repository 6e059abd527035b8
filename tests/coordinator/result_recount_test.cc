// The result quota's usage becomes exact after a loss of metadata, whatever the number of jobs.
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;

TEST(ResultRecountTest, ARecountThatExceedsTheTakeoverContinuesWhileJobsChange) {
  SimulatedShard shard;
  std::vector<v1::JobHeader> headers;
  const auto run_job = [&] {
    ASSERT_EQ(shard.RunJob(headers.emplace_back(shard.MakeHeader())), absl::OkStatus());
  };
  const auto delete_random_job = [&] {
    std::swap(headers[shard.simulator.DrawInteger(headers.size())], headers.back());
    ASSERT_EQ(shard.simulator.RunTask(shard.DeleteJob(headers.back())), absl::OkStatus());
    headers.pop_back();
  };
  while (headers.size() < 8000) run_job();
  const uint64_t bytes_per_job = shard.ReadTenant().result_bytes() / headers.size();
  for (const bool restarts_coordinators : {false, true}) {
    shard.simulator.RunFor(seconds(25));
    const auto old_metadata = shard.etcd.GetKeys();
    delete_random_job();
    ASSERT_TRUE(shard.simulator.RunUntil(
        [&] { return shard.CountObjects(GetJobRecordPrefix(kTenant)) == headers.size(); }));
    const Duration latency =
        std::exchange(shard.store_state->latency, std::chrono::milliseconds(800));
    for (const std::string& name : kCoordinators) shard.simulator.CrashNode(name);
    shard.simulator.RunFor(seconds(1));
    shard.etcd.Restore(old_metadata);
    shard.etcd.ReplaceRecoveryMarker();
    for (const std::string& name : kCoordinators) shard.StartNode(name);
    ASSERT_GT(shard.ReadTenant().result_bytes(), headers.size() * bytes_per_job);
    if (restarts_coordinators) shard.RestartCoordinators();
    for (int count = 0; count < 15; ++count) {
      delete_random_job();
      run_job();
    }
    ASSERT_EQ(shard.ReadTenant().result_bytes(), headers.size() * bytes_per_job);
    shard.store_state->latency = latency;
  }
}

}  // namespace
}  // namespace keylease::coordinator
