// The directory for a fuzz target's files.
#pragma once

#include <filesystem>

#include "tests/support/test_authority.h"

namespace keylease::fuzz {

// It is removed at the process's exit.
inline const std::filesystem::path& GetScratchDirectory() {
  static const test::TemporaryDirectory kDirectory;
  return kDirectory.GetPath();
}

}  // namespace keylease::fuzz
