// Tenants' identifiers and certificates after restores, total losses and old cluster directories.
#include "tests/cli/authority_fixture.h"

namespace keylease::cli {
namespace {

class TenantLedgerTest : public AuthorityFixture {
 protected:
  nlohmann::json CreateNorth(const std::string& home) const {
    return RunJson("tenant create north --cluster c --home " + home);
  }

  std::string IssueCertificate(const std::string& home, const std::string& prefix = "") const {
    EXPECT_EQ(
        RunShell(prefix + "keylease tenant issue-certificate north --cluster c --json --home " +
                 home + " > issued"),
        0);
    return nlohmann::json::parse(ReadText("issued"))["serial"];
  }

  // Returns the prefix of a command whose clock is ahead.
  static std::string SkewClock(int offset_s = 3600) {
    return fmt::format(
        "ASAN_OPTIONS=\"$ASAN_OPTIONS:verify_asan_link_order=0\" KEYLEASE_CLOCK_SKEW_S={} "
        "LD_PRELOAD={}/libkeylease_clock_skew.so ",
        offset_s, test::GetProgramDirectory().string());
  }

  void BackUpAll(const std::string& name = "backup") const {
    RunJson("cluster backup c --output " + name);
    BackUpDirectory();
  }

  void RestoreAfterTotalLoss(const std::string& name = "backup") const {
    SimulateTotalLoss();
    RunJson("cluster restore c --input " + name);
  }

  void ExpectRefusedHome(const std::string& home) const {
    ExpectFailure("job list --home " + home, "PERMISSION_DENIED", "is revoked");
  }
  void ExpectLostHome(const std::string& home) const {
    ExpectFailure("job list --home " + home, "NOT_FOUND", "does not exist");
  }

  nlohmann::json ListSerials() const {
    return RunJson("tenant list --cluster c")["tenants"][0]["serials"];
  }

  const std::string revoke_ = "tenant revoke north --cluster c ";
};

TEST_F(TenantLedgerTest, ALostCertificateIsRefusedAndCanBeRevoked) {
  std::string mistyped_serial = CreateNorth("north")["serial"];
  mistyped_serial.back() = mistyped_serial.back() == '0' ? '1' : '0';
  const std::string other_serial =
      RunJson("tenant create south --cluster c --home south")["serial"];
  ExpectFailure(revoke_ + "--serial 1fffffffffffffff", "NOT_FOUND", "has no certificate");
  BackUpAll();
  const std::string second_serial = IssueCertificate("second");
  IssueCertificate("third", SkewClock());
  ASSERT_EQ(RunShell("cp c/ledger later-ledger"), 0);
  RestoreAfterTotalLoss();
  RunJson("job list --home north");
  ExpectRefusedHome("second");
  ExpectRefusedHome("third");

  for (const std::string& serial :
       {mistyped_serial, other_serial, std::string("../../0123456789")}) {
    ExpectFailure(revoke_ + "--serial " + serial, "NOT_FOUND", "has no certificate");
  }
  RunJson(revoke_ + "--serial " + second_serial);
  // A later copy of the directory lists both certificates.
  ASSERT_EQ(RunShell("cp later-ledger c/ledger"), 0);
  RunJson("cluster init c");
  ExpectRefusedHome("second");
  RunJson("job list --home third");
  RunJson(revoke_ + "--all");
  ExpectRefusedHome("third");
  IssueCertificate("fourth");

  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(GetPath("c/data"));
  RunJson("cluster restore c --input backup");
  ExpectRefusedHome("north");
  ExpectRefusedHome("third");
  RunJson("job list --home fourth");
  RunJson("job list --home south");
}

TEST_F(TenantLedgerTest, ANewerBackupOrDirectoryRevivesNoCertificateAfterARevocationOfAll) {
  CreateNorth("north");
  BackUpAll("older");
  IssueCertificate("second", SkewClock());
  RunJson("cluster backup c --output newer");
  IssueCertificate("third", SkewClock(7200));
  ASSERT_EQ(RunShell("cp c/ledger later-ledger"), 0);
  RestoreAfterTotalLoss("older");
  RunJson(revoke_ + "--all");
  const std::string serial = IssueCertificate("fourth");
  BackUpDirectory();
  RestoreAfterTotalLoss("newer");
  ASSERT_EQ(RunShell("cp later-ledger c/ledger"), 0);
  RunJson("cluster init c");
  for (const char* home : {"north", "second", "third"}) ExpectRefusedHome(home);
  RunJson("job list --home fourth");
  EXPECT_EQ(ListSerials(), nlohmann::json::array({serial}));
}

TEST_F(TenantLedgerTest, TheCoordinatorsKeepWhatAnOldDirectoryAndTheBackupLack) {
  CreateNorth("north");
  RunJson("tenant create south --cluster c --home south");
  RunJson("cluster backup c --output backup");
  ASSERT_EQ(RunShell("cp c/ledger old-ledger"), 0);
  RunJson(revoke_ + "--all");
  IssueCertificate("second");
  RunJson("tenant delete south --cluster c --yes");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  ASSERT_EQ(RunShell("rm -r c/data && cp old-ledger c/ledger"), 0);
  RunJson("cluster restore c --input backup");
  ExpectRefusedHome("north");
  RunJson("job list --home second");
  ExpectFailure("job list --home south", "PERMISSION_DENIED", "deleted");
}

TEST_F(TenantLedgerTest, ACorruptLedgerIsRebuiltFromTheCoordinators) {
  const std::string serial = CreateNorth("north")["serial"];
  WriteText("c/ledger", ReadText("c/ledger") + "x");
  ExpectFailure(revoke_ + "--all", "DATA_LOSS", "cluster init");
  std::filesystem::remove(GetPath("c/ledger"));
  RunJson("cluster init c");
  EXPECT_EQ(ListSerials(), nlohmann::json::array({serial}));
}

TEST_F(TenantLedgerTest, ACertificateIsValidAfterARevocationWithALaterClock) {
  CreateNorth("north");
  ASSERT_EQ(RunShell(SkewClock() + "keylease " + revoke_ + "--all > /dev/null"), 0);
  const std::string serial = IssueCertificate("north");
  RunJson("job list --home north");
  EXPECT_EQ(ListSerials(), nlohmann::json::array({serial}));
  RunJson(revoke_ + "--all");
  ExpectRefusedHome("north");
}

TEST_F(TenantLedgerTest, ARestoredTenantCannotRevokeAnotherOwnersSerial) {
  CreateNorth("north");
  BackUpDirectory();
  const std::string other_serial =
      RunJson("tenant create south --cluster c --home south")["serial"];
  RunJson("cluster backup c --output backup");
  RestoreAfterTotalLoss();
  for (const std::string& serial :
       {other_serial, FormatSerial(ReadNodeSerial("gateway-0")),
        ReadCredentialStatus(cluster_.GetDirectory().GetOperatorTlsFiles()).serial()}) {
    ExpectFailure(revoke_ + "--serial " + serial, "NOT_FOUND", "has no certificate");
  }
}

TEST_F(TenantLedgerTest, ConcurrentCertificatesAreAllListed) {
  CreateNorth("north");
  RunJson(revoke_ + "--all");
  ASSERT_EQ(RunShell("seq 24 | xargs -P6 -I{} keylease tenant issue-certificate north --cluster c "
                     "--home home-{} > /dev/null"),
            0);
  EXPECT_EQ(ListSerials().size(), 24);
}

TEST_F(TenantLedgerTest, ConcurrentCreationsOfOneNameGiveOneTenant) {
  RunShell(
      "seq 4 | xargs -P4 -I{} keylease tenant create north --cluster c --home home-{} "
      "> /dev/null 2>&1");
  EXPECT_EQ(RunJson("tenant list --cluster c")["tenants"].size(), 1);
  EXPECT_EQ(ListSerials().size(), 1);
}

TEST_F(TenantLedgerTest, ARepeatedCreationFollowsARevocationThatOnlyTheLedgerHas) {
  BackUpAll();
  CreateNorth("north");
  IssueCertificate("second");
  BackUpDirectory();
  RestoreAfterTotalLoss();
  RunJson(revoke_ + "--all");
  CreateNorth("north");
  RunJson("job list --home north");
  ExpectRefusedHome("second");
}

TEST_F(TenantLedgerTest, ARevocationThatOnlyTheRecordHadSparesLaterCertificates) {
  CreateNorth("north");
  RunJson("cluster backup c --output backup");
  // The command is interrupted after its commit.
  v1::UpdateTenantRequest request;
  request.set_name(RunJson("tenant list --cluster c")["tenants"][0]["tenant_id"]);
  request.mutable_certificate_set()->add_revoked_serials("all-" + GenerateSerial());
  test::ThrowIfError(cluster_.GetClient().UpdateTenant(request).status());
  IssueCertificate("second");
  BackUpDirectory();
  RestoreAfterTotalLoss();
  ExpectRefusedHome("north");
  RunJson("job list --home second");
}

TEST_F(TenantLedgerTest, NoLostTenantReachesALaterOneOfItsName) {
  const auto delete_tenant = [&] { RunJson("tenant delete north --cluster c --yes"); };
  CreateNorth("first");
  delete_tenant();
  BackUpAll();
  CreateNorth("second");
  IssueCertificate("second", SkewClock());
  delete_tenant();
  CreateNorth("third");
  RestoreAfterTotalLoss();
  delete_tenant();
  CreateNorth("fourth");
  ExpectLostHome("second");
  delete_tenant();
  const std::string fifth_id = CreateNorth("fifth")["tenant_id"];
  ExpectLostHome("third");
  RunJson("job list --home fifth");

  BackUpDirectory();
  RestoreAfterTotalLoss();
  RunJson("tenant create " + fifth_id + " --cluster c --home sixth");
  RunJson("job list --home fifth");
  ExpectLostHome("third");
}

TEST_F(TenantLedgerTest, ALostTenantOfTheLedgerKeepsItsNameUntilItsDeletion) {
  BackUpAll();
  const std::string tenant_id = CreateNorth("first")["tenant_id"];
  BackUpDirectory();
  RestoreAfterTotalLoss();
  EXPECT_EQ(RunJson("tenant list --cluster c")["lost_tenant_ids"],
            nlohmann::json::array({tenant_id}));
  // The new home could be meant for another hospital.
  ExpectFailure("tenant create north --cluster c --home second", "ALREADY_EXISTS", tenant_id);
  ExpectLostHome("first");
  EXPECT_THAT(RunText("tenant create " + tenant_id + " --cluster c --home second"),
              testing::HasSubstr("earlier certificates work too"));
  RunJson("job list --home first");

  RestoreAfterTotalLoss();
  RunJson("tenant delete north --cluster c --yes");
  CreateNorth("third");
  ExpectFailure("job list --home first", "PERMISSION_DENIED", "deleted");
}

TEST_F(TenantLedgerTest, ANewerBackupDoesNotJoinTwoTenantsOfOneName) {
  BackUpAll("older");
  const std::string first_id = CreateNorth("first")["tenant_id"];
  RunJson("cluster backup c --output newer");
  RestoreAfterTotalLoss("older");
  ExpectFailure("tenant delete north --cluster c --yes", "NOT_FOUND");
  const std::string second_id = CreateNorth("second")["tenant_id"];
  ExpectLostHome("first");
  BackUpDirectory();
  RestoreAfterTotalLoss("newer");
  // The failed deletion does not affect the tenant of the newer backup.
  RunJson("job list --home first");
  ExpectLostHome("second");

  // The name now selects neither, but a home or an identifier does.
  ExpectFailure("tenant issue-certificate north --cluster c --home third", "INVALID_ARGUMENT",
                second_id);
  EXPECT_EQ(CreateNorth("second")["tenant_id"], second_id);
  EXPECT_THAT(RunText("tenant list --cluster c"), testing::HasSubstr(first_id));
  WriteText("score.json", kScoreCircuit);
  RunJson("circuit register score.json --home second");
  EXPECT_TRUE(RunJson("circuit list --home first")["circuits"].empty());
  ExpectFailure("tenant delete north --cluster c --yes", "INVALID_ARGUMENT", first_id);
  RunJson("tenant delete " + first_id + " --cluster c --yes");
  EXPECT_EQ(RunJson("tenant issue-certificate north --cluster c --home third")["tenant_id"],
            second_id);
}

TEST_F(TenantLedgerTest, ACertificateOfAnEarlierReleaseWorksUntilItIsRevoked) {
  std::filesystem::create_directory_symlink(cluster_.CreateTenant("north"), GetPath("north"));
  WriteText("north/tls/identity.pem",
            keylease::IssueCertificate(
                ReadText("c/authority/identity.pem"),
                {.role = Role::kTenant, .name = "north", .serial = "1fedcba987654321"})
                ->GetIdentityPem());
  RunJson("job list --home north");
  RunJson("tenant revoke north~1 --cluster c --all");
  ExpectRefusedHome("north");
}

}  // namespace
}  // namespace keylease::cli
