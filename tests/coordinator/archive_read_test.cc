// Which identifiers cost a read of the archive, and that no archived job runs twice without one.
#include "base/digest.h"
#include "base/identifiers.h"
#include "coordinator/shard/archived_id_filter.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::days;
using std::chrono::seconds;

TEST(ArchivedIdFilterTest, ReplacesItsOldestHashesByABound) {
  ArchivedIdFilter filter(/*set_size=*/4);
  for (int number = 100; number < 140; number += 2) {
    filter.AddId("north", std::to_string(number));
    for (int added = 100; added <= number; added += 2) {
      EXPECT_TRUE(filter.MayContain("north", std::to_string(added))) << added;
    }
    EXPECT_FALSE(filter.MayContain("north", std::to_string(std::max(100, number - 6) + 1)));
  }
  EXPECT_TRUE(filter.MayContain("north", "101"));
  EXPECT_FALSE(filter.MayContain("south", "100"));
}

class ArchiveReadTest : public testing::Test {
 protected:
  ArchiveReadTest() {
    shard_.store_state->groups[1];
    // A tenant's first admission in a term scans the archive.
    RunJob(shard_.MakeHeader());
  }

  v1::JobHeader RunJob(v1::JobHeader header) {
    EXPECT_EQ(shard_.RunJob(header), absl::OkStatus());
    return header;
  }

  void DeleteJob(const v1::JobHeader& header) {
    EXPECT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(header)), absl::OkStatus());
  }

  // Archives a kept and a deleted job, whose identifiers have the same time.
  void ArchiveJobs(const v1::JobHeader& kept, const v1::JobHeader& deleted) {
    kept_jobs_.push_back(RunJob(kept));
    deleted_jobs_.push_back(RunJob(deleted));
    DeleteJob(deleted);
    shard_.WaitUntilArchived();
  }
  void ArchiveJobs(Duration clock_offset) {
    ArchiveJobs(shard_.MakeHeader(kTenant, clock_offset), shard_.MakeHeader(kTenant, clock_offset));
  }

  v1::JobHeader MakeKeyedHeader() {
    v1::JobHeader header = shard_.MakeHeader();
    header.mutable_job_id()->replace(0, kKeyedJobIdPrefix.size(), kKeyedJobIdPrefix);
    header.set_request_hmac(ComputeDigest(header.job_id()));
    return header;
  }

  void ExpectNoJobIsAdmittedAgain() {
    // Completes the scan, and raises the greatest archived identifier.
    RunJob(shard_.MakeHeader());
    shard_.WaitUntilArchived();
    for (const v1::JobHeader& header : kept_jobs_) {
      EXPECT_EQ(shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, 1))->job().state(),
                v1::JOB_STATE_SUCCEEDED)
          << header.job_id();
    }
    for (const v1::JobHeader& header : deleted_jobs_) {
      EXPECT_THAT(shard_.Submit(header), HasCode(ErrorCode::kDeleted)) << header.job_id();
    }
  }

  void ArchiveEveryKindOfIdentifier() {
    ArchiveJobs(Duration::zero());
    ArchiveJobs(-seconds(3));
    ArchiveJobs(days(30));
    ArchiveJobs(MakeKeyedHeader(), MakeKeyedHeader());
  }

  SimulatedShard shard_{/*seed=*/1, /*shard_count=*/2};
  std::vector<v1::JobHeader> kept_jobs_;
  std::vector<v1::JobHeader> deleted_jobs_;
};

TEST_F(ArchiveReadTest, AnIdentifierBelowAnArchivedOneCostsNoRead) {
  const v1::JobHeader older = shard_.MakeHeader();
  shard_.simulator.RunFor(seconds(1));
  ArchiveJobs(Duration::zero());
  shard_.archive_read_count = 0;
  RunJob(older);
  EXPECT_EQ(shard_.archive_read_count, 0);
}

TEST_F(ArchiveReadTest, NoJobOfThisTermRunsAgain) {
  ArchiveEveryKindOfIdentifier();
  ExpectNoJobIsAdmittedAgain();
}

TEST_F(ArchiveReadTest, NoJobRunsAgainAfterATakeover) {
  ArchiveEveryKindOfIdentifier();
  shard_.RestartCoordinators();
  ExpectNoJobIsAdmittedAgain();
}

TEST_F(ArchiveReadTest, NoJobRunsAgainAfterItsTenantHasMovedOrReturned) {
  for (const uint32_t shard_index : {0, 1}) {
    ArchiveEveryKindOfIdentifier();
    shard_.MoveTenant(kTenant, shard_index);
    ExpectNoJobIsAdmittedAgain();
  }
}

TEST_F(ArchiveReadTest, NoJobRunsAgainAfterItsFutureRangeIsReplaced) {
  ArchiveJobs(seconds(30));
  shard_.simulator.RunFor(seconds(60));
  ArchiveJobs(Duration::zero());
  ArchiveJobs(days(30));
  ExpectNoJobIsAdmittedAgain();
}

TEST_F(ArchiveReadTest, LateDeletionsStopCostingReads) {
  for (const size_t expected_read_count : {1, 0, 0, 0}) {
    const v1::JobHeader header = RunJob(shard_.MakeHeader());
    shard_.simulator.RunFor(seconds(10));
    shard_.archive_read_count = 0;
    DeleteJob(header);
    EXPECT_EQ(shard_.archive_read_count, expected_read_count);
    shard_.simulator.RunFor(seconds(1));
    EXPECT_EQ(shard_.GetShard().recent_job_count(), 0);
  }
  // A result that is kept is archived too.
  RunJob(shard_.MakeHeader());
  shard_.simulator.RunFor(seconds(16));
  EXPECT_EQ(shard_.GetShard().recent_job_count(), 0);
}

TEST_F(ArchiveReadTest, AResultIsDeletedOnlyInItsGroup) {
  shard_.result_deletion_count = 0;
  ArchiveJobs(Duration::zero());
  EXPECT_EQ(shard_.result_deletion_count, 1);
}

TEST_F(ArchiveReadTest, AReadThatSkipsTheStoresReturnsOnlyARecentJob) {
  v1::TenantRequest request;
  request.mutable_read_job()->set_job_id(RunJob(shard_.MakeHeader()).job_id());
  request.mutable_read_job()->set_skips_stores(true);
  EXPECT_EQ(shard_.Call(kTenant, request).value().job().state(), v1::JOB_STATE_SUCCEEDED);
  shard_.WaitUntilArchived();
  const size_t read_count = shard_.archive_read_count;
  EXPECT_THAT(shard_.Call(kTenant, request).value().remaining_job_ids(),
              testing::ElementsAre(request.read_job().job_id()));
  EXPECT_EQ(shard_.archive_read_count, read_count);
}

}  // namespace
}  // namespace keylease::coordinator
