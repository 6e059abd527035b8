// The aggregator's steps with a copy of each message in its home. After a restore of the cluster, a
// repeated step uploads that copy, because the board's state would give another message.
#pragma once

#include "client/studies/consortium.h"

namespace keylease::studies {

// Fails with FAILED_PRECONDITION for a new list while the board lacks an earlier one.
absl::StatusOr<GenerationSetup> StartOrReplayGeneration(
    const Consortium& consortium, const std::vector<v1::MemberIdentity>& holders,
    uint32_t threshold);

// Also uploads the study's closure again.
absl::StatusOr<Study> CreateOrReplayStudy(const Consortium& consortium,
                                          const StudyOptions& options);

absl::Status CloseOrReplayStudy(const Consortium& consortium, const Study& study,
                                bool allows_overlap);

}  // namespace keylease::studies
