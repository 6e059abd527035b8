// Every irreversible fact that a shard commits reaches the ledger file of every coordinator,
// whatever happens to its caller, to the coordinators and to their disks.
#include <fmt/format.h>

#include "ledger/ledger.h"
#include "net/node.h"
#include "tests/coordinator/simulated_shard.h"
#include "tests/support/test_authority.h"

namespace keylease::coordinator {
namespace {

namespace fs = std::filesystem;
using std::chrono::seconds;

class LedgerHistory {
 public:
  explicit LedgerHistory(uint64_t seed = 1, uint32_t shard_count = 1)
      : shard(seed, shard_count), shard_count_(shard_count) {
    shard.generation_log_directory = directory_.GetPath();
    shard.RestartCoordinators();
    shard.WaitForLeader();
  }

  fs::path GetLedgerPath(const std::string& name) const {
    return directory_.GetPath() / name / ledger::kLedgerFileName;
  }

  // With a directory at its path, the file can be neither read nor replaced.
  void BreakDisk(const std::string& name) const {
    const fs::path path = GetLedgerPath(name);
    if (fs::is_directory(path)) return;
    if (fs::exists(path)) fs::rename(path, path.parent_path() / "hidden");
    fs::create_directory(path);
  }

  void RepairDisk(const std::string& name) const {
    const fs::path path = GetLedgerPath(name);
    if (!fs::is_directory(path)) return;
    fs::remove(path);
    if (fs::exists(path.parent_path() / "hidden")) fs::rename(path.parent_path() / "hidden", path);
  }

  v1::UpdateTenantRequest MakeRevocation(const std::string& tenant) {
    v1::UpdateTenantRequest request;
    request.set_name(tenant);
    request.mutable_certificate_set()->add_revoked_serials(
        fmt::format("8{:015x}", ++revocation_count_));
    return request;
  }

  // Abandons the call after a random time of up to a second.
  void ChangeRandomFact(const std::string& tenant) {
    const Duration timeout = std::chrono::microseconds(1 << simulator_.DrawInteger(21));
    v1::UpdateTenantRequest update;
    update.set_name(tenant);
    switch (simulator_.DrawInteger(4)) {
      case 0: {
        v1::GenerationIdentity identity = shard.MakeNextIdentity(tenant);
        identity.set_generation(++generation_);
        simulator_.RunTask(WithTimeout(runtime_, timeout, shard.CommitGeneration(identity)))
            .IgnoreError();
        return shard.RestartGateway();
      }
      case 1: {
        v1::MoveTenantRequest move;
        move.set_name(tenant);
        move.set_shard(GetShardName(simulator_.DrawInteger(shard_count_)));
        return simulator_.RunTask(shard.SendOperatorCall(&Term::MoveTenant, move, timeout))
            .IgnoreError();
      }
      case 2:
        update = MakeRevocation(tenant);
        break;
      default:
        update.mutable_settings()->set_retention_s(1000 * simulator_.DrawInteger(9));
        update.set_delete_tenant(tenant != kTenant && simulator_.DrawInteger(4) == 0);
    }
    simulator_.RunTask(shard.SendOperatorCall(&Term::UpdateTenant, update, timeout)).IgnoreError();
  }

  void InjectRandomFault() {
    const std::vector<std::string> names = shard.ListCoordinators();
    const std::string& name = names[simulator_.DrawInteger(names.size())];
    switch (simulator_.DrawInteger(6)) {
      case 0:
        return BreakDisk(name);
      case 1:
        return RepairDisk(name);
      case 2:
        simulator_.CrashNode(name, simulation::Simulator::Crash::kProcess);
        shard.StartNode(name);
        return simulator_.RunFor(seconds(simulator_.DrawInteger(6)));
      case 3:
        if (!shard.cut_from_stores.erase(name)) shard.cut_from_stores.insert(name);
        return;
      default:
        return;
    }
  }

  void RepairFaults() {
    shard.cut_from_stores.clear();
    for (const std::string& name : shard.ListCoordinators()) RepairDisk(name);
    simulator_.RunFor(seconds(30));
  }

  void ExpectFactsInEveryFile() {
    v1::GetShardResponse records = shard.GetShard();
    records.mutable_tenants()->MergeFrom(records.inactive_tenants());
    for (const std::string& name : shard.ListCoordinators()) {
      EXPECT_FALSE(shard.GetStatus(name).is_degraded()) << shard.GetStatus(name).detail();
      v1::Ledger copy = ledger::ReadLedgerFile(GetLedgerPath(name)).value_or(v1::Ledger());
      for (const v1::TenantRecord& tenant : records.tenants()) {
        SCOPED_TRACE(fmt::format("{} in the file of {}", tenant.name(), name));
        const v1::Ledger::Tenant& facts = (*copy.mutable_tenants())[tenant.name()];
        EXPECT_EQ(facts.is_deleted(), tenant.state() != v1::TENANT_STATE_ACTIVE);
        if (tenant.state() != v1::TENANT_STATE_ACTIVE) continue;
        EXPECT_EQ(facts.generation(), tenant.current().identity().generation());
        EXPECT_EQ(facts.retention_revision(), tenant.retention_revision());
        EXPECT_EQ(facts.retention_s(), tenant.settings().retention_s());
        EXPECT_THAT(facts.certificate_set().revoked_serials(),
                    testing::UnorderedElementsAreArray(tenant.revoked_serials()));
        // A fact that preceded its commit would make the record appear rolled back.
        EXPECT_EQ(tenant.min_generation(), 0);
      }
    }
  }

 private:
  const test::TemporaryDirectory directory_;

 public:
  SimulatedShard shard;

 private:
  const uint32_t shard_count_;
  simulation::Simulator& simulator_ = shard.simulator;
  Runtime& runtime_ = simulator_.AddNode("operator", Role::kOperator);
  uint64_t revocation_count_ = 0;
  uint64_t generation_ = 1;
};

TEST(LedgerHistoryTest, EveryCommittedFactReachesEveryFile) {
  for (uint64_t seed = 0; seed < 24 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    LedgerHistory history(seed, 1 + seed % 2);
    history.shard.AddTenant("south");
    for (int step = 0; step < 30; ++step) {
      history.InjectRandomFault();
      history.ChangeRandomFact(step % 3 == 0 ? "south" : kTenant);
    }
    history.RepairFaults();
    history.ExpectFactsInEveryFile();
  }
}

TEST(LedgerHistoryTest, AGenerationIsRecordedDuringItsDrain) {
  LedgerHistory history;
  SimulatedShard& shard = history.shard;
  shard.StopWorkers();
  ASSERT_EQ(shard.Submit(shard.MakeHeader()), absl::OkStatus());
  TaskGroup rotation;
  rotation.Spawn(IgnoreResult(shard.CommitGeneration(shard.MakeNextIdentity())));
  while (!shard.ReadTenant().has_retiring()) shard.simulator.RunFor(seconds(1));
  rotation.CancelTasks();
  shard.simulator.RunFor(seconds(1));
  history.ExpectFactsInEveryFile();
}

TEST(LedgerHistoryTest, AFailedWriteIsReportedAndRepeated) {
  LedgerHistory history;
  SimulatedShard& shard = history.shard;
  shard.simulator.RunFor(seconds(5));
  for (const std::string& name : kCoordinators) history.BreakDisk(name);
  shard.RegenerateKeys();
  shard.simulator.RunFor(seconds(100));
  for (const std::string& name : kCoordinators) {
    EXPECT_TRUE(shard.GetStatus(name).is_degraded());
    EXPECT_THAT(shard.GetStatus(name).detail(), testing::HasSubstr("ledger"));
  }
  history.RepairFaults();
  history.ExpectFactsInEveryFile();
}

TEST(LedgerHistoryTest, AFileThatCannotBeReadKeepsItsEntries) {
  LedgerHistory history;
  SimulatedShard& shard = history.shard;
  const std::string& name = kCoordinators[0];
  shard.simulator.CrashNode(name);
  v1::Ledger only_copy;
  (*only_copy.mutable_tenants())["lost"].set_is_deleted(true);
  ASSERT_EQ(ledger::WriteLedgerFile(history.GetLedgerPath(name), only_copy), absl::OkStatus());
  history.BreakDisk(name);
  shard.StartNode(name);
  shard.simulator.RunFor(seconds(10));
  EXPECT_TRUE(shard.GetStatus(name).is_degraded());
  history.RepairFaults();
  shard.RegenerateKeys();
  history.RepairFaults();
  EXPECT_TRUE(ledger::ReadLedgerFile(history.GetLedgerPath(name))->tenants().contains("lost"));
  history.ExpectFactsInEveryFile();
}

TEST(LedgerHistoryTest, ACoordinatorReceivesTheFactsOfALongPartition) {
  LedgerHistory history;
  SimulatedShard& shard = history.shard;
  shard.simulator.RunFor(seconds(5));
  shard.CutLink(kCoordinators[0], kCoordinators[1]);
  shard.RegenerateKeys();
  shard.simulator.RunFor(seconds(300));
  shard.simulator.SetLink(kCoordinators[0], kCoordinators[1], {});
  shard.simulator.SetLink(kCoordinators[1], kCoordinators[0], {});
  history.RepairFaults();
  history.ExpectFactsInEveryFile();
}

}  // namespace
}  // namespace keylease::coordinator
