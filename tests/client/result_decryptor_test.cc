// The added noise and the known answers, on results that the evaluator computed.
#include "client/records/result_decryptor.h"

#include <fmt/format.h>

#include "base/format_version.h"
#include "ckks/bootstrap/bootstrap_settings.h"
#include "client/keys/key_generator.h"
#include "client/records/chunk_encryption.h"
#include "client/records/output_noise.h"
#include "compiler/compiler.h"
#include "plan/executor.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "tests/client/test_support.h"

namespace keylease::client {
namespace {

class ResultDecryptorTest : public testing::Test, private plan::ExecutionResources {
 protected:
  explicit ResultDecryptorTest(
      const ckks::Parameters& parameters = ckks::Parameters::FromName("model-2048").value())
      : context_(ckks::Context::Get(parameters)) {}

  // The circuit applies `nodes` to the input x, and has the output y.
  void CompilePlan(std::string_view input, std::string_view nodes, uint64_t record_count,
                   uint64_t max_records = 1000) {
    const compiler::Circuit circuit =
        compiler::ParseCircuit(fmt::format(R"({{"name": "c", "max_records": {}, "outputs": ["y"],
            "inputs": [{{"name": "x", {}}}], "nodes": [{}]}})",
                                           max_records, input, nodes))
            .value();
    const v1::Plan plan =
        compiler::Compile(circuit, context_->GetParameters(), {.record_count = record_count})
            .value();
    bound_ = BoundPlan::Parse(plan.SerializeAsString(), secret_->MakeIdentity("t", 1)).value();
    *header_.mutable_identity() = bound_.identity;
    header_.set_plan_digest(bound_.digest);
    header_.set_record_count(record_count);
  }

  plan::ValueMap RunStages(bool is_per_batch, const plan::ValueMap& inputs, uint32_t record_count) {
    std::vector<uint32_t> stages;
    for (int index = 0; index < bound_.plan->stages_size(); ++index) {
      if (bound_.plan->stages(index).is_per_batch() == is_per_batch) stages.push_back(index);
    }
    return plan::ExecuteStages(evaluator_, *bound_.plan, stages, inputs, record_count, *this)
        .value();
  }

  // Every number of every record is `value`.
  plan::ValueMap RunChunk(uint64_t chunk_index, double value) {
    const v1::Plan& plan = *bound_.plan;
    const v1::PlanInput& input = plan.inputs(0);
    const uint32_t count = plan::GetChunkRecordCount(plan, header_.record_count(), chunk_index);
    const std::vector records(size_t{count} * input.minimum_size(), value);
    plan::ValueMap inputs;
    inputs[0] =
        ckks::ParseCiphertext(*context_, EncryptBlock(*secret_, plan, input, chunk_index, records,
                                                      {}, plan::GetRecordRange(plan, header_))
                                             .value())
            .value();
    if (!has_tags_) inputs[0].tag = {};
    if (flips_input_bit_) inputs[0].polynomials[0].GetLimb(0)[0] ^= 1;
    return RunStages(false, inputs, count);
  }

  absl::StatusOr<ResultRows> SumChunks(const std::vector<uint64_t>& indices) {
    plan::ValueMap sums;
    for (const uint64_t index : indices) {
      plan::ValueMap values = RunChunk(index, 0.5);
      EXPECT_THAT(plan::AccumulateBatchValues(evaluator_, *bound_.plan, values, sums), IsOk());
    }
    return Decrypt({Serialize(RunStages(true, sums, 1))});
  }

  std::string Serialize(const plan::ValueMap& values) const {
    const v1::PlanOutput& output = bound_.plan->outputs(0);
    return plan::SerializeResult(evaluator_, *bound_.plan, output, bound_.plan->records_per_chunk(),
                                 values.at(output.value_index()))
        .value();
  }

  absl::StatusOr<ResultRows> Decrypt(const std::vector<std::string>& ciphertexts) const {
    return Decrypt(ciphertexts, secret_);
  }

  absl::StatusOr<ResultRows> Decrypt(const std::vector<std::string>& ciphertexts,
                                     const std::shared_ptr<const SecretKey>& secret) const {
    v1::JobPart part;
    part.set_format_version(kJobPartVersion);
    v1::EncryptedValue& value = *part.add_values();
    value.set_name("y");
    *value.mutable_identity() = bound_.identity;
    value.set_plan_digest(bound_.digest);
    value.set_record_count(computed_record_count_);
    for (const std::string& ciphertext : ciphertexts) value.add_ciphertexts(ciphertext);
    return DecryptResultPart(bound_, {secret}, header_, 0, part.SerializeAsString());
  }

  const std::shared_ptr<const ckks::Context> context_;
  const ckks::Evaluator evaluator_{context_};
  const std::shared_ptr<const SecretKey> secret_ = std::make_shared<SecretKey>(context_);
  BoundPlan bound_;
  v1::JobHeader header_;
  // Is added to the first value of each constant.
  double constant_change_ = 0;
  // Batches of older clients have none, and rely on the known answers alone.
  bool has_tags_ = true;
  bool flips_input_bit_ = false;
  // Zero, as in the results of older workers.
  uint64_t computed_record_count_ = 0;

 private:
  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& slice) override {
    KL_ASSIGN_OR_RETURN(const auto key, GenerateKey(*secret_, bound_.identity, slice));
    KL_ASSIGN_OR_RETURN(const auto resident,
                        ckks::ResidentKey::Load(context_, bound_.identity, key.entry, key.bytes));
    return resident->Bind(bound_.identity, key.entry.key_digest(), slice);
  }

  absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> GetConstant(
      const v1::PlanConstant& constant) override {
    v1::PlanConstant changed = constant;
    if (constant_change_ != 0) changed.set_values(0, constant.values(0) + constant_change_);
    KL_ASSIGN_OR_RETURN(ckks::Plaintext plaintext,
                        plan::EncodeConstant(*context_, *bound_.plan, changed));
    return std::make_shared<const ckks::Plaintext>(std::move(plaintext));
  }

  absl::Status CheckCancellation() override { return absl::OkStatus(); }
};

constexpr std::string_view kUnitInput = R"("length": 16, "min": 0, "max": 1)";
constexpr std::string_view kHalving =
    R"({"name": "y", "op": "multiply", "inputs": ["x"], "constant": 0.5})";

TEST_F(ResultDecryptorTest, RefusesAResultThatWasComputedForAnotherRecordCount) {
  CompilePlan(kUnitInput, kHalving, 64);
  const std::string ciphertext = Serialize(RunChunk(0, 0.5));
  computed_record_count_ = 64;
  EXPECT_EQ(Decrypt({ciphertext}).status(), absl::OkStatus());
  computed_record_count_ = 65;
  EXPECT_TRUE(HasErrorCode(Decrypt({ciphertext}).status(), ErrorCode::kVerificationFailed));
}

// The exact result is on a tie of every decimal grid that is finer than `max_error`.
TEST_F(ResultDecryptorTest, RoundingDoesNotRevealTheSignOfTheDecryptionNoise) {
  CompilePlan(kUnitInput, kHalving, 64);
  const v1::PlanOutput& output = bound_.plan->outputs(0);
  const double exact = 0.25 + output.rounding_grid() / 2;
  const plan::ValueMap result = RunChunk(0, 2 * exact);
  const Slots slots = secret_->Decrypt(result.at(output.value_index())).value();
  const std::vector<double> values = Decrypt({Serialize(result)}).value().values;
  EXPECT_EQ(Decrypt({Serialize(result)}).value().values, values);
  double agreement_count = 0;
  double square_sum = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    agreement_count +=
        (values[index] > exact) == (slots[index % 16 * 64 + index / 16].real() > exact);
    square_sum += std::pow(values[index] - exact, 2);
    ASSERT_NEAR(values[index], exact, output.error_bound());
  }
  EXPECT_NEAR(agreement_count / values.size(), 0.5, 0.12);
  EXPECT_NEAR(std::sqrt(square_sum / values.size()) / output.added_noise_stddev(), 1, 0.17);
}

TEST_F(ResultDecryptorTest, NoiseIsGaussianWithinFiveDeviations) {
  SecretSeed seed;
  const auto samples = SampleOutputNoise(SecretKey(context_, seed), {.stddev = 1}, 10'000'000);
  std::array<double, 5> counts{};
  for (const double sample : samples) {
    ASSERT_LT(std::abs(sample), 5);
    ++counts[static_cast<size_t>(std::abs(sample))];
  }
  for (size_t index = 0; index < counts.size(); ++index) {
    const double expected =
        samples.size() * (std::erf((index + 1) / std::sqrt(2)) - std::erf(index / std::sqrt(2)));
    EXPECT_NEAR(counts[index], expected, 4 * std::sqrt(expected)) << index;
  }
}

TEST_F(ResultDecryptorTest, EveryPartOfTheLabelChangesTheDeviates) {
  const auto get_deviate = [](const SlotCipher& cipher, const OutputNoiseLabel& label) {
    return SampleOutputNoise(cipher, label, 1)[0] / label.stddev;
  };
  const double deviate = get_deviate(*secret_, {"plan", "ciphertext", 0, 1});
  EXPECT_EQ(SampleOutputNoise(*secret_, {"plan", "ciphertext", 0, 1}, 5000)[0], deviate);
  EXPECT_NE(get_deviate(SecretKey(context_), {"plan", "ciphertext", 0, 1}), deviate);
  EXPECT_NE(get_deviate(*secret_, {"other", "ciphertext", 0, 1}), deviate);
  EXPECT_NE(get_deviate(*secret_, {"plan", "other", 0, 1}), deviate);
  EXPECT_NE(get_deviate(*secret_, {"plan", "ciphertext", 1, 1}), deviate);
  EXPECT_NE(get_deviate(*secret_, {"plan", "ciphertext", 0, 2}), deviate);
}

// Nearly all of the input's range saturates the sigmoid.
TEST_F(ResultDecryptorTest, KnownAnswerDetectsASlightlyWrongWeight) {
  CompilePlan(R"("length": 2, "min": 0, "max": 1)",
              R"({"name": "z", "op": "affine", "inputs": ["x"], "weights": [[30, 25]], "bias": -47},
                 {"name": "y", "op": "sigmoid", "inputs": ["z"]})",
              1);
  EXPECT_THAT(Decrypt({Serialize(RunChunk(0, 0.5))}), IsOk());
  constant_change_ = 0.1;
  EXPECT_THAT(Decrypt({Serialize(RunChunk(0, 0.5))}),
              FailsWith(ErrorCode::kVerificationFailed, "known-answer"));
}

TEST_F(ResultDecryptorTest, SwappedFullCiphertextsAreRejected) {
  has_tags_ = false;
  CompilePlan(kUnitInput, kHalving, 189);
  std::vector<std::string> ciphertexts;
  for (const uint64_t index : {0, 1, 2}) {
    ciphertexts.push_back(Serialize(RunChunk(index, 0.25 * index)));
  }
  EXPECT_THAT(Decrypt(ciphertexts), IsOk());
  std::swap(ciphertexts[0], ciphertexts[1]);
  EXPECT_THAT(Decrypt(ciphertexts), FailsWith(ErrorCode::kVerificationFailed, "known-answer"));
}

TEST_F(ResultDecryptorTest, SwappedCiphertextsWithoutRoomForAKnownAnswerAreRejected) {
  for (const int length : {256, 1024}) {
    CompilePlan(fmt::format(R"("length": {}, "min": 0, "max": 1)", length), kHalving,
                2048 / length);
    ASSERT_FALSE(bound_.plan->reserves_known_answer());
    const std::string first = Serialize(RunChunk(0, 0.25));
    const std::string second = Serialize(RunChunk(1, 0.75));
    EXPECT_THAT(Decrypt({first, second}), IsOk());
    EXPECT_THAT(Decrypt({second, first}), FailsWith(ErrorCode::kVerificationFailed, "position"));
  }
}

// Coefficient 0 of c0 changes no imaginary part, and a complex output has none to check.
TEST_F(ResultDecryptorTest, EveryFlippedBitOfTheFirstCoefficientsOfAFullCiphertextIsRejected) {
  for (const std::string_view type : {"real", "complex"}) {
    CompilePlan(fmt::format(R"({}, "type": "{}")", kUnitInput, type), kHalving, 64);
    ASSERT_EQ(bound_.plan->records_per_chunk(), 64);
    const std::string result = Serialize(RunChunk(0, 0.5));
    ASSERT_THAT(Decrypt({result}), IsOk());
    size_t wrong_count = 0;
    for (size_t bit_index = 0; bit_index < size_t{8} * 200; ++bit_index) {
      std::string corrupt = result;
      corrupt[bit_index / 8] = static_cast<char>(corrupt[bit_index / 8] ^ (1 << (bit_index % 8)));
      const absl::StatusOr<ResultRows> rows = Decrypt({corrupt});
      wrong_count += rows.ok() && std::ranges::any_of(rows->values, [](double value) {
                       return std::abs(value - 0.25) > 0.001;
                     });
    }
    EXPECT_EQ(wrong_count, 0) << type;
  }
}

TEST_F(ResultDecryptorTest, AnotherValueInPlaceOfAFullCiphertextIsRejected) {
  CompilePlan(kUnitInput, kHalving, 64);
  ASSERT_EQ(bound_.plan->records_per_chunk(), 64);
  plan::ValueMap values = RunChunk(0, 0.5);
  EXPECT_THAT(Decrypt({Serialize(values)}), IsOk());
  ckks::Tag& tag = values.at(bound_.plan->outputs(0).value_index()).tag;
  tag = tag.Shift(1);
  EXPECT_THAT(Decrypt({Serialize(values)}), FailsWith(ErrorCode::kVerificationFailed, "position"));
}

// The output has no known answer and no imaginary part that must be zero.
TEST_F(ResultDecryptorTest, ComplexBatchSumUnderAnotherSecretIsRejected) {
  for (const uint64_t record_count : {1, 8}) {
    CompilePlan(R"("length": 1, "min": -1, "max": 1, "type": "complex")",
                R"({"name": "y", "op": "sum_records", "inputs": ["x"]})", record_count,
                record_count);
    plan::ValueMap values = RunChunk(0, 1);
    plan::ValueMap sums;
    ASSERT_THAT(plan::AccumulateBatchValues(evaluator_, *bound_.plan, values, sums), IsOk());
    const std::string result = Serialize(RunStages(true, sums, 1));
    EXPECT_NEAR(Decrypt({result}).value().values[1], record_count, 0.001);
    size_t accepted_count = 0;
    for (size_t trial = 0; trial < 1000; ++trial) {
      accepted_count += Decrypt({result}, std::make_shared<SecretKey>(context_)).ok();
    }
    EXPECT_EQ(accepted_count, 0) << "record_count " << record_count;
  }
}

TEST_F(ResultDecryptorTest, BatchSumWithAMissingOrRepeatedChunkIsRejected) {
  CompilePlan(kUnitInput, R"({"name": "sum", "op": "sum_records", "inputs": ["x"]},
                             {"name": "y", "op": "add", "inputs": ["sum"], "constant": 3})",
              150);
  has_tags_ = false;
  EXPECT_NEAR(SumChunks({0, 1, 2}).value().values[0], 78, 0.001);
  EXPECT_THAT(SumChunks({0, 2}), FailsWith(ErrorCode::kVerificationFailed, ""));
  EXPECT_THAT(SumChunks({0, 0, 2}), FailsWith(ErrorCode::kVerificationFailed, ""));
}

TEST_F(ResultDecryptorTest, NonlinearFunctionOfAnIncompleteBatchSumIsRejected) {
  CompilePlan(kUnitInput, R"({"name": "sum", "op": "sum_records", "inputs": ["x"]},
                             {"name": "y", "op": "multiply", "inputs": ["sum", "sum"]})",
              150, 150);
  EXPECT_NEAR(SumChunks({0, 1, 2}).value().values[0], 75 * 75, 0.001);
  EXPECT_THAT(SumChunks({0, 2}), FailsWith(ErrorCode::kVerificationFailed, "other chunks"));
  EXPECT_THAT(SumChunks({0, 0, 2}), FailsWith(ErrorCode::kVerificationFailed, "other chunks"));
}

TEST_F(ResultDecryptorTest, ARoundedOutputIsExact) {
  CompilePlan(R"("length": 1, "min": 0, "max": 3, "resolution": 0.5)",
              R"({"name": "z", "op": "sqrt", "inputs": ["x"]},
                 {"name": "y", "op": "round", "inputs": ["z"], "resolution": 0.3})",
              3);
  EXPECT_THAT(Decrypt({Serialize(RunChunk(0, 2.5))}).value().values,
              testing::ElementsAre(1.5, 1.5, 1.5));
}

TEST_F(ResultDecryptorTest, AppliesAFinalSoftmaxOfManyClasses) {
  CompilePlan(R"("length": 1, "min": -9, "max": 9)",
              R"({"name": "z", "op": "affine", "inputs": ["x"], "weights": [[0], [1], [2], [-90]]},
                 {"name": "y", "op": "softmax", "inputs": ["z"]})",
              2);
  const ResultRows rows = Decrypt({Serialize(RunChunk(0, std::log(2.0)))}).value();
  const std::vector expected = {1 / 7.0, 2 / 7.0, 4 / 7.0, 0.0, 1 / 7.0, 2 / 7.0, 4 / 7.0, 0.0};
  EXPECT_THAT(rows.values, testing::Pointwise(testing::DoubleNear(0.001), expected));
  for (const double value : rows.values) EXPECT_EQ(value, std::round(value * 1e5) / 1e5);
}

class BootstrappedResultTest : public ResultDecryptorTest {
 protected:
  BootstrappedResultTest() : ResultDecryptorTest(ckks::MakeBootstrapRing(256).value()) {}
};

// A bootstrap turns any noise into small real values, and a full chunk has no unused index.
TEST_F(BootstrappedResultTest, AFullChunkExposesCorruptData) {
  std::string nodes;
  for (int index = 0; index < 12; ++index) {
    nodes += fmt::format(
        R"({{"name": "n{}", "op": "polynomial", "inputs": ["{}"], "coefficients": [0.01, 1, -0.01]}},)",
        index, index == 0 ? "x" : fmt::format("n{}", index - 1));
  }
  nodes += R"({"name": "y", "op": "multiply", "inputs": ["n11"], "constant": 0.5})";
  CompilePlan(R"("length": 1, "min": -1, "max": 1)", nodes, 1);
  ASSERT_GT(plan::CountBootstraps(*bound_.plan), 0);
  header_.set_record_count(2 * bound_.plan->records_per_chunk());
  has_tags_ = false;
  const std::string first = Serialize(RunChunk(0, 0.5));
  const std::string second = Serialize(RunChunk(1, 0.5));
  ASSERT_THAT(Decrypt({first, second}), IsOk());
  EXPECT_THAT(Decrypt({second, second}), FailsWith(ErrorCode::kVerificationFailed, "known-answer"));
  flips_input_bit_ = true;
  EXPECT_THAT(Decrypt({Serialize(RunChunk(0, 0.5)), second}),
              FailsWith(ErrorCode::kVerificationFailed, ""));
}

}  // namespace
}  // namespace keylease::client
