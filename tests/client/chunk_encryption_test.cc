// The client's checks of a result whose records lie in the coefficients.
#include "client/records/chunk_encryption.h"

#include <gtest/gtest.h>

#include "base/status.h"
#include "client/keys/secret_key.h"
#include "compiler/compiler.h"
#include "plan/executor.h"
#include "plan/ports.h"

namespace keylease::client {
namespace {

constexpr uint32_t kRecordCount = 9;
constexpr std::string_view kRollingSum = R"({"name": "c", "max_error": 0.001, "outputs": ["y"],
    "inputs": [{"name": "x", "length": 32, "min": 0, "max": 1}],
    "nodes": [{"name": "y", "op": "rolling_sum", "inputs": ["x"], "window": 4}]})";

constexpr std::string_view kSingleSum = R"({"name": "c", "max_error": 0.001, "outputs": ["y"],
    "inputs": [{"name": "x", "length": 4, "min": 0, "max": 1}],
    "nodes": [{"name": "y", "op": "sum", "inputs": ["x"]}]})";

class ChunkEncryptionTest : public testing::Test, private plan::ExecutionResources {
 protected:
  explicit ChunkEncryptionTest(std::string_view circuit = kRollingSum)
      : plan_(compiler::Compile(compiler::ParseCircuit(circuit).value(), {}, {.record_count = 1})
                  .value()) {}

  // Every number of every record is 0.5, the center of its range, which encodes to zero.
  std::string Encrypt(uint64_t chunk_index) const {
    return EncryptBlock(secret_, plan_, input_, chunk_index,
                        std::vector(size_t{kRecordCount} * input_.length(), 0.5))
        .value();
  }

  std::string Compute(const std::string& input, uint32_t record_count = kRecordCount) {
    plan::ValueMap inputs;
    inputs[input_.value_index()] = ckks::ParseCiphertext(*context_, input).value();
    const plan::ValueMap results =
        plan::ExecuteStages(evaluator_, plan_, std::array{0U}, inputs, record_count, *this).value();
    return plan::SerializeResult(evaluator_, plan_, output_, record_count,
                                 results.at(output_.value_index()))
        .value();
  }

  absl::StatusOr<Slots> Decrypt(const std::string& result, uint64_t chunk_index = 0) const {
    return DecryptBlock(secret_, *context_, plan_, output_, {chunk_index, kRecordCount}, result);
  }

  // Whether the result is refused. Otherwise expects it to be right.
  bool IsRefused(const std::string& result) const {
    const absl::StatusOr<Slots> values = Decrypt(result);
    if (HasErrorCode(values.status(), ErrorCode::kVerificationFailed)) return true;
    EXPECT_EQ(values.value().size(), kRecordCount * output_.length());
    for (const std::complex<double> value : *values) {
      EXPECT_NEAR(value.real(), 2, plan_.max_error() / 10);
    }
    return false;
  }

  const v1::Plan plan_;
  const v1::PlanInput& input_ = plan_.inputs(0).blocks(0);
  const v1::PlanOutput& output_ = plan_.outputs(0).blocks(0);
  const std::shared_ptr<const ckks::Context> context_ =
      ckks::Context::FromName(plan_.parameters().name()).value();
  const ckks::Evaluator evaluator_{context_};
  const SecretKey secret_{context_};

 private:
  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& /*slice*/) override {
    return MakeError(ErrorCode::kMissingKey, "a rolling sum needs no key");
  }

  absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> GetConstant(
      const v1::PlanConstant& constant) override {
    KL_ASSIGN_OR_RETURN(ckks::Plaintext plaintext,
                        plan::EncodeConstant(*context_, plan_, constant));
    return std::make_shared<const ckks::Plaintext>(std::move(plaintext));
  }

  absl::Status CheckCancellation() override { return absl::OkStatus(); }
};

std::string FlipBit(std::string bytes, size_t bit_index) {
  bytes[bit_index / 8] ^= static_cast<char>(1 << bit_index % 8);
  return bytes;
}

TEST_F(ChunkEncryptionTest, RefusesAResultUnderAnotherSecret) {
  const std::string result = Compute(Encrypt(0));
  EXPECT_FALSE(IsRefused(result));
  EXPECT_FALSE(
      DecryptBlock(SecretKey(context_), *context_, plan_, output_, {0, kRecordCount}, result).ok());
}

TEST_F(ChunkEncryptionTest, RefusesTheResultOfAnyOtherChunk) {
  const std::string result = Compute(Encrypt(3));
  for (uint64_t chunk_index = 0; chunk_index < 200; ++chunk_index) {
    EXPECT_EQ(Decrypt(result, chunk_index).ok(), chunk_index == 3) << chunk_index;
  }
}

TEST_F(ChunkEncryptionTest, RefusesOtherCoefficientsThanThePlanSelects) {
  EXPECT_TRUE(IsRefused(Compute(Encrypt(0), kRecordCount - 1)));
  EXPECT_TRUE(IsRefused(Compute(Encrypt(0), kRecordCount + 1)));
}

// A flip in c0 changes one record only. One in a low bit is as small as the noise.
TEST_F(ChunkEncryptionTest, AFlippedBitIsRefusedOrHarmless) {
  constexpr size_t kHeaderBitCount = 1024;
  const std::string input = Encrypt(0);
  const std::string result = Compute(input);
  size_t refused_count = 0;
  for (size_t bit_index = kHeaderBitCount; bit_index + 8 < 8 * input.size(); bit_index += 37) {
    refused_count += IsRefused(Compute(FlipBit(input, bit_index)));
  }
  EXPECT_GT(refused_count, 100);
  refused_count = 0;
  for (size_t bit_index = 0; bit_index < 8 * result.size(); bit_index += 1 + bit_index / 200) {
    refused_count += IsRefused(FlipBit(result, bit_index));
  }
  EXPECT_GT(refused_count, 500);
}

class SingleColumnTest : public ChunkEncryptionTest {
 protected:
  SingleColumnTest() : ChunkEncryptionTest(kSingleSum) {}
};

// A flip in c1 adds a multiple of the ternary secret, whose signed sum over one column is often 0.
TEST_F(SingleColumnTest, AFlippedBitIsRefusedOrHarmless) {
  const std::string result = Compute(Encrypt(0));
  EXPECT_FALSE(IsRefused(result));
  size_t refused_count = 0;
  for (size_t bit_index = 0; bit_index < 8 * result.size(); bit_index += 101) {
    refused_count += IsRefused(FlipBit(result, bit_index));
  }
  EXPECT_GT(refused_count, 500);
}

}  // namespace
}  // namespace keylease::client
