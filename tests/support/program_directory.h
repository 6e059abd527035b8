// Where the build puts its programs. A header calls this instead of including build_paths.h, which
// differs between checkouts.
#pragma once

#include <filesystem>

namespace keylease::test {

std::filesystem::path GetProgramDirectory();

}  // namespace keylease::test
