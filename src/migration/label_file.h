// Label files of releases that did not record whether a batch has all inputs of its job.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace keylease::migration {

// Returns the labels' HMAC if the file is one of those. `file_prefix` must cover the version line
// and the scalar fields of v1::SavedLabels.
std::optional<std::string> ParseLegacyHmac(std::string_view file_prefix);

}  // namespace keylease::migration
