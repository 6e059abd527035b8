// The operator's changes that a restore applies again.
#include "build_paths.h"
#include "deployment/backup/backup.h"
#include "tenancy/object_names.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"
#include "tests/support/wait_until.h"

namespace keylease::cli {
namespace {

using RestoreCommandsTest = CommandTest;

TEST_F(RestoreCommandsTest, AWithdrawalHoldsBeforeAnyGatewayServes) {
  const test::TestCluster cluster({.worker_count = 1});
  const std::string directory = cluster.GetDirectory().GetPath();
  SetHome(cluster.CreateTenant("north"));
  WriteText("model.json", kScoreCircuit);
  const std::string name =
      RunJson(fmt::format("catalog publish model.json --cluster '{}'", directory))["name"];
  RunJson(fmt::format("cluster backup '{}' --output backup", directory));
  RunJson(fmt::format("catalog withdraw {} --cluster '{}'", name, directory));
  test::ThrowIfError(cluster.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(directory + "/data");

  // The restore fails in its last step, as `cluster init` does while a node is down.
  std::filesystem::remove(cluster.GetDirectory().GetConfigPath("gateway-0"));
  ASSERT_FALSE(deployment::RestoreCluster(cluster.GetClient(), GetPath("backup"),
                                          cluster.GetProcesses().GetLaunchOptions())
                   .ok());
  std::vector<std::string> names;
  for (const v1::NodeDescription& node : cluster.GetDirectory().GetNodes()) {
    if (node.name() != "gateway-0") names.push_back(node.name());
  }
  test::ThrowIfError(cluster.GetProcesses().StartNodes(names));
  const v1::TenantRecord catalog = cluster.GetClient().GetShard().value().inactive_tenants(0);
  EXPECT_FALSE(catalog.is_restoring());
  EXPECT_TRUE(catalog.models(0).is_withdrawn());
}

TEST_F(RestoreCommandsTest, AWithdrawalCoversTheSameContentInANewerBackup) {
  const test::TestCluster cluster({.worker_count = 1});
  std::filesystem::create_directory_symlink(cluster.GetDirectory().GetPath(), GetPath("c"));
  const auto restore_backup = [&](std::string_view name) {
    test::ThrowIfError(cluster.GetProcesses().KillAllNodes());
    std::filesystem::remove_all(GetPath("c/data"));
    RunJson(fmt::format("cluster restore c --input {}", name));
  };
  const auto count_models = [&] { return RunJson("catalog list --cluster c")["models"].size(); };
  cluster.CreateTenant("north");
  WriteText("model.json", kScoreCircuit);
  RunJson("cluster backup c --output older");
  const std::string name = RunJson("catalog publish model.json --cluster c")["name"];
  RunJson("cluster backup c --output newer");
  restore_backup("older");
  RunJson("catalog publish model.json --cluster c");
  RunJson(fmt::format("catalog withdraw {} --cluster c", name));
  restore_backup("newer");
  ASSERT_EQ(count_models(), 0);

  // Neither a repeated withdrawal nor an old cluster directory covers a later publication.
  ASSERT_EQ(RunShell("cp c/ledger ."), 0);
  RunJson("catalog publish model.json --cluster c");
  RunJson(fmt::format("catalog withdraw {} --version 1 --cluster c", name));
  RunJson("cluster init c");
  EXPECT_EQ(count_models(), 1);
  ASSERT_EQ(RunShell("cp ledger c/"), 0);
  RunJson("cluster init c");
  EXPECT_EQ(count_models(), 1);
}

TEST_F(RestoreCommandsTest, ARepeatedRestoreDoesNotWaitForAGateway) {
  const test::TestCluster cluster({.worker_count = 1});
  const std::string directory = cluster.GetDirectory().GetPath();
  cluster.CreateTenant("north");
  RunJson(fmt::format("cluster backup '{}' --output backup", directory));
  test::ThrowIfError(cluster.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(directory + "/data");
  const std::filesystem::path config_path = cluster.GetDirectory().GetConfigPath("gateway-0");
  std::filesystem::rename(config_path, GetPath("config.json"));
  deployment::LaunchOptions launch = cluster.GetProcesses().GetLaunchOptions();
  ASSERT_FALSE(deployment::RestoreCluster(cluster.GetClient(), GetPath("backup"), launch).ok());
  std::filesystem::rename(GetPath("config.json"), config_path);

  // The worker's start delays the restore until the leader reports that it lacks a gateway.
  launch.daemon_path = GetPath("keyleased");
  WriteText("keyleased", fmt::format(R"(#!/bin/sh
    if [ "$1" = worker ]; then
      timeout 120 sh -c "until {0}/keylease cluster status '{1}' | grep -q 'no gateway'; do
        sleep 0.2; done" || exit 1
    fi
    exec {0}/keyleased "$@")",
                                     KEYLEASE_PROGRAM_DIRECTORY, directory));
  ASSERT_EQ(RunShell("chmod +x keyleased"), 0);
  EXPECT_EQ(deployment::RestoreCluster(cluster.GetClient(), GetPath("backup"), launch).status(),
            absl::OkStatus());
}

TEST_F(RestoreCommandsTest, AnExtendedRetentionOutlastsARestore) {
  const test::TestCluster cluster({.worker_count = 1});
  const std::string directory = cluster.GetDirectory().GetPath();
  cluster.CreateTenant("north");
  const std::string update = fmt::format("tenant update north --cluster '{}' ", directory);
  RunJson(update + "--retention 60 --audit-retention 600");
  RunJson(fmt::format("cluster backup '{}' --output backup", directory));
  RunJson(update + "--retention 0 --audit-retention 6000");
  test::ThrowIfError(cluster.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(directory + "/data");
  RunJson(fmt::format("cluster restore '{}' --input backup", directory));
  const v1::TenantSettings settings = cluster.GetClient().GetShard().value().tenants(0).settings();
  EXPECT_EQ(settings.retention_s(), 0);
  EXPECT_EQ(settings.audit_retention_s(), 6000);
}

TEST_F(RestoreCommandsTest, ATenantThatARestoreHasLostKeepsAnExtendedAuditRetention) {
  const test::TestCluster cluster({.worker_count = 1});
  std::filesystem::create_directory_symlink(cluster.GetDirectory().GetPath(), GetPath("c"));
  const auto create_tenant = [&](std::string_view name, std::string_view options = "") {
    RunJson(fmt::format("tenant create {0} --home {0} --cluster c {1}", name, options));
  };
  RunJson("cluster backup c --output backup");
  for (const char* name : {"north", "south"}) {
    create_tenant(name);
    RunJson(fmt::format("tenant update {} --cluster c --audit-retention 0", name));
  }
  test::ThrowIfError(cluster.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(GetPath("c/data"));
  RunJson("cluster restore c --input backup");
  create_tenant("north");
  create_tenant("south", "--retention 10 --audit-retention 6000");
  const v1::GetShardResponse shard = cluster.GetClient().GetShard().value();
  EXPECT_EQ(shard.tenants(0).settings().audit_retention_s(), 0);
  EXPECT_EQ(shard.tenants(1).settings().audit_retention_s(), 0);
  EXPECT_EQ(shard.tenants(1).settings().retention_s(), 0);
}

TEST_F(RestoreCommandsTest, AWrongClockDoesNotReorderBackups) {
  const test::TestCluster cluster({.worker_count = 1});
  std::filesystem::create_directory_symlink(cluster.GetDirectory().GetPath(), GetPath("c"));
  cluster.CreateTenant("north");
  const auto create_backup = [&](std::string_view name, int skew_s) {
    // Each backup has an audit event that the earlier ones lack.
    RunJson(fmt::format("tenant update north --cluster c --quota {}", skew_s + 1));
    ASSERT_EQ(
        RunShell(fmt::format("KEYLEASE_CLOCK_SKEW_S={} LD_PRELOAD='{}/libkeylease_clock_skew.so' "
                             "ASAN_OPTIONS=\"$ASAN_OPTIONS:verify_asan_link_order=0\" "
                             "keylease cluster backup c --output {}",
                             skew_s, KEYLEASE_PROGRAM_DIRECTORY, name)),
        0);
  };
  create_backup("older", 7200);
  create_backup("restored", 3600);
  create_backup("newer", 0);
  test::ThrowIfError(cluster.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(GetPath("c/data"));
  RunJson("cluster restore c --input restored");
  ExpectFailure("cluster backup c --output newer", "FAILED_PRECONDITION", "is newer");
  RunJson("cluster backup c --output older");
  RunJson("cluster backup c --output restored");
}

TEST_F(RestoreCommandsTest, SnapshotsAreAddedSelectedAndExpired) {
  const test::TestCluster cluster({.worker_count = 1});
  std::filesystem::create_directory_symlink(cluster.GetDirectory().GetPath(), GetPath("c"));
  cluster.CreateTenant("north");
  for (const int quota : {1, 2, 3}) {
    RunJson(fmt::format("tenant update north --cluster c --quota {}", quota));
    EXPECT_EQ(RunJson("cluster backup c --output b")["snapshot_id"], fmt::format("00000{}", quota));
  }
  EXPECT_EQ(RunJson("cluster verify-backup b")["snapshot_id"], "000003");
  EXPECT_EQ(RunJson("cluster verify-backup b --snapshot 1")["snapshot_id"], "000001");
  ExpectFailure("cluster expire-backup b --keep 0", "INVALID_ARGUMENT");
  ExpectFailure("cluster expire-backup c --keep 1", "DATA_LOSS");
  EXPECT_EQ(RunJson("cluster expire-backup b --keep 9")["removed_snapshot_ids"].size(), 0);
  EXPECT_EQ(RunJson("cluster expire-backup b --keep 2")["removed_snapshot_ids"],
            nlohmann::json::array({"000001"}));
  ExpectFailure("cluster verify-backup b --snapshot 000001", "NOT_FOUND", "oldest is 000002");

  test::ThrowIfError(cluster.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(GetPath("c/data"));
  EXPECT_EQ(RunJson("cluster restore c --input b --snapshot 000002")["snapshot_id"], "000002");
  EXPECT_EQ(cluster.GetClient().GetShard().value().tenants(0).settings().open_job_quota(), 2);
  ExpectFailure("cluster backup c --output b", "FAILED_PRECONDITION", "is newer");
}

}  // namespace
}  // namespace keylease::cli
