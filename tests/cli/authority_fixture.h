// A live cluster whose directory is `c`, with the losses and copies that an operator may have.
#pragma once

#include "net/credential_monitor.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {

class AuthorityFixture : public CommandTest {
 protected:
  AuthorityFixture() {
    std::filesystem::create_directory_symlink(cluster_.GetDirectory().GetPath(), GetPath("c"));
  }

  // A data_root marks a cluster whose processes the commands do not control.
  void CopyAsRemoteDirectory(const std::string& name) const {
    ASSERT_EQ(RunShell(fmt::format(
                  "mkdir {0} && cp -a c/authority c/ledger c/nodes c/cluster-id c/initialized {0}",
                  name)),
              0);
    v1::Topology topology = cluster_.GetDirectory().GetTopology();
    topology.set_data_root(GetPath("data"));
    WriteText(name + "/topology.json", FormatProtoJson(topology));
  }

  uint64_t ReadNodeSerial(const std::string& name, const std::string& cluster_path = "c") const {
    const auto directory = deployment::ClusterDirectory::Open(GetPath(cluster_path)).value();
    return ParseSerial(ReadCredentialStatus(directory.GetNodeTlsFiles(name)).serial());
  }

  bool IsRevokedIn(const std::string& directory, uint64_t serial) const {
    const auto serials =
        ParseRevocationList(ReadFile(GetPath(directory) / "revoked.pem").value_or(""));
    return serials.ok() && std::ranges::count(*serials, serial) > 0;
  }

  void BackUpDirectory(const std::string& archive = "directory.tar") const {
    ASSERT_EQ(RunShell("tar cf " + archive + " -C c --exclude=data --exclude=run --exclude=logs ."),
              0);
  }

  // Leaves only what BackUpDirectory has saved.
  void SimulateTotalLoss(const std::string& archive = "directory.tar") const {
    test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
    ASSERT_EQ(RunShell("rm -r c/* && tar xf " + archive + " -C c"), 0);
  }

  const test::TestCluster cluster_;
};

}  // namespace keylease::cli
