// The command groups of `keylease`. Each is defined in the file of the same name.
#pragma once

#include "apps/common/command_registry.h"

namespace keylease::cli {

void RegisterCircuitCommands(CommandRegistry& registry);
void RegisterCatalogCommands(CommandRegistry& registry);
void RegisterKeyCommands(CommandRegistry& registry);
void RegisterBatchCommands(CommandRegistry& registry);
void RegisterJobCommands(CommandRegistry& registry);
void RegisterClusterCommands(CommandRegistry& registry);
void RegisterTenantCommands(CommandRegistry& registry);
// Requires the group of RegisterTenantCommands.
void RegisterAuditCommands(CommandRegistry& registry);

// Called by RegisterClusterCommands.
void RegisterClusterStatusCommands(CommandRegistry& registry);
void RegisterBackupCommands(CommandRegistry& registry);
void RegisterDecommissionCommand(CommandRegistry& registry);
void RegisterUpgradeCommand(CommandRegistry& registry);
void RegisterDashboardCommand(CommandRegistry& registry);

}  // namespace keylease::cli
