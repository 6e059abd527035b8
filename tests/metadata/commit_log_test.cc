#include "metadata/commit_log.h"

#include <gmock/gmock.h>

#include <random>

#include "base/identifiers.h"

namespace keylease::metadata {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

class CommitLogTest : public testing::Test {
 protected:
  static constexpr seconds kRetention{6};

  // Applies the log's writes as etcd would, and returns them.
  WriteSet Append(std::vector<Mutation> mutations) {
    WriteSet writes = log_.Append(std::move(mutations), now_).value();
    for (const auto& [key, value] : writes) {
      const bool is_record = key.starts_with(kRecordPrefix);
      ApplyMutation({key.substr(key.find('/') + 1), value}, is_record ? records_ : segments_);
    }
    uint64_t checksum = 0;
    for (const auto& [key, value] : records_)
      checksum += ComputeKeyChecksum(kRecordPrefix + key, value);
    for (const auto& [key, value] : segments_)
      checksum += ComputeKeyChecksum(kSegmentPrefix + key, value);
    EXPECT_EQ(log_.GetContentChecksum(), checksum);
    return writes;
  }

  StoredShard GetStoredShard() const { return {.records = records_, .segments = segments_}; }

  // Replaces the log by that of the next leader.
  absl::StatusOr<Snapshot> TakeOver() {
    log_ = CommitLog(++epoch_, kRetention);
    return log_.Recover(GetStoredShard(), now_);
  }

  static void ApplyMutation(const Mutation& mutation, Snapshot& state) {
    if (mutation.value) {
      state[mutation.key] = *mutation.value;
    } else {
      state.erase(mutation.key);
    }
  }

  uint64_t epoch_ = 1;
  CommitLog log_{epoch_, kRetention};
  CommitLog::Clock::time_point now_;
  Snapshot records_;
  Snapshot segments_;
};

TEST_F(CommitLogTest, ShortLivedRecordNeverBecomesAKey) {
  Append({Mutation::Put("job", "queued"), Mutation::Put("tenant", "")});
  now_ += kRetention - seconds(1);
  Append({Mutation::Delete("job")});
  EXPECT_THAT(records_, IsEmpty());
  now_ += seconds(1);
  Append({});
  EXPECT_THAT(records_, ElementsAre(Pair("tenant", "")));
  now_ += kRetention;
  EXPECT_EQ(Append({}).size(), 1);
  EXPECT_THAT(segments_, IsEmpty());
}

TEST_F(CommitLogTest, ACheckpointLimitDividesABacklogAmongTransactions) {
  Snapshot expected;
  std::vector<Mutation> puts;
  for (int index = 0; index < 200; ++index) {
    ApplyMutation(puts.emplace_back(Mutation::Put(std::to_string(index), std::string(100, 'x'))),
                  expected);
  }
  Append(puts);
  log_.SetCheckpointLimit(1000);
  now_ += kRetention;
  for (size_t round = 1; round <= 20; ++round) {
    Append({});
    ASSERT_EQ(records_.size(), 10 * round);
    ASSERT_EQ(CommitLog(0, kRetention).Recover(GetStoredShard(), now_).value(), expected);
  }
  Append({});
  EXPECT_THAT(segments_, IsEmpty());
}

TEST_F(CommitLogTest, ABacklogIsCopiedForwardInsteadOfBecomingKeys) {
  Snapshot expected;
  std::vector<Mutation> puts;
  for (int index = 0; index < 1000; ++index) {
    ApplyMutation(puts.emplace_back(Mutation::Put(std::to_string(index), "queued")), expected);
  }
  Append(puts);
  for (int round = 0; round < 10; ++round) {
    now_ += kRetention;
    const Mutation deletion = Mutation::Delete(std::to_string(round));
    ApplyMutation(deletion, expected);
    EXPECT_LE(Append({deletion}).size(), 4);
    ASSERT_EQ(CommitLog(0, kRetention).Recover(GetStoredShard(), now_).value(), expected);
  }
  EXPECT_THAT(records_, IsEmpty());
  now_ += kRetention;
  Append({});
  EXPECT_EQ(records_, expected);
}

TEST_F(CommitLogTest, EveryTakeoverReadsTheCommittedState) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    Snapshot expected = TakeOver().value();
    for (int step = 0; step < 500; ++step) {
      const bool is_large = random() % 25 == 0;
      std::vector<Mutation> mutations(is_large ? 200 : random() % 4);
      for (Mutation& mutation : mutations) {
        mutation.key = std::to_string(random() % (is_large ? 160 : 16));
        if (random() % 3 != 0) mutation.value = std::string(random() % 3, 'a' + random() % 26);
        ApplyMutation(mutation, expected);
      }
      Append(std::move(mutations));
      now_ += seconds(random() % 3);
      ASSERT_EQ(CommitLog(0, kRetention).Recover(GetStoredShard(), now_).value(), expected);
      if (random() % 20 == 0) {
        ASSERT_TRUE(TakeOver().ok());
      }
    }
    for (int round = 0; round <= 10; ++round) {
      now_ += kRetention;
      Append({});
    }
    EXPECT_EQ(records_, expected);
    EXPECT_THAT(segments_, IsEmpty());
  }
}

TEST_F(CommitLogTest, LargeCheckpointSpansTransactionsWithinTheLimits) {
  Snapshot expected;
  const auto append_records = [&](size_t record_count, size_t value_bytes) {
    std::vector<Mutation> mutations;
    for (size_t index = 0; index < record_count; ++index) {
      mutations.push_back(
          Mutation::Put(std::to_string(expected.size()), GenerateRandomBytes(value_bytes)));
      ApplyMutation(mutations.back(), expected);
    }
    size_t byte_count = 0;
    const WriteSet writes = Append(std::move(mutations));
    for (const auto& [key, value] : writes) byte_count += value.value_or("").size();
    EXPECT_LE(writes.size(), kMaxCommitMutationCount);
    EXPECT_LE(byte_count, kMaxCommitBytes + (size_t{1} << 20));
    EXPECT_TRUE(CommitLog(0, kRetention).Recover(GetStoredShard(), now_).value() == expected);
  };
  append_records(1, kMaxCommitBytes - 8);
  append_records(kMaxCommitMutationCount, 1);
  append_records(kMaxCommitMutationCount, 1);
  now_ += kRetention;
  append_records(1, kMaxCommitBytes - 8);
  now_ += kRetention;
  for (int round = 0; round < 20; ++round) {
    now_ += kRetention;
    append_records(0, 0);
  }
  EXPECT_THAT(segments_, IsEmpty());
}

TEST_F(CommitLogTest, RefusesAMalformedSegment) {
  Append({Mutation::Put("key", "value")});
  auto& [name, frame] = *segments_.begin();
  frame.pop_back();
  EXPECT_THAT(TakeOver().status().ToString(), HasSubstr(name));
  frame.clear();
  EXPECT_THAT(TakeOver().status().ToString(), HasSubstr("malformed"));
}

}  // namespace
}  // namespace keylease::metadata
