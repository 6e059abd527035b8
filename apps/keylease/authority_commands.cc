// `keylease cluster rotate-authority|revoke-node|protect-authority`.
#include <fmt/format.h>

#include <array>

#include "apps/keylease/cluster_options.h"
#include "apps/keylease/credential_commands.h"
#include "apps/keylease/passphrase_options.h"
#include "base/status.h"
#include "deployment/authority/credential_changes.h"
#include "deployment/cluster_directory.h"
#include "deployment/directory_lock.h"

namespace keylease::cli {
namespace {

// Indexed by deployment::RotationStage.
constexpr auto kStageNames = std::to_array<std::string_view>(
    {"complete", "trusting", "renewing_tenants", "renewing_nodes", "retiring"});

struct AuthorityOptions {
  std::string directory;
  std::string node_name;
  PassphraseOptions passphrase;
};

std::string DescribePendingNodes(const std::vector<std::string>& names) {
  if (names.empty()) return "";
  return fmt::format(
      "These nodes do not use their new files yet: {}.\nCopy nodes/NAME/*.pem to each host, and "
      "restart the metadata nodes one at a time. A node confirms within 10 s.\n",
      fmt::join(names, ", "));
}

CommandResult RunRotateAuthority(const AuthorityOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto report, deployment::RotateAuthority(options.directory));
  CommandOutput output{
      .json = {{"stage", kStageNames[static_cast<size_t>(report.stage)]},
               {"pending_nodes", report.pending_nodes},
               {"pending_tenant_certificates", report.pending_tenant_certificates}},
      .text = DescribePendingNodes(report.pending_nodes)};
  if (!report.pending_tenant_certificates.empty()) {
    output.text += fmt::format(
        "These tenant certificates are from the old authority: {}.\nReplace each with `keylease "
        "tenant issue-certificate`, in the --role that `tenant list` shows, and `tenant revoke` it "
        "once its holder has the new files.\n",
        fmt::join(report.pending_tenant_certificates, ", "));
  }
  output.text += report.stage == deployment::RotationStage::kNone ? "The rotation is complete.\n"
                                                                  : "Then repeat this command.\n";
  return output;
}

CommandResult RunRevokeNode(const AuthorityOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto report,
                      deployment::RevokeNode(options.directory, options.node_name));
  return CommandOutput{
      .json = {{"node", options.node_name},
               {"revoked_serials", report.revoked_serials},
               {"pending_nodes", report.pending_nodes}},
      .text = fmt::format("Revoked {}.\n{}", fmt::join(report.revoked_serials, ", "),
                          DescribePendingNodes(report.pending_nodes))};
}

CommandResult RunProtectAuthority(const AuthorityOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto directory, deployment::ClusterDirectory::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const auto passphrase, GetNewPassphrase(options.passphrase));
  KL_ASSIGN_OR_RETURN(const auto lock, deployment::LockClusterDirectory(options.directory));
  KL_RETURN_IF_ERROR(directory.GetAuthority().SetPassphrase(passphrase));
  return DescribeProtection("The authority's key", passphrase.has_value());
}

}  // namespace

void RegisterAuthorityCommands(CommandRegistry& registry) {
  const auto add_command = [&](const std::string& name, const std::string& description,
                               CommandResult (*run)(const AuthorityOptions&)) {
    Command<AuthorityOptions> command = registry.AddCommand("cluster", name, description, run);
    AddDirectoryArgument(command.app, command.options.directory);
    return command;
  };
  add_command("rotate-authority", "Begin or continue the replacement of the certificate authority",
              RunRotateAuthority);
  const auto revoke = add_command(
      "revoke-node", "Revoke a node's certificates, and issue a new one", RunRevokeNode);
  revoke.app.add_option("NODE", revoke.options.node_name, "A present or removed node")->required();
  const auto protect =
      add_command("protect-authority", "Encrypt the authority's key at rest", RunProtectAuthority);
  AddPassphraseOptions(protect.app, protect.options.passphrase);
}

}  // namespace keylease::cli
