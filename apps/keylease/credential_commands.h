// The commands for secrets and certificates, and what other commands show of them.
#pragma once

#include <cstdint>
#include <string>

#include "apps/common/command_registry.h"

namespace keylease::cli {

// These add to the groups `keys` and `cluster`, which must exist.
void RegisterSecretCommands(CommandRegistry& registry);
void RegisterAuthorityCommands(CommandRegistry& registry);
void RegisterCertificateCommands(CommandRegistry& registry);

// A line such as "The certificate expires within 12 days." Empty while more than 30 days remain.
std::string WarnOfExpiry(const std::string& subject, int64_t expiry_unix_s);

}  // namespace keylease::cli
