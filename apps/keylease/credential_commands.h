// The commands for secrets and certificates.
#pragma once

#include "apps/common/command_registry.h"

namespace keylease::cli {

// Adds to the group `keys`, which must exist.
void RegisterSecretCommands(CommandRegistry& registry);

}  // namespace keylease::cli
