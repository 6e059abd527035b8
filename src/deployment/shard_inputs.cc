#include "deployment/shard_inputs.h"

#include <fmt/format.h>

#include <thread>

#include "deployment/store_connection.h"
#include "runtime/blocking.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};
constexpr std::chrono::hours kCertificateValidity{1};

absl::StatusOr<bool> HasShardInputs(const v1::TlsFiles& tls,
                                    const std::vector<v1::StoreGroup>& groups) {
  KL_ASSIGN_OR_RETURN(const auto connection, StoreConnection::Open(tls, groups));
  for (const v1::StoreGroup& group : groups) {
    KL_ASSIGN_OR_RETURN(const std::vector<store::Object> objects,
                        RunOnLoop(connection->GetRuntime(),
                                  connection->GetStores().List(
                                      group.index(), {.prefix = kShardInputPrefix, .limit = 1})));
    if (!objects.empty()) return true;
  }
  return false;
}

absl::Status WaitUntilNoJobIsOpen(const ClusterClient& cluster, std::chrono::seconds timeout) {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;;) {
    KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster.GetShard());
    if (shard.open_job_count() == 0) return absl::OkStatus();
    if (std::chrono::steady_clock::now() >= deadline) {
      return MakeError(ErrorCode::kDeadlineExceeded,
                       fmt::format("{} jobs are open after {} s, and may need them; repeat this "
                                   "command when the cluster is idle for a moment",
                                   shard.open_job_count(), timeout.count()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

absl::Status DeleteShardInputs(const ClusterClient& cluster, const UpgradeOptions& options) {
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster.GetShard());
  const std::vector<v1::StoreGroup> groups(shard.record().store_groups().begin(),
                                           shard.record().store_groups().end());
  v1::TlsFiles tls = cluster.GetDirectory().GetOperatorTlsFiles();
  KL_ASSIGN_OR_RETURN(const bool has_inputs, HasShardInputs(tls, groups));
  if (!has_inputs) return absl::OkStatus();
  KL_RETURN_IF_ERROR(WaitUntilNoJobIsOpen(cluster, options.timeout));

  // An operator's certificate cannot delete objects.
  KL_ASSIGN_OR_RETURN(const FileDescriptor identity,
                      cluster.GetDirectory().GetAuthority().IssueTransientIdentity(
                          {Role::kRestore, "restore", {}, kCertificateValidity}));
  tls.set_identity(fmt::format("/proc/self/fd/{}", identity.Get()));
  KL_ASSIGN_OR_RETURN(const auto connection, StoreConnection::Open(tls, groups));
  for (const v1::StoreGroup& group : groups) {
    KL_RETURN_IF_ERROR(RunOnLoop(connection->GetRuntime(), connection->GetStores().DeleteRange(
                                                               group.index(), kShardInputPrefix,
                                                               GetPrefixEnd(kShardInputPrefix))));
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
