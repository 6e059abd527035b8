#include "migration/log_comparison.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "metadata/restart_plan.h"
#include "metadata/write_ahead_log.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"

namespace keylease::migration {
namespace {

// Every entry is committed.
struct Log {
  std::string history;
  uint64_t term;
  uint64_t first_index;
  uint64_t last_index;
};

Task<absl::StatusOr<v1::LogEntries>> ReadEntries(Log log, v1::ReadLogEntriesRequest request) {
  v1::LogEntries result;
  result.set_previous_index(std::max(request.after_index(), log.first_index - 1));
  for (uint64_t index = result.previous_index() + 1;
       index <= std::min(request.last_index(), log.last_index); ++index) {
    result.add_entries(fmt::format("{} {}", log.history, index));
  }
  co_return result;
}

// Returns the index of the foreign log, "none" or "refused".
std::string DescribeComparison(const std::vector<Log>& logs) {
  std::vector<v1::MemberState> members;
  for (const Log& log : logs) {
    v1::MemberState& member = members.emplace_back();
    member.set_name(std::to_string(members.size() - 1));
    member.mutable_log()->set_last_term(log.term);
    member.mutable_log()->set_last_index(log.last_index);
    member.mutable_log()->set_commit_index(log.last_index);
  }
  const auto read_entries = [&](const std::string& name, v1::ReadLogEntriesRequest request) {
    return ReadEntries(logs[std::stoi(name)], std::move(request));
  };
  const auto name = RunOnLoop(*AsioRuntime::Create({}),
                              FindForeignLog(metadata::RankByLog(members),
                                             metadata::kSoleVoterTermIncrement, read_entries));
  return name.ok() ? name->value_or("none") : "refused";
}

TEST(LogComparisonTest, AcceptsLogsOfOneHistory) {
  EXPECT_EQ(DescribeComparison({}), "none");
  EXPECT_EQ(DescribeComparison({{"a", 3, 1, 90}, {"a", 2, 1, 40}, {"a", 2, 1, 20}}), "none");
  EXPECT_EQ(DescribeComparison({{"a", 3, 500, 900}, {"a", 3, 899, 900}, {"a", 2, 1, 20}}), "none");
  EXPECT_EQ(DescribeComparison({{"a", 3, 500, 900}, {"a", 2, 1, 20}}), "none");
}

TEST(LogComparisonTest, FindsTheLogThatContradictsTwoOthers) {
  const Log current{"a", 3, 500, 900};
  EXPECT_EQ(DescribeComparison({current, current, {"b", 2, 1, 600}}), "2");
  EXPECT_EQ(DescribeComparison({current, {"b", 5, 1, 2000}, current}), "1");
  // No entry is common, but a later term cannot lack committed entries.
  EXPECT_EQ(DescribeComparison({{"b", 5, 1, 20}, current, current}), "0");
}

TEST(LogComparisonTest, RefusesIfTheMostRecentLogMayBeForeign) {
  const Log current{"a", 3, 500, 900};
  EXPECT_EQ(DescribeComparison({current, current, {"b", 5, 5000, 6000}}), "refused");
  EXPECT_EQ(DescribeComparison({current, {"b", 5, 1, 2000}}), "refused");
  EXPECT_EQ(DescribeComparison({current, current, {"b", 1'000'005, 1, 2000}}), "refused");
}

}  // namespace
}  // namespace keylease::migration
