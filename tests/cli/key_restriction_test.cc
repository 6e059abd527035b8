// Withdrawn targets and replaced signing keys stay so on every host, and earlier results keep their
// row labels.
#include "build_paths.h"
#include "client/keys/secret_file.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::MatchesRegex;

class KeyRestrictionTest : public CommandTest {
 protected:
  KeyRestrictionTest() {
    SetHome(home_);
    WriteText("in.csv", "id,a,b\nann,1,1\nbob,3,2\n");
  }

  void CopyHome(const std::string& name) const {
    fs::copy(home_, GetPath(name), fs::copy_options::recursive);
  }

  // Copies only the generations' secrets, as the message of a missing one advises.
  void CopyGenerations(const std::string& name) const {
    for (const auto& entry : fs::directory_iterator(home_ / "secrets")) {
      if (!entry.path().filename().string().starts_with("generation-")) continue;
      fs::copy(entry.path(), GetPath(name) / "secrets", fs::copy_options::skip_existing);
    }
  }

  // The circuit has the name of its target.
  void RegisterSwitchCircuit(const std::string& target) const {
    nlohmann::json circuit = nlohmann::json::parse(kScoreCircuit);
    circuit["name"] = target;
    circuit["nodes"].push_back(
        {{"name", "z"}, {"op", "switch_key"}, {"inputs", {"y"}}, {"target", target}});
    circuit["outputs"] = {"z"};
    WriteText("circuit.json", circuit.dump());
    RunJson("circuit register circuit.json");
  }

  void ExpectWithdrawn(const std::string& target, const std::string& key_command) const {
    EXPECT_THAT(RunJson("keys " + key_command + " --home second")["skipped_circuit_errors"].dump(),
                HasSubstr("withdrawn target \\\"" + target));
    ExpectFailure("encrypt " + target + " --input in.csv --output batch --home second",
                  "MISSING_KEY");
  }

  void AddTargetWithClockSkew(const std::string& name, const fs::path& home, int skew_s) const {
    ASSERT_EQ(RunShell(fmt::format(
                  "KEYLEASE_CLOCK_SKEW_S={} LD_PRELOAD='{}/libkeylease_clock_skew.so' "
                  "ASAN_OPTIONS=\"$ASAN_OPTIONS:verify_asan_link_order=0\" "
                  "keylease keys add-target {} --retry-timeout {} --home '{}'",
                  skew_s, KEYLEASE_PROGRAM_DIRECTORY, name, is_offline_ ? 0 : 30, home.string())),
              0);
  }

  void SetOffline(bool is_offline) {
    is_offline_ = is_offline;
    for (const v1::NodeDescription& node : cluster_.GetDirectory().GetNodes(Role::kGateway)) {
      test::ThrowIfError(is_offline ? cluster_.GetProcesses().KillNodes({node.name()})
                                    : cluster_.GetProcesses().StartNodes({node.name()}));
    }
  }

  void ExpectShared(const std::string& target) const {
    RegisterSwitchCircuit(target);
    RunJson("keys extend --home second");
    RunJson("run " + target + " --input in.csv --output out.csv --home second");
  }

  void SetUpWard() const {
    nlohmann::json circuit = nlohmann::json::parse(kScoreCircuit);
    circuit["encryption"] = "public_key";
    WriteText("score.json", circuit.dump());
    RunJson("circuit register score.json");
    RunJson("keys generate --parameters small");
    RunJson("keys create-ward ward --share-certificate");
  }

  // Returns the command that fetches the job's result with its labels.
  std::string SubmitFromWard() const {
    RunJson("encrypt score --input in.csv --id-column id --output batch --home ward");
    return "job result --output - --labels in.csv --id-column id " +
           RunJson("submit batch --home ward")["job_id"].get<std::string>();
  }

  void ReplaceSigningKey(const fs::path& home) const {
    fs::remove(home / "secrets/signing.key");
    RunJson(fmt::format("keys generate --immediate --home '{}'", home.string()));
    RunJson(fmt::format("keys create-ward ward --home '{}'", home.string()));
  }

  const test::TestCluster cluster_;
  const fs::path home_ = cluster_.CreateTenant("hospital");
  bool is_offline_ = false;
  const std::string rows_ = "id,y\nann,[0-9.]+\nbob,[0-9.]+\n";
};

TEST_F(KeyRestrictionTest, ASecondHostSwitchesToNoTargetFromBeforeAnImmediateRegeneration) {
  RunJson("keys add-target partner");
  RegisterSwitchCircuit("partner");
  RunJson("keys generate");
  CopyHome("second");
  RunJson("keys add-target unused --home second");
  RunJson("keys generate --immediate");
  CopyGenerations("second");
  ExpectWithdrawn("partner", "extend");
  RegisterSwitchCircuit("unused");
  ExpectWithdrawn("unused", "extend");
  ExpectWithdrawn("partner", "generate");

  RunJson("keys add-target successor --home second");
  RegisterSwitchCircuit("successor");
  RunJson("keys extend --home second");
  RunJson("run successor --input in.csv --output out.csv --home second");
}

TEST_F(KeyRestrictionTest, ASecondHostDoesNotSwitchToADeletedTarget) {
  RunJson("keys add-target partner");
  RunJson("keys generate");
  CopyHome("second");
  RunJson("keys delete-target partner --yes");
  RegisterSwitchCircuit("partner");
  ExpectWithdrawn("partner", "extend");
}

TEST_F(KeyRestrictionTest, AWithdrawalThatOnlyOneHostKnowsReachesTheTenantsRecord) {
  RunJson("keys add-target partner");
  RunJson("keys generate");
  CopyHome("second");
  // As an earlier release, or a restore of the cluster, leaves it.
  test::ThrowIfError(WriteFileAtomically(home_ / "secrets/target-partner.withdrawn", ""));
  RunJson("keys extend");
  RegisterSwitchCircuit("partner");
  ExpectWithdrawn("partner", "extend");
}

TEST_F(KeyRestrictionTest, AnEarlierWithdrawalByAHostWithoutTheFileAppliesToItsName) {
  CopyHome("second");
  // Its file states generation 0, like those of earlier releases.
  RunJson("keys add-target partner --home second");
  RunJson("keys generate");
  test::ThrowIfError(WriteFileAtomically(home_ / "secrets/target-partner.withdrawn", ""));
  RunJson("keys extend");
  RegisterSwitchCircuit("partner");
  ExpectWithdrawn("partner", "generate");
}

TEST_F(KeyRestrictionTest, TheClockDoesNotDecideWhetherAnOfflineTargetIsWithdrawn) {
  RunJson("keys generate");
  CopyHome("second");
  SetOffline(true);
  AddTargetWithClockSkew("earlier", GetPath("second"), 3600);
  SetOffline(false);
  RunJson("keys generate --immediate");
  CopyGenerations("second");
  RegisterSwitchCircuit("earlier");
  ExpectWithdrawn("earlier", "extend");

  SetOffline(true);
  AddTargetWithClockSkew("later", GetPath("second"), -3600);
  SetOffline(false);
  ExpectShared("later");
}

TEST_F(KeyRestrictionTest, NoKeySwitchesToATargetOfAnotherTenant) {
  RunJson("keys generate");
  const fs::path partner_home = cluster_.CreateTenant("partner");
  RunJson(fmt::format("keys add-target shared --home '{}'", partner_home.string()));
  fs::copy(partner_home / "secrets/target-shared.key", home_ / "secrets");
  RegisterSwitchCircuit("shared");
  for (const std::string command : {"extend", "generate", "generate --immediate"}) {
    EXPECT_THAT(RunJson("keys " + command)["skipped_circuit_errors"].dump(),
                HasSubstr("keylease job deliver"));
    ExpectFailure("encrypt shared --input in.csv --output batch", "MISSING_KEY");
  }
}

TEST_F(KeyRestrictionTest, AnExistingKeyToAnotherTenantsTargetServesUntilTheNextGeneration) {
  RunJson("keys add-target shared");
  RegisterSwitchCircuit("shared");
  RunJson("keys generate");
  const std::string job_id = RunJson("run shared --input in.csv --output expected.csv")["job_id"];
  // The home is now as if an earlier release had made the key from another tenant's file.
  const fs::path path = home_ / "secrets/target-shared.key";
  client::SecretFile secret = client::ReadSecretFile(path).value();
  secret.parameters_digest[sizeof(uint64_t)] ^= 1;
  test::ThrowIfError(WriteFileAtomically(path, client::SerializeSecretFile(secret)));

  RunJson("run shared --input in.csv --output out.csv");
  ExpectFailure("keys generate", "MISSING_KEY", "shared");
  RunJson("circuit delete shared");
  RunJson("keys generate");
  RunJson("job result " + job_id + " --output out.csv");
  EXPECT_EQ(ReadFile(GetPath("out.csv")).value(), ReadFile(GetPath("expected.csv")).value());
}

TEST_F(KeyRestrictionTest, ASecondHostCannotReinstateAReplacedSigningKey) {
  SetUpWard();
  CopyHome("second");
  ReplaceSigningKey(home_);
  ExpectFailure("keys generate --immediate --home second", "KEY_MISMATCH", "signing.key");
  EXPECT_THAT(RunText(SubmitFromWard()), MatchesRegex(rows_));

  RunJson("keys backup --output backup");
  RunJson("keys restore --input backup --home second");
  RunJson("keys generate --immediate --home second");
  EXPECT_THAT(RunText(SubmitFromWard() + " --home second"), MatchesRegex(rows_));
}

TEST_F(KeyRestrictionTest, WardResultsKeepTheirLabelsWhenTheSigningKeyIsReplaced) {
  CopyHome("restored");
  SetUpWard();
  RunJson("keys backup --output backup");
  fs::copy(GetPath("backup"), GetPath("old-backup"), fs::copy_options::recursive);
  const std::string first_fetch = SubmitFromWard();
  const std::string expected = RunText(first_fetch);
  EXPECT_THAT(expected, MatchesRegex(rows_));
  // Earlier releases had no such file.
  ASSERT_EQ(RunShell("rm -f \"$KEYLEASE_HOME\"/secrets/label-* *backup/secrets/label-*"), 0);
  ReplaceSigningKey(home_);
  EXPECT_EQ(RunText(first_fetch), expected);
  const std::string second_fetch = SubmitFromWard();
  EXPECT_THAT(RunText(second_fetch), MatchesRegex(rows_));

  ExpectFailure("keys verify --input backup", "MISSING_KEY");
  RunJson("keys backup --output backup");
  RunJson("keys restore --input backup --home restored");
  RunJson("keys restore --input old-backup --home restored");
  EXPECT_EQ(ReadText("restored/secrets/signing.key"),
            ReadFile(home_ / "secrets/signing.key").value());
  ReplaceSigningKey(GetPath("restored"));
  EXPECT_EQ(RunText(first_fetch + " --home restored"), expected);
  EXPECT_THAT(RunText(second_fetch + " --home restored"), MatchesRegex(rows_));
}

}  // namespace
}  // namespace keylease::cli
