// `keylease keys backup|restore|verify|protect|create-ward`.
#include <fmt/format.h>

#include <filesystem>
#include <string>

#include "apps/keylease/credential_commands.h"
#include "apps/keylease/passphrase_options.h"
#include "apps/keylease/tenant/session.h"
#include "base/protected_file.h"
#include "base/status.h"
#include "client/connection/deadline.h"
#include "client/keys/secret_backup.h"

namespace keylease::cli {
namespace {

// The secrets are copied and verified even if the service is down.
constexpr std::chrono::seconds kGenerationQueryTimeout{10};

struct SecretOptions : SessionOptions {
  std::string directory;
  std::string backup_passphrase_command;
  bool share_certificate = false;
  PassphraseOptions passphrase;
};

CommandResult DescribeBackup(const absl::StatusOr<client::BackupReport>& report) {
  KL_RETURN_IF_ERROR(report.status());
  return CommandOutput{.json = {{"secret_count", report->secret_count},
                                {"copied_file_count", report->copied_file_count}},
                       .text = fmt::format("Copied {} files, and verified {} secrets.\n",
                                           report->copied_file_count, report->secret_count)};
}

absl::StatusOr<client::BackupOptions> MakeBackupOptions(const SecretOptions& options) {
  client::BackupOptions backup;
  if (!options.backup_passphrase_command.empty()) {
    KL_ASSIGN_OR_RETURN(backup.backup_passphrase,
                        RunPassphraseCommand(options.backup_passphrase_command));
  }
  return backup;
}

// Another host may have rotated the keys since this one's last call.
std::optional<v1::GenerationIdentity> FindCurrentGeneration(const std::string& home) {
  const client::ScopedDeadline deadline(std::chrono::steady_clock::now() + kGenerationQueryTimeout);
  const auto client =
      client::Client::Open(home, {.retry = {.unavailable_timeout = std::chrono::seconds(1)}});
  if (!client.ok()) return std::nullopt;
  const absl::StatusOr<v1::Manifest> manifest = (*client)->GetKeyService().GetManifest();
  return manifest.ok() ? std::optional(manifest->identity()) : std::nullopt;
}

CommandResult RunBackup(const SecretOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string home, GetHomeDirectory(options));
  KL_ASSIGN_OR_RETURN(client::BackupOptions backup, MakeBackupOptions(options));
  backup.current_generation = FindCurrentGeneration(home);
  return DescribeBackup(client::BackUpSecrets(home, options.directory, backup));
}

CommandResult RunRestore(const SecretOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string home, GetHomeDirectory(options));
  KL_ASSIGN_OR_RETURN(const client::BackupOptions backup, MakeBackupOptions(options));
  return DescribeBackup(client::RestoreSecrets(home, options.directory, backup));
}

CommandResult RunVerify(const SecretOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string home, GetHomeDirectory(options));
  KL_ASSIGN_OR_RETURN(client::BackupOptions backup, MakeBackupOptions(options));
  backup.current_generation = FindCurrentGeneration(home);
  KL_ASSIGN_OR_RETURN(
      const client::BackupReport report,
      client::VerifySecrets(home, options.directory.empty() ? home : options.directory, backup));
  return CommandOutput{.json = {{"secret_count", report.secret_count}},
                       .text = fmt::format("Verified {} secrets.\n", report.secret_count)};
}

CommandResult RunProtect(const SecretOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string home, GetHomeDirectory(options));
  KL_ASSIGN_OR_RETURN(const auto passphrase, GetNewPassphrase(options.passphrase));
  KL_RETURN_IF_ERROR(client::Keyring(home).SetPassphrase(passphrase));
  return DescribeProtection("secrets/", passphrase.has_value());
}

CommandResult RunCreateWard(const SecretOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_RETURN_IF_ERROR(
      session.client->GetKeyService().CreateWard(options.directory, options.share_certificate));
  const bool has_certificate = client::Client::Open(options.directory).ok();
  return CommandOutput{
      .json = {{"home", options.directory}, {"has_certificate", has_certificate}},
      .text = fmt::format(
          "{} is a ward's home: it can encrypt, and cannot decrypt.\n{}", options.directory,
          has_certificate ? ""
                          : "It needs a certificate: ask the operator for `keylease tenant "
                            "issue-certificate --role submit`, or pass --share-certificate.\n")};
}

void AddBackupPassphraseOption(CLI::App& app, SecretOptions& options) {
  app.add_option("--backup-passphrase-command", options.backup_passphrase_command,
                 "Prints the backup's passphrase, if this home never had it")
      ->type_name("COMMAND");
}

}  // namespace

void RegisterSecretCommands(CommandRegistry& registry) {
  const auto add_command = [&](const std::string& name, const std::string& description,
                               CommandResult (*run)(const SecretOptions&)) {
    Command<SecretOptions> command = registry.AddCommand("keys", name, description, run);
    AddSessionOptions(command.app, command.options);
    return command;
  };
  {
    auto [app, options] =
        add_command("backup", "Copy the secrets to a directory, and verify the copy", RunBackup);
    app.add_option("--output", options.directory, "The backup")->type_name("DIR")->required();
    AddBackupPassphraseOption(app, options);
  }
  {
    auto [app, options] = add_command("restore", "Add a backup's secrets to this host", RunRestore);
    app.add_option("--input", options.directory, "The backup")->type_name("DIR")->required();
    AddBackupPassphraseOption(app, options);
  }
  {
    auto [app, options] = add_command("verify", "Read and check every secret", RunVerify);
    app.add_option("--input", options.directory, "A backup that must have them all")
        ->type_name("DIR");
    AddBackupPassphraseOption(app, options);
  }
  {
    auto [app, options] = add_command("protect", "Encrypt the secrets at rest", RunProtect);
    AddPassphraseOptions(app, options.passphrase);
  }
  auto [app, options] =
      add_command("create-ward", "Make a home that encrypts without a secret", RunCreateWard);
  app.add_option("WARD_DIR", options.directory, "A new directory, or a home without secrets/")
      ->required();
  app.add_flag("--share-certificate", options.share_certificate,
               "Copy this host's certificate, with its role");
}

}  // namespace keylease::cli
