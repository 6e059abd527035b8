// The `keylease` program: the client and operator tool.
#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  keylease::cli::CommandRegistry registry;
  keylease::cli::RegisterCircuitCommands(registry);
  keylease::cli::RegisterKeyCommands(registry);
  keylease::cli::RegisterBatchCommands(registry);
  keylease::cli::RegisterJobCommands(registry);
  keylease::cli::RegisterClusterCommands(registry);
  keylease::cli::RegisterTenantCommands(registry);
  keylease::cli::RegisterBenchCommands(registry);
  keylease::cli::RegisterSimulationCommands(registry);
  return registry.Run(argument_count, arguments);
}
