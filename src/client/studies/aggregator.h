// The aggregator's steps, which take an admin certificate of the consortium and no secret.
#pragma once

#include <string>
#include <vector>

#include "client/studies/round.h"

namespace keylease::studies {

struct StudyOptions {
  std::string name;
  std::string analysis_json;
  std::vector<v1::MemberIdentity> members;
  // Empty means the members.
  std::vector<v1::MemberIdentity> recipients;
  uint32_t min_members = 10;
};

// Starts the next generation, or resumes an unfinished one with the same holders. `consortium` is
// the tenant's identifier.
absl::StatusOr<GenerationSetup> StartGeneration(Board& board, const std::string& consortium,
                                                const std::vector<v1::MemberIdentity>& holders,
                                                uint32_t threshold);

// Under the newest generation. A repetition returns the same study.
absl::StatusOr<Study> CreateStudy(Board& board, const StudyOptions& options);

// Closes the first round with the present contributions, unless it is closed. Without
// `allows_overlap`, it refuses a set that the holders would.
absl::Status CloseStudy(Board& board, const Study& study, bool allows_overlap);

// Fails with NOT_FOUND.
absl::StatusOr<Study> ReadStudy(Board& board, const std::string& name);

}  // namespace keylease::studies
