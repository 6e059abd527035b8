// The operator's directory of a cluster: topology, certificate authority and node configurations.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "deployment/authority/authority.h"
#include "keylease/v1/node.pb.h"
#include "keylease/v1/topology.pb.h"
#include "net/pki.h"

namespace keylease::deployment {

// Layout:
//   topology.json
//   cluster-id            absent if an earlier release created the directory
//   authority/            the certificate authority and the operator's certificate
//   ledger                the irreversible facts (authority/directory_ledger.h)
//   locks/NAME            serializes the creations of the tenants of one name
//   nodes/NAME/           config.json, authority.pem, identity.pem and the systemd unit
//   data/NAME/            a local cluster's data directories
//   generation-logs/NAME/ a local coordinator's generation log and copy of the ledger
//   logs/, run/           logs and pid files of the nodes started on this machine
//   tenants/ID/           the tenant certificates issued so far, without their private keys
//
// Not thread-safe. Cheap to copy.
class ClusterDirectory {
 public:
  static bool Exists(const std::filesystem::path& path);
  static absl::StatusOr<ClusterDirectory> Open(const std::filesystem::path& path);

  // Creates or updates the directory. Existing certificates are kept unless a node's role or host
  // has changed. A new directory must be empty or absent.
  static absl::StatusOr<ClusterDirectory> Configure(const std::filesystem::path& path,
                                                    v1::Topology topology);

  // A store group or a shard that the cluster no longer uses.
  struct Removal {
    bool Includes(const v1::TopologyNode& node) const {
      return node.role() == GetRoleName(role) &&
             (role == Role::kStore ? node.store_group() : node.shard()) == index;
    }

    // kStore or kCoordinator.
    Role role;
    uint32_t index = 0;
    // Of a store group.
    uint32_t successor = 0;
  };
  // Configure refuses this change. Open the directory again to see it.
  absl::Status RemoveNodes(const Removal& removal) const;

  const std::filesystem::path& GetPath() const { return path_; }
  const v1::Topology& GetTopology() const { return topology_; }
  const std::vector<v1::NodeDescription>& GetNodes() const { return nodes_; }
  // Random, and the same after a restore. Empty if an earlier release created the directory.
  const std::string& GetClusterId() const { return cluster_id_; }
  // The identifier on the stores' disks: that one, or else one that every copy of the directory
  // derives.
  std::string GetDiskClusterId() const;

  // Whether `cluster up` created the cluster, so that all its nodes run on this machine.
  bool IsLocal() const { return topology_.data_root().empty(); }
  absl::StatusOr<v1::NodeDescription> FindNode(const std::string& name) const;
  std::vector<v1::NodeDescription> GetNodes(Role role) const;

  std::filesystem::path GetConfigPath(const std::string& node_name) const;
  std::filesystem::path GetDataDirectory(const std::string& node_name) const;
  std::filesystem::path GetLogPath(const std::string& node_name) const;
  std::filesystem::path GetPidPath(const std::string& node_name) const;
  std::filesystem::path GetGenerationLogDirectory(const std::string& node_name) const;
  std::filesystem::path GetTenantDirectory(const std::string& tenant_id) const;
  Authority GetAuthority() const;
  v1::TlsFiles GetOperatorTlsFiles() const { return GetAuthority().GetOperatorTlsFiles(); }
  v1::TlsFiles GetNodeTlsFiles(const std::string& node_name) const;

  // Whether the metadata cluster has been created. It is created only once.
  bool IsInitialized() const;
  absl::Status MarkInitialized() const;
  // The restore epoch of a restore that has not created the metadata yet, or 0.
  uint64_t ReadPendingRestoreEpoch() const;
  absl::Status WritePendingRestoreEpoch(uint64_t restore_epoch) const;
  // A restore is unfinished from its first write until it has reapplied every removal. Meanwhile
  // the cluster must not serve tenants. `backup_id` identifies the backup.
  absl::Status MarkRestoreStarted(const std::string& backup_id) const;
  // A local cluster may then start, and until it has, the restore may still be repeated.
  absl::Status MarkRestoreAwaitingStart() const;
  absl::Status MarkRestoreFinished() const;
  bool HasUnfinishedRestore(const std::string& backup_id) const;
  absl::Status CheckNoUnfinishedRestore() const;
  // Call it before the coordinator learns of added store groups. Until then they hold no data, and
  // Configure may change or remove them.
  absl::Status MarkStoreGroupsRegistered() const;

  // Writes the authority's certificate and a new identity to the paths in `files`.
  absl::StatusOr<Credential> IssueIdentity(const CertificateRequest& request,
                                           const v1::TlsFiles& files) const {
    return GetAuthority().IssueIdentity(request, files);
  }

  // Replaces the certificates of the operator and of every node.
  absl::Status RenewCertificates(std::chrono::days validity) const;
  // The certificate also follows `pending_revocation_ids`, which the ledger lacks so far.
  absl::StatusOr<v1::ListedCertificate> RenewNodeCertificate(
      const std::string& node_name, std::chrono::days validity,
      std::set<uint64_t> pending_revocation_ids = {}) const;

 private:
  static absl::StatusOr<ClusterDirectory> Create(const std::filesystem::path& path,
                                                 const v1::Topology& topology);
  absl::Status CreateAuthority() const;
  // Also removes the files of the nodes that only `previous` has.
  absl::Status WriteFiles(const ClusterDirectory& previous) const;
  absl::Status WriteNodeFiles(size_t node_index, const v1::Topology& previous_topology) const;

  std::filesystem::path path_;
  v1::Topology topology_;
  std::string cluster_id_;
  std::vector<v1::NodeDescription> nodes_;
};

}  // namespace keylease::deployment
