// The `keylease-bench` program, which `keylease bench` and `keylease capacity` execute.
#include "apps/common/process_setup.h"
#include "apps/keylease-bench/commands.h"
#include "base/process_tuning.h"

int main(int argument_count, char** arguments) {
  keylease::cli::SetUpProcess();
  keylease::RetainFreedMemory();
  keylease::cli::CommandRegistry registry;
  keylease::cli::RegisterBenchCommands(registry);
  keylease::cli::RegisterSimulationCommands(registry);
  keylease::cli::RegisterBenchEngineCommand(registry);
  return registry.Run(argument_count, arguments);
}
