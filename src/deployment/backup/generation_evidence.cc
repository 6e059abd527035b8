#include "deployment/backup/generation_evidence.h"

#include <algorithm>
#include <chrono>

#include "base/deterministic_serialization.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/status.h"
#include "deployment/authority/tenant_facts.h"
#include "keylease/v1/coordinator.grpc.pb.h"
#include "net/grpc/rpc.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "tenancy/key_restrictions.h"
#include "tenancy/retention_period.h"

namespace keylease::deployment {
namespace {

constexpr std::chrono::seconds kCallTimeout{20};
// A response has up to 32 MiB.
constexpr std::chrono::seconds kFingerprintTimeout{300};
// In the cluster directory. It has a file for each coordinator.
constexpr char kLogIdDirectory[] = "generation-log-ids";
// In the cluster directory. It has the logs of removed coordinators, each named by its SHA-256.
constexpr char kRemovedLogDirectory[] = "removed-generation-logs";

using FingerprintVisitor =
    std::function<absl::Status(const std::string& tenant_id, const v1::SealFingerprint&)>;

absl::StatusOr<v1::GenerationLog> FetchLog(const TlsContext& tls, const v1::NodeDescription& node) {
  absl::StatusOr<v1::GenerationLog> log =
      CallUnary(*v1::Operator::NewStub(tls.CreateChannel(GetEndpoint(node))),
                &v1::Operator::Stub::GetGenerationLog, {}, kCallTimeout);
  KL_RETURN_IF_ERROR(AddContext(log.status(), "cannot read the generation log of " + node.name()));
  return log;
}

void AddLogEntries(const v1::GenerationLog& log, GenerationEvidence& evidence) {
  for (const auto& [tenant_id, generation] : log.generations()) {
    evidence.generations[tenant_id] = std::max(evidence.generations[tenant_id], generation);
  }
  for (const auto& [tenant_id, restrictions] : log.key_restrictions()) {
    MergeCommittedRestrictions(restrictions, evidence.key_restrictions[tenant_id]);
  }
  evidence.retention_periods.insert(log.retention_periods().begin(), log.retention_periods().end());
}

// Skips a file that is unreadable or corrupt. The ledger then has a generation that every log
// lacks, for which AreLogsComplete returns false.
void AddRemovedLogEntries(const ClusterDirectory& directory, GenerationEvidence& evidence) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory.GetPath() / kRemovedLogDirectory, error),
       end;
       !error && entry != end; entry.increment(error)) {
    const std::string bytes = ReadFile(entry->path()).value_or("");
    if (entry->path().filename() != EncodeHex(ComputeDigest(bytes))) continue;
    const auto log =
        ParseVersioned<v1::GenerationLog, kGenerationLogVersion>("generation log", bytes);
    if (log.ok()) AddLogEntries(*log, evidence);
  }
}

absl::Status VisitFingerprintsOfNode(const TlsContext& tls, const v1::NodeDescription& node,
                                     const std::vector<std::string>& tenant_ids,
                                     const FingerprintVisitor& visitor) {
  const auto stub = v1::Operator::NewStub(tls.CreateChannel(GetEndpoint(node)));
  for (const std::string& tenant_id : tenant_ids) {
    v1::ListArchivedFingerprintsRequest request;
    request.set_tenant(tenant_id);
    const absl::StatusOr<v1::ListSealFingerprintsResponse> response = CallUnary(
        *stub, &v1::Operator::Stub::ListArchivedFingerprints, request, kFingerprintTimeout);
    KL_RETURN_IF_ERROR(
        AddContext(response.status(), "cannot read the SEAL fingerprints of " + node.name()));
    for (const v1::SealFingerprint& fingerprint : response->fingerprints()) {
      KL_RETURN_IF_ERROR(visitor(tenant_id, fingerprint));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<GenerationEvidence> ReadGenerationEvidence(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  GenerationEvidence evidence;
  for (const v1::NodeDescription& node : directory.GetNodes(Role::kCoordinator)) {
    const absl::StatusOr<v1::GenerationLog> log = FetchLog(tls, node);
    KL_RETURN_IF_ERROR(log.status());
    evidence.log_ids.push_back(log->id());
    AddLogEntries(*log, evidence);
  }
  AddRemovedLogEntries(directory, evidence);
  std::ranges::sort(evidence.log_ids);
  return evidence;
}

absl::Status SaveRemovedGenerationLogs(const ClusterDirectory& directory,
                                       const std::vector<std::string>& names) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  const std::filesystem::path path = directory.GetPath() / kRemovedLogDirectory;
  KL_RETURN_IF_ERROR(CreateDirectories(path));
  for (const std::string& name : names) {
    KL_ASSIGN_OR_RETURN(const v1::NodeDescription node, directory.FindNode(name));
    KL_ASSIGN_OR_RETURN(const v1::GenerationLog log, FetchLog(tls, node));
    const std::string bytes = SerializeDeterministically(log);
    KL_RETURN_IF_ERROR(
        WriteFileAtomically(path / EncodeHex(ComputeDigest(bytes)), bytes, kPrivateFileMode));
  }
  return absl::OkStatus();
}

absl::Status SaveGenerationLogIds(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  KL_RETURN_IF_ERROR(CreateDirectories(directory.GetPath() / kLogIdDirectory));
  for (const v1::NodeDescription& node : directory.GetNodes(Role::kCoordinator)) {
    const std::filesystem::path path = directory.GetPath() / kLogIdDirectory / node.name();
    const absl::StatusOr<v1::GenerationLog> log = FetchLog(tls, node);
    if (log.ok() && ReadFile(path).value_or("") != log->id()) {
      KL_RETURN_IF_ERROR(WriteFileAtomically(path, log->id()));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> ListGenerationLogIds(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  std::vector<std::string> ids;
  for (const v1::NodeDescription& node : directory.GetNodes(Role::kCoordinator)) {
    const absl::StatusOr<v1::GenerationLog> log = FetchLog(tls, node);
    const absl::StatusOr<std::string> id =
        log.ok() ? log->id() : ReadFile(directory.GetPath() / kLogIdDirectory / node.name());
    if (!id.ok()) return log.status();
    ids.push_back(*id);
  }
  std::ranges::sort(ids);
  return ids;
}

bool AreLogsComplete(const GenerationEvidence& evidence, const BackupContents& backup,
                     const v1::Ledger& ledger) {
  const v1::BackupIndex& index = backup.GetIndex();
  if (evidence.log_ids.empty() ||
      !std::ranges::equal(evidence.log_ids, index.generation_log_ids())) {
    return false;
  }
  // A block-level snapshot keeps a log's identifier. Its rollback shows only in a later generation
  // that the ledger has and every log lacks.
  return std::ranges::all_of(backup.GetTenants(), [&](const auto& entry) {
    const auto& [tenant_id, tenant] = entry;
    const auto logged = evidence.generations.find(tenant_id);
    return tenant.state() != v1::TENANT_STATE_ACTIVE ||
           GetTenantFacts(ledger, tenant_id).generation() <=
               std::max({tenant.current().identity().generation(), tenant.min_generation(),
                         GetTenantFacts(index.ledger(), tenant_id).generation(),
                         logged == evidence.generations.end() ? 0 : logged->second});
  });
}

std::optional<v1::RetentionPeriods> FindNewestPeriods(const GenerationEvidence& evidence,
                                                      const std::string& tenant_id,
                                                      uint64_t saved_revision,
                                                      uint64_t current_revision) {
  // The last change is the last one of some log. Revisions do not show of which, because a leader
  // that lacked the ledger may have given a later change a lower one.
  std::optional<v1::RetentionPeriods> longest;
  for (auto [entry, end] = evidence.retention_periods.equal_range(tenant_id); entry != end;
       ++entry) {
    const v1::RetentionPeriods& periods = entry->second;
    if (periods.revision() <= saved_revision) continue;
    if (!longest) longest = periods;
    ExtendPeriods(periods, *longest);
    longest->set_revision(std::max(longest->revision(), periods.revision()));
  }
  // No log has the changes that release 0.5.0 has acknowledged.
  return longest && longest->revision() >= current_revision ? longest : std::nullopt;
}

absl::Status VisitArchivedFingerprints(const ClusterDirectory& directory,
                                       const std::vector<std::string>& tenant_ids,
                                       const FingerprintVisitor& visitor) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  for (const v1::NodeDescription& node : directory.GetNodes(Role::kCoordinator)) {
    KL_RETURN_IF_ERROR(VisitFingerprintsOfNode(tls, node, tenant_ids, visitor));
  }
  return absl::OkStatus();
}

absl::Status HandOverFingerprints(const ClusterDirectory& directory,
                                  const std::vector<std::string>& names,
                                  const std::vector<std::string>& tenant_ids) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  const auto send_fingerprint = [&](const std::string& tenant_id, v1::SealFingerprint fingerprint) {
    fingerprint.mutable_identity()->set_tenant(tenant_id);
    absl::Status status;
    for (const v1::NodeDescription& node : directory.GetNodes(Role::kCoordinator)) {
      if (node.cell() != kMainShard) continue;
      status =
          AddContext(CallUnary(*v1::Operator::NewStub(tls.CreateChannel(GetEndpoint(node))),
                               &v1::Operator::Stub::ArchiveFingerprint, fingerprint, kCallTimeout)
                         .status(),
                     "cannot give a SEAL fingerprint to " + node.name());
      if (status.ok()) break;
    }
    return status;
  };
  for (const std::string& name : names) {
    KL_ASSIGN_OR_RETURN(const v1::NodeDescription node, directory.FindNode(name));
    KL_RETURN_IF_ERROR(VisitFingerprintsOfNode(tls, node, tenant_ids, send_fingerprint));
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
