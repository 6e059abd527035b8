// The command groups of `keylease-bench`. Each is defined in the file of the same name.
#pragma once

#include "apps/common/command_registry.h"

namespace keylease::cli {

void RegisterBenchCommands(CommandRegistry& registry);
// These two require the group that RegisterBenchCommands adds.
void RegisterSimulationCommands(CommandRegistry& registry);
void RegisterBenchEngineCommand(CommandRegistry& registry);

}  // namespace keylease::cli
