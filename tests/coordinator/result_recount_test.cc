// The result quota's usage becomes exact after a loss of metadata, whatever the number of jobs.
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;

TEST(ResultRecountTest, ARecountThatExceedsTheTakeoverContinuesWhileJobsChange) {
  SimulatedCell cell;
  std::vector<v1::JobHeader> headers;
  const auto run_job = [&] {
    ASSERT_EQ(cell.RunJob(headers.emplace_back(cell.MakeHeader())), absl::OkStatus());
  };
  const auto delete_random_job = [&] {
    std::swap(headers[cell.simulator.DrawInteger(headers.size())], headers.back());
    ASSERT_EQ(cell.simulator.RunTask(cell.DeleteJob(headers.back())), absl::OkStatus());
    headers.pop_back();
  };
  while (headers.size() < 8000) run_job();
  const uint64_t bytes_per_job = cell.ReadTenant().result_bytes() / headers.size();
  for (const bool restarts_coordinators : {false, true}) {
    cell.simulator.RunFor(seconds(25));
    const auto old_metadata = cell.etcd.GetKeys();
    delete_random_job();
    ASSERT_TRUE(cell.simulator.RunUntil(
        [&] { return cell.CountObjects(GetJobRecordPrefix(kTenant)) == headers.size(); }));
    const Duration latency =
        std::exchange(cell.store_state->latency, std::chrono::milliseconds(800));
    for (const std::string& name : kCoordinators) cell.simulator.CrashNode(name);
    cell.simulator.RunFor(seconds(1));
    cell.etcd.Restore(old_metadata);
    cell.etcd.ReplaceRecoveryMarker();
    for (const std::string& name : kCoordinators) cell.StartNode(name);
    ASSERT_GT(cell.ReadTenant().result_bytes(), headers.size() * bytes_per_job);
    if (restarts_coordinators) cell.RestartCoordinators();
    for (int count = 0; count < 15; ++count) {
      delete_random_job();
      run_job();
    }
    ASSERT_EQ(cell.ReadTenant().result_bytes(), headers.size() * bytes_per_job);
    cell.store_state->latency = latency;
  }
}

}  // namespace
}  // namespace keylease::coordinator
