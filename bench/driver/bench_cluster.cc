#include "bench/driver/bench_cluster.h"

#include <fmt/format.h>
#include <sched.h>

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/machine.h"
#include "base/status.h"

namespace keylease::bench {
namespace {

// Workers are pinned only if this many CPUs remain for the other roles and the driver.
constexpr size_t kMinServiceCpuCount = 2;

void SetAffinityOfAllThreads(const std::vector<uint32_t>& cpus) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const uint32_t cpu : cpus) CPU_SET(cpu, &set);
  std::error_code ignored;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task", ignored)) {
    // This fails only for a thread that has just ended.
    sched_setaffinity(std::stoi(task.path().filename()), sizeof set, &set);
  }
}

deployment::LocalClusterOptions MakeLocalOptions(const v1::Scenario& scenario,
                                                 const ClusterOptions& options) {
  deployment::LocalClusterOptions local{.worker_count = scenario.worker_count(),
                                        .gateway_count = scenario.gateway_count(),
                                        .store_group_count = scenario.store_group_count(),
                                        .worker_thread_count = scenario.worker_core_count()};
  if (options.workspace_budget_bytes > 0) {
    local.workspace_budget_bytes = options.workspace_budget_bytes;
  } else if (scenario.workspace_budget_bytes() > 0) {
    local.workspace_budget_bytes = scenario.workspace_budget_bytes();
  }
  local.settings.set_allow_insecure_parameters(true);
  if (scenario.shard_count() > 0) local.shard_count = scenario.shard_count();
  const std::vector<uint32_t> cpus = GetAllowedCpus();
  const size_t worker_cpu_count = scenario.worker_count() * scenario.worker_core_count();
  if (!options.disable_pinning && worker_cpu_count + kMinServiceCpuCount <= cpus.size()) {
    local.service_cpus.assign(cpus.begin(), cpus.end() - worker_cpu_count);
    local.worker_cpus.assign(cpus.end() - worker_cpu_count, cpus.end());
  }
  return local;
}

}  // namespace

absl::StatusOr<std::unique_ptr<BenchCluster>> BenchCluster::Create(const v1::Scenario& scenario,
                                                                   const ClusterOptions& options) {
  auto cluster = std::make_unique<BenchCluster>();
  cluster->options_ = options;
  if (!cluster->IsOwned()) {
    // LocalCluster::Open would refuse a cluster on several hosts, which can be measured too.
    KL_ASSIGN_OR_RETURN(auto client, deployment::ClusterClient::Open(options.running_directory));
    cluster->cluster_ =
        std::make_unique<deployment::LocalCluster>(std::move(client), options.launch);
    return cluster;
  }
  cluster->options_.launch.exit_with_caller = true;
  cluster->local_options_ = MakeLocalOptions(scenario, options);
  if (options.work_directory.empty()) {
    std::error_code error;
    cluster->temporary_directory_ = std::filesystem::temp_directory_path(error) /
                                    ("keylease-bench-" + EncodeHex(GenerateRandomBytes(6)));
    if (error) return MakeError(ErrorCode::kIoError, "TMPDIR is not a directory; correct it");
    cluster->options_.work_directory = cluster->temporary_directory_;
  }
  return cluster;
}

BenchCluster::~BenchCluster() {
  if (IsOwned() && cluster_) {
    std::vector<std::string> names;
    for (const auto& node : cluster_->GetDirectory().GetNodes()) names.push_back(node.name());
    cluster_->KillNodes(names).IgnoreError();
  }
  std::error_code ignored;
  if (!temporary_directory_.empty()) std::filesystem::remove_all(temporary_directory_, ignored);
}

absl::Status BenchCluster::Configure(const ClusterVariant& variant) {
  if (!IsOwned()) return CheckRunningVariant(variant);
  if (cluster_) KL_RETURN_IF_ERROR(cluster_->StopAllNodes());
  deployment::LocalClusterOptions options = local_options_;
  options.key_budget_bytes = variant.key_budget_bytes;
  options.settings.set_policy(variant.policy);
  options.settings.mutable_tuning()->insert(variant.tuning.begin(), variant.tuning.end());
  // Start merges its settings into the stored ones, so those of the last variant are removed first.
  if (deployment::ClusterDirectory::Exists(options_.work_directory)) {
    KL_ASSIGN_OR_RETURN(const auto directory,
                        deployment::ClusterDirectory::Open(options_.work_directory));
    v1::Topology topology = directory.GetTopology();
    topology.clear_settings();
    topology.mutable_worker_defaults()->clear_workspace_budget();
    KL_RETURN_IF_ERROR(
        deployment::ClusterDirectory::Configure(options_.work_directory, topology).status());
  }
  KL_ASSIGN_OR_RETURN(
      cluster_, deployment::LocalCluster::Start(options_.work_directory, options, options_.launch));
  return absl::OkStatus();
}

absl::Status BenchCluster::CheckRunningVariant(const ClusterVariant& variant) const {
  const auto& tuning = cluster_->GetDirectory().GetTopology().settings().tuning();
  bool has_variant = variant.policy == GetPolicy();
  for (const auto& [name, value] : variant.tuning) {
    has_variant &= tuning.contains(name) && tuning.at(name) == value;
  }
  if (has_variant) return absl::OkStatus();
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("the cluster in {} runs the policy {} with its own tuning; restart "
                               "it with the requested settings, or omit --cluster",
                               options_.running_directory.string(), GetPolicy()));
}

void BenchCluster::SetDriverConfined(bool is_confined) const {
  if (!HasPinnedWorkers()) return;
  std::vector<uint32_t> cpus = local_options_.service_cpus;
  if (!is_confined) {
    cpus.insert(cpus.end(), local_options_.worker_cpus.begin(), local_options_.worker_cpus.end());
  }
  SetAffinityOfAllThreads(cpus);
}

std::string BenchCluster::GetPolicy() const {
  const std::string& policy = cluster_->GetDirectory().GetTopology().settings().policy();
  return policy.empty() ? "schedule" : policy;
}

std::filesystem::path BenchCluster::GetTenantHome(const std::string& tenant_name) const {
  return cluster_->GetDirectory().GetPath() / "bench" / tenant_name;
}

}  // namespace keylease::bench
