#include <fmt/format.h>

#include <map>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/cleanup/cleanup.h"
#include "absl/time/time.h"
#include "base/cluster_version.h"
#include "base/format_version.h"
#include "base/status.h"
#include "deployment/authority/credential_changes.h"
#include "deployment/authority/directory_ledger.h"
#include "deployment/authority/node_certificates.h"
#include "deployment/authority/tenant_facts.h"
#include "deployment/backup/backup.h"
#include "deployment/backup/backup_damage.h"
#include "deployment/backup/file_verifier.h"
#include "deployment/backup/generation_evidence.h"
#include "deployment/backup/restore_stores.h"
#include "deployment/backup/snapshot_losses.h"
#include "deployment/disk_identities.h"
#include "deployment/store_connection.h"
#include "deployment/topology/local_cluster.h"
#include "deployment/upgrade.h"
#include "ledger/ledger.h"
#include "runtime/blocking.h"
#include "tenancy/object_names.h"
#include "tenancy/retention_period.h"

namespace keylease::deployment {
namespace {

// In the cluster directory.
constexpr char kUnrestoredObjectFile[] = "unrestored-objects.txt";

absl::Status MakeRefusal(std::string_view reason) {
  return MakeError(ErrorCode::kFailedPrecondition, reason);
}

// The groups that were decommissioned after the snapshot are restored into their successors.
void AddSuccessors(const v1::Topology& topology, v1::BackupIndex& index) {
  const auto& successors = topology.store_group_successors();
  for (const auto& [source, successor] : std::map(successors.begin(), successors.end())) {
    auto& groups = *index.mutable_groups();
    const auto saved = std::ranges::find(groups, source, &v1::StoreGroup::index);
    v1::StoreGroup& group = saved != groups.end() ? *saved : *groups.Add();
    group.set_index(source);
    group.set_successor(successor);
  }
}

absl::Status CheckHasNodesFor(const ClusterDirectory& directory, const BackupContents& backup) {
  KL_RETURN_IF_ERROR(CheckSameStores(directory, backup.GetIndex()));
  const std::vector<v1::NodeDescription> stores = directory.GetNodes(Role::kStore);
  for (const v1::StoreGroup& group : backup.GetIndex().groups()) {
    const uint32_t index = backup.ResolveGroup(group.index());
    if (std::ranges::count(stores, index, &v1::NodeDescription::store_group) > 0) continue;
    return MakeRefusal(
        fmt::format("the backup needs store group {}, which the topology lacks", index));
  }
  const std::vector<v1::NodeDescription> coordinators = directory.GetNodes(Role::kCoordinator);
  for (const std::string& shard : backup.ListOtherShards()) {
    if (std::ranges::count(coordinators, shard, &v1::NodeDescription::cell) > 0) continue;
    return MakeRefusal(fmt::format(
        "the backup has records of {}; add a coordinator of that shard to the topology first",
        shard));
  }
  return absl::OkStatus();
}

struct VerifiedBackup {
  BackupContents contents;
  // Describes what its damaged files had, and what else its records refer to and it lacks.
  std::vector<std::string> missing_objects;
};

// `file_status` is the error of a damaged file, if there is one.
absl::Status MakeIncompletenessError(const absl::Status& file_status,
                                     const std::vector<std::string>& missing) {
  return MakeError(
      ErrorCode::kDataLoss,
      fmt::format(
          "{}the backup lacks {}; `keylease cluster restore --accept-data-loss` restores {}",
          file_status.ok() ? "" : std::string(file_status.message()) + "; ",
          missing.empty() ? "no object" : SummarizeDescriptions(missing),
          missing.empty() ? "it" : "the rest"));
}

absl::StatusOr<VerifiedBackup> LoadVerifiedBackup(const BackupDirectory& directory,
                                                  FileVerifier& verifier,
                                                  const std::string& snapshot_id,
                                                  MissingObjects missing_objects,
                                                  const v1::Topology& topology = {}) {
  absl::StatusOr<v1::BackupIndex> stored_index = directory.ReadIndex(snapshot_id);
  absl::Status file_status = stored_index.status();
  if (IsFileDamage(file_status)) stored_index = directory.ReadIndexCopy(snapshot_id);
  if (!stored_index.ok()) return file_status;
  v1::BackupIndex index = *std::move(stored_index);
  std::vector<std::string> missing;
  if (!file_status.ok() && !directory.MatchesIndexCopy(index.snapshot_id())) {
    missing.push_back(fmt::format(
        "any changes after {} (the copy of snapshot {}'s index may be an earlier snapshot's)",
        absl::FormatTime(absl::FromUnixMillis(static_cast<int64_t>(index.start_unix_ms())),
                         absl::UTCTimeZone()),
        index.snapshot_id()));
  }
  KL_RETURN_IF_ERROR(AddContext(CheckClusterVersion(index.cluster_version()),
                                "cannot read snapshot " + index.snapshot_id()));
  AddSuccessors(topology, index);
  KL_RETURN_IF_ERROR(RemoveAcceptedLosses(directory, index));
  if (snapshot_id.empty() && !index.losses().empty() &&
      missing_objects == MissingObjects::kRefuse) {
    return MakeError(
        ErrorCode::kDataLoss,
        fmt::format("{}. Choose one with --snapshot, or accept the loss by removing the "
                    "earlier one from the backup's snapshots/",
                    DescribeLosses(index)));
  }
  BackupDamage damage;
  if (absl::Status status = verifier.VerifyPages(index.page_digests()); !status.ok()) {
    if (!IsFileDamage(status)) return status;
    file_status.Update(status);
    KL_ASSIGN_OR_RETURN(damage, FindDamage(directory, index, verifier));
  }
  KL_ASSIGN_OR_RETURN(BackupContents backup,
                      BackupContents::Load(directory, std::move(index), std::move(damage)));
  absl::c_copy(backup.ListDamagedObjects(), std::back_inserter(missing));
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> referenced, backup.ListMissingObjects());
  absl::c_copy(referenced, std::back_inserter(missing));
  if (missing_objects == MissingObjects::kRefuse && !(file_status.ok() && missing.empty())) {
    return MakeIncompletenessError(file_status, missing);
  }
  return VerifiedBackup{std::move(backup), std::move(missing)};
}

// A snapshot with a position was complete when it was saved, so only its files can have changed.
absl::Status VerifyEarlierSnapshot(const BackupDirectory& directory, FileVerifier& verifier,
                                   const std::string& snapshot_id) {
  KL_ASSIGN_OR_RETURN(const v1::BackupIndex index, directory.ReadIndex(snapshot_id));
  if (index.has_position()) return verifier.VerifyPages(index.page_digests());
  return LoadVerifiedBackup(directory, verifier, snapshot_id, MissingObjects::kRefuse).status();
}

// Returns the union of every readable snapshot's facts. The cluster directory may be lost with
// those that followed the restored snapshot, and any snapshot may have the only copy of one.
absl::StatusOr<v1::Ledger> MergeSnapshotLedgers(const BackupDirectory& backup,
                                                const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> snapshot_ids, backup.ListSnapshots());
  v1::Ledger merged;
  std::set<std::string> revocation_lists;
  for (const std::string& snapshot_id : snapshot_ids) {
    absl::StatusOr<v1::BackupIndex> index = backup.ReadIndex(snapshot_id);
    if (!index.ok()) {
      merged.add_read_failures(
          fmt::format("snapshot {}: {}", snapshot_id, std::string(index.status().message())));
      index = backup.ReadIndexCopy(snapshot_id);
    }
    if (!index.ok()) continue;
    ledger::MergeLedger(index->ledger(), merged);
    revocation_lists.insert(index->node_revocation_list());
  }
  ledger::MergeLedger(MakeNodeLedger(directory, MergeRevocationLists(directory, revocation_lists)),
                      merged);
  return merged;
}

// Returns the union of `snapshot_ledger` and the copies of the directory and the coordinators.
absl::StatusOr<v1::Ledger> MergeAllLedgers(const ClusterDirectory& directory,
                                           const v1::Ledger& snapshot_ledger,
                                           std::chrono::seconds timeout) {
  KL_ASSIGN_OR_RETURN(v1::Ledger merged,
                      ExchangeLedger(directory, {.reaches_all = true, .timeout = timeout}));
  ledger::MergeLedger(snapshot_ledger, merged);
  merged.mutable_read_failures()->MergeFrom(snapshot_ledger.read_failures());
  return merged;
}

// Returns nothing unless the logs have every commit that followed `backup`.
std::optional<GenerationEvidence> ReadCompleteEvidence(const ClusterDirectory& directory,
                                                       const BackupContents& backup,
                                                       const v1::Ledger& ledger) {
  absl::StatusOr<GenerationEvidence> evidence = ReadGenerationEvidence(directory);
  if (!evidence.ok() || !AreLogsComplete(*evidence, backup, ledger)) return std::nullopt;
  return *std::move(evidence);
}

v1::Ledger::Tenant MakePeriodFacts(const v1::RetentionPeriods& periods) {
  v1::Ledger::Tenant facts;
  facts.set_retention_revision(periods.revision());
  facts.set_retention_s(periods.retention_s());
  facts.set_audit_retention_s(periods.audit_retention_s());
  return facts;
}

// Returns the periods in the logs of the tenants that `backup` lacks. Such a tenant is created
// again with the ledger's periods, and every copy of the ledger may lack its last change.
v1::Ledger ReadPeriodsOfLostTenants(const ClusterDirectory& directory, const BackupContents& backup,
                                    const v1::Ledger& ledger) {
  const auto evidence = ReadGenerationEvidence(directory).value_or(GenerationEvidence());
  v1::Ledger logged;
  for (const auto& [tenant_id, periods] : evidence.retention_periods) {
    if (backup.GetTenants().contains(tenant_id) || !ledger.tenants().contains(tenant_id)) continue;
    ledger::MergeTenantFacts(MakePeriodFacts(periods), (*logged.mutable_tenants())[tenant_id]);
  }
  return logged;
}

absl::Status CheckStopped(const ClusterClient& cluster) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  for (const NodeReport& report : cluster.GetNodeReports(
           directory.IsLocal() ? directory.GetNodes() : directory.GetNodes(Role::kGateway))) {
    if (report.state != NodeState::kDown) {
      return MakeRefusal(fmt::format("{} is running; stop {} first", report.description.name(),
                                     directory.IsLocal() ? "the cluster" : "every gateway"));
    }
  }
  return absl::OkStatus();
}

// The secrets of the tenant's generations and targets.
absl::StatusOr<std::set<std::string>> ListSecretKeyIds(const StoreConnection& connection,
                                                       const BackupContents& backup,
                                                       const v1::TenantRecord& tenant) {
  std::set<std::string> ids = {tenant.current().identity().secret_key_id()};
  for (const v1::SecretUsage& usage : tenant.secret_usage()) ids.insert(usage.secret_key_id());
  const v1::ObjectReference& reference = tenant.current().manifest();
  if (backup.HasObject(reference.name(), reference.digest())) {
    KL_ASSIGN_OR_RETURN(const Buffer bytes,
                        RunOnLoop(connection.GetRuntime(), connection.GetStores().Get(reference)));
    KL_ASSIGN_OR_RETURN(const auto manifest, ParseVersioned<v1::Manifest, kManifestVersion>(
                                                 "manifest", bytes.GetView()));
    for (const v1::ManifestEntry& key : manifest.keys()) ids.insert(key.target_secret_key_id());
  } else if (const auto saved = backup.GetTenants().find(tenant.name());
             saved != backup.GetTenants().end() && saved->second.has_current()) {
    // The entries of the lost manifest name the same targets.
    const std::string prefix =
        GetManifestEntryPrefix(tenant.name(), saved->second.current().identity().secret_key_id());
    KL_RETURN_IF_ERROR(backup.VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
      if (!object.name().starts_with(prefix)) return absl::OkStatus();
      KL_ASSIGN_OR_RETURN(const std::string bytes, backup.ReadObject(object));
      KL_ASSIGN_OR_RETURN(const auto entry,
                          ParseVersioned<v1::Manifest, kManifestVersion>("key record", bytes));
      for (const v1::ManifestEntry& key : entry.keys()) ids.insert(key.target_secret_key_id());
      return absl::OkStatus();
    }));
  }
  ids.erase("");
  return ids;
}

// The catalog comes first, because the tenants' calls read it.
std::vector<v1::TenantRecord> ListAllTenants(const v1::GetShardResponse& shard) {
  std::vector<v1::TenantRecord> tenants(shard.inactive_tenants().begin(),
                                        shard.inactive_tenants().end());
  tenants.insert(tenants.end(), shard.tenants().begin(), shard.tenants().end());
  return tenants;
}

// Sends `request` with `periods`, the longest in the logs. That raises their revision, so the
// ledger gets the last known periods under the new revision too. Otherwise it would take the
// longest for the operator's last choice.
absl::Status UpdateWithLoggedPeriods(const ClusterClient& cluster,
                                     const GenerationEvidence& evidence, const v1::Ledger& ledger,
                                     const v1::TenantRecord& tenant, v1::RetentionPeriods periods,
                                     v1::UpdateTenantRequest request) {
  request.mutable_settings()->set_retention_s(periods.retention_s());
  request.mutable_settings()->set_audit_retention_s(periods.audit_retention_s());
  v1::Ledger::Tenant known = GetTenantFacts(ledger, tenant.name());
  for (const auto& [tenant_id, logged] : evidence.retention_periods) {
    if (tenant_id == tenant.name()) ledger::MergeTenantFacts(MakePeriodFacts(logged), known);
  }
  v1::RetentionPeriods last_periods = ledger::GetShortestPeriods(known);
  if (HaveEqualPeriods(periods, last_periods)) return cluster.UpdateTenant(request).status();
  const auto record_periods = [&](uint64_t revision) {
    periods.set_revision(revision);
    last_periods.set_revision(revision);
    v1::Ledger addition;
    v1::Ledger::Tenant& facts = (*addition.mutable_tenants())[tenant.name()];
    facts = MakePeriodFacts(periods);
    ledger::MergeTenantFacts(MakePeriodFacts(last_periods), facts);
    return AddToLedger(cluster.GetDirectory(), addition).status();
  };
  // The expected revision comes first, because a repeated restore skips a finished tenant.
  KL_RETURN_IF_ERROR(record_periods(tenant.retention_revision() + 1));
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord updated, cluster.UpdateTenant(request));
  return record_periods(updated.retention_revision());
}

// Lets the cluster serve its tenants. They have the longest retention periods of any copy so far,
// which only `complete_evidence` can shorten.
absl::Status FinishTenants(const ClusterClient& cluster, const BackupContents& backup,
                           const std::optional<GenerationEvidence>& complete_evidence,
                           const v1::Ledger& ledger, std::chrono::seconds timeout) {
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster.GetShard());
  KL_ASSIGN_OR_RETURN(const auto connection,
                      StoreConnection::Open(cluster.GetDirectory().GetOperatorTlsFiles(),
                                            {shard.record().store_groups().begin(),
                                             shard.record().store_groups().end()},
                                            {.timeout = timeout}));
  for (const v1::TenantRecord& tenant : ListAllTenants(shard)) {
    if (!tenant.is_restoring()) continue;
    // Any of the backup's secrets may have published all its outputs after the backup.
    KL_ASSIGN_OR_RETURN(const std::set<std::string> ids,
                        ListSecretKeyIds(*connection, backup, tenant));
    v1::UpdateTenantRequest request;
    request.set_name(tenant.name());
    request.mutable_exhausted_secret_key_ids()->Add(ids.begin(), ids.end());
    request.set_finish_restore(true);
    const auto saved = backup.GetTenants().find(tenant.name());
    std::optional<v1::RetentionPeriods> periods;
    if (complete_evidence && saved != backup.GetTenants().end()) {
      periods = FindNewestPeriods(*complete_evidence, tenant.name(),
                                  saved->second.retention_revision(), tenant.retention_revision());
    }
    KL_RETURN_IF_ERROR(complete_evidence && periods
                           ? UpdateWithLoggedPeriods(cluster, *complete_evidence, ledger, tenant,
                                                     *periods, request)
                           : cluster.UpdateTenant(request).status());
  }
  // A later loss of metadata must not return to the records that refuse every call. The stores may
  // be too full for audit events, as they were at the backup.
  return cluster.FlushToStores(/*returns_refused_objects=*/true).status();
}

// Whether the coordinators have the records that `restore` has written, and not those of earlier
// metadata disks or of a restore that has finished.
absl::StatusOr<bool> IsRestoreInProgress(const ClusterClient& cluster, const BackupContents& backup,
                                         const v1::RestoreRecord& restore) {
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster.GetShard());
  bool is_in_progress = cluster.GetDirectory().HasUnfinishedRestore(restore.backup_id());
  for (const v1::TenantRecord& tenant : ListAllTenants(shard)) {
    if (tenant.state() != v1::TENANT_STATE_ACTIVE || !backup.GetTenants().contains(tenant.name())) {
      continue;
    }
    if (tenant.restore_unix_ms() != restore.start_unix_ms()) return false;
    is_in_progress = is_in_progress || tenant.is_restoring();
  }
  return is_in_progress;
}

// A leader does not report that it serves until a gateway has attached.
absl::Status WaitForLeaders(const ClusterClient& cluster, std::chrono::seconds timeout) {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;;) {
    // Each call retries for a while.
    absl::Status status = cluster.GetShard().status();
    if (!IsRetryable(status) || std::chrono::steady_clock::now() >= deadline) return status;
  }
}

// Expects the metadata nodes, the coordinators and the stores to run.
absl::StatusOr<RestoreReport> RestoreRunningNodes(const ClusterClient& cluster,
                                                  const BackupContents& backup,
                                                  const v1::Ledger& snapshot_ledger,
                                                  std::chrono::seconds timeout) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  const uint32_t cluster_version = backup.GetIndex().cluster_version();
  KL_RETURN_IF_ERROR(CheckRunningNodesSupport(cluster, cluster_version));
  absl::Status emptiness = cluster.CheckMetadataIsEmpty(timeout);
  if (!HasErrorCode(emptiness, ErrorCode::kFailedPrecondition)) KL_RETURN_IF_ERROR(emptiness);
  uint64_t restore_epoch = 0;
  if (emptiness.ok()) {
    KL_ASSIGN_OR_RETURN(restore_epoch, AssignRestoreIdentity(cluster, timeout));
  } else {
    KL_ASSIGN_OR_RETURN(const bool has_identities, HasDiskIdentities(cluster, timeout));
    if (!has_identities) return emptiness;
  }
  KL_RETURN_IF_ERROR(cluster.WaitUntilServing(directory.GetNodes(Role::kStore), timeout));
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger,
                      MergeAllLedgers(directory, snapshot_ledger, timeout));
  std::optional<v1::RestoreRecord> restore;
  if (emptiness.ok()) {
    KL_ASSIGN_OR_RETURN(restore, RefillStores(cluster, backup, ledger, restore_epoch, timeout));
  } else {
    // An earlier attempt has created the metadata only if it had refilled the stores.
    KL_ASSIGN_OR_RETURN(restore, FindRestoreRecord(cluster, backup, timeout));
  }
  if (!restore) return emptiness;
  KL_RETURN_IF_ERROR(cluster.CreateMetadataCluster(timeout));
  KL_RETURN_IF_ERROR(directory.WritePendingRestoreEpoch(0));
  KL_RETURN_IF_ERROR(RestoreClusterVersion(cluster, cluster_version, timeout));
  // The nodes' configurations may precede any change of the shards.
  KL_RETURN_IF_ERROR(cluster.PublishDirectory(timeout));
  KL_RETURN_IF_ERROR(WaitForLeaders(cluster, timeout));
  KL_ASSIGN_OR_RETURN(const bool is_in_progress, IsRestoreInProgress(cluster, backup, *restore));
  if (!is_in_progress) {
    return MakeRefusal(
        "the cluster has data of its own; move the data directories of the stores and the metadata "
        "nodes away first");
  }
  KL_RETURN_IF_ERROR(AddToLedger(directory, ledger).status());
  KL_RETURN_IF_ERROR(
      AddToLedger(directory, ReadPeriodsOfLostTenants(directory, backup, ledger)).status());
  KL_RETURN_IF_ERROR(ApplyLedger(cluster));
  const std::optional<GenerationEvidence> evidence =
      ReadCompleteEvidence(directory, backup, ledger);
  KL_RETURN_IF_ERROR(FinishTenants(cluster, backup, evidence, ledger, timeout));
  KL_RETURN_IF_ERROR(SynchronizeLedger(directory).status());
  KL_RETURN_IF_ERROR(directory.IsLocal() ? directory.MarkRestoreAwaitingStart()
                                         : directory.MarkRestoreFinished());
  return RestoreReport{backup.GetIndex(),
                       {ledger.read_failures().begin(), ledger.read_failures().end()},
                       evidence.has_value()};
}

// The cluster directory may be older than the backup, and the tenants' homes may have the later
// list.
absl::Status RestoreNodeRevocations(const ClusterDirectory& directory,
                                    const v1::Ledger& snapshot_ledger) {
  KL_ASSIGN_OR_RETURN(const auto previous, directory.GetAuthority().ReadRevocationList());
  KL_ASSIGN_OR_RETURN(
      const v1::NodeCertificates nodes,
      AddNodeCertificates(directory, SelectNodeCertificates(directory, snapshot_ledger)));
  KL_RETURN_IF_ERROR(WriteNodeRevocationLists(directory));
  if (directory.IsLocal() || ListRevocationEntries(nodes) == ListRevocationEntries(previous)) {
    return absl::OkStatus();
  }
  return MakeRefusal(
      "the backup has node revocations that the cluster directory lacked; copy each "
      "nodes/NAME/*.pem to its host, restart the running nodes, and repeat this command");
}

std::vector<std::string> GetNamesWithoutGateways(const ClusterDirectory& directory) {
  std::vector<std::string> names;
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    if (node.role() != GetRoleName(Role::kGateway)) names.push_back(node.name());
  }
  return names;
}

// Starts all nodes but the gateways. If a coordinator has lost its disk since the backup, every
// copy of the ledger may lack a revocation, so the nodes first get new certificates.
absl::Status StartLocalNodes(const LocalCluster& cluster, const BackupContents& backup,
                             const v1::Ledger& snapshot_ledger) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_RETURN_IF_ERROR(UpdateLocalNodeFiles(directory));
  KL_RETURN_IF_ERROR(cluster.StartNodes(GetNamesWithoutGateways(directory)));
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, MergeAllLedgers(directory, snapshot_ledger,
                                                               cluster.GetLaunchOptions().timeout));
  if (ReadCompleteEvidence(directory, backup, ledger)) return absl::OkStatus();
  KL_RETURN_IF_ERROR(SynchronizeLedger(directory).status());
  KL_RETURN_IF_ERROR(cluster.StopAllNodes());
  KL_RETURN_IF_ERROR(ReplaceAllNodeCertificates(directory));
  return cluster.StartNodes(GetNamesWithoutGateways(directory));
}

absl::StatusOr<RestoreReport> RestoreLocalCluster(const ClusterClient& cluster,
                                                  const BackupContents& backup,
                                                  const v1::Ledger& snapshot_ledger,
                                                  const LaunchOptions& launch) {
  KL_ASSIGN_OR_RETURN(const auto local,
                      LocalCluster::Open(cluster.GetDirectory().GetPath(), launch));
  absl::Cleanup stop_nodes = [&] { local->StopAllNodes().IgnoreError(); };
  KL_RETURN_IF_ERROR(StartLocalNodes(*local, backup, snapshot_ledger));
  KL_ASSIGN_OR_RETURN(RestoreReport report,
                      RestoreRunningNodes(cluster, backup, snapshot_ledger, launch.timeout));
  KL_RETURN_IF_ERROR(local->StartAllNodes());
  std::move(stop_nodes).Cancel();
  return report;
}

}  // namespace

absl::StatusOr<v1::BackupIndex> VerifyBackup(const std::filesystem::path& backup_directory,
                                             const std::string& snapshot_id) {
  KL_ASSIGN_OR_RETURN(const auto directory, BackupDirectory::OpenForReading(backup_directory));
  FileVerifier verifier(directory);
  KL_ASSIGN_OR_RETURN(const auto verified, LoadVerifiedBackup(directory, verifier, snapshot_id,
                                                              MissingObjects::kRefuse));
  const BackupContents& backup = verified.contents;
  if (!snapshot_id.empty()) return backup.GetIndex();
  KL_ASSIGN_OR_RETURN(std::vector<std::string> earlier_ids, directory.ListSnapshots());
  std::erase(earlier_ids, backup.GetIndex().snapshot_id());
  for (const std::string& id : earlier_ids) {
    KL_RETURN_IF_ERROR(AddContext(
        VerifyEarlierSnapshot(directory, verifier, id),
        fmt::format("the newest snapshot is intact, but not snapshot {0}; the next backup repairs "
                    "what the cluster still has. Otherwise remove snapshots/{0}",
                    id)));
  }
  return backup.GetIndex();
}

absl::StatusOr<RestoreReport> RestoreCluster(const ClusterClient& cluster,
                                             const std::filesystem::path& input_directory,
                                             const LaunchOptions& launch,
                                             MissingObjects missing_objects,
                                             const std::string& snapshot_id) {
  KL_RETURN_IF_ERROR(CheckStopped(cluster));
  KL_ASSIGN_OR_RETURN(const auto directory, BackupDirectory::OpenForReading(input_directory));
  FileVerifier verifier(directory);
  KL_ASSIGN_OR_RETURN(const auto verified,
                      LoadVerifiedBackup(directory, verifier, snapshot_id, missing_objects,
                                         cluster.GetDirectory().GetTopology()));
  const BackupContents& backup = verified.contents;
  KL_RETURN_IF_ERROR(CheckHasNodesFor(cluster.GetDirectory(), backup));
  KL_ASSIGN_OR_RETURN(const v1::Ledger snapshot_ledger,
                      MergeSnapshotLedgers(directory, cluster.GetDirectory()));
  KL_RETURN_IF_ERROR(RestoreNodeRevocations(cluster.GetDirectory(), snapshot_ledger));
  // A killed restore may finish without its output, so the list precedes it. A refused one must
  // not remove the list of the restore that has filled the cluster.
  const std::filesystem::path list_path = cluster.GetDirectory().GetPath() / kUnrestoredObjectFile;
  if (!verified.missing_objects.empty()) {
    KL_RETURN_IF_ERROR(WriteReport(list_path, verified.missing_objects).status());
  }
  KL_ASSIGN_OR_RETURN(RestoreReport report,
                      cluster.GetDirectory().IsLocal()
                          ? RestoreLocalCluster(cluster, backup, snapshot_ledger, launch)
                          : RestoreRunningNodes(cluster, backup, snapshot_ledger, launch.timeout));
  KL_ASSIGN_OR_RETURN(report.unrestored_summary, WriteReport(list_path, verified.missing_objects));
  return report;
}

}  // namespace keylease::deployment
