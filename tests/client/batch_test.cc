// Encryption, BATCH files and result verification, without a cluster.
#include "client/records/batch.h"

#include <gtest/gtest.h>

#include "client/records/batch_encryptor.h"
#include "client/records/result_decryptor.h"
#include "compiler/compiler.h"
#include "compiler/passes/packing.h"
#include "plan/plan.h"
#include "tests/client/test_support.h"
#include "tests/support/test_authority.h"

namespace keylease::client {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

constexpr size_t kLength = 3;
constexpr std::string_view kCircuit = R"({
  "name": "pair", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 3, "min": -1, "max": 1},
             {"name": "y", "length": 3, "min": -1, "max": 1}],
  "nodes": [{"name": "total", "op": "add", "inputs": ["x", "y"]}],
  "outputs": ["total"]})";

BoundPlan CompilePlan(const SecretKey& secret) {
  v1::Plan plan = compiler::Compile(compiler::ParseCircuit(kCircuit).value(),
                                    secret.GetContext()->GetParameters())
                      .value();
  // Gives several parts with few records.
  plan.set_chunks_per_part(2);
  return BoundPlan::Parse(plan.SerializeAsString(), secret.MakeIdentity("tenant", 1)).value();
}

class BatchTest : public testing::Test {
 protected:
  absl::StatusOr<MemoryBatch> Encrypt(const InputSources& sources, const BoundPlan& plan,
                                      const EncryptOptions& options = {}) const {
    KL_ASSIGN_OR_RETURN(const auto batch, EncryptBatch(plan, secret_, sources, options));
    return MemoryBatch::Load(*batch);
  }

  absl::StatusOr<MemoryBatch> Encrypt(const std::vector<double>& x,
                                      const std::vector<double>& y) const {
    return Encrypt({{"x", MakeMatrixSource(x, kLength)}, {"y", MakeMatrixSource(y, kLength)}},
                   bound_);
  }

  MemoryBatch EncryptOneInput(const std::string& name, const BoundPlan& plan) const {
    return Encrypt({{name, MakeMatrixSource(records_, kLength)}}, plan,
                   {.allow_missing_inputs = true})
        .value();
  }

  // Returns the result that a worker would compute, after `change` has edited each chunk's slots.
  v1::JobPart ComputeResult(
      const MemoryBatch& batch, uint32_t part_index,
      const std::function<void(Slots&)>& change = [](Slots&) {}) const {
    v1::JobPart part;
    part.ParseFromString(batch.GetParts()[part_index]);
    EXPECT_THAT(plan::ValidateJobPart(context_->GetParameters(), plan_, batch.GetHeader(), part),
                IsOk());
    v1::EncryptedValue total = part.values(0);
    total.set_name("total");
    for (int chunk_index = 0; chunk_index < total.ciphertexts_size(); ++chunk_index) {
      Slots slots(context_->GetParameters().GetSlotCount());
      for (int input_index = 0; input_index < 2; ++input_index) {
        AddInput(plan_.inputs(input_index), part.values(input_index).ciphertexts(chunk_index),
                 slots);
      }
      change(slots);
      total.set_ciphertexts(chunk_index,
                            secret_->Encrypt(slots, output_.limb_count(), output_.scale()).value());
    }
    part.clear_values();
    *part.add_values() = total;
    part.set_job_id(batch.GetHeader().job_id());
    return part;
  }

  void AddInput(const v1::PlanInput& input, const std::string& ciphertext, Slots& sum) const {
    const Slots slots =
        secret_->Decrypt(ckks::ParseCiphertext(*context_, ciphertext).value()).value();
    for (size_t index = 0; index < slots.size(); ++index) {
      const size_t element_index = index / plan_.records_per_chunk() % input.period();
      if (element_index < kLength)
        sum[index] += slots[index] / input.packing_factors(element_index);
    }
  }

  absl::StatusOr<ResultRows> Decrypt(const MemoryBatch& batch, const v1::JobPart& result,
                                     uint32_t part_index = 0) const {
    return DecryptResultPart(bound_, {secret_}, batch.GetHeader(), part_index,
                             result.SerializeAsString());
  }

  const std::shared_ptr<const ckks::Context> context_ =
      ckks::Context::FromName("model-256").value();
  const std::shared_ptr<const SecretKey> secret_ = std::make_shared<SecretKey>(context_);
  const BoundPlan bound_ = CompilePlan(*secret_);
  const v1::Plan& plan_ = *bound_.plan;
  const v1::PlanOutput& output_ = plan_.outputs(0);
  // Six parts, the last with one partly used chunk.
  const std::vector<double> records_ =
      MakeRandomValues(kLength * (10 * plan_.records_per_chunk() + 5));
  const std::vector<double> one_record_ = {0.5, -1, 1};
  const test::TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.GetPath() / "batch";
};

TEST_F(BatchTest, AValueThatChangesAfterValidationIsNeverEncrypted) {
  std::vector<double> records = records_;
  const auto batch = EncryptBatch(bound_, secret_,
                                  {{"x", MakeMatrixSource(records, kLength)},
                                   {"y", MakeMatrixSource(records_, kLength)}})
                         .value();
  records.front() /= 2;
  const auto fail_at_visit = [](const std::string&) { return MakeError(ErrorCode::kInternal, ""); };
  EXPECT_THAT(batch->VisitParts(fail_at_visit),
              FailsWith(ErrorCode::kInvalidInput, "input \"x\" changed during encryption"));
}

TEST_F(BatchTest, TheServiceRefusesACiphertextThatChangedAfterEncryption) {
  const MemoryBatch batch = Encrypt(records_, records_).value();
  v1::JobPart part;
  part.ParseFromString(batch.GetParts()[0]);
  const auto validate = [&] {
    return plan::ValidateJobPart(context_->GetParameters(), plan_, batch.GetHeader(), part);
  };
  EXPECT_THAT(validate(), IsOk());
  (*part.mutable_values(1)->mutable_ciphertexts(1))[1000] ^= 1;
  EXPECT_THAT(validate(), FailsWith(ErrorCode::kInvalidInput, "checksum"));
  // Earlier releases set none.
  part.mutable_values(1)->clear_checksum();
  EXPECT_THAT(validate(), IsOk());
}

TEST_F(BatchTest, RecordsOfSeveralPartsReturnInOrderAndRounded) {
  const MemoryBatch batch = Encrypt(records_, records_).value();
  ASSERT_EQ(batch.GetPartCount(), 6);
  ResultRows rows;
  for (uint32_t part_index = 0; part_index < batch.GetPartCount(); ++part_index) {
    const ResultRows part_rows =
        Decrypt(batch, ComputeResult(batch, part_index), part_index).value();
    EXPECT_EQ(part_rows.first_row_index, rows.row_count);
    ASSERT_THAT(MakeCollectingSink(rows)(part_rows), IsOk());
  }
  std::vector<double> expected = records_;
  for (double& value : expected) value *= 2;
  EXPECT_THAT(rows.values, Pointwise(DoubleNear(plan_.error_bound()), expected));
  for (const double value : rows.values) ASSERT_EQ(value, compiler::RoundOutput(output_, value));
}

TEST_F(BatchTest, RefusesBadRecordsBeforeEncrypting) {
  std::vector<double> changed = records_;
  changed[7] = 1.0000001;
  const InputSources sources = {{"x", MakeMatrixSource(records_, kLength)},
                                {"y", MakeMatrixSource(changed, kLength, {"a", "b", "c"})}};
  EXPECT_THAT(EncryptBatch(bound_, nullptr, sources),
              FailsWith(ErrorCode::kInputOutOfRange, R"(row index 2, column "b": 1.0000001)"));
  changed[7] = std::nan("");
  EXPECT_THAT(EncryptBatch(bound_, nullptr, sources),
              FailsWith(ErrorCode::kInvalidInput, "missing"));
  EXPECT_THAT(Encrypt(records_, one_record_), FailsWith(ErrorCode::kInvalidInput, "has 1 records"));
  EXPECT_THAT(Encrypt({}, std::vector<double>()), FailsWith(ErrorCode::kInvalidInput, ""));
  EXPECT_THAT(Encrypt({{"x", MakeMatrixSource(one_record_, kLength)}}, bound_),
              FailsWith(ErrorCode::kInvalidInput, R"(["x", "y"], but got ["x"])"));
  EXPECT_THAT(
      Encrypt({{"x", MakeMatrixSource(one_record_, 1)}}, bound_, {.allow_missing_inputs = true}),
      FailsWith(ErrorCode::kInvalidInput, "3 columns"));
}

TEST_F(BatchTest, RefusesARecordThatChangesAfterTheRangeCheck) {
  std::vector<double> changed = one_record_;
  const auto batch = EncryptBatch(bound_, secret_, {{"x", MakeMatrixSource(changed, kLength)}},
                                  {.allow_missing_inputs = true});
  changed[0] = 2;
  EXPECT_THAT(MemoryBatch::Load(**batch), FailsWith(ErrorCode::kInputOutOfRange, ""));
}

TEST_F(BatchTest, MergesSeparatelyEncryptedInputsOfOneGenerationOnly) {
  const MemoryBatch x = EncryptOneInput("x", bound_);
  const MemoryBatch merged = MemoryBatch::Merge({x, EncryptOneInput("y", bound_)}).value();
  EXPECT_NEAR(Decrypt(merged, ComputeResult(merged, 0))->values[0], 2 * records_[0], 0.001);

  BoundPlan next_generation = bound_;
  next_generation.identity.set_generation(2);
  EXPECT_THAT(MemoryBatch::Merge({x, EncryptOneInput("y", next_generation)}),
              FailsWith(ErrorCode::kMixedGenerations, "1 and 2"));
  BoundPlan other_plan = bound_;
  other_plan.digest = ComputeDigest("other");
  EXPECT_THAT(MemoryBatch::Merge({x, EncryptOneInput("y", other_plan)}),
              FailsWith(ErrorCode::kPlanMismatch, "different plans"));
  EXPECT_THAT(MemoryBatch::Merge({x, x}), FailsWith(ErrorCode::kInvalidInput, "two batches"));
}

TEST_F(BatchTest, FileKeepsTheJobIdentifierAndParts) {
  const MemoryBatch batch = Encrypt(records_, records_).value();
  ASSERT_THAT(WriteBatchFile(batch, path_), IsOk());
  const std::unique_ptr<Batch> file = OpenBatchFile(path_).value();
  EXPECT_EQ(file->GetHeader().job_id(), batch.GetHeader().job_id());
  EXPECT_EQ(MemoryBatch::Load(*file)->GetParts(), batch.GetParts());
  EXPECT_EQ(MemoryBatch::Load(*file)->GetParts(), batch.GetParts());
}

TEST_F(BatchTest, FileWithAnyChangeIsRefused) {
  ASSERT_THAT(WriteBatchFile(MemoryBatch({}, {"first", "second"}), path_), IsOk());
  const std::string original = ReadFile(path_).value();
  const auto load = [this](const std::string& content) -> absl::Status {
    KL_RETURN_IF_ERROR(WriteFileAtomically(path_, content));
    KL_ASSIGN_OR_RETURN(const auto file, OpenBatchFile(path_));
    return MemoryBatch::Load(*file).status();
  };
  EXPECT_THAT(load(original), IsOk());
  EXPECT_THAT(load(original + "x"), FailsWith(ErrorCode::kInvalidInput, "after its last part"));
  for (size_t offset = 0; offset < original.size(); ++offset) {
    std::string changed = original;
    changed[offset] ^= 3;
    EXPECT_FALSE(load(changed).ok()) << offset;
    EXPECT_THAT(load(original.substr(0, offset)), FailsWith(ErrorCode::kInvalidInput, ""));
  }
}

TEST_F(BatchTest, VerificationRefusesWrongValues) {
  const MemoryBatch batch = Encrypt(one_record_, one_record_).value();
  const auto expect_refusal = [&](const char* problem, const std::function<void(Slots&)>& change) {
    EXPECT_THAT(Decrypt(batch, ComputeResult(batch, 0, change)),
                FailsWith(ErrorCode::kVerificationFailed, problem));
  };
  expect_refusal("imaginary part", [](Slots& slots) { slots[0].imag(0.01); });
  expect_refusal("outside the interval", [](Slots& slots) { slots[0] = 2.01; });
  expect_refusal("known-answer", [&](Slots& slots) {
    std::rotate(slots.begin(), slots.begin() + plan_.records_per_chunk(), slots.end());
  });
  EXPECT_THAT(DecryptResultPart(bound_, {std::make_shared<SecretKey>(context_)}, batch.GetHeader(),
                                0, ComputeResult(batch, 0).SerializeAsString()),
              FailsWith(ErrorCode::kVerificationFailed, ""));
}

TEST_F(BatchTest, VerificationRefusesWrongLabels) {
  const MemoryBatch batch = Encrypt(records_, records_).value();
  const auto expect_refusal = [&](const char* problem, const auto& change) {
    v1::JobPart result = ComputeResult(batch, 0);
    change(result, *result.mutable_values(0));
    EXPECT_THAT(Decrypt(batch, result), FailsWith(ErrorCode::kVerificationFailed, problem));
  };
  expect_refusal("expected part 0", [](auto& part, auto&) { part.set_job_id(GenerateJobId()); });
  expect_refusal("got part 1", [](auto& part, auto&) { part.set_part_index(1); });
  expect_refusal("format version", [](auto& part, auto&) { part.set_format_version(2); });
  expect_refusal("is missing", [](auto&, auto& value) { value.set_name("other"); });
  expect_refusal("generation",
                 [](auto&, auto& value) { value.mutable_identity()->set_generation(2); });
  expect_refusal("another plan", [](auto&, auto& value) { value.set_plan_digest("other"); });
  expect_refusal("3 ciphertexts", [](auto&, auto& value) { value.add_ciphertexts(); });
  expect_refusal("malformed", [](auto&, auto& value) { value.mutable_ciphertexts(1)->pop_back(); });
  expect_refusal("but the plan has", [this](auto&, auto& value) {
    value.set_ciphertexts(0,
                          secret_->Encrypt({}, output_.limb_count(), output_.scale() / 2).value());
  });
}

}  // namespace
}  // namespace keylease::client
