#include "deployment/authority/directory_ledger.h"

#include <chrono>
#include <future>
#include <vector>

#include "base/status.h"
#include "deployment/directory_lock.h"
#include "keylease/v1/coordinator.grpc.pb.h"
#include "ledger/ledger.h"
#include "migration/ledger_conversion.h"
#include "net/grpc/rpc.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "tenancy/tenant_id.h"

namespace keylease::deployment {
namespace {

constexpr char kLockFile[] = "ledger.lock";
constexpr std::chrono::seconds kCallTimeout{3};

// Without a cluster identifier, a coordinator's disk may be from another cluster of an earlier
// release, whose tenants have the same identifiers.
void RemoveAmbiguousTenants(v1::Ledger& copy) {
  auto& tenants = *copy.mutable_tenants();
  for (auto entry = tenants.begin(); entry != tenants.end();) {
    entry = IsRandomTenantId(entry->first) ? std::next(entry) : tenants.erase(entry);
  }
}

}  // namespace

absl::StatusOr<v1::Ledger> ReadLedger(const ClusterDirectory& directory) {
  absl::StatusOr<v1::Ledger> stored =
      ledger::ReadLedgerFile(directory.GetPath() / ledger::kLedgerFileName);
  if (HasErrorCode(stored.status(), ErrorCode::kNotFound)) {
    return migration::ConvertClusterDirectory(directory.GetPath(),
                                              directory.GetAuthority().GetFirstSerial());
  }
  if (!HasErrorCode(stored.status(), ErrorCode::kDataLoss)) return stored;
  return MakeError(ErrorCode::kDataLoss,
                   std::string(stored.status().message()) +
                       "; replace it with any earlier copy or remove it, and run `keylease cluster "
                       "init`, which adds the coordinators' copies");
}

absl::StatusOr<v1::Ledger> AddToLedger(const ClusterDirectory& directory,
                                       const v1::Ledger& source) {
  const std::filesystem::path path = directory.GetPath() / ledger::kLedgerFileName;
  KL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockFile(directory.GetPath() / kLockFile));
  KL_ASSIGN_OR_RETURN(v1::Ledger merged, ReadLedger(directory));
  std::error_code ignored;
  if (ledger::MergeLedger(source, merged) || !std::filesystem::exists(path, ignored)) {
    KL_RETURN_IF_ERROR(ledger::WriteLedgerFile(path, merged));
  }
  return merged;
}

absl::StatusOr<v1::Ledger> ExchangeLedger(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(v1::Ledger merged, ReadLedger(directory));
  const absl::StatusOr<TlsContext> tls = TlsContext::Load(directory.GetOperatorTlsFiles());
  // A renewal must also replace an unusable certificate of the operator.
  if (!tls.ok()) return merged;
  v1::Ledger request = merged;
  request.set_cluster_id(directory.GetClusterId());
  std::vector<std::future<absl::StatusOr<v1::Ledger>>> responses;
  for (const v1::NodeDescription& node : directory.GetNodes(Role::kCoordinator)) {
    responses.push_back(std::async(std::launch::async, [&, endpoint = GetEndpoint(node)] {
      return CallUnary(*v1::Operator::NewStub(tls->CreateChannel(endpoint)),
                       &v1::Operator::Stub::MergeLedger, request, kCallTimeout);
    }));
  }
  for (auto& response : responses) {
    v1::Ledger copy = response.get().value_or(v1::Ledger());
    if (directory.GetClusterId().empty()) RemoveAmbiguousTenants(copy);
    ledger::MergeLedger(copy, merged);
  }
  return merged;
}

absl::StatusOr<v1::Ledger> SynchronizeLedger(const ClusterDirectory& directory) {
  KL_ASSIGN_OR_RETURN(const v1::Ledger merged, ExchangeLedger(directory));
  return AddToLedger(directory, merged);
}

}  // namespace keylease::deployment
