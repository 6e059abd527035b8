// Archival, retention and tombstone merging, also under wrong clocks.
#include "base/format_version.h"
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::days;
using std::chrono::seconds;

class CollectionTest : public testing::Test {
 protected:
  static constexpr seconds kWindow{60};

  CollectionTest() {
    shard_.store_state->groups[1];
    settings_.set_submission_window_s(kWindow.count());
    shard_.UpdateSettings(settings_);
  }

  v1::JobHeader RunJob(Duration clock_offset = {}) {
    v1::JobHeader header = shard_.MakeHeader(kTenant, clock_offset);
    EXPECT_EQ(shard_.RunJob(header), absl::OkStatus());
    return header;
  }

  void Delete(const v1::JobHeader& header) {
    EXPECT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(header)), absl::OkStatus());
  }

  size_t CountJobTombstones() const { return shard_.CountTombstones("tenants/"); }

  // Writes finished jobs of long ago to the archive.
  void FillArchive(size_t job_count, Duration clock_offset) {
    store::InMemoryObjectStore stores(shard_.simulator.AddNode("filler", Role::kGateway),
                                      shard_.store_state);
    for (size_t index = 0; index < job_count; ++index) {
      v1::JobRecord job;
      job.set_format_version(kJobRecordVersion);
      *job.mutable_header() = shard_.MakeHeader(kTenant, clock_offset);
      job.set_state(v1::JOB_STATE_FAILED);
      if (clock_offset == Duration::zero()) job.set_finished_unix_ms(UINT64_MAX / 2);
      const std::string name = GetJobRecordPrefix(kTenant) + job.header().job_id();
      ASSERT_TRUE(
          shard_.simulator.RunTask(stores.Put(0, name, Buffer(job.SerializeAsString()))).ok());
    }
  }

  // A takeover after a recovery learns of the jobs that FillArchive wrote.
  void StartRetention(uint64_t retention_s) {
    shard_.etcd.ReplaceRecoveryMarker();
    shard_.RestartCoordinators();
    settings_.set_retention_s(retention_s);
    shard_.UpdateSettings(settings_);
  }

  SimulatedShard shard_;
  v1::TenantSettings settings_;
};

TEST_F(CollectionTest, TombstonesFollowTheKeptJobsAndNotTheDeletedOnes) {
  // More kept jobs than one page of the merger holds.
  std::vector<v1::JobHeader> kept_jobs;
  std::vector<v1::JobHeader> deleted_jobs;
  const v1::JobHeader unsubmitted = shard_.MakeHeader();
  for (int index = 0; index < 900; ++index) {
    (index % 3 == 0 ? kept_jobs : deleted_jobs).push_back(RunJob());
    if (index % 3 != 0) Delete(deleted_jobs.back());
  }
  shard_.simulator.RunFor(kWindow);
  shard_.RestartCoordinators();
  shard_.simulator.RunFor(2 * kWindow);
  for (const auto& header : kept_jobs) ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  for (const auto& header : deleted_jobs)
    ASSERT_THAT(shard_.Submit(header), HasCode(ErrorCode::kDeleted));
  EXPECT_THAT(shard_.Submit(unsubmitted), HasCode(ErrorCode::kDeleted));
  EXPECT_EQ(shard_.CountObjects(GetTenantResultPrefix(kTenant)), kept_jobs.size());

  // What remains is a barrier and one range per prefix and group, and the last job's result.
  // The state index has one range for each of its two states.
  for (const v1::JobHeader& header : kept_jobs) Delete(header);
  shard_.WaitUntilArchived();
  const size_t group_count = shard_.store_state->groups.size();
  EXPECT_EQ(CountJobTombstones(), 2 * (1 + group_count) + 1 + 2);
}

TEST_F(CollectionTest, MergingWaitsForAJobThatIsNotArchived) {
  shard_.StopWorkers();
  const v1::JobHeader slow_job = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(slow_job), absl::OkStatus());
  const v1::JobHeader later_job = shard_.MakeHeader(kTenant, seconds(1));
  ASSERT_EQ(shard_.Submit(later_job), absl::OkStatus());
  Delete(later_job);
  shard_.simulator.RunFor(3 * kWindow);
  shard_.StartWorkers();
  ASSERT_EQ(shard_.CheckOutcome(slow_job), absl::OkStatus());
  shard_.simulator.RunFor(kWindow);
  EXPECT_EQ(shard_.CheckOutcome(slow_job), absl::OkStatus());
}

TEST_F(CollectionTest, ALeaderThatCannotCommitDeletesNothing) {
  Delete(RunJob());
  shard_.etcd.SetQuorum(false);
  const auto deleted_ranges = shard_.store_state->groups[0].deleted_ranges;
  shard_.simulator.RunFor(3 * kWindow);
  EXPECT_EQ(shard_.store_state->groups[0].deleted_ranges, deleted_ranges);
}

TEST_F(CollectionTest, AWindowOfZeroRefusesNoIdentifier) {
  settings_.set_submission_window_s(0);
  shard_.UpdateSettings(settings_);
  const v1::JobHeader old_header = shard_.MakeHeader(kTenant, -days(100));
  Delete(RunJob());
  shard_.simulator.RunFor(3 * kWindow);
  EXPECT_EQ(shard_.RunJob(old_header), absl::OkStatus());
}

TEST_F(CollectionTest, ClocksThatAreBrieflyAheadRefuseNoLaterBatch) {
  Delete(RunJob(days(30)));
  shard_.simulator.RunFor(3 * kWindow);
  for (const std::string& name : kCoordinators) shard_.simulator.SetClockOffset(name, days(30));
  shard_.RestartCoordinators();
  shard_.simulator.RunFor(kWindow - seconds(5));
  for (const std::string& name : kCoordinators) shard_.simulator.SetClockOffset(name, {});
  shard_.simulator.RunFor(3 * kWindow);
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(CollectionTest, AnIdentifierFromTheFutureCostsOtherAdmissionsNoRead) {
  const v1::JobHeader future_job = RunJob(days(30));
  shard_.WaitUntilArchived();
  shard_.RestartCoordinators();
  // A tenant's first admission in a term scans the archive.
  RunJob();
  shard_.archive_read_count = 0;
  RunJob();
  EXPECT_EQ(shard_.archive_read_count, 0);
  EXPECT_EQ(shard_.CheckOutcome(future_job), absl::OkStatus());
}

TEST_F(CollectionTest, RetentionReachesAnIdentifierFromTheFuture) {
  FillArchive(600, {});
  FillArchive(1, days(30));
  StartRetention(100);
  // The archive always has more than a page of jobs within the retention period.
  for (int count = 0; count < 3; ++count) {
    FillArchive(600, {});
    shard_.simulator.RunFor(seconds(50));
  }
  EXPECT_EQ(shard_.CountObjects(GetJobRecordPrefix(kTenant)), 4 * 600);
}

TEST_F(CollectionTest, RetentionDeletesABacklogOnePageAtATime) {
  FillArchive(3000, -days(1));
  StartRetention(1);
  uint64_t max_recent_job_count = 0;
  while (shard_.CountObjects(GetJobRecordPrefix(kTenant)) > 0) {
    ASSERT_LT(shard_.simulator.GetElapsedTime(), seconds(60));
    max_recent_job_count = std::max(max_recent_job_count, shard_.GetShard().recent_job_count());
  }
  EXPECT_EQ(max_recent_job_count, 500);
}

}  // namespace
}  // namespace keylease::coordinator
