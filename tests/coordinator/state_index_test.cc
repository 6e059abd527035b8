// A listing by state is exact, and does not read the jobs that have succeeded.
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;
using JobIds = std::vector<std::string>;

class StateIndexTest : public testing::Test {
 protected:
  void RunJobs(size_t job_count) {
    for (size_t index = 0; index < job_count; ++index) {
      ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
    }
  }
  JobIds CancelJobs(size_t job_count) {
    shard_.StopWorkers();
    JobIds job_ids;
    while (job_ids.size() < job_count) {
      const v1::JobHeader header = shard_.MakeHeader();
      EXPECT_EQ(shard_.Submit(header), absl::OkStatus());
      v1::TenantRequest request;
      request.set_cancel_job(job_ids.emplace_back(header.job_id()));
      EXPECT_EQ(shard_.Call(kTenant, request).value().job().state(), v1::JOB_STATE_CANCELLED);
    }
    shard_.StartWorkers();
    return job_ids;
  }
  std::string FailJob() {
    shard_.reported_result_name = "foreign";
    const v1::JobHeader header = shard_.MakeHeader();
    EXPECT_THAT(shard_.RunJob(header), HasCode(ErrorCode::kInternal));
    shard_.reported_result_name.clear();
    return header.job_id();
  }
  void DeleteJob(const std::string& job_id) {
    v1::TenantRequest request;
    request.set_delete_job(job_id);
    ASSERT_EQ(shard_.Call(kTenant, request).status(), absl::OkStatus());
  }

  // Sets `page_count_`.
  JobIds ListJobs(v1::JobState state) {
    v1::TenantRequest request;
    request.set_list_jobs("");
    request.set_listed_state(state);
    JobIds job_ids;
    page_count_ = 0;
    do {
      const v1::TenantResponse page = shard_.Call(kTenant, request).value();
      for (const v1::JobRecord& job : page.jobs()) job_ids.push_back(job.header().job_id());
      request.set_list_jobs(page.next_start_after_job_id());
      ++page_count_;
    } while (!request.list_jobs().empty());
    return job_ids;
  }
  size_t CountEntries() const { return shard_.CountObjects(GetStateIndexPrefix(kTenant)); }

  SimulatedShard shard_;
  size_t page_count_ = 0;
};

TEST_F(StateIndexTest, AListingOfUnsuccessfulJobsReadsNoOtherRecord) {
  RunJobs(600);
  const std::string archived_id = FailJob();
  const JobIds cancelled_ids = CancelJobs(2);
  RunJobs(600);
  shard_.WaitUntilArchived();
  const std::string recent_id = FailJob();
  const size_t read_count = shard_.archive_read_count;
  EXPECT_THAT(ListJobs(v1::JOB_STATE_FAILED), ElementsAre(archived_id, recent_id));
  EXPECT_EQ(page_count_, 1);
  EXPECT_EQ(ListJobs(v1::JOB_STATE_CANCELLED), cancelled_ids);
  EXPECT_EQ(shard_.archive_read_count - read_count, 3);
  EXPECT_EQ(ListJobs(v1::JOB_STATE_SUCCEEDED).size(), 1200);
  EXPECT_EQ(ListJobs(v1::JOB_STATE_UNSPECIFIED).size(), 1204);
}

TEST_F(StateIndexTest, AListingOfOpenJobsReadsNoArchive) {
  RunJobs(3);
  shard_.WaitUntilArchived();
  shard_.task_step_duration = seconds(5);
  const v1::JobHeader running = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(running), absl::OkStatus());
  shard_.simulator.RunFor(seconds(1));
  const size_t read_count = shard_.archive_read_count;
  EXPECT_THAT(ListJobs(v1::JOB_STATE_RUNNING), ElementsAre(running.job_id()));
  EXPECT_THAT(ListJobs(v1::JOB_STATE_QUEUED), IsEmpty());
  EXPECT_EQ(shard_.archive_read_count, read_count);
}

TEST_F(StateIndexTest, PagesOmitDeletedJobsAndEntriesWithoutAJob) {
  JobIds job_ids = CancelJobs(700);
  shard_.WaitUntilArchived();
  std::ranges::copy(CancelJobs(600), std::back_inserter(job_ids));
  std::ranges::sort(job_ids);
  // As after a write of the entry by a term whose metadata was then lost.
  store::InMemoryObjectStore stores(shard_.simulator.AddNode("writer", Role::kCoordinator),
                                    shard_.store_state);
  const std::string name = GetStateIndexPrefix(kTenant) + "cancelled/" + std::string(32, '0');
  ASSERT_TRUE(
      shard_.simulator.RunTask(stores.Put(shard_.ReadTenant().home_group(), name, {})).ok());
  for (const int index : {1299, 800, 498, 0}) {
    DeleteJob(job_ids[index]);
    job_ids.erase(job_ids.begin() + index);
  }
  EXPECT_EQ(ListJobs(v1::JOB_STATE_CANCELLED), job_ids);
  shard_.WaitUntilArchived();
  EXPECT_EQ(ListJobs(v1::JOB_STATE_CANCELLED), job_ids);
  EXPECT_EQ(CountEntries(), job_ids.size() + 1);
}

// A restore and an earlier release leave the same state.
TEST_F(StateIndexTest, TheIndexIsBuiltAgainWhenNeitherTheStoresNorTheMetadataHaveIt) {
  RunJobs(600);
  const std::string job_id = FailJob();
  shard_.simulator.RunFor(seconds(30));
  for (const std::string& name : kCoordinators) shard_.simulator.CrashNode(name);
  shard_.simulator.RunFor(seconds(1));
  shard_.etcd.Restore({});
  shard_.etcd.ReplaceRecoveryMarker();
  for (auto& [index, group] : shard_.store_state->groups) {
    std::erase_if(group.objects, [](const auto& object) {
      return object.first.starts_with(GetStateIndexPrefix(kTenant));
    });
  }
  for (const std::string& name : kCoordinators) shard_.StartNode(name);
  EXPECT_THAT(ListJobs(v1::JOB_STATE_FAILED), ElementsAre(job_id));
  EXPECT_EQ(page_count_, 2);
  shard_.simulator.RunFor(seconds(10));
  EXPECT_THAT(ListJobs(v1::JOB_STATE_FAILED), ElementsAre(job_id));
  EXPECT_EQ(page_count_, 1);
}

TEST_F(StateIndexTest, TheTombstonesOfEntriesMergeAroundTheJobsThatAreKept) {
  v1::TenantSettings settings;
  settings.set_submission_window_s(8);
  shard_.UpdateSettings(settings);
  const JobIds job_ids = CancelJobs(40);
  shard_.WaitUntilArchived();
  for (const std::string& job_id : job_ids) {
    if (job_id != job_ids[20]) DeleteJob(job_id);
  }
  shard_.simulator.RunFor(seconds(60));
  EXPECT_THAT(ListJobs(v1::JOB_STATE_CANCELLED), ElementsAre(job_ids[20]));
  EXPECT_EQ(shard_.CountTombstones(GetStateIndexPrefix(kTenant) + "cancelled/"), 2);
}

}  // namespace
}  // namespace keylease::coordinator
