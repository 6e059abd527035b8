// The flush that a backup requests, beside slow stores and under load.
#include "deployment/refused_pages.h"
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

// Fills the stores, and returns the names of the records of `job_count` jobs with 256 KiB each.
std::multiset<std::string> RunJobsOnFullStores(SimulatedShard& shard, int job_count) {
  shard.store_state->groups[0].is_reserve_exhausted = true;
  std::multiset<std::string> names;
  for (int index = 0; index < job_count; ++index) {
    v1::JobHeader header = shard.MakeHeader();
    // A gateway refuses this size. One such record replaces hundreds of ordinary ones.
    header.set_label_commitment(std::string(size_t{256} << 10, 'c'));
    EXPECT_EQ(shard.RunJob(header), absl::OkStatus());
    names.insert(GetJobRecordPrefix(kTenant) + header.job_id());
  }
  return names;
}

v1::GetShardRequest MakeBackupFlush() {
  v1::GetShardRequest request;
  request.set_flush(true);
  request.set_flush_id(1);
  request.set_returns_refused_objects(true);
  return request;
}

std::multiset<std::string> ListRecordNames(const v1::GetShardResponse& response) {
  std::multiset<std::string> names;
  for (const v1::RefusedObject& object : response.refused_objects()) {
    if (!object.name().starts_with(kAuditRoot)) names.insert(object.name());
  }
  return names;
}

// See journal/bugs/backup/backup-of-many-refused-objects.md. The flush must not wait for space.
TEST(FlushTest, ReturnsMoreThan32MiBOfRefusedObjects) {
  for (const uint32_t shard_count : {1, 2}) {
    SimulatedShard shard(1, shard_count);
    const std::multiset<std::string> names = RunJobsOnFullStores(shard, 4 * 33);
    int page_count = 0;
    const auto response =
        deployment::ReadRefusedPages(MakeBackupFlush(), [&](const v1::GetShardRequest& request) {
          ++page_count;
          return shard.CallOperator(&Term::GetShard, request);
        });
    ASSERT_EQ(response.status(), absl::OkStatus());
    EXPECT_EQ(page_count, 3);
    EXPECT_EQ(ListRecordNames(*response), names);
    EXPECT_GT(response->refused_objects_size(), names.size());
  }
}

TEST(FlushTest, ARecordThatNoPageHasIsInTheStores) {
  SimulatedShard shard;
  const std::multiset<std::string> names = RunJobsOnFullStores(shard, 4 * 20);
  const auto response =
      deployment::ReadRefusedPages(MakeBackupFlush(), [&](const v1::GetShardRequest& request) {
        if (!request.refused_start_after().empty()) {
          shard.store_state->groups[0].is_reserve_exhausted = false;
          shard.simulator.RunFor(seconds(10));
        }
        return shard.CallOperator(&Term::GetShard, request);
      });
  const std::multiset<std::string> returned_names = ListRecordNames(response.value());
  EXPECT_LT(returned_names.size(), names.size());
  for (const std::string& name : names) {
    EXPECT_TRUE(returned_names.contains(name) || shard.CountObjects(name) == 1) << name;
  }
}

TEST(FlushTest, ThePagesOfTwoShardsGiveEachObjectOnce) {
  const std::vector<std::vector<std::string>> names_by_shard = {{"a", "b", "c", "g", "h"},
                                                                {"d", "e", "f"}};
  const auto response = deployment::ReadRefusedPages({}, [&](const v1::GetShardRequest& request) {
    v1::GetShardResponse page;
    for (const std::vector<std::string>& names : names_by_shard) {
      auto name = std::ranges::upper_bound(names, request.refused_start_after());
      for (int count = 0; count < 2 && name != names.end(); ++count) {
        page.add_refused_objects()->set_name(*name++);
      }
      if (name != names.end()) page.add_refused_page_ends(*std::prev(name));
    }
    return absl::StatusOr<v1::GetShardResponse>(page);
  });
  EXPECT_EQ(ListRecordNames(response.value()),
            (std::multiset<std::string>{"a", "b", "c", "d", "e", "f", "g", "h"}));
}

}  // namespace
}  // namespace keylease::coordinator
