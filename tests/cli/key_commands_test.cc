// Rotation in two steps, wards, backups and encryption at rest, through the command line.
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::MatchesRegex;
using ::testing::Not;

class KeyCommandTest : public CommandTest {
 protected:
  KeyCommandTest() {
    SetHome(home_);
    nlohmann::json circuit = nlohmann::json::parse(kScoreCircuit);
    WriteText("score.json", circuit.dump());
    circuit["name"] = "ward-score";
    circuit["encryption"] = "public_key";
    WriteText("ward-score.json", circuit.dump());
    WriteText("in.csv", "id,a,b\nann,1,0.75\nbob,3,2.25\n");
    RunJson("circuit register score.json");
    RunJson("keys generate");
  }

  void CopyHome(const std::string& name) const {
    fs::copy(home_, GetPath(name), fs::copy_options::recursive);
  }

  void ExpectScores() const {
    EXPECT_THAT(ReadText("out.csv"),
                MatchesRegex("id,y\nann,3\\.(499|5)[0-9]*\nbob,8\\.(499|5)[0-9]*\n"));
  }

  // Returns the generation under which the job ran.
  uint64_t RunScores(const std::string& options = "") const {
    const nlohmann::json job =
        RunJson("run score --input in.csv --id-column id --output out.csv --check " + options);
    ExpectScores();
    return job["generation"];
  }

  fs::path FindSecret(const fs::path& home, int generation) const {
    for (const auto& entry : fs::directory_iterator(home / "secrets")) {
      if (entry.path().filename().string().starts_with(fmt::format("generation-{}-", generation))) {
        return entry.path();
      }
    }
    throw std::runtime_error("the home lacks the secret");
  }

  const test::TestCluster cluster_;
  const fs::path home_ = cluster_.CreateTenant("hospital");
};

TEST_F(KeyCommandTest, APreparedGenerationIsDistributedAndThenActivated) {
  CopyHome("second");
  ExpectFailure("keys activate", "FAILED_PRECONDITION", "no newer one is prepared");
  ExpectFailure("keys generate --prepare --immediate", "INVALID_ARGUMENT");
  fs::permissions(home_ / "secrets", fs::perms::group_exec, fs::perm_options::add);
  fs::permissions(FindSecret(home_, 1), fs::perms::group_read, fs::perm_options::add);
  EXPECT_EQ(RunJson("keys generate --prepare")["generation"], 2);
  EXPECT_EQ(fs::status(FindSecret(home_, 2)).permissions(), fs::perms(0640));
  EXPECT_EQ(RunScores("--home second"), 1);
  ExpectFailure("keys generate", "FAILED_PRECONDITION", "keys activate");

  nlohmann::json status = RunJson("keys status --home second");
  EXPECT_EQ(status["prepared_generation"], 2);
  EXPECT_EQ(status["has_prepared_secret"], false);
  ExpectFailure("keys activate --home second", "MISSING_KEY");
  RunJson("keys backup --output transfer");
  EXPECT_EQ(RunJson("keys restore --input transfer --home second")["copied_file_count"], 1);
  EXPECT_EQ(fs::status(FindSecret(GetPath("second"), 2)).permissions(), fs::perms(0600));
  RunJson("keys generate --prepare");
  EXPECT_EQ(RunJson("keys activate --home second")["generation"], 2);
  EXPECT_EQ(RunScores("--home second"), 2);
  EXPECT_EQ(RunScores(), 2);

  RunJson("keys generate");
  status = RunJson("keys status --home second");
  EXPECT_EQ(status["can_encrypt"], false);
  EXPECT_EQ(status["can_decrypt"], false);
  EXPECT_THAT(RunText("keys status"), HasSubstr("can encrypt and can decrypt"));
}

TEST_F(KeyCommandTest, ARefusedActivationDoesNotCountAsInterrupted) {
  CopyHome("second");
  RunJson("keys generate --prepare");
  ExpectFailure("keys activate --home second", "MISSING_KEY");
  RunJson("keys activate");
  ExpectFailure("keys activate --home second", "FAILED_PRECONDITION", "no newer one is prepared");
}

TEST_F(KeyCommandTest, AWardEncryptsUnderEveryGenerationAndTheKeyHolderReadsItsLabels) {
  RunJson("circuit register ward-score.json");
  EXPECT_EQ(RunJson("keys create-ward ward")["has_certificate"], false);
  RunJson(fmt::format("tenant issue-certificate hospital --cluster '{}' --home ward --role submit",
                      cluster_.GetDirectory().GetPath().string()));
  ExpectFailure("keys create-ward '" + home_.string() + "'", "ALREADY_EXISTS", "secrets/");
  for (const int generation : {1, 2}) {
    const nlohmann::json status = RunJson("keys status --home ward");
    EXPECT_EQ(status["can_encrypt"], true);
    EXPECT_EQ(status["can_decrypt"], false);
    RunJson("encrypt ward-score --input in.csv --id-column id --output batch --home ward");
    const nlohmann::json job = RunJson("submit batch --home ward");
    EXPECT_EQ(job["generation"], generation);
    const std::string fetch =
        "job result " + job["job_id"].get<std::string>() + " --output out.csv";
    ExpectFailure(fetch + " --home ward", "MISSING_KEY", "is a ward");
    WriteText("swapped.csv", "id\nbob\nann\n");
    ExpectFailure(fetch + " --labels swapped.csv --id-column id", "INVALID_INPUT");
    RunJson(fetch + " --labels in.csv --id-column id");
    ExpectScores();
    RunJson("keys generate --prepare");
    RunJson("keys activate");
  }
  ExpectFailure("encrypt score --input in.csv --output batch --home ward", "MISSING_KEY",
                "public_key");
  ExpectFailure("keys generate --immediate --home ward", "PERMISSION_DENIED", "role submit");
  EXPECT_FALSE(fs::exists(GetPath("ward/secrets")));
}

TEST_F(KeyCommandTest, ABackupIsVerifiedAndRepairsAHome) {
  EXPECT_EQ(RunJson("keys backup --output backup")["secret_count"], 1);
  RunJson("keys generate");
  RunJson("keys add-target partner");
  ExpectFailure("keys verify --input backup", "MISSING_KEY", "generation-2-");
  EXPECT_EQ(RunJson("keys backup --output backup")["copied_file_count"], 2);
  EXPECT_EQ(RunJson("keys verify --input backup")["secret_count"], 3);

  std::string content = ReadFile(FindSecret(home_, 2)).value();
  content[40] ^= 1;
  test::ThrowIfError(WriteFileAtomically(FindSecret(home_, 2), content));
  ExpectFailure("keys verify", "DATA_LOSS");
  ExpectFailure("keys backup --output backup", "DATA_LOSS");
  EXPECT_EQ(RunJson("keys restore --input backup")["copied_file_count"], 1);
  EXPECT_EQ(RunScores(), 2);

  fs::remove(home_ / "secrets/target-partner.key");
  RunJson("keys add-target partner");
  ExpectFailure("keys backup --output backup", "KEY_MISMATCH", "target-partner.key");
  ExpectFailure("keys restore --input absent", "MISSING_KEY");
}

TEST_F(KeyCommandTest, ProtectedSecretsNeedTheirPassphrase) {
  const std::string seed = ReadFile(FindSecret(home_, 1)).value().substr(28, 32);
  ExpectFailure("keys protect", "FAILED_PRECONDITION", "KEYLEASE_PASSPHRASE");
  ASSERT_EQ(RunShell("export KEYLEASE_PASSPHRASE=first && keylease keys protect && "
                     "keylease keys generate && keylease keys backup --output backup"),
            0);
  EXPECT_THAT(ReadFile(FindSecret(GetPath("backup"), 1)).value(), Not(HasSubstr(seed)));
  ExpectFailure("run score --input in.csv --output out.csv", "FAILED_PRECONDITION", "passphrase");
  ExpectFailure("keys generate", "FAILED_PRECONDITION", "passphrase");
  EXPECT_EQ(RunJson("keys status")["can_decrypt"], false);

  const std::string run = " keylease run score --input - --id-column id --output out.csv < in.csv";
  EXPECT_EQ(RunShell("KEYLEASE_PASSPHRASE=first keylease keys protect "
                     "--new-passphrase-command 'echo second'"),
            0);
  EXPECT_EQ(RunShell("KEYLEASE_PASSPHRASE=first" + run), 1);
  EXPECT_EQ(RunShell("KEYLEASE_PASSPHRASE_COMMAND='echo second; false'" + run), 1);
  EXPECT_EQ(RunShell("KEYLEASE_PASSPHRASE_COMMAND='cat; echo second'" + run), 0);
  ExpectScores();
  EXPECT_EQ(RunShell("KEYLEASE_PASSPHRASE=second keylease keys protect --remove"), 0);
  EXPECT_THAT(ReadFile(FindSecret(home_, 1)).value(), HasSubstr(seed));
  EXPECT_EQ(RunScores(), 2);
}

}  // namespace
}  // namespace keylease::cli
