// Key backups, restores and passphrase changes lose no secret and leave none in the clear.
#include <sys/stat.h>
#include <unistd.h>

#include <future>

#include "base/protected_file.h"
#include "build_paths.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"
#include "tests/support/wait_until.h"

namespace keylease::cli {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class KeyFileTest : public CommandTest {
 protected:
  int RunWithPassphrase(const std::string& passphrase, const std::string& arguments) const {
    return RunShell(fmt::format("KEYLEASE_PASSPHRASE={} keylease {}", passphrase, arguments));
  }

  size_t CountPlainSecrets(const fs::path& root) const {
    return std::ranges::count_if(fs::directory_iterator(root / "secrets"), [](const auto& entry) {
      return ReadFile(entry.path()).value().starts_with("KLSECRET");
    });
  }

  static fs::path FindFile(const fs::path& directory, const std::string& prefix) {
    for (const auto& entry : fs::directory_iterator(directory)) {
      if (entry.path().filename().string().starts_with(prefix)) return entry.path();
    }
    throw std::runtime_error("no file name starts with " + prefix);
  }

  static void FlipBit(const fs::path& path, size_t offset) {
    std::string content = ReadFile(path).value();
    content.at(offset) ^= 1;
    test::ThrowIfError(WriteFileAtomically(path, content));
  }
};

class SecretBackupTest : public KeyFileTest {
 protected:
  SecretBackupTest() {
    SetHome(home_);
    fs::copy(home_, GetPath("second"), fs::copy_options::recursive);
    WriteText("score.json", kScoreCircuit);
    WriteText("in.csv", "id,a,b\nann,1,1\nbob,3,2\n");
    RunJson("circuit register score.json");
    RunJson("keys generate");
  }

  std::string RunKeyedJob(const std::string& key, const std::string& options = "") const {
    return RunJson(fmt::format(
        "run score --input in.csv --id-column id --output out.csv --idempotency-key {} {}", key,
        options))["job_id"];
  }

  const test::TestCluster cluster_;
  const fs::path home_ = cluster_.CreateTenant("hospital");
};

TEST_F(SecretBackupTest, AWriterWaitsForAPassphraseChange) {
  ASSERT_EQ(RunWithPassphrase("first", "keys protect"), 0);
  // The writer's passphrase command runs after it has read the passphrase check. It returns once
  // the change has finished, or is waiting for the lock.
  WriteText("passphrase.sh", R"(touch started
    until [ -e changed ] || grep -q -- "-> FLOCK .*:$(stat -c %i "$KEYLEASE_HOME/secrets.lock") " \
        /proc/locks; do sleep 0.05; done
    echo first)");
  std::future<int> addition = std::async(std::launch::async, [&] {
    return RunShell("KEYLEASE_PASSPHRASE_COMMAND='sh passphrase.sh' keylease keys add-target late");
  });
  ASSERT_TRUE(test::WaitUntil([&] { return fs::exists(GetPath("started")); }));
  EXPECT_EQ(RunWithPassphrase("first", "keys protect --new-passphrase-command 'echo second'"), 0);
  WriteText("changed", "");
  EXPECT_EQ(addition.get(), 0);
  // Without the passphrase check, only the new passphrase itself can open the target.
  fs::remove(home_ / "secrets/passphrase-check");
  EXPECT_EQ(RunWithPassphrase("second", "keys verify"), 0);
}

TEST_F(SecretBackupTest, AProtectedHomeLeavesNoPlainSecretInItsBackupOrOnARestoredHost) {
  RunJson("keys backup --output backup");
  RunJson("keys add-target own --home second");
  ASSERT_EQ(RunWithPassphrase("first", "keys protect"), 0);
  ASSERT_EQ(RunWithPassphrase("first", "keys backup --output backup"), 0);
  EXPECT_EQ(CountPlainSecrets(GetPath("backup")), 0);
  ASSERT_EQ(RunWithPassphrase("first", "keys restore --input backup --home second"), 0);
  EXPECT_EQ(CountPlainSecrets(GetPath("second")), 0);
  EXPECT_EQ(RunJson("keys status --home second")["secrets_encrypted"], true);
}

TEST_F(SecretBackupTest, AHomeWithAPlainSecretIsNotReportedAsEncrypted) {
  ASSERT_EQ(RunWithPassphrase("first", "keys protect --home second"), 0);
  fs::copy(FindFile(home_ / "secrets", "generation-1-"), GetPath("second/secrets"));
  EXPECT_EQ(RunJson("keys status --home second")["secrets_encrypted"], false);
}

TEST_F(SecretBackupTest, ABackupFollowsAPassphraseChange) {
  ASSERT_EQ(RunWithPassphrase("first", "keys protect"), 0);
  ASSERT_EQ(RunWithPassphrase("first", "keys backup --output backup"), 0);
  fs::copy(GetPath("backup"), GetPath("old-backup"), fs::copy_options::recursive);
  ASSERT_EQ(RunWithPassphrase("first", "keys protect --new-passphrase-command 'echo second'"), 0);
  fs::remove(FindFile(home_ / "secrets", "generation-1-"));
  EXPECT_EQ(RunWithPassphrase("second", "keys restore --input backup"), 0);
  EXPECT_EQ(RunWithPassphrase("second", "run score --input in.csv --output out.csv"), 0);
  EXPECT_EQ(RunWithPassphrase("second", "keys backup --output backup"), 0);
  EXPECT_EQ(RunWithPassphrase("second", "keys verify --home backup"), 0);
  EXPECT_EQ(RunWithPassphrase("first", "keys verify --home backup"), 1);
}

TEST_F(SecretBackupTest, AFailedDirectoryReadFailsTheBackupOrLeavesItComplete) {
  RunJson("keys backup --output complete");
  int failure_count = 0;
  for (int read_index = 0; read_index < 120; read_index += 3) {
    fs::remove_all(GetPath("backup"));
    const int exit_code = RunShell(fmt::format(
        "LD_PRELOAD='{}/libnfs_shim.so' ASAN_OPTIONS=\"$ASAN_OPTIONS:verify_asan_link_order=0\" "
        "KEYLEASE_FAILED_READ_INDEX={} keylease keys backup --output backup",
        KEYLEASE_PROGRAM_DIRECTORY, read_index));
    failure_count += exit_code;
    if (exit_code != 1) {
      EXPECT_EQ(exit_code, 0) << read_index;
      EXPECT_EQ(RunShell("diff -r complete backup"), 0) << read_index;
    }
  }
  EXPECT_GT(failure_count, 0);
}

TEST_F(SecretBackupTest, EachHostOpensASharedBackupAfterItsPassphraseChange) {
  for (const std::string host : {"writer", "reader"}) {
    fs::copy(home_, GetPath(host), fs::copy_options::recursive);
    ASSERT_EQ(RunWithPassphrase("first", "keys protect --home " + host), 0);
  }
  ASSERT_EQ(RunWithPassphrase("first", "keys protect"), 0);
  ASSERT_EQ(RunWithPassphrase("first", "keys backup --output backup"), 0);
  ASSERT_EQ(RunWithPassphrase("first", "keys restore --input backup --home reader"), 0);
  ASSERT_EQ(RunWithPassphrase("first", "keys backup --output backup --home writer"), 0);
  for (const fs::path& host : {home_, GetPath("writer"), GetPath("reader")}) {
    const std::string option = fmt::format(" --home '{}'", host.string());
    ASSERT_EQ(
        RunWithPassphrase("first", "keys protect --new-passphrase-command 'echo second'" + option),
        0);
    EXPECT_EQ(RunWithPassphrase("second", "keys restore --input backup" + option), 0) << host;
  }
  EXPECT_EQ(RunWithPassphrase("second", "keys backup --output backup"), 0);
  EXPECT_EQ(RunWithPassphrase("second", "keys verify --home backup"), 0);
  EXPECT_EQ(RunWithPassphrase("first", "keys verify --home backup"), 1);
}

TEST_F(SecretBackupTest, AHomeThatIsRestoredFromASharedBackupOpensItsEarlierBackups) {
  fs::copy(home_, GetPath("other"), fs::copy_options::recursive);
  ASSERT_EQ(RunWithPassphrase("first", "keys protect"), 0);
  ASSERT_EQ(RunWithPassphrase("first", "keys backup --output offsite"), 0);
  ASSERT_EQ(RunWithPassphrase("first", "keys protect --new-passphrase-command 'echo second'"), 0);
  ASSERT_EQ(RunWithPassphrase("second", "keys protect --home other"), 0);
  // The backup has the salt of the other host, which also writes last.
  for (const std::string option : {" --home other", "", " --home other"}) {
    ASSERT_EQ(RunWithPassphrase("second", "keys backup --output shared" + option), 0);
  }
  fs::remove_all(home_ / "secrets");
  ASSERT_EQ(RunWithPassphrase("second", "keys restore --input shared"), 0);
  EXPECT_EQ(RunWithPassphrase("second", "keys restore --input offsite"), 0);
  // A host without the home could not restore it with that passphrase.
  EXPECT_EQ(RunWithPassphrase("second", "keys verify --input offsite"), 1);
  EXPECT_EQ(RunWithPassphrase(
                "second", "keys verify --input offsite --backup-passphrase-command 'echo first'"),
            0);
}

TEST_F(SecretBackupTest, ABackupUnderAnUnknownPassphraseIsRestoredUnderThatOfTheHome) {
  ASSERT_EQ(RunWithPassphrase("first", "keys protect"), 0);
  ASSERT_EQ(RunWithPassphrase("first", "keys backup --output backup"), 0);
  ASSERT_EQ(RunWithPassphrase("second", "keys protect --home second"), 0);
  const std::string restore = "keys restore --input backup --home second";
  EXPECT_EQ(RunWithPassphrase("second", restore + " 2> error"), 1);
  EXPECT_THAT(ReadText("error"), HasSubstr("--backup-passphrase-command"));
  EXPECT_EQ(RunWithPassphrase("second", restore + " --backup-passphrase-command 'echo first'"), 0);
  EXPECT_EQ(RunWithPassphrase("second", "run score --input in.csv --output out.csv --home second"),
            0);
}

TEST_F(SecretBackupTest, ACorruptPassphraseCheckIsReportedAndReplaced) {
  ASSERT_EQ(RunWithPassphrase("first", "keys protect"), 0);
  ASSERT_EQ(RunWithPassphrase("first", "keys backup --output backup"), 0);
  FlipBit(home_ / "secrets/passphrase-check", 30);
  EXPECT_EQ(RunWithPassphrase("first", "keys verify"), 1);
  EXPECT_EQ(RunWithPassphrase("first", "keys restore --input backup"), 0);
  EXPECT_EQ(RunWithPassphrase("first", "keys add-target partner"), 0);
  EXPECT_EQ(CountPlainSecrets(home_), 0);
}

TEST_F(SecretBackupTest, ARestoreReplacesASecretThatIsCorruptInAnyField) {
  RunJson("keys backup --output backup");
  for (const fs::path& path : {FindFile(home_ / "secrets", "generation-1-"), home_ / "home.seed"}) {
    const std::string expected = ReadFile(path).value();
    for (const size_t offset : {0, 8, 9, 11, 12, 40, 70}) {
      FlipBit(path, offset);
      EXPECT_EQ(RunJson("keys restore --input backup")["copied_file_count"], 1);
      ASSERT_EQ(ReadFile(path).value(), expected) << path << " at offset " << offset;
    }
  }
}

TEST_F(SecretBackupTest, IdempotencyKeysOfBothSeedsKeepTheirJobsAfterARestore) {
  RunJson("keys backup --output backup");
  const std::string first_job_id = RunKeyedJob("first");
  ExpectFailure("job result --output out.csv --home second " + first_job_id, "NOT_FOUND");
  EXPECT_FALSE(fs::exists(GetPath("second/home.seed")));
  fs::copy(home_ / "secrets", GetPath("second/secrets"));
  const std::string second_job_id = RunKeyedJob("second", "--home second");
  ExpectFailure("keys verify --input backup --home second", "MISSING_KEY", "home.seed");

  RunJson("keys restore --input backup --home second");
  EXPECT_EQ(RunKeyedJob("first", "--home second"), first_job_id);
  EXPECT_EQ(RunKeyedJob("second", "--home second"), second_job_id);
  EXPECT_EQ(RunKeyedJob("third", "--home second"), RunKeyedJob("third"));
  RunJson("keys backup --output backup --home second");
  RunJson("keys restore --input backup");
  EXPECT_EQ(RunKeyedJob("second"), second_job_id);

  fs::remove(GetPath("backup/home.seed"));
  ExpectFailure("keys verify --input backup", "MISSING_KEY", "home.seed");
}

TEST_F(SecretBackupTest, AnotherHostsUseOfAnIdempotencyKeyHidesNoJobAfterARestore) {
  fs::copy(home_ / "secrets", GetPath("second/secrets"));
  const std::string other_job_id = RunKeyedJob("nightly");
  WriteText("in.csv", "id,a,b\ncat,2,2\n");
  const std::string job_id = RunKeyedJob("nightly", "--home second");
  RunJson("keys backup --output backup");
  RunJson("keys restore --input backup --home second");
  EXPECT_EQ(RunKeyedJob("nightly", "--home second"), job_id);
  WriteText("other.csv", "a,b\n3,3\n");
  ExpectFailure(
      "run score --input other.csv --output out.csv --idempotency-key nightly --home second",
      "ALREADY_EXISTS");
  RunJson("job delete " + other_job_id);
  EXPECT_EQ(RunKeyedJob("nightly", "--home second"), job_id);
}

TEST_F(SecretBackupTest, ARestoreKeepsASeedThatAWardMayShare) {
  fs::copy(GetPath("second"), GetPath("replacement"), fs::copy_options::recursive);
  RunJson("keys create-ward ward --share-certificate");
  fs::copy(home_ / "secrets", GetPath("second/secrets"));
  const std::string job_id = RunKeyedJob("nightly", "--home second");
  const std::string expected = ReadFile(home_ / "home.seed").value();
  RunJson("keys backup --output backup --home second");
  RunJson("keys restore --input backup");
  EXPECT_EQ(ReadFile(home_ / "home.seed").value(), expected);
  EXPECT_EQ(RunKeyedJob("nightly"), job_id);
  EXPECT_EQ(RunJson("keys restore --input backup")["copied_file_count"], 0);

  // A host without secrets has had no ward.
  fs::copy(home_ / "home.seed", GetPath("replacement"));
  RunJson("keys restore --input backup --home replacement");
  EXPECT_EQ(ReadText("replacement/home.seed"), ReadText("backup/home.seed"));
}

TEST_F(SecretBackupTest, ADiscardedSecretDoesNotPassForTheCurrentOneOfItsNumber) {
  RunJson("keys generate --prepare");
  RunJson("keys backup --output backup");
  RunJson("keys restore --input backup --home second");
  EXPECT_EQ(RunJson("keys generate --immediate")["generation"], 2);
  EXPECT_EQ(RunJson("keys status --home second")["can_decrypt"], false);
  fs::remove(GetPath("second/client.json"));
  for (const std::string command : {"backup --output backup", "verify --input backup", "verify"}) {
    ExpectFailure("keys " + command + " --home second", "MISSING_KEY", "current generation 2");
  }
  RunJson("keys backup --output backup");
  RunJson("keys verify --input backup --home second");
}

TEST_F(SecretBackupTest, AWardIsCreatedFromAnUnwritableHomeWithoutALabelKeyFile) {
  RunJson("keys create-ward first");
  // Earlier releases had no such file. Not even root can open a lock file in a missing directory.
  fs::remove(FindFile(home_ / "secrets", "label-"));
  fs::remove(home_ / "secrets.lock");
  fs::create_symlink("missing/lock", home_ / "secrets.lock");
  RunJson("keys create-ward ward");
  EXPECT_EQ(ReadText("ward/ward.json"), ReadText("first/ward.json"));
}

TEST_F(SecretBackupTest, ABackupWithoutTheCurrentSecretDoesNotPass) {
  RunJson("keys backup --output backup");
  RunJson("keys restore --input backup --home second");
  RunJson("keys generate");
  for (const std::string command : {"backup --output backup", "verify --input backup", "verify"}) {
    ExpectFailure("keys " + command + " --home second", "MISSING_KEY", "current generation 2");
  }
  // The host remembers that generation while the service is unreachable.
  fs::remove(GetPath("second/client.json"));
  ExpectFailure("keys verify --home second", "MISSING_KEY", "current generation 2");
  RunJson("keys backup --output backup");
  RunJson("keys backup --output backup --home second");
}

TEST_F(KeyFileTest, AnotherUserDoesNotTakeOverThePassphraseCheck) {
  constexpr uid_t kOtherUser = 65534;
  const fs::path home = GetPath("home");
  const fs::path backup = GetPath("backup");
  for (const fs::path& directory : {home, backup}) {
    fs::create_directory(directory);
    test::ThrowIfError(SetDirectoryProtection(directory, {}, "first"));
    for (const fs::path& path :
         {directory.parent_path(), directory, directory / kPassphraseCheckFile}) {
      fs::permissions(path, fs::perms::all);
    }
  }
  if (geteuid() != 0 || seteuid(kOtherUser) != 0) GTEST_SKIP() << "seteuid is not permitted";
  setenv("KEYLEASE_PASSPHRASE", "first", 1);
  const bool is_remembered = RememberDirectoryKey(home, backup);
  unsetenv("KEYLEASE_PASSPHRASE");
  ASSERT_EQ(seteuid(0), 0);
  EXPECT_FALSE(is_remembered);
  struct stat attributes{};
  ASSERT_EQ(stat((home / kPassphraseCheckFile).c_str(), &attributes), 0);
  EXPECT_EQ(attributes.st_uid, 0U);
}

// See data/write_key_files.py.
TEST_F(KeyFileTest, TheKeyFilesOfRelease2e55e21Open) {
  ASSERT_EQ(
      RunShell("tar -xf '" KEYLEASE_SOURCE_DIRECTORY "/tests/cli/data/key_files-2e55e21.tar.xz'"),
      0);
  SetHome(GetPath("home"));
  EXPECT_EQ(RunWithPassphrase("first", "keys verify --input backup --json > report"), 0);
  EXPECT_EQ(nlohmann::json::parse(ReadText("report"))["secret_count"], 5);

  ASSERT_EQ(RunWithPassphrase("first", "keys restore --input backup --home restored"), 0);
  EXPECT_EQ(RunWithPassphrase("first", "keys verify --input restored"), 0);
  EXPECT_EQ(CountPlainSecrets(GetPath("restored")), 0);
  EXPECT_TRUE(fs::exists(GetPath("restored/secrets/target-partner.withdrawn")));
  EXPECT_EQ(ReadFile(FindFile(GetPath("restored/seal"), "generation-3-")).value(),
            ReadFile(FindFile(GetPath("home/seal"), "generation-3-")).value());
  // The seed of its SEAL generation's noise.
  EXPECT_EQ(ReadText("restored/seal/home.seed"), ReadText("home/home.seed"));

  EXPECT_GT(CountPlainSecrets(GetPath("backup")), 0);
  EXPECT_EQ(RunWithPassphrase("first", "keys backup --output backup"), 0);
  EXPECT_EQ(CountPlainSecrets(GetPath("backup")), 0);
}

}  // namespace
}  // namespace keylease::cli
