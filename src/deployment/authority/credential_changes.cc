#include "deployment/authority/credential_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <thread>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/directory_ledger.h"
#include "deployment/authority/node_certificates.h"
#include "deployment/authority/tenants.h"
#include "deployment/directory_lock.h"
#include "deployment/topology/local_cluster.h"
#include "deployment/topology/node_restart.h"
#include "ledger/certificate_set.h"
#include "ledger/ledger.h"
#include "migration/unknown_node_serial.h"
#include "net/credential_monitor.h"
#include "net/frames/connection.h"
#include "net/node.h"
#include "net/node_revocations.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "tenancy/tenant_id.h"

namespace keylease::deployment {
namespace {

using Names = std::vector<std::string>;

constexpr std::chrono::milliseconds kPollInterval{250};

// Whether a node may keep its certificate, if its identity is only on its host.
bool IsAcceptable(const ClusterDirectory& directory, const NodeReport& report) {
  const Authority authority = directory.GetAuthority();
  const absl::StatusOr<v1::Ledger> ledger = ReadLedger(directory);
  if (!ledger.ok()) return false;
  v1::NodeCertificates nodes = SelectNodeCertificates(directory, *ledger);
  const v1::CredentialStatus& credentials = report.status.credentials();
  if (!NodeAcceptance(nodes).Accepts(credentials)) return false;
  // The next stage ends the trust in the old authority's certificates.
  return authority.GetRotationStage() != RotationStage::kRenewingNodes ||
         std::ranges::any_of((*nodes.mutable_nodes())[report.description.name()].certificates(),
                             [&](const v1::ListedCertificate& certificate) {
                               return certificate.serial() == ParseSerial(credentials.serial()) &&
                                      authority.IsIssuedByNewest(certificate);
                             });
}

bool IsCurrent(const ClusterDirectory& directory, const NodeReport& report) {
  // A local node reads its files when it starts.
  if (directory.IsLocal() && report.state == NodeState::kDown) return true;
  const v1::CredentialStatus expected =
      ReadCredentialStatus(directory.GetNodeTlsFiles(report.description.name()));
  const v1::CredentialStatus& actual = report.status.credentials();
  if (actual.trust_digest() != expected.trust_digest()) return false;
  return expected.serial().empty() ? IsAcceptable(directory, report)
                                   : actual.serial() == expected.serial();
}

Names ListPendingNodes(const ClusterClient& cluster) {
  Names names;
  for (const NodeReport& report : cluster.GetNodeReports()) {
    if (!IsCurrent(cluster.GetDirectory(), report)) names.push_back(report.description.name());
  }
  return names;
}

absl::Status RestartMetadataNodes(const LocalCluster& cluster, std::chrono::seconds timeout) {
  const auto has_old_trust = [&](const NodeReport& report) {
    const auto files = cluster.GetDirectory().GetNodeTlsFiles(report.description.name());
    return report.status.credentials().trust_digest() != ReadCredentialStatus(files).trust_digest();
  };
  return RestartNodesSequentially(cluster, Role::kMetadata, has_old_trust, timeout);
}

// Writes the authorities and the revocation list for every node, and returns the pending nodes.
absl::StatusOr<Names> ApplyNodeFiles(const std::filesystem::path& path,
                                     const LaunchOptions& launch) {
  KL_ASSIGN_OR_RETURN(const auto client, ClusterClient::Open(path));
  const ClusterDirectory& directory = client->GetDirectory();
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    KL_RETURN_IF_ERROR(directory.GetAuthority().WriteTrust(directory.GetNodeTlsFiles(node.name())));
  }
  if (!directory.IsLocal()) return ListPendingNodes(*client);
  KL_ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Open(path, launch));
  KL_RETURN_IF_ERROR(RestartMetadataNodes(*cluster, launch.timeout));
  const auto deadline = std::chrono::steady_clock::now() + launch.timeout;
  while (true) {
    Names names = ListPendingNodes(*client);
    if (names.empty() || std::chrono::steady_clock::now() > deadline) return names;
    std::this_thread::sleep_for(kPollInterval);
  }
}

// The holder of such a certificate may not trust the new authority either.
absl::StatusOr<Names> ListOldTenantCertificates(const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(path));
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster->GetShard());
  const ClusterDirectory& directory = cluster->GetDirectory();
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ReadLedger(directory));
  Names names;
  for (const v1::TenantRecord& tenant : shard.tenants()) {
    for (const auto& certificate : ListValidCertificates(directory, ledger, tenant)) {
      if (directory.GetAuthority().IsIssuedByNewest(certificate)) continue;
      names.push_back(
          fmt::format("{}/{}", GetNameOfTenant(tenant.name()), FormatSerial(certificate.serial())));
    }
  }
  return names;
}

// The operator's certificate is renewed last, so it shows whether the renewal was interrupted.
absl::Status RenewNodesOnce(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const std::string pem, ReadFile(directory.GetOperatorTlsFiles().identity()));
  const bool is_renewed = std::ranges::any_of(ListCertificates(pem), [&](const auto& certificate) {
    return directory.GetAuthority().IsIssuedByNewest(MakeListedCertificate(certificate));
  });
  if (is_renewed) return absl::OkStatus();
  KL_RETURN_IF_ERROR(directory.RenewCertificates(kDefaultCertificateValidity));
  return SynchronizeLedger(directory).status();
}

// For the changes after which the operator copies the revocation list to the hosts.
absl::Status RequireCurrentRevocations(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const bool has_response, CollectRevocations(directory, directory.GetNodes()));
  if (has_response || directory.IsLocal() || !directory.IsInitialized()) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable,
                   "no node responds, so the cluster directory may lack revocations that the hosts "
                   "have; start a node, or see `keylease cluster status` for the cause");
}

Task<absl::StatusOr<v1::CredentialStatus>> FetchPeerCredentials(Runtime& runtime, Endpoint server) {
  KL_CO_ASSIGN_OR_RETURN(const net::Connection connection,
                         co_await net::Connect(runtime, std::move(server)));
  v1::CredentialStatus credentials;
  credentials.set_serial(connection.peer.serial);
  credentials.mutable_revocation_ids()->Add(connection.peer_revocation_ids.begin(),
                                            connection.peer_revocation_ids.end());
  co_return credentials;
}

// Describes the certificate with which `node` completes a TLS handshake. Unlike the node's status,
// that proves whose it is.
absl::StatusOr<v1::CredentialStatus> FetchPresentedCredentials(const ClusterDirectory& directory,
                                                               const v1::NodeDescription& node) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  const auto runtime = AsioRuntime::Create({tls.GetFrameCredentials()});
  return RunOnLoop(*runtime, FetchPeerCredentials(*runtime, GetEndpoint(node)));
}

// Returns the reports of those `nodes` that respond.
std::vector<NodeReport> FetchCredentialReports(const ClusterDirectory& directory,
                                               const std::vector<v1::NodeDescription>& nodes) {
  const auto client = ClusterClient::Open(directory.GetPath());
  // A renewal must also replace an unusable certificate of the operator.
  if (!client.ok() || !directory.IsInitialized() || nodes.empty()) return {};
  std::vector<NodeReport> reports = (*client)->GetNodeReports(nodes);
  std::erase_if(reports, [](const auto& report) { return !report.status.has_credentials(); });
  return reports;
}

// Adds the revocation lists in `reports` and in nodes/ to `merged`.
void AddRevocationLists(const ClusterDirectory& directory, const std::vector<NodeReport>& reports,
                        v1::Ledger& merged) {
  std::set<std::string> lists;
  for (const NodeReport& report : reports) {
    lists.insert(report.status.credentials().revocation_list());
  }
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    const v1::TlsFiles files = directory.GetNodeTlsFiles(node.name());
    lists.insert(ReadFile(GetRevocationListPath(files)).value_or(""));
  }
  ledger::MergeLedger(MakeNodeLedger(directory, MergeRevocationLists(directory, lists)), merged);
}

// Also lists the valid certificates in use that no copy has, which the next revocation of any node
// would otherwise refuse.
absl::Status MergeNodeRevocations(const ClusterDirectory& directory,
                                  const std::vector<NodeReport>& reports) {
  KL_ASSIGN_OR_RETURN(v1::Ledger merged,
                      reports.empty() ? ReadLedger(directory) : ExchangeLedger(directory));
  AddRevocationLists(directory, reports, merged);
  v1::NodeCertificates nodes = SelectNodeCertificates(directory, merged);
  const NodeAcceptance acceptance(nodes);
  const auto list_if_valid = [&](const std::string& name, const v1::CredentialStatus& credentials) {
    if (credentials.serial().empty()) return;
    v1::CertificateSet& set = (*nodes.mutable_nodes())[name];
    const auto list_serial = [&](uint64_t serial) {
      v1::ListedCertificate certificate;
      certificate.set_serial(serial);
      ledger::ListCertificate(certificate, set);
    };
    const bool is_valid = acceptance.Accepts(credentials);
    if (is_valid) list_serial(ParseSerial(credentials.serial()));
    if (migration::HasUnknownSerial(set) &&
        migration::IsUntimedRandomSerial(credentials.serial())) {
      if (!is_valid && !acceptance.Knows(credentials))
        set.add_revoked_serials(credentials.serial());
      list_serial(migration::kFoundSerialMarker);
    }
  };
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    list_if_valid(node.name(), ReadCredentialStatus(directory.GetNodeTlsFiles(node.name())));
  }
  for (const NodeReport& report : reports) {
    const auto set = nodes.nodes().find(report.description.name());
    const bool has_unknown_serial =
        set != nodes.nodes().end() && migration::HasUnknownSerial(set->second);
    if (!has_unknown_serial && acceptance.Knows(report.status.credentials())) continue;
    const auto presented = FetchPresentedCredentials(directory, report.description);
    if (presented.ok()) list_if_valid(report.description.name(), *presented);
  }
  return AddNodeCertificates(directory, nodes).status();
}

// Returns the nodes of `reports` that disagree with `expected` about a certificate.
Names ListDisagreeingNodes(const ClusterDirectory& directory,
                           const std::vector<NodeReport>& reports, const NodeAcceptance& expected) {
  const auto is_complete = [&](const std::string& list) {
    const NodeAcceptance actual(ParseNodeCertificates(list).value_or(v1::NodeCertificates()));
    return std::ranges::includes(actual.GetEntries(), expected.GetEntries()) &&
           std::ranges::all_of(reports, [&](const NodeReport& peer) {
             return actual.Accepts(peer.status.credentials()) ||
                    !expected.Accepts(peer.status.credentials());
           });
  };
  std::map<std::string, bool> is_complete_by_list;
  Names names;
  for (const NodeReport& report : reports) {
    const v1::CredentialStatus& credentials = report.status.credentials();
    const auto [entry, is_new] = is_complete_by_list.try_emplace(credentials.revocation_list());
    if (is_new) entry->second = is_complete(entry->first);
    // A metadata node reports the trust_digest of its start. etcd ignores a list that it lacked
    // then.
    const v1::TlsFiles files = directory.GetNodeTlsFiles(report.description.name());
    const bool has_no_list = credentials.trust_digest() ==
                             ComputeDigest(ReadFile(files.authority_certificate()).value_or(""));
    if (has_no_list || !entry->second || !expected.Accepts(credentials)) {
      names.push_back(report.description.name());
    }
  }
  return names;
}

absl::Status CheckSerialsAreKnown(const ClusterDirectory& directory, const std::string& node_name,
                                  const v1::CertificateSet& set) {
  if (!migration::HasUnknownSerial(set) ||
      std::ranges::none_of(directory.GetAuthority().ListTrusted(), migration::IsUntimedRandomSerial,
                           &CertificateInfo::serial)) {
    return absl::OkStatus();
  }
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format(
          "the revocation is incomplete for etcd: {0} may have a serial number of a release "
          "before 0.4.0, and the cluster directory lacks its certificate; restore that "
          "certificate as nodes/{0}/identity.pem and repeat this command, or run `keylease "
          "cluster rotate-authority`",
          node_name));
}

}  // namespace

absl::StatusOr<bool> CollectRevocations(const ClusterDirectory& directory,
                                        const std::vector<v1::NodeDescription>& nodes) {
  const std::vector<NodeReport> reports = FetchCredentialReports(directory, nodes);
  KL_RETURN_IF_ERROR(MergeNodeRevocations(directory, reports));
  return !reports.empty();
}

absl::Status UpdateLocalNodeFiles(const ClusterDirectory& directory) {
  v1::NodeCertificates nodes;
  for (const v1::NodeDescription& node : directory.GetNodes(Role::kCoordinator)) {
    // As in ExchangeLedger, a missing or unreadable copy is no error.
    const auto copy = ledger::ReadLedgerFile(directory.GetGenerationLogDirectory(node.name()) /
                                             ledger::kLedgerFileName);
    if (copy.ok()) ledger::MergeNodeCertificates(SelectNodeCertificates(directory, *copy), nodes);
  }
  KL_RETURN_IF_ERROR(AddToLedger(directory, MakeNodeLedger(directory, std::move(nodes))).status());
  // Local nodes read their lists from nodes/, so their status adds nothing.
  KL_RETURN_IF_ERROR(CollectRevocations(directory, /*nodes=*/{}).status());
  return WriteNodeRevocationLists(directory);
}

absl::StatusOr<v1::Ledger> FetchLatestLedger(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(v1::Ledger merged, ExchangeLedger(directory));
  AddRevocationLists(
      directory, FetchCredentialReports(directory, directory.GetNodes(Role::kCoordinator)), merged);
  return merged;
}

absl::Status RequireRevocationsOnHosts(const ClusterDirectory& directory) {
  if (directory.IsLocal()) return absl::OkStatus();
  const std::vector<NodeReport> reports = FetchCredentialReports(directory, directory.GetNodes());
  KL_RETURN_IF_ERROR(MergeNodeRevocations(directory, reports));
  KL_ASSIGN_OR_RETURN(const auto nodes, directory.GetAuthority().ReadRevocationList());
  const NodeAcceptance acceptance(nodes);
  if (acceptance.GetEntries().empty()) return absl::OkStatus();
  KL_RETURN_IF_ERROR(WriteNodeRevocationLists(directory));
  const Names names = ListDisagreeingNodes(directory, reports, acceptance);
  if (names.empty()) return absl::OkStatus();
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format(
          "these nodes lack the revocation list or present a revoked certificate: {}; copy "
          "nodes/NAME/*.pem to "
          "their hosts, restart the metadata nodes among them one at a time, and repeat this "
          "command after 10 s",
          fmt::join(names, ", ")));
}

absl::Status RenewClusterCertificates(const std::filesystem::path& cluster_path,
                                      std::chrono::days validity) {
  KL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockClusterDirectory(cluster_path));
  KL_ASSIGN_OR_RETURN(const ClusterDirectory directory, ClusterDirectory::Open(cluster_path));
  KL_RETURN_IF_ERROR(CollectRevocations(directory, directory.GetNodes()).status());
  KL_RETURN_IF_ERROR(directory.RenewCertificates(validity));
  return SynchronizeLedger(directory).status();
}

absl::StatusOr<RotationReport> RotateAuthority(const std::filesystem::path& cluster_path,
                                               const LaunchOptions& launch) {
  KL_ASSIGN_OR_RETURN(ClusterDirectory directory, ClusterDirectory::Open(cluster_path));
  const Authority authority = directory.GetAuthority();
  // The holder of the lock may complete the rotation that this call is meant to continue.
  const bool was_rotating = authority.GetRotationStage() != RotationStage::kNone;
  KL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockClusterDirectory(cluster_path));
  KL_ASSIGN_OR_RETURN(directory, ClusterDirectory::Open(cluster_path));
  KL_RETURN_IF_ERROR(RequireCurrentRevocations(directory));
  if (!was_rotating && authority.GetRotationStage() == RotationStage::kNone) {
    KL_RETURN_IF_ERROR(authority.AdvanceRotation());
  }
  RotationReport report;
  while ((report.stage = authority.GetRotationStage()) != RotationStage::kNone) {
    if (report.stage == RotationStage::kRenewingTenants) {
      KL_ASSIGN_OR_RETURN(report.pending_tenant_certificates,
                          ListOldTenantCertificates(cluster_path));
    } else {
      if (report.stage == RotationStage::kRenewingNodes) {
        KL_RETURN_IF_ERROR(RenewNodesOnce(directory));
      }
      KL_ASSIGN_OR_RETURN(report.pending_nodes, ApplyNodeFiles(cluster_path, launch));
    }
    if (!report.pending_nodes.empty() || !report.pending_tenant_certificates.empty()) break;
    KL_RETURN_IF_ERROR(authority.AdvanceRotation());
  }
  return report;
}

absl::StatusOr<RevocationReport> RevokeNode(const std::filesystem::path& cluster_path,
                                            const std::string& node_name,
                                            const LaunchOptions& launch) {
  KL_RETURN_IF_ERROR(ValidateName("node name", node_name));
  KL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockClusterDirectory(cluster_path));
  KL_ASSIGN_OR_RETURN(const ClusterDirectory directory, ClusterDirectory::Open(cluster_path));
  KL_RETURN_IF_ERROR(RequireCurrentRevocations(directory));
  KL_ASSIGN_OR_RETURN(v1::NodeCertificates nodes, AddNodeCertificates(directory, {}));
  const absl::StatusOr<v1::NodeDescription> node = directory.FindNode(node_name);
  if (!nodes.nodes().contains(node_name)) KL_RETURN_IF_ERROR(node.status());
  v1::NodeCertificates revocation;
  RevokeDerivedSerials(directory, nodes, node_name, revocation);
  v1::CertificateSet& set = (*revocation.mutable_nodes())[node_name];
  const uint64_t revocation_id =
      GenerateRevocationId(GetUnixMilliseconds(), MakeNodeListing(nodes).revocation_ids);
  set.add_revoked_serials(FormatBulkRevocation(revocation_id));
  if (node.ok()) {
    // It is the only certificate of the node that survives.
    KL_ASSIGN_OR_RETURN(
        *set.add_certificates(),
        directory.RenewNodeCertificate(node_name, kDefaultCertificateValidity, {revocation_id}));
    // A local node then stays connected. One that fails to do so must not prevent its revocation.
    if (directory.IsLocal()) ApplyNodeFiles(cluster_path, launch).IgnoreError();
  }
  // With the earlier bulk revocations, a merge into an older list keeps the new certificate.
  set.mutable_revoked_serials()->MergeFrom((*nodes.mutable_nodes())[node_name].revoked_serials());
  KL_ASSIGN_OR_RETURN(nodes, AddNodeCertificates(directory, revocation));
  KL_RETURN_IF_ERROR(SynchronizeLedger(directory).status());
  KL_RETURN_IF_ERROR(WriteNodeRevocationLists(directory));
  RevocationReport report;
  for (const std::string& entry : nodes.nodes().at(node_name).revoked_serials()) {
    if (IsBulkRevocation(entry) || migration::IsSerialMarker(entry)) continue;
    report.revoked_serials.push_back(entry);
  }
  KL_ASSIGN_OR_RETURN(report.pending_nodes, ApplyNodeFiles(cluster_path, launch));
  // The role of a removed node is unknown.
  if (!node.ok() || IsEtcdClientRole(*ParseRole(node->role()))) {
    KL_RETURN_IF_ERROR(CheckSerialsAreKnown(directory, node_name, nodes.nodes().at(node_name)));
  }
  return report;
}

}  // namespace keylease::deployment
