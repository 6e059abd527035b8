// For each consortium to which a home has contributed, the digest of its first roster of holders.
// An empty file in secrets/ has both in its name, so it is backed up and restored with the member's
// identity, and two hosts' files merge.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace keylease::client {

inline constexpr std::string_view kStudyDirectoryName = "studies";

// The names of the pins of a home or a backup. It includes those that only HOME/studies/ has, as
// after release 0.5.0 or with a read-only secrets/.
absl::StatusOr<std::set<std::string>> ListRosterPins(const std::filesystem::path& root);

// Records `roster_digest`, or returns false if the home has another one for the consortium.
absl::StatusOr<bool> PinFirstRoster(const std::filesystem::path& home,
                                    const std::string& consortium_id,
                                    const std::string& roster_digest);

}  // namespace keylease::client
