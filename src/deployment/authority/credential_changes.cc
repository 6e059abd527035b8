#include "deployment/authority/credential_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <set>
#include <thread>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/tenants.h"
#include "deployment/directory_lock.h"
#include "deployment/topology/local_cluster.h"
#include "deployment/topology/node_restart.h"
#include "net/credential_monitor.h"
#include "net/frames/connection.h"
#include "net/node.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "tenancy/tenant_id.h"

namespace keylease::deployment {
namespace {

using Names = std::vector<std::string>;

constexpr std::chrono::milliseconds kPollInterval{250};

// Whether a node may keep `serial`, if its identity is only on its host.
bool IsAcceptableSerial(const Authority& authority, const std::string& node_name,
                        const std::string& serial) {
  // The next stage ends the trust in the old authority's certificates.
  if (authority.GetRotationStage() == RotationStage::kRenewingNodes) {
    return authority.IsNewestNodeSerial(node_name, serial);
  }
  const absl::StatusOr<std::set<uint64_t>> revoked_serials = authority.ReadRevokedSerials();
  return revoked_serials.ok() && !revoked_serials->contains(ParseSerial(serial));
}

bool IsCurrent(const ClusterDirectory& directory, const NodeReport& report) {
  // A local node reads its files when it starts.
  if (directory.IsLocal() && report.state == NodeState::kDown) return true;
  const v1::CredentialStatus expected =
      ReadCredentialStatus(directory.GetNodeTlsFiles(report.description.name()));
  const v1::CredentialStatus& actual = report.status.credentials();
  if (actual.trust_digest() != expected.trust_digest()) return false;
  return expected.serial().empty() ? IsAcceptableSerial(directory.GetAuthority(),
                                                        report.description.name(), actual.serial())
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
  Names names;
  for (const v1::TenantRecord& tenant : shard.tenants()) {
    for (const CertificateInfo& certificate : ListValidCertificates(directory, tenant)) {
      if (directory.GetAuthority().IsIssuedByNewest(certificate)) continue;
      names.push_back(fmt::format("{}/{}", GetNameOfTenant(tenant.name()), certificate.serial));
    }
  }
  return names;
}

// The operator's certificate is renewed last, so it shows whether the renewal was interrupted.
absl::Status RenewNodesOnce(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const std::string pem, ReadFile(directory.GetOperatorTlsFiles().identity()));
  const bool is_renewed = std::ranges::any_of(ListCertificates(pem), [&](const auto& certificate) {
    return directory.GetAuthority().IsIssuedByNewest(certificate);
  });
  return is_renewed ? absl::OkStatus() : directory.RenewCertificates(kDefaultCertificateValidity);
}

// For the changes after which the operator copies the revocation list to the hosts.
absl::Status RequireCurrentRevocations(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const bool has_response, CollectRevocations(directory, directory.GetNodes()));
  if (has_response || directory.IsLocal() || !directory.IsInitialized()) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable,
                   "no node responds, so the cluster directory may lack revocations that the hosts "
                   "have; start a node, or see `keylease cluster status` for the cause");
}

Task<absl::StatusOr<std::string>> FetchPeerSerial(Runtime& runtime, Endpoint server) {
  KL_CO_ASSIGN_OR_RETURN(const net::Connection connection,
                         co_await net::Connect(runtime, std::move(server)));
  co_return connection.peer.serial;
}

// Returns the serial number of the certificate with which `node` completes a TLS handshake.
absl::StatusOr<std::string> FetchPresentedSerial(const ClusterDirectory& directory,
                                                 const v1::NodeDescription& node) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  const auto runtime = AsioRuntime::Create({tls.GetFrameCredentials()});
  return RunOnLoop(*runtime, FetchPeerSerial(*runtime, GetEndpoint(node)));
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

std::set<std::string> ReadNodeRevocationLists(const ClusterDirectory& directory,
                                              const std::vector<NodeReport>& reports) {
  std::set<std::string> lists;
  for (const NodeReport& report : reports) {
    lists.insert(report.status.credentials().revocation_list());
  }
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    const v1::TlsFiles files = directory.GetNodeTlsFiles(node.name());
    lists.insert(ReadFile(GetRevocationListPath(files)).value_or(""));
  }
  return lists;
}

// A random serial number cannot be derived once its node has stopped. Unlike the node's status, a
// handshake proves whose it is.
void RecordUnknownSerial(const ClusterDirectory& directory, const NodeReport& report) {
  const Authority authority = directory.GetAuthority();
  const std::string& name = report.description.name();
  const std::string& reported_serial = report.status.credentials().serial();
  if (!authority.TrustsRandomSerials() ||
      reported_serial == ReadCredentialStatus(directory.GetNodeTlsFiles(name)).serial() ||
      (std::ranges::count(authority.ListNodeSerials(name), reported_serial) > 0 &&
       !authority.IsCertificateMissing(name, directory.GetNodeTlsFiles(name)))) {
    return;
  }
  const absl::StatusOr<std::string> serial = FetchPresentedSerial(directory, report.description);
  if (serial.ok()) authority.RecordPresentedSerial(name, *serial).IgnoreError();
}

absl::Status MergeNodeRevocations(const ClusterDirectory& directory,
                                  const std::vector<NodeReport>& reports) {
  const Authority authority = directory.GetAuthority();
  for (const NodeReport& report : reports) {
    const std::string& name = report.description.name();
    // The authority's directory may be read-only, and then issues no node certificate.
    authority
        .RecordReportedSerial(name, directory.GetNodeTlsFiles(name),
                              report.status.credentials().serial())
        .IgnoreError();
    RecordUnknownSerial(directory, report);
  }
  return authority.MergeRevocationLists(ReadNodeRevocationLists(directory, reports));
}

bool AppliesRevocations(const ClusterDirectory& directory, const NodeReport& report,
                        const std::set<uint64_t>& revoked_serials) {
  const v1::CredentialStatus& credentials = report.status.credentials();
  std::vector<uint64_t> serials =
      ParseRevocationList(credentials.revocation_list()).value_or(std::vector<uint64_t>());
  std::ranges::sort(serials);
  // A metadata node reports the trust_digest of its start. etcd ignores a list that it lacked then.
  const v1::TlsFiles files = directory.GetNodeTlsFiles(report.description.name());
  const bool has_no_list = credentials.trust_digest() ==
                           ComputeDigest(ReadFile(files.authority_certificate()).value_or(""));
  return !has_no_list && std::ranges::includes(serials, revoked_serials) &&
         !revoked_serials.contains(ParseSerial(credentials.serial()));
}

// Fails if the node may have a certificate whose serial number is neither recorded nor derived.
absl::Status CheckSerialsAreKnown(const ClusterDirectory& directory, const std::string& node_name) {
  const Authority authority = directory.GetAuthority();
  const bool is_missing =
      directory.FindNode(node_name).ok() &&
      authority.IsCertificateMissing(node_name, directory.GetNodeTlsFiles(node_name));
  if (!authority.TrustsRandomSerials() || (!is_missing && !authority.HasUnknownSerial(node_name))) {
    return absl::OkStatus();
  }
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("{0} may have a serial number of an earlier release, and the cluster directory "
                  "lacks its certificate; restore that certificate as nodes/{0}/identity.pem, or "
                  "run `keylease cluster rotate-authority`",
                  node_name));
}

}  // namespace

absl::StatusOr<bool> CollectRevocations(const ClusterDirectory& directory,
                                        const std::vector<v1::NodeDescription>& nodes) {
  const std::vector<NodeReport> reports = FetchCredentialReports(directory, nodes);
  KL_RETURN_IF_ERROR(MergeNodeRevocations(directory, reports));
  return !reports.empty();
}

std::string FetchLatestRevocationList(const ClusterDirectory& directory) {
  const auto parse_serials = [](const std::string& list) {
    const auto serials = ParseRevocationList(list).value_or(std::vector<uint64_t>());
    return std::set<uint64_t>(serials.begin(), serials.end());
  };
  const v1::TlsFiles files = directory.GetOperatorTlsFiles();
  const std::string trusted = ReadFile(files.authority_certificate()).value_or("");
  std::string latest_list = ReadFile(GetRevocationListPath(files)).value_or("");
  std::set<std::string> lists = ReadNodeRevocationLists(
      directory, FetchCredentialReports(directory, directory.GetNodes(Role::kCoordinator)));
  std::erase_if(lists, [&](const auto& list) { return !IsRevocationListAuthentic(list, trusted); });
  std::set<uint64_t> known_serials = parse_serials(latest_list);
  for (const std::string& list : lists) {
    std::set<uint64_t> serials = parse_serials(list);
    if (!std::ranges::includes(serials, known_serials)) continue;
    latest_list = list;
    known_serials = std::move(serials);
  }
  // A restore ignores a list that a retired authority has signed.
  if (!IsRevocationListAuthentic(latest_list, trusted)) known_serials.clear();
  for (const std::string& list : lists) {
    std::set<uint64_t> serials = parse_serials(list);
    if (!std::ranges::includes(known_serials, serials)) latest_list += "\n" + list;
    known_serials.merge(serials);
  }
  return latest_list;
}

absl::Status WriteNodeRevocationLists(const ClusterDirectory& directory) {
  const Authority authority = directory.GetAuthority();
  KL_ASSIGN_OR_RETURN(const std::set<uint64_t> revoked_serials, authority.ReadRevokedSerials());
  if (revoked_serials.empty()) return absl::OkStatus();
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    const v1::TlsFiles files = directory.GetNodeTlsFiles(node.name());
    const std::string serial = ReadCredentialStatus(files).serial();
    // The operator may have moved the node's files to its host.
    if (serial.empty()) continue;
    KL_RETURN_IF_ERROR(
        revoked_serials.contains(ParseSerial(serial))
            ? directory.RenewNodeCertificate(node.name(), kDefaultCertificateValidity)
            : authority.WriteRevocationList(files));
  }
  return absl::OkStatus();
}

absl::Status RequireRevocationsOnHosts(const ClusterDirectory& directory) {
  if (directory.IsLocal()) return absl::OkStatus();
  const std::vector<NodeReport> reports = FetchCredentialReports(directory, directory.GetNodes());
  KL_RETURN_IF_ERROR(MergeNodeRevocations(directory, reports));
  KL_ASSIGN_OR_RETURN(const auto revoked_serials, directory.GetAuthority().ReadRevokedSerials());
  if (revoked_serials.empty()) return absl::OkStatus();
  KL_RETURN_IF_ERROR(WriteNodeRevocationLists(directory));
  Names names;
  for (const NodeReport& report : reports) {
    if (AppliesRevocations(directory, report, revoked_serials)) continue;
    names.push_back(report.description.name());
  }
  if (names.empty()) return absl::OkStatus();
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format(
          "these nodes accept or present a revoked certificate: {}; copy nodes/NAME/*.pem to "
          "their hosts, restart the metadata nodes among them one at a time, and repeat this "
          "command after 10 s",
          fmt::join(names, ", ")));
}

absl::Status RenewClusterCertificates(const std::filesystem::path& cluster_path,
                                      std::chrono::days validity) {
  KL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockClusterDirectory(cluster_path));
  KL_ASSIGN_OR_RETURN(const ClusterDirectory directory, ClusterDirectory::Open(cluster_path));
  KL_RETURN_IF_ERROR(CollectRevocations(directory, directory.GetNodes()).status());
  return directory.RenewCertificates(validity);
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
  const Authority authority = directory.GetAuthority();
  KL_RETURN_IF_ERROR(
      authority.RecordNodeCertificate(node_name, directory.GetNodeTlsFiles(node_name)));
  const absl::StatusOr<v1::NodeDescription> node = directory.FindNode(node_name);
  // The operator may have moved the node's files to its host.
  if (authority.ListNodeSerials(node_name).empty() && !authority.HasUnknownSerial(node_name)) {
    KL_RETURN_IF_ERROR(node.status());
  }
  KL_RETURN_IF_ERROR(RequireCurrentRevocations(directory));
  // An old copy of the directory cannot derive the random serial numbers of earlier releases.
  if (node.ok() && directory.IsInitialized()) {
    const absl::StatusOr<std::string> serial = FetchPresentedSerial(directory, *node);
    if (serial.ok()) KL_RETURN_IF_ERROR(authority.RecordPresentedSerial(node_name, *serial));
  }
  RevocationReport report{.revoked_serials = authority.ListNodeSerials(node_name)};
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> serials,
                      authority.ListPossibleNodeSerials(node_name, report.revoked_serials));
  const absl::Status completeness = CheckSerialsAreKnown(directory, node_name);
  if (report.revoked_serials.empty()) {
    KL_RETURN_IF_ERROR(completeness);
    report.revoked_serials = serials;
  }
  // Without the record of HasUnknownSerial, a new identity would hide the missing one from a
  // repetition.
  if (node.ok() && (completeness.ok() || authority.HasUnknownSerial(node_name))) {
    KL_RETURN_IF_ERROR(
        directory.RenewNodeCertificate(node_name, kDefaultCertificateValidity, serials));
    // A local node then stays connected. One that fails to do so must not prevent its revocation.
    if (directory.IsLocal()) ApplyNodeFiles(cluster_path, launch).IgnoreError();
  }
  KL_RETURN_IF_ERROR(authority.RevokeSerials(serials));
  const auto pending_nodes = ApplyNodeFiles(cluster_path, launch);
  KL_RETURN_IF_ERROR(completeness);
  KL_ASSIGN_OR_RETURN(report.pending_nodes, pending_nodes);
  return report;
}

}  // namespace keylease::deployment
