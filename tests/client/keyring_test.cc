#include "client/keys/keyring.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <set>

#include "client/parallel.h"
#include "tests/client/test_support.h"
#include "tests/support/test_authority.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

class KeyringTest : public testing::Test {
 protected:
  PendingSecret Begin(uint64_t generation, bool allow_resume = true) const {
    return keyring_.BeginGeneration(generation, digest_, allow_resume).value();
  }

  v1::GenerationIdentity MakeIdentity(uint64_t generation, const SecretSeed& seed) const {
    v1::GenerationIdentity identity;
    identity.set_generation(generation);
    identity.set_secret_key_id(seed.secret_key_id);
    identity.set_parameters_digest(digest_);
    return identity;
  }

  const test::TemporaryDirectory home_;
  const fs::path directory_ = home_.GetPath() / "secrets";
  const Keyring keyring_{home_.GetPath()};
  const std::string digest_ = ComputeDigest("parameters");
};

TEST_F(KeyringTest, AnAccountWithoutAccessToTheHistoryHasNone) {
  constexpr uid_t kOtherUser = 65534;
  ASSERT_EQ(keyring_.GetHistory().MarkAcknowledged(3, ""), absl::OkStatus());
  const fs::path history_directory = home_.GetPath() / "generations";
  fs::permissions(history_directory, fs::perms::none);
  // Permissions do not stop the superuser.
  const uid_t user = geteuid();
  ASSERT_EQ(seteuid(user == 0 ? kOtherUser : user), 0);
  const absl::StatusOr<uint64_t> generation = keyring_.GetHistory().GetNewestAcknowledged();
  ASSERT_EQ(seteuid(user), 0);
  fs::permissions(history_directory, fs::perms::owner_all);
  EXPECT_EQ(generation.value(), 0);
}

TEST_F(KeyringTest, KeepsEveryGenerationInAPrivateFile) {
  const SecretSeed first = Begin(1).seed;
  const SecretSeed second = Begin(2).seed;
  const Keyring reopened(home_.GetPath());
  EXPECT_EQ(reopened.LoadGeneration(MakeIdentity(1, first))->bytes, first.bytes);
  EXPECT_EQ(reopened.LoadGeneration(MakeIdentity(2, second))->bytes, second.bytes);
  EXPECT_NE(first.bytes, second.bytes);
  EXPECT_EQ(fs::status(directory_).permissions(), fs::perms::owner_all);
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  EXPECT_THAT(reopened.LoadGeneration(MakeIdentity(2, first)),
              FailsWith(ErrorCode::kMissingKey, "generation 2"));
}

TEST_F(KeyringTest, ResumesOnlyAnIdleSecretOfTheSameGenerationAndParameters) {
  const SecretSeed interrupted = Begin(1).seed;
  EXPECT_FALSE(Begin(11).is_resumed);
  EXPECT_FALSE(keyring_.BeginGeneration(1, ComputeDigest("other"), true)->is_resumed);
  const PendingSecret resumed = Begin(1);
  EXPECT_TRUE(resumed.is_resumed);
  EXPECT_EQ(resumed.seed.bytes, interrupted.bytes);
  EXPECT_FALSE(Begin(1).is_resumed);
  EXPECT_FALSE(Begin(1, /*allow_resume=*/false).is_resumed);
}

TEST_F(KeyringTest, ConcurrentUploadsGetDistinctSecretsAndAllAreKept) {
  std::vector<PendingSecret> secrets(8);
  ASSERT_THAT(RunInParallel(secrets.size(), secrets.size(),
                            [&](size_t index) {
                              secrets[index] = Begin(1);
                              return absl::OkStatus();
                            }),
              IsOk());
  std::set<std::string> ids;
  for (const PendingSecret& secret : secrets) {
    EXPECT_TRUE(ids.insert(secret.seed.secret_key_id).second);
    EXPECT_EQ(keyring_.LoadGeneration(MakeIdentity(1, secret.seed))->bytes, secret.seed.bytes);
  }
}

TEST_F(KeyringTest, NeverReplacesATarget) {
  EXPECT_THAT(keyring_.LoadTarget("archive"), FailsWith(ErrorCode::kMissingKey, "add-target"));
  const SecretSeed target = keyring_.AddTarget("archive").value();
  EXPECT_THAT(keyring_.AddTarget("archive"), FailsWith(ErrorCode::kAlreadyExists, "archive"));
  EXPECT_EQ(keyring_.LoadTarget("archive")->bytes, target.bytes);
  EXPECT_THAT(keyring_.AddTarget("a/b"), FailsWith(ErrorCode::kInvalidArgument, "target name"));
}

TEST_F(KeyringTest, RefusesEveryChangedByte) {
  ASSERT_THAT(keyring_.AddTarget("archive"), IsOk());
  const fs::path path = directory_ / "target-archive.key";
  const std::string original = ReadFile(path).value();
  for (size_t offset = 0; offset < original.size(); offset += 4) {
    std::string changed = original;
    changed[offset] ^= 2;
    ASSERT_THAT(WriteFileAtomically(path, changed), IsOk());
    EXPECT_THAT(keyring_.LoadTarget("archive"), FailsWith(ErrorCode::kDataLoss, "corrupt"));
  }
  std::string newer = original.substr(0, original.size() - kDigestSize);
  newer[8] = 3;
  ASSERT_THAT(WriteFileAtomically(path, newer + ComputeDigest(newer)), IsOk());
  EXPECT_THAT(keyring_.LoadTarget("archive"),
              FailsWith(ErrorCode::kFailedPrecondition, "format version 3"));
}

}  // namespace
}  // namespace keylease::client
