#include "migration/log_comparison.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"

namespace keylease::migration {
namespace {

// A leader's first entry is empty, but nearly all others have a random request identifier.
constexpr uint64_t kComparedEntryCount = 8;

enum class Relation { kUnknown, kSame, kDifferent };

Relation CompareEntries(const v1::LogEntries& left, const v1::LogEntries& right) {
  if (left.entries().empty() || right.entries().empty() ||
      left.previous_index() + left.entries_size() !=
          right.previous_index() + right.entries_size()) {
    return Relation::kUnknown;
  }
  const int count = std::min(left.entries_size(), right.entries_size());
  return std::equal(left.entries().end() - count, left.entries().end(),
                    right.entries().end() - count)
             ? Relation::kSame
             : Relation::kDifferent;
}

Task<absl::StatusOr<Relation>> CompareLogs(const v1::MemberState& newer,
                                           const v1::MemberState& older,
                                           uint64_t override_term_increment,
                                           const LogEntryReader& read_entries) {
  Relation relation = Relation::kDifferent;
  if (newer.log().last_index() >= older.log().commit_index()) {
    v1::ReadLogEntriesRequest request;
    request.set_last_index(std::min(newer.log().commit_index(), older.log().commit_index()));
    request.set_after_index(request.last_index() -
                            std::min(request.last_index(), kComparedEntryCount));
    KL_CO_ASSIGN_OR_RETURN(const auto newer_entries, co_await read_entries(newer.name(), request));
    KL_CO_ASSIGN_OR_RETURN(const auto older_entries, co_await read_entries(older.name(), request));
    relation = CompareEntries(newer_entries, older_entries);
  }
  // The override discards committed entries within one history.
  const bool may_follow_override =
      newer.log().last_term() >= older.log().last_term() + override_term_increment / 2;
  co_return relation == Relation::kDifferent&& may_follow_override ? Relation::kUnknown : relation;
}

absl::Status MakeAmbiguityError(const std::vector<v1::MemberState>& members) {
  std::vector<std::string> descriptions;
  descriptions.reserve(members.size());
  for (const v1::MemberState& member : members) {
    descriptions.push_back(fmt::format("{}: term {}, index {}", member.name(),
                                       member.log().last_term(), member.log().last_index()));
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("a log of an earlier release is old or from before a restore ({}); "
                               "stop the node whose data is not current, and move its data "
                               "directory away",
                               fmt::join(descriptions, "; ")));
}

}  // namespace

Task<absl::StatusOr<std::optional<std::string>>> FindForeignLog(
    std::vector<v1::MemberState> members, uint64_t override_term_increment,
    LogEntryReader read_entries) {
  std::vector<int> agreement_counts(members.size());
  std::vector<int> conflict_counts(members.size());
  for (size_t newer = 0; newer < members.size(); ++newer) {
    for (size_t older = newer + 1; older < members.size(); ++older) {
      KL_CO_ASSIGN_OR_RETURN(const Relation relation,
                             co_await CompareLogs(members[newer], members[older],
                                                  override_term_increment, read_entries));
      for (const size_t index : {newer, older}) {
        agreement_counts[index] += relation == Relation::kSame ? 1 : 0;
        conflict_counts[index] += relation == Relation::kDifferent ? 1 : 0;
      }
    }
  }
  if (std::ranges::count(agreement_counts, 1) == 2) {
    for (size_t index = 0; index < members.size(); ++index) {
      if (agreement_counts[index] == 0 && conflict_counts[index] > 0) {
        co_return members[index].name();
      }
    }
  }
  // Either both other logs are far behind the first, or that is of another history.
  const bool is_first_unconfirmed =
      members.size() > 2 && agreement_counts[0] == 0 &&
      std::max(members[1].log().last_index(), members[2].log().last_index()) <
          members[0].log().commit_index();
  if (is_first_unconfirmed || (!members.empty() && conflict_counts[0] > 0)) {
    co_return MakeAmbiguityError(members);
  }
  co_return std::nullopt;
}

}  // namespace keylease::migration
