#include "apps/keylease/passphrase_options.h"

#include <fmt/format.h>

#include "base/protected_file.h"

namespace keylease::cli {

void AddPassphraseOptions(CLI::App& app, PassphraseOptions& options) {
  app.footer(
      "The passphrase is $KEYLEASE_PASSPHRASE, or what $KEYLEASE_PASSPHRASE_COMMAND prints.");
  CLI::Option* const remove = app.add_flag("--remove", options.remove, "Decrypt instead");
  app.add_option("--new-passphrase-command", options.new_passphrase_command,
                 "Change the passphrase to what this command prints")
      ->type_name("COMMAND")
      ->excludes(remove);
}

absl::StatusOr<std::optional<std::string>> GetNewPassphrase(const PassphraseOptions& options) {
  if (options.remove) return std::nullopt;
  return options.new_passphrase_command.empty()
             ? GetPassphrase()
             : RunPassphraseCommand(options.new_passphrase_command);
}

CommandOutput DescribeProtection(std::string_view subject, bool is_encrypted) {
  return {.json = {{"encrypted", is_encrypted}},
          .text = fmt::format(
              "{} is {}\n", subject,
              is_encrypted ? "encrypted. Earlier copies of it are unchanged." : "not encrypted.")};
}

}  // namespace keylease::cli
