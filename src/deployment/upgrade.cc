#include "deployment/upgrade.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/cluster_version.h"
#include "deployment/disk_identities.h"
#include "deployment/node_calls.h"
#include "deployment/shard_inputs.h"
#include "keylease/v1/metadata.grpc.pb.h"
#include "net/frames/connection.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"

namespace keylease::deployment {
namespace {

constexpr std::chrono::seconds kCommitCallTimeout{5};
constexpr std::chrono::milliseconds kRetryDelay{100};

struct UpgradeStep {
  // Completes "cannot ...".
  std::string_view action;
  absl::Status (*run)(const ClusterClient& cluster, const UpgradeOptions& options);
};

absl::Status CheckNodesServe(const ClusterClient& cluster, const UpgradeOptions& options) {
  return cluster.WaitUntilServing(cluster.GetDirectory().GetNodes(), options.timeout);
}

absl::Status StampDisks(const ClusterClient& cluster, const UpgradeOptions& options) {
  KL_RETURN_IF_ERROR(cluster.ReconcileDiskIdentities(options.timeout));
  KL_ASSIGN_OR_RETURN(const v1::GetShardResponse shard, cluster.GetShard());
  return CheckRestoreEpochRecorded(shard.record().store_groups(0));
}

absl::Status IdentifySetAsideData(const ClusterClient& cluster, const UpgradeOptions& options) {
  KL_ASSIGN_OR_RETURN(
      const std::vector<std::string> names,
      ClaimSetAsideDirectories(cluster, options.claimed_directories, options.timeout));
  if (names.empty()) return absl::OkStatus();
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("nothing shows which cluster these directories of an earlier release are of: {}. "
                  "Repeat this command with `--claim NAME` for each that is of this cluster, so "
                  "that deleted tenants are erased from it, and remove the others from their "
                  "stores' data directories",
                  fmt::join(names, ", ")));
}

// Every upgrade runs all steps in this order, because a restore can return data of any version. A
// step must be idempotent, and must leave data that the previous release reads.
constexpr UpgradeStep kUpgradeSteps[] = {
    {"give the stores' disks their identity", StampDisks},
    {"upgrade before every node serves", CheckNodesServe},
    {"delete the inputs that release 0.3 stored", DeleteShardInputs},
    {"finish the upgrade", IdentifySetAsideData},
};

// The nodes learn `known_version`, which must be committed or 0.
ClusterVersions ExchangeHellos(const ClusterDirectory& directory,
                               const std::vector<v1::NodeDescription>& nodes,
                               uint32_t known_version) {
  ClusterVersions versions;
  const absl::StatusOr<TlsContext> tls = TlsContext::Load(directory.GetOperatorTlsFiles());
  if (!tls.ok()) return versions;
  const auto runtime = AsioRuntime::Create({tls->GetFrameCredentials()});
  runtime->RaiseClusterVersion(known_version);
  std::vector<Task<absl::StatusOr<v1::Hello>>> calls;
  calls.reserve(nodes.size());
  for (const v1::NodeDescription& node : nodes) {
    calls.push_back(net::FetchHello(*runtime, GetEndpoint(node)));
  }
  const auto hellos = RunOnLoop(*runtime, CallNodes(*runtime, std::move(calls)));
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!hellos[index].ok()) continue;
    versions.hellos[nodes[index].name()] = *hellos[index];
    versions.cluster_version = std::max(versions.cluster_version, hellos[index]->cluster_version());
  }
  return versions;
}

absl::Status CheckNodesSupport(const ClusterClient& cluster, uint32_t version) {
  const ClusterVersions versions = ReadClusterVersions(cluster);
  KL_RETURN_IF_ERROR(CheckClusterVersion(versions.cluster_version));
  std::vector<std::string> silent_names;
  std::vector<std::string> old_names;
  for (const v1::NodeDescription& node : cluster.GetDirectory().GetNodes()) {
    const auto hello = versions.hellos.find(node.name());
    if (hello == versions.hellos.end()) {
      silent_names.push_back(node.name());
    } else if (hello->second.newest_version() < version) {
      old_names.push_back(node.name());
    }
  }
  if (!old_names.empty()) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("these nodes do not support cluster version {}, so restart them "
                                 "with this release first: {}",
                                 version, fmt::join(old_names, ", ")));
  }
  if (silent_names.empty()) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("an upgrade needs every node, but these are stopped, unreachable or "
                               "of a release before 0.5.0: {}",
                               fmt::join(silent_names, ", ")));
}

// Asks again while a node does not respond, because each hello has only a few seconds.
absl::Status WaitUntilNodesSupport(const ClusterClient& cluster, uint32_t version,
                                   std::chrono::seconds timeout) {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;;) {
    absl::Status status = CheckNodesSupport(cluster, version);
    if (!IsRetryable(status) || std::chrono::steady_clock::now() >= deadline) return status;
    std::this_thread::sleep_for(kRetryDelay);
  }
}

// Returns the previous version.
absl::StatusOr<uint32_t> CommitVersion(const ClusterDirectory& directory, uint32_t version,
                                       std::chrono::seconds timeout) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(directory.GetOperatorTlsFiles()));
  const std::vector<v1::NodeDescription> nodes = directory.GetNodes(Role::kMetadata);
  v1::RaiseClusterVersionRequest request;
  request.set_cluster_version(version);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (size_t index = 0;; ++index) {
    const v1::NodeDescription& node = nodes[index % nodes.size()];
    const auto response =
        CallUnary(*v1::Supervisor::NewStub(tls.CreateChannel(GetEndpoint(node))),
                  &v1::Supervisor::Stub::RaiseClusterVersion, request, kCommitCallTimeout);
    if (response.ok()) return response->previous_version();
    if (!IsRetryable(response.status()) || std::chrono::steady_clock::now() >= deadline) {
      return AddContext(response.status(), node.name() + " has not committed the version");
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace

ClusterVersions ReadClusterVersions(const ClusterClient& cluster) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  return ExchangeHellos(directory, directory.GetNodes(), /*known_version=*/0);
}

void AnnounceClusterVersion(const ClusterClient& cluster) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  const ClusterVersions committed =
      ExchangeHellos(directory, directory.GetNodes(Role::kMetadata), /*known_version=*/0);
  ExchangeHellos(directory, directory.GetNodes(), committed.cluster_version);
}

absl::Status CheckRunningNodesSupport(const ClusterClient& cluster, uint32_t version) {
  if (version <= GetSupportedVersions().min_peer_version) return absl::OkStatus();
  const absl::Status status = CheckNodesSupport(cluster, version);
  return HasErrorCode(status, ErrorCode::kUnavailable) ? absl::OkStatus() : status;
}

absl::Status RestoreClusterVersion(const ClusterClient& cluster, uint32_t version,
                                   std::chrono::seconds timeout) {
  if (version <= GetSupportedVersions().min_peer_version) return absl::OkStatus();
  KL_RETURN_IF_ERROR(CommitVersion(cluster.GetDirectory(), version, timeout).status());
  AnnounceClusterVersion(cluster);
  return absl::OkStatus();
}

absl::Status CommitInitialVersion(const ClusterClient& cluster, std::chrono::seconds timeout) {
  const SupportedVersions versions = GetSupportedVersions();
  if (versions.newest_version == versions.min_peer_version ||
      !CheckNodesSupport(cluster, versions.newest_version).ok()) {
    return absl::OkStatus();
  }
  return RestoreClusterVersion(cluster, versions.newest_version, timeout);
}

absl::StatusOr<uint32_t> UpgradeCluster(const ClusterClient& cluster,
                                        const UpgradeOptions& options) {
  const uint32_t version = GetSupportedVersions().newest_version;
  KL_RETURN_IF_ERROR(cluster.GetDirectory().CheckNoUnfinishedRestore());
  KL_RETURN_IF_ERROR(WaitUntilNodesSupport(cluster, version, options.timeout));
  for (const UpgradeStep& step : kUpgradeSteps) {
    KL_RETURN_IF_ERROR(
        AddContext(step.run(cluster, options), fmt::format("cannot {}", step.action)));
  }
  // A node may have gone back during the steps.
  KL_RETURN_IF_ERROR(WaitUntilNodesSupport(cluster, version, options.timeout));
  KL_ASSIGN_OR_RETURN(const uint32_t previous_version,
                      CommitVersion(cluster.GetDirectory(), version, options.timeout));
  AnnounceClusterVersion(cluster);
  return previous_version;
}

}  // namespace keylease::deployment
