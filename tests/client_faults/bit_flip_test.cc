// A bit that flips in the client's memory gives an error or the right answer.
#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <cstdlib>
#include <numeric>

#include "apps/keylease/tenant/input_files.h"
#include "base/crc32c.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "client/keys/key_generator.h"
#include "client/keys/public_key_cipher.h"
#include "client/records/batch_encryptor.h"
#include "client/records/result_decryptor.h"
#include "client/seal/seal_cipher.h"
#include "client/seal/seal_format.h"
#include "compiler/compiler.h"
#include "plan/executor.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "tests/client/test_support.h"
#include "tests/client_faults/buffer_flip.h"
#include "tests/support/test_authority.h"

namespace keylease::client {
namespace {

enum class KeyKind { kSecret, kPublic, kSeal };

struct FlipCase {
  std::string name;
  KeyKind key_kind;
  // The circuit's node y reads the input x.
  std::string node;
  size_t length;
  size_t record_count;
};

constexpr char kSum[] = R"("op": "sum", "inputs": ["x"])";
constexpr char kDouble[] = R"("op": "add", "inputs": ["x", "x"])";
constexpr char kRollingSum[] = R"("op": "rolling_sum", "inputs": ["x"], "window": 4)";
constexpr char kTrees[] = R"("op": "tree_ensemble", "inputs": ["x"], "trees": [{"features": [0, 1],
    "thresholds": [0.3, [-0.2, 0.5]], "left": [-1, -2], "right": [1, -3], "leaves": [1, 2, 3]}])";

v1::Plan CompilePlan(const FlipCase& flip_case) {
  const std::string circuit = fmt::format(
      R"({{"name": "c", "max_error": 0.01, "outputs": ["y"], {} "nodes": [{{"name": "y", {}}}],
           "inputs": [{{"name": "x", "length": {}, "min": -1, "max": 1}}]}})",
      flip_case.key_kind == KeyKind::kPublic ? R"("encryption": "public_key",)" : "",
      flip_case.node, flip_case.length);
  // Without a parameter set, the compiler also tries the coefficient layout.
  ckks::ParameterChoice choice;
  if (flip_case.node != kRollingSum) choice = ckks::Parameters::FromName("model-2048").value();
  return compiler::Compile(compiler::ParseCircuit(circuit).value(), choice,
                           {.record_count = flip_case.record_count})
      .value();
}

// `classify` returns whether an output is right, or no value if the service would refuse it.
void ExpectNoWrongOutput(const test::Operation& operation,
                         const std::function<std::optional<bool>(
                             const std::string& actual, const std::string& expected)>& classify) {
  const char* const setting = std::getenv("KEYLEASE_FLIP_COUNT");
  const uint64_t trial_count = setting == nullptr ? 150 : std::stoull(setting);
  // The first run also initializes libraries.
  ASSERT_THAT(test::RunWithoutFlip(operation).output, IsOk());
  const test::CleanRun clean = test::RunWithoutFlip(operation);
  uint64_t detected_count = 0;
  uint64_t wrong_count = 0;
  for (uint64_t seed = 0; seed < trial_count; ++seed) {
    const auto output = test::RunWithFlip(operation, clean.allocation_count, seed);
    const std::optional<bool> is_right = output ? classify(*output, *clean.output) : std::nullopt;
    detected_count += !is_right.has_value();
    wrong_count += is_right == false;
  }
  fmt::print("{} flips: {} detected, {} wrong\n", trial_count, detected_count, wrong_count);
  EXPECT_EQ(wrong_count, 0);
  EXPECT_GT(detected_count, 0);
  EXPECT_LT(detected_count, trial_count);
}

class BitFlipTest : public testing::TestWithParam<FlipCase> {
 protected:
  void SetUp() override {
    const std::string plan_bytes = plan_.SerializeAsString();
    const std::string public_key = GeneratePublicKey(secret_).value();
    test::TrackHeapBuffers();
    bound_ = BoundPlan::Parse(plan_bytes, secret_.MakeIdentity("t", 1)).value();
    *header_.mutable_identity() = bound_.identity;
    header_.set_plan_digest(bound_.digest);
    header_.set_record_count(GetParam().record_count);
    cipher_ = std::make_shared<SecretKey>(context_, seed_);
    if (GetParam().key_kind == KeyKind::kPublic) {
      cipher_ = PublicKeyCipher::Create(context_, public_key).value();
    } else if (GetParam().key_kind == KeyKind::kSeal) {
      cipher_ = MakeSealCipher(cipher_);
    }
  }

  // As in SEAL, the encryptor and the decryptor each have a copy of the secret.
  std::shared_ptr<const SlotCipher> MakeSealCipher(std::shared_ptr<const SlotCipher> encryptor) {
    const auto encrypt = [this, encryptor = std::move(encryptor)](
                             const Slots& slots, size_t limb_count,
                             double scale) -> absl::StatusOr<std::string> {
      KL_ASSIGN_OR_RETURN(const std::string bytes, encryptor->Encrypt(slots, limb_count, scale));
      KL_ASSIGN_OR_RETURN(const auto ciphertext, ckks::ParseCiphertext(*context_, bytes));
      return ExportSealCiphertext(context_->GetParameters(), ciphertext);
    };
    const auto decrypt = [this](std::string_view bytes) -> absl::StatusOr<Slots> {
      KL_ASSIGN_OR_RETURN(const auto ciphertext,
                          ImportSealCiphertext(context_->GetParameters(), bytes));
      return secret_.Decrypt(ciphertext);
    };
    return std::make_shared<SealCipher>(context_, SealCallbacks{encrypt, decrypt});
  }

  // Returns the only part.
  absl::StatusOr<std::string> Encrypt() const {
    KL_ASSIGN_OR_RETURN(
        const auto batch,
        EncryptBatch(bound_, cipher_, {{"x", MakeMatrixSource(records_, GetParam().length)}},
                     {.thread_count = 1}));
    KL_ASSIGN_OR_RETURN(const MemoryBatch loaded, MemoryBatch::Load(*batch));
    return loaded.GetParts().at(0);
  }

  const v1::Plan plan_ = CompilePlan(GetParam());
  const std::shared_ptr<const ckks::Context> context_ =
      ckks::Context::FromProto(plan_.parameters()).value();
  const SecretSeed seed_ = SecretSeed::Generate();
  const SecretKey secret_{context_, seed_};
  const std::vector<double> records_ =
      MakeRandomValues(GetParam().length * GetParam().record_count);
  BoundPlan bound_;
  v1::JobHeader header_;
  std::shared_ptr<const SlotCipher> cipher_;
};

class EncryptionFlipTest : public BitFlipTest {
 protected:
  // A flip in a low bit of a value for SEAL may change the ciphertext, within the noise.
  bool HaveSameMessage(const std::string& actual, const std::string& expected) const {
    if (actual == expected) return true;
    const absl::StatusOr<ckks::Ciphertext> parsed = ckks::ParseCiphertext(*context_, actual);
    if (GetParam().key_kind != KeyKind::kSeal || !parsed.ok()) return false;
    const Slots expected_slots =
        secret_.Decrypt(ckks::ParseCiphertext(*context_, expected).value()).value();
    const double noise = std::sqrt(context_->GetRingDegree() * 10.5) / parsed->scale;
    return GetMaxDistance(secret_.Decrypt(*parsed).value(), expected_slots) < 16 * noise;
  }
};

TEST_P(EncryptionFlipTest, NoWrongCiphertextIsAccepted) {
  const auto classify = [&](const std::string& actual,
                            const std::string& expected) -> std::optional<bool> {
    v1::JobPart part;
    if (!part.ParseFromString(actual) ||
        !plan::ValidateJobPart(context_->GetParameters(), plan_, header_, part).ok()) {
      return std::nullopt;
    }
    v1::JobPart expected_part;
    expected_part.ParseFromString(expected);
    return std::ranges::equal(
        part.values(0).ciphertexts(), expected_part.values(0).ciphertexts(),
        [&](const auto& left, const auto& right) { return HaveSameMessage(left, right); });
  };
  ExpectNoWrongOutput([&] { return Encrypt(); }, classify);
}

INSTANTIATE_TEST_SUITE_P(, EncryptionFlipTest,
                         testing::Values(FlipCase{"LongVector", KeyKind::kSecret, kSum, 8192, 1},
                                         FlipCase{"Coefficients", KeyKind::kSecret, kRollingSum, 32,
                                                  9},
                                         FlipCase{"Trees", KeyKind::kSecret, kTrees, 100, 1},
                                         FlipCase{"PublicKey", KeyKind::kPublic, kSum, 8192, 1},
                                         FlipCase{"Seal", KeyKind::kSeal, kSum, 8192, 1}),
                         [](const auto& info) { return info.param.name; });

class DecryptionFlipTest : public BitFlipTest, private plan::ExecutionResources {
 protected:
  // For a job of one chunk.
  std::string ComputeResult() {
    v1::JobPart part;
    part.ParseFromString(Encrypt().value());
    v1::EncryptedValue& value = *part.mutable_values(0);
    plan::ValueMap inputs;
    for (const v1::PlanInput* block : plan::ListBlocks(plan_.inputs())) {
      const std::string& bytes = value.ciphertexts(inputs.size());
      inputs[block->value_index()] = ckks::ParseCiphertext(*context_, bytes).value();
    }
    std::vector<uint32_t> stages(plan_.stages_size());
    std::iota(stages.begin(), stages.end(), 0);
    const ckks::Evaluator evaluator(context_);
    const uint32_t record_count = GetParam().record_count;
    const plan::ValueMap results =
        plan::ExecuteStages(evaluator, plan_, stages, inputs, record_count, *this).value();
    value.set_name("y");
    value.clear_ciphertexts();
    for (const v1::PlanOutput* block : plan::ListBlocks(plan_.outputs())) {
      value.add_ciphertexts(plan::SerializeResult(evaluator, plan_, *block, record_count,
                                                  results.at(block->value_index()))
                                .value());
    }
    return part.SerializeAsString();
  }

 private:
  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& /*slice*/) override {
    return MakeError(ErrorCode::kMissingKey, "these circuits need no key");
  }

  absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> GetConstant(
      const v1::PlanConstant& constant) override {
    KL_ASSIGN_OR_RETURN(auto plaintext, plan::EncodeConstant(*context_, plan_, constant));
    return std::make_shared<const ckks::Plaintext>(std::move(plaintext));
  }

  absl::Status CheckCancellation() override { return absl::OkStatus(); }
};

TEST_P(DecryptionFlipTest, NoWrongRowIsReturned) {
  const std::string result = ComputeResult();
  // The rows are copied without an allocation, at which a flip could reach them.
  std::string bytes;
  const auto decrypt = [&]() -> absl::StatusOr<std::string> {
    bytes.reserve(records_.size() * sizeof(double));
    KL_ASSIGN_OR_RETURN(const ResultRows rows,
                        DecryptResultPart(bound_, {cipher_}, header_, 0, result, 1));
    bytes.assign(reinterpret_cast<const char*>(rows.values.data()),
                 rows.values.size() * sizeof(double));
    return std::move(bytes);
  };
  ExpectNoWrongOutput(decrypt, std::equal_to<std::string>());
}

INSTANTIATE_TEST_SUITE_P(, DecryptionFlipTest,
                         testing::Values(FlipCase{"LongVector", KeyKind::kSecret, kDouble, 8192, 1},
                                         FlipCase{"Coefficients", KeyKind::kSecret, kRollingSum, 32,
                                                  9},
                                         FlipCase{"Seal", KeyKind::kSeal, kDouble, 8192, 1}),
                         [](const auto& info) { return info.param.name; });

TEST(KeyFlipTest, NoWrongKeyIsAccepted) {
  const auto context = ckks::Context::Get(ckks::Parameters::FromName("model-2048").value());
  const SecretSeed seed = SecretSeed::Generate();
  const SecretKey intact_secret(context, seed);
  const v1::GenerationIdentity identity = intact_secret.MakeIdentity("t", 1);
  const v1::KeySlice slice = ListWholeKeys(context->GetParameters(), {}).front();
  test::TrackHeapBuffers();
  // The entry's size precedes it.
  const auto generate = [&]() -> absl::StatusOr<std::string> {
    KL_ASSIGN_OR_RETURN(const ckks::SerializedKey key,
                        GenerateCheckedKey(SecretKey(context, seed), identity, slice));
    return fmt::format("{:04}{}{}", key.entry.ByteSizeLong(), key.entry.SerializeAsString(),
                       std::string_view(key.bytes));
  };
  ExpectNoWrongOutput(generate, [&](const std::string& actual, const auto&) -> std::optional<bool> {
    const size_t entry_size = std::strtoul(actual.substr(0, 4).c_str(), nullptr, 10);
    ckks::SerializedKey key;
    key.bytes = actual.substr(std::min(actual.size(), 4 + entry_size));
    if (!key.entry.ParseFromString(actual.substr(4, entry_size)) ||
        !ckks::ResidentKey::Load(context, identity, key.entry, key.bytes).ok()) {
      return std::nullopt;
    }
    return CheckKey(intact_secret, identity, key).ok();
  });
}

class ParsingFlipTest : public testing::Test {
 protected:
  ParsingFlipTest() {
    // The errors of the invalid records allocate, so that flips occur throughout the file.
    std::string text = "id,a,b\n";
    for (int index = 0; index < 6000; ++index) {
      text += fmt::format("p{0},0.{0},{1}.{0}\n", index, index % 3 == 0 ? 7 : 0);
    }
    EXPECT_THAT(WriteFileAtomically(path_, text), IsOk());
  }

  // Of the records and the labels that a command would take from `path`.
  absl::StatusOr<std::string> ReadChecksum(const std::string& path) const {
    // The second pass then runs on this thread, which the flips need.
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(sched_getcpu(), &cpus);
    sched_setaffinity(0, sizeof cpus, &cpus);
    cli::ProgressBar bar;
    const cli::InputOptions options{
        .arguments = {path}, .id_column = "id", .on_invalid = OnInvalid::kSkip};
    KL_ASSIGN_OR_RETURN(const auto input, cli::ReadInputFiles(plan_, options, "", bar));
    LabelColumn::Reader labels(input.labels->columns.front());
    KL_RETURN_IF_ERROR(input.records.front()->Rewind(2));
    std::array<double, 2> record{};
    uint32_t checksum = 0;
    for (uint64_t index = 0; index < input.record_count; ++index) {
      KL_RETURN_IF_ERROR(input.records.front()->ReadRecord(record).status());
      KL_ASSIGN_OR_RETURN(const std::string_view label, labels.ReadLabel());
      checksum = ExtendCrc32c(ExtendCrc32c(checksum, label),
                              {reinterpret_cast<const char*>(record.data()), sizeof record});
    }
    return std::to_string(checksum);
  }

  const v1::Plan plan_ = CompilePlan({.node = kSum, .length = 2});
  const test::TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath() / "in.csv";
};

TEST_F(ParsingFlipTest, NoWrongRecordOrLabelIsRead) {
  test::TrackHeapBuffers();
  ExpectNoWrongOutput([&] { return ReadChecksum(path_); }, std::equal_to<std::string>());
}

TEST_F(ParsingFlipTest, NoWrongRecordOrLabelIsReadFromStandardInput) {
  test::TrackHeapBuffers();
  const auto read_standard_input = [&]() -> absl::StatusOr<std::string> {
    const FileDescriptor file(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
    dup2(file.Get(), STDIN_FILENO);
    return ReadChecksum("-");
  };
  ExpectNoWrongOutput(read_standard_input, std::equal_to<std::string>());
}

TEST(LabelFlipTest, NoWrongLabelIsBound) {
  const SecretSeed seed = SecretSeed::Generate();
  test::TrackHeapBuffers();
  const auto compute_hmac = [&]() -> absl::StatusOr<std::string> {
    KL_ASSIGN_OR_RETURN(const auto binding, ComputeLabelBinding(seed, MakeRowNumbers(2000)));
    return binding.hmac();
  };
  ExpectNoWrongOutput(compute_hmac, std::equal_to<std::string>());
}

}  // namespace
}  // namespace keylease::client
