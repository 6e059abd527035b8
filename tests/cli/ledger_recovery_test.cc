// What a backup, a restore, its undoing and a decommissioning do with the copies of the ledger.
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "base/digest.h"
#include "ledger/ledger.h"
#include "tests/cli/authority_fixture.h"

namespace keylease::cli {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

// Two records use its whole budget.
constexpr char kPublishedCircuit[] = R"({
  "name": "published", "max_error": 0.001, "publish": true, "max_published_outputs": 2,
  "inputs": [{"name": "x", "length": 2, "columns": ["a", "b"], "min": 0, "max": 10}],
  "nodes": [{"name": "y", "op": "affine", "inputs": ["x"], "weights": [[1, 2]], "bias": 1},
            {"name": "z", "op": "switch_key", "inputs": ["y"], "target": "registry"}],
  "outputs": ["z"]})";

class LedgerRecoveryTest : public AuthorityFixture {
 protected:
  void CreateTenant(const std::string& name) const {
    RunJson(fmt::format("tenant create {0} --cluster c --home {0}", name));
  }

  void CreateTenantWithKeys(const std::string& name) const {
    CreateTenant(name);
    WriteText("score.json", kScoreCircuit);
    RunJson("circuit register score.json --home " + name);
    RunJson("keys generate --home " + name);
  }

  void StopCluster() const { test::ThrowIfError(cluster_.GetProcesses().KillAllNodes()); }

  // Keeps the coordinators' disks and the cluster directory.
  nlohmann::json Restore(const std::string& backup = "backup") const {
    StopCluster();
    fs::remove_all(GetPath("earlier"));
    fs::rename(GetPath("c/data"), GetPath("earlier"));
    return RunJson("cluster restore c --input " + backup);
  }

  void UndoRestore() const {
    StopCluster();
    fs::remove_all(GetPath("c/data"));
    fs::rename(GetPath("earlier"), GetPath("c/data"));
    test::ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  }

  std::pair<uint64_t, uint64_t> ReadPeriods() const {
    const nlohmann::json tenant = RunJson("tenant list --cluster c")["tenants"][0];
    return {tenant["retention_s"], tenant["audit_retention_s"]};
  }

  void RegisterPublishedCircuit() const {
    WriteText("published.json", kPublishedCircuit);
    WriteText("records.csv", "a,b\n1,2\n3,4\n");
    RunJson("circuit register published.json --home north");
    RunJson("keys generate --home north");
  }

  std::vector<fs::path> ListLogDirectories() const {
    return {fs::directory_iterator(GetPath("c/generation-logs")), {}};
  }

  // Returns the stopped coordinators' disks to `copy`, as a block-level snapshot would. That keeps
  // the anchor's status change time, which this function writes into the log instead.
  void RollBackCoordinatorDisks(const std::string& copy) const {
    ASSERT_EQ(RunShell("rm -r c/generation-logs && cp -r " + copy + " c/generation-logs"), 0);
    for (const fs::path& directory : ListLogDirectories()) {
      std::string bytes = ReadFile(directory / "generation-log").value();
      v1::GenerationLog log;
      ASSERT_TRUE(log.ParseFromString(bytes.substr(0, bytes.size() - kDigestSize)));
      struct stat anchor{};
      ASSERT_EQ(stat((directory / "generation-log.anchor").c_str(), &anchor), 0);
      log.set_anchor_change_unix_ns(anchor.st_ctim.tv_sec * 1'000'000'000 + anchor.st_ctim.tv_nsec);
      bytes = log.SerializeAsString();
      test::ThrowIfError(
          WriteFileAtomically(directory / "generation-log", bytes + ComputeDigest(bytes)));
    }
  }

  const std::string update_ = "tenant update north --cluster c ";
  const std::string publish_ = "run published --input x=records.csv --output z.csv --home north";
};

std::vector<std::string> GetNames(const nlohmann::json& output, const std::string& key) {
  return output.value(key, std::vector<std::string>{"the output lacks " + key});
}

TEST_F(LedgerRecoveryTest, ARestoreMergesEveryReadableSnapshotAndNamesTheOthers) {
  CreateTenant("north");
  CreateTenant("south");
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  RunJson("tenant revoke north --cluster c --all");
  RunJson("tenant delete south --cluster c --yes");
  RunJson("cluster backup c --output backup");
  RunJson("cluster backup c --output backup");
  WriteText("backup/snapshots/000003", ReadText("backup/snapshots/000003") + "x");
  SimulateTotalLoss();
  const nlohmann::json output = RunJson("cluster restore c --input backup --snapshot 1");
  EXPECT_THAT(GetNames(output, "unread_ledger_copies"), ElementsAre(HasSubstr("000003")));
  ExpectFailure("job list --home north", "PERMISSION_DENIED", "is revoked");
  ExpectFailure("job list --home south", "PERMISSION_DENIED", "deleted");
}

TEST_F(LedgerRecoveryTest, AnExtendedPeriodThatOnlyALaterSnapshotHasOutlastsARestore) {
  CreateTenant("north");
  RunJson(update_ + "--retention 600");
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  RunJson(update_ + "--retention 6000");
  RunJson("cluster backup c --output backup");
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup --snapshot 1");
  EXPECT_EQ(ReadPeriods().first, 6000);
}

TEST_F(LedgerRecoveryTest, ARemovalThatNoCoordinatorCanSaveIsReported) {
  CreateTenant("north");
  for (const fs::path& directory : ListLogDirectories()) {
    // A write in progress may create the file again.
    for (std::error_code error; !fs::create_directory(directory / "ledger", error);) {
      fs::remove(directory / "ledger");
    }
  }
  ExpectFailure("tenant revoke north --cluster c --all", "UNAVAILABLE", "no coordinator has saved");
  ExpectFailure("job list --home north", "PERMISSION_DENIED", "is revoked");
  fs::remove(ListLogDirectories().front() / "ledger");
  RunJson("tenant revoke north --cluster c --all");
}

TEST_F(LedgerRecoveryTest, ABackupNamesTheCoordinatorsWhoseCopyItLacks) {
  EXPECT_THAT(GetNames(RunJson("cluster backup c --output backup"), "unread_ledger_copies"),
              IsEmpty());
  test::ThrowIfError(cluster_.GetProcesses().KillNodes({"coordinator-1"}));
  WriteText("c/generation-logs/coordinator-1/ledger", "corrupt");
  EXPECT_THAT(GetNames(RunJson("cluster backup c --output backup"), "unread_ledger_copies"),
              ElementsAre(HasSubstr("coordinator-1")));
}

TEST_F(LedgerRecoveryTest, AStoppedCoordinatorDuringABackupCostsNoTenantItsKeys) {
  CreateTenantWithKeys("north");
  test::ThrowIfError(cluster_.GetProcesses().KillNodes({"coordinator-1"}));
  RunJson("cluster backup c --output backup");
  fs::remove_all(GetPath("c/generation-log-ids"));
  EXPECT_THAT(RunText("cluster backup c --output other"), HasSubstr("needs new keys"));
  EXPECT_THAT(GetNames(Restore(), "tenants_needing_keys"), IsEmpty());
}

TEST_F(LedgerRecoveryTest, ARestoreDoesNotRenewTheBudgetOfALaterTarget) {
  CreateTenantWithKeys("north");
  RunJson("cluster backup c --output backup");
  RunJson("keys add-target registry --home north");
  RegisterPublishedCircuit();
  RunJson(publish_);
  Restore();
  RegisterPublishedCircuit();
  ExpectFailure(publish_, "LIMIT_EXCEEDED", "replace the secret of target");
}

TEST_F(LedgerRecoveryTest, UndoingARestoreDoesNotRenewTheBudgetOfALaterTarget) {
  CreateTenantWithKeys("north");
  RunJson("cluster backup c --output backup");
  Restore();
  RunJson("keys add-target registry --home north");
  RegisterPublishedCircuit();
  RunJson(publish_);
  UndoRestore();
  RegisterPublishedCircuit();
  ExpectFailure(publish_, "LIMIT_EXCEEDED", "replace the secret of target");
}

TEST_F(LedgerRecoveryTest, ARestoreShortensAPeriodAgainIfTheLogsProveThatItIsTheNewest) {
  CreateTenant("north");
  RunJson("cluster backup c --output backup");
  RunJson(update_ + "--retention 3000 --audit-retention 6000");
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_THAT(GetNames(Restore(), "tenants_with_longer_retention"), IsEmpty());
    EXPECT_THAT(ReadPeriods(), Pair(3000, 6000));
  }
}

TEST_F(LedgerRecoveryTest, ARestoreNamesATenantWhoseFormerLeaderLoggedALongerPeriod) {
  CreateTenant("north");
  RunJson("cluster backup c --output backup");
  RunJson(update_ + "--retention 9000");
  test::ThrowIfError(
      cluster_.GetProcesses().KillNodes({cluster_.WaitForLeader(Role::kCoordinator)}));
  RunJson(update_ + "--retention 3000");
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_THAT(GetNames(Restore(), "tenants_with_longer_retention"), ElementsAre("north"));
    EXPECT_EQ(ReadPeriods().first, 9000);
  }
  const std::string list = "tenant list --cluster c";
  EXPECT_THAT(GetNames(RunJson(list), "tenants_with_longer_retention"), ElementsAre("north"));
  RunJson(update_ + "--retention 3000");
  EXPECT_THAT(GetNames(RunJson(list), "tenants_with_longer_retention"), IsEmpty());
}

TEST_F(LedgerRecoveryTest, ARestoreReadsTheLogsOfAShardThatWasAddedAndRemoved) {
  CreateTenantWithKeys("north");
  CreateTenantWithKeys("south");
  RunJson("cluster backup c --output backup");
  RunJson("cluster up c --shards 2");
  RunJson("tenant move north --cluster c --shard 1");
  RunJson("keys generate --home north");
  RunJson(update_ + "--retention 3000");
  RunJson("cluster decommission c --shard 1");
  EXPECT_THAT(GetNames(Restore(), "tenants_needing_keys"), ElementsAre("north"));
  EXPECT_EQ(ReadPeriods().first, 3000);
}

TEST_F(LedgerRecoveryTest, ALostTenantIsCreatedAgainWithItsLastPeriods) {
  RunJson("cluster backup c --output backup");
  CreateTenant("north");
  RunJson(update_ + "--retention 3000 --audit-retention 6000");
  Restore();
  CreateTenant("north");
  EXPECT_THAT(ReadPeriods(), Pair(3000, 6000));

  ASSERT_EQ(RunShell("cp c/ledger old-ledger"), 0);
  RunJson(update_ + "--retention 9000");
  StopCluster();
  // Only the generation logs show the last change.
  ASSERT_EQ(RunShell("cp old-ledger c/ledger && rm c/generation-logs/*/ledger"), 0);
  Restore();
  CreateTenant("north");
  EXPECT_THAT(ReadPeriods(), Pair(9000, 6000));
}

TEST_F(LedgerRecoveryTest, ARestoreKeepsTheLongerPeriodIfEveryLedgerMayLackALaterOne) {
  CreateTenant("north");
  RunJson("cluster backup c --output backup");
  RunJson(update_ + "--retention 3000");
  ASSERT_EQ(RunShell("cp c/ledger old-ledger"), 0);
  RunJson(update_ + "--retention 0");
  StopCluster();
  // Only the generation logs show the last change.
  ASSERT_EQ(RunShell("cp old-ledger c/ledger && rm c/generation-logs/*/ledger"), 0);
  Restore();
  EXPECT_EQ(ReadPeriods().first, 0);

  // Nothing shows whether there was a later change.
  RunJson(update_ + "--retention 3000");
  StopCluster();
  fs::remove_all(GetPath("c/generation-logs/coordinator-0"));
  EXPECT_THAT(GetNames(Restore(), "tenants_with_longer_retention"), ElementsAre("north"));
  EXPECT_EQ(ReadPeriods().first, 0);
}

TEST_F(LedgerRecoveryTest, TheListNamesWhatUndoingARestoreHasForgotten) {
  CreateTenant("north");
  RunJson("cluster backup c --output backup");
  Restore();
  CreateTenant("south");
  RunJson(update_ + "--retention 3000");
  UndoRestore();
  const nlohmann::json output = RunJson("tenant list --cluster c");
  EXPECT_THAT(GetNames(output, "lost_tenant_ids"), ElementsAre(HasSubstr("south~")));
  EXPECT_THAT(GetNames(output, "tenants_with_longer_retention"), ElementsAre("north"));
  RunJson(update_ + "--retention 0");
  EXPECT_THAT(GetNames(RunJson("tenant list --cluster c"), "tenants_with_longer_retention"),
              IsEmpty());
}

TEST_F(LedgerRecoveryTest, AWithdrawalCoversContentThatALaterClockPublishedBeforeIt) {
  WriteText("model.json", kScoreCircuit);
  RunJson("cluster backup c --output older");
  StopCluster();
  ASSERT_EQ(RunShell(fmt::format("rm -r c/data && KEYLEASE_CLOCK_SKEW_S=3600 "
                                 "LD_PRELOAD={}/libkeylease_clock_skew.so "
                                 "ASAN_OPTIONS=\"$ASAN_OPTIONS:verify_asan_link_order=0\" "
                                 "keylease cluster restore c --input older > /dev/null",
                                 test::GetProgramDirectory().string())),
            0);
  RunJson("catalog publish model.json --cluster c");
  RunJson("cluster backup c --output newer");
  Restore("older");
  RunJson("catalog publish model.json --cluster c");
  RunJson("catalog withdraw score --cluster c");
  Restore("newer");
  EXPECT_EQ(RunJson("catalog list --cluster c")["models"].size(), 0);
}

TEST_F(LedgerRecoveryTest, ALedgerThatIsAheadOfTheGenerationLogsRevealsTheirRollback) {
  CreateTenantWithKeys("north");
  CreateTenantWithKeys("south");
  RunJson("cluster backup c --output backup");
  ASSERT_EQ(RunShell("cp -r c/generation-logs snapshot"), 0);
  RunJson("keys generate --home north");
  // This command adds the rotation of north to the directory's ledger.
  RunJson(update_ + "--weight 2");
  RunJson("keys generate --home south");
  StopCluster();
  RollBackCoordinatorDisks("snapshot");
  EXPECT_THAT(GetNames(Restore(), "tenants_needing_keys"), ElementsAre("north", "south"));
}

// All inputs of the restore are equal to those of a history without the rotation.
TEST_F(LedgerRecoveryTest, KnownIssueARollbackOfEveryCopyRevivesARetiredGeneration) {
  CreateTenantWithKeys("north");
  RunJson("cluster backup c --output backup");
  ASSERT_EQ(RunShell("cp -r c/generation-logs snapshot"), 0);
  RunJson("keys generate --home north");
  StopCluster();
  RollBackCoordinatorDisks("snapshot");
  const std::vector<std::string> names = GetNames(Restore(), "tenants_needing_keys");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(names, ElementsAre("north")), "north");
}

// Likewise for a revocation.
TEST_F(LedgerRecoveryTest, KnownIssueALossOfEveryCopyRevivesARevokedCertificate) {
  CreateTenant("north");
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  RunJson("tenant revoke north --cluster c --all");
  SimulateTotalLoss();
  EXPECT_THAT(RunText("cluster restore c --input backup"), HasSubstr("tenant revoke"));
  const int exit_code = RunShell("keylease job list --home north > /dev/null 2>&1");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(exit_code, 0), "exit_code");
}

using LedgerDecommissionTest = CommandTest;

TEST_F(LedgerDecommissionTest, ARemovedCoordinatorsCopyIsReadFirst) {
  const test::TestCluster cluster({.worker_count = 1, .shard_count = 2});
  fs::create_directory_symlink(cluster.GetDirectory().GetPath(), GetPath("c"));
  const std::string name = cluster.GetDirectory().GetNodes(Role::kCoordinator).back().name();
  test::ThrowIfError(cluster.GetProcesses().KillNodes({name}));
  const fs::path path = GetPath("c/generation-logs") / name / "ledger";
  v1::Ledger only_copy;
  only_copy.set_cluster_id(cluster.GetDirectory().GetClusterId());
  (*only_copy.mutable_tenants())["lost"].set_is_deleted(true);
  fs::remove(path);
  fs::create_directories(path);
  ExpectFailure("cluster decommission c --shard 1", "UNAVAILABLE", name);

  fs::remove(path);
  test::ThrowIfError(ledger::WriteLedgerFile(path, only_copy));
  RunJson("cluster decommission c --shard 1");
  EXPECT_TRUE(ledger::ReadLedgerFile(GetPath("c/ledger"))->tenants().contains("lost"));
}

}  // namespace
}  // namespace keylease::cli
