// Which secrets may become a generation, and who can recover them.
#include <gtest/gtest.h>

#include "client/keys/home_seed.h"
#include "client/keys/secret_backup.h"
#include "client/seal/fingerprint_file.h"
#include "client/seal/seal_format.h"
#include "client/seal/seal_generation.h"
#include "plan/plan.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

std::string MakeSwitchCircuit(const std::string& target) {
  return R"({"name": "share", "max_error": 0.01,
    "inputs": [{"name": "x", "length": 1, "min": -1, "max": 1}],
    "nodes": [{"name": "y", "op": "switch_key", "inputs": ["x"], "target": ")" +
         target + R"("}], "outputs": ["y"]})";
}

std::vector<std::string> ListTargets(const v1::Manifest& manifest) {
  std::vector<std::string> targets;
  for (const v1::ManifestEntry& key : manifest.keys()) {
    if (key.slice().role() == v1::KEY_ROLE_SWITCH) targets.push_back(key.slice().target());
  }
  return targets;
}

// A new secret behind SEAL's serialization.
client::SealCallbacks MakeSealCallbacks(const ckks::Parameters& parameters) {
  const auto context = ckks::Context::Get(parameters);
  const auto secret = std::make_shared<client::SecretKey>(context);
  return {.encrypt = [=](const client::Slots& slots, size_t limb_count,
                         double scale) -> absl::StatusOr<std::string> {
            KL_ASSIGN_OR_RETURN(const auto bytes, secret->Encrypt(slots, limb_count, scale));
            KL_ASSIGN_OR_RETURN(const auto ciphertext, ckks::ParseCiphertext(*context, bytes));
            return client::ExportSealCiphertext(parameters, ciphertext,
                                                client::kDefaultSealMinorVersion);
          },
          .decrypt = [=](std::string_view bytes) -> absl::StatusOr<client::Slots> {
            KL_ASSIGN_OR_RETURN(const auto ciphertext,
                                client::ImportSealCiphertext(parameters, bytes));
            return secret->Decrypt(ciphertext);
          }};
}

class SecretLifecycleTest : public testing::Test {
 protected:
  absl::Status ImportSealSecret(const client::SealCallbacks& secret) const {
    return client::ImportSealGeneration(*client_, parameters_, {}, secret, {}).status();
  }

  // Returns another host, with a copy of this one's files.
  std::unique_ptr<client::Client> CopyHost(const std::string& name) const {
    fs::copy(home_, directory_.GetPath() / name, fs::copy_options::recursive);
    return client::Client::Open(directory_.GetPath() / name).value();
  }

  std::vector<std::byte> GetNoiseKey(const client::Client& host,
                                     const client::SealCallbacks& secret) const {
    const auto cipher = client::OpenSealCipher(host, ckks::Context::Get(parameters_),
                                               keys_.GetManifest()->identity(), secret)
                            .value();
    return {cipher->GetNoiseKey().begin(), cipher->GetNoiseKey().end()};
  }

  const TemporaryDirectory directory_;
  const TestCluster cluster_;
  const ckks::Parameters parameters_ = ckks::Parameters::FromName("model-256").value();
  const fs::path home_ = cluster_.CreateTenant("north");
  const std::unique_ptr<client::Client> client_ = client::Client::Open(home_).value();
  const client::KeyService& keys_ = client_->GetKeyService();
};

TEST_F(SecretLifecycleTest, SecretsThatAreKeptForAnotherClusterAreNotInstalledAgain) {
  const v1::Manifest retired = keys_.Generate(parameters_).value().manifest;
  keys_.Generate(parameters_).value();
  const fs::path new_home = cluster_.CreateTenant("south");
  fs::copy(home_ / "secrets", new_home / "secrets");
  const auto report = client::Client::Open(new_home).value()->GetKeyService().Generate(parameters_);
  EXPECT_NE(report.value().manifest.identity().secret_key_id(), retired.identity().secret_key_id());
}

TEST_F(SecretLifecycleTest, CustomInsecureParametersNeedTheTenantsConsent) {
  const auto insecure = ckks::Parameters::FromBitSizes(4096, std::vector(8, 60)).value();
  EXPECT_THAT(keys_.Generate(insecure).status(), HasCode(ErrorCode::kInsecureParameters));
  EXPECT_THAT(client::ImportSealGeneration(*client_, insecure, {}, MakeSealCallbacks(insecure), {})
                  .status(),
              HasCode(ErrorCode::kInsecureParameters));
  EXPECT_EQ(keys_.Generate(insecure, {.allow_insecure_parameters = true}).status(),
            absl::OkStatus());
}

TEST_F(SecretLifecycleTest, AnImmediateRegenerationSwitchesToNoEarlierTarget) {
  ThrowIfError(keys_.AddTarget("partner"));
  client_->RegisterCircuit(MakeSwitchCircuit("partner")).value();
  keys_.Generate(parameters_).value();
  EXPECT_THAT(ListTargets(keys_.Generate(parameters_).value().manifest), Contains("partner"));

  const client::KeyReport report = keys_.Generate(parameters_, {.immediate = true}).value();
  EXPECT_THAT(ListTargets(report.manifest), Not(Contains("partner")));
  EXPECT_THAT(report.skipped_circuit_errors, ElementsAre(HasSubstr("withdrawn")));
  EXPECT_THAT(ListTargets(keys_.Extend().value().manifest), Not(Contains("partner")));
  EXPECT_THAT(ListTargets(keys_.Generate(parameters_).value().manifest), Not(Contains("partner")));

  ThrowIfError(keys_.AddTarget("partner-2"));
  client_->RegisterCircuit(MakeSwitchCircuit("partner-2")).value();
  EXPECT_THAT(ListTargets(keys_.Extend().value().manifest), ElementsAre("partner-2"));
}

TEST_F(SecretLifecycleTest, AnImmediateRegenerationNeedsNoTargetFile) {
  ThrowIfError(keys_.AddTarget("partner"));
  client_->RegisterCircuit(MakeSwitchCircuit("partner")).value();
  keys_.Generate(parameters_).value();
  fs::remove(home_ / "secrets/target-partner.key");
  EXPECT_THAT(keys_.Generate(parameters_).status(), HasCode(ErrorCode::kMissingKey));
  EXPECT_EQ(keys_.Generate(parameters_, {.immediate = true}).status(), absl::OkStatus());
  ThrowIfError(keys_.AddTarget("partner"));
  EXPECT_THAT(ListTargets(keys_.Extend().value().manifest), ElementsAre("partner"));
}

TEST_F(SecretLifecycleTest, ASealSecretIsOneGenerationOnly) {
  const client::SealCallbacks first = MakeSealCallbacks(parameters_);
  ThrowIfError(ImportSealSecret(first));
  EXPECT_THAT(ImportSealSecret(first), HasCode(ErrorCode::kKeyMismatch));
  ThrowIfError(ImportSealSecret(MakeSealCallbacks(parameters_)));
  EXPECT_THAT(ImportSealSecret(first), HasCode(ErrorCode::kKeyMismatch));
}

TEST_F(SecretLifecycleTest, ASecondHostCannotImportARetiredSealSecret) {
  const auto second_host = CopyHost("second");
  std::vector<client::SealCallbacks> secrets;
  for (int count = 0; count < 3; ++count) {
    ThrowIfError(ImportSealSecret(secrets.emplace_back(MakeSealCallbacks(parameters_))));
  }
  const auto import_secret = [&](const client::SealCallbacks& secret) {
    return client::ImportSealGeneration(*second_host, parameters_, {}, secret, {}).status();
  };
  for (const auto& secret : secrets) {
    EXPECT_THAT(import_secret(secret), HasCode(ErrorCode::kKeyMismatch));
  }
  EXPECT_EQ(import_secret(MakeSealCallbacks(parameters_)), absl::OkStatus());
}

TEST_F(SecretLifecycleTest, ASealPreparationCanBeRepeated) {
  const auto prepare = [&](const client::SealCallbacks& secret) {
    return client::ImportSealGeneration(*client_, parameters_, {}, secret,
                                        {.key_options = {.prepare = true}});
  };
  const client::SealCallbacks secret = MakeSealCallbacks(parameters_);
  const std::string id = prepare(secret).value().manifest.identity().secret_key_id();
  ThrowIfError(client::BackUpSecrets(home_, directory_.GetPath() / "backup").status());
  EXPECT_EQ(prepare(secret).value().manifest.identity().secret_key_id(), id);
  EXPECT_THAT(prepare(MakeSealCallbacks(parameters_)).status(),
              HasCode(ErrorCode::kFailedPrecondition));
  EXPECT_EQ(keys_.Activate().value().manifest.identity().secret_key_id(), id);
  EXPECT_EQ(client::VerifySecrets(home_, directory_.GetPath() / "backup").status(),
            absl::OkStatus());
}

TEST_F(SecretLifecycleTest, ASealSecretIsUnusedAfterARefusedCommit) {
  client_->RegisterCircuit(kRiskCircuit).value();
  keys_.Generate(parameters_).value();
  const client::SealCallbacks secret = MakeSealCallbacks(parameters_);
  const auto import_without_keys = [&](bool immediate) {
    const client::KeyOptions options{.slices = std::vector<v1::KeySlice>(), .immediate = immediate};
    return client::ImportSealGeneration(*client_, parameters_, {}, secret, {.key_options = options})
        .status();
  };
  EXPECT_THAT(import_without_keys(false), HasCode(ErrorCode::kMissingKey));
  EXPECT_EQ(import_without_keys(true), absl::OkStatus());
}

TEST_F(SecretLifecycleTest, EveryHostWithTheFingerprintAddsTheSameNoise) {
  const auto second_host = CopyHost("second");
  const client::SealCallbacks secret = MakeSealCallbacks(parameters_);
  ThrowIfError(ImportSealSecret(secret));
  fs::copy(home_ / "seal", second_host->GetHomeDirectory() / "seal");
  EXPECT_EQ(GetNoiseKey(*second_host, secret), GetNoiseKey(*client_, secret));
}

TEST_F(SecretLifecycleTest, AFingerprintOfVersion1KeepsTheNoiseOfItsHomeSeed) {
  const auto second_host = CopyHost("second");
  const client::SealCallbacks secret = MakeSealCallbacks(parameters_);
  ThrowIfError(ImportSealSecret(secret));
  const fs::path path = keys_.GetKeyring().GetSealFingerprintPath(keys_.GetManifest()->identity());
  ThrowIfError(WriteFileAtomically(path, client::ReadFingerprintFile(path)->ciphertext));
  const client::SecretSeed seed = client::LoadHomeSeed(home_).value();
  const auto restored_host = CopyHost("restored");
  const std::vector<std::byte> expected = GetNoiseKey(*client_, secret);
  EXPECT_TRUE(std::ranges::equal(expected, std::as_bytes(std::span(seed.bytes))));

  const fs::path second_home = second_host->GetHomeDirectory();
  fs::copy(home_ / "seal", second_home / "seal");
  EXPECT_EQ(GetNoiseKey(*second_host, secret), expected);

  // A restore from that host replaces home.seed before the first use.
  fs::remove(second_home / "seal/home.seed");
  client::LoadHomeSeed(second_home).value();
  ThrowIfError(client::RestoreSecrets(restored_host->GetHomeDirectory(), second_home).status());
  EXPECT_NE(client::LoadHomeSeed(restored_host->GetHomeDirectory())->bytes, seed.bytes);
  EXPECT_EQ(GetNoiseKey(*restored_host, secret), expected);
}

TEST_F(SecretLifecycleTest, ACorruptFingerprintIsReportedAndRestored) {
  ThrowIfError(ImportSealSecret(MakeSealCallbacks(parameters_)));
  const fs::path backup = directory_.GetPath() / "backup";
  ThrowIfError(client::BackUpSecrets(home_, backup).status());
  const fs::path path = keys_.GetKeyring().GetSealFingerprintPath(keys_.GetManifest()->identity());
  const std::string expected = ReadFile(path).value();
  for (const size_t offset : {0, 8, 40, 1000}) {
    std::string content = expected;
    content.at(offset) ^= 1;
    ThrowIfError(WriteFileAtomically(path, content));
    EXPECT_THAT(client::VerifySecrets(home_, home_).status(), HasCode(ErrorCode::kDataLoss));
    ThrowIfError(client::RestoreSecrets(home_, backup).status());
    EXPECT_EQ(ReadFile(path).value(), expected);
  }
}

TEST_F(SecretLifecycleTest, TheServiceRefusesASwitchKeyToAWithdrawnTarget) {
  ThrowIfError(keys_.AddTarget("partner"));
  client_->RegisterCircuit(MakeSwitchCircuit("partner")).value();
  const auto slices = plan::GetManifestKeys(keys_.Generate(parameters_).value().manifest);
  keys_.Generate(parameters_, {.immediate = true}).value();
  // Explicit keys skip the client's own check.
  EXPECT_THAT(keys_.Extend({.slices = slices}).status(), HasCode(ErrorCode::kKeyMismatch));
  EXPECT_THAT(keys_.Generate(parameters_, {.slices = slices}).status(),
              HasCode(ErrorCode::kKeyMismatch));
}

TEST_F(SecretLifecycleTest, TheServiceRefusesARetiredSigningKey) {
  keys_.Generate(parameters_).value();
  ThrowIfError(keys_.CreateWard(directory_.GetPath() / "ward", false));
  const auto second_host = CopyHost("second");
  fs::remove(home_ / "secrets/signing.key");
  keys_.Generate(parameters_, {.immediate = true}).value();
  // This generation has no public key, by which a client could notice the replacement.
  ThrowIfError(ImportSealSecret(MakeSealCallbacks(parameters_)));
  EXPECT_THAT(second_host->GetKeyService().Generate(parameters_, {.leave_seal = true}).status(),
              HasCode(ErrorCode::kKeyMismatch));
}

TEST_F(SecretLifecycleTest, ASealGenerationIsReplacedByAFileOnlyOnRequest) {
  ThrowIfError(ImportSealSecret(MakeSealCallbacks(parameters_)));
  for (const bool immediate : {false, true}) {
    EXPECT_THAT(keys_.Generate(parameters_, {.immediate = immediate}).status(),
                HasCode(ErrorCode::kFailedPrecondition));
  }
  EXPECT_FALSE(fs::exists(home_ / "secrets"));
  EXPECT_EQ(keys_.Generate(parameters_, {.leave_seal = true}).status(), absl::OkStatus());
}

TEST_F(SecretLifecycleTest, AGenerationOlderThanAnAcknowledgedOneIsRefused) {
  client_->RegisterCircuit(kRiskCircuit).value();
  keys_.Generate(parameters_).value();
  EXPECT_EQ(keys_.GetKeyring().GetHistory().GetNewestAcknowledged().value(), 1);
  ThrowIfError(keys_.GetKeyring().GetHistory().MarkAcknowledged(3));
  EXPECT_THAT(client_->GetPlan("risk").status(), HasCode(ErrorCode::kStaleGeneration));
  EXPECT_THAT(keys_.Extend().status(), HasCode(ErrorCode::kStaleGeneration));
  EXPECT_EQ(keys_.GetNextIdentity(parameters_).value().generation(), 4);
}

}  // namespace
}  // namespace keylease::test
