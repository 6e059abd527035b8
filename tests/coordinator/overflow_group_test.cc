// A tenant's job records and audit blocks after its home group has filled up.
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;

// The parameter tells whether the group reports that it is full before it refuses a record.
class OverflowGroupTest : public testing::TestWithParam<bool> {
 protected:
  OverflowGroupTest() : shard_(/*seed=*/1, /*shard_count=*/2) { shard_.store_state->groups[1]; }

  void SetFull(uint32_t index, bool is_full) {
    store::InMemoryObjectStore::Group& group = shard_.store_state->groups[index];
    group.is_reserve_exhausted = is_full;
    if (GetParam()) group.writable_bytes = is_full ? 0 : uint64_t{1} << 50;
  }

  v1::JobHeader RunAndArchiveJob() {
    v1::JobHeader header = shard_.MakeHeader();
    EXPECT_EQ(shard_.RunJob(header), absl::OkStatus());
    shard_.WaitUntilArchived();
    job_ids_.push_back(header.job_id());
    return header;
  }

  std::vector<std::string> ListJobIds() {
    v1::TenantRequest request;
    request.set_list_jobs("");
    const v1::TenantResponse response = shard_.Call(kTenant, request).value();
    std::vector<std::string> ids;
    for (const auto& job : response.jobs()) ids.push_back(job.header().job_id());
    return ids;
  }

  std::vector<uint64_t> ListAuditSequences() {
    v1::TenantRequest request;
    request.set_list_audit_events(0);
    const v1::TenantResponse response = shard_.Call(kTenant, request).value();
    std::vector<uint64_t> sequences;
    for (const v1::AuditEvent& event : response.audit_page().events()) {
      sequences.push_back(event.sequence());
    }
    return sequences;
  }

  SimulatedShard shard_;
  std::vector<std::string> job_ids_;
};

INSTANTIATE_TEST_SUITE_P(All, OverflowGroupTest, testing::Bool());

TEST_P(OverflowGroupTest, ATenantWithSpaceInItsHomeGroupUsesNoOther) {
  SetFull(1, true);
  RunAndArchiveJob();
  EXPECT_THAT(shard_.ReadTenant().overflow_groups(), IsEmpty());
}

TEST_P(OverflowGroupTest, JobsAreArchivedListedAndDeletedInEveryHomeGroup) {
  v1::TenantSettings settings;
  settings.set_submission_window_s(120);
  shard_.UpdateSettings(settings);
  std::vector<v1::JobHeader> headers = {RunAndArchiveJob()};
  SetFull(0, true);
  headers.push_back(RunAndArchiveJob());
  headers.push_back(RunAndArchiveJob());
  SetFull(0, false);
  headers.push_back(RunAndArchiveJob());
  EXPECT_THAT(shard_.ReadTenant().overflow_groups(), ElementsAre(1));
  shard_.MoveTenant(kTenant, 1);
  EXPECT_EQ(ListJobIds(), job_ids_);

  // The merging of tombstones must keep the results of the job whose record is in group 1.
  for (const size_t index : {0, 1, 3}) {
    ASSERT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(headers[index])), absl::OkStatus());
  }
  shard_.WaitUntilArchived();
  EXPECT_THAT(shard_.Submit(headers[1]), HasCode(ErrorCode::kDeleted));
  EXPECT_EQ(shard_.CountObjects(GetJobRecordPrefix(kTenant)), 1);
  shard_.simulator.RunFor(seconds(400));
  EXPECT_EQ(shard_.CheckOutcome(headers[2]), absl::OkStatus());
  EXPECT_THAT(ListJobIds(), ElementsAre(job_ids_[2]));
}

TEST_P(OverflowGroupTest, ADeletionRemovesAResultFromAGroupThatRefusedIt) {
  shard_.refuses_next_result = true;
  const v1::JobHeader header = shard_.MakeHeader();
  const std::string prefix = GetResultPrefix(kTenant, header.job_id());
  ASSERT_EQ(shard_.RunJob(header), absl::OkStatus());
  ASSERT_EQ(shard_.CountObjects(prefix), 2);
  ASSERT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(header)), absl::OkStatus());
  shard_.WaitUntilArchived();
  EXPECT_EQ(shard_.CountObjects(prefix), 0);
}

// The workers of earlier releases did not rename a result that a group had refused.
TEST_P(OverflowGroupTest, ADeletionRemovesAnEarlierTermsResultFromAGroupThatRefusedIt) {
  SetFull(1, true);
  const v1::JobHeader header = RunAndArchiveJob();
  const v1::ObjectReference result =
      shard_.simulator.RunTask(shard_.WaitForOutcome(header))->results(0);
  auto& groups = shard_.store_state->groups;
  // As if the third replica had kept it.
  groups.at(1 - result.group()).objects[result.name()] =
      groups.at(result.group()).objects.at(result.name());
  shard_.RestartCoordinators();
  ASSERT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(header)), absl::OkStatus());
  shard_.WaitUntilArchived();
  for (const auto& [index, group] : groups) {
    EXPECT_FALSE(group.objects.contains(result.name())) << "group " << index;
  }
}

TEST_P(OverflowGroupTest, MetadataFromBeforeTheOverflowHidesNoJobOrAuditEvent) {
  RunAndArchiveJob();
  const simulation::EtcdModel::Keys old_keys = shard_.etcd.GetKeys();
  SetFull(0, true);
  const v1::JobHeader header = RunAndArchiveJob();
  const std::vector<uint64_t> sequences = ListAuditSequences();
  shard_.simulator.RunFor(seconds(5));
  ASSERT_EQ(shard_.ReadTenant().archived_audit_sequence(), sequences.back());

  for (const std::string& name : shard_.ListCoordinators()) shard_.simulator.CrashNode(name);
  shard_.simulator.RunFor(seconds(1));
  shard_.etcd.Restore(old_keys);
  shard_.etcd.ReplaceRecoveryMarker();
  for (const std::string& name : shard_.ListCoordinators()) shard_.StartNode(name);
  EXPECT_EQ(ListAuditSequences(), sequences);
  EXPECT_EQ(ListJobIds(), job_ids_);
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_P(OverflowGroupTest, AuditBlocksExpireInEveryHomeGroup) {
  RunAndArchiveJob();
  SetFull(0, true);
  RunAndArchiveJob();
  v1::TenantSettings settings;
  settings.set_audit_retention_s(60);
  shard_.UpdateSettings(settings);
  shard_.simulator.RunFor(seconds(100));
  EXPECT_EQ(shard_.CountObjects(GetAuditPrefix(kTenant)), 0);
}

}  // namespace
}  // namespace keylease::coordinator
