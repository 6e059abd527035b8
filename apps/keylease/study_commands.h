// The commands for studies and deliveries.
#pragma once

#include <string>

#include "apps/keylease/tenant/session.h"
#include "client/records/row_labels.h"

namespace keylease::cli {

void RegisterStudyCommands(CommandRegistry& registry);
// `keylease keys generate --holders`.
CommandResult GenerateHolderKeys(const SessionOptions& options, const std::string& holder_file,
                                 uint32_t threshold);

// In delivery_commands.cc. Adds `member init` and `delivery open`.
void RegisterDeliveryCommands(CommandRegistry& registry);
// Writes the DELIVERY file of `keylease job deliver`. Of `labels`, it uses only the positions of
// skipped rows.
CommandResult DeliverResult(const Session& session, const client::JobResult& result,
                            const client::SharedLabels& labels, const std::string& recipient_file,
                            OutputFile& file);

}  // namespace keylease::cli
