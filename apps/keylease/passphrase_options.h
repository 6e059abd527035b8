// The options and the report of the commands that encrypt files at rest.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "apps/common/command_registry.h"

namespace keylease::cli {

struct PassphraseOptions {
  std::string new_passphrase_command;
  bool remove = false;
};

void AddPassphraseOptions(CLI::App& app, PassphraseOptions& options);
// Has no value with --remove.
absl::StatusOr<std::optional<std::string>> GetNewPassphrase(const PassphraseOptions& options);
CommandOutput DescribeProtection(std::string_view subject, bool is_encrypted);

}  // namespace keylease::cli
