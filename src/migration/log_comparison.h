// Recognizes a log of another history among logs of earlier releases, which record no history.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/metadata.pb.h"
#include "runtime/task.h"

namespace keylease::migration {

using LogEntryReader = std::function<Task<absl::StatusOr<v1::LogEntries>>(
    std::string member_name, v1::ReadLogEntriesRequest)>;

// Logs of one history have the same committed entries. Returns the name of the member whose log
// contradicts those of two that agree, or nothing. Fails with FAILED_PRECONDITION if the log that a
// restart would choose may be of another history. Every member must be stopped.
// `members` have logs, the most recent first. The override adds `override_term_increment` to a
// term.
Task<absl::StatusOr<std::optional<std::string>>> FindForeignLog(
    std::vector<v1::MemberState> members, uint64_t override_term_increment,
    LogEntryReader read_entries);

}  // namespace keylease::migration
