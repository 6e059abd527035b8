// The JSON files that describe a study and a generation's holders (docs/studies.md).
#pragma once

#include <filesystem>
#include <vector>

#include "client/studies/aggregator.h"

namespace keylease::studies {

// The paths in these files are relative to their directory.
absl::StatusOr<StudyOptions> ReadStudyFile(const std::filesystem::path& path);
absl::StatusOr<std::vector<v1::MemberIdentity>> ReadHolderFile(const std::filesystem::path& path);

}  // namespace keylease::studies
