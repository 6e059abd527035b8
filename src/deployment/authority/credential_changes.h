// The rotation of the authority and the revocation of nodes, while the cluster serves.
//
// Each change is written to DIR/nodes/, and is complete once every node reports that it uses those
// files. For a local cluster these functions wait for that, and restart the metadata nodes one at a
// time, because etcd reads whom to trust only at its start. For several hosts they return the nodes
// that the operator has to update.
//
// DIR may be an old copy, so each change first merges the coordinators' ledgers and the nodes'
// revocation lists. On several hosts, a rotation or revocation fails with UNAVAILABLE if no node
// responds.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "deployment/authority/authority.h"
#include "deployment/cluster_directory.h"
#include "deployment/topology/node_launcher.h"

namespace keylease::deployment {

// Adds to the ledger and the revocation list of `directory` what `nodes`, the coordinators and
// nodes/ have. Returns whether one of `nodes` has responded. A shared lock of `directory` suffices.
absl::StatusOr<bool> CollectRevocations(const ClusterDirectory& directory,
                                        const std::vector<v1::NodeDescription>& nodes);

// Writes the revocations that a local cluster's coordinators have saved to nodes/, and replaces the
// revoked certificates there. It needs no running node.
absl::Status UpdateLocalNodeFiles(const ClusterDirectory& directory);

// Returns the union of the ledgers and revocation lists of `directory` and of the coordinators.
// Unlike CollectRevocations, it neither writes to `directory` nor needs the authority's key.
absl::StatusOr<v1::Ledger> FetchLatestLedger(const ClusterDirectory& directory);

// Collects and writes the revocation lists of a cluster on several hosts. Fails with
// FAILED_PRECONDITION while a responding node lacks a revocation or has a revoked certificate. A
// shared lock of `directory` suffices.
absl::Status RequireRevocationsOnHosts(const ClusterDirectory& directory);

// Replaces the nodes' and the operator's certificates. It needs no running node.
absl::Status RenewClusterCertificates(const std::filesystem::path& cluster_path,
                                      std::chrono::days validity);

struct RotationReport {
  // kNone once the rotation is complete.
  RotationStage stage = RotationStage::kNone;
  // They do not use the files in their DIR/nodes/NAME/ yet.
  std::vector<std::string> pending_nodes;
  // The valid certificates from the old authority, as "TENANT/SERIAL".
  std::vector<std::string> pending_tenant_certificates;
};

// Begins or continues a rotation, as far as it can without locking out a node or a tenant.
absl::StatusOr<RotationReport> RotateAuthority(const std::filesystem::path& cluster_path,
                                               const LaunchOptions& launch = {});

struct RevocationReport {
  std::vector<std::string> revoked_serials;
  // As in RotationReport.
  std::vector<std::string> pending_nodes;
};

// Revokes every certificate that the node has had, listed or not. If it is still in the topology,
// its directory gets a new one. Afterwards it fails with FAILED_PRECONDITION if etcd may still
// accept one (migration/unknown_node_serial.h).
absl::StatusOr<RevocationReport> RevokeNode(const std::filesystem::path& cluster_path,
                                            const std::string& node_name,
                                            const LaunchOptions& launch = {});

}  // namespace keylease::deployment
