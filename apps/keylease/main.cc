// The `keylease` program: the client and operator tool.
#include "apps/common/process_setup.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/credential_commands.h"
#include "apps/keylease/study_commands.h"

int main(int argument_count, char** arguments) {
  keylease::cli::SetUpProcess();
  keylease::cli::CommandRegistry registry;
  keylease::cli::RegisterCircuitCommands(registry);
  keylease::cli::RegisterKeyCommands(registry);
  keylease::cli::RegisterBatchCommands(registry);
  keylease::cli::RegisterJobCommands(registry);
  keylease::cli::RegisterStudyCommands(registry);
  keylease::cli::RegisterDeliveryCommands(registry);
  keylease::cli::RegisterClusterCommands(registry);
  keylease::cli::RegisterAuthorityCommands(registry);
  keylease::cli::RegisterCertificateCommands(registry);
  keylease::cli::RegisterTenantCommands(registry);
  keylease::cli::RegisterAuditCommands(registry);
  keylease::cli::RegisterCatalogCommands(registry);
  registry.AddExternalCommand("bench", "Measure throughput and latency", "keylease-bench");
  registry.AddExternalCommand("capacity", "Estimate the workers that a workload needs",
                              "keylease-bench");
  return registry.Run(argument_count, arguments);
}
