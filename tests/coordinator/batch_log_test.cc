// One mutation per commit: what a takeover recovers from the batches, at every point.
#include "coordinator/shard/batch_log.h"

#include <fmt/format.h>

#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using metadata::Mutation;
using metadata::Snapshot;
using std::chrono::milliseconds;
using std::chrono::seconds;

void ApplyMutation(const Mutation& mutation, Snapshot& snapshot) {
  if (mutation.value) {
    snapshot[mutation.key] = *mutation.value;
  } else {
    snapshot.erase(mutation.key);
  }
}

// The suffix of this test is '+', and repeating it means nothing.
Snapshot RecoverRecords(Snapshot stored) {
  EXPECT_EQ(ExpandBatches(stored).status(), absl::OkStatus());
  for (auto& [key, value] : stored) {
    while (value.ends_with("++")) value.pop_back();
  }
  return stored;
}

// Applies each commit at once, and calls `handle_commit`.
class RecordingSession final : public MetadataLink {
 public:
  uint64_t GetEpoch() const override { return 1; }
  void Commit(std::vector<Mutation> mutations) override {
    if (seal_) {
      for (const Mutation& mutation : std::exchange(seal_, nullptr)().mutations) {
        ApplyMutation(mutation, stored);
      }
    }
    for (const Mutation& mutation : mutations) ApplyMutation(mutation, stored);
    handle_commit();
  }
  void OpenCommit(metadata::CommitSealer seal) override { seal_ = std::move(seal); }
  Task<void> WaitUntilDurable() override { co_return; }
  bool IsLinkCongested() const override { return false; }
  void Close(absl::Status reason) override { ADD_FAILURE() << reason; }
  uint64_t GetShardTimeMs() const override { return 1; }
  Task<void> WaitUntilCompared() override { co_return; }
  absl::Status CheckCompared() const override { return absl::OkStatus(); }
  uint64_t CommitShardTime() override { return 1; }
  Task<void> WaitUntilShardCopied(uint64_t /*revision*/) override { co_return; }

  Snapshot stored;
  std::function<void()> handle_commit;

 private:
  metadata::CommitSealer seal_;
};

class BatchLogTest : public testing::TestWithParam<uint64_t> {
 protected:
  void ChangeRandomRecord() {
    const std::string name = std::to_string(simulator_.DrawInteger(6));
    const RecordKey key = MakeJobKey("north", name);
    const auto record = expected_.find(key.Format());
    const uint64_t choice = record == expected_.end() ? 0 : simulator_.DrawInteger(4);
    if (choice == 0) {
      log_.Put(key, expected_[key.Format()] = fmt::format("{}", ++value_count_), positions_[name]);
    } else if (choice == 1) {
      log_.Delete(key, positions_.extract(name).mapped());
      expected_.erase(record);
    } else if (!record->second.ends_with('+')) {
      log_.Append(key, "+", positions_[name]);
      record->second += '+';
    }
  }

  void Checkpoint(BatchLog::Scope scope) {
    log_.Checkpoint(scope, [this] {
      for (auto& [name, position] : positions_) {
        const RecordKey key = MakeJobKey("north", name);
        if (log_.IsExpiring(position)) log_.CopyRecord(key, expected_.at(key.Format()), position);
      }
    });
  }

  void CheckInterruptedTakeovers() {
    Snapshot stored = session_.stored;
    Snapshot expanded = stored;
    const std::vector<Mutation> mutations = ExpandBatches(expanded).value();
    for (const Mutation& mutation : mutations) {
      ApplyMutation(mutation, stored);
      ASSERT_EQ(RecoverRecords(stored), expected_) << "after the change of " << mutation.key;
    }
    EXPECT_EQ(stored, expanded);
  }

  simulation::Simulator simulator_{GetParam()};
  RecordingSession session_;
  BatchLog log_{simulator_.AddNode("coordinator", Role::kCoordinator), session_, [] {}};
  Snapshot expected_;
  std::map<std::string, LogPosition> positions_;
  int value_count_ = 0;
};

TEST_P(BatchLogTest, EveryCommitRecoversTheLatestRecords) {
  session_.handle_commit = [this] { ASSERT_EQ(RecoverRecords(session_.stored), expected_); };
  for (int step = 0; step < 300 && !HasFailure(); ++step) {
    for (uint64_t count = simulator_.DrawInteger(4); count > 0; --count) ChangeRandomRecord();
    simulator_.RunFor(milliseconds(simulator_.DrawInteger(2000)));
    if (simulator_.DrawInteger(2) == 0) Checkpoint(BatchLog::Scope::kDueBatches);
    if (simulator_.DrawInteger(2) == 0) continue;
    log_.SealBatch();
    CheckInterruptedTakeovers();
  }
  Checkpoint(BatchLog::Scope::kAllBatches);
  EXPECT_EQ(session_.stored, expected_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BatchLogTest, testing::Range<uint64_t>(1, 5));

TEST(ExpandBatchesTest, RefusesAMalformedOrNewerBatch) {
  Snapshot malformed = {{"batches/-1", "\xff"}};
  EXPECT_THAT(ExpandBatches(malformed).status(), HasCode(ErrorCode::kInvalidArgument));
  Snapshot newer = {{"batches/-1", "\x08\x7f"}};
  EXPECT_THAT(ExpandBatches(newer).status(), HasCode(ErrorCode::kFailedPrecondition));
}

// The delays are on both sides of a batch's lifetime and of the session's log retention.
TEST(JobBatchTest, JobsEventsAndUsageSurviveATakeoverAtAnyAgeOfTheirBatch) {
  for (const int delay_s : {0, 3, 6, 20}) {
    SCOPED_TRACE(testing::Message() << "after " << delay_s << " s");
    SimulatedShard shard;
    const v1::JobHeader kept = shard.MakeHeader();
    const v1::JobHeader deleted = shard.MakeHeader();
    const v1::JobHeader open = shard.MakeHeader();
    ASSERT_EQ(shard.RunJob(kept), absl::OkStatus());
    ASSERT_EQ(shard.RunJob(deleted), absl::OkStatus());
    shard.StopWorkers();
    ASSERT_EQ(shard.Submit(open), absl::OkStatus());
    // Nothing leaves etcd.
    shard.cut_from_stores = {kCoordinators.begin(), kCoordinators.end()};
    shard.simulator.RunFor(seconds(delay_s));
    ASSERT_EQ(shard.simulator.RunTask(shard.DeleteJob(deleted)), absl::OkStatus());
    shard.simulator.RunFor(seconds(delay_s));
    shard.RestartCoordinators();
    shard.cut_from_stores.clear();
    shard.StartWorkers();

    EXPECT_EQ(shard.CheckOutcome(kept), absl::OkStatus());
    EXPECT_EQ(shard.CheckOutcome(open), absl::OkStatus());
    EXPECT_THAT(shard.Submit(deleted), HasCode(ErrorCode::kDeleted));
    EXPECT_EQ(shard.ReadTenant().usage().job_count(), 3);
    v1::TenantRequest listing;
    listing.set_list_audit_events(0);
    const auto events = shard.Call(kTenant, listing).value().audit_page().events();
    EXPECT_EQ(std::ranges::count(events, v1::AUDIT_ACTION_SUBMIT_JOB, &v1::AuditEvent::action), 3);
    EXPECT_EQ(std::ranges::count(events, v1::AUDIT_ACTION_DELETE_JOB, &v1::AuditEvent::action), 1);
  }
}

TEST(JobBatchTest, OneRequestDeletesTheRecentFinishedJobsAndReturnsTheOthers) {
  SimulatedShard shard;
  std::array<v1::JobHeader, 5> headers;
  for (v1::JobHeader& header : headers) header = shard.MakeHeader();
  const auto& [archived, finished, deleted, open, unknown] = headers;
  ASSERT_EQ(shard.RunJob(archived), absl::OkStatus());
  shard.WaitUntilArchived();
  ASSERT_EQ(shard.RunJob(finished), absl::OkStatus());
  ASSERT_EQ(shard.RunJob(deleted), absl::OkStatus());
  ASSERT_EQ(shard.simulator.RunTask(shard.DeleteJob(deleted)), absl::OkStatus());
  shard.StopWorkers();
  ASSERT_EQ(shard.Submit(open), absl::OkStatus());
  v1::TenantRequest deletion;
  for (const v1::JobHeader& header : headers) {
    deletion.mutable_delete_recent_jobs()->add_job_ids(header.job_id());
  }
  EXPECT_THAT(shard.Call(kTenant, deletion).value().remaining_job_ids(),
              testing::ElementsAre(archived.job_id(), open.job_id(), unknown.job_id()));
  shard.RestartCoordinators();
  EXPECT_THAT(shard.Submit(finished), HasCode(ErrorCode::kDeleted));
  EXPECT_EQ(shard.CheckOutcome(archived), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::coordinator
