// The client's record ranges, and its decryption of merged results.
#include <numeric>

#include "client/records/batch_encryptor.h"
#include "client/records/reference_rows.h"
#include "client/records/result_decryptor.h"
#include "plan/ports.h"
#include "plan/position_tag.h"
#include "plan/private_weights.h"
#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/merged_runner.h"
#include "tests/compiler_support/merged_samples.h"

namespace keylease::compiler::test {
namespace {

using client::MemoryBatch;

class MergedResultsTest : public testing::Test {
 protected:
  void BindPlan(v1::Plan plan) {
    plan_ = std::move(plan);
    secret_ =
        std::make_shared<client::SecretKey>(ckks::Context::FromProto(plan_.parameters()).value());
    const v1::Plan visible = plan_.has_private_weights() ? plan::ExtractInterface(plan_) : plan_;
    bound_ =
        client::BoundPlan::Parse(visible.SerializeAsString(), secret_->MakeIdentity("hospital", 1))
            .value();
  }

  void CompileCircuit(Circuit circuit, std::string_view ring_name = "model-1024") {
    circuit_ = std::move(circuit);
    circuit_.merge_jobs = true;
    BindPlan(Compile(circuit_, GetParameters(ring_name), {.record_count = 1}).value());
  }

  // A vector of 8 leaves a capacity that merges by selection.
  void CompileSigmoid(size_t length, const Json& overrides = Json::object()) {
    CompileCircuit(MakeChain(
        length, -1, 1,
        {MakePolynomial({0, 1, 1}), MakeDenseNode(1, length, 2), MakeNode("sigmoid")}, overrides));
  }

  MemoryBatch Encrypt(const std::vector<Records>& inputs, std::span<const size_t> input_indexes) {
    client::InputSources sources;
    for (const size_t index : input_indexes) {
      const v1::PlanInput& input = plan_.inputs(index);
      sources[input.name()] = client::MakeMatrixSource(inputs[index], input.minimum_size());
    }
    return MemoryBatch::Load(
               *client::EncryptBatch(bound_, secret_, sources, {.allow_missing_inputs = true})
                    .value())
        .value();
  }

  void AddJob(const MemoryBatch& batch, const std::vector<Records>& inputs) {
    headers_.push_back(batch.GetHeader());
    ASSERT_TRUE(parts_.emplace_back().ParseFromString(batch.GetParts().at(0)));
    expected_rows_.push_back(client::EvaluateReferenceRows(circuit_, inputs).value());
  }

  // Each passes through a batch file.
  void AddJobs(const std::vector<size_t>& record_counts) {
    for (const size_t record_count : record_counts) {
      const std::vector<Records> inputs = DrawInputs(circuit_, record_count, random_);
      const std::string file = client::SerializeBatch(Encrypt(inputs, {{0}})).value();
      AddJob(client::ParseBatch(file).value().CopyWithNewJobId(), inputs);
    }
  }

  // Under the linear check.
  std::vector<v1::JobPart> RunJobs() {
    const MergedJobs jobs = MergeJobs(plan_, headers_, parts_);
    MergedRunner runner(plan_, *secret_);
    const auto check = runner.BuildCheck(jobs);
    std::vector<v1::JobPart> results;
    const auto outcomes = runner.Run(jobs, {.check = check.get()}).value();
    results.reserve(outcomes.size());
    for (const auto& outcome : outcomes) results.push_back(outcome.value());
    return results;
  }

  absl::StatusOr<client::ResultRows> Decrypt(size_t job_index, const v1::JobPart& result) const {
    return client::DecryptResultPart(bound_, {secret_}, headers_[job_index], 0,
                                     result.SerializeAsString());
  }

  void ExpectCorrectResults() {
    const std::vector<v1::JobPart> results = RunJobs();
    for (size_t index = 0; index < results.size(); ++index) {
      EXPECT_TRUE(results[index].values(0).has_merged_range());
      EXPECT_THAT(
          Decrypt(index, results[index]).value().values,
          testing::Pointwise(testing::DoubleNear(plan_.max_error()), expected_rows_[index]));
    }
  }

  void CompileForRealRing() {
    CompileCircuit(
        MakeChain(128, -1, 1, {MakeDenseNode(128, 128, 1), MakePolynomial({0, 1.5, 0, -0.5})}),
        "real-16384");
  }

  // Adds `coefficients` to the message of a job's input, which stays well-formed.
  void CorruptInput(size_t job_index, std::span<const double> coefficients) {
    const ckks::Context& context = *secret_->GetContext();
    v1::EncryptedValue& value = *parts_[job_index].mutable_values(0);
    ckks::Ciphertext input = ckks::ParseCiphertext(context, value.ciphertexts(0)).value();
    const ckks::Plaintext error =
        ckks::EncodeCoefficients(context, coefficients, {input.scale, input.GetBasis()}).value();
    ckks::AddPolynomial(context, error.polynomial, input.polynomials[0]);
    value.clear_checksum();
    value.set_ciphertexts(0, ckks::SerializeCiphertext(context, input));
  }

  Circuit circuit_;
  v1::Plan plan_;
  std::shared_ptr<const client::SecretKey> secret_;
  client::BoundPlan bound_;
  std::mt19937_64 random_{1};
  std::vector<v1::JobHeader> headers_;
  std::vector<v1::JobPart> parts_;
  std::vector<std::vector<double>> expected_rows_;
};

TEST_F(MergedResultsTest, ConsecutiveJobsOfAClientMergeByAddition) {
  CompileSigmoid(2);
  ASSERT_TRUE(plan_.record_ranges().has_client_offsets());
  // The ranges reach the end of the capacity, and continue at its start.
  *bound_.next_record_offset = plan::GetRecordCapacity(plan_) - 10;
  AddJobs({1, 2, 16, 1, 7, 1, 1, 30});
  ExpectCorrectResults();
}

TEST_F(MergedResultsTest, CopiesOfOneBatchMergeBySelection) {
  CompileSigmoid(8);
  ASSERT_TRUE(plan::RepeatsRanges(plan_));
  const std::vector<Records> inputs = DrawInputs(circuit_, 9, random_);
  const MemoryBatch batch = Encrypt(inputs, {{0}});
  for (int count = 0; count < 3; ++count) AddJob(batch.CopyWithNewJobId(), inputs);
  AddJobs({1, 7});
  ExpectCorrectResults();
}

TEST_F(MergedResultsTest, JobsMergeDuringTheDotProductsOfAPrivateModel) {
  circuit_ = MakeChain(16, -1, 1, {MakeDenseNode(1, 16, 4), MakeNode("sigmoid")});
  circuit_.has_private_weights = true;
  BindPlan(Compile(circuit_, ckks::ParameterChoice(), {.record_count = 1}).value());
  ASSERT_TRUE(plan_.merged_plans().at(0).merging().fills_vacant_positions());
  AddJobs({1, 16, plan_.records_per_chunk(), 3, 1, 2, 9});
  ExpectCorrectResults();
}

TEST_F(MergedResultsTest, AResultOfMergedDotProductsHasNoValueOfAnotherJob) {
  // A plan for 16 jobs exists only if the sigmoid is expensive.
  CompileCircuit(MakeChain(
      16, 0, 1, {{{"op", "affine"}, {"weights", {std::vector(16, 4.0)}}}, MakeNode("sigmoid")}));
  const size_t capacity = plan_.records_per_chunk();
  // Each result is near the padding's magnitude.
  const std::vector<Records> inputs = {Records(16 * capacity, 1)};
  for (int count = 0; count < 16; ++count) AddJob(Encrypt(inputs, {{0}}), inputs);
  const v1::JobPart result = RunJobs().front();
  const auto ciphertext =
      ckks::ParseCiphertext(*secret_->GetContext(), result.values(0).ciphertexts(0));
  const client::Slots slots = secret_->Decrypt(ciphertext.value()).value();
  const auto compute_mean = [&](size_t begin, size_t end) {
    return std::reduce(slots.begin() + begin, slots.begin() + end).real() / (end - begin);
  };
  EXPECT_NEAR(compute_mean(0, capacity), expected_rows_[0][0], 0.01);
  // The mean of 480 paddings has a deviation of 0.03.
  EXPECT_NEAR(compute_mean(capacity, 16 * capacity), 0, 0.25);
}

TEST_F(MergedResultsTest, TheClientAppliesItsLink) {
  CompileSigmoid(2, {{"link", "client"}});
  ASSERT_TRUE(plan_.outputs(0).has_link());
  AddJobs({3, 1, 5, 1, 1, 1});
  ExpectCorrectResults();
}

TEST_F(MergedResultsTest, TheInterfaceOfPrivateWeightsSuffices) {
  CompileSigmoid(8);
  circuit_.has_private_weights = true;
  CompileCircuit(circuit_);
  ASSERT_TRUE(bound_.plan->merged_plans().at(0).constants().empty());
  AddJobs({3, 1, 5});
  ExpectCorrectResults();
}

TEST_F(MergedResultsTest, InputsThatAreEncryptedSeparatelyShareTheirRange) {
  CompileCircuit(ParseCircuit(R"({"name": "product", "outputs": ["z"],
      "inputs": [{"name": "x", "length": 1, "min": -1, "max": 1},
                 {"name": "y", "length": 1, "min": 0, "max": 1}],
      "nodes": [{"name": "p", "op": "multiply", "inputs": ["x", "y"]},
                {"name": "z", "op": "sigmoid", "inputs": ["p"]}]})")
                     .value());
  *bound_.next_record_offset = 100;
  const std::vector<Records> inputs = DrawInputs(circuit_, 5, random_);
  AddJob(MemoryBatch::Merge({Encrypt(inputs, {{0}}), Encrypt(inputs, {{1}})}).value(), inputs);
  for (int count = 0; count < 5; ++count) AddJob(Encrypt(inputs, {{0, 1}}), inputs);
  ExpectCorrectResults();
}

TEST_F(MergedResultsTest, AllKindsOfSamplePlansDecrypt) {
  circuit_ = MakeChain(1, -1, 1, {MakePolynomial({0, 0, 1})});
  for (const MergeKind kind :
       {MergeKind::kAddition, MergeKind::kRotation, MergeKind::kSelection, MergeKind::kWeights}) {
    BindPlan(MakeSquarePlan(kind));
    headers_.clear();
    parts_.clear();
    expected_rows_.clear();
    AddJobs({3, 1, 6, 2});
    ExpectCorrectResults();
  }
}

TEST_F(MergedResultsTest, ANeighborsResultOrRangeIsRefused) {
  CompileSigmoid(8);
  AddJobs({8, 8, 8});
  const std::vector<v1::JobPart> results = RunJobs();
  v1::JobPart renamed = results[1];
  renamed.set_job_id(results[0].job_id());
  v1::JobPart moved = results[0];
  *moved.mutable_values(0)->mutable_merged_range() = results[1].values(0).merged_range();
  v1::JobPart unknown_plan = results[0];
  unknown_plan.mutable_values(0)->mutable_merged_range()->set_merged_plan_index(1);
  v1::JobPart unmerged = results[0];
  unmerged.mutable_values(0)->clear_merged_range();
  for (const v1::JobPart& result : {renamed, moved, unknown_plan, unmerged}) {
    ExpectError(Decrypt(0, result).status(), ErrorCode::kVerificationFailed);
  }
}

// The range of a lost member holds the first known answer, which is a plausible result.
TEST_F(MergedResultsTest, AMemberWhoseInputIsMissingFromTheSumIsRefused) {
  CompileSigmoid(2);
  AddJobs({1, 1, 1, 1});
  const v1::PlanInput& input = plan_.inputs(0);
  const ckks::CiphertextHeader header = plan::GetWireHeader(plan_, input, 1);
  v1::EncryptedValue& value = *parts_[0].mutable_values(0);
  value.clear_checksum();
  value.set_ciphertexts(0,
                        secret_->EncryptSlots({}, {header.shape.basis.data, header.scale}).value());
  ckks::SetTag(plan::GetJobTag(plan_, plan::GetRecordRange(plan_, headers_[0]), input, 0),
               *value.mutable_ciphertexts(0));
  const std::vector<v1::JobPart> results = RunJobs();
  ExpectError(Decrypt(0, results[0]).status(), ErrorCode::kVerificationFailed, {"known-answer"});
  EXPECT_TRUE(Decrypt(1, results[1]).ok());
}

TEST_F(MergedResultsTest, JobsOfTheRealRingMergeUnderTheLinearCheck) {
  CompileForRealRing();
  AddJobs({64, 1, 30, 5, 20});
  ExpectCorrectResults();
}

// In the cyclotomic ring the imaginary parts would show such an error. The values stay in range.
TEST_F(MergedResultsTest, InTheRealRingTheKnownAnswerShowsAWrongCoefficient) {
  CompileForRealRing();
  AddJobs({64, 3});
  const std::vector<v1::JobPart> parts = parts_;
  for (const size_t index : {0, 1, 128, 8192, 16383}) {
    parts_ = parts;
    std::vector<double> coefficients(index + 1);
    coefficients.back() = plan_.max_error();
    CorruptInput(0, coefficients);
    const std::vector<v1::JobPart> results = RunJobs();
    ExpectError(Decrypt(0, results[0]).status(), ErrorCode::kVerificationFailed, {"known-answer"});
    EXPECT_THAT(Decrypt(1, results[1]).value().values,
                testing::Pointwise(testing::DoubleNear(plan_.max_error()), expected_rows_[1]));
  }
}

TEST_F(MergedResultsTest, InTheRealRingValuesOutOfRangeNeverMakeAnotherMemberSilentlyWrong) {
  CompileForRealRing();
  AddJobs({64, 3});
  const std::vector<v1::JobPart> parts = parts_;
  size_t refused_count = 0;
  for (int exponent = 0; exponent < 48; exponent += exponent < 8 ? 1 : 8) {
    parts_ = parts;
    CorruptInput(1, {{std::exp2(exponent)}});
    const absl::StatusOr<client::ResultRows> rows = Decrypt(0, RunJobs()[0]);
    refused_count += !rows.ok();
    if (!rows.ok()) continue;
    EXPECT_THAT(rows->values,
                testing::Pointwise(testing::DoubleNear(plan_.max_error()), expected_rows_[0]))
        << exponent;
  }
  EXPECT_THAT(refused_count, testing::AllOf(testing::Gt(0), testing::Lt(13)));
}

}  // namespace
}  // namespace keylease::compiler::test
