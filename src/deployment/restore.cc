#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/cleanup/cleanup.h"
#include "absl/hash/hash.h"
#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/backup.h"
#include "deployment/backup_directory.h"
#include "deployment/local_cluster.h"
#include "deployment/store_connection.h"
#include "deployment/tenant_removal.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"

namespace keylease::deployment {
namespace {

// Covers the restore of a large cluster over a slow link.
constexpr std::chrono::days kRestoreCertificateValidity{7};

absl::Status MakeRefusal(std::string_view reason) {
  return MakeError(ErrorCode::kFailedPrecondition, reason);
}

// Calls `visit(const BackupPage&)`, which returns a Status, until it fails.
template <typename Visit>
absl::Status VisitPages(const BackupDirectory& directory, const v1::BackupIndex& index,
                        Visit visit) {
  for (const std::string& digest : index.page_digests()) {
    KL_ASSIGN_OR_RETURN(const v1::BackupPage page, directory.ReadPage(digest));
    KL_RETURN_IF_ERROR(visit(page));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> ReadObject(const BackupDirectory& directory,
                                       const v1::StoredObject& object) {
  if (object.size() == object.content().size()) return object.content();
  return directory.ReadContent(object.digest());
}

absl::StatusOr<v1::BackupIndex> VerifyFiles(const BackupDirectory& directory) {
  KL_ASSIGN_OR_RETURN(v1::BackupIndex index, directory.ReadIndex());
  KL_RETURN_IF_ERROR(VisitPages(directory, index, [&](const v1::BackupPage& page) {
    for (const v1::StoredObject& object : page.objects()) {
      KL_RETURN_IF_ERROR(ReadObject(directory, object).status());
    }
    return absl::OkStatus();
  }));
  return index;
}

std::string GetBackupId(const v1::BackupIndex& index) {
  return EncodeHex(ComputeDigest(index.SerializeAsString()));
}

// A gateway would accept certificates that were revoked after the backup.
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

// An interrupted restore leaves only objects of the backup, each under its name and digest.
absl::Status CheckNoOtherObjects(const StoreConnection& connection,
                                 const BackupDirectory& directory, const v1::BackupIndex& index,
                                 const std::vector<v1::StoreGroup>& groups) {
  const absl::Hash<std::pair<std::string_view, std::string_view>> hash_object;
  absl::flat_hash_set<size_t> hashes;
  KL_RETURN_IF_ERROR(VisitPages(directory, index, [&](const v1::BackupPage& page) {
    for (const auto& object : page.objects()) {
      hashes.insert(hash_object({object.name(), object.digest()}));
    }
    return absl::OkStatus();
  }));
  for (const v1::StoreGroup& group : groups) {
    for (store::ListRequest request;;) {
      KL_ASSIGN_OR_RETURN(
          const std::vector<store::Object> objects,
          RunOnLoop(connection.GetRuntime(), connection.GetStores().List(group.index(), request)));
      if (objects.empty()) break;
      for (const auto& [reference, content] : objects) {
        if (hashes.contains(hash_object({reference.name(), reference.digest()}))) continue;
        return MakeRefusal(
            fmt::format("store group {} is not empty: it has {}. Move the stores' "
                        "data directories away first",
                        group.index(), QuoteText(reference.name())));
      }
      request.start_after = objects.back().reference.name();
    }
  }
  return absl::OkStatus();
}

Task<absl::Status> RestoreObject(const StoreConnection& connection,
                                 const BackupDirectory& directory, uint32_t group,
                                 v1::StoredObject object) {
  KL_CO_ASSIGN_OR_RETURN(
      std::string content,
      co_await RunOnPool(connection.GetRuntime(), Pool::kDisk,
                         [&directory, object] { return ReadObject(directory, object); }));
  const absl::Status status =
      (co_await connection.GetStores().Put(group, object.name(), Buffer(std::move(content)),
                                           object.digest()))
          .status();
  // The object was deleted while the backup ran.
  co_return HasErrorCode(status, ErrorCode::kDeleted) ? absl::OkStatus() : status;
}

Task<absl::Status> RestorePage(const StoreConnection& connection, const BackupDirectory& directory,
                               v1::BackupPage page) {
  std::vector<Task<absl::Status>> writes;
  uint64_t max_size = 0;
  for (const v1::NameRange& range : page.tombstones()) {
    writes.push_back(connection.GetStores().DeleteRange(page.group(), range.begin(), range.end()));
  }
  for (const v1::StoredObject& object : page.objects()) {
    max_size = std::max(max_size, object.size());
    writes.push_back(RestoreObject(connection, directory, page.group(), object));
  }
  co_return co_await WhenAllSucceed(connection.GetRuntime(), std::move(writes),
                                    GetTransferConcurrency(max_size));
}

absl::Status RefillStores(const ClusterClient& cluster, const BackupDirectory& directory,
                          const v1::BackupIndex& index) {
  const std::vector<v1::StoreGroup> groups = cluster.GetConfiguredStoreGroups();
  v1::TlsFiles tls = cluster.GetDirectory().GetOperatorTlsFiles();
  const std::filesystem::path identity_path =
      std::filesystem::path(tls.identity()).replace_filename("restore.pem");
  tls.set_identity(identity_path);
  KL_RETURN_IF_ERROR(
      cluster.GetDirectory()
          .IssueIdentity({Role::kRestore, "restore", {}, kRestoreCertificateValidity}, tls)
          .status());
  const absl::Cleanup remove_identity = [&] { unlink(identity_path.c_str()); };
  KL_ASSIGN_OR_RETURN(const auto connection, StoreConnection::Open(tls, groups));
  KL_RETURN_IF_ERROR(CheckNoOtherObjects(*connection, directory, index, groups));
  KL_RETURN_IF_ERROR(cluster.GetDirectory().MarkRestoreStarted(GetBackupId(index)));
  return VisitPages(directory, index, [&](const v1::BackupPage& page) {
    return RunOnLoop(connection->GetRuntime(), RestorePage(*connection, directory, page));
  });
}

// The secrets of the tenant's generations and targets.
absl::StatusOr<std::set<std::string>> ListSecretKeyIds(const StoreConnection& connection,
                                                       const v1::TenantRecord& tenant) {
  std::set<std::string> ids = {tenant.current().identity().secret_key_id(),
                               tenant.prepared().identity().secret_key_id()};
  for (const v1::KeyUpload& upload : tenant.uploads())
    ids.insert(upload.identity().secret_key_id());
  for (const v1::SecretUsage& usage : tenant.secret_usage()) ids.insert(usage.secret_key_id());
  if (tenant.has_current()) {
    KL_ASSIGN_OR_RETURN(const Buffer bytes,
                        RunOnLoop(connection.GetRuntime(),
                                  connection.GetStores().Get(tenant.current().manifest())));
    KL_ASSIGN_OR_RETURN(const auto manifest, ParseVersioned<v1::Manifest, kManifestVersion>(
                                                 "manifest", bytes.GetView()));
    for (const v1::ManifestEntry& key : manifest.keys()) ids.insert(key.target_secret_key_id());
  }
  ids.erase("");
  return ids;
}

// Any of the backup's secrets may have published all its outputs after the backup.
absl::Status ExhaustPublishedOutputs(const ClusterClient& cluster) {
  KL_ASSIGN_OR_RETURN(const v1::GetCellResponse cell, cluster.GetCell());
  KL_ASSIGN_OR_RETURN(const auto connection,
                      StoreConnection::Open(cluster.GetDirectory().GetOperatorTlsFiles(),
                                            cluster.GetConfiguredStoreGroups()));
  for (const v1::TenantRecord& tenant : cell.tenants()) {
    KL_ASSIGN_OR_RETURN(const std::set<std::string> ids, ListSecretKeyIds(*connection, tenant));
    v1::UpdateTenantRequest request;
    request.set_name(tenant.name());
    request.mutable_exhausted_secret_key_ids()->Add(ids.begin(), ids.end());
    KL_RETURN_IF_ERROR(cluster.UpdateTenant(request).status());
  }
  return absl::OkStatus();
}

// Expects the metadata nodes, the coordinators and the stores to run.
absl::Status RestoreRunningNodes(const ClusterClient& cluster, const BackupDirectory& directory,
                                 const v1::BackupIndex& index, std::chrono::seconds timeout) {
  const absl::Status emptiness = cluster.CheckMetadataIsEmpty(timeout);
  // An earlier attempt has created the metadata only if it had refilled the stores.
  const bool are_stores_refilled = HasErrorCode(emptiness, ErrorCode::kFailedPrecondition) &&
                                   cluster.GetDirectory().HasUnfinishedRestore(GetBackupId(index));
  if (!are_stores_refilled) {
    KL_RETURN_IF_ERROR(emptiness);
    KL_RETURN_IF_ERROR(
        cluster.WaitUntilServing(cluster.GetDirectory().GetNodes(Role::kStore), timeout));
    KL_RETURN_IF_ERROR(RefillStores(cluster, directory, index));
  }
  KL_RETURN_IF_ERROR(cluster.CreateMetadataCluster(timeout));
  KL_RETURN_IF_ERROR(
      cluster.WaitUntilServing(cluster.GetDirectory().GetNodes(Role::kCoordinator), timeout));
  KL_RETURN_IF_ERROR(ReapplyTenantRemovals(cluster));
  KL_RETURN_IF_ERROR(ExhaustPublishedOutputs(cluster));
  return cluster.GetDirectory().MarkRestoreFinished();
}

std::vector<std::string> GetNamesWithoutGateways(const ClusterDirectory& directory) {
  std::vector<std::string> names;
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    if (node.role() != GetRoleName(Role::kGateway)) names.push_back(node.name());
  }
  return names;
}

}  // namespace

absl::StatusOr<v1::BackupIndex> VerifyBackup(const std::filesystem::path& backup_directory) {
  KL_ASSIGN_OR_RETURN(const auto directory, BackupDirectory::OpenForReading(backup_directory));
  return VerifyFiles(directory);
}

absl::StatusOr<v1::BackupIndex> RestoreCluster(const ClusterClient& cluster,
                                               const std::filesystem::path& input_directory,
                                               const LaunchOptions& launch) {
  KL_RETURN_IF_ERROR(CheckStopped(cluster));
  KL_ASSIGN_OR_RETURN(const auto directory, BackupDirectory::OpenForReading(input_directory));
  KL_ASSIGN_OR_RETURN(v1::BackupIndex index, VerifyFiles(directory));
  KL_RETURN_IF_ERROR(CheckSameStores(cluster.GetDirectory(), index));
  if (!cluster.GetDirectory().IsLocal()) {
    KL_RETURN_IF_ERROR(RestoreRunningNodes(cluster, directory, index, launch.timeout));
    return index;
  }
  KL_ASSIGN_OR_RETURN(const auto local,
                      LocalCluster::Open(cluster.GetDirectory().GetPath(), launch));
  absl::Status status = local->StartNodes(GetNamesWithoutGateways(cluster.GetDirectory()));
  if (status.ok()) status = RestoreRunningNodes(cluster, directory, index, launch.timeout);
  if (status.ok()) status = local->StartAllNodes();
  if (status.ok()) return index;
  local->StopAllNodes().IgnoreError();
  return status;
}

}  // namespace keylease::deployment
