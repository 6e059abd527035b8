// The `keylease` program: the client and operator tool.
#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  keylease::cli::CommandRegistry registry;
  keylease::cli::RegisterClusterCommands(registry);
  keylease::cli::RegisterTenantCommands(registry);
  return registry.Run(argument_count, arguments);
}
