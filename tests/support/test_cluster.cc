#include "tests/support/test_cluster.h"

#include <gtest/gtest.h>

#include <iostream>
#include <stdexcept>

#include "base/status.h"
#include "deployment/authority/directory_ledger.h"
#include "deployment/authority/tenants.h"
#include "ledger/ledger.h"
#include "tests/support/program_directory.h"
#include "tests/support/wait_until.h"

namespace keylease::test {
namespace {

using deployment::LocalCluster;

constexpr size_t kPrintedLogLineCount = 25;

void PrintLogs(const deployment::ClusterDirectory& directory) {
  for (const v1::NodeDescription& node : directory.GetNodes()) {
    const std::string tail = deployment::ReadLogTail(directory, node.name(), kPrintedLogLineCount);
    if (!tail.empty()) std::cerr << "--- " << node.name() << "\n" << tail << "\n";
  }
}

absl::Status StartRoles(const LocalCluster& cluster, StartedRoles roles) {
  if (roles == StartedRoles::kAll) return cluster.StartAllNodes();
  for (const v1::NodeDescription& node : cluster.GetDirectory().GetNodes(Role::kMetadata)) {
    KL_RETURN_IF_ERROR(cluster.StartNodes({node.name()}));
  }
  return cluster.GetClient().CreateMetadataCluster(deployment::kDefaultStartTimeout);
}

}  // namespace

void ThrowIfError(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error(std::string(status.message()));
}

TestCluster::TestCluster(deployment::LocalClusterOptions options, StartedRoles roles) {
  options.worker_count = options.worker_count.value_or(2);
  options.worker_thread_count = options.worker_thread_count.value_or(1);
  options.key_budget_bytes = options.key_budget_bytes.value_or(uint64_t{256} << 20);
  options.settings.set_allow_insecure_parameters(true);
  const std::filesystem::path path = root_.GetPath() / "cluster";
  ThrowIfError(deployment::ClusterDirectory::Configure(path, ApplyLocalOptions({}, options).value())
                   .status());
  cluster_ = LocalCluster::Open(path, {.daemon_path = GetProgramDirectory() / "keyleased",
                                       .exit_with_caller = true})
                 .value();
  const absl::Status status = StartRoles(*cluster_, roles);
  if (!status.ok()) {
    cluster_->KillAllNodes().IgnoreError();
    PrintLogs(GetDirectory());
  }
  ThrowIfError(status);
}

TestCluster::~TestCluster() {
  // The test may have added nodes to the topology.
  const auto current = LocalCluster::Open(GetDirectory().GetPath());
  const LocalCluster& cluster = current.ok() ? **current : *cluster_;
  EXPECT_EQ(cluster.KillAllNodes(), absl::OkStatus());
  if (testing::Test::HasFailure() || std::uncaught_exceptions() > 0)
    PrintLogs(cluster.GetDirectory());
}

std::filesystem::path TestCluster::CreateTenant(const std::string& name) const {
  std::filesystem::path home = root_.GetPath() / "homes" / name;
  if (std::filesystem::exists(home)) {
    ThrowIfError(deployment::CreateTenant(GetClient(), name, home).status());
    return home;
  }
  v1::CreateTenantRequest request;
  request.set_name(name);
  request.set_allow_existing(true);
  ThrowIfError(GetClient().CreateTenant(request).status());
  ThrowIfError(
      deployment::IssueTenantCertificate(GetClient(), name, home, kDefaultCertificateValidity)
          .status());
  return home;
}

std::string TestCluster::IssueTenantIdentity(const std::string& tenant_id,
                                             const v1::TlsFiles& files) const {
  const Credential credential =
      GetDirectory().IssueIdentity({Role::kTenant, tenant_id}, files).value();
  v1::UpdateTenantRequest request;
  request.set_name(tenant_id);
  *request.mutable_issued_certificate() =
      MakeListedCertificate(ListCertificates(credential.certificate).at(0));
  ThrowIfError(GetClient().UpdateTenant(request).status());
  return credential.serial;
}

absl::Status TestCluster::InterruptRestore(const std::function<absl::Status()>& restore) const {
  const std::string tenant_id = "invalid name";
  v1::Ledger deletion;
  (*deletion.mutable_tenants())[tenant_id].set_is_deleted(true);
  ThrowIfError(deployment::AddToLedger(GetDirectory(), deletion).status());
  absl::Status status = restore();
  std::vector<std::filesystem::path> paths = {GetDirectory().GetPath() / "ledger"};
  for (const v1::NodeDescription& node : GetDirectory().GetNodes(Role::kCoordinator)) {
    paths.push_back(GetDirectory().GetPath() / "generation-logs" / node.name() / "ledger");
  }
  for (const std::filesystem::path& path : paths) {
    v1::Ledger copy = ledger::ReadLedgerFile(path).value();
    copy.mutable_tenants()->erase(tenant_id);
    ThrowIfError(ledger::WriteLedgerFile(path, copy));
  }
  return status;
}

std::string TestCluster::WaitForLeader(Role role) const {
  std::string name;
  const bool has_leader = WaitUntil([&] {
    for (const deployment::NodeReport& report :
         GetClient().GetNodeReports(GetDirectory().GetNodes(role))) {
      if (report.status.leader()) name = report.description.name();
    }
    return !name.empty();
  });
  if (!has_leader) throw std::runtime_error(std::string(GetRoleName(role)) + " has no leader");
  return name;
}

}  // namespace keylease::test
