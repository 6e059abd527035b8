// The coordinator's side of deployment/fenced_change.h.
#pragma once

#include <fmt/format.h>

#include "base/status.h"

namespace keylease::coordinator {

// `record` is a TenantRecord or a ShardRecord.
template <typename Record, typename Request>
absl::Status CheckOperatorRevision(const Record& record, const Request& request) {
  if (!request.has_seen_operator_revision() ||
      record.operator_revision() <= request.seen_operator_revision()) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("an operator has changed the record since seen_operator_revision {}",
                               request.seen_operator_revision()));
}

// The caller must commit `record` even if `request` changes nothing else, because an abandoned
// request could otherwise undo what this one has confirmed.
template <typename Record, typename Request>
void RaiseOperatorRevision(Record& record, const Request& request) {
  if (request.has_seen_operator_revision()) {
    record.set_operator_revision(record.operator_revision() + 1);
  }
}

}  // namespace keylease::coordinator
