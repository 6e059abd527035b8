// A recipient's step.
#pragma once

#include "client/studies/member.h"
#include "client/studies/round.h"
#include "client/studies/words.h"

namespace keylease::studies {

// Downloads a released round, and returns the exact sum of its listed contributions. Fails with
// PERMISSION_DENIED unless `keys` are a recipient's, and with VERIFICATION_FAILED.
absl::StatusOr<Words> OpenTotals(Board& board, const Study& study, const Round& round,
                                 const MemberKeys& keys);

absl::StatusOr<uint32_t> FindRecipientIndex(const Study& study, const MemberKeys& keys);

}  // namespace keylease::studies
