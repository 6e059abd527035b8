// The `keylease` program: the client and operator tool.
#include <grpc/support/log.h>

#include <cstdlib>

#include "cli/commands.h"
#include "common/process_tuning.h"
#include "common/transport/gcm_provider.h"

int main(int argument_count, char** arguments) {
  // A failed call reports its own cause, so gRPC's log is printed only on request.
  if (std::getenv("GRPC_VERBOSITY") == nullptr) gpr_set_log_function([](gpr_log_func_args*) {});
  keylease::DisableDeadlockDetection();
  keylease::transport::InstallGcmProvider();
  keylease::cli::CommandRegistry registry;
  keylease::cli::RegisterCircuitCommands(registry);
  keylease::cli::RegisterKeyCommands(registry);
  keylease::cli::RegisterBatchCommands(registry);
  keylease::cli::RegisterJobCommands(registry);
  keylease::cli::RegisterClusterCommands(registry);
  keylease::cli::RegisterTenantCommands(registry);
  keylease::cli::RegisterBenchCommands(registry);
  keylease::cli::RegisterSimulationCommands(registry);
  keylease::cli::RegisterBenchEngineCommand(registry);
  return registry.Run(argument_count, arguments);
}
