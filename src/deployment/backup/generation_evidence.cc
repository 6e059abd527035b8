#include "deployment/backup/generation_evidence.h"

#include <algorithm>
#include <chrono>

#include "base/status.h"
#include "keylease/v1/coordinator.grpc.pb.h"
#include "net/grpc/rpc.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "tenancy/key_restrictions.h"

namespace keylease::deployment {
namespace {

constexpr std::chrono::seconds kCallTimeout{20};
// A response has up to 32 MiB.
constexpr std::chrono::seconds kFingerprintTimeout{300};

}  // namespace

absl::StatusOr<GenerationEvidence> ReadGenerationEvidence(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  GenerationEvidence evidence;
  for (const v1::NodeDescription& node : directory.GetNodes(Role::kCoordinator)) {
    const absl::StatusOr<v1::GenerationLog> log =
        CallUnary(*v1::Operator::NewStub(tls.CreateChannel(GetEndpoint(node))),
                  &v1::Operator::Stub::GetGenerationLog, {}, kCallTimeout);
    KL_RETURN_IF_ERROR(
        AddContext(log.status(), "cannot read the generation log of " + node.name()));
    evidence.log_ids.push_back(log->id());
    for (const auto& [tenant_id, generation] : log->generations()) {
      evidence.generations[tenant_id] = std::max(evidence.generations[tenant_id], generation);
    }
    for (const auto& [tenant_id, restrictions] : log->key_restrictions()) {
      MergeCommittedRestrictions(restrictions, evidence.key_restrictions[tenant_id]);
    }
  }
  std::ranges::sort(evidence.log_ids);
  return evidence;
}

absl::Status VisitArchivedFingerprints(
    const ClusterDirectory& directory, const std::vector<std::string>& tenant_ids,
    const std::function<absl::Status(const std::string& tenant_id, const v1::SealFingerprint&)>&
        visitor) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  for (const v1::NodeDescription& node : directory.GetNodes(Role::kCoordinator)) {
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
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
