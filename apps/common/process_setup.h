// Process-wide settings of the command-line programs.
#pragma once

namespace keylease::cli {

// Call first in main().
void SetUpProcess();

}  // namespace keylease::cli
