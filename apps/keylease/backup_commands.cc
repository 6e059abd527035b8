// `keylease cluster backup`, `verify-backup`, `expire-backup` and `restore`.

#include <fmt/format.h>

#include "absl/time/time.h"
#include "apps/keylease/cluster_options.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/retention_output.h"
#include "base/byte_size.h"
#include "base/status.h"
#include "deployment/authority/tenant_facts.h"
#include "deployment/backup/backup.h"
#include "deployment/backup/backup_directory.h"
#include "deployment/backup/snapshot_losses.h"
#include "deployment/directory_lock.h"
#include "tenancy/generation_identity.h"
#include "tenancy/tenant_id.h"

namespace keylease::cli {
namespace {

using deployment::ClusterClient;

struct BackupOptions {
  std::string directory;
  std::string backup_directory;
  std::string snapshot_id;
  uint32_t kept_count = 0;
  bool accept_data_loss = false;
};

CommandOutput DescribeBackup(const v1::BackupIndex& index, std::string_view action) {
  const std::string time = absl::FormatTime(
      "%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(static_cast<int64_t>(index.start_unix_ms())),
      absl::UTCTimeZone());
  CommandOutput output = {
      {{"snapshot_id", index.snapshot_id()},
       {"time", time},
       {"object_count", index.object_count()},
       {"byte_count", index.byte_count()}},
      fmt::format("{} snapshot {}, the state of {}: {} objects, {}\n", action, index.snapshot_id(),
                  time, index.object_count(), FormatByteSize(index.byte_count()))};
  output.json["losses"] = decltype(output.json)::array();
  for (const v1::SnapshotLoss& loss : index.losses()) {
    output.json["losses"].push_back(
        {{"snapshot_id", loss.snapshot_id()}, {"summary", loss.summary()}});
  }
  if (!index.losses().empty()) {
    output.text += fmt::format("Warning: {}.\n", deployment::DescribeLosses(index));
  }
  output.json["undecided_objects"] = decltype(output.json)::array();
  for (const std::string& name : index.undecided_names()) {
    output.json["undecided_objects"].push_back(name);
    output.text += fmt::format(
        "Warning: the snapshot lacks {}, between whose versions the stores could not decide.\n",
        name);
  }
  return output;
}

void AddUnreadCopies(const std::vector<std::string>& descriptions, CommandOutput& output) {
  output.json["unread_ledger_copies"] = descriptions;
  for (const std::string& description : descriptions) {
    output.text += fmt::format("Warning: this copy of the ledger was not read: {}.\n", description);
  }
}

CommandResult RunBackup(const BackupOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_ASSIGN_OR_RETURN(const v1::BackupIndex index,
                      deployment::BackUpCluster(*cluster, options.backup_directory));
  CommandOutput output = DescribeBackup(index, "Saved");
  const auto& read_failures = index.ledger().read_failures();
  AddUnreadCopies({read_failures.begin(), read_failures.end()}, output);
  output.json["has_generation_log_ids"] = !index.generation_log_ids().empty();
  if (index.generation_log_ids().empty()) {
    output.text +=
        "Warning: a coordinator's generation log is unknown, so every tenant needs new keys after "
        "a "
        "restore of this snapshot. Repeat the backup once all coordinators serve.\n";
  }
  std::vector<std::string> paths;
  for (const auto& path : deployment::ListPreservedBackups(options.backup_directory)) {
    paths.push_back(path.string());
    output.text += fmt::format(
        "An earlier release has preserved a backup in {}. Remove it once nobody needs its data.\n",
        path.string());
  }
  output.json["preserved_backups"] = paths;
  return output;
}

CommandResult RunVerifyBackup(const BackupOptions& options) {
  KL_ASSIGN_OR_RETURN(const v1::BackupIndex index,
                      deployment::VerifyBackup(options.backup_directory, options.snapshot_id));
  return DescribeBackup(index, "Verified");
}

CommandResult RunExpireBackup(const BackupOptions& options) {
  KL_ASSIGN_OR_RETURN(const deployment::BackupExpiry expiry,
                      deployment::ExpireBackup(options.backup_directory, options.kept_count));
  std::string text =
      fmt::format("Removed {} of {} snapshots; the oldest is now {}\n", expiry.removed_ids.size(),
                  expiry.removed_ids.size() + expiry.kept_ids.size(), expiry.kept_ids.front());
  for (const std::string& id : expiry.irreplaceable_ids) {
    text += fmt::format(
        "Kept {0}: it has data that the cluster has lost. Restore it with --snapshot {0}, or "
        "accept the loss by removing snapshots/{0}\n",
        id);
  }
  return CommandOutput{{{"removed_snapshot_ids", expiry.removed_ids},
                        {"kept_snapshot_ids", expiry.kept_ids},
                        {"irreplaceable_snapshot_ids", expiry.irreplaceable_ids}},
                       text};
}

void AddSnapshotOption(CLI::App& app, BackupOptions& options) {
  app.add_option("--snapshot", options.snapshot_id,
                 "A name in the backup's snapshots/; the newest by default")
      ->check(CLI::NonNegativeNumber);
}

CommandResult RunRestore(const BackupOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto lock, deployment::LockClusterDirectory(options.directory));
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  KL_ASSIGN_OR_RETURN(
      const deployment::RestoreReport report,
      deployment::RestoreCluster(*cluster, options.backup_directory, {},
                                 options.accept_data_loss ? deployment::MissingObjects::kAccept
                                                          : deployment::MissingObjects::kRefuse,
                                 options.snapshot_id));
  CommandOutput output = DescribeBackup(report.index, "Restored");
  output.json["unrestored_objects"] = report.unrestored_summary;
  if (!report.unrestored_summary.empty()) {
    output.text += fmt::format("Warning: the restored cluster lacks {}. Tell those tenants.\n",
                               report.unrestored_summary);
  }
  output.text += cluster->GetDirectory().IsLocal()
                     ? "The cluster is serving.\n"
                     : "Start the gateways, and run `keylease cluster init`.\n";
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster->GetShard());
  std::vector<std::string> names;
  for (const v1::TenantRecord& tenant : shard.tenants()) {
    if (tenant.has_current() && !CheckTenantHasKeys(tenant).ok()) {
      names.push_back(GetNameOfTenant(tenant.name()));
    }
  }
  output.json["tenants_needing_keys"] = names;
  if (!names.empty()) {
    output.text += fmt::format(
        "The keys of these tenants may have been retired after the backup, so they must run "
        "`keylease keys generate` before their next job: {}\n",
        fmt::join(names, ", "));
  }
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ReadLedger(cluster->GetDirectory()));
  AddLongerRetention(deployment::ListTenantsWithLongerRetention(ledger, shard), output);
  AddUnreadCopies(report.unread_ledger_copies, output);
  output.json["has_complete_logs"] = report.has_complete_logs;
  if (!report.has_complete_logs) {
    output.text +=
        "The coordinators' disks do not prove that the ledger is complete. If the cluster "
        "directory "
        "is an earlier copy, repeat each later `tenant revoke`, `tenant delete`, `catalog "
        "withdraw` "
        "and `cluster revoke-node`.\n";
  }
  return output;
}

}  // namespace

void RegisterBackupCommands(CommandRegistry& registry) {
  const auto backup = registry.AddCommand(
      "cluster", "backup", "Copy a running cluster's tenants, keys and results", RunBackup);
  AddDirectoryArgument(backup.app, backup.options.directory);
  backup.app
      .add_option("--output", backup.options.backup_directory,
                  "An empty directory, or a backup that gets another snapshot")
      ->required();

  const auto verify = registry.AddCommand(
      "cluster", "verify-backup", "Check that a backup is intact and complete", RunVerifyBackup);
  verify.app.add_option("BACKUP", verify.options.backup_directory, "The backup's directory")
      ->required();
  AddSnapshotOption(verify.app, verify.options);

  const auto expire = registry.AddCommand("cluster", "expire-backup",
                                          "Remove a backup's older snapshots", RunExpireBackup);
  expire.app.add_option("BACKUP", expire.options.backup_directory, "The backup's directory")
      ->required();
  expire.app.add_option("--keep", expire.options.kept_count, "How many snapshots to keep")
      ->required();

  const auto restore = registry.AddCommand(
      "cluster", "restore", "Refill a stopped cluster with empty disks from a backup", RunRestore);
  AddDirectoryArgument(restore.app, restore.options.directory);
  restore.app.add_option("--input", restore.options.backup_directory, "The backup's directory")
      ->required();
  AddSnapshotOption(restore.app, restore.options);
  restore.app.add_flag("--accept-data-loss", restore.options.accept_data_loss,
                       "Restore what remains of an incomplete or damaged snapshot");
}

}  // namespace keylease::cli
