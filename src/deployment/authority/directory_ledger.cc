#include "deployment/authority/directory_ledger.h"

#include <fmt/format.h>

#include <chrono>
#include <future>
#include <thread>
#include <vector>

#include "absl/algorithm/container.h"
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
constexpr std::chrono::milliseconds kRetryInterval{200};

// Without a cluster identifier, a coordinator's disk may be from another cluster of an earlier
// release, whose tenants have the same identifiers.
void RemoveAmbiguousTenants(v1::Ledger& copy) {
  auto& tenants = *copy.mutable_tenants();
  for (auto entry = tenants.begin(); entry != tenants.end();) {
    entry = IsRandomTenantId(entry->first) ? std::next(entry) : tenants.erase(entry);
  }
}

// The outcome of the exchange with one coordinator. Each failure is empty if there was none.
struct CoordinatorOutcome {
  std::string name;
  // Only a failure that a repetition may end.
  std::string call_failure;
  std::string read_failure;
  std::string write_failure;
};

absl::StatusOr<v1::Ledger> ReadLocalCopy(const ClusterDirectory& directory,
                                         const std::string& name) {
  absl::StatusOr<v1::Ledger> copy =
      ledger::ReadLedgerFile(directory.GetGenerationLogDirectory(name) / ledger::kLedgerFileName);
  // The coordinator would discard such a file too.
  const bool has_no_entries = copy.ok() ? copy->cluster_id() != directory.GetClusterId()
                                        : HasErrorCode(copy.status(), ErrorCode::kNotFound);
  return has_no_entries ? v1::Ledger() : copy;
}

// Sends `merged` to each coordinator, and adds their copies to it.
std::vector<CoordinatorOutcome> ExchangeOnce(const ClusterDirectory& directory,
                                             v1::Ledger& merged) {
  // This is no error, because a renewal must also replace an unusable certificate of the operator.
  const absl::StatusOr<TlsContext> tls = TlsContext::Load(directory.GetOperatorTlsFiles());
  v1::Ledger request = merged;
  request.set_cluster_id(directory.GetClusterId());
  const auto call_coordinator = [&](const v1::NodeDescription& node) -> absl::StatusOr<v1::Ledger> {
    KL_RETURN_IF_ERROR(tls.status());
    return CallUnary(*v1::Operator::NewStub(tls->CreateChannel(GetEndpoint(node))),
                     &v1::Operator::Stub::MergeLedger, request, kCallTimeout);
  };
  std::vector<CoordinatorOutcome> outcomes;
  std::vector<std::future<absl::StatusOr<v1::Ledger>>> responses;
  for (const v1::NodeDescription& node : directory.GetNodes(Role::kCoordinator)) {
    outcomes.push_back({.name = node.name()});
    responses.push_back(std::async(std::launch::async, call_coordinator, node));
  }
  for (size_t index = 0; index < outcomes.size(); ++index) {
    CoordinatorOutcome& outcome = outcomes[index];
    const auto describe_failure = [&](std::string_view reason) {
      return reason.empty() ? "" : fmt::format("{}: {}", outcome.name, reason);
    };
    absl::StatusOr<v1::Ledger> copy = responses[index].get();
    outcome.write_failure =
        describe_failure(copy.ok() ? copy->write_failure() : copy.status().ToString());
    if (IsRetryable(copy.status())) outcome.call_failure = outcome.write_failure;
    if (!copy.ok() && directory.IsLocal()) copy = ReadLocalCopy(directory, outcome.name);
    outcome.read_failure =
        describe_failure(copy.ok() ? fmt::to_string(fmt::join(copy->read_failures(), "; "))
                                   : copy.status().ToString());
    if (!copy.ok()) continue;
    if (directory.GetClusterId().empty()) RemoveAmbiguousTenants(*copy);
    ledger::MergeLedger(*copy, merged);
  }
  return outcomes;
}

absl::Status CheckRequirement(const ExchangeRequirement& requirement,
                              const std::vector<CoordinatorOutcome>& outcomes) {
  std::vector<std::string> write_failures;
  for (const CoordinatorOutcome& outcome : outcomes) {
    if (requirement.reaches_all && !outcome.call_failure.empty()) {
      return MakeError(ErrorCode::kUnavailable,
                       "cannot exchange the ledger with " + outcome.call_failure);
    }
    if (absl::c_linear_search(requirement.read_names, outcome.name) &&
        !outcome.read_failure.empty()) {
      return MakeError(ErrorCode::kUnavailable,
                       fmt::format("cannot read the ledger of {}; it may have the only copy of an "
                                   "entry, so repair or replace that node, and repeat this command",
                                   outcome.read_failure));
    }
    if (!outcome.write_failure.empty()) write_failures.push_back(outcome.write_failure);
  }
  if (!requirement.is_saved || write_failures.size() < outcomes.size()) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("the change is in effect and in the cluster directory, but no "
                               "coordinator has saved it in its ledger ({}); remove the cause, and "
                               "repeat this command",
                               fmt::join(write_failures, "; ")));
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

absl::StatusOr<v1::Ledger> ExchangeLedger(const ClusterDirectory& directory,
                                          const ExchangeRequirement& requirement) {
  KL_ASSIGN_OR_RETURN(v1::Ledger merged, ReadLedger(directory));
  const auto deadline = std::chrono::steady_clock::now() + requirement.timeout;
  std::vector<CoordinatorOutcome> outcomes;
  for (;; std::this_thread::sleep_for(kRetryInterval)) {
    outcomes = ExchangeOnce(directory, merged);
    absl::Status status = CheckRequirement(requirement, outcomes);
    if (status.ok()) break;
    if (std::chrono::steady_clock::now() >= deadline) return status;
  }
  for (const CoordinatorOutcome& outcome : outcomes) {
    if (!outcome.read_failure.empty()) merged.add_read_failures(outcome.read_failure);
  }
  return merged;
}

absl::StatusOr<v1::Ledger> SynchronizeLedger(const ClusterDirectory& directory,
                                             const ExchangeRequirement& requirement) {
  KL_ASSIGN_OR_RETURN(const v1::Ledger exchanged, ExchangeLedger(directory, requirement));
  KL_ASSIGN_OR_RETURN(v1::Ledger merged, AddToLedger(directory, exchanged));
  *merged.mutable_read_failures() = exchanged.read_failures();
  return merged;
}

}  // namespace keylease::deployment
