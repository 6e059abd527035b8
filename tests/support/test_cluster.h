// A live local cluster for tests.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "deployment/topology/local_cluster.h"
#include "tests/support/test_authority.h"

namespace keylease::test {

// For steps without which a test cannot continue. Throws std::runtime_error.
void ThrowIfError(const absl::Status& status);

enum class StartedRoles { kAll, kMetadataOnly };

// Runs every role as a real process under a temporary directory. The destructor kills the nodes,
// prints the ends of their logs if the test has failed, and removes the directory. The nodes also
// exit if the test process crashes. Failures of the fixture itself throw std::runtime_error.
class TestCluster {
 public:
  // Unless `options` says otherwise: two workers, each with one thread and a key budget of 256
  // MiB. Insecure parameters are allowed.
  explicit TestCluster(deployment::LocalClusterOptions options = {},
                       StartedRoles roles = StartedRoles::kAll);
  ~TestCluster();

  // For killing, pausing and restarting nodes.
  const deployment::LocalCluster& GetProcesses() const { return *cluster_; }
  const deployment::ClusterClient& GetClient() const { return cluster_->GetClient(); }
  const deployment::ClusterDirectory& GetDirectory() const { return cluster_->GetDirectory(); }

  // A directory for the test's own files. It is outside the cluster directory.
  const std::filesystem::path& GetScratchDirectory() const { return root_.GetPath(); }

  // Returns the new tenant's home directory. Its identifier is `name`, as in an earlier release, so
  // that a test can spell the names of its objects. deployment::CreateTenant gives a random one.
  std::filesystem::path CreateTenant(const std::string& name) const;
  // Writes a further certificate of the tenant to `files`, and returns its serial number.
  std::string IssueTenantIdentity(const std::string& tenant_id, const v1::TlsFiles& files) const;

  // Makes `restore` fail after it has created the metadata, by the deletion of an invalid tenant.
  absl::Status InterruptRestore(const std::function<absl::Status()>& restore) const;

  // Waits until a coordinator or metadata node, as `role` says, is the leader. Returns its name.
  std::string WaitForLeader(Role role) const;

 private:
  const TemporaryDirectory root_;
  std::unique_ptr<deployment::LocalCluster> cluster_;
};

}  // namespace keylease::test
