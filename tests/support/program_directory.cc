#include "tests/support/program_directory.h"

#include "build_paths.h"

namespace keylease::test {

std::filesystem::path GetProgramDirectory() { return KEYLEASE_PROGRAM_DIRECTORY; }

}  // namespace keylease::test
