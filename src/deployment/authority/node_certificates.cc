#include "deployment/authority/node_certificates.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_split.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/directory_ledger.h"
#include "ledger/certificate_set.h"
#include "ledger/ledger.h"
#include "migration/legacy_serials.h"
#include "net/node_revocations.h"

namespace keylease::deployment {

v1::NodeCertificates SelectNodeCertificates(const ClusterDirectory& directory,
                                            const v1::Ledger& ledger) {
  const auto entry = ledger.nodes_by_authority().find(directory.GetAuthority().GetFirstSerial());
  return entry == ledger.nodes_by_authority().end() ? v1::NodeCertificates() : entry->second;
}

v1::Ledger MakeNodeLedger(const ClusterDirectory& directory, v1::NodeCertificates nodes) {
  v1::Ledger ledger;
  (*ledger.mutable_nodes_by_authority())[directory.GetAuthority().GetFirstSerial()] =
      std::move(nodes);
  return ledger;
}

v1::NodeCertificates MergeRevocationLists(const ClusterDirectory& directory,
                                          const std::set<std::string>& lists) {
  const std::string header = "-----BEGIN X509 CRL-----";
  const std::string trusted =
      ReadFile(directory.GetOperatorTlsFiles().authority_certificate()).value_or("");
  auto merged = directory.GetAuthority().ReadRevocationList().value_or(v1::NodeCertificates());
  for (const std::string& text : lists) {
    for (const absl::string_view body : absl::StrSplit(text, header, absl::SkipEmpty())) {
      const std::string list = header + std::string(body);
      if (!IsRevocationListAuthentic(list, trusted)) continue;
      ledger::MergeNodeCertificates(ParseNodeCertificates(list).value_or(v1::NodeCertificates()),
                                    merged);
    }
  }
  return merged;
}

absl::StatusOr<v1::NodeCertificates> AddNodeCertificates(const ClusterDirectory& directory,
                                                         const v1::NodeCertificates& source) {
  const Authority authority = directory.GetAuthority();
  KL_ASSIGN_OR_RETURN(v1::NodeCertificates nodes, authority.ReadRevocationList());
  ledger::MergeNodeCertificates(source, nodes);
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger,
                      AddToLedger(directory, MakeNodeLedger(directory, std::move(nodes))));
  nodes = SelectNodeCertificates(directory, ledger);
  KL_RETURN_IF_ERROR(authority.ExtendRevocationList(nodes));
  return nodes;
}

absl::StatusOr<v1::ListedCertificate> IssueNodeCertificate(const ClusterDirectory& directory,
                                                           CertificateRequest request) {
  const Authority authority = directory.GetAuthority();
  KL_ASSIGN_OR_RETURN(v1::NodeCertificates nodes, AddNodeCertificates(directory, {}));
  std::set<uint64_t> revocation_ids = MakeNodeListing(nodes).revocation_ids;
  request.own_revocation_ids.merge(ListRevocationIds(nodes, request.name));
  revocation_ids.insert(request.own_revocation_ids.begin(), request.own_revocation_ids.end());
  request.revocation_ids.assign(revocation_ids.begin(), revocation_ids.end());
  KL_ASSIGN_OR_RETURN(const Credential credential, authority.SignCertificate(request));
  v1::ListedCertificate listed =
      MakeListedCertificate(ListCertificates(credential.certificate).at(0));
  v1::NodeCertificates added;
  v1::CertificateSet& set = (*added.mutable_nodes())[request.name];
  set = (*nodes.mutable_nodes())[request.name];
  ledger::ListCertificate(listed, set);
  KL_RETURN_IF_ERROR(AddToLedger(directory, MakeNodeLedger(directory, std::move(added))).status());
  const v1::TlsFiles files = directory.GetNodeTlsFiles(request.name);
  KL_RETURN_IF_ERROR(authority.WriteTrust(files));
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(files.identity(), credential.GetIdentityPem(), kPrivateFileMode));
  return listed;
}

bool NodeAcceptance::Accepts(const v1::CredentialStatus& credentials) const {
  const uint64_t serial = ParseSerial(credentials.serial());
  const auto& ids = credentials.revocation_ids();
  return !entries_.contains(serial) &&
         listing_.Accepts(serial, std::vector(ids.begin(), ids.end()));
}

bool NodeAcceptance::Knows(const v1::CredentialStatus& credentials) const {
  const uint64_t serial = ParseSerial(credentials.serial());
  return entries_.contains(serial) || listing_.listed_serials.contains(serial);
}

absl::Status WriteNodeRevocationLists(const ClusterDirectory& directory) {
  const Authority authority = directory.GetAuthority();
  KL_ASSIGN_OR_RETURN(const v1::NodeCertificates nodes, authority.ReadRevocationList());
  const NodeAcceptance acceptance(nodes);
  if (acceptance.GetEntries().empty()) return absl::OkStatus();
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    const v1::TlsFiles files = directory.GetNodeTlsFiles(node.name());
    const v1::CredentialStatus credentials = ReadCredentialStatus(files);
    // The operator may have moved the node's files to its host.
    if (credentials.serial().empty()) continue;
    KL_RETURN_IF_ERROR(
        acceptance.Accepts(credentials)
            ? authority.WriteRevocationList(files)
            : directory.RenewNodeCertificate(node.name(), kDefaultCertificateValidity).status());
  }
  return absl::OkStatus();
}

void RevokeDerivedSerials(const ClusterDirectory& directory, const v1::NodeCertificates& nodes,
                          const std::string& node_name, v1::NodeCertificates& revocation) {
  // The node's first bulk revocation has added them.
  if (!ListRevocationIds(nodes, node_name).empty()) return;
  const std::set<uint64_t> entries = ListRevocationEntries(nodes);
  for (const CertificateInfo& authority : directory.GetAuthority().ListTrusted()) {
    for (const std::string& serial :
         migration::ListDerivedNodeSerials(authority.serial, node_name, entries)) {
      // Most were never issued, so they are not reported as the node's.
      (*revocation.mutable_nodes())[""].add_revoked_serials(serial);
    }
  }
}

absl::Status ReplaceAllNodeCertificates(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const v1::NodeCertificates nodes, AddNodeCertificates(directory, {}));
  const std::string entry = FormatBulkRevocation(
      GenerateRevocationId(GetUnixMilliseconds(), MakeNodeListing(nodes).revocation_ids));
  v1::NodeCertificates revocation;
  for (const auto& [name, set] : nodes.nodes()) {
    (*revocation.mutable_nodes())[name].add_revoked_serials(entry);
    if (!name.empty()) RevokeDerivedSerials(directory, nodes, name, revocation);
  }
  KL_RETURN_IF_ERROR(AddNodeCertificates(directory, revocation).status());
  return WriteNodeRevocationLists(directory);
}

}  // namespace keylease::deployment
