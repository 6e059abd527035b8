// The command groups of `keylease`. Each is defined in the file of the same name.
#pragma once

#include "cli/command_registry.h"

namespace keylease::cli {}  // namespace keylease::cli
