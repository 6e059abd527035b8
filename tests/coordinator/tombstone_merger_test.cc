// The collector and the tombstone merger of one term, with etcd and the stores in memory.
#include "coordinator/tombstone_merger.h"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <random>

#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/object_names.h"
#include "coordinator/collector.h"
#include "runtime/await.h"
#include "tests/store_fakes/in_memory_store.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::coordinator {
namespace {

using store::GetOutcome;
using test::WaitUntil;

constexpr char kTenant[] = "north";
constexpr uint32_t kGroupCount = 2;

// Identifiers from 1970, so they are older than the default window.
std::string MakeJobId(int index) { return fmt::format("{:012x}{:020x}", index / 3, index); }
std::string GetRecordName(int index) { return GetJobRecordPrefix(kTenant) + MakeJobId(index); }
std::string GetResultName(int index) { return GetResultPrefix(kTenant, MakeJobId(index)) + "0"; }

class FakeSession final : public metadata::CellSession {
 public:
  uint64_t GetEpoch() const override { return 1; }
  std::string GetRecoveryMarker() const override { return ""; }
  metadata::Snapshot TakeSnapshot() override {
    const std::lock_guard lock(mutex_);
    return records_;
  }
  void Commit(std::vector<metadata::Mutation> mutations, metadata::StatusCallback done) override {
    const std::lock_guard lock(mutex_);
    for (const metadata::Mutation& mutation : mutations) {
      if (mutation.key.starts_with("horizons/") && is_lost_at_watermark_) is_lost_ = true;
      if (is_lost_) return;
      records_.erase(mutation.key);
      if (mutation.value) records_[mutation.key] = *mutation.value;
    }
    if (!is_lost_ && done)
      callback_loop_.Post([done = std::move(done)] { done(absl::OkStatus()); });
  }

  // The first commit of a watermark and all later commits are never applied.
  void LoseLeadAtWatermark() { is_lost_at_watermark_ = true; }
  bool IsLost() const { return is_lost_; }

 private:
  std::mutex mutex_;
  metadata::Snapshot records_;
  std::atomic<bool> is_lost_at_watermark_ = false;
  std::atomic<bool> is_lost_ = false;
  EventLoop callback_loop_;
};

class RecordingStore final : public store::InMemoryStore {
 public:
  // Group, begin and end.
  using Deletion = std::tuple<uint32_t, std::string, std::string>;

  void DeleteRangeAsync(uint32_t group, std::string begin, std::string end,
                        StatusCallback done) override {
    InMemoryStore::DeleteRangeAsync(group, begin, end, [&](const absl::Status& status) {
      if (status.ok() && begin.starts_with("tenants/")) {
        const std::lock_guard lock(mutex_);
        deletions_.emplace(group, begin, end);
      }
      done(status);
    });
  }

  std::set<Deletion> GetDeletions() const {
    const std::lock_guard lock(mutex_);
    return deletions_;
  }

  // Counts as a store does, which joins the ranges that overlap or adjoin.
  size_t CountTombstones() const {
    size_t tombstone_count = 0;
    std::pair<uint32_t, std::string> covered_end;
    for (const auto& [group, begin, end] : GetDeletions()) {
      if (std::pair(group, begin) > covered_end) ++tombstone_count;
      covered_end = std::max(covered_end, std::pair(group, end));
    }
    return tombstone_count;
  }

 private:
  mutable std::mutex mutex_;
  std::set<Deletion> deletions_;
};

struct TestTerm {
  TestTerm(FakeSession& session, store::StoreClient& stores)
      : records(ParseCellRecords(session.TakeSnapshot()).value()),
        context("main", session, stores, [] {}) {
    context.GetLoop().Start();
  }
  ~TestTerm() { context.GetLoop().Stop(); }

  CellRecords records;
  TermContext context;
  Registry registry{context, records};
  JobTable table{context, records};
  AdmissionNumbers admission_numbers{1};
  Collector collector{context, registry, table, admission_numbers};
  TombstoneMerger merger{context, registry, table};
};

class TombstoneMergerTest : public testing::Test {
 protected:
  TombstoneMergerTest() {
    v1::StoreGroup second_group;
    second_group.set_index(1);
    stores_.SetGroups({second_group});
    term_.emplace(session_, stores_);
    v1::CreateTenantRequest request;
    request.set_name(kTenant);
    home_group_ =
        Evaluate([&] { return term_->registry.CreateTenant(request).value()->home_group(); });
  }

  // Runs `function` on the term's loop and returns its result.
  template <typename Function>
  std::invoke_result_t<Function> Evaluate(Function function) {
    return AwaitResult<std::invoke_result_t<Function>>([&](const auto& done) {
      term_->context.GetLoop().Post([&function, done] { done(function()); });
    });
  }

  // Stores a job's result and makes the job recent.
  JobPointer AddJob(int index) {
    auto job = std::make_shared<v1::JobRecord>();
    job->set_format_version(kJobRecordVersion);
    job->mutable_header()->set_job_id(MakeJobId(index));
    job->mutable_header()->mutable_identity()->set_tenant(kTenant);
    job->set_state(v1::JOB_STATE_SUCCEEDED);
    *job->add_results() = stores_.Put(index % kGroupCount, GetResultName(index), "result").value();
    return Evaluate([&] {
      term_->table.Save(job);
      return job;
    });
  }

  void Archive(const JobPointer& job, bool is_deleted) {
    Evaluate([&] {
      job->set_deleted(is_deleted);
      term_->table.Save(job);
      term_->collector.ScheduleArchival(job);
      return true;
    });
  }

  v1::WatermarkRecord GetWatermark() {
    return Evaluate([&] { return term_->table.GetWatermark(kTenant); });
  }
  bool WaitUntilMerged(int end_index) {
    return WaitUntil([&] { return GetWatermark().merged_end() == MakeJobId(end_index); });
  }

  std::string FindJob(int index) {
    return AwaitResult<std::string>([&](const auto& done) {
      term_->context.GetLoop().Post([&, done] {
        term_->table.Find(term_->registry.GetTenants().at(kTenant), MakeJobId(index),
                          [done](const auto& job) { done(GetOutcome(job)); });
      });
    });
  }
  std::string FindResult(int index) {
    return GetOutcome(stores_.Stat(index % kGroupCount, GetResultName(index)));
  }

  RecordingStore stores_;
  FakeSession session_;
  std::optional<TestTerm> term_;
  uint32_t home_group_ = 0;
};

TEST_F(TombstoneMergerTest, TombstonesFollowTheKeptJobsAndNotTheDeletedOnes) {
  // More kept jobs than one page holds. Odd indexes are never submitted.
  constexpr int kLastIndex = 2000;
  std::mt19937 random(1);
  std::map<int, JobPointer> kept_jobs;
  for (int index = 0; index <= kLastIndex; index += 2) {
    const JobPointer job = AddJob(index);
    const bool is_kept = index != kLastIndex && random() % 3 == 0;
    if (is_kept) kept_jobs[index] = job;
    Archive(job, !is_kept);
  }
  ASSERT_TRUE(WaitUntilMerged(kLastIndex));
  for (int index = 0; index <= kLastIndex; ++index) {
    const char* expected = kept_jobs.contains(index) ? "OK" : "DELETED";
    ASSERT_EQ(FindJob(index), expected) << index;
    ASSERT_EQ(FindResult(index), expected) << index;
    if (kept_jobs.contains(index)) continue;
    ASSERT_EQ(GetOutcome(stores_.Put(home_group_, GetRecordName(index), "late")), "DELETED");
  }
  EXPECT_EQ(FindJob(kLastIndex + 1), "NOT_FOUND");

  // What remains is a barrier and one range per prefix and group, and the last job's result.
  for (const auto& entry : kept_jobs) Archive(entry.second, /*is_deleted=*/true);
  ASSERT_TRUE(
      WaitUntil([&] { return Evaluate([&] { return term_->table.CountRecentJobs() == 0; }); }));
  EXPECT_EQ(stores_.CountTombstones(), 2 * (1 + kGroupCount) + 1);
}

TEST_F(TombstoneMergerTest, MergingWaitsForAJobThatIsNotArchived) {
  const JobPointer slow_job = AddJob(5);
  for (const int index : {1, 9}) Archive(AddJob(index), /*is_deleted=*/true);
  ASSERT_TRUE(WaitUntilMerged(5));
  EXPECT_EQ(GetWatermark().watermark(), MakeJobId(9));
  EXPECT_EQ(FindJob(7), "DELETED");
  EXPECT_EQ(FindResult(7), "NOT_FOUND");

  Archive(slow_job, /*is_deleted=*/false);
  ASSERT_TRUE(WaitUntilMerged(9));
  EXPECT_EQ(FindJob(5), "OK");
  EXPECT_EQ(FindResult(5), "OK");
}

TEST_F(TombstoneMergerTest, ALeaderThatCannotCommitTheWatermarkDeletesNoRange) {
  session_.LoseLeadAtWatermark();
  for (const int index : {1, 9}) Archive(AddJob(index), /*is_deleted=*/true);
  ASSERT_TRUE(WaitUntil([&] { return session_.IsLost(); }));
  // Longer than the interval between two passes.
  EXPECT_FALSE(
      WaitUntil([&] { return stores_.GetDeletions().size() > 4; }, std::chrono::seconds(3)));
}

TEST_F(TombstoneMergerTest, TheNextTermKeepsTheWatermarkAndFinishesTheMerge) {
  const JobPointer slow_job = AddJob(5);
  Archive(AddJob(9), /*is_deleted=*/true);
  ASSERT_TRUE(WaitUntilMerged(5));
  term_.emplace(session_, stores_);
  EXPECT_EQ(FindJob(7), "DELETED");
  Archive(slow_job, /*is_deleted=*/false);
  ASSERT_TRUE(WaitUntilMerged(9));
  EXPECT_EQ(FindResult(5), "OK");
  EXPECT_EQ(FindResult(7), "DELETED");
}

TEST_F(TombstoneMergerTest, AWindowOfZeroRefusesNoIdentifier) {
  v1::UpdateTenantRequest request;
  request.set_name(kTenant);
  request.mutable_settings()->set_submission_window_s(0);
  ASSERT_TRUE(Evaluate([&] { return term_->registry.UpdateTenant(request).ok(); }));
  Archive(AddJob(9), /*is_deleted=*/true);
  ASSERT_TRUE(WaitUntil([&] { return FindResult(9) == "DELETED"; }));
  EXPECT_FALSE(WaitUntil([&] { return FindJob(7) != "NOT_FOUND"; }, std::chrono::seconds(3)));
}

}  // namespace
}  // namespace keylease::coordinator
