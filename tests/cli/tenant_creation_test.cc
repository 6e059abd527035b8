// The settings of a repeated `tenant create`, and the role of a renewed certificate.
#include "deployment/authority/directory_ledger.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

class TenantCreationTest : public CommandTest {
 protected:
  TenantCreationTest() {
    std::filesystem::create_directory_symlink(cluster_.GetDirectory().GetPath(), GetPath("c"));
  }

  nlohmann::json ReadTenant() const { return RunJson("tenant list --cluster c")["tenants"][0]; }

  // Runs `tenant SUBCOMMAND north`, and returns the role of the certificate that it issues.
  std::string IssueAndGetRole(const std::string& subcommand, const std::string& options) const {
    const std::string serial =
        RunJson(fmt::format("tenant {} north --cluster c {}", subcommand, options))["serial"];
    return ReadTenant()["certificate_roles"][serial];
  }

  const test::TestCluster cluster_;
};

TEST_F(TenantCreationTest, AFailedCommandLeavesNoSettingBehind) {
  WriteText("invalid.csr", "not a signing request\n");
  const std::string create = "tenant create north --cluster c --home h ";
  ExpectFailure(create + "--request invalid.csr --retention 7 --audit-retention 7 --quota 5",
                "INVALID_ARGUMENT");
  RunJson(create + "--audit-retention 604800");
  const nlohmann::json tenant = ReadTenant();
  EXPECT_EQ(tenant["audit_retention_s"], 604800);
  EXPECT_TRUE(tenant["retention_s"].is_null()) << tenant;
  EXPECT_EQ(tenant["open_job_quota"], 10000);
}

TEST_F(TenantCreationTest, ARepeatedCommandAppliesItsSettingsAndKeepsTheOthers) {
  const std::string create = "tenant create north --cluster c --home h ";
  RunJson(create + "--retention 7 --quota 5");
  RunJson(create + "--retention 604800");
  EXPECT_EQ(ReadTenant()["retention_s"], 604800);
  EXPECT_EQ(ReadTenant()["open_job_quota"], 5);
}

TEST_F(TenantCreationTest, ARepeatedCommandShortensNoRetentionPeriod) {
  const std::string create =
      "tenant create north --cluster c --home h --retention 7 --audit-retention 8";
  EXPECT_FALSE(RunJson(create).contains("retention_s"));
  RunJson("tenant update north --cluster c --retention 0 --audit-retention 604800");
  const nlohmann::json output = RunJson(create + " --quota 5");
  for (const nlohmann::json& json : {ReadTenant(), output}) {
    EXPECT_EQ(json.at("retention_s"), 0);
    EXPECT_EQ(json.at("audit_retention_s"), 604800);
  }
  EXPECT_EQ(ReadTenant()["open_job_quota"], 5);
}

TEST_F(TenantCreationTest, AFailedRepetitionChangesNoSetting) {
  const std::string create = "tenant create north --cluster c --home h ";
  RunJson(create + "--retention 604800 --quota 5");
  const nlohmann::json expected = ReadTenant();

  WriteText("invalid.csr", "not a signing request\n");
  const std::string options = "--retention 7 --audit-retention 7 --quota 9";
  ExpectFailure(create + options + " --request invalid.csr", "INVALID_ARGUMENT");
  // This attempt fails after the certificate is issued.
  ASSERT_EQ(RunShell("rm h/tls/identity.pem && mkdir h/tls/identity.pem"), 0);
  RunText(create + options, /*expect_success=*/false);

  const nlohmann::json tenant = ReadTenant();
  for (const char* name : {"retention_s", "audit_retention_s", "open_job_quota"}) {
    EXPECT_EQ(tenant.at(name), expected.at(name)) << name;
  }
  const v1::Ledger::Tenant facts = deployment::ReadLedger(cluster_.GetDirectory())
                                       .value()
                                       .tenants()
                                       .at(tenant["tenant_id"].get<std::string>());
  EXPECT_EQ(facts.retention_s(), expected.at("retention_s"));
  EXPECT_EQ(facts.audit_retention_s(), expected.at("audit_retention_s"));
}

TEST_F(TenantCreationTest, ARenewalKeepsTheRoleUnlessTheOperatorNamesAnother) {
  EXPECT_EQ(IssueAndGetRole("create", "--home main"), "admin");
  EXPECT_EQ(IssueAndGetRole("issue-certificate", "--home second"), "admin");
  EXPECT_EQ(IssueAndGetRole("issue-certificate", "--home ward --role submit"), "submit");
  EXPECT_EQ(IssueAndGetRole("issue-certificate", "--home ward"), "submit");
  EXPECT_EQ(IssueAndGetRole("create", "--home ward"), "submit");
  EXPECT_EQ(IssueAndGetRole("issue-certificate", "--home main"), "admin");
  EXPECT_EQ(IssueAndGetRole("issue-certificate", "--home ward --role admin"), "admin");
}

TEST_F(TenantCreationTest, ARenewalOfAnUnknownRoleNeedsTheOption) {
  RunJson("tenant create north --cluster c --home main");
  RunJson("certificate request --home ward --output ward.csr");
  const std::string request = "--request ward.csr --home reply";
  EXPECT_EQ(IssueAndGetRole("issue-certificate", request), "admin");
  const std::string old_ledger = ReadText("c/ledger");
  EXPECT_EQ(IssueAndGetRole("issue-certificate", "--home other --role submit"), "submit");

  const std::string issue = "tenant issue-certificate north --cluster c ";
  ExpectFailure(issue + request, "INVALID_ARGUMENT", "--role");
  ExpectFailure(issue + "--home new", "INVALID_ARGUMENT", "--role");
  // The cluster directory returns from a backup that lacks the submit certificate.
  WriteText("c/ledger", old_ledger);
  ExpectFailure(issue + "--home new", "INVALID_ARGUMENT", "--role");
}

TEST_F(TenantCreationTest, AnOldClusterDirectoryDoesNotCreateAnExistingTenant) {
  const std::string old_ledger = ReadText("c/ledger");
  RunJson("tenant create north --cluster c --home main --quota 5");
  WriteText("c/ledger", old_ledger);
  ExpectFailure("tenant create north --cluster c --home other", "ALREADY_EXISTS");
  EXPECT_FALSE(std::filesystem::exists(GetPath("other/tls/identity.pem")));
  RunJson("tenant create north --cluster c --home main");
  EXPECT_EQ(ReadTenant()["open_job_quota"], 5);
}

TEST_F(TenantCreationTest, ACertificateThatReachedNoHomeDoesNotPreventARepetition) {
  // The attempt fails after the cluster has listed its certificate.
  std::filesystem::create_directories(GetPath("main/tls/identity.pem"));
  RunText("tenant create north --cluster c --home main --retention 7", /*expect_success=*/false);
  const nlohmann::json tenant_id = ReadTenant()["tenant_id"];
  std::filesystem::remove(GetPath("main/tls/identity.pem"));
  EXPECT_EQ(RunJson("tenant create north --cluster c --home main")["tenant_id"], tenant_id);
  EXPECT_TRUE(ReadTenant()["retention_s"].is_null());
  RunJson("job list --home main");
}

}  // namespace
}  // namespace keylease::cli
