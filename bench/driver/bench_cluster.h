// The cluster under test: one that the benchmark starts and removes, or one that is running.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "deployment/topology/local_cluster.h"
#include "keylease/v1/scenario.pb.h"

namespace keylease::bench {

// What may differ between the runs on one cluster.
struct ClusterVariant {
  std::string policy;
  std::map<std::string, std::string> tuning;
  uint64_t key_budget_bytes = 0;
};

struct ClusterOptions {
  // A running cluster. Empty to start one.
  std::filesystem::path running_directory;
  // Where the new cluster's files are written and kept. Empty for a temporary directory.
  std::filesystem::path work_directory;
  // Zero for the default.
  uint64_t workspace_budget_bytes = 0;
  // Leaves the nodes to the kernel's scheduler. Gains: less noise on a machine that other programs
  // use. Off because a worker could then borrow idle cores to fetch keys. Turn it on for tests of
  // correctness. See journal/decisions/benchmark-driver.md.
  bool disable_pinning = false;
  deployment::LaunchOptions launch;
};

// Not thread-safe, except for the const methods.
class BenchCluster {
 public:
  // Opens the running cluster, or prepares a directory for one of the size of `scenario`.
  static absl::StatusOr<std::unique_ptr<BenchCluster>> Create(const v1::Scenario& scenario,
                                                              const ClusterOptions& options);
  // Ends the nodes that this object started.
  ~BenchCluster();

  // Starts the cluster as `variant`. Later calls restart it, so that uploaded keys stay and
  // caches are empty. A running cluster is left as it is,
  // and must already have the variant's policy and tuning.
  absl::Status Configure(const ClusterVariant& variant);

  // Confines this process to the CPUs that the workers do not use, or releases it.
  void SetDriverConfined(bool is_confined) const;

  // These require a successful Configure, unless the cluster was running.
  const deployment::LocalCluster& GetProcesses() const { return *cluster_; }
  const deployment::ClusterClient& GetClient() const { return cluster_->GetClient(); }
  std::string GetPolicy() const;
  std::filesystem::path GetTenantHome(const std::string& tenant_name) const;

  bool IsOwned() const { return options_.running_directory.empty(); }
  bool HasPinnedWorkers() const { return !local_options_.worker_cpus.empty(); }

 private:
  absl::Status CheckRunningVariant(const ClusterVariant& variant) const;

  ClusterOptions options_;
  deployment::LocalClusterOptions local_options_;
  std::filesystem::path temporary_directory_;
  std::unique_ptr<deployment::LocalCluster> cluster_;
};

}  // namespace keylease::bench
